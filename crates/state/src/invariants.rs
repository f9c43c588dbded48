//! What holds after every entry of the log.
//!
//! Only builds for tests check this. An entry that panics would stop every coordinator, and again at each replay.

use nordlicht_wire::Epoch;

use crate::{Command, Format, State};

/// The numbers that no entry may lower, since nodes and devices compare them.
pub struct Rising {
    format: Format,
    map_version: u64,
    settings_version: u64,
    roster_version: u64,
    epoch_ceiling: Epoch,
    feeders: usize,
}

impl Rising {
    pub fn of(state: &State) -> Self {
        let roster = state.cluster.as_ref().map(|cluster| &cluster.roster);
        Self {
            format: state.format,
            map_version: state.map_version(),
            settings_version: state.settings_version(),
            roster_version: roster.map_or(0, |roster| roster.version),
            epoch_ceiling: state.epochs.ceiling,
            feeders: roster.map_or(0, |roster| roster.feeders().len()),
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

    let Some(map) = state.cluster.as_ref().map(|cluster| &cluster.map) else { return };
    assert_eq!(map.roster_version, after.roster_version, "after {entry:?}, the map names another roster");
    assert_eq!(map.placements.len(), after.feeders, "after {entry:?}, feeders and placements differ");
    let epochs = map.placements.iter().map(|it| it.epoch).chain(map.owners.iter().map(|it| it.epoch));
    let newest_part = epochs.chain([after.settings_version, after.roster_version]).max();
    assert!(newest_part <= Some(map.version), "after {entry:?}, a part of the map is newer than the map");
}
