//! Any node and a coordinator: the parts of the roster that the node needs.

use std::sync::Arc;

use nordlicht_wire::{DeviceId, FeederId, Seat};
use serde::{Deserialize, Serialize};

use crate::roster::{SeatTable, Term};

/// An answer has as many tables as stay within this, or one. That is about 300 kB.
pub const SEATS_IN_AN_ANSWER: u32 = 1 << 16;
/// Further devices in a question are ignored.
pub const DEVICES_IN_A_QUESTION: usize = 2048;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RosterQuestion {
    Tables(Vec<FeederId>),
    /// Where each sits now.
    Seats(Vec<DeviceId>),
    /// Every seat that it has held.
    History(DeviceId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RosterAnswer {
    /// The first of those that were asked for.
    Tables(Vec<(FeederId, Arc<SeatTable>)>),
    /// None for a device that is not enrolled.
    Seats(Vec<(DeviceId, Option<Seat>)>),
    History(Vec<(Seat, Term)>),
}
