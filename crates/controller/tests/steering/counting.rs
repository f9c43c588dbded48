//! Devices that start, stop and move, and servers that know nothing yet. A push is sized for those that are counted, and
//! the reserve says what that leaves.

use nordlicht_controller::steering::{Asked, Steering};
use nordlicht_core::message::census::{Claims, Return};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::Headroom;
use nordlicht_core::settings::Droop;
use nordlicht_core::{ClusterTime, Mono, Roster, Settings};
use nordlicht_wire::Class;

use crate::limits::{assert_held, overloaded};
use crate::model::{
    ALWAYS, BATTERIES, DEVICES, Feeder, Make, Mishap, Moment, Outage, Region, TICK_S, Trace, USUAL, make,
};

pub const LIMIT_W: f64 = 1e6;

/// Batteries that can draw three times the limit, in makes of these sizes.
pub fn feeder(sizes: &[u32], mishaps: &[(usize, Mishap, std::ops::Range<f64>)]) -> Feeder {
    let makes = Vec::from_iter(sizes.iter().map(|&count| Make { count, ..BATTERIES }));
    Feeder { mishaps: mishaps.to_vec(), ..Feeder::of(&makes) }
}

/// Such feeders get short tickets.
pub fn tight(feeders: Vec<Feeder>) -> Region {
    Region { limit_w: LIMIT_W, ticket_s: 9.0, ..Region::of(feeders) }
}

pub fn pushed(feeder: Feeder) -> Region {
    Region { response: vec![(3.0, -1000)], ..tight(vec![feeder]) }
}

fn reserve(moment: &Moment) -> Headroom {
    moment.standing.reserve.into_iter().sum()
}

/// As after a power cut of all servers, when devices greet again at their own times.
#[test]
fn a_first_push_leaves_room_for_the_demand_of_devices_that_have_yet_to_greet() {
    for (early, greet_s) in [300, 500, 800].into_iter().flat_map(|it| [(it, 0.8), (it, 3.2)]) {
        for sign in [1, -1] {
            let late = feeder(&[early, DEVICES - early], &[(1, Mishap::Offline, 0.0..greet_s)]);
            let feeder = Feeder { demand_w: vec![(0.0, f64::from(sign) * 0.8 * LIMIT_W)], ..late };
            let trace = Region { response: vec![(0.0, -1000 * sign)], ..tight(vec![feeder]) }.run(10.0);
            let [(_, most), (later, _)] = [0.0, 6.0].map(|s| trace.span(s..10.0, |it| it.loads[0].abs()));
            assert!(most < 1.0 && later > 0.95, "{early} until {greet_s} s: {most:.2}, then {later:.2}");
        }
    }
}

/// A new gateway has no baselines, so its loads can't correct a demand that was first judged by a part of the devices.
#[test]
fn a_first_push_keeps_that_room_once_all_have_greeted() {
    for tenths in 4..18 {
        let late = feeder(&[500, 500], &[(1, Mishap::Offline, 0.0..0.1 * f64::from(tenths))]);
        let feeder = Feeder { demand_w: vec![(0.0, 0.8 * LIMIT_W)], new_gateway_s: vec![0.0], ..late };
        let trace = Region { response: vec![(0.0, -500)], ..tight(vec![feeder]) }.run(8.0);
        let most = trace.span(0.0..8.0, |it| it.loads[0]).1;
        assert!(most < 1.02, "{most:.2} if the rest greet after {tenths} tenths of a second");
    }
}

#[test]
fn after_a_blackout_the_push_is_capped_until_loads_come() {
    for (demand_w, loads_s) in
        [0.0, 5e5, -5e5].into_iter().flat_map(|it| [(it, 19.0), (it, 24.0), (it, 90.0)])
    {
        let feeder = Feeder { demand_w: vec![(0.0, demand_w)], ..Feeder::of(&[BATTERIES]) };
        let region = Region {
            outage: (Outage::Dead, 15.0..19.0),
            cut: [15.0..loads_s, 15.0..loads_s],
            ..pushed(feeder)
        };
        assert_held(&region, 0.0..100.0, 0.0, 0.98);
        let trace = assert_held(&region, 21.0..100.0, 0.95, 0.98);
        assert!(trace.within(20.0..loads_s).all(|moment| moment.standing.capped == [0]));
        assert!(trace.within(loads_s + 1.0..100.0).all(|moment| moment.standing.capped.is_empty()));
    }
}

