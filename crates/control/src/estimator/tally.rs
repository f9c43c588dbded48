//! The votes that came by one path, in buckets of one millisecond of sample time.

use nordlicht_core::ClusterTime;
use nordlicht_core::message::control::Vote;
use nordlicht_wire::WINDOW_MS;

use super::JUMP_MHZ;
use crate::votes::{MAX_LEAD_MS, fresh_ms};

const RING: usize = 512;
const _: () = assert!(MAX_LEAD_MS + super::OLDEST_MS < RING as u64);
/// Ten times what a bucket should get. Votes beyond it are dropped and counted.
const MAX_VOTES: usize = 1024;
/// Less than the shortest real link takes, and more than rounds and jitter spread one kind of link.
const CLOSE_MS: f32 = 3.3;
const UNRIPE_MS: u64 = 3;
/// A vote this close to the estimate agrees with it. Without it, noise would flip the last digit.
const TOLERANCE_MHZ: i16 = 1;
/// A vote this close to the estimate never doubts it.
const DOUBT_MHZ: i32 = 12;

#[derive(Clone, Copy, Default)]
pub struct Count {
    pub all: u32,
    pub above: u32,
    pub below: u32,
    /// Those of them that are a whole step away.
    pub far_above: u32,
    pub far_below: u32,
    /// Those that are far nearer to 50 Hz than the estimate, or beyond it.
    pub doubts: u32,
}

impl Count {
    #[inline]
    fn add(&mut self, vote: i16, estimate: i16) {
        self.all += 1;
        self.above += u32::from(vote > estimate.saturating_add(TOLERANCE_MHZ));
        self.below += u32::from(vote < estimate.saturating_sub(TOLERANCE_MHZ));
        let (vote, estimate) = (i32::from(vote), i32::from(estimate));
        self.far_above += u32::from(vote - estimate >= JUMP_MHZ.into());
        self.far_below += u32::from(estimate - vote >= JUMP_MHZ.into());
        self.doubts += u32::from((estimate - vote) * estimate.signum() > (estimate.abs() / 2).max(DOUBT_MHZ));
    }
}

impl std::ops::AddAssign for Count {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.all += other.all;
        self.above += other.above;
        self.below += other.below;
        self.far_above += other.far_above;
        self.far_below += other.far_below;
        self.doubts += other.doubts;
    }
}

/// Follows one quantile of the votes' ages on arrival, by a small step for each vote.
#[derive(Clone, Copy)]
struct Delay {
    share: f32,
    ms: f32,
}

pub struct Tally {
    /// Each bucket's sample time and count. The votes themselves are apart, since few scans need them.
    counts: Vec<(u64, Count)>,
    votes: Vec<Vec<i16>>,
    /// The share of the region's votes that take this path.
    pub share: f64,
    /// Votes in each bucket when every enrolled device is heard.
    pub rate: f64,
    /// Early, ripe and settled.
    delays: [Delay; 3],
    pub dropped: u64,
}

impl Tally {
    pub fn new() -> Self {
        Self {
            counts: vec![Default::default(); RING],
            votes: vec![Vec::new(); RING],
            share: 1.0,
            rate: 0.0,
            delays: [(0.2, 4.0), (0.51, 8.0), (0.88, 20.0)].map(|(share, ms)| Delay { share, ms }),
            dropped: 0,
        }
    }

    pub fn configure(&mut self, enrolled: u32, share: f64) {
        (self.share, self.rate) = (share, f64::from(enrolled) * share / WINDOW_MS as f64);
    }

