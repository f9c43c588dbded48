//! A region's frequency, from the votes of known meters of which any minority may be wrong.
//!
//! The estimate moves as far as [`rule`] proves. That one rule is put to three polls: the latest few votes,
//! a longer span of them, and as a safety net a census, in which suspects count too. While the votes are
//! calm, no poll is taken. `docs/internals/control.md` explains it.

mod members;
mod record;
mod rest;
mod rule;
mod schedule;
mod survivors;
mod suspects;

use std::time::Duration;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::digest::Vote;
use nordlicht_core::message::obstacles::NoEstimate;
use nordlicht_core::panel::{ALL_RANKS, NOMINAL_QUOTA, Panel, RESTING_QUOTA};
use nordlicht_core::safeguards::Quorum;
use nordlicht_wire::{FeederId, MAX_HOLD_MS, WINDOW_MS};

use self::members::{Member, Members};
use self::record::Suspects;
use self::rest::{ROUND_US, Rest};
use self::rule::{Direction, Poll};
use self::schedule::{Among, Excuses, Missing, Schedule, Voters};

const NOMINAL_MHZ: u16 = 50_000;
/// A vote further from the estimate disagrees with it.
const NEAR_MHZ: u16 = 20;
/// A grid is this near to 50 Hz, unless it is disturbed.
const NORMAL_BAND_MHZ: u16 = 100;
/// A larger change breaks the silence of most resting members, unless they have been told of it. Only then must the
/// others prove it, and they need twice the votes, so that liars get no second chance.
const LOUD_MHZ: u16 = 30;
const WINDOW_US: u64 = WINDOW_MS * 1000;
/// A member is heard while its latest sample is no older. No command rests on an older one.
const HEARD_US: u64 = 270_000;
/// How much later than the quick members' a vote may be. One that is missing for longer is not waited for.
const STALL_US: u64 = 42_000;
/// A member is present for this long after a sample. After a silence, the first to return wait as long for the rest.
const PRESENT_US: u64 = 700_000;
/// A feeder's meters are within so many standard errors of what its members show.
const SURE_ERRORS: f32 = 3.0;
/// Devices take this long to find the relay that replaces a dead one.
const REPLACEMENT_US: u64 = 30_000_000;
/// A controller that has had no vote for this long lets its lease run out, unless votes return in time.
const SILENCE_US: u64 = 60_000;
/// Between polls of all members. A small region's are cheap, and come sooner.
const POLL_US: u64 = 1 << 12;
/// How far back those go. With 40% of slow meters, a step can take over 1,200 votes to prove.
const POLL_VOTES: usize = 2000;
/// A region with fewer members is small.
const MANY_MEMBERS: usize = 1000;
/// Of the 940 or so that never rest. With fewer, the others don't either.
const FEWEST_WATCHING: u32 = 700;
/// With each census comes a poll of a whole window.
const POLLS_TO_A_CENSUS: u64 = 8;
/// The most votes that wait for the next update. A standby has about 1,500 for each.
const BATCH: usize = 2048;
const RESCHEDULE_US: u64 = 500_000;

/// What the last census found.
#[derive(Default)]
struct Census {
    heard: u32,
    suspects: &'static [Suspects],
    /// Those heard that had no say.
    abstained: u32,
    /// All meters that are alive, members or not.
    meters: f32,
    /// The same, with those that only lack a relay.
    running: f32,
    /// While enough are heard: the newest sample time.
    known_us: Option<u64>,
    /// Why they are not enough, if the quorum or the suspects are the cause.
    lack: Option<NoEstimate>,
    /// Too few votes to move the estimate are still enough to stop it from being acted on.
    is_doubted: bool,
    /// Many are heard and few are suspects, so that votes which are calm need no poll.
    is_clear: bool,
    lets_rest: bool,
    /// All members have had time to vote since the last silence.
    is_back: bool,
}

#[derive(Default)]
pub struct Estimator {
    panel: Panel,
    /// The ranks below it are members.
    ranks: Option<u16>,
    logged: Quorum,
    /// The most devices that have held tickets at one time, since the quorum was last lowered.
    most_counted: u32,
    rest: Rest,
    members: Members,
    schedule: Schedule,
    poll: Poll,
    waiting: Vec<Vote>,
    census: Census,

