//! The files of one part of the fleet, in `devices/NAME/`. Its times are on its own host's clock.

use nordlicht_wire::{FeederId, Refusal, RegionId, SeatId};
use serde::{Deserialize, Serialize};

use crate::file::table;
use crate::{MILLISECOND, Micros, SECOND, Tally};

/// `part.json`. It is written last, so a part that has it is whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub host: String,
    pub devices: u64,
    pub trace_one_in: u32,
    pub ended_us: Micros,
    /// How long after a step half of the fleet's meters show half of it, noise aside.
    pub meter_delay_us: Micros,
    /// These three count the readings scheduled from time 0 on.
    pub sampled: u64,
    pub acked: u64,
    pub refused: u64,
    /// How often a device applied a command, and fell to its default, warm-up included.
    pub applied: u64,
    pub reverted: u64,
    /// How many readings were acked in each [`Self::STEP`] from time 0.
    #[serde(default)]
    pub acks_by_step: Vec<u64>,
    /// From time 0: the starts and ends of the stretches in which over 1% of the part's events were late.
    #[serde(default)]
    pub late_stretches: Vec<(Micros, Micros)>,
}

impl Summary {
    pub const STEP: Micros = 100 * MILLISECOND;
    /// The simulator is late with an event that it plays more than this after its time.
    pub const LATE_ABOVE: Micros = 5 * MILLISECOND;
}

/// What became of a reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    #[default]
    Acked,
    TooOld,
    FutureDated,
    Invalid,
    NotEnrolled,
    /// The device lost power, or had kept it for 10 minutes.
    Forgotten,
    /// Still held at the end by a powered, reachable device.
    Held,
    /// Still held at the end by a device that the scenario had cut off.
    Unreachable,
}

impl From<Refusal> for Outcome {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::TooOld => Self::TooOld,
            Refusal::FutureDated => Self::FutureDated,
            Refusal::Invalid => Self::Invalid,
            Refusal::NotEnrolled => Self::NotEnrolled,
        }
    }
}

/// Every reading of one feeder and window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeederWindow {
    pub feeder: FeederId,
    pub window: u64,
    /// When the window started, by the mean of its devices' clocks.
    pub start_us: Micros,
    pub sampled: i64,
    pub sampled_watt_eighths: i64,
    pub sampled_frequency_sum_mhz: i64,
    pub sampled_checksum: u64,
    pub acked: i64,
    pub acked_watt_eighths: i64,
    pub acked_frequency_sum_mhz: i64,
    pub acked_checksum: u64,
    pub last_acked_us: Option<Micros>,
    /// Of the acked, those that waited longer than [`Self::PROMPT`]. Older records lack the column.
    pub acked_late: Option<i64>,
    pub refused: u32,
    /// Of the refused, those that had possible values, a true time, and an age under 10 minutes.
    pub refused_valid: u32,
    pub forgotten: u32,
    pub held: u32,
    pub unreachable: u32,
    /// The feeder's true load, without the meters' errors.
    pub load_w: i64,
    /// Samples by owed batteries, and those taken under an order of 1000 and of -1000.
    pub batteries: u32,
    pub batteries_full_up: u32,
    pub batteries_full_down: u32,
}
table!(FeederWindow, "windows", start_us; last_acked_us);

impl FeederWindow {
    pub const PROMPT: Micros = SECOND;

    pub fn sampled(&self) -> Tally {
        Tally {
            readings: self.sampled,
            watt_eighths: self.sampled_watt_eighths,
            frequency_sum_mhz: self.sampled_frequency_sum_mhz,
            checksum: self.sampled_checksum,
        }
    }

    pub fn acked(&self) -> Tally {
        Tally {
            readings: self.acked,
            watt_eighths: self.acked_watt_eighths,
            frequency_sum_mhz: self.acked_frequency_sum_mhz,
            checksum: self.acked_checksum,
        }
    }
}

/// A reading of a traced device, or of any device if it was not acked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub feeder: FeederId,
    pub window: u64,
    pub seat: SeatId,
    pub slot: u8,
    pub interval_ms: u8,
    pub power_w: i32,
    pub frequency_mhz: u16,
    pub state: u8,
    pub sampled_us: Micros,
    pub outcome: Outcome,
    pub settled_us: Micros,
}
table!(Listed, "readings", sampled_us, settled_us);

/// A distinct command that some device applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    pub region: RegionId,
    pub epoch: u64,
    pub seq: u64,
    pub first_feeder: FeederId,
    pub last_feeder: FeederId,
    pub activation: i16,
    pub boost: i16,
    pub hold_ms: u16,
    /// When it first reached the simulator, before the delay of any device's link.
    pub received_us: Micros,
    pub first_applied_us: Micros,
    pub last_applied_us: Micros,
    /// The last time that a device was seen to follow it.
    pub last_followed_us: Micros,
    pub applied: u64,
    /// Applications by a device that had already applied this (epoch, seq) or a higher one.
    pub out_of_order: u64,
    /// It names no class, so its devices take their defaults. Older records lack the column.
    #[serde(default)]
    pub disarms: bool,
}
table!(Command, "commands", received_us, first_applied_us, last_applied_us, last_followed_us);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Happening {
    #[default]
    Applied,
    /// First seen in its default after following a command.
    Reverted,
    Off,
    /// No longer owed commands.
    Excused,
    /// Owed commands again.
    Owed,
}

