//! Which relays serve which feeders together, where a region needs many relays, as for direct devices.
//!
//! The busiest relay then sets the time of a step. So relays form *teams* across the sites, and each team shares a stretch
//! of consecutive feeders evenly, so that few commands cover a region. Teams follow from the map and the roster alone.

use nordlicht_core::{ClusterMap, Role, Roster};
use rustc_hash::FxHashMap;

/// Without teams, one command names all relays of a region, and has room for those on their way out.
pub const MAX_RELAYS_PER_REGION: usize = nordlicht_wire::MAX_ANCHORS / 2;
/// Two in each of three sites. A command has room for two teams.
const TEAM: usize = 6;

pub struct Teams {
    of_relay: FxHashMap<u16, usize>,
    pub of_feeder: Vec<usize>,
}

impl Teams {
    /// `None` unless some region has the load of over half as many relays as it could otherwise use.
    pub fn new(map: &ClusterMap, roster: &Roster) -> Option<Self> {
        let seats = |feeder: &usize| roster.feeders()[*feeder].seats().max(1) as usize;
        let region = |feeder: &usize| roster.feeders()[*feeder].region;
        let (mut feeders, mut relays) =
            (Vec::from_iter(0..roster.feeders().len()), Vec::from_iter(map.with_role(Role::Relay)));
        feeders.sort_by_key(region);
        let largest: usize =
            feeders.chunk_by(|a, b| region(a) == region(b)).map(|it| it.iter().map(seats).sum()).max()?;
        let (all, count) = (feeders.iter().map(seats).sum::<usize>(), relays.len());
        (count > MAX_RELAYS_PER_REGION && 2 * largest * count > all * MAX_RELAYS_PER_REGION).then_some(())?;

        relays.sort_by_key(|(_, info)| &info.site);
        let mut by_turns = Vec::new();
        for site in relays.chunk_by(|a, b| a.1.site == b.1.site) {
            by_turns.extend(
                site.iter().enumerate().map(|(rank, (node, _))| (rank * count / site.len(), node.index)),
            );
        }
        by_turns.sort_unstable();
        let team = |place: usize| (place / TEAM).min(count / TEAM - 1);
        let (mut of_feeder, mut before) = (vec![0; feeders.len()], 0);
        for feeder in feeders {
            of_feeder[feeder] = team((before + seats(&feeder) / 2) * count / all);
            before += seats(&feeder);
        }
        Some(Self {
            of_relay: by_turns.iter().enumerate().map(|(place, it)| (it.1, team(place))).collect(),
            of_feeder,
        })
    }

    pub fn is_foreign(&self, feeder: usize, relay: u16) -> bool {
        self.of_relay.get(&relay) != Some(&self.of_feeder[feeder])
    }
}
