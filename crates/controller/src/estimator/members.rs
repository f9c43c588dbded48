//! The table of a region's members: what each said last, and how long its votes take.

use std::collections::BTreeSet;

use nordlicht_core::message::digest::Vote;
use nordlicht_core::panel::{MEMBERS, RESTING_QUOTA};
use nordlicht_core::phase_table::{PhaseTable, Seated};
use nordlicht_runtime::{prefetch_all, prefetch_at};
use nordlicht_wire::{FeederId, Seat, phase_ms};

use super::record::{FeederRecord, Record, Suspects};
use super::rest::{ROUND_US, is_bound};
use super::rule::{Direction, WHOLE_VOTE, weight};
use super::{HEARD_US, MANY_MEMBERS, NOMINAL_MHZ, PRESENT_US, WINDOW_US};

/// More than the highest quota admits. Votes of any more members are dropped and counted.
const MAX_MEMBERS: usize = 20 * MEMBERS as usize;
/// A silent member's row is kept for this long.
const MEMORY_US: u64 = 60_000_000;
/// The voters of a relay that was silent have found it again, or its successor, within this time.
const RETURNING_US: u64 = 4_000_000;
/// A feeder that falls silent as a whole may only have stalled: for a second, and the usual gap between its votes.
const LONGEST_STALL_US: u64 = 1_020_000;
/// The step by which a member's usual delay follows its votes. It keeps up with any clock's drift.
const DELAY_STEP_US: i32 = 400;
/// More late votes in a row than this are no stall.
const LATE_VOTES: u8 = 5;
/// Well under the least lead that proves a move in a large region, and more than noise gives in seconds.
const CALM_LEAD: i32 = 15 * WHOLE_VOTE;

/// It fills one cache line.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
pub struct Member {
    pub seat: Seat,
    /// Its feeder's place in [`Members::feeders`].
    pub feeder: u16,
    /// These are of its latest vote.
    pub rank: u8,
    pub sampled_us: u64,
    pub mhz: u16,
    pub earlier_mhz: u16,
    /// The sample time of the last vote that it was bound to give, or 0.
    bound_us: u64,
    /// The usual time from sample to relay, with its clock's error.
    pub delay_us: i32,
    late_votes: u8,
    pub record: Record,
}

impl Seated for Member {
    fn seat(&self) -> Seat {
        self.seat
    }
}

impl Member {
    /// Into each window.
    pub fn due_us(&self) -> u32 {
        (i32::from(phase_ms(self.seat)) * 1000 + self.delay_us).rem_euclid(WINDOW_US as i32) as u32
    }

    #[inline]
    fn is_sampled(&self, rest: bool, since_us: u64) -> bool {
        since_us <= if rest { self.bound_us } else { self.sampled_us }
    }

    /// The delay follows the median in small steps. It follows a clock that was set too, but not a passing stall.
    fn follow(&mut self, delay_us: i32) {
        let error_us = delay_us - self.delay_us;
        self.late_votes = if error_us > DELAY_STEP_US { self.late_votes.saturating_add(1) } else { 0 };
        let has_shifted = self.late_votes > LATE_VOTES || error_us < -10 * DELAY_STEP_US;
        self.delay_us +=
            if has_shifted { error_us * 3 / 4 } else { error_us.clamp(-DELAY_STEP_US, DELAY_STEP_US) };
    }
}

#[derive(Clone, Copy, Default)]
pub struct Feeder {
    pub id: FeederId,
    pub enrolled: u32,
    pub relays: [u16; 2],
    /// When its latest vote arrived.
    pub heard_us: u64,
    /// Its members that run, at the last census.
    pub running: u32,
    /// Those that it had before it last fell silent, and when that was.
    stalled: (u32, u64),
    /// Those that voted through each relay when both last reported.
    pub split: [u32; 2],
    /// The last of its two relays to be silent, and until when its voters may be coming back.
    returning: (usize, u64),
    /// When that silence was noticed.
    left_us: u64,
    /// Until when the voters of that time are due, though they have yet to be heard again.
    recalled_us: u64,
    pub record: FeederRecord,
}

impl Feeder {
    /// Counts its members that run, from the `voters` of each relay and whether that reports. Those of a silent one are
    /// taken to come and go as the other's do. Returns its part of the region's count, which can be below zero: a small
    /// feeder's voters also stand for those of other feeders.
    pub fn count(&mut self, now_us: u64, voters: [u32; 2], reports: [bool; 2]) -> i64 {
        if now_us > self.heard_us + HEARD_US {
            self.stalled = (self.weight(now_us), self.heard_us);
        }
        if reports == [true; 2] {
            self.split = voters;
        }
        let Some(side) = reports.iter().position(|it| *it) else {
            self.running = 0;
            return 0;
        };
        if !reports[1 - side] && self.split[1 - side] > 0 {
            if self.returning.0 == side || self.returning.1 < now_us {
                self.left_us = now_us;
            }
            self.returning = (1 - side, now_us + RETURNING_US);
        }
        let [now, then, other] = [voters[side], self.split[side], self.split[1 - side]].map(i64::from);
        let running = now + other + (now - then);
        self.running = running.max(now) as u32;
        running
    }

