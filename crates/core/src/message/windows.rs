//! Gateways and aggregators: the totals of feeder windows.

use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use crate::Totals;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WindowsMessage {
    /// Gateway to every aggregator, at least five times a second even when it has nothing to say.
    /// A gap in `seq`, or a new `boot`, means that some were lost.
    /// `refilled` is the id of the last refill that is complete with this message, or 0.
    Publish { boot: u64, seq: u64, refilled: u64, windows: Vec<FeederWindow> },
    /// Aggregator to gateway: publish everything since `from` again, as far back as the horizon.
    /// Repeating an id changes nothing, and a new id replaces the refill in progress.
    Refill { id: u64, from: Window },
    /// Aggregator to gateway, a few times a second: the newest `Publish` that it has.
    Seen { boot: u64, seq: u64 },
}

/// Totals of readings that are on two disks. Of two revisions, the one with more readings stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeederWindow {
    pub feeder: FeederId,
    pub window: Window,
    pub totals: Totals,
}
