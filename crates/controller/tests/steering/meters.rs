//! Half of each feeder's devices have meters that are too slow to vote, and read only every second or two.

use nordlicht_wire::Class;

use crate::limits::{assert_held, overloaded};
use crate::model::{Feeder, Make, Mishap, Region, make};

const GAPS_S: [f64; 5] = [0.6, 1.0, 1.5, 2.0, 2.5];
const SLOW: std::ops::Range<usize> = 0..10;
const DISPATCH_W: f64 = 1.5e6;

/// The slow ones read together, or spread over their gap. Two quick makes follow.
fn makes(gap_s: f64, is_spread: bool, watts: f64) -> Vec<Make> {
    let slow = |index| {
        let reads_s = (gap_s, gap_s * f64::from(is_spread) * index as f64 / 10.0);
        Make { votes: false, reads_s, ..make(Class::Battery, 50, watts, watts) }
    };
    SLOW.map(slow).chain([400, 100].map(|count| make(Class::Battery, count, watts, watts))).collect()
}

fn dispatching(gap_s: f64, is_spread: bool) -> Region {
    let feeders = vec![Feeder::of(&makes(gap_s, is_spread, 3000.0)); 2];
    Region { limit_w: 4e7, dispatch_w: DISPATCH_W, ..Region::of(feeders) }
}

fn with(mut region: Region, mishap: Mishap, makes: std::ops::Range<usize>, seconds: (f64, f64)) -> Region {
    for feeder in &mut region.feeders {
        feeder.mishaps.extend(makes.clone().map(|make| (make, mishap, seconds.0..seconds.1)));
    }
    region
}

/// The worst of a figure for each gap, in calm and through a loss of readings that begins at any phase.
fn worst(region: impl Fn(f64, bool) -> Region, figure: impl Fn(Region) -> f64) -> [[f64; 2]; 5] {
    GAPS_S.map(|gap_s| {
        let regions = [false, true]
            .map(|is_spread| Region { late_s: [0.3 * f64::from(!is_spread); 2], ..region(gap_s, is_spread) });
        let losses = [(SLOW, 15.05), (SLOW, 15.9), (0..12, 16.4), (0..12, 17.45)];
        let lossy = |it: &Region| {
            losses.clone().map(|(makes, from)| with(it.clone(), Mishap::Unheard, makes, (from, from + 9.0)))
        };
        let losing = regions.iter().flat_map(lossy).map(&figure).fold(0.0, f64::max);
        [regions.into_iter().map(&figure).fold(0.0, f64::max), losing]
    })
}

#[test]
fn a_dispatch_stays_right_between_readings_and_when_they_are_lost() {
    let misses = worst(dispatching, |region| region.run(32.0).miss(10.0..32.0, DISPATCH_W));
    assert!(misses.as_flattened().iter().all(|miss| *miss < 0.02), "{misses:.3?}");
}

#[test]
fn and_so_does_a_relief_even_if_the_slow_ones_feed_in() {
    for first_draws in [None, Some(-0.5)] {
        let region = |gap_s, is_spread| {
            let mut region = overloaded(&makes(gap_s, is_spread, 12e3), 1.75);
            region.feeders[0].first_draws = first_draws;
            region
        };
        let misses =
            worst(region, |region| region.run(32.0).span(10.0..32.0, |it| (it.loads[0] - 0.97).abs()).1);
        assert!(misses.as_flattened().iter().all(|miss| *miss < 0.02), "{misses:.3?} {first_draws:?}");
    }
}

#[test]
fn those_that_stop_leave_the_reserve_once_their_silence_shows_it_and_are_made_up_for_with_their_tickets() {
    for (gap_s, within_s) in [(1.0, 4.0), (2.5, 5.0)] {
        for makes in [SLOW, 11..12] {
            let trace = with(dispatching(gap_s, true), Mishap::Off, makes.clone(), (10.0, 99.0)).run(80.0);
            let left_w = if makes == SLOW { 3e6 } else { 5.4e6 };
            let (low, high) = trace.span(10.0..80.0, |it| it.given_w / DISPATCH_W);
            assert!(low > 0.98 * left_w / 6e6 && high < 1.02, "{low:.3} to {high:.3}");
            let miss =
                trace.miss(70.0..80.0, DISPATCH_W).max(trace.reserve_miss(10.0 + within_s..80.0, left_w));
            assert!(miss < 0.02, "{miss:.3} with gaps of {gap_s} s, if {makes:?} are off");
        }
    }
}

#[test]
fn those_whose_tickets_have_ended_make_no_others_look_stopped() {
    let trace = with(dispatching(2.5, true), Mishap::Off, 0..5, (10.0, 999.0)).run(90.0);
    assert!(trace.miss(65.0..90.0, DISPATCH_W) < 0.02);
    assert!(trace.reserve_miss(65.0..90.0, 4.5e6) < 0.02);
}

#[test]
fn those_that_get_no_commands_are_not_taken_to_obey_between_their_readings() {
    for (gap_s, is_spread) in GAPS_S.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let deaf = |region| with(region, Mishap::Deaf, SLOW, (10.0, 30.0));
        let trace = deaf(dispatching(gap_s, is_spread)).run(45.0);
        let (miss, most_w) = (trace.miss(19.0..30.0, DISPATCH_W), trace.span(0.0..45.0, |it| it.given_w).1);
        assert!(
            miss < 0.02 && most_w < 1.05 * DISPATCH_W,
            "{miss:.3} and {most_w:.0} W at {gap_s} s, {is_spread}"
        );
        let relieved = deaf(overloaded(&makes(gap_s, is_spread, 12e3), 1.75));
        assert_held(&relieved, 17.0..30.0, 0.9, 1.0);
        assert_held(&relieved, 30.0..45.0, 0.8, 1.0);
    }
}

#[test]
fn nor_are_they_made_up_for_while_their_last_readings_are_from_a_stop() {
    for (gap_s, is_spread) in GAPS_S.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for until_s in [15.0, 15.6, 16.2, 16.8] {
            let stopped = |region| Region { stop: 10.0..until_s, ..region }.run(25.0);
            let most = stopped(dispatching(gap_s, is_spread)).span(0.0..25.0, |it| it.given_w / DISPATCH_W).1;
            let relieved = stopped(overloaded(&makes(gap_s, is_spread, 12e3), 1.75));
            let least = relieved.span(10.0..25.0, |it| it.loads[0]).0;
            assert!(
                most < 1.05 && least > 0.7,
                "{most:.2} and {least:.2} at {gap_s} s, {is_spread}, {until_s}"
            );
        }
    }
}

#[test]
fn chargers_whose_meters_are_in_step_get_a_steady_relief() {
    let chargers = Make { votes: false, reads_s: (2.0, 0.0), ..make(Class::Charger, 1000, 6000.0, 0.0) };
    let (least, most) = overloaded(&[chargers], 1.5).run(60.0).span(30.0..60.0, |it| it.orders[0].into());
    assert!(most - least < 30.0, "{least} to {most}");
}
