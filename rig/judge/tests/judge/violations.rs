//! Each broken promise is caught, under its own name.

use nordlicht_judge::Verdict;
use nordlicht_record::devices::{Listed, Wait};
use nordlicht_record::servers::{Published, Signed};
use nordlicht_record::{Crash, Entry, Outcome, Record, SECOND, Tally};
use nordlicht_store::Row;
use nordlicht_wire::{FeederId, Interval, Reading, State, Values};

use crate::stage::{FIRST_WINDOW, Stage, fault, found, grant, judged};

const WINDOW: u64 = FIRST_WINDOW + 20;
const TWIN_W: i32 = 4_321;

fn is_target(feeder: FeederId, rows: &[Row]) -> bool {
    feeder == 3 && rows[0].window.0 == WINDOW
}

#[track_caller]
fn assert_unsafe(verdict: &Verdict, expected: &[(&str, u64)]) {
    assert_eq!(found(verdict), expected, "{verdict}");
    assert_eq!((verdict.report.safe, verdict.exit_code()), (false, 1));
    let violations = serde_json::to_value(verdict.report.violations).unwrap();
    assert_eq!(violations[expected[0].0], expected[0].1);
}

/// The verdicts with every device traced, and with none, so that the tallies alone must show it.
fn traced_and_not(stage: fn() -> Stage) -> [Verdict; 2] {
    [1, u32::MAX].map(|trace_one_in| judged(Stage { trace_one_in, ..stage() }, |_| {}))
}

fn doctor_final(change: impl FnOnce(&mut Published)) -> Verdict {
    let target = |row: &&mut Published| row.feeder == Some(3) && row.window == WINDOW;
    judged(Stage::default(), |record| change(record.published.iter_mut().find(target).unwrap()))
}

#[test]
fn a_reading_removed() {
    let stage = || Stage {
        tamper: |_, feeder, rows| rows.truncate(rows.len() - usize::from(is_target(feeder, rows))),
        ..Stage::default()
    };
    for verdict in traced_and_not(stage) {
        // Three aggregates still count it.
        assert_unsafe(&verdict, &[("lost", 1), ("wrong_totals", 3), ("wrong_coverage", 3)]);
        assert!(verdict.to_string().contains(&format!("feeder 3, window {WINDOW}")));
    }
}

#[test]
fn a_reading_with_one_copy() {
    let stage = || Stage {
        tamper: |gateway, feeder, rows| {
            rows.truncate(rows.len() - usize::from(gateway == 1 && is_target(feeder, rows)))
        },
        ..Stage::default()
    };
    traced_and_not(stage).iter().for_each(|verdict| assert_unsafe(verdict, &[("lost", 1)]));
}

#[test]
fn an_ack_before_the_second_fsync_though_both_copies_are_there() {
    let [traced, untraced] = traced_and_not(|| Stage { copy_fsync_ms: Some(51), ..Stage::default() });
    assert_unsafe(&traced, &[("lost", 43 * 200)]);
    assert_unsafe(&untraced, &[("lost", 43 * 4)]);
    for verdict in traced_and_not(|| Stage { copy_fsync_ms: None, ..Stage::default() }) {
        assert_unsafe(&verdict, &[("lost", 43 * 200)]);
    }
}

#[test]
fn a_reading_stored_twice_in_one_log() {
    assert_unsafe(&judged(Stage { appends: 2, ..Stage::default() }, |_| {}), &[("double_counted", 43 * 200)]);
}

#[test]
fn a_reading_that_nobody_sampled() {
    let tamper = |_, feeder, rows: &mut Vec<Row>| {
        rows.extend(is_target(feeder, rows).then_some(Row { seat: 60, ..rows[0] }))
    };
    assert_unsafe(&judged(Stage { tamper, ..Stage::default() }, |_| {}), &[("invented", 1)]);
}

#[test]
fn two_devices_readings_swapped_which_no_sum_shows() {
    let tamper = |_, feeder, rows: &mut Vec<Row>| {
        if is_target(feeder, rows) {
            (rows[0].values, rows[1].values) = (rows[1].values, rows[0].values);
        }
    };
    let verdict = judged(Stage { tamper, trace_one_in: u32::MAX, ..Stage::default() }, |_| {});
    assert_unsafe(&verdict, &[("lost", 1), ("invented", 1)]);
}

