//! Some of a feeder's devices are unheard, cut off or empty for a while, and come back.

use std::ops::Range;

use nordlicht_wire::Class;

use crate::limits::{assert_held, overloaded};
use crate::model::{DEVICES, Feeder, Make, Mishap, Region, TICK_S, make};

/// So many devices, and the rest of a feeder.
fn split(class: Class, first: u32, watts: f64) -> Vec<Make> {
    [first, DEVICES - first]
        .into_iter()
        .filter(|count| *count > 0)
        .map(|count| make(class, count, watts, watts))
        .collect()
}

/// It befalls the first make of each feeder.
fn with(mut region: Region, mishap: Mishap, times: impl IntoIterator<Item = Range<f64>>) -> Region {
    let mishaps = Vec::from_iter(times.into_iter().map(|seconds| (0, mishap, seconds)));
    region.feeders.iter_mut().for_each(|feeder| feeder.mishaps = mishaps.clone());
    region
}

fn every(period_s: f64, for_s: f64, from_s: f64) -> impl Iterator<Item = Range<f64>> {
    (0..20).map(move |turn| from_s + period_s * f64::from(turn)).map(move |start| start..start + for_s)
}

/// An eighth of the reserve.
fn dispatching(first: u32) -> Region {
    let feeders = vec![Feeder::of(&split(Class::Battery, first, 3000.0)); 4];
    Region { limit_w: 4e7, dispatch_w: 1.5e6, ..Region::of(feeders) }
}

#[test]
fn outages_that_are_shorter_than_the_hold_change_nothing() {
    for class in [Class::Battery, Class::Charger] {
        for for_s in [0.6, 1.0, 1.5] {
            let region = overloaded(&split(class, 500, 12e3), 1.75);
            assert_held(&with(region, Mishap::Offline, every(2.0, for_s, 20.0)), 20.0..70.0, 0.95, 0.98);
        }
    }
}

#[test]
fn a_large_device_counts_while_its_readings_are_late_or_lost() {
    for for_s in [0.6, 1.5, 2.5] {
        let mut region = overloaded(&split(Class::Battery, 1, 20e3), 1.25);
        region.feeders[0].first_draws = Some(0.7);
        assert_held(&with(region, Mishap::Unheard, every(for_s + 0.3, for_s, 0.0)), 4.0..30.0, 0.95, 0.99);
    }
}

#[test]
fn devices_that_get_no_commands_are_not_taken_to_give_relief() {
    for (deaf, least) in [(500, 0.6), (800, -0.2), (975, 0.4)] {
        let region =
            with(overloaded(&split(Class::Battery, deaf, 24e3), 1.25), Mishap::Deaf, Some(10.0..20.0));
        assert_held(&region, 14.0..20.0, 0.95, if deaf < 900 { 0.98 } else { 1.25 });
        assert!(region.run(25.0).span(20.0..25.0, |it| it.loads[0]).0 > least, "{deaf}");
        assert_held(&region, 26.0..40.0, 0.8, 0.98);
    }
}

#[test]
fn devices_that_never_obey_and_have_no_headroom_take_nothing_from_the_others() {
    for count in [250, 50] {
        let meters = Make { obeys: false, ..make(Class::HeatPump, DEVICES - count, 0.0, 0.0) };
        let region = overloaded(&[make(Class::Battery, count, 1e5, 1e5), meters], 1.25);
        assert_held(&region, 3.0..30.0, 0.9, 0.98);
    }
}

#[test]
fn a_few_that_can_hold_the_feeder_do() {
    let region = with(overloaded(&split(Class::Battery, 930, 24e3), 1.25), Mishap::Deaf, Some(10.0..30.0));
    assert_held(&region, 15.0..30.0, 0.9, 1.0);
    assert_held(&region, 31.0..50.0, 0.0, 1.0);
    assert_held(&region, 40.0..50.0, 0.8, 1.0);
}

