//! What a state that was built from an earlier format still lacks, and what entries of format 2 did otherwise.
//!
//! Coordinators took their snapshots at different entries, so each has replayed a different part of the old log by
//! today's rules. They agree again because this runs at the same entry on all: the first of a later format.

use std::sync::Arc;

use nordlicht_core::catalogue::{Catalogue, LOSSES_KEPT};
use nordlicht_core::{ClusterTime, NodeId, Owners, Role, Settings};

use crate::{Command, Format, Plan, State};

/// The entry of this `version` takes the log to `format`, unless it has that or a later one.
pub fn upgrade(state: &mut State, version: u64, format: Format) {
    let from = state.format;
    state.format = from.max(format);
    if from < Format::V2 && format >= Format::V2 {
        to_format_2(state, version);
    }
    if from < Format::V4 && format >= Format::V4 {
        to_format_4(state);
    }
    if from < Format::V5 && format >= Format::V5 {
        state.date_earlier_orders();
        to_format_5(state, version);
    }
    if from < Format::V6 && format >= Format::V6 {
        to_format_6(state);
    }
}

fn to_format_6(state: &mut State) {
    state.cluster.iter_mut().for_each(|it| Arc::make_mut(&mut it.catalogue).upgrade_to_format_6());
}

fn to_format_5(state: &mut State, _version: u64) {
    state.cluster.iter_mut().for_each(|it| Arc::make_mut(&mut it.catalogue).upgrade_to_format_5());
    state.tell_catalogue_of_time();
}

fn to_format_4(state: &mut State) {
    // The upgrade has restarted every aggregator, and none keeps a map on its disk.
    state.nodes_known = state.map_version();
    state.cluster.iter_mut().for_each(|it| stamp_stops(&mut Arc::make_mut(&mut it.map).settings));
    state.cluster.iter_mut().for_each(|it| Arc::make_mut(&mut it.catalogue).upgrade_to_format_4());
}

/// Gives the stops of a release without stamps the lowest that a device saves. That release's armings have 0.
fn stamp_stops(settings: &mut Settings) {
    settings.stopped = (settings.emergency_stop && settings.restored_to.is_none()).into();
    settings.regions.iter_mut().for_each(|region| region.switched = (!region.armed).into());
}

/// Sets each field that format 1 lacked from fields that it had, whatever the replay has left there.
fn to_format_2(state: &mut State, version: u64) {
    let Some(cluster) = &mut state.cluster else { return };
    state.epochs.voters.settings = 0;
    let map = Arc::make_mut(&mut cluster.map);
    (map.version, map.settings.version) = (version, version);
    crate::first_placement::place_relays_anew(map, &cluster.roster);
    // Every aggregator has had every region, and gives up all but its share once the others have its history.
    let serving = map.with_role(Role::Aggregator).map(|(node, _)| node.index).collect();
    map.owners = vec![Owners { epoch: version, serving, ..Owners::default() }; map.settings.regions.len()];
    let has_data = |node: &NodeId| matches!(node.role, Role::Gateway | Role::Aggregator);
    state.unadopted = map.nodes.keys().copied().filter(has_data).collect();
    // The logs may hold readings of any age, and sealing works through them from the oldest on.
    let mut losses = std::mem::take(&mut cluster.losses);
    losses.drain(..losses.len().saturating_sub(LOSSES_KEPT));
    losses.iter_mut().for_each(|loss| loss.windows.end = loss.at.window());
    let mut catalogue = Catalogue { losses, ..Catalogue::default() };
    catalogue.follow(version, ClusterTime(0), &map.placements);
    cluster.catalogue = Arc::new(catalogue);
    for entry in Arc::make_mut(&mut state.audit).iter_mut().map(Arc::make_mut) {
        (entry.version, entry.note) = (0, String::new());
    }
}

/// Later entries rest on the versions and the outcomes that an entry had then. A tenure ended with the move, and
/// one that stayed open could make a removal fail that had been confirmed.
pub fn as_in_format_2(state: &mut State, version: u64, command: &Command) {
    let (&Command::Plan(Plan { at, .. }) | &Command::Order { at, .. } | &Command::Enrol { at, .. }) = command
    else {
        return;
    };
    if let Some(cluster) = state.cluster.as_mut().filter(|it| it.catalogue.version == version) {
        Arc::make_mut(&mut cluster.catalogue).part_all(at);
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::settings::Droop;
    use nordlicht_wire::Switch::{Armed, Disarmed, Stopped};

    use super::*;

    #[test]
    fn devices_save_an_operators_stop_of_an_earlier_release_but_not_that_of_a_restore() {
        let switches = |emergency_stop, restored_to| {
            let mut settings = Settings { emergency_stop, restored_to, ..Settings::new(2, Droop::default()) };
            settings.regions[1].armed = false;
            stamp_stops(&mut settings);
            [0, 1].map(|region| settings.switch(region))
        };
        assert_eq!(switches(false, None), [(Armed, 0), (Disarmed, 1)]);
        assert_eq!(switches(true, None), [(Stopped, 1); 2]);
        assert_eq!(switches(true, Some(ClusterTime(5))), [(Stopped, 0); 2]);
    }
}
