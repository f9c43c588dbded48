//! A coordinator's file of any format, with edited records under valid checksums: it is read, and written again.

#![no_main]

use std::sync::LazyLock;

use nordlicht_raft::LogContents;
use nordlicht_state::State;
use nordlicht_fuzz::{Edits, edited};

const HEAD: usize = 12;
const RELEASES: [&[u8]; 3] = [
    include_bytes!("../../crates/nordlicht/tests/releases/0.1.0/coordinator-0/raft.log"),
    include_bytes!("../../crates/nordlicht/tests/releases/0.2.1/coordinator-0/raft.log"),
    include_bytes!("../../crates/nordlicht/tests/releases/0.3.0/coordinator-0/raft.log"),
];

/// The records of each release's file, and of the same in today's format.
static FILES: LazyLock<Vec<Vec<Vec<u8>>>> = LazyLock::new(|| {
    let rewritten = RELEASES.map(|bytes| LogContents::decode(bytes).unwrap().0.encode());
    RELEASES.into_iter().chain(rewritten.iter().map(Vec::as_slice)).map(bodies).collect()
});

fn bodies(mut bytes: &[u8]) -> Vec<Vec<u8>> {
    let next = || {
        let (head, rest) = bytes.split_first_chunk::<HEAD>()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(head.as_chunks().0[0]) as usize)?;
        bytes = rest;
        Some(body.to_vec())
    };
    std::iter::from_fn(next).collect()
}

fn framed(body: &[u8]) -> Vec<u8> {
    let length = (body.len() as u32).to_le_bytes();
    [&length[..], &crc32c::crc32c(&length).to_le_bytes(), &crc32c::crc32c(body).to_le_bytes(), body].concat()
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u8, Edits)>, Edits)| {
    let (file, records, damage) = input;
    let mut bodies = FILES[usize::from(file) % FILES.len()].clone();
    for (record, edits) in records {
        let record = usize::from(record) % bodies.len();
        bodies[record] = edited(&bodies[record], &edits);
    }
    let bytes = edited(&Vec::from_iter(bodies.iter().flat_map(|body| framed(body))), &damage);
    let Ok((contents, _)) = LogContents::decode(&bytes) else { return };
    _ = (contents.known_committed(), contents.reach());
    if let Some((_, state)) = &contents.snapshot {
        _ = postcard::from_bytes::<State>(state).inspect(State::index_roster);
    }
    let written = contents.encode();
    let (again, _) = LogContents::decode(&written).unwrap();
    assert!(again.damaged || again.encode() == written);
});
