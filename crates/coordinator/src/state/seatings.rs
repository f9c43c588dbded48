//! Who got which seats in a time that a restore has undone.
//!
//! Stored readings name only their seat. So the same devices must get those seats again, or they get another's readings.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::Roster;
use nordlicht_core::ranges::overlap;
use nordlicht_core::roster::{Roll, SeatTable};
use nordlicht_wire::{FeederId, SeatId, Window};
use serde::{Deserialize, Serialize};

use super::{Cluster, State, push_bounded};

/// About 250 kB of a memo.
const KEPT: usize = 16_384;

/// For each feeder and first seat that one enrolment gave on it: where its seats end, and a digest of their devices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seatings(BTreeMap<(FeederId, SeatId), (SeatId, u64)>);

/// The first seats of the newest enrolments that hold from the same window as the one before, so that no term tells them apart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seams(Arc<VecDeque<(FeederId, SeatId)>>);

impl Seams {
    /// One enrolment has made `new` of `old`.
    pub(super) fn note(&mut self, old: &Roster, new: &Roster) {
        for (feeder, roll) in (0..=FeederId::MAX).zip(old.feeders()).filter(|it| it.1.seats() > 0) {
            let from = |seat| Some(new.table(feeder)?.term(seat)?.from);
            if from(roll.seats()).is_some_and(|it| from(roll.seats() - 1) == Some(it)) {
                push_bounded(&mut self.0, (feeder, roll.seats()), KEPT);
            }
        }
    }
}

impl Seatings {
    /// The newest of those since the founding. The `known` ones are of an earlier version of this roster.
    pub fn of(roster: &Roster, seams: &Seams, known: &Self) -> Self {
        let (mut all, seams) = (Vec::new(), BTreeSet::from_iter(seams.0.iter().copied()));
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

impl State {
    /// Whether the last restore came with a loss of disks, no memo tells of its time, and nothing is enrolled since.
    pub fn has_untold_seatings(&self) -> bool {
        let Some(Cluster { catalogue, roster, .. }) = &self.cluster else { return false };
        // A rebuilt cluster knows the undone times of its former life, but has its roster from the archive.
        let rebuilt = catalogue.inherited.map(|_| catalogue.founded.window());
        let is_untold = |undone: &Range<Window>| {
            Some(undone.start) >= rebuilt
                && !catalogue.recalled.tells_of(undone)
                && catalogue.losses.iter().any(|it| overlap(&it.windows, undone))
        };
        roster.version <= self.additions.dates.restored() && catalogue.undone().last().is_some_and(is_untold)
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
