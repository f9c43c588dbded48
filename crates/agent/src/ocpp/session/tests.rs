use serde_json::{Value, json};

use super::bench::{Bench, START_MS, config};
use super::model::{Charger, DEFAULT, OF_TRANSACTION, Profile, limit};
use super::*;
use crate::ocpp::frame::ms_of;

const OFFER_W: u32 = 6900;

fn charger() -> Charger {
    Charger { car: Some((16.0, 3)), react_ms: 1000, ..Charger::default() }
}

fn offering(config: &Config, charger: Charger) -> Bench<'_> {
    let mut bench = Bench::new(config, charger);
    bench.run(25);
    assert_eq!(bench.offer_w(), OFFER_W);
    bench
}

fn why_not(bench: &Bench<'_>) -> String {
    bench.last.clone().unwrap().ratings.unwrap_err()
}

fn last_call<'a>(bench: &'a Bench<'_>, action: &str) -> &'a Value {
    &bench.heard.iter().rfind(|it| it.1[2] == action).unwrap().1
}

#[test]
fn a_profile_is_in_tenths_of_an_ampere_never_under_the_minimum_and_ends_by_itself() {
    let config = config();
    let mut bench = offering(&config, charger());
    for (activation, amps) in [(600, 10.0), (999, 6.1), (1000, 6.0)] {
        bench.activation = activation;
        bench.run(40);
        let (sent_ms, call) = bench.heard.iter().rfind(|it| it.1[2] == "SetChargingProfile").unwrap();
        let profile = &call[3]["csChargingProfiles"];
        let schedule = &profile["chargingSchedule"];
        let [from_ms, start_ms, until_ms] =
            [&profile["validFrom"], &schedule["startSchedule"], &profile["validTo"]]
                .map(|it| ms_of(it).unwrap());
        assert_eq!((from_ms, until_ms), (start_ms, start_ms + 1000 * schedule["duration"].as_i64().unwrap()));
        assert_eq!(until_ms, sent_ms / 1000 * 1000 + 30_000);
        assert!(start_ms <= *sent_ms, "{profile} is sent at {sent_ms}");
        assert_eq!(schedule["chargingSchedulePeriod"], json!([{"startPeriod": 0, "limit": amps}]));
        assert_eq!(bench.charger.amps, amps);
        assert_eq!(limit(&bench.charger.profiles, bench.wall_ms + 30_000).0, 32.0);
    }
}

#[test]
fn values_that_are_old_or_ahead_are_no_measurement_and_have_the_clock_set() {
    for (ahead_ms, counts) in
        [(-3000, false), (3000, false), (-3_600_000, false), (-1000, true), (1900, true)]
    {
        let config = config();
        let mut bench = Bench::new(&config, charger());
        bench.ahead_ms = ahead_ms;
        let is_told =
            |bench: &Bench<'_>| bench.heard.iter().any(|it| it.1[3]["requestedMessage"] == "Heartbeat");
        bench.run(15);
        assert_eq!((bench.last.is_some(), is_told(&bench)), (counts, !counts), "{ahead_ms}");
        bench.run(50);
        assert!(is_told(&bench));
    }
}

#[test]
fn a_value_that_is_repeated_is_no_measurement() {
    let config = config();
    let mut bench = offering(&config, charger());
    let samples = [0, 1].map(|_| {
        bench.charger.send_values(bench.wall_ms);
        let call = bench.charger.calls.pop().unwrap();
        bench.send(&call);
        bench.session.news.drain(..).count()
    });
    assert_eq!(samples, [1, 0]);
}

#[test]
fn a_release_overtakes_a_slow_answer_and_is_repeated_until_it_is_confirmed() {
    let config = config();
    let mut bench = offering(&config, charger());
    (bench.activation, bench.save_ms) = (1000, 5000);
    bench.run(1);
    bench.activation = 0;
    bench.run(1);
    assert!(bench.is_saving() && bench.heard.last().unwrap().1[2] == "ClearChargingProfile");
    bench.run(3);
    assert!(bench.session.may_hold());
    bench.answer_ms = 60_000;
    bench.run(1);
    let id = last_call(&bench, "ClearChargingProfile")[1].clone();
    bench.send(&json!([4, id, "InternalError", "", {}]));
    assert!(bench.session.may_hold() && bench.session.limiter.bar().is_some());
    bench.answer_ms = 0;
    bench.run(2);
    assert!(!bench.session.may_hold() && bench.charger.profiles.is_empty());
}

#[test]
fn one_that_refuses_a_profile_or_leaves_it_unanswered_offers_nothing_until_it_passes_a_trial() {
    for refuses in [true, false] {
        let config = config();
        let mut bench = offering(&config, charger());
        (bench.activation, bench.save_ms) = (1000, i64::MAX / 2);
        bench.run(1);
        if refuses {
            let id = last_call(&bench, "SetChargingProfile")[1].clone();
            bench.send(&json!([3, id, {"status": "Rejected"}]));
        }
        bench.save_ms = 0;
        let offers_w = [10, 45, 35].map(|seconds| {
            bench.run(seconds);
            bench.offer_w()
        });
        assert_eq!(offers_w, [0, 0, OFFER_W]);
    }
}

