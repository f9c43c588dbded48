//! Cluster time on one node: its monotonic clock plus an offset, steered to the coordinators' median.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use nordlicht_wire::drift;

use crate::time::TimeBounds;
use crate::{ClusterTime, Mono};

/// A coordinator that has been silent for longer has no say.
const SOURCE_LIFE: Duration = Duration::from_millis(1000);
/// The clock starts from a round trip this short, or after [`WAIT_FOR_A_SHORT_ROUND_TRIP`] from the best that it has.
const GOOD_ROUND_TRIP_US: i64 = 4000;
const WAIT_FOR_A_SHORT_ROUND_TRIP: Duration = Duration::from_millis(300);
/// A longer one can keep a clock right, but not set it: that could be wrong by half as much.
const LONGEST_FIRST_ROUND_TRIP: Duration = Duration::from_millis(500);
/// Bounds that are further apart may hide an error that slows the loop.
const VAGUE_US: i64 = 20_000;

const _: () =
    assert!(SOURCE_LIFE.as_millis() > 3 * super::ECHOES.as_millis(), "a source outlasts two lost echoes");

/// What round trips have shown about one coordinator's cluster time minus this node's monotonic clock.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    low: i64,
    high: i64,
    at: Mono,
}

impl Bounds {
    /// Both clocks may have drifted since.
    fn aged(self, now: Mono) -> Self {
        let drift = drift::over(now.since(self.at).as_micros() as u64) as i64;
        Self { low: self.low.saturating_sub(drift), high: self.high.saturating_add(drift), at: now }
    }
}

/// It moves only when round trips prove it wrong, so a slow or lopsided link can't pull it away.
#[derive(Clone, Debug, Default)]
pub struct Clock {
    sources: BTreeMap<u16, Bounds>,
    /// From a quick round trip to another node. It picks a place within the sources' bounds, and none outside.
    peer: Option<Bounds>,
    /// The median of the sources, when the last of them was heard.
    proven: Option<Bounds>,
    is_vague: bool,
    is_falling_back: bool,
    offset: Option<i64>,
    /// The clock waits here after a step back.
    floor: ClusterTime,
    steered: Mono,
    first_sample: Option<Mono>,
    /// The time, and every source, may be far behind. It is never ahead.
    tentative: bool,
    /// Gathers sure samples until they are good enough to start from. One slow round trip would set it wrong.
    successor: Option<Box<Self>>,
}

impl Clock {
    pub fn time(&self, now: Mono) -> Option<ClusterTime> {
        Some(ClusterTime(now.0.wrapping_add_signed(self.offset?)).max(self.floor))
    }

    /// They always hold [`Self::time`], and widen while no coordinator is heard.
    pub fn bounds(&self, now: Mono) -> Option<TimeBounds> {
        let (time, proven) = (self.time(now)?, self.proven.map(|proven| proven.aged(now)));
        let at = |offset| ClusterTime(now.0.wrapping_add_signed(offset));
        let (low, high) = proven.map_or((time, time), |proven| (at(proven.low), at(proven.high)));
        Some(TimeBounds { earliest: low.min(time), latest: high.max(time) })
    }

    /// None while the time is tentative.
    pub fn sure_time(&self, now: Mono) -> Option<ClusterTime> {
        self.time(now).filter(|_| self.is_sure())
    }

    pub fn is_sure(&self) -> bool {
        self.offset.is_some() && !self.tentative
    }

    /// Whether the coordinators' answers leave much room for the time.
    pub fn is_vague(&self) -> bool {
        self.is_vague && !self.tentative
    }

    pub fn is_falling_back(&self) -> bool {
        self.is_falling_back
    }

    /// A node whose time is sure, and not vague, read `time` during `trip`.
    pub fn narrow(&mut self, trip: Range<Mono>, time: ClusterTime) {
        let peer = Bounds { low: offset(time, trip.end), high: offset(time, trip.start), at: trip.end };
        if self.is_vague() && (0..=VAGUE_US).contains(&peer.high.saturating_sub(peer.low)) {
            self.peer = Some(peer);
            self.steer(trip.end, None);
        }
    }

