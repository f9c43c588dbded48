//! Coordinators that stop before the gateways, and start again before any device is heard.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_coordinator::Limits;
use nordlicht_core::catalogue::settled_before;
use nordlicht_core::message::admin::Order;
use nordlicht_core::{ClusterTime, Mono, Role};
use nordlicht_state::{Command, State};
use nordlicht_wire::Window;

use crate::placement::gateway;
use crate::sealing::{catalogue, restore_tentatively};
use crate::world::{Devices, WALL_US, World, founding};

fn now(world: &World) -> Range<Window> {
    let window = ClusterTime(WALL_US + world.now).window();
    window..window.plus(1)
}

/// The gateways go on for `alone_ms`. Returns their last window.
fn stopped(gateways: u16, alone_ms: u64) -> (World, Range<Window>) {
    let mut world = World::start(founding(gateways, 2, 6, 2));
    world.run(10_000);
    world.coordinators.clear();
    world.run(alone_ms);
    world.members.clear();
    world.saved_until = world.now;
    let last = now(&world);
    (world, last)
}

fn start_without(world: &mut World, away: &[u16]) {
    world.devices = Devices::Silent;
    let nodes = world.map().nodes.keys().copied().filter(|it| !away.iter().any(|away| gateway(*away) == *it));
    let (first, others): (Vec<_>, Vec<_>) = nodes.partition(|it| it.role == Role::Coordinator);
    for nodes in [first, others] {
        nodes.into_iter().for_each(|node| world.boot(node));
        world.run(5000);
    }
    assert!(world.state.history.tentative_since.is_some());
}

fn hear_devices(world: &mut World) {
    world.state = Arc::new(State::decode(&world.state.encode(Vec::new())).unwrap());
    world.devices = Devices::Running;
    world.run(15_000);
    assert!(world.state.history.tentative_since.is_none());
}

#[test]
fn a_loss_reaches_to_the_last_reading_and_ends_once_the_time_is_sure() {
    for is_torn in [false, true] {
        let (mut world, last) = stopped(2, 40_000);
        world.disks.retain(|_, _| is_torn);
        world.ailment = Box::new(move |_, _, report| report.log.was_torn = is_torn);
        start_without(&mut world, &[]);
        assert!(catalogue(&world).has_lost(0, &last));
        hear_devices(&mut world);
        assert!(catalogue(&world).has_lost(0, &last) && !catalogue(&world).has_lost(0, &now(&world)));
        assert!(catalogue(&world).losses.iter().all(|loss| loss.at.window() >= last.end));
    }
}

#[test]
fn an_empty_disk_holds_nothing_that_was_acked_after_the_coordinators_stopped() {
    let (mut world, last) = stopped(2, 40_000);
    world.disks.remove(&0);
    start_without(&mut world, &[1]);
    hear_devices(&mut world);
    assert!(catalogue(&world).holders(0, &last).any(|holders| holders == [1]));
    assert!(catalogue(&world).holders(0, &now(&world)).all(|holders| holders == [0, 1]));
}

#[test]
fn an_empty_disk_is_refilled_only_as_far_back_as_its_partners_ledger_reaches() {
    let (mut world, last) = stopped(2, 15 * 60_000);
    world.disks.remove(&0);
    start_without(&mut world, &[]);
    let is_lone = |windows| catalogue(&world).holders(0, &windows).any(|holders| holders == [1]);
    assert!(is_lone(last.start.minus(4000)..last.end.minus(4000)) && !is_lone(last));
}

#[test]
fn an_outage_is_sealed_as_soon_as_its_length_is_known() {
    let (mut world, _) = stopped(3, 0);
    world.run(12 * 60_000);
    start_without(&mut world, &[]);
    let settled = settled_before(now(&world).start);
    hear_devices(&mut world);
    assert!(catalogue(&world).is_final(0, &(settled.minus(1)..settled)));
}

#[test]
fn the_last_streamed_setpoint_and_the_audit_log_move_with_the_step() {
    let (mut world, _) = stopped(2, 60_000);
    start_without(&mut world, &[]);
    let given = [1001, 1002].map(|id| {
        world.run(1000);
        let at = world.coordinators[&0].time(Mono(world.now)).unwrap();
        let order = Order::Stream { region: 0, power_w: 5, hold_s: 25 };
        world.commit(&Command::of_order(id, at, (1, String::new()), order, Default::default()));
        WALL_US + world.now
    });
    hear_devices(&mut world);
    let until = world.map().settings.regions[0].dispatch.unwrap().until;
    assert!(until.0.abs_diff(given[1] + 25_000_000) <= 20_000);
    assert!(world.state.audit.back().unwrap().at.0.abs_diff(given[0]) <= 20_000);
}

#[test]
fn the_stop_of_a_restore_tells_the_true_age_of_its_backup() {
    let mut world = crate::sealing::world(3, Limits::default());
    restore_tentatively(&mut world, &[]);
    hear_devices(&mut world);
    let note = &world.state.audit.back().unwrap().note;
    let age_s: u64 = note.split(' ').find_map(|word| word.parse().ok()).unwrap();
    assert!((1200..1210).contains(&age_s), "{note}");
}
