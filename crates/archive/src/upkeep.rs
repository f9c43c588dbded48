//! What each aggregator does for the archive: holds it against the catalogue, applies retention, and keeps its records.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::catalogue::{ArchiveStock, Catalogue, FileId};
use nordlicht_core::ranges::{hull, overlap};
use nordlicht_core::{ClusterTime, Mono, Roster, Settings};
use nordlicht_store::Archive;
use nordlicht_wire::{WINDOW_MS, Window};

use crate::rebuild::describe;
use crate::record::{Manifest, Record};

const LIST_EVERY: Duration = Duration::from_secs(3600);
/// After a listing that failed, or that the catalogue has to learn from.
const LIST_AGAIN: Duration = Duration::from_secs(10);
const MOST_REPORTED: usize = 20_000;
/// A large roster is not written anew for each enrolled device. No reading is sealed within 10 minutes, so it still
/// has every seat of the files.
const ROSTER_REST_US_PER_SEAT: u64 = 15;
const LONGEST_ROSTER_REST_US: u64 = 300_000_000;

pub struct Upkeep {
    archive: Archive,
    max_age: Option<Duration>,
    /// The time of the last loss, and what was unaudited, at the last call.
    known: (Option<ClusterTime>, Range<Window>),
    /// The catalogue's `sealed_until`, if the last listing had later files.
    ahead_of: Option<Window>,
    next_listing: Mono,
    /// Files that the catalogue should know and doesn't, by the last listing. They may be of an earlier life of the
    /// cluster, and readable only with that life's roster, so no record is replaced while there are any.
    unlisted: Option<usize>,
    roster: Option<(u64, ClusterTime)>,
    manifest: Option<Manifest>,
    /// By the version of the catalogue that it is for.
    complete_until: Option<(u64, Window)>,
}

impl Upkeep {
    pub fn new(archive: Archive, max_age: Option<Duration>) -> Self {
        Self {
            archive,
            max_age,
            known: Default::default(),
            ahead_of: None,
            next_listing: Mono(0),
            unlisted: None,
            roster: None,
            manifest: None,
            complete_until: None,
        }
    }

    pub fn unlisted(&self) -> usize {
        self.unlisted.unwrap_or(0)
    }

    /// The archive has every file before this window, but for those that are lost.
    pub fn complete_until(&mut self, catalogue: &Catalogue) -> Window {
        self.complete_until.take_if(|(version, _)| *version != catalogue.version);
        let find = || {
            let awaited = catalogue.files().find(|file| !file.is_archived() && !file.holders.is_empty());
            (catalogue.version, awaited.map_or(catalogue.sealed_until, |file| file.id.from))
        };
        self.complete_until.get_or_insert_with(find).1
    }

    /// Lists the archive if that is due, and returns where it differs from the catalogue. It may take minutes.
    pub fn audit(
        &mut self,
        now: Mono,
        at: ClusterTime,
        catalogue: &Catalogue,
    ) -> io::Result<Option<ArchiveStock>> {
        // The archive may have what was just lost, or what the catalogue has just passed over.
        let known = (catalogue.losses.last().map(|loss| loss.at), catalogue.unaudited.clone());
        let has_news = std::mem::replace(&mut self.known, known) != self.known;
        let has_news = has_news
            | self.ahead_of.take_if(|sealed_until| *sealed_until != catalogue.sealed_until).is_some();
        if now < self.next_listing && !has_news {
            return Ok(None);
        }
        self.next_listing = now + LIST_AGAIN;
        let objects = self.archive.0.objects()?;
        let held = Archive::files(&objects);
        let stock = self.compare(&held, catalogue)?;
        // Only age ever expires an archived file. So no mistake elsewhere can make this delete a younger one.
        let aged = self
            .max_age
            .map_or(Window(0), |age| at.window().minus(age.as_secs().saturating_mul(1000 / WINDOW_MS)));
        for (&id, &bytes) in held.iter().filter(|(id, _)| id.until <= catalogue.kept_from.min(aged)) {
            self.archive.remove(id, bytes)?;
        }
        for name in [Manifest::outdated(&objects), Roster::outdated(&objects)].concat() {
            self.archive.0.delete(name)?;
        }
        // Someone may have deleted the records too.
        let has = |prefix| objects.iter().any(|object| object.0.starts_with(prefix));
        self.roster.take_if(|_| !has(Roster::PREFIX));
        self.manifest.take_if(|_| !has(Manifest::PREFIX));
        let is_news = stock != ArchiveStock::default() || !catalogue.unaudited.is_empty();
        if !is_news {
            self.next_listing = now + LIST_EVERY;
        }
        Ok(is_news.then_some(stock))
    }

