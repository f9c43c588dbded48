//! For two seconds after a move, two gateways take a feeder's readings.

use nordlicht_core::Role;
use nordlicht_deterministic::{Damage, Fault, Party, Plan, play};
use nordlicht_wire::Interval;
use rayon::prelude::*;

#[test]
fn a_former_owner_does_not_report_the_devices_that_left_it_as_silent() {
    let (faults, healed) = (vec![(6_000_000..12_000_000, Fault::Drain(Role::Gateway.node(0)))], 12_000_000);
    let silent_loads = |faults| play(Plan { faults, healed, ..Plan::draw(3) }, 1).unwrap().silent_loads;
    assert_eq!(silent_loads(faults), 0);
    assert!(silent_loads(vec![(6_000_000..healed, Fault::DevicesOff(0))]) > 0);
}

/// The shares of the loads of a dark feeder that are left by these faults: of all, of those with its devices' headroom,
/// and of all if the relays have restarted before, so that only gateways know the devices.
fn silent_loads_left(faults: impl IntoIterator<Item = (std::ops::Range<u64>, Fault)>) -> [f64; 3] {
    let count = |mut faults: Vec<_>| {
        faults.push((5_000_000..30_000_000, Fault::DevicesOff(0)));
        let tally = play(Plan { faults, healed: 30_000_000, ..Plan::draw(3) }, 1).unwrap();
        [tally.silent_loads, tally.reported_silent_loads].map(|it| it as f64)
    };
    let faults =
        Vec::from_iter(faults.into_iter().map(|(ms, fault)| (ms.start * 1000..ms.end * 1000, fault)));
    let relays = Plan::draw(3).nodes.into_iter().filter(|it| it.role == Role::Relay);
    let restarts = relays.map(|it| (6_000_000..6_100_000, Fault::PowerCut(it, Damage::Intact)));
    let unaided = count(restarts.chain(faults.clone()).collect());
    let (left, all) = (count(faults), count(Vec::new()));
    [left[0] / all[0], left[1] / all[1], unaided[0] / all[0]]
}

#[test]
fn silent_devices_stay_in_the_loads_while_gateways_are_drained_killed_or_restarted_in_turn() {
    let kill = |node| Fault::PowerCut(node, Damage::Intact);
    for (fault, for_ms) in [(Fault::Drain as fn(_) -> _, 2500), (kill, 2500), (kill, 50)] {
        let in_turn = (0..3).zip([9000, 14_000, 19_000]);
        let left =
            silent_loads_left(in_turn.map(|(it, ms)| (ms..ms + for_ms, fault(Role::Gateway.node(it)))));
        assert!(left.iter().all(|share| *share > 0.8), "{left:.2?} after faults of {for_ms} ms");
    }
}

#[test]
fn and_come_back_from_the_log_if_all_gateways_restart_at_once() {
    let gateways = Plan::draw(3).nodes.into_iter().filter(|it| it.role == Role::Gateway);
    let left = silent_loads_left(gateways.map(|it| (10_000..10_200, Fault::PowerCut(it, Damage::Intact))));
    assert!(left.iter().all(|share| *share > 0.75), "{left:.2?}");
}

fn gateway(index: u16) -> Party {
    Party::Node(Role::Gateway.node(index))
}

fn cut(from: Party, to: Party, delay_ms: Option<u64>) -> Fault {
    Fault::Cut { from: Some(from), to: Some(to), delay: delay_ms.map(|ms| ms * 1000) }
}

/// Gateway 0 hands a feeder over to its copy, gateway 1, and acks readings of a window of which that lacks others. The
/// new owner fetches them and commits equal marks. But `stall` strikes it so many ms after those readings, so that it
/// can't publish the window.
fn assert_acked_is_counted_or_stale(after_ms: u64, stall: Fault) {
    let failure = |seed: u64| {
        let (last, end) = (7140 + 10 * (seed % 3), 13_000);
        let mut faults = vec![
            (5000..end, Fault::Rate(1, Interval::Ms50)),
            (6000..end, Fault::Drain(Role::Gateway.node(0))),
            // The devices stay for a second more. One commit is lost, and the next has their last readings.
            (6000..last + 200, cut(gateway(0), Party::Devices, Some(1000))),
            (last - 200..last - 100, cut(gateway(0), gateway(1), None)),
            (last - 50..end, cut(Party::Devices, Party::Role(Role::Gateway), None)),
            (last - 200..end, cut(gateway(1), gateway(0), Some(300))),
            (last + after_ms..end, stall),
        ];
        // Another move would end the stall before a short window counts as wrong.
        faults.extend((0..3).map(|index| (6850..end, Fault::Pause(Role::Coordinator.node(index)))));
        let faults = faults.into_iter().map(|(ms, fault)| (ms.start * 1000..ms.end * 1000, fault)).collect();
        let outcome = play(Plan { faults, healed: end * 1000, ..Plan::draw(3) }, seed);
        outcome.err().map(|failure| format!("seed {seed}: {failure}"))
    };
    let failures: Vec<_> = (0..6).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_new_owner_whose_disk_stalls_leaves_no_window_short_and_unmarked() {
    assert_acked_is_counted_or_stale(100, Fault::SlowDisk(1, 5_000_000));
}

#[test]
fn nor_does_one_that_gets_no_answer_from_the_former_owner() {
    assert_acked_is_counted_or_stale(350, cut(gateway(0), gateway(1), None));
}
