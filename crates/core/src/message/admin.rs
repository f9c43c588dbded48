//! Aggregators and coordinators: operators' orders, enrolment and the audit log.

use std::ops::Range;

use nordlicht_wire::{DeviceId, Epoch, FeederId, RegionId, Window};
use serde::{Deserialize, Serialize};

use super::lease::Voters;
use super::packed::Trailer;
use super::power::Headroom;
use crate::products::{Booking, Quarter};
use crate::settings::Droop;
use crate::token::TokenRole;
use crate::vouching::Changes;
use crate::{ClusterTime, NodeId, NodeInfo};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminMessage {
    /// Aggregator to any coordinator, with the caller's bearer token. `id` is random. After a silence or
    /// [`Refusal::Unavailable`], send the same again to another coordinator: it takes effect once.
    Request {
        id: u64,
        token: String,
        request: Request,
        precondition: Precondition,
        /// The latest that the request can have reached the aggregator. A [`Date::Arrival`] is the earliest.
        arrived_by: Trailer<ClusterTime>,
    },
    Reply {
        id: u64,
        reply: Result<Reply, Refusal>,
    },
    /// Every serving coordinator to every aggregator, five times a second and when a lease or the leader changes.
    Overview(Overview),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Enters the audit log.
    Order(Order),
    /// Part `part` of an enrolment, counted from 0: at most [`MAX_ROWS_PER_PART`]. Wait for [`Reply::Staged`]
    /// before the next. `upload` is random. Nothing changes before [`Order::Enrol`].
    Stage { upload: u64, part: u32, rows: Vec<Row> },
    /// At most `limit` entries, oldest first, whose `number` is above `after`. Numbers start at 1.
    Audit { after: u64, limit: u32 },
    /// The aggregator objects to the order with this id. That is the answer, unless the order has one already.
    Object(Refusal),
    /// What the aggregator would tell of an order that has been carried out. The answer is the first that came with
    /// this id, which differs from the order's. Since format 5.
    Tell { figures: Figures, is_streamed: bool },
    /// An order whose sender saw a preview at map version `previewed`. The order is refused if one of its regions has
    /// had another order since. Since format 6.
    Confirm { order: Order, previewed: u64 },
    /// Like [`Self::Object`], but an order that has come too late is refused for being late, as its earlier copies
    /// were. Since format 6.
    ObjectTo { order: Order, refusal: Refusal },
    /// Like [`Self::Tell`], with warnings for the order's sender. Since format 6.
    Warn { figures: Figures, warnings: Vec<String>, is_streamed: bool },
}

/// What an order of power comes to, by the reserve that an aggregator saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    /// None if the reserve was unknown.
    pub power_w: Option<i64>,
    pub runs_out_in_s: Option<u32>,
}

impl Request {
    /// The order that the request is about.
    pub fn order(&self) -> Option<&Order> {
        match self {
            Self::Order(order) | Self::Confirm { order, .. } | Self::ObjectTo { order, .. } => Some(order),
            _ => None,
        }
    }

    /// The smallest role that may ask this.
    pub fn needs(&self) -> TokenRole {
        match self {
            Self::Audit { .. } => TokenRole::Viewer,
            Self::Stage { .. }
            | Self::Order(
                Order::RevokeToken { .. }
                | Order::Enrol { .. }
                | Order::AddNode { .. }
                | Order::DrainNode { .. }
                | Order::RemoveNode { .. },
            ) => TokenRole::Admin,
            Self::Confirm { order, .. } | Self::ObjectTo { order, .. } if !order.steers() => TokenRole::Admin,
            Self::Order(_)
            | Self::Confirm { .. }
            | Self::Object(_)
            | Self::ObjectTo { .. }
            | Self::Tell { .. }
            | Self::Warn { .. } => TokenRole::Operator,
        }
    }
}

/// What keeps an order that its sender has given up on from undoing a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precondition {
    /// A map version that existed while the sender was still waiting. The order is void if one that
    /// [supersedes](Order::is_superseded_by) it has been carried out since.
    pub seen: u64,
    /// No coordinator proposes it after this.
    pub until: ClusterTime,
    /// Carry it out even if it looks like a mistake.
    pub force: bool,
    /// See [`Self::date`].
    #[serde(default)]
    pub given: Option<ClusterTime>,
    /// The stamp of the latest stop that devices were seen to hold, or 0. A resume or an arming outranks it.
    /// A stop has no use for that, and may have [`Self::SEEN_BY_SENDER`]. An enrolment has its [`Self::attempt`] here.
    #[serde(default)]
    pub held: u64,
}

