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
        fold(fold(self.when(place, seat, timing)) ^ what(values))
    }

    #[inline(always)]
    pub fn when(self, place: u16, seat: SeatId, timing: u16) -> u64 {
        (u64::from(seat) << 32 | u64::from(place) << 16 | u64::from(timing)) ^ self.0
    }
}

#[inline(always)]
pub fn what(Values { power_w, frequency_mhz, state, .. }: Values) -> u64 {
    u64::from(power_w.cast_unsigned()) << 32 | u64::from(frequency_mhz) << 8 | u64::from(state.0)
}

/// Of readings whose two words are made beforehand. That gains by vectors, and this would lose, so it is kept from
/// callers that have them.
#[inline(never)]
pub fn sum(whens: &[u64], whats: &[u64]) -> u64 {
    whens.iter().zip(whats).map(|(when, what)| fold(fold(*when) ^ what)).fold(0, u64::wrapping_add)
}

#[inline]
fn fold(value: u64) -> u64 {
    let product = u128::from(value).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (product >> 64) as u64 ^ product as u64
}
