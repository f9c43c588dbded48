//! Schedules and streams of setpoints in the coordinators' state.

use nordlicht_core::map_update::{Edition, MapId, MapUpdate};
use nordlicht_core::message::admin::{AUDITED_BOOKINGS, Order, Precondition, Refusal};
use nordlicht_core::message::power::Headroom;
use nordlicht_core::products::{Booking, Product, Quarter, Trial};
use nordlicht_core::settings::Dispatch;
use nordlicht_core::{ClusterTime, Role};
use nordlicht_state::{Command, State};

use crate::restores::Backup;
use crate::world::{World, founding};

fn stream(region: u16, power_w: i64) -> Order {
    Order::Stream { region, power_w, hold_s: 60 }
}

fn give(state: &mut State, who: &str, second: u64, order: Order) {
    let (index, at) = (state.map_version() + 1, ClusterTime(second * 1_000_000));
    state.apply(index, &Command::of_order(index, at, (1, who.into()), order, Precondition::default()));
}

/// Two days of region 1, each quarter with other watts.
fn days(state: &State) -> Vec<Booking> {
    let now = Quarter::of(state.cluster.as_ref().unwrap().catalogue.founded).0;
    let book = |it| {
        let quarters = Quarter(now + it)..Quarter(now + it + 1);
        Booking {
            region: 1,
            product: Product::FcrN,
            quarters,
            watts: 1_000_000 + i64::from(it),
            trigger: None,
            droop: None,
        }
    };
    (0..192).map(book).collect()
}

#[test]
fn streams_take_one_entry_a_day_for_each_sender_and_push_out_no_outcome() {
    let mut state = (*World::start(founding(2, 2, 4, 2)).state).clone();
    give(&mut state, "anna", 0, Order::DefaultLimit { w_per_device: 9000 });
    let first = state.map_version();
    for second in (0..86_400).step_by(40) {
        give(&mut state, ["scada", "spare"][(second / 40 % 2) as usize], second, stream(0, 1));
        give(&mut state, "scada", second, stream(1, 1));
    }
    assert_eq!((state.audit.len(), state.outcome(first).is_some()), (4, true));
    give(&mut state, "scada", 86_400, stream(1, 1));
    give(&mut state, "anna", 86_401, Order::ClearDispatch { region: None });
    give(&mut state, "scada", 86_402, stream(1, 7));
    assert_eq!((state.audit.len(), &state.audit[6].order), (7, &stream(1, 7)));
}

#[test]
fn a_setpoint_that_was_held_up_replaces_no_later_one_and_a_stream_holds_up_no_other_order() {
    let mut state = (*World::start(founding(2, 2, 4, 2)).state).clone();
    give(&mut state, "scada", 0, stream(0, 1));
    let seen = Precondition { seen: state.map_version(), ..Precondition::default() };
    give(&mut state, "scada", 4, stream(0, 2));
    let disarm = Order::Arm { region: Some(0), armed: false };
    let late = [stream(0, 3), Order::ClearDispatch { region: None }, stream(1, 3), disarm];
    assert_eq!(late.map(|order| state.voids(&order, "scada", &seen).is_some()), [true, true, false, false]);
}

#[test]
fn a_setpoint_that_is_tried_again_with_the_newest_version_replaces_none_that_was_decided_later() {
    let mut state = (*World::start(founding(2, 2, 4, 2)).state).clone();
    let dated = |ms: u64| Precondition { given: Some(ClusterTime(ms * 1000)), ..Precondition::default() };
    let take = |state: &mut State, given_ms| {
        let (index, at) = (state.map_version() + 1, ClusterTime(20_000_000));
        state.apply(index, &Command::of_order(index, at, (1, "scada".into()), stream(0, 1), dated(given_ms)));
    };
    let is_late = |state: &State, region, ms| {
        state.voids(&stream(region, 2), "scada", &dated(ms)) == Some(Refusal::Outdated)
    };
    // It was slow itself, and still holds up none that was decided after it.
    take(&mut state, 14_000);
    assert_eq!(
        [10_000, 13_990, 14_000, 14_001, 18_000].map(|ms| is_late(&state, 0, ms)),
        [true, true, true, false, false]
    );
    assert!(!is_late(&state, 1, 10_000));
    let after_a_step_back = Precondition { until: ClusterTime(6_000_000), ..dated(1000) };
    assert_eq!(state.voids(&stream(0, 2), "scada", &after_a_step_back), None);
    take(&mut state, 99_000);
    assert!(!is_late(&state, 0, 21_000), "a sender's clock that is ahead holds up nobody");
    give(&mut state, "anna", 30, Order::ClearDispatch { region: None });
    assert_eq!([29_000, 31_000].map(|ms| is_late(&state, 0, ms)), [true, false]);
}

