//! What a charger's `MeterValues` say of its power. A power counts only if it is whole, of the moment, and fits the
//! currents. The parts of one measurement may come in several entries or messages, each with its own date.

use std::collections::VecDeque;

use serde_json::Value;

use super::frame::{list, ms_of, number};

/// A value is new if its date is this near to the agent's clock. Many dates are in whole seconds.
pub const DATED_MS: i64 = 2000;
/// Parts that are dated further apart are of two measurements.
const TOGETHER_MS: i64 = 1000;
/// A whole power waits so long for its currents.
const WAIT_MS: i64 = 300;
/// A meter may give the mean power of so long, beside the currents of the moment.
const MEAN_MS: i64 = 20_000;
/// The least and the most that a phase draws for each ampere, on any grid.
const WATTS_PER_AMP: [f64; 2] = [90.0, 300.0];
/// So much current may carry no power, or go unmeasured.
const IDLE_A: f64 = 1.0;
/// The charger's own use, and its meter's error.
pub const IDLE_W: f64 = 100.0;
/// What a register without a value holds.
const NO_VALUE_W: [f64; 2] = [32_767.0, 65_535.0];

pub const POWER: &str = "Power.Active.Import";
pub const CURRENT: &str = "Current.Import";

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Measured {
    pub power_w: f64,
    /// Of the phase that has the most.
    pub current_a: Option<f64>,
    /// The current names no phase, so it may be the sum of three.
    pub may_be_sum: bool,
}

/// The watts or amperes of the whole, and of each phase. One that is no such figure is NaN.
type Parts = [Option<f64>; 4];

#[derive(Default)]
pub struct Meter {
    power_w: Parts,
    current_a: Parts,
    /// The dates of the first and the last of those, by the charger's clock.
    dates_ms: Option<[i64; 2]>,
    /// When the last came.
    heard_ms: i64,
    /// The phases for which it has given a power, and whether one has come again, which shows that it has no more.
    phases: [bool; 3],
    has_come_round: bool,
    /// The date and the power of the last measurement.
    taken: Option<(i64, f64)>,
    /// The least and the most power that its currents have allowed of late, each with its date.
    allowed_w: VecDeque<(i64, [f64; 2])>,
}

/// What one message was like.
#[derive(Default)]
pub struct Heard {
    pub has_power: bool,
    /// By how much the date of its newest power is ahead, if that is too far to count.
    pub off_ms: Option<i64>,
}

impl Meter {
    /// Chargers keep values while they are offline, and send them later. So only a value's own date shows that it is new.
    pub fn on_values(&mut self, wall_ms: i64, entries: &Value) -> Heard {
        let dated =
            list(entries).iter().filter_map(|it| Some((ms_of(&it["timestamp"])?, &it["sampledValue"])));
        let (mut dated, mut heard) = (Vec::from_iter(dated), Heard::default());
        dated.sort_by_key(|(at_ms, _)| *at_ms);
        for (at_ms, values) in dated {
            let is_new = (at_ms - wall_ms).abs() <= DATED_MS;
            // A meter at the inlet may be that of the whole house. Any other stands in for one at the outlet.
            let is_outlet = |it: &Value| it["location"].as_str().is_none_or(|it| it == "Outlet");
            let has_outlet = [POWER, CURRENT]
                .map(|name| list(values).iter().any(|it| it["measurand"] == name && is_outlet(it)));
            let is_cars = |it: &&Value| {
                is_outlet(it)
                    || it["location"] != "Inlet" && !has_outlet[usize::from(it["measurand"] == CURRENT)]
            };
            for (is_power, place, figure) in list(values).iter().filter(is_cars).filter_map(part) {
                if is_power {
                    heard = Heard { has_power: true, off_ms: (!is_new).then_some(at_ms - wall_ms) };
                }
                if is_new {
                    self.heard_ms = wall_ms;
                    self.on_part(at_ms, is_power, place, figure);
                }
            }
        }
        heard
    }

    fn on_part(&mut self, at_ms: i64, is_power: bool, place: usize, figure: f64) {
        let before = if is_power { self.power_w[place] } else { self.current_a[place] };
        if self.dates_ms.is_some_and(|[first_ms, last_ms]| {
            (at_ms - first_ms).abs() > TOGETHER_MS || before.is_some() && at_ms != last_ms
        }) {
            self.forget_parts();
        }
        if is_power && place > 0 {
            let is_next = self.power_w[place].is_none();
            self.has_come_round |= std::mem::replace(&mut self.phases[place - 1], true) && is_next;
        }
        self.dates_ms = Some([self.dates_ms.map_or(at_ms, |it| it[0]), at_ms]);
        let part = if is_power { &mut self.power_w[place] } else { &mut self.current_a[place] };
        // Nothing says which of two figures for one moment is true.
        *part = Some(if part.is_some_and(|it| it != figure) { f64::NAN } else { figure });
    }

