//! The replies that `nordlicht export --follow` needs.

use nordlicht_core::message::query::Listing;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Loss;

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
    pub restored_until: u64,
    /// The number of feeders.
    pub feeders: u32,
    /// The gateways that run, and whose disks the coordinators have checked.
    pub gateways: Vec<u16>,
    pub losses: Vec<Loss>,
}

/// A part of the index of one gateway's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogPage {
    /// Names this start of the gateway. The positions mean nothing in another.
    pub boot: u64,
    pub listing: Listing,
}
