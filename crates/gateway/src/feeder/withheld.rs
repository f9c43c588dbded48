//! Windows with acked readings whose totals wait, since the copy lacks other readings of them.
//!
//! Only this gateway's own commit ends the wait. Another's equal marks don't prove that it will publish the window: its
//! disk may stall, or the answer be lost.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_core::Mono;
use nordlicht_core::message::windows::Watermark;
use nordlicht_wire::Window;

/// A former owner never learns what its successor has published. It names a window in so many strong beats after its
/// handover, and the aggregators remember.
const LAST_BEATS: u8 = 10;

struct Wait {
    first_ack: Mono,
    beats_left: u8,
    /// Totals with so many readings have all that were acked.
    readings: u32,
}

impl Wait {
    fn is_overdue(&self, now: Mono) -> bool {
        now.since(self.first_ack) >= Watermark::NAMED_AFTER
    }
}

#[derive(Default)]
pub struct Withheld(BTreeMap<Window, Wait>);

impl Withheld {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, window: Window) -> bool {
        self.0.contains_key(&window)
    }

    pub fn has_unnamed(&self, now: Mono) -> bool {
        self.0.values().any(|wait| !wait.is_overdue(now))
    }

    /// The commit that is acked had so many `readings` of the window.
    pub fn on_acked(&mut self, now: Mono, window: Window, readings: u32) {
        let wait = self.0.entry(window).or_insert(Wait { first_ack: now, beats_left: LAST_BEATS, readings });
        wait.readings = wait.readings.max(readings);
    }

    /// A commit with a former copy may complete after later ones, and publish less than those have acked.
    pub fn on_published(&mut self, window: Window, readings: u32) {
        if self.0.get(&window).is_some_and(|wait| wait.readings <= readings) {
            self.0.remove(&window);
        }
    }

    /// From the first to the last that the aggregators have to be told of. Call it with each strong beat.
    pub fn name(&mut self, now: Mono, floor: Window, has_intake: bool) -> Option<Range<Window>> {
        if self.0.is_empty() {
            return None;
        }
        self.0.retain(|window, wait| {
            wait.beats_left -= u8::from(wait.is_overdue(now) && !has_intake);
            *window >= floor && wait.beats_left > 0
        });
        let mut overdue = self.0.iter().filter(|(_, wait)| wait.is_overdue(now)).map(|(window, _)| *window);
        let first = overdue.next()?;
        Some(first..overdue.next_back().unwrap_or(first).plus(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_is_named_until_all_that_was_acked_is_published() {
        let mut withheld = Withheld::default();
        withheld.on_acked(Mono(0), Window(7), 20);
        let named = [10, 20].map(|readings| {
            withheld.on_published(Window(7), readings);
            withheld.name(Mono(0) + Watermark::NAMED_AFTER, Window(0), true)
        });
        assert_eq!(named, [Some(Window(7)..Window(8)), None]);
    }
}
