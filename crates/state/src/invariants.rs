//! What holds after every entry of the log.
//!
//! Only builds for tests check this. An entry that panics would stop every coordinator, and again at each replay.

use nordlicht_core::{Placement, Role};
use nordlicht_wire::{Epoch, Window};

use crate::{Cluster, Command, Format, State};

/// The numbers that no entry may lower, since nodes and devices compare them.
pub struct Rising {
    format: Format,
    map_version: u64,
    settings_version: u64,
    roster_version: u64,
    epoch_ceiling: Epoch,
    voters_version: u64,
    feeders: usize,
    catalogue_version: u64,
    cut_until: Window,
    kept_from: Window,
}

impl Rising {
    pub fn of(state: &State) -> Self {
        let roster = state.cluster.as_ref().map(|cluster| &cluster.roster);
        let catalogue = state.cluster.as_ref().map(|cluster| &cluster.catalogue);
        Self {
            format: state.format,
            map_version: state.map_version(),
            settings_version: state.settings_version(),
            roster_version: roster.map_or(0, |roster| roster.version),
            epoch_ceiling: state.epochs.ceiling,
            voters_version: state.epochs.voters.version,
            feeders: roster.map_or(0, |roster| roster.feeders().len()),
            catalogue_version: catalogue.map_or(0, |catalogue| catalogue.version),
            cut_until: catalogue.map_or(Window(0), |catalogue| catalogue.cut_until),
            kept_from: catalogue.map_or(Window(0), |catalogue| catalogue.kept_from),
        }
    }
}

pub fn check(state: &State, before: &Rising, entry: &Command) {
    let after = Rising::of(state);
    assert!(after.format >= before.format, "{entry:?} took the format back");
    assert!(after.map_version >= before.map_version, "{entry:?} took the map back");
    assert!(after.settings_version >= before.settings_version, "{entry:?} took the settings back");
    assert!(after.roster_version >= before.roster_version, "{entry:?} took the roster back");
    assert!(after.epoch_ceiling >= before.epoch_ceiling, "{entry:?} lowered the epochs' ceiling");
    assert!(after.feeders >= before.feeders, "{entry:?} dropped a feeder");
    assert!(after.voters_version >= before.voters_version, "{entry:?} took the voters back");
    assert!(after.catalogue_version >= before.catalogue_version, "{entry:?} took the catalogue back");
    assert!(after.cut_until >= before.cut_until, "{entry:?} undid a cut");
    assert!(after.kept_from >= before.kept_from, "{entry:?} brought expired time back");

    let Some(Cluster { map, draining, catalogue, .. }) = &state.cluster else { return };
    assert_eq!(map.roster_version, after.roster_version, "after {entry:?}, the map names another roster");
    assert_eq!(map.placements.len(), after.feeders, "after {entry:?}, feeders and placements differ");
    let epochs = map.placements.iter().map(|it| it.epoch).chain(map.owners.iter().map(|it| it.epoch));
    let newest_part = epochs.chain([after.settings_version, after.roster_version]).max();
    assert!(newest_part <= Some(map.version), "after {entry:?}, a part of the map is newer than the map");

    let is_listed = |role: Role, index| map.nodes.contains_key(&role.node(index));
    for (feeder, &Placement { owner, copy, relays, .. }) in map.placements.iter().enumerate() {
        assert_ne!(owner, copy, "after {entry:?}, feeder {feeder} has both copies on one gateway");
        assert!(
            [owner, copy].iter().all(|it| is_listed(Role::Gateway, *it))
                && relays.iter().all(|it| is_listed(Role::Relay, *it)),
            "after {entry:?}, feeder {feeder} is placed on a node that the map lacks"
        );
    }
    assert!(draining.iter().all(|it| map.nodes.contains_key(it)), "after {entry:?}, a removed node drains");
    // Format 1 had no catalogue.
    if state.format >= Format::V2 {
        assert_eq!(catalogue.broken_rule(&map.placements), None, "after {entry:?}");
    }
}
