//! A device that is given commands in series must end up as if it had received each by itself.

use proptest::collection::vec;

use crate::bench::*;

/// What a device has done: for each command whether it was following and its activation if it applied that, the order after each window, and what it sent.
#[derive(PartialEq)]
struct Outcome {
    activations: Vec<(bool, Option<i16>)>,
    orders: Vec<Option<Order>>,
    sent: Vec<(std::net::SocketAddr, bool, Vec<u8>)>,
}

/// A command's change, the bits that choose within that, and the milliseconds that it is under way.
type Step = (u8, u8, u64);

fn change(bench: &mut Bench, change: u8, bits: u8) {
    let (head, is_odd) = (&mut bench.head, bits & 16 == 0);
    (head.response, bench.slack_us) =
        (8 * i16::from(bits.cast_signed()).clamp(-125, 125), 40 * u32::from(bits));
    head.frequency_mhz = 50_000u16.wrapping_add_signed(-head.response / 25);
    match change {
        0 => head.quota = if is_odd { 50 } else { Vote::NOMINAL_QUOTA },
        1 => head.hold_ms = if is_odd { 200 + u16::from(bits % 99) } else { u16::MAX },
        2 => head.accept_us = if is_odd { 100 * u32::from(bits) } else { 200_000 },
        3 => head.classes = if is_odd { [2, 1 | CommandHead::HELD][usize::from(bits % 2)] } else { 1 },
        4 => {
            (head.switch, head.switched) =
                (if is_odd { Switch::Stopped } else { Switch::Armed }, head.switched + 1)
        }
        5 => bench.counted = if is_odd { 0 } else { u32::MAX },
        6..9 => bench.dead = [&[][..], &[1], &[2], &[1, 2]][usize::from(bits % 4)].to_vec(),
        9 => {
            bench.coordinators =
                [&[101, 102, 103][..], &[102, 101, 104], &[101, 101], &[101]][usize::from(bits % 4)].to_vec()
        }
        10 => {
            bench.limits =
                Vec::from_iter(is_odd.then_some(Limit { feeder: SEAT.feeder, low: 100, high: 300 }))
        }
        11 => bench.wires.meter_mhz = if is_odd { 100 } else { 0 },
        12 => bench.slew_us += 100 * u64::from(bits),
        13 => bench.device.set_claim(bench.now, Claim { up_w: 2000 + 10 * u32::from(bits), ..BATTERY }),
        14 => bench.recalls = is_odd,
        15 => head.first_feeder = if is_odd { SEAT.feeder + 1 } else { 0 },
        16 => bench.life_s = if is_odd { 3 } else { 255 },
        21 => head.switched = head.switched.saturating_sub(1),
        17 => bench.delay_ms = u64::from(bits % 30),
        _ => {}
    }
}

/// Gives the device commands at their times, and returns how many it has applied in series.
fn give(
    bench: &mut Bench,
    commands: &[(Vec<u8>, DeviceTime)],
    in_series: bool,
    outcome: &mut Outcome,
) -> usize {
    let terms = Vec::from_iter(commands.iter().map(|(bytes, _)| Terms::of(Command::parse(bytes).unwrap())));
    let (mut next, mut count) = (0, 0);
    while next < commands.len() {
        if let Some(mut series) = Series::begin(&terms[next], SEAT.feeder).filter(|_| in_series) {
            let len = 1 + terms[next + 1..].iter().take_while(|terms| series.push(terms)).count();
            let heard = Vec::from_iter((0..len).map(|place| (place, commands[next + place].1)));
            bench.device.receive_series(
                &series,
                &heard,
                |&it| it,
                |_, activation| {
                    outcome.activations.push((true, Some(activation)));
                    (next, count) = (next + 1, count + 1);
                },
            );
        }
        let Some((bytes, at)) = commands.get(next) else { break };
        (bench.now, next) = (*at, next + 1);
        let (was_following, is_applied) = (bench.activation().is_some(), bench.obeys(bytes));
        outcome.activations.push((was_following, bench.activation().filter(|_| is_applied)));
    }
    count
}

