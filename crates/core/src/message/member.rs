//! Every node and the coordinators: heartbeats, cluster time, the map and the roster.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use nordlicht_wire::{FeederId, KeyList, RegionId, Window};
use serde::{Deserialize, Serialize};

use super::Lane;
use super::lease::Stamp;
use super::obstacles::Obstacles;
use super::packed::{Packed, Trailer};
use super::roster::{RosterAnswer, RosterQuestion};
use crate::catalogue::{DiskStamp, LogMark};
use crate::folder::{FolderSeen, Verdict};
use crate::map_update::{MapId, MapUpdate};
use crate::member::Made;
use crate::products::Amendment;
use crate::safeguards::{Quorum, Safeguards};
use crate::{ClusterMap, ClusterTime, Mono, NodeId, NodeInfo, Placement, Role, Settings, Witnesses};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a report takes only a few hundred bytes")]
pub enum MemberMessage {
    /// Every node to every coordinator, ten times a second.
    Heartbeat(Heartbeat),
    Echo(Echo),
    /// The answer to an echo without a sure time. `device_clocks` is a relay's, by its devices' clocks.
    Time {
        stamp: Stamp,
        time: ClusterTime,
        device_clocks: bool,
    },
    /// The sender is stopping in order.
    Leave {
        boot: u64,
    },
    /// Coordinator to every node: there is a new map.
    Changed {
        map_version: u64,
    },
    FetchMap {
        held: Option<MapId>,
    },
    Map(Box<MapUpdate>, Trailer<Option<Safeguards>>),
    /// A coordinator whose roster is older than `version` stays silent. `id` is 0 unless a client waits.
    AskRoster {
        id: u64,
        version: u64,
        question: RosterQuestion,
    },
    Roster {
        id: u64,
        answer: RosterAnswer,
    },
    Report(Report),
    /// Among coordinators: one of Raft's calls or answers.
    Raft(Bytes),
    /// Among coordinators: anything else.
    Peer(Bytes),
    /// An echo whose time may be far behind: no device has been heard since a blackout.
    TentativeEcho(Echo),
    /// A relay's answer to an echo without a sure time: it hears devices, but they can't tell it the time.
    NoDeviceClocks {
        stamp: Stamp,
    },
    /// It goes with that, if enough of them have rebooted.
    Rebooted {
        stamp: Stamp,
        waiting: Waiting,
    },
    /// A gateway's answer to an echo without a sure time: the readings in its log at its start end here.
    Saved {
        until: ClusterTime,
    },
    /// To a controller or relay, from a node whose round trips to the coordinators leave its time vague.
    /// An aggregator sends it to every node but the coordinators, which then [date](Made) their messages by `sent`.
    AskTime {
        boot: u64,
        sent: Mono,
    },
    /// The answer, if the peer's own time is not vague.
    PeerTime {
        boot: u64,
        sent: Mono,
        time: ClusterTime,
    },
    /// With `Rebooted`: for how long these devices have been up without a welcome.
    Uptimes {
        stamp: Stamp,
        page: Witnesses,
    },
    /// With `Saved`: the cluster time at which each of these devices' readings end.
    LastSaved(Witnesses),
    /// From a node whose data folder has data and names no owner.
    MayAdopt,
    /// The answer. Such a folder is `expected` until the node has been heard after the upgrade from 0.2.
    Adoption {
        founded: ClusterTime,
        expected: bool,
    },
    /// The answer to a fetch, if the map that the node holds is of a history that has been given up. Nothing that it
    /// has built on that map can be trusted, so its process starts again.
    Outlived {
        map_version: u64,
    },
    /// To where a coordinator was before the restore with this version.
    Replaced {
        restored: u64,
    },
    /// The leader to every node: stop vouching for this roster.
    Warn(Warning),
    /// The answer, and with each heartbeat until the node has another roster or is told that the warning is over.
    Warned(Warning),
    /// The enrolment has changed nothing.
    WarningOver(Warning),
    /// Only a node of 0.5.1 sends it, and it is not read.
    TakesAmendments {
        boot: u64,
    },
    /// A `Map`, with just the changed quarters of its schedules.
    AmendedMap(Box<MapUpdate>, Vec<Amendment>, Trailer<Option<Safeguards>>),
    /// A relay to the controllers, with each report, once keys have been rotated.
    CommandKeys(CommandKeys),
    /// A gateway to a few others, by the way that copies take. So they know of a cut before they are paired.
    Greeting,
    /// To a coordinator that has yet to catch up: since then this node has run without a break, and would have fetched
    /// any newer map.
    Awake {
        since: ClusterTime,
    },
    /// A relay's, after its start: versions that devices had before the map's leapt, one for each device.
    DevicesHad(Vec<u64>),
    /// The leader to the relays: tell these public addresses of the restore with this version.
    FormerRelays {
        restored: u64,
        places: Vec<SocketAddr>,
    },
    /// A controller to the relays: the key by which its commands verify.
    SignsWith([u8; 32]),
    /// To a gateway, before each echo until format 6. One of release 0.5.1 refuses carried readings until it hears this.
    Upgraded,
    /// A gateway or aggregator to every coordinator, before each heartbeat: the data folder that this boot runs on.
    Folder {
        boot: u64,
        folder: FolderSeen,
    },
    /// The leader to that boot of the node. Aggregators are told too while the node waits, for the status.
    FolderVerdict {
        node: NodeId,
        boot: u64,
        verdict: Verdict,
    },
    /// A controller to the coordinators, until its map has them.
    RaiseQuorums(Packed<(RegionId, Quorum)>),
}

