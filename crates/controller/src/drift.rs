//! Where to aim a command while the frequency drifts, so that the command stays right for longer.
//!
//! A command for the present estimate is too weak or too strong from the moment that it leaves. One that **leads** the
//! estimate by a few millihertz is first a little ahead and then a little behind, and lasts three times as long.
//!
//! **Invariant:** the aim is at most [`FAST_LEAD_MHZ`] ahead of the estimate, and at most 1 mHz behind. Outside an even
//! drift, the aim is the estimate.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::settings::Droop;

use crate::pace::{DRIFT_REPEAT, FEW_DEVICES};

/// A drift is judged over the time in which it has covered this much. That is two steps of a coarse meter. An estimate
/// from such meters can run ahead of the truth within each step, and then it is not even.
const STRETCH_MHZ: u16 = 20;
/// A step takes less time to show, even in stages.
const SHORTEST_STRETCH: Duration = Duration::from_millis(120);
/// A slower drift needs few commands anyway.
const LONGEST_STRETCH: Duration = Duration::from_secs(1);
/// A drift is even if each quarter of its stretch has covered one such part of the whole.
const LEAST_PART: i32 = 10;
/// A weak grid rings with a shorter period than this. A lead, or a late repeat, would keep a small swing going.
const MEMORY: Duration = Duration::from_secs(2);
/// So after a turn of this size, a drift is led only once the estimate has ranged this far,
const TURN_MHZ: i32 = 5;
const LARGE_SWING_MHZ: i32 = 110;
/// and an estimate that has swung by this much does not wander.
const NOISE_MHZ: i32 = 12;
/// Less than a meter's noise.
const LEAD_MHZ: i32 = 4;
/// In a drift this fast, the estimate is itself over 1 mHz behind.
const FAST_MHZ_PER_S: i32 = 112;
const FAST_LEAD_MHZ: i32 = 5;
/// Under a steeper droop, a lead would be over a twentieth of the full activation.
const LEAST_SPAN_MHZ: u16 = 100;
/// The estimate has jumped if it is this far off the drift's course within this time.
const JUMP: (i32, Duration) = (8, Duration::from_millis(20));
/// The estimate wanders if it has moved by under this much in this time,
const STIR: (i32, Duration) = (5, Duration::from_millis(40));
/// and by this much between these two times ago, when no step that is still showing had begun.
const WANDER: (i32, [Duration; 2]) = (2, [Duration::from_millis(100), Duration::from_millis(400)]);

/// How the estimate is moving.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Motion {
    /// Not at all, or by what may be a step.
    #[default]
    Sudden,
    /// By a little at a time, and not evenly.
    Wandering,
    /// Evenly, so commands lead it.
    Led,
}

#[derive(Default)]
pub struct Drift {
    is_followed: bool,
    /// Each change of the estimate within [`MEMORY`], and the last one before. The newest is last.
    past: VecDeque<(Mono, u16)>,
    estimate_mhz: i32,
    motion: Motion,
    /// The lead of a command that is aimed now.
    next_lead_mhz: i32,
    aim_mhz: i32,
    /// How far the aim was from the estimate when it was taken.
    first_lead_mhz: i32,
}

impl Drift {
    /// A small region's estimate is too rough for a lead, and its commands cost little.
    pub fn configure(&mut self, enrolled: u32, droop: Droop) {
        self.is_followed =
            enrolled >= FEW_DEVICES && droop.full_mhz.saturating_sub(droop.deadband_mhz) >= LEAST_SPAN_MHZ;
    }

    /// Takes the present estimate. The aim stays while the estimate moves towards it, and until the estimate has passed it.
    pub fn follow(&mut self, now: Mono, estimate_mhz: Option<u16>) {
        let Some(mhz) = estimate_mhz.filter(|_| self.is_followed) else {
            *self = Self { is_followed: self.is_followed, ..Self::default() };
            return;
        };
        if self.past.back().is_none_or(|last| last.1 != mhz) {
            self.past.push_back((now, mhz));
        }
        while self.past.get(1).is_some_and(|next| now.since(next.0) > MEMORY) {
            self.past.pop_front();
        }
        self.estimate_mhz = mhz.into();
        let course = self.course(now);
        let led = course.filter(|course| course.is_even() && !self.rings(now, course));
        self.next_lead_mhz = led.map_or(0, |course| course.lead_mhz());
        self.motion = match self.next_lead_mhz {
            0 if self.wanders(now) => Motion::Wandering,
            0 => Motion::Sudden,
            _ => Motion::Led,
        };
        let way = self.first_lead_mhz.signum();
        let goes_on = course.is_some_and(|course| course.quarters_mhz[0] * way > 0);
        if !(goes_on && (-1..=self.first_lead_mhz.abs()).contains(&(i32::from(self.lead_mhz()) * way))) {
            self.aim();
        }
    }

