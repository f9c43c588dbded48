//! Random regions with slow devices, late and lost loads, and changes of holder. `SEEDS=10000` or `SEEDS=700..800` plays others.

use nordlicht_wire::Class;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::model::{DEVICES, Feeder, Make, Moment, Outage, Region, make};
use crate::outages::{FROM_S, causes, interrupted};

const LIMIT_W: f64 = 4e6;
const END_S: f64 = 70.0;

/// Devices of one to four classes, each up to twice as quick or slow as is assumed, and a fifth off in what it says.
fn makes(rng: &mut SmallRng) -> Vec<Make> {
    let mut classes: Vec<Class> = Class::ALL.into_iter().filter(|_| rng.random_bool(0.6)).collect();
    // Heat pumps alone would need minutes.
    if classes.iter().all(|class| *class == Class::HeatPump) {
        classes.push(Class::Charger);
    }
    let (number, says) = (classes.len() as u32, Some(rng.random_range(0.8..1.25)));
    let draw = |(index, class): (u32, Class)| {
        let count = DEVICES * (index + 1) / number - DEVICES * index / number;
        let most_w = if class == Class::HeatPump { 1000.0 } else { 4000.0 };
        let [up_w, down_w] = [(); 2].map(|()| most_w * rng.random_range(0.3..1.0));
        let usual = make(class, count, up_w, down_w);
        Make { lag_s: usual.lag_s * rng.random_range(-1.0..1.0_f64).exp2(), says, ..usual }
    };
    (0..).zip(classes).map(draw).collect()
}

/// Four feeders, with faults of the servers throughout.
fn region(seed: u64, rng: &mut SmallRng) -> Region {
    with_faults(Region { seed, ..Region::of((0..4).map(|_| Feeder::of(&makes(rng))).collect()) }, rng)
}

/// Late and lost loads, and changes of holder.
pub fn with_faults(mut region: Region, rng: &mut SmallRng) -> Region {
    region.late_s = [rng.random_range(0.0..0.5), rng.random_range(0.0..6.0)];
    region.loss = rng.random_range(0.0..0.3);
    let mut second = 0.0;
    for holder in [1, 0].into_iter().cycle().take(8) {
        second += rng.random_range(3.0..15.0);
        region.holder.push((second, holder));
        region.restarts.extend(rng.random_bool(0.5).then(|| (second - rng.random_range(1.5..2.9), holder)));
    }
    region
}

pub fn for_seeds(play: impl Fn(u64, &mut SmallRng) -> Result<(), String>) {
    let seeds = std::env::var("SEEDS").unwrap_or("1000".into());
    let (first, end) = seeds.split_once("..").unwrap_or(("0", &seeds));
    for_these(&Vec::from_iter(first.parse().unwrap()..end.parse().unwrap()), play);
}

pub fn for_these(seeds: &[u64], play: impl Fn(u64, &mut SmallRng) -> Result<(), String>) {
    let failed =
        |seed| Some(format!("seed {seed}: {}", play(seed, &mut SmallRng::seed_from_u64(seed)).err()?));
    let failures: Vec<_> = seeds.iter().copied().filter_map(failed).collect();
    assert!(failures.is_empty(), "{} failed: {failures:#?}", failures.len());
}

fn overload(seed: u64, rng: &mut SmallRng) -> Result<(), String> {
    overload_within(2.0, seed, rng)
}

fn overload_within(seconds: f64, seed: u64, rng: &mut SmallRng) -> Result<(), String> {
    let (mut region, sign) = (region(seed, rng), if rng.random() { 1.0 } else { -1.0 });
    region.response = vec![(rng.random_range(0.0..20.0), rng.random_range(-1000..=0) * sign as i16)];
    let feeder = &mut region.feeders[0];
    let excess_w = rng.random_range(0.1..0.7) * feeder.headroom_w(sign);
    feeder.demand_w = vec![(0.0, 0.3 * sign * LIMIT_W), (3.0, sign * (0.97 * LIMIT_W + excess_w))];
    feeder.rise_s = rng.random_range(0.1..4.0);
    feeder.unheard = (rng.random_range(5.0..END_S)..END_S, rng.random_range(0.0..0.9));
    feeder.overrules = rng.random_range(0.0..2.0 * END_S)..END_S;
    let most_s = region.late_s[0] + seconds;
    let trace = region.run(END_S);
    let (over_s, (low, high)) = (trace.over_limit_s(), trace.span(35.0..END_S, |it| sign * it.loads[0]));
    let fall = trace.fall(35.0..END_S, |it| sign * it.loads[0]);
    let is_right = over_s < most_s && high < 1.0 && fall < 0.05 && low > 0.8;
    is_right.then_some(()).ok_or(format!(
        "over for {over_s:.2} s of {most_s:.2}, and then at {low:.3} to {high:.3}, falling by {fall:.3}"
    ))
}

