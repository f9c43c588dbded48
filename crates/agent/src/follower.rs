//! Turns an appliance's samples into readings and a claim, and an order into watts. It owns no socket or clock.

use nordlicht_device::DeviceTime;
use nordlicht_wire::{Claim, Class, Meter, Values, WINDOW_MS, Wait};

use crate::baseline::Baseline;
use crate::ms_between;
use crate::port::{LONGEST_GAP_MS, Refresh};
use crate::rhythm::Rhythm;
use crate::sample::{Ratings, Sample};

/// For this long after a gap, the meter may leave another.
const UNEVEN_MS: u64 = 60_000;
/// A sample waits for the next slot, and a little longer if the wake is late. Then it would be dated wrongly.
const FRESH_MS: u64 = WINDOW_MS + 50;
/// An appliance that [only caps](Ratings::only_caps) is steered through two of its usual gaps, within these bounds.
const CAPPED_GAP_MS: [u64; 2] = [10_000, 75_000];
/// A device that has lost its readings goes on greeting for so long, until its relays have heard its last claim.
const LAST_WORD_MS: u64 = 6000;
/// An order that changes by more outdates a value that is seldom renewed.
const MOVE_W: f64 = 200.0;
/// From here a reading's charge is 15 fifteenths, which gateways take for full.
const FULL_PERCENT: f64 = 14.5 / 0.15;

pub struct Follower {
    delay_ms: u16,
    reserve_percent: f64,
    ceiling_percent: f64,
    last: Option<Refresh>,
    /// When the refresh before `last` came.
    previous: Option<DeviceTime>,
    /// Those of the last refresh, unless it had no valid ones. They are carried once a slot has passed.
    values: Option<Values>,
    /// A power since `last` that gave no reading, as an inverter's that has tripped.
    unread: Option<Unread>,
    rhythm: Rhythm,
    /// Whether its last reading was too old for a vote.
    abstains: bool,
    /// The end of the last gap that was too long for a [`Meter::Slow`].
    long_gap: Option<DeviceTime>,
    baseline: Baseline,
    /// When the watts that it is to give last moved, and whereto.
    moved: Option<(DeviceTime, f64)>,
}

struct Unread {
    power_w: f64,
    at: DeviceTime,
    /// When the first of them came.
    since: DeviceTime,
}

impl Follower {
    pub fn new(delay_ms: u16, [reserve_percent, ceiling_percent]: [u16; 2]) -> Self {
        Self {
            delay_ms,
            reserve_percent: reserve_percent.into(),
            ceiling_percent: FULL_PERCENT.min(ceiling_percent.into()),
            last: None,
            previous: None,
            values: None,
            unread: None,
            rhythm: Rhythm::default(),
            abstains: true,
            long_gap: None,
            baseline: Baseline::new(delay_ms),
            moved: None,
        }
    }

    pub fn on_refresh(&mut self, refresh: Refresh) {
        self.values = refresh.sample.values();
        if self.only_caps() && self.last.as_ref().is_some_and(|it| it.spell != refresh.spell) {
            self.baseline.forget();
        }
        if self.values.is_none() {
            let (at, power_w) = (refresh.at, refresh.sample.power_w);
            if refresh.sample.has_power() {
                self.unread =
                    Some(Unread { power_w, at, since: self.unread.as_ref().map_or(at, |it| it.since) });
            }
            return;
        }
        self.unread = None;
        let gap_ms = self.last.as_ref().map_or(0, |last| ms_between(last.at, refresh.at));
        if gap_ms > self.longest_gap_ms() {
            self.baseline.forget();
        }
        self.baseline.on_refresh(&refresh);
        if gap_ms > Meter::Slow.gap_ms() {
            self.long_gap = Some(refresh.at);
        }
        self.rhythm.on_gap(gap_ms);
        self.previous = self.last.replace(refresh).map(|it| it.at);
    }

    fn only_caps(&self) -> bool {
        self.last.as_ref().is_some_and(|it| it.sample.ratings.as_ref().is_ok_and(|it| it.only_caps))
    }

