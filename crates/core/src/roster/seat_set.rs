//! Some seats of one feeder, at a bit for each.

use nordlicht_wire::SeatId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatSet(Vec<u64>);

impl SeatSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, seat: SeatId) -> bool {
        self.0.get(seat as usize / 64).is_some_and(|word| word >> (seat % 64) & 1 == 1)
    }

    pub fn add_all(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(own, theirs)| *own |= theirs);
    }
}

impl FromIterator<SeatId> for SeatSet {
    fn from_iter<I: IntoIterator<Item = SeatId>>(seats: I) -> Self {
        let mut words = Vec::new();
        for seat in seats {
            words.resize(words.len().max(seat as usize / 64 + 1), 0);
            words[seat as usize / 64] |= 1 << (seat % 64);
        }
        Self(words)
    }
}
