//! The tables at the top of a record: lease grants, signings, what the API returned, and what storage held.

use nordlicht_wire::{FeederId, RegionId, SeatId};
use serde::{Deserialize, Serialize};

use crate::file::table;
use crate::{Micros, Numbers, Tally};

/// One coordinator granted a lease. Renewals may be left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Whose clock `at_us` is on.
    pub host: String,
    pub at_us: Micros,
    pub coordinator: u16,
    pub region: RegionId,
    pub epoch: u64,
    pub controller: u16,
    /// Tells one run of the controller's process from another.
    pub boot: u64,
}
table!(Grant, "grants", at_us);

/// A controller had signed and sent a command.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    /// Whose clock `at_us` is on.
    pub host: String,
    pub at_us: Micros,
    pub region: RegionId,
    pub epoch: u64,
    pub seq: u64,
}
table!(Signed, "signed", at_us);

/// An aggregate as the API returned it. A reply that repeats the last one for its window may be left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Published {
    /// When the drill received it.
    pub at_us: Micros,
    /// Asked for after the backlog had drained. The last such row of a window must be complete.
    pub afterwards: bool,
    pub aggregator: u16,
    pub region: RegionId,
    /// `None` for the whole region.
    pub feeder: Option<FeederId>,
    pub window: u64,
    /// The API's `revision`.
    pub readings: i64,
    pub watt_eighths: i64,
    pub frequency_sum_mhz: i64,
    pub devices: u64,
    pub enrolled: u64,
    pub coverage: f64,
    pub partial: bool,
    pub stale: bool,
    pub power_w: f64,
    pub frequency_hz: Option<f64>,
    pub median_hz: Option<f64>,
    #[serde(rename = "final")]
    pub is_final: bool,
}
table!(Published, "published", at_us);

/// What `/v1/status` said of the copies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub asked_us: Micros,
    pub at_us: Micros,
    pub aggregator: u16,
    pub one_copy: Numbers,
    pub no_copy: Numbers,
    /// The feeders of all its `losses`.
    pub lost: Numbers,
    /// Each gateway's `pid`, or `-`, with spaces between them.
    pub pids: String,
}
table!(Claim, "claims", asked_us, at_us);

/// How many readings the API gave for some windows of a traced device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub asked_us: Micros,
    pub at_us: Micros,
    pub aggregator: u16,
    pub feeder: FeederId,
    pub seat: SeatId,
    pub from_window: u64,
    pub until_window: u64,
    pub readings: u64,
    pub stale: bool,
}
table!(Page, "pages", asked_us, at_us);

/// The union of what the gateways held of one feeder and window after the run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub feeder: FeederId,
    pub window: u64,
    pub readings: i64,
    pub watt_eighths: i64,
    pub frequency_sum_mhz: i64,
    pub checksum: u64,
    pub devices: u64,
    /// The eighths of the window for which those devices have no reading.
    #[serde(default)]
    pub uncovered: u64,
    /// Readings that only one gateway held.
    pub single: u64,
    /// Readings that several gateways held, but only one that the scenario had left running.
    pub unrestored: u64,
    /// Readings that several gateways held, but none that the scenario had left running.
    pub unreadable: u64,
    /// Readings that several running gateways held, all in one of several sites.
    pub one_site: u64,
    /// Readings that several gateways held, but fewer than two were seen to fsync.
    pub unsynced: u64,
    /// Rows of logs that are neither of a reading's first two copies.
    pub copied: u64,
    /// Rows that repeat a reading within one gateway's log.
    pub repeats: u64,
    /// Readings beyond the first of their slot. The tally has them all.
    pub conflicts: u64,
    /// The gateways that held any of it, separated by spaces.
    pub gateways: String,
    /// The latest time at which one of its readings was first fsynced on a second gateway.
    pub synced_us: Option<Micros>,
}
table!(Stored, "stored"; synced_us);

impl Stored {
    pub fn tally(&self) -> Tally {
        let Self { readings, watt_eighths, frequency_sum_mhz, checksum, .. } = *self;
        Tally { readings, watt_eighths, frequency_sum_mhz, checksum }
    }
}

/// One gateway's copy of a reading that the devices' side lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copy {
    pub feeder: FeederId,
    pub window: u64,
    pub seat: SeatId,
    pub slot: u8,
    pub interval_ms: u8,
    pub power_w: i32,
    pub frequency_mhz: u16,
    pub state: u8,
    pub gateway: u16,
    /// When the fsync that covered it returned, on the drill's clock. `None` if none did.
    pub synced_us: Option<Micros>,
}
table!(Copy, "copies"; synced_us);

/// One gateway's data folder after the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    pub gateway: u16,
    pub bytes: u64,
    pub rows: u64,
    /// The bytes of its segments that belong to no intact block.
    pub damaged_bytes: u64,
    /// Whether its fsyncs were witnessed. If not, no `synced_us` says anything about it.
    pub witnessed: bool,
}
table!(Disk, "disks");
