//! Whose votes are due when. A member is due at its seat's phase plus its usual delay, once its relay has reported.

use std::hash::BuildHasher;

use nordlicht_core::panel::RESTING_QUOTA;
use nordlicht_runtime::preload;
use nordlicht_wire::Vote;
use rustc_hash::FxBuildHasher;

use super::members::{Feeder, Members};
use super::record::Suspects;
use super::rest::Sample;
use super::rule::Poll;
use super::{HEARD_US, STALL_US, WINDOW_US};

/// A vote is missing once it is this much later than usual.
const LATE_US: u64 = 1000;
/// Votes that come up to this much early count at once, and make up for those that are a little late.
const EARLY_US: u64 = 3000;
/// Members up to this much slower than the region's median are equally quick, so that being first gains little.
const TIE_US: i32 = 2000;
/// The longest span of chosen members, so that no slight bias in their choice can add up to a lead.
const SHORT_VOTES: usize = 200;
/// So many slots show how densely members are due.
const STRETCH: usize = 100;
/// Rows are not in the order in which they are due, so each would wait for memory. So many wait at once.
const PRELOADED: usize = 64;
/// However many of the voters a silent relay had, the quorum is taken over this share.
const LEAST_SERVED: f32 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Voters {
    /// The latest few. They are not chosen by their links, since a liar chooses its own delay.
    Latest,
    /// All members, back to so many votes.
    All(usize),
    /// The quicker half of each feeder's members up to [`STALL_US`] ago, without those whose votes are missing still.
    /// A slow link's vote may only be late.
    Remaining,
}

/// Whose silence counts, while members rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Among {
    /// A change that breaks their silence is proven as soon as if none rested.
    Everyone,
    /// Those that were bound to vote show the smaller ones.
    Bound,
}

/// How many of the votes that are no longer awaited a poll leaves out. The others count against any move.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Excuses {
    /// One for each vote that came. So a quarter of the members never decides alone, even if all others stall.
    OneEach,
    /// Also all of feeders that have fallen silent, since the others are too many to be liars.
    AndSilentFeeders,
    /// All of them. Such a poll may only take the estimate back towards 50 Hz.
    Any,
}

/// The votes that a poll lacked.
#[derive(Clone, Copy, Default)]
pub struct Missing {
    pub many: bool,
    pub some_unexcused: bool,
}

#[derive(Clone, Copy)]
struct Slot {
    /// Into each window.
    due_us: u32,
    delay_us: i32,
    row: u32,
    /// The votes of its feeder in a calm window.
    feeder_members: u16,
    /// `None` if it votes in every window.
    turn: Option<u8>,
}

impl Slot {
    #[inline]
    fn is_bound(&self, due_us: u64) -> bool {
        let window = || due_us.saturating_add_signed(-i64::from(self.delay_us)) / WINDOW_US;
        self.turn.is_none_or(|turn| window() % Vote::TURNS == u64::from(turn))
    }
}

/// How many of them vote in a calm window.
fn bound(slots: &[Slot]) -> f32 {
    let resting = slots.iter().filter(|slot| slot.turn.is_some()).count();
    (slots.len() - resting) as f32 + resting as f32 / Vote::TURNS as f32
}

#[derive(Default)]
pub struct Schedule {
    /// Each in the order in which they are due.
    quick: Vec<Slot>,
    all: Vec<Slot>,
    bound: f32,
    pub median_delay_us: i32,
    /// When the latest vote arrived, and the first after a silence.
    arrived_us: u64,
    resumed_us: u64,
    /// By relay: how far it has reported.
    reported_us: Vec<u64>,
}

impl Schedule {
    #[inline]
    pub fn on_vote(&mut self, arrived_us: u64) {
        let silent_us = arrived_us.saturating_sub(self.arrived_us);
        if silent_us > STALL_US / 4 && silent_us > 10 * WINDOW_US / (self.bound as u64).max(1) {
            self.resumed_us = arrived_us;
        }
        advance(&mut self.arrived_us, arrived_us);
    }

    pub fn on_report(&mut self, relay: u16, until_us: u64) {
        self.reported_us.resize(self.reported_us.len().max(usize::from(relay) + 1), 0);
        advance(&mut self.reported_us[usize::from(relay)], until_us);
    }

