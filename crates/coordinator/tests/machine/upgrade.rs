//! Which nodes may adopt a data folder that names no owner.

use nordlicht_coordinator::state::{Command, State};
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox, Role};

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
    world.commit(&Command::Found { founding: founding.clone(), at: ClusterTime(WALL_US) });
    founding.nodes.keys().filter(|node| **node != late).for_each(|node| world.boot(*node));
    world.run(8000);
    assert_eq!([early, late].map(|node| may_adopt(&mut world, node)), [false, true]);
    world.boot(late);
    world.run(1000);
    assert!(!may_adopt(&mut world, late));
}
