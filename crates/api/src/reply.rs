//! What the HTTP API answers. Times are milliseconds of cluster time since 1970.

mod follow;
mod orders;
mod products;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::SocketAddr;

use bytes::Bytes;
pub use nordlicht_core::message::control::Basis;
use nordlicht_core::{NodeId, NodeState, Role};
use nordlicht_wire::{FULL_ACTIVATION, Window};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

pub use self::follow::*;
pub use self::orders::*;
pub use self::products::*;
use crate::request::Droop;

/// The newest windows of the command log may still grow, and are never called a gap.
pub const UNSETTLED_LOG_WINDOWS: u64 = 6;

/// The media type of the compact form of bulk replies: the same fields in the same order, in postcard.
/// Older programs go on reading it only if each new field comes last in the whole reply.
pub const POSTCARD: &str = "application/x-postcard";

/// An activation as the API gives it, from -1 to 1.
pub fn activation(thousandths: i16) -> f64 {
    f64::from(thousandths) / f64::from(FULL_ACTIVATION)
}

/// A figure of a [`Command`], unless it is withheld.
pub fn shown(figure: f64) -> Option<f64> {
    Some(figure).filter(|it| !it.is_nan())
}

fn null_as_nan<'de, D: Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
    if from.is_human_readable() {
        Ok(Option::deserialize(from)?.unwrap_or(f64::NAN))
    } else {
        f64::deserialize(from)
    }
}

/// One window of one feeder or region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Aggregate {
    /// The feeder or region.
    pub id: u16,
    pub window_start: u64,
    /// The first millisecond after the window.
    pub window_end: u64,
    /// `devices` over `enrolled`, rounded down to millionths. 0 if nobody is enrolled.
    pub coverage: f64,
    /// Coverage is below 90%, or the readings cover under 90% of the enrolled devices' time, as when meters that report
    /// faster have lost some. `power_w` then lacks as much.
    pub partial: bool,
    /// More may have been saved, or other devices enrolled, than is counted here.
    pub stale: bool,
    /// Why. Null unless it is `stale`.
    #[serde(with = "only_in_text", default)]
    pub stale_cause: Option<StaleCause>,
    /// It was counted from the sealed files of closed time, and never changes.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// The number of readings counted. Of two revisions of a window, the higher one stands.
    pub revision: u64,
    /// The exact mean of the readings that have a frequency, which one bad meter moves; null if there are none.
    pub frequency_hz: Option<f64>,
    /// The sum over the devices that reported, positive when drawn from the grid.
    pub power_w: f64,
    /// Distinct devices with a reading. A coarser window adds up those of its 200 ms windows.
    pub devices: u64,
    /// Enrolled devices, added up in the same way.
    pub enrolled: u64,
    /// Devices that have two different readings for one slot, added up in the same way. Both are in the sums.
    #[serde(with = "only_in_text", default)]
    pub conflicts: u64,
    /// Cluster time then differed from the servers' wall clocks, so the window may have the wrong date.
    #[serde(with = "only_in_text", default)]
    pub time_unsure: bool,
    /// Readings of this period have turned up after it was closed. Any of this window's are not counted here: pages of
    /// readings list them as `late`.
    #[serde(with = "only_in_text", default)]
    pub late: bool,
    /// Under 90% of the enrolled devices are in `median_hz`, which leaves out carried readings and those without a frequency.
    /// Any reading that a faster meter has lost is taken to be its first, which alone enters the median.
    #[serde(with = "only_in_text", default)]
    pub median_partial: bool,
    /// The exact sum of each reading's watts times the 25 ms steps that it covers.
    pub watt_eighths: i64,
    /// The exact sum of the readings' frequencies.
    pub frequency_sum_mhz: u64,
    /// Their median, which a minority of meters can't move; null if there are none. This and the next five are
    /// null where readings were stored in format 1.
    pub median_hz: Option<f64>,
    /// `following_devices` over `enrolled`, rounded down to millionths.
    pub following: Option<f64>,
    /// Devices that follow a command. Each reading counts for the part of a 200 ms window that it covers.
    pub following_devices: Option<f64>,
    /// Devices that hold a command, and drop its answer to the frequency because their own meter contradicts it.
    pub overruling_devices: Option<f64>,
    pub faulty_devices: Option<f64>,
    pub class_power_w: Option<ByClass<f64>>,
    /// Devices that were heard in time and whose headroom was known, over `enrolled`. Null for a feeder, and where
    /// nothing was recorded. `asked_w` and `delivered_w` describe only those devices, and are null if there are none.
    pub headroom_coverage: Option<f64>,
    /// `headroom_coverage` is below 90%. Null where that is null.
    #[serde(with = "only_in_text", default)]
    pub headroom_partial: Option<bool>,
    /// What an activation of 1 would deliver within the bounds that the controller has set for the feeders. It comes
    /// with the commands, so it is known whatever `headroom_coverage` is.
    pub reserve_up_w: Option<f64>,
    /// What they would take at an activation of -1. Not negative.
    pub reserve_down_w: Option<f64>,
    /// The activation times the headroom of all devices, following or not, plus any dispatch. Positive raises the
    /// frequency. Null if no command was in force, or commands may be missing.
    pub asked_w: Option<f64>,
    /// Baseline less power, over the devices that hold a command.
    pub delivered_w: Option<f64>,
    pub class_balance: Option<ByClass<ClassBalance>>,
    /// For a viewer, every measured power is rounded to a multiple of this, and those by class are null. A region's
    /// `energy` and its lists of feeders are then withheld. Null for other roles.
    #[serde(with = "only_in_text", default)]
    pub rounded_to_w: Option<u32>,
}

