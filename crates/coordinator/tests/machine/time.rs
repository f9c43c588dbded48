//! Cluster time across restarts and stepped wall clocks.

use nordlicht_core::message::admin::Order;
use nordlicht_core::message::lease::{Ask, LeaseMessage, Request};
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox, Role};
use nordlicht_state::Command;
use nordlicht_wire::Window;

use crate::world::{Devices, WALL_US, World, founding, info};

/// Cluster time minus true time, on which every running node must agree.
#[track_caller]
fn error_ms(world: &World) -> i64 {
    let now = Mono(world.now);
    let members = world.members.values().map(|member| member.time(now));
    let times: Vec<_> =
        members.chain(world.coordinators.values().map(|coordinator| coordinator.time(now))).collect();
    assert!(times.iter().all(|time| time.unwrap().0.abs_diff(times[0].unwrap().0) < 1000), "{times:?}");
    (times[0].unwrap().0 as i64 - (WALL_US + world.now) as i64) / 1000
}

fn blackout(world: &mut World, ms: u64, wall_steps_s: [i64; 3], hit: impl Fn(NodeId) -> bool) {
    let nodes: Vec<NodeId> = world.map().nodes.keys().copied().filter(|&node| hit(node)).collect();
    nodes.iter().for_each(|&node| world.kill(node));
    world.run(ms);
    world.wall_steps_s = wall_steps_s;
    nodes.iter().for_each(|&node| world.boot(node));
    world.run(if world.devices == Devices::Running { 800 } else { 3000 });
}

#[test]
fn steps_while_running_make_no_jump_even_after_a_blackout() {
    let mut world = World::start(founding(2, 2, 4, 1));
    world.wall_steps_s = [3600, -3600, 7200];
    world.run(2000);
    assert!((0..=1).contains(&error_ms(&world)), "500 ppm of 2 s");
    blackout(&mut world, 4000, [3600, -3600, 7200], |_| true);
    assert!((0..=2).contains(&error_ms(&world)), "500 ppm of 5 s");
}

#[test]
fn the_time_follows_the_median_wall_clock_at_a_bounded_rate() {
    for (steps, sign) in [([1, 1, -3600], 1), ([3600, -1, -1], -1), ([3600, 0, -3600], 0), ([0, 0, 3600], 0)]
    {
        let mut world = World::start(founding(2, 2, 4, 1));
        world.wall_steps_s = steps;
        world.run(100_000);
        let [agreed, _] = world.coordinators[&0].offsets_us(Mono(world.now));
        assert!(error_ms(&world).abs_diff(50 * sign) <= 1, "{steps:?}: {}", error_ms(&world));
        assert!(agreed.unwrap().abs_diff(-950_000 * sign) <= 1000);
        world.run(2_200_000);
        assert!(error_ms(&world).abs_diff(1000 * sign) <= 1, "{steps:?}: {}", error_ms(&world));
    }
}

#[test]
fn one_wall_clock_of_two_moves_nothing() {
    let mut world = World::start(founding(2, 2, 4, 1));
    world.kill(Role::Coordinator.node(2));
    for step in [3600, -3600] {
        world.wall_steps_s = [step, 0, 0];
        world.run(60_000);
        assert_eq!(error_ms(&world), 0);
    }
}

#[test]
fn one_clock_stepped_during_a_blackout_is_outvoted() {
    for (ms, step) in [(4000, 3600), (4000, -3600), (20, 3600)] {
        let mut world = World::start(founding(2, 2, 4, 1));
        blackout(&mut world, ms, [step, 0, 0], |_| true);
        assert_eq!(error_ms(&world), 0);
    }
}

#[test]
fn a_bare_majority_with_one_stepped_clock_takes_the_other() {
    for step in [3600, -3600] {
        let mut world = World::start(founding(2, 2, 4, 1));
        world.kill(Role::Coordinator.node(2));
        blackout(&mut world, 4000, [step, 0, 0], |node| node != Role::Coordinator.node(2));
        assert_eq!(error_ms(&world), 0);
    }
}

