//! The catalogue by sets of holders, which are few however long the history is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_wire::{FeederId, Window};
use rustc_hash::FxHashMap;

use super::Catalogue;
use crate::ranges::{hull, overlap};

/// For each feeder, the sets of gateways with exactly which some of its readings are.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    sets: BTreeMap<Vec<u16>, Set>,
}

#[derive(Clone, Debug, Default)]
struct Set {
    sealed_bytes: u64,
    /// A bit for each.
    feeders: Vec<u64>,
}

impl Set {
    fn add(&mut self, feeders: &[FeederId], bytes: u64) {
        self.sealed_bytes = self.sealed_bytes.saturating_add(bytes);
        let words = feeders.iter().max().map_or(0, |last| usize::from(last / 64) + 1);
        self.feeders.resize(self.feeders.len().max(words), 0);
        feeders.iter().for_each(|feeder| self.feeders[usize::from(feeder / 64)] |= 1 << (feeder % 64));
    }

    fn has(&self, feeder: FeederId) -> bool {
        self.feeders.get(usize::from(feeder / 64)).is_some_and(|word| word >> (feeder % 64) & 1 == 1)
    }
}

impl Holdings {
    /// It looks at files only in the days that the ends of `windows` cut through. Lost ones are left out.
    pub fn new(catalogue: &Catalogue, windows: &Range<Window>) -> Self {
        let mut sets = FxHashMap::<&[u16], (Set, &[FeederId])>::default();
        let mut add = |holders, feeders, bytes| {
            // A pair mostly has the feeders that it had before.
            let (set, last) = sets.entry(holders).or_default();
            set.add(if std::mem::replace(last, feeders) == feeders { &[] } else { feeders }, bytes);
        };
        for day in catalogue.periods.days_in(windows) {
            if hull(&day.summary().windows(), windows) == *windows {
                day.summary().held.iter().for_each(|it| add(&it.holders, &it.feeders, it.bytes));
            } else {
                let files = day.files().filter(|file| overlap(&file.id.windows(), windows));
                files.for_each(|file| add(&file.holders, &file.feeders, file.seal.bytes));
            }
        }
        for feeder in (0..=FeederId::MAX).take(catalogue.tenures.len()) {
            for tenure in catalogue.tenures_in(feeder, windows) {
                sets.entry(&tenure.holders).or_default().0.add(&[feeder], 0);
            }
        }
        let held = sets.into_iter().filter(|(holders, _)| !holders.is_empty());
        Self { sets: held.map(|(holders, (set, _))| (holders.to_vec(), set)).collect() }
    }

    pub fn sets(&self) -> impl Iterator<Item = &[u16]> {
        self.sets.keys().map(Vec::as_slice)
    }

    pub fn sets_of(&self, feeder: FeederId) -> impl Iterator<Item = &[u16]> {
        self.sets.iter().filter(move |(_, set)| set.has(feeder)).map(|(holders, _)| &holders[..])
    }

    /// The feeders of which any readings are with a set of holders that is `chosen`.
    pub fn feeders(&self, chosen: impl Fn(&[u16]) -> bool) -> BTreeSet<FeederId> {
        let mut all = Set::default();
        for (_, set) in self.sets.iter().filter(|(holders, _)| chosen(holders)) {
            all.feeders.resize(all.feeders.len().max(set.feeders.len()), 0);
            all.feeders.iter_mut().zip(&set.feeders).for_each(|(all, word)| *all |= word);
        }
        (0..=FeederId::MAX).take(64 * all.feeders.len()).filter(|feeder| all.has(*feeder)).collect()
    }

    pub fn sealed_bytes(&self, chosen: impl Fn(&[u16]) -> bool) -> u64 {
        self.sets.iter().filter(|(holders, _)| chosen(holders)).map(|(_, set)| set.sealed_bytes).sum()
    }
}
