//! Random numbers that follow from a scenario's seed alone, the same in every process and release.

/// A table of random numbers (SplitMix64) that can be read at any index.
#[derive(Clone, Copy, Debug)]
pub struct Draws(u64);

impl Draws {
    /// Tables with different purposes are independent.
    #[inline]
    pub fn new(seed: u64, purpose: &str) -> Self {
        purpose.bytes().fold(Self(seed), |draws, byte| draws.fork(byte.into()))
    }

    /// An independent table for each index.
    #[inline]
    pub fn fork(self, index: u64) -> Self {
        Self(self.bits(index))
    }

    #[inline]
    pub fn bits(self, index: u64) -> u64 {
        let mut z = self.0.wrapping_add(index.wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15));
        z = (z ^ (z >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        z = (z ^ (z >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        z ^ (z >> 31)
    }

    /// At least 0 and below 1.
    #[inline]
    pub fn unit(self, index: u64) -> f64 {
        (self.bits(index) >> 11) as f64 / (1u64 << 53) as f64
    }

    #[inline]
    pub fn below(self, index: u64, bound: u64) -> u64 {
        ((u128::from(self.bits(index)) * u128::from(bound)) >> 64) as u64
    }

    /// The place of one of `shares`, which add up to 1.
    pub fn by_share(self, index: u64, shares: impl IntoIterator<Item = f64>) -> usize {
        let (mut draw, mut found) = (self.unit(index), 0);
        for (place, share) in shares.into_iter().enumerate().filter(|share| share.1 > 0.0) {
            (draw, found) = (draw - share, place);
            if draw < 0.0 {
                break;
            }
        }
        found
    }
}
