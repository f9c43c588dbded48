//! A table of the seats that vote, laid out in the order in which they do.

use std::ops::{Deref, DerefMut};

use nordlicht_wire::Seat;
use rustc_hash::FxHashMap;

pub trait Seated {
    /// It must not change while the row is in a table.
    fn seat(&self) -> Seat;
}

/// One row for each seat, as a slice.
///
/// Votes come in about the order of their seats' phases. With the rows in that order, a batch of votes touches a few
/// neighbouring pages, where in a hash table each vote would wait for memory twice. New rows are appended, and are as
/// slow as that until [`Self::retain`] sorts them in. Nothing else moves a row.
pub struct PhaseTable<T> {
    rows: Vec<T>,
    /// A window is cut into as many equal parts as there are sorted rows. This has each part's first row, and the end.
    starts: Vec<u32>,
    unsorted: FxHashMap<Seat, u32>,
}

impl<T> Default for PhaseTable<T> {
    fn default() -> Self {
        Self { rows: Vec::new(), starts: vec![0; 2], unsorted: FxHashMap::default() }
    }
}

impl<T: Seated> PhaseTable<T> {
    #[inline]
    pub fn place(&self, seat: Seat) -> Option<usize> {
        let part = self.part(seat);
        (self.starts[part] as usize..self.starts[part + 1] as usize)
            .find(|&place| self.rows[place].seat() == seat)
            .or_else(|| self.unsorted.get(&seat).map(|&place| place as usize))
    }

    /// Where the search for a seat begins, for a prefetch. It reads no row.
    #[inline]
    pub fn likely_place(&self, seat: Seat) -> usize {
        self.starts[self.part(seat)] as usize
    }

    /// Adds the row of a seat that has none, and returns its place.
    pub fn push(&mut self, row: T) -> usize {
        debug_assert!(self.place(row.seat()).is_none(), "a seat has one row");
        self.unsorted.insert(row.seat(), self.rows.len() as u32);
        self.rows.push(row);
        self.rows.len() - 1
    }

    /// The rows that were added since the last [`Self::retain`].
    pub fn unsorted(&self) -> usize {
        self.unsorted.len()
    }

    /// Drops rows, and sorts the rest.
    pub fn retain(&mut self, stays: impl FnMut(&mut T) -> bool) {
        self.rows.retain_mut(stays);
        self.rows.sort_by_key(|row| row.seat().phase());
        self.unsorted = FxHashMap::default();
        self.starts.clear();
        self.starts.resize(self.rows.len().max(1) + 1, 0);
        for row in &self.rows {
            let part = self.part(row.seat());
            self.starts[part + 1] += 1;
        }
        (1..self.starts.len()).for_each(|part| self.starts[part] += self.starts[part - 1]);
    }

    #[inline]
    fn part(&self, seat: Seat) -> usize {
        ((u64::from(seat.phase()) * (self.starts.len() as u64 - 1)) >> 32) as usize
    }
}

impl<T> Deref for PhaseTable<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.rows
    }
}

impl<T> DerefMut for PhaseTable<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.rows
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::phase_ms;

    use super::*;

    impl Seated for Seat {
        fn seat(&self) -> Seat {
            *self
        }
    }

    #[test]
    fn it_finds_sorted_and_new_rows_and_no_others_even_where_phases_are_equal() {
        let seats = (0..3).flat_map(|feeder| (0..20_000).map(move |index| Seat { feeder, index }));
        assert_eq!(Seat { feeder: 0, index: 7919 }.phase(), Seat { feeder: 1, index: 0 }.phase());
        let mut table = PhaseTable::default();
        assert_eq!(table.place(Seat::default()), None);
        seats.clone().filter(|seat| seat.index % 4 < 2).for_each(|seat| _ = table.push(seat));
        table.retain(|seat| seat.index >= 100);
        assert!(table.is_sorted_by_key(|seat| phase_ms(*seat)));
        seats.clone().filter(|seat| seat.index % 4 == 2).for_each(|seat| _ = table.push(seat));
        for seat in seats {
            let is_in = seat.index % 4 == 2 || seat.index % 4 < 2 && seat.index >= 100;
            assert_eq!(table.place(seat).map(|place| table[place]), is_in.then_some(seat));
        }
    }
}
