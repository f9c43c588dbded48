//! How long answers stay marked. The other demands are all met by an aggregator that calls everything stale.

use super::World;
use crate::constants::REGIONS;
use crate::plan::Plan;
use crate::{MS, Micros};

const LOOK_EVERY: Micros = 50 * MS;
const LOOK_BACK_WINDOWS: u64 = 200;

/// Plays a plan. Returns the last time, in µs, at which a window was stale or a region had fewer than two owners that answer.
pub fn last_stale(plan: Plan, seed: u64) -> Result<Micros, String> {
    let mut last = 0;
    World::new(plan, seed).run_watched(|world| {
        if world.network.now.is_multiple_of(LOOK_EVERY) && !world.is_sure() {
            last = world.network.now;
        }
    })?;
    Ok(last)
}

impl World {
    fn is_sure(&self) -> bool {
        let shown = self.shown(|current| current.minus(LOOK_BACK_WINDOWS));
        (0..REGIONS).all(|region| shown.iter().filter(|(of, _)| *of == region).count() >= 2)
            && shown.iter().flat_map(|(_, windows)| windows).all(|it| !it.stale)
    }
}