#[test]
fn they_count_by_their_headroom_and_not_by_their_number() {
    let [large, many] =
        [(1, 2e7), (999, 4e3)].map(|(count, watts)| make(Class::Battery, count, watts, watts));
    let region = with(overloaded(&[large, many], 1.5), Mishap::Deaf, Some(10.0..30.0));
    assert_held(&region, 13.5..30.0, 0.8, 1.0);
    assert_held(&region, 20.0..30.0, 0.93, 1.0);
    assert_held(&region, 32.0..50.0, 0.8, 1.0);
    let region = overloaded(&[Make { up_w: 0.0, down_w: 0.0, ..many }, large], 1.5);
    assert_held(&with(region, Mishap::Deaf, Some(10.0..30.0)), 5.0..50.0, 0.9, 1.0);
}

#[test]
fn lost_readings_beside_a_large_device_do_not_make_a_small_overload_an_old_one() {
    let makes = [1, 20, 979].map(|count| make(Class::Battery, count, 12e3, 12e3));
    let mut region = overloaded(&makes, 1.0);
    let feeder = &mut region.feeders[0];
    feeder.demand_w.extend((1..14).map(|step| (2.0 + 2.0 * f64::from(step), 4e6 + 4e5 * f64::from(step))));
    feeder.first_draws = Some(0.3);
    feeder.mishaps = (0..20)
        .map(f64::from)
        .map(|turn| (1, Mishap::Unheard, 2.0 * turn + 0.3..2.0 * turn + 2.15))
        .collect();
    assert_held(&region, 3.0..30.0, 0.85, 1.1);
}

#[test]
fn a_dip_of_the_demand_is_no_headroom_once_it_is_over() {
    for dip_s in [0.5, 2.0, 4.0] {
        let mut region = overloaded(&split(Class::Battery, DEVICES, 16e3), 2.0);
        region.feeders[0].demand_w.extend([(10.0, 8e5), (10.0 + dip_s, 8e6)]);
        assert_held(&region, 11.0 + dip_s..30.0, 0.0, 1.02);
        assert_held(&region, 20.0..30.0, 0.85, 1.0);
    }
}

#[test]
fn headroom_that_returns_under_a_high_order_overshoots_once() {
    for (empty, watts) in [(1000, 24e3), (900, 24e3), (1000, 6e3), (900, 6e3)] {
        for (from_s, sign) in [(0.0, 1.0), (10.0, 1.0), (10.0, -1.0)] {
            let region = overloaded(&split(Class::Battery, empty, watts), 1.25 * sign);
            let region = with(region, Mishap::Empty, Some(from_s..20.0));
            assert_held(&region, 20.6..40.0, 0.0, 1.0);
            assert_held(&region, 22.0..40.0, 0.88, 1.0);
        }
    }
}

#[test]
fn headroom_whose_return_is_reported_is_no_demand() {
    for (empty, watts) in [(1000, 3e3), (500, 3e3), (500, 24e3)] {
        let region = overloaded(&split(Class::Battery, empty, watts), 1.25);
        assert_held(&with(region, Mishap::Empty, [10.0..12.0, 25.0..27.0]), 30.0..45.0, 0.94, 1.0);
    }
}

#[test]
fn a_late_report_of_it_takes_no_relief_away() {
    let mut region = with(overloaded(&split(Class::Battery, 500, 3e3), 1.25), Mishap::Empty, Some(0.0..10.0));
    region.feeders[0].headroom_late_s = 5.0;
    // The report may come while loads don't.
    for seed in 0..30 {
        assert_held(&Region { seed, loss: 0.6, ..region.clone() }, 10.0..30.0, 0.0, 1.0);
    }
}

#[test]
fn a_dispatch_that_nobody_can_give_does_not_wind_up() {
    let trace = with(dispatching(DEVICES), Mishap::Empty, Some(10.0..20.0)).run(60.0);
    assert!(trace.miss(20.5..60.0, 1.5e6) < 0.02);
}

#[test]
fn a_dispatch_is_met_again_soon_after_half_of_the_devices_are_back() {
    for mishap in [Mishap::Empty, Mishap::Deaf, Mishap::Off] {
        let region = with(dispatching(500), mishap, Some(10.0..40.0));
        assert!(region.run(80.0).miss(41.5..80.0, 1.5e6) < 0.02, "{mishap:?}");
        // Those that are off may obey for as long as their tickets last.
        let ticket_s = if mishap == Mishap::Off { 9.0 } else { 60.0 };
        assert!(Region { ticket_s, ..region }.run(40.0).miss(22.0..40.0, 1.5e6) < 0.02, "{mishap:?}");
    }
}

