//! What a host of many devices may do to save time must change nothing.

use proptest::collection::vec;

use crate::bench::*;

/// Plays a window for each step. Most bring acks and a command, and some a change, which a step's bits choose.
fn play(steps: &[(u8, u8)], plain_wakes: Option<usize>) -> Bench {
    let mut bench = Bench::served(SEAT, 40);
    bench.plain_wakes = plain_wakes;
    let (mut acks_from, mut commands_from, mut allows_batches) = (0, 0, false);
    let (mut credit, mut lost_ms) = (Credit::whole(1), None);
    for (window, &(change, bits)) in (0..).zip(steps) {
        match change {
            0 => acks_from = window + u32::from(bits % 10),
            1 => acks_from = window + u32::from(bits % 60),
            2 => commands_from = window + u32::from(bits % 12),
            3 | 4 => bench.device.set_interval(Interval::from_bits(bits)),
            5 | 6 => bench.wires.meter_mhz = i16::from(bits % 3) * -100,
            7 | 8 => (bench.head.response, bench.head.frequency_mhz) = (i16::from(bits % 2) * 500, 49_850),
            9 => bench.head.quota = if bits % 4 == 0 { 50 } else { Vote::NOMINAL_QUOTA },
            10 => bench.step_us += i64::from(bits.cast_signed()) * 4000,
            11 => bench.device.set_claim(
                bench.now,
                Claim { baseline_w: bits.into(), up_w: 3000 + u32::from(bits), ..BATTERY },
            ),
            12 => bench.wires.next_values = Some(Values::new(7, 50_000, State(bits)).carried()),
            13 => bench.wires.next_values = Some(Values::new(7, 50_000, State(bits))),
            14 => allows_batches = bits % 4 == 0,
            15 => bench.head.hold_ms = if bits % 4 == 0 { 150 } else { u16::MAX },
            17 => (credit, lost_ms) = (Credit(0), bench.device.unacked().next().map(|it| it.head.time_ms)),
            18 | 19 => (credit, lost_ms) = (Credit::whole(1), None),
            _ => {}
        }
        if window >= commands_from {
            bench.obeys_next();
        }
        let unacked = Vec::from_iter(
            bench.device.unacked().filter(|it| window >= acks_from && Some(it.head.time_ms) != lost_ms),
        );
        // The newest may be on their way, and the oldest lost.
        for reading in unacked.iter().rev().skip(usize::from(bits % 3)).rev().skip(usize::from(change == 16))
        {
            let ack = Ack::of(&reading.head, reading.print(), Verdict::Saved, credit);
            bench.receive(&Ack { allows_batches, ..ack }.seal(&TELEMETRY, 0));
        }
        bench.run_ms(200);
    }
    bench
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(48))]
    #[test]
    fn a_plain_wake_does_what_the_general_one_would(steps in vec((0..100u8, 0..=u8::MAX), 250)) {
        let [general, plain] = [None, Some(0)].map(|plain_wakes| play(&steps, plain_wakes).wires);
        assert!(general.sent == plain.sent && general.events == plain.events);
    }
}

#[test]
fn a_served_device_wakes_plainly_at_any_interval() {
    for bits in 0..4 {
        let steps = Vec::from_iter([(3, bits)].into_iter().chain([(99, 1); 100]));
        assert!(play(&steps, Some(0)).plain_wakes > Some(94 << bits), "{bits}");
    }
}

#[test]
fn a_device_that_awaits_credit_for_a_lost_reading_wakes_plainly() {
    let bench = play(&Vec::from_iter([(99, 1), (17, 1)].into_iter().chain([(99, 1); 100])), Some(0));
    assert!(bench.device.backlog().len() > 100 && bench.plain_wakes > Some(88), "{:?}", bench.plain_wakes);
}

#[test]
fn a_fast_device_without_acks_has_chores_only_when_it_joins_or_greets() {
    let bench = play(&Vec::from_iter([(3, 2), (1, 24)].into_iter().chain([(99, 1); 23])), Some(0));
    assert!(bench.device.backlog().len() > 90 && bench.plain_wakes > Some(75), "{:?}", bench.plain_wakes);
}

#[test]
fn like_baselines_end_where_a_reading_no_longer_names_the_report() {
    let mut bench = Bench::served(SEAT, 40);
    let mut claim = |baseline_w| {
        bench.device.set_claim(bench.now, Claim { baseline_w, ..BATTERY });
        let like_w = bench.device.like_baselines_w();
        bench.hellos(1, [true; 2]);
        (like_w, bench.sampled().last().unwrap().head.report != 0)
    };
    assert_eq!([450, 550].map(&mut claim), [(450..=550, true), (450..=550, true)]);
    assert_eq!([551, 449].map(&mut claim), [(551..=i64::MAX, false), (i64::MIN..=449, false)]);
    assert_eq!(claim(500), (450..=550, true));
}

#[test]
fn a_device_without_acks_is_quiet_between_its_greetings() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    let windows = [(); 38]
        .map(|()| (bench.device.is_quiet_until(bench.device.next_wake()), bench.hellos(1, [false, true])[0]));
    assert!(windows.iter().all(|&(is_quiet, hellos)| !is_quiet || hellos == 0));
    assert!(windows.iter().any(|&(_, hellos)| hellos > 0));
    assert!(windows.iter().filter(|(is_quiet, _)| *is_quiet).count() >= 33, "{windows:?}");
}

/// Plays a window for each step, with a gateway that saves most new readings, some for a while, and few old ones.
fn play_overloaded(steps: &[(u8, u8)], plain_wakes: Option<usize>) -> Bench {
    let mut bench = Bench::served(SEAT, 40);
    bench.plain_wakes = plain_wakes;
    let (mut credit, mut acks_from) = (Credit::whole(1), 0);
    for (window, &(change, bits)) in (0..).zip(steps) {
        match change {
            0 => acks_from = window + u32::from(bits % 30),
            1 | 2 => credit = Credit([0, 100, 256, 512, 4096][usize::from(bits % 5)]),
            3 => bench.device.set_interval(Interval::from_bits(bits / 64 * (bits & 1))),
            _ => {}
        }
        bench.obeys_next();
        let unacked = Vec::from_iter(bench.device.unacked().rev().filter(|_| window >= acks_from));
        for (age, reading) in (0..).zip(unacked) {
            let is_new = window % 4 == 0 && (1..5).contains(&age) && (bits % 8 > 0 || age != 2);
            if is_new || change > 80 && age % 40 == bits % 40 && age < 200 {
                let verdict = if change == 99 { Verdict::Moved } else { Verdict::Saved };
                bench.receive(&Ack::of(&reading.head, reading.print(), verdict, credit).seal(&TELEMETRY, 0));
            }
            if age == 200 {
                break;
            }
        }
        bench.run_ms(200);
    }
    bench
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(48))]
    /// In this build the device also holds all that it keeps at hand against a walk of its backlog.
    #[test]
    fn a_long_backlog_is_resent_alike_in_plain_and_general_wakes(steps in vec((0..100u8, 0..=u8::MAX), 250)) {
        let [general, plain] = [None, Some(0)].map(|plain_wakes| play_overloaded(&steps, plain_wakes).wires);
        assert!(general.sent == plain.sent && general.events == plain.events);
    }
}

#[test]
fn a_device_that_saves_its_credit_up_wakes_plainly_between_acks() {
    let bench = play_overloaded(&Vec::from_iter([(0, 29)].into_iter().chain([(50, 1); 200])), Some(0));
    assert!(bench.device.backlog().len() > 200 && bench.plain_wakes > Some(100), "{:?}", bench.plain_wakes);
}
