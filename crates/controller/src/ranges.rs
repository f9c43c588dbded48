//! A region's relays, and the ranges of feeders into which its commands are split.
//!
//! A command has room for only so many clocks, limits and counts. Each range gets those of its own feeders, and goes only
//! to their relays, so a region may have any number of each.
//!
//! A region with many relays has direct devices, each of which gets its own copy. So there a range also ends where the
//! feeders' relays change, which makes a command a third shorter.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_core::{Mono, RELAY_PARTING};
use nordlicht_wire::{Counted, FeederId, Limit, MAX_COUNTED, MAX_LIMITS};

const STAYS: Mono = Mono(u64::MAX);
/// With no more relays, a region's commands are short anyway.
const FEW_RELAYS: usize = 5;
/// Each range costs a signature and an entry in the log, so feeders whose pairs alternate are not split by those.
const STRETCHES_FOR_A_RELAY: usize = 3;

/// What one command is for.
#[derive(Debug, Default)]
pub struct Range<'a> {
    pub first: FeederId,
    pub last: FeederId,
    pub relays: Vec<u16>,
    pub limits: &'a [Limit],
    pub counted: Vec<Counted>,
}

/// Each relay has the time until which it gets commands: for a while after it has left, since devices may not know.
#[derive(Default)]
pub struct Carriers {
    by_feeder: BTreeMap<FeederId, BTreeMap<u16, Mono>>,
    all: BTreeMap<u16, Mono>,
    /// The first feeder of each stretch that has one pair of relays, if ranges go by those.
    stretches: BTreeSet<FeederId>,
}

fn present(relays: &BTreeMap<u16, Mono>, now: Mono) -> impl Iterator<Item = u16> + Clone {
    relays.iter().filter(move |(_, until)| now < **until).map(|(relay, _)| *relay)
}

impl Carriers {
    /// Takes all of the region's feeders, with their relays if they have been placed.
    pub fn configure(&mut self, now: Mono, feeders: impl Iterator<Item = (FeederId, Option<[u16; 2]>)>) {
        let mut before = std::mem::take(self).by_feeder;
        let mut last_pair = None;
        for (feeder, pair) in feeders {
            let sorted = pair.map(|[one, other]| [one.min(other), one.max(other)]);
            self.stretches.extend((last_pair.replace(sorted) != Some(sorted)).then_some(feeder));
            let mut relays = before.remove(&feeder).unwrap_or_default();
            relays.retain(|_, until| now < *until);
            relays.values_mut().for_each(|until| *until = (now + RELAY_PARTING).min(*until));
            relays.extend(pair.into_iter().flatten().map(|relay| (relay, STAYS)));
            for (&relay, &until) in &relays {
                self.all.entry(relay).and_modify(|it| *it = until.max(*it)).or_insert(until);
            }
            self.by_feeder.insert(feeder, relays);
        }
        let most = (STRETCHES_FOR_A_RELAY * self.all.len()).min(self.by_feeder.len() * 2 / 3);
        if self.all.len() <= FEW_RELAYS || self.stretches.len() > most {
            self.stretches.clear();
        }
    }

    pub fn all(&self, now: Mono) -> impl Iterator<Item = u16> {
        present(&self.all, now)
    }