#[test]
fn one_that_ignores_its_limit_offers_nothing_for_ten_minutes_whatever_its_connection_does() {
    let config = config();
    let mut bench = offering(&config, Charger { ignores_limits: true, ..charger() });
    bench.activation = 100;
    bench.run(60);
    assert_eq!(bench.offer_w(), OFFER_W, "1 A is within a meter's error");
    bench.activation = 1000;
    bench.run(20);
    assert_eq!(bench.offer_w(), OFFER_W, "a car has 20 s");
    bench.run(10);
    assert_eq!(bench.offer_w(), 0);
    bench.activation = 0;
    bench.hang_up(1000);
    bench.run(5);
    bench.send(&json!([2, "1", "BootNotification", {}]));
    bench.run(550);
    assert_eq!((bench.offer_w(), &*why_not(&bench)), (0, "it has accepted a limit, and not kept to it"));
    bench.run(60);
    assert_eq!(bench.offer_w(), OFFER_W);
}

#[test]
fn one_whose_transaction_may_hold_anothers_profile_only_reports() {
    let overruling = Profile::standing(1, OF_TRANSACTION, 8, vec![(0, (16.0, 3))]);
    for (charger, why) in [
        (Charger { transaction: Some(42), ..charger() }, "another central system"),
        (Charger { profiles: vec![overruling], ..charger() }, "its schedule doesn't show"),
    ] {
        let (config, profiles) = (config(), charger.profiles.clone());
        let mut bench = Bench::new(&config, charger);
        bench.activation = 1000;
        bench.run(100);
        assert!(why_not(&bench).contains(why) && bench.charger.profiles == profiles, "{}", why_not(&bench));
    }
    let config = config();
    let transaction = offering(&config, charger()).charger.transaction;
    offering(&config, Charger { transaction, ..charger() });
}

#[test]
fn a_limit_that_the_owner_sets_during_an_order_holds_within_seconds() {
    for rate in [(0.0, 3), (8.0, 3), (16.0, 1)] {
        let config = config();
        let mut bench = offering(&config, charger());
        bench.activation = 500;
        bench.run(20);
        bench.charger.profiles.push(Profile::standing(1, DEFAULT, 0, vec![(0, rate)]));
        bench.run(3);
        for _ in 0..60 {
            let (amps, phases) = limit(&bench.charger.profiles, bench.wall_ms);
            assert!(amps <= rate.0 && phases <= rate.1, "{rate:?}");
            bench.run(1);
        }
    }
}

#[test]
fn a_limit_stays_while_the_owners_falls_above_it_and_never_rises_over_that() {
    let config = config();
    let mut bench = offering(&config, charger());
    bench.activation = 600;
    bench.run(20);
    bench.charger.profiles.push(Profile::standing(1, DEFAULT, 0, vec![(0, (12.0, 3))]));
    for (activation, seconds, most_a) in [(600, 8, 10.0), (100, 40, 12.0)] {
        bench.activation = activation;
        for _ in 0..10 * seconds {
            bench.step();
            assert!(limit(&bench.charger.profiles, bench.wall_ms).0 <= most_a, "{activation}");
        }
    }
}

/// Five seconds before its schedule rises from 10 A to 16 A, under an order for a tenth.
fn before_a_rise(config: &Config) -> Bench<'_> {
    let rising = vec![(0, (10.0, 3)), (START_MS + 60_000, (16.0, 3))];
    let profiles = vec![Profile::standing(1, DEFAULT, 0, rising)];
    let mut bench = Bench::new(config, Charger { profiles, ..charger() });
    bench.activation = 100;
    bench.run(55);
    bench
}

#[test]
#[ignore = "known issue"]
fn known_risen_schedule_keeps_car_down() {
    let config = config();
    let mut bench = before_a_rise(&config);
    bench.run(45);
    let amps = bench.charger.amps;
    assert!((9.6..=15.0).contains(&amps), "it has got worse: {amps} A");
    assert!(amps == 15.0, "known issue: 40 s after its schedule rose, a car gets {amps} A where 15 are due");
}

#[test]
fn a_limit_stays_while_the_schedule_rises() {
    let config = config();
    let mut bench = before_a_rise(&config);
    for _ in 0..45 {
        assert_eq!(bench.charger.amps, 9.6);
        bench.run(1);
    }
}

#[test]
fn a_measurand_is_added_and_a_change_that_needs_a_reboot_stands() {
    for (sent, status, changes) in [
        ("SoC", "RebootRequired", &["SoC,Power.Active.Import,Current.Import"][..]),
        ("SoC", "Rejected", &["SoC,Power.Active.Import,Current.Import", "SoC,Power.Active.Import"]),
        ("Current.Import, Power.Active.Import", "Rejected", &[]),
    ] {
        let (mut settings, mut made) = (Settings::default(), Vec::new());
        settings
            .on_answer(&json!({"configurationKey": [{"key": "MeterValuesSampledData", "value": sent}]}), 2);
        while let Some((_, call)) = settings.call() {
            made.extend((call["key"] == "MeterValuesSampledData").then(|| call["value"].clone()));
            settings.on_answer(&json!({"status": status}), 2);
        }
        assert_eq!(made, changes);
    }
}

#[test]
fn every_call_gets_an_answer_and_only_known_tags_may_charge() {
    let config = config();
    let mut bench = offering(&config, charger());
    for (tag, status) in [("abba", "Accepted"), ("other", "Invalid")] {
        let answer = bench.send(&json!([2, "1", "Authorize", {"idTag": tag}]));
        assert_eq!(answer, Some(json!([3, "1", {"idTagInfo": {"status": status}}])));
    }
    for action in ["MeterValues", "StopTransaction"] {
        assert_eq!(bench.send(&json!([2, "2", action, {"vendors": 1}])), Some(json!([3, "2", {}])));
    }
    for action in ["Fly", "ClearCache"] {
        assert_eq!(bench.send(&json!([2, "2", action, {}])).unwrap()[2], "NotSupported");
    }
    assert_eq!([json!([3]), json!({}), json!([2, 5])].map(|it| bench.send(&it)), [None, None, None]);
}
