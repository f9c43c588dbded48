//! Two gateways that aren't heard may only be cut off, and go on acking together.

use std::sync::Arc;

use nordlicht_coordinator::state::Command;
use nordlicht_core::message::admin::{Order, Precondition, Refusal, Reply, Row};
use nordlicht_core::{ClusterTime, Mono, NodeId, Role};
use nordlicht_wire::Window;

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
    world.commit(&Command::Order {
        id,
        at,
        token: 1,
        who: String::new(),
        order,
        precondition: Default::default(),
    });
    world.run(2000);
    let outcome = world.state.outcome(id);
    assert!(matches!(outcome, Some(Ok(Reply::Enrolled { revoked: 1, .. }))), "{outcome:?}");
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