/// When an order was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Date {
    /// No earlier than this, by its sender's word.
    Named(ClusterTime),
    /// Its sender has named none, and it reached an aggregator then.
    Arrival(ClusterTime),
}

impl Date {
    /// For [`Precondition::given`], which has no room for the kind. Senders name whole milliseconds, so arrivals take
    /// odd microseconds.
    pub fn packed(self) -> ClusterTime {
        match self {
            Self::Named(time) => ClusterTime(time.0 & !1),
            Self::Arrival(time) => ClusterTime(time.0 | 1),
        }
    }
}

impl Precondition {
    /// Its sender has named `seen`, so no coordinator may renew that.
    pub const SEEN_BY_SENDER: u64 = 1;

    /// The number of a client's call for an enrolment. The copies that an aggregator sends to one coordinator after
    /// another share the number. A client that calls again under the same id gets a new number.
    pub fn attempt(&self) -> u64 {
        self.held
    }

    /// The order is void unless this shows it to follow the last on its subject.
    pub fn date(&self) -> Option<Date> {
        self.given.map(|time| if time.0 % 2 == 0 { Date::Named(time) } else { Date::Arrival(time) })
    }
}

impl Default for Precondition {
    fn default() -> Self {
        Self { seen: u64::MAX, until: ClusterTime(u64::MAX), force: false, given: None, held: 0 }
    }
}

/// The ids of a request and of the same with `force` differ by this bit. If either has succeeded, so has the other.
pub const FORCED_TWIN: u64 = 1 << 63;
/// The gauge in which a coordinator reports the format of its log.
pub const LOG_FORMAT: &str = "coordinator_log_format";
pub const MAX_ROWS_PER_PART: usize = 50_000;
pub const MAX_ROWS_PER_ENROLMENT: usize = 20_000_000;
pub const MAX_AUDIT_PAGE: u32 = 1000;
pub const AUDITED_BOOKINGS: usize = 8;
pub const MAX_MANUAL_S: u32 = 86_400;

/// Where `region` is None, the order is for every region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    Arm {
        region: Option<RegionId>,
        armed: bool,
    },
    EmergencyStop {
        stop: bool,
    },
    /// `activation` is in thousandths. It lasts for 1 to [`MAX_MANUAL_S`] seconds.
    Manual {
        region: Option<RegionId>,
        activation: i16,
        for_s: u32,
    },
    ClearManual {
        region: Option<RegionId>,
    },
    Droop {
        region: Option<RegionId>,
        droop: Droop,
    },
    /// None returns the feeder to the default limit.
    FeederLimit {
        feeder: FeederId,
        limit_w: Option<u64>,
    },
    DefaultLimit {
        w_per_device: u32,
    },
    RevokeToken {
        id: u64,
    },
    /// Applies every row of parts 0 to `parts - 1`, or none.
    Enrol {
        upload: u64,
        parts: u32,
    },
    /// The `state` of `info` is ignored. For a draining node at the same addresses, this ends the drain.
    AddNode {
        node: NodeId,
        info: NodeInfo,
    },
    DrainNode {
        node: NodeId,
    },
    /// Refused while the node still has work: drain it, and try again.
    RemoveNode {
        node: NodeId,
    },
    /// It lasts for 1 to [`MAX_MANUAL_S`] seconds, and `power_w` is at most `reserve_w` in size.
    Dispatch {
        region: RegionId,
        power_w: i64,
        for_s: u32,
        ramp_s: u32,
        reserve_w: u64,
        /// What a stream's setpoint is clamped to now. If it replaces one, its ramp starts within this.
        #[serde(default)]
        for_stream: Headroom,
    },
    ClearDispatch {
        region: Option<RegionId>,
    },
    /// Books all, or none. The audit log keeps the first [`AUDITED_BOOKINGS`].
    Schedule {
        bookings: Vec<Booking>,
    },
    ClearSchedule {
        region: Option<RegionId>,
        quarters: Range<Quarter>,
    },
    /// One setpoint of a stream. It takes the place of the region's dispatch, for 1 to [`MAX_MANUAL_S`] seconds.
    Stream {
        region: RegionId,
        power_w: i64,
        hold_s: u32,
    },
    Batches {
        region: Option<RegionId>,
        on: bool,
    },
    /// A test of so much capacity. It takes the place of the region's dispatch, and of its droop.
    Test {
        region: RegionId,
        capacity_w: i64,
        trial: crate::products::Trial,
    },
    /// Sets a feeder's rating. None returns it to the default. Since format 6.
    LargestDevice {
        feeder: FeederId,
        watts: Option<u32>,
    },
    /// Sets a region's quorum. Its controllers raise that again to half of the devices with tickets. Since format 6.
    Quorum {
        region: RegionId,
        meters: u32,
    },
}

