//! The cipher for many keys against the `aegis` crate, at each width that this processor has.

#![no_main]

use nordlicht_cipher::Cipher;
use nordlicht_wire::{Ack, Key, Reading, open_body, seal_draft};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check::<{ Reading::LEN }, { Reading::BODY }>(bytes);
    check::<{ Ack::LEN }, { Ack::BODY }>(bytes);
});

/// The bytes are drafts, each with a key and two bytes that may spoil its sealed frame.
fn check<const N: usize, const B: usize>(bytes: &[u8]) {
    let pieces = || bytes.chunks_exact(N + 18);
    let drafts = Vec::from_iter(pieces().map(|piece| *piece.first_chunk::<N>().unwrap()));
    let keys = Vec::from_iter(pieces().map(|piece| Key(*piece[N..].first_chunk().unwrap())));
    let mut sealed = drafts.clone();
    sealed.iter_mut().zip(&keys).for_each(|(draft, key)| seal_draft(draft, key));
    let mut spoilt = sealed.clone();
    for (frame, piece) in spoilt.iter_mut().zip(pieces()) {
        frame[usize::from(piece[N + 16]) % N] ^= piece[N + 17];
    }
    let expected = Vec::from_iter(spoilt.iter().zip(&keys).map(|(frame, key)| {
        let mut body = [0; B];
        open_body(key, frame, &mut body).ok().map(|()| body)
    }));
    for cipher in Cipher::available() {
        let (mut frames, mut bodies) = (drafts.clone(), vec![None; drafts.len()]);
        cipher.seal_all(&mut frames, &keys);
        cipher.open_all(&spoilt, &keys, &mut bodies);
        assert_eq!((&frames, &bodies), (&sealed, &expected), "{cipher:?}");
    }
}
