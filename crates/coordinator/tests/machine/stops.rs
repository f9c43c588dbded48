//! The stamps by which devices keep a stop that the coordinators have lost.

use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::{Order, Precondition};
use nordlicht_state::{Command, State};
use nordlicht_wire::Switch::{self, Armed, Disarmed, Stopped};

use crate::restores::Backup;
use crate::world::{World, founding};

const STOP: Order = Order::EmergencyStop { stop: true };
const RESUME: Order = Order::EmergencyStop { stop: false };

fn founded() -> State {
    (*World::start(founding(2, 2, 4, 2)).state).clone()
}

/// What the commands of both regions say after an order at this time, when devices are seen to have `held` a stop.
fn give(state: &mut State, order: Order, at: u64, held: u64) -> [(Switch, u64); 2] {
    let (index, precondition) = (state.map_version() + 1, Precondition { held, ..Precondition::default() });
    state.apply(index, &Command::of_order(index, ClusterTime(at), (1, String::new()), order, precondition));
    [0, 1].map(|region| state.cluster.as_ref().unwrap().map.settings.switch(region))
}

#[test]
fn stamps_rise_though_the_time_goes_back_and_a_repeated_stop_keeps_its_own() {
    let (mut state, arm) = (founded(), |region, armed| Order::Arm { region, armed });
    for (order, at, expected) in [
        (arm(Some(1), false), 100, [(Armed, 0), (Disarmed, 100)]),
        (STOP, 200, [(Stopped, 200); 2]),
        (STOP, 300, [(Stopped, 200); 2]),
        (RESUME, 50, [(Armed, 201), (Disarmed, 100)]),
        (arm(None, false), 60, [(Disarmed, 202), (Disarmed, 100)]),
        (arm(Some(1), true), 70, [(Disarmed, 202), (Armed, 203)]),
        (Order::ClearManual { region: None }, 900, [(Disarmed, 202), (Armed, 203)]),
    ] {
        assert_eq!(give(&mut state, order.clone(), at, 0), expected, "{order:?} at {at}");
    }
}

#[test]
fn only_a_resume_or_arming_outranks_a_stop_that_devices_hold() {
    let mut state = founded();
    let disarm = Order::Arm { region: Some(1), armed: false };
    assert_eq!(give(&mut state, disarm, 100, 5000), [(Armed, 0), (Disarmed, 100)]);
    assert_eq!(give(&mut state, RESUME, 200, 5000)[0], (Armed, 5001));
    assert_eq!(
        give(&mut state, RESUME, 300, 1 << 63)[0],
        (Armed, (1 << 63) + 1),
        "as 0.5.0 may have left it"
    );
}

#[test]
fn a_device_that_claims_the_highest_stamp_leaves_room_for_later_orders() {
    let mut state = founded();
    for _ in 0..6000 {
        let stopped = give(&mut state, STOP, 0, u64::MAX)[0].1;
        assert!(give(&mut state, RESUME, 0, u64::MAX)[0].1 > stopped);
    }
}

#[test]
fn a_restore_leaves_no_stop_in_devices_and_its_resume_lifts_the_one_that_it_has_lost() {
    let mut world = World::start(founding(2, 2, 4, 1));
    world.order(RESUME).unwrap();
    let backup = Backup::of(&mut world);
    world.order(STOP).unwrap();
    let (_, lost) = world.map().settings.switch(0);
    backup.restore(&mut world, &[]);
    assert_eq!(world.map().settings.switch(0), (Stopped, 0));
    world.order(RESUME).unwrap();
    assert!(matches!(world.map().settings.switch(0), (Armed, stamp) if stamp > lost && lost > 0));
}
