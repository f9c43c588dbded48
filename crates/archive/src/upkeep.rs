//! What each aggregator does for the archive: holds it against the catalogue, keeps its records, applies retention,
//! and scrubs it. No duty that fails keeps another from being done, but for the records, which need a listing.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::catalogue::{ARCHIVE, ArchiveStock, Catalogue, FileId, ListNews, Undone, has_archive};
use nordlicht_core::{ClusterTime, Mono, Roster, Settings};
use nordlicht_store::Archive;
use nordlicht_wire::{WINDOW_MS, Window};

use crate::audit::{Legacy, Listing, latecomers};
use crate::erasure::Erasure;
use crate::lives::Lives;
use crate::record::{Life, List, Manifest, Record};
use crate::recorder::Recorder;
use crate::recovery::{miscount, newest_roster};
use crate::scrub::Scrub;
use crate::vacancy::Returns;

const LIST_EVERY: Duration = Duration::from_secs(3600);
/// After a listing that failed, or that the catalogue has to learn from. Likewise after a deletion that failed.
const AGAIN: Duration = Duration::from_secs(10);
const DELETIONS_IN_A_ROUND: usize = 100;

/// The cluster as an aggregator sees it.
#[derive(Clone, Copy)]
pub struct Cluster<'a> {
    pub now: Mono,
    pub at: ClusterTime,
    pub catalogue: &'a Catalogue,
    /// Its counts of seats are enough.
    pub roster: &'a Roster,
    pub settings: &'a Settings,
    /// Their public addresses.
    pub relays: &'a [SocketAddr],
}

#[derive(Debug, Default, PartialEq)]
pub struct Round {
    /// Where the archive differs from the catalogue.
    pub stock: Option<ArchiveStock>,
    /// These two come with a `stock`.
    pub lists: ListNews,
    pub undone: Option<Undone>,
    /// A rebuild would find every archived file of the catalogue, and know their seats.
    pub is_recorded: bool,
    /// The duties that are not done, each with its reason.
    pub troubles: Vec<String>,
}

pub struct Upkeep {
    archive: Archive,
    max_age: Option<Duration>,
    /// The time of the last loss, and whether anything was unaudited, in the last round.
    known: (Option<ClusterTime>, bool),
    next_listing: Mono,
    listing_error: Option<String>,
    /// The version of the newest settings that this life's manifests had at the first listing, or 0.
    found_settings: Option<u64>,
    legacy: Option<Legacy>,
    returns: Returns,
    /// Objects that the catalogue doesn't know, by the last listing.
    unlisted: usize,
    recorder: Recorder,
    scrub: Scrub,
    erasure: Erasure,
    doomed: BTreeSet<String>,
    /// The last deletion, if it failed: its object, its time and its error.
    refused: Option<(String, Mono, String)>,
    /// By the version of the catalogue that it is for.
    complete_until: Option<(u64, Window)>,
}

impl Upkeep {
    pub fn new(archive: Archive, max_age: Option<Duration>) -> Self {
        let (known, next_listing, listing_error, legacy, unlisted) = Default::default();
        let (recorder, scrub, doomed, refused, complete_until) = Default::default();
        Self {
            archive,
            max_age,
            known,
            next_listing,
            listing_error,
            found_settings: None,
            legacy,
            returns: Returns::default(),
            unlisted,
            recorder,
            scrub,
            erasure: Erasure::default(),
            doomed,
            refused,
            complete_until,
        }
    }

    /// A query has failed on this file's object.
    pub fn suspect(&mut self, file: FileId) {
        self.scrub.look_again([file]);
    }

    /// The archive doesn't go back with the servers' disks, so these may show that orders were undone.
    pub fn found_settings(&self) -> Option<u64> {
        self.found_settings
    }

    pub fn unlisted(&self) -> usize {
        self.unlisted
    }

