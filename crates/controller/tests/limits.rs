//! Feeder limits in closed loop with a model of batteries and of the delays between them and the controller.

use std::collections::VecDeque;

use nordlicht_controller::limits::Limiter;
use nordlicht_core::message::control::Load;
use nordlicht_core::settings::Droop;
use nordlicht_core::{Mono, Roster, Settings};

const DEVICES: u32 = 1000;
const BATTERIES: u32 = 250;
const LIMIT_W: f64 = 4e6;

fn limiter(feeders: usize, limit_w: f64) -> Limiter {
    let mut limiter = Limiter::default();
    let settings =
        Settings { limit_w_per_device: limit_w as u32 / DEVICES, ..Settings::new(1, Droop::default()) };
    limiter.configure(0, &Roster::numbered(&vec![DEVICES; feeders], 1), &settings);
    limiter
}

fn load(feeder: u16, power_w: f64) -> Load {
    Load {
        feeder,
        time: Default::default(),
        overruling: 0,
        devices: DEVICES,
        batteries: BATTERIES,
        power_w: power_w as i64,
        headroom_kw: 0,
    }
}

/// One feeder's load over its limit, and its order, at every 10 ms.
fn run(battery_w: f64, activation: i16, demand: impl Fn(f64) -> f64) -> Vec<(f64, i16)> {
    run_within(LIMIT_W, battery_w, activation, demand)
}

fn run_within(limit_w: f64, battery_w: f64, activation: i16, demand: impl Fn(f64) -> f64) -> Vec<(f64, i16)> {
    let (mut limiter, mut given_w, mut trace) = (limiter(1, limit_w), 0.0, Vec::<(f64, i16)>::new());
    let mut orders = VecDeque::from([0; 5]);
    for step in 0..2000usize {
        let now = Mono(step as u64 * 10_000);
        limiter.follow(now);
        if step % 10 == 0 && step >= 26 {
            let mean = trace[step - 26..step - 6].iter().map(|(load, _)| load).sum::<f64>() / 20.0;
            // Up to 8 kW, batteries need not say what they can give.
            let headroom_kw = if battery_w > 8000.0 { BATTERIES * battery_w as u32 / 1000 } else { 0 };
            limiter.on_load(now, &Load { headroom_kw, ..load(0, mean * limit_w) });
        }
        let mut order = orders[orders.len() - 1];
        if step % 15 == 0 {
            let (boost, limits) = limiter.order(Some(activation));
            order = limits
                .first()
                .map_or(activation + boost, |limit| (activation + boost).clamp(limit.low, limit.high));
        }
        orders.push_back(order);
        let acting = orders.pop_front().unwrap();
        given_w += 0.1 * (f64::from(acting) / 1000.0 * battery_w * f64::from(BATTERIES) - given_w);
        trace.push((demand(step as f64 / 100.0) - given_w / limit_w, acting));
    }
    trace
}

fn longest_over_limit_ms(trace: &[(f64, i16)]) -> usize {
    let is_over =
        |(load, order): &(f64, i16)| load.abs() > 1.02 && f64::from(*order) * load.signum() < 1000.0;
    trace.split(|point| !is_over(point)).map(|run| run.len() * 10).max().unwrap()
}

#[test]
fn a_feeder_settles_under_its_limit_in_both_directions_whatever_its_batteries_give() {
    for battery_w in [2500.0, 3000.0, 5000.0, 8000.0] {
        for (sign, activation) in [(1.0, 0), (-1.0, 0), (1.0, -1000), (-1.0, 1000)] {
            let trace = run(battery_w, activation, |s| sign * if s < 1.0 { 0.3 } else { 1.1 });
            println!("{battery_w} W a battery, {activation}: {} ms over", longest_over_limit_ms(&trace));
            assert!(longest_over_limit_ms(&trace) <= 1400);
            assert!(trace[600..].iter().all(|(load, _)| (0.96..0.98).contains(&load.abs())), "{battery_w} W");
        }
    }
}

