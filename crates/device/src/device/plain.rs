//! The wake in which a device does nothing but report, which is nearly every one.
//!
//! Firmware needs none of this. A host of many devices gains from a wake that calls no [`Host`](crate::Host).

use core::borrow::BorrowMut;

use nordlicht_wire::{Reading, Values};

use super::{ACK_SILENCE_MS, COMMAND_SILENCE_MS, Contacts, Device, LOST_MS, RESEND_MS, Way};
use crate::schedule::Slot;
use crate::{Backlog, DeviceTime};

const _: () = assert!(ACK_SILENCE_MS <= RESEND_MS as u64, "while acks come in time, nothing is resent");

/// What a plain wake has done.
pub struct Plain {
    /// It has been [sampled](crate::Event::Sampled). The host must send it to the device's gateway, through its concentrator.
    pub reading: Reading,
    /// The order in force has been [changed](crate::Event::Checked).
    pub is_checked: bool,
    /// [`Device::is_quiet_until`] holds for any time before this.
    pub quiet_until: DeviceTime,
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// [`Self::wake`] for a host that has measured these values and can follow, if that would do no more than a [`Plain`]
    /// says. Otherwise it does nothing, and the host must call [`Self::wake`].
    #[inline(always)]
    pub fn wake_plainly(&mut self, now: DeviceTime, values: Values) -> Option<Plain> {
        let slot = self.schedule.usual_at(now)?;
        let quiet_until = self.greet_at.min(self.last_command.plus_ms(COMMAND_SILENCE_MS));
        let quiet_until = quiet_until.min(self.order(now)?.hold_until);
        let is_plain = now < quiet_until
            && !self.is_active(now)
            && self.way == Way::Usual
            && !(self.batcher.is_on
                || self.batcher.unsent > 0
                || self.backlog.is_full()
                || values.is_carried)
            && (self.report_in > 0 || !slot.leads)
            && self.is_answered(now, &slot);
        if !is_plain {
            return None;
        }
        if self.backlog.count() == 0 {
            self.last_ack = now;
        }
        self.report_in -= u8::from(slot.leads);
        self.has_read = true;
        let (values, is_checked) = self.check(now, values, true);
        self.schedule.take_next();
        let quiet_until = quiet_until.min(now.plus_ms(LOST_MS - ACK_SILENCE_MS));
        Some(Plain { reading: self.keep(now, &slot, values), is_checked, quiet_until })
    }

    /// Whether its acks come in time and in order.
    #[inline(always)]
    fn is_answered(&self, now: DeviceTime, slot: &Slot) -> bool {
        self.backlog.count() == 0
            || !self.overtaken
                && now < self.last_ack.plus_ms(ACK_SILENCE_MS)
                && slot.time_ms < self.backlog.at(0).time_ms() + ACK_SILENCE_MS
    }
}