    /// The archive has every file before this window, but for those that are lost.
    pub fn complete_until(&mut self, catalogue: &Catalogue) -> Window {
        self.complete_until.take_if(|(version, _)| *version != catalogue.version);
        let find = || {
            let awaited = catalogue.periods.held_by(|it| !has_archive(it) && !it.is_empty()).next();
            (
                catalogue.version,
                awaited.map_or(Window::NEVER, |file| file.id.from).min(catalogue.sealed_until()),
            )
        };
        self.complete_until.get_or_insert_with(find).1
    }

    /// Call it every few seconds. It may take minutes. `whole_roster` fetches the roster, or a later one, with its seats.
    pub fn tend(&mut self, cluster: &Cluster, whole_roster: impl Fn() -> io::Result<Roster>) -> Round {
        let &Cluster { now, at, catalogue, .. } = cluster;
        let (mut round, is_audited) = (Round::default(), catalogue.unaudited.is_empty());
        self.legacy.take_if(|_| is_audited);
        // Its files may have feeders that the backup's roster lacks.
        if catalogue.awaits_roster() {
            (self.next_listing, self.legacy) = (now, None);
            round.troubles.push("the roster has yet to be recovered".to_owned());
            return round;
        }
        // A manifest of this catalogue would hide the files that it has yet to take over.
        if catalogue.unasked.is_some() {
            self.next_listing = now;
            round.troubles.push("the config of the coordinators' leader has no [archive]".to_owned());
            return round;
        }
        // The archive may have what was just lost, or what the catalogue has just passed over.
        let known = (catalogue.losses.last().map(|loss| loss.at), is_audited);
        let has_news = std::mem::replace(&mut self.known, known) != known && self.legacy.is_none();
        if now >= self.next_listing || has_news {
            let listed = self.list(cluster, &whole_roster);
            self.listing_error = listed.as_ref().err().map(|error| format!("can't list it: {error}"));
            round.stock = listed.ok().filter(|stock| *stock != ArchiveStock::default());
            let is_settled = self.listing_error.is_none() && round.stock.is_none();
            self.next_listing = now + if is_settled { LIST_EVERY } else { AGAIN };
        }
        round.troubles.extend(self.listing_error.clone());
        if let Some(legacy) = &mut self.legacy {
            round.stock = Some(legacy.next_stock(catalogue));
            round.lists.lost.clone_from(&legacy.lost_lists);
            round.undone = catalogue.lacking_undone(legacy.undone.clone());
            round.troubles.push("the catalogue has yet to take over its files".to_owned());
        }
        if !is_audited {
            return round;
        }
        if self.listing_error.is_none() {
            match self.record(cluster, whole_roster) {
                Ok(()) => round.is_recorded = true,
                Err(error) => round.troubles.push(format!("can't write its records: {error}")),
            }
        }
        self.delete(now);
        round
            .troubles
            .extend(self.refused.iter().map(|(name, _, error)| format!("can't delete {name}: {error}")));
        self.erasure.step(&self.archive, now, at);
        round.troubles.extend(self.erasure.trouble.clone());
        let scrubbed = self.scrub.step(&self.archive, (now, at), catalogue);
        round.troubles.extend(scrubbed.err().map(|error| format!("can't scrub {error}")));
        if std::mem::take(&mut self.scrub.has_missed) {
            self.next_listing = self.next_listing.min(now + AGAIN);
        }
        self.scrub.report(catalogue, round.stock.get_or_insert_default());
        let lost_lists = catalogue.recalled.lost_lists.keys();
        let is_whole =
            |name: &&String| List::is_within(name, catalogue) || self.returns.is_whole(name, catalogue);
        round.lists.whole = lost_lists.filter(is_whole).cloned().collect();
        round.stock.take_if(|stock| *stock == ArchiveStock::default() && round.lists.whole.is_empty());
        round.stock.iter_mut().for_each(|stock| stock.is_routine = true);
        round
    }

