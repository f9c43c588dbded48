//! Aggregators and gateways: reading stored readings back.

use std::ops::Range;

use bytes::Bytes;
use nordlicht_wire::{Connection, FeederId, SeatId, Window};
use serde::{Deserialize, Serialize};

use crate::catalogue::{DiskStamp, FileId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum QueryMessage {
    /// Asks for one page of the stored blocks of `feeders` that touch `windows`. The first `cursor` is 0.
    Blocks {
        id: u64,
        feeders: Vec<FeederId>,
        windows: Range<Window>,
        cursor: u64,
        /// Each block is to have only this seat's readings.
        seat: Option<SeatId>,
    },
    /// A few megabytes of encoded blocks, and the cursor of the next page if there is one.
    Page {
        id: u64,
        blocks: Vec<Bytes>,
        /// One for each.
        origins: Vec<Origin>,
        next: Option<u64>,
    },
    Failed {
        id: u64,
        cause: String,
    },
    /// Asks which boot of the gateway runs, and whether it has lost anything.
    Stamp {
        id: u64,
    },
    Stamped {
        id: u64,
        stamp: DiskStamp,
    },
    /// Asks a feeder's owner what it knows of one device.
    AskContact {
        id: u64,
        feeder: FeederId,
        seat: SeatId,
    },
    Contact {
        id: u64,
        contact: Contact,
    },
    Recount(Recount),
    /// A gateway sends this just before the [`Self::Blocks`] with that id, to name the blocks that it has, in order.
    Held {
        id: u64,
        blocks: Vec<BlockId>,
    },
    /// A [`Self::Page`] without those.
    Lacking {
        id: u64,
        blocks: Vec<Bytes>,
        /// The feeder and the number of readings of each.
        left_out: Vec<(FeederId, u32)>,
        next: Option<u64>,
    },
    /// A follower's question. The answer is a [`Self::Listing`], or a [`Self::Page`] without origins.
    Tail {
        id: u64,
        question: Tail,
    },
    Listing {
        id: u64,
        boot: u64,
        listing: Listing,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Tail {
    /// The log's blocks of `feeders` (all, if empty) from `first_span` on. The position `from` counts only for this `boot`.
    List { feeders: Vec<FeederId>, first_span: u64, boot: u64, from: u64 },
    /// The blocks at these rising positions.
    Pick(Vec<u64>),
}

impl Tail {
    /// No block is added to an answer that has so many.
    pub const PICKED_BYTES: usize = 2 << 20;
}

/// A part of a log's index, in the order of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    pub blocks: Vec<Listed>,
    /// The position from which to go on, now or once the log has grown.
    pub next: u64,
    pub has_more: bool,
}

/// A block that is fsynced in a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub position: u64,
    pub feeder: FeederId,
    pub span: u64,
    /// Two blocks with the same one have the same readings.
    pub fingerprint: u64,
    pub readings: u32,
    pub len: u32,
}

/// A block's feeder and fingerprint.
pub type BlockId = (FeederId, u64);

/// Where a block is stored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub feeder: FeederId,
    pub span: u64,
    /// None stands for the log.
    pub file: Option<FileId>,
}

/// Asks for the totals of some feeders in a span of 10 s.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Recount {
    pub span: u64,
    pub feeders: Vec<FeederId>,
    /// The sealed files to count, in order.
    pub files: Vec<FileId>,
    /// Those of the `feeders` for which the log counts too.
    pub logged: Vec<FeederId>,
}

/// When a device was last heard and last refused, if that was after `since_ms`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Contact {
    pub since_ms: u64,
    pub heard_ms: Option<u64>,
    pub following: Option<bool>,
    pub connection: Option<Connection>,
    pub refused: Option<(u64, Cause)>,
}

/// Why a gateway refused a frame.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    TooOld,
    FutureDated,
    Invalid,
    NotEnrolled,
    Moved,
    SlotTaken,
    /// Anyone may have sent it.
    WrongKey,
}
