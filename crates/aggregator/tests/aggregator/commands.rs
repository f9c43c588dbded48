//! The command log has every command, or names the gap.

use std::sync::Arc;
use std::time::Duration;

use nordlicht_aggregator::history::Retention;
use nordlicht_aggregator::query::Question;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::Step;
use nordlicht_core::Role;
use nordlicht_core::disk::Snapshot;

use crate::world::{Controller, World};

pub fn commanded_for(seconds: f64) -> World {
    let mut world = World::after(2.0);
    world.holder = Some(0);
    world.run_s(seconds - 2.0);
    world
}

/// The gaps of an aggregator's log from the second 5 on, in milliseconds of the test. Outside them it must have each
/// command once.
pub fn gaps(world: &World, index: usize) -> Vec<[u64; 2]> {
    let view = world.view(index);
    let zero = World::span(0, 0).start.start_ms();
    let range = zero + 5000..view.time.ms() - 1200;
    let page = world.commands(index, range.clone(), usize::MAX);
    assert_eq!((page.next, page.stale), (None, !page.gaps.is_empty()));
    let vouched = |(time, _): &(u64, u64)| page.gaps.iter().all(|[start, end]| !(start..end).contains(&time));
    let logged = page.commands.iter().map(|command| (command.time, command.seq)).filter(vouched);
    let signed = world.signed.range(range).map(|(time, seq)| (*time, *seq)).filter(vouched);
    assert_eq!(Vec::from_iter(logged), Vec::from_iter(signed));
    page.gaps.iter().map(|gap| gap.map(|time| time - zero)).collect()
}

#[test]
fn commands_that_are_not_heard_are_unknown_and_a_region_without_any_is_not() {
    let mut world = commanded_for(10.0);
    let state = |world: &World, index| {
        let question = Question::Window(world.view(index).current);
        let part = world.ask(index, (Scope::Regions, &[1]), &question, None).unwrap().remove(0);
        let is_whole = part.is_whole();
        let region = world.view(index).region(part.windows.windows[0], part.response);
        assert_eq!(is_whole, !region.commands_stale);
        (region.activation, region.commands_stale)
    };
    world.controllers[0].as_mut().unwrap().cuts.push(0);
    world.run_s(3.0);
    assert_eq!([state(&world, 0), state(&world, 1)], [(None, true), (Some(0.5), false)]);
    world.holder = None;
    world.run_s(5.0);
    assert_eq!([state(&world, 0), state(&world, 1)], [(None, false); 2]);
}

#[test]
fn a_power_cut_of_all_aggregators_loses_no_command() {
    let mut world = commanded_for(27.0);
    (0..2).for_each(|index| world.kill(index));
    world.run_s(5.0);
    (0..2).for_each(|index| world.start(index));
    world.run_s(3.0);
    assert!(gaps(&world, 0).is_empty() && gaps(&world, 1).is_empty());
}

#[test]
fn a_power_cut_of_all_nodes_leaves_the_log_whole_up_to_its_last_window() {
    let mut world = commanded_for(27.0);
    (0..2).for_each(|index| world.kill(index));
    world.controllers = [None, None];
    world.run_s(5.0);
    world.controllers = [(); 2].map(|()| Some(Controller::default()));
    world.promises.known.start = world.window();
    (0..2).for_each(|index| world.start(index));
    world.run_s(3.0);
    assert!(matches!(gaps(&world, 0)[..], [[26_800..=27_000, 32_200]]), "{:?}", gaps(&world, 0));
}

#[test]
fn a_cut_from_the_holder_is_a_gap_until_it_heals() {
    let mut world = commanded_for(10.0);
    world.controllers[0].as_mut().unwrap().cuts.push(0);
    world.run_s(4.0);
    assert_eq!((gaps(&world, 0).len(), gaps(&world, 1).len()), (1, 0));
    world.controllers[0].as_mut().unwrap().cuts.clear();
    world.run_s(0.5);
    assert!(gaps(&world, 0).is_empty());
}

#[test]
fn a_dead_standby_makes_no_gap_and_a_dead_holder_only_that_of_its_last_moment() {
    let mut world = commanded_for(10.0);
    world.controllers[1] = None;
    world.run_s(10.0);
    assert!(gaps(&world, 0).is_empty());
    world.controllers[1] = Some(Controller::default());
    world.run_s(10.0);
    (world.controllers[0], world.holder) = (None, Some(1));
    world.run_s(10.0);
    assert!(matches!(gaps(&world, 0)[..], [[29_800..=30_000, 30_200]]), "{:?}", gaps(&world, 0));
}