#[test]
fn one_copy_with_another_value() {
    let tamper = |gateway, feeder, rows: &mut Vec<Row>| {
        rows[0].values.power_w += i32::from(gateway == 1 && is_target(feeder, rows));
    };
    assert!(judged(Stage { tamper, ..Stage::default() }, |_| {}).report.violations.invented > 0);
}

/// The stage's record, in which a twin of feeder 3's seat 0 had another reading acked in [`WINDOW`].
fn with_a_twin(twin_of: fn(Listed) -> Listed, tamper: fn(u16, FeederId, &mut Vec<Row>)) -> Verdict {
    judged(Stage { trace_one_in: 1, tamper, ..Stage::default() }, |record| {
        let part = &mut record.parts[1];
        let listed =
            part.readings.iter().find(|it| (it.feeder, it.window, it.seat) == (3, WINDOW, 0)).unwrap();
        let twin = twin_of(*listed);
        let values = Values::new(twin.power_w, twin.frequency_mhz, State(twin.state));
        let tally = Tally::of(&Entry { seat: 0, slot: twin.slot, interval: Interval::Ms200, values });
        part.readings.push(twin);
        let row = part.windows.iter_mut().find(|it| (it.feeder, it.window) == (3, WINDOW)).unwrap();
        (row.sampled, row.acked) = (row.sampled + 1, row.acked + 1);
        row.sampled_watt_eighths += tally.watt_eighths;
        row.sampled_frequency_sum_mhz += tally.frequency_sum_mhz;
        row.sampled_checksum = row.sampled_checksum.wrapping_add(tally.checksum);
        (row.acked_watt_eighths, row.acked_frequency_sum_mhz, row.acked_checksum) =
            (row.sampled_watt_eighths, row.sampled_frequency_sum_mhz, row.sampled_checksum);
        (part.summary.sampled, part.summary.acked) = (part.summary.sampled + 1, part.summary.acked + 1);
        for wait in [Wait::Lag, Wait::Ack] {
            part.delays.iter_mut().find(|it| it.wait == wait).unwrap().count += 1;
        }
    })
}

#[test]
fn of_two_acked_readings_for_one_slot_both_must_be_stored() {
    let both = |_, feeder, rows: &mut Vec<Row>| {
        let first = *rows.iter().find(|row| row.seat == 0).unwrap();
        let twin = Row { values: Values { power_w: TWIN_W, ..first.values }, ..first };
        rows.extend(is_target(feeder, rows).then_some(twin));
    };
    // The stage's aggregates count only the first.
    let other_power = |first| Listed { power_w: TWIN_W, ..first };
    assert_eq!(found(&with_a_twin(other_power, both)), [("wrong_totals", 2)]);
    assert_eq!(with_a_twin(other_power, |_, _, _| {}).report.violations.lost, 1);
}

#[test]
fn equal_samples_of_one_slot_are_one_reading_which_must_be_stored() {
    let sampled_again = |first: Listed| Listed { sampled_us: first.sampled_us + 3 * SECOND, ..first };
    assert_eq!(found(&with_a_twin(sampled_again, |_, _, _| {})), []);
    let drop_it = |_, feeder, rows: &mut Vec<Row>| {
        if is_target(feeder, rows) {
            rows.retain(|row| row.seat != 0);
        }
    };
    assert!(with_a_twin(sampled_again, drop_it).report.violations.lost > 0);
    let settled_twice = |first| first;
    assert_eq!(with_a_twin(settled_twice, |_, _, _| {}).report.violations.lost, 1);
}

#[test]
fn a_final_window_that_changes() {
    let then = |change: fn(&mut Published)| {
        judged(Stage::default(), |record| {
            let row =
                record.published.iter_mut().find(|it| it.feeder == Some(3) && it.window == WINDOW).unwrap();
            row.is_final = true;
            let mut later = Published { at_us: row.at_us + 1, ..*row };
            change(&mut later);
            record.published.push(later);
        })
    };
    assert_eq!(found(&then(|row| row.aggregator = 1)), []);
    assert_eq!(found(&then(|row| (row.aggregator, row.is_final) = (1, false))), []);
    assert_unsafe(&then(|row| (row.aggregator, row.median_hz) = (1, Some(50.001))), &[("wrong_totals", 1)]);
    assert_unsafe(&then(|row| row.is_final = false), &[("wrong_totals", 1)]);
}

