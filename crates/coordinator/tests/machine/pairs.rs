//! Two gateways that aren't heard may only be cut off, and go on acking together.

use std::sync::Arc;

use nordlicht_core::message::admin::{AdminMessage, Order, Precondition, Refusal, Reply, Request, Row};
use nordlicht_core::token::{Token, TokenRole};
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox, Role};
use nordlicht_state::{Command, State};
use nordlicht_wire::{SigningKey, Window};

use crate::enrolment::stage;
use crate::world::{WALL_US, World, founding};

const UPLOAD: u64 = 1;

/// With feeder 0's owner and copy.
fn world() -> (World, [NodeId; 2]) {
    let mut world = World::start(founding(4, 2, 4, 2));
    world.run(2000);
    let placement = world.map().placements[0];
    (world, [placement.owner, placement.copy].map(|it| Role::Gateway.node(it)))
}

fn revoke(world: &mut World, device: u32, force: bool) -> Result<Reply, Refusal> {
    let (upload, at) = (UPLOAD, ClusterTime(WALL_US + world.now));
    world.commit(&Command::Stage {
        id: world.now,
        at,
        upload,
        part: 0,
        rows: Arc::new(vec![Row::Revoke { device }]),
    });
    let precondition = Precondition { force, seen: world.map().version, ..Precondition::default() };
    world.order_with(Order::Enrol { upload, parts: 1 }, precondition)
}

fn attempt(number: u64) -> Precondition {
    Precondition { held: number, ..Precondition::default() }
}

/// Sends a copy of a client's call to a coordinator, as an aggregator does each second. All calls have the same id.
fn send_copy(world: &mut World, order: &Order, precondition: Precondition) {
    let (name, expires_ms) = ("Ingrid".into(), Some((WALL_US + world.now) / 1000 + 60_000));
    let token = Token { id: 1, name, role: TokenRole::Admin, expires_ms, errand: None, regions: Vec::new() };
    let token = token.mint(&SigningKey::from_bytes(&[1; 32])).unwrap();
    let (request, mut out) = (Request::Order(order.clone()), Outbox::default());
    let message =
        AdminMessage::Request { id: 1 << 40, token, request, precondition, arrived_by: Default::default() };
    out.send(Role::Coordinator.node(0), Message::Admin(message));
    world.send(Role::Aggregator.node(0), out);
}

#[test]
fn a_seat_ends_only_once_one_gateway_of_each_pair_has_notice() {
    let (mut world, [owner, copy]) = world();
    world.kill(owner);
    assert!(matches!(revoke(&mut world, 0, false), Ok(Reply::Enrolled { revoked: 1, .. })));

    let (mut world, _) = self::world();
    [owner, copy].into_iter().for_each(|it| world.kill(it));
    world.run(3000);
    let Err(Refusal::Unheard(cause)) = revoke(&mut world, 0, false) else { panic!("it was applied") };
    assert!(cause.contains(&owner.to_string()) && cause.contains(&copy.to_string()), "{cause}");
    assert!(matches!(revoke(&mut world, 0, true), Ok(Reply::Enrolled { revoked: 1, .. })));
}

#[test]
fn an_enrolment_that_was_put_off_is_tried_anew_under_its_id() {
    let (mut world, pair) = world();
    pair.into_iter().for_each(|it| world.kill(it));
    assert!(matches!(revoke(&mut world, 0, false), Err(Refusal::Unheard(_))));
    let id = world.state.put_off.as_ref().unwrap().id;
    world.boot(pair[0]);
    let (at, order) = (ClusterTime(WALL_US + world.now), Order::Enrol { upload: UPLOAD, parts: 1 });
    world.commit(&Command::Order { id, at, token: 1, who: String::new(), order, precondition: attempt(1) });
    world.run(2000);
    let outcome = world.state.outcome(id);
    assert!(matches!(outcome, Some(Ok(Reply::Enrolled { revoked: 1, .. }))), "{outcome:?}");
}

#[test]
fn a_copy_that_crosses_the_refusal_of_an_enrolment_does_not_act() {
    let (mut world, pair) = world();
    let order = stage(&mut world, UPLOAD, &[Row::Revoke { device: 0 }]);
    pair.into_iter().for_each(|it| world.kill(it));
    send_copy(&mut world, &order, attempt(1));
    world.run(6000);
    let refusal = world.replies.pop().expect("a reply");
    assert!(refusal.is_err(), "{refusal:?}");

    world.state = Arc::new(State::decode(&world.state.encode(Vec::new())).unwrap());
    world.boot(pair[0]);
    send_copy(&mut world, &order, attempt(1));
    world.run(2000);
    assert!(world.roster().seat(0).is_some(), "the device was revoked after {refusal:?}");
    assert_eq!(world.replies.pop(), Some(refusal));

    send_copy(&mut world, &order, attempt(2));
    world.run(2000);
    assert!(matches!(world.replies[..], [Ok(Reply::Enrolled { revoked: 1, .. })]), "{:?}", world.replies);
}

#[test]
fn a_call_is_not_told_the_refusal_of_another_with_its_id() {
    let (mut world, pair) = world();
    let order = stage(&mut world, UPLOAD, &[Row::Revoke { device: 0 }]);
    pair.into_iter().for_each(|it| world.kill(it));
    for number in [1, 2] {
        send_copy(&mut world, &order, attempt(number));
        world.run(3000);
    }
    assert!(world.state.put_off.is_some() && world.replies.is_empty(), "{:?}", world.replies);

    send_copy(&mut world, &order, attempt(2));
    world.run(6000);
    assert!(matches!(world.replies[..], [Err(Refusal::PutOff { attempt: 2, .. })]), "{:?}", world.replies);
}

#[test]
fn a_replaced_pair_holds_every_new_window_until_one_of_the_two_has_stopped() {
    let (mut world, pair) = world();
    let holds_the_present = |world: &World| {
        let now = world.coordinators[&0].time(Mono(world.now)).unwrap().window()..Window::NEVER;
        let catalogue = &world.state.cluster.as_ref().unwrap().catalogue;
        catalogue.holders(0, &now).any(|holders| pair.iter().all(|it| holders.contains(&it.index)))
    };
    pair.into_iter().for_each(|it| world.kill(it));
    world.run(30_000);
    assert!(!pair.contains(&Role::Gateway.node(world.map().placements[0].owner)));
    assert!(holds_the_present(&world));

    world.boot(pair[1]);
    world.run(12_000);
    assert!(!holds_the_present(&world));
}
