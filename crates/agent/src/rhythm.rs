//! For how long a meter's value stands: until its next is overdue, by the gaps that it has lately left.

/// A value that comes more seldom says too little about the time between.
const LONGEST_MS: u64 = 60_000;

#[derive(Default)]
pub struct Rhythm {
    /// The newest is first.
    gaps_ms: [u64; 16],
}

impl Rhythm {
    pub fn on_gap(&mut self, gap_ms: u64) {
        self.gaps_ms.rotate_right(1);
        self.gaps_ms[0] = gap_ms;
    }

    /// The longest gap may have been an outage, so it goes by the second longest. So may any of over three times the median.
    pub fn overdue_ms(&self) -> u64 {
        let mut gaps_ms = self.gaps_ms;
        gaps_ms.sort_unstable_by(|a, b| b.cmp(a));
        let median_ms = gaps_ms[gaps_ms.partition_point(|it| *it > 0) / 2];
        gaps_ms.into_iter().filter(|it| *it <= 3 * median_ms).nth(1).unwrap_or(0).min(LONGEST_MS) * 5 / 4
    }
}
