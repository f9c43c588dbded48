//! A region's frequency, from votes of which a large minority may be wrong. `docs/control.md` explains it.
//!
//! The estimate stands until some span of fresh sample time shows a clear majority of meters on one side of
//! it. Gateways and relays are two paths for such votes. Either may move the estimate, and only forwards in
//! sample time, so the fresher one leads and the staler one can't pull it back.

mod evidence;
mod tally;
mod turnout;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::control::Vote;
use nordlicht_wire::WINDOW_MS;

use self::evidence::{BAD_SHARE, Sample};
use self::tally::{Count, Tally};
use self::turnout::Turnout;
use crate::votes::{MAX_LEAD_MS, NOMINAL_MHZ, gateway_share, sentinel_every};

/// No older sample has a say, and no command rests on one.
const OLDEST_MS: u64 = 270;
/// Five times a meter's noise. Meters further apart disagree.
const JUMP_MHZ: u16 = 25;
/// The longest span tried at every update. Longer ones are tried at each review.
const SHORT_SPAN_MS: u64 = 24;
/// A larger feeder on fast links would have most of the freshest votes.
const QUICK_LARGEST_SHARE: f64 = 0.3;
/// Doubt counts once it rests on this much sample time.
const DOUBT_MS: u64 = 100;
const REVIEW_MS: u64 = 8;
/// A controller that has had no vote for this long lets its lease run out, unless votes return in time.
const SILENCE_MS: u64 = 60;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    Gateways,
    Relays,
}

/// See [`Sample`].
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Quick,
    /// Strict. Slow links are still missing from these votes, so any minority may be a majority of them.
    Ripe,
    /// Strict.
    Settled,
}

pub struct Estimator {
    /// Indexed by [`Path`].
    paths: [Tally; 2],
    turnout: Turnout,
    enrolled: u32,
    /// The share of the largest feeder that is a minority. All its meters may go bad at once, and be heard first.
    largest_share: f64,
    /// Above 50 Hz.
    estimate: i16,
    /// The start of the span that last moved the estimate. Earlier votes are history.
    since_ms: u64,
    last_vote_ms: u64,
    newest_sample_ms: u64,
    reviewed_ms: u64,
    /// The newest sample time at which enough meters were heard.
    known_ms: u64,
    enough: bool,
    /// Too few votes to move the estimate are still enough to stop it from being acted on.
    doubted: bool,
    scratch: Vec<i16>,
}

impl Default for Estimator {
    fn default() -> Self {
        Self::new()
    }
}

impl Estimator {
    pub fn new() -> Self {
        Self {
            paths: [Tally::new(), Tally::new()],
            turnout: Turnout::new(),
            enrolled: 0,
            largest_share: 0.0,
            estimate: 0,
            since_ms: 0,
            last_vote_ms: 0,
            newest_sample_ms: 0,
            reviewed_ms: 0,
            known_ms: 0,
            enough: false,
            doubted: false,
            scratch: Vec::new(),
        }
    }

    /// Takes the number of devices enrolled on each of the region's feeders.
    pub fn configure(&mut self, feeders: impl Iterator<Item = u32> + Clone) {
        let enrolled: u32 = feeders.clone().sum();
        let largest = feeders.filter(|&size| size < enrolled - size).max().unwrap_or(0);
        (self.enrolled, self.largest_share) = (enrolled, f64::from(largest) / f64::from(enrolled.max(1)));
        self.paths[Path::Gateways as usize].configure(enrolled, gateway_share(enrolled));
        self.paths[Path::Relays as usize].configure(enrolled, 1.0 / f64::from(sentinel_every(enrolled)));
    }

    /// Takes the votes of a digest that was made at `made`.
    pub fn on_votes(
        &mut self,
        now: ClusterTime,
        path: Path,
        made: ClusterTime,
        votes: impl IntoIterator<Item = Vote>,
    ) {
        if now.ms() > self.last_vote_ms + OLDEST_MS {
            self.turnout.on_return(now.ms());
            self.move_to(now, 0, now.ms().saturating_sub(OLDEST_MS));
        }
        if let Some(newest_ms) = self.paths[path as usize].add(now.0, made.ms(), votes, self.estimate) {
            (self.last_vote_ms, self.newest_sample_ms) = (now.ms(), self.newest_sample_ms.max(newest_ms));
        }
    }

