//! How a device sends its new readings once a second, where its gateway's acks allow that.
//!
//! Only a reading that says nothing new waits. So a feeder's load is as fresh as without batches, to within what
//! [`has_changed`] lets pass.

use core::borrow::BorrowMut;

use nordlicht_wire::{Interval, LiveBatch, Meter, State, Window};

use super::headroom::has_changed;
use super::{Contacts, Device};
use crate::schedule::Slot;
use crate::{Backlog, DeviceTime, Held, Host};

#[derive(Default)]
pub struct Batcher {
    /// The last ack has allowed it, no reading is lost, and acks have not stopped since.
    pub is_on: bool,
    /// So many of the backlog's newest readings have not been sent.
    pub unsent: u8,
}

/// What counts of a reading for its feeder's load.
#[derive(Clone, Copy)]
pub struct Gist {
    power_w: i32,
    state: State,
    edition: u8,
}

impl Gist {
    #[inline(always)]
    fn of(held: &Held) -> Self {
        Self { power_w: held.values().power_w, state: held.values().state, edition: held.edition() }
    }

    #[inline(always)]
    fn stands_for(self, new: Self) -> bool {
        (self.state, self.edition) == (new.state, new.edition) && !has_changed(self.power_w, new.power_w)
    }
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// What it reads of its [`Contacts`] all the time while it batches, for a host of many devices to prefetch.
    #[inline(always)]
    pub fn batching_contacts(&self) -> Option<(&impl Sized, &impl Sized, &impl Sized)> {
        let Contacts { last_batched, claim, owner, .. } = self.contacts();
        self.batcher.is_on.then_some((last_batched, &claim.meter, owner))
    }

    #[inline(always)]
    pub(super) fn set_batches(&mut self, is_allowed: bool) {
        // Controllers time a slower meter's silence by its last reading.
        let is_on = is_allowed && self.contacts().claim.meter == Meter::Quick;
        if !core::mem::replace(&mut self.batcher.is_on, is_on) && is_on {
            self.contacts_mut().last_batched = None;
        }
    }

    /// Sends the unsent readings, unless they may wait for the next. Call it after each slot that leaves any.
    #[inline(always)]
    pub(super) fn tend_batch(&mut self, now: DeviceTime, slot: &Slot, host: &mut impl Host) {
        let turn = Window::of_ms(slot.time_ms).0 + u64::from(self.seat.index) + u64::from(self.seat.feeder);
        let is_plain = |newest: &Held| {
            newest.time_ms() == slot.time_ms
                && slot.interval == Interval::Ms200
                && self.contacts().last_batched.is_some_and(|sent| sent.stands_for(Gist::of(newest)))
        };
        let may_wait = self.batcher.is_on
            && !turn.is_multiple_of(LiveBatch::MAX as u64)
            && usize::from(self.batcher.unsent) < LiveBatch::MAX
            && self.backlog.count().checked_sub(1).is_some_and(|newest| is_plain(self.backlog.at(newest)));
        if !may_wait {
            self.send_unsent(now, host);
        }
    }

    #[inline(never)]
    fn send_unsent(&mut self, now: DeviceTime, host: &mut impl Host) {
        let end = self.backlog.count();
        let mut next = end.saturating_sub(core::mem::take(&mut self.batcher.unsent).into());
        for index in next..end {
            self.backlog.set_sent(index, now);
            self.contacts_mut().last_batched = Some(Gist::of(self.backlog.at(index)));
        }
        let (path, key) = (self.to_gateway(&self.contacts().owner), &self.telemetry_key);
        while next < end {
            match LiveBatch::seal((next..end).map(|index| self.reading(self.backlog.at(index))), key) {
                Some((frame, count)) => {
                    host.send(path, &frame);
                    next += count;
                }
                None => {
                    host.send_reading(path, &self.reading(self.backlog.at(next)), key);
                    next += 1;
                }
            }
        }
    }

    /// Whether a reading has been on its way for so long. The time that it has waited for its batch doesn't count.
    #[inline(always)]
    pub(super) fn is_overdue(&self, held: &Held, time_ms: u64, for_ms: u64) -> bool {
        // It is asked once a window, and the time of sending is rounded.
        let on_its_way_ms = || u64::from(held.ms_since_sent(self.schedule.local(time_ms + 100)));
        held.time_ms() + for_ms <= time_ms && (!self.batcher.is_on || on_its_way_ms() >= for_ms)
    }
}
