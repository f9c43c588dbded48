//! As of when this aggregator's map and catalogue are known to have been the newest, and what may have
//! happened since.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_core::message::admin::Overview;
use nordlicht_core::message::lease::Voters;
use nordlicht_core::{ClusterMap, ClusterTime, NodeId, Role};
use nordlicht_wire::Window;

use crate::live::feed::open_from;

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
pub struct Currency {
    words: BTreeMap<u16, Word>,
    /// The newest that any coordinator has named.
    pub voters: Voters,
}

impl Currency {
    /// `ours` are the versions of catalogue and map that have arrived, if both have.
    pub fn on_overview(&mut self, from: NodeId, overview: &Overview, ours: Option<[u64; 2]>) {
        if overview.voters.version >= self.voters.version {
            self.voters.clone_from(&overview.voters);
        }
        let word = self.words.entry(from.index).or_default();
        word.settle(ours);
        if overview.leader.is_some() {
            // The oldest is kept, so that a catalogue that keeps changing still gets confirmed.
            word.pending.get_or_insert((overview.time, [overview.catalogue_version, overview.map_version]));
        }
        word.settle(ours);
    }

    /// By the word of half of the voting coordinators.
    pub fn at(&self) -> ClusterTime {
        self.voters.half(|voter| Some(self.words.get(&voter)?.confirmed)).unwrap_or_default()
    }
}

/// No feeder is moved, and its readings acked elsewhere, sooner after the coordinators' last word.
const MOVED_AFTER_WINDOWS: u64 = 5;
/// By then a backlog may have been, too.
const BACKLOG_AFTER_WINDOWS: u64 = 10;

/// The first window of which readings may have been acked beyond a cut, unless there can be none. The map has not been
/// confirmed during `unconfirmed`, which ends now. A cut need not follow the sites, so it holds for every feeder.
pub fn moved_from(
    map: &ClusterMap,
    unconfirmed: Range<Window>,
    is_heard: impl Fn(u16) -> bool,
) -> Option<Window> {
    let windows =
        Some(unconfirmed.end.minus(unconfirmed.start.0).0).filter(|it| *it > MOVED_AFTER_WINDOWS)?;
    let unheard = map.with_role(Role::Gateway).filter(|(it, _)| !is_heard(it.index)).count();
    let from = if windows > BACKLOG_AFTER_WINDOWS { open_from(unconfirmed.start) } else { unconfirmed.start };
    (unheard >= 2).then_some(from)
}

#[cfg(test)]
mod tests {
    use nordlicht_core::Role;
    use nordlicht_core::{NodeInfo, NodeState, Placement, Settings};

    use super::*;

    #[test]
    fn it_takes_the_word_of_a_majority_for_its_own_time_once_that_version_has_arrived() {
        let mut currency = Currency::default();
        let mut hear = |from, time, (catalogue_version, ours), has_leader: bool| {
            let (leader, time) = (has_leader.then(|| Role::Coordinator.node(0)), ClusterTime(time));
            let voters = Voters { current: vec![0, 1, 2], ..Voters::default() };
            let overview = Overview { leader, time, catalogue_version, voters, ..Overview::default() };
            currency.on_overview(Role::Coordinator.node(from), &overview, Some([ours, 1]));
            currency.at().0
        };
        assert_eq!([hear(0, 10, (5, 5), true), hear(1, 11, (5, 5), true)], [0, 10]);
        assert_eq!(hear(0, 900, (5, 5), true), 11, "it was cut off too, and has yet to hear the news");
        assert_eq!(hear(3, 900, (5, 5), true), 11, "it doesn't vote");
        assert_eq!(hear(2, 901, (5, 5), false), 11);
        assert_eq!(hear(1, 902, (8, 5), true), 11);
        assert_eq!(hear(1, 903, (9, 8), true), 900);
    }

    #[test]
    fn feeders_may_have_moved_to_two_unheard_gateways_though_one_is_heard_in_every_site() {
        let info = |index: u16| {
            let peer = ([127, 0, 0, 1], 1).into();
            NodeInfo { peer, public: None, site: (index % 3).to_string(), state: NodeState::Up }
        };
        let nodes =
            (0..5).map(|it| Role::Gateway.node(it)).chain((0..3).map(|it| Role::Coordinator.node(it)));
        let nodes = nodes.map(|node| (node, info(node.index))).collect();
        let placements = vec![Placement { epoch: 1, owner: 0, copy: 1, relays: [0; 2] }];
        let (settings, owners) = (Settings::new(1, Default::default()), Vec::new());
        let map = ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings };
        let from = |now, heard| moved_from(&map, Window(9000)..Window(now), |gateway| gateway < heard);
        assert_eq!([from(9005, 3), from(9020, 4)], [None; 2]);
        assert_eq!([from(9008, 3), from(9020, 3)], [9000, 5750].map(|it| Some(Window(it))));
    }
}
