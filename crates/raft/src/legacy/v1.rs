//! Format 1 of `raft.log`, frozen.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use bytes::Bytes;
use nordlicht_core::roster;
use nordlicht_wire::Window;
use openraft::Membership;
use serde::{Deserialize, Serialize};

use super::{Converted, by_name, frozen, snapshot};
use crate::{Index, LogId, SnapshotMeta, Vote};

pub fn read(body: &[u8]) -> Converted {
    match postcard::from_bytes(body).ok()? {
        Record::Snapshot(meta, data) => Some(snapshot(meta, postcard::from_bytes::<State>(&data).ok()?)),
        record => Some(by_name(record)),
    }
}

#[derive(Deserialize)]
struct Roll {
    region: u16,
    /// First seat, first device, count, from, until and moved.
    runs: Vec<(u32, u32, u32, u64, u64, bool)>,
}

/// It is written as today's, which shares no field with it but the region.
impl Serialize for Roll {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let runs = self.runs.iter().map(|&(first_seat, first_device, count, from, until, moved)| {
            roster::Run { first_seat, first_device, count, from: Window(from), until: Window(until), moved }
        });
        roster::Roll::new(self.region, runs.collect()).serialize(serializer)
    }
}

#[rustfmt::skip]
frozen! {
    enum Record { Format(u32), Snapshot(SnapshotMeta, Bytes), Vote(Vote), Entry(Entry), Truncate(u64), Whole, TimeMark(TimeMark) }
    struct TimeMark { not_before: u64, offset_us: i64, in_majority: u64 }
    struct Entry { log_id: LogId, payload: Payload }
    enum Payload { Blank, Normal(Command), Membership(Membership<Index, ()>) }

    enum Command {
        Found { founding: Founding, at: u64 },
        Boot { coordinator: u16, boot: u64, at: u64 },
        Reserve { used: u64 },
        BeginVoters { after_version: u64, next: Vec<u16> },
        SettleVoters { version: u64 },
        Plan(Plan),
        Stage { id: u64, at: u64, upload: u64, part: u32, rows: Vec<Row> },
        Order { id: u64, at: u64, token: u64, who: String, order: Order },
    }
    struct Founding { nodes: BTreeMap<NodeId, NodeInfo>, roster: Roster, settings: Settings }
    struct Plan {
        map_version: u64,
        running: Vec<(NodeId, bool)>,
        placements: Vec<(u16, Placement)>,
        stocked: Vec<u16>,
        loss: Option<Loss>,
    }

    struct State {
        cluster: Option<Cluster>,
        epochs: Epochs,
        raft_voters: BTreeSet<u16>,
        audit: Vec<AuditEntry>,
        outcomes: Vec<(u64, Result<Reply, Refusal>)>,
        uploads: BTreeMap<u64, (u64, Vec<Vec<Row>>)>,
    }
    struct Cluster { map: ClusterMap, roster: Roster, draining: Vec<NodeId>, stocked: Vec<u16>, losses: Vec<Loss> }
    struct Loss { at: u64, feeders: Vec<u16> }
    struct Epochs { voters: Voters, ceiling: u64, founded: Option<u64>, boots: BTreeMap<u16, (u64, u64)> }
    struct Voters { version: u64, current: Vec<u16>, next: Option<Vec<u16>>, floor: u64 }

    struct ClusterMap {
        version: u64,
        nodes: BTreeMap<NodeId, NodeInfo>,
        placements: Vec<Placement>,
        roster_version: u64,
        settings: Settings,
    }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    struct NodeId { role: Role, index: u16 }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    enum Role { Gateway, Aggregator, Controller, Relay, Coordinator }
    struct NodeInfo { peer: SocketAddr, public: Option<SocketAddr>, site: String, state: NodeState }
    #[serde(rename_all = "snake_case")]
    enum NodeState { Up, Down, Draining }
    struct Placement { epoch: u64, owner: u16, copy: u16, relays: [u16; 2] }

    struct Settings {
        emergency_stop: bool,
        regions: Vec<RegionSettings>,
        limit_w_per_device: u32,
        feeder_limits_w: BTreeMap<u16, u64>,
        revoked_tokens: BTreeSet<u64>,
    }
    struct RegionSettings { armed: bool, droop: Droop, manual: Option<Manual> }
    struct Manual { activation: i16, until: u64 }
    struct Droop { deadband_mhz: u16, full_mhz: u16 }

    struct Roster { version: u64, feeders: Vec<Roll> }
    enum Row {
        Enrol { device: u32, feeder: u16, region: Option<u16> },
        Move { device: u32, feeder: u16, region: Option<u16> },
        Revoke { device: u32 },
    }

    #[serde(rename_all = "snake_case")]
    enum Order {
        Arm { region: Option<u16>, armed: bool },
        EmergencyStop { stop: bool },
        Manual { region: Option<u16>, activation: i16, for_s: u32 },
        ClearManual { region: Option<u16> },
        Droop { region: Option<u16>, droop: Droop },
        FeederLimit { feeder: u16, limit_w: Option<u64> },
        DefaultLimit { w_per_device: u32 },
        RevokeToken { id: u64 },
        Enrol { upload: u64, parts: u32 },
        AddNode { node: NodeId, info: NodeInfo },
        DrainNode { node: NodeId },
        RemoveNode { node: NodeId },
    }
    struct AuditEntry { number: u64, at: u64, token: u64, who: String, order: Order }
    enum Reply {
        Done { map_version: u64 },
        Staged,
        Enrolled { from: u64, enrolled: u32, moved: u32, revoked: u32, unchanged: u32 },
    }
    enum Refusal {
        Unauthenticated(String),
        Forbidden(String),
        NotFound(String),
        Invalid(String),
        Conflict(String),
        BadRows { count: u32, first: Vec<(u32, String)> },
        Unavailable,
    }
}
