//! Keeps the roster, the manifest and its lists in the archive up to date, and readable.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use nordlicht_core::catalogue::{ARCHIVE, Catalogue, Day, File, Undone};
use nordlicht_core::{ClusterTime, Mono, Roster};
use nordlicht_store::Archive;
use nordlicht_wire::Window;

use crate::histories::{self, History};
use crate::record::{Life, List, Manifest, Objects, Record, copies};
use crate::upkeep::Cluster;

/// A large roster is not written anew for each enrolled device. No reading is sealed within 10 minutes, so it still
/// has every seat of the files.
const ROSTER_REST_US_PER_SEAT: u64 = 15;
const LONGEST_ROSTER_REST_US: u64 = 300_000_000;
/// A manifest is written again after this, so that a rehearsal knows that the cluster runs.
const SIGN_OF_LIFE_US: u64 = 6 * 3_600_000_000;
/// Of rosters and of manifests: both copies of the last two.
const KEPT: usize = 4;
/// A list that no manifest names may be one that another aggregator is about to name.
const STRAY_LIFE: Duration = Duration::from_secs(600);
/// For the manifest of a younger cluster.
const LOOK_EVERY: Duration = Duration::from_secs(10);
const READ_LISTS_EVERY: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub struct Recorder {
    /// By the first windows of days: the version that each had, and the names of its lists by their numbers.
    lists: BTreeMap<Window, (u64, Vec<(u64, String)>)>,
    /// What the archive was last seen to have, but for the manifest's time and roster.
    manifest: Option<Manifest>,
    roster: Option<(u64, ClusterTime)>,
    archived_roster: u64,
    /// The founding of a younger cluster. Only a later manifest shows that it is a rehearsal.
    rival: Option<ClusterTime>,
    next_look: Mono,
    /// The rosters and lists that have been read whole, and when.
    read: BTreeMap<String, Mono>,
    strays: BTreeMap<String, Mono>,
}

impl Recorder {
    /// The next call looks whether the records are still there and sound.
    pub fn doubt(&mut self, now: Mono) {
        (self.manifest, self.roster) = (None, None);
        let is_list = |name: &str| List::numbers(Life::of_name(name), name).is_some();
        self.read.retain(|name, at| is_list(name) && now.since(*at) < READ_LISTS_EVERY);
    }

