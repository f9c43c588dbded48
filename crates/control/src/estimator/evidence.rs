//! How many votes it takes to move an estimate.
//!
//! Two things can make a minority of bad meters look like a majority. A sample may hold more than its share
//! of them by chance, which the standard deviations here cover. Or the honest votes may be missing, behind a
//! dead gateway or on slower links, so the movers must also be a fair share of the votes that *should* be there.

use nordlicht_wire::WINDOW_MS;

/// The share of bad meters against which the full margin holds. Up to a half, a smaller one does.
const BAD_SHARE: f64 = 0.45;
/// Standard deviations above a half.
const MAJORITY_MARGIN: f64 = 4.0;

#[derive(Clone, Copy)]
pub struct Rule {
    /// Standard deviations above [`BAD_SHARE`].
    margin: f64,
    /// The least share of the expected votes.
    of_expected: f64,
}

/// Safe to try hundreds of times a second beside bad meters: 36 votes if all agree.
pub const STRICT: Rule = Rule { margin: 6.0, of_expected: 0.47 };
/// For a large step in a region whose meters agreed until now: 17 votes. Meters that go bad get a few tries
/// at it, before their dissent shows and rules it out.
pub const QUICK: Rule = Rule { margin: 4.5, of_expected: 0.35 };

/// The votes of a span of sample time.
pub struct Sample {
    pub heard: u32,
    pub expected: f64,
    pub length_ms: u64,
    /// The share of the region's meters that it draws on.
    pub share: f64,
    /// The share of meters that lately disagreed with the rest.
    pub dissent: f64,
}

impl Sample {
    pub fn needed(&self, rule: Rule) -> u32 {
        // A whole window of every meter is a census, with no sampling error. A whole window of some of them
        // gets a lower margin too: it is tried only five times a second, and it is the last resort.
        let unseen = 1.0 - self.length_ms as f64 / WINDOW_MS as f64;
        let shrink = unseen.max(if self.share < 1.0 { 0.16 } else { 0.0 }).sqrt();
        let heard = f64::from(self.heard);
        let deviation = shrink * heard.sqrt() / 2.0;
        let bad = self.dissent * self.expected;
        let needed = (BAD_SHARE * heard + rule.margin * deviation)
            .max(0.5 * heard + MAJORITY_MARGIN * deviation)
            .max(rule.of_expected * self.expected)
            .max(bad + 5.0 * shrink * bad.sqrt());
        needed as u32 + 1
    }
}
