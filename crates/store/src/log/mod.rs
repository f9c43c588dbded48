//! One gateway's append-only log of blocks, in segments with an index each.

mod catalog;
mod index;
mod inspect;
mod names;
mod open;
mod reader;
mod retention;
mod segment;
mod store;

use std::ops::Range;

pub use inspect::{Location, locate_blocks};
pub use reader::{Page, Reader, Summary};
pub use retention::Retention;
pub use store::Store;

/// Rises with each segment, and is never used again.
type SegmentId = u32;

fn overlap<T: Ord + Copy>(a: &Range<T>, b: &Range<T>) -> bool {
    a.start.max(b.start) < a.end.min(b.end)
}