/// Why a window or a page is `stale`. Of several causes, the first of this list is named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StaleCause {
    /// A loss names readings of that time.
    Lost,
    /// Retention has deleted readings of that time. Only for a page of readings.
    Deleted,
    /// A restore has undone that time, and not all of it has been found again.
    Restore,
    /// No running gateway has some of the readings.
    CopiesAway,
    /// A gateway has restarted, and only one that has yet to be compared with can tell whether it lost its last writes.
    Unconfirmed,
    /// The aggregator hears no majority of coordinators, so feeders or files may have moved unknown to it.
    CutOff,
    /// The aggregator may have missed an enrolment.
    Roster,
    /// No aggregator that owns the region is in reach.
    NoOwner,
    /// A gateway that may be saving the feeder's readings is not heard.
    GatewayUnheard,
    /// The feeder has moved or its gateway has restarted, and its gateways have yet to compare what they have.
    Handover,
    /// The aggregator has missed some of what a gateway published, and is getting it again.
    CatchingUp,
    /// The aggregator missed that time, and has yet to have it counted from the gateways' disks.
    NotCounted,
}

impl StaleCause {
    pub const fn name(self) -> &'static str {
        match self {
            Self::Lost => "lost",
            Self::Deleted => "deleted",
            Self::Restore => "restore",
            Self::CopiesAway => "copies_away",
            Self::Unconfirmed => "unconfirmed",
            Self::CutOff => "cut_off",
            Self::Roster => "roster",
            Self::NoOwner => "no_owner",
            Self::GatewayUnheard => "gateway_unheard",
            Self::Handover => "handover",
            Self::CatchingUp => "catching_up",
            Self::NotCounted => "not_counted",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ByClass<T> {
    pub battery: T,
    pub heat_pump: T,
    pub charger: T,
    pub solar: T,
}

impl<T> From<[T; 4]> for ByClass<T> {
    fn from([battery, heat_pump, charger, solar]: [T; 4]) -> Self {
        Self { battery, heat_pump, charger, solar }
    }
}

impl<T> ByClass<T> {
    pub fn to_array(self) -> [T; 4] {
        [self.battery, self.heat_pump, self.charger, self.solar]
    }
}

/// One class's part of its region's figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClassBalance {
    pub reserve_up_w: f64,
    pub reserve_down_w: f64,
    pub asked_w: Option<f64>,
    pub delivered_w: f64,
}

impl Aggregate {
    /// Its first 200 ms window.
    pub fn window(&self) -> Window {
        Window::of_ms(self.window_start)
    }

    /// Sets `headroom_partial` too.
    pub fn set_headroom_coverage(&mut self, coverage: Option<f64>) {
        (self.headroom_coverage, self.headroom_partial) = (coverage, coverage.map(|it| it < 0.9));
    }

    /// Whether it has megawatts, but no command: none was in force, or the aggregator has not heard it.
    pub fn lacks_command(&self) -> bool {
        self.delivered_w.is_some() && self.asked_w.is_none()
    }

    /// Whether its megawatts are known, and of 90% of the devices or more.
    pub fn has_whole_megawatts(&self) -> bool {
        self.headroom_partial == Some(false)
    }
}

impl Serialize for Aggregate {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Aggregate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut aggregate = Self::deserialize(deserializer)?;
        aggregate.set_headroom_coverage(aggregate.headroom_coverage);
        aggregate.median_partial |= aggregate.partial;
        Ok(aggregate)
    }
}

