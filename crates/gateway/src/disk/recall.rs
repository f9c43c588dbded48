//! Reads from the log what an owner's [summaries](crate::intake::summaries) and [loads](crate::feeder::SuccessorNotes) lack.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use itertools::Itertools;
use nordlicht_store::{Cell, Decoder, Reader, Row, Sought};
use nordlicht_wire::{FeederId, SeatId, Stretch, Window};

use crate::intake::summaries::Sums;

/// A duplicate that may be another reading: it has come again after its summary, or too soon for a retry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Dispute {
    pub row: Row,
    pub from: SocketAddr,
    /// Whether its slot has this very reading, once the log has shown any there.
    pub is_saved: Option<bool>,
}

/// A stretch whose fingerprints are added up again.
pub struct Resum {
    pub stretch: Stretch,
    /// Of each window, the readings that the ledger had and the log has yet to show. Later ones follow them there.
    pub left: [u32; Stretch::WINDOWS as usize],
    pub sums: Sums,
}

/// One feeder's questions, which [`recall`] fills in.
#[derive(Default)]
pub struct Recall {
    pub resums: Vec<Resum>,
    /// Sorted by row.
    pub disputes: Vec<Dispute>,
    /// The window and seat of each last reading that is wanted, in order. And the readings that are found.
    pub silent: Vec<(Window, SeatId)>,
    pub last_rows: Vec<Row>,
    /// About how many readings have to be decoded.
    pub readings: u64,
}

impl Recall {
    /// Takes the readings of one plane.
    fn on_plane(&mut self, window: Window, cells: &[Cell]) {
        let slot = cells[0].slot();
        if let Some(resum) = self.resums.iter_mut().find(|it| it.stretch == Stretch::of(window)) {
            let left = &mut resum.left[(window.0 % Stretch::WINDOWS) as usize];
            let wanted = &cells[..cells.len().min(*left as usize)];
            resum.sums.add(wanted);
            *left -= wanted.len() as u32;
        }
        let of_seat = |seat| {
            let from_seat = &cells[cells.partition_point(|cell| cell.seat() < seat)..];
            from_seat.first().filter(|cell| cell.seat() == seat).map(|cell| cell.row())
        };
        let silent = &self.silent[self.silent.partition_point(|(last, _)| *last < window)..];
        let silent = silent.iter().take_while(|(last, _)| *last == window);
        self.last_rows.extend(silent.filter_map(|(_, seat)| of_seat(*seat)));
        let [start, end] = [slot, slot + 1]
            .map(|slot| self.disputes.partition_point(|it| it.row.position() < (window, slot, 0)));
        for dispute in &mut self.disputes[start..end] {
            if let Some(saved) = of_seat(dispute.row.seat) {
                *dispute.is_saved.get_or_insert(false) |= saved == dispute.row;
            }
        }
    }
}

/// Answers as much as the log can show. Damage vouches for nothing.
pub fn recall(reader: &Reader, all: &mut BTreeMap<FeederId, Recall>) {
    let (mut sought, mut decoder) = (Sought::default(), Decoder::default());
    for (&feeder, Recall { resums, disputes, silent, .. }) in &*all {
        resums.iter().for_each(|it| sought.add(feeder, it.stretch.windows()));
        disputes.iter().for_each(|it| sought.add(feeder, it.row.window..it.row.window.plus(1)));
        silent.iter().map(|it| it.0).dedup().for_each(|window| sought.add(feeder, window..window.plus(1)));
    }
    let found = reader.find(&sought, |block| {
        if let Some(recall) = all.get_mut(&block.feeder()) {
            _ = decoder.each_plane(&block, |window, cells| recall.on_plane(window, cells));
        }
    });
    if let Err(error) = found {
        tracing::warn!("can't read the log: {error}");
    }
}
