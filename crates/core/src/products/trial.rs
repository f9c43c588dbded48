//! The frequencies of the Nordic prequalification tests. A controller plays one, and `prequalify` judges the answer.

use std::f64::consts::TAU;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Committed, Product};

/// One product, answering a made-up frequency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    pub product: Product,
    /// That of a sine. Without one, FCR-N gets the steps, and FCR-D the ramps.
    pub period_s: Option<u16>,
    /// How long each level is held to settle. A sine is measured for up to half as long again, in 2 to 5 cycles.
    pub hold_s: u16,
}

impl Trial {
    pub const FULL_HOLD_S: u16 = 300;

    pub fn check(self) -> Result<(), String> {
        if !matches!(self.product, Product::FcrN | Product::FcrDUp | Product::FcrDDown) {
            Err("there are tests only for fcr_n, fcr_d_up and fcr_d_down".into())
        } else if self.period_s.into_iter().chain([self.hold_s]).any(|it| !(5..=3600).contains(&it)) {
            Err("a test's hold and period last 5 to 3,600 s".into())
        } else {
            Ok(())
        }
    }

    /// Each level's seconds, its distance below 50 Hz, and the mHz a second at which it is approached.
    fn levels(self) -> Vec<(f64, f64, f64)> {
        let (hold, step) = (f64::from(self.hold_s), f64::MAX);
        let lead = hold.min(30.0);
        if self.product == Product::FcrN {
            let levels = [(lead, 0.0), (lead, 50.0), (hold, 0.0), (hold, 100.0), (hold, -100.0), (hold, 0.0)];
            return levels.map(|(seconds, below)| (seconds, below, step)).into();
        }
        let rest = [
            (hold, 500.0),
            (hold, 100.0),
            (hold.clamp(10.0, 60.0), 1000.0),
            (hold, 0.0),
            (hold, 300.0),
            (hold, 110.0),
        ];
        let first = [(lead, 100.0, step), (4.9, 550.0, 140.0), (55.1, 100.0, 90.0)];
        first.into_iter().chain(rest.map(|(seconds, below)| (seconds, below, 240.0))).collect()
    }

    /// When each step or ramp runs, in seconds from the start. Of a sine, the cycle to settle and then those to measure.
    pub fn parts(self) -> Vec<Range<f64>> {
        let lengths = match self.period_s {
            Some(period) => {
                [period, period * (3 * self.hold_s / 2 / period).clamp(2, 5)].map(f64::from).into()
            }
            None => Vec::from_iter(self.levels().iter().map(|level| level.0)),
        };
        lengths
            .into_iter()
            .scan(0.0, |end, seconds| Some(std::mem::replace(end, *end + seconds)..*end))
            .collect()
    }

    pub fn length_s(self) -> u32 {
        self.parts().last().map_or(0, |last| last.end.round() as u32)
    }

    pub fn frequency_mhz(self, at_s: f64) -> u16 {
        let below = if let Some(period) = self.period_s {
            let middle = if self.product == Product::FcrN { 0.0 } else { 300.0 };
            middle + 100.0 * (TAU * at_s / f64::from(period)).sin()
        } else {
            let begun = self.levels().into_iter().zip(self.parts()).filter(|(_, part)| part.start < at_s);
            begun.fold(0.0, |below, ((_, target, rate), part)| {
                let most = rate * (at_s.min(part.end) - part.start);
                below + (target - below).clamp(-most, most)
            })
        };
        (50_000.0 + if self.product == Product::FcrDDown { below } else { -below }).round() as u16
    }

    /// What the product's own curve asks of this capacity.
    pub fn asked_w(self, capacity_w: i64, at_s: f64) -> i64 {
        let mut sold = Committed::default();
        sold.watts[self.product as usize] = capacity_w;
        sold.asked_w(self.product, self.frequency_mhz(at_s))
    }
}

impl std::fmt::Display for Trial {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let product = self.product.name();
        match self.period_s {
            Some(period) => write!(f, "the sine of {period} s for {product}"),
            None if self.product == Product::FcrN => write!(f, "the steps for {product}"),
            None => write!(f, "the ramps for {product}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_full_sequences_have_the_nordic_times_and_levels() {
        let full = |product| Trial { product, period_s: None, hold_s: Trial::FULL_HOLD_S };
        let steps =
            [10.0, 40.0, 70.0, 361.0, 661.0, 961.0].map(|at_s| full(Product::FcrN).frequency_mhz(at_s));
        assert_eq!(steps, [50_000, 49_950, 50_000, 49_900, 50_100, 50_000]);
        let ramps = [10.0, 31.0, 34.5, 35.9, 200.0, 691.0, 749.0, 1649.0];
        let up = ramps.map(|at_s| full(Product::FcrDUp).frequency_mhz(at_s));
        assert_eq!(up, [49_900, 49_760, 49_450, 49_540, 49_500, 49_660, 49_000, 49_890]);
        assert_eq!(full(Product::FcrDDown).asked_w(1000, 1100.0), -500);
        assert_eq!([Product::FcrN, Product::FcrDUp].map(|it| full(it).length_s()), [1260, 1650]);
    }

    #[test]
    fn each_full_sine_is_measured_for_the_nordic_number_of_cycles() {
        let cycles = [10, 15, 25, 40, 50, 60, 70, 90, 150, 300].map(|period| {
            let trial = Trial { product: Product::FcrN, period_s: Some(period), hold_s: Trial::FULL_HOLD_S };
            trial.length_s() / u32::from(period) - 1
        });
        assert_eq!(cycles, [5, 5, 5, 5, 5, 5, 5, 5, 3, 2]);
    }
}