/// The fields of an [`Aggregate`] that few windows have, with its place in the reply. In postcard they follow the rest.
/// A window whose median alone is partial is listed twice, which release 0.5.0 doesn't mind.
type Rare = (usize, Option<StaleCause>, u64, bool);
/// In place of the conflicts, in an entry that goes before a `late` window's own. Release 0.5 overwrites that entry.
const LATE: u64 = u64::MAX;

/// Postcard has the `$windows` of `$reply`, its other fields, and then the windows' [`Rare`] fields.
macro_rules! with_rare_fields_last {
    ($reply:ident { $windows:ident $(, $field:ident)* }) => {
        impl Serialize for $reply {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() {
                    return Self::serialize(self, to);
                }
                let all = self.$windows.iter().enumerate();
                let rare = Vec::<Rare>::from_iter(all.flat_map(|(place, it)| {
                    let has_any = (it.stale_cause, it.conflicts, it.time_unsure, it.late) != Default::default();
                    let times = if it.median_partial && !it.partial { 2 } else { has_any.into() };
                    let own = std::iter::repeat_n((place, it.stale_cause, it.conflicts, it.time_unsure), times);
                    it.late.then_some((place, None, LATE, false)).into_iter().chain(own)
                }));
                (&self.$windows, $(&self.$field,)* rare).serialize(to)
            }
        }

        impl<'de> Deserialize<'de> for $reply {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    return Self::deserialize(from);
                }
                let ($windows, $($field,)* rare) = Deserialize::deserialize(from)?;
                let (mut reply, rare): (_, Vec<Rare>) = (Self { $windows, $($field),* }, rare);
                let mut last = None;
                for (place, cause, conflicts, time_unsure) in rare {
                    let it = reply.$windows.get_mut(place).ok_or_else(|| D::Error::custom("no such window"))?;
                    if conflicts == LATE {
                        it.late = true;
                        continue;
                    }
                    (it.stale_cause, it.conflicts, it.time_unsure) = (cause, conflicts, time_unsure);
                    it.median_partial |= last.replace(place) == Some(place);
                }
                Ok(reply)
            }
        }
    };
}
with_rare_fields_last!(WindowPage { windows, next, gaps });
with_rare_fields_last!(Feeders { feeders });

/// For a field that takes no room in postcard, since it follows from the others or is [`Rare`].
mod only_in_text {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { value.serialize(to) } else { to.serialize_unit() }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        if from.is_human_readable() { T::deserialize(from) } else { Ok(T::default()) }
    }
}

/// The length of the windows that a query asks for.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    clap::ValueEnum,
)]
pub enum Step {
    #[default]
    #[serde(rename = "200ms")]
    #[value(name = "200ms")]
    Window,
    #[serde(rename = "1s")]
    #[value(name = "1s")]
    Second,
    #[serde(rename = "1min")]
    #[value(name = "1min")]
    Minute,
}

impl Step {
    pub const ALL: [Self; 3] = [Self::Window, Self::Second, Self::Minute];

    pub const fn name(self) -> &'static str {
        ["200ms", "1s", "1min"][self as usize]
    }

    /// How many 200 ms windows it spans.
    pub const fn windows(self) -> u64 {
        [1, 5, 300][self as usize]
    }
}

/// Aggregates in the order of time, then of id.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct WindowPage {
    pub windows: Vec<Aggregate>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u64>,
    /// Every time of this page that has no windows, in the order of time, then of region.
    pub gaps: Vec<Gap>,
}

impl WindowPage {
    /// Whether it leaves out only times without readings.
    pub fn is_whole(&self) -> bool {
        self.gaps.iter().all(|gap| gap.cause == GapCause::Off)
    }
}