/// The gateways return later than the other servers, and their first loads have readings without reports.
#[test]
fn a_push_that_begins_with_the_first_loads_goes_by_the_baselines_in_hellos() {
    for tenths in 0..25 {
        let step_s = 24.0 + 0.1 * f64::from(tenths);
        let feeder = Feeder {
            demand_w: vec![(0.0, 0.8 * LIMIT_W)],
            new_gateway_s: vec![24.0],
            ..feeder(&[250; 4], &[])
        };
        let region = Region {
            outage: (Outage::Dead, 15.0..19.0),
            cut: [15.0..24.0, 15.0..24.0],
            response: vec![(3.0, 400), (step_s, -500)],
            ..tight(vec![feeder])
        };
        assert_held(&region, 19.0..32.0, 0.0, 0.98);
        assert_held(&region, 29.0..32.0, 0.95, 0.98);
    }
}

#[test]
fn new_controllers_leave_room_for_an_offline_site_that_only_relays_had_heard() {
    for cut in [0.0..0.0, 0.0..99.0] {
        let site = feeder(&[1, 999], &[(0, Mishap::Unheard, ALWAYS), (0, Mishap::Offline, 6.0..99.0)]);
        let region = Region {
            outage: (Outage::Dead, 20.0..22.0),
            cut: [cut.clone(), cut],
            response: vec![(26.0, -1000)],
            ..tight(vec![Feeder { own_w: vec![(0, 0.0, 0.4 * LIMIT_W)], ..site }])
        };
        assert_held(&region, 27.0..40.0, 0.95, 0.98);
    }
}

#[test]
fn a_gateway_without_the_register_still_gets_its_feeder_relieved_and_capped() {
    for (unjoined, mishap) in
        [ALWAYS, 8.0..99.0].into_iter().flat_map(|it| [(it.clone(), 0.0..0.0), (it, 12.0..99.0)])
    {
        let feeder = Feeder { unjoined, ..feeder(&[200, 800], &[(0, Mishap::Offline, mishap)]) };
        let rising = Feeder { demand_w: vec![(0.0, 0.3 * LIMIT_W), (10.0, 1.4 * LIMIT_W)], ..feeder.clone() };
        assert_held(&Region { ticket_s: 60.0, ..tight(vec![rising]) }, 16.0..40.0, 0.9, 1.0);
        assert_held(&pushed(Feeder { demand_w: vec![(0.0, 0.5 * LIMIT_W)], ..feeder }), 4.0..40.0, 0.8, 0.98);
    }
}

#[test]
fn and_an_overload_is_relieved_by_what_the_hellos_say() {
    let outage = (Outage::Dead, 15.0..19.0);
    let region = Region { outage, cut: [15.0..99.0, 15.0..99.0], ..overloaded(&[BATTERIES], 1.4) };
    assert_held(&region, 21.0..90.0, 0.95, 0.98);
}

#[test]
fn a_demand_that_changes_while_no_load_comes_is_followed() {
    for (before, after) in [(0.2, 0.8), (0.8, 0.2)] {
        let demand_w = vec![(0.0, before * LIMIT_W), (15.0, after * LIMIT_W)];
        let feeder = Feeder { demand_w, ..Feeder::of(&[BATTERIES]) };
        let shed = pushed(Feeder { unheard: (10.0..99.0, 1.0), ..feeder.clone() });
        assert_held(&shed, 19.0..90.0, 0.95, 0.98);
        let cut = Region { cut: [10.0..99.0, 10.0..99.0], ..pushed(feeder) };
        assert_held(&cut, 19.0..90.0, 0.0, 0.98);
        assert_held(&cut, 41.0..90.0, 0.95, 0.98);
    }
}

/// Once the push has begun, the first feeder is under 90% of its limit for at most so long in all.
fn assert_dip(trace: &Trace, most_s: f64) {
    let low_s = trace.within(4.0..f64::MAX).filter(|it| it.loads[0] < 0.9).count() as f64 * TICK_S;
    assert!(low_s <= most_s, "it dips for {low_s:.2} s");
}

