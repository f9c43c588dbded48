//! A packed block: all readings of one feeder and one span, seat by seat. Sealed files hold these.
//!
//! A seat's readings are alike, so this takes 40% less room than the blocks that it is made of. It has no totals:
//! [`Block::parse`](super::Block::parse) turns it into an ordinary block, which does.

mod pack;
mod series;
mod unpack;

use nordlicht_wire::{FeederId, SeatId, Values};
pub use pack::Packer;
pub use unpack::Unpacker;

use crate::Span;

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

impl Sample {
    /// Covers everything in the reading, and adds over disjoint sets. `salt` is that of its block.
    #[inline]
    fn fingerprint(self, salt: u64, seat: SeatId) -> u64 {
        let Values { power_w, frequency_mhz, state } = self.values;
        let identity = u64::from(seat) << 32 | u64::from(self.place) << 16 | u64::from(self.timing);
        let values =
            u64::from(power_w.cast_unsigned()) << 32 | u64::from(frequency_mhz) << 8 | u64::from(state.0);
        fold(fold(identity ^ salt, ODD) ^ values, ODD)
    }
}

const ODD: u64 = 0x9E37_79B9_7F4A_7C15;

fn salt(feeder: FeederId, span: Span) -> u64 {
    fold(!(span.0 << 16 | u64::from(feeder)), ODD)
}

#[inline]
fn fold(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    (product >> 64) as u64 ^ product as u64
}