/// A time for which a page has no windows of a region, or of its feeders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Gap {
    pub region: u16,
    pub from: u64,
    /// Not included.
    pub to: u64,
    pub cause: GapCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GapCause {
    /// No reading of that time was saved: the cluster was off, or the region didn't exist.
    Off,
    /// Retention has deleted the windows of this step.
    Deleted,
    /// There may have been readings. Their windows are out of reach, lost, or yet to be counted again.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NoEstimate {
    /// Fewer meters are heard than the region's `quorum` in the settings.
    TooFewMeters,
    /// The meters that are heard had disagreed with a majority that has gone silent. They are followed after a minute.
    Outvoted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OversizedDevices {
    pub feeder: u16,
    pub devices: u32,
    /// The lowest of their ids.
    pub device: u32,
}

/// A region's current window, and who controls it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Region {
    #[serde(flatten)]
    pub window: Aggregate,
    /// The epoch of its newest lease, or 0 before the first.
    pub epoch: u64,
    /// The controller that holds its lease; null if none does.
    pub controller: Option<u16>,
    /// What the newest command asks, from -1 to 1. Positive raises the frequency.
    /// Null if there has been none for two seconds. While it serves a dispatch or a product, a viewer gets the share
    /// that the rounded `asked_w` is of the rounded reserve.
    pub activation: Option<f64>,
    #[schema(value_type = Option<BasisSchema>)]
    pub basis: Option<Basis>,
    /// False if it is disarmed or the emergency stop is set.
    pub armed: bool,
    /// The frequency that the newest command answers, if any. It is newer than the window.
    pub command_frequency_hz: Option<f64>,
    /// It is armed, and for a second under half of the headroom that is heard has followed a command.
    pub not_following: bool,
    /// Feeders whose median has been over 100 mHz from the region's for a second: islands, or bad meters.
    pub disagreeing_feeders: Vec<FeederFrequency>,
    /// What the newest command tells the feeders that it holds within their load limits.
    pub limited_feeders: Vec<FeederOrder>,
    /// Feeders whose load the controller lacks. It lets them push only as far as their last known demand allows.
    #[serde(default)]
    pub capped_feeders: Vec<u16>,
    /// Every feeder with devices whose load is not known to be well within its limit, whether or not the region is
    /// armed or has a controller. Null if nothing is known of any feeder.
    #[serde(default)]
    pub marked_loads: Option<Vec<MarkedLoad>>,
    /// For a viewer those four lists are empty, and this has their lengths. Otherwise null.
    #[serde(default)]
    pub withheld_feeders: Option<WithheldFeeders>,
    /// A dispatch is in force, and the devices can't give 95% of it, or what they deliver was over 5% from what was
    /// asked in most of the last 5 s, whatever the unheard ones gave.
    #[serde(default)]
    pub dispatch_missed: bool,
    /// A dispatch is in force, and too little is heard to tell whether it is met.
    #[serde(default)]
    pub dispatch_unconfirmed: bool,
    /// Why no controller knows its frequency. It then gives no response, and gets commands only while slow meters report.
    /// Null if one does, or if none says why.
    #[serde(default)]
    pub no_estimate: Option<NoEstimate>,
    /// The feeders with devices that claim more than their `largest_device_w`, and so get no orders. Empty for a viewer.
    #[serde(default)]
    pub oversized: Vec<OversizedDevices>,
    pub dispatch: Option<Dispatched>,
    /// Null if nothing is scheduled from now on.
    #[serde(default)]
    pub schedule: Option<RegionSchedule>,
    /// Null while the region is not armed, or its commands are unknown.
    #[serde(default)]
    pub energy: Option<Energy>,
    /// A manual setpoint that has not ended. It is suspended while the region is not armed.
    #[serde(default)]
    pub setpoint: Option<ManualSetpoint>,
    /// It is armed, and so many devices obey no command, since they hold a later stop that the coordinators have lost.
    /// A resume lifts it.
    #[serde(default)]
    pub held_devices: u32,
    /// The share of its enrolled devices with a reading in the last `heard_within_ms`, saved or not. Unlike a window's
    /// coverage, it counts in full a meter that refreshes once a second.
    #[serde(default)]
    pub heard_coverage: f64,
    #[serde(default)]
    pub heard_within_ms: u64,
    /// So many devices say that they take over 100 ms to act, as all behind an agent do. Null while both relays of
    /// one of its feeders are silent.
    #[serde(default)]
    pub slow_devices: Option<u64>,
    /// Its owners.
    pub aggregators: Vec<u16>,
    /// None of them answered. The window is then `stale` and empty, and nothing is known of commands.
    pub unreachable: bool,
    /// This aggregator may have missed an order, so `armed` and `dispatch` may be out of date.
    #[serde(default)]
    pub settings_stale: bool,
    /// No command has been heard for two seconds, and there may be some. `activation`, `basis`,
    /// `command_frequency_hz` and `limited_feeders` are then unknown.
    #[serde(default)]
    pub commands_stale: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WithheldFeeders {
    pub disagreeing: usize,
    pub limited: usize,
    pub capped: usize,
    #[serde(default)]
    pub marked: LoadMarkCounts,
}

/// A feeder whose load is in doubt, or may be beyond its limit. Watts are drawn, so they are negative if it feeds in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MarkedLoad {
    pub feeder: u16,
    pub mark: LoadMark,
    /// The least and the most that the load may be, whether the silent devices are off, offline or obeying. Null without
    /// a fresh load that has every device.
    pub least_w: Option<i64>,
    pub most_w: Option<i64>,
    pub limit_w: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LoadMark {
    /// The load is beyond the limit.
    Overloaded,
    /// The load may be beyond the limit. Without figures, the last load was or needed relief.
    AtRisk,
    /// The load is within the limit, but silent devices leave it unsure by over 3% of the limit.
    InDoubt,
    /// No load that has every device has come for 3 s.
    Unknown,
}

impl LoadMark {
    pub const ALL: [Self; 4] = [Self::Overloaded, Self::AtRisk, Self::InDoubt, Self::Unknown];

    pub const fn name(self) -> &'static str {
        ["overloaded", "at_risk", "in_doubt", "unknown"][self as usize]
    }
}

