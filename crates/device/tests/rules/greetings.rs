use crate::bench::*;

#[test]
fn goes_direct_when_its_concentrator_dies_and_returns_to_it() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    for (concentrator_works, windows) in [(true, 5), (false, 9), (true, 17)] {
        bench.answers[1] = concentrator_works;
        bench.hellos(windows, [concentrator_works; 2]);
        assert_eq!(bench.device.attachment().unwrap().1.bundled, concentrator_works);
    }
}

#[test]
fn it_stays_with_a_concentrator_that_tells_it_to_wait_and_reports_a_direct_answer_once_that_stops() {
    for rank in [0, u8::MAX] {
        let mut bench = Bench::served(SEAT, rank);
        (bench.answers, bench.tells_to_wait) = ([true, false], true);
        for _ in 0..600 {
            bench.hellos(1, [false; 2]);
            assert!(
                bench.wires.sent.iter().all(|(_, bundled, frame)| *bundled || Hello::peek(frame).is_err())
            );
        }
        bench.tells_to_wait = false;
        let has_reported = |_| {
            bench.hellos(1, [false; 2]);
            let mut notices = bench.wires.sent.iter().filter(|it| it.1).flat_map(|it| Notice::parse(&it.2));
            notices.any(|it| it.says == Says::AnsweredDirect)
        };
        assert!((0..150).any(has_reported), "{rank}");
    }
}

#[test]
fn a_notice_about_another_hello_does_not_keep_it_from_going_direct() {
    for (device, ahead) in [(2, 0), (1, 2)] {
        let mut bench = Bench::served(SEAT, 0);
        bench.answers = [false; 2];
        let goes_direct = |_| {
            bench.hellos(1, [false; 2]);
            let Some(hello) = bench.wires.sent.iter().find_map(|it| Hello::peek(&it.2).ok()) else {
                return false;
            };
            bench.receive(&Notice { says: Says::Wait, device, counter: hello.counter + ahead }.frame());
            !hello.bundled
        };
        assert!((0..10).any(goes_direct));
    }
}

#[test]
fn it_leaves_a_concentrator_that_brings_commands_and_says_that_it_is_barred() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.answers = [true, false];
    for _ in 0..36 {
        bench.hellos(1, [false, true]);
        let barred =
            bench.wires.sent.iter().filter(|it| it.1).find_map(|it| Notice::about(&it.2, Says::Barred));
        barred.into_iter().for_each(|it| bench.receive(&it.frame()));
    }
    assert!(!bench.device.attachment().unwrap().1.bundled);
}

#[test]
fn reminders_take_the_way_of_their_hellos() {
    let mut bench = Bench::served(SEAT, 0);
    bench.version = 2 * Reminder::LEAP;
    bench.next_hello();
    let reminders = bench.wires.sent.iter().filter(|it| Reminder::peek(&it.2).is_ok());
    assert_eq!(Vec::from_iter(reminders.map(|it| it.1)), [true; 2]);
}

#[test]
fn one_direct_answer_does_not_take_its_readings_off_the_concentrator() {
    let mut bench = Bench::boot(1, DeviceTime(0), true);
    bench.run_ms(1000);
    // The servers are silent, and come back just as it tries the direct way.
    bench.answers = [true, false];
    while !bench.wires.sent.iter().any(|(_, bundled, _)| !bundled) {
        bench.run_ms(100);
    }
    bench.answers = [true; 2];
    bench.run_ms(5000);
    let is_reading = |frame: &[u8]| frame[0] & 0xF0 == Kind::Reading as u8;
    assert!(bench.wires.sent.iter().all(|(_, bundled, frame)| *bundled || !is_reading(frame)));
}

#[test]
fn a_replayed_welcome_changes_nothing() {
    let mut bench = Bench::attached();
    let (relay, _, frame) =
        bench.wires.sent.iter().rfind(|(.., it)| Hello::open(it, &CONTROL).is_ok()).unwrap().clone();
    let (due, now) = (bench.device.next_wake(), bench.now);
    // Its time is that of the original, so a device that believed it would set its clock back.
    bench.now = DeviceTime(0);
    let replay = bench.welcome(relay, &Hello::open(&frame, &CONTROL).unwrap());
    bench.now = now;
    bench.receive(&replay);
    assert_eq!(bench.device.next_wake(), due);
}

#[test]
fn a_run_of_slow_welcomes_leaves_the_clock_and_the_stated_round_trip_alone() {
    let mut bench = Bench::attached();
    let phase = |bench: &Bench| bench.device.next_wake().0 % 200_000;
    let before = phase(&bench);
    bench.delay_ms = 150;
    bench.run_ms(4000);
    assert_eq!(phase(&bench), before);
    assert!(
        bench.wires.sent.iter().filter_map(|sent| Hello::peek(&sent.2).ok()).all(|it| it.round_trip_ms < 20)
    );
}

