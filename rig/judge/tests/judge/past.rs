//! The past counts as acked.

use nordlicht_judge::Verdict;
use nordlicht_record::past::{History, PastFile, PastMinute, PastSpan, SealedCopy, SpanCopy, Unsealed};
use nordlicht_record::servers::Disk;
use nordlicht_record::{Fault, Numbers, Record};

use crate::claims::claim;
use crate::stage::{Stage, fault, found, judged};

fn copy(gateway: u16, named_ms: Option<i64>) -> SealedCopy {
    let named_us = named_ms.map(|ms| ms * 1000);
    SealedCopy { gateway, file: "f".into(), bytes: 1000, named_us, kept: true, readings: 50, checksum: 7 }
}

/// With one file of feeder 0, on gateways 2 and 3. The run's own readings are on 0 and 1.
fn with_past(doctor: impl FnOnce(&mut Record)) -> Verdict {
    judged(Stage::default(), |record| {
        record.run.history = Some(History { from_window: 300, until_window: 600, every: 300 });
        record.run.cluster.gateways = 4;
        record.disks.extend([2, 3].map(|gateway| Disk { gateway, ..record.disks[0] }));
        let (feeders, gateways) = (Numbers(vec![0]), Numbers(vec![2, 3]));
        record.past_files = vec![PastFile {
            file: "f".into(),
            from_window: 300,
            feeders,
            gateways,
            readings: 50,
            checksum: 7,
        }];
        let minute = PastMinute { window: 300, readings: 50, ..PastMinute::default() };
        record.past_minutes = vec![minute, PastMinute { aggregator: Some(0), ..minute }];
        record.sealed = vec![copy(2, None), copy(3, None)];
        doctor(record);
    })
}

fn kill_for_good(record: &mut Record, nodes: &[&str]) {
    record.run.faults = vec![Fault { until_us: None, ..fault("kill", nodes, 1000..1000) }];
}

#[test]
fn each_file_stays_whole_on_two_gateways_in_two_sites() {
    let report = with_past(|_| {}).report;
    assert_eq!(
        (report.safe, report.live, report.history_bytes, report.copied_bytes),
        (true, true, Some(1000), 0)
    );
    assert_eq!(found(&with_past(|record| record.sealed[0].kept = false)), [("lost", 50)]);
    assert_eq!(found(&with_past(|record| record.sealed[0].readings = 49)), [("lost", 50)]);
    assert_eq!(found(&with_past(|record| record.sealed[0].checksum = 8)), [("lost", 50), ("invented", 1)]);
    assert_eq!(found(&with_past(|record| record.sealed = vec![copy(u16::MAX, None)])), []);
    let in_one_site = with_past(|record| (record.run.sites, record.sealed[1]) = (2, copy(0, Some(100))));
    assert_eq!(found(&in_one_site), [("lost", 50)]);
    assert_eq!(
        found(&with_past(|record| kill_for_good(record, &["gateway:2", "gateway:3"]))),
        [("unreadable", 50)]
    );
}

#[test]
fn a_dead_gateways_files_are_copied_again_once_the_repair_is_due_and_not_claimed_before() {
    let dead = |repair_after_s, copied_ms: Option<i64>| {
        let verdict = with_past(|record| {
            kill_for_good(record, &["gateway:2"]);
            record.run.repair_after_s = repair_after_s;
            record.sealed.extend(copied_ms.map(|ms| copy(0, Some(ms))));
            record.claims.extend(copied_ms.map(|_| claim(4000, &[], "")));
        });
        (found(&verdict), verdict.report.copied_bytes)
    };
    assert_eq!(dead(600.0, None), (vec![], 0));
    assert_eq!(dead(1.0, None), (vec![("lost", 50)], 0));
    assert_eq!(dead(1.0, Some(3900)), (vec![], 1000));
    assert_eq!(dead(1.0, Some(4100)), (vec![("false_health", 1)], 1000));
}

