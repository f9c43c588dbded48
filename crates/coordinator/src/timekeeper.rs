//! A coordinator's share of cluster time: how it starts, and how it survives a blackout.
//!
//! A starting coordinator takes the time from another that has it. Failing that it takes it from the nodes that
//! outlived the coordinators, and only failing that from the wall clocks of a majority.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::member::{Clock, HEARTBEAT};
use nordlicht_core::message::lease::Voters;
use nordlicht_core::{ClusterTime, Mono, NodeId};
use serde::{Deserialize, Serialize};

/// How often a [`Mark`] is saved.
pub const MARK_EVERY: Duration = Duration::from_millis(500);
const MARK_AHEAD_US: u64 = 700_000;
/// Long enough for every running node's heartbeat.
const LISTEN: Duration = HEARTBEAT.saturating_add(Duration::from_millis(20));
/// If the wall clocks of a bare majority disagree by more than this, they wait a while for the rest.
const AGREEMENT_US: u64 = 100_000;
const PATIENCE: Duration = Duration::from_millis(1000);

/// What a coordinator saves about the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Cluster time will not have passed this before the next mark is saved.
    not_before: ClusterTime,
    /// Cluster time minus the wall clock, which cancels the steps that the wall clock has made.
    offset_us: i64,
}

/// The time by one coordinator's wall clock and last mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guess {
    time: ClusterTime,
    not_before: ClusterTime,
}

/// A time that was right at some moment.
#[derive(Clone, Copy, Debug)]
struct Reading(ClusterTime, Mono);

impl Reading {
    fn at(self, now: Mono) -> ClusterTime {
        ClusterTime(self.0.0.saturating_add(now.since(self.1).as_micros() as u64))
    }
}

#[derive(Debug)]
pub struct Timekeeper {
    me: u16,
    started: Mono,
    clock: Clock,
    own: Reading,
    not_before: ClusterTime,
    guesses: BTreeMap<u16, Reading>,
    survivors: BTreeMap<NodeId, Reading>,
    /// Another coordinator has the time, and the clock is about to take it.
    led_at: Option<Mono>,
}

impl Timekeeper {
    pub fn new(me: u16, now: Mono, wall_us: u64, mark: Mark) -> Self {
        let own = Reading(ClusterTime(wall_us.saturating_add_signed(mark.offset_us)), now);
        Self {
            me,
            started: now,
            clock: Clock::default(),
            own,
            not_before: mark.not_before,
            guesses: BTreeMap::from([(me, own)]),
            survivors: BTreeMap::new(),
            led_at: None,
        }
    }

    pub fn time(&self, now: Mono) -> Option<ClusterTime> {
        self.clock.time(now)
    }

    pub fn mark(&self, now: Mono, wall_us: u64) -> Option<Mark> {
        let time = self.time(now)?.0;
        Some(Mark {
            not_before: ClusterTime(time + MARK_AHEAD_US),
            offset_us: time.wrapping_sub(wall_us).cast_signed(),
        })
    }

    pub fn guess(&self, now: Mono) -> Guess {
        Guess { time: self.own.at(now), not_before: self.not_before }
    }

    pub fn on_guess(&mut self, now: Mono, from: u16, guess: Guess) {
        self.guesses.insert(from, Reading(guess.time, now));
        self.not_before = self.not_before.max(guess.not_before);
    }

    /// Another coordinator read `time` between `sent` and `now`.
    pub fn on_sample(&mut self, from: u16, sent: Mono, now: Mono, time: ClusterTime) {
        self.clock.sample(from, sent, now, time);
        self.clock.steer(now, Some(self.me));
        self.led_at = Some(now);
    }

    pub fn on_heartbeat(&mut self, now: Mono, from: NodeId, time: Option<ClusterTime>) {
        if let Some(time) = time.filter(|_| self.time(now).is_none()) {
            self.survivors.insert(from, Reading(time, now));
        }
    }

    pub fn tick(&mut self, now: Mono, voters: &Voters) {
        let led = self.led_at.is_some_and(|at| now.since(at) < PATIENCE);
        if self.time(now).is_some() || led || now.since(self.started) < LISTEN {
            return;
        }
        if let Some(time) = voters.majority(|voter| self.guesses.get(&voter).map(drop)).and_then(|()| {
            median(&sorted(now, self.survivors.values())).or_else(|| self.by_wall_clocks(now, voters))
        }) {
            self.clock.start(now, time);
        }
    }

    fn by_wall_clocks(&self, now: Mono, voters: &Voters) -> Option<ClusterTime> {
        let mut guesses = sorted(now, self.guesses.values());
        let all_here = voters.members().all(|voter| self.guesses.contains_key(&voter));
        let agreed = guesses.last()?.0 - guesses.first()?.0 <= AGREEMENT_US;
        if !all_here && !agreed && now.since(self.started) < PATIENCE {
            return None;
        }
        // A wall clock that is well behind the mark has been set back.
        guesses.retain(|guess| guess.0.saturating_add(MARK_AHEAD_US) >= self.not_before.0);
        match median(&guesses) {
            // After a short blackout, waiting for the mark keeps the time true where jumping to it would not.
            Some(time) => (time >= self.not_before).then_some(time),
            None => Some(self.not_before),
        }
    }
}

fn sorted<'a>(now: Mono, readings: impl Iterator<Item = &'a Reading>) -> Vec<ClusterTime> {
    let mut times: Vec<_> = readings.map(|reading| reading.at(now)).collect();
    times.sort_unstable();
    times
}

/// Of two, the earlier: a leap forward can never be taken back.
fn median(sorted: &[ClusterTime]) -> Option<ClusterTime> {
    sorted.get(sorted.len().checked_sub(1)? / 2).copied()
}