    fn list(
        &mut self,
        &Cluster { now, at, catalogue, roster, .. }: &Cluster,
        whole_roster: impl Fn() -> io::Result<Roster>,
    ) -> io::Result<ArchiveStock> {
        let objects = self.archive.0.objects("")?;
        let own = Life(Some(catalogue.founded));
        let versions = objects.iter().filter_map(|(name, _)| Some(Manifest::numbers(own, name)?[1]));
        self.found_settings.get_or_insert_with(|| versions.max().unwrap_or(0));
        let (listing, lives) = (Listing::new(&objects), Lives::load(&self.archive, &objects)?);
        if !catalogue.unaudited.is_empty() {
            let mut legacy =
                Legacy::find(&self.archive, &objects, &lives, catalogue, roster.feeders().len())?;
            if let Some(archived) = newest_roster(&self.archive, catalogue)? {
                legacy.undone.miscounts.extend(miscount(&whole_roster()?, &archived, catalogue));
            }
            self.legacy = Some(legacy);
            return Ok(ArchiveStock::default());
        }
        let founded = catalogue.founded;
        for name in lives.of(founded).into_iter().flat_map(|it| Returns::explained_by(catalogue, it.1.at)) {
            let legacy = Legacy::find(&self.archive, &objects, &lives, catalogue, roster.feeders().len())?;
            legacy.all_files().into_iter().for_each(|files| self.returns.expect(name.clone(), files));
        }
        self.unlisted = listing.unlisted(catalogue).count();
        // Only age ever expires an archived file. So no mistake elsewhere can make this delete a younger one.
        let aged = self
            .max_age
            .map_or(Window(0), |age| at.window().minus(age.as_secs().saturating_mul(1000 / WINDOW_MS)));
        let others =
            if catalogue.inherited.is_some() { lives.kept_by_others(founded, at) } else { Window::NEVER };
        let expired = catalogue.kept_from.min(aged).min(others);
        self.erasure.expired = expired;
        let all = listing.held.iter().chain(&listing.misshapen);
        self.doomed =
            all.filter(|(id, _)| id.until <= expired).map(|(id, bytes)| Archive::name(*id, *bytes)).collect();
        let names = objects.iter().map(|(name, _)| name);
        self.doomed
            .extend(names.filter(|it| crate::logs::end_of(it).is_some_and(|end| end <= expired)).cloned());
        self.recorder.doubt(now);
        // Objects that were found damaged may have been put back since.
        let damaged = catalogue.damage.copies.get(&ARCHIVE).into_iter().flatten().copied();
        self.scrub.look_again(damaged.filter(|id| catalogue.file(*id).is_some_and(|file| listing.has(file))));
        let unlisted = latecomers(&self.archive, &objects, &lives, catalogue, roster.feeders().len())?;
        Ok(ArchiveStock { unlisted, ..listing.compare(catalogue) })
    }

    fn record(
        &mut self,
        cluster: &Cluster,
        whole_roster: impl FnOnce() -> io::Result<Roster>,
    ) -> io::Result<()> {
        let catalogue = cluster.catalogue;
        if catalogue.periods.is_empty() && catalogue.kept_from == Window(0) {
            return Ok(());
        }
        let complete_until = self.complete_until(catalogue);
        let outdated = self.recorder.record(&self.archive, cluster, complete_until, whole_roster)?;
        self.doomed
            .extend(outdated.ok_or_else(|| io::Error::other("its manifest is ahead of this aggregator"))?);
        Ok(())
    }

    /// Each try goes on after the object that was refused, so that one which is locked holds up no other.
    fn delete(&mut self, now: Mono) {
        if self.refused.as_ref().is_some_and(|(_, at, _)| now.since(*at) < AGAIN) {
            return;
        }
        let refused = self.refused.take();
        let after = refused.as_ref().map_or("", |(name, ..)| name);
        let (earlier, later): (Vec<_>, Vec<_>) = self.doomed.iter().partition(|name| name.as_str() <= after);
        let turn: Vec<String> =
            later.into_iter().chain(earlier).take(DELETIONS_IN_A_ROUND).cloned().collect();
        for name in turn {
            match self.archive.0.delete(&name) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    self.refused = Some((name, now, error.to_string()));
                    return;
                }
                _ => _ = self.doomed.remove(&name),
            }
        }
    }
}
