//! A stop wins over every resume that was given before it, and an objection never undoes an outcome.

use std::sync::Arc;

use nordlicht_core::message::admin::{
    AdminMessage, Date, FORCED_TWIN, Order, Precondition, Refusal, Reply, Request,
};
use nordlicht_core::message::lease::{self, Ask, LeaseMessage};
use nordlicht_core::message::packed::Trailer;
use nordlicht_core::token::{Token, TokenRole, dated_id};
use nordlicht_core::{ClusterTime, Message, Mono, Outbox, Role};
use nordlicht_state::{Beginning, Command, Restore, State};
use nordlicht_wire::SigningKey;

use crate::world::{WALL_US, World, founding, info};

const STOP: Order = Order::EmergencyStop { stop: true };
const RESUME: Order = Order::EmergencyStop { stop: false };

fn stream(power_w: i64) -> Order {
    Order::Stream { region: 0, power_w, hold_s: 60 }
}

fn founded() -> State {
    let mut world = World::start(founding(3, 2, 4, 2));
    world.run(3000);
    (*world.state).clone()
}

/// Whether the order, which reaches the log at `at`, is carried out.
fn give(state: &mut State, id: u64, order: Order, given: u64, at: u64) -> bool {
    let precondition = Precondition { given: Some(ClusterTime(given)), ..Precondition::default() };
    let command =
        Command::Order { id, at: ClusterTime(at), token: 1, who: String::new(), order, precondition };
    state.apply(state.map_version() + 1, &command);
    matches!(state.outcome(id), Some(Ok(Reply::Done { .. })))
}

#[test]
fn only_what_would_lift_a_later_halt_is_void() {
    let arm = |region, armed| Order::Arm { region, armed };
    for (first, late, is_void) in [
        (STOP, RESUME, true),
        (RESUME, STOP, false),
        (arm(Some(0), false), arm(Some(0), true), true),
        (arm(None, false), arm(Some(0), true), true),
        (arm(Some(0), false), arm(None, true), true),
        (arm(Some(0), true), arm(Some(0), false), false),
        (Order::ClearManual { region: None }, arm(Some(0), true), false),
        (arm(None, false), RESUME, false),
        (STOP, stream(0), true),
        (arm(None, false), stream(0), true),
    ] {
        let mut state = founded();
        assert!(give(&mut state, 1, first.clone(), 19, 20));
        assert_eq!(give(&mut state, 2, late.clone(), 10, 30), !is_void, "{late:?} after {first:?}");
        assert!(give(&mut state, 3, late, 21, 40));
    }
}

#[test]
fn an_objection_is_the_outcome_only_if_it_comes_first() {
    let (mut state, refusal) = (founded(), Refusal::Conflict("no".into()));
    assert!(give(&mut state, 1, STOP, 1, 1));
    for id in [1, 2] {
        state.apply(state.map_version() + 1, &Command::Refuse { id, refusal: refusal.clone() });
    }
    assert!(matches!(state.outcome(1), Some(Ok(_))));
    assert!(!give(&mut state, 2, RESUME, 2, 2));
    assert_eq!(state.outcome(2), Some(&Err(refusal)));
}

#[test]
fn a_retry_that_adds_force_acts_only_if_the_order_has_not() {
    let mut state = founded();
    assert!(give(&mut state, 1, STOP, 1, 1) && give(&mut state, 2, RESUME, 2, 2));
    assert!(give(&mut state, 1 ^ FORCED_TWIN, STOP, 3, 3));
    assert_eq!(state.audit.len(), 2);

    state.apply(
        state.map_version() + 1,
        &Command::Refuse { id: 4, refusal: Refusal::NeedsForce("odd".into()) },
    );
    assert!(give(&mut state, 4 ^ FORCED_TWIN, STOP, 4, 4) && give(&mut state, 4, STOP, 5, 5));
    assert_eq!(state.audit.len(), 3);
}

