use nordlicht_wire::Class;

use crate::model::{
    ALWAYS, BATTERIES, DEVICES, Feeder, Make, Mishap, Moment, Region, TICK_S, Trace, USUAL, alike, make,
};

const LIMIT_W: f64 = 4e6;

/// A quarter of the devices are batteries. The others give nothing.
fn batteries(watts: f64, says: Option<f64>) -> [Make; 2] {
    [make(Class::Battery, 250, watts, watts), make(Class::HeatPump, 750, 0.0, 0.0)]
        .map(|it| Make { says, ..it })
}

/// One feeder, whose demand goes from 30% of its limit to this share at 2 s.
pub fn overloaded(makes: &[Make], share: f64) -> Region {
    let demand_w = vec![(0.0, 0.3 * LIMIT_W.copysign(share)), (2.0, share * LIMIT_W)];
    Region::of(vec![Feeder { demand_w, ..Feeder::of(makes) }])
}

#[track_caller]
pub fn assert_held(region: &Region, seconds: std::ops::Range<f64>, least: f64, most: f64) -> Trace {
    let trace = region.run(seconds.end);
    let (low, high) = trace.span(seconds, |moment| moment.loads[0].abs());
    assert!(low >= least && high <= most, "{low:.3} to {high:.3} in {region:?}");
    trace
}

#[test]
fn a_feeder_settles_under_its_limit_in_both_directions_whatever_its_batteries_give() {
    for (watts, says) in
        [2500.0, 3000.0, 5000.0, 8000.0].into_iter().flat_map(|it| [(it, None), (it, Some(1.0))])
    {
        for (sign, response) in [(1.0, 0), (-1.0, 0), (1.0, -1000), (-1.0, 1000)] {
            let region =
                Region { response: vec![(0.0, response)], ..overloaded(&batteries(watts, says), 1.1 * sign) };
            let over_s = assert_held(&region, 7.0..20.0, 0.93, 0.98).over_limit_s();
            assert_held(&region, 15.0..20.0, 0.96, 0.98);
            assert!(over_s <= 1.4, "{over_s} s in {region:?}");
        }
    }
}

#[test]
fn a_steady_demand_gets_a_steady_order_under_any_limit() {
    let mut unsteady = Vec::new();
    for limit_w in [4e3, 2e4, 1e5, 2e5, 4e5, 6e5, 8e5, 1.2e6, 2e6, 4e6] {
        for watts in [0.0, 1000.0, 3000.0, 5000.0, 8000.0, 20_000.0, 100_000.0] {
            for (excess_w, response) in
                [5e4, 2e5, 5e5, 3e6].into_iter().flat_map(|w| [(w, 0), (w, -700), (w, 700)])
            {
                for (sign, says) in [(1.0, None), (-1.0, None), (1.0, Some(1.0)), (-1.0, Some(1.0))] {
                    let demand_w = vec![(0.0, sign * (limit_w + excess_w))];
                    let feeder = Feeder { demand_w, ..Feeder::of(&batteries(watts, says)) };
                    let trace =
                        Region { limit_w, response: vec![(0.0, response)], ..Region::of(vec![feeder]) }
                            .run(20.0);
                    // An order may creep one way for long, but what it takes back must be little.
                    let most = |sign: i16| trace.fall(10.0..20.0, |it| f64::from(sign * it.orders[0]));
                    if most(1).min(most(-1)) > 30.0 {
                        unsteady.push((limit_w, watts, says, sign * excess_w, response, most(1), most(-1)));
                    }
                }
            }
        }
    }
    assert!(unsteady.is_empty(), "{} cases: {unsteady:?}", unsteady.len());
}

#[test]
fn devices_of_any_class_and_speed_settle_whether_or_not_they_report() {
    for class in Class::ALL {
        for lag_s in [0.01, 0.1, 0.5, 2.0, 5.0, 20.0] {
            for says in [Some(1.0), None] {
                let makes = [Make { lag_s, says, ..make(class, DEVICES, 5000.0, 5000.0) }];
                let settled_s = 20.0 + 10.0 * lag_s + 2.0 * lag_s * lag_s;
                let trace = assert_held(&overloaded(&makes, 1.43), settled_s..settled_s + 60.0, 0.85, 1.0);
                let fall = trace.fall(settled_s..settled_s + 60.0, |moment| moment.loads[0]);
                assert!(fall < 0.03, "it falls by {fall:.3} with {makes:?}");
                assert!(trace.over_limit_s() < 2.0, "{} s with {makes:?}", trace.over_limit_s());
            }
        }
    }
    assert_held(&overloaded(&[make(Class::Charger, DEVICES, 5700.0, 0.0)], 1.43), 10.0..50.0, 0.95, 0.99);
}

