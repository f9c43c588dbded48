//! Readings that the spool has twice: on a seat that a forced move had ended, and on the device's next one.
//!
//! Either may come first, and the other may never come. So the first is delivered, and the spool tells which that was.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Mutex;

use anyhow::Result;
use nordlicht_api::client::MOST_IDS;
use nordlicht_api::reply::Stock;
use nordlicht_core::catalogue::LogMark;
use nordlicht_core::{Roster, lock};
use nordlicht_store::{Row, Span};
use nordlicht_wire::{DeviceId, Window};

use super::spool::Spool;
use crate::follow::cluster::{Cluster, persist};
use crate::table::Reading;

pub struct Twins {
    cluster: Cluster,
    suspects: Mutex<Suspects>,
}

#[derive(Default)]
struct Suspects {
    /// The devices that may have readings beyond the end of a seat, and the window before which those are.
    until: BTreeMap<DeviceId, Window>,
    /// With the followed feeders' seats. It is fetched only while there are such devices.
    roster: Option<Roster>,
}

impl Suspects {
    fn add(&mut self, device: DeviceId, until: Window) {
        let known = self.until.entry(device).or_default();
        *known = until.max(*known);
    }
}

impl Twins {
    pub fn new(cluster: Cluster) -> Self {
        Self { cluster, suspects: Mutex::default() }
    }

    /// Call it before each delivery. The cluster's overstays tell of readings that were delivered before the follower's
    /// start, or before it knew of the move.
    pub fn follow(&self, stock: &Stock, first_open: Span) -> Result<()> {
        let (suspects, first) = (&mut *lock(&self.suspects), first_open.windows().start);
        suspects.until.retain(|_, until| *until > first);
        for overstay in stock.overstays.iter().filter(|it| it.until > first.start_ms()) {
            let roster = self.fetch(&mut suspects.roster)?;
            let tables = overstay.feeders.iter().filter_map(|feeder| roster.table(*feeder));
            let ended =
                tables.flat_map(|table| table.ended().flatten().filter_map(|seat| table.device(seat)));
            for device in Vec::from_iter(ended) {
                suspects.add(device, Window::of_ms(overstay.until));
            }
        }
        suspects.roster.take_if(|_| suspects.until.is_empty());
        Ok(())
    }

    /// Leaves out the `rows` whose twins are delivered. The `strays` are those of them that are beyond their seats' ends.
    ///
    /// The delivery takes the spool from the first marks to the second. If it has both twins, the right seat's stays.
    pub fn leave_out(
        &self,
        (rows, strays): (&mut Vec<Reading>, &[(DeviceId, Window)]),
        spool: &Spool,
        marks: [[LogMark; 3]; 2],
    ) -> Result<()> {
        let suspects = &mut *lock(&self.suspects);
        strays.iter().for_each(|(device, window)| suspects.add(*device, window.plus(1)));
        if suspects.until.is_empty() {
            return Ok(());
        }
        let (roster, mut spooled) = (self.fetch(&mut suspects.roster)?, BTreeMap::new());
        let mut has_twin = |&Reading { row, device, feeder, .. }: &Reading| {
            let others =
                roster.history(device).filter(|(seat, _)| (seat.feeder, seat.index) != (feeder, row.seat));
            for (seat, term) in others {
                let (span, is_right_seat) = (Span::of(row.window), term.covers(row.window));
                let rows = match spooled.entry((seat.feeder, span, is_right_seat)) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(place) => place.insert(spool.rows_before(
                        marks[usize::from(is_right_seat)],
                        seat.feeder,
                        span,
                    )?),
                };
                if rows.contains(&Row { seat: seat.index, ..row }) {
                    return Ok(true);
                }
            }
            anyhow::Ok(false)
        };
        for reading in std::mem::take(rows) {
            let is_suspect =
                suspects.until.get(&reading.device).is_some_and(|until| reading.row.window < *until);
            if !(is_suspect && has_twin(&reading)?) {
                rows.push(reading);
            }
        }
        Ok(())
    }

    fn fetch<'a>(&self, known: &'a mut Option<Roster>) -> Result<&'a Roster> {
        let look = self.cluster.last_look()?;
        if let Some(roster) = known.take().filter(|it| it.version >= look.roster_version()) {
            return Ok(known.insert(roster));
        }
        let feeders = Vec::from_iter(look.members.iter().map(|it| it.0));
        let named = if feeders.len() > MOST_IDS { &[][..] } else { &feeders };
        Ok(known.insert(persist(|| Ok(self.cluster.client.roster(named)?))?))
    }
}