    /// Most devices' clocks have shown `time` a moment ago. They stand in for a peer if this clock is clearly behind.
    ///
    /// They never set this clock back, because votes that a slow link has held up look just like a clock that is ahead.
    pub fn narrow_by_devices(&mut self, now: Mono, time: ClusterTime) {
        let low = offset(time, now);
        let is_behind = |own: i64| low.saturating_sub(own) > VAGUE_US;
        let has_peer = self.peer.is_some_and(|peer| now.since(peer.at) < SOURCE_LIFE);
        if self.is_vague() && !has_peer && self.offset.is_some_and(is_behind) {
            self.peer = Some(Bounds { low, high: low.saturating_add(VAGUE_US), at: now });
            self.steer(now, None);
        }
    }

    /// Starts a clock that has no time yet, or moves a tentative one forward and makes it sure.
    pub fn start(&mut self, now: Mono, time: ClusterTime) {
        if !self.is_sure() {
            let time = time.max(self.time(now).unwrap_or(time));
            *self = Self { offset: Some(offset(time, now)), steered: now, ..Self::default() };
        }
    }

    /// Moves a coordinator's sure clock by a few microseconds. Going back, it stands still for as long.
    pub fn slew(&mut self, now: Mono, by_us: i64) {
        // A coordinator that hears no other is its own median.
        self.proven.take_if(|proven| now.since(proven.at) >= SOURCE_LIFE);
        if let Some(time) = self.sure_time(now).filter(|_| by_us != 0) {
            (self.floor, self.offset) = (time, self.offset.map(|offset| offset + by_us));
        }
    }

    /// Starts a clock that has no time yet, from a time that is known to have passed.
    pub fn start_tentatively(&mut self, now: Mono, time: ClusterTime) {
        if self.offset.is_none() {
            self.start(now, time);
            self.tentative = true;
        }
    }

    /// Coordinator `source` read `time` during `trip`. A coordinator passes its `own` index.
    ///
    /// A sure time supersedes a tentative one, and never the reverse.
    pub fn follow(
        &mut self,
        source: u16,
        trip: Range<Mono>,
        time: ClusterTime,
        tentative: bool,
        own: Option<u16>,
    ) {
        let round_trip = trip.end.since(trip.start);
        if !self.is_sure() && round_trip > LONGEST_FIRST_ROUND_TRIP {
            return;
        }
        match (self.offset, self.tentative == tentative) {
            (_, true) => {}
            (None, false) => *self = Self { tentative, ..Self::default() },
            (Some(_), false) if tentative => return,
            (Some(_), false) => {
                let (now, successor) = (trip.end, self.successor.get_or_insert_default());
                successor.follow(source, trip, time, false, None);
                if let Some((time, proven)) = successor.time(now).zip(successor.proven) {
                    self.start(now, time);
                    self.proven = Some(proven);
                }
                return;
            }
        }
        self.sample(source, trip.start, trip.end, time);
        self.steer(trip.end, own);
    }

    /// Coordinator `source` read `time` at some moment between `sent` and `now`.
    fn sample(&mut self, source: u16, sent: Mono, now: Mono, time: ClusterTime) {
        let mut new = Bounds { low: offset(time, now), high: offset(time, sent.min(now)), at: now };
        if let Some(old) = self.sources.get(&source).map(|old| old.aged(now))
            && old.low <= new.high
            && new.low <= old.high
        {
            (new.low, new.high) = (new.low.max(old.low), new.high.min(old.high));
        }
        self.sources.insert(source, new);
        self.first_sample.get_or_insert(now);
    }

