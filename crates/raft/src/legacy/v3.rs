//! Format 3 of `raft.log`, frozen.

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
        Record::Snapshot(meta, data) => Some(snapshot(meta, State::decode(&data).ok()?)),
        record => Some(by_name(record)),
    }
}

impl State {
    /// Two fields follow the rest, as far as they are set.
    fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut state, mut rest) = postcard::take_from_bytes::<Self>(bytes)?;
        if let Some(cluster) = state.cluster.as_mut().filter(|_| !rest.is_empty()) {
            (cluster.catalogue.recalled, rest) = postcard::take_from_bytes(rest)?;
        }
        if !rest.is_empty() {
            state.nodes_known = postcard::from_bytes(rest)?;
        }
        Ok(state)
    }
}

/// Whether the rules of formats 2 and 3 are in force.
#[derive(Deserialize)]
struct Format(bool, bool);

impl Serialize for Format {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let format = match self {
            Self(_, true) => state::Format::V3,
            Self(true, false) => state::Format::V2,
            Self(false, false) => state::Format::V1,
        };
        format.serialize(serializer)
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
        Home(Home),
        Base(u64),
        Down(Vec<Index>),
    }
    struct Home { coordinator: u16, folder: u64 }
    struct TimeMark { not_before: u64, offset_us: i64, in_majority: u64 }
    struct Entry { log_id: LogId, payload: Payload }
    enum Payload { Blank, Normal(Command), Membership(Membership<Index, ()>) }

    enum Command {
        Found { founding: Box<Founding>, at: u64, follows: bool },
        Boot { coordinator: u16, boot: u64, at: u64, format: Format, restored_to: Option<u64>, beginning: Option<Beginning> },
        Begin(Beginning),
        Located(NodeId, Place),
        Reserve { used: u64 },
        BeginVoters { after_version: u64, next: Vec<u16> },
        SettleVoters { version: u64 },
        Plan(Plan),
        Stage { id: u64, at: u64, upload: u64, part: u32, rows: Vec<Row> },
        Order { id: u64, at: u64, token: u64, who: String, order: Order, precondition: Precondition },
        Catalogue(Edit),
        Adopted(NodeId),
        Enrol { id: u64, at: u64, unheard: Vec<u16> },
        Refuse { id: u64, refusal: Refusal },
        CannotDate { id: u64, silent: Vec<u16> },
        ForcedRemoval { id: u64, at: u64, token: u64, who: String, gateway: u16, precondition: Precondition },
        Unwarned { id: u64, aggregators: Vec<u16> },
        NodesKnown { version: u64 },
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
    struct Beginning {
        at: u64,
        started: u64,
        is_tentative: bool,
        behind_us: u64,
        step: Option<Step>,
        shown: u64,
        restore: Option<Restore>,
    }
    struct Step { from: u64, by_us: u64 }
    struct Restore { ends: u64, last_index: u64, coordinators: Option<BTreeMap<u16, NodeInfo>> }
    struct Place { peer: SocketAddr, public: Option<SocketAddr>, site: String }

    struct State {
        cluster: Option<Cluster>,
        epochs: Epochs,
        raft_voters: BTreeSet<u16>,
        audit: Vec<AuditEntry>,
        outcomes: Vec<(u64, Result<Reply, Refusal>)>,
        uploads: BTreeMap<u64, (u64, Vec<Vec<Row>>)>,
        enrolments: Vec<Queued>,
        put_off: Option<PutOff>,
        format: Format,
        unadopted: Vec<NodeId>,
        history: History,
        #[serde(skip_deserializing)]
        nodes_known: u64,
    }
    struct Queued { signed: Signed, parts: Option<Vec<Vec<Row>>> }
    struct Signed { id: u64, token: u64, who: String, order: Order, precondition: Precondition }
    struct PutOff { id: u64, version: u64, refusal: Refusal }
    struct History {
        base: u64,
        restored: u64,
        restored_index: u64,
        tentative_since: Option<u64>,
        behind_us: Vec<(u64, u64)>,
        step: Step,
        former: Vec<(u16, SocketAddr)>,
        skipped: Vec<Range<u64>>,
    }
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
        lapsed_tokens: u64,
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
        inherited: Option<Inheritance>,
        damage: Damage,
        untracked: Untracked,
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
        unvouched: Vec<Unvouched>,
        unaudited: Range<u64>,
        unasked: Option<Range<u64>>,
        losses: Vec<Loss>,
        #[serde(skip_deserializing)]
        recalled: Recalled,
    }
    struct Inheritance { of: u64, until: u64 }
    struct Damage {
        copies: BTreeMap<u16, Vec<FileId>>,
        salvaged: BTreeMap<FileId, Remains>,
        rivals: Vec<(u16, FileId)>,
    }
    struct Remains { id: FileId, seal: Seal, lost_feeders: Vec<u16>, lost_windows: Range<u64> }
    struct Untracked {
        logs: BTreeMap<u16, Range<u64>>,
        undone: Vec<Range<u64>>,
        sites: BTreeMap<u16, String>,
        unchecked: Vec<u16>,
        lost: BTreeMap<u16, (Range<u64>, Option<FormerLog>)>,
    }
    struct Period { version: u64, files: Vec<File> }
    struct File { id: FileId, feeders: Vec<u16>, seal: Seal, holders: Vec<u16> }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    struct FileId { from: u64, until: u64, tag: u64 }
    struct Seal { readings: u64, fingerprint: u64, bytes: u64 }
    struct Tenure { windows: Range<u64>, holders: Vec<u16>, formers: Vec<FormerLog> }
    struct FormerLog { gateway: u16, end: LogMark, open_from: u64 }
    struct LogMark { run: u64, position: u64 }
    struct DiskStamp { boot: u64, damaged: u64, lost_blocks: u64, unreadable: bool }
    struct CheckedDisk {
        stamp: DiskStamp,
        log_saved: u64,
        log_run: u64,
        log_open_from: u64,
        log_sealed_until: u64,
        surplus: Vec<FileId>,
        unlisted: Vec<FileId>,
    }
    struct Unvouched { gateway: u16, witness: u16, feeders: Vec<u16>, windows: Range<u64>, is_torn: bool }
    struct Loss {
        at: u64,
        feeders: Vec<u16>,
        windows: Range<u64>,
        sealed: bool,
        tenures: Vec<(u16, Tenure)>,
        contested: bool,
    }
    #[derive(Default)]
    struct Recalled {
        is_kept: bool,
        memos: Vec<u64>,
        miscounts: Vec<Miscount>,
        lives: Vec<u64>,
        has_archive: bool,
        left: Vec<u16>,
        losses: Vec<u64>,
        dated: Vec<u64>,
        lost_lists: BTreeMap<String, Loss>,
    }
    struct Miscount { windows: Range<u64>, feeders: Vec<u16>, regions: Vec<u16>, reseated: Vec<u16> }

    struct Edit { basis: u64, at: u64, changes: Vec<Change> }
    enum Change {
        Checked {
            gateway: u16,
            stamp: DiskStamp,
            log_is_whole: bool,
            log_saved: u64,
            log_from: u64,
            files: Vec<FileId>,
            log: CheckedLog,
        },
        Gathered { from: u64, gateways: Vec<u16>, feeders: Vec<u16> },
        Begin { attempt: u64 },
        Sealed { until: u64, files: Vec<File>, sources: Vec<u16> },
        Supplemented { gateway: u16, until: u64, files: Vec<File> },
        Adopted { gateway: u16, asked: Vec<FileId>, files: Vec<File> },
        Saved(Vec<SavedLog>),
        Unreadable { gateway: u16 },
        Vouched { from: u64, witness: u16, feeders: Vec<u16> },
        Copied { gateway: u16, files: Vec<FileId> },
        Surplus { gateway: u16, files: Vec<FileId> },
        Deleted { gateway: u16, files: Vec<FileId> },
        Audited(ArchiveStock),
        Expire { before: u64 },
        Parted { holders: Vec<u16>, feeders: Vec<u16> },
        Awaited { gateway: u16, windows: Range<u64> },
        Returned { gateway: u16, from: u64 },
        Untracked { gateway: u16 },
        Damaged { gateway: u16, files: Vec<FileId> },
        Salvaged { gateway: u16, damaged: FileId, remains: Remains },
        Rival { gateway: u16, file: FileId },
        Contested(Vec<(u16, Range<u64>)>),
        AuditPutOff,
        AuditResumed,
        Holes { gateway: u16, holes: BTreeMap<u16, Range<u64>> },
        Recalled(Recollection),
        Lists(ListNews),
        KeepsMemos,
        Undone(Undone),
    }
    struct CheckedLog { run: u64, open_from: u64, restart: Option<Restart> }
    struct Restart { before: Option<LogMark>, open_from: u64, found: Vec<LogMark>, is_torn: bool }
    struct SavedLog { gateway: u16, position: u64, run: u64, open_from: u64 }
    struct ArchiveStock {
        missing: Vec<FileId>,
        damaged: Vec<FileId>,
        found: Vec<FileId>,
        unlisted: Vec<File>,
        unaudited: Range<u64>,
        kept_from: u64,
        losses: Vec<Loss>,
        is_routine: bool,
    }
    struct Recollection {
        memo: u64,
        founded: u64,
        miscount: Miscount,
        has_archive: bool,
        added: BTreeMap<u16, String>,
        left: Vec<u16>,
        losses: Vec<Loss>,
    }
    struct ListNews { lost: BTreeMap<String, Loss>, whole: Vec<String> }
    struct Undone { times: Vec<Range<u64>>, miscounts: Vec<Miscount> }

    struct Precondition { seen: u64, until: u64, force: bool, given: Option<u64> }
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
        Overtaken,
        Unheard(String),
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
        assert_eq!(converted::<Command, state::Command>(), 18);
        assert_eq!(converted::<Change, catalogue::Change>(), 29);
        assert_eq!(converted::<Order, admin::Order>(), 14);
        assert_eq!(converted::<Row, admin::Row>(), 4);
        assert_eq!(converted::<Reply, admin::Reply>(), 4);
        assert_eq!(converted::<Refusal, admin::Refusal>(), 11);
        assert_eq!(converted::<Catalogue, catalogue::Catalogue>(), 32);
        assert_eq!(converted::<State, state::State>(), 2);
    }
}
