//! How many of a region's meters are voting, and how many of them disagree with the rest.

use nordlicht_wire::WINDOW_MS;

use super::tally::Tally;
use super::{JUMP_MHZ, Path};

/// Above this share of dissent, the region has bad meters.
const CONTESTED: f64 = 0.12;
/// A path that hears this share of its settled votes counts as hearing all.
const FULL_TURNOUT: f64 = 0.75;
/// The fewest meters that speak for a region, unless it has fewer than twice as many.
const QUORUM: u32 = 16;
/// After silence, the first meters to return don't speak for the rest until they have had this long.
const RETURN_MS: u64 = 700;
/// Short, so that a moving frequency doesn't look like dissent.
const SLICE_MS: u64 = 10;

pub struct Turnout {
    /// The share of enrolled meters that either path hears. One dead gateway or relay doesn't lower it.
    pub alive: f64,
    /// The same, but it takes a second to fall.
    pub usual: f64,
    pub dissent: f64,
    /// The dissent above the estimate, less that below it.
    lean: f64,
    pub has_all_sentinels: bool,
    returned_ms: u64,
}

impl Turnout {
    pub fn new() -> Self {
        Self { alive: 1.0, usual: 1.0, dissent: 0.0, lean: 0.0, has_all_sentinels: false, returned_ms: 0 }
    }

    pub fn contested(&self) -> bool {
        self.dissent > CONTESTED
    }

    /// Whether bad meters are known to be on this side of the estimate, and hardly any on the other.
    pub fn is_bad_side(&self, above: bool) -> bool {
        (if above { self.lean } else { -self.lean }) > CONTESTED.max(0.5 * self.dissent)
    }

    /// A move may have taken the estimate past the bad meters.
    pub fn on_step(&mut self) {
        self.lean = 0.0;
    }

    pub fn on_return(&mut self, now_ms: u64) {
        (self.alive, self.returned_ms) = (1.0, now_ms);
    }

    /// Looks at the settled votes. If there are enough to go by, it returns their newest sample time.
    pub fn review(
        &mut self,
        now_us: u64,
        paths: &[Tally; 2],
        enrolled: u32,
        estimate: i16,
        scratch: &mut Vec<i16>,
    ) -> Option<u64> {
        let turnouts = paths.each_ref().map(|path| {
            let length_ms = ((100.0 / path.rate) as u64).clamp(2 * SLICE_MS, WINDOW_MS);
            f64::from(path.heard(path.settled_ms(now_us), length_ms))
                / (path.rate * length_ms as f64).max(1.0)
        });
        self.has_all_sentinels = turnouts[Path::Relays as usize] >= 0.9 * FULL_TURNOUT;
        let best = usize::from(turnouts[1] > turnouts[0]);
        let (path, alive) = (&paths[best], (turnouts[best] / FULL_TURNOUT).min(1.0));
        let last_ms = path.settled_ms(now_us);
        path.gather(last_ms.saturating_sub(SLICE_MS - 1), last_ms, scratch);
        let median = scratch.get(scratch.len() / 2).copied();

        // If the honest meters fall silent, the bad ones look like a small region that agrees with itself.
        // So where bad meters are known, only survivors that back the estimate can lower the bar.
        let trusted = !self.contested() || median.is_some_and(|median| median.abs_diff(estimate) <= JUMP_MHZ);
        if alive > self.alive {
            self.alive = alive;
        } else if trusted && now_us / 1000 >= self.returned_ms + RETURN_MS {
            self.alive += (alive - self.alive) * if self.contested() { 0.1 } else { 1.0 };
        }
        self.usual = self.alive.max(self.usual + 0.01 * (self.alive - self.usual));
        if let Some(median) = median {
            let apart = scratch.iter().filter(|vote| vote.abs_diff(median) > JUMP_MHZ).count();
            let dissent = apart as f64 / scratch.len() as f64;
            if median.abs_diff(estimate) <= JUMP_MHZ {
                let above =
                    scratch.iter().filter(|&&vote| vote > median && vote.abs_diff(median) > JUMP_MHZ).count();
                self.lean += 0.15 * (2.0 * above as f64 / scratch.len() as f64 - dissent - self.lean);
            }
            if trusted || dissent > self.dissent {
                self.dissent += 0.15 * (dissent - self.dissent);
            }
        }
        let quorum = QUORUM.min(enrolled.div_ceil(2)).max(1);
        let has_quorum = paths.iter().any(|path| path.heard(path.settled_ms(now_us), WINDOW_MS) >= quorum);
        (has_quorum && alive >= 0.6 * self.alive).then_some(last_ms)
    }
}
