//! How many votes it takes to move an estimate.
//!
//! Two things can make a minority of bad meters look like a majority. A sample may hold more than its share
//! of them by chance. Or the honest votes may be missing, behind a dead gateway or on slower links. So the
//! movers must clearly outnumber the bad meters both among the votes heard and among those that *should* be.

use nordlicht_wire::WINDOW_MS;

/// The share of bad meters against which the full margins hold, unless a single feeder has more.
pub const BAD_SHARE: f64 = 0.45;

/// Margins, in standard deviations.
const ABOVE_HALF: f64 = 4.0;
const ABOVE_BAD_SHARE: f64 = 6.0;
const ABOVE_BAD_EXPECTED: f64 = 5.5;

const QUICK_ABOVE_BAD_SHARE: f64 = 4.5;
const QUICK_OF_HEARD: f64 = 0.94;
const QUICK_OF_EXPECTED: f64 = 0.35;

/// The votes of a span of sample time.
pub struct Sample {
    pub heard: u32,
    pub expected: f64,
    pub length_ms: u64,
    /// At least [`BAD_SHARE`].
    pub bad_share: f64,
    /// The share of the region's votes that take this path. At 1 it is a census.
    pub share: f64,
    /// The move would be towards 50 Hz.
    pub is_homeward: bool,
    /// The move must be a large step, so the bad meters that could cause it would show as dissent.
    pub is_step: bool,
}

impl Sample {
    /// Safe to try hundreds of times a second beside bad meters. It takes at least 30 votes.
    pub fn strict(&self) -> u32 {
        // A whole window of a census has no sampling error. A whole window of a sample gets a lower margin
        // only on the way home, since an activation that outstays its cause is worse than one that ends early.
        let least = match (self.share >= 1.0, self.is_homeward) {
            (true, true) => 0.0,
            (true, false) => 0.02,
            (false, true) => 0.16,
            (false, false) => 1.0,
        };
        let shrink = (1.0 - self.length_ms as f64 / WINDOW_MS as f64).max(least).sqrt();
        let (heard, bad) = (f64::from(self.heard), self.bad_share * self.expected);
        let deviation = shrink * heard.sqrt() / 2.0;
        let bad_variance = if self.is_step { bad * (1.0 - self.share).max(0.25) } else { bad };
        let needed = (self.bad_share * heard + ABOVE_BAD_SHARE * deviation)
            .max(0.5 * heard + ABOVE_HALF * deviation)
            .max(if self.is_homeward { 0.0 } else { 0.5 * self.expected })
            .max(bad + ABOVE_BAD_EXPECTED * shrink * bad_variance.sqrt());
        needed as u32 + 1
    }

    /// For a large step in a region whose meters agreed until now: 17 votes. Meters that go bad get a few
    /// tries at it, before their dissent shows and rules it out.
    pub fn quick(&self) -> u32 {
        let heard = f64::from(self.heard);
        let unseen = 1.0 - self.share.min(1.0) * self.length_ms as f64 / WINDOW_MS as f64;
        let needed = (self.bad_share * heard + QUICK_ABOVE_BAD_SHARE * (unseen * heard).sqrt() / 2.0)
            .max(QUICK_OF_HEARD * heard)
            .max(QUICK_OF_EXPECTED * self.expected);
        needed as u32 + 1
    }
}
