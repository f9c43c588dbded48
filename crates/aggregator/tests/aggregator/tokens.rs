//! An aggregator that may have missed a revocation honours no token.

use std::time::Duration;

use nordlicht_aggregator::Spread;
use nordlicht_aggregator::history::Retention;
use nordlicht_core::message::admin::{AdminMessage, Overview};
use nordlicht_core::message::member::{MemberMessage, Report, RosterHeld, SettingsHeld};
use nordlicht_core::vouching::Changes;
use nordlicht_core::{Message, NodeId, Role};

use crate::world::World;

/// Of a node that has heard of these orders since the start.
fn report(world: &World, (version, revoked): (u64, &[u64])) -> Report {
    let mut theirs = (*world.map).clone();
    (theirs.settings.version, theirs.settings.revoked_tokens) = (version, revoked.iter().copied().collect());
    Report {
        settings: SettingsHeld::of(&theirs.settings),
        roster: Some(RosterHeld { version: 1, window: world.window() }),
        knows_revocations: Some(true),
        ..Report::default()
    }
}

/// Whether aggregator 0 honours tokens after 6 s in which it hears only these nodes.
fn honours_with(world: &mut World, heard: &[NodeId], report: impl Fn(&World) -> Report) -> bool {
    (world.cuts, world.coordinator_reports) = (vec![(0, 0), (1, 0)], false);
    for _ in 0..6 {
        for node in heard {
            world.deliver(*node, 0, Message::Member(MemberMessage::Report(report(world))));
        }
        world.run_s(1.0);
    }
    world.now < world.view(0).tokens_until
}

/// The same after it has heard the coordinator, if these nodes know of `revoked` tokens.
fn honours(heard: &[NodeId], revoked: u64) -> bool {
    let mut world = World::new(Retention::default());
    assert!(honours_with(&mut world, &[Role::Coordinator.node(0)], |world| report(world, (0, &[]))));
    let revoked = Vec::from_iter(0..revoked);
    honours_with(&mut world, heard, |world| report(world, (7, &revoked)))
}

#[test]
fn aggregators_that_have_restarted_do_not_vouch_for_each_other() {
    let (other, coordinator) = ([Role::Aggregator.node(1)], [Role::Coordinator.node(0)]);
    let (mut world, agreeing) = (World::new(Retention::default()), |world: &World| report(world, (0, &[])));
    world.kill(0);
    world.start(0);
    assert!(!honours_with(&mut world, &other, agreeing), "it may have forgotten its own order");
    assert!(honours_with(&mut world, &coordinator, agreeing) && honours_with(&mut world, &other, agreeing));
    let restarted = |world: &World| {
        let mut report = agreeing(world);
        report.knows_revocations = Some(false);
        report
    };
    assert!(!honours_with(&mut world, &other, restarted));
}

#[test]
fn aggregators_that_share_one_site_of_several_do_not_vouch_for_each_other() {
    let (mut world, agreeing) = (World::new(Retention::default()), |world: &World| report(world, (0, &[])));
    let map = std::sync::Arc::make_mut(&mut world.map);
    map.version += 1;
    map.nodes.get_mut(&Role::Coordinator.node(0)).unwrap().site = "b".into();
    assert!(honours_with(&mut world, &[Role::Coordinator.node(0)], agreeing));
    assert!(!honours_with(&mut world, &[Role::Aggregator.node(1)], agreeing));
}

#[test]
fn nodes_that_had_a_later_map_before_their_start_vouch_for_nothing() {
    let most = [Role::Gateway.node(0), Role::Gateway.node(1), Role::Controller.node(0)];
    for has_gone_back in [false, true] {
        let report = |world: &World| {
            let mut report = report(world, (0, &[]));
            report.has_gone_back = has_gone_back;
            report
        };
        assert_eq!(honours_with(&mut World::new(Retention::default()), &most, report), !has_gone_back);
    }
}

