//! Tells a device's new readings from those that it sends again, by their clear headers alone.
//!
//! Repeats travel in bundles of their own, marked as of lower effort. A busy gateway's kernel then drops them unread, and a
//! flood of replays costs the new readings nothing.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_wire::{Interval, Reading};

/// A device that has sent nothing newer for this long may have had its clock set back, or a false date sent in its name.
const BELIEVED_FOR: Duration = Duration::from_secs(1);

/// The newest readings that have come over one link.
#[derive(Clone, Copy, Default)]
pub struct Newest {
    /// The newest one's sample time, in steps of the shortest interval, and a bit for each step before that has had one.
    step: u64,
    seen: u128,
    believed_until: Mono,
}

impl Newest {
    /// Notes a frame, and says whether it is a reading that has come before. One that the link has lost is none, if its
    /// retry comes within the 3.2 s that are remembered.
    #[inline]
    pub fn is_repeat(&mut self, now: Mono, frame: &[u8]) -> bool {
        let head = frame.as_array().filter(|it| Reading::is_one(it)).map(Reading::head_of);
        head.is_some_and(|head| self.has_come(now, head.time_ms))
    }

    /// [`Self::is_repeat`] for a reading with this sample time.
    #[inline(always)]
    pub fn has_come(&mut self, now: Mono, time_ms: u64) -> bool {
        let step = time_ms / u64::from(Interval::Ms25.ms());
        let shifted = |bits: u128, steps: u64| bits.unbounded_shl(steps.min(u128::BITS.into()) as u32);
        if step > self.step || now >= self.believed_until {
            let seen = step.checked_sub(self.step).map_or(0, |steps| shifted(self.seen, steps)) | 1;
            *self = Self { step, seen, believed_until: now + BELIEVED_FOR };
            return false;
        }
        let bit = shifted(1, self.step - step);
        let is_repeat = bit & !self.seen == 0;
        self.seen |= bit;
        is_repeat
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Batch, Key, Kind, ReadingHead, Seat, Values};

    use super::*;

    /// Which of the readings, each with its arrival and its sample time in milliseconds, are repeats.
    fn repeats<const N: usize>(readings: [(u64, u64); N]) -> [bool; N] {
        let (mut newest, seat) = (Newest::default(), Seat { feeder: 1, index: 2 });
        readings.map(|(at_ms, time_ms)| {
            let head = ReadingHead { seat, time_ms, interval: Interval::Ms200, boot: 1, report: 0 };
            newest.is_repeat(
                Mono(at_ms * 1000),
                &Reading { head, values: Values::default() }.seal(&Key([0; 16])),
            )
        })
    }

    #[test]
    fn retries_and_replays_are_repeats_and_new_readings_are_not() {
        let readings = [(0, 9000), (1, 9000), (2, 5000), (3, 5200), (200, 9200), (225, 9225), (226, 9200)];
        assert_eq!(repeats(readings), [false, true, true, true, false, false, true]);
    }

    #[test]
    fn the_first_retry_of_a_reading_that_the_link_has_lost_is_no_repeat() {
        let readings = [(0, 9000), (400, 9400), (1200, 10_200), (1201, 9200), (1202, 9200), (1203, 9000)];
        assert_eq!(repeats(readings), [false, false, false, false, true, true]);
    }

    #[test]
    fn a_false_date_costs_a_device_its_priority_for_a_second_at_most() {
        let readings =
            [(0, 9000), (100, 99_000_000), (200, 9200), (1000, 10_000), (1200, 10_200), (1400, 10_400)];
        assert_eq!(repeats(readings), [false, false, true, true, false, false]);
    }

    #[test]
    fn batches_are_never_repeats() {
        let (mut newest, batch) = (Newest::default(), [Kind::Batch as u8; Batch::len(2)]);
        assert_eq!([0, 1].map(|us| newest.is_repeat(Mono(us), &batch)), [false; 2]);
    }
}
