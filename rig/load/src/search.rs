//! Which size of fleet to try next.

const FIRST: u32 = 100_000;
/// The search ends when it knows the capacity within one part in so many.
const PRECISION: u32 = 16;
/// A cluster that can't serve so many is broken, and has no capacity to find.
const LEAST: u32 = 1_000;

/// Doubles the fleet until it is too large, and then halves the doubt.
pub struct Search {
    most: u32,
    /// The largest fleet that was acked on time.
    pub served: u32,
    /// The smallest that was not.
    pub failed: Option<u32>,
}

impl Search {
    pub fn up_to(most: u32) -> Self {
        Self { most, served: 0, failed: None }
    }

    pub fn next(&self) -> Option<u32> {
        match self.failed {
            None => (self.served < self.most).then(|| (self.served * 2).max(FIRST).min(self.most)),
            Some(failed) => (failed - self.served > LEAST.max(self.served / PRECISION))
                .then(|| self.served.midpoint(failed)),
        }
    }

    pub fn record(&mut self, devices: u32, is_served: bool) {
        if is_served { self.served = devices } else { self.failed = Some(devices) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn searched(capacity: u32, most: u32) -> (Search, usize) {
        let (mut search, mut trials) = (Search::up_to(most), 0);
        while let Some(devices) = search.next() {
            assert!(devices <= most);
            search.record(devices, devices <= capacity);
            trials += 1;
        }
        (search, trials)
    }

    #[test]
    fn it_finds_any_capacity_in_few_trials() {
        for capacity in [20_000, 99_999, 100_000, 1_234_567, 40_000_000] {
            let (search, trials) = searched(capacity, 100_000_000);
            assert!((capacity - capacity / PRECISION..=capacity).contains(&search.served), "{capacity}");
            assert!(trials <= 14, "{trials} trials for {capacity}");
        }
    }

    #[test]
    fn it_ends_at_the_limit_and_on_a_cluster_that_acks_nothing() {
        let (roomy, dead) = (searched(u32::MAX, 250_000).0, searched(0, 250_000).0);
        assert_eq!((roomy.served, roomy.failed), (250_000, None));
        assert_eq!(dead.served, 0);
    }
}
