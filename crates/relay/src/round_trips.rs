//! The round trips that recent hellos have stated.

use std::time::Duration;

use nordlicht_core::Mono;

/// A device greets each of its relays in this time.
const PERIOD: Duration = Duration::from_secs(40);

pub struct RoundTrips {
    /// By milliseconds: of this period, and of the last.
    counts: [[u32; 256]; 2],
    began: Mono,
}

impl Default for RoundTrips {
    fn default() -> Self {
        Self { counts: [[0; 256]; 2], began: Mono(0) }
    }
}

impl RoundTrips {
    pub fn add(&mut self, ms: u8) {
        self.counts[0][usize::from(ms)] += 1;
    }

    pub fn age(&mut self, now: Mono) {
        if now.since(self.began) >= PERIOD {
            (self.counts, self.began) = ([[0; 256], self.counts[0]], now);
        }
    }

    /// A round trip of 0 is unknown.
    pub fn p99_ms(&self) -> Option<u8> {
        let count = |ms: u8| self.counts.iter().map(|counts| i64::from(counts[usize::from(ms)])).sum::<i64>();
        let mut beyond = (1..=u8::MAX).map(count).sum::<i64>() / 100;
        (1..=u8::MAX).rev().find(|&ms| {
            beyond -= count(ms);
            beyond < 0
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_links_show_at_once_and_are_forgotten_within_two_periods() {
        let mut trips = RoundTrips::default();
        for second in 0..300 {
            trips.age(Mono(second * 1_000_000));
            trips.add(20);
            (0..10).filter(|_| (100..130).contains(&second)).for_each(|_| trips.add(255));
            match second {
                100..160 => assert_eq!(trips.p99_ms(), Some(255)),
                160..210 => {}
                _ => assert_eq!(trips.p99_ms(), Some(20)),
            }
        }
    }
}
