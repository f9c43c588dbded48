//! Gateways and aggregators: the totals of feeder windows.

use std::ops::Range;

use nordlicht_wire::{FeederId, RegionId, Window};
use serde::{Deserialize, Serialize};

use crate::{ClusterTime, Totals};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WindowsMessage {
    /// Gateway to every aggregator that has regions, at least five times a second even when it has nothing to say.
    Publish(Publish),
    /// Aggregator to gateway: publish everything of a region since `from` again, as far back as its ledgers go.
    /// Repeating an id changes nothing, and a new id replaces the region's refill in progress.
    Refill { region: RegionId, id: u64, from: Window },
    /// Aggregator to gateway, twice a second: the newest `Publish` that it has.
    Seen { boot: u64, seq: u64 },
}

/// A gap in `seq`, or a new `boot`, means that some were lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publish {
    pub boot: u64,
    pub seq: u64,
    /// One for each region that the gateway's map gives the receiver. Of others it proves nothing.
    pub regions: Vec<RegionWindows>,
    pub watermark: Watermark,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegionWindows {
    pub region: RegionId,
    /// The id of the last refill that is complete with this message, or 0.
    pub refilled: u64,
    pub windows: Vec<FeederWindow>,
}

/// How far a gateway's stream is complete, with the message that carries this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// When it was sent.
    pub time: ClusterTime,
    /// The map by which the gateway owns its feeders.
    pub map_version: u64,
    /// In rising order, the feeders that it owns and whose copy may differ, and those of which it may have readings
    /// that their owner lacks. Of every other feeder that it owns, it has published all that the two hold.
    pub uncompared: Vec<FeederId>,
    /// In rising order, the feeders that it has handed over, and still saves and publishes until their devices leave.
    pub parting: Vec<FeederId>,
    /// The commits that it has just saved for others, or not yet passed on. A former owner publishes its own.
    pub copied: Vec<Copied>,
    /// In the order of feeders, the windows with acked readings that it can't publish yet, since the copy lacks others.
    pub withheld: Vec<(FeederId, Range<Window>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    pub feeder: FeederId,
    /// The gateway that takes itself for the owner.
    pub sender: u16,
    pub newest: Window,
}

/// Totals of readings that are on two disks. Of two revisions, the one with more readings stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeederWindow {
    pub feeder: FeederId,
    pub window: Window,
    pub totals: Totals,
}
