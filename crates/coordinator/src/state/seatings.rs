//! Who got which seats in a time that a restore has undone.
//!
//! Stored readings name only their seat. So the same devices must get those seats again, or they get another's readings.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_core::Roster;
use nordlicht_core::roster::{Roll, SeatTable};
use nordlicht_wire::{FeederId, SeatId, Window};
use serde::{Deserialize, Serialize};

/// About 250 kB of a memo.
const KEPT: usize = 16_384;

/// For each feeder and first seat that one enrolment gave on it: where its seats end, and a digest of their devices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seatings(BTreeMap<(FeederId, SeatId), (SeatId, u64)>);

impl Seatings {
    /// The newest of those since the founding. The `known` ones are of an earlier version of this roster.
    pub fn of(roster: &Roster, known: &Self) -> Self {
        let mut all = Vec::new();
        for (feeder, table) in
            (0..=FeederId::MAX).zip(roster.feeders()).filter_map(|it| Some((it.0, it.1.table()?)))
        {
            let terms = Vec::from_iter(table.terms().filter(|(_, term)| term.from > Window(0)));
            for same in terms.chunk_by(|a, b| a.1.from == b.1.from) {
                all.push((same[0].1.from, feeder, same[0].0.start..same[same.len() - 1].0.end, table));
            }
        }
        all.sort_by_key(|(from, ..)| *from);
        let newest = all.into_iter().rev().take(KEPT).map(|(_, feeder, seats, table)| {
            let key = (feeder, seats.start);
            let known = known.0.get(&key).filter(|(end, _)| *end == seats.end);
            (key, known.copied().unwrap_or_else(|| (seats.end, digest(table, seats))))
        });
        Self(newest.collect())
    }

    /// Adds those of a `later` history whose seats the roster has yet to give.
    pub fn add_undone(&mut self, later: &Self, roster: &Roster) {
        self.0.extend(later.0.iter().filter(|((feeder, first), _)| *first >= seats(roster, *feeder)));
    }

    /// What speaks against an enrolment, if it gives any of these seats otherwise.
    pub(super) fn objection(&self, old: &Roster, new: &Roster) -> Option<String> {
        let differs = |&(&(feeder, first), &(end, of_devices)): &(&(FeederId, SeatId), &(SeatId, u64))| {
            (seats(old, feeder)..seats(new, feeder)).contains(&first)
                && new.table(feeder).is_some_and(|table| digest(table, first..end) != of_devices)
        };
        let ((feeder, first), (end, _)) = self.0.iter().find(differs)?;
        Some(format!(
            "a restore has undone an enrolment of {} device(s) on feeder {feeder}, whose stored readings this one would \
             give to others; repeat the undone enrolments first, in their order",
            end - first
        ))
    }
}

fn seats(roster: &Roster, feeder: FeederId) -> SeatId {
    roster.roll(feeder).map_or(0, Roll::seats)
}

/// It is stored, so it must not change with a library's version.
fn digest(table: &SeatTable, seats: Range<SeatId>) -> u64 {
    let devices = seats.filter_map(|seat| table.device(seat));
    devices.fold(1, |sum: u64, device| {
        (sum.rotate_left(23) ^ u64::from(device)).wrapping_mul(0x9E37_79B9_7F4A_7C15)
    })
}
