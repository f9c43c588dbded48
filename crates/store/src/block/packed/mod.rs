//! A packed block: all readings of one feeder and one span, seat by seat. Sealed files hold these.
//!
//! A seat's readings are alike, so this takes 40% less room than the blocks that it is made of. It has no totals:
//! [`Block::parse`](super::Block::parse) turns it into an ordinary block, which does. It has room for one reading in
//! each slot, so a span with more is sealed as an ordinary block.

mod pack;
mod series;
mod unpack;

use nordlicht_wire::Values;
pub use pack::Packer;
pub use unpack::Unpacker;

pub const MAGIC_AND_VERSION: [u8; 4] = [0xD7, b'N', b'P', 2];

/// One reading of a known seat.
#[derive(Clone, Copy, Default)]
struct Sample {
    values: Values,
    /// As in the timing column.
    timing: u16,
    /// 8 times its window's position in the span, plus its slot.
    place: u16,
}
