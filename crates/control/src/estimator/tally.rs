//! Votes of one kind, in buckets of one millisecond of sample time.

use nordlicht_core::NodeId;
use nordlicht_wire::WINDOW_MS;

use super::STEP_MHZ;
use super::frozen::Frozen;
use crate::votes::MAX_LEAD_MS;

const RING: usize = 512;
const _: () = assert!(MAX_LEAD_MS + super::OLDEST_MS + 2 * super::search::BEFORE_MS < RING as u64);
/// Three times what the fullest bucket should get. Votes beyond it are dropped and counted.
const MAX_VOTES: usize = 1024;
/// A vote this close to the estimate agrees with it. Without it, noise would flip the last digit.
pub const TOLERANCE_MHZ: i32 = 1;
/// A vote this close to the estimate never doubts it.
const DOUBT_MHZ: i32 = 12;
const MOST_UNREST: u8 = 64;
/// A bucket is settled at the age at which this share of its votes is usually in.
const SETTLED: f32 = 0.88;

#[derive(Clone, Copy, Debug)]
pub struct Ballot {
    /// Above 50 Hz.
    pub mhz: i16,
    /// Its place among the region's feeders.
    pub feeder: u16,
    pub sender: NodeId,
}

#[derive(Clone, Copy, Default)]
pub struct Count {
    pub all: u32,
    pub frozen: u32,
    /// The others that are below the estimate, and above it.
    pub beyond: [u32; 2],
    /// Those of them that are a whole step away.
    pub far: [u32; 2],
    /// Those that are far nearer to 50 Hz than the estimate, or beyond it.
    pub doubts: u32,
}

impl Count {
    #[inline]
    fn add(&mut self, vote: i16, estimate: i16, frozen: &Frozen) {
        self.all += 1;
        if frozen.contains(vote) {
            self.frozen += 1;
            return;
        }
        let (above, estimate) = (i32::from(vote) - i32::from(estimate), i32::from(estimate));
        for (side, lead) in [-above, above].into_iter().enumerate() {
            self.beyond[side] += u32::from(lead > TOLERANCE_MHZ);
            self.far[side] += u32::from(lead >= STEP_MHZ.into());
        }
        self.doubts += u32::from(-above * estimate.signum() > (estimate.abs() / 2).max(DOUBT_MHZ));
    }
}

impl std::ops::AddAssign for Count {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.all += other.all;
        self.frozen += other.frozen;
        self.beyond = [0, 1].map(|side| self.beyond[side] + other.beyond[side]);
        self.far = [0, 1].map(|side| self.far[side] + other.far[side]);
        self.doubts += other.doubts;
    }
}

pub struct Tally {
    /// Each bucket's sample time and count. The votes themselves are apart, since few searches need them.
    counts: Vec<(u64, Count)>,
    ballots: Vec<Vec<Ballot>>,
    /// The share of the region's meters that have such a vote in a window.
    pub share: f64,
    /// Votes in each bucket when every enrolled device is heard.
    pub rate: f64,
    pub newest_ms: u64,
    /// The newest bucket with a vote a whole step below the estimate, and above it.
    pub newest_far_ms: [u64; 2],
    /// Rises with such votes and falls with those near the estimate. Noise alone leaves it at 0 nearly always.
    pub unrest: [u8; 2],
    /// Follows a quantile of the votes' ages on arrival, by a small step for each vote.
    settled_age_ms: f32,
    pub dropped: u64,
}

impl Tally {
    pub fn new() -> Self {
        Self {
            counts: vec![Default::default(); RING],
            ballots: vec![Vec::new(); RING],
            share: 1.0,
            rate: 0.0,
            newest_ms: 0,
            newest_far_ms: [0; 2],
            unrest: [0; 2],
            settled_age_ms: 30.0,
            dropped: 0,
        }
    }

    pub fn configure(&mut self, enrolled: u32, share: f64) {
        (self.share, self.rate) = (share, f64::from(enrolled) * share / WINDOW_MS as f64);
    }

    /// Returns whether it is a whole step from the estimate.
    #[inline]
    pub fn add(&mut self, now_ms: u64, time_ms: u64, ballot: Ballot, estimate: i16, frozen: &Frozen) -> bool {
        let index = time_ms as usize % RING;
        let ((held_ms, count), ballots) = (&mut self.counts[index], &mut self.ballots[index]);
        if *held_ms != time_ms {
            (*held_ms, *count) = (time_ms, Count::default());
            ballots.clear();
        }
        if ballots.len() == MAX_VOTES {
            self.dropped += 1;
            return false;
        }
        ballots.push(ballot);
        let mut own = Count::default();
        own.add(ballot.mhz, estimate, frozen);
        *count += own;
        for (unrest, far) in self.unrest.iter_mut().zip(own.far) {
            *unrest = if far > 0 {
                (*unrest + 4).min(MOST_UNREST)
            } else {
                unrest.saturating_sub(u8::from(own.frozen == 0))
            };
        }
        self.note(time_ms, index);
        let is_early = time_ms > self.settled_ms(now_ms);
        self.settled_age_ms += (0.5 / self.rate as f32).min(0.3) * (SETTLED - f32::from(is_early));
        own.far != [0; 2]
    }

    /// The newest bucket that usually has nearly all its votes.
    #[inline]
    pub fn settled_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_add_signed(-self.settled_age_ms as i64)
    }

    #[inline]
    pub fn count(&self, time_ms: u64) -> Count {
        let (held_ms, count) = self.counts[time_ms as usize % RING];
        if held_ms == time_ms { count } else { Count::default() }
    }

    /// The `length_ms` buckets up to `last_ms`.
    pub fn sum(&self, last_ms: u64, length_ms: u64) -> Count {
        let mut sum = Count::default();
        ((last_ms + 1).saturating_sub(length_ms)..=last_ms).for_each(|time_ms| sum += self.count(time_ms));
        sum
    }

    pub fn ballots(&self, first_ms: u64, last_ms: u64) -> impl Iterator<Item = Ballot> {
        let held = (first_ms..=last_ms).filter(|&time_ms| self.count(time_ms).all > 0);
        held.flat_map(|time_ms| self.ballots[time_ms as usize % RING].iter().copied())
    }

    /// Counts the buckets from `first_ms` on again, for a new estimate or other frozen values.
    pub fn recount(&mut self, first_ms: u64, estimate: i16, frozen: &Frozen) {
        (self.newest_far_ms, self.unrest) = ([0; 2], [MOST_UNREST; 2]);
        for time_ms in first_ms.max(self.newest_ms.saturating_sub(RING as u64))..=self.newest_ms {
            let index = time_ms as usize % RING;
            let (held_ms, count) = &mut self.counts[index];
            if *held_ms == time_ms {
                *count = Count::default();
                self.ballots[index].iter().for_each(|ballot| count.add(ballot.mhz, estimate, frozen));
                self.note(time_ms, index);
            }
        }
    }

    #[inline]
    fn note(&mut self, time_ms: u64, index: usize) {
        self.newest_ms = self.newest_ms.max(time_ms);
        for (newest_ms, far) in self.newest_far_ms.iter_mut().zip(self.counts[index].1.far) {
            *newest_ms = (*newest_ms).max(if far > 0 { time_ms } else { 0 });
        }
    }
}
