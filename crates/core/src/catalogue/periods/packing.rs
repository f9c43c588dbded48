//! A day's files as bytes: about 20 for each, of which its fingerprint takes 8. The same files give the same bytes.

use std::hash::Hash;
use std::sync::Arc;

use nordlicht_wire::{FeederId, Window};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Unpacked;
use crate::catalogue::{File, FileId, Period, Seal};

/// It is stored in postcard.
#[derive(Default, Serialize, Deserialize)]
struct Packed {
    feeders: Vec<Arc<Vec<FeederId>>>,
    holders: Vec<Vec<u16>>,
    /// Each with its first window, its end and its version.
    periods: Vec<(Window, Window, u64, Vec<Entry>)>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    /// Less that of the file before.
    tag: i64,
    /// Places in the day's lists.
    feeders: usize,
    holders: usize,
    /// Less those of the last file with the same feeders.
    readings: i64,
    bytes: i64,
    fingerprint: [u8; 8],
}

/// Where `item` is in `list`, which gets it if it is new.
fn place<'a, T: Clone + Eq + Hash>(
    item: &'a T,
    places: &mut FxHashMap<&'a T, usize>,
    list: &mut Vec<T>,
) -> usize {
    *places.entry(item).or_insert_with(|| {
        list.push(item.clone());
        list.len() - 1
    })
}

pub fn pack(periods: &Unpacked) -> Vec<u8> {
    let (mut day, mut places) = (Packed::default(), (FxHashMap::default(), FxHashMap::default()));
    let (mut tag, mut seals) = (0, Vec::new());
    for period in periods.values() {
        let mut entries = Vec::with_capacity(period.files.len());
        for File { id, feeders, seal, holders } in &period.files {
            let feeders = place(feeders, &mut places.0, &mut day.feeders);
            seals.resize(day.feeders.len(), Seal::default());
            let last = std::mem::replace(&mut seals[feeders], *seal);
            entries.push(Entry {
                tag: id.tag.wrapping_sub(std::mem::replace(&mut tag, id.tag)).cast_signed(),
                feeders,
                holders: place(holders, &mut places.1, &mut day.holders),
                readings: seal.readings.wrapping_sub(last.readings).cast_signed(),
                bytes: seal.bytes.wrapping_sub(last.bytes).cast_signed(),
                fingerprint: seal.fingerprint.to_le_bytes(),
            });
        }
        day.periods.push((period.windows().start, period.windows().end, period.version, entries));
    }
    let mut bytes = postcard::to_stdvec(&day).expect("plain data always encodes");
    bytes.shrink_to_fit();
    bytes
}

/// None unless the bytes have some periods, each with some files.
pub fn unpack(bytes: &[u8]) -> Option<Unpacked> {
    let day: Packed = postcard::from_bytes(bytes).ok()?;
    let (mut tag, mut seals) = (0u64, vec![Seal::default(); day.feeders.len()]);
    let mut periods = Unpacked::new();
    for (from, until, version, entries) in day.periods {
        let mut files = Vec::with_capacity(entries.len());
        for entry in entries {
            let seal = seals.get_mut(entry.feeders)?;
            seal.readings = seal.readings.wrapping_add_signed(entry.readings);
            seal.bytes = seal.bytes.wrapping_add_signed(entry.bytes);
            seal.fingerprint = u64::from_le_bytes(entry.fingerprint);
            tag = tag.wrapping_add_signed(entry.tag);
            let (feeders, holders) =
                (day.feeders[entry.feeders].clone(), day.holders.get(entry.holders)?.clone());
            files.push(File { id: FileId { from, until, tag }, feeders, seal: *seal, holders });
        }
        periods.insert(files.first()?.id.from, Arc::new(Period { version, files }));
    }
    (!periods.is_empty()).then_some(periods)
}
