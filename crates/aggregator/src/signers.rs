//! Which controllers can't have signed a region's commands, by the coordinators' word on their promises.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_core::message::lease::Promises;
use nordlicht_core::{NodeId, Role};
use nordlicht_wire::{HORIZON_WINDOWS, RegionId, Window};

/// Each coordinator's last word. It names its windows, so it stays true however old it is.
#[derive(Default)]
pub struct Signers(BTreeMap<u16, Promises>);

impl Signers {
    pub fn on_promises(&mut self, coordinator: u16, promises: Promises) {
        self.0.insert(coordinator, promises);
        let newest = self.0[&coordinator].known.end;
        self.0.retain(|_, it| it.known.end.plus(HORIZON_WINDOWS) > newest);
    }

    /// Those that were promised the region, whether or not the map has them.
    pub fn named(&self, region: RegionId) -> impl Iterator<Item = NodeId> {
        let all = self.0.values().flat_map(move |it| it.none_from.range((region, 0)..=(region, u16::MAX)));
        all.map(|((_, controller), _)| Role::Controller.node(*controller))
    }

    /// The windows in which only the controllers of the map of `version` can have signed.
    pub fn mapped(&self, version: u64) -> Option<Range<Window>> {
        let from = self.0.values().filter(|it| it.map_version >= version).map(|it| it.mapped_from).max()?;
        let until = |voter| self.0.get(&voter).filter(|it| it.map_version <= version).map(|it| it.known.end);
        let voters = self.0.values().map(|it| &it.voters).max_by_key(|voters| voters.version)?;
        Some(from..voters.majority(until)?).filter(|windows| !windows.is_empty())
    }

    /// Windows in which a majority had no promise to `controller`, or with `None`, to any that is not [`Self::named`].
    pub fn idle(&self, region: RegionId, controller: Option<u16>) -> impl Iterator<Item = Range<Window>> {
        self.0.values().filter_map(move |Promises { voters, known, .. }| {
            let idle_from = |voter| {
                let theirs =
                    self.0.get(&voter).filter(|it| it.voters == *voters && it.known.end >= known.end)?;
                let promised = controller.and_then(|controller| theirs.none_from.get(&(region, controller)));
                Some(Reverse(promised.map_or(theirs.known.start, |until| theirs.known.start.max(*until))))
            };
            voters.majority(idle_from).map(|Reverse(from)| from..known.end).filter(|idle| !idle.is_empty())
        })
    }
}