/// How many feeders have each [`LoadMark`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadMarkCounts {
    pub overloaded: usize,
    pub at_risk: usize,
    pub in_doubt: usize,
    pub unknown: usize,
}

impl LoadMarkCounts {
    pub fn of(loads: &[MarkedLoad]) -> Self {
        let [overloaded, at_risk, in_doubt, unknown] =
            LoadMark::ALL.map(|mark| loads.iter().filter(|it| it.mark == mark).count());
        Self { overloaded, at_risk, in_doubt, unknown }
    }

    pub fn with(self, mark: LoadMark) -> usize {
        [self.overloaded, self.at_risk, self.in_doubt, self.unknown][mark as usize]
    }
}

impl Region {
    /// The counts of `marked_loads`, even where a viewer doesn't get that list. `None` if nothing is known.
    pub fn load_marks(&self) -> Option<LoadMarkCounts> {
        let listed = LoadMarkCounts::of(self.marked_loads.as_ref()?);
        Some(self.withheld_feeders.map_or(listed, |withheld| withheld.marked))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FeederFrequency {
    pub feeder: u16,
    pub median_hz: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Regions {
    pub regions: Vec<Region>,
}

/// The current window of every feeder asked for.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Feeders {
    pub feeders: Vec<Aggregate>,
}

/// One server-sent event.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct LiveEvent {
    /// The end of the current window.
    pub window_end: u64,
    /// Windows that have become current since the last event, and new revisions of earlier ones.
    pub windows: Vec<Aggregate>,
    /// Times whose windows may have revisions that the stream doesn't carry. Read those by time range.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revised: Vec<Revised>,
}

/// A time in which windows of a region, or of its feeders, may have gained readings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Revised {
    pub region: u16,
    pub from: u64,
    /// Not included.
    pub to: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Node {
    #[schema(value_type = String, example = "gateway")]
    pub role: Role,
    pub id: u16,
    /// Its process on its own machine; null while it is silent.
    pub pid: Option<u32>,
    /// The release that it runs. Null while it is silent.
    pub version: Option<String>,
    /// `up`, `down` or `draining`, as the coordinators have agreed.
    #[schema(value_type = String)]
    pub state: NodeState,
    /// Why a node that runs gets no work and counts as down, and what to do about it. Otherwise null.
    #[serde(default)]
    pub waits: Option<String>,
    pub site: String,
    #[schema(value_type = String)]
    pub peer: SocketAddr,
    #[schema(value_type = Option<String>)]
    pub public: Option<SocketAddr>,
    /// The age of its last report; null if this aggregator has had none.
    pub heard_ms_ago: Option<u64>,
    /// Whether it is the coordinators' Raft leader.
    pub leader: bool,
    /// The regions whose lease it holds.
    pub regions: Vec<u16>,
    /// The regions whose history it keeps, is fetching, or has yet to hand over.
    pub history_of: Vec<u16>,
    /// How many feeders it owns, or carries commands for.
    pub feeders: u32,
    /// From its last report: totals since it started.
    pub counters: BTreeMap<String, u64>,
    pub gauges: BTreeMap<String, f64>,
}

impl Node {
    pub fn node_id(&self) -> NodeId {
        self.role.node(self.id)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Nodes {
    /// The cluster time at which the aggregator made this reply.
    pub time: u64,
    pub nodes: Vec<Node>,
    /// That time has gone on from where the coordinators stopped, and no device has corrected it yet. Saved readings may be later.
    #[serde(default)]
    pub time_is_behind: bool,
}

/// The nodes that serve one feeder, by their number.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FeederPlacement {
    pub feeder: u16,
    pub region: u16,
    pub enrolled: u32,
    pub limit_w: u64,
    pub owner: u16,
    pub copy: u16,
    pub relays: [u16; 2],
    /// Every reading that is kept of it is known to be on two running gateways.
    pub two_copies: bool,
    /// The gateways whose blocks make up its readings of the time asked for. If there are several, a reading may be on more than one.
    pub read_from: Vec<u16>,
    /// For a viewer, this and the next are rounded down to a multiple of 500.
    pub offered_per_s: u32,
    pub accepted_per_s: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Placements {
    pub map_version: u64,
    /// Indexed by feeder.
    pub feeders: Vec<FeederPlacement>,
    /// The feeders of which some acked readings of the time asked for may be lost, or on no running gateway.
    /// Empty if no time was given.
    pub lacking: Vec<u16>,
    /// The regions in which a restore has undone an enrolment of that time, so that they may have had other feeders.
    /// Empty if no time was given.
    #[serde(default)]
    pub undone_regions: Vec<u16>,
}

/// What `nordlicht status --json` prints.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The URL of the aggregator that answered.
    pub api: String,
    pub nodes: Vec<Node>,
    pub regions: Vec<Region>,
    /// Feeders of which some readings are not known to be on two running gateways.
    pub one_copy: Vec<u16>,
    /// Those of them whose readings were all saved on two gateways that still run. Their owner and copy have only yet
    /// to compare them, as for some seconds after a move.
    #[serde(default)]
    pub uncompared: Vec<u16>,
    /// Those of `one_copy` of which some readings are on no running gateway. They are lost unless one returns.
    pub no_copy: Vec<u16>,
    /// The size of the sealed files that are not on two running gateways.
    pub one_copy_bytes: u64,
    /// One for each site.
    pub site_losses: Vec<SiteLoss>,
    pub emergency_stop: bool,
    /// This aggregator may have missed an order, so `emergency_stop` may be out of date.
    #[serde(default)]
    pub settings_stale: bool,
    /// While the stop is on because the cluster started from a backup: when that ends. Later orders are undone.
    pub restored_to: Option<u64>,
    /// While the roster is being recovered after a restore, and so no reading is saved: what that waits for, in words.
    #[serde(default)]
    pub roster_recovery: Option<String>,
    /// After a restore no disk had the last roster, so enrolments and revocations of devices are undone too. No `resume`
    /// ends this.
    #[serde(default)]
    pub roster_lost: bool,
    /// They may be: after a rebuild, or with `restored_to` if two gateways' disks are missing or may have gone back.
    #[serde(default)]
    pub roster_unsure: bool,
    /// With `roster_lost`, or after a rebuild: enrolments from this time on hold.
    #[serde(default)]
    pub roster_doubted_until: Option<u64>,
    /// The gateways that serve nothing, since their disks have enrolments that the cluster lacks.
    #[serde(default)]
    pub foreign_rosters: Vec<String>,
    /// For `If-Match`. What is shown here has all orders up to it.
    pub map_version: u64,
    pub losses: Vec<Loss>,
    /// Null until controllers and relays have timed their parts.
    pub loop_time: Option<LoopTime>,
    /// Why no node should be stopped now, in words. Empty when the cluster can spare any one.
    #[serde(default)]
    pub cannot_spare: Vec<String>,
    /// Null unless the devices' keys are being replaced.
    pub key_change: Option<KeyChange>,
}

/// How far the replacement of the devices' keys has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KeyChange {
    /// That of the new keys.
    pub generation: u8,
    /// The furthest that a node shows, from 1 to 3.
    pub step: u8,
    /// The gateways and relays that have yet to show it.
    pub nodes_behind: Vec<String>,
    /// The devices that their present gateway has heard with the new keys. Null at step 3.
    pub devices_changed: Option<u32>,
}

/// The servers' estimate of the time from a reading to its command. Only a drill measures it at the devices.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct LoopTime {
    pub total_ms: f64,
    /// From the sample of the median vote to its relay, at the slowest controller.
    pub sense_ms: f64,
    /// From a relay to the controller, and its command back, at the slowest relay.
    #[serde(default)]
    pub command_ms: f64,
    /// From a command's arrival to its last copy, at the slowest relay.
    pub fan_out_ms: f64,
    /// Half of the 99th percentile of the devices' round trips.
    pub downlink_ms: f64,
}

