//! Any bytes as a gateway's file of power: it is repeated, and a window that is saved after them is never missing.

#![no_main]

use std::sync::Arc;

use nordlicht_core::disk::{MemoryDisk, Snapshot};
use nordlicht_core::message::power::{FeederPower, PowerMessage};
use nordlicht_core::{Message, Role};
use nordlicht_gateway::{PowerFiles, PowerJob};
use nordlicht_store::Span;
use nordlicht_wire::Window;

/// Of region 1, with the right length and checksum.
fn record(body: &[u8]) -> Vec<u8> {
    let (length, checksum) = (body.len() as u32, crc32c::crc32c_append(1, body));
    [&b"\xD7NW\x01\x01\x00"[..], &length.to_le_bytes(), &checksum.to_le_bytes(), body].concat()
}

libfuzzer_sys::fuzz_target!(|pieces: Vec<(bool, &[u8])>| {
    let piece = |(is_sealed, bytes): (bool, &[u8])| if is_sealed { record(bytes) } else { bytes.to_vec() };
    let (disk, file) = (MemoryDisk::new(), pieces.into_iter().flat_map(piece).collect());
    disk.restore(&Snapshot([("power-0000000000.span".into(), file)].into()));

    let mut files = PowerFiles::new(Arc::new(disk), None, None);
    let new = FeederPower { feeder: 7, window: Window(9), known_eighths: 8, ..FeederPower::default() };
    files.perform(PowerJob::Save(new.window, 1, postcard::to_stdvec(&new).unwrap().into()));
    let (to, windows) = (Role::Aggregator.node(0), Span(0).windows());
    let answer = files.perform(PowerJob::Repeat { to, region: 1, windows, feeders: Vec::new() });
    let Some((_, Message::Power(PowerMessage::Repeated { feeders, windows, .. }))) = answer else {
        panic!("no answer")
    };
    assert_eq!(feeders.last(), Some(&new));
    assert!(feeders.iter().all(|it| windows.contains(&it.window)));
});