#[test]
fn a_feeder_of_quick_heat_pumps_and_chargers_gives_the_frequency_what_its_limit_allows() {
    for (limit_w, first) in [(2.5e6, 777), (2.5e6, 0), (1.4e6, 777), (1.4e6, 0)] {
        let feeder = Feeder { demand_w: vec![(0.0, 2e6)], ..Feeder::of(&alike(0.05)) };
        let response = vec![(5.0, first), (9.0, -500), (15.0, 777), (17.0, -500)];
        let region = Region { limit_w, response, ..Region::of(vec![feeder]) };
        assert_held(&region, 11.0..15.0, 0.9, 1.0);
        assert_held(&region, 17.5..40.0, 0.9, 1.0);
    }
}

#[test]
fn devices_that_act_after_a_dead_time_overshoot_once_and_settle() {
    for (dead_s, states_wait) in
        [[0.5; 2], [0.7, 1.5], [1.0; 2], [2.0; 2]].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        for (watts, says) in [(12_000.0, Some(1.0)), (3000.0, Some(1.0)), (12_000.0, None)] {
            let makes = dead_s.map(|dead_s| Make {
                dead_s,
                says,
                states_wait,
                ..make(Class::Battery, 500, watts, watts)
            });
            let pushed = Region { response: vec![(3.0, -1000)], ..overloaded(&makes, 0.6) };
            for region in [overloaded(&makes, 1.25), pushed] {
                let trace = assert_held(&region, 60.0..400.0, 0.9, 1.0);
                assert!(trace.span(12.0..400.0, |it| it.loads[0].abs()).1 <= 1.01, "{region:?}");
                // Those that are stronger than the guess overshoot by as much.
                assert!(says.is_none() || trace.span(0.0..12.0, |it| it.loads[0]).0 > 0.05, "{region:?}");
            }
        }
    }
}

#[test]
fn relief_without_baselines_does_not_reach_the_other_limit_behind_a_dead_time() {
    let silent =
        Make { dead_s: 1.5, says: None, states_wait: false, ..make(Class::Battery, DEVICES, 12e3, 12e3) };
    let least = overloaded(&[silent], 1.25).run(15.0).span(0.0..15.0, |it| it.loads[0]).0;
    assert!(least > -1.0, "relief takes a load of 1.25 limits to {least:.2}");
}

#[test]
fn and_pass_no_limit_when_the_frequency_takes_them_from_one_to_the_other() {
    for dead_s in [[0.5; 2], [0.7, 1.5], [1.0; 2], [1.7; 2], [2.0; 2]] {
        let makes = dead_s.map(|dead_s| Make { dead_s, ..make(Class::Battery, 500, 12e3, 12e3) });
        for share in [0.6, 1.25] {
            let region = Region { response: vec![(20.0, -1000), (40.0, 1000)], ..overloaded(&makes, share) };
            assert_held(&region, 20.0..70.0, 0.0, 1.01);
            assert_held(&region, 44.0..70.0, 0.9, 1.01);
        }
    }
}

#[test]
fn an_overload_during_a_stop_gets_no_more_relief_than_it_needs() {
    let region = Region { stop: 0.0..8.0, ..overloaded(&[make(Class::Battery, DEVICES, 12e3, 12e3)], 1.25) };
    assert_held(&region, 8.7..20.0, 0.9, 1.0);
}

#[test]
fn the_rest_give_the_relief_of_devices_that_go_offline() {
    for offline_s in [3.0, 8.0] {
        let make = make(Class::Battery, 600, 6000.0, 6000.0);
        let region = overloaded(&[make, Make { count: 400, offline_s, ..make }], 1.75);
        assert_held(&region, offline_s + 5.0..130.0, 0.9, 1.0);
    }
}

