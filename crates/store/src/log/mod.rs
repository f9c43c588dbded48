//! One gateway's append-only log of blocks, in segments with an index each.

mod catalog;
mod index;
mod inspect;
mod lineage;
mod names;
mod open;
mod reader;
mod running;
mod segment;
mod sought;
mod store;
mod tail;
mod tear;
mod trim;

use std::io;
use std::ops::Range;

pub(crate) use index::Entry;
pub use inspect::{locate_blocks, locate_blocks_after};
pub(crate) use reader::Feeders;
pub use reader::{Page, Reader, Summary};
pub(crate) use segment::Source;
pub use sought::Sought;
pub use store::{Gain, Store};

pub use crate::location::Location;

/// Rises with each segment, and is never used again.
type SegmentId = u32;

pub(crate) fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub(crate) fn overlap<T: Ord + Copy>(a: &Range<T>, b: &Range<T>) -> bool {
    a.start.max(b.start) < a.end.min(b.end)
}
