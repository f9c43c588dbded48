//! How long answers stay marked. The other demands are all met by an aggregator that calls everything stale.

use std::collections::BTreeSet;

use nordlicht_api::reply::Aggregate;

use super::{World, shown};
use crate::constants::{REGIONS, WALL_AT_START_US};
use crate::plan::Plan;
use crate::server::Machine;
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

/// Plays a plan. Returns the longest time, in µs, from the end of a window after `from` until an owner showed it.
pub fn longest_unshown(plan: Plan, seed: u64, from: Micros) -> Result<Micros, String> {
    let (mut shown, mut longest) = (BTreeSet::new(), 0);
    World::new(plan, seed).run_watched(|world| {
        let now = world.network.now;
        if now.is_multiple_of(LOOK_EVERY) {
            for it in world.shown(|current| current.minus(10)).into_iter().flat_map(|(_, it)| it) {
                let ended = (it.window_end * MS).saturating_sub(WALL_AT_START_US);
                if shown.insert((it.id, it.window())) && ended > from {
                    longest = longest.max(now.saturating_sub(ended));
                }
            }
        }
    })?;
    Ok(longest)
}

/// Plays a plan. Returns the first answer about the last 20 s that lacks a reading which was acked before the question,
/// and is not `stale`. A sweep makes that check of the newest windows only, which no backlog is for.
pub fn first_unmarked_backlog(plan: Plan, seed: u64) -> Result<Option<(Micros, Aggregate)>, String> {
    let mut first = None;
    World::new(plan, seed).run_watched(|world| {
        let now = world.network.now;
        if first.is_none() && now.is_multiple_of(2 * LOOK_EVERY) {
            first = world.short_answer(100).map(|shown| (now, shown));
        }
    })?;
    Ok(first)
}

impl World {
    fn short_answer(&self, windows: u64) -> Option<Aggregate> {
        let now = self.network.now;
        self.servers.iter().filter(|server| server.is_running()).find_map(|server| {
            let Some(Machine::Aggregator(aggregator)) = &server.machine else { return None };
            let view = aggregator.view(server.now(now))?;
            shown(&view, |current| current.minus(windows)).into_iter().find_map(|(region, all)| {
                let region = view.served(region)?;
                let asked = now.saturating_sub(server.now(now).0 - region.acks_counted_to.0);
                all.into_iter()
                    .find(|it| !it.stale && it.revision < self.oracle.acked_by(asked, it.id, it.window()))
            })
        })
    }

    fn is_sure(&self, windows: u64) -> bool {
        let shown = self.shown(|current| current.minus(windows));
        (0..REGIONS).all(|region| shown.iter().filter(|(of, _)| *of == region).count() >= 2)
            && shown.iter().flat_map(|(_, all)| all).all(|it| !it.stale)
    }
}
