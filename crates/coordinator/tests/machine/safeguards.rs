//! The feeders' ratings and the regions' quorums in the coordinators' state.

use std::sync::atomic::{AtomicU64, Ordering};

use nordlicht_core::map_update::{Edition, MapId, MapUpdate};
use nordlicht_core::message::admin::{Order, Precondition, Refusal};
use nordlicht_core::safeguards::{Quorum, Safeguards};
use nordlicht_core::{ClusterTime, Role, Roster};
use nordlicht_state::{Command, Format, Founding, SafeguardsChange, State};

use crate::world::{World, founding};

/// One region of 80 devices on two feeders. The cluster file rates the second.
fn started() -> State {
    let mut founding =
        Founding { roster: Roster::numbered(&[40, 40], 1), ..Founding::clone(&founding(2, 2, 2, 1)) };
    founding.settings.safeguards = Safeguards::rated([(1, 400_000)].into());
    (*World::start(founding.into()).state).clone()
}

fn safeguards(state: &State) -> &Safeguards {
    &state.cluster.as_ref().unwrap().map.settings.safeguards
}

fn change(state: &mut State, change: SafeguardsChange) {
    state.apply(state.map_version() + 1, &Command::Safeguards(change));
}

fn raise(state: &mut State, meters: u32, lowered: u64) -> u32 {
    change(state, SafeguardsChange::RaiseQuorums(vec![(0, Quorum { meters, lowered })]));
    safeguards(state).quorum(0).meters
}

fn give(state: &mut State, order: Order) -> Result<(), Refusal> {
    static IDS: AtomicU64 = AtomicU64::new(1 << 32);
    let id = IDS.fetch_add(1, Ordering::Relaxed);
    let command = Command::of_order(id, ClusterTime(1), (1, "anna".into()), order, Precondition::default());
    state.apply(state.map_version() + 1, &command);
    state.outcome(id).unwrap().clone().map(drop)
}

#[test]
fn the_cluster_files_ratings_are_logged_once_and_then_only_orders_change_them() {
    let mut state = started();
    let ratings = |state: &State| [0, 1].map(|feeder| safeguards(state).largest_device_w(feeder));
    assert_eq!(ratings(&state), [100_000, 400_000]);
    give(&mut state, Order::LargestDevice { feeder: 0, watts: Some(250_000) }).unwrap();
    give(&mut state, Order::LargestDevice { feeder: 1, watts: None }).unwrap();
    change(&mut state, SafeguardsChange::First(Safeguards::rated([(1, 400_000)].into())));
    assert_eq!(ratings(&state), [250_000, 100_000]);
    for (feeder, watts) in [(0, 250), (0, u32::MAX), (2, 250_000)] {
        assert!(give(&mut state, Order::LargestDevice { feeder, watts: Some(watts) }).is_err(), "{watts}");
    }
}

#[test]
fn controllers_only_raise_a_quorum_and_not_by_a_count_from_before_it_was_lowered() {
    let mut state = started();
    let settings_version = state.settings_version();
    assert_eq!([5, 3, 900].map(|meters| raise(&mut state, meters, 0)), [5, 5, 16]);
    assert_eq!(state.settings_version(), settings_version, "no lease waits for a raise");
    for (region, meters) in [(0, 0), (0, 17), (1, 3)] {
        assert!(give(&mut state, Order::Quorum { region, meters }).is_err(), "{meters}");
    }
    give(&mut state, Order::Quorum { region: 0, meters: 3 }).unwrap();
    let lowered = state.map_version();
    assert_eq!([0, lowered].map(|lowered| raise(&mut state, 16, lowered)), [3, 16]);
}

#[test]
fn a_roster_with_under_twice_the_quorum_lowers_it_for_good() {
    let mut state = started();
    raise(&mut state, 16, 0);
    for (enrolled, meters) in [(31, 16), (12, 6), (80, 6)] {
        let (cluster, mut roster) = (state.cluster.as_mut().unwrap(), Roster::numbered(&[enrolled, 0], 1));
        roster.version = cluster.roster.version;
        cluster.roster = roster.into();
        change(&mut state, SafeguardsChange::FitRoster);
        assert_eq!(raise(&mut state, 16, 0), meters);
    }
}

#[test]
fn they_outlast_a_snapshot_and_reach_a_node_with_the_first_map_and_with_each_change() {
    let (mut state, mut sent, mut held) = (started(), None, None);
    for meters in [4, 4, 9] {
        raise(&mut state, meters, 0);
        give(&mut state, Order::DefaultLimit { w_per_device: 1000 * meters }).unwrap();
        let cluster = State::decode(&state.encode(Vec::new())).unwrap().cluster.unwrap();
        let id = MapId { version: cluster.map.version, checksum: 0 };
        let new = Edition { id, map: cluster.map, roster: cluster.roster };
        held = MapUpdate::between(sent.as_ref(), &new, Role::Relay).apply(held.as_ref());
        assert_eq!(&held.as_ref().unwrap().map.settings.safeguards, safeguards(&state));
        sent = Some(new);
    }
}

#[test]
fn a_log_of_format_5_has_none_and_believes_any_reading() {
    let mut state = State::default();
    state.apply(1, &Command::Upgrade(Format::V5));
    state.apply(2, &Command::Found { founding: founding(2, 2, 2, 1), at: ClusterTime(1), follows: false });
    let before = state.encode(Vec::new());
    change(&mut state, SafeguardsChange::First(Safeguards::rated([].into())));
    assert_eq!(state.encode(Vec::new()), before);
    assert!(!before.windows(10).any(|it| it == b"safeguards"));
    assert_eq!(safeguards(&state).largest_device_w(0), 1_000_000);
}
