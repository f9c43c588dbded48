//! Any node and a coordinator: the parts of the roster that the node needs, and how gateways learn that it will change.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_wire::{DeviceId, FeederId, Seat, Window};
use serde::{Deserialize, Serialize};

use crate::ClusterTime;
use crate::roster::{SeatSet, SeatTable, Term};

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
    /// The same for many.
    Histories(Vec<DeviceId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RosterAnswer {
    /// The first of those that were asked for.
    Tables(Vec<(FeederId, Arc<SeatTable>)>),
    /// None for a device that is not enrolled.
    Seats(Vec<(DeviceId, Option<Seat>)>),
    History(Vec<(Seat, Term)>),
    /// By this version of the roster.
    Histories(u64, Vec<(DeviceId, Vec<(Seat, Term)>)>),
}

/// An enrolment counts from this many windows after the entry that applies it was proposed, or later.
pub const LEAD_WINDOWS: u64 = 10;

/// Whoever knows at `time` of no enrolment under way can vouch for the roster up to here. One window is left for
/// clocks that differ.
pub fn vouched_until(time: ClusterTime) -> Window {
    time.window().plus(LEAD_WINDOWS - 1)
}

/// A gateway takes a reading only for a window in which it knows that the seat is still taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EnrolmentMessage {
    /// Coordinator to gateway: this is its roster, and no enrolment is under way.
    Unchanged { version: u64, until: Window },
    /// Leader to gateway, directly or through an aggregator.
    Notice { gateway: u16, notice: Arc<Notice> },
    /// The answer, by the same ways, repeated until the enrolment is over: the gateway no longer vouches for those seats.
    Noticed { gateway: u16, id: u64 },
    /// Leader to gateway: whatever became of that enrolment is in this version of the roster.
    Over { id: u64, version: u64 },
    /// Gateway to every relay: each device has readings of this former seat, or with None is to take its newest.
    Detours(Vec<(DeviceId, Option<Seat>)>),
}

/// So many fit a datagram.
pub const DETOURS_IN_A_MESSAGE: usize = 80;

/// The seats that the next enrolment will end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notice {
    pub id: u64,
    /// The version of the roster that it changes.
    pub basis: u64,
    pub ending: BTreeMap<FeederId, SeatSet>,
}
