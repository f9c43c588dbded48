//! A region's frequency, from votes of which any minority may be wrong. `docs/control.md` explains it.
//!
//! The estimate stands until some span of fresh sample time holds more votes on one side of it than a minority
//! could have cast. Gateways and relays are two paths for votes. Either may move the estimate, and only forwards
//! in sample time, so the fresher one leads and the staler one can't pull it back.

mod destination;
mod evidence;
mod frozen;
mod search;
mod sources;
mod speeds;
mod tally;
mod turnout;

use nordlicht_core::message::control::Vote;
use nordlicht_core::{ClusterTime, NodeId, Role};
use nordlicht_wire::{FeederId, WINDOW_MS};

use self::frozen::Frozen;
use self::search::{Move, Search, Votes};
use self::sources::Sources;
use self::speeds::Speeds;
use self::tally::{Ballot, Tally};
use self::turnout::Turnout;
use crate::panel::Panel;
use crate::votes::{NOMINAL_MHZ, fresh_ms, gateway_share};

/// No older sample has a say, and no command rests on one.
const OLDEST_MS: u64 = 270;
/// Three times a meter's noise. Meters further apart disagree.
const STEP_MHZ: u16 = 15;
/// Doubt counts once it rests on this much sample time.
const DOUBT_MS: u64 = 100;
const REVIEW_MS: u64 = 8;
/// Each with whether it looks for a step, or for a few mHz.
const SEARCHES: [(Votes, bool); 5] = [
    (Votes::Alarms, true),
    (Votes::Sentinels, true),
    (Votes::Gateways, true),
    (Votes::Sentinels, false),
    (Votes::Gateways, false),
];
/// Bad meters can keep a search busy without end. So one that finds nothing rests, by its effort.
const EFFORT_PER_MS: u64 = 1000;
const LONGEST_REST_MS: u64 = 24;
const RANKING_MS: u64 = 500;
/// A controller that has had no vote for this long lets its lease run out, unless votes return in time.
const SILENCE_MS: u64 = 60;
/// The most that a clock outside the panel can gain between two greetings.
const DRIFT_MS: u64 = 60;

pub struct Estimator {
    gateways: Tally,
    sentinels: Tally,
    alarms: Tally,
    sources: Sources,
    speeds: Speeds,
    frozen: Frozen,
    turnout: Turnout,
    /// Each relay hears half of a feeder's sentinels.
    has_relay_pairs: bool,
    /// Above 50 Hz.
    estimate: i16,
    /// The span that last moved the estimate. Earlier votes are history.
    since_ms: u64,
    until_ms: u64,
    /// If the panel moved it, other meters' readings may be older than that span up to this date.
    readings_since_ms: u64,
    /// The start of the last such span that moved it by a whole step.
    stepped_ms: u64,
    /// Votes a whole step away have come since the last update.
    is_stirred: bool,
    last_vote_ms: u64,
    /// When the newest digest of a relay was made.
    relays_heard_ms: u64,
    rests_until_ms: [u64; SEARCHES.len()],
    reviewed_ms: u64,
    ranked_ms: u64,
    /// The newest sample time at which enough meters were heard.
    known_ms: u64,
    enough: bool,
    /// Too few votes to move the estimate are still enough to stop it from being acted on.
    doubted: bool,
}

impl Default for Estimator {
    fn default() -> Self {
        Self::new()
    }
}

impl Estimator {
    pub fn new() -> Self {
        Self {
            gateways: Tally::new(),
            sentinels: Tally::new(),
            alarms: Tally::new(),
            sources: Sources::default(),
            speeds: Speeds::new(0),
            frozen: Frozen::new(),
            turnout: Turnout::new(),
            has_relay_pairs: false,
            estimate: 0,
            since_ms: 0,
            until_ms: 0,
            readings_since_ms: 0,
            stepped_ms: 0,
            is_stirred: false,
            last_vote_ms: 0,
            relays_heard_ms: 0,
            rests_until_ms: [0; SEARCHES.len()],
            reviewed_ms: 0,
            ranked_ms: 0,
            known_ms: 0,
            enough: false,
            doubted: false,
        }
    }

