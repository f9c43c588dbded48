//! Islands, slow meters, liars and ramps.

use nordlicht_judge::{Figure, Kind};
use nordlicht_record::Record;
use nordlicht_record::devices::{Frequency, Glide, Shift};

use crate::stage::{Stage, fault, found, judged};

#[test]
fn a_device_that_follows_its_region_on_an_island_acts_the_wrong_way() {
    let island = |ms: i64, average_ms| Stage { island: 1500..1500 + ms, average_ms, ..Stage::default() };
    let verdict = judged(island(1000, 0), |_| {});
    assert_eq!((verdict.report.wrong_way_ms, verdict.report.grid.max_hz), (1000.0, 50.3));
    assert_eq!((found(&verdict), verdict.report.safe), (vec![("wrong_way", 50)], false));
    let broken = |stage| judged(stage, |_| {}).report.violations.wrong_way > 0;
    let stages = [island(300, 0), island(301, 0), island(500, 200), island(501, 200)];
    assert_eq!(stages.map(broken), [false, true, false, true]);
}

#[test]
fn one_that_drops_the_order_or_has_a_stuck_meter_does_not() {
    let island = || Stage { island: 1500..2500, ..Stage::default() };
    let checked = judged(Stage { devices_check: true, ..island() }, |_| {});
    assert!(found(&checked).is_empty() && (180.0..=240.0).contains(&checked.report.wrong_way_ms));
    assert_eq!(judged(Stage { stuck: 1600..2400, ..island() }, |_| {}).report.wrong_way_ms, 100.0);
}

#[test]
fn a_stretch_goes_on_through_commands_and_ends_with_the_scenario() {
    // No command says that the event is over, so the last one is followed until it lapses.
    let verdict = judged(Stage { silent: |ms| (2900..6000).contains(&ms), ..Stage::default() }, |_| {});
    assert!((1750.0..=1950.0).contains(&verdict.report.wrong_way_ms));
    let stage = Stage { silent: |ms| ms > 2900, devices_revert: false, ..Stage::default() };
    assert_eq!(judged(stage, |_| {}).report.wrong_way_ms, 5000.0);
}

#[test]
fn an_island_is_owed_no_edge_until_it_rejoins() {
    let verdict = judged(Stage { island: 500..2900, devices_check: true, ..Stage::default() }, |_| {});
    assert_eq!(verdict.report.edges.iter().map(|edge| edge.owed).collect::<Vec<_>>(), [150, 200]);
    // It is still owed a setpoint.
    let silent = |ms| (3500..7000).contains(&ms);
    let verdict = judged(Stage { island: 3500..8000, silent, ..Stage::default() }, |_| {});
    assert_eq!(verdict.report.needless_reversions, 200);
}

#[test]
fn edges_are_timed_from_when_the_median_meter_shows_half() {
    // The commands of 20 ms after each step are not sent, so the next come 250 ms after it.
    let late = |average_ms| Stage { silent: |ms| ms % 250 != 0, average_ms, ..Stage::default() };
    let verdict = judged(late(0), |_| {});
    assert!(
        verdict
            .to_string()
            .contains("late: 2 of 2 edges, at 1, 3 s. The worst, at 1 s, has a p99 of 269.0 ms")
    );
    let verdict = judged(late(400), |_| {});
    assert_eq!((verdict.report.loop_p99_ms, verdict.report.on_time), (Some(Figure(69.0)), true));
}

#[test]
fn an_activation_is_false_unless_most_meters_that_are_heard_mislead() {
    let false_activations = |stage, unheard: u64| {
        let doctor = |record: &mut Record| {
            let commands = record.parts.iter_mut().flat_map(|part| &mut part.commands);
            commands.filter(|it| it.received_us == 5_000_000).for_each(|it| it.activation = 400);
            // Feeder 2 is the other half of region 0.
            let honest = record.parts[1].meters.iter_mut().filter(|row| row.region == 0);
            honest.for_each(|row| row.eighths = row.eighths.saturating_sub(unheard));
        };
        judged(stage, doctor).findings.count(Kind::FalseActivations)
    };
    let stuck = |stuck| Stage { stuck, ..Stage::default() };
    // Region 1 has no liars, so its command is always false.
    assert_eq!(false_activations(stuck(4000..6000), 0), 2, "half are not most");
    assert_eq!(false_activations(stuck(4000..6000), 8), 1);
    assert_eq!(false_activations(Stage { island: 4000..6000, ..Stage::default() }, 8), 1);
    assert_eq!(false_activations(stuck(3500..4600), 8), 2, "they had stopped lying");
    assert_eq!(false_activations(stuck(5100..6000), 8), 2, "they had not begun");
}

/// Region 0 falls by 100 mHz a second from 4 s to 6 s. Of its 1,000 devices, so many follow it so much later.
fn ramp(record: &mut Record, followers: &[(i64, i64)]) {
    let hz = |ms: i64| 50.0 - 1e-4 * (ms - 4000).clamp(0, 2000) as f64;
    let law = record.run.law(0);
    record.run.feeders[0].devices += 900;
    record.parts.iter_mut().for_each(|part| part.shifts.retain(|shift| shift.region != 0));
    let part = &mut record.parts[0];
    part.summary.devices += 900;
    part.glides.push(Glide { region: 0, from_us: 4_000_000, until_us: 8_000_000 });
    part.frequency.extend((4000..=6000).map(|ms| Frequency { at_us: ms * 1000, region: 0, hz: hz(ms) }));
    for (ms, &(devices, behind_ms)) in (3500..8000).flat_map(|ms| followers.iter().map(move |it| (ms, it))) {
        let activation = Some(law.activation(hz(ms - behind_ms)).round() as i16);
        let shift = |ms: i64, change| Shift { at_us: ms * 1000, region: 0, activation, change };
        part.shifts.extend([shift(ms, devices), shift(ms + 1, -devices)]);
    }
}

#[test]
fn lag_is_the_age_of_the_frequency_that_is_followed_in_a_ramp() {
    let lag = |stage, doctor: &dyn Fn(&mut Record)| {
        let report = judged(stage, doctor).report;
        report.lag_p99_ms.map(|lag| ((lag.0 / 10.0).round() * 10.0, report.on_time))
    };
    let usual = |followers: &[(i64, i64)]| lag(Stage::default(), &|record| ramp(record, followers));
    // The tolerance of 5 mHz is 50 ms of this ramp.
    assert_eq!(usual(&[(1000, 142)]), Some((90.0, true)));
    assert_eq!(usual(&[(1000, 162)]), Some((110.0, false)));
    assert_eq!(usual(&[(991, 40), (9, 402)]), Some((0.0, true)));
    assert_eq!(usual(&[(980, 40), (20, 402)]), Some((350.0, false)));
    assert_eq!(usual(&[(1000, -200)]), Some((2930.0, false)), "ahead, on what the last step passed");

    let slow = Stage { average_ms: 200, ..Stage::default() };
    assert_eq!(lag(slow, &|record| ramp(record, &[(1000, 242)])), Some((90.0, true)));
    let small = |record: &mut Record| {
        ramp(record, &[(999, 402)]);
        record.run.feeders[0].devices -= 1;
        record.parts[0].summary.devices -= 1;
    };
    assert_eq!(lag(Stage::default(), &small), None);
    let no_majority = |record: &mut Record| {
        ramp(record, &[(1000, 402)]);
        record.run.faults.push(fault("pause", &["coordinator:0", "coordinator:1"], 4000..4100));
    };
    assert_eq!(lag(Stage::default(), &no_majority), None);
}
