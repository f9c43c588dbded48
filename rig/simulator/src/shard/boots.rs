//! The pace at which a shard's devices are first switched on.
//!
//! A device costs the simulator and the servers several times as much until it is counted and acked.

use fastrand::Rng;

use crate::plan::Plan;

/// The most for the whole fleet, unless the plan says otherwise.
const FLEET_PER_S: u64 = 500_000;
/// And for each of the simulator's cores, since the servers that seat the devices may have fewer.
const CORE_PER_S: u64 = 12_500;
/// The most that one thread takes.
const SHARD_PER_S: u64 = 100_000;
/// At a plan's own pace, so many boot together. One by one, their hellos would be too far apart to share datagrams.
const NEIGHBOURS: u64 = 256;
/// Boots that have been held back for longer are not made up for, which would take a faster pace.
const MOST_BEHIND_US: u64 = 20_000;

#[derive(Default)]
pub struct FirstBoots {
    next: u64,
    count: u64,
    from_us: u64,
    spread_us: u64,
    /// The size of a group, and the first home's place in its own.
    together: u64,
    first: u64,
}

impl FirstBoots {
    pub fn new(plan: &Plan, homes: usize, now_us: u64, rng: &mut Rng) -> Self {
        // Each shard begins at another place in a group, so that their groups don't come at once.
        let (per_s, together, first) = match plan.boots_per_s {
            Some(per_s) => (per_s.get().into(), NEIGHBOURS, rng.u64(..NEIGHBOURS)),
            None => (FLEET_PER_S, 1, 0),
        };
        let (count, cores) = (homes as u64, plan.max_threads.max(1) as u64);
        let paces = [
            (plan.scenario.fleet.devices.into(), per_s),
            (plan.devices(), CORE_PER_S * cores),
            (count, SHARD_PER_S),
        ];
        let spread_us =
            paces.map(|(devices, per_s)| 1_000_000 * devices / per_s).into_iter().fold(0, u64::max);
        Self { next: 0, count, from_us: now_us, spread_us, together, first }
    }

    /// The next home, if its turn has come.
    pub fn take(&mut self, now_us: u64) -> Option<u32> {
        let home = Some(self.next).filter(|&home| home < self.count)?;
        let turn = home.saturating_sub((home + self.first) % self.together);
        let behind_us = now_us.checked_sub(self.from_us + self.spread_us * turn / self.count)?;
        (self.next, self.from_us) = (home + 1, self.from_us + behind_us.saturating_sub(MOST_BEHIND_US));
        Some(home as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boots_that_were_held_back_go_on_at_their_pace() {
        let mut boots =
            FirstBoots { count: 1000, spread_us: 1_000_000, together: 1, ..FirstBoots::default() };
        let mut count_at = |ms: u64| std::iter::from_fn(|| boots.take(1000 * ms)).count();
        assert_eq!([0, 10, 5000, 5010].map(&mut count_at), [1, 10, 21, 10]);
        assert_eq!((5011..7000).map(count_at).sum::<usize>(), 1000 - 42);
    }
}
