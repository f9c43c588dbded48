//! Types and messages that the server roles share.

pub mod belief;
pub mod catalogue;
pub mod census;
pub mod deaf_relays;
pub mod disk;
pub mod folder;
pub mod frequency;
pub mod homes;
pub mod loads;
mod map;
pub mod map_update;
pub mod member;
pub mod message;
pub mod node;
pub mod orders;
pub mod pacer;
pub mod panel;
pub mod phase_table;
pub mod products;
pub mod ranges;
pub mod roster;
pub mod safeguards;
pub mod settings;
pub mod time;
pub mod token;
pub mod totals;
pub mod vouching;
pub mod witnesses;

pub use homes::Homes;
pub use map::{ClusterMap, NodeInfo, NodeState, Owners, Placement, RELAY_PARTING};
pub use message::{Lane, Message, Outbox};
pub use node::{NodeId, Role};
pub use roster::Roster;
pub use settings::Settings;
pub use time::{ClusterTime, Mono, WallTime};
pub use totals::Totals;
pub use witnesses::Witnesses;

/// Release builds abort on a panic, and no holder leaves its data half changed: poisoning says nothing.
pub fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// This release's major, minor and patch number.
pub fn release() -> [u16; 3] {
    [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")]
        .map(|part| part.parse().expect("cargo gives numbers"))
}
