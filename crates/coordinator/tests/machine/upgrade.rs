//! What the entries of earlier releases do, and which nodes may adopt a data folder that names no owner.

use std::sync::Arc;

use nordlicht_core::catalogue::{Change, Edit};
use nordlicht_core::message::admin::{Order, Precondition};
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox, Placement, Role};
use nordlicht_state::{Command, Format, Founding, Plan, Restore, State};

use crate::world::{WALL_US, World, founding};

fn may_adopt(world: &mut World, node: NodeId) -> bool {
    let (mut out, question) = (Outbox::default(), Message::Member(MemberMessage::MayAdopt));
    world.coordinators.get_mut(&1).unwrap().on_message(Mono(world.now), node, question, &mut out);
    let [(_, Message::Member(MemberMessage::Adoption { expected, .. }))] = out.0[..] else {
        panic!("{out:?}")
    };
    expected
}

#[test]
fn only_a_node_that_has_not_been_heard_since_the_upgrade_may_adopt() {
    let (founding, [early, late]) = (founding(3, 2, 3, 2), [0, 1].map(|index| Role::Gateway.node(index)));
    let mut world = World::start(founding.clone());
    assert!(!may_adopt(&mut world, early), "a new cluster has no folders to adopt");

    founding.nodes.keys().for_each(|node| world.kill(*node));
    world.state = State::default().into();
    world.commit(&Command::Found { founding: founding.clone(), at: ClusterTime(WALL_US), follows: false });
    founding.nodes.keys().filter(|node| **node != late).for_each(|node| world.boot(*node));
    world.run(8000);
    assert_eq!([early, late].map(|node| may_adopt(&mut world, node)), [false, true]);
    world.boot(late);
    world.run(1000);
    assert!(!may_adopt(&mut world, late));
}

/// A log as 0.3.0 wrote it, where each entry's version was its index.
struct OldLog(State, u64);

impl OldLog {
    fn found(founding: Arc<Founding>) -> Self {
        let (mut log, at) = (Self(State::default(), 0), ClusterTime(WALL_US));
        log.add(Command::Boot {
            coordinator: 0,
            boot: 1,
            at,
            format: Format::V2,
            restored_to: None,
            beginning: None,
        });
        log.add(Command::Found { founding, at, follows: false });
        log
    }

    fn add(&mut self, command: Command) {
        self.1 += 1;
        self.0.apply(self.1, &command);
    }

    #[track_caller]
    fn confirmed(&mut self, order: Order) {
        let (id, at) = (self.1, ClusterTime(WALL_US));
        let precondition = Precondition { seen: self.1, ..Precondition::default() };
        self.add(Command::Order { id, at, token: 0, who: String::new(), order, precondition });
        assert!(self.0.outcome(id).is_some_and(Result::is_ok), "{:?}", self.0.outcome(id));
    }
}

#[test]
fn the_orders_after_a_rebuild_of_0_3_stand() {
    let archived = Some((Default::default(), ClusterTime(WALL_US)));
    let mut log = OldLog::found(Arc::new(Founding { archived, ..Founding::clone(&founding(3, 2, 3, 2)) }));
    for stop in [false, true, false] {
        log.confirmed(Order::EmergencyStop { stop });
    }
    assert_eq!(log.0.map_version(), log.1);
}

#[test]
fn a_removal_that_0_3_has_confirmed_stands() {
    let mut log = OldLog::found(founding(4, 2, 1, 1));
    let old = log.0.cluster.as_ref().unwrap().map.placements[0];
    let others = Vec::from_iter((0..4).filter(|it| ![old.owner, old.copy].contains(it)));
    let placements = vec![(0, Placement { owner: others[0], copy: others[1], ..old })];
    let at = ClusterTime(WALL_US);
    log.add(Command::Plan(Plan { map_version: log.1, placements, at, ..Plan::default() }));
    let sealed = Change::Sealed { until: at.window().plus(3000), files: Vec::new(), sources: others };
    log.add(Command::Catalogue(Edit { basis: log.1, at, changes: vec![sealed] }));
    let node = Role::Gateway.node(0);
    assert!([old.owner, old.copy].contains(&node.index));
    log.confirmed(Order::DrainNode { node });
    log.confirmed(Order::RemoveNode { node });
}

#[test]
fn a_new_cluster_is_founded_by_the_newest_rules_though_a_founder_is_away() {
    let founding = founding(3, 2, 3, 2);
    let mut world = World::start(founding.clone());
    founding.nodes.keys().for_each(|node| world.kill(*node));
    (world.state, world.marks) = Default::default();
    founding
        .nodes
        .keys()
        .filter(|node| **node != Role::Coordinator.node(2))
        .for_each(|node| world.boot(*node));
    world.run(8000);
    assert!(world.state.cluster.is_some());
    assert_eq!(world.state.format, Format::NEWEST);
}

/// Two coordinators of this release start on a log of format 5.
fn two_upgraded(restore: Option<Restore>) -> World {
    let founding = founding(3, 2, 3, 2);
    let mut world = World::start(founding.clone());
    founding.nodes.keys().for_each(|node| world.kill(*node));
    (world.state, world.aggregators_report) = (Arc::default(), true);
    world.commit(&Command::Upgrade(Format::V5));
    world.commit(&Command::Found { founding: founding.clone(), at: ClusterTime(WALL_US), follows: false });
    founding
        .nodes
        .keys()
        .filter(|node| **node != Role::Coordinator.node(2))
        .for_each(|node| world.boot(*node));
    world.coordinators.values_mut().for_each(|it| it.start.restore.clone_from(&restore));
    world.run(8000);
    assert!(world.coordinators.values().all(|it| it.cluster().is_some()));
    world
}

