//! Finds the stretches of time in which one simulator thread was late.

use super::histogram::Histogram;
use crate::Micros;
use crate::devices::{Summary, Wait};

/// Times count from time 0.
#[derive(Default)]
pub struct LateStretches {
    pub found: Vec<(Micros, Micros)>,
    /// When the step before the open one began, and when the open one did.
    starts: [Micros; 2],
    /// All events and the late ones, as the open step began.
    counted: (u64, u64),
}

impl LateStretches {
    /// Ends the open step if it has lasted long enough. `lag` has every event since time 0.
    pub fn tick<const STEP: Micros>(&mut self, now: Micros, lag: &Histogram<STEP>) {
        let [previous_start, start] = self.starts;
        if now < start + Summary::STEP {
            return;
        }
        let (mut events, mut late) = (0, 0);
        for row in lag.rows(Wait::Lag) {
            events += row.count;
            late += if row.up_to_us > Summary::LATE_ABOVE { row.count } else { 0 };
        }
        // Lag is counted once a stall is over, so the stall itself may lie in the step before.
        if (late - self.counted.1) * 100 > events - self.counted.0 {
            let joined = self.found.pop_if(|(_, until)| *until >= previous_start);
            self.found.push((joined.map_or(previous_start, |(from, _)| from), now));
        }
        (self.starts, self.counted) = ([start, now], (events, late));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    #[test]
    fn a_stall_lies_within_a_stretch_and_a_rare_late_event_makes_none() {
        let (mut stretches, mut lag) = (LateStretches::default(), Histogram::<25>::default());
        for ms in (0..1_030).chain(1_450..3_000) {
            stretches.tick(ms * MILLISECOND, &lag);
            lag.add(5 * MILLISECOND, 10);
            match ms {
                500 => lag.add(6 * MILLISECOND, 9),
                1_450 | 1_600 => lag.add(200 * MILLISECOND, 4_200),
                _ => {}
            }
        }
        assert_eq!(stretches.found, [(1_000 * MILLISECOND, 1_650 * MILLISECOND)]);
    }
}
