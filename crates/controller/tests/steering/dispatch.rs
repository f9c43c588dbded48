use std::ops::Range;

use nordlicht_wire::Class;

use crate::model::{BATTERIES, Feeder, Make, Moment, Region, USUAL, alike, make};

fn region(makes: &[Make]) -> Region {
    Region::of(vec![Feeder::of(makes); 4])
}

fn dispatching(region: &Region, share: f64) -> Region {
    Region { dispatch_w: share * region.headroom_w(share), ..region.clone() }
}

/// A fifth of the reserve is given in both directions, within `error`, at these times.
#[track_caller]
fn assert_holds(region: &Region, seconds: Range<f64>, error: f64) {
    for region in [0.2, -0.2].map(|share| dispatching(region, share)) {
        let miss = region.run(seconds.end).miss(seconds.clone(), region.dispatch_w);
        assert!(miss <= error, "it is missed by {miss:.3} in {region:?}");
    }
}

#[test]
fn it_is_met_in_five_seconds_though_devices_give_more_or_less_than_they_say() {
    for gain in [0.7, 1.0, 1.4] {
        for late_s in [0.0, 0.4] {
            let makes = USUAL.map(|make| Make { says: Some(1.0 / gain), ..make });
            assert_holds(&Region { late_s: [late_s; 2], ..region(&makes) }, 7.0..32.0, 0.05);
        }
    }
    assert_holds(&region(&USUAL), 7.0..32.0, 0.02);
}

#[test]
fn it_is_met_whatever_lags_the_classes_have() {
    for (lag_s, settled_s) in [(0.01, 5.5), (0.05, 5.5), (0.3, 6.0), (1.0, 11.0), (3.0, 20.0)] {
        let region = region(&alike(lag_s));
        assert_holds(&region, settled_s..70.0, 0.05);
        let (holder, restarts) = (vec![(8.0, 1)], vec![(7.0, 1)]);
        assert_holds(&Region { holder, restarts, ..region.clone() }, settled_s..70.0, 0.05);
        assert_holds(&Region { ramp_s: 30, ..region }, 32.0 + 3.0 * lag_s..70.0, 0.05);
    }
}

#[test]
fn it_is_met_by_devices_that_act_after_a_dead_time() {
    for dead_s in [[0.5; 2], [0.7, 1.5], [1.0; 2], [2.0; 2]] {
        for says in [Some(1.0), Some(1.3), None] {
            let makes = dead_s.map(|dead_s| Make { dead_s, says, count: 500, ..BATTERIES });
            let region = Region { limit_w: 2e7, ..region(&makes) };
            assert_holds(&region, 15.0..60.0, 0.05);
            let most = dispatching(&region, 0.2).run(15.0).span(0.0..15.0, |it| it.given_w / 2.4e6).1;
            assert!(most < 1.3, "{most} with {makes:?}");
        }
    }
}

#[test]
fn a_takeover_while_it_converges_makes_no_step() {
    let makes = USUAL.map(|make| Make { says: Some(1.4), ..make });
    let alone = dispatching(&region(&makes), 0.2);
    for second in [2.3, 2.6, 3.2, 3.6, 4.0, 5.0, 12.0] {
        // The successor has just started, and may hear no aggregator.
        for cut in [0.0..0.0, 0.0..99.0] {
            let (holder, restarts) = (vec![(second, 1)], vec![(second - 0.5, 1)]);
            let trace = Region { holder, restarts, cut: [0.0..0.0, cut.clone()], ..alone.clone() }.run(20.0);
            let share = |moment: &Moment| moment.given_w / alone.dispatch_w;
            let (highest, fall) = (trace.span(second..20.0, share).1, trace.fall(second..20.0, share));
            assert!(
                fall < 0.03 && highest < 1.04,
                "at {second} s: up to {highest:.3}, and back by {fall:.3}"
            );
            assert!(!cut.is_empty() || trace.miss(8.6..20.0, alone.dispatch_w) < 0.05, "at {second} s");
        }
    }
}

