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

#[inline(always)]
fn bar(wait: Micros) -> usize {
    if let Ok(exact) = u8::try_from(wait) {
        return exact.into();
    }
    let wait = wait.clamp(0, u32::MAX.into()) as u32;
    let dropped = (wait | 1).ilog2().saturating_sub(PRECISION_BITS);
    ((dropped << PRECISION_BITS) + (wait >> dropped)) as usize
}

fn upper_end(bar: usize) -> Micros {
    let dropped = (bar >> PRECISION_BITS).saturating_sub(1);
    (((bar - (dropped << PRECISION_BITS) + 1) << dropped) - 1) as Micros
}

impl<const STEP: Micros> Histogram<STEP> {
    #[inline(always)]
    pub fn add(&mut self, wait: Micros, count: u64) {
        self.0[bar(((wait + STEP - 1).max(0) as u64 / STEP as u64) as Micros)] += count;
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
            let wait = Micros::from(wait >> bits);
            let rounded = upper_end(bar(wait));
            assert!(wait <= rounded && rounded - wait <= wait / 100, "{wait} became {rounded}");
        }
    }
}
