//! The wake in which a device does nothing but report, which is nearly every one.
//!
//! Firmware needs none of this. A host of many devices gains from a wake that calls no [`Host`](crate::Host).

use core::borrow::BorrowMut;

use nordlicht_wire::{HORIZON_WINDOWS, Reading, State, Values, WINDOW_MS};

use super::{ACK_SILENCE_MS, COMMAND_SILENCE_MS, Contacts, Device, LOST_MS, RESEND_MS, Way};
use crate::schedule::Slot;
use crate::{Backlog, DeviceTime};

const _: () = assert!(ACK_SILENCE_MS <= RESEND_MS as u64, "while acks come in time, nothing is resent");

/// A device's next wake, in which the device will only take a reading and send that through its concentrator.
pub struct PlainWake<'a, B, C> {
    device: &'a mut Device<B, C>,
    slot: Slot,
    /// Its [`Device::next_wake`].
    pub due: DeviceTime,
    /// After it, [`Device::is_quiet_until`] holds for any time before this.
    pub quiet_until: DeviceTime,
}

/// What a [`PlainWake`] has done.
pub struct Reported {
    /// It has been [sampled](crate::Event::Sampled), and the host must send it.
    pub reading: Reading,
    /// The order in force has been [changed](crate::Event::Checked).
    pub is_checked: bool,
    /// The time from this wake to the next.
    pub pause_us: u64,
}

impl<B: Backlog, C: BorrowMut<Contacts>> PlainWake<'_, B, C> {
    /// [`Device::wake`] at the time when it is due, for a host that can follow and has measured these values anew.
    #[inline(always)]
    pub fn sample(self, power_w: i32, frequency_mhz: u16, state: State) -> Reported {
        let Self { device, due: now, slot, .. } = self;
        if device.backlog.count() == 0 {
            device.last_ack = now;
        }
        (device.report_in, device.has_read) = (device.report_in - u8::from(slot.leads), true);
        let (values, is_checked) = device.check(now, Values::new(power_w, frequency_mhz, state), true);
        device.schedule.take_next();
        let pause_us = 1000 * (device.schedule.next_ms() - slot.time_ms);
        Reported { reading: device.keep(now, &slot, values), is_checked, pause_us }
    }
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// `None` if the host must call [`Self::wake`]. Otherwise the device follows a command.
    #[inline(always)]
    pub fn plain_wake(&mut self) -> Option<PlainWake<'_, B, C>> {
        let (now, slot) = self.schedule.usual_next()?;
        let quiet_until = self.greet_at.min(self.last_command.plus_ms(COMMAND_SILENCE_MS));
        let quiet_until =
            quiet_until.min(self.order(now)?.hold_until).min(now.plus_ms(LOST_MS - ACK_SILENCE_MS));
        let is_plain = now < quiet_until
            && !self.is_active(now)
            && self.way == Way::Usual
            && !(self.batcher.is_on || self.batcher.unsent > 0 || self.backlog.is_full())
            && (self.report_in > 0 || !slot.leads)
            && self.is_answered(now, &slot);
        is_plain.then_some(PlainWake { device: self, slot, due: now, quiet_until })
    }

    /// Whether its acks come in time, and it has nothing to resend or to forget.
    #[inline(always)]
    fn is_answered(&self, now: DeviceTime, slot: &Slot) -> bool {
        self.backlog.count() == 0
            || !self.overtaken
                && now < self.last_ack.plus_ms(ACK_SILENCE_MS)
                && slot.time_ms < self.backlog.at(0).time_ms() + ACK_SILENCE_MS
            || self.only_awaits_credit(now, *slot)
    }

    #[cold]
    fn only_awaits_credit(&self, now: DeviceTime, slot: Slot) -> bool {
        self.awaits_credit(now, &slot)
            && slot.time_ms <= self.backlog.at(0).time_ms() + HORIZON_WINDOWS * WINDOW_MS
            && !self.is_unheard(slot.time_ms, ACK_SILENCE_MS)
    }
}
