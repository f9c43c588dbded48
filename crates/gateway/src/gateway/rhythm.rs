//! When a gateway wakes, commits and syncs.
//!
//! A wake-up costs as much as 300 readings, and a sync as much as 5,000. So all timed work falls on one beat, and two
//! gateways that copy each other's feeders commit them on the same beat of cluster time. One sync on each then saves
//! both directions. `journal/gateway-rhythm.md` has the numbers.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::{ClusterTime, Mono};
use nordlicht_wire::FeederId;

pub const BEAT: Duration = Duration::from_millis(50);
pub const BEATS_A_SECOND: u64 = 20;
/// Each feeder commits once in a round of so many beats.
pub const ROUND: u64 = 8;
/// The feeders of one pair commit together, up to this many.
const FEEDERS_IN_A_PHASE: u64 = 48;
/// Above the first load a gateway spreads each pair's feeders over the round, until it is under the second. Commits
/// would otherwise wait for each other, and a sync is by then a small part of its cost.
const SPREADS_AT: [f32; 2] = [0.25, 0.18];
/// A beat may come this much before its cluster time, since the clocks drift.
const EARLY_US: u64 = 5000;
const BEAT_US: u64 = BEAT.as_micros() as u64;

const _: () = assert!(BEAT_US * BEATS_A_SECOND == 1_000_000, "the beats fill a second");

/// Call [`Self::beat`] once [`Self::due`] has come.
#[derive(Default)]
pub struct Rhythm {
    /// Gateways beat at different times, so that the fleet's acks don't all leave at once.
    offset_us: u64,
    pub due: Mono,
    last: Mono,
    /// The beats so far. Waits are counted in these, so that a pause of the process ends none.
    pub beats: u64,
    was_strong: bool,
    spreads: bool,
    /// The feeders that are due. They commit a few at a time, between datagrams.
    pub to_commit: VecDeque<FeederId>,
    /// The number of the newest commit.
    pub commits: u64,
    /// A beat has come since commits were last sent to their copies.
    pub batches_due: bool,
    /// The log's sync waits for the copy's commit, until the next beat at most.
    sync_waits: bool,
}

pub struct Beat {
    pub since_last: Duration,
    /// Only every second beat visits the feeders. That is a strong one, and has its place in the round.
    pub phase: Option<u64>,
}

impl Rhythm {
    pub fn new(gateway: u16) -> Self {
        Self { offset_us: EARLY_US + u64::from(gateway) * 13_000 % 35_000, ..Self::default() }
    }

    pub fn beat(&mut self, now: Mono, time: ClusterTime, load: f32) -> Beat {
        self.spreads = load > SPREADS_AT[usize::from(self.spreads)];
        let own_us = (time.0 + EARLY_US).saturating_sub(self.offset_us);
        let (number, left_us) = (own_us / BEAT_US, BEAT_US + EARLY_US - own_us % BEAT_US);
        self.due = now + Duration::from_micros(left_us.max(BEAT_US * 3 / 4));
        self.was_strong = number % 2 == 0 || !self.was_strong;
        self.beats += 1;
        let since_last = now.since(std::mem::replace(&mut self.last, now));
        Beat { since_last, phase: self.was_strong.then_some(number % ROUND / 2) }
    }

    /// The [`Beat::phase`] on which a feeder commits. Its owner has `rank` others with the same copy before it.
    pub fn phase_of(&self, [owner, copy]: [u16; 2], rank: u64) -> u64 {
        let later = if self.spreads { rank } else { rank / FEEDERS_IN_A_PHASE };
        (u64::from(owner) + u64::from(copy) + later) % (ROUND / 2)
    }

    /// Whether to sync the log, now that the beat's commits are sent. Nothing else waits for it if it `may_wait`.
    pub fn syncs_after_sending(&mut self, may_wait: bool) -> bool {
        self.sync_waits = may_wait && !self.spreads && !self.sync_waits;
        !self.sync_waits
    }

    /// Whether to sync the log, now that another gateway's commit has come.
    pub fn syncs_after_copying(&mut self) -> bool {
        std::mem::take(&mut self.sync_waits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time and phase of each strong beat in 20 s, if each wake-up is 0.3 ms late.
    fn strong_beats(gateway: u16, start: Mono, time: impl Fn(Mono) -> u64) -> Vec<(u64, u64)> {
        let (mut rhythm, mut now, mut all) = (Rhythm::new(gateway), start, Vec::new());
        while now.0 < 20_000_000 {
            all.extend(rhythm.beat(now, ClusterTime(time(now)), 0.0).phase.map(|phase| (now.0, phase)));
            now = Mono(rhythm.due.0 + 300);
        }
        all
    }

    #[test]
    fn all_gateways_have_a_phase_within_one_beat_whenever_they_started() {
        let time = |now: Mono| 4_000_000 + now.0 - now.0 / 1000;
        for gateway in 0..100 {
            for (at, phase) in &strong_beats(gateway, Mono(u64::from(gateway) * 7777), time)[5..] {
                assert_eq!(time(Mono(*at)) / BEAT_US % ROUND, 2 * phase);
            }
        }
    }

    #[test]
    fn strong_beats_go_on_while_cluster_time_stands_still() {
        for still in (4_000_000..4_100_000).step_by(1000) {
            let beats = strong_beats(3, Mono(0), |_| still);
            assert!(beats.windows(2).all(|two| (37_000..112_000).contains(&(two[1].0 - two[0].0))));
        }
    }
}
