//! Format 2 of `raft.log`, frozen.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;
use nordlicht_state as state;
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

/// Whether the rules of format 2 are in force.
#[derive(Deserialize)]
struct Format(bool);

impl Serialize for Format {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0 { state::Format::V2 } else { state::Format::V1 }.serialize(serializer)
    }
}

#[rustfmt::skip]
frozen! {
    enum Record {
        Format(u32),
        Snapshot(SnapshotMeta, Bytes),
        Vote(Vote),
        Entry(Entry),
        Truncate(u64),
        Whole,
        TimeMark(TimeMark),
        Cluster(String),
        Origin(u64),
        Written(u64),
        Copied,
    }
    struct TimeMark { not_before: u64, offset_us: i64, in_majority: u64 }
    struct Entry { log_id: LogId, payload: Payload }
    enum Payload { Blank, Normal(Command), Membership(Membership<Index, ()>) }

    enum Command {
        Found { founding: Box<Founding>, at: u64 },
        Boot { coordinator: u16, boot: u64, at: u64, format: Format, restored_to: Option<u64> },
        Reserve { used: u64 },
        BeginVoters { after_version: u64, next: Vec<u16> },
        SettleVoters { version: u64 },
        Plan(Plan),
        Stage { id: u64, at: u64, upload: u64, part: u32, rows: Vec<Row> },
        Order { id: u64, at: u64, token: u64, who: String, order: Order, precondition: Precondition },
        Catalogue(Edit),
        Adopted(NodeId),
        Enrol { id: u64, at: u64 },
    }
    struct Founding {
        nodes: BTreeMap<NodeId, NodeInfo>,
        roster: Roster,
        settings: Settings,
        archived: Option<(Catalogue, u64)>,
    }
    struct Plan {
        map_version: u64,
        running: Vec<(NodeId, bool)>,
        placements: Vec<(u16, Placement)>,
        owners: Vec<(u16, Owners)>,
        stocked: Vec<u16>,
        at: u64,
        loss: Option<Loss>,
    }

    struct State {
        cluster: Option<Cluster>,
        epochs: Epochs,
        raft_voters: BTreeSet<u16>,
        audit: Vec<AuditEntry>,
        outcomes: Vec<(u64, Result<Reply, Refusal>)>,
        uploads: BTreeMap<u64, (u64, Vec<Vec<Row>>)>,
        enrolments: Vec<Queued>,
        format: Format,
        unadopted: Vec<NodeId>,
    }
    struct Queued { signed: Signed, parts: Option<Vec<Vec<Row>>> }
    struct Signed { id: u64, token: u64, who: String, order: Order, precondition: Precondition }
    struct Cluster {
        map: ClusterMap,
        roster: Roster,
        draining: Vec<NodeId>,
        stocked: Vec<u16>,
        catalogue: Catalogue,
        losses: Vec<Loss>,
    }
    struct Epochs { voters: Voters, ceiling: u64, founded: Option<u64>, base: u64, boots: BTreeMap<u16, (u64, u64)> }
    struct Voters { version: u64, current: Vec<u16>, next: Option<Vec<u16>>, floor: u64, settings: u64 }

    struct ClusterMap {
        version: u64,
        nodes: BTreeMap<NodeId, NodeInfo>,
        placements: Vec<Placement>,
        owners: Vec<Owners>,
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
    struct Owners { epoch: u64, serving: Vec<u16>, joining: Option<u16>, leaving: Vec<u16> }

    struct Settings {
        version: u64,
        emergency_stop: bool,
        restored_to: Option<u64>,
        regions: Vec<RegionSettings>,
        limit_w_per_device: u32,
        feeder_limits_w: BTreeMap<u16, u64>,
        revoked_tokens: BTreeSet<u64>,
    }
    struct RegionSettings { armed: bool, droop: Droop, manual: Option<Manual>, dispatch: Option<Dispatch> }
    struct Manual { activation: i16, until: u64 }
    struct Dispatch { power_w: i64, earlier_w: i64, from: u64, until: u64, ramp_s: u32, reserve_w: u64 }
    struct Droop { deadband_mhz: u16, full_mhz: u16 }

    struct Roster { version: u64, feeders: Vec<Roll> }
    struct Roll { region: u16, seats: u32, open: u32, headcounts: Vec<(u64, u32)>, table: Option<SeatTable> }
    struct SeatTable { ids: Ids, terms: Vec<(u32, Term)> }
    enum Ids { Consecutive { first: u32, count: u32 }, Listed(Vec<u32>) }
    struct Term { from: u64, until: u64, moved: bool }
    enum Row {
        Enrol { device: u32, feeder: u16, region: Option<u16> },
        Move { device: u32, feeder: u16, region: Option<u16> },
        Revoke { device: u32 },
        Reinstate { device: u32, feeder: u16, region: Option<u16> },
    }

    struct Catalogue {
        version: u64,
        founded: u64,
        kept_from: u64,
        sealed_until: u64,
        seal_due: u64,
        attempt: Option<u64>,
        abandoned: Vec<u64>,
        #[serde(rename = "days", serialize_with = "super::periods")]
        periods: BTreeMap<u64, Period>,
        tenures: Vec<Vec<Tenure>>,
        disks: BTreeMap<u16, CheckedDisk>,
        awaited: BTreeMap<u16, Range<u64>>,
        unaudited: Range<u64>,
        losses: Vec<Loss>,
    }
    struct Period { version: u64, files: Vec<File> }
    struct File { id: FileId, feeders: Vec<u16>, seal: Seal, holders: Vec<u16> }
    struct FileId { from: u64, until: u64, tag: u64 }
    struct Seal { readings: u64, fingerprint: u64, bytes: u64 }
    struct Tenure { windows: Range<u64>, holders: Vec<u16> }
    struct DiskStamp { boot: u64, damaged: u64, lost_blocks: u64 }
    struct CheckedDisk {
        stamp: DiskStamp,
        log_saved: u64,
        log_sealed_until: u64,
        surplus: Vec<FileId>,
        unlisted: Vec<FileId>,
    }
    struct Loss { at: u64, feeders: Vec<u16>, windows: Range<u64>, sealed: bool }
    struct Edit { basis: u64, at: u64, changes: Vec<Change> }
    enum Change {
        Checked {
            gateway: u16,
            stamp: DiskStamp,
            log_is_whole: bool,
            log_saved: u64,
            log_from: u64,
            files: Vec<FileId>,
        },
        Gathered { from: u64, gateways: Vec<u16>, feeders: Vec<u16> },
        Begin { attempt: u64 },
        Sealed { until: u64, files: Vec<File>, sources: Vec<u16> },
        Supplemented { gateway: u16, until: u64, files: Vec<File> },
        Adopted { gateway: u16, asked: Vec<FileId>, files: Vec<File> },
        Saved(Vec<SavedLog>),
        Copied { gateway: u16, files: Vec<FileId> },
        Surplus { gateway: u16, files: Vec<FileId> },
        Deleted { gateway: u16, files: Vec<FileId> },
        Audited(ArchiveStock),
        Expire { before: u64 },
    }
    // Format 2 had a pair, which has the same bytes.
    struct SavedLog { gateway: u16, position: u64 }
    struct ArchiveStock { missing: Vec<FileId>, found: Vec<FileId>, unlisted: Vec<File>, unaudited: Range<u64> }

    struct Precondition { seen: u64, until: u64, force: bool }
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
        Dispatch { region: u16, power_w: i64, for_s: u32, ramp_s: u32, reserve_w: u64 },
        ClearDispatch { region: Option<u16> },
    }
    struct AuditEntry { number: u64, at: u64, token: u64, who: String, order: Order, version: u64, note: String }
    enum Reply {
        Done { map_version: u64 },
        Staged,
        Enrolled { from: u64, enrolled: u32, moved: u32, revoked: u32, unchanged: u32 },
        Audit { entries: Vec<AuditEntry>, more: bool },
    }
    enum Refusal {
        Unauthenticated(String),
        Forbidden(String),
        NotFound(String),
        Invalid(String),
        Conflict(String),
        BadRows { count: u32, first: Vec<(u32, String)> },
        Unavailable,
        Superseded { map_version: u64 },
        NeedsForce(String),
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::catalogue;
    use nordlicht_core::message::admin;

    use super::super::converted;
    use super::*;

    #[test]
    fn todays_types_hold_every_variant_and_field() {
        assert_eq!(converted::<Command, state::Command>(), 11);
        assert_eq!(converted::<Change, catalogue::Change>(), 12);
        assert_eq!(converted::<Order, admin::Order>(), 14);
        assert_eq!(converted::<Row, admin::Row>(), 4);
        assert_eq!(converted::<Reply, admin::Reply>(), 4);
        assert_eq!(converted::<Refusal, admin::Refusal>(), 9);
        assert_eq!(converted::<Catalogue, catalogue::Catalogue>(), 32);
        assert_eq!(converted::<State, state::State>(), 2);
    }
}
