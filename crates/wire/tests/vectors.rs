//! The vectors in `docs/protocol.md` are what the code produces, and what it reads back.

use std::fmt::Write;

use nordlicht_wire::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const SEAT: Seat = Seat { feeder: 17, index: 1234 };

fn bytes_from<const N: usize>(first: u8) -> [u8; N] {
    std::array::from_fn(|index| first + index as u8)
}

/// Each vector's description and bytes.
fn vectors() -> Vec<(String, Vec<u8>)> {
    let (telemetry, control) = (Key(bytes_from(0)), Key(bytes_from(0x10)));
    let signing = SigningKey::from_bytes(&bytes_from(0x20));
    let addresses = |a: &str, b: &str| [a.parse().unwrap(), b.parse().unwrap()];
    let gateways = addresses("192.0.2.1:7001", "[2001:db8::2]:7002");
    let phase = phase_ms(SEAT);
    let time_ms = 1_800_000_000_000 + u64::from(phase);
    let head = ReadingHead { seat: SEAT, time_ms, interval: Interval::Ms200, boot: 3, report: 1 };
    let values = Values::new(-2500, 49_987, State::new(Class::Battery, true, 9));
    let reading = Reading { head, values };
    let vote = Vote {
        seat: SEAT,
        boot: 3,
        counter: 2,
        is_news: false,
        rests: false,
        window: head.window(),
        frequency_mhz: 49_987,
    };
    let earlier = |windows: u64| values.print(time_ms - windows * WINDOW_MS, head.interval);
    let ack = Ack {
        seat: SEAT,
        verdict: Verdict::Saved,
        first: head.window().minus(1),
        slots: 0b10,
        dense: true,
        fingerprint: reading.print(),
        credit: Credit::whole(4),
        allows_batches: false,
        summaries: [
            Summary {
                place: 1,
                windows: 0b101 << 22,
                last_slot: 0,
                fingerprint: earlier(1).wrapping_add(earlier(3)),
            },
            Summary { place: 2, windows: 1, last_slot: 0, fingerprint: reading.print() },
        ],
    };
    let next = Reading {
        head: ReadingHead { time_ms: time_ms + WINDOW_MS, ..head },
        values: Values { power_w: 700, ..values },
    };
    let batch = Batch::seal(4, [reading, next], &telemetry, &mut [0; MAX_DATAGRAM]).unwrap().0.to_vec();
    let (live_batch, _) = LiveBatch::seal([reading, next], &telemetry).unwrap();
    let carried = Reading { values: values.carried(), ..next };
    let join = Join { seat: SEAT, servers: Servers::Gateways, boot: 3, counter: 1 };
    let headroom = Headroom { baseline_w: -400, up_w: 3000, down_w: 4500 }.into();
    let report = HeadroomReport {
        seat: SEAT,
        number: (3, 3),
        edition: 1,
        connection: Default::default(),
        meter: Default::default(),
        headroom,
    };
    let route = Route { seat: SEAT, version: 12, servers: Servers::Gateways, addresses: gateways };
    let hello = Hello {
        device: 70_000,
        boot: 3,
        counter: 2,
        bundled: false,
        round_trip_ms: 10,
        key_list: 2,
        claim: Claim {
            class: Class::Battery,
            baseline_w: -400,
            up_w: 3000,
            down_w: 4500,
            up_wh: 6000,
            down_wh: 4000,
            delay_ms: 20,
            wait: Wait::None,
            meter: nordlicht_wire::Meter::Quick,
        },
        ..Hello::default()
    };
    let waiting = Hello { counter: Hello::counter_after(5000), round_trip_ms: 0, ..hello };
    let held = Hello {
        counter: 3,
        missed: [true, false],
        lacks_acks: true,
        is_joining: true,
        claim: Claim { delay_ms: 900, wait: Wait::One, ..hello.claim },
        held_by: 1_800_000_000_000_000,
        ..hello
    };
    let ticket = Ticket { roll: 77, number: 500, life_s: 60 };
    assert_eq!([waiting, hello].map(|it| it.waited_ms()), [Some(5000), None]);
    let relays = addresses("192.0.2.3:7003", "192.0.2.4:7004");
    let welcome = Welcome {
        device: 70_000,
        boot: 3,
        counter: 2,
        relay_boot: 99,
        relay_clock: Mono(5_000_000),
        cluster_time: ClusterTime(1_800_000_000_000_000),
        version: 12,
        place: Some(Place {
            seat: SEAT,
            feeder: SEAT.feeder,
            region: 5,
            rank: 9,
            gateways,
            relays,
            ticket: Some(ticket),
        }),
    };
    let command_head = CommandHead {
        region: 5,
        first_feeder: 0,
        last_feeder: 2399,
        fence: Fence { epoch: Epoch(7), seq: 100 },
        frequency_mhz: 50_110,
        response: -500,
        offset: 100,
        boost: -50,
        classes: 1,
        quota: 16,
        estimate_mhz: 50_112,
        hold_ms: 2000,
        accept_us: 200_000,
        switch: Switch::Armed,
        switched: 1_799_000_000_000_000,
    };
    let anchor = Anchor { clock: 99, issued: Mono(5_100_000), slack_us: 700 };
    let limit = Limit { feeder: 17, low: -200, high: 1000 };
    let command = Command::sign(
        &command_head,
        &[anchor],
        &[limit],
        &[Counted { roll: 77, up_to: 500 }],
        &signing,
        &mut [0; MAX_DATAGRAM],
    )
    .to_vec();

    assert_eq!(Reading::open(&reading.seal(&telemetry), &telemetry), Ok(reading));
    assert_eq!(Vote::open(&vote.seal(&control), &control), Ok(vote));
    assert_eq!(Ack::open(&ack.seal(&telemetry, 1), &telemetry), Ok(ack));
    assert_eq!(Join::open(&join.seal(&telemetry), &telemetry), Ok(join));
    assert_eq!(Route::open(&route.seal(&telemetry, 1), &telemetry), Ok(route));
    assert_eq!(Hello::open(&held.seal(&control), &control), Ok(held));
    let abstaining = Hello {
        claim: Claim { meter: nordlicht_wire::Meter::Slower, ..held.claim },
        is_steady: true,
        ..held
    };
    assert_eq!(Hello::open(&abstaining.seal(&control), &control), Ok(abstaining));
    let unnumbered = |it: Reading| Reading { head: ReadingHead { report: 0, ..it.head }, ..it };
    assert!(Batch::open(&batch, &telemetry).unwrap().readings().eq([reading, next].map(unnumbered)));
    assert!(LiveBatch::open(&live_batch, &telemetry).unwrap().readings().eq([reading, next]));
    let allowing = Ack { allows_batches: true, ..ack };
    assert_eq!(Ack::open(&allowing.seal(&telemetry, 1), &telemetry), Ok(allowing));
    assert_eq!(Reading::open(&carried.seal(&telemetry), &telemetry), Ok(carried));
    assert_eq!(Welcome::open(&welcome.seal(&control, 1), &control), Ok(welcome));
    let parsed = Command::parse(&command).unwrap();
    assert_eq!((parsed.head, parsed.order_for(17), parsed.order_for(18)), (command_head, -200, -450));
    assert_eq!(parsed.orders_for(17), [-200, 100]);
    assert!(parsed.counts(77, 500) && !parsed.counts(77, 501) && !parsed.counts(76, 500));

    let [root, next] = [0x40, 0x60].map(|first| SigningKey::from_bytes(&bytes_from(first)));
    let keys = [next.verifying_key(), signing.verifying_key()];
    let list = KeyList::sign(2, keys, &root);
    assert_eq!(KeyList::parse(&list.frame(70_000)).and_then(|it| it.verify(&root.verifying_key())), Ok(keys));

    vec![
        (format!("reading: phase {phase}, time {time_ms}, 49987 mHz, state 0x4c, -2500 W, edition 1; its print is {}", reading.print()), reading.seal(&telemetry).into()),
        ("vote for it: counter 2, no news".into(), vote.seal(&control).into()),
        ("ack for it: saved, dense, first 8999999999, slots 2, credit 1024, unique 1; its summaries have places 1 and 2,\n# and also cover readings with the same values 200 and 600 ms earlier".into(), ack.seal(&telemetry, 1).into()),
        ("join: counter 1".into(), join.seal(&telemetry).into()),
        ("headroom: counter 3, edition 1, scale 0, baseline -400 W, up 3000 W, down 4500 W".into(), report.seal(&telemetry).into()),
        ("route: version 12, 192.0.2.1:7001, [2001:db8::2]:7002".into(), route.seal(&telemetry, 1).into()),
        ("hello: direct, counter 2, round trip 10 ms, key list 2, a battery with that headroom,\n# 6000 Wh up, 4000 Wh down, delay 20 ms".into(), hello.seal(&control).into()),
        ("hello: the same, 5 s after the boot and before any welcome; counter 52".into(), waiting.seal(&control).into()),
        ("hello: the first with counter 3, relay 0 missed, unheard, joining,\n# a delay of 900 ms with a wait of up to 1 s, held by 1800000000000000".into(), held.seal(&control).into()),
        (
            "welcome: relay_boot 99, relay_clock 5000000, time 1800000000000000, rank 9,\n\
             # the route's version and gateways, relays 192.0.2.3:7003 and 192.0.2.4:7004, ticket (77, 500, 60 s)"
                .into(),
            welcome.seal(&control, 1).into(),
        ),
        ("the command public key".into(), signing.verifying_key().to_bytes().into()),
        (
            "command: feeders 0 to 2399, epoch 7, sequence 100, 50110 mHz, response -500, offset 100, boost -50,\n\
             # batteries, quota 16, estimate 50112 mHz, hold 2000, accept 200000, armed at 1799000000000000,\n\
             # anchor (99, 5100000, 700), limit (17, -200, 1000), counted (77, 500);\n\
             # this device's order is -200, or 100 if it overrules"
                .into(),
            command,
        ),
        ("the root public key".into(), root.verifying_key().to_bytes().into()),
        ("key list: number 2, the key of seed 60 to 7f, then the command key".into(), list.0.into()),
        ("batch: counter 4, the reading and one 200 ms later with 700 W".into(), batch),
        ("live batch: the same two".into(), live_batch.into()),
        (format!("carried reading: the values of the reading, 200 ms later; its print is {}", carried.print()), carried.seal(&telemetry).into()),
    ]
}

