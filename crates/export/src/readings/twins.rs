//! Readings that are saved twice: on a seat that a forced move had ended, and again on the device's next one.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Result;
use nordlicht_api::client::Client;
use nordlicht_core::Roster;
use nordlicht_store::Row;
use nordlicht_wire::{DeviceId, FeederId, Window};

use super::fetch::{holders, union};
use crate::retry::retry;

/// Finds them within some windows. It fetches nothing unless a reading is beyond the end of its seat.
pub struct Twins<'a> {
    client: &'a Client,
    roster: &'a Roster,
    windows: Range<Window>,
    fetched: BTreeMap<FeederId, BTreeSet<Row>>,
}

impl<'a> Twins<'a> {
    pub fn new(client: &'a Client, roster: &'a Roster, windows: Range<Window>) -> Self {
        Self { client, roster, windows, fetched: BTreeMap::new() }
    }

    /// Whether the device has this reading on the seat that it held in the reading's window. Only seats of the roster's
    /// tables count.
    pub fn is_saved_on_right_seat(&mut self, device: DeviceId, row: Row) -> Result<bool> {
        let Some((seat, _)) = self.roster.history(device).find(|(_, term)| term.covers(row.window)) else {
            return Ok(false);
        };
        let rows = match self.fetched.entry(seat.feeder) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(rows_of(self.client, seat.feeder, &self.windows)?),
        };
        Ok(rows.contains(&Row { seat: seat.index, ..row }))
    }
}

fn rows_of(client: &Client, feeder: FeederId, windows: &Range<Window>) -> Result<BTreeSet<Row>> {
    let blocks =
        retry(|_| union(client, &Vec::from_iter(holders(client, &[feeder], windows)?), &[feeder], windows))?;
    let mut rows = Vec::new();
    blocks.iter().flatten().try_for_each(|block| block.rows(&mut rows))?;
    Ok(rows.into_iter().collect())
}
