//! A 64-bit hash of all that a reading says. That of a set is the wrapping sum, so it adds over disjoint sets.

use nordlicht_wire::{FeederId, SeatId, Values};

use crate::Span;

/// Hashes the readings of one feeder and one span.
#[derive(Clone, Copy, Default)]
pub struct Hasher(u64);

impl Hasher {
    pub fn new(feeder: FeederId, span: Span) -> Self {
        Self(fold(!(span.0 << 16 | u64::from(feeder))))
    }

    /// `place` is its plane's, and `timing` is as in the timing column.
    #[inline]
    pub fn of(self, place: u16, seat: SeatId, timing: u16, values: Values) -> u64 {
        let Values { power_w, frequency_mhz, state, .. } = values;
        let when = u64::from(seat) << 32 | u64::from(place) << 16 | u64::from(timing);
        let values =
            u64::from(power_w.cast_unsigned()) << 32 | u64::from(frequency_mhz) << 8 | u64::from(state.0);
        fold(fold(when ^ self.0) ^ values)
    }
}

#[inline]
fn fold(value: u64) -> u64 {
    let product = u128::from(value).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (product >> 64) as u64 ^ product as u64
}
