//! Looking at a stopped gateway's folder without changing it.

use std::io;
use std::sync::Arc;

use nordlicht_core::disk::Disk;
use nordlicht_wire::FeederId;

use super::names::Name;
use super::segment::Source;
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

/// Every intact block, in the order of the log. It reads all segments, and believes no index.
pub fn locate_blocks(disk: &dyn Disk) -> io::Result<Vec<Location>> {
    let mut locations = Vec::new();
    for name in Name::list(disk)?.into_iter().filter(|name| matches!(name, Name::Segment(_))) {
        let file: Arc<str> = name.to_string().into();
        locations.extend(Source::open(disk, &name)?.walk()?.0.into_iter().map(|entry| Location {
            file: file.clone(),
            offset: entry.offset.into(),
            len: entry.len,
            feeder: entry.feeder,
            span: entry.span,
            readings: entry.readings,
        }));
    }
    Ok(locations)
}
