use crate::bench::*;

#[test]
fn no_slot_is_used_twice_across_rates_and_a_blind_boot() {
    let mut bench = Bench::attached();
    for interval in [Interval::Ms25, Interval::Ms100, Interval::Ms200] {
        bench.device.set_interval(interval);
        bench.run_ms(730);
    }
    let mut readings = bench.sampled();
    let mut bench = Bench::boot(2, bench.now, false);
    bench.answers = [false; 2];
    bench.run_ms(3000);
    assert!(bench.sampled().is_empty());
    bench.answers = [true; 2];
    bench.run_ms(2000);
    assert!(bench.sampled().len() >= 18, "the readings taken without the time are kept");
    readings.extend(bench.sampled());
    assert!(readings.iter().map(|it| (it.head.window(), it.head.slot())).is_sorted_by(|a, b| a < b));
}

#[test]
fn resends_the_same_bytes_to_the_gateway_that_a_route_names() {
    let mut bench = Bench::attached();
    bench.run_ms(2000);
    let oldest = bench.sampled()[0];
    assert!(
        bench
            .wires
            .sent
            .iter()
            .any(|(to, _, frame)| *to == address(11) && Join::open(frame, &TELEMETRY).is_ok())
    );
    for (version, owner) in [(2, 11), (1, 10)] {
        bench.receive(
            &Route {
                seat: SEAT,
                version,
                servers: Servers::Gateways,
                addresses: [address(owner), address(12)],
            }
            .seal(&TELEMETRY, version.into()),
        );
    }
    bench.give(Verdict::Saved, &bench.sampled()[1]);
    bench.run_ms(200);
    assert!(bench.wires.sent.contains(&(address(11), false, oldest.seal(&TELEMETRY).to_vec())));
    bench.give(Verdict::Saved, &oldest);
    bench.give(Verdict::Saved, &oldest);
    assert_eq!(bench.wires.events.iter().filter(|event| **event == Event::Acked(oldest)).count(), 1);
    assert!(bench.device.unacked().all(|reading| reading != oldest));
}

#[test]
fn a_route_from_a_gateway_that_still_acks_costs_no_retry() {
    let mut bench = Bench::attached();
    bench.run_ms(200);
    let held = bench.sampled();
    bench.give(Verdict::Saved, &held[0]);
    let route =
        Route { seat: SEAT, version: 2, servers: Servers::Gateways, addresses: [address(11), address(10)] };
    bench.receive(&route.seal(&TELEMETRY, 1));
    bench.wires.sent.clear();
    bench.run_ms(200);
    assert_eq!(bench.readings_sent(), [(address(11), bench.sampled()[held.len()])]);
}

#[test]
fn lost_readings_are_resent_once_a_newer_one_is_acked() {
    let mut bench = Bench::attached();
    bench.run_ms(600);
    let held = bench.sampled();
    bench.give(Verdict::Saved, &held[2]);
    bench.wires.sent.clear();
    bench.run_ms(200);
    let expected = [held[0], held[1], bench.sampled()[held.len()]];
    assert_eq!(bench.readings_sent(), expected.map(|reading| (address(10), reading)));
}

#[test]
fn late_acks_cause_no_retries_and_a_loss_among_them_causes_one() {
    const LATE_BY: usize = 15;
    let mut bench = Bench::attached();
    bench.run_ms(200 * LATE_BY as u64);
    let lost = 30;
    for next in 0..40 {
        if next == 1 {
            bench.wires.sent.clear();
        }
        if next != lost {
            bench.give(Verdict::Saved, &bench.sampled()[next]);
        }
        bench.run_ms(200);
    }
    let sampled = bench.sampled();
    let mut sent: Vec<Reading> = bench.readings_sent().into_iter().map(|(_, reading)| reading).collect();
    sent.sort_by_key(|reading| reading.head.time_ms);
    let mut expected = [&sampled[sampled.len() - 39..], &[sampled[lost]]].concat();
    expected.sort_by_key(|reading| reading.head.time_ms);
    assert_eq!(sent, expected);
}

#[test]
fn forgets_readings_after_ten_minutes() {
    let mut bench = Bench::attached();
    bench.run_ms(605_000);
    assert!((3000..=3001).contains(&bench.device.unacked().count()));
    assert!(bench.wires.events.contains(&Event::Forgotten(bench.sampled()[0])));
}