#[test]
fn a_full_list_of_revocations_drops_the_expired_and_no_other() {
    const NOW_MS: u64 = 1_900_000_000_000;
    let ends = |number| [Some(NOW_MS - 86_400_000), Some(NOW_MS + 1), None][number as usize % 3];
    let ids = Vec::from_iter((0..10_000).map(|number| dated_id(number << 32, ends(number))));
    let mut state = founded();
    Arc::make_mut(&mut state.cluster.as_mut().unwrap().map).settings.revoked_tokens.extend(&ids);
    assert!(give(&mut state, 1, Order::RevokeToken { id: 7 }, 0, NOW_MS * 1000));
    let settings = &state.cluster.unwrap().map.settings;
    assert!(
        ids.iter().enumerate().all(|(number, id)| settings.revoked_tokens.contains(id) == (number % 3 > 0))
    );
    assert_eq!(settings.revocations(), 10_001);
}

#[test]
fn a_coordinator_that_is_slow_to_enter_a_restore_does_not_undo_the_resume() {
    let mut world = World::start(founding(2, 2, 4, 1));
    let started = ClusterTime(WALL_US + world.now);
    let enter = |world: &mut World| {
        world.run(200);
        let restore = Some(Restore { ends: started, last_index: 1, coordinators: None });
        world.commit(&Command::Begin(Beginning {
            started,
            restore,
            ..Beginning::at(ClusterTime(WALL_US + world.now))
        }));
        world.map().settings.emergency_stop
    };
    assert!(enter(&mut world));
    world.order(Order::EmergencyStop { stop: false }).unwrap();
    assert!(!enter(&mut world));
}

#[test]
fn no_node_gets_the_map_of_a_backup_whose_coordinators_have_been_replaced() {
    let mut world = World::start(founding(2, 2, 4, 1));
    let (nodes, ends) = (world.map().nodes.clone(), ClusterTime(WALL_US + world.now));
    nodes.keys().for_each(|node| world.kill(*node));
    nodes.keys().for_each(|node| world.boot(*node));
    let kept = (0..3).map(|index| (index, nodes[&Role::Coordinator.node(index)].clone()));
    let coordinators = Some(kept.chain([(3, info(99, 0))]).collect());
    let restore = Restore { ends, last_index: u64::MAX, coordinators };
    world.coordinators.values_mut().for_each(|it| it.start.restore = Some(restore.clone()));
    for _ in 0..200 {
        world.run(20);
        assert!(
            world.members.values().filter_map(|it| it.map()).all(|map| map.settings.restored_to.is_some())
        );
    }
    assert!(world.members.values().all(|member| member.map().is_some()));
}

#[test]
fn an_order_is_confirmed_only_once_most_coordinators_have_it_in_their_audit_logs() {
    let mut world = World::start(founding(2, 2, 4, 1));
    world.lagging = [1, 2].into();
    request(&mut world, Order::AddNode { node: Role::Gateway.node(2), info: info(99, 2) });
    world.run(1000);
    assert_eq!((world.state.audit.len(), world.replies.len()), (1, 0));

    world.lagging = [2].into();
    world.commit(&Command::SettleVoters { version: 0 });
    world.run(20);
    assert!(matches!(world.replies[..], [Ok(Reply::Done { .. })]));
}

fn request(world: &mut World, order: Order) {
    request_with(world, order, true);
}

/// As an aggregator passes it on.
pub fn request_with(world: &mut World, order: Order, force: bool) {
    request_as(world, order, Precondition { force, ..Precondition::default() }, ClusterTime(0));
}

fn request_as(world: &mut World, order: Order, precondition: Precondition, arrived_by: ClusterTime) {
    let token = Token {
        id: 1,
        name: "Ingrid".into(),
        role: TokenRole::Admin,
        expires_ms: None,
        errand: None,
        regions: Vec::new(),
    };
    let token = token.mint(&SigningKey::from_bytes(&[1; 32])).unwrap();
    let (id, arrived_by) = (world.now << 8, Trailer(arrived_by));
    let (message, mut out) = (
        AdminMessage::Request { id, token, request: Request::Order(order), precondition, arrived_by },
        Outbox::default(),
    );
    out.send(Role::Coordinator.node(0), Message::Admin(message));
    world.send(Role::Aggregator.node(0), out);
}

