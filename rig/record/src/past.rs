//! The past that a cluster started with, and the sealed files that its gateways had.

use std::ops::Range;

use nordlicht_wire::{FeederId, RegionId};
use serde::{Deserialize, Serialize};

use crate::file::table;
use crate::{Micros, Numbers, Tally};

/// Which windows of the past have a reading of every device. It starts and ends with a minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub from_window: u64,
    pub until_window: u64,
    /// One window in so many has readings, from the first on.
    pub every: u64,
}

impl History {
    pub fn windows_in(&self, range: Range<u64>) -> impl Iterator<Item = u64> + use<> {
        let first =
            self.from_window + range.start.saturating_sub(self.from_window).next_multiple_of(self.every);
        (first..range.end.min(self.until_window)).step_by(self.every as usize)
    }
}

/// Which windows have a reading of every device in the logs that the gateways started with. Each bound is a span's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsealed {
    pub from_window: u64,
    /// There are none from here until the next.
    pub period_until_window: u64,
    pub horizon_from_window: u64,
    pub until_window: u64,
}

impl Unsealed {
    pub fn windows_in(&self, range: Range<u64>) -> impl Iterator<Item = u64> + use<> {
        let parts = [self.from_window..self.period_until_window, self.horizon_from_window..self.until_window];
        parts.into_iter().flat_map(move |part| part.start.max(range.start)..part.end.min(range.end))
    }
}

/// One feeder's unsealed readings of the 10 s from `window`, as they were written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastSpan {
    pub feeder: FeederId,
    pub window: u64,
    pub gateways: Numbers,
    pub readings: i64,
    /// See [`Tally::placed`].
    pub checksum: u64,
}
table!(PastSpan, "past_spans");

/// What a gateway held of a [`PastSpan`] after the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanCopy {
    pub gateway: u16,
    pub feeder: FeederId,
    pub window: u64,
    pub readings: i64,
    pub checksum: u64,
    /// When the last of it became durable in the log. `None` if it was there from the start, or is sealed.
    pub synced_us: Option<Micros>,
}
table!(SpanCopy, "span_copies"; synced_us);

/// A sealed file of the past, as it was written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastFile {
    pub file: String,
    pub from_window: u64,
    pub feeders: Numbers,
    pub gateways: Numbers,
    pub readings: i64,
    /// See [`Tally::placed`].
    pub checksum: u64,
}
table!(PastFile, "past_files");

/// One minute of a region's past: as it was written, or as the API added it up after the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastMinute {
    /// `None` for what was written.
    pub aggregator: Option<u16>,
    /// The length of the windows that were asked for.
    pub step_ms: u64,
    pub region: RegionId,
    pub window: u64,
    pub readings: i64,
    pub watt_eighths: i64,
    pub frequency_sum_mhz: i64,
    pub stale: bool,
}
table!(PastMinute, "past_minutes");

/// A gateway got a sealed file, or had it from the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedCopy {
    pub gateway: u16,
    pub file: String,
    pub bytes: u64,
    /// When it became durable under its name. `None` if it was there from the start.
    pub named_us: Option<Micros>,
    /// It was still there after the run.
    pub kept: bool,
    /// For a file of the past that was kept: what it decodes to, up to any damage.
    pub readings: i64,
    pub checksum: u64,
}
table!(SealedCopy, "sealed"; named_us);

impl Tally {
    /// With a checksum that depends on the feeder and window, so that tallies of different ones can be added.
    #[inline(always)]
    pub fn placed(self, feeder: FeederId, window: u64) -> Self {
        let place = crate::tally::mix(window << 16 | u64::from(feeder)) | 1;
        Self { checksum: self.checksum.wrapping_mul(place), ..self }
    }
}
