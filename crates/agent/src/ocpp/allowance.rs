//! What a charger would allow without the agent, second by second, as `GetCompositeSchedule` shows it.
//!
//! The agent's profile overrules the charger's standing ones, whether those are higher or lower. So it is sent only for
//! seconds in which it is known to be the lower. All times are seconds since 1970 by the charger's clock.

use std::ops::Range;

use serde_json::Value;

use super::frame::{list, ms_of, number};
use super::meter::DATED_MS;

/// Two answers may date one change so far apart, since each is rounded to seconds and may leave its start out.
pub const BLUR_S: i64 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rate {
    pub amps: f64,
    /// `None` if the charger doesn't say.
    pub phases: Option<u8>,
}

pub struct Allowance {
    from_s: i64,
    rates: Vec<Rate>,
}

impl Allowance {
    /// Reads the answer to a call of `asked_s` for so many seconds, which has come at `wall_s`.
    pub fn read(answer: &Value, [asked_s, wall_s]: [i64; 2], seconds: i64) -> Option<Self> {
        let (schedule, dated_s) = (&answer["chargingSchedule"], DATED_MS / 1000);
        let start_ms = ms_of(&answer["scheduleStart"]).or(ms_of(&schedule["startSchedule"]));
        let start_s = start_ms.map_or(asked_s, |ms| ms / 1000);
        let period = |it: &Value| {
            let phases = number(&it["numberPhases"]).map(|it| it as u8);
            Some((number(&it["startPeriod"])?, Rate { amps: number(&it["limit"])?, phases }))
        };
        let periods =
            list(&schedule["chargingSchedulePeriod"]).iter().map(period).collect::<Option<Vec<_>>>()?;
        let is_in_amps = periods.is_empty() || schedule["chargingRateUnit"] == "A";
        if answer["status"] != "Accepted" || !is_in_amps || start_s > wall_s + dated_s {
            return None;
        }
        let from_s = start_s.max(asked_s - dated_s);
        let shown_s = number(&schedule["duration"]).map_or(seconds, |it| it as i64);
        let rates = (from_s..start_s.saturating_add(shown_s).min(from_s + seconds)).map(|second| {
            let begun = periods.iter().filter(|(first, _)| *first <= (second - start_s) as f64);
            let last = begun.max_by(|a, b| a.0.total_cmp(&b.0));
            last.map_or(Rate { amps: f64::INFINITY, phases: None }, |it| it.1)
        });
        Some(Self { from_s, rates: rates.collect() }).filter(|it| !it.rates.is_empty())
    }

    pub fn seconds(&self) -> Range<i64> {
        self.from_s..self.from_s + self.rates.len() as i64
    }

    pub fn at(&self, second: i64) -> Option<Rate> {
        self.rates.get(usize::try_from(second - self.from_s).ok()?).copied()
    }

    pub fn most_a(&self) -> f64 {
        self.rates.iter().map(|it| it.amps).fold(0.0, f64::max)
    }

    /// The phases at that second, and the end of the time from then in which a limit of so many amperes only lowers.
    pub fn room(&self, from_s: i64, amps: f64) -> Option<(Option<u8>, i64)> {
        let phases = self.at(from_s)?.phases;
        let fits = |second: &i64| self.at(*second).is_some_and(|it| it.amps >= amps && it.phases == phases);
        Some((phases, (from_s..).find(|it| !fits(it))? - BLUR_S))
    }

    /// This answer shows the agent's own profile until `hidden_until_s`, so those seconds are taken from what was known.
    /// A limit that somebody has lowered since may hold in the hidden seconds too, so they are lowered with it.
    /// `None` if that limit is under the agent's `own_a`, or has other phases.
    pub fn behind_own(self, hidden_until_s: i64, own_a: f64, known: &Self) -> Option<Self> {
        let from_s = self.from_s.min(known.from_s.max(self.from_s - BLUR_S));
        let shown_from_s = from_s.max(hidden_until_s + BLUR_S);
        let mut lowered_a = f64::INFINITY;
        for second in shown_from_s..self.seconds().end {
            let shown = self.at(second)?;
            let was_at_most = |amps: f64| {
                let is_like = |it: Rate| it.amps <= amps && it.phases == shown.phases;
                (second - BLUR_S..=second + BLUR_S).any(|near| known.at(near).is_none_or(is_like))
            };
            if !was_at_most(shown.amps) {
                if shown.amps < own_a || !was_at_most(f64::INFINITY) {
                    return None;
                }
                lowered_a = lowered_a.min(shown.amps);
            }
        }
        let rates = (from_s..self.seconds().end).map(|second| {
            if second < shown_from_s {
                return known.at(second).map(|it| Rate { amps: it.amps.min(lowered_a), ..it });
            }
            self.at(second)
        });
        Some(Self { from_s, rates: rates.collect::<Option<_>>()? })
    }
}