/// Whether any decoder takes these bytes as genuine.
fn is_accepted(bytes: &[u8]) -> bool {
    let (telemetry, control) = (Key(bytes_from(0)), Key(bytes_from(0x10)));
    let public = SigningKey::from_bytes(&bytes_from(0x20)).verifying_key();
    let root = SigningKey::from_bytes(&bytes_from(0x40)).verifying_key();
    assert!(frames(bytes).flatten().map(|(_, frame)| frame.len()).sum::<usize>() <= bytes.len());
    assert!(size_of_val(Reading::run(bytes)) <= bytes.len());
    Reading::open(bytes, &telemetry).is_ok()
        || Ack::open(bytes, &telemetry).is_ok()
        || LiveBatch::open(bytes, &telemetry).is_ok()
        || Batch::open(bytes, &telemetry).is_ok()
        || Join::open(bytes, &telemetry).is_ok()
        || HeadroomReport::open(bytes, &telemetry).is_ok()
        || Route::open(bytes, &telemetry).is_ok()
        || Hello::open(bytes, &control).is_ok()
        || Welcome::open(bytes, &control).is_ok()
        || Vote::open(bytes, &control).is_ok()
        || bytes.try_into().is_ok_and(|list| KeyList(list).verify(&root).is_ok())
        || Command::parse(bytes).is_ok_and(|command| command.verify(&public).is_ok())
}

