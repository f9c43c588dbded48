//! Tells a device's new readings from those that it sends again, by their clear headers alone.
//!
//! Repeats travel in bundles of their own, marked as of lower effort. A busy gateway's kernel then drops them unread, and a
//! flood of replays costs the new readings nothing.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_wire::Reading;

/// A device that has sent nothing newer for this long may have had its clock set back, or a false date sent in its name.
const BELIEVED_FOR: Duration = Duration::from_secs(1);

/// The newest reading that has come over one link.
#[derive(Clone, Copy, Default)]
pub struct Newest {
    time_ms: u64,
    believed_until: Mono,
}

impl Newest {
    /// Notes a frame, and says whether it is a reading that is no newer than the last.
    pub fn is_repeat(&mut self, now: Mono, frame: &[u8]) -> bool {
        let Some(head) = frame.as_array().filter(|it| Reading::is_one(it)).map(Reading::head_of) else {
            return false;
        };
        let is_repeat = head.time_ms <= self.time_ms && now < self.believed_until;
        if !is_repeat {
            *self = Self { time_ms: head.time_ms, believed_until: now + BELIEVED_FOR };
        }
        is_repeat
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Batch, Interval, Key, Kind, ReadingHead, Seat, Values};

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
        let readings = [(0, 9000), (1, 9000), (2, 7000), (3, 7200), (200, 9200), (225, 9225), (226, 9200)];
        assert_eq!(repeats(readings), [false, true, true, true, false, false, true]);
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