#[test]
fn devices_that_start_or_arrive_push_only_once_there_is_room_for_them() {
    for mishap in [Mishap::Off, Mishap::Elsewhere, Mishap::Offline, Mishap::Empty] {
        for (start_s, is_heard) in [(20.0, true), (20.04, true), (20.09, true), (20.0, false)] {
            let unheard = if is_heard { 0.0..0.0 } else { ALWAYS };
            let feeder = feeder(&[667, 333], &[(0, mishap, 0.0..start_s), (0, Mishap::Unheard, unheard)]);
            // The push starts again from the free room, so it dips. No earlier device is counted on to let go.
            let (least, most_s) = if is_heard { (0.08, 0.8) } else { (0.02, 1.05) };
            assert_dip(&assert_held(&pushed(feeder.clone()), 4.0..40.0, least, 0.98), most_s);
            for seconds in [4.0..20.0, 21.2..40.0] {
                assert_held(&pushed(feeder.clone()), seconds, 0.9, 0.98);
            }
            assert_held(&pushed(feeder.clone()), 22.2..40.0, 0.95, 0.98);
            let trace = Region { dispatch_w: -9e5, ..tight(vec![feeder]) }.run(40.0);
            let (miss, most) =
                (trace.miss(22.2..40.0, -9e5), trace.span(0.0..40.0, |it| it.given_w / -9e5).1);
            assert!(
                trace.miss(3.0..20.0, -9e5).max(trace.miss(21.2..40.0, -9e5)) < 0.05,
                "{mishap:?} until {start_s} s"
            );
            assert!(
                miss < 0.02 && most < 1.05,
                "{mishap:?} until {start_s} s: off by {miss:.3}, and up to {most:.3}"
            );
        }
    }
}

#[test]
fn they_wait_for_slower_ones_to_let_go() {
    let slow = [
        Make { dead_s: 1.0, ..BATTERIES },
        Make { dead_s: 2.0, ..BATTERIES },
        Make { ramp_w: 400.0, ..BATTERIES },
        make(Class::Charger, 0, 3000.0, 3000.0),
    ];
    for (running, starting) in slow.into_iter().flat_map(|it| [(it, BATTERIES), (it, it), (BATTERIES, it)]) {
        for count in [30, 200, 667] {
            let makes = [Make { count, ..starting }, Make { count: DEVICES - count, ..running }];
            let region = pushed(Feeder { mishaps: vec![(0, Mishap::Off, 0.0..20.0)], ..Feeder::of(&makes) });
            assert_held(&region, 0.0..40.0, 0.0, 1.05);
            assert_held(&region, 30.0..40.0, 0.93, 0.98);
        }
    }
}

/// So many batteries join these on a pushed feeder at 20 s.
pub fn joined(running: Make, joining: u32, mishap: Option<(Mishap, f64)>) -> Region {
    let makes = [Make { count: joining, ..BATTERIES }, Make { count: DEVICES - joining, ..running }];
    let mut mishaps = vec![(0, Mishap::Off, 0.0..20.0)];
    mishaps.extend(mishap.map(|(it, from_s)| (1, it, from_s..99.0)));
    pushed(Feeder { mishaps, ..Feeder::of(&makes) })
}

#[test]
fn their_dip_is_bounded_beside_heard_and_unheard_devices() {
    let unheard = Some((Mishap::Unheard, 10.0));
    for (joining, mishap, least, most_s) in
        [(30, None, 0.65, 0.3), (667, None, 0.1, 0.8), (30, unheard, 0.6, 2.6), (667, unheard, 0.03, 3.0)]
    {
        assert_dip(&assert_held(&joined(BATTERIES, joining, mishap), 4.0..30.0, least, 0.98), most_s);
    }
}

#[test]
#[ignore = "known issue"]
fn known_newcomers_dip_full_feeder() {
    let [heard, unheard] =
        [None, Some((Mishap::Unheard, 10.0))].map(|it| joined(BATTERIES, 667, it).run(30.0));
    assert_dip(&heard, 0.8);
    assert_dip(&unheard, 3.0);
    let least = [heard, unheard].map(|it| it.span(4.0..30.0, |it| it.loads[0]).0);
    assert!(
        least.iter().all(|it| *it >= 0.9),
        "known issue: beside heard and unheard devices, it dips to {least:.2?}"
    );
}

/// The manual assumes that devices state their delay.
#[test]
fn ones_that_hide_their_delay_keep_their_room_only_until_they_let_go() {
    for (dead_s, lag_s) in [(0.5, 0.1), (2.0, 0.1), (0.0, 1.0)] {
        for joining in [30, 200, 667] {
            let running = Make { dead_s, lag_s, states_wait: false, states_delay: false, ..BATTERIES };
            let region = joined(running, joining, None);
            let over_s =
                assert_held(&region, 0.0..40.0, 0.0, 0.98 + f64::from(joining) / 1000.0).over_limit_s();
            assert!(over_s < dead_s + 2.0 * lag_s + 0.3, "{over_s:.2} s if {joining} join {running:?}");
            assert_held(&region, 30.0..40.0, 0.93, 0.98);
        }
    }
}