#[test]
fn the_documented_vectors_are_current() {
    let mut text = String::from("```\n");
    for (description, bytes) in vectors() {
        writeln!(text, "# {description}").unwrap();
        for line in bytes.chunks(48) {
            line.iter().for_each(|byte| write!(text, "{byte:02x}").unwrap());
            text.push('\n');
        }
    }
    text.push_str("```\n");
    assert!(include_str!("../../../docs/protocol.md").ends_with(&text), "it should end with:\n{text}");
}

#[test]
fn any_flipped_bit_or_missing_byte_is_rejected() {
    for (description, bytes) in vectors().into_iter().filter(|(text, _)| !text.contains("public key")) {
        assert!(is_accepted(&bytes), "{description}");
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(!is_accepted(&flipped) && !is_accepted(&bytes[..bit / 8]), "{description}, bit {bit}");
        }
    }
}

#[test]
fn every_interval_has_one_slot_that_votes_and_covers_its_window() {
    for interval in (0..4).map(Interval::from_bits) {
        for index in 0..500 {
            let (seat, slots) = (Seat { feeder: 3, index }, 8 / interval.eighths());
            let time_ms = |slot| u64::from(interval.offset_ms(phase_ms(seat), slot));
            let heads: Vec<_> = (0..slots)
                .map(|it| ReadingHead { seat, time_ms: time_ms(it), interval, boot: 0, report: 1 })
                .collect();
            assert!(heads.iter().map(ReadingHead::slot).eq(0..slots));
            assert_eq!(heads.iter().filter(|head| head.votes()).count(), 1);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn garbage_is_rejected(bytes in prop::collection::vec(any::<u8>(), 0..300)) {
        prop_assert!(!is_accepted(&bytes));
    }
}