    fn compare(&mut self, held: &BTreeMap<FileId, u64>, catalogue: &Catalogue) -> io::Result<ArchiveStock> {
        let mut stock = ArchiveStock::default();
        for file in catalogue.files() {
            let is_there = held.get(&file.id) == Some(&file.seal.bytes);
            if file.is_archived() && !is_there && stock.missing.len() < MOST_REPORTED {
                stock.missing.push(file.id);
            } else if file.holders.is_empty() && is_there && stock.found.len() < MOST_REPORTED {
                stock.found.push(file.id);
            }
        }
        let unlisted =
            held.iter().filter(|(id, _)| catalogue.kept_from < id.until && catalogue.file(**id).is_none());
        let unlisted: Vec<_> = unlisted.map(|(id, bytes)| (*id, *bytes)).collect();
        self.unlisted = Some(unlisted.len());
        self.ahead_of =
            Some(catalogue.sealed_until).filter(|sealed| unlisted.iter().any(|(id, _)| id.until > *sealed));
        let own: Vec<_> = unlisted
            .iter()
            .copied()
            .filter(|(id, _)| id.attempt() >= catalogue.founded.ms() && catalogue.can_adopt(*id))
            .take(MOST_REPORTED)
            .collect();
        if !own.is_empty() {
            stock.unlisted = describe(&self.archive, &own, |_| ())?;
        }
        let is_unaudited = |id: &FileId| {
            id.attempt() >= catalogue.founded.ms()
                && overlap(&id.windows(), &catalogue.unaudited)
                && stock.unlisted.binary_search_by_key(id, |file| file.id).is_err()
        };
        let unaudited = unlisted.iter().map(|(id, _)| id).filter(|id| is_unaudited(id)).map(FileId::windows);
        stock.unaudited = unaudited.reduce(|a, b| hull(&a, &b)).unwrap_or_default();
        Ok(stock)
    }

    /// Writes the records that have changed. The roster goes first, so that it has every seat that a manifest covers.
    /// `counts` is the present roster, and `whole` fetches it, or a later one, with its seats.
    pub fn record(
        &mut self,
        at: ClusterTime,
        catalogue: &Catalogue,
        counts: &Roster,
        settings: &Settings,
        whole: impl FnOnce() -> io::Result<Roster>,
    ) -> io::Result<()> {
        if self.unlisted != Some(0) || catalogue.periods.is_empty() {
            return Ok(());
        }
        let seats: u64 = counts.feeders().iter().map(|roll| u64::from(roll.seats())).sum();
        let rest_us = (seats * ROSTER_REST_US_PER_SEAT).min(LONGEST_ROSTER_REST_US);
        if self.roster.is_none_or(|(version, saved)| version < counts.version && at.0 >= saved.0 + rest_us) {
            let roster = whole()?;
            roster.save(&self.archive, at)?;
            self.roster = Some((roster.version, at));
        }
        let (kept_from, complete_until) = (catalogue.kept_from, self.complete_until(catalogue));
        let manifest = Manifest {
            kept_from,
            complete_until,
            losses: catalogue.losses.clone(),
            settings: settings.clone(),
        };
        if self.manifest.as_ref() != Some(&manifest) {
            manifest.save(&self.archive, at)?;
            self.manifest = Some(manifest);
        }
        Ok(())
    }
}