#[test]
fn a_total_doubled() {
    assert_unsafe(&doctor_final(|row| row.power_w *= 2.0), &[("wrong_totals", 1)]);
    let both =
        |row: &mut Published| (row.power_w, row.watt_eighths) = (2.0 * row.power_w, 2 * row.watt_eighths);
    assert_unsafe(&doctor_final(both), &[("wrong_totals", 1)]);
    assert_unsafe(&doctor_final(|row| row.readings *= 2), &[("double_counted", 1), ("wrong_totals", 1)]);
}

#[test]
fn a_window_that_never_catches_up() {
    let empty = |row: &mut Published| {
        let Published { at_us, region, feeder, window, enrolled, .. } = *row;
        *row = Published {
            at_us,
            afterwards: true,
            region,
            feeder,
            window,
            enrolled,
            partial: true,
            ..Published::default()
        };
    };
    assert_unsafe(&doctor_final(empty), &[("wrong_totals", 1)]);
    let admitted = doctor_final(|row| {
        empty(row);
        row.stale = true;
    });
    assert_eq!((found(&admitted), admitted.report.safe), (vec![("unpublished windows", 1)], true));
}

#[test]
fn coverage_misstated() {
    let changes: [fn(&mut Published); 4] = [
        |row| row.enrolled -= 1,
        |row| row.devices -= 1,
        |row| row.coverage += 1e-6,
        |row| row.partial = true,
    ];
    changes.iter().for_each(|change| assert_unsafe(&doctor_final(change), &[("wrong_coverage", 1)]));
}

#[test]
fn an_early_revision_of_deleted_readings_is_not_partial_without_cause() {
    let early = |partial| {
        let verdict = judged(Stage::default(), |record| {
            record.run.retained_from_window = WINDOW + 1;
            let row = record.published.iter().find(|it| it.feeder == Some(3) && it.window == WINDOW).unwrap();
            let (readings, devices) = (row.readings - 1, row.devices - 1);
            let coverage = devices as f64 / row.enrolled as f64;
            assert!(coverage >= 0.9);
            let early = Published {
                at_us: row.at_us - 1,
                afterwards: false,
                readings,
                devices,
                coverage,
                partial,
                ..*row
            };
            record.published.push(early);
        });
        verdict.report.violations.wrong_coverage
    };
    assert_eq!([early(false), early(true)], [0, 1]);
}

#[test]
fn a_deposed_controllers_command_applied() {
    // The last command is applied from 7.760 s to 7.769 s.
    assert_unsafe(&judged(Stage::default(), |record| grant(record, 2, 1, 7769)), &[("deposed_applied", 2)]);
    assert_eq!(found(&judged(Stage::default(), |record| grant(record, 2, 1, 7770))), []);
    let minority = judged(Stage::default(), |record| {
        grant(record, 2, 1, 4000);
        record.grants.retain(|grant| grant.epoch == 1 || grant.coordinator == 0);
    });
    assert_eq!(found(&minority), []);
}

#[test]
fn a_stale_command_applied() {
    let verdict = judged(Stage { stale_command_at: Some(5100), ..Stage::default() }, |_| {});
    assert_unsafe(&verdict, &[("out_of_order_applied", 1)]);
    let in_trace_only = judged(Stage::default(), |record| {
        let event = record.parts[0].events[30];
        record.parts[0].events.push(event);
    });
    assert_unsafe(&in_trace_only, &[("out_of_order_applied", 1)]);
}

#[test]
fn an_epoch_granted_twice_or_backwards() {
    assert_unsafe(&judged(Stage::default(), |record| grant(record, 1, 1, 4000)), &[("epoch_reused", 2)]);
    assert_unsafe(&judged(Stage::default(), |record| grant(record, 0, 1, 4000)), &[("epoch_reused", 2)]);
    assert_eq!(found(&judged(Stage::default(), |record| grant(record, 1, 0, 4000))), []);
}