/// The first have sent only a hello.
#[test]
fn so_they_do_for_ones_that_have_only_just_started() {
    for offline_s in [0.02, 0.1, 0.25, 0.5, 1.0, 2.0] {
        let make = make(Class::Battery, 600, 6000.0, 6000.0);
        let mut region = overloaded(&[make, Make { count: 400, offline_s, ..make }], 1.75);
        region.feeders[0].demand_w.remove(0);
        assert_held(&region, offline_s + 5.0..130.0, 0.9, 1.0);
    }
}

#[test]
fn ones_that_only_relays_had_heard_count_once_when_they_are_back() {
    for (back, seconds) in
        [(Mishap::Unheard, 0.0..20.0), (Mishap::Unheard, ALWAYS), (Mishap::Ticketless, 20.0..99.0)]
    {
        let make = make(Class::Battery, 600, 6000.0, 6000.0);
        let mut region = Region { ticket_s: 9.0, ..overloaded(&[make, Make { count: 300, ..make }], 1.75) };
        region.feeders[0].mishaps =
            vec![(1, Mishap::Unheard, 0.0..20.0), (1, Mishap::Offline, 10.0..30.0), (1, back, seconds)];
        let over_s = assert_held(&region, 31.0..50.0, 0.9, 1.0)
            .within(15.0..50.0)
            .filter(|it| it.loads[0] > 1.0)
            .count() as f64
            * TICK_S;
        assert!(over_s < 0.5, "{over_s:.2} s if they are {back:?}");
    }
}

#[test]
fn and_do_not_ring_for_it_behind_a_dead_time() {
    for (dead_s, count) in
        [[0.0, 0.6], [0.0, 1.5], [0.7, 1.5]].into_iter().flat_map(|it| [(it, 200), (it, 100)])
    {
        let [one, other] = dead_s.map(|dead_s| Make { dead_s, ..make(Class::Battery, count, 25e3, 25e3) });
        let gone = [one, other].map(|it| Make { count: 500 - count, offline_s: 20.0, ..it });
        let region = overloaded(&[one, other, gone[0], gone[1]], 1.25);
        assert_held(&region, 22.0..120.0, 0.0, 1.3);
        assert_held(&region, 50.0..120.0, 0.75, 1.01);
    }
}

#[test]
fn devices_that_may_be_off_never_take_the_others_past_a_limit() {
    let running = make(Class::Battery, 200, 125e3, 125e3);
    let makes = [running, Make { count: 800, offline_s: -9.0, ..running }];
    for response in [0, 1000, -1000] {
        let region = Region { response: vec![(10.0, response)], ..overloaded(&makes, 6.25) };
        // The model has the others draw five times the limit.
        let (low, high) = region.run(40.0).span(6.0..40.0, |moment| moment.loads[0] - 5.0);
        assert!(low > -1.0 && high < 1.0, "{low} to {high} for {response}");
    }
}

#[test]
fn empty_batteries_get_the_full_order_promptly() {
    for says in [None, Some(1.0), Some(3000.0)] {
        let trace =
            Region { response: vec![(0.0, -1000)], ..overloaded(&batteries(1.0, says), 1.025) }.run(10.0);
        assert!(trace.over_limit_s() <= 1.5, "{}", trace.over_limit_s());
        assert!(trace.within(4.0..10.0).all(|moment| moment.orders[0] == 1000));
    }
}

#[test]
#[ignore = "known issue"]
fn known_false_headroom_delays_full_order() {
    let trace = overloaded(&batteries(1.0, Some(3000.0)), 1.025).run(20.0);
    let (over_s, unmarked_s) = (trace.over_limit_s(), trace.unmarked_s(LIMIT_W, 0.0..20.0, |it| it > 1.02));
    assert!(unmarked_s < 0.4, "it goes unmarked for {unmarked_s:.2} s");
    assert!(over_s < 3.7, "it has got worse: {over_s:.2} s");
    assert!(
        over_s <= 2.0,
        "known issue: empty batteries that claim 3 kW get the full order after {over_s:.2} s"
    );
}

#[test]
fn devices_that_were_offline_from_the_start_get_the_orders_of_ones_that_are_off() {
    let make = make(Class::Battery, 600, 6000.0, 6000.0);
    let [offline, off] = [Mishap::Offline, Mishap::Off].map(|mishap| {
        let mut region = overloaded(&[make, Make { count: 400, ..make }], 1.75);
        region.feeders[0].mishaps = vec![(1, mishap, ALWAYS)];
        region
    });
    let (offline, off) = (offline.run(130.0), assert_held(&off, 5.0..130.0, 0.9, 1.0));
    assert!(offline.0.iter().zip(&off.0).all(|(one, other)| one.orders == other.orders));
}

