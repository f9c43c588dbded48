//! The lane for old readings. Its work is done where the thread would rest, so it needs no estimate of the spare time.
//!
//! Feeders [take turns](crate::intake::turn) at sending. The lane grants turns while it expects less than it has lately
//! taken in a second and a half. That is enough to keep it at work until the next turn's readings come.

use std::collections::VecDeque;

use nordlicht_core::{ClusterTime, Mono, Outbox};
use nordlicht_wire::{FeederId, WINDOW_MS, Window};

use super::Gateway;
use super::rhythm::BEATS_A_SECOND;
use crate::feeder::{Feeder, Ledger};
use crate::intake::admission::LIVE_MS;
use crate::intake::turn::{Found, LIVE_FOR_EACH_OLD, Turn};
use crate::intake::{Context, Limits};
use crate::workload::Account;

/// Until it knows its pace, the lane expects as many old readings as it could take live ones in so many seconds' spare time.
const START_S: f32 = 2.0;
/// However busy the thread is, the lane may expect so many readings for each seat. That starts a quarter of the feeders.
const LEAST_FOR_A_SEAT: usize = 4;
/// A step has as many readings as come live in a beat, within these bounds. So no step outlasts a beat, however slow the
/// core is. The most are a few milliseconds' work, and the turn of a usual feeder.
const READINGS_IN_A_STEP: [usize; 2] = [64, 32_000];
/// Turns may bring so many readings, which take 16 bytes each. Half as many may wait out of turn.
const MOST_READINGS: usize = 4_000_000;
/// Over a link that keeps up, the readings of the window so many before the present one have come.
const PUNCTUAL_WINDOWS: u64 = 2;
/// A feeder that has sent no old reading yet is taken to lack only readings of the last so many windows.
const RECENT_WINDOWS: u64 = 25;
/// Beyond this share of urgent work, a thread has no time to make up for a commit that is slow.
const MOST_LOAD_WITH_SLACK: f32 = 0.95;
/// The pages of repairs that may be in flight while the thread keeps up.
const SPARE_PAGES: usize = 16;

/// Feeders that wait, each with the oldest window of its backlog. The one with the oldest window and the one that has
/// waited longest go by turns. So what is about to age out is served first, and can't starve the rest.
#[derive(Default)]
struct Line {
    feeders: VecDeque<(FeederId, Window)>,
    by_age: bool,
}

impl Line {
    fn push(&mut self, feeder: FeederId, oldest: Window) {
        if !self.feeders.iter().any(|it| it.0 == feeder) {
            self.feeders.push_back((feeder, oldest));
        }
    }

    fn pop(&mut self) -> Option<FeederId> {
        self.by_age = !self.by_age;
        let oldest = || (0..self.feeders.len()).min_by_key(|place| self.feeders[*place].1);
        Some(self.feeders.remove(if self.by_age { oldest()? } else { 0 })?.0)
    }
}

#[derive(Default)]
pub struct Lane {
    /// The feeders whose commit has left readings in the queue, and those that wait for a turn.
    left_over: Line,
    waiting: Line,
    /// The readings that it took in each beat of the last second, and in this one.
    past: VecDeque<usize>,
    taken: usize,
    /// Its next step is due after so many more live readings, if no spare time comes first.
    step_in: usize,
    /// For how many more readings it may grant turns.
    room: usize,
    /// As in [`Limits`].
    is_full: bool,
    step: usize,
    /// It expects more than a reading for each seat.
    is_at_work: bool,
}

/// The seats whose live readings come on time.
fn punctual(ledger: &Ledger, now: Window) -> usize {
    let bits = ledger.get(now.minus(PUNCTUAL_WINDOWS)).and_then(|entry| entry.slot_bits().next());
    bits.unwrap_or_default().iter().map(|word| word.count_ones() as usize).sum()
}

/// The readings that the ledger would have since the oldest of the turn, had every seat sent as it does now. Without this,
/// the last few readings of each backlog would be given the time of a full turn.
fn lacking(ledger: &Ledger, turn: &Turn, now: Window) -> usize {
    // The last commit may have come before the later windows had ended.
    let windows = turn.oldest().min(now.minus(RECENT_WINDOWS)).0..now.minus(2 * PUNCTUAL_WINDOWS).0;
    windows.map(|it| (turn.usual() / 2).saturating_sub(ledger.mark(Window(it)).readings as usize)).sum()
}

