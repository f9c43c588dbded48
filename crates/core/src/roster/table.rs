//! Who holds each seat of one feeder: four bytes a seat, or none if the ids are consecutive.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_wire::{DeviceId, SeatId, Window};
use serde::{Deserialize, Serialize};

/// The devices of a feeder, in the order of seats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ids {
    Consecutive { first: DeviceId, count: u32 },
    Listed(Arc<[DeviceId]>),
}

impl Ids {
    fn count(&self) -> u32 {
        match self {
            Self::Consecutive { count, .. } => *count,
            Self::Listed(ids) => ids.len() as u32,
        }
    }
}

impl Default for Ids {
    fn default() -> Self {
        Self::Consecutive { first: 0, count: 0 }
    }
}

impl FromIterator<DeviceId> for Ids {
    fn from_iter<I: IntoIterator<Item = DeviceId>>(ids: I) -> Self {
        let ids = Vec::from_iter(ids);
        if ids.windows(2).all(|pair| pair[0].checked_add(1) == Some(pair[1])) {
            Self::Consecutive { first: ids.first().copied().unwrap_or(0), count: ids.len() as u32 }
        } else {
            Self::Listed(ids.into())
        }
    }
}

/// The windows for which a seat is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    pub from: Window,
    /// The first window in which it is empty again, or [`Window::NEVER`].
    pub until: Window,
    /// At `until` the device goes to another feeder, and is not revoked.
    pub moved: bool,
}

impl Term {
    pub fn covers(&self, window: Window) -> bool {
        (self.from..self.until).contains(&window)
    }

    pub fn is_revoked(&self) -> bool {
        !self.is_open() && !self.moved
    }

    pub fn is_open(&self) -> bool {
        self.until == Window::NEVER
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatTable {
    pub(super) ids: Ids,
    /// Each holds from the end of the one before up to this seat. Neighbours differ.
    terms: Vec<(SeatId, Term)>,
}

impl SeatTable {
    /// The largest table takes so much in a message: that of a full feeder, on which each seat has a term of its own.
    pub const MOST_BYTES: usize = 28 << 24;

    pub fn seats(&self) -> u32 {
        self.ids.count()
    }

    #[inline]
    pub fn device(&self, seat: SeatId) -> Option<DeviceId> {
        match &self.ids {
            Ids::Consecutive { first, count } => (seat < *count).then(|| first.wrapping_add(seat)),
            Ids::Listed(ids) => ids.get(seat as usize).copied(),
        }
    }

    /// In the order of seats.
    pub fn devices(&self) -> impl Iterator<Item = DeviceId> + Clone {
        (0..self.seats()).filter_map(|seat| self.device(seat))
    }

    #[inline]
    pub fn term(&self, seat: SeatId) -> Option<Term> {
        self.terms.get(self.terms.partition_point(|(end, _)| *end <= seat)).map(|(_, term)| *term)
    }

    /// The device, unless its seat has an end.
    pub fn holder(&self, seat: SeatId) -> Option<DeviceId> {
        self.device(seat).filter(|_| self.term(seat).is_some_and(|term| term.is_open()))
    }

    /// From seat 0, without gaps.
    pub fn terms(&self) -> impl Iterator<Item = (Range<SeatId>, Term)> {
        let starts = [0].into_iter().chain(self.terms.iter().map(|(end, _)| *end));
        starts.zip(&self.terms).map(|(start, &(end, term))| (start..end, term))
    }

    /// The seats that have an end.
    pub fn ended(&self) -> impl Iterator<Item = Range<SeatId>> {
        self.terms().filter(|(_, term)| !term.is_open()).map(|(seats, _)| seats)
    }

    pub fn ended_count(&self) -> u32 {
        self.seats().saturating_sub(self.open())
    }

    /// It rises with every change, since each adds a seat or ends one.
    pub fn revision(&self) -> u64 {
        revision(self.seats(), self.open())
    }

    /// Its ids, followed by these.
    pub fn ids_with(&self, joining: &[DeviceId]) -> Ids {
        if joining.is_empty() {
            self.ids.clone()
        } else {
            self.devices().chain(joining.iter().copied()).collect()
        }
    }

    /// From window `from`, the further seats of `ids` are taken and those `leaving` are empty. Those come in
    /// ascending order, each with whether its device has moved. It visits no other seat.
    pub fn changed(&self, ids: Ids, leaving: &[(SeatId, bool)], from: Window) -> Self {
        let (mut new, mut leaving) = (Self { ids, terms: Vec::new() }, leaving.iter().peekable());
        for (seats, term) in self.terms() {
            while let Some(&(seat, moved)) = leaving.next_if(|(seat, _)| *seat < seats.end) {
                new.extend_terms(seat, term);
                new.extend_terms(seat + 1, Term { until: from, moved, ..term });
            }
            new.extend_terms(seats.end, term);
        }
        new.extend_terms(new.seats(), Term { from, until: Window::NEVER, moved: false });
        new
    }

    /// Gives this term to the seats below `end` that have none.
    pub(super) fn extend_terms(&mut self, end: SeatId, term: Term) {
        match self.terms.last_mut() {
            Some(last) if last.0 == end || last.1 == term => last.0 = end,
            None if end == 0 => {}
            _ => self.terms.push((end, term)),
        }
    }

    pub(super) fn open(&self) -> u32 {
        let open = self.terms().filter(|(_, term)| term.is_open());
        open.fold(0, |sum, (seats, _)| sum.saturating_add(seats.len() as u32))
    }

    pub(super) fn headcounts(&self) -> Vec<(Window, u32)> {
        let mut changes = BTreeMap::<Window, i64>::new();
        for (seats, term) in self.terms() {
            *changes.entry(term.from).or_default() += seats.len() as i64;
            if !term.is_open() {
                *changes.entry(term.until.max(term.from)).or_default() -= seats.len() as i64;
            }
        }
        let running = changes.into_iter().scan(0, |count, (window, change)| {
            *count += change;
            Some((window, *count as u32))
        });
        running.collect()
    }
}

pub(super) fn revision(seats: u32, open: u32) -> u64 {
    u64::from(seats) + u64::from(seats.saturating_sub(open))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_table_of_a_full_feeder_takes_more_than_the_most_bytes() {
        let (seats, far_ahead) = (1000, Window(1 << 40));
        let ids = Ids::from_iter((0..seats).map(|it| DeviceId::MAX - 7 * it));
        let term = |seat| ((1 << 24) - seat, Term { from: far_ahead, until: Window::NEVER, moved: true });
        let table = SeatTable { ids, terms: (0..seats).map(term).collect() };
        let for_each_seat = postcard::to_stdvec(&table).unwrap().len().div_ceil(seats as usize);
        assert!(for_each_seat << 24 <= SeatTable::MOST_BYTES, "{for_each_seat} bytes for each seat");
    }
}