#[test]
fn the_others_make_up_for_empty_batteries_that_do_not_say_so() {
    for empty in [250, 500, 750] {
        let liars = Make { says: Some(6000.0), ..make(Class::Battery, empty, 1.0, 1.0) };
        let region = overloaded(&[liars, make(Class::Battery, DEVICES - empty, 6000.0, 6000.0)], 1.1);
        assert_held(&region, 7.0..20.0, 0.95, 1.0);
    }
}

#[test]
fn a_dip_of_the_load_does_not_take_the_full_order_back() {
    let mut region = overloaded(&batteries(3000.0, Some(1.0)), 1.2);
    region.feeders[0].waves = 0.035;
    assert!(region.run(20.0).within(3.5..20.0).all(|moment| moment.orders[0] == 1000));
}

#[test]
fn the_order_follows_a_moving_load_and_lets_go_after_it() {
    let mut region = overloaded(&USUAL, 1.07);
    region.feeders[0].waves = 0.055;
    region.feeders[0].demand_w.push((20.0, 0.3 * LIMIT_W));
    assert_held(&region, 3.5..20.0, 0.87, 1.02);
    assert!(region.run(25.0).within(21.5..25.0).all(|moment| moment.orders[0] == 0));
}

#[test]
fn late_loads_do_not_swing_a_feeder() {
    for late_s in [[0.0, 0.8], [3.0, 0.0], [0.0, 9.0], [1.0, 1.0], [3.0, 3.0]] {
        let feeder = Feeder::of(&[BATTERIES]);
        let region =
            Region { late_s, limit_w: 1.2e6, response: vec![(7.0, -1000)], ..Region::of(vec![feeder]) };
        assert_held(&region, 7.0..30.0, 0.0, 1.0);
        assert_held(&region, 15.0..30.0, 0.95, 1.0);
    }
}

#[test]
fn devices_that_overrule_keep_their_relief() {
    for response in [1000, 500, -1000] {
        let mut region = Region { response: vec![(6.0, response)], ..overloaded(&USUAL, 1.08) };
        region.feeders[0].overrules = 6.1..14.0;
        assert_held(&region, 4.0..20.0, 0.7, 1.0);
    }
}

#[test]
fn and_get_no_more_for_the_moment_in_which_they_followed_a_step() {
    for (step_s, sample_s) in [20.0, 20.03, 20.06, 20.09].into_iter().flat_map(|it| [(it, 0.08), (it, 0.24)])
    {
        let makes = [Make { lag_s: 0.05, ..make(Class::Battery, DEVICES, 8600.0, 8600.0) }];
        let mut region = Region { response: vec![(step_s, 777)], ..overloaded(&makes, 1.43) };
        region.feeders[0].overrules = step_s + sample_s..99.0;
        assert_held(&region, step_s + 0.5..26.0, 0.3, 1.0);
        assert_held(&region, step_s + 1.3..26.0, 0.85, 1.0);
    }
}

#[test]
fn a_change_of_holder_keeps_the_relief_even_if_the_successor_has_just_started_or_hears_no_loads() {
    for (started, cut) in [(5.0, 0.0..0.0), (7.7, 0.0..0.0), (7.0, 0.0..99.0), (0.0, 3.0..99.0)] {
        for (makes, share) in [(&[BATTERIES][..], 1.4), (&USUAL, 1.1)] {
            let (holder, restarts, cut) = (vec![(8.0, 1)], vec![(started, 1)], [0.0..0.0, cut.clone()]);
            assert_held(&Region { holder, restarts, cut, ..overloaded(makes, share) }, 6.0..30.0, 0.92, 1.0);
        }
    }
}

#[test]
fn relief_goes_on_while_few_or_none_are_heard() {
    for share in [0.4, 0.7, 0.95, 0.99, 1.0] {
        let mut region = overloaded(&USUAL, 1.12);
        region.feeders[0].unheard = (6.0..999.0, share);
        assert_held(&region, 5.0..130.0, 0.94, 1.0);
    }
}

