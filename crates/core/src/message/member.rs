//! Every node and the coordinators: heartbeats, cluster time, the map and the roster.

use std::collections::BTreeMap;

use nordlicht_wire::FeederId;
use serde::{Deserialize, Serialize};

use super::Lane;
use crate::NodeId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MemberMessage {
    Report(Report),
}

impl MemberMessage {
    pub fn lane(&self) -> Lane {
        Lane::Bulk
    }
}

/// What a node tells the coordinators and aggregators about itself, a few times a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Totals since the node started. Each appears in `/metrics` as `nordlicht_<name>_total`.
    pub counters: BTreeMap<String, u64>,
    /// Each appears in `/metrics` as `nordlicht_<name>`.
    pub gauges: BTreeMap<String, f64>,
    pub gateway: Option<GatewayReport>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatewayReport {
    /// The share of the last half second that the ingest thread worked, 0 to 1.
    pub busy: f32,
    /// How long the last commit took, or the unfinished one has taken if that is longer.
    pub commit_ms: u32,
    /// Its last write failed.
    pub disk_failed: bool,
    /// Gateways that have left its copies unanswered for half a second, and aggregators that it can't reach.
    pub unreachable: Vec<NodeId>,
    /// One entry for each feeder that it owns.
    pub owned: Vec<FeederReport>,
    /// Feeders that it doesn't own, with the joins a second from devices that get no acks from the owner.
    pub strays: Vec<(FeederId, u32)>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FeederReport {
    pub feeder: FeederId,
    /// The placement epoch that the entry speaks of.
    pub epoch: u64,
    /// Frames a second, whatever became of them.
    pub offered_per_s: u32,
    /// New readings a second.
    pub accepted_per_s: u32,
    /// Owner and copy are known to hold the same readings.
    pub two_copies: bool,
}
