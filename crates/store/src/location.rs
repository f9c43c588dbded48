//! Where a block lies in a data folder.

use std::sync::Arc;

use nordlicht_wire::FeederId;

use crate::Span;

/// Where a block lies. To read it, give those bytes of the file to [`crate::Block::parse`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    pub file: Arc<str>,
    pub offset: u64,
    pub len: u32,
    pub feeder: FeederId,
    pub span: Span,
    pub readings: u32,
}
