//! Holding a listing of the archive against the catalogue.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{
    ARCHIVE, ArchiveStock, Catalogue, FILES_IN_AN_ENTRY, File, FileId, Loss, Undone,
};
use nordlicht_core::ranges::hull;
use nordlicht_store::Archive;
use nordlicht_wire::Window;

use crate::contents::{Contents, Doubt, Search, loss_of_all};
use crate::lives::Lives;
use crate::record::{Life, Manifest, Objects};
use crate::vacancy;

/// The sealed files of one listing, with the sizes that their names give.
pub struct Listing {
    pub held: BTreeMap<FileId, u64>,
    pub misshapen: BTreeMap<FileId, u64>,
}

impl Listing {
    pub fn new(objects: &Objects) -> Self {
        Self { held: Archive::files(objects), misshapen: Archive::misshapen(objects) }
    }

    /// `catalogue` is no newer than the listing.
    pub fn compare(&self, catalogue: &Catalogue) -> ArchiveStock {
        let mut stock = ArchiveStock::default();
        for file in catalogue.periods.days().flat_map(|day| day.scan()) {
            if file.is_archived() && stock.missing.len() < FILES_IN_AN_ENTRY {
                self.check(&file, &mut stock);
            } else if file.holders.is_empty() && stock.found.len() < FILES_IN_AN_ENTRY {
                let is_back = self.has(&file) && !catalogue.is_damaged_on(ARCHIVE, file.id);
                stock.found.extend(is_back.then_some(file.id));
            }
        }
        stock
    }

    pub fn has(&self, file: &File) -> bool {
        self.held.get(&file.id) == Some(&file.seal.bytes)
    }

    fn check(&self, file: &File, stock: &mut ArchiveStock) {
        if !self.has(file) {
            stock.missing.push(file.id);
            stock.damaged.extend(self.misshapen.contains_key(&file.id).then_some(file.id));
        }
    }

    /// The objects that are kept, and that the catalogue doesn't know.
    pub fn unlisted<'a>(&'a self, catalogue: &'a Catalogue) -> impl Iterator<Item = FileId> {
        self.held.keys().copied().filter(|id| catalogue.kept_from < id.until && catalogue.file(*id).is_none())
    }
}

/// The files of an undone time whose objects have turned up since its audit. None if they may be another life's.
pub fn latecomers(
    archive: &Archive,
    objects: &Objects,
    lives: &Lives,
    catalogue: &Catalogue,
    feeders: usize,
) -> io::Result<Vec<File>> {
    let own = Life(Some(catalogue.founded));
    let restored =
        catalogue.undone().iter().map(|undone| undone.end).filter(|end| *end != Window::NEVER).max();
    let Some(restored) = restored.filter(|_| !lives.has_younger(own, own)) else { return Ok(Vec::new()) };
    let wanted = |id: FileId| {
        (catalogue.founded.ms()..restored.start_ms()).contains(&id.attempt()) && catalogue.can_adopt(id)
    };
    let Contents { mut files, unreadable, .. } =
        Search { archive, objects, manifest: None, is_shared: false, feeders }.run(wanted, |_| ())?;
    files.retain(|id, _| !unreadable.contains(id));
    Ok(files.into_values().take(FILES_IN_AN_ENTRY).collect())
}

/// After a restore or a rebuild: the files that the archive must have, for the catalogue to take over in parts.
pub struct Legacy {
    listing: Listing,
    files: Vec<File>,
    unreadable: BTreeSet<FileId>,
    kept_from: Window,
    late: Vec<FileId>,
    losses: Vec<Loss>,
    pub lost_lists: BTreeMap<String, Loss>,
    pub undone: Undone,
    /// The files of clusters that were rebuilt after the backup, by their foundings. One may be a rehearsal, so they are
    /// taken over only once a gateway turns out to have served it.
    successors: BTreeMap<ClusterTime, Vec<File>>,
    /// All of those that the catalogue lacks. Any that it can't take over is lost to this cluster.
    lacking: Vec<File>,
    written: ClusterTime,
    /// The archive has neither a manifest of this cluster nor a file.
    is_vacant: bool,
    feeders: usize,
}

