//! Whether a peer answers promptly. A controller that is slow where a rival is not lets its leases run out.

use std::time::Duration;

use nordlicht_core::Mono;

/// A link that has been slow for longer has cost its handover, and is judged as a new one is.
const GRUDGE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contact {
    #[default]
    None,
    Slow,
    Prompt,
}

/// Judges the answers to a question that is asked at regular intervals.
///
/// A delay must cost the lease at once or not at all, since a takeover is timed from the fault. With one fixed
/// limit, a delay close to it would cross it by chance, at any later time. So the first verdict moves the limit
/// away: up if the delay was borne, and down if it was not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RoundTrips {
    interval: Duration,
    limit: Duration,
    /// The last prompt round trip, or `limit` if that is less.
    usual: Duration,
    slow_since: Option<Mono>,
    /// When the newest question that has its answer was asked.
    asked: Option<Mono>,
}

impl RoundTrips {
    /// A quick link turns slow at `limit`, and any link at one and a half times that.
    pub fn new(interval: Duration, limit: Duration) -> Self {
        Self { interval, limit, usual: limit, slow_since: None, asked: None }
    }

    /// Returns false, and changes nothing, unless the question is the newest to be answered.
    pub fn on_answer(&mut self, now: Mono, asked: Mono) -> bool {
        if self.asked >= Some(asked) {
            return false;
        }
        self.asked = Some(asked);
        if now.since(asked) < self.allowed() {
            (self.usual, self.slow_since) = (now.since(asked).min(self.limit), None);
        } else if now.since(*self.slow_since.get_or_insert(now)) >= GRUDGE {
            self.usual = self.limit;
        }
        true
    }

    /// The last prompt round trip, up to the limit.
    pub fn usual(&self) -> Duration {
        self.usual
    }

    /// It turns false as soon as an answer is overdue.
    pub fn is_prompt(&self, now: Mono) -> bool {
        self.slow_since.is_none() && self.is_answered_within(now, self.interval + self.allowed())
    }

    /// Whether a question that is younger than `age` has its answer.
    pub fn is_answered_within(&self, now: Mono, age: Duration) -> bool {
        self.asked.is_some_and(|asked| now.since(asked) < age)
    }

    fn allowed(&self) -> Duration {
        let room = if self.slow_since.is_some() { self.limit / 4 } else { self.limit / 2 };
        room + self.usual.max(room)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each of these round trips, on a link that was quick before.
    fn verdicts(round_trips_ms: &[u64]) -> Vec<bool> {
        let mut link = RoundTrips::new(Duration::from_millis(20), Duration::from_millis(28));
        let verdict = |(asked_ms, ms): (u64, &u64)| {
            let now = Mono((asked_ms + ms) * 1000);
            link.on_answer(now, Mono(asked_ms * 1000));
            link.is_prompt(now)
        };
        (0..).step_by(20).zip([1].iter().chain(round_trips_ms)).map(verdict).skip(1).collect()
    }

    #[test]
    fn the_first_verdict_on_a_delay_near_the_limit_stands() {
        assert_eq!(verdicts(&[27, 29, 26, 31, 27]), [true; 5]);
        assert_eq!(verdicts(&[29, 27, 26, 31, 25]), [false; 5]);
    }

    #[test]
    fn a_spike_passes_and_a_creeping_delay_does_not() {
        assert_eq!(verdicts(&[90, 2, 25, 90, 26]), [false, true, true, false, true]);
        assert_eq!(verdicts(&[20, 30, 40, 50]), [true, true, true, false]);
    }

    #[test]
    fn a_link_that_stays_at_a_bearable_delay_is_prompt_again() {
        assert_eq!(verdicts(&[30; 60]).last(), Some(&true));
        assert_eq!(verdicts(&[40; 60]).last(), Some(&false));
    }
}