    /// The start of the spans that last moved it down, and up. Earlier votes can't take that back.
    moved_us: [u64; 2],
    /// From the first sample that proved the latest step until the estimate moved.
    decision: Option<Duration>,
    last_vote_us: u64,
    /// Since when only votes that it did not ask for have come.
    unasked_us: Option<u64>,
    returned_us: u64,
    /// The last estimate that enough votes stood behind, and their newest sample time. It outlasts a silence.
    last_known: Option<(u16, u64)>,
    /// The least share of the members that have had a relay of late, and until when that counts.
    served: (f32, u64),
    /// Votes that were not calm have come since the last poll of the latest, the last poll of all, and the last census.
    has_news: [bool; 3],
    updated_us: u64,
    /// When the schedule was last made, and how many were alive.
    scheduled: (u64, u32),
}

/// The part of a move that takes the estimate back towards 50 Hz, and no further.
fn towards_nominal(from_mhz: u16, to_mhz: u16) -> u16 {
    to_mhz.clamp(from_mhz.min(NOMINAL_MHZ), from_mhz.max(NOMINAL_MHZ))
}

impl Estimator {
    /// Takes the region's feeders in the order of their ids, each with the devices enrolled on it and its two relays.
    pub fn configure(&mut self, feeders: &[(FeederId, u32, [u16; 2])]) {
        if !self.members.configure(feeders.iter().copied()) {
            return;
        }
        self.panel = Panel::of(self.members.feeders.iter().map(|feeder| feeder.enrolled).sum());
        self.schedule.rebuild(&self.members, self.last_vote_us);
    }

    /// Takes the number of devices that hold tickets. No others can obey, so those that have never run raise no quorum.
    pub fn on_counted(&mut self, devices: u32) {
        self.most_counted = self.most_counted.max(devices).min(self.panel.members(ALL_RANKS));
    }

    /// Takes the quorum of the coordinators' log.
    pub fn on_logged(&mut self, quorum: Quorum) {
        if std::mem::replace(&mut self.logged, quorum).lowered != quorum.lowered {
            self.most_counted = 0;
        }
    }

    /// What the log should have, if it has less. That holds here already.
    pub fn raise(&self) -> Option<Quorum> {
        let raise = Quorum { meters: Quorum::meters_among(self.most_counted), ..self.logged };
        self.logged.is_raised_by(raise).then_some(raise)
    }

    /// The fewest meters that speak for the region while it has all its relays. `None` until any device has had a ticket.
    pub fn quorum(&self) -> Option<u32> {
        Some(self.raise().unwrap_or(self.logged).meters).filter(|it| *it > 0)
    }

    /// The devices that are known to have run, as far as any are.
    pub fn counted(&self) -> Option<u32> {
        self.quorum().map(|_| self.most_counted.max((2 * self.logged.meters).saturating_sub(1)))
    }

    /// Whether so many devices would be too few for the quorum now. If so, there is no estimate until the next census.
    pub fn disowns(&mut self, devices: u32) -> bool {
        let are_few = Some(devices) < self.quorum();
        self.census.known_us = self.census.known_us.filter(|_| !are_few);
        are_few
    }

    /// Takes a vote from a relay's digest. Repeats, old votes and those that nobody asked for are dropped.
    #[inline]
    pub fn on_vote(&mut self, now: ClusterTime, vote: &Vote) {
        // Its relay may know of an enrolment first.
        let vote = if self.panel.is_sample() {
            *vote
        } else {
            Vote { rank: vote.rank.min(NOMINAL_QUOTA - 1), ..*vote }
        };
        // Relays ask more meters to vote while they hear few. If only those vote, they are all that the region has.
        let is_asked = u16::from(vote.rank) < self.ranks() || self.members.has_new_rank(&vote);
        if !Vote::is_fresh(vote.seat, vote.window, now)
            || !(is_asked || now.0.abs_diff(*self.unasked_us.get_or_insert(now.0)) > HEARD_US)
        {
            return;
        }
        if now.0.abs_diff(self.last_vote_us) > HEARD_US {
            (self.members.estimate_mhz, self.moved_us, self.returned_us) = (NOMINAL_MHZ, [0; 2], now.0);
            (self.census, self.ranks, self.rest) = Default::default();
        }
        self.ranks = if is_asked { self.ranks } else { Some(ALL_RANKS) };
        (self.last_vote_us, self.unasked_us) = (now.0, None);
        if vote.rests {
            self.rest.on_resting_vote(now.0);
        }
        self.waiting.push(vote);
        if self.waiting.len() == BATCH {
            self.take_votes();
        }
    }

