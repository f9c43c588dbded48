//! A clean record gives the figures that its stage dictates, and a broken one gives none.

use nordlicht_judge::{Figure, check, judge};
use nordlicht_record::devices::{Overdue, Wait};
use nordlicht_record::{CoreGroup, Outcome, Process, Record};
use serde_json::{Value, json};

use crate::stage::{FIRST_WINDOW, Stage, fault, found, judged};

#[test]
fn a_clean_record_passes_with_the_staged_figures() {
    let dir = tempfile::tempdir().unwrap();
    Stage::default().write(dir.path());
    let verdict = check(dir.path()).unwrap();
    assert_eq!((verdict.exit_code(), found(&verdict)), (0, vec![]));
    assert!(verdict.to_string().ends_with("PASS: safe, live, on time\n"));

    let mut report: Value =
        serde_json::from_slice(&std::fs::read(dir.path().join("report.json")).unwrap()).unwrap();
    let mut take = |pointer| report.pointer_mut(pointer).unwrap().take().as_f64().unwrap();
    assert!((1.0..20.0).contains(&take("/readings/bytes_each")));
    assert!((246.0..=252.0).contains(&take("/readings/ack_p99_ms")));
    assert_eq!(report["recovery"]["goodput_per_s"].take().as_array().unwrap()[1..8], [1000; 7]);
    // In both regions, some device samples in the very millisecond of each step.
    let edge = |at| {
        json!({ "at": at, "owed": 200, "missed": 0, "p50_ms": 34.0, "p99_ms": 39.0, "p999_ms": 39.0,
            "raw_p99_ms": 39.0,
            "floor_p99_ms": 14.0, "worst_region_p99_ms": 39.0, "worst_feeder_on_time": 1.0 })
    };
    let expected = json!({
        "safe": true, "live": true, "on_time": true, "void": false, "simulator_lag_p99_ms": 0.0,
        "violations": { "lost": 0, "double_counted": 0, "invented": 0, "wrong_totals": 0, "wrong_coverage": 0,
            "deposed_applied": 0, "out_of_order_applied": 0, "epoch_reused": 0, "held_past_lease": 0,
            "false_activations": 0, "wrong_way": 0, "false_health": 0, "crashes": 0 },
        "edges": [edge(1.0), edge(3.0)], "loop_p99_ms": 39.0, "lag_p99_ms": null, "wrong_way_ms": 39.0,
        "tracking": 1.0, "takeover_ms": null,
        "over_limit_s": 0.0, "needless_reversions": 0,
        "readings": { "sampled": 8000, "acked": 8000, "refused": 0, "unacked": 0, "acked_per_s": 1000.0,
            "peak_offered_per_s": 1000, "per_datagram": 1.0, "ack_p99_ms": null, "bytes_each": null,
            "per_server_cpu_s": 16000.0, "per_simulator_cpu_s": null },
        "recovery": { "live_again_s": null, "drain_per_s": null, "goodput_share": null, "goodput_per_s": null },
        "gateway_growth_mb": null, "cores": {},
        "window_age_p99_ms": 100.0, "backlog_drain_s": null, "one_copy_s": 0.0, "copied_bytes": 0, "history_bytes": null, "server_peak_rss_mb": 40.0,
        "grid": { "min_hz": 49.7, "max_hz": 50.0 },
    });
    assert_eq!(report, expected);
    let page = std::fs::read_to_string(dir.path().join("report.html")).unwrap();
    assert!(page.contains("staged &lt;b&gt;.toml") && !page.contains("NaN"));
}

