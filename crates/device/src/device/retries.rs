//! Which readings a device sends again.
//!
//! Only those that are known to be lost, because one that was sent later has its verdict. Retries on a timer alone
//! would answer late acks with more traffic, which makes them later still. They go in batches, so a retry costs a link and
//! a gateway less than a new reading does.

use core::borrow::BorrowMut;
use core::cmp::Reverse;
use core::ops::Range;

use nordlicht_wire::{Ack, Batch, Credit, Interval, MAX_AHEAD_MS, MAX_DATAGRAM, Stretch, Window};

use super::{ACK_SILENCE_MS, Contacts, Device, RESEND_MS};
use crate::schedule::Slot;
use crate::{Backlog, DeviceTime, Held, Host};

/// After this long without an ack, a device that samples sends its oldest reading too. Until then, any ack for a new
/// reading would repeat the missing ones.
const PROBE_MS: u64 = 5000;
const WINDOWS_BETWEEN_PROBES: u64 = 5;
/// As many as one ack can cover. A longer batch would gain little, and its loss would cost more.
const BATCH: usize = Ack::DENSE_WINDOWS as usize;
/// A credit is saved up until it covers so many retries, or all that are due. One by one they cost more than new readings.
const BURST: usize = 16;
/// The longest frame that a device sends.
pub const LONGEST_FRAME: usize = Batch::len(BATCH);

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// Call it once a window, with a backlog that is not empty.
    pub(super) fn retry(&mut self, now: DeviceTime, slot: &Slot, host: &mut impl Host) {
        if self.surely_resends_nothing(now, slot) {
            return;
        }
        // After the clock was set back, readings wait until their time has come again.
        let count = self.backlog.first_from(slot.time_ms + MAX_AHEAD_MS);
        let Some(newest) = count.checked_sub(1) else { return };
        // Without new readings, nothing would ever show the old ones to be lost. An old one then goes in the place of each.
        let samples = self.schedule.is_unused(slot)
            && slot.time_ms < self.backlog.at(newest).time_ms() + u64::from(RESEND_MS);
        let silence_ms = now.ms_since(self.last_ack);
        let (end, sent_ms) = if !samples {
            (count, RESEND_MS)
        } else if silence_ms >= ACK_SILENCE_MS {
            if silence_ms >= PROBE_MS && self.turn(slot).is_multiple_of(WINDOWS_BETWEEN_PROBES) {
                self.resend(0..1, |_| true, 1, now, host);
            }
            return;
        } else if let Some(answered) = self.backlog.newest_marked(count) {
            (answered, self.backlog.at(answered).ms_since_sent(now))
        } else {
            return;
        };
        let is_lost = |held: &Held| !held.is_settled() && held.ms_since_sent(now) >= sent_ms;
        // Then the count holds until an ack or a retry, and later windows need no walk.
        let is_lasting = samples && count == self.backlog.count();
        let known = self.backlog.lost().filter(|_| is_lasting);
        let burst = known.unwrap_or_else(|| self.backlog.count_up_to(BURST, 0..end, is_lost));
        let credit = if silence_ms < ACK_SILENCE_MS { self.credit } else { Credit(0) };
        let most = if burst == 0 { 0 } else { self.allowance(burst, credit, slot) + usize::from(!samples) };
        // Without that, the search for more would walk the rest of the backlog.
        let most = if burst < BURST { most.min(burst) } else { most };
        let mut still_lost = Some(burst);
        if most > 0 {
            self.missed_acks = false;
            let start = self.next_to_resend(end, is_lost, now);
            let left = self.resend(start..end, is_lost, most, now, host);
            let left = self.resend(0..start, is_lost, left, now, host);
            still_lost = (sent_ms > 0 && (left > 0 || burst < BURST && most == burst)).then_some(0);
        }
        still_lost.filter(|_| is_lasting).into_iter().for_each(|count| self.backlog.note_lost(count));
    }

    /// How many lost readings its credit lets it send in this window, if `burst` of them would go together.
    #[inline]
    fn allowance(&self, burst: usize, credit: Credit, slot: &Slot) -> usize {
        let turn = self.turn(slot);
        let due = |burst: usize| {
            let by = |turn| turn * (u64::from(credit.0) << slot.interval as u8) / (256 * burst as u64);
            burst * (by(turn + 1) - by(turn)) as usize
        };
        // One duplicate settles 10 s, so it is not worth saving up for.
        due(burst).max(due(1).min(self.missed_acks.into()))
    }

    #[inline]
    fn turn(&self, slot: &Slot) -> u64 {
        Window::of_ms(slot.time_ms).0 + u64::from(self.seat.index) + u64::from(self.seat.feeder)
    }

    /// What [`Holding::lost`](crate::holding::Holding::lost) must be, by a walk.
    fn count_lost(&self, now: DeviceTime) -> usize {
        self.backlog.newest_marked(usize::MAX).map_or(0, |answered| {
            let sent_ms = self.backlog.at(answered).ms_since_sent(now);
            self.backlog.count_up_to(BURST, 0..answered, |held| {
                !held.is_settled() && held.ms_since_sent(now) >= sent_ms
            })
        })
    }

    /// Whether it goes on sampling, and waits for acks or for credit. A whole fleet may do so for long, so it must cost little.
    #[inline(always)]
    pub(super) fn surely_resends_nothing(&self, now: DeviceTime, slot: &Slot) -> bool {
        debug_assert!(self.backlog.lost().is_none_or(|lost| lost == self.count_lost(now)));
        let count = self.backlog.count();
        let must_wait = |lost| lost == 0 || self.allowance(lost, self.credit, slot) == 0;
        let is_recent = |newest: &Held| slot.time_ms.wrapping_sub(newest.time_ms()) < u64::from(RESEND_MS);
        self.schedule.is_unused(slot)
            && count > 0
            && is_recent(self.backlog.at(count - 1))
            && match now.ms_since(self.last_ack) {
                ..ACK_SILENCE_MS => {
                    self.credit == Credit(0)
                        || !self.backlog.has_marks()
                        || self.backlog.lost().is_some_and(must_wait)
                }
                silence_ms => silence_ms < PROBE_MS,
            }
    }

    /// The place of the oldest lost reading before `end`, unless its stretch has several readings in a window.
    ///
    /// No summary shows which of those the gateway lacks, and none fits until it has them all. So they take turns, or the
    /// saved ones would be sent again and again, and the missing one never. While no ack comes, that goes for all readings.
    fn next_to_resend(&self, end: usize, is_lost: impl Fn(&Held) -> bool, now: DeviceTime) -> usize {
        let at = |index: &usize| self.backlog.at(*index);
        let Some(oldest) = (0..end).find(|it| is_lost(at(it))) else { return end };
        if now.ms_since(self.last_ack) >= ACK_SILENCE_MS {
            let has_waited_longer = |it: &usize| at(it).ms_since_sent(now) > at(&0).ms_since_sent(now);
            return (oldest..end).find(|it| is_lost(at(it)) && has_waited_longer(it)).unwrap_or(oldest);
        }
        let until_ms = Stretch::of(at(&oldest).window()).windows().end.start_ms();
        let lost = (oldest..self.backlog.first_from(until_ms).min(end)).filter(|it| is_lost(at(it)));
        if lost.clone().all(|it| at(&it).interval() == Interval::Ms200) {
            return oldest;
        }
        lost.min_by_key(|it| Reverse(at(it).ms_since_sent(now))).unwrap_or(oldest)
    }

    /// Resends the oldest lost readings in these places of the backlog, and returns what is left of `most`.
    fn resend(
        &mut self,
        mut places: Range<usize>,
        is_lost: impl Fn(&Held) -> bool,
        mut most: usize,
        now: DeviceTime,
        host: &mut impl Host,
    ) -> usize {
        while most > 0 {
            let mut lost = [0; BATCH];
            let found = places.clone().filter(|&index| is_lost(self.backlog.at(index))).take(most);
            let found = lost.iter_mut().zip(found).map(|(place, index)| *place = index).count();
            let sent = self.send_old(&lost[..found], host);
            let Some(last) = lost[..sent].last() else { break };
            lost[..sent].iter().for_each(|&index| self.backlog.set_sent(index, now));
            (places.start, most) = (last + 1, most - sent);
        }
        most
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
