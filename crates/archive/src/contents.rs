//! The files that one life of the cluster has put into the archive, whether or not they are still there.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{ARCHIVE, File, FileId, Loss, Seal};
use nordlicht_store::{Archive, is_damage};
use nordlicht_wire::{FeederId, Window};
use rayon::prelude::*;

use crate::record::{Life, List, Manifest, Objects, Record};

/// Each file that no list has takes two requests, so they overlap.
pub const REQUESTS: usize = 32;

#[derive(Default)]
pub struct Contents {
    /// No two overlap unless they are of one period.
    pub files: BTreeMap<FileId, File>,
    /// Those that are damaged. One that no list has, and whose index can't be read, is taken to have every feeder.
    pub unreadable: BTreeSet<FileId>,
    pub doubts: Vec<Doubt>,
}

/// Time of which some files are left out.
pub struct Doubt {
    pub windows: Range<Window>,
    pub reason: String,
    /// The list that would name them.
    pub list: Option<String>,
}

impl Doubt {
    pub fn new(windows: Range<Window>, reason: String) -> Self {
        Self { windows, reason, list: None }
    }
}

pub struct Search<'a> {
    pub archive: &'a Archive,
    pub objects: &'a Objects,
    /// None takes every object for a file of this life.
    pub manifest: Option<(Life, &'a Manifest)>,
    /// Objects that are newer than the manifest may be another life's.
    pub is_shared: bool,
    pub feeders: usize,
}

impl Search<'_> {
    /// The files that are `wanted`. `each_file` is called with the number of those that no list has.
    pub fn run(
        &self,
        wanted: impl Fn(FileId) -> bool,
        each_file: impl Fn(usize) + Sync,
    ) -> io::Result<Contents> {
        let kept_from = self.manifest.map_or(Window(0), |(_, manifest)| manifest.kept_from);
        let wanted = |id: FileId| id.until > kept_from && wanted(id);
        let mut held = Archive::files(self.objects);
        held.extend(Archive::misshapen(self.objects));
        let (mut contents, mut unlisted) = (Contents::default(), BTreeSet::new());
        let sizes = BTreeMap::from_iter(List::among(self.life(), self.objects).into_iter().cloned());
        for name in self.manifest.iter().flat_map(|(_, manifest)| &manifest.lists).flatten() {
            let object = (name.clone(), sizes.get(name).copied().unwrap_or(0));
            if let Some(list) = List::load(self.archive, &object)? {
                list.into_files().filter(|it| wanted(it.id)).for_each(|file| contents.add(file, true));
            } else if let Some(&[number, count, _]) = List::numbers(self.life(), name).as_deref() {
                let found = held.keys().filter(|id| List::number(id.from) == number).count() as u64;
                let doubt =
                    format!("{name} is damaged or gone, and {found} objects stand for its {count} files");
                let doubt = Doubt { list: Some(name.clone()), ..Doubt::new(List::windows(number), doubt) };
                contents.doubts.extend((found != count).then_some(doubt));
                unlisted.insert(number);
            }
        }
        // They may have been put back since.
        let damaged = self.manifest.iter().flat_map(|(_, manifest)| &manifest.damaged);
        for file in damaged.filter_map(|id| contents.files.get(id)).filter(|it| held.contains_key(&it.id)) {
            match self.archive.verify(file.id, file.seal) {
                Err(error) if is_damage(&error) => _ = contents.unreadable.insert(file.id),
                other => other?,
            }
        }
        let is_own = |id: FileId| match self.manifest {
            Some((Life(Some(founded)), manifest)) => {
                let is_newer = id.until > manifest.complete_until && id.attempt() >= founded.ms();
                // The cluster that a restore was to replace may have run on, and its manifests are outranked.
                let is_beside = manifest.undone.times.iter().any(|it| id.attempt() >= it.start.start_ms())
                    && id.attempt() >= founded.ms();
                let may_be_listed = manifest.was_rebuilt || id.attempt() >= founded.ms();
                may_be_listed && unlisted.contains(&List::number(id.from))
                    || (is_newer || is_beside) && !self.is_shared
            }
            _ => true,
        };
        held.retain(|id, _| wanted(*id) && is_own(*id) && !contents.files.contains_key(id));
        let mut described = self.describe(&Vec::from_iter(held), each_file)?;
        // Of two that overlap, the first to be sealed stays. The other is from a restored cluster of 0.3.
        described.sort_by_key(|(file, _)| file.id.tag);
        for (file, is_readable) in described {
            contents.add(file, is_readable);
        }
        Ok(contents)
    }

    fn life(&self) -> Life {
        self.manifest.map_or(Life(None), |(life, _)| life)
    }

    /// Each with whether its index could be read.
    fn describe(
        &self,
        held: &[(FileId, u64)],
        each_file: impl Fn(usize) + Sync,
    ) -> io::Result<Vec<(File, bool)>> {
        if held.is_empty() {
            return Ok(Vec::new());
        }
        let (misshapen, all) = (Archive::misshapen(self.objects), (0..=FeederId::MAX).take(self.feeders));
        let read = |&(id, bytes): &(FileId, u64)| {
            let opened = match (!misshapen.contains_key(&id))
                .then(|| self.archive.file(id, bytes))
                .transpose()
            {
                Err(error) if is_damage(&error) => None,
                other => other.map_err(|it| io::Error::other(format!("cannot read readings-{id}: {it}")))?,
            };
            each_file(held.len());
            let (feeders, seal) = match &opened {
                Some(file) => (file.feeders().to_vec(), file.seal()),
                None => (all.clone().collect(), Seal { bytes, ..Seal::default() }),
            };
            Ok((File { id, feeders: Arc::new(feeders), seal, holders: vec![ARCHIVE] }, opened.is_some()))
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(REQUESTS).build().map_err(io::Error::other)?;
        pool.install(|| held.par_iter().map(read).collect())
    }
}