#[test]
fn an_overload_among_devices_that_have_just_gone_unheard_ends_in_time() {
    for (share, tenths) in
        [0.3, 0.6, 0.95, 1.0].into_iter().flat_map(|it| (0..16).map(move |tenths| (it, tenths)))
    {
        for (earlier_s, ticket_s) in [(0.0, 9.0), (0.0, 60.0), (0.5, 9.0), (1.5, 60.0), (4.0, 60.0)] {
            let (mut region, rise_s) =
                (Region { ticket_s, ..overloaded(&USUAL, 1.12) }, 5.0 + 0.1 * f64::from(tenths));
            region.feeders[0].demand_w[1].0 = rise_s;
            region.feeders[0].unheard = (rise_s - earlier_s..999.0, share);
            let over_s = assert_held(&region, rise_s + 4.5..30.0, 0.9, 1.0).over_limit_s();
            assert!(over_s < 2.0, "{over_s:.2} s if {share} go unheard {earlier_s} s before {rise_s} s");
        }
    }
}

#[test]
fn so_does_one_that_begins_as_its_gateway_stands_still() {
    for tenths in 0..8 {
        let rise_s = 6.0 + 0.1 * f64::from(tenths);
        let mut region = Region { cut: [rise_s..99.0, rise_s..99.0], ..overloaded(&USUAL, 1.12) };
        (region.feeders[0].demand_w[1].0, region.feeders[0].unheard) = (rise_s, (rise_s..99.0, 1.0));
        let over_s = assert_held(&region, rise_s + 4.5..30.0, 0.9, 1.0).over_limit_s();
        assert!(over_s < 2.0, "{over_s:.2} s from {rise_s} s");
    }
}

#[test]
fn a_large_device_that_tells_its_change_first_gets_no_feeder_curtailed() {
    let mut region =
        overloaded(&[make(Class::Battery, 1, 0.0, 0.0), Make { count: DEVICES - 1, ..BATTERIES }], 0.85);
    let feeder = &mut region.feeders[0];
    (feeder.first_draws, feeder.unheard) = (Some(0.86), (25.0..99.0, 1.0));
    feeder.demand_w.push((25.5, 0.92 * LIMIT_W));
    assert!(region.run(40.0).0.iter().all(|moment| moment.orders[0] == 0));
}

#[test]
fn a_feeder_that_falls_silent_far_from_its_limit_is_not_limited() {
    for share in [0.5, 0.8, 0.9, 0.98, 1.0] {
        let feeder = Feeder { unheard: (3.0..99.0, share), ..Feeder::of(&batteries(6000.0, Some(1.0))) };
        let response = vec![(0.0, 800), (5.0, -1000), (7.0, 1000)];
        let trace = Region { response, ..Region::of(vec![feeder]) }.run(9.0);
        assert!(trace.within(5.1..9.0).all(|moment| moment.orders[0].abs() == 1000), "{share}");
    }
}

/// An idle feeder whose batteries can draw three times its limit, and whose loads stop at 10 s.
fn unheard_from_ten_seconds() -> Region {
    let feeder = Feeder { unheard: (10.0..99.0, 1.0), ..Feeder::of(&[BATTERIES]) };
    Region { limit_w: 1e6, ..Region::of(vec![feeder, Feeder::of(&[BATTERIES])]) }
}

#[test]
fn a_change_of_holder_keeps_the_bounds_of_an_unheard_feeder_on_which_none_acts() {
    let earlier_event = vec![(15.0, -1000), (17.0, 0), (25.0, -1000)];
    for response in [vec![(25.0, -1000)], earlier_event] {
        for (restarts, stop) in [(vec![], 0.0..0.0), (vec![(18.0, 1)], 0.0..0.0), (vec![], 18.0..22.0)] {
            let (response, holder) = (response.clone(), vec![(20.0, 1)]);
            let region = Region { response, holder, restarts, stop, ..unheard_from_ten_seconds() };
            let (low, high) = region.run(35.0).span(26.0..35.0, |it| it.loads[0]);
            assert!(low > 0.9 && high < 1.0, "{low} to {high} in {region:?}");
        }
    }
}