fn play(
    windows: &[Vec<Step>],
    (rank, has_concentrator, life_s): (u8, bool, u8),
    in_series: bool,
) -> (Outcome, usize) {
    let mut bench = Bench::boot(1, DeviceTime(0), has_concentrator);
    (bench.rank, bench.life_s, bench.wires.trusts_all) = (rank, life_s, true);
    let key = signing();
    let (mut outcome, mut count) =
        (Outcome { activations: Vec::new(), orders: Vec::new(), sent: Vec::new() }, 0);
    let (mut epoch, mut seq) = (2, 0);
    for steps in windows {
        let (mut commands, mut arrives) = (Vec::new(), bench.now);
        for &(what, bits, trip_ms) in steps {
            change(&mut bench, what, bits);
            (epoch, seq) = match what {
                18 => (epoch + 1, 9),
                19 => (epoch, seq - seq.min(u64::from(bits % 3))),
                _ => (epoch, seq + 1),
            };
            bench.now.0 += 9000;
            arrives = arrives.max(bench.now.plus_ms(if what == 20 { bits.into() } else { trip_ms }));
            commands.push((bench.command(epoch - u64::from(what == 22), seq, &key), arrives));
        }
        count += give(&mut bench, &commands, in_series, &mut outcome);
        bench.now = arrives;
        outcome.orders.push(bench.device.order(arrives).copied());
        bench
            .device
            .unacked()
            .collect::<Vec<_>>()
            .iter()
            .for_each(|reading| bench.give(Verdict::Saved, reading));
        bench.run_ms(200);
        outcome.sent.append(&mut bench.wires.sent);
    }
    (outcome, count)
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(256))]
    #[test]
    fn a_series_does_what_its_commands_would_one_by_one(
        // Each case has a few kinds of change, so that the device is seldom in trouble with many at once.
        kinds in vec(0..23u8, 3),
        windows in vec(vec((0..14usize, 0..=u8::MAX, 0..60u64), 0..6), 16),
        device in (0..80u8, proptest::bool::weighted(0.8), proptest::sample::select(&[3, 60, 255])),
    ) {
        let step = |&(kind, bits, trip_ms): &(usize, u8, u64)| (kinds.get(kind).copied().unwrap_or(99), bits, trip_ms);
        let windows = Vec::from_iter(windows.iter().map(|steps| Vec::from_iter(steps.iter().map(step))));
        assert!(play(&windows, device, false).0 == play(&windows, device, true).0);
    }
}

#[test]
fn a_served_device_takes_nearly_all_of_a_drift_in_series() {
    let windows = vec![Vec::from_iter((0..7).map(|step| (99, step, 20))); 100];
    for rank in [0, 40] {
        assert!(play(&windows, (rank, true, 60), true).1 > 650, "{rank}");
    }
}

/// Each comes between two windows of a device that has taken series until then, so it meets the first command of the next.
#[test]
fn a_series_leaves_news_to_the_general_way() {
    const ODD: u8 = 0;
    const USUAL: u8 = 16;
    let (stop, older_switch, relays_die, nothing) = ((4, ODD), (21, 0), (6, 3), (99, 0));
    for news in [
        // An armed command from before the last stop.
        vec![stop, (4, USUAL), nothing, older_switch, older_switch],
        // Other coordinators, by whose clocks alone the device must then date.
        vec![(9, 1), relays_die],
        // A short hold that ends between two commands.
        vec![(1, ODD), nothing],
    ] {
        let quiet = vec![vec![(99, 7, 20); 3]; 6];
        let windows = news.iter().map(|&(what, bits)| vec![(what, bits, 20), (20, 190, 0)]);
        let windows = Vec::from_iter(quiet.iter().cloned().chain(windows).chain(quiet.iter().cloned()));
        assert!(
            play(&windows, (40, true, 60), false).0 == play(&windows, (40, true, 60), true).0,
            "{news:?}"
        );
    }
}

#[test]
fn a_series_has_no_command_from_before_a_reboot_applied() {
    let mut before = Bench::boot(1, DeviceTime(9_900_000), true);
    before.head.accept_us = 1_500_000;
    let old = before.command(1, 99, &signing());
    let mut bench = Bench::boot(2, DeviceTime(10_000_000), true);
    bench.hellos(4, [true; 2]);
    assert!(bench.obeys_next());
    let terms = Terms::of(Command::parse(&old).unwrap());
    let series = Series::begin(&terms, SEAT.feeder).unwrap();
    bench.device.receive_series(&series, &[(0, bench.now)], |&it| it, |_, _| panic!("it was applied"));
    assert!(!bench.obeys(&old));
}