    /// Takes the region's feeders with the devices enrolled on each, and whether each feeder has two relays.
    pub fn configure(&mut self, feeders: impl Iterator<Item = (FeederId, u32)>, has_relay_pairs: bool) {
        if self.sources.configure(feeders) {
            self.speeds = Speeds::new(self.sources.sizes.len());
        }
        let (enrolled, panel) = (self.sources.enrolled, Panel::of(self.sources.enrolled));
        self.gateways.configure(enrolled, gateway_share(enrolled));
        self.sentinels.configure(enrolled, panel.share / f64::from(panel.every));
        self.alarms.configure(enrolled, panel.share);
        self.has_relay_pairs = has_relay_pairs;
    }

    /// Takes the votes of a digest that a gateway or a relay made at `made`.
    pub fn on_votes(
        &mut self,
        now: ClusterTime,
        sender: NodeId,
        made: ClusterTime,
        votes: impl IntoIterator<Item = Vote>,
    ) {
        let (now_ms, fresh_ms) = (now.ms(), fresh_ms(now));
        if now_ms > self.last_vote_ms + OLDEST_MS {
            self.turnout.on_return(now_ms);
            let first_ms = now_ms.saturating_sub(OLDEST_MS);
            self.move_to(Move { estimate: 0, first_ms, last_ms: first_ms });
        }
        // In a small region, relays have brought the same votes already.
        let is_repeat = sender.role == Role::Gateway
            && self.sentinels.share >= 1.0
            && self.sources.relays(now_ms) > usize::from(self.has_relay_pairs);
        let mut has_counted = false;
        for vote in votes {
            let time_ms = made.ms().saturating_add_signed(-i64::from(vote.age_ms));
            if !fresh_ms.contains(&time_ms) {
                continue;
            }
            let Some(feeder) = self.sources.on_vote(now_ms, vote.feeder) else { continue };
            let tally = match sender.role {
                Role::Relay if vote.is_alarm => &mut self.alarms,
                Role::Relay => {
                    self.speeds.take(feeder, vote.delay_ms);
                    &mut self.sentinels
                }
                _ => &mut self.gateways,
            };
            let ballot = Ballot { mhz: vote.deviation_mhz, feeder, sender };
            self.is_stirred |= tally.add(now_ms, time_ms, ballot, self.estimate, &self.frozen);
            if !is_repeat {
                self.frozen.take(ballot.mhz);
            }
            has_counted = true;
        }
        if has_counted {
            self.last_vote_ms = now_ms;
            self.sources.on_sender(now_ms, sender);
            if sender.role == Role::Relay {
                self.relays_heard_ms = self.relays_heard_ms.max(made.ms());
            }
        }
    }

    /// Call it after new votes, and at least every 25 ms. It costs little while they agree with the estimate.
    pub fn update(&mut self, now: ClusterTime) {
        let now_ms = now.ms();
        let is_review = now_ms >= self.reviewed_ms + REVIEW_MS;
        if !(std::mem::take(&mut self.is_stirred) || is_review) {
            return;
        }
        if self.frozen.inspect(now_ms, self.estimate) {
            self.recount();
        }
        for (index, (votes, is_step)) in SEARCHES.into_iter().enumerate() {
            if now_ms < self.rests_until_ms[index] || !(is_step || is_review) {
                continue;
            }
            let mut search = Search { estimator: self, now_ms, votes, rising: false, is_step, effort: 0 };
            let found = search.run().or_else(|| {
                search.rising = true;
                search.run()
            });
            match found {
                Some(found) => {
                    if votes != Votes::Gateways && self.alarms.share < 1.0 {
                        self.readings_since_ms = found.first_ms + DRIFT_MS;
                    }
                    self.move_to(found);
                }
                None => {
                    self.rests_until_ms[index] = now_ms + (search.effort / EFFORT_PER_MS).min(LONGEST_REST_MS)
                }
            }
        }
        if is_review {
            self.review(now_ms);
        }
    }

    /// `None` without enough fresh votes, and while most of them say that its activation has lost its cause.
    pub fn frequency_mhz(&self, now: ClusterTime) -> Option<u16> {
        let frequency = (NOMINAL_MHZ + i32::from(self.estimate)).min(u16::MAX.into()) as u16;
        if self.doubted {
            return None;
        }
        (now.ms() < self.known_ms + OLDEST_MS).then_some(frequency)
    }

    /// Whether votes are flowing now. It fails well before [`Self::frequency_mhz`], to start a takeover early.
    pub fn is_sighted(&self, now: ClusterTime) -> bool {
        let usual_gap_ms = 1.0 / (self.gateways.rate * self.turnout.alive);
        let silence_ms = ((10.0 * usual_gap_ms) as u64).clamp(SILENCE_MS, OLDEST_MS);
        self.enough && now.ms() < self.last_vote_ms + silence_ms
    }