    /// For how long it is steered without a new value.
    fn longest_gap_ms(&self) -> u64 {
        let [least_ms, most_ms] = CAPPED_GAP_MS;
        if self.only_caps() {
            (2 * self.rhythm.overdue_ms()).clamp(least_ms, most_ms)
        } else {
            LONGEST_GAP_MS
        }
    }

    /// Whether the cluster has no new reading to show that it can be steered, or that its power has changed.
    pub fn needs_vouching(&self, now: DeviceTime) -> bool {
        let is_unread = self.last.as_ref().is_some_and(|it| ms_between(it.at, now) > LONGEST_GAP_MS);
        let has_news = self.unread.as_ref().is_some_and(|it| ms_between(it.since, now) < LAST_WORD_MS);
        has_news || is_unread && self.ratings(now).is_ok()
    }

    /// Whether it has shown no power that is new enough for a claim. The cluster must then count it as any silent device.
    pub fn is_silent(&self, now: DeviceTime) -> bool {
        let measured = self.unread.as_ref().map(|it| it.at).or(self.last.as_ref().map(|it| it.at));
        let stands_ms = self.longest_gap_ms().max(self.rhythm.overdue_ms());
        measured.is_none_or(|at| ms_between(at, now) > stands_ms + LAST_WORD_MS)
    }

    /// Each refresh gives one new reading at most, and carried ones until the next is overdue.
    pub fn take_reading(&mut self, now: DeviceTime) -> Option<Values> {
        let measured = self.last.as_ref()?.at;
        let age_ms = ms_between(measured, now);
        let values = self.values.replace(self.values?.carried())?;
        if values.is_carried || age_ms > FRESH_MS {
            // The cluster allows for a value that lags its order by that much, and would take an older one for a miss.
            let lags = age_ms > Meter::Slower.gap_ms()
                && self.moved.is_some_and(|(at, _)| ms_between(at, measured) < 2 * u64::from(self.delay_ms));
            return (age_ms < self.rhythm.overdue_ms() && !lags).then_some(values.carried());
        }
        self.abstains = !self.may_vote(now);
        Some(values)
    }

    /// All that is known of a sample's age is that it was measured after the one before it.
    pub fn may_vote(&self, now: DeviceTime) -> bool {
        self.previous.is_some_and(|at| ms_between(at, now) <= FRESH_MS)
            && self.values.is_some_and(|it| it.frequency().is_some())
    }

    /// A meter that refreshes unevenly counts by its longest gaps.
    fn meter(&self, now: DeviceTime) -> Meter {
        match self.long_gap {
            Some(at) if ms_between(at, now) < UNEVEN_MS => Meter::Slower,
            _ if self.abstains => Meter::Slow,
            _ => Meter::Quick,
        }
    }

    /// How many percent a battery may still discharge and charge.
    fn percent_left(&self, sample: &Sample, ratings: &Ratings) -> Option<[f64; 2]> {
        let percent = sample.charge_percent.filter(|_| sample.class == Class::Battery)?;
        Some([
            percent - self.reserve_percent.max(ratings.reserve_percent),
            self.ceiling_percent.min(ratings.ceiling_percent) - percent,
        ])
    }

    /// The least and the most that a setpoint may have it draw.
    fn span_w(&self, sample: &Sample, ratings: &Ratings) -> [f64; 2] {
        let left = self.percent_left(sample, ratings).unwrap_or([100.0; 2]);
        [0, 1].map(|way| if left[way] > 0.0 { [-ratings.feed_w, ratings.draw_w][way] } else { 0.0 })
    }

    /// Its ratings, or why it offers nothing now.
    pub fn ratings(&self, now: DeviceTime) -> Result<Ratings, &str> {
        match self.takes_setpoints(now)? {
            Ratings { is_unproven: true, .. } => {
                Err("it has dropped a setpoint, and offers nothing until it keeps one in an activation")
            }
            ratings => Ok(ratings),
        }
    }

