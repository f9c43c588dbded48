//! What the API says of copies, losses and pages must be what the disks show.

use std::ops::Range;

use nordlicht_judge::Figure;
use nordlicht_record::past::SealedCopy;
use nordlicht_record::servers::{Claim, Disk, Page};
use nordlicht_record::{Fault, Numbers, Record};

use crate::stage::{FIRST_WINDOW, Stage, fault, judged};

const ALL: [u16; 4] = [0, 1, 2, 3];

pub fn claim(ms: i64, one_copy: &[u16], pids: &str) -> Claim {
    let (asked_us, one_copy) = (ms * 1000, Numbers(one_copy.to_vec()));
    Claim { asked_us, at_us: asked_us + 1000, one_copy, pids: pids.into(), ..Claim::default() }
}

/// Whether the last of the claims is false. Before the faults, the API has claimed two copies.
fn is_false(doctor: impl FnOnce(&mut Record), last: Claim) -> bool {
    let verdict = judged(Stage::default(), |record| {
        record.claims = vec![claim(500, &[], "10 11"), last];
        doctor(record);
    });
    assert!(verdict.report.violations.false_health <= 1, "{verdict}");
    verdict.report.violations.false_health == 1
}

#[test]
fn a_death_may_take_a_second_to_show() {
    let killed = |record: &mut Record| record.run.faults = vec![fault("kill", &["gateway:1"], 2000..4000)];
    let two_copies = [2990, 3010, 3990, 4010].map(|ms| is_false(killed, claim(ms, &[], "10 11")));
    assert_eq!(two_copies, [false, true, true, false]);
    assert!(!is_false(killed, claim(3010, &ALL, "10 -")));
    assert!(is_false(killed, claim(3010, &ALL[1..], "10 -")));
    let from_outside = |record: &mut Record| {
        killed(record);
        record.run.faults[0].outside = true;
    };
    assert!(!is_false(from_outside, claim(3010, &[], "10 12")));
}

#[test]
fn an_emptied_disk_is_no_copy_beside_its_next_boot_until_it_is_refilled() {
    let emptied = |record: &mut Record| {
        record.run.faults =
            vec![Fault { disk: Some("empty".into()), ..fault("kill", &["gateway:1"], 2000..2100) }];
        for copy in
            record.copies.iter_mut().filter(|copy| copy.gateway == 1 && copy.synced_us < Some(2_100_000))
        {
            copy.synced_us = Some(3_500_000);
        }
    };
    let claims = [(2200, "10 11"), (2200, "10 12"), (3100, "10 11"), (3600, "10 12")];
    assert_eq!(claims.map(|(ms, pids)| is_false(emptied, claim(ms, &[], pids))), [false, true, true, false]);
}

#[test]
fn readings_on_no_running_gateway_are_reported_and_no_loss_is_invented() {
    let gone = |record: &mut Record| {
        record.run.faults = vec![Fault { until_us: None, ..fault("kill", &["gateway:all"], 7000..7000) }];
    };
    assert!(is_false(gone, claim(8100, &ALL, "- -")));
    assert!(!is_false(gone, Claim { no_copy: Numbers(ALL.into()), ..claim(8100, &ALL, "- -") }));

    let loss = || Claim { lost: Numbers(vec![2]), ..claim(5000, &[], "10 11") };
    assert!(is_false(|_| {}, loss()));
    let both_torn = |second: std::ops::Range<i64>| {
        let torn = |node, during| Fault { disk: Some("torn".into()), ..fault("kill", &[node], during) };
        let faults = vec![torn("gateway:0", 2000..2100), torn("gateway:1", second)];
        is_false(|record| record.run.faults = faults, loss())
    };
    assert_eq!([both_torn(2050..2150), both_torn(3000..3100)], [false, true]);
    assert!(!is_false(
        |record| record.stored.retain(|row| (row.feeder, row.window) != (2, FIRST_WINDOW)),
        loss()
    ));
}

#[test]
fn a_page_without_an_acked_reading_must_be_stale() {
    let false_health = |readings, stale| {
        let verdict = judged(Stage { trace_one_in: 1, ..Stage::default() }, |record| {
            // Of these ten windows, five are acked by then.
            let (from_window, until_window, asked_us) = (FIRST_WINDOW, FIRST_WINDOW + 10, 1_100_000);
            record.pages = vec![Page {
                asked_us,
                at_us: asked_us,
                from_window,
                until_window,
                readings,
                stale,
                ..Page::default()
            }];
        });
        verdict.report.violations.false_health
    };
    assert_eq!([false_health(5, false), false_health(4, false), false_health(4, true)], [0, 1, 0]);
}

#[test]
fn the_time_on_one_copy_ends_when_any_aggregator_claims_two() {
    let one_copy_s =
        |claims: Vec<Claim>| judged(Stage::default(), |record| record.claims = claims).report.one_copy_s;
    let other = Claim { aggregator: 1, ..claim(3000, &[], "") };
    assert_eq!(one_copy_s(vec![claim(1000, &[1], ""), claim(2000, &[2], ""), other]), Figure(2.0));
    assert_eq!(one_copy_s(vec![claim(1000, &[1], ""), claim(8000, &[1], "")]), Figure(7.0));
}

#[test]
fn a_gateway_that_has_dropped_a_sealed_file_may_have_been_a_holder() {
    let with_file = |windows: Range<u64>, keepers: [u16; 2]| {
        let doctor = |record: &mut Record| {
            record.run.cluster.gateways = 4;
            record.disks.extend([2, 3].map(|gateway| Disk { gateway, ..record.disks[0] }));
            record.run.faults = vec![fault("kill", &["gateway:1"], 2000..4000)];
            let file = format!("{}-{}-0", windows.start, windows.end);
            let copy =
                |gateway, kept| SealedCopy { gateway, kept, file: file.clone(), ..SealedCopy::default() };
            record.sealed = vec![copy(keepers[0], true), copy(keepers[1], true), copy(2, false)];
        };
        is_false(doctor, claim(3500, &[], "10 11"))
    };
    assert!(!with_file(FIRST_WINDOW - 10..FIRST_WINDOW + 50, [0, 1]));
    assert!(with_file(FIRST_WINDOW - 10..FIRST_WINDOW + 5, [0, 1]));
    assert!(with_file(FIRST_WINDOW - 10..FIRST_WINDOW + 50, [0, 3]));
}

#[test]
fn two_disks_that_are_torn_together_may_name_only_feeders_that_had_no_other_holder() {
    let is_invented = |feeder, second_ms| {
        let doctor = |record: &mut Record| {
            record.run.cluster.gateways = 3;
            record.disks.push(Disk { gateway: 2, ..record.disks[0] });
            let moved = record.copies.iter_mut().filter(|copy| copy.feeder == 3 && copy.gateway == 0);
            moved.for_each(|copy| copy.gateway = 2);
            let torn = |node, ms| Fault { disk: Some("torn".into()), ..fault("kill", &[node], ms..ms + 100) };
            record.run.faults = vec![torn("gateway:0", 2000), torn("gateway:1", second_ms)];
        };
        is_false(doctor, Claim { lost: Numbers(vec![feeder]), ..claim(5000, &ALL, "10 11") })
    };
    assert_eq!([is_invented(2, 2050), is_invented(3, 2050), is_invented(2, 3000)], [false, true, true]);
}