#[test]
fn it_holds_without_any_aggregator_and_through_a_takeover_meanwhile() {
    let region = Region { cut: [8.0..99.0, 8.0..99.0], holder: vec![(25.0, 1)], ..region(&USUAL) };
    assert_holds(&Region { restarts: vec![(20.0, 1)], ..region }, 7.0..40.0, 0.03);
}

#[test]
fn devices_that_go_unheard_and_obey_are_not_made_up_for() {
    for (feeders, share, from) in [(2, 1.0, 8.0), (4, 0.4, 8.0), (4, 0.95, 8.0), (3, 1.0, 0.0), (4, 0.5, 0.0)]
    {
        let mut region = region(&USUAL);
        region.feeders[..feeders].iter_mut().for_each(|feeder| feeder.unheard = (from..999.0, share));
        assert_holds(&region, 7.0..130.0, 0.04);
    }
}

#[test]
fn an_unheard_feeder_counts_as_what_it_was_and_not_as_the_others() {
    let mut region = region(&USUAL);
    region.feeders[0] = Feeder { unheard: (8.0..999.0, 1.0), ..Feeder::of(&[BATTERIES]) };
    assert_holds(&region, 7.0..130.0, 0.03);
}

#[test]
fn devices_that_report_no_headroom_count_as_what_they_give() {
    for watts in [500.0, 3000.0, 10_000.0] {
        let silent = Make { says: None, ..make(Class::Battery, 500, watts, watts) };
        let region = Region { limit_w: 2e7, ..region(&[Make { count: 500, ..BATTERIES }, silent]) };
        assert_holds(
            &Region { holder: vec![(12.0, 1)], restarts: vec![(9.0, 1)], ..region },
            6.0..20.0,
            0.05,
        );
    }
}

#[test]
fn they_are_measured_in_a_ramp_too_and_however_strong_they_are() {
    for (watts, obeys) in [(500.0, true), (11_000.0, true), (30_000.0, true), (3000.0, false)] {
        let silent = Make { says: None, obeys, ..make(Class::Battery, 500, watts, watts) };
        let region = Region { limit_w: 4e7, ..region(&[Make { count: 500, ..BATTERIES }, silent]) };
        assert_holds(&region, 7.0..60.0, 0.05);
        assert_holds(&Region { ramp_s: 30, ..region }, 33.0..90.0, 0.05);
    }
}

#[test]
fn a_later_change_of_their_demand_does_not_pass_for_their_response() {
    let mut region = region(&[Make { says: None, ..BATTERIES }]);
    region.feeders.iter_mut().for_each(|feeder| feeder.demand_w.push((15.0, 400e3)));
    assert_holds(&region, 10.0..60.0, 0.05);
}

#[test]
fn the_rest_make_up_for_devices_that_are_off_or_get_no_commands() {
    let mut region = region(&[BATTERIES]);
    let mut deaf = region.clone();
    region.feeders[1..].iter_mut().for_each(|feeder| feeder.off = 8.0..99.0);
    deaf.feeders[1..].iter_mut().for_each(|feeder| feeder.deaf = 8.0..99.0);
    assert_holds(&region, 20.0..30.0, 0.02);
    assert_holds(&deaf, 14.0..30.0, 0.02);
}

#[test]
fn the_first_orders_after_a_stop_or_a_reversion_are_right() {
    let mut deaf = Region { response: vec![(5.0, 1000)], ..dispatching(&region(&[BATTERIES]), -0.2) };
    let stopped = Region { stop: 8.0..14.0, ..deaf.clone() };
    deaf.feeders.iter_mut().for_each(|feeder| feeder.deaf = 8.0..14.0);
    let mut silent = Region { limit_w: 2e7, ..deaf.clone() };
    silent.feeders.iter_mut().for_each(|feeder| feeder.makes[0].says = None);
    for region in [stopped, deaf, silent] {
        let (low, high) = region.run(20.0).span(14.25..20.0, |moment| moment.orders[0].into());
        assert!(low >= 790.0 && high <= 810.0, "{low} to {high}");
    }
}