/// The keys whose commands a relay tells devices to obey, and the number of that list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandKeys {
    pub number: u16,
    pub keys: [[u8; 32]; 2],
}

/// The gauge in which a controller reports that a relay tells devices to refuse its key.
pub const KEY_HAS_ENDED: &str = "controller_key_ended";
/// The gauge in which a relay reports that no controller signs with a key of its list.
pub const LIST_IS_HELD_BACK: &str = "relay_key_list_held_back";

impl CommandKeys {
    pub fn of(list: &KeyList) -> Self {
        Self { number: list.number(), keys: list.unverified_keys() }
    }
}

/// An enrolment is about to replace a roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning {
    pub enrolment: u64,
    pub roster_version: u64,
}

impl MemberMessage {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Map(..)
            | Self::AmendedMap(..)
            | Self::AskRoster { .. }
            | Self::Roster { .. }
            | Self::Greeting
            | Self::Report(_) => Lane::Bulk,
            // Votes and heartbeats must not queue behind a snapshot or an enrolment.
            Self::Raft(bytes) | Self::Peer(bytes) if bytes.len() + 8 > Lane::URGENT_BYTES => Lane::Bulk,
            _ => Lane::Urgent,
        }
    }
}

/// What a relay knows of the rebooted devices that wait for the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    /// Of those that booted first.
    pub uptime: Duration,
    /// Since the relay heard its first hello.
    pub heard_for: Duration,
    /// By the votes of a few others, which have kept it.
    pub time: Option<ClusterTime>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub boot: u64,
    pub sent: Mono,

    /// The version of the map that it works by, or 0.
    pub map_version: u64,
    /// The highest that it had before it started, or 0. Whoever owns the disk fills it in.
    pub saved_version: u64,
    /// Otherwise it is answered only if there is a newer map. Each answer costs the sender a wake-up.
    pub wants_echo: bool,
    /// Whoever owns the sockets fills it in.
    pub place: Option<Place>,
}

/// Where a node is, by its config.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub peer: SocketAddr,
    pub public: Option<SocketAddr>,
    pub site: String,
}

impl Place {
    pub fn of(info: &NodeInfo) -> Self {
        Self { peer: info.peer, public: info.public, site: info.site.clone() }
    }

    pub fn has_addresses_of(&self, info: &NodeInfo) -> bool {
        (self.peer, self.public) == (info.peer, info.public)
    }
}

impl std::fmt::Display for Place {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let public = self.public.map(|public| format!(" and {public}")).unwrap_or_default();
        write!(f, "{}{public} in site {}", self.peer, self.site)
    }
}

/// A coordinator's answer to a heartbeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Echo {
    /// `boot` and `sent` of the heartbeat.
    pub boot: u64,
    pub sent: Mono,
    pub time: Option<ClusterTime>,
    pub stamp: Stamp,
    /// 0 until the coordinator has caught up.
    pub map_version: u64,
}