#[test]
fn a_revocation_after_a_restore_does_not_pass_for_one_that_the_restore_has_undone() {
    let mut world = World::new(Retention::default());
    let map = std::sync::Arc::make_mut(&mut world.map);
    (map.version, map.settings.version, map.settings.revoked_tokens) = (5, 5, [1].into());
    let coordinator = [Role::Coordinator.node(0)];
    assert!(honours_with(&mut world, &coordinator, |world| report(world, (5, &[1]))));
    assert!(!honours_with(&mut world, &coordinator, |world| report(world, (9000, &[2]))));
}

#[test]
fn settings_are_doubted_without_the_word_of_the_coordinators_or_of_every_controller() {
    let (mut world, controllers) = (World::after(3.0), [0, 1].map(|index| Role::Controller.node(index)));
    assert!(!world.view(0).doubts_settings());
    world.cut_from_coordinator = vec![0];
    for (heard, version, is_doubted) in [(2, 0, false), (1, 0, true), (2, 7, true)] {
        honours_with(&mut world, &controllers[..heard], |world| report(world, (version, &[])));
        assert_eq!(world.view(0).doubts_settings(), is_doubted);
    }
    world.cut_from_coordinator.clear();
    world.run_s(0.5);
    assert!(!world.view(0).doubts_settings());
}

#[test]
fn a_request_waits_until_the_doubt_shows_though_the_controllers_were_heard_last() {
    let mut world = World::after(3.0);
    world.cut_from_coordinator = vec![0];
    world.run_s(0.3);
    for index in 0..2 {
        let report = MemberMessage::Report(report(&world, (0, &[])));
        world.deliver(Role::Controller.node(index), 0, Message::Member(report));
    }
    world.run_s(0.5);
    for _ in 0..30 {
        let view = world.view(0);
        assert_ne!(view.awaits_word_of_settings(world.now), view.doubts_settings());
        world.run_s(0.1);
    }
    assert!(world.view(0).doubts_settings());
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
        let roster = Some(RosterHeld { version: 1, window: made });
        let report = Report { roster, ..Report::default() };
        world.deliver(Role::Coordinator.node(0), 0, Message::Member(MemberMessage::Report(report)));
        assert_eq!(world.now < world.view(0).tokens_until, counts);
    }
}

#[test]
fn a_map_alone_vouches_for_no_token() {
    let mut world = World::new(Retention::default());
    (world.cuts, world.coordinator_reports) = (vec![(0, 0), (1, 0)], false);
    world.kill(0);
    world.start(0);
    world.run_s(0.5);
    assert!(world.now >= world.view(0).tokens_until);
}

#[test]
fn a_revocation_has_not_spread_while_an_aggregator_may_find_a_majority_by_an_older_map() {
    let mut world = World::new(Retention::default());
    let map = std::sync::Arc::make_mut(&mut world.map);
    (map.version, map.settings.version, map.settings.revoked_tokens) = (5, 5, [1].into());
    let coordinator = Role::Coordinator.node(0);
    let most = [coordinator, Role::Gateway.node(0), Role::Gateway.node(1), Role::Controller.node(0)];
    world.kill(1);
    honours_with(&mut world, &most, |world| report(world, (5, &[1])));
    let gone = [2, 3].map(|index| Role::Gateway.node(index));
    for (added, removed, spread) in [
        (&[][..], &[][..], Spread::Majorities),
        (&[Role::Aggregator.node(0)], &[], Spread::Few),
        (&most[1..], &[], Spread::Majorities),
        (&most[1..], &gone[..1], Spread::Few),
        (&most[1..3], &gone, Spread::Few),
    ] {
        let [added, removed] = [added, removed].map(|nodes| nodes.iter().copied().collect());
        let overview =
            Overview { node_changes: Changes { added, removed }, map_version: 5, ..Overview::default() };
        world.deliver(coordinator, 0, Message::Admin(AdminMessage::Overview(overview)));
        assert_eq!(world.view(0).spread_of(1), spread);
    }
}