/// For time of which nobody knows whose readings are missing.
pub fn loss_of_all(at: ClusterTime, feeders: usize, windows: Range<Window>) -> Loss {
    let feeders = (0..=FeederId::MAX).take(feeders).collect();
    Loss { at, feeders, windows, ..Loss::default() }
}

impl Contents {
    fn add(&mut self, file: File, is_readable: bool) {
        let id = file.id;
        let before = self.files.range(..FileId { from: id.until, ..FileId::default() }).next_back();
        if id.from >= id.until
            || before.is_some_and(|(other, _)| other.until > id.from && other.windows() != id.windows())
        {
            return self.doubts.push(Doubt::new(
                id.windows(),
                format!("readings-{id} overlaps an earlier file, and is left out"),
            ));
        }
        self.unreadable.extend((!is_readable).then_some(id));
        self.files.insert(id, file);
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::Settings;
    use nordlicht_core::disk::MemoryDisk;

    use super::*;

    #[test]
    fn listed_files_that_fit_no_period_are_left_out_and_named() {
        let (archive, life) = (Archive(Arc::new(MemoryDisk::new())), Life(Some(ClusterTime(1))));
        let files = [(50, 150), (100, 200), (300, 250)].map(|(from, until)| {
            let id = FileId::new(Window(from)..Window(until), 1, 0);
            File { id, feeders: vec![0].into(), seal: Seal::default(), holders: Vec::new() }
        });
        let list = List::new(files.iter());
        let name = list.name(life).unwrap();
        list.save(&archive, &name).unwrap();
        let settings = Settings::new(1, Default::default());
        let manifest = serde_json::json!({"kept_from": 0, "complete_until": 0, "losses": [], "settings": settings, "lists": [name]});
        let (manifest, objects) =
            (serde_json::from_value(manifest).unwrap(), &archive.0.objects("").unwrap());
        let search = Search {
            archive: &archive,
            objects,
            manifest: Some((life, &manifest)),
            is_shared: false,
            feeders: 1,
        };
        let contents = search.run(|_| true, |_| {}).unwrap();
        assert_eq!(
            (Vec::from_iter(contents.files.into_keys()), contents.doubts.len()),
            (vec![files[0].id], 2)
        );
    }
}