#[test]
fn a_missing_or_truncated_file_is_an_error_that_names_it() {
    let dir = tempfile::tempdir().unwrap();
    Stage::default().write(dir.path());
    let folders = ["record", "record/devices/part-1"].map(|folder| dir.path().join(folder));
    let entries = folders.iter().flat_map(|folder| folder.read_dir().unwrap());
    let files: Vec<_> = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).collect();
    assert_eq!(files.len(), 30);
    for path in files {
        let (whole, name) = (std::fs::read(&path).unwrap(), path.to_str().unwrap());
        for kept in [0, whole.len() / 2, whole.len() - 2] {
            std::fs::write(&path, &whole[..kept]).unwrap();
            assert!(check(dir.path()).unwrap_err().to_string().contains(name), "{kept} bytes of {name}");
        }
        std::fs::remove_file(&path).unwrap();
        assert!(check(dir.path()).unwrap_err().to_string().contains(name));
        std::fs::write(&path, whole).unwrap();
    }
}

#[test]
fn no_evidence_can_be_left_out_and_pass() {
    let omissions: [fn(&mut Record); 13] = [
        |record| drop(record.parts.pop()),
        |record| record.parts[1].windows.clear(),
        |record| record.parts[1].steps.clear(),
        |record| record.parts[1].responses.clear(),
        |record| record.parts[1].delays.clear(),
        |record| record.parts[1].commands.clear(),
        |record| record.parts[0].frequency.clear(),
        |record| record.parts.iter_mut().for_each(|part| part.heard.clear()),
        |record| record.grants.clear(),
        |record| record.published.clear(),
        |record| record.stored.clear(),
        |record| record.copies.clear(),
        |record| record.disks.clear(),
    ];
    let clean = Stage::default().play();
    for (index, omit) in omissions.iter().enumerate() {
        let mut record = clean.clone();
        omit(&mut record);
        assert!(judge(&record).ok().is_none_or(|verdict| verdict.exit_code() == 1), "omission {index}");
    }
}

#[test]
fn a_slow_simulator_voids_all_but_a_safety_failure() {
    let slow = |record: &mut Record| {
        let delays = record.parts.iter_mut().flat_map(|part| &mut part.delays);
        delays.filter(|row| row.wait == Wait::Lag).for_each(|row| row.up_to_us = 5001);
    };
    let late = || Stage { silent: |ms| ms == 1020, ..Stage::default() };
    assert_eq!(judged(late(), slow).exit_code(), 3);
    assert_eq!(judged(Stage { appends: 2, ..late() }, slow).exit_code(), 1);
}

#[test]
fn a_void_drill_shows_the_edges_for_which_nine_tenths_of_the_fleet_were_simulated_on_time() {
    // The second part answers a second late, and its simulator is late around the first edge only.
    let summary = |late_devices| {
        let verdict = judged(Stage::default(), |record| {
            record.parts[0].summary.devices = 200 - late_devices;
            let part = &mut record.parts[1];
            part.summary.devices = late_devices;
            part.delays.iter_mut().filter(|row| row.wait == Wait::Lag).for_each(|row| row.up_to_us = 5001);
            part.responses.iter_mut().for_each(|row| row.after_us += 1_000_000);
            part.summary.late_stretches = vec![(1_090_000, 1_300_000)];
        });
        assert_eq!((verdict.exit_code(), verdict.report.on_time), (3, false));
        verdict.to_string()
    };
    let (tenth, more) = (summary(20), summary(21));
    assert!(tenth.contains("2 of 2 edges, and had a p99 of 39.0 ms at 1 s, 1039.0 ms at 3 s."), "{tenth}");
    assert!(more.contains("1 of 2 edges, and had a p99 of 1039.0 ms at 3 s."), "{more}");
}

#[test]
fn a_late_or_missing_command_fails_the_edge_and_tracking() {
    let verdict = judged(Stage { silent: |ms| ms == 1020, ..Stage::default() }, |_| {});
    let report = &verdict.report;
    assert_eq!((report.loop_p99_ms, report.on_time, verdict.exit_code()), (Some(Figure(269.0)), false, 1));
    assert_eq!((report.edges[0].worst_feeder_on_time, report.edges[1].p99_ms), (0.0, Figure(39.0)));
    // The old activation is wrong from 150 ms after the step until 264.5 ms, on average.
    assert!((report.tracking.unwrap() - (1.0 - 114.5 / 8000.0)).abs() < 0.0005);

    let verdict = judged(Stage { silent: |ms| (1001..3020).contains(&ms), ..Stage::default() }, |_| {});
    assert_eq!(verdict.report.edges[0].missed, 200);
    assert_eq!(serde_json::to_value(&verdict.report).unwrap()["loop_p99_ms"], "inf");
}