    /// Returns the newest sample time among the votes that were fresh enough to count.
    pub fn add(
        &mut self,
        now_us: u64,
        made_ms: u64,
        votes: impl IntoIterator<Item = Vote>,
        estimate: i16,
    ) -> Option<u64> {
        let fresh_ms = fresh_ms(ClusterTime(now_us));
        let marks_ms = self.delays.map(|delay| Self::bucket_at(now_us, delay.ms));
        let (mut newest_ms, mut taken, mut sooner) = (0, 0, [0; 3]);
        for Vote { age_ms, deviation_mhz } in votes {
            let time_ms = made_ms.saturating_add_signed(-i64::from(age_ms));
            if !fresh_ms.contains(&time_ms) {
                continue;
            }
            let index = time_ms as usize % RING;
            let ((held_ms, count), votes) = (&mut self.counts[index], &mut self.votes[index]);
            if *held_ms != time_ms {
                (*held_ms, *count) = (time_ms, Count::default());
                votes.clear();
            }
            if votes.len() == MAX_VOTES {
                self.dropped += 1;
                continue;
            }
            votes.push(deviation_mhz);
            count.add(deviation_mhz, estimate);
            (newest_ms, taken) = (newest_ms.max(time_ms), taken + 1);
            sooner = [0, 1, 2].map(|mark| sooner[mark] + u32::from(time_ms > marks_ms[mark]));
        }
        let step_ms = (0.5 / self.rate as f32).min(0.1);
        for (delay, sooner) in self.delays.iter_mut().zip(sooner) {
            delay.ms += step_ms * (delay.share * taken as f32 - sooner as f32);
        }
        (taken > 0).then_some(newest_ms)
    }

    /// The newest bucket that usually has about half its votes. In newer ones, a minority on fast links is alone.
    pub fn ripe_ms(&self, now_us: u64) -> u64 {
        Self::bucket_at(now_us, self.delays[1].ms)
    }

    /// How many buckets newer than the ripe one may count with it. None, if a fifth of the votes come well
    /// ahead of the rest.
    pub fn unripe_ms(&self) -> u64 {
        if self.delays[1].ms - self.delays[0].ms <= CLOSE_MS { UNRIPE_MS } else { 0 }
    }

    /// The newest bucket that usually has nearly all its votes.
    pub fn settled_ms(&self, now_us: u64) -> u64 {
        Self::bucket_at(now_us, self.delays[2].ms)
    }

    /// The usual age of a vote on arrival, if this path has votes.
    pub fn delay_ms(&self, now_us: u64) -> Option<f32> {
        (self.heard(self.ripe_ms(now_us), WINDOW_MS) > 0).then_some(self.delays[1].ms.max(0.0))
    }

    fn bucket_at(now_us: u64, age_ms: f32) -> u64 {
        now_us.saturating_add_signed((-age_ms * 1000.0) as i64) / 1000
    }

    #[inline]
    pub fn count(&self, time_ms: u64) -> Count {
        let (held_ms, count) = self.counts[time_ms as usize % RING];
        if held_ms == time_ms { count } else { Count::default() }
    }

    /// How many votes the `length_ms` buckets up to `last_ms` hold.
    pub fn heard(&self, last_ms: u64, length_ms: u64) -> u32 {
        ((last_ms + 1).saturating_sub(length_ms)..=last_ms).map(|time_ms| self.count(time_ms).all).sum()
    }

    /// Replaces `sorted` with the votes of these buckets.
    pub fn gather(&self, first_ms: u64, last_ms: u64, sorted: &mut Vec<i16>) {
        sorted.clear();
        for time_ms in (first_ms..=last_ms).filter(|&time_ms| self.count(time_ms).all > 0) {
            sorted.extend(&self.votes[time_ms as usize % RING]);
        }
        sorted.sort_unstable();
    }

    /// Counts these buckets again, against a new estimate.
    pub fn recount(&mut self, first_ms: u64, last_ms: u64, estimate: i16) {
        for time_ms in first_ms..=last_ms {
            let index = time_ms as usize % RING;
            let (held_ms, count) = &mut self.counts[index];
            if *held_ms == time_ms {
                *count = Count::default();
                self.votes[index].iter().for_each(|&vote| count.add(vote, estimate));
            }
        }
    }
}
