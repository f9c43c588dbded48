//! How long answers stay marked. The other demands are all met by an aggregator that calls everything stale.

use super::World;
use crate::constants::REGIONS;
use crate::plan::Plan;
use crate::{MS, Micros};

const LOOK_EVERY: Micros = 50 * MS;

/// Plays a plan. Returns the times, in µs, at which one of the last so many `windows` was stale, or a region had fewer than
/// two owners that answer.
pub fn stale_times(plan: Plan, seed: u64, windows: u64) -> Result<Vec<Micros>, String> {
    let mut times = Vec::new();
    World::new(plan, seed).run_watched(|world| {
        if world.network.now.is_multiple_of(LOOK_EVERY) && !world.is_sure(windows) {
            times.push(world.network.now);
        }
    })?;
    Ok(times)
}

impl World {
    fn is_sure(&self, windows: u64) -> bool {
        let shown = self.shown(|current| current.minus(windows));
        (0..REGIONS).all(|region| shown.iter().filter(|(of, _)| *of == region).count() >= 2)
            && shown.iter().flat_map(|(_, all)| all).all(|it| !it.stale)
    }
}
