//! `nordlicht simulate`, as servers see it.

mod bench;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_record::Part;
use nordlicht_record::devices::{FeederWindow, Wait};
use nordlicht_runtime::true_monotonic_us;
use nordlicht_scenario::{DeviceEffect, Direction};
use nordlicht_simulator::protocol::{ConcentratorFault, Event, Fault, Order};
use nordlicht_wire::{Interval, Seat, phase_ms};
use tempfile::tempdir;

use self::bench::{Bench, DEVICES, Seen};

const ALL: std::ops::Range<usize> = 0..DEVICES as usize;
const LOOPBACK: &str = "127.0.0.1:0";

fn sum(part: &Part, field: impl Fn(&FeederWindow) -> i64) -> i64 {
    part.windows.iter().map(field).sum()
}

fn sources(bench: &Bench) -> BTreeSet<SocketAddr> {
    bench.seen.iter().filter_map(|seen| seen.source).collect()
}

fn follows(seen: &Seen) -> bool {
    seen.last().values.state.following()
}

fn power_w(bench: &Bench, devices: std::ops::Range<usize>) -> i32 {
    bench.seen[devices].iter().map(|seen| seen.last().values.power_w).sum()
}

/// Every reading that the servers saw is in the record as acked or refused, and no other is.
fn assert_agree(bench: &Bench, part: &Part) {
    let readings = || bench.seen.iter().flat_map(|seen| seen.readings.values());
    let valid = || readings().filter(|reading| reading.values.is_valid());
    assert_eq!(sum(part, |row| row.sampled), readings().count() as i64);
    assert_eq!(sum(part, |row| row.acked), valid().count() as i64);
    assert_eq!(sum(part, |row| row.refused.into()), (readings().count() - valid().count()) as i64);
    let watt_eighths = valid().map(|it| i64::from(it.values.power_w) * i64::from(it.head.interval.eighths()));
    assert_eq!(sum(part, |row| row.acked_watt_eighths), watt_eighths.sum::<i64>());
}

#[test]
fn bundled_devices_see_the_grid_and_obey_over_a_disorderly_link() {
    let dir = tempdir().unwrap();
    let fleet = "duplicate = 0.1\nreorder = 0.1\n[[grid]]\nat = 0.5\nhz = 49.7";
    let mut bench = Bench::start(dir.path(), LOOPBACK, fleet);
    assert_eq!(sources(&bench).len(), 2);
    bench.until("saw the step", |bench| {
        bench.all(ALL, |seen| seen.last().values.frequency_mhz.abs_diff(49_700) < 20)
    });
    let before_w = power_w(&bench, ALL);
    bench.activation = 1000;
    bench.until("gave power", |bench| power_w(bench, ALL) < before_w - 100_000);
    bench.until("timed the edge", |bench| bench.live.last_edge.is_some_and(|edge| edge.p99_ms.is_some()));
    let part = bench.finish();
    assert!(bench.seen.iter().any(|seen| seen.repeats > 0));
    assert_agree(&bench, &part);
}

#[test]
fn readings_that_are_worked_out_with_their_bundle_keep_their_schedule_and_their_links_delay() {
    let dir = tempdir().unwrap();
    let mut bench = Bench::start(dir.path(), LOOPBACK, "");
    bench.until("reported for a while", |bench| bench.all(ALL, |seen| seen.readings.len() > 12));
    let (part, fleet) = (bench.finish(), &bench.plan.scenario.fleet);
    assert!(part.readings.len() > 500);
    for listed in &part.readings {
        let seat = Seat { feeder: listed.feeder, index: listed.seat };
        let (seen, link) = (&bench.seen[fleet.device(seat) as usize], fleet.link(fleet.device(seat)));
        let took_us = seen.arrivals_us[&listed.window] as i64 - listed.sampled_us;
        // The record dates a sample by its device's newest clock, which a welcome may have moved since.
        assert!(
            took_us + i64::from(link.jitter_us()) + 2000 >= link.delay_us().into(),
            "{listed:?}: {took_us}"
        );
        assert_eq!(seen.last().head.offset_ms(), phase_ms(seat));
    }
}