    /// Aims afresh, for a command that is about to go.
    pub fn aim(&mut self) {
        (self.aim_mhz, self.first_lead_mhz) = (self.estimate_mhz + self.next_lead_mhz, self.next_lead_mhz);
    }

    /// What to add to the estimate for the frequency that a command should answer.
    pub fn lead_mhz(&self) -> i16 {
        (self.aim_mhz - self.estimate_mhz) as i16
    }

    pub fn motion(&self) -> Motion {
        self.motion
    }

    fn mhz_ago(&self, now: Mono, ago: Duration) -> i32 {
        let later = self.past.partition_point(|change| now.since(change.0) >= ago);
        self.past[later.saturating_sub(1)].1.into()
    }

    /// `None` if the estimate has not moved far enough of late, or has just jumped.
    fn course(&self, now: Mono) -> Option<Course> {
        let is_far = |mhz: u16| self.estimate_mhz.abs_diff(mhz.into()) >= STRETCH_MHZ.into();
        let left = self.past[self.past.iter().rposition(|change| is_far(change.1))? + 1].0;
        let stretch = (now.since(left) + Duration::from_millis(1)).max(SHORTEST_STRETCH);
        if stretch > LONGEST_STRETCH {
            return None;
        }
        let at_quarter = |quarter: usize| self.mhz_ago(now, stretch * quarter as u32 / 4);
        let course =
            Course { stretch, quarters_mhz: std::array::from_fn(|it| at_quarter(it) - at_quarter(it + 1)) };
        let expected_mhz = course.mhz_in(JUMP.1);
        let off_mhz = self.estimate_mhz - self.mhz_ago(now, JUMP.1) - expected_mhz;
        // Votes come in digests, so a fast drift shows in bursts.
        (off_mhz.abs() < JUMP.0 + expected_mhz.abs() * 2 / 5).then_some(course)
    }

    /// Whether the estimate has just come from where it is going, in a small swing.
    fn rings(&self, now: Mono, course: &Course) -> bool {
        let ahead = |change: &(Mono, u16)| (i32::from(change.1) - self.estimate_mhz) * course.mhz().signum();
        let mut earlier = self.past.iter().filter(|change| now.since(change.0) >= course.stretch);
        earlier.any(|change| ahead(change) >= TURN_MHZ - course.mhz().abs())
            && self.past.iter().all(|change| ahead(change).abs() < LARGE_SWING_MHZ)
    }

    /// The lesser of the estimate's greatest rise and its greatest fall.
    fn swing_mhz(&self) -> i32 {
        let (mut lowest, mut highest, mut rise, mut fall) = (u16::MAX, 0, 0, 0);
        for &(_, mhz) in &self.past {
            (lowest, highest) = (lowest.min(mhz), highest.max(mhz));
            (rise, fall) = (rise.max(mhz - lowest), fall.max(highest - mhz));
        }
        rise.min(fall).into()
    }

    fn wanders(&self, now: Mono) -> bool {
        let (least_mhz, [until, from]) = WANDER;
        let (first_mhz, last_mhz) = (self.mhz_ago(now, from), self.mhz_ago(now, until));
        let between = self.past.iter().filter(|change| (until..from).contains(&now.since(change.0)));
        (self.estimate_mhz - self.mhz_ago(now, STIR.1)).abs() < STIR.0
            && self.swing_mhz() < NOISE_MHZ
            && between.map(|it| it.1.into()).chain([first_mhz]).any(|mhz| (mhz - last_mhz).abs() >= least_mhz)
    }
}

/// How the estimate came to where it is.
#[derive(Clone, Copy)]
struct Course {
    stretch: Duration,
    /// What each quarter of the stretch has added, the latest first.
    quarters_mhz: [i32; 4],
}

impl Course {
    fn mhz(&self) -> i32 {
        self.quarters_mhz.iter().sum()
    }

    fn mhz_in(&self, time: Duration) -> i32 {
        (self.mhz() as f32 * time.div_duration_f32(self.stretch)) as i32
    }

    fn is_even(&self) -> bool {
        let whole = self.mhz();
        self.quarters_mhz.iter().all(|part| LEAST_PART * part * whole.signum() >= whole.abs())
    }