/// Each window's hellos, from one device that doesn't vote on each of 200 feeders.
fn fleet_hellos(play: impl Fn(&mut Bench) -> Vec<usize>) -> Vec<usize> {
    let devices: Vec<_> =
        (0..200).map(|feeder| play(&mut Bench::served(Seat { feeder, index: 9 }, u8::MAX))).collect();
    (0..devices[0].len()).map(|window| devices.iter().map(|hellos| hellos[window]).sum()).collect()
}

#[test]
fn the_death_of_a_relay_or_a_silence_of_commands_is_no_event_for_a_fleet() {
    let calm = fleet_hellos(|bench| bench.hellos(100, [true; 2]));
    assert_eq!(calm.iter().sum::<usize>(), 200);
    assert_eq!(fleet_hellos(|bench| bench.hellos(100, [true, false])), calm);
    let replaced = fleet_hellos(|bench| {
        (bench.dead, bench.relays) = (vec![1], [3, 2]);
        let hellos = bench.hellos(102, [true; 2]);
        assert!(bench.wires.events.iter().all(|event| !matches!(event, Event::Ignored(_))));
        hellos
    });
    assert!(replaced.iter().max() <= Some(&(4 * calm.iter().max().unwrap())), "{replaced:?}");
}

#[test]
fn while_commands_come_neither_late_acks_nor_unanswered_hellos_make_it_hurry_or_go_direct() {
    for (rank, answers) in
        [(u8::MAX, [true; 2]), (0, [true; 2]), (u8::MAX, [true, false]), (0, [true, false])]
    {
        let mut bench = Bench::served(SEAT, rank);
        (bench.answers, bench.dead) = (answers, vec![2]);
        let mut greetings = 0;
        for _ in 0..128 {
            greetings += usize::from(bench.hellos(1, [false, true]) != [0]);
            assert!(
                bench.wires.sent.iter().all(|(_, bundled, frame)| *bundled || Hello::peek(frame).is_err())
            );
        }
        assert!((7..=10).contains(&greetings), "{greetings} for {rank}, {answers:?}");
    }
}

#[test]
fn it_leaves_a_concentrator_that_only_brings_commands_before_its_ticket_ends() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.answers = [true, false];
    for _ in 0..400 {
        bench.hellos(1, [false, true]);
        assert!(bench.activation().is_some());
    }
}

#[test]
fn a_lost_hello_with_a_new_baseline_is_repeated_soon_although_commands_come() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.hellos(40, [false, true]);
    bench.answers = [false; 2];
    bench.device.set_claim(bench.now, Claim { baseline_w: 5000, ..BATTERY });
    assert!(bench.hellos(6, [false, true]).iter().sum::<usize>() >= 3);
}

#[test]
fn a_concentrators_devices_greet_in_ten_groups_two_seconds_apart() {
    let greets_at = |index| {
        let mut bench = Bench::served(Seat { feeder: 7, index }, u8::MAX);
        while bench.hellos(1, [true; 2]) == [0] {}
        bench.sampled().pop().unwrap().head.window().0 % 100
    };
    let windows: std::collections::BTreeSet<u64> = (0..200).map(greets_at).collect();
    assert!(windows.len() == 10 && windows.iter().all(|window| window % 10 == windows.first().unwrap() % 10));
}

#[test]
fn pauses_grow_with_the_wait_and_less_far_for_a_voter() {
    let tries = [u8::MAX, 0].map(|rank| {
        let mut bench = Bench::served(SEAT, rank);
        bench.answers = [false; 2];
        let hellos = bench.hellos(200, [false; 2]);
        [&hellos[..10], &hellos[40..]].map(|part| part.iter().filter(|&&hellos| hellos > 0).count())
    });
    assert!(tries.iter().all(|[early, _]| *early >= 4), "{tries:?}");
    assert!((10..=12).contains(&tries[0][1]) && (40..=42).contains(&tries[1][1]), "{tries:?}");
}

#[test]
fn after_a_long_silence_a_command_on_unknown_clocks_makes_it_greet_at_once() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.answers = [false; 2];
    bench.hellos(100, [false; 2]);
    (bench.answers, bench.coordinators, bench.dead) = ([true; 2], vec![201], vec![1]);
    bench.relays = [3, 3];
    bench.hellos(3, [false, true]);
    assert!(bench.obeys_next());
}