/// What a node tells the coordinators and aggregators about itself, a few times a second.
///
/// Counters and gauges are for people. Whatever another node acts on has a field of its own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Totals since the node started. Each appears in `/metrics` as `nordlicht_<name>_total`.
    pub counters: BTreeMap<String, u64>,
    /// Each appears in `/metrics` as `nordlicht_<name>`.
    pub gauges: BTreeMap<String, f64>,
    pub pid: Option<u32>,
    /// The release that it runs.
    pub version: [u16; 3],
    /// A relay's or controller's: since its start, it has not yet learnt all that it needs to stand in for another.
    pub is_starting: bool,
    /// A gateway's or relay's.
    pub device_keys: Option<DeviceKeysHeld>,
    /// None until it has the time and a roster.
    pub roster: Option<RosterHeld>,
    /// Since then it has been warned of an enrolment, or as a coordinator been ready to apply it. The enrolment may
    /// count from soon after, however late it is committed.
    pub enrolment_ready: Option<Window>,
    pub settings: SettingsHeld,
    /// It had a later map before its start, so it may have forgotten a revocation.
    pub has_gone_back: bool,
    /// An aggregator's: whether a majority has confirmed since its start that it lacks no revocation.
    pub knows_revocations: Option<bool>,
    /// A coordinator's or aggregator's: its disk takes no writes.
    pub disk_failed: bool,
    pub gateway: Option<GatewayReport>,
    pub aggregator: Option<super::history::AggregatorReport>,
    /// Whether it hears each of these: for a controller the relays of its regions, and for a gateway those that
    /// [greet](MemberMessage::Greeting) it.
    pub peers: Box<[(u16, bool)]>,
    /// A controller's or coordinator's: the coordinators that it has not heard for [`Self::UNHEARD_AFTER`].
    pub unheard_coordinators: Box<[u16]>,
    /// It must stay the last field, since it ends in a trailer.
    pub reached: Box<Reached>,
}

/// For the feeders that a gateway owns and that have not `agreed`: the first window from which on they do, if there is one.
pub type AgreedFrom = BTreeMap<FeederId, Window>;

/// What a relay's devices say of it in their hellos, to it or to their other relay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    /// The hellos and votes that have come since its start, shed or not.
    pub frames: u64,
    /// Its feeders whose devices greet.
    pub feeders: u32,
    /// Those of them, in rising order, on which most devices get no answer from it.
    pub unreached: Vec<FeederId>,
    pub held: Vec<Held>,
    /// The feeders with devices which say that they act slowly, and how many those are.
    pub slow: Vec<(FeederId, u32)>,
    /// A gateway fills only this: for each of its feeders, the `devices` of its last [`super::control::Load`].
    pub heard: Box<[(FeederId, u32)]>,
    /// A controller fills only this.
    pub obstacles: Trailer<Obstacles>,
    pub confirmation: Trailer<Confirmation>,
    /// The date of the whole report, which every node but a coordinator gives the aggregators. Release 0.6.0 sends none.
    pub made: Trailer<Option<Made>>,
    /// It belongs to a [`GatewayReport`], which can't end in a trailer.
    pub agreed_from: Trailer<AgreedFrom>,
}

/// Whether a relay's devices have confirmed its welcomes, since its start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// None has.
    pub is_lacking: bool,
    /// The feeders whose devices greet, and have neither done that nor made it `unreached`.
    pub awaited: Vec<FeederId>,
}

/// Devices of one feeder that obey no command, since they have saved a stop that is later than its arming.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub feeder: FeederId,
    pub devices: u32,
    /// Of the latest of their stops.
    pub stamp: u64,
}

impl Report {
    /// A hiccup on the link doesn't count.
    pub const UNHEARD_AFTER: Duration = Duration::from_secs(2);

    pub fn set_heard_coordinators(&mut self, map: &ClusterMap, is_heard: impl Fn(u16) -> bool) {
        let all = map.with_role(Role::Coordinator).map(|(node, _)| node.index);
        self.unheard_coordinators = all.filter(|it| !is_heard(*it)).collect();
    }
}

/// The generations of the devices' keys that a node accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceKeysHeld {
    pub oldest: u8,
    pub newest: u8,
    /// A relay's: the one that it tells devices to use.
    pub announced: Option<u8>,
}

/// Which roster a node had in which window. Aggregators notice by it that they lack one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterHeld {
    pub version: u64,
    pub window: Window,
}

/// Which settings and revocations a node has heard of. Aggregators notice by it that they lack some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingsHeld {
    pub version: u64,
    /// Tells one set of revoked tokens from another, whatever their histories.
    pub revoked_digest: u64,
}

