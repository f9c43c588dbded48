//! Prints what a frame costs at each width that this processor has, with all data in the cache.

use std::hint::black_box;
use std::time::Instant;

use nordlicht_cipher::Cipher;
use nordlicht_wire::{Ack, Key, Reading};

const FRAMES: usize = 256;

fn median_ns(mut work: impl FnMut()) -> f64 {
    let mut times = [(); 1001].map(|()| {
        let start = Instant::now();
        (0..8).for_each(|_| work());
        start.elapsed()
    });
    times.sort();
    times[500].as_nanos() as f64 / (8 * FRAMES) as f64
}

fn report<const N: usize, const B: usize>(cipher: Cipher, name: &str) {
    let keys: [Key; FRAMES] = std::array::from_fn(|place| Key([place as u8; 16]));
    let (mut frames, mut bodies) = ([[1; N]; FRAMES], [None::<[u8; B]>; FRAMES]);
    let seal = median_ns(|| cipher.seal_all(black_box(&mut frames), &keys));
    let open = median_ns(|| cipher.open_all(&frames, &keys, black_box(&mut bodies)));
    println!("{cipher:?}: {name} is sealed in {seal:.1} ns, and opened in {open:.1}");
}

fn main() {
    for cipher in Cipher::available() {
        report::<{ Reading::LEN }, { Reading::BODY }>(cipher, "a reading");
        report::<{ Ack::LEN }, { Ack::BODY }>(cipher, "an ack");
    }
}