#[test]
fn a_device_that_never_reverts() {
    let stage = |devices_revert| Stage { offline: 4000..7000, devices_revert, ..Stage::default() };
    assert_unsafe(&judged(stage(false), |_| {}), &[("held_past_lease", 1)]);
    assert_eq!(found(&judged(stage(true), |_| {})), []);
}

#[test]
fn a_blind_controller_that_keeps_renewing() {
    let verdict = judged(Stage::default(), |record| {
        let mut cut = fault("cut", &["controller:0"], 4000..5600);
        (cut.from, cut.direction) = (vec!["gateway".into(), "relay".into()], nordlicht_record::Direction::In);
        record.run.faults.push(cut);
    });
    // At 5.25 s and 5.5 s, in both regions.
    assert_unsafe(&verdict, &[("held_past_lease", 4)]);
}

#[test]
fn a_false_activation() {
    let activate = |sent_ms: i64, lag_us| {
        judged(Stage::default(), |record| {
            let delays = record.parts.iter_mut().flat_map(|part| &mut part.delays);
            delays.filter(|row| row.wait == Wait::Lag).for_each(|row| row.up_to_us = lag_us);
            let commands = record.parts.iter_mut().flat_map(|part| &mut part.commands);
            commands
                .filter(|row| (row.region, row.received_us) == (0, sent_ms * 1000))
                .for_each(|row| row.activation = 1);
        })
    };
    assert_eq!(found(&activate(3250, 0)), []);
    assert_unsafe(&activate(3500, 0), &[("false_activations", 1)]);
    // A stalled simulator may have read it late, but no command lives for a whole second.
    assert_eq!(activate(3500, 250_000).exit_code(), 3);
    assert_unsafe(&activate(4000, 9_000_000), &[("false_activations", 1)]);
}

#[test]
fn the_time_of_signing_settles_an_activation_that_a_stalled_simulator_read_late() {
    // The event ends at 3 s. The simulator runs 2 s late.
    let activate = |signed_ms: i64, read_ms: i64| {
        judged(Stage::default(), |record| {
            let delays = record.parts.iter_mut().flat_map(|part| &mut part.delays);
            delays.filter(|row| row.wait == Wait::Lag).for_each(|row| row.up_to_us = 2_000_000);
            let commands = record.parts.iter_mut().flat_map(|part| &mut part.commands);
            for row in commands.filter(|row| (row.region, row.received_us) == (0, read_ms * 1000)) {
                row.activation = 1;
                let (at_us, epoch, seq) = (signed_ms * 1000, row.epoch, row.seq);
                record.signed = vec![Signed { host: "a".into(), at_us, region: 0, epoch, seq }];
            }
        })
    };
    assert_eq!(activate(3250, 5000).exit_code(), 3);
    assert_unsafe(&activate(3350, 5000), &[("false_activations", 1)]);
    assert_unsafe(&activate(3500, 3500), &[("false_activations", 1)]);
}

#[test]
fn a_crash() {
    let crash = Crash { node: "relay:1".into(), at_us: 5, cause: "signal 6".into() };
    assert_unsafe(&judged(Stage::default(), |record| record.run.crashes.push(crash)), &[("crashes", 1)]);
}

#[test]
fn what_breaks_liveness_alone() {
    let refuse =
        |reading: &Reading| if reading.head.window().0 == WINDOW { Outcome::TooOld } else { Outcome::Acked };
    let unpublish =
        |record: &mut Record| record.published.retain(|row| row.afterwards || row.window != WINDOW);
    let fail = |record: &mut Record| {
        let failed = Some("no such process".into());
        record.run.faults.push(nordlicht_record::Fault { failed, ..fault("kill", &["relay:0"], 0..1) });
    };
    for (verdict, expected) in [
        (judged(Stage { outcome: refuse, ..Stage::default() }, |_| {}), ("valid readings refused", 200)),
        (judged(Stage::default(), unpublish), ("unpublished windows", 2)),
        (
            judged(Stage { silent: |ms| (4000..6000).contains(&ms), ..Stage::default() }, |_| {}),
            ("needless_reversions", 200),
        ),
        (judged(Stage::default(), fail), ("faults not carried out", 1)),
    ] {
        assert_eq!(found(&verdict), [expected]);
        assert_eq!((verdict.report.safe, verdict.report.live, verdict.exit_code()), (true, false, 1));
    }
}
