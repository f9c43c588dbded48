//! What keeps a feeder within its limit outlasts its gateway, its loads, its relays and its roster.

use std::ops::Range;

use crate::counting::{LIMIT_W, feeder, pushed, tight};
use crate::limits::{assert_held, overloaded};
use crate::model::{BATTERIES, Feeder, Make, Mishap, Region};

/// So many devices draw half of the limit, and are offline for a while. The others draw a quarter.
fn with_offline(count: u32, seconds: Range<f64>) -> Region {
    let feeder = feeder(&[count, 1000 - count], &[(0, Mishap::Offline, seconds)]);
    pushed(Feeder { demand_w: vec![(0.0, 0.75 * LIMIT_W)], first_draws: Some(2.0 / 3.0), ..feeder })
}

#[test]
fn offline_devices_count_while_no_load_comes_and_only_once_when_they_are_back() {
    for (count, cut_s) in [1, 300].into_iter().flat_map(|it| [(it, 5.0), (it, 13.0), (it, 30.0)]) {
        let region = Region { cut: [cut_s..999.0, cut_s..999.0], ..with_offline(count, 10.0..80.0) };
        assert_held(&region, 4.0..100.0, 0.0, 0.99);
        assert_held(&region, 25.0..80.0, 0.95, 0.99);
        assert_held(&region, 85.0..100.0, 0.95, 0.99);
    }
}

#[test]
fn so_they_do_for_a_holder_that_started_long_after_the_last_load() {
    let (cut, restarts, holder) = ([30.0..999.0, 30.0..999.0], vec![(70.0, 1)], vec![(75.0, 1)]);
    assert_held(&Region { cut, restarts, holder, ..with_offline(1, 10.0..999.0) }, 25.0..90.0, 0.95, 0.99);
}

#[test]
fn so_do_ones_that_only_relays_had_heard() {
    let mut region = with_offline(300, 10.0..70.0);
    region.feeders[0].mishaps.push((0, Mishap::Unheard, 0.0..999.0));
    let (restarts, holder) = (vec![(40.0, 1), (50.0, 0)], vec![(45.0, 1), (80.0, 0)]);
    let region = Region { restarts, holder, ..region };
    assert_held(&region, 25.0..70.0, 0.95, 0.99);
    assert_held(&region, 75.0..95.0, 0.95, 0.99);
}

#[test]
fn also_for_a_holder_that_started_after_the_last_load() {
    let mishaps = [(0, Mishap::Unheard, 0.0..99.0), (0, Mishap::Offline, 10.0..99.0)];
    let (cut, restarts, holder) = ([25.0..99.0, 25.0..99.0], vec![(60.0, 1)], vec![(65.0, 1)]);
    assert_held(&Region { cut, restarts, holder, ..two_sites([0.4, 0.2], &mishaps) }, 6.0..80.0, 0.95, 0.99);
}

/// Two sites have these shares of the limit as demand, and the batteries none. One seat stays empty.
fn two_sites([first, second]: [f64; 2], mishaps: &[(usize, Mishap, Range<f64>)]) -> Region {
    let mut feeder = feeder(&[1, 1, 997], mishaps);
    feeder.own_w = vec![(0, 0.0, first * LIMIT_W), (1, 0.0, second * LIMIT_W)];
    pushed(feeder)
}

#[test]
fn and_whatever_befalls_another_device() {
    let [gone, away] = [30.0..99.0, 30.0..45.0];
    let others = [
        (Mishap::Off, 0.0..30.0),
        (Mishap::Offline, gone.clone()),
        (Mishap::Offline, away.clone()),
        (Mishap::Offline, 5.0..30.0),
        (Mishap::Ticketless, gone),
        (Mishap::Ticketless, away),
    ];
    for (mishap, seconds) in others {
        for (second, is_heard_again) in [0.0, 0.3].into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let unheard = 0.0..if is_heard_again { 60.0 } else { 99.0 };
            let mishaps = [
                (0, Mishap::Unheard, unheard),
                (0, Mishap::Offline, 10.0..60.0),
                (1, mishap, seconds.clone()),
            ];
            let region = two_sites([0.4, second], &mishaps);
            // A site that starts is a sudden demand.
            assert_held(&region, 6.0..30.0, 0.95, 0.99);
            assert_held(&region, 31.5..70.0, 0.95, 0.99);
        }
    }
}

#[test]
fn devices_that_only_relays_hear_do_not_hide_an_offline_ones_demand() {
    for (restarts, holder) in [(vec![], vec![]), (vec![(22.0, 1)], vec![(26.0, 1)])] {
        for (unheard_s, to) in [5.0, 30.0].into_iter().flat_map(|it| [(it, 0.15), (it, 0.4), (it, 0.0)]) {
            let mut region = two_sites(
                [0.5, 0.0],
                &[(0, Mishap::Offline, 10.0..99.0), (2, Mishap::Unheard, unheard_s..99.0)],
            );
            region.feeders[0].own_w.extend([(2, 0.0, 0.1 * LIMIT_W), (2, 35.0, to * LIMIT_W)]);
            let region = Region { restarts: restarts.clone(), holder: holder.clone(), ..region };
            assert_held(&region, 38.0..50.0, 0.95, 0.99);
        }
    }
}

#[test]
fn nor_do_ones_that_only_the_gateway_hears_hide_what_those_tell() {
    for (ticketless, unheard_s) in [(300, 5.0), (300, 25.0), (100, 25.0), (400, 25.0)] {
        let mishaps = [(0, Mishap::Ticketless, 8.0..99.0), (1, Mishap::Unheard, unheard_s..99.0)];
        let own_w = vec![(0, 0.0, 0.2 * LIMIT_W), (1, 0.0, 0.1 * LIMIT_W), (1, 30.0, 1.1 * LIMIT_W)];
        let feeder = Feeder { own_w, ..feeder(&[ticketless, 300, 700 - ticketless], &mishaps) };
        assert_held(&tight(vec![feeder]), 32.0..45.0, 0.5, 0.99);
    }
}

