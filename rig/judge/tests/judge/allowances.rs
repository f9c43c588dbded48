//! What a scenario excuses, and no more than that.

use nordlicht_judge::{Figure, Kind, Verdict};
use nordlicht_record::devices::{Listed, Reversion};
use nordlicht_record::servers::{Disk, Published};
use nordlicht_record::{Fault, Outcome, Record};
use nordlicht_wire::Reading;

use crate::stage::{FIRST_WINDOW, Stage, fault, found, grant, judged};

fn with_faults(stage: Stage, faults: &[Fault]) -> Verdict {
    judged(stage, |record| record.run.faults = faults.to_vec())
}

fn scored(verdict: &Verdict) -> Vec<f64> {
    verdict.report.edges.iter().map(|edge| edge.at).collect()
}

/// The edge at 1 s gets its first command at 1.25 s.
fn late() -> Stage {
    Stage { silent: |ms| (800..1250).contains(&ms), ..Stage::default() }
}

/// Gives the commands from 1.25 s on to controller 1.
fn hand_over(record: &mut Record) {
    grant(record, 2, 1, 1240);
    for part in &mut record.parts {
        part.commands.iter_mut().filter(|row| row.received_us > 1_240_000).for_each(|row| row.epoch = 2);
        part.events.iter_mut().filter(|row| row.at_us > 1_240_000).for_each(|row| row.epoch = Some(2));
    }
}

#[test]
fn a_controllers_fault_delays_the_clock_by_half_a_second() {
    let paused = |node, at| {
        judged(late(), |record| {
            hand_over(record);
            record.run.faults.push(fault("pause", &[node], at..4000));
        })
    };
    let verdict = paused("controller:0", 700);
    let edge = verdict.report.edges[0];
    assert_eq!((edge.p99_ms, edge.raw_p99_ms), (Figure(69.0), Figure(269.0)));
    assert_eq!((verdict.report.takeover_ms, verdict.exit_code()), (Some(Figure(560.0)), 0));
    assert_eq!(paused("controller:0", 668).report.loop_p99_ms, Some(Figure(101.0)));
    let standby = paused("controller:1", 700).report;
    assert_eq!((standby.loop_p99_ms, standby.takeover_ms), (Some(Figure(269.0)), None));
}

#[test]
fn a_takeover_that_never_comes_is_infinite() {
    let stage = Stage { silent: |ms| ms > 7000, ..Stage::default() };
    let verdict = with_faults(stage, &[fault("kill", &["controller:0"], 7001..9000)]);
    assert_eq!(verdict.report.takeover_ms, Some(Figure(f64::INFINITY)));
}

#[test]
fn a_halted_controllers_last_command_hides_no_slow_takeover() {
    let takeover = |action| {
        let verdict =
            judged(Stage { silent: |ms| (4800..7000).contains(&ms), ..Stage::default() }, |record| {
                grant(record, 2, 1, 6990);
                let commands = record.parts.iter_mut().flat_map(|part| &mut part.commands);
                commands.filter(|row| row.received_us > 6_990_000).for_each(|row| row.epoch = 2);
                record.run.faults.push(fault(action, &["controller:0"], 4000..7500));
            });
        verdict.report.takeover_ms
    };
    assert_eq!(["pause", "kill", "cut"].map(takeover), [Some(Figure(3010.0)), Some(Figure(3010.0)), None]);
}

/// The `nodes` are down from 1.1 to 1.2 s. From 1.25 s on, commands have a new epoch, and devices fall at 6 s.
fn restart(nodes: &[&str], disk: &str, disarms: bool) -> Verdict {
    judged(Stage::default(), |record| {
        hand_over(record);
        let fall = Reversion { at_us: 6_000_000, feeder: 0, owed: true, devices: 200 };
        record.parts[0].reversions.push(fall);
        record.parts[0].summary.reverted += fall.devices;
        let commands = record.parts.iter_mut().flat_map(|part| &mut part.commands);
        commands.filter(|row| row.epoch == 2).for_each(|row| row.disarms = disarms);
        record.run.faults.push(Fault { disk: Some(disk.into()), ..fault("kill", nodes, 1150..1200) });
    })
}

#[test]
fn only_a_restore_excuses_a_stop() {
    let restored = restart(&["coordinator:0", "coordinator:2"], "old", true);
    assert_eq!((found(&restored), scored(&restored)), (vec![], vec![1.0]));
    for (nodes, disk) in [("coordinator:0", "old"), ("coordinator:all", "intact"), ("gateway:all", "old")] {
        assert_eq!(restart(&[nodes], disk, true).report.needless_reversions, 200, "{nodes}, {disk}");
    }
}

