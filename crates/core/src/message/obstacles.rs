//! What keeps devices from being commanded, as relays and controllers report it for `nordlicht status`.

use nordlicht_wire::{FeederId, RegionId};
use serde::{Deserialize, Serialize};

use super::census::Oversized;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Obstacles {
    /// A relay's.
    pub oversized: Vec<(FeederId, Oversized)>,
    /// A controller's, for the regions in whose line it is.
    pub no_estimate: Vec<(RegionId, NoEstimate)>,
}

/// Why a controller doesn't know a region's frequency, and so gives no command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NoEstimate {
    /// Fewer than the quorum are heard.
    TooFewMeters,
    /// The meters that are heard have disagreed with a majority which has gone. They may be the grid beside a dark
    /// island, or liars beside an outage.
    Outvoted,
}
