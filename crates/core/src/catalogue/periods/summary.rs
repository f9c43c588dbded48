//! What routine work needs to know of a day's files, to tell that it can pass over them.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use nordlicht_wire::{FeederId, Window};

use super::Unpacked;
use crate::catalogue::{File, FileId, Period};
use crate::ranges::{contains, merged, without};

#[derive(Debug, Default)]
pub struct Summary {
    /// The highest of its periods'.
    pub version: u64,
    /// In rising order.
    pub periods: Vec<Range<Window>>,
    pub held: Vec<Held>,
    /// The files that have no holder.
    pub lost: Vec<File>,
    /// In some period, a feeder has two files with different holders.
    pub is_split: bool,
    /// The feeders that have a file in every period, likewise as ranges.
    steady: Vec<(u32, u32)>,
}

/// The files that have exactly these holders.
#[derive(Debug, Default)]
pub struct Held {
    pub holders: Vec<u16>,
    pub files: usize,
    pub bytes: u64,
    /// In rising order.
    pub feeders: Vec<FeederId>,
    /// The sum of the hashes of their ids.
    ids: u64,
}

fn hash(id: FileId) -> u64 {
    let mut hasher = DefaultHasher::new();
    id.hash(&mut hasher);
    hasher.finish()
}

impl Summary {
    pub(super) fn new(periods: &Unpacked) -> Self {
        let times = periods.values().map(|it| it.windows()).collect();
        let mut summary = Self { periods: times, steady: vec![(0, u32::MAX)], ..Self::default() };
        let (mut sets, mut last) = (BTreeMap::<&[u16], (Held, Vec<_>)>::new(), None::<&Period>);
        for period in periods.values() {
            summary.version = summary.version.max(period.version);
            summary.lost.extend(period.files.iter().filter(|file| file.holders.is_empty()).cloned());
            for file in &period.files {
                let (held, lists) = sets.entry(&file.holders).or_default();
                held.files += 1;
                held.bytes = held.bytes.saturating_add(file.seal.bytes);
                held.ids = held.ids.wrapping_add(hash(file.id));
                lists.extend((!lists.iter().rev().any(|it| *it == &file.feeders)).then_some(&file.feeders));
            }
            // Nearly every period has the feeders of the one before.
            let is_like = |it: &Period| {
                it.files.iter().map(|it| &it.feeders).eq(period.files.iter().map(|it| &it.feeders))
            };
            if !last.is_some_and(is_like) {
                last = summary.take_feeders(period).then_some(period);
            }
        }
        for (holders, (held, lists)) in sets {
            let mut feeders = Vec::from_iter(lists.into_iter().flat_map(|it| it.iter().copied()));
            feeders.sort_unstable();
            feeders.dedup();
            feeders.shrink_to_fit();
            summary.held.push(Held { holders: holders.to_vec(), feeders, ..held });
        }
        summary
    }

    /// Returns whether each feeder is in one file at most.
    fn take_feeders(&mut self, period: &Period) -> bool {
        let all =
            period.files.iter().flat_map(|file| file.feeders.iter().map(move |it| (u32::from(*it), file)));
        let mut all = Vec::from_iter(all);
        all.sort_unstable_by_key(|(feeder, _)| *feeder);
        let present = merged(all.iter().map(|(feeder, _)| (*feeder, feeder + 1)));
        self.steady = without(&self.steady, &without(&self.steady, &present));
        let mut twice = all.windows(2).filter(|pair| pair[0].0 == pair[1].0);
        self.is_split |= twice.clone().any(|pair| pair[0].1.holders != pair[1].1.holders);
        twice.next().is_none()
    }

    /// From the start of its first period to the end of its last.
    pub fn windows(&self) -> Range<Window> {
        self.periods
            .first()
            .zip(self.periods.last())
            .map(|(first, last)| first.start..last.end)
            .unwrap_or_default()
    }

    /// Whether any file's holders are `chosen`.
    pub fn has(&self, chosen: impl Fn(&[u16]) -> bool) -> bool {
        self.held.iter().any(|held| chosen(&held.holders))
    }

    pub fn is_in_every_period(&self, feeder: FeederId) -> bool {
        contains(&self.steady, &(feeder.into()..u32::from(feeder) + 1))
    }

    /// Whether these are exactly the files of which the gateway is a holder.
    pub fn lists(&self, gateway: u16, files: impl Iterator<Item = FileId>) -> bool {
        let own = self.held.iter().filter(|held| held.holders.contains(&gateway)).map(|held| held.ids);
        own.fold(0, u64::wrapping_add) == files.map(hash).fold(0, u64::wrapping_add)
    }
}
