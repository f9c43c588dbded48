//! Readings that come late, and devices that act late or ramp.

use nordlicht_wire::Class;

use crate::limits::{assert_held, overloaded};
use crate::model::{BATTERIES, DEVICES, Feeder, Make, Mishap, Region, make};

#[test]
fn a_site_whose_readings_are_late_is_relieved() {
    for late_s in [0.45, 1.0, 1.8, 3.0, 8.0] {
        for others_late_s in [0.02, late_s] {
            let site = Make { late_s, ..make(Class::Battery, 1, 0.0, 0.0) };
            let others = Make { late_s: others_late_s, ..make(Class::Battery, DEVICES - 1, 8000.0, 8000.0) };
            let mut region = overloaded(&[site, others], 2.0);
            region.feeders[0].demand_w[1].0 = 12.0;
            region.feeders[0].first_draws = Some(1.0);
            assert_held(&region, 13.0 + late_s..50.0, 0.9, 1.0);
        }
    }
}

#[test]
fn late_readings_neither_let_a_push_overload_a_feeder_nor_cut_it() {
    for late_s in [0.45, 1.0, 1.8, 3.0, 8.0] {
        let feeder = Feeder { demand_w: vec![(0.0, 5e5)], ..Feeder::of(&[Make { late_s, ..BATTERIES }]) };
        let response = vec![(10.0, -1000), (14.0, 1000), (15.0, -1000)];
        let region = Region { limit_w: 1e6, response, ..Region::of(vec![feeder]) };
        assert_held(&region, 0.0..40.0, 0.0, 0.98);
        assert_held(&region, 16.0..40.0, 0.95, 0.98);
    }
}

/// As behind a gateway that polls them, or with a limit on their ramp.
fn sluggish() -> impl Iterator<Item = Make> {
    let waiting = [0.3, 1.0, 1.5, 2.0, 4.0].map(|dead_s| Make { dead_s, ..BATTERIES });
    waiting
        .into_iter()
        .flat_map(|it| [it, Make { states_wait: false, ..it }])
        .chain([50.0, 400.0, 1500.0].map(|ramp_w| Make { ramp_w, ..BATTERIES }))
}

#[test]
fn slow_devices_that_cannot_overload_their_feeder_are_never_limited() {
    for (make, demand_w) in sluggish().flat_map(|it| [(it, 0.0), (it, 8e5), (it, -8e5)]) {
        let feeder = Feeder { demand_w: vec![(0.0, demand_w)], ..Feeder::of(&[make]) };
        let response = vec![(3.0, 1000), (13.0, -1000), (14.0, 1000), (30.0, -1000)];
        let trace = Region { response, ..Region::of(vec![feeder]) }.run(60.0);
        assert!(trace.within(3.1..60.0).all(|it| it.orders[0].abs() == 1000), "{make:?} at {demand_w} W");
    }
}

#[test]
fn slow_devices_are_pushed_up_to_the_limit_and_no_further() {
    for make in sluggish() {
        let feeder = Feeder { demand_w: vec![(0.0, 4e5)], ..Feeder::of(&[make]) };
        let response = vec![(3.0, -1000), (20.0, 1000), (30.0, -1000)];
        let region = Region { limit_w: 1e6, response, ..Region::of(vec![feeder]) };
        assert_held(&region, 0.0..70.0, 0.0, 0.99);
        assert_held(&region, 55.0..70.0, 0.95, 0.99);
    }
}

#[test]
fn slow_devices_give_a_dispatch_without_ringing() {
    for make in sluggish() {
        let region = Region { limit_w: 4e7, dispatch_w: 3e6, ..Region::of(vec![Feeder::of(&[make]); 2]) };
        let (trace, reached_s) = (region.run(70.0), 3.0 + make.dead_s + 1500.0 / make.ramp_w);
        let (miss, most_w) = (trace.miss(reached_s..70.0, 3e6), trace.span(0.0..70.0, |it| it.given_w).1);
        assert!(
            miss < 0.03 && most_w < 1.03 * 3e6,
            "off by {miss:.3}, and up to {most_w:.0} W with {make:?}"
        );
    }
}

#[test]
fn inverters_that_sleep_get_no_feeder_curtailed() {
    for ticket_s in [9.0, 60.0] {
        let makes = [make(Class::Battery, 650, 5000.0, 0.0), make(Class::Solar, 350, 0.0, 0.0)];
        let mut region = Region { ticket_s, ..overloaded(&makes, 0.95) };
        region.feeders[0].first_draws = Some(1.0);
        region.feeders[0].mishaps = vec![(1, Mishap::Off, 10.0..150.0)];
        assert!(region.run(160.0).0.iter().all(|moment| moment.orders[0] == 0 && moment.given_w == 0.0));
    }
}

#[test]
fn nor_do_inverters_that_trip_hide_an_overload() {
    let makes = [make(Class::Battery, 650, 5000.0, 0.0), make(Class::Solar, 350, 0.0, 0.0)];
    let mut region = overloaded(&makes, 0.6);
    region.feeders[0].first_draws = Some(2.0);
    region.feeders[0].mishaps = vec![(1, Mishap::Off, 10.0..99.0)];
    assert_held(&region, 12.7..80.0, 0.95, 1.0);
}

#[test]
fn batteries_that_lag_are_steered_like_slow_classes() {
    for (lag_s, count) in [2.0, 5.0, 20.0].into_iter().flat_map(|it| [(it, 300), (it, 700), (it, 999)]) {
        let makes = [Make { count, lag_s, ..BATTERIES }, Make { count: DEVICES - count, ..BATTERIES }];
        let over_s = assert_held(&overloaded(&makes, 1.2), 60.0..90.0, 0.9, 1.0).over_limit_s();
        let trace =
            Region { limit_w: 4e7, dispatch_w: 1e6, ..Region::of(vec![Feeder::of(&makes)]) }.run(90.0);
        let (most, miss) =
            (trace.span(0.0..90.0, |it| it.given_w / 1e6).1, trace.miss(5.0 + 3.0 * lag_s..90.0, 1e6));
        assert!(
            over_s < 2.5 && most < 1.15 && miss < 0.05,
            "{count} with {lag_s} s: over for {over_s:.1} s, up to {most:.2}, and then off by {miss:.3}"
        );
    }
}

#[test]
fn chargers_that_wait_do_not_make_the_lead_ring() {
    for (dead_s, count) in [(1.0, 700), (2.0, 700), (2.0, 999)] {
        let chargers = Make { class: Class::Charger, count, dead_s, ..BATTERIES };
        let feeder = Feeder::of(&[chargers, Make { count: DEVICES - count, ..BATTERIES }]);
        let trace = Region { limit_w: 4e7, dispatch_w: 1e6, ..Region::of(vec![feeder]) }.run(60.0);
        let (most, miss) = (trace.span(0.0..60.0, |it| it.given_w / 1e6).1, trace.miss(18.0..60.0, 1e6));
        assert!(
            most < 1.25 && miss < 0.05,
            "{count} after {dead_s} s: up to {most:.2}, and then off by {miss:.3}"
        );
    }
}
