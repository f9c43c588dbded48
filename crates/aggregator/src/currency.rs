//! As of when this aggregator's map and catalogue are known to have been the newest.

use std::collections::BTreeMap;

use nordlicht_core::message::admin::Overview;
use nordlicht_core::{ClusterMap, ClusterTime, NodeId, Role};

#[derive(Clone, Copy, Default)]
struct Word {
    /// At this time the coordinator followed a leader, and had no version that has not arrived here.
    confirmed: ClusterTime,
    /// A later time, which counts once these versions have arrived.
    pending: Option<(ClusterTime, [u64; 2])>,
}

impl Word {
    fn settle(&mut self, ours: Option<[u64; 2]>) {
        let has_arrived =
            |[catalogue, map]: [u64; 2]| ours.is_some_and(|it| catalogue <= it[0] && map <= it[1]);
        if let Some((time, _)) = self.pending.take_if(|(_, theirs)| has_arrived(*theirs)) {
            self.confirmed = time;
        }
    }
}

#[derive(Clone, Default)]
pub struct Currency(BTreeMap<NodeId, Word>);

impl Currency {
    /// `ours` are the versions of catalogue and map that have arrived, if both have.
    pub fn on_overview(&mut self, from: NodeId, overview: &Overview, ours: Option<[u64; 2]>) {
        let word = self.0.entry(from).or_default();
        word.settle(ours);
        if overview.leader.is_some() {
            // The oldest is kept, so that a catalogue that keeps changing still gets confirmed.
            word.pending.get_or_insert((overview.time, [overview.catalogue_version, overview.map_version]));
        }
        word.settle(ours);
    }

    /// By the word of half of the coordinators, among whom is a member of any majority.
    pub fn at(&self, map: &ClusterMap) -> ClusterTime {
        let confirmed = |(node, _)| self.0.get(&node).map_or(ClusterTime(0), |word| word.confirmed);
        let mut times = Vec::from_iter(map.with_role(Role::Coordinator).map(confirmed));
        times.sort_unstable();
        times.get(times.len() / 2).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::{NodeInfo, NodeState, Settings};

    use super::*;

    #[test]
    fn it_takes_the_word_of_a_majority_for_its_own_time_once_that_version_has_arrived() {
        let peer = ([127, 0, 0, 1], 1).into();
        let info = NodeInfo { peer, public: None, site: String::new(), state: NodeState::Up };
        let nodes = (0..3).map(|index| (Role::Coordinator.node(index), info.clone())).collect();
        let (settings, (placements, owners)) = (Settings::new(1, Default::default()), Default::default());
        let map = ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings };
        let mut currency = Currency::default();
        let mut hear = |from, time, (catalogue_version, ours), has_leader: bool| {
            let (leader, time) = (has_leader.then(|| Role::Coordinator.node(0)), ClusterTime(time));
            let overview = Overview { leader, time, catalogue_version, ..Overview::default() };
            currency.on_overview(Role::Coordinator.node(from), &overview, Some([ours, 1]));
            currency.at(&map).0
        };
        assert_eq!([hear(0, 10, (5, 5), true), hear(1, 11, (5, 5), true)], [0, 10]);
        assert_eq!(hear(0, 900, (5, 5), true), 11, "it was cut off too, and has yet to hear the news");
        assert_eq!(hear(2, 901, (5, 5), false), 11);
        assert_eq!(hear(1, 902, (8, 5), true), 11);
        assert_eq!(hear(1, 903, (9, 8), true), 900);
    }
}
