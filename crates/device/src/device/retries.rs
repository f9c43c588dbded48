//! Which readings a device sends again.
//!
//! Only those that are known to be lost, because one that was sent later has its verdict. Retries on a timer alone
//! would answer late acks with more traffic, which makes them later still. They go in batches, so a retry costs a link and
//! a gateway less than a new reading does.

use core::borrow::BorrowMut;

use nordlicht_wire::{Ack, Batch, MAX_AHEAD_MS, MAX_DATAGRAM, Window};

use super::{ACK_SILENCE_MS, Contacts, Device, RESEND_MS};
use crate::backlog::{Status, first_from};
use crate::schedule::Slot;
use crate::{Backlog, DeviceTime, Held, Host};

/// After this long without an ack, a device that samples sends its oldest reading too. Until then, any ack for a new
/// reading would repeat the missing ones.
const PROBE_MS: u64 = 5000;
const WINDOWS_BETWEEN_PROBES: u64 = 5;
/// As many as one ack can cover. A longer batch would gain little, and its loss would cost more.
const BATCH: usize = Ack::DENSE_WINDOWS as usize;
/// The longest frame that a device sends.
pub const LONGEST_FRAME: usize = Batch::len(BATCH);

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// Call it once a window, with a backlog that is not empty.
    pub(super) fn retry(&mut self, now: DeviceTime, slot: &Slot, host: &mut impl Host) {
        // After the clock was set back, readings wait until their time has come again.
        let count = first_from(&self.backlog, slot.time_ms + MAX_AHEAD_MS);
        let Some(newest) = count.checked_sub(1) else { return };
        // Without new readings, nothing would ever show the old ones to be lost. An old one then goes in the place of each.
        let samples = self.schedule.is_unused(slot)
            && slot.time_ms < self.backlog.at(newest).time_ms() + u64::from(RESEND_MS);
        let silence_ms = now.ms_since(self.last_ack);
        let credit = (silence_ms < ACK_SILENCE_MS).then(|| self.readings_due(slot));
        if !samples {
            return self.resend_due(count, RESEND_MS, credit.unwrap_or(0) + 1, now, host);
        }
        let Some(credit) = credit else {
            let probes = silence_ms >= PROBE_MS && self.turn(slot).is_multiple_of(WINDOWS_BETWEEN_PROBES);
            return self.resend_due(count, 0, probes.into(), now, host);
        };
        let Some(answered) = (0..count).rfind(|&index| !self.backlog.at(index).is(Status::Unacked)) else {
            return;
        };
        self.resend_due(answered, self.backlog.at(answered).ms_since_sent(now), credit, now, host);
    }

    /// Counts windows, from a start that differs from seat to seat.
    fn turn(&self, slot: &Slot) -> u64 {
        Window::of_ms(slot.time_ms).0 + u64::from(self.seat.index)
    }

    /// This window's part of the credit. Seats take turns at its fraction.
    fn readings_due(&self, slot: &Slot) -> usize {
        let per_window = usize::from(self.credit.0) << slot.interval as u8;
        let turn = usize::from(self.turn(slot) as u8);
        (turn + 1) * per_window / 256 - turn * per_window / 256
    }

    /// Resends up to `credit` of the oldest `count` readings that were last sent `ms` ago or more.
    fn resend_due(
        &mut self,
        count: usize,
        ms: u32,
        mut credit: usize,
        now: DeviceTime,
        host: &mut impl Host,
    ) {
        let is_due = |held: &Held| !held.is_settled() && held.ms_since_sent(now) >= ms;
        let mut from = 0;
        while credit > 0 {
            let mut due = [0; BATCH];
            let found = (from..count).filter(|&index| is_due(self.backlog.at(index))).take(credit);
            let found = due.iter_mut().zip(found).map(|(place, index)| *place = index).count();
            let sent = self.send_old(&due[..found], host);
            let Some(last) = due[..sent].last() else { return };
            due[..sent].iter().for_each(|&index| self.backlog.at_mut(index).set_sent(now));
            (from, credit) = (last + 1, credit - sent);
        }
    }

    /// Sends as many of these readings as fit one frame, and returns their number.
    fn send_old(&mut self, indices: &[usize], host: &mut impl Host) -> usize {
        if let [] | [_] = indices {
            for &index in indices {
                let reading = self.reading(self.backlog.at(index));
                host.send_reading(self.to_gateway(&self.contacts().owner), &reading, &self.telemetry_key);
            }
            return indices.len();
        }
        let (counter, mut buffer) = (self.next_counter(), [0; MAX_DATAGRAM]);
        let readings = indices.iter().map(|&index| self.reading(self.backlog.at(index)));
        let (frame, sent) =
            Batch::seal(counter, readings, &self.telemetry_key, &mut buffer).expect("there are two");
        host.send(self.to_gateway(&self.contacts().owner), frame);
        sent
    }
}