#[test]
fn a_restore_that_does_not_start_stopped_is_unsafe() {
    let report = restart(&["coordinator:all"], "old", false).report;
    assert!(report.violations.false_activations > 0 && !report.safe);
}

#[test]
fn a_restored_cluster_must_go_on_commanding() {
    let silent_regions = |silent, others: &[Fault]| {
        let verdict = judged(Stage { silent, ..Stage::default() }, |record| {
            hand_over(record);
            let commands = record.parts.iter_mut().flat_map(|part| &mut part.commands);
            commands.filter(|row| row.epoch == 2).for_each(|row| row.disarms = true);
            let restore =
                Fault { disk: Some("old".into()), ..fault("kill", &["coordinator:all"], 1150..1200) };
            record.run.faults = [&[restore], others].concat();
        });
        let regions = verdict.findings.count(Kind::SilentAfterRestore);
        assert_eq!((verdict.report.safe, verdict.report.live), (true, regions == 0));
        regions
    };
    assert_eq!(silent_regions(|ms| ms > 1200, &[]), 2, "no command ever comes");
    assert_eq!(silent_regions(|ms| (1200..3000).contains(&ms), &[]), 0, "the first comes within 2 s");
    assert_eq!(silent_regions(|ms| (1200..3250).contains(&ms), &[]), 2, "the first comes later");
    let lapse = |ms| (4000..6500).contains(&ms);
    assert_eq!(silent_regions(lapse, &[]), 2, "commands lapse");
    assert_eq!(silent_regions(lapse, &[fault("kill", &["relay:all"], 4000..6000)]), 0, "no relay is left");
}

#[test]
fn a_lost_majority_delays_the_clock_until_two_seconds_after() {
    let majority = ["coordinator:0", "coordinator:2"];
    assert_eq!(with_faults(late(), &[fault("kill", &majority[..1], 0..900)]).exit_code(), 1);
    let brief = with_faults(late(), &[fault("kill", &majority, 0..900)]);
    assert_eq!((scored(&brief), brief.report.edges[0].p99_ms), (vec![1.0, 3.0], Figure(0.0)));
    assert_eq!(scored(&with_faults(late(), &[fault("kill", &majority, 0..1000)])), [3.0]);
}

#[test]
fn only_safety_is_judged_while_too_few_nodes_are_left() {
    let too_few = [
        fault("kill", &["gateway:0"], 800..900),
        fault("pause", &["relay:0", "relay:1"], 800..900),
        fault("stop", &["aggregator:0", "aggregator:1"], 800..900),
        fault("cut", &["controller:0", "controller:1"], 800..900),
    ];
    for fault in too_few {
        let verdict = with_faults(late(), std::slice::from_ref(&fault));
        assert_eq!((scored(&verdict), verdict.exit_code()), (vec![3.0], 0), "{fault:?}");
        assert_eq!(with_faults(Stage { appends: 2, ..late() }, &[fault]).exit_code(), 1);
    }
    let enough = [
        fault("kill", &["relay:0", "aggregator:1", "controller:1", "coordinator:0"], 800..4000),
        fault("full_disk", &["gateway:0", "gateway:1"], 800..4000),
        Fault { from: vec!["aggregator".into()], ..fault("cut", &["relay:1"], 800..4000) },
        Fault { from: vec!["controller".into()], ..fault("cut", &["gateway:all"], 800..4000) },
    ];
    assert_eq!(with_faults(late(), &enough).report.loop_p99_ms, Some(Figure(269.0)));
}

#[test]
fn reversions_are_needless_again_two_seconds_after_the_outage() {
    let stage = || Stage { silent: |ms| (4000..6000).contains(&ms), ..Stage::default() };
    let outage = |until| with_faults(stage(), &[fault("pause", &["relay:0", "relay:1"], 3500..until)]);
    assert_eq!((outage(3800).report.needless_reversions, outage(3700).report.needless_reversions), (0, 200));
}

#[test]
fn a_fall_counts_by_whether_the_device_was_owed_then_and_not_when_it_was_noticed() {
    // All 200 fall at 6 s, and 50 of them are owed nothing until 2 s after they were offline.
    let needless = |offline| {
        let stage = Stage { silent: |ms| (4001..6500).contains(&ms), offline, ..Stage::default() };
        judged(stage, |_| {}).report.needless_reversions
    };
    assert_eq!([4030..4031, 3900..3990, 6030..6031].map(needless), [150, 200, 200]);
}