#[test]
fn nodes_that_outlive_the_coordinators_hand_the_time_back() {
    let mut world = World::start(founding(2, 2, 4, 1));
    blackout(&mut world, 4000, [3600; 3], |node| node.role == Role::Coordinator);
    assert!((0..=1).contains(&error_ms(&world)), "500 ppm of 3 s");
}

/// The devices lose power with the servers, and come back after `off_ms`. Returns cluster time's error.
fn all_dark(world: &mut World, ms: u64, off_ms: u64, wall_steps_s: [i64; 3]) -> i64 {
    (world.saved_until, world.devices) = (world.now, Devices::Rebooted(world.now + off_ms * 1000));
    blackout(world, ms, wall_steps_s, |_| true);
    error_ms(world)
}

#[test]
fn wall_clocks_that_were_set_back_lose_only_the_time_for_which_devices_were_off() {
    let cases = [
        ([-3600; 3], 1000, -1300),
        ([-6; 3], 1000, -1300),
        ([-6; 3], 5000, -5300),
        ([-3600; 3], 8500, -8800),
        // Possible, so they are believed.
        ([-2; 3], 5000, -2000),
        ([-6, 0, -6], 1000, 0),
        ([0; 3], 100, 0),
        ([0; 3], 8500, 0),
    ];
    for (steps, off_ms, expected) in cases {
        let error = all_dark(&mut World::start(founding(2, 2, 4, 1)), 8000, off_ms, steps);
        assert!(error.abs_diff(expected) <= 20, "{steps:?}, off for {off_ms} ms: {error}");
    }
}

#[test]
fn dates_are_unsure_from_when_the_wall_clocks_are_disproved_until_the_time_agrees_with_them() {
    let unsure = |world: &World| world.map().settings.time_unsure.clone();
    for (steps, marks) in [([0; 3], 0), ([-6, 0, 0], 0), ([-6, 0, -6], 1)] {
        let mut world = World::start(founding(2, 2, 4, 1));
        all_dark(&mut world, 8000, 1000, steps);
        assert_eq!(unsure(&world).len(), marks, "{steps:?}");
    }
    let mut world = World::start(founding(2, 2, 4, 1));
    let before = ClusterTime(WALL_US + world.now).window();
    all_dark(&mut world, 8000, 100, [-3600; 3]);
    let [open] = &unsure(&world)[..] else { panic!("{:?}", unsure(&world)) };
    assert!((before..before.plus(50)).contains(&open.start) && open.end == Window::NEVER);
    // The clocks are set right, and the time is 400 ms behind them.
    world.wall_steps_s = [0; 3];
    world.run(200_000);
    assert_eq!(unsure(&world)[0].end, Window::NEVER);
    world.run(300_000);
    assert!(unsure(&world)[0].end < Window::NEVER && error_ms(&world).abs() < 200);
}

#[test]
fn dates_are_unsure_while_most_wall_clocks_disagree_with_the_time() {
    let mut world = World::start(founding(2, 2, 4, 1));
    for steps in [[3600, 0, 0], [1; 3]] {
        world.wall_steps_s = steps;
        world.run(2000);
        assert_eq!(world.map().settings.time_unsure, []);
    }
    let stepped = ClusterTime(WALL_US + world.now).window();
    for steps in [[3600, 0, -60], [0; 3]] {
        world.wall_steps_s = steps;
        world.run(2000);
    }
    let [unsure] = &world.map().settings.time_unsure[..] else { panic!("not one unsure time") };
    assert!(
        unsure.start.0.abs_diff(stepped.0) <= 2 && unsure.end.0.abs_diff(stepped.0 + 10) <= 3,
        "{unsure:?}"
    );
}

