//! Devices that act in one direction have no bearing on the other.

use nordlicht_wire::Class;

use crate::limits::{assert_held, overloaded};
use crate::model::{ALWAYS, BATTERIES, Feeder, Make, Mishap, Region, make};

/// They have far more headroom than the others, and all of it is down.
const INVERTERS: Make = make(Class::Solar, 500, 0.0, 30e3);

fn loads(count: u32) -> Make {
    make(Class::Battery, count, 9000.0, 0.0)
}

#[test]
fn unheard_inverters_are_credited_with_no_relief_of_a_feeder_that_draws() {
    let mut region = overloaded(&[INVERTERS, Make { says_up: 1.4, ..loads(500) }], 1.8);
    region.feeders[0].mishaps = vec![(0, Mishap::Unheard, ALWAYS)];
    assert_held(&region, 8.0..30.0, 0.9, 1.0);
}

#[test]
fn loads_that_wait_get_their_time_beside_prompt_inverters() {
    let region = overloaded(&[INVERTERS, Make { dead_s: 1.8, ..loads(400) }, loads(100)], 1.5);
    assert_held(&region, 4.5..20.0, 0.85, 1.0);
}

#[test]
fn inverters_that_wait_take_nothing_from_the_quick_reserve_up() {
    let feeder =
        Feeder::of(&[Make { dead_s: 0.5, ..INVERTERS }, loads(400), Make { dead_s: 0.5, ..loads(100) }]);
    let trace = Region { limit_w: 4e7, ..Region::of(vec![feeder]) }.run(6.0);
    assert_eq!(trace.span(5.0..6.0, |it| it.standing.capacity().quick_w as f64), (3.6e6, 3.6e6));
}

#[test]
fn silent_loads_lose_their_part_of_a_dispatch_however_many_inverters_run_beside_them() {
    let mut feeders = vec![Feeder::of(&[INVERTERS, loads(250), loads(250)]); 2];
    feeders[0].mishaps = vec![(1, Mishap::Off, 10.0..99.0)];
    let trace = Region { limit_w: 4e7, dispatch_w: 2e6, ..Region::of(feeders) }.run(30.0);
    assert!(trace.miss(15.0..30.0, 2e6) < 0.02);
}

#[test]
fn what_devices_give_against_a_dispatch_changes_nothing_of_its_gain() {
    for (says, says_up, from_s) in [(1.0, 1.4, 40.0), (1.5, 1.0 / 1.5, 7.0)] {
        let batteries = Make { says: Some(says), says_up, ..BATTERIES };
        let response = vec![(from_s, -700), (from_s + 6.0, 0)];
        let region = Region { dispatch_w: 6e5, response, ..Region::of(vec![Feeder::of(&[batteries])]) };
        let miss = region.run(60.0).miss(from_s + 7.0..60.0, 6e5);
        assert!(miss < 0.05, "{miss:.2} after a swing at {from_s} s");
    }
}
