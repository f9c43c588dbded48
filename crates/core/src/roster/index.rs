//! From a device to every seat that it has held, at eight bytes a seat.

use std::sync::Arc;

use nordlicht_wire::{DeviceId, FeederId, Seat};

const SHARD_BITS: u32 = 10;
const SEAT_BITS: u32 = 24;
const PLACE_BITS: u32 = SEAT_BITS + FeederId::BITS;
const NEAR: usize = 8;

/// Sorted shards, which versions share. So one new device costs a copy of a thousandth.
#[derive(Clone, Debug)]
pub struct Index(Arc<[Arc<[u64]>]>);

impl Default for Index {
    fn default() -> Self {
        Self(vec![Arc::default(); 1 << SHARD_BITS].into())
    }
}

impl Index {
    pub fn with(&self, new: impl Iterator<Item = (DeviceId, Seat)>) -> Self {
        let mut added = vec![Vec::new(); self.0.len()];
        for (device, seat) in new {
            let (shard, key) = shard_and_key(device);
            added[shard]
                .push(key << PLACE_BITS | u64::from(seat.feeder) << SEAT_BITS | u64::from(seat.index));
        }
        let merge = |(old, mut added): (&Arc<[u64]>, Vec<u64>)| {
            if added.is_empty() {
                return old.clone();
            }
            added.sort_unstable();
            added.extend_from_slice(old);
            // The stable sort merges the two sorted parts.
            added.sort();
            added.into()
        };
        Self(self.0.iter().zip(added).map(merge).collect())
    }

    pub fn seats(&self, device: DeviceId) -> impl Iterator<Item = Seat> {
        let (shard, key) = shard_and_key(device);
        let entries = &self.0[shard];
        let rest = entries[first_from(entries, key)..].iter();
        rest.take_while(move |&entry| entry >> PLACE_BITS == key).map(|&entry| Seat {
            feeder: (entry >> SEAT_BITS) as FeederId,
            index: entry as u32 & ((1 << SEAT_BITS) - 1),
        })
    }
}

/// The place of the first entry whose key is at least `key`. Keys are spread evenly, so two guesses come within a
/// few places. A binary search would miss the cache ten times.
fn first_from(entries: &[u64], key: u64) -> usize {
    let Some(last) = entries.len().checked_sub(1) else { return 0 };
    let places = |keys: i64| ((keys * entries.len() as i64) >> (32 - SHARD_BITS)) as isize;
    let mut place = places(key as i64) as usize;
    for _ in 0..2 {
        place =
            place.saturating_add_signed(places(key as i64 - (entries[place] >> PLACE_BITS) as i64)).min(last);
    }
    let is_before = |entry: &u64| entry >> PLACE_BITS < key;
    let (start, end) = (place.saturating_sub(NEAR), (place + NEAR).min(last));
    if is_before(&entries[start]) && !is_before(&entries[end]) {
        start + entries[start..end].partition_point(is_before)
    } else {
        entries.partition_point(is_before)
    }
}

/// The two halves of a hash that no two devices share, since its factor is odd.
fn shard_and_key(device: DeviceId) -> (usize, u64) {
    let hash = device.wrapping_mul(0x9E37_79B1);
    ((hash >> (32 - SHARD_BITS)) as usize, (hash << SHARD_BITS >> SHARD_BITS).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_new_device_copies_one_shard() {
        let seat = |index| Seat { feeder: FeederId::MAX, index };
        let old = Index::default().with((0..50_000).map(|index| (index * 1024, seat(index))));
        let new = old.with([(1024, seat((1 << SEAT_BITS) - 1))].into_iter());
        let copied = old.0.iter().zip(&*new.0).filter(|(old, new)| !Arc::ptr_eq(old, new));
        assert!(copied.map(|(old, _)| old.len()).sum::<usize>() < 100);
        assert_eq!(new.seats(1024).collect::<Vec<_>>(), [seat(1), seat((1 << SEAT_BITS) - 1)]);
        assert!((2..50_000).all(|index| new.seats(index * 1024).eq([seat(index)])));
        assert_eq!(new.seats(1025).count(), 0);
    }
}
