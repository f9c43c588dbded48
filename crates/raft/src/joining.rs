//! What a starting coordinator tells its log, and what it learns in return.

use std::time::Duration;

use nordlicht_state::Restore;

/// Disks that lost power together last saved their marks within this of each other.
pub const TOGETHER: Duration = Duration::from_millis(1200);

/// The newest map versions that any node has shown. A log that ends before them has lost entries.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seen {
    /// Of a node that works by that map now.
    pub in_use: u64,
    /// Also of one that did before it started.
    pub ever: u64,
}

/// What the coordinators found when this one joined the log.
#[derive(Clone, Debug, Default)]
pub struct Start {
    /// None was running, so a new history begins.
    pub begins: bool,
    pub restore: Option<Restore>,
}