/// The first make of each feeder has meters that are too slow to vote.
fn abstaining(mut region: Region) -> Region {
    region.feeders.iter_mut().for_each(|feeder| feeder.makes[0].votes = false);
    region
}

#[test]
fn devices_that_never_vote_are_not_taken_for_stopped_while_their_readings_are_lost() {
    let trace = with(abstaining(dispatching(500)), Mishap::Unheard, Some(10.0..40.0)).run(50.0);
    let miss = trace.miss(5.0..50.0, 1.5e6);
    assert!(miss < 0.02, "{miss}");
    let region = abstaining(overloaded(&split(Class::Battery, 500, 12e3), 1.75));
    assert_held(&with(region, Mishap::Unheard, Some(10.0..40.0)), 5.0..50.0, 0.95, 0.98);
}

#[test]
fn nor_do_they_make_others_look_stopped_or_count_once_they_are_off() {
    for (make, mishap) in [(1, Mishap::Unheard), (1, Mishap::Off), (0, Mishap::Off)] {
        let mut region = abstaining(dispatching(500));
        region.feeders.iter_mut().for_each(|feeder| feeder.mishaps = vec![(make, mishap, 10.0..40.0)]);
        let left_w = if mishap == Mishap::Off { 6e6 } else { 12e6 };
        let miss = region.run(40.0).reserve_miss(13.5..40.0, left_w);
        // Only a feeder without silent devices can make up for them at once.
        region.feeders[0].mishaps.retain(|_| mishap != Mishap::Off);
        let miss = miss.max(region.run(40.0).miss(13.5..40.0, 1.5e6));
        assert!(miss < 0.02, "{miss} if make {make} is {mishap:?}");
    }
}

#[test]
fn stale_baselines_do_not_move_a_dispatch() {
    let (mut clouds, mut creeping) = (dispatching(DEVICES), dispatching(DEVICES));
    for feeder in &mut clouds.feeders {
        feeder.demand_w.extend((1..30).map(|turn| (20.0 + 3.3 * f64::from(turn), 1e6 * f64::from(turn % 2))));
    }
    for feeder in &mut creeping.feeders {
        (feeder.baseline_s, feeder.demand_w) = (20.0, vec![(0.0, 0.0), (41.0, 5e4)]);
    }
    for region in [clouds, creeping] {
        assert!(region.run(100.0).miss(5.0..100.0, 1.5e6) < 0.02);
    }
}

#[test]
fn nor_do_they_once_reported_if_they_move_as_it_starts_or_ramps() {
    for (clouds_w, ramp_s, says, from_s) in [
        (1e6, 0, 1.0, 7.0),
        (1e5, 0, 1.0, 7.0),
        (1e6, 30, 1.0, 33.0),
        (1e5, 30, 1.0, 33.0),
        (1e5, 0, 1.25, 25.0),
    ] {
        let mut region = Region { ramp_s, ..dispatching(DEVICES) };
        for feeder in &mut region.feeders {
            feeder.makes[0].says = Some(says);
            feeder
                .demand_w
                .extend((0..25).map(|turn| (0.7 + 3.3 * f64::from(turn), clouds_w * f64::from(turn % 2))));
        }
        let miss = region.run(70.0).miss(from_s..70.0, 1.5e6);
        assert!(miss < 0.03, "{miss} for {clouds_w} W and a ramp of {ramp_s} s");
    }
}

#[test]
fn nor_do_they_while_the_frequency_nearly_cancels_it() {
    for (response, stale_w) in [(-115, 1e4), (-115, -1e4), (-135, 1e4), (-135, -1e4)] {
        let mut region = Region { response: vec![(1.0, response), (45.0, 0)], ..dispatching(DEVICES) };
        region
            .feeders
            .iter_mut()
            .for_each(|it| (it.baseline_s, it.demand_w) = (999.0, vec![(0.0, 0.0), (1.0, stale_w)]));
        let trace = region.run(80.0);
        let (low, high) = trace.span(4.0..45.0, |it| (it.given_w - 12e3 * f64::from(response)) / 1.5e6);
        assert!(low > 0.95 && high < 1.05 && trace.miss(46.0..80.0, 1.5e6) < 0.05, "{low} to {high}");
    }
}