#[test]
fn each_minute_is_published_with_its_sums() {
    let answered =
        |change: fn(&mut PastMinute)| found(&with_past(|record| change(&mut record.past_minutes[1])));
    assert_eq!(answered(|row| row.watt_eighths += 1), [("wrong_totals", 1)]);
    assert_eq!(answered(|row| (row.readings, row.stale) = (49, true)), [("windows left stale", 1)]);
    assert_eq!(answered(|row| (row.window, row.readings) = (0, 0)), [("unpublished windows", 1)]);
}

#[test]
fn a_file_counts_until_the_fault_that_took_it() {
    let false_health = |claim_ms| {
        let verdict = with_past(|record| {
            let kill =
                |disk: &str, ms| Fault { disk: Some(disk.into()), ..fault("kill", &["gateway:2"], ms) };
            record.run.faults =
                vec![kill("torn", 1000..1100), kill("old", 2000..2100), kill("empty", 4000..4100)];
            record.sealed[0] = copy(2, Some(6000));
            record.claims = vec![claim(claim_ms, &[], "")];
        });
        verdict.report.violations.false_health
    };
    assert_eq!([3500, 5500, 6500].map(false_health), [0, 1, 0]);
}

/// With one span of feeder 0 in the logs of gateways 2 and 3, just before the run.
fn with_unsealed(doctor: impl FnOnce(&mut Record)) -> Vec<(&'static str, u64)> {
    found(&with_past(|record| {
        let until_window = record.stored.iter().map(|it| it.window).min().unwrap();
        let window = until_window - 50;
        let unsealed = Unsealed { horizon_from_window: window, until_window, ..Unsealed::default() };
        (record.run.history, record.run.unsealed) = (None, Some(unsealed));
        (record.past_files, record.sealed) = Default::default();
        let (gateways, readings, checksum) = (Numbers(vec![2, 3]), 50, 7);
        record.past_spans = vec![PastSpan { feeder: 0, window, gateways, readings, checksum }];
        let copy = |gateway| SpanCopy { gateway, window, readings, checksum, ..SpanCopy::default() };
        record.span_copies = vec![copy(2), copy(3)];
        doctor(record);
    }))
}

#[test]
fn each_unsealed_span_ends_whole_on_two_gateways_and_once_on_each() {
    assert_eq!(with_unsealed(|_| {}), []);
    assert_eq!(with_unsealed(|record| record.span_copies[0].readings = 49), [("lost", 50)]);
    assert_eq!(with_unsealed(|record| record.span_copies[0].checksum = 8), [("lost", 50), ("invented", 1)]);
    let third = |change: fn(&mut SpanCopy)| {
        with_unsealed(|record| {
            record.span_copies.push(SpanCopy { gateway: 0, ..record.span_copies[0] });
            change(&mut record.span_copies[2]);
        })
    };
    assert_eq!(third(|it| it.readings = 20), []);
    assert_eq!(third(|it| it.readings = 53), [("double_counted", 3)]);
    assert_eq!(third(|it| it.window -= 50), [("invented", 50)]);
    let in_one_site = with_unsealed(|record| (record.run.sites, record.span_copies[1].gateway) = (2, 0));
    assert_eq!(in_one_site, [("lost", 50)]);
}

#[test]
fn a_dead_gateways_unsealed_spans_are_refilled_and_not_claimed_before() {
    let dead = |refilled_ms: Option<i64>| {
        with_unsealed(|record| {
            kill_for_good(record, &["gateway:2"]);
            let heir = |ms| SpanCopy { gateway: 0, synced_us: Some(ms * 1000), ..record.span_copies[0] };
            record.span_copies.extend(refilled_ms.map(heir));
            record.claims.extend(refilled_ms.map(|_| claim(4000, &[], "")));
        })
    };
    assert_eq!(dead(None), [("lost", 50)]);
    assert_eq!(dead(Some(3900)), []);
    assert_eq!(dead(Some(4100)), [("false_health", 1)]);
}
