//! Any bytes from a controlling station: the answers are whole frames.

#![no_main]
// The crate exports only its subcommand, so its state machine is compiled in.
#![allow(dead_code)]

#[path = "../../crates/iec104/src/asdu.rs"]
mod asdu;
#[path = "../../crates/iec104/src/link.rs"]
mod link;
#[path = "../../crates/iec104/src/picture.rs"]
mod picture;
#[path = "../../crates/iec104/src/points.rs"]
mod points;
#[path = "../../crates/iec104/src/station/mod.rs"]
mod station;

libfuzzer_sys::fuzz_target!(|input: (Vec<&[u8]>, &[u8])| {
    let steady = std::time::Instant::now();
    let now = station::Now { steady, arrived: steady, wall_ms: 1_800_000_000_000 };
    let mut station = station::Station::new(1, points::Points::default_for([0, 1]), false);
    station.open(now, 0);
    let framed = (0u16..).zip(input.0).map(|(number, asdu)| {
        let [low, high] = (number << 1).to_le_bytes();
        [&[0x68, (asdu.len() as u8).wrapping_add(4), low, high, 0, 0], asdu].concat()
    });
    for bytes in [vec![0x68, 4, 7, 0, 0, 0]].into_iter().chain(framed).chain([input.1.to_vec()]) {
        let Ok(output) = station.receive(now, 0, &bytes).and_then(|()| station.poll(now, 0)) else { return };
        let mut rest = &output[..];
        while !rest.is_empty() {
            assert_eq!(rest[0], 0x68);
            rest = &rest[2 + usize::from(rest[1])..];
        }
    }
});
