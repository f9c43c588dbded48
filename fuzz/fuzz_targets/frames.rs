//! Any datagram, as a stranger would send it and as the holder of a key would.

#![no_main]

use aegis::aegis128l::Aegis128L;
use nordlicht_wire::*;

const KEY: Key = Key([7; 16]);

libfuzzer_sys::fuzz_target!(|datagram: &[u8]| {
    if let Some((server, _)) = unwrap_envelope(datagram) {
        assert_eq!(unwrap_envelope(&wrap_envelope(server)), Some((server, &[][..])));
    }
    for head in Reading::run(datagram).iter().map(Reading::head_of) {
        assert!(head.slot() < 8 && u64::from(head.offset_ms()) < WINDOW_MS);
        assert_eq!(Some(head.seat.feeder), Kind::Reading.seat(datagram).map(|seat| seat.feeder));
    }
    for (kind, frame) in frames(datagram).flatten().filter(|(kind, _)| *kind != Kind::Command) {
        let _ = (kind.seat(frame), kind.device(frame), Vote::peek(frame));
        if let Ok(told) = nordlicht_wire::FeederRegion::parse(frame) {
            assert_eq!(nordlicht_wire::FeederRegion::parse(&told.frame()), Ok(told));
            continue;
        }
        if kind == Kind::Notice {
            assert!(Notice::parse(frame).into_iter().all(|notice| notice.frame() == frame));
            continue;
        }
        if let Ok(list) = KeyList::parse(frame) {
            assert!(list.verify(&SigningKey::from_bytes(&[7; 32]).verifying_key()).is_err());
        }
        let mut sealed = seal(frame);
        assert!(openers(&sealed) <= 1, "a frame is of one kind");
        if let Ok(hello) = Hello::open(&sealed, &KEY)
            && let Some(waited_ms) = hello.waited_ms()
        {
            assert_eq!(Hello::counter_after(waited_ms) / 2, (hello.counter / 2).max(1));
        }
        if let Ok(batch) = Batch::open(&sealed, &KEY) {
            assert_eq!(batch.readings().len(), usize::from(frame[14]));
            assert!(batch.readings().all(|reading| reading.head.seat == batch.seat));
        }
        if let Ok(batch) = nordlicht_wire::LiveBatch::open(&sealed, &KEY) {
            let (again, count) = nordlicht_wire::LiveBatch::seal(batch.readings(), &KEY).unwrap();
            assert_eq!((&again[..HEADER], count), (&sealed[..HEADER], batch.readings().len()));
        }
        if let Ok(ack) = Ack::open(&sealed, &KEY) {
            let windows = (ack.first.0..=ack.end().0).map(Window);
            let covered = windows.flat_map(|window| (0..8).filter(move |&slot| ack.covers(window, slot)));
            assert_eq!(covered.count(), ack.slots.count_ones() as usize);
            for summary in ack.summaries {
                let covered = summary.stretch(ack.first).each_window().filter(|it| summary.covers(*it, 0));
                assert_eq!(covered.count(), summary.windows.count_ones() as usize);
            }
        }
        if let Ok(reading) = Reading::open(&sealed, &KEY) {
            assert_eq!(Reading::head_of(&Reading::run(&sealed)[0]), reading.head);
            assert_eq!(Reading::open(&reading.seal(&KEY), &KEY).map(|again| again.head), Ok(reading.head));
        }
        // The fuzzer has no use for the tag's bytes, so they choose a bit to flip.
        let (at, bit) = (usize::from(frame[frame.len() - 1]) % frame.len(), frame[frame.len() - 2] % 8);
        sealed[at] ^= 1 << bit;
        assert_eq!(openers(&sealed), 0, "an altered frame was accepted");
    }
});

/// Takes the body as plaintext, so that the fuzzer gets past the tag.
fn seal(frame: &[u8]) -> Vec<u8> {
    let mut sealed = frame.to_vec();
    let (header, rest) = sealed.split_first_chunk_mut::<HEADER>().unwrap();
    let (body, tag) = rest.split_last_chunk_mut::<TAG>().unwrap();
    *tag = Aegis128L::<TAG>::new(&KEY.0, header).encrypt_in_place(body, &[]);
    sealed
}

fn openers(frame: &[u8]) -> usize {
    let opened = [
        Reading::open(frame, &KEY).is_ok(),
        HeadroomReport::open(frame, &KEY).is_ok(),
        Ack::open(frame, &KEY).is_ok(),
        Batch::open(frame, &KEY).is_ok(),
        nordlicht_wire::LiveBatch::open(frame, &KEY).is_ok(),
        Join::open(frame, &KEY).is_ok(),
        Route::open(frame, &KEY).is_ok(),
        Hello::open(frame, &KEY).is_ok(),
        Welcome::open(frame, &KEY).is_ok(),
        Vote::open(frame, &KEY).is_ok(),
    ];
    opened.into_iter().filter(|&opened| opened).count()
}