/// What would be left if a site were lost now.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SiteLoss {
    pub site: String,
    /// Every acked reading has a copy on a running gateway elsewhere.
    pub readings_survive: bool,
    /// A majority of coordinators and a controller run elsewhere, and hear each other.
    pub leases_survive: bool,
    /// One of each feeder's relays runs elsewhere, hears devices, and answers a controller there.
    pub relays_survive: bool,
    /// Each region's windows and command log are with an aggregator that runs elsewhere.
    pub history_survives: bool,
    /// Two gateways run elsewhere that can save and reach each other, so new readings would be acked. Release 0.6.0 doesn't say.
    #[serde(default)]
    pub acks_survive: Option<bool>,
}

/// At `at`, the last copy of some acked readings of these feeders was found to be gone, or possibly so.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    pub at: u64,
    pub feeders: Vec<u16>,
    /// The readings that are lost lie between these two times. While `time_is_behind`, an unknown end is in the year 9999.
    pub from: u64,
    pub until: u64,
    /// The start and end of each stretch between those that has any.
    #[serde(default)]
    pub ranges: Vec<[u64; 2]>,
    /// Nothing proves that acked readings are gone: they would have been in logs, and no disk is left to tell.
    #[serde(default)]
    pub possible: bool,
    /// No disk has lost anything. One id sent two readings for some slots, and release 0.4 kept only one.
    #[serde(default)]
    pub contested: bool,
}

