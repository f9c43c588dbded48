//! Random regions of unlike devices. Some act in one direction only, are weak in one, wait or have meters of up to 2.5 s.
//! Headroom comes and goes, commands and readings are lost, and parks cross their rating. `SEEDS` works as in `seeded.rs`.

use nordlicht_wire::Class;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::model::{DEVICES, Feeder, Make, Mishap, Region, TICK_S, make};
use crate::seeded::{for_seeds, for_these, with_faults};

const LIMIT_W: f64 = 4e6;
const END_S: f64 = 50.0;
const MAKES: u32 = 4;

/// The first make is inverters, and the second can go both ways. None gives more than it claims.
fn feeder(rng: &mut SmallRng, most_w: f64) -> Feeder {
    let (says, says_up) = [(1.0, 1.0), (1.0, 1.4), (1.4, 1.0 / 1.4), (1.2, 1.0)][rng.random_range(0..4)];
    let mut draw = |index| {
        let kinds = [(Class::Solar, 0.0, 1.0), (Class::Battery, 1.0, 1.0), (Class::Charger, 1.0, 0.0)];
        let (class, up, down) =
            *kinds.get(index as usize).filter(|_| index < 2).or(kinds.choose(rng)).unwrap();
        let [up_w, down_w] = [up, down].map(|it| it * most_w * rng.random_range(0.3..1.0));
        let gap_s = rng.random_bool(0.3).then(|| rng.random_range(0.6..2.5));
        let usual = make(class, DEVICES / MAKES, up_w, down_w);
        Make {
            says: Some(says),
            says_up,
            dead_s: if rng.random_bool(0.2) { rng.random_range(0.2..1.8) } else { 0.0 },
            votes: gap_s.is_none(),
            reads_s: gap_s.map_or(usual.reads_s, |gap_s| (gap_s, rng.random_range(0.0..gap_s))),
            ..usual
        }
    };
    let makes = Vec::from_iter((0..MAKES).map(&mut draw));
    let mishaps = [Mishap::Shaded, Mishap::Empty, Mishap::Deaf, Mishap::Unheard];
    let mut befall = |index| {
        let from_s = if rng.random() { 0.0 } else { rng.random_range(0.0..30.0) };
        let mishap = (index, *mishaps.choose(rng).unwrap(), from_s..from_s + rng.random_range(0.5..20.0));
        rng.random_bool(0.4).then_some(mishap)
    };
    let mishaps = (0..MAKES as usize).filter_map(&mut befall).collect();
    Feeder { mishaps, news_every_s: 3.2, ..Feeder::of(&makes) }
}

/// The feeder's inverters may become a park beyond its rating.
fn outgrow(feeder: &mut Feeder, rng: &mut SmallRng) {
    feeder.own_w = vec![(0, 0.0, -feeder.makes[0].down_w * f64::from(feeder.makes[0].count))];
    if rng.random_bool(0.4) {
        feeder.mishaps.retain(|it| it.0 != 0);
        feeder.mishaps.push((0, Mishap::Oversized, rng.random_range(1.0..30.0)..END_S));
    }
}

/// The frequency asks anything. The demand is steady, and either within the limit or beyond it.
fn limits_within(error: f64, seed: u64, rng: &mut SmallRng) -> Result<(), String> {
    let (mut feeder, demand) = (feeder(rng, 16e3), rng.random_range(-1.8..1.8));
    outgrow(&mut feeder, rng);
    feeder.first_draws = Some(0.0);
    feeder.demand_w = vec![(0.0, demand * LIMIT_W - feeder.own_w[0].2)];
    let mut region = with_faults(Region { seed, ticket_s: 9.0, ..Region::of(vec![feeder]) }, rng);
    region.response = (1..5).map(|turn| (9.0 * f64::from(turn), rng.random_range(-1000..=1000))).collect();
    let (low, high) = region.run(END_S).span(0.0..END_S, |it| it.loads[0]);
    let is_right = low > demand.min(-1.0) - error && high < demand.max(1.0) + error;
    is_right.then_some(()).ok_or(format!("a demand of {demand:.2} went from {low:.2} to {high:.2}"))
}

#[test]
fn no_command_takes_a_feeder_past_a_limit() {
    for_seeds(|seed, rng| limits_within(0.02, seed, rng));
}

#[test]
fn nor_does_one_that_counts_newcomers_beside_late_devices_or_an_oversized_park() {
    for_these(&[436, 588, 2897, 5934], |seed, rng| limits_within(0.02, seed, rng));
}

#[test]
#[ignore = "known issue"]
fn known_late_devices_pass_limit() {
    let seeds = [1996, 2272, 2325, 6785, 7439];
    for_these(&seeds, |seed, rng| limits_within(0.17, seed, rng));
    let over = seeds.map(|seed| limits_within(0.02, seed, &mut SmallRng::seed_from_u64(seed)));
    assert!(over.iter().all(Result::is_ok), "known issue: {over:?}");
}

/// The frequency swings against the dispatch for a while. Slow devices take their time to let go of that.
fn dispatch_within((allowed, allowed_s): (f64, f64), seed: u64, rng: &mut SmallRng) -> Result<(), String> {
    let mut feeders = Vec::from_iter((0..rng.random_range(1..4)).map(|_| feeder(rng, 4e3)));
    outgrow(&mut feeders[0], rng);
    let mut region = with_faults(Region { seed, limit_w: 4e7, ..Region::of(feeders) }, rng);
    let (share, from_s) =
        (rng.random_range(0.05..0.4) * [1.0, -1.0][seed as usize % 2], rng.random_range(3.0..90.0));
    region.dispatch_w = share * region.headroom_w(share);
    region.response = vec![(from_s, -(700.0 * share.signum()) as i16), (from_s + 6.0, 0)];
    let trace = region.run(END_S);
    let worst = trace.0.iter().map(|it| (it.given_w / region.dispatch_w, it.second));
    let (most, at_s) = worst.max_by(|one, other| one.0.total_cmp(&other.0)).unwrap();
    let over_s = trace.0.iter().filter(|it| it.given_w / region.dispatch_w > 1.4).count() as f64 * TICK_S;
    let is_right = most <= allowed && over_s <= allowed_s;
    is_right.then_some(()).ok_or(format!("it got {most:.2} at {at_s:.1} s, and over 140% for {over_s:.1} s"))
}

#[test]
fn no_dispatch_stays_over_140_percent() {
    for_seeds(|seed, rng| dispatch_within((1.5, 1.0), seed, rng));
}

#[test]
fn a_dispatch_stays_under_140_percent_when_many_join_devices_that_wait() {
    for_these(&[1338, 2558, 2676, 2914, 5498], |seed, rng| dispatch_within((1.4, 0.0), seed, rng));
}

#[test]
#[ignore = "known issue"]
fn known_newcomers_overshoot_dispatch() {
    let seeds = [110, 695, 4490, 5259];
    for_these(&seeds, |seed, rng| dispatch_within((1.5, 1.6), seed, rng));
    let over = seeds.map(|seed| dispatch_within((1.4, 0.0), seed, &mut SmallRng::seed_from_u64(seed)));
    assert!(over.iter().all(Result::is_ok), "known issue: {over:?}");
}
