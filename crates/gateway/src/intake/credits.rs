//! Holds each device to its credit while time is short, so that one which ignores it can't take its neighbours' share.
//!
//! A device saves a small credit up for a batch. So a frame is taken whole while its seat owes little, and the credit of
//! later windows makes up for it.

use nordlicht_wire::{Credit, ReadingHead, SeatId};

use crate::budget::Class;

/// A window of readings, in the unit of a [`Credit`].
const WINDOW: u16 = Credit::whole(1).0;

/// By seat, the old readings and duplicates that its credit has yet to make up for. Empty while no seat owes any.
#[derive(Default)]
pub struct Debts(Vec<u16>);

impl Debts {
    /// With time for duplicates too, no backlog is shed, so nobody pays for an excess.
    #[inline]
    fn count(affords: Class) -> bool {
        affords < Class::Duplicates
    }

    /// A seat may owe the credit of one commit, and two windows more, since it hears of a lower credit late.
    #[inline]
    pub fn allow(&self, seat: SeatId, credit: Credit, affords: Class) -> bool {
        let most = 2 * (u32::from(credit.0) + u32::from(WINDOW));
        !Self::count(affords) || self.0.get(seat as usize).is_none_or(|owed| u32::from(*owed) < most)
    }

    /// Takes an authentic reading. The feeder has so many `seats`.
    #[inline]
    pub fn charge(&mut self, head: &ReadingHead, seats: usize, affords: Class) {
        if Self::count(affords) {
            self.0.resize(seats, 0);
            let owed = &mut self.0[head.seat.index as usize];
            *owed = owed.saturating_add(WINDOW >> head.interval as u8);
        }
    }

    /// So many `windows` have passed since the last commit.
    pub fn on_commit(&mut self, credit: Credit, windows: u64) {
        let earned = u16::try_from(windows.saturating_mul(credit.0.into())).unwrap_or(u16::MAX);
        self.0.iter_mut().for_each(|owed| *owed = owed.saturating_sub(earned));
        if self.0.iter().all(|owed| *owed == 0) {
            self.0.clear();
        }
    }
}