    /// Notes that a relay has passed on all votes that reached it until `time`.
    pub fn on_report(&mut self, relay: u16, time: ClusterTime) {
        self.schedule.on_report(relay, time.0);
    }

    /// Call it after new votes, and at least every 60 ms. The estimate is only as fresh as the last call.
    pub fn update(&mut self, now: ClusterTime) {
        self.take_votes();
        let (now_us, before_us) = (now.0, std::mem::replace(&mut self.updated_us, now.0));
        let rest =
            self.rest.is_seen(now_us) && self.panel.is_sample() && self.ranks() == u16::from(NOMINAL_QUOTA);
        self.members.rested_us = self.rest.seen_us.saturating_sub(WINDOW_US / 2);
        let has_recalled = self.members.recall_returning(now_us, |relays| self.schedule.lagging(relays));
        if std::mem::replace(&mut self.members.rest, rest) != rest || has_recalled {
            self.schedule.rebuild(&self.members, now_us);
        }
        // Each region has its own point in each period, so that no command waits for the work of all.
        let shift_us = self.members.feeders.first().map_or(0, |feeder| u64::from(feeder.id) * 123_457);
        let is_due = |period_us: u64| (now_us + shift_us) / period_us != (before_us + shift_us) / period_us;
        let poll_us = POLL_US.min(self.members.rows.len().max(500).next_power_of_two() as u64);
        // Meters may have frozen since the last one, and the first votes of a step leave time to look.
        if self.has_news[0]
            && self.census.known_us.is_some_and(|it| now_us > it + 2 * STALL_US)
            && self.census.is_clear
        {
            self.take_census(now_us, false);
        }
        if std::mem::take(&mut self.has_news[0]) {
            self.take_polls(Voters::Latest, now_us);
        }
        if is_due(poll_us) && (self.has_news[1] || self.members.has_stray_feeder) {
            self.members.judge_feeders();
        }
        if is_due(poll_us) && std::mem::take(&mut self.has_news[1]) {
            self.take_polls(Voters::All(POLL_VOTES), now_us);
        }
        if is_due(POLLS_TO_A_CENSUS * poll_us) {
            let is_old = |known_us: u64| now_us.abs_diff(known_us) > HEARD_US / 2;
            // A census without polls takes the votes for calm, and would renew an activation that late ones have denied.
            let renews_activation = self.census.known_us.is_some_and(is_old)
                && self.members.estimate_mhz.abs_diff(NOMINAL_MHZ) > NEAR_MHZ;
            let polls = std::mem::take(&mut self.has_news[2]) || !self.census.is_clear || renews_activation;
            if polls {
                self.take_polls(Voters::All(usize::MAX), now_us);
            }
            if polls || self.census.known_us.is_none_or(is_old) {
                self.take_census(now_us, polls);
            }
        }
    }

    /// `None` without enough fresh votes, and while most of them say that its activation has lost its cause.
    pub fn frequency_mhz(&self, now: ClusterTime) -> Option<u16> {
        let is_fresh = self.census.known_us.is_some_and(|known_us| now.0 < known_us + HEARD_US);
        (is_fresh && !self.census.is_doubted).then_some(self.members.estimate_mhz)
    }

    /// Why there is no estimate, if the cause is more than a moment's silence.
    pub fn lack(&self, now: ClusterTime) -> Option<NoEstimate> {
        let is_doubted = self.census.is_doubted.then_some(NoEstimate::Outvoted);
        self.census.lack.or(is_doubted).filter(|_| self.frequency_mhz(now).is_none())
    }

    /// Whether votes are flowing now. It fails well before [`Self::frequency_mhz`], to start a takeover early.
    pub fn is_sighted(&self, now: ClusterTime) -> bool {
        let silence_us = (20 * WINDOW_US / u64::from(self.census.heard.max(1))).clamp(SILENCE_US, HEARD_US);
        self.census.known_us.is_some() && now.0 < self.last_vote_us + silence_us
    }