#[test]
fn the_doubt_goes_back_to_a_blackout_after_which_only_the_wall_clocks_gave_the_time() {
    for has_survivors in [false, true] {
        let mut world = World::start(founding(2, 2, 4, 1));
        world.devices = Devices::Running;
        match has_survivors {
            true => blackout(&mut world, 8000, [0; 3], |_| true),
            false => _ = all_dark(&mut world, 8000, 1000, [0; 3]),
        }
        let resumed = ClusterTime(WALL_US + world.now).window();
        // No coordinator that chose the time is left.
        (0..3).for_each(|index| {
            blackout(&mut world, 2000, [0; 3], |node| node == Role::Coordinator.node(index))
        });
        let stepped = ClusterTime(WALL_US + world.now).window();
        world.wall_steps_s = [3600; 3];
        world.run(2000);
        let [unsure] = &world.map().settings.time_unsure[..] else { panic!("not one unsure time") };
        let expected = if has_survivors { stepped..stepped.plus(3) } else { resumed.minus(20)..resumed };
        assert!(
            expected.contains(&unsure.start) && unsure.end == Window::NEVER,
            "{unsure:?}, not from {expected:?}"
        );
    }
}

#[test]
fn a_wait_counts_for_no_more_than_a_backlog() {
    assert_eq!(all_dark(&mut World::start(founding(2, 2, 4, 1)), 700_000, 0, [-3600; 3]) / 1000, -99);
}

#[test]
fn time_resumes_beyond_readings_that_were_saved_after_the_last_mark() {
    let mut world = World::start(founding(3, 2, 4, 1));
    (0..3).for_each(|index| world.kill(Role::Coordinator.node(index)));
    world.run(20_000);
    assert!((-2400..-2200).contains(&all_dark(&mut world, 3000, 2000, [-15; 3])));
}

#[test]
fn devices_that_waited_before_the_blackout_do_not_condemn_right_clocks() {
    let mut world = World::start(founding(3, 2, 4, 1));
    (world.saved_until, world.devices) = (world.now, Devices::Rebooted(world.now + 500_000));
    world.run(20_000);
    blackout(&mut world, 3000, [0; 3], |_| true);
    assert_eq!(error_ms(&world), 0);
}

#[test]
fn devices_that_waited_while_others_reported_do_not_condemn_right_clocks() {
    for waited_ms in [600, 9000, 300_000] {
        let mut world = World::start(founding(3, 2, 4, 1));
        let booted = world.now;
        world.run(waited_ms);
        (world.saved_until, world.absent_for_ms) = (world.now, waited_ms as i64);
        world.devices = Devices::Rebooted(booted);
        blackout(&mut world, 3000, [0; 3], |_| true);
        assert_eq!(error_ms(&world), 0, "{waited_ms}");
    }
}

#[test]
fn a_few_that_lie_about_their_uptime_do_not_move_right_clocks() {
    let mut world = World::start(founding(3, 2, 4, 1));
    world.run(20_000);
    (world.saved_until, world.devices, world.rebooted) = (world.now, Devices::Rebooted(0), 24);
    blackout(&mut world, 3000, [0; 3], |_| true);
    assert_eq!(error_ms(&world), 0);
}

#[test]
fn devices_overrule_wall_clocks_that_all_stepped_in_a_blackout() {
    for (step, error) in [(3600, -8), (-3600, -8), (2, -8), (-2, -8), (0, 0)] {
        let mut world = World::start(founding(2, 2, 4, 1));
        world.devices = Devices::Running;
        blackout(&mut world, 4000, [step; 3], |_| true);
        // It has begun to follow the wall clocks.
        assert!([error, error + step.signum()].contains(&error_ms(&world)), "{step}");
    }
}

#[test]
fn while_no_device_is_heard_wall_clocks_move_nothing() {
    for (step, error) in [(86_400 * 365, -8), (3600, -8), (30, -8), (-2, -8), (-3600, -8), (0, 0)] {
        let mut world = World::start(founding(2, 2, 4, 1));
        world.devices = Devices::Silent;
        for _ in 0..2 {
            blackout(&mut world, 4000, [step; 3], |_| true);
            assert!((-12_000..-3000).contains(&error_ms(&world)), "{}", error_ms(&world));
            assert!(world.members.values().all(|member| !member.time_is_sure()));
        }
        world.devices = Devices::Running;
        world.run(400);
        assert_eq!(error_ms(&world), error);
        assert!(world.members.values().all(|member| member.time_is_sure()));
    }
}

