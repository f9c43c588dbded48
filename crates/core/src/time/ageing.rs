//! How old stored data is, in a way that no leap of the clocks adds to.

use std::ops::Range;
use std::time::Duration;

use nordlicht_wire::{WINDOW_MS, Window};

use super::Mono;

/// Cluster time that gains this much on the monotonic clock between two looks has leapt. So much is never slewed.
const LEAP_WINDOWS: u64 = 25;

/// Time counts towards an age only if this process saw it pass, or if data was recorded in it.
/// So after a blackout, nothing is deleted for the time that the clocks say it took.
#[derive(Default)]
pub struct Ageing {
    last: Option<(Mono, Window)>,
    steady_since: Window,
}

impl Ageing {
    /// Call it at least every few seconds.
    pub fn follow(&mut self, now: Mono, window: Window) {
        let is_steady = |&(then, earlier): &(Mono, Window)| {
            window <= earlier.plus(now.since(then).as_millis() as u64 / WINDOW_MS + LEAP_WINDOWS)
        };
        if !self.last.as_ref().is_some_and(is_steady) {
            self.steady_since = window;
        }
        self.last = Some((now, window));
    }

    /// Whatever ends by the result is older than `age`. `recorded` are the times that have data, newest first.
    pub fn older_than(&self, age: Duration, recorded: impl Iterator<Item = Range<Window>>) -> Window {
        let (now, age) = (self.last.unwrap_or_default().1, age.as_secs().saturating_mul(1000 / WINDOW_MS));
        let Some(mut left) = age.checked_sub(now.minus(self.steady_since.0).0) else { return now.minus(age) };
        let (mut earlier, mut next_start) =
            (recorded.filter(|it| it.end <= self.steady_since).peekable(), None);
        while let Some(range) = earlier.next() {
            // One beside a gap may be nearly empty.
            let is_whole =
                next_start == Some(range.end) && earlier.peek().is_some_and(|it| it.end == range.start);
            match left.checked_sub(if is_whole { range.end.0 - range.start.0 } else { 0 }) {
                Some(rest) => (left, next_start) = (rest, Some(range.start)),
                None => return range.end.minus(left),
            }
        }
        Window(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 18_000;
    const TEN_HOURS: Duration = Duration::from_secs(36_000);

    fn expired(ageing: &Ageing, hours: impl DoubleEndedIterator<Item = u64>) -> u64 {
        ageing.older_than(TEN_HOURS, hours.rev().map(|hour| Window(hour * HOUR)..Window((hour + 1) * HOUR))).0
            / HOUR
    }

    fn run(ageing: &mut Ageing, hours: Range<u64>, ahead: u64) {
        hours.for_each(|hour| ageing.follow(Mono(hour * 3_600_000_000), Window((hour + ahead) * HOUR)));
    }

    #[test]
    fn time_that_was_seen_to_pass_counts_without_any_data() {
        let mut ageing = Ageing::default();
        run(&mut ageing, 100..121, 0);
        assert_eq!(expired(&ageing, 0..0), 110);
    }

    #[test]
    fn neither_a_restart_nor_a_leap_makes_anything_older() {
        let (mut leapt, mut restarted) = (Ageing::default(), Ageing::default());
        run(&mut leapt, 100..121, 0);
        for ageing in [&mut leapt, &mut restarted] {
            run(ageing, 120..121, 9000);
            assert_eq!(expired(ageing, 100..120), 109);
            run(ageing, 121..125, 9000);
            assert_eq!(expired(ageing, (100..120).chain(9120..9124)), 113);
        }
        let mut again = Ageing::default();
        run(&mut again, 124..125, 9000);
        assert_eq!(expired(&again, (100..120).chain(9120..9124)), 111);
    }
}
