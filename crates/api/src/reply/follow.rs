//! The replies that `nordlicht export --follow` needs.

use std::ops::Range;

use nordlicht_core::catalogue::ARCHIVE;
use nordlicht_core::message::query::Listing;
use nordlicht_core::ranges::overlap;
use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{FeederPlacement, Loss};

/// Which cluster this is, and which of its readings are to be had.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Stock {
    /// When the cluster was founded, in microseconds. It tells one cluster from another, and outlasts a restore.
    pub founded_us: u64,
    pub time: u64,
    /// As in `/v1/nodes`.
    pub time_is_behind: bool,
    /// No reading is older.
    pub first: u64,
    /// Retention has deleted the readings before this time. 0 if it has deleted none.
    pub deleted_until: u64,
    /// The end of the last time that a restore has undone, or 0. Seats may have had other devices before.
    /// While `time_is_behind`, it may be the largest number, and then falls.
    pub restored_until: u64,
    /// The number of feeders.
    pub feeders: u32,
    /// It rises with each enrolment.
    #[serde(default)]
    pub roster_version: u64,
    /// The gateways that run, and whose disks the coordinators have checked.
    pub gateways: Vec<u16>,
    /// The other gateways that the coordinators take to be running. Another aggregator may hear them.
    #[serde(default)]
    pub unheard_gateways: Vec<u16>,
    pub losses: Vec<Loss>,
    /// The start and end of each stretch of time whose readings may have the wrong dates.
    #[serde(default)]
    pub time_unsure: Vec<[u64; 2]>,
    #[serde(default)]
    pub undone_feeders: Vec<UndoneFeeders>,
    #[serde(default)]
    pub overstays: Vec<Overstay>,
}

/// Between two times, these feeders may count readings on seats that a forced enrolment had ended. Their windows are
/// `stale` for good, with the cause `roster`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Overstay {
    pub from: u64,
    pub until: u64,
    pub feeders: Vec<u16>,
}

/// Feeders that the roster lacks, because a restore has undone their enrolment.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UndoneFeeders {
    /// They may have had readings between these two times.
    pub from: u64,
    pub until: u64,
    /// If no disk is left to tell which there were: the next free number, and 65535 for all after that.
    pub feeders: Vec<u16>,
    /// Each of them was in one of these. Empty if that is unknown.
    pub regions: Vec<u16>,
}

impl Stock {
    pub fn is_time_unsure(&self, windows: &Range<Window>) -> bool {
        self.time_unsure.iter().any(|[from, until]| overlap(&(*from..*until), &ms_of(windows)))
    }

    /// Whether acked readings of `windows` of any feeder that `is_meant` are lost, or may be.
    pub fn has_lost(&self, is_meant: impl Fn(FeederId) -> bool, windows: &Range<Window>) -> bool {
        self.losses.iter().filter(|loss| !loss.contested).any(|loss| {
            loss.ranges.iter().any(|[from, until]| overlap(&(*from..*until), &ms_of(windows)))
                && loss.feeders.iter().any(|feeder| is_meant(*feeder))
        })
    }

    /// Whether any feeder that `is_meant` has an [`Overstay`] in `windows`.
    pub fn has_overstay(&self, is_meant: impl Fn(FeederId) -> bool, windows: &Range<Window>) -> bool {
        let mut all = self.overstays.iter().filter(|it| overlap(&(it.from..it.until), &ms_of(windows)));
        all.any(|it| it.feeders.iter().any(|feeder| is_meant(*feeder)))
    }

    /// Those of the feeder's `read_from` that can answer. The placement names its pair even while one of the two is
    /// unheard. Counting against the windows shows whether that one had more.
    pub fn in_reach(&self, placement: &FeederPlacement) -> Vec<u16> {
        placement
            .read_from
            .iter()
            .copied()
            .filter(|it| *it == ARCHIVE || self.gateways.contains(it))
            .collect()
    }
}

fn ms_of(windows: &Range<Window>) -> Range<u64> {
    windows.start.start_ms()..windows.end.start_ms()
}

/// A part of the index of one gateway's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogPage {
    /// Names this start of the gateway. The positions mean nothing in another.
    pub boot: u64,
    pub listing: Listing,
}