#[test]
fn a_relay_is_healthy_while_it_reaches_most_coordinators() {
    let cut_from = |from: &str| {
        let cut = Fault { from: vec![from.into()], ..fault("cut", &["relay:0"], 800..900) };
        scored(&with_faults(late(), &[cut, fault("kill", &["relay:1"], 800..900)]))
    };
    assert_eq!([cut_from("coordinator:1"), cut_from("coordinator")], [vec![1.0, 3.0], vec![3.0]]);
}

#[test]
fn a_takeover_in_time_is_reported_even_if_none_was_owed() {
    let verdict = judged(late(), |record| {
        hand_over(record);
        let cut = Fault { from: vec!["coordinator".into()], ..fault("cut", &["relay:all"], 0..4000) };
        record.run.faults = vec![cut, fault("pause", &["controller:0"], 800..4000)];
    });
    assert_eq!(verdict.report.takeover_ms, Some(Figure(460.0)));
}

#[test]
fn a_disturbed_device_is_owed_nothing_for_two_seconds() {
    let owed = |offline| {
        let verdict = judged(Stage { offline, ..Stage::default() }, |_| {});
        assert_eq!(verdict.exit_code(), 0, "{verdict}");
        verdict.report.edges.iter().map(|edge| edge.owed).collect::<Vec<_>>()
    };
    assert_eq!(owed(500..900), [150, 200]);
    assert_eq!(owed(500..1100), [150, 150]);
    assert_eq!(owed(1010..1500), [150, 150]);
    assert_eq!(owed(1100..1500), [200, 150]);
    let cut_when_already_late = judged(Stage { offline: 1200..1500, ..late() }, |_| {});
    assert_eq!(cut_when_already_late.report.edges[0].missed, 50);
}

#[test]
fn a_reading_that_its_device_forgot_may_be_stored_or_not() {
    let outcome = |reading: &Reading| {
        let forgotten = reading.head.window().0 == FIRST_WINDOW + 9 && reading.head.seat.index < 3;
        if forgotten { Outcome::Forgotten } else { Outcome::Acked }
    };
    // Of the three, one has two copies, one has one, and one has none.
    let tamper = |gateway, _, rows: &mut Vec<nordlicht_store::Row>| {
        rows.retain(|row| {
            row.window.0 != FIRST_WINDOW + 9 || row.seat == 0 || row.seat > 1 + u32::from(gateway)
        });
    };
    let violations = judged(Stage { outcome, tamper, ..Stage::default() }, |_| {}).report.violations;
    assert_eq!((violations.lost, violations.invented), (0, 0));
}

#[test]
fn an_unacked_reading_does_not_hide_an_acked_one_with_the_same_slot_and_values() {
    for outcome in [Outcome::Forgotten, Outcome::Invalid] {
        let verdict = judged(Stage { trace_one_in: 1, ..Stage::default() }, |record| {
            let part = &mut record.parts[0];
            let twin = Listed { outcome, ..part.readings[0] };
            let row =
                part.windows.iter_mut().find(|row| (row.feeder, row.window) == (twin.feeder, twin.window));
            let row = row.unwrap();
            (row.sampled, row.forgotten) = (row.sampled + 1, 1);
            part.readings.insert(0, twin);
        });
        assert_eq!(found(&verdict), [], "{outcome:?}");
    }
}

#[test]
fn a_reading_that_was_refused_as_invalid_may_not_be_stored() {
    let outcome = |reading: &Reading| {
        let refused = reading.head.window().0 == FIRST_WINDOW + 9 && reading.head.seat.index == 3;
        if refused { Outcome::Invalid } else { Outcome::Acked }
    };
    assert_eq!(judged(Stage { outcome, ..Stage::default() }, |_| {}).report.violations.invented, 4);
}

#[test]
fn a_damaged_disk_has_five_seconds_to_get_its_copies_back() {
    let stage = || Stage {
        tamper: |gateway, _, rows| {
            rows.truncate(if gateway == 1 && rows[0].window.0 == FIRST_WINDOW { 49 } else { 50 })
        },
        ..Stage::default()
    };
    let emptied = |until| {
        let kill = Fault { disk: Some("empty".into()), ..fault("kill", &["gateway:1"], 3200..until) };
        found(&with_faults(stage(), &[kill]))
    };
    assert_eq!((emptied(3400), emptied(3700)), (vec![("lost", 4)], vec![]));
}

