//! The wake in which a device takes a reading and sends that through its concentrator, which is nearly every one.
//!
//! Firmware needs none of this. A host of many devices gains from a sample that calls no [`Host`](crate::Host).

use core::borrow::BorrowMut;

use nordlicht_wire::{HORIZON_WINDOWS, Reading, State, Values, WINDOW_MS, Window};

use super::bypass::FAILOVER_MS;
use super::{ACK_SILENCE_MS, COMMAND_SILENCE_MS, Contacts, Device, LOST_MS, RESEND_MS, Way};
use crate::greeter::unhurried_turn;
use crate::schedule::Slot;
use crate::{Backlog, DeviceTime};

const _: () = assert!(ACK_SILENCE_MS <= RESEND_MS as u64, "while acks come in time, nothing is resent");

/// A device's next wake, in which it follows a command, resends nothing and doesn't vote.
pub struct PlainWake<'a, B, C> {
    device: &'a mut Device<B, C>,
    slot: Slot,
    lacks_acks: bool,
    /// Its [`Device::next_wake`], and the end of the command's hold.
    pub due: DeviceTime,
    pub hold_until: DeviceTime,
    /// After it, [`Device::is_quiet_until`] holds for any time before this. It is no later than `due` if the wake has chores.
    pub quiet_until: DeviceTime,
}

/// What is left of a wake once its sample has been taken, for [`Device::do_chores`].
#[derive(Clone, Copy)]
pub struct Chores {
    pub(super) now: DeviceTime,
    pub(super) slot: Slot,
}

/// What a [`PlainWake`] has done.
pub struct Reported {
    /// It has been [sampled](crate::Event::Sampled), and the host must send it.
    pub reading: Reading,
    /// The order in force has been [changed](crate::Event::Checked).
    pub is_checked: bool,
    /// The host must have them done before it calls the device again.
    pub chores: Option<Chores>,
    /// The time from this wake to the next.
    pub pause_us: u64,
}

impl<B: Backlog, C: BorrowMut<Contacts>> PlainWake<'_, B, C> {
    #[inline(always)]
    pub fn has_chores(&self) -> bool {
        self.quiet_until <= self.due
    }

    /// [`Device::wake`] at the time when it is due, for a host that can follow and has measured these values anew.
    #[inline(always)]
    pub fn sample(self, power_w: i32, frequency_mhz: u16, state: State) -> Reported {
        let (has_chores, Self { device, due: now, slot, lacks_acks, .. }) = (self.has_chores(), self);
        if device.backlog.is_empty() {
            device.last_ack = now;
        }
        if has_chores || lacks_acks {
            core::hint::cold_path();
            if !has_chores {
                device.report_soon();
            }
        } else {
            device.report_in -= u8::from(slot.leads);
        }
        let (values, is_checked) =
            device.check(now, Values::new(power_w, frequency_mhz, state), true, |orders| orders.order.mode());
        device.schedule.take_next();
        let (chores, pause_us) =
            (has_chores.then_some(Chores { now, slot }), 1000 * (device.schedule.next_ms() - slot.time_ms));
        Reported { reading: device.keep(now, &slot, values), is_checked, chores, pause_us }
    }
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// `None` if the host must call [`Self::wake`].
    #[inline(always)]
    pub fn plain_wake(&mut self) -> Option<PlainWake<'_, B, C>> {
        let (now, slot) = self.schedule.usual_next()?;
        let hold_until = self.order(now)?.hold_until;
        if !self.has_read
            || self.is_active(now)
            || self.way != Way::Usual
            || self.batcher.is_on
            || self.batcher.unsent > 0
            || self.backlog.is_full()
        {
            return None;
        }
        let (for_acks, lacks_acks) = if self.is_answered(now, &slot) {
            (now.plus_ms(LOST_MS - ACK_SILENCE_MS), false)
        } else {
            (self.quiet_despite_acks_until()?, self.lacks_acks(now))
        };
        let for_relays = self.greet_at.min(self.last_command.plus_ms(COMMAND_SILENCE_MS)).min(hold_until);
        let quiet_until = if self.report_in == 0 && slot.leads { now } else { for_acks.min(for_relays) };
        Some(PlainWake { device: self, slot, lacks_acks, due: now, hold_until, quiet_until })
    }

    /// Its contacts, and how many of their first bytes these chores are likely to need. A host of many devices may prefetch those.
    #[inline(always)]
    pub fn contacts_for(&self, &Chores { now, slot }: &Chores) -> (&Contacts, usize) {
        let window = Window::of_ms(slot.time_ms);
        let may_greet = now >= self.greet_at
            || self.must_seek(now, slot.time_ms)
                && (self.has_tidings || unhurried_turn(self.seat, window) == window);
        (
            self.contacts(),
            if may_greet { size_of::<Contacts>() } else { core::mem::offset_of!(Contacts, route_version) },
        )
    }

    /// Whether its acks come in time and in order.
    #[inline(always)]
    fn is_answered(&self, now: DeviceTime, slot: &Slot) -> bool {
        slot.time_ms < self.backlog.oldest_ms() + ACK_SILENCE_MS && !self.overtaken && !self.lacks_acks(now)
            || self.backlog.is_empty()
    }

    /// Until when acks that are late or out of order give it no chore. `None` if it may forget or resend a reading.
    #[cold]
    fn quiet_despite_acks_until(&self) -> Option<DeviceTime> {
        let (now, slot) = self.schedule.usual_next()?;
        let window = Window::of_ms(slot.time_ms);
        if slot.leads {
            let is_in_time = slot.time_ms <= self.backlog.oldest_ms() + HORIZON_WINDOWS * WINDOW_MS;
            if !(is_in_time && self.surely_resends_nothing(now, &slot)) {
                return None;
            }
            if self.has_tidings || self.may_join(now, window) {
                return Some(now);
            }
        }
        // Putting off the report of a change is a chore, since the next claim may undo that.
        if self.edition == 0 && self.lacks_acks(now) {
            return Some(now);
        }
        Some(
            self.schedule
                .local(unhurried_turn(self.seat, window).start_ms())
                .min(self.last_ack.plus_ms(FAILOVER_MS)),
        )
    }
}
