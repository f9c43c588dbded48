//! An aggregator that may have missed a revocation honours no token.

use std::time::Duration;

use nordlicht_aggregator::history::Retention;
use nordlicht_core::message::member::{MemberMessage, Report};
use nordlicht_core::{Message, NodeId, Role};

use crate::world::World;

/// Whether aggregator 0 honours tokens after 6 s in which it hears only these nodes, which know of `revoked` tokens.
fn honours(heard: &[NodeId], revoked: u64) -> bool {
    let mut world = World::new(Retention::default());
    world.cuts = vec![(0, 0), (1, 0)];
    let mut theirs = (*world.map).clone();
    theirs.settings.revoked_tokens.extend(0..revoked);
    let mut report = Report::default();
    report.set_revoked_tokens(&theirs);
    for _ in 0..6 {
        report.set_roster(1, world.window());
        for node in heard {
            world.deliver(*node, 0, Message::Member(MemberMessage::Report(report.clone())));
        }
        world.run_s(1.0);
    }
    world.now < world.view(0).tokens_until
}

#[test]
fn it_takes_the_coordinators_the_other_aggregators_or_most_nodes_to_agree() {
    let most = [Role::Gateway.node(0), Role::Gateway.node(1), Role::Controller.node(0)];
    for heard in [&[Role::Coordinator.node(0)][..], &[Role::Aggregator.node(1)], &most] {
        assert!(honours(heard, 0), "{heard:?}");
        assert!(!honours(heard, 1), "{heard:?}");
        assert!(!honours(&heard[1..], 0), "{heard:?}");
    }
}

#[test]
fn reports_that_waited_out_a_pause_count_for_nothing() {
    let mut world = World::new(Retention::default());
    let before = world.window();
    world.now = world.now + Duration::from_secs(10);
    for (made, counts) in [(before, false), (world.window().plus(50), false), (world.window(), true)] {
        let mut report = Report::default();
        report.set_roster(1, made);
        world.deliver(Role::Coordinator.node(0), 0, Message::Member(MemberMessage::Report(report)));
        assert_eq!(world.now < world.view(0).tokens_until, counts);
    }
}

#[test]
fn a_map_alone_vouches_for_no_token() {
    let mut world = World::new(Retention::default());
    world.cuts = vec![(0, 0), (1, 0)];
    world.run_s(0.2);
    assert!(world.now >= world.view(0).tokens_until);
}