    /// How many meters are alive, members or not, while there is an estimate.
    pub fn meters(&self, now: ClusterTime) -> Option<f32> {
        let knows_all = !self.members.rest || now.0 >= self.returned_us + ROUND_US + HEARD_US;
        self.frequency_mhz(now).filter(|_| self.census.is_back && knows_all).map(|_| self.census.running)
    }

    /// The least and the most of those that are on one feeder. They differ where only a sample votes.
    pub fn meters_of(&self, feeder: FeederId) -> [f32; 2] {
        let Ok(index) = self.members.feeders.binary_search_by_key(&feeder, |it| it.id) else {
            return [0.0, f32::MAX];
        };
        let (voters, share) = (self.members.feeders[index].running as f32, self.panel.share(self.ranks()));
        // The root of such a count has a standard error of a half, whatever its size.
        let error = SURE_ERRORS / 2.0 * (1.0 - share).sqrt();
        [-error, error].map(|error| (voters.sqrt() + error).max(0.0).powi(2) / share)
    }

    /// Devices whose rank is below it are to vote in every window.
    pub fn quota(&self) -> u8 {
        if self.census.lets_rest { RESTING_QUOTA } else { self.ranks().try_into().unwrap_or(u8::MAX) }
    }

    fn ranks(&self) -> u16 {
        self.ranks.unwrap_or(NOMINAL_QUOTA.into())
    }

    /// The share of members that look frozen, or keep disagreeing with the rest.
    pub fn dissent(&self) -> f64 {
        f64::from(self.census.abstained) / f64::from(self.census.heard.max(1))
    }

    /// From a sample to its relay, for the median member.
    pub fn delay(&self) -> Option<Duration> {
        self.census.known_us.map(|_| Duration::from_micros(self.schedule.median_delay_us.max(0) as u64))
    }

    /// From the first sample that proved the latest step until the estimate moved.
    pub fn decision_time(&self) -> Option<Duration> {
        self.decision
    }

    pub fn dropped_votes(&self) -> u64 {
        self.members.dropped
    }

    fn take_votes(&mut self) {
        self.members.prefetch(&self.waiting);
        for vote in self.waiting.drain(..) {
            if self.members.take(&vote) {
                self.schedule.on_vote(vote.arrived.0);
                if !(self.census.is_clear && self.members.are_calm()) {
                    self.has_news = [true; 3];
                }
            }
        }
    }

    fn take_polls(&mut self, voters: Voters, now_us: u64) {
        if !self.members.rest || now_us < self.members.unbound_us + 2 * STALL_US {
            let misses_many = self.take_poll(voters, Among::Everyone, now_us);
            if voters == Voters::Latest && misses_many {
                self.take_poll(Voters::Remaining, Among::Everyone, now_us);
                self.rest.on_many_missing(now_us);
                self.census.lets_rest = false;
            }
        }
        if self.members.rest {
            self.take_poll(voters, Among::Bound, now_us);
        }
    }

    /// Returns whether many votes are missing.
    fn take_poll(&mut self, voters: Voters, among: Among, now_us: u64) -> bool {
        let missing = self.poll_and_move(voters, among, Excuses::OneEach, now_us);
        if missing.some_unexcused && self.members.are_too_many_to_lie(now_us) {
            self.poll_and_move(voters, among, Excuses::AndSilentFeeders, now_us);
        }
        // An activation ends as soon as those that are left say so, since going without one does no harm.
        if missing.some_unexcused && self.members.estimate_mhz.abs_diff(NOMINAL_MHZ) > NEAR_MHZ {
            self.poll_and_move(voters, among, Excuses::Any, now_us);
        }
        missing.many
    }