#[test]
fn it_adds_to_the_droop_in_either_direction_and_is_all_that_overruling_devices_give() {
    let mut region = region(&[make(Class::Battery, 1000, 1000.0, 3000.0)]);
    for (response, share) in [(500, 0.2), (-500, 0.2), (500, -0.2), (-500, -0.2), (1000, -0.4), (-1000, 0.9)]
    {
        region.response = vec![(10.0, response)];
        let mut region = dispatching(&region, share);
        let droop_w = f64::from(response) / 1000.0 * region.headroom_w(response.into());
        let (low, high) = region.run(20.0).span(10.6..20.0, |it| (it.given_w - droop_w) / region.dispatch_w);
        assert!(low > 0.95 && high < 1.05, "{response} and {share}: {low} to {high}");
        region.feeders.iter_mut().for_each(|feeder| feeder.overrules = 10.0..20.0);
        assert!(region.run(20.0).miss(7.0..20.0, region.dispatch_w) < 0.05, "{response} and {share}");
    }
}

#[test]
fn devices_that_overrule_keep_a_dispatch_that_the_droop_has_saturated() {
    let mut region = Region { response: vec![(6.0, 1000)], ..dispatching(&region(&[BATTERIES]), 0.9) };
    region.feeders.iter_mut().for_each(|feeder| feeder.overrules = 8.0..12.0);
    assert!(region.run(12.0).miss(8.5..12.0, region.dispatch_w) < 0.02);
}

#[test]
fn limits_that_hold_it_back_do_not_keep_the_frequency_from_being_answered() {
    for share in [0.44, 0.6, 1.0] {
        let region = Region {
            limit_w: 1.2e6,
            response: vec![(18.0, -300)],
            ..dispatching(&region(&[BATTERIES]), share)
        };
        let trace = region.run(24.0);
        let (most_w, droop_w) = (4.0 * 0.97 * region.limit_w, 0.3 * region.headroom_w(-1.0));
        assert!(trace.miss(6.0..18.0, most_w) < 0.02);
        let (low, high) = trace.span(18.5..24.0, |moment| (most_w - moment.given_w) / droop_w);
        assert!(low > 0.77 && high < 1.0, "{share}: {low} to {high}");
    }
}

#[test]
fn other_feeders_give_the_part_of_one_that_is_at_its_limit() {
    let mut region = dispatching(&region(&[BATTERIES]), -0.3);
    region.feeders[0].demand_w = vec![(0.0, 3.8e6)];
    let trace = region.run(20.0);
    assert!(trace.miss(5.0..20.0, region.dispatch_w) < 0.02);
    assert!(trace.span(0.0..20.0, |moment| moment.loads[0]).1 < 1.0);
}

#[test]
fn a_dispatch_between_two_steps_of_the_offset_is_met_in_the_mean() {
    let region = dispatching(&region(&[BATTERIES]), 0.0025);
    let trace = region.run(30.0);
    let given = trace.within(10.0..30.0).map(|moment| moment.given_w / region.dispatch_w);
    let mean = given.clone().sum::<f64>() / given.count() as f64;
    assert!((mean - 1.0).abs() < 0.05, "{mean}");
}

#[test]
fn it_ramps_at_both_ends() {
    let region = Region { ramp_s: 8, dispatch_ends_s: 32.0, ..dispatching(&region(&USUAL), 0.2) };
    let trace = region.run(42.0);
    for (second, expected) in [(2.0, 0.0), (6.0, 0.5), (13.0, 1.0), (31.0, 1.0), (36.0, 0.5), (40.0, 0.0)] {
        let share = trace.within(second..42.0).next().unwrap().given_w / region.dispatch_w;
        assert!((share - expected).abs() < 0.1, "{share} at {second} s");
    }
}

#[test]
fn a_standby_keeps_the_orders_that_it_knows_when_the_holder_first_shares_its_own() {
    let region = Region { response: vec![(3.0, -100)], ..dispatching(&region(&alike(0.05)), 0.04) };
    for second in [2.9, 3.1, 3.3, 3.5] {
        let trace = Region { holder: vec![(second, 1)], ..region.clone() }.run(10.0);
        let (low, high) = trace.span(4.0..10.0, |it| (it.given_w + 1.2e6) / region.dispatch_w);
        assert!(low > 0.9 && high < 1.1, "at {second} s: {low} to {high}");
    }
}