impl Gateway {
    /// Does one short piece of the work that can wait. Call it in place of a rest. False if there is none.
    pub fn use_spare_time(&mut self, now: Mono, out: &mut Outbox) -> bool {
        self.fetch(now, SPARE_PAGES, out);
        self.member.time(now).is_some_and(|time| self.step_lane(time))
    }

    /// Whether an ack may wait for the next commit. That has to come on time, which it may not if the thread lacks slack.
    pub(super) fn has_slack(&self) -> bool {
        !self.lane.is_at_work && self.workload.load() < MOST_LOAD_WITH_SLACK
    }

    pub(super) fn lane_limits(&self, time: ClusterTime) -> Limits {
        let Account { at, emptied_at, .. } = self.workload.account;
        Limits {
            is_full: self.lane.is_full,
            is_late: !self.workload.has_caught_up(),
            resent_before_ms: time.ms().saturating_sub(at.since(emptied_at).as_millis() as u64 + LIVE_MS),
            step: self.lane.step,
        }
    }

    fn step_lane(&mut self, time: ClusterTime) -> bool {
        while self.takes_readings(time)
            && let Some(feeder) = self.lane.left_over.pop()
        {
            if let taken @ 1.. = self.take_old(feeder, time) {
                self.lane.step_in = LIVE_FOR_EACH_OLD * taken;
                self.note_left_over(feeder);
                return true;
            }
        }
        false
    }

    fn note_left_over(&mut self, feeder: FeederId) {
        let old = self.feeders.taking(feeder).map(|it| &it.intake.old);
        if let Some(old) = old.filter(|it| it.has_a_step(self.lane.step)) {
            self.lane.left_over.push(feeder, old.turn.oldest());
        }
    }

    fn takes_readings(&self, time: ClusterTime) -> bool {
        self.saved_roster.fits() && !self.log.is_behind() && !self.log.is_ahead(time)
    }

    /// Takes one step of the feeder's old readings. Returns how many.
    fn take_old(&mut self, feeder: FeederId, time: ClusterTime) -> usize {
        let Some(table) = self.view.as_ref().and_then(|(_, roster)| roster.table(feeder)) else {
            return 0;
        };
        let Some((owned, ledger, ())) = self.feeders.jobs([(feeder, ())].into_iter()).pop() else {
            return 0;
        };
        let taken = owned.intake.take_old(&mut Context {
            time,
            time_is_sure: self.member.time_is_sure(),
            takes_no_frequency: self.member.runs_release_0_6(),
            vouched: &owned.vouched,
            has_rested: true,
            lane: Limits::default(),
            table,
            ledger,
            worker: &mut self.workers[0],
            coming: Default::default(),
        });
        (self.lane.taken, owned.offered) = (self.lane.taken + taken, owned.offered + taken as u32);
        taken
    }

    /// Whether the feeder's commit, which is due, should wait for [`Self::take_for_commit`]. A thread with time to spare
    /// leaves nothing over, so that a turn goes on.
    pub(super) fn has_old_to_take(&mut self, feeder: FeederId, time: ClusterTime) -> bool {
        let old = self.feeders.taking(feeder).map(|it| &it.intake.old);
        old.is_some_and(|it| it.queued() > it.turn.ration())
            && self.has_time_for_old()
            && self.takes_readings(time)
    }

    /// To stop a turn costs its feeder a second. So a commit takes all its old readings unless others' are waiting already,
    /// or live readings would be late.
    fn has_time_for_old(&self) -> bool {
        self.workload.has_rested() || self.lane.left_over.feeders.is_empty() && self.workload.keeps_up()
    }

    pub(super) fn take_for_commit(&mut self, feeder: FeederId, time: ClusterTime) -> bool {
        self.workload.spare_steps += 1;
        self.take_old(feeder, time) > 0
    }