    /// Its members that run, or may only have stalled.
    pub fn weight(&self, now_us: u64) -> u32 {
        let (members, since_us) = self.stalled;
        // Once it is back, its members need a window to be counted.
        let longest_us = LONGEST_STALL_US + if self.heard_us == since_us { 0 } else { WINDOW_US };
        self.running.max(if now_us.wrapping_sub(since_us) <= longest_us { members } else { 0 })
    }
}

#[derive(Default)]
pub struct Members {
    pub rows: PhaseTable<Member>,
    heard: Vec<u32>,
    /// In the order of their ids.
    pub feeders: Vec<Feeder>,
    /// Their pairs of relays, each once.
    pub pairs: BTreeSet<[u16; 2]>,

    /// Whether some of them may be [resting](super::rest).
    pub rest: bool,
    /// When those that rest would have voted last, had they been awake.
    pub rested_us: u64,
    /// The share of those that never do which seem to have frozen near the estimate.
    pub frozen: f32,
    /// What votes are held against.
    pub estimate_mhz: u16,
    /// By how much the latest votes lead for a move down, and up. Each vote also takes a little off, and more while the
    /// votes are too few to prove a millihertz.
    leads: [i32; 2],
    /// A vote has shown a whole feeder far from the estimate, since the feeders were judged. The votes may be calm all the same.
    pub has_stray_feeder: bool,
    /// When a vote last came that was not bound to.
    pub unbound_us: u64,
    pub dropped: u64,
}

impl Members {
    /// `feeders` are in the order of their ids. Returns whether they have changed, which moves the rows.
    pub fn configure(&mut self, feeders: impl Iterator<Item = (FeederId, u32, [u16; 2])> + Clone) -> bool {
        if feeders.clone().eq(self.feeders.iter().map(|it| (it.id, it.enrolled, it.relays))) {
            return false;
        }
        let old = std::mem::take(&mut self.feeders);
        let before = |id| old.binary_search_by_key(&id, |it| it.id).ok().map(|place| &old[place]);
        let feeder = |(id, enrolled, relays): (_, u32, _)| {
            let old = before(id).copied().unwrap_or_default();
            let (running, split) = (old.running.min(enrolled), old.split.map(|voters| voters.min(enrolled)));
            Feeder { id, enrolled, relays, running, split, ..old }
        };
        self.feeders = feeders.map(feeder).collect();
        self.pairs = self.feeders.iter().map(|feeder| feeder.relays).collect();
        self.retain(|_| true);
        true
    }

    /// Drops the rows of members that are long silent or no longer asked. That moves the other rows.
    pub fn prune(&mut self, now_us: u64, quota: u16) {
        let stays = |row: &Member| u16::from(row.rank) < quota && row.sampled_us.abs_diff(now_us) < MEMORY_US;
        if self.rows.unsorted() > 0 || !self.rows.iter().all(stays) {
            self.retain(stays);
        }
    }

    /// Brings the voters' rows into the cache. Waiting for memory is most of a vote's cost, unless many wait at once.
    pub fn prefetch(&self, votes: &[Vote]) {
        for place in votes.iter().map(|vote| self.rows.likely_place(vote.seat)) {
            (place..place + 3).for_each(|place| prefetch_at(&self.rows, place));
        }
        if 4 * votes.len() >= self.feeders.len() {
            prefetch_all(&self.feeders[..]);
        }
    }

    /// Whether it is a member's first since an enrolment has changed the ranks.
    pub fn has_new_rank(&self, vote: &Vote) -> bool {
        self.rows.place(vote.seat).is_some_and(|place| self.rows[place].rank != vote.rank)
    }

    /// Returns whether the vote counts: it is its member's first in a later window.
    #[inline]
    pub fn take(&mut self, vote: &Vote) -> bool {
        let (sampled_us, mhz) = (vote.sampled().0, vote.frequency_mhz);
        let delay_us = vote.arrived.0.wrapping_sub(sampled_us) as i32;
        let Some(place) = self.rows.place(vote.seat).or_else(|| self.admit(vote, delay_us)) else {
            return false;
        };
        let row = &mut self.rows[place];
        // A row far ahead is from before cluster time was set back.
        if (sampled_us..=sampled_us + 2 * WINDOW_US).contains(&row.sampled_us) {
            return false;
        }
        let feeder = &mut self.feeders[usize::from(row.feeder)];
        row.record.note(mhz, row.mhz, self.estimate_mhz);
        feeder.record.note([sampled_us, vote.arrived.0], mhz, &row.record);
        self.has_stray_feeder |= feeder.record.strays();
        feeder.heard_us = vote.arrived.0;
        row.follow(delay_us);
        (row.rank, row.sampled_us) = (vote.rank, sampled_us);
        (row.mhz, row.earlier_mhz) = (mhz, row.mhz);
        if is_bound(vote.rank, vote.seat, vote.window) {
            row.bound_us = sampled_us;
        } else {
            self.unbound_us = vote.arrived.0;
        }
        if !row.abstains(feeder, self.estimate_mhz, Suspects::AndBehind) {
            for (lead, direction) in self.leads.iter_mut().zip([Direction::Down, Direction::Up]) {
                let weight = weight(mhz, i32::from(self.estimate_mhz) + direction as i32, direction);
                *lead = (*lead + weight - 1 - i32::from(self.rest)).clamp(0, 2 * CALM_LEAD);
            }
        }
        true
    }