#[test]
fn they_take_no_room_from_ones_whose_readings_have_stopped() {
    for from_s in [18.5, 19.0, 19.4] {
        assert_held(&joined(BATTERIES, 667, Some((Mishap::Offline, from_s))), 0.0..30.0, 0.0, 1.05);
    }
}

#[test]
fn a_feeder_that_all_devices_have_left_is_not_limited() {
    let mut steering = Steering::default();
    for (ms, enrolled) in [(1000, DEVICES), (1100, 0), (1200, 0)] {
        let (now, time) = (Mono(ms * 1000), ClusterTime(ms * 1000));
        let roster = Roster::numbered(&[enrolled, DEVICES], 1);
        steering.configure(now, 0, &roster, &Settings::new(1, Droop::default()));
        steering.on_load(now, time, &Load { time, devices: DEVICES, power_w: 50_000_000, ..Load::default() });
        let told = steering.decide(now, time, Some(Asked { response: 300, offset: 0, share: 300 }));
        assert_eq!(told.limits.len(), usize::from(enrolled > 0));
    }
}

#[test]
fn a_new_feeder_whose_devices_are_off_takes_no_part_of_a_dispatch() {
    let (mut steering, settings) = (Steering::default(), Settings::new(1, Droop::default()));
    let mut claims = Claims { seats: DEVICES, ..Claims::default() };
    claims.headroom[0].up_w = 3_000_000;
    for round in 1..80 {
        let (now, feeders) = (Mono(100_000 * u64::from(round)), 1 + usize::from(round > 40));
        steering.configure(now, 0, &Roster::numbered(&[DEVICES; 2][..feeders], 1), &settings);
        let old = Return { round, claims: claims.into(), ..Return::default() };
        let new = Return { feeder: 1, round: round.saturating_sub(40), ..Return::default() };
        steering.on_returns(now, 0, [old, new].into_iter().take(feeders));
        steering.follow(now, None, |_| [0.0; 2]);
        assert_eq!(steering.response(600_000), 200, "in round {round}");
    }
}

#[test]
fn devices_that_arrive_unheard_bring_their_own_demand() {
    let mut feeder = feeder(&[400, 600], &[(0, Mishap::Elsewhere, 0.0..20.0), (0, Mishap::Unheard, ALWAYS)]);
    (feeder.demand_w, feeder.first_draws) = (vec![(0.0, 1.5 * LIMIT_W)], Some(0.8));
    assert_held(&pushed(feeder), 20.8..60.0, 0.9, 1.0);
}

#[test]
fn devices_that_never_run_take_no_room() {
    let region = Region { dispatch_w: -9e5, ..tight(vec![feeder(&[650, 350], &[(0, Mishap::Off, ALWAYS)])]) };
    let trace = region.run(30.0);
    assert!(trace.miss(3.0..30.0, -9e5) < 0.02);
    assert!(trace.within(3.0..30.0).all(|moment| moment.standing.shortfall_w == 0));
}

#[test]
fn feeders_that_exchange_running_devices_keep_their_dispatch() {
    let mishaps = [(0, Mishap::Elsewhere, 20.0..99.0), (1, Mishap::Elsewhere, 0.0..20.0)];
    let region = Region { dispatch_w: 1.7e6, ..tight(vec![feeder(&[330, 330, 340], &mishaps); 2]) };
    let trace = region.run(50.0);
    assert!(trace.miss(3.0..20.0, 1.7e6).max(trace.miss(20.6..50.0, 1.7e6)) < 0.02);
    assert!(trace.span(0.0..50.0, |moment| moment.loads[0].abs()).1 < 0.98);
}

#[test]
fn devices_that_return_do_not_add_to_a_dispatch() {
    for mishap in [Mishap::Off, Mishap::Offline, Mishap::Empty] {
        let feeders = vec![feeder(&[500, 500], &[(0, mishap, 10.0..30.0)]); 2];
        let trace = Region { limit_w: 4e7, dispatch_w: 1e6, ..tight(feeders) }.run(50.0);
        // Silent ones are made up for once their tickets have ended.
        let from_s = if mishap == Mishap::Empty { 15.0 } else { 19.5 };
        let most = trace.span(0.0..50.0, |it| it.given_w / 1e6).1;
        assert!(trace.miss(from_s..50.0, 1e6) < 0.05 && most < 1.05, "{mishap:?}");
    }
}