    /// Call it before each of the feeder's regular commits.
    pub(super) fn follow_turn(&mut self, feeder: FeederId, time: ClusterTime) {
        let old = self.feeders.taking(feeder).map(|it| &it.intake.old);
        if old.is_some_and(|it| (1..=it.turn.ration()).contains(&it.queued())) && self.takes_readings(time) {
            self.take_old(feeder, time);
        }
        let has_time = self.has_time_for_old();
        let Feeder { role, ledger, .. } = self.feeders.of(feeder);
        let Some(intake) = role.taking_mut().map(|it| &mut it.intake) else { return };
        self.counters.seats_committed += intake.seats() as u64;
        let found = Found {
            seats: intake.seats(),
            live: intake.cells.len(),
            punctual: punctual(ledger, time.window()),
            queued: intake.old.queued(),
            holds_acks: self.backlogs.holds(feeder),
            has_paused: intake.has_paused(time.window()),
            has_time,
        };
        let old = &mut intake.old;
        old.repeats.on_commit(old.turn.usual());
        if old.turn.on_commit(found) {
            let lacking = lacking(ledger, &old.turn, time.window());
            if old.turn.on_waiting(lacking.saturating_sub(old.taken.readings as usize)) {
                old.turn.grant();
            } else {
                self.lane.waiting.push(feeder, old.turn.oldest());
                self.grant_turns();
            }
        }
        self.note_left_over(feeder);
    }

    /// Call it with each beat.
    pub(super) fn tend_lane(&mut self, time: ClusterTime) {
        let lane = &mut self.lane;
        lane.past.push_back(std::mem::take(&mut lane.taken));
        lane.past.drain(..lane.past.len().saturating_sub(BEATS_A_SECOND as usize));
        let (mut seats, mut expected, mut out_of_turn) = (0, 0, 0);
        for owned in self.feeders.all_taking() {
            let old = &owned.intake.old;
            seats += owned.intake.seats();
            expected += old.turn.expected();
            out_of_turn += if old.turn.is_under_way() { 0 } else { old.queued() };
            if old.has_a_step(lane.step) {
                lane.left_over.push(owned.feeder, old.turn.oldest());
            }
        }
        let (live_per_s, load) = (seats * 1000 / WINDOW_MS as usize, self.workload.load().max(0.01));
        let at_start = (START_S * live_per_s as f32 * (1.0 - load) / load) as usize;
        let most = (lane.past.iter().sum::<usize>() * 3 / 2).max(at_start).max(LEAST_FOR_A_SEAT * seats);
        lane.room = most.clamp(1, MOST_READINGS).saturating_sub(expected);
        (lane.is_full, lane.is_at_work) = (out_of_turn > MOST_READINGS / 2, expected > seats);
        lane.step =
            (live_per_s / BEATS_A_SECOND as usize).clamp(READINGS_IN_A_STEP[0], READINGS_IN_A_STEP[1]);
        lane.step_in = lane.step_in.saturating_sub(live_per_s.div_ceil(BEATS_A_SECOND as usize));
        self.grant_turns();
        // Even a thread that never rests gets somewhere.
        if self.lane.step_in == 0 && !self.workload.has_caught_up() {
            self.step_lane(time);
        }
    }

    fn grant_turns(&mut self) {
        while self.lane.room > 0
            && let Some(feeder) = self.lane.waiting.pop()
        {
            if let Some(turn) = self.feeders.taking(feeder).map(|it| &mut it.intake.old.turn)
                && turn.grant()
            {
                self.lane.room = self.lane.room.saturating_sub(turn.expected());
                self.counters.turns_granted += 1;
            }
        }
    }

    /// The feeders that wait for a turn, and the old readings that wait to be taken.
    pub(super) fn lane_gauges(&mut self) -> [usize; 2] {
        [self.lane.waiting.feeders.len(), self.feeders.all_taking().map(|it| it.intake.old.queued()).sum()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_backlog_gets_every_second_turn_and_the_others_go_in_their_order() {
        let mut line = Line::default();
        [(1, 900), (2, 800), (3, 700), (9, 100), (2, 0)]
            .into_iter()
            .for_each(|(it, at)| line.push(it, Window(at)));
        let served = [(); 6].map(|()| {
            let feeder = line.pop().unwrap();
            line.push(9, Window(100));
            feeder
        });
        assert_eq!(served, [9, 1, 9, 2, 9, 3]);
    }
}
