//! The list of losses: naming one, and keeping the list short without forgetting what would withdraw each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_wire::{FeederId, Window};

use super::{Catalogue, Loss, Tenure};
use crate::ClusterTime;
use crate::ranges::hull;

/// Beyond this the two oldest of a kind become one.
pub const LOSSES_KEPT: usize = 16;
/// Beyond this the oldest lost tenures of a feeder in a merged loss become one, which no log withdraws.
const TENURES_KEPT: usize = 64;

impl Loss {
    /// Logs that have come back have withdrawn all of it. It is listed only until what they have is safe.
    pub fn is_withdrawn(&self) -> bool {
        self.feeders.is_empty()
    }

    /// Makes it name just those of its tenures that have no holder.
    pub(super) fn restate(&mut self) {
        let lost = || self.tenures.iter().filter(|it| it.1.holders.is_empty());
        self.feeders = Vec::from_iter(BTreeSet::from_iter(lost().map(|it| it.0)));
        self.windows = lost().map(|it| it.1.windows.clone()).reduce(|a, b| hull(&a, &b)).unwrap_or_default();
    }

    fn into_tenures(self) -> Vec<(FeederId, Tenure)> {
        let whole = |feeder: &FeederId| (*feeder, Tenure::new(self.windows.clone(), Vec::new()));
        if self.tenures.is_empty() { self.feeders.iter().map(whole).collect() } else { self.tenures }
    }

    fn absorb(&mut self, older: Self) {
        if self.tenures.is_empty() && older.tenures.is_empty() {
            self.windows = hull(&self.windows, &older.windows);
            self.feeders = Vec::from_iter(BTreeSet::from_iter(self.feeders.drain(..).chain(older.feeders)));
            return;
        }
        let (held, lost): (Vec<_>, Vec<_>) = [older, self.clone()]
            .into_iter()
            .flat_map(Self::into_tenures)
            .partition(|it| !it.1.holders.is_empty());
        let mut by_feeder = BTreeMap::<FeederId, Vec<Tenure>>::new();
        for (feeder, tenure) in lost {
            let all = by_feeder.entry(feeder).or_default();
            all.push(tenure);
            if all.len() > TENURES_KEPT {
                let oldest = all.remove(0);
                all[0] = Tenure::new(hull(&oldest.windows, &all[0].windows), Vec::new());
            }
        }
        let lost =
            by_feeder.into_iter().flat_map(|(feeder, all)| all.into_iter().map(move |it| (feeder, it)));
        self.tenures = lost.chain(held).collect();
        self.restate();
    }
}

impl Catalogue {
    /// Whether a loss that no file can withdraw covers all of this one.
    pub fn has_named(&self, loss: &Loss) -> bool {
        self.losses.iter().any(|it| {
            !it.sealed
                && hull(&it.windows, &loss.windows) == it.windows
                && loss.feeders.iter().all(|feeder| it.feeders.binary_search(feeder).is_ok())
        })
    }

    pub(super) fn record_loss(
        &mut self,
        at: ClusterTime,
        sealed: bool,
        lost: impl Iterator<Item = (FeederId, Range<Window>)>,
    ) {
        let (mut feeders, mut all) = (BTreeSet::new(), None::<Range<Window>>);
        for (feeder, windows) in lost {
            feeders.insert(feeder);
            all = Some(all.map_or(windows.clone(), |all| hull(&all, &windows)));
        }
        let Some(windows) = all else { return };
        let feeders = Vec::from_iter(feeders);
        self.add_loss(Loss { at, feeders, windows, sealed, tenures: Vec::new(), contested: false });
    }

    /// It becomes the last.
    pub(super) fn add_loss(&mut self, loss: Loss) {
        if self.losses.len() >= LOSSES_KEPT {
            let kind = |place: usize| (self.losses[place].sealed, self.losses[place].contested);
            let mut pairs =
                (1..self.losses.len()).flat_map(|newer| (0..newer).map(move |older| (older, newer)));
            let (older, newer) = pairs.find(|(a, b)| kind(*a) == kind(*b)).expect("there are fewer kinds");
            let older = self.losses.remove(older);
            self.losses[newer - 1].absorb(older);
        }
        self.losses.push(loss);
    }
}