    fn forget_parts(&mut self) {
        (self.power_w, self.current_a, self.dates_ms) = Default::default();
    }

    fn whole_w(&self) -> Option<f64> {
        let [total_w, phases_w @ ..] = self.power_w;
        let is_known = self.has_come_round || self.phases == [true; 3];
        let is_whole = [0, 1, 2].into_iter().all(|phase| {
            let draws = self.current_a[1 + phase].is_some_and(|it| it > IDLE_A);
            phases_w[phase].is_some() || !self.phases[phase] && !draws
        });
        total_w.or(phases_w.into_iter().flatten().reduce(|sum, it| sum + it).filter(|_| is_known && is_whole))
    }

    /// The next measurement once it is complete, or why that is left out.
    pub fn take(&mut self, wall_ms: i64) -> Option<Result<Measured, &'static str>> {
        let (power_w, [_, at_ms]) = (self.whole_w()?, self.dates_ms?);
        let [unphased_a, phases_a @ ..] = self.current_a.map(|it| it.filter(|amps| amps.is_finite()));
        let sum_a = phases_a.into_iter().sum::<Option<f64>>();
        if sum_a.or(unphased_a).is_none() && (0..WAIT_MS).contains(&(wall_ms - self.heard_ms)) {
            return None;
        }
        self.forget_parts();
        match self.taken.replace((at_ms, power_w)) {
            Some((last_ms, _)) if last_ms == at_ms => return None,
            // A mean would have moved.
            Some((_, last_w)) if last_w == power_w => self.allowed_w.clear(),
            _ => {}
        }
        let most_a = phases_a.into_iter().flatten().reduce(f64::max);
        let current_a = most_a.or(unphased_a);
        self.allowed_w.retain(|(then_ms, _)| (0..MEAN_MS).contains(&(at_ms - then_ms)));
        if let Some(amps) = current_a {
            let [least_a, most_a] = sum_a.map_or([amps, 3.0 * amps], |sum_a| [sum_a; 2]);
            let [least, most] = WATTS_PER_AMP;
            self.allowed_w.push_back((at_ms, [least * (least_a - 3.0 * IDLE_A), most * (most_a + IDLE_A)]));
        }
        let allowed_w = self.allowed_w.iter().map(|it| it.1).reduce(|a, b| [a[0].min(b[0]), a[1].max(b[1])]);
        Some(match allowed_w.filter(|_| current_a.is_some()) {
            _ if power_w.is_nan() || power_w.is_infinite() || power_w < -IDLE_W => {
                Err("its power is no single figure in W or kW")
            }
            None if NO_VALUE_W.contains(&power_w) => Err("its power is a register's mark for no value"),
            Some([least_w, most_w]) if !(least_w..=most_w).contains(&power_w) => {
                Err("its power does not fit its currents")
            }
            _ => Ok(Measured { power_w, current_a, may_be_sum: most_a.is_none() }),
        })
    }
}