    /// Writes what has changed. The roster goes first, so that it has every seat that a manifest covers.
    ///
    /// Returns the records that are no longer needed, or None if the archive has a manifest that is ahead.
    pub fn record(
        &mut self,
        archive: &Archive,
        cluster: &Cluster,
        complete_until: Window,
        whole_roster: impl FnOnce() -> io::Result<Roster>,
    ) -> io::Result<Option<Vec<String>>> {
        let &Cluster { now, at, catalogue, roster, settings, relays } = cluster;
        let life = Life(Some(catalogue.founded));
        // The lists tell of the others.
        let losses =
            catalogue.named_losses().filter(|it| !it.sealed || it.windows.start < catalogue.kept_from);
        let manifest = Manifest {
            at: ClusterTime(0),
            was_rebuilt: catalogue.inherited.is_some(),
            rebuilt_from: catalogue.inherited.map(|it| it.of),
            kept_from: catalogue.kept_from,
            complete_until,
            losses: losses.cloned().collect(),
            settings: nordlicht_core::Settings { safeguards: Default::default(), ..settings.clone() },
            safeguards: settings.safeguards.clone(),
            relays: relays.to_vec(),
            roster: 0,
            lists: Some(self.name_lists(life, catalogue)),
            damaged: catalogue.damage.copies.get(&ARCHIVE).into_iter().flatten().copied().collect(),
            late: catalogue.late.iter().copied().collect(),
            undone: Undone {
                times: catalogue.undone().to_vec(),
                miscounts: catalogue.recalled.miscounts.clone(),
            },
        };
        let rest_us = (seats(roster) * ROSTER_REST_US_PER_SEAT).min(LONGEST_ROSTER_REST_US);
        let is_roster_due =
            self.roster.is_none_or(|(version, saved)| version < roster.version && at.0 >= saved.0 + rest_us);
        if now >= self.next_look {
            let youngest =
                Life::youngest(archive)?.0.filter(|it| (catalogue.founded.0 + 1..at.0).contains(&it.0));
            self.next_look = now + LOOK_EVERY;
            if std::mem::replace(&mut self.rival, youngest) != youngest {
                self.manifest = None;
            }
        }
        if !is_roster_due && self.manifest.as_ref() == Some(&manifest) {
            return Ok(Some(Vec::new()));
        }
        self.manifest = None;
        let objects = life.records(archive)?;
        self.read.retain(|name, _| objects.iter().any(|object| object.0 == *name));
        if is_roster_due {
            self.archived_roster = self.save_roster(archive, cluster, &objects, whole_roster)?;
            self.roster = Some((roster.version, at));
        }
        let name = Manifest::name_of(life, [catalogue.version, settings.version, 1]);
        let is_same = |it: &Manifest| {
            it.roster >= self.archived_roster
                && Manifest { at: manifest.at, roster: 0, ..it.clone() } == manifest
        };
        let ahead = Manifest::newest(archive, life, &objects)?.filter(|(newest, _)| **newest > *name);
        if ahead.as_ref().is_some_and(|(_, it)| !is_same(it)) {
            return Ok(None);
        }
        let newest = Manifest::among(life, &objects).first().map_or(&name, |it| &it.0);
        let mut is_kept = true;
        for copy in copies(newest) {
            let found = Manifest::find(archive, &copy, &objects)?;
            is_kept &= found.is_some_and(|it| {
                is_same(&it) && Some(it.at) > self.rival && at.0 <= it.at.0 + SIGN_OF_LIFE_US
            });
        }
        self.save_lists(archive, cluster, &objects)?;
        for copy in copies(ahead.map_or(&name, |(newest, _)| newest)).iter().filter(|_| !is_kept) {
            Manifest { at, roster: self.archived_roster, ..manifest.clone() }.save(archive, copy)?;
        }
        let outdated = self.outdated(archive, now, life, catalogue.kept_from)?;
        self.manifest = Some(manifest);
        Ok(Some(outdated))
    }

    /// Only the lists of the days that have changed are encoded.
    fn name_lists(&mut self, life: Life, catalogue: &Catalogue) -> Vec<String> {
        let mut known = std::mem::take(&mut self.lists);
        for day in catalogue.periods.days() {
            let (from, version) = (day.summary().windows().start, day.summary().version);
            let name = |(number, list): (u64, List)| Some((number, list.name(life)?));
            let names = known.remove(&from).filter(|it| it.0 == version);
            self.lists
                .insert(from, names.unwrap_or_else(|| (version, lists(day).filter_map(name).collect())));
        }
        self.lists.values().flat_map(|(_, names)| names).map(|(_, name)| name.clone()).collect()
    }

    fn save_lists(&mut self, archive: &Archive, cluster: &Cluster, objects: &Objects) -> io::Result<()> {
        for (number, name) in self.lists.values().flat_map(|(_, names)| names) {
            if self.read.contains_key(name) {
                continue;
            }
            let windows = List::windows(*number);
            let mut all = cluster.catalogue.periods.days_in(&windows).flat_map(|day| lists(day));
            let (_, list) = all.find(|it| it.0 == *number).expect("it has just been named");
            if List::find(archive, name, objects)?.is_none_or(|it| it != list) {
                list.save(archive, name)?;
            }
            self.read.insert(name.clone(), cluster.now);
        }
        Ok(())
    }