/// An aggregator knows only that the order arrived within the last 0.4 s.
#[test]
fn an_order_with_a_vague_arrival_neither_follows_nor_is_followed_by_one_that_was_given_meanwhile() {
    for vague_is_first in [true, false] {
        let mut world = World::start(founding(3, 2, 4, 2));
        world.run(3000);
        let mut send = |is_vague: bool| {
            let at = WALL_US + world.now;
            let date = match is_vague {
                true => Date::Arrival(ClusterTime(at - 400_000)),
                false => Date::Named(ClusterTime(at - 200_000)),
            };
            let (seen, given) = (world.state.map_version(), Some(date.packed()));
            let order = Order::Manual { region: Some(0), activation: 100, for_s: 60 };
            request_as(
                &mut world,
                order,
                Precondition { seen, given, ..Precondition::default() },
                ClusterTime(at),
            );
            world.run(100);
            world.replies.pop()
        };
        let first = send(vague_is_first);
        assert!(matches!(first, Some(Ok(Reply::Done { .. }))), "{first:?}");
        assert_eq!(send(!vague_is_first), Some(Err(Refusal::Outdated)));
    }
}

#[test]
fn a_drain_that_would_leave_every_gateway_on_one_machine_is_refused_with_its_cause() {
    let mut founding = founding(3, 2, 4, 1);
    std::sync::Arc::make_mut(&mut founding)
        .nodes
        .get_mut(&Role::Gateway.node(2))
        .unwrap()
        .peer
        .set_ip([127, 0, 0, 9].into());
    let mut world = World::start(founding);
    for index in [2, 1] {
        request(&mut world, Order::DrainNode { node: Role::Gateway.node(index) });
        world.run(1000);
    }
    assert!(
        matches!(&world.replies[..], [Err(Refusal::Conflict(why)), Ok(_)] if why.contains("two machines"))
    );
}

#[test]
fn a_gateway_that_was_added_by_mistake_on_another_machine_can_go_again() {
    let (mut world, node, mut info) =
        (World::start(founding(2, 2, 4, 1)), Role::Gateway.node(2), info(99, 2));
    info.peer.set_ip([127, 0, 0, 9].into());
    for order in [Order::AddNode { node, info }, Order::DrainNode { node }, Order::RemoveNode { node }] {
        request(&mut world, order);
        world.run(1000);
    }
    assert!(matches!(world.replies[..], [Ok(_), Ok(_), Ok(_)]), "{:?}", world.replies);
}

#[test]
fn a_setpoint_is_judged_once_and_by_the_settings_of_the_log() {
    let power_w =
        |state: &State| state.cluster.as_ref().unwrap().map.settings.regions[0].dispatch.unwrap().power_w;
    let mut state = founded();
    assert!(give(&mut state, 1, stream(29), 10, 10) && give(&mut state, 2, STOP, 20, 20));
    assert!(give(&mut state, 1, stream(29), 10, 30) && power_w(&state) == 29, "a retry changes nothing");
    assert!(!give(&mut state, 3, stream(30), 40, 40) && power_w(&state) == 0);
    assert!(give(&mut state, 4, RESUME, 50, 50));
    assert!(!give(&mut state, 3, stream(30), 40, 60) && power_w(&state) == 0);
    assert!(matches!(state.outcome(3), Some(Err(Refusal::Conflict(_)))));
}