/// What an order sets.
#[derive(PartialEq, Eq, Hash)]
pub enum Subject {
    Stop,
    /// None for all regions, or the whole fleet.
    Region(Option<RegionId>),
    Feeder(FeederId),
    Token(u64),
    Schedules,
    Roster,
    Nodes,
}

impl Order {
    /// Whether it can matter which of the two comes first.
    pub fn overlaps(&self, other: &Self) -> bool {
        match (self.subject(), other.subject()) {
            // So that no stop has to wait for another.
            (Subject::Stop, Subject::Stop) => self != other,
            (Subject::Region(None), Subject::Region(_)) | (Subject::Region(_), Subject::Region(None)) => true,
            (one, other) => one == other,
        }
    }

    /// Whether the order bears on what devices are told. The other orders are about tokens, the roster and nodes.
    pub fn steers(&self) -> bool {
        !matches!(self.subject(), Subject::Token(_) | Subject::Roster | Subject::Nodes)
    }

    pub fn is_streamed(&self) -> bool {
        matches!(self, Self::Stream { .. })
    }

    /// Whether it needs [logged](crate::safeguards::Safeguards::are_logged) safeguards.
    pub fn sets_safeguards(&self) -> bool {
        matches!(self, Self::LargestDevice { .. } | Self::Quorum { .. })
    }

    /// Whether it is a resume or an arming.
    pub fn lifts(&self) -> bool {
        matches!(self, Self::EmergencyStop { stop: false } | Self::Arm { armed: true, .. })
    }

    /// Whether it is a stop or a disarming.
    pub fn halts(&self) -> bool {
        matches!(self, Self::EmergencyStop { stop: true } | Self::Arm { armed: false, .. })
    }

    fn asks_power(&self) -> bool {
        matches!(self, Self::Manual { .. } | Self::Dispatch { .. } | Self::Stream { .. } | Self::Test { .. })
    }

    /// Whether its sender must decide again, if `later` has come since the map that it decided on.
    pub fn is_superseded_by(&self, later: &Self) -> bool {
        use Order::*;
        match (self, later) {
            _ if self.halts() => later.lifts() && self.overlaps(later),
            _ if self.asks_power() => self.overlaps(later) || *later == EmergencyStop { stop: true },
            (ClearDispatch { .. }, Dispatch { .. } | Stream { .. } | Test { .. }) => self.overlaps(later),
            // A stream goes on while it is refused, and holds up nothing else. Nor does a limit.
            (_, Stream { .. }) => false,
            (_, DefaultLimit { .. }) => matches!(self, DefaultLimit { .. }),
            // What it would set going.
            (EmergencyStop { .. }, Schedule { .. } | Arm { armed: true, .. }) => true,
            (EmergencyStop { .. }, _) if later.asks_power() => true,
            // The audit log doesn't name all of a schedule's regions.
            (Arm { .. }, Schedule { .. }) => true,
            _ => self.overlaps(later),
        }
    }

    /// Those that it changes. None stands for the whole fleet.
    pub fn regions(&self, roster: &crate::Roster) -> Vec<Option<RegionId>> {
        match (self, self.subject()) {
            (Self::Schedule { bookings }, _) => bookings.iter().map(|it| Some(it.region)).collect(),
            (&Self::ClearSchedule { region, .. }, _) | (_, Subject::Region(region)) => vec![region],
            (_, Subject::Feeder(feeder)) => vec![roster.roll(feeder).map(|roll| roll.region)],
            _ => vec![None],
        }
    }