/// Whether a value is a power or a current, its place in [`Parts`], and its figure. `None` if the agent has no use for it.
fn part(value: &Value) -> Option<(bool, usize, f64)> {
    let text = |key: &str| value[key].as_str();
    let is_power = text("measurand").filter(|it| [POWER, CURRENT].contains(it))? == POWER;
    // Other values are of the start or end of something, or the mean of a whole period.
    let is_present = matches!(text("context"), None | Some("Sample.Periodic" | "Trigger"));
    let place = match text("phase") {
        None => 0,
        Some("L1" | "L1-N") => 1,
        Some("L2" | "L2-N") => 2,
        Some("L3" | "L3-N") => 3,
        Some(_) => return None,
    };
    let scale = match (is_power, text("unit")) {
        (true, Some("kW")) => 1000.0,
        (true, Some("W")) | (false, Some("A")) | (_, None) => 1.0,
        _ => f64::NAN,
    };
    let figure = scale * number(&value["value"]).unwrap_or(f64::NAN);
    (is_present && text("format") != Some("SignedData")).then_some((is_power, place, figure))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::super::frame::date;
    use super::*;

    fn value(measurand: &str, figure: &str, more: Value) -> Value {
        let mut all = json!({"measurand": measurand, "value": figure});
        all.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        all
    }

    fn power(figure: &str) -> Value {
        value(POWER, figure, json!({}))
    }

    fn phased(measurand: &str, figure: &str) -> [Value; 3] {
        ["L1", "L2-N", "L3"].map(|phase| value(measurand, figure, json!({"phase": phase})))
    }

    /// The powers that count, if each message is sent at its date and has one entry.
    fn read(messages: impl IntoIterator<Item = (i64, Vec<Value>)>) -> Vec<f64> {
        let (mut meter, mut powers_w, mut wall_ms) = (Meter::default(), Vec::new(), 0);
        for (at_ms, values) in messages {
            powers_w.extend(meter.take(at_ms));
            meter.on_values(at_ms, &json!([{"timestamp": date(at_ms), "sampledValue": values}]));
            powers_w.extend(meter.take(at_ms));
            wall_ms = at_ms;
        }
        powers_w.extend(meter.take(wall_ms + WAIT_MS));
        powers_w.into_iter().flatten().map(|it| it.power_w).collect()
    }

    #[test]
    fn a_power_is_read_whole_or_by_phase_and_never_in_part() {
        let [one, two, three] = phased(POWER, "3680");
        let whole = value(POWER, "7.2", json!({"unit": "kW"}));
        assert_eq!(read([(0, vec![one.clone(), whole])]), [7200.0]);
        for apart_ms in [0, 20, 450] {
            let parts = [&one, &two, &three].into_iter().cycle().zip(0..6);
            let messages =
                parts.map(|(it, place)| (place / 3 * 2000 + place % 3 * apart_ms, vec![it.clone()]));
            assert_eq!(read(messages), [11_040.0; 2], "{apart_ms} ms apart");
        }
        let all = vec![one.clone(), two, three];
        assert_eq!(read([(0, all), (2000, vec![one.clone()]), (4000, vec![one.clone()])]), [11_040.0]);
        assert_eq!(read([0, 2000].map(|ms| (ms, vec![one.clone()]))), [3680.0], "it has one phase");
        let beside_three = [&[one.clone()][..], &phased(CURRENT, "16")].concat();
        assert_eq!(read([0, 2000].map(|ms| (ms, beside_three.clone()))), [0.0; 0]);
        let [nan, comma] = ["NaN", "1,5"].map(|figure| value(POWER, figure, json!({"phase": "L2"})));
        for bad in [nan, comma, value(POWER, "1", json!({"unit": "kvar"}))] {
            assert_eq!(read([0, 2000].map(|ms| (ms, vec![one.clone(), bad.clone()]))), [0.0; 0]);
        }
    }

    #[test]
    fn the_current_is_that_of_the_highest_phase_and_the_neutral_adds_nothing() {
        let phases = [("L1-N", "1380", "6"), ("L2", "1840", "8"), ("L3", "1610", "7"), ("N", "9", "9")];
        let values = Vec::from_iter(phases.into_iter().flat_map(|(phase, watts, amps)| {
            [(POWER, watts), (CURRENT, amps)]
                .map(|(name, figure)| value(name, figure, json!({"phase": phase})))
        }));
        let mut meter = Meter::default();
        meter.on_values(0, &json!([{"timestamp": date(0), "sampledValue": values}]));
        assert_eq!(
            meter.take(0),
            Some(Ok(Measured { power_w: 4830.0, current_a: Some(8.0), may_be_sum: false }))
        );
    }

    #[test]
    fn a_value_counts_only_if_its_date_is_within_two_seconds() {
        for (ahead_ms, counts) in [(-2001, false), (-1900, true), (1900, true), (2001, false)] {
            let entries = json!([{"timestamp": date(10_000 + ahead_ms), "sampledValue": [power("900")]}]);
            let mut meter = Meter::default();
            assert_eq!(meter.on_values(10_000, &entries).off_ms, (!counts).then_some(ahead_ms));
            assert_eq!(meter.take(10_000 + WAIT_MS).is_some(), counts, "{ahead_ms}");
        }
    }

    #[test]
    fn only_the_cars_power_of_the_moment_counts() {
        let contexts = ["Transaction.Begin", "Transaction.End", "Interruption.End", "Sample.Clock"];
        let others =
            contexts.map(|it| json!({"context": it})).into_iter().chain([json!({"location": "Inlet"})]);
        for other in others.map(|more| value(POWER, "0", more)) {
            assert_eq!(read([(0, vec![power("900"), other.clone()]), (2000, vec![other])]), [900.0]);
        }
        assert_eq!(read([(0, vec![power("900"), power("0")])]), [0.0; 0]);
        let in_car = value(POWER, "850", json!({"location": "EV"}));
        assert_eq!(read([(0, vec![power("900"), in_car.clone()]), (2000, vec![in_car])]), [900.0, 850.0]);
    }

    #[test]
    fn a_power_must_fit_the_currents_of_late() {
        let beside = |watts, amps| [&[power(watts)][..], &phased(CURRENT, amps)].concat();
        for (watts, amps) in
            [("65535", "16"), ("20000", "16"), ("3680", "16"), ("11.04", "16"), ("11040", "0")]
        {
            assert_eq!(read([(0, beside(watts, amps))]), [0.0; 0], "{watts} W at {amps} A");
        }
        assert_eq!(read([(0, vec![power("65535")]), (2000, vec![power("-900")])]), [0.0; 0]);
        assert_eq!(read([(0, vec![power("20000")]), (50, phased(CURRENT, "16").into())]), [0.0; 0]);
        assert_eq!(read([(0, beside("11040", "16")), (2000, beside("9000", "6"))]), [11_040.0, 9000.0]);
        assert_eq!(read([(0, beside("11040", "16")), (2000, beside("11040", "6"))]), [11_040.0]);
    }
}