    fn poll_and_move(&mut self, voters: Voters, among: Among, excuses: Excuses, now_us: u64) -> Missing {
        let mut missing = Missing::default();
        for &suspects in self.census.suspects {
            let may_jump = suspects != Suspects::AndBehind || self.census.heard as usize >= MANY_MEMBERS;
            self.poll.start(self.census.meters);
            if suspects != Suspects::Dissenters {
                self.poll.allow_gaps();
            }
            missing = self.schedule.poll((voters, among, excuses), suspects, &self.members, &mut self.poll);
            for direction in [Direction::Down, Direction::Up] {
                let oldest_us =
                    self.opposed_us(direction) + if voters != Voters::Latest { STALL_US } else { 0 };
                let from_mhz = self.members.estimate_mhz;
                let mut verdict = self.poll.verdict(from_mhz, direction, oldest_us);
                if among == Among::Bound && verdict.is_some_and(|(mhz, _)| mhz.abs_diff(from_mhz) > LOUD_MHZ)
                {
                    self.poll.raise_bar();
                    verdict = self.poll.verdict(from_mhz, direction, oldest_us);
                }
                if let Some((mhz, since_us)) = verdict
                    && (may_jump || mhz.abs_diff(from_mhz) <= NEAR_MHZ)
                {
                    let may_only_end = excuses == Excuses::Any
                        || self.members.are_too_few_for(mhz, self.poll.excuses_many(since_us), now_us);
                    let mhz = if may_only_end { towards_nominal(from_mhz, mhz) } else { mhz };
                    if mhz != from_mhz {
                        self.move_to(mhz, direction, since_us, now_us);
                    }
                }
            }
        }
        missing
    }

    fn take_census(&mut self, now_us: u64, polls: bool) {
        let heard_us = now_us.saturating_sub(HEARD_US);
        self.members.list_heard(heard_us);
        let (suspected, suspects) = self.members.judge();
        let (mut heard, mut abstained, mut watching, mut frozen) = (0, 0, 0, 0);
        for row in self.members.heard() {
            let watches = u32::from(row.rank < RESTING_QUOTA);
            (heard, watching) = (heard + 1, watching + watches);
            if self.members.abstains(row, Suspects::AndBehind) {
                abstained += u32::from(self.members.abstains(row, suspects[0]));
                frozen += watches * u32::from(row.record.far_votes == 0);
            }
        }
        let (mut alive, mut newest_us, mut nominal, ranks) = (0_u32, 0, 0, self.ranks());
        let (mut callable, mut dissenting) = (0, 0);
        let mut voters = vec![[0; 2]; self.members.feeders.len()];
        for row in self.members.rows.iter().filter(|row| self.members.is_present(row, now_us)) {
            let is_member = u16::from(row.rank) < ranks;
            voters[usize::from(row.feeder)][row.seat.index as usize & 1] += u32::from(is_member);
            callable += u32::from(is_member && row.rank < u8::MAX);
            dissenting += u32::from(polls && is_member && self.members.abstains(row, Suspects::Dissenters));
            (alive, newest_us) = (alive + u32::from(is_member), row.sampled_us.max(newest_us));
            nominal += u32::from(row.rank < NOMINAL_QUOTA);
        }
        self.members.frozen = frozen as f32 / watching.max(1) as f32;
        let (mut running, least) = (0, voters.iter().flatten().sum::<u32>());
        for (feeder, voters) in self.members.feeders.iter_mut().zip(voters) {
            running += feeder.count(now_us, voters, self.schedule.reporting(feeder, heard_us));
        }
        let asked = self.panel.members(self.ranks());
        let served = self.schedule.served(&self.members);
        let by_sample =
            u32::from(self.members.rest) * watching * u32::from(NOMINAL_QUOTA) / u32::from(RESTING_QUOTA);
        let expected = asked.min(self.counted().filter(|_| self.most_counted > 0).unwrap_or(asked));
        let wait_us =
            if 2.0 * heard.max(by_sample) as f32 > served * expected as f32 { WINDOW_US } else { PRESENT_US };
        let is_back = now_us >= self.returned_us + wait_us;
        if !is_back || served <= self.served.0 || now_us >= self.served.1 {
            self.served = (served, now_us + REPLACEMENT_US);
        }
        let whole_quorum = Quorum::meters_among(asked).min(self.quorum().unwrap_or(Quorum::MOST));
        let quorum = ((whole_quorum as f32 * self.served.0) as u32).max(1);
        let is_calm =
            |row: &&Member| row.record.far_votes > 0 && row.mhz.abs_diff(NOMINAL_MHZ) <= NORMAL_BAND_MHZ;
        // An estimate of 50 Hz starts nothing, so dissenters that see no disturbance are enough for a dispatch to go on.
        let is_harmless = || {
            self.members.estimate_mhz == NOMINAL_MHZ
                && self.members.heard().filter(is_calm).count() as u32 >= quorum
        };
        let lack = if self.present(now_us, heard, by_sample) < quorum {
            Some(NoEstimate::TooFewMeters)
        } else {
            (heard - abstained < quorum / 4 && !is_harmless()).then_some(NoEstimate::Outvoted)
        };
        let is_enough = lack.is_none() && (is_back || self.is_unchanged(now_us, heard));
        let quota = if is_back { self.panel.ranks(ranks, callable, nominal) } else { self.ranks() };
        let meters = if is_back { alive.max(by_sample) } else { asked } as f32
            / self.panel.share(self.ranks().min(quota));
        let known_us = is_enough.then_some(newest_us.min(now_us));
        let is_clear = is_back && is_enough && heard as usize >= MANY_MEMBERS && 4 * suspected < heard;
        let is_troubled = !is_clear || watching < FEWEST_WATCHING || suspects.len() > 1 || served < 1.0;
        let lets_rest = self.panel.is_sample()
            && now_us >= self.returned_us + ROUND_US
            && self.rest.is_due(now_us, is_troubled, self.members.lean());
        if self.census.lets_rest && is_troubled {
            tracing::info!(heard, suspected, watching, served, "asking all members to vote");
        }
        let running = running.max(least.into()) as f32 / self.panel.share(self.ranks());
        self.census = Census {
            heard,
            suspects,
            abstained,
            meters,
            running,
            known_us,
            lack: lack.filter(|_| is_back),
            is_doubted: false,
            is_clear,
            lets_rest,
            is_back,
        };
        if is_back && polls {
            self.count_all(now_us);
            if heard >= quorum
                && alive - dissenting < quorum.min(dissenting)
                && (!is_enough || self.census.is_doubted)
            {
                self.retreat(now_us);
            }
        }
        if let Some(known_us) = known_us {
            self.last_known = (!self.census.is_doubted).then_some((self.members.estimate_mhz, known_us));
        }
        self.ranks = Some(quota);
        let (scheduled_us, listed) = self.scheduled;
        if now_us.abs_diff(scheduled_us) > if lets_rest { ROUND_US } else { RESCHEDULE_US }
            || listed.abs_diff(alive) > listed / 16
        {
            self.scheduled = (now_us, alive);
            self.members.prune(now_us, self.ranks());
            self.schedule.rebuild(&self.members, now_us);
        }
    }

