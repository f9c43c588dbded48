//! What direct devices say of a relay's partner.

/// If so many of the last 16 hellos miss its answer, that is more than chance loss.
const MANY: u32 = 4;

/// A bit for each of the last hellos.
#[derive(Clone, Copy, Default)]
pub struct Misses(u16);

impl Misses {
    /// Returns whether that changes [`Self::are_many`].
    pub fn note(&mut self, has_missed: bool) -> bool {
        let before = *self;
        self.0 = self.0 << 1 | u16::from(has_missed);
        before.are_many() != self.are_many()
    }

    pub fn are_many(self) -> bool {
        self.0.count_ones() >= MANY
    }
}