    fn takes_setpoints(&self, now: DeviceTime) -> Result<Ratings, &str> {
        let longest_gap_ms = self.longest_gap_ms();
        let last = self.last.as_ref().filter(|it| ms_between(it.at, now) <= longest_gap_ms);
        let Refresh { sample, at, .. } = last.ok_or("it gives no new, valid values")?;
        let mut ratings = *sample.ratings.as_ref().map_err(String::as_str)?;
        // Solar power may be held or cut, but nothing says that there is more of it.
        ratings.feed_w = ratings.feed_w.max(ratings.own_feed_w.min(-self.baseline.watts.unwrap_or(0.0)));
        let spare_w = ratings.room_w();
        if ratings.only_caps {
            ratings.draw_w = self.baseline.watts.unwrap_or(0.0);
        }
        let is_beyond = |[least_w, most_w]: [f64; 2]| {
            self.baseline.watts.is_some_and(|it| (it - it.clamp(least_w, most_w)).abs() > ratings.room_w())
        };
        if self.baseline.has_wrong_sign() {
            Err("it moved against its setpoint; check the signs of both, and restart the agent")
        } else if sample.has_fault {
            Err("it reports a fault")
        } else if self.previous.is_some_and(|previous| ms_between(previous, *at) > longest_gap_ms) {
            Err(if ratings.only_caps {
                "its values come too seldom"
            } else {
                "its values come over 2.5 s apart"
            })
        } else if self.baseline.watts.is_none() || self.previous.is_none() {
            Err("its baseline is not known yet")
        } else if ratings.only_caps && ratings.draw_w <= spare_w - ratings.feed_w {
            Err("it draws hardly more than its minimum current")
        } else if is_beyond([-ratings.feed_w, ratings.draw_w]) {
            Err("its own power is beyond its ratings")
        } else if is_beyond(self.span_w(sample, &ratings)) {
            Err("its own schedule takes it below its reserve, or above its ceiling")
        } else {
            Ok(ratings)
        }
    }

    pub fn claim(&self, now: DeviceTime) -> Claim {
        let unread_w =
            self.unread.as_ref().filter(|_| self.takes_setpoints(now).is_err()).map(|it| it.power_w);
        self.claim_from(now, unread_w.or(self.baseline.unbound_w).or(self.baseline.watts))
    }

    fn claim_from(&self, now: DeviceTime, baseline_w: Option<f64>) -> Claim {
        // Nothing says how much of the delay is dead time, so all of it may be.
        let mut claim = Claim {
            delay_ms: self.delay_ms,
            wait: Wait::covering(self.delay_ms.into()),
            meter: self.meter(now),
            ..Claim::default()
        };
        let baseline_w = baseline_w.or(self.last.as_ref().map(|it| it.sample.power_w)).unwrap_or(0.0);
        claim.baseline_w = baseline_w.round() as i32;
        let Some(Refresh { sample, .. }) = &self.last else { return claim };
        claim.class = sample.class;
        let Ok(ratings) = self.ratings(now) else { return claim };
        let mut watts = [baseline_w + ratings.feed_w, ratings.draw_w - baseline_w];
        let mut energy = [f64::from(Claim::UNLIMITED_WH); 2];
        match (sample.class, self.percent_left(sample, &ratings)) {
            (Class::Solar, _) => watts[0] = 0.0,
            // It may have no car, or a full one.
            (Class::Charger, _) if baseline_w.abs() <= ratings.room_w() => watts = [0.0; 2],
            _ if ratings.only_caps => watts[1] = 0.0,
            (_, Some(left)) => {
                watts = [0, 1].map(|way| if left[way] > 0.0 { watts[way] } else { 0.0 });
                energy = left.map(|percent| percent / 100.0 * ratings.capacity_wh.unwrap_or(0.0));
            }
            _ => {}
        }
        // The casts take what is negative for 0.
        [claim.up_w, claim.down_w] = watts.map(|it| it as u32);
        [claim.up_wh, claim.down_wh] = energy.map(|it| it as u32);
        claim
    }

