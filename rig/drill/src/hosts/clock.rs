//! How far this host's monotonic clock is from the first host's, from round trips.
//!
//! The first host read its clock between a probe's sending and its answer's arrival. That bounds the offset on
//! both sides whatever the two ways took, so the error is a bound and not an estimate.

use nordlicht_record::{Micros, SECOND};

/// Probes are judged in spans of this length. Two of them fit into the second that follows a drill's last event.
const SPAN: Micros = SECOND / 2;
/// A host that joins a running drill has to take its offset from this many.
const LEAST_PROBES: u32 = 10;

/// The first host's clock less this host's is within `low..=high`.
#[derive(Clone, Copy)]
struct Bounds {
    low: Micros,
    high: Micros,
}

#[derive(Default)]
pub struct Offset {
    probes: u32,
    /// The bounds of the last full span, and of the one that is open with its start.
    closed: Option<Bounds>,
    open: Option<(Micros, Bounds)>,
    /// The offset that the drill goes by, and the bounds that it was taken from.
    fixed: Option<(Micros, Bounds)>,
}

impl Offset {
    pub fn observe(&mut self, sent: Micros, answered: Micros, received: Micros) {
        self.probes += 1;
        let seen = Bounds { low: answered - received, high: answered - sent };
        self.open = Some(match self.open {
            Some((start, bounds)) if received - start < SPAN => {
                (start, Bounds { low: bounds.low.max(seen.low), high: bounds.high.min(seen.high) })
            }
            earlier => {
                self.closed = earlier.map(|(_, bounds)| bounds);
                (received, seen)
            }
        });
    }

    /// The offset, which the first call fixes, and a bound on its error from then until a second ago.
    /// Clocks drift steadily, so bounds at both ends hold in between, when a flood may have slowed every probe.
    pub fn fix(&mut self) -> Option<(Micros, Micros)> {
        let recent = [self.closed, self.open.map(|open| open.1)].into_iter().flatten();
        let latest =
            recent.min_by_key(|bounds| bounds.high - bounds.low).filter(|_| self.probes >= LEAST_PROBES)?;
        let (offset, first) = *self.fixed.get_or_insert((latest.low.midpoint(latest.high), latest));
        let error = [first.low, first.high, latest.low, latest.high].map(|bound| (bound - offset).abs());
        Some((offset, error.into_iter().max()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_error_covers_lopsided_ways_and_drift() {
        let true_offset = |t: Micros| 7 * SECOND + t / 10_000;
        let mut offset = Offset::default();
        let mut probe_until = |range: std::ops::Range<Micros>| {
            for sent in range.step_by(20_000) {
                let arrived = sent + 200 + sent / 20_000 % 7 * 3_000;
                offset.observe(sent, arrived + true_offset(arrived), arrived + 1_800);
            }
            offset.fix().unwrap()
        };
        let (fixed, error) = probe_until(0..SECOND);
        assert!((fixed - true_offset(SECOND)).abs() <= error && error <= 1_000);
        let (same, error) = probe_until(SECOND..60 * SECOND);
        assert!(same == fixed && (fixed - true_offset(59 * SECOND)).abs() <= error && error < 8_000);
    }
}
