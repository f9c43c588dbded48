//! Gateways and aggregators: the totals of feeder windows.

use std::ops::Range;
use std::time::Duration;

use nordlicht_wire::{FeederId, RegionId, Window};
use serde::{Deserialize, Serialize};

use super::packed::Trailer;
use crate::member::Made;
use crate::{ClusterTime, Totals};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WindowsMessage {
    /// Gateway to aggregator, ten times a second while any stream between the two is running.
    Publish(Publish),
    /// Aggregator to gateway: publish everything of a region since `from` again, as far back as its ledgers go.
    /// Repeating an id changes nothing, and a new id replaces the region's refill in progress.
    Refill { region: RegionId, id: u64, from: Window },
    /// Aggregator to each gateway that it hears or depends on, twice a second. It replaces the last.
    Follow {
        /// Their streams must run even if the gateway has nothing of them.
        regions: Vec<RegionId>,
        /// The time of the newest `Publish` that has come since the last `Follow`.
        seen: Option<ClusterTime>,
    },
}

/// The next piece of some regions' streams. Of other regions it proves nothing.
///
/// A stream runs while the gateway holds a feeder of its region, has anything to say of one, or is asked for it.
/// Otherwise it rests, and goes on later with the next `seq`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publish {
    pub boot: u64,
    pub regions: Vec<RegionWindows>,
    /// A gateway of release 0.6.0 sends none.
    pub made: Trailer<Option<Made>>,
    /// For each of the `regions`, its watermark's `compared_from`. Release 0.6.0 sends and reads none.
    pub compared_from: Trailer<Vec<Vec<(FeederId, Window)>>>,
}

impl Publish {
    /// Moves the trailer into the watermarks that it belongs to.
    pub fn with_whole_watermarks(mut self) -> Self {
        for (part, compared_from) in self.regions.iter_mut().zip(std::mem::take(&mut self.compared_from.0)) {
            part.watermark.compared_from = compared_from;
        }
        self
    }
}

/// A gap in `seq`, or a new boot, means that some were lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegionWindows {
    pub region: RegionId,
    pub seq: u64,
    /// The id of the last refill that is complete with this message, or 0.
    pub refilled: u64,
    pub windows: Vec<FeederWindow>,
    pub watermark: Watermark,
}

/// How far a gateway's stream of a region is complete, with the message that carries this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// When it was sent, by the gateway's reading of cluster time.
    pub time: ClusterTime,
    /// The latest epoch among the placements of the region's feeders, by the gateway's map. So two maps that differ only
    /// in orders, or in other regions, are the same to a stream.
    pub epoch: u64,
    /// In rising order, the feeders that it owns and whose copy may differ, and those of which it may have readings
    /// that their owner lacks. Of every other feeder that it owns, it has published all that the two hold.
    pub uncompared: Vec<FeederId>,
    /// In the order of feeders: those of the `uncompared` that it owns and that are so only before some window, with that window.
    /// It travels in the trailer of its [`Publish`].
    #[serde(skip)]
    pub compared_from: Vec<(FeederId, Window)>,
    /// In rising order, the feeders that it has handed over, and still saves readings of, or has acked ones to publish.
    pub parting: Vec<FeederId>,
    /// The commits that it has just saved for others, or not yet passed on. A former owner publishes its own.
    pub copied: Vec<Copied>,
    /// In the order of feeders, the windows with acked readings that it can't publish yet, since the copy lacks others.
    pub withheld: Vec<(FeederId, Range<Window>)>,
}

impl Watermark {
    /// A window is among the `withheld` this long after its first ack. Usually the next commit or the one after
    /// publishes it, as while two gateways own a feeder.
    pub const NAMED_AFTER: Duration = Duration::from_secs(1);

    /// Whether the gateway may have acked readings that it has neither published nor named as `withheld` yet.
    pub fn may_withhold(&self) -> bool {
        !self.uncompared.is_empty() || !self.parting.is_empty()
    }

    /// The first window from which on the gateway has nothing of a feeder left to compare or pass on.
    pub fn cleared_from(&self, feeder: FeederId) -> Option<Window> {
        if self.uncompared.binary_search(&feeder).is_err() {
            return Some(Window(0));
        }
        let place = self.compared_from.binary_search_by_key(&feeder, |(feeder, _)| *feeder).ok()?;
        Some(self.compared_from[place].1)
    }

    pub fn names_a_feeder(&self) -> bool {
        self.uncompared.len() + self.parting.len() + self.copied.len() + self.withheld.len() > 0
    }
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