#[test]
fn an_unheard_feeder_that_votes_keeps_its_limit_however_many_devices_are_off_elsewhere() {
    let live = Feeder::of(&[BATTERIES]);
    let (unheard, off) =
        (Feeder { unheard: (10.0..999.0, 1.0), ..live.clone() }, Feeder { off: 0.0..999.0, ..live.clone() });
    let region = Region::of(vec![unheard, live, off.clone(), off]);
    for holder in [vec![], vec![(120.0, 1)]] {
        let region = Region { limit_w: 1e6, response: vec![(3.0, -1000)], holder, ..region.clone() };
        let (low, high) = region.run(130.0).span(15.0..130.0, |it| it.loads[0]);
        assert!(low > 0.9 && high < 1.0, "{low} to {high} in {region:?}");
    }
}

#[test]
fn a_new_limit_holds_while_no_load_comes() {
    for (share, at_s) in [(0.5, 10.1), (0.5, 25.0), (0.95, 25.0), (2.0, 25.0)] {
        for holder in [vec![], vec![(20.0, 1)], vec![(28.0, 1)]] {
            let (response, new_limit) = (vec![(3.0, -1000)], Some((at_s, share)));
            let region = Region { response, holder, new_limit, ..unheard_from_ten_seconds() };
            let (low, high) = region.run(35.0).span(at_s + 1.5..35.0, |it| it.loads[0] / share);
            assert!(low > 0.9 && high < 1.0, "{low} to {high} in {region:?}");
        }
    }
}

#[test]
fn a_limit_that_is_raised_out_of_reach_stays_so_under_a_holder_that_never_had_the_load() {
    let (response, restarts, holder) = (vec![(32.0, -1000)], vec![(14.0, 1)], vec![(28.0, 1)]);
    let region =
        Region { response, restarts, holder, new_limit: Some((22.0, 10.0)), ..unheard_from_ten_seconds() };
    assert_eq!(region.run(40.0).span(35.0..40.0, |it| it.orders[0].into()), (-1000.0, -1000.0));
}

#[test]
fn a_lowered_limit_holds_under_a_holder_that_never_had_the_load() {
    let (response, restarts, holder) = (vec![(3.0, -1000)], vec![(18.0, 1)], vec![(20.0, 1)]);
    let region =
        Region { response, restarts, holder, new_limit: Some((25.0, 0.5)), ..unheard_from_ten_seconds() };
    let high = region.run(35.0).span(27.0..35.0, |it| it.loads[0] / 0.5).1;
    assert!(high < 1.0, "a holder that never had its load keeps a feeder at {high:.2} times its new limit");
}

#[test]
fn lost_commands_do_not_wind_up_the_boost() {
    let feeder = Feeder { demand_w: vec![(0.0, 3e6)], deaf: 8.0..14.0, ..Feeder::of(&[BATTERIES]) };
    let region = Region { response: vec![(5.0, 600)], ..Region::of(vec![feeder; 4]) };
    let most = region.run(20.0).span(14.0..20.0, |moment| moment.orders[0].into()).1;
    assert!(most <= 610.0, "devices are told {most} for 600");
}

#[test]
fn the_other_feeders_make_up_for_a_limited_one_but_not_for_its_overload() {
    let mut region = overloaded(&[BATTERIES], 1.8);
    region.feeders.extend(vec![Feeder::of(&[BATTERIES]); 3]);
    for (response, others) in [(0, 0), (-300, -400), (600, 800), (-900, -1000)] {
        let trace = Region { response: vec![(4.0, response)], ..region.clone() }.run(6.0);
        assert_eq!(trace.0.last().unwrap().orders, [1000, others, others, others]);
    }
}

/// Batteries fill a feeder up to its limit. From 10 s on its own demand rises from a fifth of that to `share`.
fn rising_against_a_push(makes: &[Make], share: f64, rise_s: f64) -> Trace {
    let feeder = Feeder { demand_w: vec![(0.0, 2e5), (10.0, share * 1e6)], rise_s, ..Feeder::of(makes) };
    Region { limit_w: 1e6, response: vec![(3.0, -1000)], ..Region::of(vec![feeder]) }.run(30.0)
}

#[test]
fn a_push_that_a_rising_demand_takes_past_the_limit_ends_at_once_and_turns_into_no_relief() {
    for (says, rise_s) in [Some(1.0), None].into_iter().flat_map(|it| [(it, 0.01), (it, 1.0), (it, 3.0)]) {
        for share in [0.5, 0.8] {
            let trace = rising_against_a_push(&[Make { says, ..BATTERIES }], share, rise_s);
            let (over_s, most) = (trace.over_limit_s(), trace.span(3.0..30.0, |it| it.orders[0].into()).1);
            let least = trace.span(17.0..30.0, |it| it.loads[0]).0;
            assert!(
                over_s < 1.0 && most <= 0.0 && least > 0.95,
                "to {share} in {rise_s} s: over for {over_s:.1} s, told {most}, and then at {least:.2}"
            );
        }
    }
}