    /// Moves towards the median of the sources. A coordinator passes its own index, and counts as one of them.
    fn steer(&mut self, now: Mono, own: Option<u16>) {
        self.sources.retain(|_, bounds| now.since(bounds.at) < SOURCE_LIFE);
        if let Some((own, offset)) = own.zip(self.offset) {
            self.sources.insert(own, Bounds { low: offset, high: offset, at: now });
        }
        let Some((low, high)) = self.median(now) else { return };
        self.proven = Some(Bounds { low, high, at: now });
        self.is_vague = high.saturating_sub(low) > VAGUE_US;
        let peer = self.peer.filter(|peer| self.is_vague && now.since(peer.at) < SOURCE_LIFE);
        let within = |bound: i64| bound.min(high).max(low);
        let (low, high) =
            peer.map(|it| it.aged(now)).map_or((low, high), |it| (within(it.low), within(it.high)));
        if let Some(offset) = self.offset {
            self.floor = self.time(now).unwrap_or(self.floor);
            // Going back, the clock runs at half speed: windows must keep coming.
            let furthest_back = offset.saturating_sub(now.since(self.steered).as_micros() as i64 / 2);
            self.offset = Some(offset.min(high).max(low).max(furthest_back));
            self.is_falling_back = furthest_back > high;
        } else if high.saturating_sub(low) <= GOOD_ROUND_TRIP_US
            || self.first_sample.is_some_and(|first| now.since(first) >= WAIT_FOR_A_SHORT_ROUND_TRIP)
        {
            self.offset = Some(low.midpoint(high));
        }
        self.steered = now;
    }

    /// Of an even number the last is left out, so that all nodes break the tie alike.
    fn median(&self, now: Mono) -> Option<(i64, i64)> {
        let middle = self.sources.len().checked_sub(1)? / 2;
        let aged = self.sources.values().take(2 * middle + 1).map(|bounds| bounds.aged(now));
        let (mut lows, mut highs): (Vec<_>, Vec<_>) = aged.map(|bounds| (bounds.low, bounds.high)).unzip();
        Some((*lows.select_nth_unstable(middle).1, *highs.select_nth_unstable(middle).1))
    }
}

