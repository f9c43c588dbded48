//! Gateways among themselves: the second copy of each reading.

use std::ops::Range;

use bytes::Bytes;
use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use crate::roster::SeatSet;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyMessage {
    /// Owner to copy: save these, and compare.
    Copy {
        id: u64,
        boot: u64,
        batches: Vec<Batch>,
    },
    /// Everything in that `Copy` is fsynced.
    Copied {
        id: u64,
        comparison: Comparison,
    },
    /// A gateway that seals asks for an offer, from this boot of the receiver.
    Summarize {
        id: u64,
        boot: u64,
        feeders: Vec<FeederId>,
        windows: Range<Window>,
    },
    /// "This is what my log holds; fetch what you lack."
    Offer {
        purpose: Purpose,
        spans: Vec<SpanMark>,
    },
    /// The receiver of that hand-over has nothing left to fetch.
    Taken {
        id: u64,
    },
    /// "I may have lost readings: compare and offer again." Sent to every gateway after a start, and when
    /// `damaged` blocks are found, until it is answered.
    Doubt {
        id: u64,
        damaged: bool,
    },
    Doubted {
        id: u64,
    },
}

/// Why an offer is made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// It has the sender's recent readings of every feeder that, by this map, the receiver owns and it doesn't hold.
    HandOver {
        id: u64,
        boot: u64,
        map_version: u64,
    },
    Seal {
        attempt: u64,
    },
}

/// One feeder's part of a `Copy`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub feeder: FeederId,
    /// The placement epoch by which the sender owns the feeder.
    pub epoch: u64,
    /// How many seats have an end in the table by which it takes readings.
    pub ended: u32,
    pub blocks: Vec<Bytes>,
    /// What the owner holds of some windows, these blocks included, in the order of windows.
    pub marks: Vec<Mark>,
    /// If set, the owner holds nothing from this window on but what `marks` lists.
    pub complete_from: Option<Window>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Comparison {
    /// The copy's.
    pub boot: u64,
    /// The copy's ledgers start here. It can say nothing of older windows.
    pub from: Window,
    /// The copy's marks where they are not the owner's.
    pub differing: Vec<(FeederId, Mark)>,
    /// The feeders whose batches it does not confirm, in rising order.
    pub refused: Vec<FeederId>,
    /// Before this window, it knows of no end of a seat that the owner lacks, but for `doubted`.
    pub vouched_until: Window,
    /// In the order of feeders. None is all seats.
    pub doubted: Vec<(FeederId, Option<SeatSet>)>,
}

/// Stands for the set of readings that a gateway holds of one feeder's window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub window: Window,
    pub readings: u32,
    pub fingerprint: u64,
}

/// The same for a span of windows on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SpanMark {
    pub feeder: FeederId,
    pub span: u64,
    pub readings: u64,
    pub fingerprint: u64,
}