#[test]
fn a_tentative_time_outlives_its_coordinators_and_yields_to_the_wall_clocks_when_devices_have_none() {
    let mut world = World::start(founding(2, 2, 4, 1));
    world.devices = Devices::Silent;
    blackout(&mut world, 4000, [0; 3], |_| true);
    blackout(&mut world, 1000, [0; 3], |node| node.role == Role::Coordinator);
    assert!(world.coordinators.values().all(|coordinator| coordinator.is_tentative(Mono(world.now))));
    world.devices = Devices::Rebooted(world.now);
    world.run(600);
    assert_eq!(error_ms(&world), 0);
}

/// With every disk restored from a backup, the true age is the only bound on the epochs that were granted.
#[test]
fn no_lease_rests_on_a_tentative_time() {
    let (controller, mut world) = (Role::Controller.node(0), World::start(founding(2, 2, 4, 1)));
    world.order(Order::AddNode { node: controller, info: info(99, 0) }).unwrap();
    let floor = |world: &mut World| {
        let request =
            Request { boot: 1, sent: Mono(world.now), asks: vec![(0, Ask::Watch)], ..Request::default() };
        let (message, mut out) = (Message::Lease(LeaseMessage::Request(request)), Outbox::default());
        world.coordinators.get_mut(&0).unwrap().on_message(Mono(world.now), controller, message, &mut out);
        let (_, Message::Lease(LeaseMessage::Reply(reply))) = out.0.pop()? else { return None };
        Some(reply.answers[0].epoch)
    };
    world.devices = Devices::Silent;
    blackout(&mut world, 20_000, [0; 3], |node| node != controller);
    assert_eq!(floor(&mut world), None);
    world.devices = Devices::Running;
    world.run(400);
    assert!(floor(&mut world).is_some_and(|floor| floor.0 > 23_000 && floor < world.state.epochs.ceiling));
}

#[test]
fn late_votes_overrule_only_wall_clocks_that_disagree() {
    for (late_ms, steps, error) in
        [(630, [0; 3], 0), (630, [0, 0, 60], 0), (630, [0, 60, -1], -630), (1500, [0; 3], -1500)]
    {
        let mut world = World::start(founding(2, 2, 4, 1));
        (world.devices, world.votes_late_us) = (Devices::Running, late_ms * 1000);
        blackout(&mut world, 4000, steps, |_| true);
        assert!(error_ms(&world).abs_diff(error) <= 1, "{late_ms} ms, {steps:?}: {}", error_ms(&world));
    }
}

#[test]
fn a_few_devices_that_kept_the_time_count_once_the_wall_clocks_are_disproved() {
    for (ahead_s, step, error) in [(0, -3600, 0), (3600, -3600, -5300), (60, 0, 0)] {
        let mut world = World::start(founding(2, 2, 4, 1));
        world.survivors_ahead_s = Some(ahead_s);
        let found = all_dark(&mut world, 8000, 5000, [step; 3]);
        assert!(found.abs_diff(error) <= 40, "{ahead_s} s ahead, wall clocks by {step}: {found}");
    }
}