#[test]
fn devices_that_return_give_only_their_share_of_the_relief() {
    let counts = |mishap| [500, 870, 930].map(|count| (mishap, count));
    for (mishap, count) in [Mishap::Deaf, Mishap::Offline].into_iter().flat_map(counts) {
        // The relief that the last 70 need would pass the other limit if the silent ones obeyed. So the feeder is still
        // overloaded when those return, and stays so until they are counted.
        let most_s = if (mishap, count) == (Mishap::Offline, 930) { 0.8 } else { 0.5 };
        for (late_s, sign) in [(0.0, 1.0), (0.0, -1.0), (0.5, 1.0), (1.5, 1.0)] {
            let region = Region {
                late_s: [late_s; 2],
                ..overloaded(&split(Class::Battery, count, 24e3), 1.25 * sign)
            };
            let trace = with(region, mishap, [10.0..20.0, 23.0..33.0]).run(45.0);
            let least = trace.span(10.0..45.0, |it| sign * it.loads[0]).0;
            let over_s =
                trace.within(33.0..45.0).filter(|it| sign * it.loads[0] > 1.0).count() as f64 * TICK_S;
            assert!(
                least > if late_s == 0.0 { 0.95 } else { 0.8 } && over_s < most_s,
                "{count} {mishap:?}, with loads {late_s} s late: down to {least:.2}, and over for {over_s:.2} s"
            );
        }
    }
}

/// A hello tells of a change of headroom only every 3.2 s, and a report at once.
fn greeting_late(mut region: Region) -> Region {
    region.feeders.iter_mut().for_each(|feeder| feeder.news_every_s = 3.2);
    region
}

#[test]
fn headroom_that_is_reported_before_it_has_a_ticket_is_not_taken_for_weakness() {
    for until_s in [9.7, 10.5, 12.0] {
        let shaded = |region| greeting_late(with(region, Mishap::Shaded, Some(0.0..until_s)));
        let miss = shaded(dispatching(600)).run(25.0).miss(4.0..25.0, 1.5e6);
        assert!(miss < 0.05, "{miss:.2} if the shade ends at {until_s} s");
        let mut relieved = shaded(overloaded(&split(Class::Battery, DEVICES, 5e3), 1.2));
        relieved.feeders[0].demand_w.push((until_s - 0.5, 7.2e6));
        assert_held(&relieved, 4.0..25.0, 0.85, 1.8);
    }
}

#[test]
fn headroom_that_returns_before_a_hello_has_told_of_its_end_passes_no_limit_and_adds_to_no_dispatch() {
    let emptied = |region| greeting_late(with(region, Mishap::Empty, Some(9.7..12.7)));
    let relieved = emptied(overloaded(&split(Class::Battery, 900, 24e3), 1.5));
    assert!(relieved.run(25.0).span(0.0..25.0, |it| it.loads[0]).0 > -1.0);
    assert!(emptied(dispatching(800)).run(25.0).span(0.0..25.0, |it| it.given_w).1 < 1.05 * 1.5e6);
}

#[test]
fn parks_that_outgrow_their_rating_keep_their_part_of_a_dispatch_until_their_tickets_end() {
    let trace = with(dispatching(600), Mishap::Oversized, Some(10.0..99.0)).run(80.0);
    assert!(trace.span(0.0..80.0, |it| it.given_w).1 < 1.05 * 1.5e6);
    assert!(trace.miss(4.0..55.0, 1.5e6).max(trace.miss(65.0..80.0, 1.5e6)) < 0.05);
}

#[test]
fn relief_stops_at_the_other_limit_beside_a_park_that_is_beyond_the_rating() {
    let mut region =
        with(overloaded(&split(Class::Battery, 1, 12e3), 0.0), Mishap::Oversized, Some(0.0..99.0));
    let feeder = &mut region.feeders[0];
    (feeder.first_draws, feeder.own_w, feeder.demand_w) =
        (Some(0.0), vec![(0, 0.0, -12e6)], vec![(0.0, 8.8e6)]);
    assert_held(&region, 0.0..20.0, 0.0, 1.0);
}
