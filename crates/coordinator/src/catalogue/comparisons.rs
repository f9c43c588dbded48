//! Turns the aggregators' comparisons of sealed files and published windows into changes of the catalogue.

use std::collections::BTreeMap;

use nordlicht_core::catalogue::{Change, Comparison};
use nordlicht_state::Cluster;
use nordlicht_wire::{RegionId, Window};

/// The last word on each region. An aggregator repeats its word until the catalogue has followed it.
#[derive(Default)]
pub struct Comparisons(BTreeMap<RegionId, Comparison>);

impl Comparisons {
    pub fn on_comparison(&mut self, comparison: Comparison) {
        // One owner of a region may know of a shortfall that the other has yet to fetch.
        let is_pending = self.0.get(&comparison.region).is_some_and(Comparison::has_findings);
        if !is_pending || comparison.has_findings() {
            self.0.insert(comparison.region, comparison);
        }
    }

    pub fn plan(&mut self, cluster: &Cluster, changes: &mut Vec<Change>) {
        let catalogue = &cluster.catalogue;
        if !catalogue.takes_comparisons() {
            return;
        }
        let mut is_named = true;
        for Comparison { shortfalls, surpluses, .. } in self.0.values_mut() {
            shortfalls.retain(|(feeder, windows)| !catalogue.has_lost_all(*feeder, windows));
            if !shortfalls.is_empty() {
                changes.push(Change::Shortfalls(shortfalls.clone()));
                is_named = false;
            }
            surpluses.retain(|surplus| catalogue.is_unflagged(*surplus));
            if !surpluses.is_empty() {
                changes.push(Change::Surpluses(surpluses.clone()));
                is_named = false;
            }
        }
        let Some(uncompared) = catalogue.uncompared() else { return };
        let is_compared =
            |region| self.0.get(&region).is_some_and(|it| it.compared.as_ref() == Some(&uncompared));
        // The catalogue forgets no restore while a log is untracked.
        if is_named
            && catalogue.untracked_logs(&(Window(0)..Window::NEVER)).next().is_none()
            && !catalogue.awaits(&uncompared)
            && cluster.roster.feeders().iter().all(|it| is_compared(it.region))
        {
            changes.push(Change::Compared);
        }
    }
}