#[test]
fn a_stall_shows_in_the_lag_and_in_when_a_new_order_is_applied() {
    let dir = tempdir().unwrap();
    let mut bench = Bench::start(dir.path(), LOOPBACK, "");
    bench.until("seen to follow", |bench| bench.all(ALL, follows));
    let before_us = bench.commanded_us;
    bench.activation = 1;
    bench.until("commanded", |bench| bench.commanded_us > before_us);
    let stalled_us = bench.stall(Duration::from_millis(300));
    bench.until("renewed", |bench| bench.commanded_us > stalled_us.end as u64 + 600_000);
    let part = bench.finish();
    let mut changed = BTreeMap::new();
    for event in part.events.iter().filter(|event| event.activation == Some(1)) {
        changed.entry((event.feeder, event.seat)).or_insert(event.at_us);
    }
    assert!(!changed.is_empty() && changed.values().all(|at_us| !stalled_us.contains(at_us)));
    let late = part.delays.iter().filter(|row| row.wait == Wait::Lag && row.up_to_us > 50_000);
    assert!(late.map(|row| row.count).sum::<u64>() >= DEVICES.into());
}

#[test]
fn batteries_give_nothing_once_they_are_empty() {
    let dir = tempdir().unwrap();
    let mut bench = Bench::start(
        dir.path(),
        LOOPBACK,
        "mix = { battery = 1 }\nbattery_wh = 2\n[[grid]]\nat = 0\nhz = 49.7",
    );
    let before_w = power_w(&bench, ALL);
    bench.activation = 1000;
    bench.until("gave power", |bench| power_w(bench, ALL) < before_w - 200_000);
    bench.until("ran empty", |bench| power_w(bench, ALL) > before_w - 3000 && bench.all(ALL, follows));
    assert!(bench.all(ALL, |seen| seen.last().values.state.charge() == 0));
}

#[test]
fn late_samples_do_not_revive_an_order_that_has_lapsed() {
    let dir = tempdir().unwrap();
    // The devices overrule their last command until 4 s. It lapses at about 4.5 s, while the simulator stands still.
    let mut bench = Bench::start(dir.path(), LOOPBACK, "[[grid]]\nat = 0.0\nuntil = 4.0\nhz = 50.2");
    let zero_us = true_monotonic_us();
    bench.activation = 1000;
    bench.until("got its last command", |bench| bench.commanded_us > zero_us + 2_300_000);
    let last_us = std::mem::replace(&mut bench.commanded_us, u64::MAX / 2);
    bench.until("neared the lapse", |_| true_monotonic_us() > last_us + 1_200_000);
    bench.stall(Duration::from_millis(900));
    bench.until("reverted", |bench| bench.all(ALL, |seen| !seen.last().values.state.holds_command()));
    bench.until("caught up", |_| true_monotonic_us() > last_us + 3_000_000);
    let acts = bench.finish().acts;
    let last = BTreeMap::from_iter(acts.iter().map(|act| ((act.feeder, act.seat), act.response)));
    assert!(!last.is_empty() && last.values().all(|response| *response == 0), "{last:?}");
}

#[test]
fn direct_devices_use_the_addresses_that_there_are_and_come_back_from_new_ones() {
    for (address, addresses) in [(LOOPBACK, 200..=200), ("[::1]:0", 100..=101)] {
        if std::net::UdpSocket::bind(address).is_err() {
            eprintln!("{address} is not available, so shared sockets are not tested");
            continue;
        }
        let dir = tempdir().unwrap();
        let mut bench = Bench::start(dir.path(), address, "access = \"direct\"");
        let before = sources(&bench);
        assert!(addresses.contains(&before.len()), "{}", before.len());
        bench.begin(0..50, DeviceEffect::Readdress);
        bench.until("subscribed again", |bench| {
            bench.all(0..50, |seen| {
                seen.subscribed.iter().flatten().all(|(source, _)| !before.contains(source))
            })
        });
        assert!(bench.all(50..200, |seen| seen.source.is_some_and(|source| before.contains(&source))));
        let part = bench.finish();
        assert_agree(&bench, &part);
    }
}

#[test]
fn cut_links_lose_no_reading() {
    let dir = tempdir().unwrap();
    let mut bench = Bench::start(dir.path(), LOOPBACK, "");
    // A steady device follows, but its newest reading may be from before its first command.
    bench.until("seen to follow", |bench| bench.all(ALL, follows));
    bench.begin(0..20, DeviceEffect::Offline { direction: Direction::Both });
    bench.begin(20..40, DeviceEffect::DropAcks);
    bench.begin(40..60, DeviceEffect::Hold);
    bench.begin(60..200, DeviceEffect::ReplayCommands);
    bench.until("resent", |bench| bench.all(20..40, |seen| seen.repeats > 0 && seen.joins > 0));
    bench.until("reverted", |bench| bench.live.following == 160 && bench.all(40..60, |seen| !follows(seen)));
    assert!(bench.all(0..20, follows), "nothing was heard of them since the cut");
    [0, 20, 40].into_iter().for_each(|id| bench.order(&Order::End { id }));
    bench.until("followed again", |bench| bench.live.following == 200);
    let part = bench.finish();
    assert_agree(&bench, &part);
    assert!(part.commands.iter().all(|command| command.out_of_order == 0));
}

