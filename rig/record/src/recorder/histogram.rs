//! A histogram of waits, rounded up to whole steps. It is exact below 256 steps and within 1% above.

use crate::Micros;
use crate::devices::{Delay, Wait};

const PRECISION_BITS: u32 = 7;
const BARS: usize = (u32::BITS as usize - PRECISION_BITS as usize + 1) << PRECISION_BITS;

pub struct Histogram<const STEP: Micros = 1>(Box<[u64; BARS]>);

impl<const STEP: Micros> Default for Histogram<STEP> {
    fn default() -> Self {
        Self(Box::new([0; BARS]))
    }
}

/// From 128 steps on, a bar is the exponent and the first bits of a floating-point number.
#[inline(always)]
fn bar(steps: u32) -> usize {
    const FIRST_EXPONENT: usize = f64::MAX_EXP as usize - 2 + PRECISION_BITS as usize;
    let float = || f64::from(steps).to_bits() as usize >> (f64::MANTISSA_DIGITS - 1 - PRECISION_BITS);
    if steps < 2 << PRECISION_BITS {
        // This keeps the branch, which one histogram nearly always takes, and another never.
        return std::hint::black_box(steps) as usize;
    }
    float() - (FIRST_EXPONENT << PRECISION_BITS)
}

fn upper_end(bar: usize) -> Micros {
    let dropped = (bar >> PRECISION_BITS).saturating_sub(1);
    (((bar - (dropped << PRECISION_BITS) + 1) << dropped) - 1) as Micros
}

impl<const STEP: Micros> Histogram<STEP> {
    #[inline(always)]
    pub fn add(&mut self, wait: Micros, count: u64) {
        let rounded = u32::try_from(wait + STEP - 1).unwrap_or_else(|_| {
            std::hint::cold_path();
            if wait < 0 { 0 } else { u32::MAX }
        });
        self.0[bar(rounded / STEP as u32)] += count;
    }

    pub fn count(&self) -> u64 {
        self.0.iter().sum()
    }

    pub fn rows(&self, wait: Wait) -> impl Iterator<Item = Delay> {
        let used = self.0.iter().enumerate().filter(|(_, count)| **count > 0);
        used.map(move |(bar, &count)| Delay { wait, up_to_us: upper_end(bar) * STEP, count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn rounds_up_by_less_than_a_hundredth(bits in 0..32u32, wait: u32) {
            let (wait, rounded) = (Micros::from(wait >> bits), upper_end(bar(wait >> bits)));
            assert!(wait <= rounded && rounded - wait <= wait / 100, "{wait} became {rounded}");
        }
    }
}