    /// The watts for an order in thousandths of the headroom. `None` leaves the appliance to its own schedule.
    /// One that is unproven has no headroom, and is tried with its baseline.
    pub fn steer(&mut self, now: DeviceTime, activation: i16) -> Option<f64> {
        let claim = self.claim_from(now, self.baseline.watts);
        let headroom_w = if activation > 0 { claim.up_w } else { claim.down_w };
        let asked_w = -f64::from(activation) * f64::from(headroom_w) / 1000.0;
        let is_due = |it: &Ratings| asked_w != 0.0 || it.is_unproven && activation != 0;
        let steered = self.takes_setpoints(now).ok().filter(is_due).zip(self.last.as_ref());
        let setpoint_w = steered.map(|(ratings, last)| {
            let [least_w, most_w] = self.span_w(&last.sample, &ratings);
            (f64::from(claim.baseline_w) + asked_w).clamp(least_w, most_w)
        });
        self.baseline.on_steered(now, setpoint_w);
        let given_w = setpoint_w.map_or(0.0, |watts| f64::from(claim.baseline_w) - watts);
        if (given_w - self.moved.map_or(0.0, |it| it.1)).abs() > MOVE_W {
            self.moved = Some((now, given_w));
        }
        setpoint_w
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> DeviceTime {
        DeviceTime(ms * 1000)
    }

    fn refresh(ms: u64, power_w: f64, percent: f64, released_ms: Option<u64>) -> Refresh {
        let sample = Sample {
            class: Class::Battery,
            power_w,
            is_measured: true,
            frequency_hz: Some(50.0),
            charge_percent: Some(percent),
            has_fault: false,
            ratings: Ok(Ratings::new(3000.0, 4000.0, Some(10_000.0))),
        };
        Refresh { sample, at: at(ms), released: released_ms.map(at), spell: 0 }
    }

    /// It draws 500 W at 4 s.
    fn settled() -> Follower {
        let mut follower = Follower::new(1000, [10, 100]);
        (0..=4).for_each(|second| follower.on_refresh(refresh(second * 1000, 500.0, 60.0, Some(0))));
        follower
    }

    #[test]
    fn a_meter_of_any_rhythm_is_in_every_window_until_its_next_value_is_overdue() {
        for gaps_ms in
            [&[400][..], &[1000], &[800, 1200, 1000], &[1000, 1000, 1000, 2000], &[5000], &[60_000]]
        {
            let (mut follower, mut ms) = (Follower::new(1000, [10, 100]), 0);
            for (number, gap_ms) in gaps_ms.iter().cycle().take(24).enumerate() {
                follower.on_refresh(refresh(ms, number as f64, 60.0, Some(0)));
                for age_ms in (0..*gap_ms).step_by(200) {
                    let taken =
                        follower.take_reading(at(ms + age_ms + 190)).map(|it| (it.power_w, it.is_carried));
                    assert!(
                        number < 8 || taken == Some((number as i32, age_ms > 0)),
                        "{gaps_ms:?}: {number}"
                    );
                }
                ms += gap_ms;
            }
            assert_eq!(
                follower.take_reading(at(ms + gaps_ms.iter().max().unwrap() / 2)),
                None,
                "{gaps_ms:?}"
            );
        }
    }

    #[test]
    fn outages_are_no_rhythm() {
        let mut follower = settled();
        follower.on_refresh(refresh(19_000, 500.0, 60.0, Some(0)));
        follower.on_refresh(refresh(34_000, 500.0, 60.0, Some(0)));
        assert_eq!([35_200, 35_400].map(|ms| follower.take_reading(at(ms)).is_some()), [true, false]);
    }

    #[test]
    fn a_refresh_gives_one_new_reading_and_an_old_or_impossible_one_gives_none() {
        let mut follower = settled();
        assert_eq!(follower.take_reading(at(4010)).map(|it| (it.power_w, it.is_carried)), Some((500, false)));
        assert!(follower.take_reading(at(4210)).unwrap().is_carried);
        follower.on_refresh(refresh(5000, 500.0, 60.0, Some(0)));
        assert!(follower.take_reading(at(5300)).unwrap().is_carried);
        for (power_w, percent) in [(f64::NAN, 60.0), (2e6, 60.0), (0.0, 101.0)] {
            follower.on_refresh(refresh(6000, power_w, percent, Some(0)));
            assert_eq!(follower.take_reading(at(6000)), None);
        }
    }

    #[test]
    fn only_a_quick_meter_votes() {
        let mut follower = settled();
        follower.take_reading(at(4000));
        assert!(!follower.may_vote(at(4000)));
        follower.on_refresh(refresh(4100, 500.0, 60.0, Some(0)));
        assert_eq!([4200, 4300].map(|ms| follower.may_vote(at(ms))), [true, false]);
    }

    #[test]
    fn a_quick_meter_without_a_frequency_counts_as_slow_and_a_wild_frequency_is_not_taken_for_none() {
        let mut follower = settled();
        let mut read = |ms, frequency_hz| {
            let mut next = refresh(ms, 500.0, 60.0, Some(0));
            next.sample.frequency_hz = frequency_hz;
            follower.on_refresh(next);
            follower.take_reading(at(ms)).map(|it| (it.frequency(), follower.claim(at(ms)).meter))
        };
        assert_eq!([4100, 4200].map(|ms| read(ms, None)), [Some((None, Meter::Slow)); 2]);
        assert_eq!([65.535, 5000.0, f64::NAN].map(|hertz| read(4300, Some(hertz))), [None; 3]);
    }

    #[test]
    fn a_meter_counts_by_its_longest_gap_of_the_last_minute() {
        let (mut follower, mut ms) = (settled(), 4000);
        let turns = [(200, 400, Meter::Quick), (1000, 1, Meter::Slow), (2000, 1, Meter::Slower)];
        for (gap_ms, times, meter) in
            turns.into_iter().chain([(1000, 59, Meter::Slower), (1000, 1, Meter::Slow)])
        {
            for _ in 0..times {
                ms += gap_ms;
                follower.on_refresh(refresh(ms, 500.0, 60.0, Some(0)));
                follower.take_reading(at(ms));
            }
            assert_eq!(follower.claim(at(ms)).meter, meter);
        }
    }

    #[test]
    fn one_that_has_dropped_a_setpoint_offers_nothing_and_is_tried_with_its_baseline_in_an_activation() {
        let (mut follower, mut next) = (settled(), refresh(5000, 500.0, 60.0, Some(0)));
        next.sample.ratings.as_mut().unwrap().is_unproven = true;
        follower.on_refresh(next);
        let claim = follower.claim(at(5000));
        assert_eq!([claim.up_w, claim.down_w], [0; 2]);
        assert_eq!([0, 1000].map(|it| follower.steer(at(5000), it)), [None, Some(500.0)]);
    }

    /// It has drawn 11 kW until 100 s, by a value every 20 s.
    fn charger() -> (Follower, Refresh) {
        let (mut follower, mut last) = (Follower::new(1000, [10, 100]), refresh(0, 11_000.0, 0.0, Some(0)));
        (last.sample.class, last.sample.ratings) = (Class::Charger, Ok(Ratings::of_cap(4000.0, 11_000.0)));
        for second in (0..=100).step_by(20) {
            last.at = at(second * 1000);
            follower.on_refresh(last.clone());
        }
        (follower, last)
    }

    #[test]
    fn a_charger_is_capped_between_its_values_and_no_lower_than_its_minimum() {
        let (mut follower, mut last) = charger();
        let claim = follower.claim(at(119_000));
        assert_eq!(([claim.up_w, claim.down_w], follower.needs_vouching(at(119_000))), ([7000, 0], true));
        assert_eq!(
            [-1000, 500, 1000].map(|it| follower.steer(at(119_000), it)),
            [None, Some(7500.0), Some(4000.0)]
        );
        assert_eq!((follower.steer(at(151_000), 1000), follower.needs_vouching(at(151_000))), (None, false));
        (last.spell, last.sample.power_w) = (1, f64::NAN);
        follower.on_refresh(last);
        assert_eq!(follower.steer(at(119_000), 1000), None, "its link has failed, or its car has gone");
    }

    #[test]
    fn a_value_from_before_an_order_is_carried_only_briefly() {
        for (activation, is_carried) in [(0, true), (1000, false)] {
            let (mut follower, _) = charger();
            follower.steer(at(101_000), activation);
            let taken = [102_000, 103_000].map(|ms| follower.take_reading(at(ms)).is_some());
            assert_eq!(taken, [true, is_carried]);
        }
    }

    #[test]
    fn a_claim_follows_a_power_that_gives_no_reading_and_ends_without_any() {
        assert!(Follower::new(1000, [10, 100]).is_silent(at(0)));
        let (mut follower, mut tripped) = (settled(), refresh(5000, 0.0, 60.0, Some(0)));
        tripped.sample.frequency_hz = Some(0.0);
        follower.on_refresh(tripped);
        let claim = follower.claim(at(7000));
        assert_eq!((claim.baseline_w, claim.up_w, follower.needs_vouching(at(7000))), (0, 0, true));
        assert_eq!([13_000, 14_000].map(|ms| follower.is_silent(at(ms))), [false, true]);
        follower.on_refresh(refresh(20_000, 500.0, 60.0, Some(0)));
        assert_eq!((follower.claim(at(20_000)).baseline_w, follower.is_silent(at(20_000))), (500, false));
    }

    #[test]
    fn solar_power_is_not_capped_as_it_starts_and_a_cloud_does_not_lower_its_cap() {
        let (mut follower, mut second) = (Follower::new(1000, [10, 100]), 0);
        let mut shine = |powers_w: &[f64], activation| {
            let mut setpoint_w = None;
            for power_w in powers_w {
                second += 1;
                let mut next = refresh(second * 1000, *power_w, 0.0, setpoint_w.is_none().then_some(0));
                (next.sample.class, next.sample.ratings) =
                    (Class::Solar, Ok(Ratings::new(0.0, 4000.0, None)));
                next.released = next.released.filter(|_| second < 12);
                follower.on_refresh(next);
                setpoint_w = follower.steer(at(second * 1000), activation);
            }
            let claim = follower.claim(at(second * 1000));
            (setpoint_w, claim.baseline_w, claim.down_w)
        };
        assert_eq!(shine(&[0.0, 0.0, 0.0, 0.0, -1000.0, -2000.0, -3000.0], -100), (None, -3000, 0));
        assert_eq!(shine(&[-4000.0; 4], -100), (Some(-3600.0), -4000, 4000));
        assert_eq!(shine(&[-1000.0; 3], -100), (Some(-3600.0), -4000, 4000));
        assert_eq!(shine(&[-3600.0], -100), (Some(-3600.0), -4000, 4000));
        shine(&[-1000.0; 4], -100);
        assert_eq!(shine(&[-1000.0; 2], -800), (Some(-800.0), -4000, 4000));
    }

    #[test]
    fn a_response_is_never_taken_for_the_baseline() {
        let mut follower = settled();
        assert_eq!(
            [0, -1000, 500].map(|it| follower.steer(at(4000), it)),
            [None, Some(3000.0), Some(-1750.0)]
        );
        for (ms, power_w, released, baseline_w) in
            [(5000, -1750.0, None, 500), (7000, -300.0, Some(6000), 500), (9000, 800.0, Some(6000), 800)]
        {
            follower.on_refresh(refresh(ms, power_w, 60.0, released));
            assert_eq!(follower.claim(at(ms)).baseline_w, baseline_w);
        }
    }

    #[test]
    fn no_order_starts_from_a_wild_sample_or_ends_beyond_the_ratings() {
        let mut follower = settled();
        follower.on_refresh(refresh(5000, 65_535.0, 60.0, Some(0)));
        assert_eq!((follower.steer(at(5000), 500), follower.claim(at(5000)).up_w), (None, 0));
        follower.on_refresh(refresh(6000, 500.0, 60.0, Some(0)));
        assert_eq!(follower.steer(at(6000), 500), Some(-1750.0));
        follower.on_refresh(refresh(7000, 3100.0, 60.0, Some(0)));
        assert_eq!(follower.steer(at(7000), 1), Some(3000.0));
    }

    #[test]
    fn a_battery_offers_nothing_beyond_its_reserve_or_while_its_meter_is_silent() {
        let mut follower = settled();
        assert_eq!(follower.claim(at(4000)).up_wh, 5000);
        follower.on_refresh(refresh(5000, -4000.0, 10.0, None));
        assert_eq!([1000, -1000].map(|it| follower.steer(at(5000), it)), [None, Some(3000.0)]);
        assert_eq!(follower.steer(at(7600), -1000), None);
    }

    #[test]
    fn a_hybrid_offers_to_cut_solar_power_beyond_its_batterys_rating_and_none_on_top() {
        let (mut follower, mut sunny) = (settled(), refresh(5000, -6000.0, 60.0, Some(0)));
        sunny.sample.ratings.as_mut().unwrap().own_feed_w = 8000.0;
        follower.on_refresh(sunny);
        assert_eq!([1000, -100].map(|it| follower.steer(at(5000), it)), [None, Some(-5100.0)]);
    }

    #[test]
    fn an_appliance_that_keeps_moving_the_wrong_way_is_left_alone() {
        let mut follower = settled();
        for second in 5..=8 {
            assert_eq!(follower.steer(at(second * 1000), 500), Some(-1750.0));
            follower.on_refresh(refresh(second * 1000, 1750.0, 60.0, None));
        }
        assert_eq!(follower.steer(at(8000), 500), None);
    }

    /// A minute under one order, in which `power_w` gives what it draws at each second and setpoint. Returns the setpoints.
    fn play(activation: i16, power_w: impl Fn(u64, Option<f64>) -> f64) -> Vec<Option<f64>> {
        let (mut follower, mut released) = (settled(), None);
        Vec::from_iter((4..64).map(|second| {
            let setpoint_w = follower.steer(at(second * 1000), activation);
            released = released.or(Some(second * 1000)).filter(|_| setpoint_w.is_none());
            follower.on_refresh(refresh(second * 1000 + 1000, power_w(second, setpoint_w), 60.0, released));
            setpoint_w
        }))
    }

    #[test]
    fn a_wrong_sign_ends_its_steering_for_good_and_a_halt_or_a_pause_does_not() {
        let steered = |setpoints: Vec<Option<f64>>| setpoints.iter().flatten().count();
        assert_eq!(steered(play(-1000, |_, setpoint_w| setpoint_w.map_or(500.0, |it| -it))), 8);
        assert_eq!(steered(play(-200, |_, setpoint_w| setpoint_w.map_or(500.0, |_| 0.0))), 8);
        assert_eq!(play(-200, |_, _| 0.0)[59], Some(600.0));
        let pausing =
            |second, setpoint_w: Option<f64>| if second % 20 < 5 { 0.0 } else { setpoint_w.unwrap_or(500.0) };
        assert_eq!(play(-200, pausing)[54], Some(1000.0));
    }

    #[test]
    fn a_brief_release_can_disprove_the_baseline() {
        for (power_w, setpoint_w) in [(-3000.0, None), (-1000.0, None), (0.0, Some(-1750.0))] {
            let mut follower = settled();
            follower.steer(at(4000), 500);
            follower.on_refresh(refresh(5000, -1750.0, 60.0, None));
            follower.steer(at(5000), 0);
            follower.on_refresh(refresh(6500, power_w, 60.0, Some(5000)));
            assert_eq!(follower.steer(at(6500), 500), setpoint_w);
        }
    }

    #[test]
    fn no_setpoint_holds_a_baseline_through_the_reserve_or_a_full_charge() {
        for (baseline_w, percent, activation) in [(-3000.0, 10.0, -100), (3000.0, 97.0, 100)] {
            let mut follower = settled();
            follower.on_refresh(refresh(5000, baseline_w, 60.0, Some(0)));
            let held_w = follower.steer(at(5000), activation).unwrap();
            follower.on_refresh(refresh(6000, held_w, percent, None));
            assert_eq!(follower.steer(at(6000), activation), None);
        }
    }
}