/// One signed command.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Command {
    pub time: u64,
    pub region: u16,
    pub controller: u16,
    pub epoch: u64,
    pub seq: u64,
    /// From -1 to 1. Positive raises the frequency. It is withheld from a viewer while it serves a dispatch or a
    /// product. It is then null, or NaN in postcard.
    #[serde(deserialize_with = "null_as_nan")]
    #[schema(value_type = Option<f64>, required)]
    pub activation: f64,
    /// Added to `activation`, to make up for limited feeders. It is withheld from a viewer unless it is 0.
    #[serde(deserialize_with = "null_as_nan")]
    #[schema(value_type = Option<f64>, required)]
    pub boost: f64,
    #[schema(value_type = BasisSchema)]
    pub basis: Basis,
    /// The frequency that the controller saw; null if it had too few votes, so that the command answers none.
    #[serde(deserialize_with = "null_as_nan")]
    #[schema(value_type = Option<f64>, required)]
    pub frequency_hz: f64,
    /// It addressed the region's feeders from this one to `last_feeder`, inclusive.
    pub first_feeder: u16,
    pub last_feeder: u16,
    /// How many feeders it held within their load limits.
    pub limited_feeders: u32,
    /// What each of them was told instead. Empty for a viewer, and where the log was stored in format 1.
    pub limits: Vec<FeederOrder>,
    /// The part of `activation` that serves a dispatch. It is withheld from a viewer unless it is 0.
    #[serde(deserialize_with = "null_as_nan")]
    #[schema(value_type = Option<f64>, required)]
    pub dispatch: f64,
    /// What each product had committed, and was asked.
    #[serde(default)]
    pub products: Vec<ActiveProduct>,
}

/// The activation that a limited feeder's devices were given.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FeederOrder {
    pub feeder: u16,
    pub activation: f64,
}

/// Commands in the order of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct CommandPage {
    pub commands: Vec<Command>,
    /// Commands may be missing: it has `gaps`.
    pub stale: bool,
    /// The aggregator has just started, and another may yet fill a gap.
    pub repairing: bool,
    /// Spans of this page, each a start and an end, whose commands may be missing: a controller that may have
    /// held a lease has not answered for them, or retention has removed them.
    pub gaps: Vec<[u64; 2]>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Reading {
    pub time: u64,
    pub feeder: u16,
    pub interval_ms: u8,
    pub power_w: i32,
    /// Null if the appliance measures none.
    #[serde(deserialize_with = "null_as_nan")]
    #[schema(value_type = Option<f64>, required)]
    pub frequency_hz: f64,
    /// `battery`, `heat_pump`, `charger` or `solar`.
    pub class: String,
    /// Whether the device was following a command.
    pub following: bool,
    /// It held a command, and dropped the part that its own meter contradicted.
    pub overruling: bool,
    /// In fifteenths.
    pub charge: u8,
    pub fault: bool,
    /// It is no new measurement: a slow meter's last values still stood.
    #[serde(default)]
    pub carried: bool,
}

/// One device's saved readings, in the order of time.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReadingPage {
    pub device: u32,
    pub readings: Vec<Reading>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u64>,
    /// Readings may be missing.
    pub stale: bool,
    /// Why. Null unless it is `stale`.
    #[serde(default)]
    pub stale_cause: Option<StaleCause>,
    /// Readings that turned up after their time was closed. No window counts them.
    #[serde(default)]
    pub late: Vec<Reading>,
    /// As in a window, for any time of this page.
    #[serde(default)]
    pub time_unsure: bool,
    /// All of this page's time is closed, so the device can deliver no more of it.
    #[serde(default, rename = "final", deserialize_with = "false_if_cut_off")]
    pub is_final: bool,
}

/// Postcard names no fields, so the page of an aggregator of 0.6.0 just ends earlier.
fn false_if_cut_off<'de, D: serde::Deserializer<'de>>(flag: D) -> Result<bool, D::Error> {
    Ok(bool::deserialize(flag).unwrap_or(false))
}