fn offset(time: ClusterTime, clock: Mono) -> i64 {
    time.0.wrapping_sub(clock.0).cast_signed()
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: u64 = 1_800_000_000_000_000;

    /// Runs for 20 s on a clock 1,000 ppm fast, and returns the largest error after `settle_us`.
    fn worst_error_us(settle_us: u64, trip: impl Fn(u64, u16) -> (u64, u64, i64)) -> u64 {
        let mono = |true_us: u64| Mono(77 + true_us + true_us / 1000);
        let (mut clock, mut worst, mut last) = (Clock::default(), 0, ClusterTime(0));
        for now in (1_000_000..21_000_000).step_by(300_000) {
            for source in 0..3 {
                let (up, down, error) = trip(now, source);
                let time = ClusterTime((START + now - down).wrapping_add_signed(error));
                clock.sample(source, mono(now - down - up), mono(now), time);
            }
            clock.steer(mono(now), None);
            for later in [now, now + 299_000] {
                let Some(time) = clock.time(mono(later)) else { continue };
                assert!(time >= last, "cluster time retreated");
                last = time;
                if later > settle_us {
                    worst = worst.max(time.0.abs_diff(START + later));
                }
            }
        }
        assert!(last.0 > 0);
        worst
    }

    #[test]
    fn a_sure_time_supersedes_a_tentative_one_for_good() {
        let mut clock = Clock::default();
        let mut follow = |source, now, time, tentative| {
            clock.follow(source, Mono(now)..Mono(now), ClusterTime(time), tentative, None);
            (clock.time(Mono(now)).unwrap().0, clock.sure_time(Mono(now)).is_some())
        };
        assert_eq!(follow(0, 10, 1010, true), (1010, false));
        assert_eq!(follow(1, 20, 1020, true), (1020, false));
        assert_eq!(follow(2, 30, 9030, false), (9030, true));
        assert_eq!(follow(0, 40, 1040, true), (9040, true));
        assert_eq!(follow(1, 50, 1050, true), (9050, true));
    }

    #[test]
    fn a_tentative_time_ends_with_a_quick_round_trip() {
        let mut clock = Clock::default();
        clock.start_tentatively(Mono(0), ClusterTime(5));
        clock.follow(0, Mono(0)..Mono(400_000), ClusterTime(START), false, None);
        assert!(!clock.is_sure());
        clock.follow(0, Mono(410_000)..Mono(412_000), ClusterTime(START + 411_000), false, None);
        assert!(clock.sure_time(Mono(412_000)).is_some_and(|time| time.0.abs_diff(START + 412_000) <= 1000));
    }

    #[test]
    fn a_very_slow_link_sets_no_clock() {
        let mut clock = Clock::default();
        for sent in (0..3_000_000).step_by(100_000) {
            clock.follow(0, Mono(sent)..Mono(sent + 600_000), ClusterTime(START + sent), false, None);
        }
        assert_eq!(clock.time(Mono(4_000_000)), None);
    }

    #[test]
    fn a_near_peer_corrects_a_lopsided_first_time_within_the_coordinators_bounds() {
        let error_ms = |up: u64, down: u64, peer_error: u64| {
            let mut clock = Clock::default();
            for now in (1_000_000..4_000_000).step_by(100_000) {
                clock.follow(
                    0,
                    Mono(now - up - down)..Mono(now),
                    ClusterTime(START + now - down),
                    false,
                    None,
                );
                if now > 2_000_000 {
                    clock.narrow(Mono(now)..Mono(now + 1000), ClusterTime(START + now + 500 + peer_error));
                }
            }
            clock.time(Mono(4_000_000)).unwrap().0.abs_diff(START + 4_000_000) / 1000
        };
        assert_eq!([error_ms(450_000, 0, 0), error_ms(0, 450_000, 0)], [0, 0]);
        assert_eq!([error_ms(50_000, 0, 9_000_000), error_ms(500, 500, 9_000_000)], [50, 0]);
    }

    #[test]
    fn devices_correct_a_first_time_that_is_behind_and_late_votes_leave_a_good_one() {
        let error_ms = |up: u64, down: u64, devices_late_us: u64| {
            let mut clock = Clock::default();
            for now in (1_000_000..4_000_000).step_by(100_000) {
                let trip = Mono(now - up - down)..Mono(now);
                clock.follow(0, trip, ClusterTime(START + now - down), false, None);
                clock.narrow_by_devices(Mono(now), ClusterTime(START + now - devices_late_us));
            }
            clock.time(Mono(4_000_000)).unwrap().0.abs_diff(START + 4_000_000) / 1000
        };
        assert_eq!(error_ms(0, 450_000, 10_000), 10);
        for (each_way, late) in [(15_000, 80_000), (15_000, 900_000), (80_000, 120_000), (150_000, 260_000)] {
            assert_eq!(error_ms(each_way, each_way, late), 0, "votes that are {late} us late");
        }
    }

    #[test]
    fn the_bounds_of_a_lopsided_first_time_hold_the_true_time() {
        for (up, down) in [(450_000, 0), (0, 450_000), (300, 200)] {
            let mut clock = Clock::default();
            for now in (1_000_000..4_000_000).step_by(100_000) {
                let trip = Mono(now - up - down)..Mono(now);
                clock.follow(0, trip, ClusterTime(START + now - down), false, None);
            }
            let TimeBounds { earliest, latest } = clock.bounds(Mono(4_000_000)).unwrap();
            assert!((earliest.0..=latest.0).contains(&(START + 4_000_000)));
            assert!(latest.0 - earliest.0 <= up + down + 1000);
        }
    }

    #[test]
    fn one_wrong_coordinator_moves_nothing() {
        assert!(
            worst_error_us(0, |_, source| (200, 300, if source == 0 { 3_600_000_000 } else { 0 })) < 1000
        );
    }

    #[test]
    fn a_lopsided_delay_costs_only_drift() {
        let slow = 5_000_000..7_000_000;
        assert!(worst_error_us(0, |now, _| (if slow.contains(&now) { 300_000 } else { 200 }, 200, 0)) < 3000);
    }

    #[test]
    fn a_clock_that_started_ahead_slows_down_without_retreating() {
        assert!(
            worst_error_us(3_000_000, |now, _| (200, 200, if now < 1_500_000 { 400_000 } else { 0 })) < 1000
        );
    }
}
