//! A dispatch in closed loop with a model of a region, and of the delays between it and the controllers.

use std::collections::VecDeque;

use nordlicht_controller::dispatch::Dispatcher;
use nordlicht_core::message::power::{Headroom, RegionPower};
use nordlicht_core::settings::Dispatch;
use nordlicht_core::{ClusterTime, Mono};
use nordlicht_wire::Window;

const HEADROOM: Headroom = Headroom { up_w: 10_000_000, down_w: 17_000_000 };
const STEPS_A_SECOND: usize = 100;

#[derive(Clone, Copy)]
struct Region {
    /// Shares of the headroom, each with its lag in seconds.
    classes: [(f64, f64); 3],
    /// What devices give, over what they report.
    gain: f64,
    /// From a window's end to the controller.
    delay_ms: usize,
    /// Each of these is a function of the second.
    droop: fn(f64) -> i16,
    heard: fn(f64) -> f64,
    /// Controller 1 starts at 8 s.
    holder: fn(f64) -> usize,
    ramp_s: u32,
}

const USUAL: Region = Region {
    classes: [(0.75, 0.1), (0.15, 2.0), (0.1, 20.0)],
    gain: 1.0,
    delay_ms: 200,
    droop: |_| 0,
    heard: |_| 1.0,
    holder: |_| 0,
    ramp_s: 0,
};

impl Region {
    /// The power delivered beyond the droop's part, over `power_w`, in 40 s. The dispatch lasts from 1 to 31 s.
    fn run(self, power_w: i64) -> Vec<f64> {
        let (from, until) = (ClusterTime(1_000_000), ClusterTime(31_000_000));
        let reserve_w = HEADROOM.towards(power_w as f64) as u64;
        let dispatch = Dispatch { power_w, earlier_w: 0, from, until, ramp_s: self.ramp_s, reserve_w };
        let mut controllers = [Dispatcher::default(), Dispatcher::default()];
        let (mut given_w, mut order, mut shortfall_w, mut reports) = ([0.0; 3], 0, 0.0, VecDeque::new());
        let step = |step: usize| {
            let (time, second) = (ClusterTime(step as u64 * 10_000), step as f64 / STEPS_A_SECOND as f64);
            let (running, droop) = (if second < 8.0 { 1 } else { 2 }, (self.droop)(second));
            if step.is_multiple_of(20) {
                let heard = |watts: f64| (watts * (self.heard)(second)) as i64;
                let headroom =
                    Headroom { up_w: heard(HEADROOM.up_w as f64), down_w: heard(HEADROOM.down_w as f64) };
                let shortfall_w = heard(std::mem::take(&mut shortfall_w));
                reports.push_back((
                    step,
                    RegionPower { region: 0, known_eighths: heard(8e4) as u64, headroom, shortfall_w },
                ));
            }
            if let Some((end, power)) = reports.pop_front_if(|(end, _)| step >= *end + self.delay_ms / 10) {
                controllers[..running]
                    .iter_mut()
                    .for_each(|it| it.on_power(Mono(time.0), Window(end as u64), &power));
            }
            let dispatch = (time >= from).then_some(dispatch);
            let offsets: Vec<_> =
                controllers[..running].iter_mut().map(|it| it.offset(dispatch, time, droop).0).collect();
            if step.is_multiple_of(15) {
                order = droop + offsets[(self.holder)(second)];
            }
            let ordered_w = HEADROOM.at(f64::from(order) / 1000.0);
            for (given_w, (share, lag_s)) in given_w.iter_mut().zip(self.classes) {
                *given_w += (self.gain * share * ordered_w - *given_w) * 0.01 / lag_s;
            }
            let delivered_w: f64 = given_w.iter().sum();
            shortfall_w += (ordered_w - delivered_w) / 20.0;
            (delivered_w - HEADROOM.at(f64::from(droop) / 1000.0)) / power_w as f64
        };
        (0..40 * STEPS_A_SECOND).map(step).collect()
    }

    /// Asserts that a fifth of the reserve is delivered in both directions, within `error`, at these times.
    fn assert_holds(self, seconds: std::ops::Range<usize>, error: f64) {
        for power_w in [HEADROOM.up_w / 5, -HEADROOM.down_w / 5] {
            let shares = &self.run(power_w)[seconds.start * STEPS_A_SECOND..seconds.end * STEPS_A_SECOND];
            let worst = shares.iter().map(|share| (share - 1.0).abs()).fold(0.0, f64::max);
            assert!(worst <= error, "{power_w} W is missed by {worst:.3} at a gain of {}", self.gain);
        }
    }
}

#[test]
fn it_is_met_in_five_seconds_though_devices_give_more_or_less_than_they_say() {
    for gain in [0.7, 1.0, 1.4] {
        for delay_ms in [200, 600] {
            Region { gain, delay_ms, ..USUAL }.assert_holds(6..31, 0.05);
        }
    }
    USUAL.assert_holds(6..31, 0.02);
}

#[test]
fn a_standby_that_started_late_takes_over_without_a_step() {
    Region { gain: 0.7, holder: |s| usize::from(s > 12.0), ..USUAL }.assert_holds(6..31, 0.03);
}

#[test]
fn devices_that_go_unheard_for_a_failover_are_not_made_up_for() {
    for heard in [|s| if (10.0..14.0).contains(&s) { 0.6 } else { 1.0 }, |s| if s > 10.0 { 0.0 } else { 1.0 }]
    {
        Region { heard, ..USUAL }.assert_holds(6..15, 0.03);
    }
}

#[test]
fn it_adds_to_the_droop_in_either_direction() {
    let fast = Region { classes: [(1.0, 0.1), (0.0, 1.0), (0.0, 1.0)], ..USUAL };
    for droop in [|s| if s > 10.0 { 500 } else { 0 }, |s| if s > 10.0 { -500 } else { 0 }] {
        Region { droop, ..fast }.assert_holds(13..31, 0.05);
    }
}

#[test]
fn it_ramps_at_both_ends() {
    let shares = Region { ramp_s: 8, ..USUAL }.run(2_000_000);
    for (second, expected) in [(1, 0.0), (5, 0.5), (12, 1.0), (30, 1.0), (35, 0.5), (39, 0.0)] {
        let share = shares[second * STEPS_A_SECOND];
        assert!((share - expected).abs() < 0.1, "{share} at {second} s");
    }
}