    /// Lists the members that are alive. It must follow any move of the rows.
    pub fn rebuild(&mut self, members: &Members, now_us: u64) {
        let Self { quick, all, .. } = self;
        let heard = (0..).zip(members.rows.iter()).filter(|(_, member)| members.is_polled(member, now_us));
        all.clear();
        all.extend(heard.map(|(row, member)| Slot {
            due_us: member.due_us(),
            delay_us: member.delay_us,
            row,
            feeder_members: 1,
            turn: (members.rest && member.rank >= RESTING_QUOTA).then(|| Vote::turn(member.seat)),
        }));
        if let Some(middle) = all.len().checked_sub(1).map(|last| last / 2) {
            self.median_delay_us = all.select_nth_unstable_by_key(middle, |slot| slot.delay_us).1.delay_us;
        }
        let member = |slot: &Slot| &members.rows[slot.row as usize];
        all.sort_by_cached_key(|slot| {
            let slower_us = (slot.delay_us - self.median_delay_us - TIE_US).max(0) as u64;
            let lot = FxBuildHasher.hash_one((member(slot).seat, member(slot).rank)) as u16;
            u64::from(member(slot).feeder) << 48 | slower_us << 16 | u64::from(lot)
        });
        quick.clear();
        let mut listed = 0;
        for slots in all.chunk_by_mut(|a, b| member(a).feeder == member(b).feeder) {
            let voting = (bound(slots) as u16).max(1);
            slots.iter_mut().for_each(|slot| slot.feeder_members = voting);
            listed += slots.len();
            quick.extend(&slots[..listed / 2 - quick.len()]);
        }
        quick.sort_unstable_by_key(|slot| slot.due_us);
        all.sort_unstable_by_key(|slot| slot.due_us);
        self.bound = bound(all);
    }

    /// Adds the votes that were due, from the newest back, for at most one window.
    pub fn poll(
        &self,
        (voters, among, excuses): (Voters, Among, Excuses),
        suspects: Suspects,
        members: &Members,
        poll: &mut Poll,
    ) -> Missing {
        let slots = if voters == Voters::Remaining { &self.quick } else { &self.all };
        let depth = match (voters, suspects) {
            (Voters::All(depth), Suspects::Dissenters) if among == Among::Bound => depth / 3,
            (Voters::All(depth), Suspects::Dissenters) => depth,
            _ => SHORT_VOTES,
        };
        let (newest_us, both_us) = self.horizons(members);
        // After a silence of all, the first to be heard again are those with the quickest links. So all are awaited.
        let is_resuming = newest_us.abs_diff(self.resumed_us) < STALL_US;
        let newest_us = newest_us.saturating_sub(if voters == Voters::Remaining { STALL_US } else { 0 });
        let both_us = both_us.min(newest_us);
        let phase_us = ((newest_us + EARLY_US) % WINDOW_US) as u32;
        let (earlier, later) = slots.split_at(slots.partition_point(|slot| slot.due_us <= phase_us));
        let (mut listed, mut span_ends) = (0, if is_thin(slots, earlier.len()) { STRETCH } else { 1 });
        let each_window = if among == Among::Bound { self.bound } else { slots.len() as f32 };
        let mut sample = Sample::default();
        let (mut spare_excuses, mut some_unexcused) = (0_u32, false);
        let newest_first = || earlier.iter().rev().chain(later.iter().rev());
        let mut unloaded = newest_first();
        for (left, slot) in (0..slots.len()).rev().zip(newest_first()) {
            if among == Among::Everyone && (slots.len() - 1 - left).is_multiple_of(PRELOADED) {
                unloaded.by_ref().take(PRELOADED).for_each(|slot| preload(&members.rows[slot.row as usize]));
            }
            let age_us = phase_us + if slot.due_us > phase_us { WINDOW_US as u32 } else { 0 } - slot.due_us;
            let due_us = (newest_us + EARLY_US).saturating_sub(age_us.into());
            let is_bound = slot.is_bound(due_us);
            if among == Among::Bound && !is_bound {
                continue;
            }
            let member = &members.rows[slot.row as usize];
            let behind_us =
                due_us.saturating_sub(member.sampled_us.saturating_add_signed(slot.delay_us.into()));
            let has_voted = behind_us < WINDOW_US / 2;
            let feeder = &members.feeders[usize::from(member.feeder)];
            // A resting member's silence counts as soon as its vote for the estimate would have.
            if has_voted || due_us + if is_resuming || !is_bound { 0 } else { LATE_US } <= newest_us {
                listed += 1;
                // Where a relay lags, each feeder has only the half of its members that use its other one.
                let is_reported = due_us.min(newest_us) <= both_us || {
                    let [one, other] = feeder.relays.map(|relay| self.reported(relay));
                    member.seat.index & 1 == u32::from(one < other)
                };
                // It is not waited for if it also missed its last vote, or if its feeder has fallen silent. A small region
                // would be late anyway, so there the few that are left don't speak until the rest have missed two.
                let has_silent_feeder = || {
                    newest_us >= feeder.heard_us + STALL_US + 6 * WINDOW_US / u64::from(slot.feeder_members)
                };
                let is_awaited = || {
                    let is_gone = voters == Voters::Remaining || has_silent_feeder();
                    let is_recent = slot.turn.is_some() || behind_us <= WINDOW_US;
                    is_resuming || (is_recent && !(is_gone && self.all.len() > SHORT_VOTES))
                };
                let is_silent = !(is_bound || has_voted);
                if is_reported
                    && (members.abstains(member, suspects)
                        || is_silent && member.rests_frozen(feeder, suspects))
                {
                    sample.add_abstaining(is_bound);
                } else if is_reported {
                    let vote = has_voted.then_some(member.mhz);
                    sample.add(is_bound, vote, members.estimate_mhz);
                    if has_voted || is_awaited() {
                        poll.add(vote);
                        spare_excuses += u32::from(has_voted);
                    } else if excuses == Excuses::AndSilentFeeders && has_silent_feeder() {
                        poll.add_excused();
                    } else if spare_excuses > 0 {
                        spare_excuses -= 1;
                        poll.add_excused();
                    } else if excuses != Excuses::Any {
                        poll.add(None);
                        some_unexcused = true;
                    }
                }
            } else if due_us <= newest_us {
                poll.add_pending();
            }
            // In a shorter span, too few of the missing votes would show yet.
            let length_us = newest_us.saturating_sub(due_us);
            if (listed >= span_ends && length_us >= 2 * LATE_US) || (left == 0 && listed > 0) {
                let running =
                    if voters == Voters::Remaining && !is_resuming { sample.running() } else { 0.0 };
                let is_spared = suspects != Suspects::Dissenters && voters != Voters::Remaining;
                let presumed = running - if is_spared { sample.frozen(members.frozen) } else { 0.0 };
                poll.end_span(due_us, listed, each_window * length_us as f32 / WINDOW_US as f32, presumed);
                span_ends = listed + 1 + listed / 32;
                if listed >= depth {
                    break;
                }
            }
        }
        let many = if members.rest { sample.lacks_many() } else { poll.misses_many() };
        Missing { many, some_unexcused }
    }

