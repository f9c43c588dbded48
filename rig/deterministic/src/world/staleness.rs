//! How long answers stay marked. The other demands are all met by an aggregator that calls everything stale.

use nordlicht_api::reply::Aggregate;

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

/// Plays a plan. Returns what each look until the end of its faults showed of each feeder's current window, with its time.
pub fn newest_windows(plan: Plan, seed: u64) -> Result<Vec<(Micros, Aggregate)>, String> {
    let mut all = Vec::new();
    World::new(plan, seed).run_watched(|world| {
        let now = world.network.now;
        if now.is_multiple_of(LOOK_EVERY) && now < world.plan.healed {
            all.extend(world.shown(|current| current).into_iter().flat_map(|(_, it)| it).map(|it| (now, it)));
        }
    })?;
    Ok(all)
}

impl World {
    fn is_sure(&self, windows: u64) -> bool {
        let shown = self.shown(|current| current.minus(windows));
        (0..REGIONS).all(|region| shown.iter().filter(|(of, _)| *of == region).count() >= 2)
            && shown.iter().flat_map(|(_, all)| all).all(|it| !it.stale)
    }
}