    /// How far the estimate is ahead of a straight line through the stretch.
    fn excess_mhz(&self) -> i32 {
        let [latest, later, earlier, earliest] = self.quarters_mhz.map(|it| it * self.mhz().signum());
        (3 * (latest - earliest) + later - earlier + 4).max(0) / 8
    }

    /// No further than the drift gets before the next command has to go anyway.
    fn lead_mhz(&self) -> i32 {
        let is_fast = self.mhz_in(Duration::from_secs(1)).abs() >= FAST_MHZ_PER_S;
        let most_mhz = if is_fast { FAST_LEAD_MHZ } else { (LEAD_MHZ - self.excess_mhz()).max(0) };
        self.mhz_in(DRIFT_REPEAT).clamp(-most_mhz, most_mhz)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The lead in each millisecond of two seconds, for an estimate in mHz below 49.95 Hz.
    fn leads_of(devices: u32, droop: Droop, mut below_mhz: impl FnMut(i64) -> i64) -> Vec<i16> {
        let mut drift = Drift::default();
        drift.configure(devices, droop);
        let lead = |ms| {
            drift.follow(Mono(1000 * ms as u64), Some((49_950 - below_mhz(ms)) as u16));
            drift.lead_mhz()
        };
        (0..2000).map(lead).collect()
    }

    fn leads(below_mhz: impl FnMut(i64) -> i64) -> Vec<i16> {
        leads_of(10_000, Droop::default(), below_mhz)
    }

    fn range(leads: &[i16]) -> [i16; 2] {
        [leads.iter().min(), leads.iter().max()].map(|it| *it.unwrap())
    }

    #[test]
    fn an_even_drift_is_led_either_way_and_a_fast_one_further() {
        assert_eq!(range(&leads(|ms| ms * 60 / 1000)[500..]), [-4, 1]);
        assert_eq!(range(&leads(|ms| -ms * 60 / 1000)[500..]), [-1, 4]);
        assert_eq!(range(&leads(|ms| ms * 200 / 1000)[500..]), [-5, 1]);
    }

    #[test]
    fn steps_stairs_and_noise_are_never_led() {
        assert_eq!(range(&leads(|ms| if ms < 500 { 0 } else { 200 })), [0, 0]);
        assert_eq!(range(&leads(|ms| (ms - 500).clamp(0, 60) / 2)), [0, 0], "a step in stages");
        assert_eq!(range(&leads(|ms| ms / 200 * 10)), [0, 0], "a ramp on coarse meters without noise");
        assert_eq!(range(&leads(|ms| (ms % 200 - 100).abs() / 8)), [0, 0]);
    }

    #[test]
    fn a_small_swing_is_not_led_once_it_has_turned_and_a_large_one_is() {
        let swing = |mhz: f64| leads(|ms| (mhz * (ms as f64 * std::f64::consts::TAU / 1600.0).sin()) as i64);
        assert_eq!([20.0, 50.0].map(|mhz| range(&swing(mhz)[1400..])), [[0, 0]; 2]);
        assert_eq!(range(&swing(100.0)[1200..])[0], -5);
    }

    #[test]
    fn a_lead_ends_at_once_with_a_jump_and_soon_after_its_drift() {
        for at in 1000..1100 {
            for by in [-30, -10, 10, 30] {
                assert_eq!(leads(|ms| ms * 60 / 1000 + if ms < at { 0 } else { by })[at as usize], 0);
            }
            assert_eq!(range(&leads(|ms| ms.min(at) * 60 / 1000)[at as usize + 120..]), [0, 0]);
        }
    }

    #[test]
    fn small_regions_and_steep_droops_get_no_lead() {
        let (ramp, steep) = (|ms| ms * 60 / 1000, Droop { deadband_mhz: 20, full_mhz: 119 });
        assert_eq!(range(&leads_of(999, Droop::default(), ramp)), [0, 0]);
        assert_eq!(range(&leads_of(10_000, steep, ramp)), [0, 0]);
    }

    #[test]
    fn no_course_of_the_estimate_takes_the_aim_further_than_the_longest_lead() {
        for seed in 0..200 {
            let (mut rng, mut mhz, mut slope) = (SmallRng::seed_from_u64(seed), 0.0, 0.0);
            let wild = |_| {
                slope = if rng.random_bool(0.005) { rng.random_range(-0.5..0.5) } else { slope };
                mhz += slope + if rng.random_bool(0.01) { rng.random_range(-12.0..12.0) } else { 0.0 };
                mhz as i64
            };
            assert!(leads(wild).iter().all(|lead| lead.abs() <= 5), "seed {seed}");
        }
    }
}
