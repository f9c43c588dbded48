//! How many of a region's meters are voting, and how many of them disagree with the rest.

use nordlicht_wire::WINDOW_MS;

use super::STEP_MHZ;
use super::frozen::Frozen;
use super::tally::Tally;

/// Above this share of dissent, the region has bad meters.
const CONTESTED: f64 = 0.12;
/// A path that hears this share of its settled votes counts as hearing all.
const FULL_TURNOUT: f64 = 0.75;
/// The fewest meters that speak for a region, unless it has fewer than twice as many.
const QUORUM: u32 = 16;
/// After silence, the first meters to return don't speak for the rest until they have had this long.
const RETURN_MS: u64 = 700;
/// Meters that are silent for longer are not just stalled.
const STALL_MS: u64 = 150;
/// Short, so that a moving frequency doesn't look like dissent.
const SLICE_MS: u64 = 10;

pub struct Turnout {
    /// The share of enrolled meters that either path hears. One dead gateway or relay doesn't lower it.
    pub alive: f64,
    /// Its highest value in the present period of [`STALL_MS`], and in the one before.
    peaks: [f64; 2],
    period: u64,
    /// The share of frozen meters, and that of the others which disagree with their median.
    pub frozen: f64,
    pub dissent: f64,
    pub has_all_sentinels: bool,
    returned_ms: u64,
    slice: Vec<i16>,
}

impl Turnout {
    pub fn new() -> Self {
        Self {
            alive: 1.0,
            peaks: [1.0; 2],
            period: 0,
            frozen: 0.0,
            dissent: 0.0,
            has_all_sentinels: false,
            returned_ms: 0,
            slice: Vec::new(),
        }
    }

    /// The same as `alive`, but a stall doesn't lower it.
    pub fn usual(&self) -> f64 {
        self.alive.max(self.peaks[0]).max(self.peaks[1])
    }

    pub fn contested(&self) -> bool {
        self.dissent > CONTESTED
    }

    pub fn on_return(&mut self, now_ms: u64) {
        (self.alive, self.returned_ms) = (1.0, now_ms);
    }

    /// Looks at the settled votes of gateways and of sentinels, of which only some share can arrive.
    /// If there are enough to go by, it returns their newest sample time.
    pub fn review(
        &mut self,
        now_ms: u64,
        paths: [(&Tally, f64); 2],
        enrolled: u32,
        estimate: i16,
        frozen: &Frozen,
    ) -> Option<u64> {
        let usual = self.usual();
        let turnouts = paths.map(|(path, served)| {
            let rate = path.rate * served;
            // Short while most meters are heard, to see them fall silent. Long once they have, to count the rest.
            let length_ms = ((80.0 / (rate * usual * usual)) as u64)
                .min(STALL_MS)
                .max((80.0 / rate) as u64)
                .clamp(SLICE_MS, WINDOW_MS);
            f64::from(path.sum(path.settled_ms(now_ms), length_ms).all) / (rate * length_ms as f64).max(1.0)
        });
        self.has_all_sentinels = turnouts[1] >= 0.8 * FULL_TURNOUT && !self.contested();
        let best = usize::from(turnouts[1] > turnouts[0]);
        // The allowance fades with the turnout: few votes scatter so much that their peaks are allowance enough.
        let allowance = (1.0 / FULL_TURNOUT - 1.0) * turnouts[best] / FULL_TURNOUT;
        let (path, alive) = (paths[best].0, (turnouts[best] * (1.0 + allowance)).min(1.0));
        let last_ms = path.settled_ms(now_ms);
        let slice_ms = ((8.0 / (path.rate * usual)) as u64).clamp(SLICE_MS, 6 * SLICE_MS);
        self.slice.clear();
        self.slice
            .extend(path.ballots(last_ms.saturating_sub(slice_ms - 1), last_ms).map(|ballot| ballot.mhz));
        let heard = self.slice.len();
        self.slice.retain(|&mhz| !frozen.contains(mhz));
        if heard > 0 {
            self.frozen += 0.15 * (1.0 - self.slice.len() as f64 / heard as f64 - self.frozen);
        }
        let middle = self.slice.len() / 2;
        let median = (!self.slice.is_empty()).then(|| *self.slice.select_nth_unstable(middle).1);

        // If the honest meters fall silent, the bad ones look like a small region that agrees with itself.
        // So where bad meters are known, only survivors that back the estimate can lower the bar.
        let trusted = !self.contested() || median.is_some_and(|median| median.abs_diff(estimate) <= STEP_MHZ);
        if alive > self.alive {
            self.alive = alive;
        } else if trusted && now_ms >= self.returned_ms + RETURN_MS {
            self.alive += (alive - self.alive) * if self.contested() { 0.1 } else { 1.0 };
        }
        if std::mem::replace(&mut self.period, now_ms / STALL_MS) != self.period {
            self.peaks = [0.0, self.peaks[0]];
        }
        self.peaks[0] = self.peaks[0].max(self.alive);
        if let Some(median) = median {
            let apart = self.slice.iter().filter(|vote| vote.abs_diff(median) > STEP_MHZ).count();
            let dissent = apart as f64 / self.slice.len() as f64;
            if trusted || dissent > self.dissent {
                // A step looks like dissent for as long as it is in the slice, which must not add up to a contest.
                self.dissent += (dissent - self.dissent) / slice_ms as f64;
            }
        }
        let quorum = QUORUM.min(enrolled.div_ceil(2)).max(1);
        let has_quorum = [SLICE_MS, WINDOW_MS].into_iter().any(|length_ms| {
            let counts = paths.map(|(path, _)| path.sum(path.settled_ms(now_ms), length_ms));
            counts.iter().any(|count| count.all >= quorum && count.all - count.frozen >= quorum / 4)
        });
        (has_quorum && alive >= 0.6 * self.alive).then_some(last_ms)
    }
}