#[test]
fn devices_that_wait_get_only_the_relief_that_the_demand_calls_for() {
    let waits = [0.0, 0.3, 0.6, 1.0, 1.4, 2.0].into_iter();
    for (dead_s, says) in waits.flat_map(|it| [(it, Some(1.0)), (it, None)]) {
        for (share, rise_s) in [0.8, 2.0].into_iter().flat_map(|it| [(it, 0.01), (it, 2.0)]) {
            for count in [100, 500, DEVICES] {
                let makes = [
                    Make { dead_s, count, says, ..BATTERIES },
                    Make { count: DEVICES - count, says, ..BATTERIES },
                ];
                let trace = rising_against_a_push(&makes[..1 + usize::from(count < DEVICES)], share, rise_s);
                let (least, over_s) =
                    (trace.span(10.0 + rise_s..30.0, |it| it.loads[0]).0, trace.over_limit_s());
                let (low, high) = trace.span(20.0..30.0, |it| it.loads[0]);
                assert!(
                    least > 0.78 && over_s < 1.2 * rise_s + dead_s + 0.6 && low > 0.95 && high < 1.0,
                    "{makes:?}, to {share} in {rise_s} s: over for {over_s:.2} s, down to {least:.2}, then {low:.2} to {high:.2}"
                );
            }
        }
    }
}

#[test]
fn an_overload_ends_although_the_demand_goes_on_rising() {
    for rise_s in [4.0, 6.0, 8.0, 12.0, 18.0] {
        let trace = rising_against_a_push(&[BATTERIES], 2.0, rise_s);
        let (over_s, least) = (trace.over_limit_s(), trace.span(10.0 + rise_s..30.0, |it| it.loads[0]).0);
        assert!(over_s < 2.0 && least > 0.7, "in {rise_s} s: over for {over_s:.1} s, and down to {least:.2}");
    }
}

#[test]
#[ignore = "known issue"]
fn known_overload_ends_late_rarely() {
    let trace = rising_against_a_push(&[Make { dead_s: 1.0, ..BATTERIES }], 2.0, 8.0);
    let is_unmarked =
        |it: &&Moment| it.loads[0] > 1.02 && !it.range.is_some_and(|it| it.is_beyond(1_000_000));
    let (over_s, unmarked_s) =
        (trace.over_limit_s(), trace.0.iter().filter(is_unmarked).count() as f64 * TICK_S);
    assert!(unmarked_s < 0.4, "it goes unmarked for {unmarked_s:.2} s");
    assert!(over_s < 6.0, "it has got worse: {over_s:.1} s");
    assert!(over_s < 3.0, "known issue: devices that wait 1 s trail a rising demand for {over_s:.1} s");
}

#[test]
fn those_that_do_not_say_that_they_wait_overshoot_once() {
    let trace = rising_against_a_push(&[Make { dead_s: 1.0, states_wait: false, ..BATTERIES }], 0.8, 0.01);
    let [least, later] = [10.0, 16.0].map(|from_s| trace.span(from_s..30.0, |it| it.loads[0]).0);
    assert!(least > 0.3 && later > 0.9, "down to {least:.2}, and then {later:.2}");
}

/// As in `drills/heatwave.toml`, once its gateways have fallen behind.
#[test]
fn a_demand_that_moves_in_waves_is_followed_while_nobody_is_heard() {
    for (share, unheard) in [1.05, 1.1, 1.2].into_iter().flat_map(|it| [(it, 0.7), (it, 1.0)]) {
        let longest_s = |tenths: u8| {
            let mut region = overloaded(&USUAL, share);
            let feeder = &mut region.feeders[0];
            (feeder.waves, feeder.rise_s) = (0.055, 2.0);
            feeder.unheard = (2.0 + 0.1 * f64::from(tenths)..99.0, unheard);
            region.run(60.0).over_limit_s()
        };
        let over_s = (0..53).map(longest_s).fold(0.0, f64::max);
        assert!(over_s < 2.0, "{over_s:.2} s at {share}, with {unheard} unheard");
    }
}