#[test]
fn orders_that_were_given_at_a_tentative_time_last_as_long_as_they_say() {
    let mut world = World::start(founding(2, 2, 4, 3));
    let setpoint = |region| Order::Manual { region: Some(region), activation: -500, for_s: 25 };
    world.order(setpoint(0)).unwrap();
    world.devices = Devices::Silent;
    blackout(&mut world, 30_000, [0; 3], |_| true);
    let (given, at) = (world.now, world.coordinators[&0].time(Mono(world.now)).unwrap());
    let dispatch = Order::Dispatch {
        region: 1,
        power_w: 1,
        for_s: 25,
        ramp_s: 0,
        reserve_w: 1,
        for_stream: Default::default(),
    };
    let give = |world: &mut World, id, order| {
        let (who, precondition) = (String::new(), Default::default());
        world.commit(&Command::Order { id, at, token: 1, who, order, precondition });
    };
    give(&mut world, 1001, dispatch);
    give(&mut world, 1002, setpoint(1));
    world.devices = Devices::Running;
    world.run(400);
    // It was on its way while the time stepped.
    give(&mut world, 1003, setpoint(2));
    let regions = &world.map().settings.regions;
    let left_ms = |until: ClusterTime| (until.0 as i64 - (WALL_US + given) as i64) / 1000;
    assert!(left_ms(regions[0].manual.unwrap().until) < 0);
    for until in [
        regions[1].manual.unwrap().until,
        regions[1].dispatch.unwrap().until,
        regions[2].manual.unwrap().until,
    ] {
        assert!(left_ms(until).abs_diff(25_000) <= 20, "{}", left_ms(until));
    }
    assert!(world.map().version > WALL_US + given, "a history that began at a tentative time leaps again");
}

#[test]
fn founders_that_restart_before_the_founding_still_get_the_time() {
    let mut world = World::start(founding(3, 2, 12, 3));
    let nodes = Vec::from_iter(world.map().nodes.keys().copied());
    (world.state, world.marks) = Default::default();
    for leader in [None, Some(0)] {
        nodes.iter().for_each(|node| world.kill(*node));
        nodes.iter().for_each(|node| world.boot(*node));
        world.elect(leader);
        world.run(3000);
    }
    assert!(world.state.cluster.is_some());
}

#[test]
fn a_cluster_that_is_formed_again_outranks_the_versions_and_epochs_of_the_first() {
    let mut world = World::start(founding(3, 2, 12, 3));
    assert!(world.map().version < 100);
    let coordinators = [0, 1, 2].map(|index| Role::Coordinator.node(index));
    coordinators.into_iter().for_each(|node| world.kill(node));
    (world.state, world.marks) = Default::default();
    coordinators.into_iter().for_each(|node| world.boot(node));
    world.run(3000);
    assert!(world.map().version > WALL_US && world.state.epochs.voters.floor.0 > WALL_US / 1000);
}

#[test]
fn orders_of_a_tentative_time_keep_their_length_through_further_power_cuts() {
    for is_step_seen in [true, false] {
        let mut world = World::start(founding(2, 2, 4, 2));
        world.devices = Devices::Silent;
        let ends = [0, 1].map(|region| {
            blackout(&mut world, 60_000, [0; 3], |_| true);
            let (id, at) = (1000 + u64::from(region), world.coordinators[&0].time(Mono(world.now)).unwrap());
            let order = Order::Manual { region: Some(region), activation: -500, for_s: 100 };
            world.commit(&Command::Order {
                id,
                at,
                token: 1,
                who: String::new(),
                order,
                precondition: Default::default(),
            });
            WALL_US + world.now + 100_000_000
        });
        world.devices = Devices::Running;
        blackout(&mut world, 2000, [0; 3], |_| !is_step_seen);
        for (region, end) in world.map().settings.regions.iter().zip(ends) {
            assert!(region.manual.unwrap().until.0.abs_diff(end) <= 20_000, "{is_step_seen}");
        }
    }
}

#[test]
fn a_log_that_has_not_heard_of_the_first_readings_does_not_vouch_for_the_wall_clocks() {
    let mut world = World::start(founding(2, 2, 4, 1));
    std::sync::Arc::make_mut(&mut world.state).cluster.as_mut().unwrap().stocked.clear();
    world.devices = Devices::Silent;
    blackout(&mut world, 4000, [3600; 3], |_| true);
    assert!(world.coordinators.values().all(|it| it.is_tentative(Mono(world.now))));
}