#[test]
fn a_controller_that_signs_once_and_dies_unheard_leaves_a_gap() {
    let mut world = commanded_for(10.0);
    (world.controllers[1].as_mut().unwrap().cuts, world.holder) = (vec![0, 1], Some(1));
    world.run_s(0.1);
    (world.controllers[1], world.holder) = (None, Some(0));
    world.run_s(5.0);
    assert!(matches!(gaps(&world, 0)[..], [[9800..=10_000, 10_200]]), "{:?}", gaps(&world, 0));
}

#[test]
fn commands_of_a_controller_that_was_removed_before_a_start_are_a_gap() {
    for coordinator_remembers in [true, false] {
        let mut world = commanded_for(10.0);
        (0..2).for_each(|index| world.kill(index));
        (world.controllers[0], world.holder) = (None, Some(1));
        let map = Arc::make_mut(&mut world.map);
        map.nodes.remove(&Role::Controller.node(0));
        map.version += 1;
        world.promises.mapped_from = world.window().plus(5);
        world.run_s(2.0);
        if !coordinator_remembers {
            world.promises.none_from.clear();
            world.promises.known.start = world.window();
        }
        world.disks[0].restore(&Snapshot::default());
        world.start(0);
        world.run_s(5.0);
        assert_eq!(gaps(&world, 0), [[5000, if coordinator_remembers { 10_200 } else { 10_400 }]]);
    }
}

#[test]
fn commands_of_a_controller_that_was_added_unnoticed_are_a_gap_until_it_is_asked() {
    for coordinator_remembers in [true, false] {
        let mut world = commanded_for(4.0);
        let map = Arc::make_mut(&mut world.map);
        let info = map.nodes.remove(&Role::Controller.node(1)).unwrap();
        map.version += 1;
        world.run_s(6.0);

        world.cut_from_coordinator.push(0);
        let map = Arc::make_mut(&mut world.map);
        map.nodes.insert(Role::Controller.node(1), info);
        map.version += 1;
        (world.controllers[1].as_mut().unwrap().cuts, world.holder) = (vec![0], Some(1));
        world.run_s(5.0);
        assert_eq!((gaps(&world, 0).len(), gaps(&world, 1).len()), (1, 0));

        if !coordinator_remembers {
            world.promises.known.start = world.window();
        }
        world.cut_from_coordinator.clear();
        world.run_s(2.0);
        assert_eq!(gaps(&world, 0).len(), 1);
        world.controllers[1].as_mut().unwrap().cuts.clear();
        world.run_s(0.5);
        assert!(gaps(&world, 0).is_empty());
    }
}

#[test]
fn the_holder_alone_vouches_for_its_time_to_an_aggregator_that_has_nothing() {
    let mut world = commanded_for(20.0);
    (0..2).for_each(|index| world.kill(index));
    world.disks[0].restore(&Snapshot::default());
    (world.promises.known.start, world.promises.mapped_from) = (world.window(), world.window());
    world.start(0);
    world.run_s(3.0);
    world.cut_from_coordinator.push(0);
    world.run_s(5.0);
    assert!(gaps(&world, 0).is_empty());
}

#[test]
fn a_restart_of_the_coordinators_leaves_no_gap() {
    let mut world = commanded_for(10.0);
    (world.cut_from_coordinator, world.holder) = (vec![0, 1], None);
    world.run_s(5.0);
    (world.promises.known.start, world.holder) = (world.window(), Some(0));
    world.cut_from_coordinator.clear();
    world.run_s(2.0);
    assert!(gaps(&world, 0).is_empty() && gaps(&world, 1).is_empty());
}

#[test]
fn what_a_controller_has_forgotten_comes_from_the_other_aggregator() {
    let mut world = commanded_for(20.0);
    world.kill(0);
    world.run_s(10.0);
    world.holder = Some(1);
    world.run_s(2.0);
    world.controllers[0] = Some(Controller::default());
    world.run_s(2.0);
    world.start(0);
    world.run_s(5.0);
    assert!(gaps(&world, 0).is_empty());
}

