//! A device pushes only with watts that a command has counted.

use crate::bench::*;

fn mode(bench: &mut Bench) -> Mode {
    bench.run_ms(200);
    bench.sampled().pop().unwrap().values.state.mode()
}

#[test]
fn each_command_must_count_it_anew() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    for (counted, activation, expected) in
        [(0, None, Mode::Scheduled), (u32::MAX, Some(500), Mode::Following), (0, None, Mode::Scheduled)]
    {
        bench.counted = counted;
        assert_eq!(bench.obeys_next(), activation.is_some());
        assert_eq!((bench.activation(), mode(&mut bench)), (activation, expected));
    }
    assert!(bench.hellos(16, [true; 2]).contains(&2), "it asks for another ticket");
}

#[test]
fn without_a_count_it_waits_900_ms_and_then_seeks_a_relay_as_eagerly_as_a_voter() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.next_hello();
    (bench.counted, bench.answers) = (0, [false; 2]);
    let hellos = bench.hellos(60, [true; 2]);
    assert!(hellos[..4] == [0; 4] && hellos[5..].windows(4).all(|some| some.contains(&2)), "{hellos:?}");
}

#[test]
fn after_a_turn_whose_ticket_stays_uncounted_it_greets_both_relays_until_one_counts() {
    for life_s in [60, 120] {
        let mut bench = Bench::served(SEAT, u8::MAX);
        bench.life_s = life_s;
        bench.hellos(300, [true; 2]);
        bench.counted = bench.next_hello().counter;
        let turn = usize::from(life_s) * 5 / 3;
        let greetings = |bench: &mut Bench, windows| {
            Vec::from_iter(bench.hellos(windows, [true; 2]).into_iter().filter(|it| *it > 0))
        };
        let first = greetings(&mut bench, 2 * turn + 10);
        assert!(
            first[0] == 1 && first[1..].iter().all(|it| *it == 2) && first.len() <= 3 + turn / 25,
            "{first:?}"
        );
        // No ticket of either turn is ever counted.
        bench.counted = bench.next_hello().counter;
        assert!(!bench.wires.events.contains(&Event::Ignored(Ignored::Uncounted)), "it has reverted");
        bench.counted = u32::MAX;
        assert_eq!(greetings(&mut bench, 2 * turn), [1, 1]);
    }
}

#[test]
fn a_command_that_does_not_count_it_still_fences_older_ones() {
    let mut bench = Bench::attached();
    let older = bench.next_command();
    bench.counted = 0;
    assert!(!bench.obeys_next() && !bench.obeys(&older));
}

#[test]
fn headroom_that_grows_is_used_only_once_it_is_counted() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.counted = bench.next_hello().counter;
    bench.device.set_claim(bench.now, Claim { up_w: 4 * BATTERY.up_w, ..BATTERY });
    assert_eq!(bench.activation(), Some(125));
    let grown = bench.now;
    let hello = bench.next_hello();
    assert!(hello.claim.up_w == 12_000 && bench.now.0 - grown.0 <= 3_400_000);
    assert!(bench.obeys_next() && bench.activation() == Some(125));
    bench.head.offset = -500;
    assert!(bench.obeys_next() && bench.activation() == Some(-500));
    (bench.counted, bench.head.offset) = (hello.counter, 500);
    assert!(bench.obeys_next() && bench.activation() == Some(500));
}

#[test]
fn a_lower_claim_binds_though_its_welcome_is_lost() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.answers = [false; 2];
    bench.device.set_claim(bench.now, Claim { up_w: BATTERY.up_w / 2, ..BATTERY });
    bench.next_hello();
    bench.device.set_claim(bench.now, BATTERY);
    assert!(bench.obeys_next() && bench.activation() == Some(250));
}

#[test]
fn it_renews_short_tickets_in_time_and_never_pushes_beyond_one() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.life_s = 8;
    bench.next_hello();
    let hellos: usize = bench.hellos(260, [true; 2]).iter().sum();
    assert_eq!(hellos, 20);
    assert!(bench.wires.events.iter().all(|event| !matches!(event, Event::Ignored(_))));
    bench.next_hello();
    bench.answers = [false; 2];
    bench.hellos(28, [true; 2]);
    assert!(bench.activation().is_some());
    bench.hellos(11, [true; 2]);
    assert_eq!(bench.activation(), None);
}

#[test]
fn a_move_to_another_feeder_ends_its_order_until_it_is_counted_there() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.counted = bench.next_hello().counter;
    bench.moved_to = Some(SEAT.feeder + 1);
    let hello = bench.next_hello();
    assert!(bench.activation().is_none() && !bench.obeys_next());
    bench.counted = hello.counter;
    assert!(bench.obeys_next());
}

#[test]
fn a_hello_names_the_relay_that_did_not_answer() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    assert_eq!(bench.next_hello().missed, [false; 2]);
    bench.dead = vec![2];
    let missed = [(); 4].map(|()| bench.next_hello().missed);
    assert_eq!(missed[2..], [[false, true]; 2]);
    bench.dead.clear();
    assert_eq!([(); 3].map(|()| bench.next_hello().missed)[2], [false; 2]);
}

#[test]
fn after_its_hold_has_run_out_it_answers_the_frequency_at_once_but_gives_relief_only_once_counted_anew() {
    for (silent_windows, low, at_once) in [(7, 300, true), (15, -300, true), (15, 300, false)] {
        let mut bench = Bench::served(SEAT, u8::MAX);
        bench.limits = vec![Limit { feeder: SEAT.feeder, low, high: 1000 }];
        bench.hellos(silent_windows, [true, false]);
        assert_eq!([(); 2].map(|()| bench.obeys_next()), [at_once; 2]);
        if !at_once {
            assert_eq!(bench.hellos(1, [true; 2]), [2]);
            let hello = bench.wires.sent.iter().find_map(|it| Hello::open(&it.2, &CONTROL).ok()).unwrap();
            bench.counted = hello.counter - 1;
            assert!(hello.is_joining && !bench.obeys_next());
            bench.counted = hello.counter;
            assert!(bench.obeys_next());
        }
        assert!(bench.activation() == Some(500) && !bench.next_hello().is_joining);
    }
}

#[test]
fn a_ticket_that_was_on_its_way_does_not_bring_it_back() {
    let mut bench = Bench::served(SEAT, 0);
    (bench.limits, bench.delay_ms) = (vec![Limit { feeder: SEAT.feeder, low: 300, high: 1000 }], 300);
    bench.hellos(15, [true, false]);
    while bench.hellos(1, [true, false]) == [0] {}
    bench.answers = [false; 2];
    bench.hellos(5, [true; 2]);
    assert_eq!(bench.activation(), None);
    bench.answers = [true; 2];
    bench.hellos(8, [true; 2]);
    assert_eq!(bench.activation(), Some(500));
}
