//! Holding an archive in memory against a catalogue, and reading a catalogue back from it.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use nordlicht_archive::{
    Cluster, Logs, Rebuilt, Round, Upkeep, Wanted, damaged_among, newest_roster, rebuild,
};
use nordlicht_core::catalogue::{
    ARCHIVE, ArchiveStock, Catalogue, Change, Edit, File, FileId, Finding, Miscount, Recollection, Seal,
    Undone,
};
use nordlicht_core::disk::{Disk, MemoryDisk};
use nordlicht_core::settings::Droop;
use nordlicht_core::{ClusterTime, Mono, Roster, Settings};
use nordlicht_store::{Archive, Bucket, Encoder, HiddenVersion, Row, Sealed};
use nordlicht_wire::Window;

const NOW: ClusterTime = ClusterTime(9_000_000_000);

/// Clones share the objects, the verbs that are refused, and the versions that deletions have left.
#[derive(Clone, Default)]
struct Store(MemoryDisk, Arc<Mutex<&'static str>>, Arc<Mutex<Vec<HiddenVersion>>>);

impl Store {
    fn allows(&self, verb: &str) -> io::Result<&MemoryDisk> {
        if *self.1.lock().unwrap() == verb {
            Err(io::ErrorKind::PermissionDenied.into())
        } else {
            Ok(&self.0)
        }
    }

    fn refuse(&self, verb: &'static str) {
        *self.1.lock().unwrap() = verb;
    }

    fn archive(&self) -> Archive {
        Archive(Arc::new(self.clone()))
    }

    fn named(&self, part: &str) -> Vec<String> {
        self.0.files().into_iter().map(|file| file.0).filter(|name| name.contains(part)).collect()
    }

    /// Seals and uploads a file in each of these periods.
    fn fill(&self, catalogue: &mut Catalogue, periods: &[u64]) {
        for period in periods {
            let file =
                self.upload(Window(period * 3000)..Window((period + 1) * 3000), catalogue.founded.ms() + 1);
            catalogue.version += 1;
            catalogue.seal(file.id.until, vec![file]);
        }
    }

    fn upload(&self, windows: Range<Window>, attempt: u64) -> File {
        let (sealed, id) = (Sealed::new(Arc::new(MemoryDisk::new())), FileId::new(windows, attempt, 0));
        let mut writer = sealed.create(id, &[0]).unwrap();
        writer
            .push(vec![Encoder::default().encode(0, &[Row { window: id.from, ..Row::default() }])])
            .unwrap();
        writer.finish().unwrap();
        let seal = self.archive().upload(&sealed, id).unwrap();
        File { id, feeders: vec![0].into(), seal, holders: vec![ARCHIVE] }
    }

    fn rebuild(&self) -> Rebuilt {
        rebuild(&self.archive(), NOW, Wanted::default(), |_| ()).unwrap()
    }
}

impl Bucket for Store {
    fn put(
        &self,
        name: &str,
        bytes: u64,
        source: &dyn Fn(Range<u64>) -> io::Result<Bytes>,
    ) -> io::Result<()> {
        self.allows("put")?.put(name, bytes, source)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.allows("get")?.get(name, range)
    }

    fn objects(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        self.allows("list")?.objects(prefix)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.allows("delete")?.delete(name)?;
        let hidden = HiddenVersion { name: name.into(), id: "1".into(), deleted_ms: NOW.ms() };
        self.2.lock().unwrap().push(hidden);
        Ok(())
    }

    fn hidden_versions(&self) -> io::Result<Vec<HiddenVersion>> {
        self.allows("list versions").map(|_| self.2.lock().unwrap().clone())
    }

    fn erase(&self, version: &HiddenVersion) -> io::Result<()> {
        self.allows("erase").map(|_| self.2.lock().unwrap().retain(|it| it != version))
    }
}

/// An aggregator, and the catalogue that learns from it.
struct Life {
    store: Store,
    catalogue: Catalogue,
    upkeep: Upkeep,
    seats: u32,
    roster_version: u64,
    settings_version: u64,
    now: Mono,
    at: ClusterTime,
    relay: SocketAddr,
}

impl Life {
    fn on(store: &Store, catalogue: Catalogue) -> Self {
        let upkeep = Upkeep::new(store.archive(), Some(Duration::from_secs(600)));
        Self {
            store: store.clone(),
            at: NOW.max(catalogue.founded),
            catalogue,
            upkeep,
            seats: 7,
            roster_version: 0,
            settings_version: 0,
            now: Mono(0),
            relay: ([10, 0, 0, 1], 7000).into(),
        }
    }

    fn with(periods: &[u64]) -> Self {
        let mut life = Self::on(&Store::default(), Catalogue::default());
        life.seal(periods);
        life
    }

    /// As the coordinators found it.
    fn rebuilt(store: &Store, founded: ClusterTime) -> Self {
        let mut catalogue = Catalogue { founded, ..store.rebuild().catalogue };
        catalogue.leave_files_to_audit();
        Self::on(store, catalogue)
    }

    fn seal(&mut self, periods: &[u64]) {
        self.store.fill(&mut self.catalogue, periods);
    }

    fn tend(&mut self, seconds_later: u64) -> Round {
        self.now = self.now + Duration::from_secs(seconds_later);
        self.at.0 += seconds_later * 1_000_000;
        let version = self.roster_version + u64::from(self.seats);
        let roster = &Roster::new(version, Roster::numbered(&[self.seats], 1).feeders().to_vec());
        let settings = &Settings { version: self.settings_version, ..Settings::new(1, Droop::default()) };
        let cluster = Cluster {
            now: self.now,
            at: self.at,
            catalogue: &self.catalogue,
            roster,
            settings,
            relays: &[self.relay],
        };
        let round = self.upkeep.tend(&cluster, || Ok(roster.clone()));
        if let Some(stock) = &round.stock {
            self.change(Change::Audited(stock.clone()));
            self.change(Change::Lists(round.lists.clone()));
            round.undone.iter().for_each(|it| self.change(Change::Undone(it.clone())));
        }
        round
    }

    fn change(&mut self, change: Change) {
        let basis = self.catalogue.version;
        self.catalogue.apply(basis + 1, &Edit { basis, at: self.at, changes: vec![change] });
    }

    /// With the gateways' logs trimmed up to `sealed_until`.
    fn restored(store: &Store, backup: Catalogue, sealed_until: Window) -> Self {
        let mut life = Self::on(store, backup);
        life.catalogue.restore(100);
        life.catalogue.undo(ClusterTime(0), life.at.window(), Default::default());
        life.catalogue.seal(sealed_until, Vec::new());
        life.catalogue.disks.insert(0, Default::default());
        life
    }

    /// Returns how many rounds it took.
    fn settle(&mut self) -> usize {
        (1..50).find(|_| self.tend(10) == well()).expect("the upkeep settles")
    }

    fn ids(&self) -> Vec<FileId> {
        self.catalogue.files().map(|file| file.id).collect()
    }
}

fn well() -> Round {
    Round { is_recorded: true, ..Round::default() }
}

#[test]
fn expired_files_go_and_a_missing_one_is_reported() {
    let mut life = Life::with(&[1, 2, 3]);
    let (ids, names) = (life.ids(), life.store.named(".sealed"));
    life.catalogue.kept_from = Window(6000);
    life.store.0.remove(&names[1]).unwrap();
    assert_eq!(
        life.tend(0).stock,
        Some(ArchiveStock { missing: vec![ids[1]], is_routine: true, ..Default::default() })
    );
    assert_eq!(life.store.named(".sealed"), names[2..]);
}

#[test]
fn a_bucket_with_versioning_keeps_no_expired_readings_in_silence() {
    for refused in ["", "erase", "list versions"] {
        let mut life = Life::with(&[1, 2, 3]);
        let (store, names) = (life.store.clone(), life.store.named(".sealed"));
        let hidden = || Vec::from_iter(store.hidden_versions().unwrap().into_iter().map(|it| it.name));
        let is_kept = || [0, 2].map(|file| hidden().contains(&names[file]));
        life.catalogue.kept_from = Window(6000);
        life.settle();
        // Somebody's mistake, which only the hidden version can undo.
        store.delete(&names[2]).unwrap();
        life.tend(29 * 86_400);
        assert_eq!(is_kept(), [true, true]);

        store.refuse(refused);
        life.tend(2 * 86_400);
        assert_eq!(life.tend(10).troubles.iter().any(|it| it.contains("version")), !refused.is_empty());
        store.refuse("");
        assert!(!life.tend(3600).troubles.iter().any(|it| it.contains("version")));
        assert_eq!(is_kept(), [false, true]);
    }
}

#[test]
fn no_file_younger_than_the_age_is_deleted_whatever_the_catalogue_says() {
    let mut life = Life::with(&[1, 14]);
    life.catalogue.kept_from = NOW.window();
    let mut ageless = Life {
        upkeep: Upkeep::new(life.store.archive(), None),
        ..Life::on(&life.store, life.catalogue.clone())
    };
    ageless.tend(0);
    assert_eq!(life.store.named(".sealed").len(), 2);
    life.tend(0);
    assert_eq!(life.store.named(".sealed").len(), 1);
}

#[test]
fn each_duty_that_the_store_refuses_is_a_trouble_until_it_is_done() {
    for (verb, is_recorded) in [("list", false), ("put", false), ("get", false), ("delete", true)] {
        let mut life = Life::with(&[1, 2, 3]);
        life.catalogue.kept_from = Window(6000);
        life.store.0.remove(&life.store.named(".sealed")[1]).unwrap();
        life.store.refuse(verb);
        for _ in 0..3 {
            let round = life.tend(10);
            assert_eq!((round.is_recorded, round.troubles.is_empty()), (is_recorded, false), "{verb}");
        }
        assert_eq!(life.catalogue.losses.len(), usize::from(verb != "list"), "{verb}");
        life.store.refuse("");
        life.settle();
        assert_eq!((life.catalogue.losses.len(), life.store.named(".sealed").len()), (1, 1), "{verb}");
    }
}

#[test]
fn a_rebuild_names_what_is_missing_and_takes_back_what_returns() {
    let mut old = Life::with(&[1, 2, 3]);
    old.settle();
    let (store, names, whole) = (&old.store, old.store.named(".sealed"), old.store.0.snapshot());
    assert!(store.rebuild().faults.is_empty());
    store.0.remove(&names[0]).unwrap();
    store.0.tear(&names[2], 1);
    let faults = [format!("{} is missing", names[0]), format!("{} has the wrong size", names[2])];
    assert_eq!(store.rebuild().faults, faults);

    let mut new = Life::rebuilt(store, NOW);
    (0..3).for_each(|_| _ = new.tend(10));
    let is_lost = |life: &Life, id: FileId| life.catalogue.has_lost(0, &id.windows());
    assert_eq!(new.ids(), old.ids());
    assert!(is_lost(&new, new.ids()[0]) && is_lost(&new, new.ids()[2]) && new.catalogue.unaudited.is_empty());

    store.0.restore(&whole);
    new.tend(3600);
    new.settle();
    assert!(new.ids().into_iter().all(|id| !is_lost(&new, id)));
}

#[test]
fn one_damaged_record_stops_no_rebuild_and_is_written_again() {
    for kind in ["manifest-", "roster-", "list-"] {
        let mut life = Life::with(&[1]);
        for period in 2..6 {
            life.seats += 1;
            life.seal(&[period]);
            life.upkeep = Upkeep::new(life.store.archive(), None);
            life.settle();
        }
        assert_eq!(["manifest-", "roster-"].map(|kind| life.store.named(kind).len()), [4, 4]);
        life.store.0.flip_bit(life.store.named(kind).last().unwrap(), 77);
        let rebuilt = life.store.rebuild();
        assert!(rebuilt.catalogue.files().eq(life.catalogue.files()) && rebuilt.faults.is_empty(), "{kind}");

        life.tend(25 * 3600);
        life.store.0.remove(&life.store.named(".sealed")[4]).unwrap();
        let rebuilt = life.store.rebuild();
        assert_eq!(
            (rebuilt.roster.feeders()[0].seats(), rebuilt.catalogue.files().count()),
            (11, 5),
            "{kind}"
        );
        assert_eq!(rebuilt.faults.len(), 1, "{kind}");
    }
}

#[test]
fn a_rebuild_that_has_to_take_an_older_record_says_so() {
    for (kind, is_deleted) in [("roster-", false), ("roster-", true), ("manifest-", false)] {
        let mut life = Life::with(&[1]);
        life.settle();
        life.seats += 1;
        life.seal(&[2]);
        life.settle();
        for (copy, name) in life.store.named(kind).iter().rev().take(2).enumerate() {
            let rebuilt = life.store.rebuild();
            assert_eq!((rebuilt.roster.feeders()[0].seats(), rebuilt.faults), (8, vec![]), "copy {copy}");
            if is_deleted { life.store.0.remove(name).unwrap() } else { life.store.0.flip_bit(name, 77) }
        }
        let Rebuilt { faults, catalogue, .. } = life.store.rebuild();
        assert!(faults.len() == 1 && faults[0].contains(&kind[..6]), "{faults:?}");
        assert!(catalogue.has_lost(0, &life.ids()[1].windows()));
    }
}

#[test]
fn a_stray_name_is_no_record() {
    let mut life = Life::with(&[1]);
    life.settle();
    let strays = life.store.named("--").into_iter().map(|name| name + ".old");
    let strays: Vec<_> = strays.chain(["roster-old".into(), "manifest-z".into()]).collect();
    strays.iter().for_each(|name| drop(life.store.0.create(name).unwrap()));
    let before = life.store.named("");
    (0..3).for_each(|_| assert_eq!(life.tend(3600), well()));
    assert_eq!((life.store.named(""), life.store.rebuild().faults), (before, vec![]));
}

#[test]
fn the_scrub_finds_a_flipped_bit_and_the_object_counts_again_once_it_is_put_back() {
    let mut life = Life::with(&[1, 2, 3]);
    life.settle();
    let (whole, id) = (life.store.0.snapshot(), life.ids()[1]);
    life.store.0.flip_bit(&life.store.named(".sealed")[1], 100);
    for _ in 0..26 {
        life.tend(3600);
    }
    assert!(life.catalogue.is_damaged_on(ARCHIVE, id) && life.catalogue.has_lost(0, &id.windows()));
    life.store.0.restore(&whole);
    life.tend(3600);
    assert!(life.catalogue.file(id).unwrap().is_archived() && life.catalogue.losses.is_empty());
}

#[test]
fn an_object_that_a_query_has_failed_on_is_read_at_once() {
    let mut life = Life::with(&[1, 2, 3]);
    life.settle();
    let (names, ids) = (life.store.named(".sealed"), life.ids());
    life.store.0.flip_bit(&names[0], 100);
    life.store.0.remove(&names[2]).unwrap();
    assert_eq!(life.tend(10), well());
    [ids[0], ids[2]].into_iter().for_each(|id| life.upkeep.suspect(id));
    assert_eq!(life.tend(2).stock.unwrap().damaged, ids[..1]);
    assert_eq!(life.tend(2).stock.unwrap().missing, ids[2..]);
}

#[test]
fn a_cluster_formed_anew_by_mistake_leaves_all_that_a_rebuild_needs() {
    let mut old = Life::with(&[1, 2]);
    old.settle();
    let mut new =
        Life { seats: 9, ..Life::on(&old.store, Catalogue { founded: NOW, ..Catalogue::default() }) };
    new.tend(60);
    assert!(old.store.rebuild().catalogue.files().eq(old.catalogue.files()));
    new.seal(&[5]);
    assert!(new.tend(60).is_recorded && new.upkeep.unlisted() == 2);

    let refusal = rebuild(&old.store.archive(), NOW, Wanted::default(), |_| ()).err().unwrap().to_string();
    for life in [&old, &new] {
        let founded = life.catalogue.founded.ms();
        assert!(refusal.contains(&format!("--founded {founded}:")), "{refusal}");
        let rebuilt = rebuild(
            &old.store.archive(),
            NOW,
            Wanted { founded_ms: Some(founded), ..Wanted::default() },
            |_| (),
        )
        .unwrap();
        assert!(rebuilt.catalogue.files().eq(life.catalogue.files()));
        assert_eq!(rebuilt.roster.feeders()[0].seats(), life.seats);
        assert_eq!(rebuilt.catalogue.losses[0].windows, life.catalogue.sealed_until()..NOW.window());
    }
}

#[test]
fn a_catalogue_from_a_backup_takes_over_what_was_archived_since_once_its_roster_is_recovered() {
    let mut whole = Life { seats: 9, ..Life::with(&[1, 2]) };
    let mut restored = Life::on(&whole.store, whole.catalogue.clone());
    whole.seal(&[3, 4]);
    let basis = whole.catalogue.version;
    let changes = vec![Change::Expire { before: Window(6000) }];
    whole.catalogue.apply(basis + 1, &Edit { basis, at: NOW, changes });
    whole.settle();
    restored.catalogue.restore(100);
    restored.catalogue.undo(ClusterTime(1), NOW.window(), Default::default());
    restored.catalogue.await_roster(Window(0), 1);
    restored.roster_version = 100;
    let round = restored.tend(0);
    assert!(!round.is_recorded && round.stock.is_none());
    let offered = newest_roster(&whole.store.archive(), &restored.catalogue).unwrap().unwrap();
    restored.seats = offered.feeders()[0].seats();
    restored.catalogue.settle_roster(101, NOW.window(), Finding::Whole);
    assert!(!restored.tend(0).is_recorded);
    assert_eq!(
        (restored.ids().len(), restored.catalogue.unaudited.clone()),
        (1, Window(9000)..Window(15_000))
    );
    // The gateways have nothing of that time, so the leader passes over it.
    restored.catalogue.seal(whole.catalogue.sealed_until(), Vec::new());
    restored.settle();
    assert!(restored.catalogue.files().eq(whole.catalogue.files()) && restored.catalogue.losses.is_empty());
    assert_eq!(whole.store.rebuild().roster.feeders()[0].seats(), 9);
    assert_eq!(restored.catalogue.recalled.miscounts(&(Window(0)..Window::NEVER)).count(), 0);
}

#[test]
fn an_archive_that_turns_up_with_more_enrolments_than_the_cluster_leaves_their_feeders_marked() {
    let mut whole = Life { seats: 9, ..Life::with(&[1]) };
    let backup = whole.catalogue.clone();
    whole.seal(&[2]);
    whole.settle();
    let mut restored = Life::restored(&whole.store, backup, whole.catalogue.sealed_until());
    restored.roster_version = 100;
    restored.settle();
    let marked = restored.catalogue.recalled.miscounts(&(Window(6000)..Window(9000))).cloned();
    assert_eq!(Vec::from_iter(marked.map(|it| it.reseated)), [[0].into()]);
}

#[test]
fn a_rebuilt_cluster_deletes_what_the_older_one_keeps_only_after_a_week_of_its_silence() {
    let mut real = Life::with(&[1, 2]);
    real.settle();
    let mut trial = Life::rebuilt(&real.store, ClusterTime(real.at.0 + 1_000_000));
    trial.catalogue.kept_from = Window(9000);
    trial.settle();
    for day in 0..16 {
        assert_eq!(real.store.named(".sealed").len(), 2, "on day {day}");
        // It has nothing new to record.
        real.tend(if day < 10 { 24 * 3600 } else { 0 });
        trial.tend(24 * 3600);
    }
    trial.tend(48 * 3600);
    assert_eq!(real.store.named(".sealed").len(), 0);
}

#[test]
fn a_restore_without_the_archive_takes_over_its_files_once_it_is_back() {
    let mut whole = Life::with(&[1]);
    let mut restored = Life::on(&whole.store, whole.catalogue.clone());
    whole.seal(&[2]);
    whole.settle();
    restored.catalogue.restore(100);
    restored.change(Change::AuditPutOff);
    restored.catalogue.seal(whole.catalogue.sealed_until(), Vec::new());
    let doubted = whole.ids().into_iter().map(|id| restored.catalogue.may_lack_files(&id.windows()));
    assert_eq!(Vec::from_iter(doubted), [false, true]);
    assert!(!restored.tend(10).is_recorded);
    restored.change(Change::AuditResumed);
    restored.change(Change::Audited(ArchiveStock { is_routine: true, ..Default::default() }));
    restored.settle();
    assert_eq!(restored.ids(), whole.ids());
}

#[test]
fn a_restore_names_the_losses_since_its_backup_and_an_object_that_is_gone_with_its_list() {
    let mut whole = Life::with(&[1]);
    let backup = whole.catalogue.clone();
    whole.seal(&[2, 3]);
    whole.change(Change::Contested(vec![(0, Window(200_000)..Window(200_050))]));
    whole.settle();
    for name in [&whole.store.named("list-")[0], &whole.store.named(".sealed")[1]] {
        whole.store.0.remove(name).unwrap();
    }
    let mut restored = Life::restored(&whole.store, backup, whole.catalogue.sealed_until());
    restored.settle();
    assert!(restored.catalogue.has_lost(0, &whole.ids()[1].windows()));
    assert!(restored.catalogue.losses.contains(&whole.catalogue.losses[0]));
    assert_eq!(restored.catalogue.losses.len(), 2);
}

#[test]
fn a_backup_from_before_a_rebuild_names_what_was_archived_since_as_lost() {
    let mut old = Life::with(&[1, 2]);
    old.settle();
    let mut new = Life::rebuilt(&old.store, ClusterTime(old.at.0 + 1_000_000));
    new.seal(&[20, 21]);
    new.settle();
    let mut restored = Life::restored(&old.store, old.catalogue.clone(), Window(63_000));
    // A gateway still has the last.
    restored.catalogue.seal(Window(66_000), new.catalogue.files().skip(3).cloned().collect());
    restored.settle();
    let lost = new.ids().into_iter().map(|id| restored.catalogue.has_lost(0, &id.windows()));
    assert_eq!(Vec::from_iter(lost), [false, false, true, false]);
}

#[test]
fn it_takes_that_over_if_its_gateways_have_served_the_last_rebuilt_cluster() {
    let mut old = Life::with(&[1, 2]);
    old.settle();
    let mut last = old.catalogue.clone();
    for (seconds, period) in [(100, 20), (200, 21)] {
        let mut new = Life::rebuilt(&old.store, ClusterTime(old.at.0 + seconds * 1_000_000));
        new.settle();
        new.seal(&[period]);
        new.settle();
        last = new.catalogue;
    }
    let mut restored = Life::restored(&old.store, old.catalogue.clone(), last.sealed_until());
    restored.change(Change::Recalled(Recollection { founded: last.founded, ..Recollection::default() }));
    restored.settle();
    assert_eq!(restored.ids().len(), 4);
    assert!(restored.catalogue.files().eq(last.files()));
    assert_eq!(restored.catalogue.losses, last.losses);
}

#[test]
fn a_rehearsal_and_the_real_cluster_leave_each_other_alone() {
    let mut real = Life::with(&[1, 2]);
    real.settle();
    let (backup, store) = (real.catalogue.clone(), real.store.clone());
    let mut trial = Life { seats: 9, ..Life::rebuilt(&store, ClusterTime(real.at.0 + 1_000_000)) };
    trial.settle();
    for life in [&mut real, &mut trial] {
        life.seal(&[20]);
        life.tend(3600);
    }
    // Its retention is shorter.
    trial.catalogue.kept_from = Window(9000);
    trial.tend(3600);
    real.tend(3600);
    assert_eq!((real.ids().len(), store.named(".sealed").len(), real.catalogue.losses.len()), (3, 4, 0));

    let mut restored = Life::restored(&store, backup, real.catalogue.sealed_until());
    restored.settle();
    assert_eq!((restored.ids(), restored.catalogue.losses), (real.ids(), vec![]));

    let refusal = rebuild(&store.archive(), NOW, Wanted::default(), |_| ()).err().unwrap().to_string();
    assert!(refusal.contains("--founded 0"), "{refusal}");
    let rebuilt =
        rebuild(&store.archive(), NOW, Wanted { founded_ms: Some(0), ..Wanted::default() }, |_| ()).unwrap();
    assert!(rebuilt.catalogue.files().eq(real.catalogue.files()) && rebuilt.roster.feeders()[0].seats() == 7);
}

#[test]
fn a_rebuild_takes_or_names_the_files_of_a_cluster_that_has_run_on_beside_a_restored_one() {
    let mut real = Life::with(&[1, 2]);
    real.settle();
    let mut restored = Life::restored(&real.store, real.catalogue.clone(), Window(15_000));
    restored.settle();
    restored.seal(&[6]);
    restored.settle();
    real.seal(&[3]);
    assert!(!real.tend(10).is_recorded);
    let Rebuilt { catalogue, faults, .. } = real.store.rebuild();
    assert!(real.ids().iter().all(|id| catalogue.file(*id).is_some()) && faults.is_empty());

    let other_bounds = Window(17_000)..Window(19_000);
    real.store.upload(other_bounds.clone(), 2);
    let Rebuilt { catalogue, faults, .. } = real.store.rebuild();
    assert!(faults.len() == 1 && faults[0].contains("overlaps") && catalogue.has_lost(0, &other_bounds));
}

#[test]
fn a_cluster_that_has_nothing_new_to_record_still_shows_that_it_outlives_a_rehearsal() {
    let mut real = Life::with(&[1, 2]);
    real.settle();
    Life::rebuilt(&real.store, ClusterTime(real.at.0 + 1_000_000)).settle();
    real.tend(10);
    assert!(
        rebuild(&real.store.archive(), NOW, Wanted::default(), |_| ())
            .is_err_and(|it| it.to_string().contains("--founded"))
    );
}

#[test]
fn a_long_history_comes_back_in_parts_without_opening_its_files() {
    let mut old = Life::with(&[]);
    for period in 0..1000 {
        let windows = Window(period * 3000)..Window((period + 1) * 3000);
        let file = |number: u16| {
            let (id, seal) = (FileId::new(windows.clone(), 1, number), Seal::default());
            old.store.0.create(&Archive::name(id, 0)).unwrap();
            File { id, feeders: vec![number].into(), seal, holders: vec![ARCHIVE] }
        };
        old.catalogue.seal(windows.end, (0..50).map(file).collect());
    }
    let before = old.catalogue.clone();
    assert!(old.tend(0).is_recorded);
    let mut new = Life::rebuilt(&old.store, NOW);
    assert_eq!(new.ids().len(), 20_000);
    let parts: Vec<_> = (0..2).map(|_| new.tend(2).stock.unwrap().unlisted.len()).collect();
    assert_eq!(parts, [20_000, 10_000]);
    assert!(new.catalogue.files().eq(before.files()) && new.catalogue.unaudited.is_empty());
}

/// As release 0.3.0 left it: 98 readings of six feeders, in three files.
fn former() -> Store {
    left_by("0.3.0")
}

fn left_by(release: &str) -> Store {
    let store = Store::default();
    for entry in
        std::fs::read_dir(format!("{}/tests/{release}", env!("CARGO_MANIFEST_DIR"))).unwrap().flatten()
    {
        let bytes = Bytes::from(std::fs::read(entry.path()).unwrap());
        store.put(entry.file_name().to_str().unwrap(), bytes.len() as u64, &|_| Ok(bytes.clone())).unwrap();
    }
    store
}

/// Its manifests name no relays.
#[test]
fn an_archive_of_0_6_rebuilds_whole() {
    let Rebuilt { catalogue, roster, faults, choice, .. } = left_by("0.6.0").rebuild();
    let seats = Vec::from_iter(roster.feeders().iter().map(|roll| roll.seats()));
    assert_eq!((catalogue.files().count(), seats, faults, choice), (2, vec![2, 2], vec![], None));
}

#[test]
fn an_archive_of_0_3_rebuilds_and_then_gets_a_manifest_that_lists_its_files() {
    let (store, later) = (former(), ClusterTime(1_799_200_000_000_000));
    let rebuilt = store.rebuild();
    assert_eq!(rebuilt.catalogue.files().map(|file| file.seal.readings).sum::<u64>(), 98);
    assert_eq!((rebuilt.roster.feeders().len(), rebuilt.is_listed, rebuilt.faults.len()), (6, false, 0));

    let mut new = Life::rebuilt(&store, later);
    new.settle();
    let again = store.rebuild();
    assert!(again.is_listed && again.catalogue.files().eq(rebuilt.catalogue.files()));
    assert_eq!(store.named(".sealed").len(), 3);
}

#[test]
fn of_an_archive_of_0_3_a_rebuild_names_what_is_damaged_or_overlaps() {
    let store = former();
    let (names, id) = (store.named(".sealed"), store.rebuild().catalogue.files().next().unwrap().id);
    store.0.tear(&names[0], 1);
    store.0.flip_bit(&names[1], 8 * 280);
    store.upload(id.from..id.until.plus(50), id.attempt() + 1);
    let Rebuilt { faults, catalogue, .. } = store.rebuild();
    assert_eq!(faults[..2], [format!("{} has the wrong size", names[0]), format!("{} is damaged", names[1])]);
    assert!(faults[2].contains("overlaps") && catalogue.has_lost(0, &id.windows()));
}

#[test]
fn an_object_that_was_gone_with_its_list_at_a_restore_withdraws_its_loss_when_it_is_put_back() {
    let mut whole = Life::with(&[1]);
    let backup = whole.catalogue.clone();
    whole.seal(&[2]);
    whole.settle();
    let store = &whole.store;
    [&store.named("list-")[0], &store.named(".sealed")[1]]
        .into_iter()
        .for_each(|it| store.0.remove(it).unwrap());
    let mut restored = Life::restored(store, backup, whole.catalogue.sealed_until());
    restored.settle();
    restored.seal(&[4]);
    restored.tend(3600);
    assert!(restored.catalogue.has_lost(0, &whole.ids()[1].windows()));
    store.upload(whole.ids()[1].windows(), whole.ids()[1].attempt());
    restored.tend(3600);
    restored.settle();
    assert_eq!((&restored.ids()[..2], restored.catalogue.losses), (&whole.ids()[..], vec![]));
}

#[test]
fn a_restore_that_finds_the_archive_empty_names_the_time_since_its_backup_until_all_of_it_is_back() {
    for is_in_backup in [true, false] {
        let mut whole = Life::with(if is_in_backup { &[1] } else { &[] });
        let backup = whole.catalogue.clone();
        whole.seal(&[2, 3]);
        whole.settle();
        let mut restored = Life::on(&Store::default(), backup);
        restored.at.0 += 60_000_000;
        restored.catalogue.restore(100);
        restored.catalogue.undo(ClusterTime(1_300_000_000), restored.at.window(), Default::default());
        restored.catalogue.seal(whole.catalogue.sealed_until(), Vec::new());
        let later = Window(6000)..Window(12_000);
        assert!(
            !restored.tend(0).is_recorded && restored.catalogue.may_lack_files(&later),
            "no gateway runs"
        );
        restored.catalogue.disks.insert(0, Default::default());
        restored.change(Change::Recalled(Recollection { has_archive: !is_in_backup, ..Default::default() }));
        restored.settle();
        assert!(
            restored
                .catalogue
                .losses
                .iter()
                .any(|it| it.windows.contains(&later.start) && it.windows.end >= later.end)
        );

        let last = &whole.store.named(".sealed").pop().unwrap();
        let mut mended = Life { at: restored.at, ..Life::on(&whole.store, restored.catalogue) };
        let objects = whole.store.0.snapshot();
        whole.store.0.remove(last).unwrap();
        mended.settle();
        assert!(mended.catalogue.has_lost(0, &(Window(9000)..later.end)));
        whole.store.0.restore(&objects);
        mended.tend(3600);
        mended.settle();
        assert_eq!((mended.ids(), mended.catalogue.losses), (whole.ids(), vec![]));
    }
}

#[test]
fn files_that_a_store_lists_only_after_the_audit_are_taken_over_too() {
    let mut whole = Life::with(&[]);
    let backup = whole.catalogue.clone();
    whole.seal(&[1, 2]);
    let mut restored = Life::restored(&Store::default(), backup, whole.catalogue.sealed_until());
    restored.settle();
    restored.store.0.restore(&whole.store.0.snapshot());
    restored.tend(3600);
    assert_eq!(restored.ids(), whole.ids());
}

#[test]
fn damage_that_nobody_knew_of_is_found_in_any_byte() {
    let mut life = Life::with(&[1, 2]);
    life.settle();
    let (name, files) =
        (&life.store.named(".sealed")[1], Vec::from_iter(life.store.rebuild().catalogue.files().cloned()));
    let faults = || damaged_among(&life.store.archive(), &files, |_| ()).unwrap().1;
    for byte in 0..files[1].seal.bytes {
        life.store.0.flip_bit(name, 8 * byte);
        assert_eq!(faults(), [format!("{name} is damaged")], "at {byte}");
        life.store.0.flip_bit(name, 8 * byte);
    }
    assert!(faults().is_empty());
}

#[test]
fn a_rebuild_names_an_object_that_the_cluster_knew_to_be_damaged_unless_it_has_been_put_back() {
    let mut life = Life::with(&[1, 2]);
    life.settle();
    let name = &life.store.named(".sealed")[1];
    life.store.0.flip_bit(name, 100);
    life.upkeep.suspect(life.ids()[1]);
    life.settle();
    assert_eq!(life.store.rebuild().faults, [format!("{name} is damaged")]);
    life.store.0.flip_bit(name, 100);
    assert!(life.store.rebuild().faults.is_empty());
}

#[test]
fn a_rebuilt_cluster_knows_which_enrolments_a_restore_had_undone() {
    let mut life = Life::with(&[1, 2, 3]);
    let (feeders, regions, reseated) = ([0].into(), [0].into(), [0].into());
    let undone = Miscount { windows: Window(4000)..Window(7000), feeders, regions, reseated };
    life.change(Change::Undone(Undone {
        times: vec![undone.windows.clone()],
        miscounts: vec![undone.clone()],
    }));
    for founded in [1, 2].map(|hours| ClusterTime(NOW.0 + hours * 7_200_000_000)) {
        life.settle();
        life = Life::rebuilt(&life.store, founded);
        life.settle();
        assert_eq!(life.catalogue.recalled.miscounts, std::slice::from_ref(&undone));
        assert_eq!(life.catalogue.undone(), std::slice::from_ref(&undone.windows));
    }
}

#[test]
fn an_aggregator_tells_of_the_settings_that_it_found_and_not_of_those_that_it_wrote() {
    let mut life = Life { settings_version: 7, ..Life::with(&[1]) };
    life.settle();
    let mut next = Life { settings_version: 9, ..Life::on(&life.store, life.catalogue.clone()) };
    next.settle();
    next.tend(7200);
    assert_eq!([life, next].map(|it| it.upkeep.found_settings()), [Some(0), Some(7)]);
}

#[test]
fn a_second_rebuild_reads_the_logs_of_both_former_lives_up_to_their_successors() {
    let mut life = Life::with(&[1, 2]);
    let foundings = [(); 2].map(|()| {
        life.settle();
        life = Life::rebuilt(&life.store, ClusterTime(life.at.0 + 1_000_000));
        Some(life.catalogue.founded.window())
    });
    let logs = Logs::of_lives(&life.store.archive(), &life.catalogue).unwrap();
    assert!(logs.iter().map(|it| it.succeeded).eq(foundings.into_iter().chain([None])));
}

#[test]
fn a_rehearsed_restore_deletes_no_record_and_a_rebuild_goes_by_the_relays_addresses() {
    let mut real = Life::with(&[1, 2]);
    real.settle();
    let (records, real_ms) = (real.store.named("--"), real.at.ms());
    let mut rehearsal = Life::restored(&real.store, real.catalogue.clone(), real.catalogue.sealed_until());
    (rehearsal.relay, rehearsal.at) = (([10, 9, 9, 9], 7000).into(), ClusterTime(real.at.0 + 1_000_000));
    for seats in 8..12 {
        (rehearsal.seats, rehearsal.settings_version) = (seats, seats.into());
        rehearsal.settle();
    }
    let left = real.store.named("--");
    assert!(records.iter().all(|it| left.contains(it)), "{records:?} became {left:?}");
    assert_eq!(real.store.named("manifest").len(), 2 + 4, "the rehearsal's own outdated records go");

    let seats = |relays: &[SocketAddr], written_ms| {
        let wanted = Wanted { relays, written_ms, ..Wanted::default() };
        let rebuilt = rebuild(&real.store.archive(), rehearsal.at, wanted, |_| ()).ok()?;
        assert!(rebuilt.faults.is_empty() && rebuilt.choice.is_some(), "{:?}", rebuilt.faults);
        Some(rebuilt.roster.feeders()[0].seats())
    };
    assert_eq!([seats(&[real.relay], None), seats(&[rehearsal.relay], None)], [Some(7), Some(11)]);
    assert_eq!([seats(&[], None), seats(&[rehearsal.relay], Some(real_ms))], [None, Some(7)]);
}