#[test]
fn meters_with_a_reversed_sign_do_not_raise_it() {
    for count in [20, 50, 100, 150, 200, 500, 900] {
        let makes = [Make { count, sign: -1.0, ..BATTERIES }, Make { count: 1000 - count, ..BATTERIES }];
        assert_holds(&region(&makes), 3.0..40.0, 0.02);
    }
}

#[test]
fn the_gain_of_one_direction_is_not_taken_for_the_other() {
    for new_w in [-2e6, -1e5] {
        let region = dispatching(&region(&[Make { says_up: 1.45, ..BATTERIES }]), 0.2);
        let trace = Region { limit_w: 4e7, new_dispatch_w: Some((15.0, new_w)), ..region.clone() }.run(30.0);
        assert!(trace.miss(10.0..15.0, region.dispatch_w) < 0.05);
        let most = trace.span(15.0..30.0, |it| it.given_w / new_w).1;
        assert!(most < 1.1, "{new_w} W get {most:.2} times that");
    }
}

#[test]
fn weak_devices_are_made_up_for_once_the_frequency_no_longer_cancels_it() {
    let region = dispatching(&region(&[Make { says: Some(1.25), ..BATTERIES }]), 0.2);
    let trace = Region { response: vec![(0.0, -160), (50.0, 0)], ..region.clone() }.run(80.0);
    assert!(trace.miss(57.0..80.0, region.dispatch_w) < 0.03);
}

#[test]
fn it_adds_to_the_relief_of_weak_or_strong_devices_and_the_aggregators_are_told_the_true_relief() {
    for gain in [0.7, 0.8, 1.25] {
        for dispatch_w in [-1.2e6, -6e5, -4e5, 4e5, 1.8e6] {
            let feeders = vec![Feeder::of(&[Make { says: Some(1.0 / gain), ..BATTERIES }]); 2];
            let mut region = Region { dispatch_w, ..Region::of(feeders) };
            region.feeders[0].demand_w = vec![(0.0, 4.48e6)];
            let relief_w = Region { dispatch_w: 0.0, ..region.clone() }.run(30.0).0.last().unwrap().given_w;
            let trace = region.run(40.0);
            let added = trace.span(22.0..40.0, |it| (it.given_w - relief_w) / dispatch_w);
            let shown = trace.span(22.0..40.0, |it| (it.given_w - it.relief_w) / dispatch_w);
            assert!(
                [added.0, added.1, shown.0, shown.1].iter().all(|it| (it - 1.0).abs() < 0.05),
                "{dispatch_w} W at a gain of {gain} add {added:.2?} of that, and seem to add {shown:.2?}"
            );
        }
    }
}

#[test]
fn weak_devices_are_made_up_for_beside_a_feeder_that_nobody_hears() {
    let mut region = region(&[Make { says: Some(1.3), ..BATTERIES }]);
    region.feeders[0] = Feeder { unheard: (0.0..99.0, 1.0), ..Feeder::of(&[BATTERIES]) };
    assert_holds(&region, 22.0..60.0, 0.05);
}

#[test]
fn a_load_that_stays_the_newest_teaches_no_gain_for_a_later_order() {
    for (before_w, after_w) in [(1e6, 1.45e6), (1.45e6, 1e6)] {
        for from_s in [9.8, 9.9, 10.0, 10.1, 10.2] {
            let region = Region {
                dispatch_w: before_w,
                new_dispatch_w: Some((10.0, after_w)),
                cut: [from_s..99.0, from_s..99.0],
                ..Region::of(vec![Feeder::of(&[BATTERIES])])
            };
            let miss = region.run(25.0).miss(11.0..25.0, after_w);
            assert!(miss < 0.02, "{miss:.2} if the loads stop at {from_s} s");
        }
    }
}