/// Stored blocks of one gateway, as `nordlicht_store` encodes them. Always in postcard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BlockPage {
    pub blocks: Vec<Bytes>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<u64>,
    /// So many of the last blocks are of closed time, and no window counts them. Those of their readings that no other
    /// block has are late.
    pub late: usize,
}

impl BlockPage {
    /// Each with whether it is among the late ones.
    pub fn into_blocks(self) -> impl Iterator<Item = (Bytes, bool)> {
        let counted = self.blocks.len().saturating_sub(self.late);
        self.blocks.into_iter().enumerate().map(move |(place, block)| (block, place >= counted))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Settings {
    pub emergency_stop: bool,
    pub regions: Vec<RegionSettings>,
    /// The load limit of a feeder without one of its own, for each enrolled device.
    pub limit_w_per_device: u32,
    /// By feeder.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub feeder_limits_w: BTreeMap<u16, u64>,
    /// By feeder, where it is not 100 kW. A larger device gets no orders.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, u32>)]
    pub largest_device_w: BTreeMap<u16, u32>,
    pub revoked_tokens: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RegionSettings {
    pub id: u16,
    pub armed: bool,
    pub droop: Droop,
    /// The manual activation, if one is in force.
    pub setpoint: Option<f64>,
    pub setpoint_until: Option<u64>,
    pub dispatch: Option<Dispatched>,
    /// Its devices may send their readings once a second.
    pub batches: bool,
    /// The fewest meters that may command it. Null until one of its devices has run.
    #[serde(default)]
    pub quorum: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ManualSetpoint {
    /// From -1 to 1.
    pub activation: f64,
    pub until: u64,
}

/// A dispatch that has not ended. It rises for `ramp_s` from `from`, and falls for as long from `until`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Dispatched {
    pub power_w: i64,
    pub from: u64,
    pub until: u64,
    pub ramp_s: u32,
    /// It is the newest setpoint of a stream.
    #[serde(default)]
    pub streamed: bool,
    /// It is a test, whose power follows this product's answer to a made-up frequency. `power_w` is the capacity.
    #[serde(default)]
    #[schema(value_type = Option<Object>)]
    pub test: Option<nordlicht_core::products::Trial>,
    /// What is asked instead of `power_w`, while that is beyond what the region can spare.
    #[serde(default)]
    pub clamped_to_w: Option<i64>,
    /// What it asks at this moment of its ramp or test, after clamping, and 0 while it is suspended. Null in the
    /// settings, and while the clamping is unknown.
    #[serde(default)]
    pub asked_w: Option<i64>,
}

/// An order has been agreed by the coordinators, and has entered the audit log.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Done {
    /// Every cluster map from this version on has it.
    pub map_version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Enrolled {
    /// The start of the first window in which the changes count.
    pub from: u64,
    pub enrolled: u32,
    pub moved: u32,
    pub revoked: u32,
    /// Rows that asked for what was already so.
    pub unchanged: u32,
    /// Two gateways have saved the changes. Otherwise a restore undoes them, until the gateways have.
    #[serde(default)]
    pub saved: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    pub number: u64,
    pub time: u64,
    /// The name in the caller's token.
    pub who: String,
    /// The token's id, in hexadecimal.
    pub token: String,
    pub order: String,
    /// What it set, such as `dispatch/3`, `arming/all` or `limit/17`. So the newest entry for a subject names its author.
    #[serde(default)]
    pub subject: Option<String>,
}

/// Orders, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditPage {
    pub entries: Vec<AuditEntry>,
    /// The `after` of the next page, if there is one.
    pub next: Option<u64>,
}

/// The claims of the caller's token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Caller {
    /// In hexadecimal.
    pub id: String,
    pub name: String,
    /// `viewer`, `analyst`, `operator` or `admin`.
    pub role: String,
    /// Null if it lasts until it is revoked.
    pub expires: Option<u64>,
    /// If there are any, it gives orders only for these.
    #[serde(default)]
    pub regions: Vec<u16>,
}

/// The body of every reply with a status of 400 or more.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The cause, and the remedy if there is one.
    pub error: String,
    /// One entry for each bad line of an uploaded file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lines: Vec<String>,
}

/// Describes [`Basis`] to OpenAPI.
struct BasisSchema;

impl PartialSchema for BasisSchema {
    fn schema() -> RefOr<Schema> {
        let names =
            ObjectBuilder::new().schema_type(Type::String).enum_values(Some(Basis::ALL.map(Basis::name)));
        names.description(Some("Where a command's activation comes from.")).into()
    }
}

impl ToSchema for BasisSchema {
    fn name() -> Cow<'static, str> {
        "Basis".into()
    }
}