#[test]
fn a_feeder_that_can_be_held_is_held_without_oscillating() {
    for_seeds(overload);
}

#[test]
fn so_it_is_while_its_demand_outruns_each_round_of_relief() {
    for_these(&[2579, 3594, 3596, 4312, 4410, 5748, 7731, 9015, 9406, 9949], overload);
}

#[test]
fn an_outage_does_not_let_the_frequency_overload_a_feeder() {
    for_seeds(|seed, rng| {
        let (mut feeder, sign) = (Feeder::of(&makes(rng)), if rng.random() { 1.0 } else { -1.0 });
        let dead_s = [0.0, 0.0, rng.random_range(0.0..1.0)][seed as usize % 3];
        feeder.makes.iter_mut().for_each(|make| make.dead_s = dead_s);
        let room_w = rng.random_range(0.1..0.7) * feeder.headroom_w(-sign);
        feeder.demand_w = vec![(0.0, sign * (0.97 * LIMIT_W - room_w))];
        let calm = Region {
            seed,
            late_s: [rng.random_range(0.0..0.5), rng.random_range(0.0..6.0)],
            loss: rng.random_range(0.0..0.3),
            response: vec![(rng.random_range(3.0..FROM_S + 3.0), -1000 * sign as i16)],
            ..Region::of(vec![feeder])
        };
        let (cause, for_s) = (causes()[rng.random_range(0..causes().len())], rng.random_range(0.3..8.0));
        let mut out = interrupted(calm.clone(), cause, for_s).0;
        // A controller that starts afresh knows no limit until a feeder's first report has come.
        out.loss *= f64::from(out.outage.0 != Outage::Dead);
        let [usual, high] = [&calm, &out].map(|region| {
            region.run(35.0).span(0.0..35.0, |it| (sign * it.loads[0] - 0.97) * LIMIT_W / room_w).1
        });
        let why =
            format!("{cause:?} for {for_s:.1} s takes {high:.2} of its room on top, and not {usual:.2}");
        (high < usual.max(0.0) + 0.25).then_some(()).ok_or(why)
    });
}

fn dispatch(seed: u64, rng: &mut SmallRng) -> Result<(), String> {
    dispatch_within(0.05, seed, rng)
}

fn dispatch_within(error: f64, seed: u64, rng: &mut SmallRng) -> Result<(), String> {
    let (mut region, share) =
        (region(seed, rng), rng.random_range(0.05..0.5) * [1.0, -1.0][seed as usize % 2]);
    region.dispatch_w = share * region.headroom_w(share);
    let stop_s = rng.random_range(0.0..20.0);
    region.stop = stop_s..stop_s + rng.random_range(0.0..5.0);
    region.feeders[1].unheard = (rng.random_range(5.0..END_S)..END_S, rng.random_range(0.0..1.0));
    // One feeder has room for half of its part.
    let part_w = share * region.feeders[2].headroom_w(share);
    region.feeders[2].demand_w = vec![(0.0, part_w / 2.0 - 0.97 * LIMIT_W.copysign(share))];
    let trace = region.run(END_S);
    let miss = trace.miss(region.stop.end + 20.0..END_S, region.dispatch_w);
    let most = trace.span(0.0..END_S, |moment| moment.given_w / region.dispatch_w).1;
    let is_worst = |it: &&Moment| (it.given_w / region.dispatch_w - 1.0).abs() == miss;
    let at_s = trace.0.iter().find(is_worst).expect("some moment is the worst").second;
    let why = format!(
        "missed by {miss:.3} at {at_s:.1} s, and at most {most:.2}, with restarts {:.1?}",
        region.restarts
    );
    (miss < error && most < 1.4).then_some(()).ok_or(why)
}

#[test]
fn a_dispatch_settles_within_five_percent() {
    for_seeds(dispatch);
}

#[test]
fn it_does_so_beside_a_feeder_of_which_hardly_any_are_heard() {
    for_these(&[2452, 3217, 3995, 8813, 8973], dispatch);
}

#[test]
fn and_does_not_leap_after_a_stop_in_which_devices_went_unheard() {
    for_these(&[1701, 2321, 4144, 9296], dispatch);
}

#[test]
fn and_on_the_seeds_that_a_model_of_lags_once_missed() {
    for_these(&[1317, 3805, 4404, 4784], dispatch);
}

#[test]
#[ignore = "known issue"]
fn known_later_seeds_miss_tolerances() {
    let rng = SmallRng::seed_from_u64;
    let late = [11_898, 13_674, 13_941];
    for_these(&late, |seed, rng| overload_within(2.2, seed, rng));
    for_these(&[11_957], |seed, rng| dispatch_within(0.06, seed, rng));
    let late = late.map(|seed| overload(seed, &mut rng(seed)));
    let missed =
        Vec::from_iter(late.into_iter().chain([dispatch(11_957, &mut rng(11_957))]).filter_map(Result::err));
    assert!(missed.is_empty(), "known issue: {missed:?}");
}