#[test]
fn an_overload_counts_while_batteries_have_no_full_order() {
    // From 1 s to 3 s they give all that they can, and follow that order wholly from 1.2 s to 3 s.
    let overloaded = judged(Stage::default(), |record| record.run.feeders[2].limit_w = 49_000);
    assert_eq!(overloaded.report.over_limit_s, 5.0);
    let within_margin = judged(Stage::default(), |record| record.run.feeders[2].limit_w = 49_100);
    assert_eq!(within_margin.report.over_limit_s, 0.0);
}

#[test]
fn a_held_reading_means_that_the_backlog_never_drained() {
    let held = |reading: &nordlicht_wire::Reading| {
        if reading.head.window().0 == FIRST_WINDOW + 9 { Outcome::Held } else { Outcome::Acked }
    };
    let verdict = judged(Stage { outcome: held, ..Stage::default() }, |record| {
        record.run.faults.push(fault("kill", &["gateway:0"], 4000..5000));
    });
    assert_eq!((found(&verdict), verdict.report.live), (vec![("unacked", 200)], false));
    assert_eq!(verdict.report.backlog_drain_s, Some(Figure(f64::INFINITY)));
}

#[test]
fn the_backlog_has_drained_when_nothing_from_the_fault_is_overdue() {
    let verdict = judged(Stage::default(), |record| {
        record.run.faults.push(fault("drop_acks", &[], 1000..2000));
        let overdue = |from_us, until_us| Overdue { from_us, until_us };
        record.parts[0].overdue = vec![overdue(3_000_000, 4_200_000), overdue(7_000_000, 7_400_000)];
        record.parts[1].overdue = vec![overdue(4_100_000, 4_500_000)];
    });
    assert_eq!(verdict.report.backlog_drain_s, Some(Figure(2.5)));
}

#[test]
fn usage_is_compared_with_the_calm_over_all_lives_of_a_node() {
    let life = |node: &str, cpu_s, peak_rss_mb| Process {
        node: node.into(),
        cpu_s,
        peak_rss_mb,
        ..Process::default()
    };
    let report = judged(Stage::default(), |record| {
        record.run.calm_s = 2.0;
        record.run.cores =
            vec![CoreGroup { name: "gateways".into(), nodes: vec!["gateway:0".into()], cores: 2 }];
        record.run.processes = vec![
            Process { calm_cpu_s: 1.0, calm_rss_mb: Some(30.0), ..life("gateway:0", 3.0, 40.0) },
            life("gateway:0", 5.0, 100.0),
            Process { calm_rss_mb: Some(1.0), ..life("relay:0", 7.0, 900.0) },
        ];
    })
    .report;
    let gateways = report.cores["gateways"];
    assert_eq!((gateways.calm_busy, gateways.busy, report.gateway_growth_mb), (Some(0.25), 0.5, Some(70.0)));
}

#[test]
fn new_readings_are_live_again_after_the_last_window_with_late_acks() {
    let recovery = |late_until_us| {
        let verdict = judged(Stage::default(), |record| {
            record.run.faults.push(fault("pause", &["gateway:0"], 2000..3000));
            record.run.recovery.live_again_s = Some(2.0);
            let rows = record.parts.iter_mut().flat_map(|part| &mut part.windows);
            rows.filter(|row| row.start_us < late_until_us)
                .for_each(|row| row.acked_late = Some(row.acked / 10));
        });
        (verdict.report.recovery.live_again_s.unwrap().0, verdict.report.live)
    };
    let outcomes = [2_500_000, 4_500_000, 9_000_000].map(recovery);
    assert_eq!(outcomes, [(0.0, true), (1.6, true), (f64::INFINITY, false)]);
}
