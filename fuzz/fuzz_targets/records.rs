//! The archive's records, edited under valid checksums: a rebuild refuses them, or gives a catalogue that can be read.

#![no_main]

use std::sync::Arc;

use nordlicht_core::catalogue::{FileId, Holdings, Loss, Seal};
use nordlicht_core::disk::{MemoryDisk, Snapshot};
use nordlicht_core::{ClusterTime, Roster, Settings};
use nordlicht_fuzz::{Edits, checked, edited};
use nordlicht_store::Archive;
use nordlicht_wire::Window;

const FOUNDED: ClusterTime = ClusterTime(1_800_000_000_000_000);

libfuzzer_sys::fuzz_target!(|input: (bool, [Edits; 3])| {
    let (is_former, [manifest_edits, roster_edits, list_edits]) = input;
    let (life, start) = (format!("--{:020}", FOUNDED.0), FOUNDED.window());
    let file = |period: u64, number| {
        let id =
            FileId::new(start.plus(3000 * period)..start.plus(3000 * period + 3000), FOUNDED.ms(), number);
        (id, Seal { readings: 9, bytes: 100, ..Seal::default() }, vec![number, 3])
    };
    let list = postcard::to_stdvec(&vec![file(0, 0), file(0, 1), file(1, 2)]).unwrap();
    let list_name = format!("list{life}-{:010}-{:010}-{:010}", start.0 / 108_000, 3, crc32c::crc32c(&list));
    let (windows, tenures) = (start..start.plus(5), Vec::new());
    let manifest = serde_json::json!({
        "at": FOUNDED,
        "kept_from": 0,
        "complete_until": start.plus(6000),
        "losses": [Loss { at: FOUNDED, feeders: vec![1], windows, sealed: true, tenures, ..Loss::default() }],
        "settings": Settings::new(2, Default::default()),
        "roster": 1,
        "lists": (!is_former).then_some([&list_name]),
    });
    let names = match is_former {
        true => [format!("manifest-{:020}", 1), format!("roster-{:012}-{:020}", 10, 1)],
        false => {
            [format!("manifest{life}-{:020}-{:020}-0", 1, 1), format!("roster{life}-{:020}-{:012}-0", 1, 10)]
        }
    };
    let bodies = [
        edited(manifest.to_string().as_bytes(), &manifest_edits),
        edited(&postcard::to_stdvec(&Roster::numbered(&[1, 2, 3, 4], 2)).unwrap(), &roster_edits),
        edited(&list, &list_edits),
    ];
    let record = |body: Vec<u8>| checked(&[b"\xD7NA", &[3 - u8::from(is_former)][..], &body].concat());
    let disk = MemoryDisk::new();
    disk.restore(&Snapshot(names.into_iter().chain([list_name]).zip(bodies.map(record)).collect()));

    let rebuilt = nordlicht_archive::rebuild(&Archive(Arc::new(disk)), FOUNDED, Default::default(), |_| {});
    assert!(
        rebuilt.is_ok() || !manifest_edits.is_empty() || !roster_edits.is_empty() || !list_edits.is_empty()
    );
    let Ok(rebuilt) = rebuilt else { return };
    Holdings::new(&rebuilt.catalogue, &(Window(0)..Window::NEVER));
    for roll in rebuilt.roster.feeders() {
        _ = (roll.enrolled(start), roll.device_windows(start..start.plus(300)), roll.seats());
    }
});