#[test]
fn a_ramp_starts_from_a_setpoint_as_it_was_clamped() {
    let mut state = (*World::start(founding(2, 2, 4, 2)).state).clone();
    let for_stream = Headroom { up_w: 200, down_w: 300 };
    let dispatch =
        |ramp_s| Order::Dispatch { region: 0, power_w: 900, for_s: 60, ramp_s, reserve_w: 900, for_stream };
    for (earlier, start_w) in
        [(stream(0, 5000), 200), (stream(0, -5000), -300), (stream(0, 7), 7), (dispatch(0), 200)]
    {
        give(&mut state, "scada", 1, earlier);
        give(&mut state, "anna", 2, dispatch(30));
        let ramp = state.cluster.as_ref().unwrap().map.settings.regions[0].dispatch.unwrap();
        assert_eq!(ramp.asked_w(ramp.from), Some(start_w));
    }
}

#[test]
fn a_schedule_is_booked_whole_or_not_at_all_and_outlasts_a_restore() {
    let mut world = World::start(founding(2, 2, 4, 2));
    let bookings = days(&world.state);
    let bad = [&bookings[..], &[Booking { region: 2, ..bookings[0].clone() }]].concat();
    assert!(matches!(world.order(Order::Schedule { bookings: bad }), Err(Refusal::Invalid(_))));
    assert!(world.map().settings.schedules.is_empty());
    world.order(Order::Schedule { bookings: bookings.clone() }).unwrap();
    let (entry, schedules) = (world.state.audit[0].clone(), world.map().settings.schedules.clone());
    assert_eq!(
        (&entry.order, &entry.note[..]),
        (&Order::Schedule { bookings: bookings[..AUDITED_BOOKINGS].into() }, "192 in all; forced")
    );
    assert_eq!(schedules.from(1, ClusterTime(0)).count(), 192);

    let backup = Backup::of(&mut world);
    world.order(Order::ClearSchedule { region: Some(1), quarters: Quarter::ALL }).unwrap();
    assert!(world.map().settings.schedules.is_empty());
    backup.restore(&mut world, &[]);
    assert_eq!(world.map().settings.schedules, schedules);
}

#[test]
fn the_audit_log_names_every_region_of_a_schedule() {
    let mut world = World::start(founding(2, 2, 4, 2));
    let mut bookings = days(&world.state);
    bookings[191].region = 0;
    world.order(Order::Schedule { bookings }).unwrap();
    assert_eq!(world.state.audit[0].note, "192 in all, for regions 0, 1; forced");
}

#[test]
fn a_schedule_travels_once_and_only_to_the_roles_that_need_it() {
    let edition = |state: &State| {
        let cluster = state.cluster.clone().unwrap();
        Edition {
            id: MapId { version: cluster.map.version, checksum: 0 },
            map: cluster.map,
            roster: cluster.roster,
        }
    };
    let mut world = World::start(founding(2, 2, 4, 2));
    let mut editions = vec![edition(&world.state)];
    for order in [Order::Schedule { bookings: days(&world.state) }, stream(1, 5)] {
        world.order(order).unwrap();
        editions.push(edition(&world.state));
    }
    for (role, needs_it) in
        [(Role::Gateway, false), (Role::Relay, false), (Role::Controller, true), (Role::Aggregator, true)]
    {
        let updates = [0, 1].map(|at| MapUpdate::between(Some(&editions[at]), &editions[at + 1], role));
        assert_eq!(
            updates.each_ref().map(|it| postcard::to_stdvec(it).unwrap().len() > 200),
            [needs_it, false]
        );
        let held =
            updates.into_iter().fold(editions[0].clone(), |held, update| update.apply(Some(&held)).unwrap());
        assert_eq!(
            (held.map == editions[2].map, held.map.settings.schedules.is_empty()),
            (needs_it, !needs_it)
        );
    }
}