    /// The members that count towards the quorum, of which `heard` were bound to vote. Only a command wakes the others,
    /// so until they have all had their say, those that never rest stand for them.
    fn present(&self, now_us: u64, heard: u32, by_sample: u32) -> u32 {
        if !self.members.rest || heard >= Quorum::MOST {
            return heard;
        }
        let voting =
            self.members.rows.iter().filter(|row| row.sampled_us + HEARD_US >= now_us).count() as u32;
        if self.rest.has_ended(now_us) { voting } else { voting.max(by_sample) }
    }

    /// Whether the first to return after a silence bear out what the devices still hold. A command then starts nothing,
    /// so it needn't wait for the rest, and for the next stall.
    fn is_unchanged(&self, now_us: u64, heard: u32) -> bool {
        let estimate_mhz = self.members.estimate_mhz;
        let agreeing = self.members.heard().filter(|row| row.mhz.abs_diff(estimate_mhz) <= NEAR_MHZ);
        self.last_known.is_some_and(|(mhz, known_us)| {
            mhz.abs_diff(estimate_mhz) <= NEAR_MHZ / 2 && now_us < known_us + u64::from(MAX_HOLD_MS) * 1000
        }) && 4 * agreeing.count() > 3 * heard as usize
    }

    /// The safety net. Silent members count against a move, so that liars who are left alone don't make one. But
    /// those that are heard can doubt an activation, by saying that the frequency is under half as far from 50 Hz.
    fn count_all(&mut self, now_us: u64) {
        let heard_us = now_us.saturating_sub(HEARD_US);
        for direction in [Direction::Down, Direction::Up] {
            // Its last two votes must agree, since the minority of a moment ago may not be today's.
            self.poll_everyone(direction, heard_us, 1, |row| {
                if direction == Direction::Up {
                    row.mhz.min(row.earlier_mhz)
                } else {
                    row.mhz.max(row.earlier_mhz)
                }
            });
            if let Some((mhz, _)) = self.poll.verdict(self.members.estimate_mhz, direction, 0) {
                self.move_to(mhz, direction, heard_us, now_us);
            }
            let deviation = i32::from(self.members.estimate_mhz) - i32::from(NOMINAL_MHZ);
            if -deviation * direction as i32 > NEAR_MHZ.into() {
                self.poll_everyone(direction, heard_us, heard_us, |row| row.mhz);
                let halfway_mhz = i32::from(NOMINAL_MHZ) + deviation / 2 - 2 * direction as i32;
                self.census.is_doubted = self.poll.proof(halfway_mhz, direction, 0).is_some()
                    || self.few_deny(halfway_mhz, direction, heard_us);
            }
        }
    }