#[test]
fn a_device_whose_relays_are_both_gone_finds_others_through_its_provision_or_its_gateway() {
    for dead in [vec![4, 5], vec![1, 2, 3, 4, 5]] {
        let mut bench = Bench::boot(1, DeviceTime(0), false);
        bench.relays = [4, 5];
        bench.hellos(10, [true; 2]);
        (bench.relays, bench.dead, bench.coordinators) = ([6, 7], dead, Vec::new());
        for _ in 0..15 {
            bench.hellos(1, [true, false]);
            let asks =
                |sent: &(_, _, Vec<u8>)| sent.0 == address(10) && Servers::of(&sent.2) == Servers::Relays;
            if bench.dead.len() > 2 && bench.wires.sent.iter().any(asks) {
                let route = Route {
                    seat: SEAT,
                    version: 1,
                    servers: Servers::Relays,
                    addresses: [6, 7].map(address),
                };
                bench.receive(&route.seal(&TELEMETRY, 1));
            }
        }
        assert!(bench.obeys_next());
    }
}

#[test]
fn a_device_whose_relays_are_gone_tries_each_of_its_provision_however_many_those_are() {
    for flashed in 3..=10 {
        let mut bench = Bench::boot(1, DeviceTime(0), false);
        (bench.relays, bench.wires.further_relays) = ([20, 21], flashed - 3);
        bench.hellos(10, [true; 2]);
        bench.dead = (1..=21).collect();
        let mut untried = Vec::from_iter((1..=flashed).map(address));
        for _ in 0..1500 {
            bench.hellos(1, [false; 2]);
            untried.retain(|it| !bench.wires.sent.iter().any(|to| to.0 == *it && Hello::peek(&to.2).is_ok()));
        }
        assert_eq!(untried, [], "of {flashed}");
    }
}

#[test]
fn a_device_boots_while_any_flashed_relay_is_left() {
    let mut bench = Bench::boot(1, DeviceTime(0), true);
    (bench.dead, bench.relays) = (vec![2, 3], [2, 1]);
    bench.hellos(8, [true; 2]);
    assert!(bench.obeys_next());
}

#[test]
fn a_bound_from_a_slow_welcome_is_tightened_before_it_costs_a_command() {
    let mut bench = Bench::boot(1, DeviceTime(0), true);
    bench.delay_ms = 180;
    bench.hellos(8, [true; 2]);
    bench.delay_ms = 0;
    bench.hellos(5, [true; 2]);
    assert!(bench.obeys_after(150));
}

#[test]
fn it_subscribes_and_votes_past_a_concentrator_that_reaches_its_gateway_and_no_relay() {
    for (rank, windows) in [(0, 30), (u8::MAX, 150)] {
        let mut bench = Bench::served(SEAT, rank);
        bench.answers = [true, false];
        let is_direct = |bench: &Bench, kind: Kind| {
            bench.wires.sent.iter().any(|(_, bundled, frame)| !bundled && frame[0] & 0xF0 == kind as u8)
        };
        assert!(
            (0..windows).any(|_| bench.hellos(1, [true, false]) != [0] && is_direct(&bench, Kind::Hello))
        );
        bench.hellos(50, [true; 2]);
        assert!(is_direct(&bench, Kind::Vote) == (rank == 0) && !is_direct(&bench, Kind::Reading));
        bench.answers = [true; 2];
        bench.hellos(20, [true; 2]);
        assert!(bench.wires.sent.iter().all(|(_, bundled, _)| *bundled));
    }
}

#[test]
fn a_device_that_says_it_will_be_quiet_sends_only_to_gateways() {
    for (rank, served) in
        [(u8::MAX, [true; 2]), (u8::MAX, [false, true]), (u8::MAX, [true, false]), (0, [true; 2])]
    {
        let (mut bench, mut windows) = (Bench::served(SEAT, rank), [0; 2]);
        for _ in 0..250 {
            let is_quiet = bench.device.is_quiet_until(bench.device.next_wake());
            bench.hellos(1, served);
            let is_for_relay = |first: u8| [Kind::Hello as u8, Kind::Vote as u8].contains(&(first & 0xF0));
            let speaks =
                bench.wires.sent.iter().any(|(_, bundled, frame)| !bundled || is_for_relay(frame[0]));
            assert!(!(is_quiet && speaks), "{rank}, {served:?}");
            windows = [windows[0] + u32::from(is_quiet), windows[1] + u32::from(speaks)];
        }
        assert!(windows[1] > 0 && (windows[0] > 230) == (rank > 0 && served == [true; 2]), "{windows:?}");
    }
}