/// From the second 60 to the second 1,000.
fn old_commands(world: &World, index: usize) -> Vec<(u64, u64)> {
    let (span, mut found) = (World::span(60, 1000), Vec::new());
    let mut next = Some(span.start.start_ms());
    while let Some(from) = next {
        let page = world.commands(index, from..span.end.start_ms(), 100);
        assert_eq!(page.stale, page.commands.is_empty(), "{:?}", page.gaps);
        found.extend(page.commands.iter().map(|command| (command.time, command.seq)));
        next = page.next;
    }
    found
}

#[test]
fn commands_outlive_their_windows_on_any_disk_until_their_own_age() {
    let age = [Some(600), Some(600), None, Some(2400)].map(|age| age.map(Duration::from_secs));
    let mut world = World::new(Retention { age, bytes: None });
    world.holder = Some(0);
    world.run_s(1500.0);
    assert!(world.read(0, Step::Window, World::span(0, 700)).unwrap().is_empty());
    let span = World::span(60, 1000);
    let signed =
        world.signed.range(span.start.start_ms()..span.end.start_ms()).map(|(time, seq)| (*time, *seq));
    let signed = Vec::from_iter(signed);
    assert!(signed.len() > 900 && old_commands(&world, 0) == signed);

    world.kill(0);
    world.disks[0].restore(&Snapshot::default());
    world.start(0);
    world.run_s(120.0);
    assert!(old_commands(&world, 0) == signed);
    world.run_s(6000.0);
    assert_eq!([0, 1].map(|index| old_commands(&world, index).len()), [0, 0]);
}

#[test]
fn windows_that_are_counted_again_hide_no_saved_command() {
    let age = |seconds| [Some(Duration::from_secs(seconds)), None, None, None];
    let mut world = World::new(Retention { age: age(600), bytes: None });
    world.holder = Some(0);
    world.run_s(1800.0);
    let before = old_commands(&world, 0).len();
    assert!(before > 9000);

    // The operator keeps 200 ms windows for longer, and restarts the aggregators in turn.
    world.retention.age = age(86_400);
    for index in 0..2 {
        world.kill(index);
        world.start(index);
        world.run_s(90.0);
    }
    assert_eq!([0, 1].map(|index| old_commands(&world, index).len()), [before; 2]);
}

#[test]
fn a_new_epoch_is_shown_with_its_own_holder() {
    let world = commanded_for(10.0);
    let question = Question::Window(world.view(0).current);
    let part = world.ask(0, (Scope::Regions, &[1]), &question, None).unwrap().remove(0);
    let (window, mut response) = (part.windows.windows[0], part.response.unwrap());
    let command = response.command.as_mut().unwrap();
    (command.epoch, command.controller, response.epoch) = (4, 1, 4);
    let region = world.view(0).region(window, Some(response));
    assert_eq!((region.epoch, region.controller), (4, Some(1)));
}

#[test]
fn commands_of_a_controller_that_came_and_went_unnoticed_are_a_gap() {
    let mut world = commanded_for(4.0);
    let map = Arc::make_mut(&mut world.map);
    map.nodes.remove(&Role::Controller.node(1));
    map.version += 1;
    world.kill(1);
    world.run_s(6.0);

    // During one cut, a controller is added, signs and is removed, and the coordinators restart.
    world.cut_from_coordinator.push(0);
    (world.controllers[1].as_mut().unwrap().cuts, world.holder) = (vec![0], Some(1));
    world.run_s(5.0);
    world.holder = None;
    Arc::make_mut(&mut world.map).version += 2;
    world.promises.none_from.clear();
    world.promises.mapped_from = world.window().plus(5);
    world.promises.known.start = world.window();
    world.cut_from_coordinator.clear();
    world.run_s(3.0);

    let span = World::span(11, 14);
    let page = world.commands(0, span.start.start_ms()..span.end.start_ms(), usize::MAX);
    assert!(page.stale || !page.commands.is_empty());
}

#[test]
fn a_time_without_a_holder_is_no_gap_to_a_new_owner_although_the_coordinators_have_restarted() {
    let mut world = World::after(10.0);
    (0..2).for_each(|index| world.kill(index));
    world.disks[0].restore(&Snapshot::default());
    world.promises.known.start = world.window();
    world.start(0);
    world.run_s(3.0);
    assert!(gaps(&world, 0).is_empty());
}
