//! As of when this aggregator's map and catalogue are known to have been the newest.

use std::collections::BTreeMap;

use nordlicht_core::message::admin::Overview;
use nordlicht_core::message::lease::Voters;
use nordlicht_core::{ClusterTime, NodeId};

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

#[cfg(test)]
mod tests {
    use nordlicht_core::Role;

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
}
