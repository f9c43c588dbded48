//! How release 0.5.1 dealt with enrolments that a restore had undone, as far as its log and its snapshots need it.
//!
//! No leader proposes these entries any more. The seats that such a log has reserved stay reserved.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::Roster;
use nordlicht_core::ranges::overlap;
use nordlicht_core::roster::{Roll, SeatTable};
use nordlicht_wire::{FeederId, SeatId, Window};
use serde::{Deserialize, Serialize};

use crate::{State, push_bounded};

const SEAMS_KEPT: usize = 16_384;

/// For each feeder and first seat that an undone enrolment gave on it: where its seats end, and a digest of their devices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seatings(BTreeMap<(FeederId, SeatId), (SeatId, u64)>);

impl Seatings {
    /// What speaks against the enrolment that makes `new` of `old`, if it gives reserved seats to other devices.
    pub fn objection(&self, old: &Roster, new: &Roster) -> Option<String> {
        let seats = |roster: &Roster, feeder| roster.roll(feeder).map_or(0, Roll::seats);
        let (feeder, count) = self.0.iter().find_map(|(&(feeder, first), &(end, of_devices))| {
            let is_given = overlap(&(seats(old, feeder)..seats(new, feeder)), &(first..end));
            (is_given && digest(new.table(feeder)?, first..end) != of_devices)
                .then_some((feeder, end - first))
        })?;
        Some(format!(
            "a restore has undone an enrolment of {count} device(s) on feeder {feeder}, whose stored readings this one would \
             give to others; repeat the undone enrolments first, in their order"
        ))
    }
}

fn digest(table: &SeatTable, seats: Range<SeatId>) -> u64 {
    let devices = seats.filter_map(|seat| table.device(seat));
    devices.fold(1, |sum: u64, device| {
        (sum.rotate_left(23) ^ u64::from(device)).wrapping_mul(0x9E37_79B9_7F4A_7C15)
    })
}

/// The first seats of enrolments that hold from the same window as the one before. Replicas of format 5 compare them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seams(Arc<VecDeque<(FeederId, SeatId)>>);

impl Seams {
    /// One enrolment has made `new` of `old`.
    pub fn note(&mut self, old: &Roster, new: &Roster) {
        for (feeder, roll) in (0..=FeederId::MAX).zip(old.feeders()).filter(|it| it.1.seats() > 0) {
            let from = |seat| Some(new.table(feeder)?.term(seat)?.from);
            if from(roll.seats()).is_some_and(|it| from(roll.seats() - 1) == Some(it)) {
                push_bounded(&mut self.0, (feeder, roll.seats()), SEAMS_KEPT);
            }
        }
    }
}

/// How many devices the feeders had in a time that a restore has undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recount {
    /// The version of the roster that it is for.
    basis: u64,
    end: Window,
    headcounts: BTreeMap<FeederId, Vec<(Window, u32)>>,
}

impl Recount {
    pub fn apply(&self, state: &mut State, version: u64) {
        let is_idle = state.enrolments_waiting() == 0;
        let Some(cluster) = state.cluster.as_mut().filter(|it| is_idle && it.roster.version == self.basis)
        else {
            return;
        };
        let (map, roster) = (Arc::make_mut(&mut cluster.map), Arc::make_mut(&mut cluster.roster));
        (map.version, map.roster_version, roster.version) = (version, version, version);
        self.headcounts.iter().for_each(|(feeder, own)| roster.recount(*feeder, self.end, own));
    }
}