    /// Call it after new votes, and at least every 10 ms.
    pub fn update(&mut self, now: ClusterTime) {
        let review = now.ms() >= self.reviewed_ms + REVIEW_MS;
        let longest_ms = if review { WINDOW_MS } else { SHORT_SPAN_MS };
        // A gateway hears whole feeders, so bad ones can have its path to themselves. Sentinels come mixed.
        if !self.turnout.contested() && self.largest_share < QUICK_LARGEST_SHARE {
            let last_ms = self.paths[Path::Relays as usize].ripe_ms(now.0);
            self.scan(now, Path::Relays as usize, Rule::Quick, last_ms, longest_ms);
        }
        for path in [Path::Relays as usize, Path::Gateways as usize] {
            self.scan(now, path, Rule::Ripe, self.paths[path].ripe_ms(now.0), longest_ms);
            self.scan(now, path, Rule::Settled, self.paths[path].settled_ms(now.0), longest_ms);
        }
        if review {
            let known =
                self.turnout.review(now.0, &self.paths, self.enrolled, self.estimate, &mut self.scratch);
            self.doubted = self.is_doubted(now);
            (self.reviewed_ms, self.enough) = (now.ms(), known.is_some());
            self.known_ms = known.map_or(self.known_ms, |known_ms| known_ms.min(self.newest_sample_ms));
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
        let usual_gap_ms = 1.0 / (self.paths[Path::Gateways as usize].rate * self.turnout.alive);
        let silence_ms = ((10.0 * usual_gap_ms) as u64).clamp(SILENCE_MS, OLDEST_MS);
        self.enough && now.ms() < self.last_vote_ms + silence_ms
    }

    /// Whether nearly all sentinels arrive, and agree. Then they are enough for an estimate.
    pub fn has_all_sentinels(&self) -> bool {
        self.turnout.has_all_sentinels && !self.turnout.contested()
    }

    /// The share of meters that lately disagreed with the rest.
    pub fn dissent(&self) -> f64 {
        self.turnout.dissent
    }

    /// The usual age of a vote when it arrives by the quicker path.
    pub fn delay_ms(&self, now: ClusterTime) -> Option<f32> {
        self.paths.iter().filter_map(|path| path.delay_ms(now.0)).reduce(f32::min)
    }

    pub fn dropped_votes(&self) -> u64 {
        self.paths.iter().map(|path| path.dropped).sum()
    }

    /// Moves the estimate by the shortest span up to `last_ms` that satisfies the rule, if there is one.
    fn scan(&mut self, now: ClusterTime, path: usize, rule: Rule, last_ms: u64, longest_ms: u64) {
        let tally = &self.paths[path];
        let newest_ms = last_ms + if rule == Rule::Quick { tally.unripe_ms() } else { 0 };
        let oldest_ms = self.since_ms.max(now.ms().saturating_sub(OLDEST_MS));
        let mut count = Count::default();
        (last_ms + 1..=newest_ms).for_each(|ms| count += tally.count(ms));
        for (length_ms, first_ms) in (1..=longest_ms).zip((oldest_ms..=last_ms).rev()) {
            count += tally.count(first_ms);
            // Votes on the side of known bad meters show that the honest majority has left the estimate just as
            // well as the others do. But they were there before it left, so they are not where it went.
            let excuses =
                [(true, count.far_above, count.far_below), (false, count.far_below, count.far_above)];
            let excuse = excuses
                .into_iter()
                .find(|&(rising, movers, _)| 3 * movers > count.all && self.turnout.is_bad_side(!rising));
            let rising = excuse.map_or(count.above > count.below, |(rising, ..)| rising);
            let (movers, excused) =
                (if rising { count.above } else { count.below }, excuse.map_or(0, |(.., opposed)| opposed));
            if 2 * (movers + excused) <= count.all {
                continue;
            }
            let sample = |alive: f64, is_step| Sample {
                heard: count.all,
                expected: tally.rate * alive * length_ms as f64,
                length_ms,
                bad_share: if rule == Rule::Ripe { 0.52 } else { BAD_SHARE.max(self.largest_share) },
                share: tally.share,
                is_homeward: self.estimate.unsigned_abs() > JUMP_MHZ / 2 && rising == (self.estimate < 0),
                is_step,
            };
            // Bad meters close to the truth show as no dissent, so only a large step gets the lower bars.
            let (for_any, for_step) = match rule {
                Rule::Quick => (u32::MAX, sample(self.turnout.alive, true).quick()),
                Rule::Ripe | Rule::Settled => {
                    (sample(self.turnout.usual, false).strict(), sample(self.turnout.alive, true).strict())
                }
            };
            let needed = if movers >= for_any {
                for_any
            } else {
                for_step.saturating_sub(excused).max(count.all / 3 + 1)
            };
            if movers < needed {
                continue;
            }
            tally.gather(first_ms, newest_ms, &mut self.scratch);
            let (votes, needed) = (&self.scratch, needed as usize);
            // The furthest value that the needed votes all reach.
            let proven = if rising { votes[votes.len() - needed] } else { votes[needed - 1] };
            let distance = proven.abs_diff(self.estimate);
            if movers >= for_any || distance >= JUMP_MHZ {
                // The median is more exact, but may be a bad meter's. So it may only add a little.
                let reach = (distance / 3).min(10) as i16;
                let middle = (votes.len() - excused as usize) / 2;
                let median = votes[if rising { middle + excused as usize } else { middle }];
                let estimate = median.clamp(proven.saturating_sub(reach), proven.saturating_add(reach));
                return self.move_to(now, estimate, first_ms);
            }
        }
    }

    /// Whether most of the last window's votes doubt the estimate, on the path that hears the larger share.
    fn is_doubted(&self, now: ClusterTime) -> bool {
        let first_ms = self.since_ms.max(now.ms().saturating_sub(OLDEST_MS));
        if first_ms + DOUBT_MS > now.ms() {
            return false;
        }
        let counts = self.paths.iter().map(|path| {
            let (mut count, last_ms) = (Count::default(), path.settled_ms(now.0));
            (first_ms.max(last_ms.saturating_sub(WINDOW_MS - 1))..=last_ms)
                .for_each(|ms| count += path.count(ms));
            (f64::from(count.all) / path.share, count)
        });
        counts.max_by(|a, b| a.0.total_cmp(&b.0)).is_some_and(|(_, count)| 2 * count.doubts > count.all)
    }

    fn move_to(&mut self, now: ClusterTime, estimate: i16, since_ms: u64) {
        if estimate.abs_diff(self.estimate) >= JUMP_MHZ {
            self.turnout.on_step();
        }
        (self.estimate, self.since_ms, self.doubted) = (estimate, since_ms, false);
        for path in &mut self.paths {
            path.recount(since_ms, now.ms() + MAX_LEAD_MS, estimate);
        }
    }
}