#[test]
fn a_setpoint_from_before_a_rebuild_holds_up_no_new_one() {
    let (mut rebuilt, at) = (founding(2, 2, 4, 2), ClusterTime(0));
    std::sync::Arc::make_mut(&mut rebuilt).settings.regions[0].dispatch = Some(Dispatch {
        power_w: 1,
        earlier_w: 0,
        from: at,
        until: at,
        ramp_s: 0,
        reserve_w: 0,
        streamed: Some(1 << 60),
        trial: None,
    });
    let state = World::start(rebuilt).state.clone();
    let seen = Precondition { seen: state.map_version(), ..Precondition::default() };
    assert_eq!(state.voids(&stream(0, 2), "scada", &seen), None);
}

#[test]
fn gateways_and_relays_fetch_no_map_for_a_streamed_setpoint_and_stay_up() {
    let mut world = World::start(founding(3, 2, 6, 2));
    world.run(3000);
    let moves = world.moves;
    // They need a region's first, since it shortens the tickets.
    world.order(stream(0, 9)).unwrap();
    world.run(1000);
    let before = world.map().version;
    for power_w in 1..6 {
        world.order(stream(0, power_w)).unwrap();
        world.run(1000);
    }
    for (node, member) in &world.members {
        let is_spared = matches!(node.role, Role::Gateway | Role::Relay);
        assert_eq!(
            member.map().unwrap().version,
            if is_spared { before } else { world.map().version },
            "{node}"
        );
    }
    assert!(world.moves == moves && world.map().version > before);

    world.order(Order::Arm { region: None, armed: false }).unwrap();
    world.order(stream(1, 0)).unwrap();
    world.run(500);
    assert!(world.members.values().all(|it| !it.map().unwrap().settings.regions[0].armed));
}

#[test]
fn a_stream_is_entered_again_after_a_stop_and_its_retries_are_known_as_long_as_any() {
    let mut state = (*World::start(founding(2, 2, 4, 2)).state).clone();
    give(&mut state, "scada", 0, stream(0, 1));
    let first = state.map_version();
    [true, false].into_iter().for_each(|stop| give(&mut state, "anna", 1, Order::EmergencyStop { stop }));
    (0..4000).for_each(|_| give(&mut state, "scada", 2, stream(0, 50)));
    assert_eq!((state.audit.len(), &state.audit.back().unwrap().order), (4, &stream(0, 50)));
    assert!(state.outcome(first).is_some());
}

#[test]
fn a_sale_ends_the_test_that_would_run_into_it_and_no_other() {
    let mut world = World::start(founding(2, 2, 4, 2));
    let trial = Trial { product: Product::FcrN, period_s: Some(10), hold_s: 60 };
    (0..2).for_each(|region| _ = world.order(Order::Test { region, capacity_w: 1000, trial }).unwrap());
    let bookings = days(&world.state);
    for (sold, runs_on) in [(&bookings[8..], true), (&bookings[..], false)] {
        world.order(Order::Schedule { bookings: sold.into() }).unwrap();
        assert_eq!([0, 1].map(|it| world.map().settings.regions[it].dispatch.is_some()), [true, runs_on]);
    }
}

#[test]
fn whatever_suspends_a_test_ends_it_and_a_dispatch_stays() {
    let trial = Trial { product: Product::FcrN, period_s: Some(10), hold_s: 60 };
    let manual = Order::Manual { region: None, activation: 0, for_s: 1 };
    for order in [Order::EmergencyStop { stop: true }, Order::Arm { region: None, armed: false }, manual] {
        let mut state = (*World::start(founding(2, 2, 4, 2)).state).clone();
        give(&mut state, "anna", 1, Order::Test { region: 0, capacity_w: 1000, trial });
        give(&mut state, "scada", 1, stream(1, 5));
        give(&mut state, "anna", 2, order);
        let regions = &state.cluster.as_ref().unwrap().map.settings.regions;
        assert_eq!([0, 1].map(|it| regions[it].dispatch.is_some()), [false, true]);
        assert_eq!(state.audit.back().unwrap().note, "ends the test of region 0");
    }
}