#[test]
fn changes_seat_only_after_the_old_seats_readings() {
    let mut bench = Bench::attached();
    bench.run_ms(400);
    let (first, second) = (bench.sampled()[0], bench.sampled()[1]);
    bench.seat = Seat { feeder: 5, index: 0 };
    bench.give(Verdict::Moved, &second);
    bench.run_ms(400);
    assert_eq!(bench.device.attachment().unwrap().0, SEAT);
    bench.give(Verdict::Saved, &first);
    bench.give(Verdict::Moved, &bench.sampled()[2]);
    bench.run_ms(400);
    let oldest = bench.device.unacked().next().unwrap();
    assert_eq!((oldest.head.seat, oldest.head.time_ms), (bench.seat, second.head.time_ms));
}

#[test]
fn sends_a_moved_reading_again_while_welcomes_name_no_other_seat() {
    let mut bench = Bench::attached();
    let first = bench.sampled()[0];
    bench.give(Verdict::Moved, &first);
    bench.run_ms(400);
    bench.wires.sent.clear();
    bench.run_ms(21_000);
    assert!(bench.readings_sent().iter().any(|(_, reading)| *reading == first));
}

#[test]
fn leaves_a_seat_that_gets_no_verdict_for_long_while_welcomes_name_another() {
    let mut bench = Bench::attached();
    let first = bench.sampled()[0];
    bench.seat = Seat { feeder: 5, index: 0 };
    bench.run_ms(9000);
    bench.give(Verdict::Saved, &bench.sampled()[1]);
    bench.run_ms(9000);
    assert_eq!(bench.device.attachment().unwrap().0, SEAT);
    bench.run_ms(2000);
    let oldest = bench.device.unacked().next().unwrap();
    assert_eq!((oldest.head.seat, oldest.head.time_ms), (bench.seat, first.head.time_ms));
}

#[test]
fn takes_its_new_seat_after_being_revoked_and_enrolled_again() {
    let mut bench = Bench::attached();
    bench.seat = Seat { feeder: 4, index: 10 };
    bench.give(Verdict::Refused(Refusal::NotEnrolled), &bench.sampled()[0]);
    bench.run_ms(3400);
    assert_eq!(bench.device.attachment().unwrap().0, bench.seat);
}

#[test]
fn a_retry_is_repeated_once_a_reading_sent_with_it_is_acked_and_no_sooner() {
    let mut bench = Bench::attached();
    bench.run_ms(400);
    let (lost, next) = (bench.sampled()[0], bench.sampled().len());
    let resent = [Some(1), None, None, Some(next), None].map(|acked| {
        acked.into_iter().for_each(|index| bench.give(Verdict::Saved, &bench.sampled()[index]));
        bench.wires.sent.clear();
        bench.run_ms(200);
        bench.readings_sent().iter().any(|(_, reading)| *reading == lost)
    });
    assert_eq!(resent, [true, false, false, true, false]);
}

#[test]
fn a_backlog_leaves_at_the_pace_of_the_credit_in_batches_of_at_least_sixteen() {
    for (credit, readings, frames) in [(64, 16, 1), (256, 64, 4), (640, 160, 10), (40 * 256, 2560, 96)] {
        let mut bench = Bench::attached();
        bench.run_ms(550_000);
        bench.wires.sent.clear();
        for _ in 0..64 {
            let newest = bench.device.unacked().next_back().unwrap();
            bench.receive(
                &Ack::of(&newest.head, newest.print(), Verdict::Saved, Credit(credit)).seal(&TELEMETRY, 0),
            );
            let before = bench.wires.sent.len();
            bench.run_ms(200);
            let sent =
                Vec::from_iter(bench.wires.sent[before..].iter().flat_map(|it| bench.readings_in(&it.2)));
            sent[..sent.len() - 1].iter().for_each(|old| bench.give(Verdict::Saved, old));
        }
        let sent = Vec::from_iter(
            bench.wires.sent.iter().map(|it| bench.readings_in(&it.2).len()).filter(|&n| n > 0),
        );
        assert_eq!((sent.iter().sum::<usize>() - 64, sent.len() - 64), (readings, frames), "{credit}");
    }
}

#[test]
fn an_ack_for_the_reading_of_a_twin_settles_nothing() {
    let mut bench = Bench::attached();
    bench.run_ms(200);
    let own = bench.sampled()[0];
    for verdict in [Verdict::Saved, Verdict::Refused(Refusal::Invalid)] {
        bench.give(verdict, &Reading { values: Values { power_w: 101, ..own.values }, ..own });
        assert_eq!(bench.device.unacked().next(), Some(own));
    }
    let held = Vec::from_iter(bench.device.unacked());
    let fingerprint = held.iter().fold(0u32, |sum, it| sum.wrapping_add(it.print()));
    let ack = Ack::of(&own.head, fingerprint, Verdict::Saved, Credit::whole(1));
    bench.receive(&Ack { dense: true, slots: (1 << held.len()) - 1, ..ack }.seal(&TELEMETRY, 0));
    assert!(held.len() > 1 && bench.device.unacked().count() == 0);
}
