//! The Nordic rules, applied to what a region has delivered. Powers are shares of the capacity under test.

use std::f64::consts::TAU;
use std::ops::{Range, RangeInclusive};

use nordlicht_core::products::{Product, Trial};
use num_complex::Complex64;

/// A test's frequency starts in the controller. So all power counts as this much later, for the meters' way there.
const SENSING_S: f64 = 0.1;
/// No measured power is quite level. This is what the rules allow a settled one to lack.
const RIPPLE: f64 = 0.05;
const WINDOW_S: f64 = nordlicht_wire::WINDOW_MS as f64 / 1000.0;

/// One trial, with the second from its start and the power of each window.
pub struct Played {
    pub trial: Trial,
    pub given: Vec<(f64, f64)>,
}

pub struct Finding {
    pub rule: &'static str,
    pub value: f64,
    pub allowed: RangeInclusive<f64>,
}

impl Finding {
    pub fn passes(&self) -> bool {
        self.allowed.contains(&self.value)
    }
}

impl Played {
    fn during(&self, time: Range<f64>) -> impl Iterator<Item = (f64, f64)> + Clone {
        let counted = self.given.iter().map(|(at_s, power)| (at_s + SENSING_S, *power));
        counted.filter(move |(at_s, _)| time.contains(at_s))
    }

    /// Of a function of the power, with FCR-D down turned upwards. NaN if too many of those windows are missing.
    fn mean(&self, time: Range<f64>, of: impl Fn(f64) -> f64) -> f64 {
        let sign = if self.trial.product == Product::FcrDDown { -1.0 } else { 1.0 };
        let due = ((time.end.min(self.trial.length_s().into()) - time.start) / WINDOW_S).round() as usize;
        let values = self.during(time).map(|(_, power)| of(sign * power));
        let count = values.clone().count();
        if count + 1 + due / 30 < due { f64::NAN } else { values.sum::<f64>() / count as f64 }
    }

    fn at(&self, second: f64) -> f64 {
        self.mean(second - 0.3..second + 0.3, |power| power)
    }

    /// The least of [`Self::at`] that this time holds. NaN if too many of its windows are missing.
    fn least(&self, time: Range<f64>) -> f64 {
        let (all, inner) = (self.mean(time.clone(), |power| power), time.start + 0.3..time.end - 0.3);
        let powers = self.during(inner).map(|(at_s, _)| self.at(at_s));
        if all.is_nan() { all } else { powers.fold(all, f64::min) }
    }

    fn sequence(&self) -> Vec<Finding> {
        let parts = self.trial.parts();
        let settled = |part: usize| {
            self.mean(0.2 * parts[part].start + 0.8 * parts[part].end..parts[part].end, |it| it)
        };
        let finding = |rule, value, allowed| Finding { rule, value, allowed };
        if self.trial.product == Product::FcrN {
            let rest = settled(2).midpoint(settled(5));
            return vec![
                finding("Settled power at 49.9 Hz, of the capacity", settled(3) - rest, 0.95..=1.2),
                finding("Settled power at 50.1 Hz, of the capacity", rest - settled(4), 0.95..=1.2),
            ];
        }
        let (fall, nadir, [before, rest]) = (parts[5].start, parts[1].start + 4.4, [0, 4].map(settled));
        // Unlike `min` and `max`, `clamp` keeps a NaN.
        let kept = before + (self.at(nadir) - before).clamp(f64::MIN, 0.5);
        let overshoot = 40.0 * self.mean(nadir..nadir + 40.0, |power| (power - kept).clamp(0.0, f64::MAX));
        vec![
            finding("Settled power at 0.5 Hz off, of the capacity", settled(3) - rest, 0.95..=1.2),
            finding("Power after 7.5 s, of the capacity", self.at(fall + 7.5) - rest, 0.86..=f64::INFINITY),
            finding(
                "Energy in 7.5 s, in seconds of the capacity",
                7.5 * self.mean(fall..fall + 7.5, |it| it - rest),
                3.2..=f64::INFINITY,
            ),
            finding("Energy after the nadir, in seconds of the capacity", overshoot, 0.0..=2.5),
            finding(
                "Fall from the power after 7.5 s, of the capacity",
                (self.at(fall + 7.5) - self.least(fall + 7.5..parts[5].end)).clamp(0.0, f64::MAX),
                0.0..=RIPPLE,
            ),
        ]
    }

    /// The response to a sine, which is 1 if it is ideal.
    fn response(&self, period_s: f64) -> Complex64 {
        let (mut given, mut asked) = (Complex64::ZERO, Complex64::ZERO);
        for (at_s, power) in self.during(self.trial.parts()[1].clone()) {
            let turn = Complex64::cis(-TAU * at_s / period_s);
            given += power * turn;
            asked += self.trial.asked_w(1000, at_s) as f64 / 1000.0 * turn;
        }
        given / asked
    }
}

