//! Holding a listing of the archive against the catalogue.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use nordlicht_core::catalogue::{ARCHIVE, ArchiveStock, Catalogue, FILES_IN_AN_ENTRY, File, FileId};
use nordlicht_core::ranges::hull;
use nordlicht_store::Archive;
use nordlicht_wire::Window;

use crate::contents::{Contents, Search};
use crate::lives::Lives;
use crate::record::{Life, Objects};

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
        for file in catalogue.files() {
            if file.is_archived() && stock.missing.len() < FILES_IN_AN_ENTRY {
                self.check(file, &mut stock);
            } else if file.holders.is_empty() && stock.found.len() < FILES_IN_AN_ENTRY {
                let is_back = self.has(file) && !catalogue.is_damaged_on(ARCHIVE, file.id);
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

/// After a restore or a rebuild: the files that the archive must have, for the catalogue to take over in parts.
pub struct Legacy {
    listing: Listing,
    files: Vec<File>,
    unreadable: BTreeSet<FileId>,
    kept_from: Window,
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
        let Contents { files, unreadable, .. } =
            Search { archive, objects, manifest, is_shared, feeders }.run(wanted, |_| ())?;
        let kept_from = manifest.map_or(Window(0), |(_, manifest)| manifest.kept_from);
        Ok(Self {
            listing: Listing::new(objects),
            files: files.into_values().collect(),
            unreadable,
            kept_from,
        })
    }

    /// The newest files that the catalogue can take now.
    pub fn next_stock(&mut self, catalogue: &Catalogue) -> ArchiveStock {
        self.files.retain(|file| file.id.until > catalogue.sealed_until || catalogue.can_adopt(file.id));
        let ahead = self.files.partition_point(|file| file.id.until <= catalogue.sealed_until);
        let first = ahead.saturating_sub(FILES_IN_AN_ENTRY);
        let left = self.files[..first].iter().chain(&self.files[ahead..]).map(|file| file.id.windows());
        let mut stock = ArchiveStock {
            unlisted: self.files[first..ahead].to_vec(),
            unaudited: left.reduce(|a, b| hull(&a, &b)).unwrap_or_default(),
            kept_from: self.kept_from,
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