#[test]
fn hosts_clock_errors_are_allowed_for() {
    let deposed = |error_us| {
        let verdict = judged(Stage::default(), |record| {
            grant(record, 2, 1, 7767);
            record.run.hosts.get_mut("b").unwrap().error_us = error_us;
        });
        verdict.report.violations.deposed_applied
    };
    assert_eq!((deposed(2000), deposed(2001)), (2, 0));
}

#[test]
fn a_coordinator_with_a_damaged_disk_is_no_voter_until_the_others_have_had_a_majority() {
    let scored_with = |disk: &str, other_stops| {
        let kill = Fault { disk: Some(disk.into()), ..fault("kill", &["coordinator:1"], -3000..-2000) };
        scored(&with_faults(late(), &[kill, fault("stop", &["coordinator:0"], other_stops..1000)]))
    };
    assert_eq!(scored_with("empty", -2500), [3.0]);
    assert_eq!(scored_with("intact", -2500), [1.0, 3.0]);
    assert_eq!(scored_with("empty", -1000), [1.0, 3.0]);
}

#[test]
fn the_copies_of_a_gateway_that_never_comes_back_are_restored_within_five_seconds() {
    let gone = |ms| found(&judged(Stage { gateway_gone_ms: Some(ms), ..Stage::default() }, |_| {}));
    assert_eq!((gone(3400), gone(3700)), (vec![("lost", 43 * 200)], vec![]));
}

#[test]
fn a_node_is_disabled_only_without_a_majority_of_coordinators() {
    for role in ["controller:all", "gateway:all", "aggregator:all"] {
        let cut = Fault { from: vec!["coordinator:0".into()], ..fault("cut", &[role], 0..1500) };
        let exit_code = |faults: &[Fault]| with_faults(late(), faults).exit_code();
        assert_eq!(exit_code(std::slice::from_ref(&cut)), 1, "{role}");
        assert_eq!(exit_code(&[cut, fault("kill", &["coordinator:1"], 0..1500)]), 0, "{role}");
    }
}

#[test]
fn devices_without_their_relays_are_owed_commands_after_five_seconds_if_a_relay_is_left() {
    let scored_with = |relays, at_ms| {
        scored(&judged(late(), |record| {
            record.run.cluster.relays = relays;
            record.run.faults =
                vec![Fault { until_us: None, ..fault("kill", &["relay:0", "relay:1"], at_ms..at_ms) }];
        }))
    };
    assert_eq!(scored_with(3, -4000), [1.0, 3.0]);
    assert_eq!(scored_with(3, -3900), [3.0]);
    assert!(scored_with(2, -4000).is_empty());
}

#[test]
fn relays_that_return_just_within_five_seconds_earn_no_longer_allowance() {
    let verdict = judged(late(), |record| {
        record.run.cluster.relays = 3;
        record.run.faults = vec![fault("kill", &["relay:0", "relay:1"], -4000..900)];
    });
    assert_eq!(scored(&verdict), [1.0, 3.0]);
}

#[test]
fn nodes_that_were_stopped_together_are_each_back_at_their_own_time() {
    let held_past_lease = |relay_back_ms: i64| {
        let stop = Fault {
            restarts: [("relay:0".into(), relay_back_ms * 1000)].into(),
            ..fault("stop", &["gateway:0", "gateway:1", "relay:0", "relay:1"], 4000..6000)
        };
        with_faults(Stage::default(), &[stop]).report.violations.held_past_lease
    };
    assert_eq!([4900, 5600].map(held_past_lease), [0, 4]);
}

#[test]
fn what_cannot_be_read_back_is_not_live() {
    let unread = |gateways: &[u16]| {
        found(&judged(Stage { tamper: |_, _, rows| rows.truncate(49), ..Stage::default() }, |record| {
            record.run.cluster.gateways = 4;
            record.run.unread = gateways.iter().copied().collect();
            record.disks.extend([2, 3].map(|gateway| Disk { gateway, ..record.disks[0] }));
            let kill = fault("kill", &["gateway:2", "gateway:3"], 1000..1000);
            record.run.faults = vec![Fault { until_us: None, ..kill }];
        }))
    };
    assert_eq!(unread(&[2, 3]), [("unreadable", 43 * 4)]);
    assert_eq!(unread(&[2])[0], ("lost", 43 * 4));

    let no_aggregator = judged(Stage::default(), |record| {
        record.published.retain(|row| !row.afterwards);
        record.run.faults = vec![Fault { until_us: None, ..fault("kill", &["aggregator:all"], 7000..7000) }];
    });
    assert_eq!(found(&no_aggregator), [("unpublished windows", 40 * 6)]);
}

