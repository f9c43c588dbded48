//! Aggregators and gateways: reading stored readings back.

use std::ops::Range;

use bytes::Bytes;
use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum QueryMessage {
    /// Asks for one page of the stored blocks of `feeders` that touch `windows`. The first `cursor` is 0.
    Blocks {
        id: u64,
        feeders: Vec<FeederId>,
        windows: Range<Window>,
        cursor: u64,
    },
    /// A few megabytes of encoded blocks, and the cursor of the next page if there is one.
    Page {
        id: u64,
        blocks: Vec<Bytes>,
        next: Option<u64>,
    },
    Failed {
        id: u64,
        cause: String,
    },
    /// Asks for the totals of a span of 10 s. A gateway answers only once its partners have all that it has of it.
    Recount {
        span: u64,
    },
}
