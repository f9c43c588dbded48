//! Random regions of unlike devices. Some act in one direction only, are weak in one, wait or have meters of up to 2.5 s.
//! Headroom comes and goes, commands and readings are lost, and parks cross their rating. `SEEDS` works as in `seeded.rs`.

use nordlicht_wire::Class;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::model::{DEVICES, Feeder, Make, Mishap, Region, make};
use crate::seeded::{for_seeds, with_faults};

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
fn limits(seed: u64, rng: &mut SmallRng) -> Result<(), String> {
    let (mut feeder, demand) = (feeder(rng, 16e3), rng.random_range(-1.8..1.8));
    outgrow(&mut feeder, rng);
    feeder.first_draws = Some(0.0);
    feeder.demand_w = vec![(0.0, demand * LIMIT_W - feeder.own_w[0].2)];
    let mut region = with_faults(Region { seed, ticket_s: 9.0, ..Region::of(vec![feeder]) }, rng);
    region.response = (1..5).map(|turn| (9.0 * f64::from(turn), rng.random_range(-1000..=1000))).collect();
    let (low, high) = region.run(END_S).span(0.0..END_S, |it| it.loads[0]);
    let is_right = low > demand.min(-1.0) - 0.02 && high < demand.max(1.0) + 0.02;
    is_right.then_some(()).ok_or(format!("a demand of {demand:.2} went from {low:.2} to {high:.2}"))
}

#[test]
fn no_command_takes_a_feeder_past_a_limit() {
    for_seeds(limits);
}