/// Something that happened to a traced device. The last four columns are the command that it concerns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub at_us: Micros,
    pub feeder: FeederId,
    pub seat: SeatId,
    pub event: Happening,
    pub epoch: Option<u64>,
    pub seq: Option<u64>,
    pub activation: Option<i16>,
    /// The activation after boost and feeder limits.
    pub order: Option<i16>,
}
table!(Event, "events", at_us);

/// A step of one region's true frequency. `step` counts the part's steps from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub step: u32,
    pub region: RegionId,
    pub at_us: Micros,
    pub before_hz: f64,
    pub after_hz: f64,
    /// The scheduled time of the first honest sample, from `meter_delay_us` after it.
    pub first_sample_us: Option<Micros>,
    /// The earliest time at which such a sample had crossed its device's link.
    pub first_arrival_us: Option<Micros>,
}
table!(Step, "steps", at_us; first_sample_us, first_arrival_us);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// Applied a command that makes at least half of the change.
    #[default]
    Applied,
    /// The scenario disturbed the device before it had.
    Excused,
    /// Neither happened while the step was watched.
    Missed,
}

/// How the devices that were owed a command at a step answered it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    pub step: u32,
    /// `None` for all of the part's devices in the region. Those rows have finer times.
    pub feeder: Option<FeederId>,
    pub answer: Answer,
    /// Since the step, rounded up.
    pub after_us: Micros,
    pub devices: u64,
}
table!(Response, "responses");

/// One trip down the links of the devices that were owed a command at a step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trip {
    pub step: u32,
    pub trip_us: Micros,
    pub devices: u64,
}
table!(Trip, "trips");

/// A change in how many of a region's owed devices follow an activation, or their default if it is `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shift {
    pub at_us: Micros,
    pub region: RegionId,
    pub activation: Option<i16>,
    pub change: i64,
}
table!(Shift, "shifts", at_us);

/// Devices that fell to their default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reversion {
    pub at_us: Micros,
    pub feeder: FeederId,
    pub owed: bool,
    pub devices: u64,
}
table!(Reversion, "reversions", at_us);

/// A stretch in which samples of a region kept crossing their links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard {
    pub region: RegionId,
    pub from_us: Micros,
    pub until_us: Micros,
}
table!(Heard, "heard", from_us, until_us);

/// A stretch in which some reading more than 2 s old was waiting for its ack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overdue {
    pub from_us: Micros,
    pub until_us: Micros,
}
table!(Overdue, "overdue", from_us, until_us);

/// A region's true frequency, until its next row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Frequency {
    pub at_us: Micros,
    pub region: RegionId,
    pub hz: f64,
}
table!(Frequency, "frequency", at_us);

/// The true frequency of some feeders while they are an island inside their region, until its next row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IslandFrequency {
    pub at_us: Micros,
    pub island: u16,
    pub region: RegionId,
    /// `None` once it has rejoined.
    pub hz: Option<f64>,
}
table!(IslandFrequency, "islands", at_us);

/// A stretch in which a ramp, swing or recording decided a region's frequency.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Glide {
    pub region: RegionId,
    pub from_us: Micros,
    pub until_us: Micros,
}
table!(Glide, "glides", from_us, until_us);

/// A region's valid samples of 50 ms that crossed their links. Each counts its interval, in eighths of a window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meters {
    pub region: RegionId,
    pub from_us: Micros,
    pub eighths: u64,
    /// Those of meters that were stuck, or on an island inside the region.
    pub misleading_eighths: u64,
}
table!(Meters, "meters", from_us);

impl Meters {
    pub const STEP: Micros = 50 * MILLISECOND;
}

/// From `at_us` on, a traced device acted on this frequency order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Act {
    pub at_us: Micros,
    pub feeder: FeederId,
    pub seat: SeatId,
    pub response: i16,
    pub honest: bool,
    /// Its meter's `average_ms` and `update_ms` together.
    pub settling_ms: u32,
}
table!(Act, "acts", at_us);

/// Stretches of one length in which devices with honest meters acted on a frequency order outside
/// [`crate::Law::right_way`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrongWay {
    /// Their meters' `average_ms` and `update_ms` together.
    pub settling_ms: u32,
    /// Rounded up to a millisecond.
    pub lasted_us: Micros,
    pub times: u64,
    /// These three name one of them.
    pub from_us: Micros,
    pub feeder: FeederId,
    pub seat: SeatId,
}
table!(WrongWay, "wrong_ways", from_us);

/// What was really sent to the gateways' sockets in 100 ms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offered {
    pub from_us: Micros,
    pub frames: u64,
    pub datagrams: u64,
}
table!(Offered, "offered", from_us);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// From when the simulator should have done something until it did.
    #[default]
    Lag,
    /// From a sample until its ack.
    Ack,
}

/// One bar of a histogram of waits, from time 0 on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    pub wait: Wait,
    pub up_to_us: Micros,
    pub count: u64,
}
table!(Delay, "delays");