#[test]
fn a_steady_demand_gets_a_steady_order_under_any_limit() {
    let mut unsteady = Vec::new();
    for limit_w in [4e3, 2e4, 1e5, 2e5, 4e5, 6e5, 8e5, 1.2e6, 2e6, 4e6] {
        for battery_w in [0.0, 1000.0, 3000.0, 5000.0, 8000.0, 20_000.0] {
            for (excess_w, activation) in
                [5e4, 2e5, 5e5, 3e6].into_iter().flat_map(|w| [(w, 0), (w, -700), (w, 700)])
            {
                for sign in [1.0, -1.0] {
                    let noise_w = |s: f64| 3000.0 * ((2.1 * s).sin() + (7.3 * s).sin());
                    let demand = |s| (sign * (limit_w + excess_w) + noise_w(s)) / limit_w;
                    let trace = run_within(limit_w, battery_w, activation, demand);
                    // An order may creep one way for long, but what it takes back must be little.
                    let orders: Vec<_> = trace[1000..].iter().map(|(_, order)| *order).collect();
                    let most = |sign: i16| {
                        let moves = (0..orders.len())
                            .step_by(5)
                            .flat_map(|at| orders[at..].iter().map(move |later| (at, later)));
                        moves.map(|(at, later)| sign * (later - orders[at])).max().unwrap()
                    };
                    if most(1).min(most(-1)) > 30 {
                        unsteady.push((limit_w, battery_w, sign * excess_w, activation, most(1), most(-1)));
                    }
                }
            }
        }
    }
    assert!(unsteady.is_empty(), "{} cases: {unsteady:?}", unsteady.len());
}

#[test]
fn empty_batteries_get_the_full_order_promptly() {
    let trace = run(0.0, -1000, |s| if s < 1.0 { 0.3 } else { 1.025 });
    assert!(longest_over_limit_ms(&trace) <= 1500);
    assert_eq!(trace.last().unwrap().1, 1000);
}

#[test]
fn a_dip_of_the_load_does_not_take_the_full_order_back() {
    let trace = run(3000.0, 0, |s| 1.2 + 0.04 * (9.0 * s).sin());
    assert!(trace[200..].iter().all(|(_, order)| *order == 1000));
}

#[test]
fn the_order_follows_a_moving_load_and_lets_go_after_it() {
    let trace = run(3000.0, 0, |s| if s < 7.0 { 1.07 + 0.04 * (3.0 * s).sin() } else { 0.3 });
    assert!(trace[200..700].iter().all(|(load, _)| *load < 1.02));
    assert!(trace[200..700].windows(2).filter(|pair| pair[0].1 != pair[1].1).count() >= 25);
    assert_eq!(trace.last().unwrap().1, 0);
}

#[test]
fn the_other_feeders_make_up_for_a_limited_one_but_not_for_its_overload() {
    let mut limiter = limiter(4, LIMIT_W);
    for (feeder, share) in (0..).zip([1.5, 0.1, 0.1, 0.1]) {
        limiter.on_load(Mono(0), &load(feeder, share * LIMIT_W));
    }
    let mut order = |activation| {
        let (boost, limits) = limiter.order(Some(activation));
        (boost, limits.iter().map(|limit| (limit.feeder, limit.low)).collect::<Vec<_>>())
    };
    assert_eq!(order(0), (0, vec![(0, 1000)]));
    assert_eq!(order(-300), (-100, vec![(0, 1000)]));
    assert_eq!(order(600), (200, vec![(0, 1000)]));
    assert_eq!(order(-900), (-100, vec![(0, 1000)]));
}

#[test]
fn a_feeder_that_falls_silent_far_from_its_limit_is_not_limited() {
    for share in [2, 5, 10, 50] {
        let mut limiter = limiter(1, LIMIT_W);
        limiter.order(Some(800));
        limiter.follow(Mono(1_000_000));
        let (devices, batteries) = (DEVICES / share, BATTERIES / share);
        let power_w = -500_000 / i64::from(share);
        limiter.on_load(
            Mono(1_000_000),
            &Load { devices, batteries, power_w, headroom_kw: 1500, ..load(0, 0.0) },
        );
        for activation in [-1000, 0, 1000] {
            assert!(!limiter.binds(activation), "one in {share} heard, at {activation}");
        }
    }
}
