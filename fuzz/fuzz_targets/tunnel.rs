//! Any bytes on a tunnel's connection: the datagrams that are read give the same bytes when they are written.

#![no_main]

#[path = "../../crates/tunnel/src/framing.rs"]
mod framing;

use nordlicht_wire::{ServerList, unwrap_envelope};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut unread, mut written) = (bytes, Vec::new());
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
        while let Ok(datagram) = framing::read_datagram(&mut unread).await {
            assert!(unwrap_envelope(&datagram).is_none_or(|(_, frames)| datagram.ends_with(frames)));
            framing::write_datagram(&mut written, &datagram).await.unwrap();
        }
    });
    assert!(bytes.starts_with(&written));
    assert!(ServerList::parse_answer(bytes, 0).is_none_or(|it| it.count() <= ServerList::PAGE));
});
