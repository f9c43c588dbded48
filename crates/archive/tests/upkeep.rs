//! Holding an archive in memory against a catalogue, and reading a catalogue back from it.

use std::sync::Arc;
use std::time::Duration;

use nordlicht_archive::{Upkeep, rebuild};
use nordlicht_core::catalogue::{ARCHIVE, ArchiveStock, Catalogue, Change, Edit, File, FileId};
use nordlicht_core::disk::MemoryDisk;
use nordlicht_core::settings::Droop;
use nordlicht_core::{ClusterTime, Mono, Roster, Settings};
use nordlicht_store::{Archive, Encoder, Row, Sealed};
use nordlicht_wire::Window;

const NOW: ClusterTime = ClusterTime(9_000_000_000);

/// A file in each of these periods, all in the archive.
fn archived(archive: &Archive, periods: &[u64]) -> Catalogue {
    let (sealed, mut catalogue) = (Sealed::new(Arc::new(MemoryDisk::new())), Catalogue::default());
    for period in periods {
        let id = FileId::new(Window(period * 3000)..Window((period + 1) * 3000), 1, 0);
        let mut writer = sealed.create(id, &[0]).unwrap();
        writer
            .push(vec![Encoder::default().encode(0, &[Row { window: id.from, ..Row::default() }])])
            .unwrap();
        writer.finish().unwrap();
        let seal = archive.upload(&sealed, id).unwrap();
        catalogue.seal(id.until, vec![File { id, feeders: vec![0].into(), seal, holders: vec![ARCHIVE] }]);
    }
    catalogue
}

/// One round of an aggregator that has just started. Also returns how many files it finds unlisted.
fn tend(archive: &Archive, catalogue: &Catalogue, seats: u32) -> (Option<ArchiveStock>, usize) {
    let mut upkeep = Upkeep::new(archive.clone(), Some(Duration::from_secs(600)));
    let stock = upkeep.audit(Mono(0), NOW, catalogue).unwrap();
    let (roster, settings) = (Roster::numbered(&[seats], 1), Settings::new(1, Droop::default()));
    upkeep.record(ClusterTime(seats.into()), catalogue, &roster, &settings, || Ok(roster.clone())).unwrap();
    (stock, upkeep.unlisted())
}

#[test]
fn expired_files_go_and_a_missing_one_is_reported() {
    let archive = Archive(Arc::new(MemoryDisk::new()));
    let catalogue = Catalogue { kept_from: Window(6000), ..archived(&archive, &[1, 2, 3]) };
    let files: Vec<File> = catalogue.files().cloned().collect();
    archive.remove(files[1].id, files[1].seal.bytes).unwrap();
    assert_eq!(
        tend(&archive, &catalogue, 1),
        (Some(ArchiveStock { missing: vec![files[1].id], ..Default::default() }), 0)
    );
    assert_eq!(Vec::from_iter(Archive::files(&archive.0.objects().unwrap()).into_keys()), [files[2].id]);
}

#[test]
fn a_cluster_formed_anew_by_mistake_leaves_all_that_a_rebuild_needs() {
    let archive = Archive(Arc::new(MemoryDisk::new()));
    let old = archived(&archive, &[1, 2]);
    assert_eq!(tend(&archive, &old, 7), (None, 0));
    assert_eq!(tend(&archive, &Catalogue { founded: NOW, ..Catalogue::default() }, 8), (None, 2));
    assert_eq!(tend(&archive, &Catalogue { founded: NOW, ..archived(&archive, &[5]) }, 9), (None, 2));

    let rebuilt = rebuild(&archive, NOW, |_| ()).unwrap();
    assert!(rebuilt.catalogue.files().take(2).eq(old.files()));
    assert_eq!(rebuilt.roster.feeders()[0].seats(), 7);
    assert_eq!(rebuilt.catalogue.losses[0].windows, old.sealed_until..NOW.window());
}

#[test]
fn no_file_younger_than_the_age_is_deleted_whatever_the_catalogue_says() {
    let archive = Archive(Arc::new(MemoryDisk::new()));
    let catalogue = Catalogue { kept_from: NOW.window(), ..archived(&archive, &[1, 14]) };
    let count = || Archive::files(&archive.0.objects().unwrap()).len();
    Upkeep::new(archive.clone(), None).audit(Mono(0), NOW, &catalogue).unwrap();
    assert_eq!(count(), 2);
    tend(&archive, &catalogue, 1);
    assert_eq!(count(), 1);
}

#[test]
fn a_catalogue_from_a_backup_takes_over_what_was_archived_since_and_spares_the_later_roster() {
    let archive = Archive(Arc::new(MemoryDisk::new()));
    let (mut restored, whole) = (archived(&archive, &[1]), archived(&archive, &[1, 2, 3]));
    tend(&archive, &whole, 9);
    let mut upkeep = Upkeep::new(archive.clone(), None);
    restored.restore(0);
    let early = upkeep.audit(Mono(0), NOW, &restored).unwrap().unwrap();
    restored.apply(0, &Edit { basis: 0, at: NOW, changes: vec![Change::Audited(early)] });
    assert_eq!((restored.files().count(), restored.unaudited.clone()), (1, Window(6000)..Window(12_000)));
    // The gateways have nothing of that time, so the leader passes over it.
    restored.seal(whole.sealed_until, Vec::new());
    let stock = upkeep.audit(Mono(1), NOW, &restored).unwrap().unwrap();
    for version in 1..3 {
        restored.apply(
            version,
            &Edit { basis: version - 1, at: NOW, changes: vec![Change::Audited(stock.clone())] },
        );
    }
    assert!(restored.files().eq(whole.files()) && restored.unaudited.is_empty());
    assert_eq!(tend(&archive, &restored, 7), (None, 0));
    tend(&archive, &restored, 7);
    assert_eq!(rebuild(&archive, NOW, |_| ()).unwrap().roster.feeders()[0].seats(), 9);
}