#[test]
fn broken_devices_send_what_their_faults_say() {
    let dir = tempdir().unwrap();
    let mut bench = Bench::start(dir.path(), LOOPBACK, "");
    let feeder = bench.plan.scenario.fleet.devices_on(1);
    bench.begin(0..10, DeviceEffect::Rate { interval: Interval::Ms25 });
    bench.begin(10..20, DeviceEffect::Stuck { hz: 47.0 });
    bench.begin(20..30, DeviceEffect::Garble);
    bench.begin(30..40, DeviceEffect::Flood { factor: 10.0 });
    bench.begin(40..50, DeviceEffect::Clock { step_s: 3600.0, drift_ppm: 1000.0 });
    bench.begin(feeder.clone(), DeviceEffect::Overload { factor: 1.5 });
    bench.until("misbehaved", |bench| {
        bench.all(0..10, |seen| seen.last().head.interval == Interval::Ms25)
            && bench.all(10..20, |seen| seen.last().values.frequency_mhz == 47_000)
            && bench.all(20..30, |seen| !seen.last().values.is_valid())
            && bench.rejected > 50
            && bench.all(30..40, |seen| seen.repeats > 80 && seen.joins > 10)
            && power_w(bench, feeder.start as usize..200) > 5600 * feeder.len() as i32
    });
    [0, 10, 20, 30, 40, feeder.start].into_iter().for_each(|id| bench.order(&Order::End { id }));
    bench.until("behaved", |bench| {
        bench.all(ALL, |seen| {
            let last = seen.last();
            last.head.interval == Interval::Ms200 && last.values.frequency_mhz.abs_diff(50_000) < 20
        })
    });
    let part = bench.finish();
    assert_agree(&bench, &part);
}

#[test]
fn devices_go_round_a_dead_concentrator_and_return_to_it() {
    let dir = tempdir().unwrap();
    let mut bench = Bench::start(dir.path(), LOOPBACK, "");
    let cut = ConcentratorFault::Cut {
        servers: Vec::new(),
        devices: true,
        direction: Direction::Out,
        delay_ms: None,
    };
    for effects in [[ConcentratorFault::Down, ConcentratorFault::Pause], [cut.clone(), cut]] {
        for (id, effect) in (0..).zip(effects) {
            bench.order(&Order::Begin {
                id,
                fault: Fault::Concentrators { concentrators: vec![id as usize], effect },
            });
        }
        bench.until("went direct", |bench| sources(bench).len() == DEVICES as usize);
        [0, 1].into_iter().for_each(|id| bench.order(&Order::End { id }));
        bench.until("came back", |bench| sources(bench).len() == 2);
    }
    let part = bench.finish();
    assert_agree(&bench, &part);
}

#[test]
fn boot_counts_rise_across_power_cuts_and_processes() {
    let dir = tempdir().unwrap();
    let mut bench = Bench::start(dir.path(), LOOPBACK, "");
    let first = bench.seen[0].last().head.boot;
    bench.begin(0..50, DeviceEffect::Off { spread_s: 0.3 });
    bench.until("went off", |bench| bench.live.attached == 150 && bench.live.following == 150);
    assert!(bench.events.iter().any(|event| matches!(event, Event::Begun { id: 0, devices: 50, .. })));
    bench.order(&Order::End { id: 0 });
    bench.until("booted", |bench| bench.all(0..50, |seen| seen.last().head.boot > first));
    assert!(bench.all(50..200, |seen| seen.last().head.boot == first));
    let second = bench.seen[0].last().head.boot;
    let part = bench.finish();
    assert_eq!(sum(&part, |row| row.sampled), sum(&part, |row| row.acked + i64::from(row.forgotten)));

    let bench = Bench::start(dir.path(), LOOPBACK, "");
    assert!(bench.all(ALL, |seen| seen.last().head.boot > second));
}