    /// The share of the seats that can vote. A feeder with one silent relay has lost half of its own, and more are lost
    /// if most of the devices that run voted through that. One with two is not made up for, since the other feeders are
    /// no sample of it. A relay that has passed on no vote of those heard, where its partner has, may report
    /// and hear no device.
    pub fn served(&self, members: &Members) -> f32 {
        let mut has_votes = vec![false; self.reported_us.len()];
        for member in members.heard() {
            let relay = members.feeders[usize::from(member.feeder)].relays[member.seat.index as usize & 1];
            has_votes.get_mut(usize::from(relay)).into_iter().for_each(|it| *it = true);
        }
        let latest_us = members.pairs.iter().flatten().map(|relay| self.reported(*relay)).max().unwrap_or(0);
        let (mut all, mut lost, mut voters, mut silenced) = (0.0, 0.0, 0, 0);
        for feeder in &members.feeders {
            let [one, other] = feeder.relays.map(|relay| self.reported(relay) + STALL_US > latest_us);
            let voted = feeder.relays.map(|relay| has_votes.get(usize::from(relay)) == Some(&true));
            all += feeder.enrolled as f32;
            lost += f32::from(one != other || voted[0] != voted[1]) * feeder.enrolled as f32 / 2.0;
            voters += feeder.split[0] + feeder.split[1];
            silenced += if one == other { 0 } else { feeder.split[usize::from(one)] };
        }
        let of_voters = 1.0 - silenced as f32 / voters.max(1) as f32;
        (1.0 - lost / f32::max(all, 1.0)).min(of_voters.max(LEAST_SERVED))
    }

    /// Whether each of a feeder's relays has reported from `since_us` on.
    pub fn reporting(&self, feeder: &Feeder, since_us: u64) -> [bool; 2] {
        feeder.relays.map(|it| self.reported(it) >= since_us)
    }

    /// The one of two relays whose reports have stalled, while the other's go on.
    pub fn lagging(&self, relays: [u16; 2]) -> Option<usize> {
        let [one, other] = relays.map(|relay| self.reported(relay));
        (one.abs_diff(other) >= STALL_US).then_some(usize::from(other < one))
    }

    /// How far every feeder has been reported by one of its relays, and by both. A feeder with two silent relays is
    /// not waited for.
    fn horizons(&self, members: &Members) -> (u64, u64) {
        let pairs = members.pairs.iter().map(|pair| pair.map(|relay| self.reported(relay)));
        let latest_us = pairs.clone().flatten().max().unwrap_or(0);
        let heard = pairs.filter(|[one, other]| one.max(other) + STALL_US > latest_us);
        heard.fold((latest_us, latest_us), |(newest_us, both_us), [one, other]| {
            (newest_us.min(one.max(other)), both_us.min(one.min(other)))
        })
    }

    fn reported(&self, relay: u16) -> u64 {
        self.reported_us.get(usize::from(relay)).copied().unwrap_or(0)
    }
}

/// A time that is a little older was overtaken. After a much older one, cluster time was set back.
#[inline]
fn advance(latest_us: &mut u64, time_us: u64) {
    if !(time_us..time_us + HEARD_US).contains(latest_us) {
        *latest_us = time_us;
    }
}

/// Whether far fewer members than usual are due around this slot. Then whole feeders may be stalled at this point of
/// every window, and a short span would not be a fair sample.
fn is_thin(slots: &[Slot], at: usize) -> bool {
    let due_us = |index: usize| u64::from(slots[index % slots.len()].due_us);
    let is_long = |last: usize| {
        let length_us = (due_us(last) + WINDOW_US - due_us(last - STRETCH)) % WINDOW_US;
        10 * length_us * slots.len() as u64 > 14 * STRETCH as u64 * WINDOW_US
    };
    slots.len() > 2 * STRETCH
        && (0..STRETCH).step_by(STRETCH / 8).any(|ahead| is_long(slots.len() + at + ahead))
}
