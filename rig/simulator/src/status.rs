//! What shards tell the process about themselves, and the figures that it makes of that.

use std::fmt;

use nordlicht_record::Law;
use nordlicht_scenario::Step;

use crate::protocol::{Live, LiveEdge};

const BUCKET_US: u64 = 250;
const BUCKETS: usize = 2048;

/// Delays up to half a second. Longer ones count as that.
#[derive(Clone, Default, PartialEq)]
pub struct Delays(Vec<u64>);

impl Delays {
    #[inline]
    pub fn add(&mut self, delay_us: u64, count: u64) {
        let bucket = (delay_us.div_ceil(BUCKET_US) as usize).min(BUCKETS - 1);
        if bucket >= self.0.len() {
            self.0.resize(bucket + 1, 0);
        }
        self.0[bucket] += count;
    }

    pub fn merge(&mut self, other: &Self) {
        (0..).zip(&other.0).for_each(|(bucket, &count)| self.add(bucket * BUCKET_US, count));
    }

    pub fn count(&self) -> u64 {
        self.0.iter().sum()
    }

    /// The delay within which `share` of `whole` lie, if so many have been added.
    pub fn quantile_ms(&self, share: f64, whole: u64) -> Option<f64> {
        let mut left = (share * whole as f64).ceil() as i64;
        let bucket = self.0.iter().position(|&count| {
            left -= count as i64;
            left <= 0
        });
        bucket.map(|bucket| (bucket as u64 * BUCKET_US) as f64 / 1000.0)
    }
}

/// What can be late.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    Samples,
    FramesUp,
    Commands,
    Acks,
    Notices,
    Floods,
}

impl Work {
    pub const ALL: [Self; 6] =
        [Self::Samples, Self::FramesUp, Self::Commands, Self::Acks, Self::Notices, Self::Floods];
}

/// Indexed by [`Work`].
#[derive(Clone, Default)]
pub struct Lag([Delays; Work::ALL.len()]);

impl Lag {
    pub fn add(&mut self, work: Work, late_us: u64, count: usize) {
        self.0[work as usize].add(late_us, count as u64);
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| own.merge(other));
    }

    fn p99_ms(&self) -> f64 {
        let mut all = Delays::default();
        self.0.iter().for_each(|delays| all.merge(delays));
        all.quantile_ms(0.99, all.count()).unwrap_or(0.0)
    }
}

impl fmt::Display for Lag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "lag in ms at p50/p90/p99:")?;
        for (work, delays) in Work::ALL.iter().zip(&self.0).filter(|(_, delays)| delays.count() > 0) {
            let [p50, p90, p99] =
                [0.5, 0.9, 0.99].map(|share| delays.quantile_ms(share, delays.count()).unwrap_or(0.0));
            write!(f, " {work:?} {p50}/{p90}/{p99} of {};", delays.count())?;
        }
        Ok(())
    }
}

/// The answers to the latest step that changed what the law asks.
#[derive(Clone)]
pub struct Edge {
    at_us: u64,
    at_s: f64,
    hz: f64,
    owed: u64,
    /// By region: the activation asked before and after, if it stepped.
    asked: Vec<Option<(f64, f64)>>,
    pub answers: Delays,
}

impl Edge {
    /// Adds one region's step to the edge, which starts afresh if that is at a new time.
    pub fn step(edge: &mut Option<Self>, at_us: u64, zero_us: u64, step: &Step, law: Law, owed: u64) {
        if !law.is_edge(step.from_hz, step.to_hz) {
            return;
        }
        edge.take_if(|edge| edge.at_us != at_us);
        let edge = edge.get_or_insert_with(|| Self {
            at_us,
            at_s: (at_us - zero_us) as f64 / 1e6,
            hz: step.to_hz,
            owed: 0,
            asked: Vec::new(),
            answers: Delays::default(),
        });
        let region = usize::from(step.region);
        edge.asked.resize(edge.asked.len().max(region + 1), None);
        edge.asked[region] = Some((law.activation(step.from_hz), law.activation(step.to_hz)));
        edge.owed += owed;
    }

    /// A device went from one activation of its region to another.
    #[inline(always)]
    pub fn shift(&mut self, now_us: u64, region: u16, from: i16, to: i16) {
        // A command from before the edge may be told only now.
        if self.is_answer(region, from, to) && now_us >= self.at_us {
            self.answers.add(now_us - self.at_us, 1);
        }
    }

    /// Whether any shift of a region's activation within these two is an answer.
    #[inline(always)]
    pub fn has_answer_within(&self, region: u16, [least, most]: [i16; 2]) -> bool {
        self.is_answer(region, least, most) || self.is_answer(region, most, least)
    }

    #[inline(always)]
    fn is_answer(&self, region: u16, from: i16, to: i16) -> bool {
        let Some(&Some((before, after))) = self.asked.get(usize::from(region)) else { return false };
        let makes_half =
            |activation| (f64::from(activation) - before.midpoint(after)) * (after - before) >= 0.0;
        !makes_half(from) && makes_half(to)
    }
}

/// The batteries of one zone.
#[derive(Clone, Copy, Default)]
pub struct Batteries {
    pub count: u64,
    /// The sum of what they are to draw beyond their schedules.
    pub target_w: f64,
    /// The sum of what they do. All have the same lag, so this follows `target_w` as each follows its own.
    pub response_w: f64,
}

#[derive(Clone, Default)]
pub struct Status {
    pub live: Live,
    /// Frames, commands and datagrams that a full queue of the simulator itself has lost.
    pub overflows: u64,
    pub sampling_stopped: bool,
    /// Since the process last took it.
    pub lag: Lag,
    pub edge: Option<Edge>,
    /// By zone.
    pub batteries: Vec<Batteries>,
}

/// The figures of all shards together.
pub fn live(shards: &[Status], lag: &Lag) -> Live {
    let sum = |field: fn(&Live) -> u64| shards.iter().map(|shard| field(&shard.live)).sum();
    Live {
        devices: sum(|live| live.devices),
        attached: sum(|live| live.attached),
        following: sum(|live| live.following),
        sampled: sum(|live| live.sampled),
        acked: sum(|live| live.acked),
        refused: sum(|live| live.refused),
        unacked: sum(|live| live.unacked),
        lag_p99_ms: lag.p99_ms(),
        last_edge: last_edge(shards),
    }
}

fn last_edge(shards: &[Status]) -> Option<LiveEdge> {
    let edges = || shards.iter().filter_map(|shard| shard.edge.as_ref());
    let last = edges().max_by_key(|edge| edge.at_us)?;
    let (mut answers, mut owed) = (Delays::default(), 0);
    for edge in edges().filter(|edge| edge.at_us == last.at_us) {
        answers.merge(&edge.answers);
        owed += edge.owed;
    }
    let [p50_ms, p99_ms] = [0.5, 0.99].map(|share| answers.quantile_ms(share, owed));
    Some(LiveEdge { at_s: last.at_s, hz: last.hz, owed, p50_ms, p99_ms })
}
