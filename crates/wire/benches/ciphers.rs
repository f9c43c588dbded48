//! What a gateway pays to open one reading and seal one ack, under one of 300,000 keys, by cipher.

use std::hint::black_box;
use std::time::Instant;

use aes_gcm::{AeadInOut, KeyInit};
use ring::aead::{self, Aad, LessSafeKey, Nonce, UnboundKey};

const KEYS: usize = 300_000;
const FRAMES: usize = 3_000_000;

/// `seal` gets a key's state, a counter and the text. Opening costs about the same as sealing.
fn measure<K>(name: &str, make: impl Fn([u8; 32]) -> K, seal: impl Fn(&K, u8, &mut [u8])) {
    let keys: Vec<K> = (0..KEYS).map(|index| make(*blake3::hash(&index.to_le_bytes()).as_bytes())).collect();
    let time = |len: usize, stride: usize| {
        let start = Instant::now();
        for frame in 0..FRAMES {
            seal(&keys[frame * stride % KEYS], frame as u8, black_box(&mut [0; 6][..len]));
        }
        start.elapsed().as_nanos() as usize / FRAMES
    };
    // Readings come in scattered order, and acks are sealed in the order of seats.
    println!(
        "{name:32} {:4} B a key, reading {:4} ns, ack {:4} ns",
        size_of::<K>(),
        time(6, 7919),
        time(0, 1)
    );
}

fn half(key: [u8; 32]) -> [u8; 16] {
    *key.first_chunk().unwrap()
}

fn ring_seal(key: &LessSafeKey, counter: u8, text: &mut [u8]) {
    let nonce = Nonce::assume_unique_for_key([counter; 12]);
    let _ = black_box(key.seal_in_place_separate_tag(nonce, Aad::empty(), text));
}

fn main() {
    type Ccm = ccm::Ccm<aes_gcm::aes::Aes128Enc, ccm::consts::U16, ccm::consts::U13>;
    let ring_key = |algorithm, key: &[u8]| LessSafeKey::new(UnboundKey::new(algorithm, key).unwrap());
    let ccm_seal = |key: &Ccm, counter, text: &mut [u8]| {
        let _ = black_box(key.encrypt_inout_detached(&[counter; 13].into(), &[], text.into()));
    };
    measure("AEGIS-128L", half, |key, counter, text| {
        black_box(aegis::aegis128l::Aegis128L::<16>::new(key, &[counter; 16]).encrypt_in_place(text, &[]));
    });
    measure("AES-CCM, expanded each time", half, |key, it, text| ccm_seal(&Ccm::new(key.into()), it, text));
    measure("AES-CCM, kept expanded", |key| Ccm::new(&half(key).into()), ccm_seal);
    measure("AES-GCM, expanded each time", half, |key, it, text| {
        ring_seal(&ring_key(&aead::AES_128_GCM, key), it, text)
    });
    measure("AES-GCM, kept expanded", |key| ring_key(&aead::AES_128_GCM, &half(key)), ring_seal);
    measure(
        "ChaCha20-Poly1305",
        |key| key,
        |key, it, text| ring_seal(&ring_key(&aead::CHACHA20_POLY1305, key), it, text),
    );
}