#[test]
fn the_reserve_is_what_full_activation_gives() {
    let mishaps = [Mishap::Off, Mishap::Deaf, Mishap::Empty, Mishap::Unheard, Mishap::Offline];
    for (mishap, ticket_s) in mishaps.into_iter().flat_map(|it| [(it, 9.0), (it, 60.0)]) {
        for (response, limit_w) in [(1000, LIMIT_W), (-1000, LIMIT_W), (1000, 4e6)] {
            let feeder =
                Feeder { demand_w: vec![(0.0, 3e5)], ..feeder(&[600, 400], &[(0, mishap, 10.0..99.0)]) };
            let region =
                Region { limit_w, ticket_s, response: vec![(25.0, response)], ..tight(vec![feeder]) };
            let trace = region.run(27.0);
            let promised_w =
                reserve(trace.within(24.9..25.0).next().unwrap()).at(f64::from(response) / 1000.0);
            let miss = trace.miss(26.0..27.0, promised_w);
            assert!(
                miss < 0.02,
                "{mishap:?} with tickets of {ticket_s} s: {promised_w} W is off by {miss:.3}"
            );
        }
    }
}

#[test]
fn there_is_no_reserve_while_commands_reach_nobody() {
    let trace = tight(vec![Feeder { deaf: 10.0..20.0, ..Feeder::of(&USUAL) }]).run(30.0);
    assert!(trace.within(12.6..20.0).all(|moment| reserve(moment) == Headroom::default()));
    assert!(trace.within(21.0..30.0).all(|moment| reserve(moment).up_w > 9 * LIMIT_W as i64 / 10));
}

#[test]
fn a_rolling_restart_dents_neither_the_reserve_nor_a_dispatch_nor_a_limit() {
    for limit_w in [LIMIT_W, 4e6] {
        let feeder = Feeder {
            demand_w: vec![(0.0, 0.0), (5.0, 7e5)],
            new_gateway_s: vec![10.0, 14.0],
            ..feeder(&[250; 4], &[])
        };
        let (holder, restarts) = (vec![(18.0, 1), (24.0, 0)], vec![(17.0, 1), (23.0, 0)]);
        let cut = [28.0..29.5, 28.0..29.5];
        let region =
            Region { limit_w, dispatch_w: -5e5, holder, restarts, cut, ..Region::of(vec![feeder; 2]) };
        let trace = region.run(35.0);
        for side in [1.0, -1.0] {
            let (least_w, most_w) = trace.span(8.0..35.0, |moment| reserve(moment).towards(side));
            assert!(least_w > 0.95 * most_w, "{least_w} to {most_w} W under a limit of {limit_w} W");
        }
        assert!(trace.miss(8.0..35.0, -5e5) < 0.05);
        assert!(trace.span(8.0..35.0, |moment| moment.loads[0]).1 < 0.99);
    }
}

#[test]
fn a_dispatch_that_cannot_be_given_says_by_how_much() {
    let makes = [600, DEVICES - 600].map(|count| make(Class::Battery, count, 3000.0, 3000.0));
    let feeder = Feeder { mishaps: vec![(0, Mishap::Empty, 10.0..20.0)], ..Feeder::of(&makes) };
    let trace = Region { dispatch_w: 2e6, ..Region::of(vec![feeder]) }.run(30.0);
    let unexplained = |it: &Moment| (it.given_w + it.standing.shortfall_w as f64 - 2e6).abs() / 2e6;
    assert!([3.0..10.0, 11.0..20.0, 21.0..30.0].into_iter().all(|it| trace.span(it, unexplained).1 < 0.02));
    assert_eq!(trace.span(11.0..20.0, |it| it.standing.shortfall_w as f64), (8e5, 8e5));
}

#[test]
fn relief_is_no_reserve() {
    for (share, response) in [1.4, -1.4, 1.9].into_iter().flat_map(|it| [(it, 1000), (it, -1000)]) {
        let trace = Region { response: vec![(10.0, response)], ..overloaded(&[BATTERIES], share) }.run(12.0);
        let before = trace.within(9.9..10.0).next().unwrap();
        let promised_w = reserve(before).at(f64::from(response) / 1000.0);
        let added_w = trace.0.last().unwrap().given_w - before.given_w;
        assert!(
            (added_w - promised_w).abs() < 2e4,
            "{added_w:.0} W for a reserve of {promised_w:.0} at {share}"
        );
    }
}
