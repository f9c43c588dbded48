//! Holding an archive in memory against a catalogue, and reading a catalogue back from it.

use std::sync::Arc;

use nordlicht_archive::{Upkeep, rebuild};
use nordlicht_core::catalogue::{ARCHIVE, ArchiveStock, Catalogue, File, FileId};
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
    let mut upkeep = Upkeep::new(archive.clone());
    let stock = upkeep.audit(Mono(0), catalogue).unwrap();
    let (roster, settings) = (Roster::numbered(&[seats], 1), Settings::new(1, Droop::default()));
    upkeep.record(ClusterTime(seats.into()), catalogue, &roster, &settings).unwrap();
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
        (Some(ArchiveStock { missing: vec![files[1].id], found: vec![] }), 0)
    );
    assert_eq!(Vec::from_iter(Archive::files(&archive.0.objects().unwrap()).into_keys()), [files[2].id]);
}

#[test]
fn a_cluster_formed_anew_by_mistake_leaves_all_that_a_rebuild_needs() {
    let archive = Archive(Arc::new(MemoryDisk::new()));
    let old = archived(&archive, &[1, 2]);
    assert_eq!(tend(&archive, &old, 7), (None, 0));
    assert_eq!(tend(&archive, &Catalogue::default(), 8), (None, 0));
    assert_eq!(tend(&archive, &archived(&archive, &[5]), 9), (None, 2));

    let rebuilt = rebuild(&archive, NOW, |_| ()).unwrap();
    assert!(rebuilt.catalogue.files().take(2).eq(old.files()));
    assert_eq!(rebuilt.roster.feeders()[0].seats(), 7);
    assert_eq!(rebuilt.catalogue.losses[0].windows, old.sealed_until..NOW.window());
}
