//! For how long a meter's value stands: until its next is overdue, by the gaps that it has lately left.

/// A value that comes more seldom says too little about the time between.
const LONGEST_MS: u64 = 60_000;
/// Values that are no further apart may be of one burst, as from a bridge that publishes for each changed field.
const BURST_MS: u64 = 250;
/// So many longer gaps are the pauses between bursts, and fewer may be outages. It takes one more among slower values.
const PAUSES: usize = 3;

#[derive(Default)]
pub struct Rhythm {
    /// The newest is first. Short ones are joined, so that a long burst doesn't crowd the pauses out.
    gaps_ms: [u64; 16],
}

impl Rhythm {
    pub fn on_gap(&mut self, gap_ms: u64) {
        if self.gaps_ms[0] + gap_ms > BURST_MS {
            self.gaps_ms.rotate_right(1);
            self.gaps_ms[0] = 0;
        }
        self.gaps_ms[0] += gap_ms;
    }

    /// The longest gap may have been an outage, so it goes by the second longest. So may any of over three times the usual one.
    pub fn overdue_ms(&self) -> u64 {
        let mut gaps_ms = self.gaps_ms;
        gaps_ms.sort_unstable_by(|a, b| b.cmp(a));
        let median_ms = gaps_ms[gaps_ms.partition_point(|it| *it > 0) / 2];
        let usual_ms = median_ms.max(gaps_ms[PAUSES - usize::from(median_ms <= BURST_MS)]);
        gaps_ms.into_iter().filter(|it| *it <= 3 * usual_ms).nth(1).unwrap_or(0).min(LONGEST_MS) * 5 / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn overdue_ms<'a>(gaps_ms: impl IntoIterator<Item = &'a u64>) -> u64 {
        let mut rhythm = Rhythm::default();
        gaps_ms.into_iter().for_each(|it| rhythm.on_gap(*it));
        rhythm.overdue_ms()
    }

    #[test]
    fn a_meter_that_publishes_in_bursts_has_the_rhythm_of_those() {
        for (count, apart_ms) in [(1, 50), (20, 0), (20, 10), (4, 100), (3, 200), (1, 300), (2, 500)] {
            let burst = [vec![apart_ms; count], vec![2000]].concat();
            assert_eq!(overdue_ms(&burst.repeat(4)), 2500, "{burst:?}");
        }
    }

    #[test]
    fn the_outages_of_a_quick_meter_are_no_bursts() {
        for gap_ms in [50, 200] {
            let spell = [vec![gap_ms; (2000 / gap_ms) as usize], vec![15_000]].concat();
            assert!(overdue_ms(&spell.repeat(5)) < 400);
        }
        assert!(overdue_ms(&[200, 200, 400, 200, 200, 15_000, 200, 200, 15_000]) < 400);
        assert_eq!(overdue_ms(&[1000, 1000, 15_000].repeat(3)), 1250);
    }
}
