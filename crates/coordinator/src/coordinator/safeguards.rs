//! The leader's part in keeping the [`Safeguards`]: it logs the first, and the quorums that controllers and rosters call for.

use nordlicht_core::safeguards::{Quorum, Safeguards};
use nordlicht_core::{Mono, Outbox};
use nordlicht_state::{Cluster, Command, Founding, SafeguardsChange};
use nordlicht_wire::RegionId;

use super::Coordinator;
use super::background::Background;

pub struct Keeper {
    /// Those of the cluster file, or of a rebuild's archive.
    first: Safeguards,
    /// The version of the last map that needed no change.
    checked: u64,
}

impl Keeper {
    pub fn new(founding: Option<&Founding>) -> Self {
        Self { first: founding.map(|it| it.settings.safeguards.clone()).unwrap_or_default(), checked: 0 }
    }
}

impl<B: Background> Coordinator<B> {
    pub(super) fn keep_safeguards(&mut self, now: Mono, cluster: &Cluster, out: &mut Outbox) {
        if !cluster.map.settings.safeguards.are_logged() {
            self.change_safeguards(now, SafeguardsChange::First(self.safeguards.first.clone()), out);
        } else if self.safeguards.checked != cluster.map.version
            && !self.change_safeguards(now, SafeguardsChange::FitRoster, out)
        {
            self.safeguards.checked = cluster.map.version;
        }
    }

    pub(super) fn on_raised_quorums(&mut self, now: Mono, raises: Vec<(RegionId, Quorum)>, out: &mut Outbox) {
        if self.leader == Some(self.me.index) {
            self.change_safeguards(now, SafeguardsChange::RaiseQuorums(raises), out);
        }
    }

    /// Proposes the change if it would have any effect, and returns whether it would.
    fn change_safeguards(&mut self, now: Mono, change: SafeguardsChange, out: &mut Outbox) -> bool {
        let version = self.state.map_version();
        let has_effect = self.state.safeguards_after(version, &change).is_some();
        if has_effect {
            self.insist(now, version, Command::Safeguards(change), out);
        }
        has_effect
    }
}
