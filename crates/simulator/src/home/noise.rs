//! Gaussian noise at the cost of one table look-up.

const QUANTILES: usize = 4096;

/// Evenly spaced quantiles of the standard normal distribution. The outermost are 3.67 deviations out.
pub struct Gaussian([f32; QUANTILES]);

impl Gaussian {
    pub fn new() -> Self {
        const STEP: f64 = 1e-5;
        let density = |x: f64| (-x * x / 2.0).exp() / std::f64::consts::TAU.sqrt();
        let mut table = [0.0; QUANTILES];
        let (mut x, mut mass) = (0.0, 0.0);
        for rank in 0..QUANTILES / 2 {
            while mass < (rank as f64 + 0.5) / QUANTILES as f64 {
                mass += density(x + STEP / 2.0) * STEP;
                x += STEP;
            }
            table[2 * rank] = x as f32;
            table[2 * rank + 1] = -x as f32;
        }
        Self(table)
    }

    /// Uses the low 12 bits of `random`.
    #[inline]
    pub fn draw(&self, random: u64) -> f32 {
        self.0[random as usize % QUANTILES]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_a_normal_distributions_moments() {
        let gaussian = Gaussian::new();
        let moment = |power| gaussian.0.iter().map(|&x| f64::from(x).powi(power)).sum::<f64>() / 4096.0;
        assert!(moment(1).abs() < 1e-6);
        assert!((moment(2) - 1.0).abs() < 0.002);
        assert!((moment(4) - 3.0).abs() < 0.03);
    }
}