    /// Ranges that each fit a command with room for `most_relays`. Together they have all feeders.
    ///
    /// `limits` are in the order of their feeders. If one feeder has too many rolls, it gets those that are first in `counted`.
    pub fn split<'a, R: Iterator<Item = u32>>(
        &self,
        now: Mono,
        most_relays: usize,
        mut limits: &'a [Limit],
        (counted, rolls_of): (&[Counted], impl Fn(FeederId) -> R),
    ) -> Vec<Range<'a>> {
        let fits =
            |relays, limits, rolls| relays <= most_relays && limits <= MAX_LIMITS && rolls <= MAX_COUNTED;
        if self.stretches.is_empty() && fits(self.all(now).count(), limits.len(), counted.len()) {
            let (relays, counted) = (self.all(now).collect(), counted.to_vec());
            return vec![Range { first: 0, last: FeederId::MAX, relays, limits, counted }];
        }
        let mut ranges = Vec::<Range>::new();
        let mut close = |last, relays: BTreeSet<u16>, limits, rolls: BTreeSet<u32>| {
            let counted =
                counted.iter().filter(|it| rolls.contains(&it.roll)).take(MAX_COUNTED).copied().collect();
            let first = ranges.last().map_or(0, |before| before.last + 1);
            ranges.push(Range { first, last, relays: Vec::from_iter(relays), limits, counted });
        };
        let (mut relays, mut rolls) = (BTreeSet::new(), BTreeSet::new());
        for (&feeder, own) in &self.by_feeder {
            let new_relays = present(own, now).filter(|it| !relays.contains(it)).count();
            let new_rolls = rolls_of(feeder).filter(|it| !rolls.contains(it)).count();
            let limited = limits.partition_point(|it| it.feeder <= feeder);
            let is_first = self.by_feeder.keys().next() == Some(&feeder);
            let has_room = fits(relays.len() + new_relays, limited, rolls.len() + new_rolls);
            if !is_first && (!has_room || self.stretches.contains(&feeder)) {
                let (earlier, rest) = limits.split_at(limits.partition_point(|it| it.feeder < feeder));
                close(feeder - 1, std::mem::take(&mut relays), earlier, std::mem::take(&mut rolls));
                limits = rest;
            }
            relays.extend(present(own, now));
            rolls.extend(rolls_of(feeder));
        }
        close(FeederId::MAX, relays, limits, rolls);
        ranges
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn with_many_relays_each_stretch_of_one_pair_has_its_own_range() {
        let relays_of_ranges = |pair_of: fn(u16) -> [u16; 2]| {
            let mut carriers = Carriers::default();
            carriers.configure(Mono(0), (0..60).map(|feeder| (feeder, Some(pair_of(feeder)))));
            let ranges = carriers.split(Mono(1), 13, &[], (&[], |_| std::iter::empty()));
            Vec::from_iter(ranges.iter().map(|it| it.relays.len()))
        };
        assert_eq!(relays_of_ranges(|it| [it / 10, (it / 10 + 1) % 6]), [2; 6]);
        assert_eq!(relays_of_ranges(|it| [it % 6, (it + 1) % 6]), [6], "their pairs alternate");
        assert_eq!(relays_of_ranges(|it| [it / 20, (it / 20 + 1) % 3]), [3], "they have few");
    }

    #[test]
    fn each_feeder_is_in_one_range_that_fits_and_has_its_relays_its_limit_and_its_rolls() {
        for seed in 0..200 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let (mut carriers, count, share) = (Carriers::default(), rng.random_range(1..100), rng.random());
            let maps = [(); 2]
                .map(|()| Vec::from_iter((0..300).map(|_| [(); 2].map(|()| rng.random_range(0..count)))));
            let ids = || (5..).step_by(3).take(300);
            maps.iter().for_each(|map| carriers.configure(Mono(0), ids().zip(map.iter().copied().map(Some))));
            let limited = ids().filter(|_| rng.random_bool(share));
            let limits = Vec::from_iter(limited.map(|feeder| Limit { feeder, low: 0, high: 0 }));
            let counted = Vec::from_iter((0..u32::from(count)).map(|roll| Counted { roll, up_to: 1 }));
            let relays_of =
                |id| BTreeSet::from_iter(maps.iter().flat_map(|map| map[usize::from(id - 5) / 3]));
            let rolls_of = |id: u16| relays_of(id).into_iter().map(u32::from);
            let ranges = carriers.split(Mono(1), 13, &limits, (&counted, rolls_of));

            assert_eq!((ranges[0].first, ranges.last().unwrap().last), (0, FeederId::MAX));
            assert!(ranges.windows(2).all(|pair| pair[0].last + 1 == pair[1].first));
            assert_eq!(ranges.iter().map(|it| it.limits).collect::<Vec<_>>().concat(), limits);
            for Range { first, last, relays, limits, counted } in ranges {
                assert!(relays.len() <= 13 && limits.len() <= MAX_LIMITS);
                assert!(limits.iter().all(|it| (first..=last).contains(&it.feeder)));
                let own =
                    BTreeSet::from_iter(ids().filter(|id| (first..=last).contains(id)).flat_map(relays_of));
                assert!(relays.iter().eq(&own) && counted.iter().map(|it| it.roll as u16).eq(own));
            }
        }
    }
}
