//! A packed block: all readings of one feeder and one span, seat by seat. Sealed files hold these.
//!
//! A seat's readings are alike, so this takes 40% less room than the blocks that it is made of. A large one begins with
//! its windows' totals, so that making them final decodes nothing, and lets a reader skip to a seat.
//! [`Block::parse`](super::Block::parse) turns it into
//! an ordinary block. It has room for one reading in each slot, so a span with more is sealed as an ordinary block.

mod by_seat;
mod pack;
mod series;
mod table;
mod unpack;

use nordlicht_core::Totals;
pub use pack::Packer;
pub use unpack::{Head, Unpacker};

const SMALL: [u8; 4] = [0xD7, b'N', b'P', 2];
const LARGE: [u8; 4] = [0xD7, b'N', b'P', 3];

/// Each window's position in the span, and its totals.
type WindowTotals = Vec<(u8, Totals)>;

pub fn is_packed(bytes: &[u8]) -> bool {
    bytes.starts_with(&SMALL) || bytes.starts_with(&LARGE)
}