#[test]
fn the_new_rules_wait_until_every_node_that_stores_data_runs_and_knows_them() {
    let mut world = two_upgraded(None);
    assert_eq!(world.state.format, Format::V5);
    let last = [Role::Coordinator.node(2), Role::Aggregator.node(0), Role::Gateway.node(1)];
    world.outdated.extend(last);
    world.run(2000);
    for node in last {
        world.boot(Role::Coordinator.node(2));
        world.run(3000);
        assert_eq!(world.state.format, Format::V5, "before {node}");
        world.outdated.remove(&node);
    }
    world.run(2000);
    assert_eq!(world.state.format, Format::NEWEST);
    assert!(world.members[&Role::Gateway.node(0)].runs_release_0_6());
    let snapshot = world.state.encode(Vec::new());
    assert_eq!(State::decode(&snapshot).unwrap().encode(Vec::new()), snapshot);
}

#[test]
fn gateways_are_told_to_take_carried_readings_while_one_may_be_of_0_5_1() {
    let mut world = two_upgraded(None);
    let is_told = |world: &mut World| {
        world.told_to_take_carried.clear();
        world.run(1000);
        world.told_to_take_carried.contains(&Role::Gateway.node(0))
    };
    assert!(is_told(&mut world));
    world.boot(Role::Coordinator.node(2));
    world.run(3000);
    assert_eq!((world.state.format, is_told(&mut world)), (Format::V6, false));
}

#[test]
fn the_new_rules_wait_no_longer_for_a_coordinator_that_is_removed() {
    let (mut world, node) = (two_upgraded(None), Role::Coordinator.node(2));
    world.order(Order::DrainNode { node }).unwrap();
    world.run(5000);
    world.order(Order::RemoveNode { node }).unwrap();
    world.run(1000);
    assert_eq!(world.state.format, Format::NEWEST);
}

#[test]
fn an_old_backup_is_restored_by_the_new_rules_without_those_that_are_gone() {
    let restore = Restore { ends: ClusterTime(WALL_US), last_index: 2, coordinators: None };
    assert_eq!(two_upgraded(Some(restore)).state.format, Format::NEWEST);
}

#[test]
fn a_restore_shuts_out_no_node_of_the_older_release() {
    let mut world = two_upgraded(None);
    let backup = crate::restores::Backup::of(&mut world);
    world.outdated.insert(Role::Gateway.node(1));
    backup.restore(&mut world, &[]);
    assert!(world.state.format == Format::V5 && world.members[&Role::Gateway.node(1)].map().is_some());
}

#[test]
fn a_log_of_format_4_refuses_the_orders_that_0_5_did_and_no_others() {
    let mut log = OldLog::found(founding(2, 2, 4, 2));
    log.add(Command::Upgrade(Format::V4));
    let time = |ms: u64| ClusterTime(ms * 1000);
    let dated = |ms| Precondition { given: Some(time(ms)), ..Precondition::default() };
    let (stream, clear) =
        (Order::Stream { region: 0, power_w: 1, hold_s: 60 }, Order::ClearDispatch { region: None });
    let [stop, resume] = [true, false].map(|stop| Order::EmergencyStop { stop });
    for (order, [given, at], late, dates) in [
        (&stream, [14_000, 20_000], &stream, [(10_000, true), (13_990, false), (18_000, false)]),
        (&stream, [24_000, 25_000], &clear, [(10_000, false), (23_000, false), (26_000, false)]),
        (&clear, [30_000, 30_000], &stream, [(29_000, true), (29_990, false), (31_000, false)]),
        (&stop, [40_000, 40_000], &resume, [(39_999, true), (40_000, true), (40_001, false)]),
        (&stream, [39_000, 41_000], &stream, [(38_000, true), (39_000, false), (42_000, false)]),
    ] {
        log.add(Command::of_order(at, time(at), (1, String::new()), order.clone(), dated(given)));
        assert!(log.0.outcome(at).is_some_and(Result::is_ok), "{order:?}");
        assert_eq!(dates.map(|(ms, _)| (ms, log.0.voids(late, "", &dated(ms)).is_some())), dates);
    }
}

#[test]
fn no_restart_undoes_the_upgrade_though_a_gateway_stays_away() {
    let (mut world, founding) = (two_upgraded(None), founding(3, 2, 3, 2));
    let (gateway, absent) = (Role::Gateway.node(0), Role::Gateway.node(1));
    world.boot(Role::Coordinator.node(2));
    world.run(3000);
    assert!(world.members[&gateway].runs_release_0_6());

    founding.nodes.keys().for_each(|node| world.kill(*node));
    founding.nodes.keys().filter(|it| **it != absent).for_each(|node| world.boot(*node));
    world.run(8000);
    assert!(world.members[&gateway].runs_release_0_6());
}

#[test]
fn a_gateway_that_goes_back_after_the_upgrade_counts_as_down() {
    let (mut world, gateway) = (World::start(founding(3, 2, 3, 2)), Role::Gateway.node(0));
    for is_upgraded in [true, false, true] {
        world.outdated = (!is_upgraded).then_some(gateway).into_iter().collect();
        world.boot(gateway);
        world.run(8000);
        assert_eq!(world.map().nodes[&gateway].state == nordlicht_core::NodeState::Up, is_upgraded);
    }
}
