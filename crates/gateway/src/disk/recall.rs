//! Reads from the log what an owner's [summaries](crate::intake::summaries) and [loads](crate::feeder::SuccessorNotes) lack.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use nordlicht_store::{Reader, Row, Sought};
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
    /// Seats whose last readings are wanted, in order, each with its window. And those that are found.
    pub silent: Vec<(SeatId, Window)>,
    pub last_rows: Vec<Row>,
    /// About how many readings have to be decoded.
    pub readings: u64,
}

impl Recall {
    /// Takes the rows of one plane.
    fn on_plane(&mut self, rows: &[Row]) {
        let (window, slot, _) = rows[0].position();
        if let Some(resum) = self.resums.iter_mut().find(|it| it.stretch == Stretch::of(window)) {
            let left = &mut resum.left[(window.0 % Stretch::WINDOWS) as usize];
            let wanted = &rows[..rows.len().min(*left as usize)];
            resum.sums.add(wanted);
            *left -= wanted.len() as u32;
        }
        if !self.silent.is_empty() {
            let is_last = |row: &&Row| self.silent.binary_search(&(row.seat, window)).is_ok();
            self.last_rows.extend(rows.iter().filter(is_last));
        }
        let [start, end] = [slot, slot + 1]
            .map(|slot| self.disputes.partition_point(|it| it.row.position() < (window, slot, 0)));
        for dispute in &mut self.disputes[start..end] {
            let from_seat = &rows[rows.partition_point(|row| row.seat < dispute.row.seat)..];
            for saved in from_seat.iter().take_while(|row| row.seat == dispute.row.seat) {
                *dispute.is_saved.get_or_insert(false) |= *saved == dispute.row;
            }
        }
    }
}

/// Answers as much as the log can show. Damage vouches for nothing.
pub fn recall(reader: &Reader, all: &mut BTreeMap<FeederId, Recall>) {
    let (mut sought, mut rows) = (Sought::default(), Vec::new());
    for (&feeder, Recall { resums, disputes, silent, .. }) in &*all {
        resums.iter().for_each(|it| sought.add(feeder, it.stretch.windows()));
        disputes.iter().for_each(|it| sought.add(feeder, it.row.window..it.row.window.plus(1)));
        silent.iter().for_each(|&(_, window)| sought.add(feeder, window..window.plus(1)));
    }
    let found = reader.find(&sought, |block| {
        rows.clear();
        if let (Some(recall), Ok(())) = (all.get_mut(&block.feeder()), block.rows(&mut rows)) {
            let planes =
                rows.chunk_by(|a, b| (a.window, a.slot()) == (b.window, b.slot()) && a.seat < b.seat);
            planes.for_each(|plane| recall.on_plane(plane));
        }
    });
    if let Err(error) = found {
        tracing::warn!("can't read the log: {error}");
    }
}
