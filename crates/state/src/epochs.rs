//! Which epochs may be granted, and by whom.
//!
//! Grants are kept in memory only, so a coordinator that restarts must assume that it granted every epoch that
//! it could have. Two limits bound those, and either is enough: the ceiling that Raft has reserved, and the
//! cluster's age in milliseconds. The first needs no clock, and the second no disk.

use std::collections::BTreeMap;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::lease::Voters;
use nordlicht_wire::Epoch;
use serde::{Deserialize, Serialize};

/// How many epochs are reserved at once. Half are always left, for takeovers while Raft has no leader.
const BLOCK: u64 = 64;
/// A founder's first boot within this age starts from no floor, so that a new cluster's epochs start at 1.
const FOUNDERS_MS: u64 = 2000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epochs {
    pub voters: Voters,
    pub ceiling: Epoch,
    founded: Option<ClusterTime>,
    /// The age with which the cluster was founded.
    #[serde(default)]
    base: u64,
    /// Each coordinator's latest boot, and its floor.
    boots: BTreeMap<u16, (u64, Epoch)>,
}

impl Epochs {
    pub fn found(&mut self, at: ClusterTime, voters: Vec<u16>) {
        self.founded = Some(at);
        self.voters = Voters { version: 1, current: voters, ..Voters::default() };
        self.ceiling = Epoch(BLOCK);
    }

    pub fn founded(&self) -> Option<ClusterTime> {
        self.founded
    }

    /// For a cluster that takes over another's devices. Each of that one's epochs was below its age, and so below this.
    pub fn outrank_all_before(&mut self, at: ClusterTime) {
        (self.base, self.voters.floor) = (at.ms(), Epoch(at.ms()));
        self.boots.values_mut().for_each(|(_, floor)| *floor = Epoch(at.ms()));
        self.reserve(Epoch(at.ms()));
    }

    /// No epoch above this is granted at `time`.
    pub fn latest(&self, time: ClusterTime) -> Epoch {
        Epoch(self.age_ms(time))
    }

    fn age_ms(&self, time: ClusterTime) -> u64 {
        self.founded.map_or(0, |founded| self.base + time.ms().saturating_sub(founded.ms()))
    }

    pub fn boot(&mut self, coordinator: u16, boot: u64, at: ClusterTime) {
        let floor = match self.boots.get(&coordinator) {
            Some(&(known, _)) if known == boot => return,
            _ if self.founded.is_none() => Epoch(0),
            None if self.voters.version == 1 && self.age_ms(at) < FOUNDERS_MS => Epoch(0),
            _ => self.ceiling.max(self.latest(at)),
        };
        self.boots.insert(coordinator, (boot, floor));
        self.reserve(floor);
    }

    /// None until this boot is in the log.
    pub fn floor(&self, coordinator: u16, boot: u64) -> Option<Epoch> {
        self.boots.get(&coordinator).filter(|(known, _)| *known == boot).map(|(_, floor)| *floor)
    }

    pub fn runs_low(&self, used: Epoch) -> bool {
        used.plus(BLOCK / 2) > self.ceiling
    }

    pub fn reserve(&mut self, used: Epoch) {
        self.ceiling = self.ceiling.max(used.plus(BLOCK));
    }

    pub fn begin_voters(&mut self, after_version: u64, next: &[u16]) {
        if self.voters.version == after_version && self.voters.next.is_none() && !next.is_empty() {
            self.voters.version += 1;
            self.voters.next = Some(next.to_vec());
        }
    }

    /// Right only one lease length after a majority of the old voters learnt of the change.
    pub fn settle_voters(&mut self, version: u64, settings: u64) {
        if let Some(current) = self.voters.next.take_if(|_| self.voters.version == version) {
            self.voters = Voters { version: version + 1, current, next: None, floor: self.ceiling, settings };
            self.reserve(self.ceiling);
        }
    }
}
