//! The oracle of recovery: after an overload, live readings are acked again, the backlog drains, and feeders come to
//! rest. It goes by what devices still hold, and by the agreed map.

use std::fmt;
use std::ops::Range;

use nordlicht_core::Placement;

use crate::constants::WALL_AT_START_US;
use crate::world::World;
use crate::{MS, Micros, SECOND};

const LOOK_EVERY: Micros = 200 * MS;
/// A reading that has no ack after this is part of the backlog.
const ACKED_WITHIN: Micros = SECOND;
/// From the trouble's end until live readings must be acked again.
const TO_RECOVER: Micros = 3 * SECOND;
/// The share of the spare capacity at which the backlog must then drain.
const DRAIN_PERCENT: u64 = 80;
/// No feeder may move in so much of the end of the time that is watched.
const AT_REST_FOR: Micros = 5 * SECOND;

/// Times are in ms from the trouble's end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    /// From when on 99% of the readings of each second were acked in time.
    pub live_ms: u64,
    /// When the last backlog had gone, and by when it had to.
    pub drained_ms: u64,
    pub drain_due_ms: u64,
    /// The readings that were overdue at the end, in percent of those of one second.
    pub backlog_percent: u64,
    /// The readings that were acked during the trouble, in percent of the capacity.
    pub goodput_percent: u64,
    /// How often a feeder got another owner, and a holder that it did not have.
    pub owners_moved: u64,
    pub copies_made: u64,
    /// From the trouble's start to the first of those.
    pub first_move_ms: Option<u64>,
    pub last_move_ms: u64,
    pub watched_ms: u64,
}

impl Recovery {
    pub fn acks_live_readings(&self) -> bool {
        self.live_ms <= TO_RECOVER / MS
    }

    pub fn drains(&self) -> bool {
        self.drained_ms <= self.drain_due_ms && self.drained_ms < self.watched_ms
    }

    pub fn comes_to_rest(&self) -> bool {
        self.last_move_ms + AT_REST_FOR / MS <= self.watched_ms
    }

    pub fn is_whole(&self) -> bool {
        self.acks_live_readings() && self.drains() && self.comes_to_rest()
    }
}

impl fmt::Display for Recovery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = |ms: u64| ms as f64 / 1000.0;
        let when = |ms| match ms + 2 * ACKED_WITHIN / MS < self.watched_ms {
            true => format!("after {:.1} s", seconds(ms)),
            false => "never".to_owned(),
        };
        let Self { owners_moved, copies_made, .. } = self;
        write!(f, "live {}, drained {}", when(self.live_ms), when(self.drained_ms))?;
        write!(
            f,
            " (due {:.1} s, {:.1} s left)",
            seconds(self.drain_due_ms),
            self.backlog_percent as f64 / 100.0
        )?;
        write!(f, ", goodput {}%", self.goodput_percent)?;
        write!(f, ", {owners_moved} owners moved, {copies_made} new copies")?;
        self.first_move_ms
            .map_or(Ok(()), |ms| write!(f, ", first at {ms} ms, at rest {}", when(self.last_move_ms)))
    }
}

pub struct Observer {
    pub recovery: Recovery,
    struck: Micros,
    /// From the trouble's end on.
    watched: Range<Micros>,
    /// The readings a second that the gateways could then take, in all and beside the live ones.
    capacity: u64,
    spare: u64,
    acked_before: u64,
    placements: Vec<Placement>,
    /// How many readings fell overdue at each look.
    missed: Vec<usize>,
}

impl Observer {
    pub fn new(struck: Micros, watched: Range<Micros>, capacity: u64, live: u64) -> Self {
        let (spare, (acked_before, placements, missed)) = (capacity.saturating_sub(live), Default::default());
        let recovery = Recovery { watched_ms: (watched.end - watched.start) / MS, ..Recovery::default() };
        Self { recovery, struck, watched, capacity, spare, acked_before, placements, missed }
    }

    /// Call it after each step.
    pub fn look(&mut self, world: &World) {
        let now = world.network.now;
        if now <= self.struck {
            self.acked_before = world.oracle.tally.acked;
        } else if now <= self.watched.start {
            let acked = world.oracle.tally.acked - self.acked_before;
            self.recovery.goodput_percent = 100 * SECOND * acked / (self.capacity * (now - self.struck));
        }
        if (self.struck..=self.watched.end).contains(&now) {
            self.count_moves(now, &world.log.cluster().map.placements);
            if now.is_multiple_of(LOOK_EVERY) {
                self.count_overdue(now, world);
            }
        }
    }

    fn count_moves(&mut self, now: Micros, placements: &[Placement]) {
        let recovery = &mut self.recovery;
        for (old, new) in self.placements.iter().zip(placements).filter(|(old, new)| old.epoch != new.epoch) {
            recovery.owners_moved += u64::from(old.owner != new.owner);
            let newcomers =
                [new.owner, new.copy].into_iter().filter(|it| ![old.owner, old.copy].contains(it));
            recovery.copies_made += newcomers.count() as u64;
            recovery.first_move_ms.get_or_insert((now - self.struck) / MS);
            recovery.last_move_ms = now.saturating_sub(self.watched.start) / MS;
        }
        placements.clone_into(&mut self.placements);
    }

    fn count_overdue(&mut self, now: Micros, world: &World) {
        let due_ms = (WALL_AT_START_US + now - ACKED_WITHIN) / MS;
        let unacked = world.homes.iter().flat_map(|home| &home.device).flat_map(|device| device.unacked());
        let overdue = Vec::from_iter(unacked.map(|it| it.head.time_ms).filter(|ms| *ms < due_ms));
        self.missed.push(overdue.iter().filter(|ms| **ms >= due_ms - LOOK_EVERY / MS).count());

        // Each device samples once between two looks.
        let looks = (SECOND / LOOK_EVERY) as usize;
        let (recovery, sampled) = (&mut self.recovery, looks * world.homes.len());
        let since_ms = |at: Micros| at.saturating_sub(self.watched.start) / MS;
        let is_missing = self.missed.last() > Some(&0);
        if is_missing && 100 * self.missed.iter().rev().take(looks).sum::<usize>() > sampled {
            recovery.live_ms = since_ms(now - ACKED_WITHIN);
        }
        recovery.backlog_percent = (100 * overdue.len() / sampled) as u64;
        if recovery.backlog_percent > 0 {
            recovery.drained_ms = since_ms(now);
        }
        if now <= self.watched.start + TO_RECOVER {
            let drain_ms = overdue.len() as u64 * 100_000 / (DRAIN_PERCENT * self.spare).max(1);
            recovery.drain_due_ms = recovery.drain_due_ms.max(TO_RECOVER / MS + drain_ms);
        }
    }
}
