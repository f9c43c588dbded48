//! Which readings a device sends again.
//!
//! Only those that are known to be lost, because one that was sent later has its verdict. Retries on a timer alone
//! would answer late acks with more traffic, which makes them later still.

use core::borrow::BorrowMut;
use core::ops::Range;

use nordlicht_wire::{MAX_AHEAD_MS, Window};

use super::{ACK_SILENCE_MS, Contacts, Device, RESEND_MS};
use crate::backlog::{Status, first_from};
use crate::schedule::Slot;
use crate::{Backlog, DeviceTime, Host};

/// While no acks come, a device that samples tries one old reading in this many windows.
const WINDOWS_BETWEEN_PROBES: u64 = 5;
/// A direct device's every retry is a datagram, so it spreads its backlog over about this many windows. All at once,
/// the devices of a dead gateway would send ten times the usual packets, just when their links must carry commands.
const DIRECT_REPLAY_WINDOWS: usize = 8;
/// Losses among so many of the newest readings show that a link is full. An outage leaves none there.
const RECENT: usize = 20;
/// What a full link drops costs it nothing, and with fewer retries than this it would stand idle at times.
const LEAST_ON_A_FULL_LINK: usize = 3;

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// Call it once a window, with a backlog that is not empty.
    pub(super) fn retry(&mut self, now: DeviceTime, slot: &Slot, host: &mut impl Host) {
        // After the clock was set back, readings wait until their time has come again.
        let count = first_from(&self.backlog, slot.time_ms + MAX_AHEAD_MS);
        let Some(newest) = count.checked_sub(1) else { return };
        let silence_ms = now.ms_since(self.last_ack);
        // Without new readings, nothing would ever show the old ones to be lost.
        let samples = self.schedule.is_unused(slot)
            && slot.time_ms < self.backlog.at(newest).time_ms() + u64::from(RESEND_MS);
        if silence_ms >= ACK_SILENCE_MS {
            let probes = Window::of_ms(slot.time_ms).0.is_multiple_of(WINDOWS_BETWEEN_PROBES);
            // A short silence is most often two lost acks.
            if probes || !samples || silence_ms < 2 * ACK_SILENCE_MS {
                self.resend_due(count, RESEND_MS, 1, now, host);
            }
            return;
        }
        let most = if self.bundles_readings() { usize::MAX } else { (count / DIRECT_REPLAY_WINDOWS).max(2) };
        let credit = self.frames_due(slot).min(most);
        if !samples {
            return self.resend_due(count, RESEND_MS, credit, now, host);
        }
        let Some(answered) = (0..count).rfind(|&index| !self.backlog.at(index).is(Status::Unacked)) else {
            return;
        };
        let gaps = self.gaps(count.saturating_sub(RECENT)..answered);
        let credit = (credit >> gaps).max(credit.min(LEAST_ON_A_FULL_LINK));
        self.resend_due(answered, self.backlog.at(answered).ms_since_sent(now), credit, now, host);
    }

    /// This window's part of the credit. Seats take turns at its fraction.
    fn frames_due(&self, slot: &Slot) -> usize {
        let per_window = usize::from(self.credit.0) << slot.interval as u8;
        let turn = usize::from((Window::of_ms(slot.time_ms).0 + u64::from(self.seat.index)) as u8);
        (turn + 1) * per_window / 256 - turn * per_window / 256
    }

    /// How often a reading with a verdict is followed by one without.
    fn gaps(&self, readings: Range<usize>) -> usize {
        let is_open = |index| self.backlog.at(index).is(Status::Unacked);
        readings.filter(|&index| index > 0 && is_open(index) && !is_open(index - 1)).count()
    }

    /// Resends those of the oldest `count` readings that were last sent `ms` ago or more.
    fn resend_due(
        &mut self,
        count: usize,
        ms: u32,
        mut credit: usize,
        now: DeviceTime,
        host: &mut impl Host,
    ) {
        for index in 0..count {
            if credit == 0 {
                break;
            }
            let held = self.backlog.at_mut(index);
            if held.is(Status::Unacked) && held.ms_since_sent(now) >= ms {
                held.set_sent(now);
                let reading = self.reading(self.backlog.at(index));
                host.send_reading(self.to_gateway(&self.contacts().owner), &reading, &self.telemetry_key);
                credit -= 1;
            }
        }
    }
}