    /// Returns the version of the one that the archive then has twice.
    fn save_roster(
        &mut self,
        archive: &Archive,
        cluster: &Cluster,
        objects: &Objects,
        whole: impl FnOnce() -> io::Result<Roster>,
    ) -> io::Result<u64> {
        let life = Life(Some(cluster.catalogue.founded));
        let mut found = None;
        for object in Roster::among(life, objects) {
            let Some(&[version, _, _]) = Roster::numbers(life, &object.0).as_deref() else { continue };
            if version < cluster.roster.version {
                break;
            } else if copies(&object.0).iter().all(|copy| self.read.contains_key(copy)) {
                return Ok(version);
            } else if let Some(roster) = Roster::load(archive, object)? {
                self.read.insert(object.0.clone(), cluster.now);
                found = Some(roster);
                break;
            }
        }
        let roster = found.map_or_else(whole, Ok)?;
        for copy in copies(&Roster::name_of(life, [roster.version, seats(&roster), 0])) {
            if !self.read.contains_key(&copy) && Roster::find(archive, &copy, objects)?.is_none() {
                roster.save(archive, &copy)?;
            }
            self.read.insert(copy, cluster.now);
        }
        Ok(roster.version)
    }

    /// A record goes only once [`KEPT`] later ones have been read.
    fn outdated(
        &mut self,
        archive: &Archive,
        now: Mono,
        life: Life,
        kept_from: Window,
    ) -> io::Result<Vec<String>> {
        let objects = life.records(archive)?;
        let (mut outdated, mut named, mut named_rosters) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        let histories = histories::load(archive, life, &objects)?;
        // An earlier history may be the real one, beside a rehearsal. Its records stay for as long as its readings do.
        let stays =
            |(place, history): &(usize, &History)| *place == 0 || history[0].1.at.window() > kept_from;
        let kept =
            histories.iter().enumerate().filter(stays).flat_map(|(_, history)| history.iter().take(KEPT));
        let mut kept_names = BTreeSet::new();
        for (name, manifest) in kept {
            named.extend(manifest.lists.iter().flatten());
            named_rosters.insert(manifest.roster);
            kept_names.insert(name);
        }
        if let Some((oldest, _)) = histories.first().and_then(|history| history.get(KEPT - 1)) {
            let names = Manifest::among(life, &objects).into_iter().map(|object| &object.0);
            outdated.extend(names.filter(|name| *name < oldest && !kept_names.contains(name)).cloned());
        }
        let (rosters, mut sound) = (Roster::among(life, &objects), 0);
        for object in rosters.iter().filter(|_| rosters.len() > KEPT) {
            if sound == KEPT {
                let is_named =
                    Roster::numbers(life, &object.0).is_some_and(|it| named_rosters.contains(&it[0]));
                outdated.extend((!is_named).then(|| object.0.clone()));
            } else if self.read.contains_key(&object.0) || Roster::load(archive, object)?.is_some() {
                self.read.entry(object.0.clone()).or_insert(now);
                sound += 1;
            }
        }
        let strays = List::among(life, &objects)
            .into_iter()
            .filter(|it| !histories.is_empty() && !named.contains(&it.0));
        self.strays =
            strays.map(|it| (it.0.clone(), self.strays.get(&it.0).copied().unwrap_or(now))).collect();
        let old = self.strays.iter().filter(|(_, since)| now.since(**since) >= STRAY_LIFE);
        outdated.extend(old.map(|(name, _)| name.clone()));
        Ok(outdated)
    }
}

/// Each with its number. A file that has no holder is listed too, so that a restore or a rebuild names it as lost.
fn lists(day: &Day) -> impl Iterator<Item = (u64, List)> + use<> {
    let files = Vec::from_iter(day.scan().filter(|file| file.is_archived() || file.holders.is_empty()));
    let number = |file: &File| List::number(file.id.from);
    let lists =
        files.chunk_by(|a, b| number(a) == number(b)).map(|it| (number(&it[0]), List::new(it.iter())));
    Vec::from_iter(lists).into_iter()
}

fn seats(roster: &Roster) -> u64 {
    roster.feeders().iter().map(|roll| u64::from(roll.seats())).sum()
}