/// The sines come last, with the longest period first.
pub fn judge(product: Product, all: &[Played]) -> Vec<Finding> {
    let mw_per_hz = if product == Product::FcrN { 6000.0 } else { 3625.0 };
    let grid = |s: Complex64, mws: f64, load_mw: f64| 50.0 * mw_per_hz / (2.0 * mws * s + 0.5 * load_mw);
    let sines = Vec::from_iter(all.iter().filter_map(|played| {
        let period_s = f64::from(played.trial.period_s?);
        Some((Complex64::new(0.0, TAU / period_s), played.response(period_s)))
    }));
    let nyquist = sines.iter().map(|&(s, response)| 1.0 + response * grid(s, 120_000.0, 23_000.0));
    let damping = sines.iter().map(|&(s, response)| {
        let grid = grid(s, 190_000.0, 42_000.0);
        0.95 * (grid / (1.0 + response * grid)).norm() / (70.0 * s + 1.0).norm()
    });
    let margin = margin(&Vec::from_iter(nyquist.chain([Complex64::ONE])));
    let of_sines = [
        Finding { rule: "Stability: the distance from -1", value: margin, allowed: 0.43..=f64::INFINITY },
        Finding {
            rule: "Performance: the worst swing, of that allowed",
            value: damping.fold(0.0, f64::max),
            allowed: 0.0..=1.0,
        },
    ];
    all.iter().filter(|it| it.trial.period_s.is_none()).flat_map(Played::sequence).chain(of_sines).collect()
}

/// How near the line through these points comes to 0. It is negative if the line passes on the wrong side.
fn margin(points: &[Complex64]) -> f64 {
    let distance = |pair: &[Complex64]| {
        let (from, way) = (pair[0], pair[1] - pair[0]);
        let nearest = (-(from * way.conj()).re / way.norm_sqr().max(f64::MIN_POSITIVE)).clamp(0.0, 1.0);
        (from + way * nearest).norm()
    };
    let turned = points[0].arg() + points.windows(2).map(|pair| (pair[1] / pair[0]).arg()).sum::<f64>();
    let is_circling = turned.abs() > 1.0 || points[0].re < 0.0 && points[0].im > 0.0;
    points.windows(2).map(distance).fold(f64::INFINITY, f64::min) * if is_circling { -1.0 } else { 1.0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::prequalify::trials;

    /// The first word of each rule that a fleet with this strength and dead time fails.
    fn failures(product: Product, strength: f64, dead_s: f64) -> Vec<&'static str> {
        let play = |trial: Trial| {
            let times = (0..5 * trial.length_s()).map(|window| f64::from(window) / 5.0 + 0.07);
            let power = |at_s| strength * trial.asked_w(1000, at_s - dead_s) as f64 / 1000.0;
            Played { trial, given: times.map(|at_s| (at_s, power(at_s))).collect() }
        };
        let all = Vec::from_iter(trials(product, &[], Trial::FULL_HOLD_S).into_iter().map(play));
        let failed = judge(product, &all).into_iter().filter(|it| !it.passes());
        failed.filter_map(|it| it.rule.split([' ', ':']).next()).collect()
    }

    #[test]
    fn a_quick_fleet_passes_and_a_slow_or_weak_one_fails() {
        for product in [Product::FcrN, Product::FcrDUp, Product::FcrDDown] {
            assert_eq!(failures(product, 1.0, 0.3), [""; 0]);
            assert!(failures(product, 0.9, 0.1).contains(&"Settled"));
            assert!([2.0, 6.0].iter().all(|dead_s| failures(product, 1.0, *dead_s).contains(&"Stability")));
        }
        assert!(failures(Product::FcrN, 0.3, 0.1).contains(&"Performance"));
        assert_eq!(failures(Product::FcrN, 1.0, 2.0), ["Stability"]);
        assert_eq!(failures(Product::FcrDUp, 1.0, 0.8), [""; 0]);
        assert_eq!(failures(Product::FcrDUp, 1.0, 6.5)[..3], ["Power", "Energy", "Energy"]);
    }

    #[test]
    fn a_rule_whose_windows_are_missing_has_no_value() {
        let trial = Trial { product: Product::FcrDUp, period_s: None, hold_s: Trial::FULL_HOLD_S };
        let unknown = |gap: Range<f64>| {
            let times = (0..trial.length_s() * 5).map(|it| f64::from(it) * WINDOW_S + 0.05);
            let given = times.filter(|it| !gap.contains(it)).map(|it| (it, 0.0)).collect();
            Vec::from_iter(Played { trial, given }.sequence().iter().map(|it| it.value.is_nan()))
        };
        let (fall, nadir) = (trial.parts()[5].start, trial.parts()[1].start + 4.4);
        assert_eq!(unknown(fall + 1.0..fall + 1.2), [false; 5]);
        assert_eq!(unknown(fall + 7.3..fall + 7.9), [false, true, false, false, true]);
        assert_eq!(unknown(fall..fall + 2.0), [false, false, true, false, false]);
        assert_eq!(unknown(nadir - 0.4..nadir + 0.2), [false, false, false, true, false]);
        assert_eq!(unknown(fall + 20.0..fall + 30.0), [false, false, false, false, true]);
    }

    #[test]
    fn a_fleet_that_drops_out_before_the_next_ramp_fails() {
        for product in [Product::FcrDUp, Product::FcrDDown] {
            let trial = Trial { product, period_s: None, hold_s: Trial::FULL_HOLD_S };
            for out in [9.0..10.0, 20.0..30.0, 58.0..70.0] {
                let is_in = |at_s: f64| !out.contains(&(at_s - trial.parts()[5].start));
                let times = (0..trial.length_s() * 5).map(|it| f64::from(it) * WINDOW_S + 0.05);
                let given =
                    times.map(|it| (it, trial.asked_w(if is_in(it) { 1000 } else { 900 }, it) as f64 / 1e3));
                let findings = Played { trial, given: given.collect() }.sequence();
                assert!(
                    findings.iter().filter(|it| !it.passes()).map(|it| &it.rule[..4]).eq(["Fall"]),
                    "{out:?}"
                );
            }
        }
    }
}
