//! An aggregator's files, edited under valid checksums: they are taken in and added up, and what it saves can be read.

#![no_main]

use std::sync::{Arc, LazyLock};

use nordlicht_aggregator::chunk::ChunkKey;
use nordlicht_aggregator::history::{
    Assignment, HistoryStore, HistoryWriter, Memory, Retention, file_name, parse_file_name,
};
use nordlicht_aggregator::{Copies, Layout};
use nordlicht_core::disk::{MemoryDisk, Snapshot};
use nordlicht_core::{ClusterMap, Mono, Outbox, Owners, Roster, Settings};
use nordlicht_fuzz::{Edits, checked, edited};
use nordlicht_wire::Window;

const HEADER: usize = 48;
const FIRST: (&str, &[u8]) = (
    "200ms-0179910877.windows",
    include_bytes!("../../crates/nordlicht/tests/releases/0.1.0/aggregator-0/200ms-0179910877.windows"),
);
const SECOND: (&str, &[u8]) = (
    "region0-200ms-0179918047.windows",
    include_bytes!(
        "../../crates/nordlicht/tests/releases/0.3.0/aggregator-0/region0-200ms-0179918047.windows"
    ),
);
const JOURNAL: &[u8] =
    include_bytes!("../../crates/nordlicht/tests/releases/0.3.0/aggregator-0/journal.windows");
/// Of region 0: two times that are off, nothing deleted, and one file that they hold for.
const ABSENCES: &[u8] = &[1, 0, 2, 0, 9, 20, 30, 0, 0, 0, 1, 1, 0, 50, 7, 50];

static TODAYS: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let (disk, (_, key)) = (MemoryDisk::new(), parse_file_name(SECOND.0).unwrap());
    disk.restore(&Snapshot([(SECOND.0.to_owned(), SECOND.1.to_vec())].into()));
    let files = run(&disk, key).region(0);
    files.store(&files.load(key).unwrap().unwrap()).unwrap();
    disk.snapshot().0.remove(&file_name(0, key)).unwrap()
});

/// Until the writer has nothing left to do, an hour after `key`.
fn run(disk: &MemoryDisk, key: ChunkKey) -> Arc<HistoryStore> {
    let (roster, settings) = (Roster::numbered(&[1; 12], 4), Settings::new(4, Default::default()));
    let (nodes, placements) = Default::default();
    let owners = vec![Owners { serving: vec![0], ..Owners::default() }; 4];
    let map = Arc::new(ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings });
    let copies = Arc::new(Copies::new(map.clone(), Default::default(), std::iter::empty()));
    let store = Arc::new(HistoryStore::new(Arc::new(disk.clone())));
    let mut writer = HistoryWriter::new(store.clone(), Retention::default(), 1);
    let regions = [(0, Memory { from: Window::NEVER, is_refilled: true })].into();
    let (window, layout) = (key.windows().end.plus(25_000), Arc::new(Layout::new(&roster)));
    writer.follow(Assignment { me: 0, window, map, layout, copies, regions });
    while writer.tick(Mono(0), &mut Outbox::default()) {}
    writer.finish(Mono(0));
    store
}

libfuzzer_sys::fuzz_target!(|input: (u8, [Edits; 2], Option<Edits>, Option<Edits>)| {
    let (version, [header_edits, body_edits], journal, absences) = input;
    let (name, original) = [FIRST, SECOND, (SECOND.0, &TODAYS[..])][usize::from(version % 3)];
    let (mut header, body) =
        (edited(&original[..HEADER - 8], &header_edits), edited(&original[HEADER..], &body_edits));
    header.extend(crc32c::crc32c(&body).to_le_bytes());
    let mut files = Snapshot([(name.to_owned(), [checked(&header), body].concat())].into());
    for (name, original, edits) in [
        ("journal.windows", &JOURNAL[..JOURNAL.len() - 4], journal),
        ("absences.windows", ABSENCES, absences),
    ] {
        files.0.extend(edits.map(|edits| (name.to_owned(), checked(&edited(original, &edits)))));
    }
    let disk = MemoryDisk::new();
    disk.restore(&files);

    let store = run(&disk, parse_file_name(SECOND.0).unwrap().1);
    for (name, bytes) in disk.snapshot().0 {
        if let Some((region, key)) = parse_file_name(&name).filter(|_| files.0.get(&name) != Some(&bytes)) {
            store.region(region).load(key).unwrap();
        }
    }
});