#[test]
fn a_whole_window_that_stays_stale_is_not_live_unless_a_gateway_stays_unheard() {
    let stale = |from: &str| {
        found(&judged(Stage::default(), |record| {
            record
                .published
                .iter_mut()
                .for_each(|row| row.stale = row.afterwards && row.window == FIRST_WINDOW + 9);
            record.run.cluster.gateways = 3;
            let cut = fault("cut", &["gateway:2"], 1000..1000);
            record.run.faults = vec![Fault { until_us: None, from: vec![from.into()], ..cut }];
        }))
    };
    assert_eq!([stale("aggregator:0"), stale("aggregator")], [vec![("windows left stale", 6)], vec![]]);
}

#[test]
fn an_answer_may_be_stale_only_until_three_seconds_after_a_servers_fault() {
    // Both regions' windows are published at 7.1 s.
    let stale = |faults: &[Fault]| {
        found(&judged(Stage::default(), |record| {
            record.published.iter_mut().for_each(|row| row.stale = row.at_us == 7_100_000);
            record.run.faults = faults.to_vec();
        }))
    };
    let needless = [("needlessly stale answers", 2)];
    let for_good = |nodes, ms| Fault { until_us: None, ..fault("kill", nodes, ms..ms) };
    assert_eq!(stale(&[]), needless);
    assert_eq!(stale(&[fault("kill", &["aggregator:1"], 1000..4000)]), needless);
    assert_eq!(stale(&[fault("kill", &["aggregator:1"], 1000..4200)]), []);
    assert_eq!(stale(&[fault("off", &[], 1000..8000)]), needless);
    assert_eq!(stale(&[fault("pause", &["relay:1"], 4000..4200)]), needless);
    assert_eq!(stale(&[fault("pause", &["gateway:1"], 4000..4200)]), []);
    assert_eq!(stale(&[for_good(&["aggregator:1"], 4000)]), needless);
    assert_eq!(stale(&[for_good(&["aggregator:1"], 4200)]), []);
    assert_eq!(stale(&[for_good(&["coordinator:0", "coordinator:1"], 1000)]), []);
}

#[test]
fn a_gateway_that_is_damaged_excuses_its_own_fsync_and_no_other() {
    let lost = |unsynced: &[u16], damaged: &[&str]| {
        let verdict = judged(Stage::default(), |record| {
            record
                .copies
                .iter_mut()
                .filter(|it| unsynced.contains(&it.gateway))
                .for_each(|it| it.synced_us = None);
            let kill = |node| Fault { disk: Some("torn".into()), ..fault("kill", &[node], 8100..8200) };
            record.run.faults = damaged.iter().copied().map(kill).collect();
        });
        verdict.report.violations.lost > 0
    };
    assert!(!lost(&[1], &["gateway:1"]) && !lost(&[0, 1], &["gateway:0", "gateway:1"]));
    assert!(lost(&[0, 1], &["gateway:1", "gateway:1"]));
    assert!(lost(&[1], &["gateway:0"]));
}

#[test]
fn only_the_last_seconds_before_a_restart_may_stay_stale_and_only_if_their_other_holder_is_gone() {
    let left_stale = |feeder, window, faults: &[Fault]| {
        let verdict = judged(Stage::default(), |record| {
            record.run.cluster.gateways = 3;
            record.disks.push(Disk { gateway: 2, ..record.disks[0] });
            record
                .stored
                .iter_mut()
                .filter(|row| row.feeder == 0)
                .for_each(|row| row.gateways = "0 1 2".into());
            record.run.faults = faults.to_vec();
            let chosen =
                |row: &&mut Published| (row.feeder, row.window) == (Some(feeder), FIRST_WINDOW + window);
            record.published.iter_mut().filter(chosen).for_each(|row| row.stale = true);
        });
        found(&verdict).contains(&("windows left stale", 1))
    };
    let gone = |ms| Fault { until_us: None, ..fault("kill", &["gateway:2"], ms..ms) };
    let blackout = |ms| [gone(ms), fault("kill", &["gateway:0", "gateway:1"], ms..ms + 100)];
    assert_eq!([5, 30, 31].map(|window| left_stale(0, window, &blackout(1000))), [false, false, true]);
    assert_eq!([0, 1].map(|window| left_stale(0, window, &blackout(6100))), [true, false]);
    assert!(left_stale(1, 5, &blackout(1000)));
    assert!(blackout(1000).into_iter().all(|alone| left_stale(0, 5, &[alone])));
}