#[test]
fn a_new_gateways_silent_devices_do_not_pass_for_those_that_it_has_yet_to_hear() {
    for count in [1, 300, 600] {
        let mut region = with_offline(count, 10.0..999.0);
        region.feeders[0].new_gateway_s = vec![30.0];
        assert_held(&region, 25.0..40.0, 0.93, 0.99);
    }
}

#[test]
fn relief_holds_while_a_new_gateway_has_yet_to_hear_a_few() {
    let mut region = overloaded(&[50, 950].map(|count| Make { count, ..BATTERIES }), 1.4);
    region.feeders[0].new_gateway_s = vec![20.0];
    for unheard in [0.0..0.0, 20.0..23.0] {
        region.feeders[0].mishaps = vec![(0, Mishap::Unheard, unheard)];
        let (least, most) =
            assert_held(&region, 15.0..30.0, 0.95, 0.99).span(19.0..30.0, |it| it.orders[0].into());
        assert!(most - least <= 4.0, "relief is between {least} and {most}");
    }
}

#[test]
fn devices_that_go_offline_before_a_new_gateway_has_heard_them_keep_their_demand() {
    for count in [70, 300] {
        let mut region = with_offline(count, 20.0..999.0);
        region.feeders[0].new_gateway_s = vec![20.0];
        assert_held(&region, 15.0..40.0, 0.0, 0.99);
    }
}

#[test]
fn revoked_devices_keep_their_feeders_limit_while_they_follow() {
    let region = Region { new_roster: Some((10.0, 0, false)), ..pushed(feeder(&[1000], &[])) };
    assert_held(&region, 5.0..15.0, 0.95, 0.98);
}

#[test]
fn devices_that_move_away_get_no_others_curtailed_and_make_no_room_for_a_push() {
    let leaving = feeder(&[750, 250], &[(0, Mishap::Elsewhere, 14.0..99.0)]);
    let feeder = Feeder { demand_w: vec![(0.0, 0.75 * LIMIT_W)], ..leaving };
    let region = Region { new_roster: Some((10.0, 250, true)), ..tight(vec![feeder]) };
    assert!(region.run(20.0).0.iter().all(|moment| moment.orders[0] == 0));
    let region = Region { response: vec![(3.0, -1000)], ..region };
    assert_held(&region, 11.0..14.0, 0.74, 0.76);
    assert_held(&region, 16.0..20.0, 0.23, 0.25);
}

#[test]
fn new_relays_and_controllers_allow_for_devices_that_still_hold_an_older_command() {
    for (apart_s, cut) in [0.2, 0.4].into_iter().flat_map(|it| [(it, 0.0..0.0), (it, 9.0..99.0)]) {
        let (all_restart, cut) = (Some((10.0, apart_s)), [cut.clone(), cut]);
        let region = Region { all_restart, cut, ..pushed(feeder(&[250; 4], &[])) };
        assert_held(&region, 4.0..20.0, 0.0, 0.99);
        assert_held(&region, 15.0..20.0, 0.95, 0.99);
        let trace = Region { limit_w: 4e7, response: vec![], dispatch_w: 5e5, ..region }.run(20.0);
        let (most, miss) = (trace.span(0.0..20.0, |it| it.given_w / 5e5).1, trace.miss(13.0..20.0, 5e5));
        assert!(most < 1.05 && miss < 0.02, "{apart_s} s apart: up to {most:.2}, then off by {miss:.2}");
    }
}

#[test]
fn a_standby_that_has_not_heard_the_holder_keeps_its_relief() {
    for from_s in [0.0, 10.0, 16.5, 17.5, 19.0] {
        let region = Region { apart: from_s..99.0, holder: vec![(20.0, 1)], ..overloaded(&[BATTERIES], 1.4) };
        assert_held(&region, 6.0..30.0, 0.95, 0.99);
    }
}

#[test]
fn revoked_devices_that_draw_nothing_hold_no_relief_back() {
    let revoked = feeder(&[500, 500], &[(0, Mishap::Mute, 10.0..99.0)]);
    let feeder = Feeder { demand_w: vec![(0.0, 0.75 * LIMIT_W)], first_draws: Some(0.0), ..revoked };
    let mut region = Region { new_roster: Some((10.0, 500, true)), ticket_s: 60.0, ..tight(vec![feeder]) };
    region.feeders[0].makes[0].up_w = 0.0;
    assert_held(&region, 12.5..70.0, 0.47, 0.5);
}

#[test]
fn a_device_that_starts_while_no_load_comes_gives_no_offline_ones_room_to_a_push() {
    let mishaps = [(0, Mishap::Offline, 10.0..999.0), (1, Mishap::Off, 0.0..70.0)];
    let feeder = Feeder { demand_w: vec![(0.0, 0.75 * LIMIT_W)], ..feeder(&[300, 300, 400], &mishaps) };
    assert_held(&Region { cut: [30.0..999.0, 30.0..999.0], ..pushed(feeder) }, 71.0..90.0, 0.95, 0.99);
}

#[test]
fn one_that_returns_meanwhile_does() {
    let mishaps = [(0, Mishap::Offline, 10.0..70.0), (1, Mishap::Off, 0.0..999.0)];
    let feeder = Feeder { demand_w: vec![(0.0, 0.75 * LIMIT_W)], ..feeder(&[300, 300, 400], &mishaps) };
    let region = Region { cut: [30.0..999.0, 30.0..999.0], ..pushed(feeder) };
    assert_held(&region, 71.0..90.0, 0.95, 0.99);
}