    /// Then no poll would prove much, so few are taken.
    #[inline]
    pub fn are_calm(&self) -> bool {
        self.leads[0].max(self.leads[1]) < CALM_LEAD
    }

    /// A fair sample of those that have voted from `since_us` on.
    pub fn sample(&self, since_us: u64) -> impl Iterator<Item = &Member> + Clone {
        self.rows.iter().filter(move |row| row.is_sampled(self.rest, since_us))
    }

    /// Notes that sample for [`Self::heard`]. It takes no branch, since none could be predicted.
    pub fn list_heard(&mut self, since_us: u64) {
        self.heard.resize(self.rows.len(), 0);
        let mut count = 0;
        for (place, row) in (0..).zip(self.rows.iter()) {
            self.heard[count] = place;
            count += usize::from(row.is_sampled(self.rest, since_us));
        }
        self.heard.truncate(count);
    }

    /// It holds until the rows move.
    pub fn heard(&self) -> impl Iterator<Item = &Member> + Clone {
        self.heard.iter().map(|place| &self.rows[*place as usize])
    }

    /// Whether more of those heard are 2 mHz to one side of the estimate than not. That proves nothing yet.
    pub fn lean(&self) -> bool {
        let lead = |row: &Member, way| weight(row.mhz, i32::from(self.estimate_mhz) + 2 * way as i32, way);
        let add = |(down, up), row| (down + lead(row, Direction::Down), up + lead(row, Direction::Up));
        let (down, up) = self.heard().fold((0, 0), add);
        down.max(up) > 0
    }

    /// Whether a member is still there: it has voted of late, or has kept its last turn while members rest. Every poll,
    /// count and weight goes by this. Once the members have been woken, resting excuses no silence.
    #[inline]
    pub fn is_present(&self, row: &Member, now_us: u64) -> bool {
        let rests = self.rest & (row.rank >= RESTING_QUOTA);
        (!rests | (row.bound_us + ROUND_US >= now_us))
            & (row.sampled_us.max(u64::from(rests) * self.rested_us) + PRESENT_US >= now_us)
    }

    /// A relay's voters come back in groups by their phases, which would look like a crowd of liars. So polls keep to the
    /// other relay's half until all are back, if that is enough and [lasts](Self::recall_returning).
    #[inline]
    pub fn is_polled(&self, row: &Member, now_us: u64) -> bool {
        let Feeder { returning: (side, until_us), left_us, recalled_us, .. } =
            self.feeders[usize::from(row.feeder)];
        let lasts = |until_us: u64| {
            until_us.wrapping_sub(now_us) <= RETURNING_US && row.seat.index as usize & 1 == side
        };
        self.is_present(row, if lasts(recalled_us) { left_us } else { now_us })
            && !(lasts(until_us) && self.rows.len() >= MANY_MEMBERS)
    }

    /// Polls the returning voters after all where they are all that is left. `lagging` gives the one of a feeder's relays
    /// that has fallen behind the other. Returns whether there were any.
    pub fn recall_returning(&mut self, now_us: u64, lagging: impl Fn([u16; 2]) -> Option<usize>) -> bool {
        let mut has_recalled = false;
        if self.pairs.iter().any(|pair| lagging(*pair).is_some()) {
            for Feeder { relays, returning: (side, until_us), recalled_us, .. } in &mut self.feeders {
                if *until_us >= now_us && lagging(*relays) == Some(1 - *side) {
                    (*until_us, *recalled_us, has_recalled) = (0, now_us + WINDOW_US, true);
                }
            }
        }
        has_recalled
    }

    fn admit(&mut self, vote: &Vote, delay_us: i32) -> Option<usize> {
        let feeder = self.feeders.binary_search_by_key(&vote.seat.feeder, |feeder| feeder.id).ok()? as u16;
        if self.rows.len() == MAX_MEMBERS {
            self.dropped += 1;
            return None;
        }
        Some(self.rows.push(Member {
            seat: vote.seat,
            feeder,
            mhz: NOMINAL_MHZ,
            delay_us,
            record: Record::new(NOMINAL_MHZ, self.estimate_mhz),
            ..Member::default()
        }))
    }

    fn retain(&mut self, stays: impl Fn(&Member) -> bool) {
        self.rows.retain(|row| {
            let found = self.feeders.binary_search_by_key(&row.seat.feeder, |feeder| feeder.id);
            stays(row) && found.map(|place| row.feeder = place as u16).is_ok()
        });
    }
}
