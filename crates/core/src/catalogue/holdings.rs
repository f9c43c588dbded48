//! The catalogue by sets of holders, which are few however long the history is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_wire::{FeederId, Window};

use super::Catalogue;
use crate::ranges::overlap;

/// For each feeder, the sets of gateways with exactly which some of its readings are.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// Each with the size of its sealed files.
    sets: Vec<(Vec<u16>, u64)>,
    /// Indexed by feeder: places in `sets`, in rising order.
    feeders: Vec<Vec<u32>>,
}

impl Holdings {
    /// It looks at every file of `windows`. Lost ones are left out.
    pub fn new(catalogue: &Catalogue, windows: &Range<Window>) -> Self {
        let (mut all, mut places) = (Self::default(), BTreeMap::new());
        let mut place_of = |all: &mut Self, holders| {
            *places.entry(holders).or_insert_with(|| {
                all.sets.push((Vec::clone(holders), 0));
                all.sets.len() - 1
            })
        };
        // A pair's files mostly have the feeders of the one before.
        let mut last_added = BTreeMap::new();
        for file in catalogue.files_in(windows).filter(|file| !file.holders.is_empty()) {
            let set = place_of(&mut all, &file.holders);
            all.sets[set].1 += file.seal.bytes;
            if last_added.insert(set, &file.feeders) != Some(&file.feeders) {
                file.feeders.iter().for_each(|feeder| all.add(*feeder, set));
            }
        }
        for (feeder, tenures) in (0..=FeederId::MAX).zip(catalogue.tenures.iter()) {
            for tenure in tenures.iter().filter(|tenure| overlap(&tenure.windows, windows)) {
                let set = place_of(&mut all, &tenure.holders);
                all.add(feeder, set);
            }
        }
        all
    }

    fn add(&mut self, feeder: FeederId, set: usize) {
        self.feeders.resize(self.feeders.len().max(usize::from(feeder) + 1), Vec::new());
        let sets = &mut self.feeders[usize::from(feeder)];
        if let Err(place) = sets.binary_search(&(set as u32)) {
            sets.insert(place, set as u32);
        }
    }

    pub fn sets(&self) -> impl Iterator<Item = &[u16]> {
        self.sets.iter().map(|(holders, _)| holders.as_slice())
    }

    /// Two feeders have the same sets exactly if these are equal.
    pub fn places_of(&self, feeder: FeederId) -> &[u32] {
        self.feeders.get(usize::from(feeder)).map_or(&[], Vec::as_slice)
    }

    pub fn sets_of(&self, feeder: FeederId) -> impl Iterator<Item = &[u16]> {
        self.feeders.get(usize::from(feeder)).into_iter().flatten().map(|set| &self.sets[*set as usize].0[..])
    }

    /// The feeders of which any readings are with a set of holders that is `chosen`.
    pub fn feeders(&self, chosen: impl Fn(&[u16]) -> bool) -> BTreeSet<FeederId> {
        let chosen = Vec::from_iter(self.sets().map(chosen));
        let all =
            (0..=FeederId::MAX).zip(&self.feeders).take(if chosen.contains(&true) { usize::MAX } else { 0 });
        all.filter(|(_, sets)| sets.iter().any(|set| chosen[*set as usize]))
            .map(|(feeder, _)| feeder)
            .collect()
    }

    pub fn sealed_bytes(&self, chosen: impl Fn(&[u16]) -> bool) -> u64 {
        self.sets.iter().filter(|(holders, _)| chosen(holders)).map(|(_, bytes)| bytes).sum()
    }
}
