//! Finds frozen meters: those that repeat one value to the last digit, where honest readings scatter.
//!
//! Such a meter is bad even while its value is right, so its vote neither moves an estimate nor backs one.

use super::STEP_MHZ;

/// The latest votes. Many frozen meters show among the last few, and a tenth of a region among all of them.
const KEPT: usize = 384;
const LATEST: usize = 64;
const KEPT_EVERY_MS: u64 = 100;
/// A value's count must be above its neighbours' by this many, and by this many of their deviations more.
const FEWEST_REPEATS: usize = 7;
const DEVIATIONS: f64 = 4.2;
const MAX_VALUES: usize = 8;
const HOLD_MS: u64 = 400;
/// Scatter shows only while honest meters are heard and the frequency is steady.
const SCATTER_HOLD_MS: u64 = 10_000;

pub struct Frozen {
    kept: [i16; KEPT],
    taken: usize,
    inspected_ms: u64,
    /// Each with the time until which it counts as frozen.
    values: Vec<(i16, u64)>,
    /// Where honest meters agree to the last digit, repeats show nothing.
    scatters_until_ms: u64,
}

impl Frozen {
    pub fn new() -> Self {
        Self { kept: [0; KEPT], taken: 0, inspected_ms: 0, values: Vec::new(), scatters_until_ms: 0 }
    }

    #[inline]
    pub fn take(&mut self, vote: i16) {
        self.kept[self.taken % KEPT] = vote;
        self.taken += 1;
    }

    #[inline]
    pub fn contains(&self, vote: i16) -> bool {
        self.values.iter().any(|&(value, _)| value == vote)
    }

    /// Returns whether the set of frozen values has changed.
    pub fn inspect(&mut self, now_ms: u64, estimate: i16) -> bool {
        let Some(first) = self.taken.checked_sub(LATEST) else { return false };
        let mut latest: [i16; LATEST] = std::array::from_fn(|index| self.kept[(first + index) % KEPT]);
        latest.sort_unstable();
        // Frozen meters that are left alone stay frozen.
        if !self.values.is_empty() || scatter(&latest, estimate) {
            self.scatters_until_ms = now_ms + SCATTER_HOLD_MS;
        }
        let held = self.values.len();
        self.values.retain(|&(_, until_ms)| now_ms < until_ms);
        let left = self.values.len();
        if now_ms < self.scatters_until_ms {
            self.hold(now_ms, &latest);
            if now_ms >= self.inspected_ms + KEPT_EVERY_MS {
                let mut kept = self.kept[..self.taken.min(KEPT)].to_vec();
                kept.sort_unstable();
                self.hold(now_ms, &kept);
                self.inspected_ms = now_ms;
            }
        }
        held != left || self.values.len() != left
    }

    /// Holds the values that stand out.
    fn hold(&mut self, now_ms: u64, sorted: &[i16]) {
        for run in sorted.chunk_by(|a, b| a == b).filter(|run| run.len() >= FEWEST_REPEATS) {
            let usual =
                sorted.iter().filter(|vote| (1..=2).contains(&vote.abs_diff(run[0]))).count() as f64 / 4.0;
            if (run.len() as f64) < usual + FEWEST_REPEATS as f64 + DEVIATIONS * usual.sqrt() {
                continue;
            }
            if let Some(known) = self.values.iter_mut().find(|(value, _)| *value == run[0]) {
                known.1 = now_ms + HOLD_MS;
            } else if self.values.len() < MAX_VALUES {
                self.values.push((run[0], now_ms + HOLD_MS));
            }
        }
    }
}

/// Whether two fifths of these votes are spread around the estimate, beside the commonest value there.
fn scatter(sorted: &[i16], estimate: i16) -> bool {
    // Meters that report in steps of 5 or 10 mHz repeat their values, and leave the neighbours empty.
    let is_fine = |vote: &&i16| vote.abs_diff(estimate) < STEP_MHZ && **vote % 5 != 0;
    if 4 * sorted.iter().filter(is_fine).count() < sorted.len() {
        return false;
    }
    let (mut sides, mut near, mut commonest) = ([0; 2], 0, 0);
    for run in sorted.chunk_by(|a, b| a == b).filter(|run| run[0].abs_diff(estimate) < STEP_MHZ) {
        sides[usize::from(run[0] > estimate)] += if run[0] == estimate { 0 } else { run.len() };
        (near, commonest) = (near + run.len(), run.len().max(commonest));
    }
    5 * (near - commonest) >= 2 * sorted.len() && 10 * sides[0].min(sides[1]) >= sorted.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the value 0 is held, after votes of which every `one_in`th is 0 and the rest are `honest`.
    fn is_found(one_in: i16, honest: fn(i16) -> i16) -> bool {
        let mut frozen = Frozen::new();
        for turn in 1..1000 {
            frozen.take(if turn % one_in == 0 { 0 } else { honest(turn) });
            frozen.inspect(turn as u64, 0);
        }
        frozen.contains(0)
    }

    #[test]
    fn repeats_count_as_frozen_only_among_meters_that_scatter() {
        assert!(is_found(2, |turn| turn % 13 - 6) && is_found(8, |turn| turn % 13 - 6));
        assert!(!is_found(i16::MAX, |turn| turn % 13 - 6));
        assert!(!is_found(2, |_| 0) && !is_found(2, |_| -300));
    }
}
