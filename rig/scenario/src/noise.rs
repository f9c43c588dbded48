//! Gaussian noise at the cost of one table look-up.

use std::sync::LazyLock;

const QUANTILES: usize = 4096;
/// The table counts in these parts of a deviation.
const PARTS: f32 = 8192.0;

/// Evenly spaced quantiles of the standard normal distribution. The outermost are 3.67 deviations out.
pub struct Gaussian([i16; QUANTILES]);

impl Gaussian {
    /// All threads share one table, so that it stays in the cache.
    #[inline]
    pub fn shared() -> &'static Self {
        static TABLE: LazyLock<Gaussian> = LazyLock::new(Gaussian::new);
        &TABLE
    }

    fn new() -> Self {
        const STEP: f64 = 1e-5;
        let density = |x: f64| (-x * x / 2.0).exp() / std::f64::consts::TAU.sqrt();
        let mut table = [0; QUANTILES];
        let (mut x, mut mass) = (0.0, 0.0);
        for (rank, pair) in table.as_chunks_mut().0.iter_mut().enumerate() {
            while mass < (rank as f64 + 0.5) / QUANTILES as f64 {
                mass += density(x + STEP / 2.0) * STEP;
                x += STEP;
            }
            *pair = [x, -x].map(|x| (x as f32 * PARTS).round() as i16);
        }
        Self(table)
    }

    /// Uses the low 12 bits of `random`.
    #[inline(always)]
    pub fn draw(&self, random: u64) -> f32 {
        f32::from(self.0[random as usize % QUANTILES]) / PARTS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_a_normal_distributions_moments() {
        let gaussian = Gaussian::new();
        let moment =
            |power| (0..4096).map(|bits| f64::from(gaussian.draw(bits)).powi(power)).sum::<f64>() / 4096.0;
        assert!(moment(1).abs() < 1e-6);
        assert!((moment(2) - 1.0).abs() < 0.002);
        assert!((moment(4) - 3.0).abs() < 0.03);
    }
}
