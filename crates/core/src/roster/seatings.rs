//! Who got which seats from the newest enrolments, in few bytes.
//!
//! Stored readings name only their seat. So after a restore the same devices must get those seats again, or they get
//! another's readings.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_wire::{FeederId, SeatId, Window};
use serde::{Deserialize, Serialize};

use super::{Roll, Roster, SeatTable};
use crate::ranges::overlap;

/// For each feeder and first seat that one enrolment gave on it: where its seats end, and a digest of their devices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seatings(BTreeMap<(FeederId, SeatId), (SeatId, u64)>);

impl Seatings {
    /// About 250 kB.
    pub const KEPT: usize = 16_384;

    /// The newest of those since the founding. Enrolments that hold from one window count as one, but for the `seams`
    /// between them. The `known` ones are of an earlier version of this roster.
    pub fn of(roster: &Roster, seams: &BTreeSet<(FeederId, SeatId)>, known: &Self) -> Self {
        let mut all = Vec::new();
        for (feeder, table) in
            (0..=FeederId::MAX).zip(roster.feeders()).filter_map(|it| Some((it.0, it.1.table()?)))
        {
            let terms = Vec::from_iter(table.terms().filter(|(_, term)| term.from > Window(0)));
            for same in terms.chunk_by(|a, b| a.1.from == b.1.from) {
                let (mut first, end) = (same[0].0.start, same[same.len() - 1].0.end);
                for end in seams.range((feeder, first)..(feeder, end)).map(|it| it.1).chain([end]) {
                    all.push((same[0].1.from, feeder, std::mem::replace(&mut first, end)..end, table));
                }
            }
        }
        all.sort_by_key(|(from, ..)| *from);
        let newest = all.into_iter().rev().take(Self::KEPT).map(|(_, feeder, seats, table)| {
            let key = (feeder, seats.start);
            let known = known.0.get(&key).filter(|(end, _)| *end == seats.end);
            (key, known.copied().unwrap_or_else(|| (seats.end, digest(table, seats))))
        });
        Self(newest.collect())
    }

    /// Adds those of a `later` history with seats that the roster has yet to give. They replace any of the same first seat.
    pub fn add_undone(&mut self, later: &Self, roster: &Roster) {
        self.0.extend(later.0.iter().filter(|((feeder, _), (end, _))| *end > seats(roster, *feeder)));
    }

    /// The same, but they replace none.
    pub fn add_unknown(&mut self, later: &Self, roster: &Roster) {
        let known = std::mem::take(self);
        self.add_undone(later, roster);
        self.0.extend(known.0);
    }

    /// The feeder and the seats of the first one that an enrolment, which makes `new` of `old`, gives otherwise.
    pub fn broken_by(&self, old: &Roster, new: &Roster) -> Option<(FeederId, Range<SeatId>)> {
        self.0.iter().find_map(|(&(feeder, first), &(end, of_devices))| {
            let is_given = overlap(&(seats(old, feeder)..seats(new, feeder)), &(first..end));
            (is_given && digest(new.table(feeder)?, first..end) != of_devices).then_some((feeder, first..end))
        })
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
