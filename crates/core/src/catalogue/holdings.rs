//! The catalogue by sets of holders, which are few however long the history is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_wire::{FeederId, Window};

use super::Catalogue;
use crate::ranges::overlap;

#[derive(Clone, Debug, Default)]
struct Holding {
    /// Indexed by feeder.
    feeders: Vec<bool>,
    sealed_bytes: u64,
}

/// For each set of gateways, the feeders of which some readings are with exactly those.
#[derive(Clone, Debug, Default)]
pub struct Holdings(BTreeMap<Vec<u16>, Holding>);

impl Holdings {
    /// It looks at every file of `windows`. Lost ones are left out.
    pub fn new(catalogue: &Catalogue, windows: &Range<Window>) -> Self {
        let mut all = Self::default();
        for file in catalogue.files_in(windows).filter(|file| !file.holders.is_empty()) {
            all.add(&file.holders, &file.feeders, file.seal.bytes);
        }
        for (feeder, tenures) in (0..=FeederId::MAX).zip(catalogue.tenures.iter()) {
            let within = tenures.iter().filter(|tenure| overlap(&tenure.windows, windows));
            within.for_each(|tenure| all.add(&tenure.holders, &[feeder], 0));
        }
        all
    }

    fn add(&mut self, holders: &[u16], feeders: &[FeederId], sealed_bytes: u64) {
        let holding = self.0.entry(holders.to_vec()).or_default();
        let end = feeders.last().map_or(0, |last| usize::from(*last) + 1);
        holding.feeders.resize(holding.feeders.len().max(end), false);
        feeders.iter().for_each(|feeder| holding.feeders[usize::from(*feeder)] = true);
        holding.sealed_bytes += sealed_bytes;
    }

    pub fn sets(&self) -> impl Iterator<Item = &[u16]> {
        self.0.keys().map(Vec::as_slice)
    }

    pub fn sets_of(&self, feeder: FeederId) -> impl Iterator<Item = &[u16]> {
        let has = move |holding: &Holding| holding.feeders.get(usize::from(feeder)) == Some(&true);
        self.0.iter().filter(move |(_, holding)| has(holding)).map(|(holders, _)| holders.as_slice())
    }

    /// The feeders of which any readings are with a set of holders that is `chosen`.
    pub fn feeders(&self, chosen: impl Fn(&[u16]) -> bool) -> BTreeSet<FeederId> {
        let holdings = self.0.iter().filter(|(holders, _)| chosen(holders));
        let marked = holdings.flat_map(|(_, holding)| (0..=FeederId::MAX).zip(&holding.feeders));
        marked.filter(|(_, is_held)| **is_held).map(|(feeder, _)| feeder).collect()
    }

    pub fn sealed_bytes(&self, chosen: impl Fn(&[u16]) -> bool) -> u64 {
        self.0.iter().filter(|(holders, _)| chosen(holders)).map(|(_, holding)| holding.sealed_bytes).sum()
    }
}
