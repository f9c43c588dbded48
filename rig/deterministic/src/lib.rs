//! The production state machines of a whole cluster and its devices in one thread, under seeded faults.
//!
//! A run checks each promise while the faults last, then heals them and demands recovery. The seed decides
//! everything, so it replays a failure exactly. Only Raft is a model: see `log`.

mod book;
mod clock;
mod constants;
mod copies;
mod fault;
mod fleet;
mod gateway;
mod heard;
mod log;
mod network;
mod oracle;
mod overload;
mod party;
mod plan;
mod reached;
mod recovery;
mod server;
mod story;
mod substation;
mod twin;
mod world;

use std::sync::LazyLock;

pub use fault::{Damage, Fault, Ways};
use nordlicht_core::ClusterMap;
pub use oracle::Tally;
pub use overload::{Overload, Trouble};
pub use party::Party;
pub use plan::Plan;
pub use recovery::Recovery;
pub use story::{Act, Restore, Story, Wrong};
pub use twin::TwinPlan;
pub use world::{
    StoryAnswers, StoryTally, answers_after, first_unmarked_backlog, longest_unshown, newest_windows,
    play_story, stale_times,
};

/// Microseconds of true time since the run began.
type Micros = u64;
const MS: Micros = 1000;
const SECOND: Micros = 1_000_000;
const STEP: Micros = 2 * MS;

/// Prints a line if `TRACE` is set in the environment.
fn trace(line: impl FnOnce() -> String) {
    static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("TRACE").is_some());
    if *IS_ON {
        eprintln!("{}", line());
    }
}

fn ensure(holds: bool, failure: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(failure()) }
}

/// Plays a seed. The error says which promise broke, and when.
pub fn run(seed: u64) -> Result<Tally, String> {
    play(Plan::swept(seed), seed)
}

/// Plays a given plan. The seed decides the rest.
pub fn play(plan: Plan, seed: u64) -> Result<Tally, String> {
    world::World::new(plan, seed).run()
}

/// The same, and shows `watch` the agreed map after each step, with the time in µs.
pub fn play_watched(plan: Plan, seed: u64, mut watch: impl FnMut(u64, &ClusterMap)) -> Result<Tally, String> {
    world::World::new(plan, seed).run_watched(|world| {
        let cluster = world.log.states.last().and_then(|state| state.cluster.as_ref());
        cluster.into_iter().for_each(|it| watch(world.network.now, &it.map));
    })
}