#[test]
fn a_version_refuses_what_would_end_or_release_an_order_that_its_sender_has_not_seen() {
    let manual = Order::Manual { region: Some(0), activation: 1000, for_s: 60 };
    let (end, arm) = (Order::ClearManual { region: Some(0) }, Order::Arm { region: Some(0), armed: true });
    let limit = Order::DefaultLimit { w_per_device: 9000 };
    for (unseen, late, is_void) in [
        (&manual, &RESUME, true),
        (&manual, &arm, true),
        (&manual, &end, true),
        (&stream(5), &Order::ClearDispatch { region: Some(0) }, true),
        (&STOP, &stream(0), true),
        (&stream(5), &RESUME, false),
        (&stream(5), &arm, false),
        (&stream(5), &end, false),
        (&limit, &end, false),
        (&manual, &Order::Arm { region: None, armed: false }, false),
    ] {
        let mut state = founded();
        give(&mut state, 1, STOP, 10, 10);
        let seen = Precondition { seen: state.map_version(), ..Precondition::default() };
        give(&mut state, 2, unseen.clone(), 20, 20);
        assert_eq!(state.voids(late, "", &seen).is_some(), is_void, "{late:?} after {unseen:?}");
    }
}

/// Whether each coordinator answers a controller.
fn grantors(world: &mut World) -> [bool; 3] {
    [0, 1, 2].map(|index| {
        let (now, mut out) = (Mono(world.now), Outbox::default());
        let request =
            lease::Request { boot: 1, sent: now, asks: vec![(0, Ask::Watch)], ..Default::default() };
        let message = Message::Lease(LeaseMessage::Request(request));
        world.coordinators.get_mut(&index).unwrap().on_message(
            now,
            Role::Controller.node(0),
            message,
            &mut out,
        );
        !out.0.is_empty()
    })
}

fn with_a_controller() -> World {
    let mut founding = founding(2, 2, 4, 1);
    Arc::make_mut(&mut founding).nodes.insert(Role::Controller.node(0), info(99, 0));
    World::start(founding)
}

#[test]
fn a_stop_that_the_log_does_not_take_ends_all_leases_until_it_does() {
    let mut world = with_a_controller();
    world.elect(None);
    world.run(2000);
    assert_eq!(grantors(&mut world), [true; 3]);
    request(&mut world, STOP);
    for ms in [2500, 60_000] {
        world.run(ms);
        assert_eq!(grantors(&mut world), [false; 3]);
    }
    world.elect(Some(1));
    world.run(500);
    assert_eq!((world.map().settings.emergency_stop, world.state.audit.len()), (true, 1));
    assert_eq!(grantors(&mut world), [true; 3]);
}

#[test]
fn a_coordinator_that_lags_grants_leases_though_it_never_sees_the_stop_saved() {
    let mut world = with_a_controller();
    world.elect(Some(1));
    world.run(100);
    world.lagging = [0].into();
    request(&mut world, STOP);
    world.run(2000);
    assert!(world.map().settings.emergency_stop);
    assert_eq!(grantors(&mut world), [true; 3]);
}

#[test]
fn an_unsaved_stop_outlasts_an_earlier_resume_whether_that_waits_in_the_log_or_is_tried_again() {
    for is_retried in [false, true] {
        let mut world = with_a_controller();
        world.elect(None);
        let at = ClusterTime(WALL_US + world.now);
        world.run(1000);
        request(&mut world, STOP);
        world.run(3000);
        world.elect(Some(0));
        if is_retried {
            world.coordinators.get_mut(&0).unwrap().on_leader(0, Some(0));
            request(&mut world, RESUME);
        } else {
            world.commit(&Command::of_order(1, at, (1, String::new()), RESUME, Precondition::default()));
        }
        world.run(1000);
        assert!(world.map().settings.emergency_stop);
    }
}

#[test]
fn a_manual_setpoint_suspends_no_later_order_of_power_but_anothers_stream() {
    let manual = Order::Manual { region: None, activation: 1000, for_s: 60 };
    let dispatch = Order::Dispatch {
        region: 0,
        power_w: 1,
        for_s: 9,
        ramp_s: 0,
        reserve_w: 1,
        for_stream: Default::default(),
    };
    let early = Precondition { given: Some(ClusterTime(10)), ..Precondition::default() };
    for (later, are_void) in [(dispatch, [true, true]), (stream(1), [true, false])] {
        let mut state = founded();
        assert!(give(&mut state, 1, later, 20, 20));
        assert_eq!(["", "another"].map(|who| state.voids(&manual, who, &early).is_some()), are_void);
    }
}
