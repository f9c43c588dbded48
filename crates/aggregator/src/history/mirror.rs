//! Keeps the commands and megawatts in the archive too, and brings back those that both owners have lost.
//!
//! Only those of the 200 ms windows go there. History adds the coarser ones up from them again. A rebuilt cluster
//! also reads those of its former lives, and never writes there.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use nordlicht_api::reply::Step;
use nordlicht_archive::{Hour, Logs};
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use super::{RegionFiles, format};
use crate::live::recent::KEPT_WINDOWS;
use crate::window::chunk::{Chunk, ChunkKey};

/// It knows the archive by one listing, so make it anew now and then.
pub struct Mirror {
    logs: Logs,
    /// The hours that have been compared, each with what the own chunks weighed then.
    compared: BTreeMap<Hour, u64>,
}

fn hour_of(window: Window) -> ChunkKey {
    ChunkKey::containing(Step::Minute, window)
}

impl Mirror {
    pub fn new(logs: Logs) -> Self {
        Self { logs, compared: BTreeMap::new() }
    }

    /// Evens out the newest hour since `kept_from` in which the region's files and the archive differ. Returns the
    /// chunks that the files lack, or None if there is no such hour.
    pub fn step(
        &mut self,
        files: &RegionFiles,
        kept_from: Window,
        now: Window,
    ) -> io::Result<Option<Vec<Chunk>>> {
        // An hour's object is written anew every ten minutes, with the chunks that have left memory.
        let closed = now.minus(KEPT_WINDOWS);
        let closed = self.logs.succeeded.unwrap_or(closed.minus(closed.0 % HORIZON_WINDOWS));
        let (closed, writes) = (ChunkKey::containing(Step::Window, closed), self.logs.succeeded.is_none());
        let mut own = BTreeMap::<Hour, u64>::new();
        for (key, entry) in files.entries().range(ChunkKey::new(Step::Window, 0)..closed) {
            let weight = own.entry((files.region, hour_of(key.windows().start).windows().end)).or_default();
            *weight = weight.saturating_add(entry.summary.unwrap_or_default().commands);
        }
        let (deleted_until, weight) =
            (files.absences().deleted_until, |key| files.summary(key).unwrap_or_default().commands);
        // Retention has removed its 200 ms windows, and has either kept their sums or removed those too.
        let is_outgrown = |end: Window| {
            end <= deleted_until[Step::Window as usize]
                && (end <= deleted_until[Step::Minute as usize] || weight(hour_of(end.minus(1))) > 0)
        };
        let ours = |hour: &Hour| own.get(hour).copied().unwrap_or(0);
        let differs = |hour: &Hour| {
            let theirs = self.logs.hours.get(hour).into_iter().flatten().copied().max().unwrap_or(0);
            (ours(hour) > theirs && writes || ours(hour) < theirs && !is_outgrown(hour.1))
                && self.compared.get(hour).is_none_or(|then| *then < ours(hour))
        };
        let archived = self.logs.hours.range((files.region, Window(0))..=(files.region, Window::NEVER));
        let hours = BTreeSet::from_iter(own.keys().chain(archived.map(|(hour, _)| hour)).copied());
        let Some(hour) = hours.into_iter().rev().take_while(|it| it.1 > kept_from).find(differs) else {
            return Ok(None);
        };

        let mut all = BTreeMap::<ChunkKey, Chunk>::new();
        for chunk in self.logs.get(hour)?.iter().map(|bytes| format::decode(bytes)) {
            let chunk = chunk.map_err(io::Error::other)?;
            all.entry(chunk.key).and_modify(|it| _ = it.merge(&chunk)).or_insert(chunk);
        }
        let load = |key| files.load(key).map_err(io::Error::other);
        let (mut lacking, mut has_grown) = (Vec::new(), false);
        let [first, end] = [hour_of(hour.1.minus(1)).windows().start, hour.1]
            .map(|it| ChunkKey::containing(Step::Window, it));
        for key in (first.number..end.min(closed).number).map(|it| ChunkKey::new(Step::Window, it)) {
            let theirs = all.get(&key).map_or(0, |it| it.summary().commands);
            if theirs > weight(key) && !is_outgrown(key.windows().end) {
                // A log that is known to be whole takes no more. A rehearsed restore may have written to the archive.
                let is_whole = load(key)?.is_some_and(|own| key.row_starts().all(|it| own.is_logged(it)));
                lacking.extend(all.get(&key).filter(|_| !is_whole).cloned());
            } else if writes
                && theirs < weight(key)
                && let Some(chunk) = load(key)?
            {
                all.entry(key).or_insert_with(|| Chunk::empty(key)).merge(&chunk.only_log());
                has_grown = true;
            }
        }
        if has_grown {
            let weight = all.values().map(|it| it.summary().commands).fold(0, u64::saturating_add);
            self.logs.put(hour, weight, all.values().map(|it| format::encode(it).into()).collect())?;
        }
        self.compared.insert(hour, ours(&hour));
        Ok(Some(lacking))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_core::ClusterTime;
    use nordlicht_core::catalogue::{Catalogue, Inheritance};
    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_store::Archive;

    use super::*;
    use crate::history::HistoryStore;

    fn chunk((number, logged): (u64, u64)) -> Chunk {
        Chunk { logged, ..Chunk::empty(ChunkKey::new(Step::Window, number)) }
    }

    /// What an owner with these chunks gets. Its life, and any that this was rebuilt from, go by their first chunks.
    fn even_out(
        archive: &Archive,
        (life, former): (u64, Option<u64>),
        own: &[(u64, u64)],
        kept_from: u64,
    ) -> Vec<Chunk> {
        let files = HistoryStore::new(Arc::new(MemoryDisk::new())).region(7);
        own.iter().for_each(|it| files.store(&chunk(*it)).unwrap());
        let time = |number: u64| ClusterTime(number * 10_000_000);
        let inherited = former.map(|of| Inheritance { of: time(of), until: Window(0) });
        let catalogue = Catalogue { founded: time(life), inherited, ..Catalogue::default() };
        let mut lacking = Vec::new();
        for mut mirror in Logs::of_lives(archive, &catalogue).unwrap().into_iter().map(Mirror::new) {
            while let Some(chunks) = mirror.step(&files, Window(kept_from), Window(50_000)).unwrap() {
                lacking.extend(chunks);
            }
        }
        lacking
    }

    #[test]
    fn an_empty_disk_gets_what_either_owner_had_and_an_hour_ends_as_one_object() {
        let bucket = Arc::new(MemoryDisk::new());
        let even_out = |own: &[_], kept_from| even_out(&Archive(bucket.clone()), (0, None), own, kept_from);
        assert_eq!(even_out(&[(1, 0b1), (2, 0b1), (400, 0b1), (999, 0b1)], 0), []);
        assert_eq!(even_out(&[(2, 0b1110), (400, 0b1)], 0), [chunk((1, 0b1))]);
        assert_eq!(even_out(&[], 0), [(400, 0b1), (1, 0b1), (2, 0b1111)].map(chunk));
        assert_eq!((even_out(&[], 18_000).len(), bucket.files().len()), (1, 2));
    }

    #[test]
    fn a_rebuilt_cluster_gets_what_the_former_had_logged_by_then_and_changes_none_of_it() {
        let archive = Archive(Arc::new(MemoryDisk::new()));
        even_out(&archive, (0, None), &[(1, 0b111), (20, 0b1)], 0);
        assert_eq!(even_out(&archive, (10, Some(0)), &[(2, 0b1), (11, 0b1)], 0), [chunk((1, 0b111))]);
        assert_eq!(even_out(&archive, (0, None), &[], 0), [(1, 0b111), (20, 0b1)].map(chunk));
        assert_eq!(even_out(&archive, (30, None), &[], 0), [], "one that was formed anew has no past");
    }
}