impl SettingsHeld {
    pub fn of(settings: &Settings) -> Self {
        Self { version: settings.version, revoked_digest: settings.revoked_digest() }
    }

    /// Whether these have the revocations of the `other`. Versions rise through a restore, which may undo revocations.
    pub fn has_all_of(self, other: Self) -> bool {
        self.version >= other.version || self.revoked_digest == other.revoked_digest
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatewayReport {
    /// When it was made.
    pub time: ClusterTime,
    pub stamp: DiskStamp,
    /// For each gateway that has copies of its feeders, the boot that they were compared with.
    pub copy_boots: BTreeMap<u16, u64>,
    pub gathered: Vec<Gathered>,
    /// The map that it works by.
    pub map_version: u64,
    /// In rising order, the feeders that it may still save as one of a pair which that map has replaced.
    pub parting: Vec<FeederId>,
    /// The devices of its feeders that it has heard under the newer of two generations of keys.
    pub with_new_keys: u32,
    /// Its log has been trimmed up to here.
    pub log_from: Window,
    /// The version of the catalogue by which this boot last deleted a sealed file. An older one may still list it.
    pub deleted_by: u64,
    /// The share of the last half second that the ingest thread worked, 0 to 1.
    pub busy: f32,
    /// The part of that which it can't refuse: live readings, and receiving what it sheds.
    pub load: f32,
    /// It is working off a backlog of readings, or of blocks to unite.
    pub is_behind: bool,
    /// How long the last commit took, or the unfinished one has taken if that is longer.
    pub commit_ms: u32,
    pub log: Box<LogReport>,
    /// It can't save readings: its last write failed, or it can't read, or its log is trimmed beyond the horizon.
    pub disk_failed: bool,
    /// Its disk has too little room to seal its log, so the log must not grow.
    pub is_cramped: bool,
    /// Gateways that have left its copies unanswered for half a second, and aggregators that it can't reach.
    pub unreachable: Vec<NodeId>,
    /// The aggregators that have none of its feeders' regions, so that it can't tell whether it reaches them.
    pub unserved: Vec<u16>,
    /// One entry for each feeder that it owns.
    pub owned: Vec<FeederReport>,
    /// Feeders that it doesn't own, with the joins a second from devices that get no acks from the owner.
    pub strays: Vec<(FeederId, u32)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogReport {
    /// Where its last runs ended, as it found them. If an earlier boot's `saved` is not within them, it has lost readings.
    pub found: Vec<LogMark>,
    /// It found a write cut short at the end.
    pub was_torn: bool,
    /// How far it is fsynced.
    pub saved: LogMark,
    /// The oldest window that it is taking readings of.
    pub open_from: Window,
    pub caught_up: Vec<CaughtUp>,
}

/// A feeder's copy has saved all recent readings that this boot of its owner had at its last commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaughtUp {
    pub feeder: FeederId,
    pub epoch: u64,
    pub owner_boot: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FeederReport {
    pub feeder: FeederId,
    /// The placement epoch that the entry speaks of.
    pub epoch: u64,
    /// Frames a second, whatever became of them.
    pub offered_per_s: u32,
    /// New readings a second, and those of them that came too late to be live.
    pub accepted_per_s: u32,
    pub backlog_per_s: u32,
    /// Owner and copy are known to hold the same recent readings.
    pub agreed: bool,
}

/// An owner has all recent readings that this boot of a gateway had of its feeders, as this map placed them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gathered {
    pub gateway: u16,
    pub boot: u64,
    pub map_version: u64,
}

impl GatewayReport {
    /// With commits this slow, acks are about to stop.
    pub fn is_stalled(&self) -> bool {
        self.commit_ms >= 2000
    }

    /// Whether one of its entries says that the feeder, as it is placed, is the same on this boot of its copy.
    pub fn agrees(&self, entry: &FeederReport, placement: &Placement, copy_boot: u64) -> bool {
        entry.agreed && self.has_compared(entry, placement, copy_boot)
    }

    /// Whether the entry speaks of the feeder as it is placed, and of this boot of its copy.
    pub fn has_compared(&self, entry: &FeederReport, placement: &Placement, copy_boot: u64) -> bool {
        entry.epoch == placement.epoch && self.copy_boots.get(&placement.copy) == Some(&copy_boot)
    }
}