    pub fn subject(&self) -> Subject {
        match *self {
            Self::EmergencyStop { .. } => Subject::Stop,
            Self::Arm { region, .. }
            | Self::Manual { region, .. }
            | Self::ClearManual { region }
            | Self::ClearDispatch { region }
            | Self::Batches { region, .. }
            | Self::Droop { region, .. } => Subject::Region(region),
            Self::Dispatch { region, .. } | Self::Stream { region, .. } | Self::Test { region, .. } => {
                Subject::Region(Some(region))
            }
            Self::Schedule { .. } | Self::ClearSchedule { .. } => Subject::Schedules,
            Self::Quorum { region, .. } => Subject::Region(Some(region)),
            Self::DefaultLimit { .. } => Subject::Region(None),
            Self::FeederLimit { feeder, .. } | Self::LargestDevice { feeder, .. } => Subject::Feeder(feeder),
            Self::RevokeToken { id } => Subject::Token(id),
            Self::Enrol { .. } => Subject::Roster,
            Self::AddNode { .. } | Self::DrainNode { .. } | Self::RemoveNode { .. } => Subject::Nodes,
        }
    }
}

/// One device's change. `region` is needed only by the first row that names a new feeder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Row {
    Enrol {
        device: DeviceId,
        feeder: FeederId,
        region: Option<RegionId>,
    },
    Move {
        device: DeviceId,
        feeder: FeederId,
        region: Option<RegionId>,
    },
    Revoke {
        device: DeviceId,
    },
    /// The only way back for a revoked device, whose keys are then valid again.
    Reinstate {
        device: DeviceId,
        feeder: FeederId,
        region: Option<RegionId>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The order is in every map from this version on, and no controller commands on an older one.
    Done {
        map_version: u64,
    },
    Staged,
    /// The changes count from window `from`. `unchanged` rows asked for what was already so.
    Enrolled {
        from: Window,
        enrolled: u32,
        moved: u32,
        revoked: u32,
        unchanged: u32,
    },
    Audit {
        entries: Vec<AuditEntry>,
        more: bool,
    },
    Told(Figures),
    Warned(Figures, Vec<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    Unauthenticated(String),
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Invalid(String),
    /// The order doesn't fit the cluster's present state.
    #[error("{0}")]
    Conflict(String),
    /// `first` has up to 100 of them, each as its row, counted from 0 over all parts, and its fault.
    #[error("{count} rows are bad, so nothing was changed")]
    BadRows { count: u32, first: Vec<(u32, String)> },
    #[error("this coordinator can't reach a majority of the others yet")]
    Unavailable,
    /// Its [`Precondition`] has failed. A sender that still wants it may try again, having seen this version.
    #[error("an order on the same subject has been given since, so nothing was changed")]
    Superseded { map_version: u64 },
    /// It looks like a mistake.
    #[error("{0}; if you mean it, repeat the order with --force, or with ?force=true in the API")]
    NeedsForce(String),
    /// A stop, a disarming or a restore was carried out after its [`Date`].
    #[error("an order to stop or disarm came after this one was given, and stands; nothing was changed")]
    Overtaken,
    /// Nodes that the order needs don't answer. It is not remembered, so the same request can be tried again.
    #[error("{0}")]
    Unheard(String),
    #[error(
        "the last order on this subject may have been given after this one, and stands; nothing was changed. To \
         replace it, give the order anew; in the API, with this reply's Cluster-Time"
    )]
    Outdated,
    /// The answer to a [`Request::Confirm`] whose preview is out of date.
    #[error("another order has come since this one was previewed, so nothing was changed; look again")]
    Changed,
    /// Nodes that an enrolment needs don't answer. No copy of this [attempt](Precondition::attempt) will act, but a new
    /// attempt under the same id may. Since format 6.
    #[error("{why}")]
    PutOff { attempt: u64, why: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    pub number: u64,
    pub at: ClusterTime,
    /// The id of the caller's token, and the name in it.
    pub token: u64,
    pub who: String,
    pub order: Order,
    /// The map version that it made.
    #[serde(default)]
    pub version: u64,
    /// What the order itself doesn't say, such as what an enrolment changed.
    #[serde(default)]
    pub note: String,
}

/// What one coordinator knows. Of several, believe the highest `term`, and each region's highest `epoch`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overview {
    pub term: u64,
    pub leader: Option<NodeId>,
    /// The leases that stand now.
    pub leases: Vec<HeldLease>,
    pub catalogue_version: u64,
    pub map_version: u64,
    pub voters: Voters,
    pub node_changes: Changes,
    /// When it was sent. It may have waited for long in a queue.
    pub time: ClusterTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldLease {
    pub region: RegionId,
    pub epoch: Epoch,
    pub holder: NodeId,
}