    /// While members rest, only those that never do are polled. They may be too few to prove anything, though they stand
    /// for a quorum. Then it is enough that three quarters of all who still vote are beyond this frequency.
    fn few_deny(&self, mhz: i32, direction: Direction, heard_us: u64) -> bool {
        let voting = || self.members.rows.iter().filter(|row| row.sampled_us >= heard_us);
        let is_beyond = |row: &&Member| (i32::from(row.mhz) - mhz) * direction as i32 > 0;
        self.members.rest
            && voting().filter(|row| row.rank < RESTING_QUOTA).count() < 2 * Quorum::MOST as usize
            && 4 * voting().filter(is_beyond).count() > 3 * voting().count()
    }

    /// Those that moved the estimate have gone, and dissenters are left. They may be the grid beside a dark island, or
    /// liars beside an outage. So they can take the estimate back towards 50 Hz, and no further.
    fn retreat(&mut self, now_us: u64) {
        let (heard_us, from_mhz) = (now_us.saturating_sub(HEARD_US), self.members.estimate_mhz);
        let direction = if from_mhz < NOMINAL_MHZ { Direction::Up } else { Direction::Down };
        self.poll_everyone(direction, heard_us, heard_us, |row| row.mhz);
        if let Some((mhz, _)) = self.poll.verdict(from_mhz, direction, 0).filter(|_| from_mhz != NOMINAL_MHZ)
        {
            self.move_to(towards_nominal(from_mhz, mhz), direction, heard_us, now_us);
        }
    }

    /// Polls the members that have voted since `listed_us`. Votes from before `heard_us` are missing.
    fn poll_everyone(
        &mut self,
        direction: Direction,
        heard_us: u64,
        listed_us: u64,
        vote: impl Fn(&Member) -> u16,
    ) {
        let oldest_us = heard_us.max(self.opposed_us(direction) + STALL_US);
        // A resting member's last turn is mostly too long ago, and would count against any move.
        let is_asked = |row: &&Member| !self.members.rest || row.rank < RESTING_QUOTA;
        let rows = self.members.sample(listed_us).filter(is_asked);
        let listed = rows.clone().count();
        let unlisted = if self.members.rest { self.census.meters } else { 0.0 };
        self.poll.start((listed as f32 / self.panel.share(self.ranks())).max(unlisted));
        rows.for_each(|row| self.poll.add((row.sampled_us >= oldest_us).then(|| vote(row))));
        self.poll.end_span(0, listed, listed as f32, 0.0);
    }

    /// The start of the span that last moved the estimate the other way.
    fn opposed_us(&self, direction: Direction) -> u64 {
        self.moved_us[usize::from(direction == Direction::Down)]
    }

    fn move_to(&mut self, mhz: u16, direction: Direction, since_us: u64, now_us: u64) {
        if mhz.abs_diff(self.members.estimate_mhz) > NEAR_MHZ {
            self.rest.on_jump(now_us);
            self.decision = Some(
                Duration::from_micros(now_us.saturating_sub(since_us)) + self.delay().unwrap_or_default(),
            );
        }
        let moved_us = &mut self.moved_us[usize::from(direction == Direction::Up)];
        *moved_us = since_us.max(*moved_us);
        // A move that stops short of the deadband may rest on one old vote, so it leaves a doubt to the next census.
        let deviation = i32::from(mhz) - i32::from(NOMINAL_MHZ);
        self.census.is_doubted &= -deviation * direction as i32 > NEAR_MHZ.into();
        self.members.estimate_mhz = mhz;
    }
}