    /// Whether most sentinels arrive, and agree. Then they are enough for an estimate.
    pub fn has_all_sentinels(&self) -> bool {
        self.turnout.has_all_sentinels
    }

    /// The share of meters that are frozen, or lately disagreed with the rest.
    pub fn dissent(&self) -> f64 {
        self.turnout.frozen + (1.0 - self.turnout.frozen) * self.turnout.dissent
    }

    /// The usual age of a vote when it arrives by the quicker path.
    pub fn delay_ms(&self, now: ClusterTime) -> Option<f32> {
        let is_heard = |tally: &&Tally| now.ms() < tally.newest_ms + OLDEST_MS;
        let tally = [&self.sentinels, &self.gateways].into_iter().find(is_heard)?;
        let median_ms = self.speeds.median_ms().filter(|_| is_heard(&&self.sentinels));
        Some(median_ms.unwrap_or(now.ms().saturating_sub(tally.settled_ms(now.ms()))) as f32)
    }

    pub fn dropped_votes(&self) -> u64 {
        self.gateways.dropped + self.sentinels.dropped + self.alarms.dropped
    }

    /// The share of sentinels whose relay has been heard since `from_ms`, for the feeders that have the most.
    fn served(&self, from_ms: u64) -> f64 {
        if self.has_relay_pairs && self.sources.relays(from_ms) == 1 { 0.5 } else { 1.0 }
    }

    /// The earliest sample time that has a say.
    fn oldest_ms(&self, now_ms: u64, votes: Votes) -> u64 {
        let readings_ms = if votes == Votes::Gateways { self.readings_since_ms } else { 0 };
        self.since_ms.max(readings_ms).max(now_ms.saturating_sub(OLDEST_MS))
    }

    fn review(&mut self, now_ms: u64) {
        if now_ms >= self.ranked_ms + RANKING_MS {
            self.ranked_ms = now_ms;
            self.speeds.rank(&self.sources.sizes, self.alarms.share);
        }
        self.speeds.review();
        let paths = [(&self.gateways, 1.0), (&self.sentinels, self.served(now_ms))];
        let known = self.turnout.review(now_ms, paths, self.sources.enrolled, self.estimate, &self.frozen);
        let newest_ms = self.gateways.newest_ms.max(self.sentinels.newest_ms);
        self.known_ms = known.map_or(self.known_ms, |known_ms| known_ms.min(newest_ms));
        (self.reviewed_ms, self.enough, self.doubted) = (now_ms, known.is_some(), self.is_doubted(now_ms));
    }

    /// Whether most of the last window's votes doubt the estimate, on the path that hears the larger share.
    fn is_doubted(&self, now_ms: u64) -> bool {
        if self.since_ms + DOUBT_MS > now_ms || self.estimate == 0 {
            return false;
        }
        let counts =
            [(&self.gateways, Votes::Gateways), (&self.sentinels, Votes::Sentinels)].map(|(path, votes)| {
                let first_ms = self.oldest_ms(now_ms, votes);
                let last_ms = path.settled_ms(now_ms);
                let count = path.sum(last_ms, (last_ms + 1).saturating_sub(first_ms).min(WINDOW_MS));
                (f64::from(count.all) / path.share, count)
            });
        let (_, count) = counts[usize::from(counts[1].0 > counts[0].0)];
        // A narrow majority comes and goes with each lost vote.
        let percent = if self.doubted { 45 } else { 50 };
        // Votes far beyond the estimate don't back it either.
        let beyond = count.far[usize::from(self.estimate > 0)];
        100 * count.doubts > percent * (count.all - count.frozen - beyond)
    }

    fn move_to(&mut self, Move { estimate, first_ms, last_ms }: Move) {
        if estimate.abs_diff(self.estimate) >= STEP_MHZ {
            self.stepped_ms = first_ms;
        }
        (self.estimate, self.since_ms, self.until_ms, self.doubted) = (estimate, first_ms, last_ms, false);
        self.recount();
    }

    fn recount(&mut self) {
        for tally in [&mut self.gateways, &mut self.sentinels, &mut self.alarms] {
            tally.recount(self.since_ms, self.estimate, &self.frozen);
        }
    }
}
