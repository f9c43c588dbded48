use serde_json::{Value, json};

use super::*;
use crate::port::Setpoint;

/// The start of 2027.
const START_MS: i64 = 1_798_761_600_000;

struct Bench<'a> {
    session: Session<'a>,
    ms: u64,
}

fn config() -> Config {
    serde_json::from_value(json!({"id": "a", "password": "", "id_tags": ["ABBA"]})).unwrap()
}

impl<'a> Bench<'a> {
    /// With a charger that has accepted everything, and draws 16 A on three phases.
    fn charging(config: &'a Config) -> Self {
        let mut bench = Self { session: Session::new(config, DeviceTime(0)), ms: BOOT_MS };
        while let Some(call) = bench.call() {
            bench.answer(&call, "Accepted");
        }
        assert_eq!(bench.measure(0, 16.0), Some(Ok(4140.0)));
        bench
    }

    fn time(&self) -> Time {
        Time { steady: DeviceTime(self.ms * 1000), wall_ms: START_MS + self.ms as i64 }
    }

    fn call(&mut self) -> Option<Value> {
        self.session.next_call(self.time()).map(|text| serde_json::from_str(&text).unwrap())
    }

    fn send(&mut self, frame: Value) -> Option<Value> {
        self.session.on_text(self.time(), &frame.to_string()).map(|text| serde_json::from_str(&text).unwrap())
    }

    fn answer(&mut self, call: &Value, status: &str) {
        assert_eq!(self.send(json!([3, call[1], {"status": status}])), None);
    }

    fn limit(&mut self, watts: f64) -> Value {
        self.session.on_write(Write::Set(Setpoint { watts, until: DeviceTime(u64::MAX) }));
        self.call().unwrap()
    }

    /// Sends values of this age. If they count, returns the least power that it offers.
    fn measure(&mut self, age_ms: i64, amps: f64) -> Option<Result<f64, String>> {
        let values = [("Power.Active.Import", 690.0 * amps), ("Current.Import", amps)]
            .map(|(measurand, value)| json!({"measurand": measurand, "value": value.to_string()}));
        let at = date(self.time().wall_ms - age_ms).inner().to_rfc3339();
        let payload = json!({"connectorId": 1, "meterValue": [{"timestamp": at, "sampledValue": values}]});
        assert_eq!(self.send(json!([2, "m", "MeterValues", payload])), Some(json!([3, "m", {}])));
        let Some(News::Measured(sample)) = self.session.news.take() else { return None };
        Some(sample.ratings.map(|it| -it.feed_w))
    }
}

#[test]
fn a_profile_is_in_tenths_of_an_ampere_never_under_the_minimum_and_ends_by_itself() {
    let config = config();
    let mut bench = Bench::charging(&config);
    for (watts, amps) in [(6900.0, 10.0), (4150.0, 6.1), (1000.0, 6.0)] {
        let call = bench.limit(watts);
        let (profile, schedule) =
            (&call[3]["csChargingProfiles"], &call[3]["csChargingProfiles"]["chargingSchedule"]);
        assert_eq!(schedule["chargingSchedulePeriod"], json!([{"startPeriod": 0, "limit": amps}]));
        assert_eq!(profile["validTo"], "2027-01-01T00:00:31.000Z");
        assert_eq!(
            (&schedule["startSchedule"], &schedule["duration"]),
            (&json!("2026-12-31T23:59:59.000Z"), &json!(32))
        );
        bench.answer(&call, "Accepted");
    }
}

#[test]
fn values_that_are_old_ahead_or_repeated_are_no_measurement() {
    let config = config();
    let mut bench = Bench::charging(&config);
    assert_eq!([0, 2001, -2001, 3_600_000].map(|age_ms| bench.measure(age_ms, 16.0)), [const { None }; 4]);
    bench.ms += 3000;
    assert!(bench.measure(1900, 16.0).is_some());
}

#[test]
fn a_release_overtakes_a_slow_answer_and_is_repeated_until_it_is_confirmed() {
    let config = config();
    let mut bench = Bench::charging(&config);
    let slow = bench.limit(6900.0);
    bench.session.on_write(Write::Release);
    let clear = bench.call().unwrap();
    assert_eq!(clear[2], "ClearChargingProfile");
    bench.answer(&slow, "Accepted");
    assert_eq!((bench.call(), bench.session.is_released()), (None, false));

    bench.send(json!([4, clear[1], "InternalError", "", {}]));
    bench.ms += CLEAR_AGAIN_MS;
    assert!(bench.measure(0, 10.0).unwrap().is_err());
    let again = bench.call().unwrap();
    bench.answer(&again, "Accepted");
    assert!(again[2] == clear[2] && bench.session.is_released());
}

#[test]
fn one_that_refuses_a_profile_or_leaves_it_unanswered_offers_nothing_until_it_takes_a_trial() {
    for status in [Some("Rejected"), None] {
        let config = config();
        let mut bench = Bench::charging(&config);
        let call = bench.limit(6900.0);
        status.inspect(|it| bench.answer(&call, it));
        bench.ms += ANSWER_MS;
        let clear = bench.call().unwrap();
        assert!(clear[2] == "ClearChargingProfile" && matches!(bench.session.news, Some(News::Outdated)));
        bench.answer(&clear, "Unknown");
        assert!(bench.measure(0, 16.0).unwrap().is_err());

        bench.ms += RETRY_MS;
        let trial = bench.call().unwrap();
        assert!(trial[3]["csChargingProfiles"]["validFrom"].as_str() > Some("2027-01-01T01"));
        bench.answer(&trial, "Accepted");
        assert_eq!(bench.measure(0, 16.0), Some(Ok(4140.0)));
        assert_eq!(bench.call().unwrap()[2], "ClearChargingProfile");
    }
}

#[test]
fn one_that_ignores_its_limit_offers_nothing() {
    for (amps, offers) in [(11.0, true), (16.0, false)] {
        let config = config();
        let mut bench = Bench::charging(&config);
        let call = bench.limit(6900.0);
        bench.answer(&call, "Accepted");
        let offered = [1000, IGNORED.1 - 1, 1].map(|ms| {
            bench.ms += ms;
            bench.measure(0, amps).unwrap().is_ok()
        });
        assert_eq!(offered, [true, true, offers]);
    }
}

#[test]
fn every_call_gets_an_answer_and_only_known_tags_may_charge() {
    let config = config();
    let mut bench = Bench::charging(&config);
    for (tag, status) in [("abba", "Accepted"), ("other", "Invalid")] {
        let answer = bench.send(json!([2, "1", "Authorize", {"idTag": tag}]));
        assert_eq!(answer, Some(json!([3, "1", {"idTagInfo": {"status": status}}])));
    }
    for (action, code) in
        [("MeterValues", "FormationViolation"), ("Fly", "FormationViolation"), ("ClearCache", "NotSupported")]
    {
        assert_eq!(bench.send(json!([2, "2", action, {}])).unwrap()[2], code);
    }
    assert_eq!([json!([3]), json!({}), json!([2, 5])].map(|it| bench.send(it)), [None, None, None]);
}