impl Legacy {
    /// They are those of the cluster's own manifest, or of the one that it was rebuilt from until it has written one.
    pub fn find(
        archive: &Archive,
        objects: &Objects,
        lives: &Lives,
        catalogue: &Catalogue,
        feeders: usize,
    ) -> io::Result<Self> {
        let own = Life(Some(catalogue.founded));
        let inherited = catalogue.inherited.filter(|_| !lives.0.contains_key(&own));
        let manifest = lives.of(inherited.map_or(catalogue.founded, |it| it.of));
        let is_shared = manifest.is_some_and(|(life, _)| lives.has_younger(life, own));
        let is_own = |id: FileId| match (inherited, manifest) {
            (Some(inherited), _) => id.until <= inherited.until,
            (None, Some((life, _))) if life == own => true,
            (None, _) => id.attempt() >= catalogue.founded.ms(),
        };
        let wanted =
            |id: FileId| is_own(id) && catalogue.kept_from < id.until && catalogue.file(id).is_none();
        let Contents { files, mut unreadable, doubts } =
            Search { archive, objects, manifest, is_shared, feeders }.run(wanted, |_| ())?;
        let (kept_from, mut written) = manifest.map(|(_, it)| (it.kept_from, it.at)).unwrap_or_default();
        let (mut losses, mut lost_lists, mut successors) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        // Otherwise the rebuild has named them.
        if let Some((life, manifest)) = manifest.filter(|_| inherited.is_none()) {
            let mut note = |doubts: Vec<Doubt>, manifest: &Manifest| {
                for Doubt { windows, list, .. } in doubts {
                    let windows = windows.start.max(kept_from)..windows.end.min(manifest.at.window());
                    let loss = (!windows.is_empty()).then(|| loss_of_all(manifest.at, feeders, windows));
                    match list {
                        Some(list) => lost_lists.extend(loss.map(|loss| (list, loss))),
                        None => losses.extend(loss),
                    }
                }
                losses.extend(manifest.final_losses());
            };
            note(doubts, manifest);
            for (life, later) in lives.successors(life) {
                let search =
                    Search { archive, objects, manifest: Some((life, later)), is_shared: true, feeders };
                let found =
                    search.run(|id| catalogue.file(id).is_none() && !files.contains_key(&id), |_| ())?;
                if !found.files.is_empty() {
                    // Among them is what its rebuild could not bring back.
                    note(found.doubts, later);
                    successors.insert(life.0.unwrap_or_default(), Vec::from_iter(found.files.into_values()));
                }
                unreadable.extend(found.unreadable);
                written = written.max(later.at);
            }
        }
        let listing = Listing::new(objects);
        Ok(Self {
            is_vacant: manifest.is_none() && listing.held.is_empty(),
            feeders,
            listing,
            files: files.into_values().collect(),
            unreadable,
            kept_from,
            late: manifest.map(|(_, it)| it.late.clone()).unwrap_or_default(),
            losses,
            lost_lists,
            undone: manifest.map(|(_, it)| it.undone.clone()).unwrap_or_default(),
            lacking: successors.values().flatten().cloned().collect(),
            successors,
            written,
        })
    }

    /// The files that the catalogue lacks, unless a list of them is lost.
    pub fn all_files(&self) -> Option<Vec<FileId>> {
        self.lost_lists.is_empty().then(|| self.files.iter().map(|file| file.id).collect())
    }

    /// The newest files that the catalogue can take now.
    pub fn next_stock(&mut self, catalogue: &Catalogue) -> ArchiveStock {
        if self.is_vacant {
            if !vacancy::can_be_judged(catalogue) {
                return ArchiveStock { unaudited: catalogue.unaudited.clone(), ..ArchiveStock::default() };
            }
            self.lost_lists.extend(vacancy::loss(catalogue, self.feeders));
        }
        for (_, files) in self.successors.extract_if(.., |life, _| catalogue.recalled.lives.contains(life)) {
            self.files.extend(files);
            self.files.sort_by_key(|file| (file.id.until, file.id));
            self.files.dedup_by_key(|file| file.id);
        }
        self.files.retain(|file| file.id.until > catalogue.cut_until || catalogue.can_adopt(file.id));
        let ahead = self.files.partition_point(|file| file.id.until <= catalogue.cut_until);
        let first = ahead.saturating_sub(FILES_IN_AN_ENTRY);
        // Gateways' files and memos are taken over before their time counts as sealed.
        self.lacking.retain(|file| catalogue.file(file.id).is_none() && file.id.until > catalogue.kept_from);
        let is_waiting = self.lacking.iter().any(|file| file.id.until > catalogue.cut_until) || ahead > 0;
        let waiting = self.lacking.iter().filter(|_| is_waiting);
        let left = self.files[..first].iter().chain(&self.files[ahead..]).chain(waiting);
        let lacking = self.lacking.iter().filter(|_| !is_waiting);
        let lost = lacking.clone().map(|file| file.id.windows()).reduce(|a, b| hull(&a, &b)).map(|windows| {
            let feeders = BTreeSet::from_iter(lacking.flat_map(|file| file.feeders.iter().copied()));
            Loss { feeders: Vec::from_iter(feeders), ..loss_of_all(self.written, 0, windows) }
        });
        let mut stock = ArchiveStock {
            unlisted: self.files[first..ahead].to_vec(),
            losses: self.losses.iter().cloned().chain(lost).filter(|it| !catalogue.has_named(it)).collect(),
            unaudited: left.map(|file| file.id.windows()).reduce(|a, b| hull(&a, &b)).unwrap_or_default(),
            kept_from: self.kept_from,
            late: self.late.clone(),
            ..ArchiveStock::default()
        };
        for file in &self.files[first..ahead] {
            if self.unreadable.contains(&file.id) {
                stock.missing.push(file.id);
                stock.damaged.push(file.id);
            } else {
                self.listing.check(file, &mut stock);
            }
        }
        stock
    }
}
