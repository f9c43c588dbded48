//! A device's backlog, with what it asks about that in every wake kept at hand.
//!
//! A device whose acks are late or missing then costs no more than any other, however much it holds.

use core::ops::Range;

use crate::backlog::Status;
use crate::{Backlog, DeviceTime, Held};

/// Later than any sample.
const NEVER_MS: u64 = 1 << 62;

#[repr(C)]
pub(crate) struct Holding<B> {
    oldest_ms: u64,
    /// The sample time of the first reading after the newest settled one.
    awaited_ms: u64,
    /// The place after the newest reading that has any verdict, or 0.
    unmarked_from: u32,
    /// See [`Self::lost`].
    lost: Option<u8>,
    all: B,
}

impl<B: Backlog> Holding<B> {
    pub fn new(empty: B) -> Self {
        Self { oldest_ms: NEVER_MS, awaited_ms: NEVER_MS, unmarked_from: 0, lost: None, all: empty }
    }

    #[inline(always)]
    pub fn all(&self) -> &B {
        &self.all
    }

    #[inline(always)]
    pub fn count(&self) -> usize {
        self.all.count()
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.oldest_ms == NEVER_MS
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.all.is_full()
    }

    #[inline(always)]
    pub fn at(&self, index: usize) -> &Held {
        self.all.at(index)
    }

    /// The sample time of the oldest reading, or one that never comes.
    #[inline(always)]
    pub fn oldest_ms(&self) -> u64 {
        debug_assert_eq!(self.oldest_ms, self.look_at(0));
        self.oldest_ms
    }

    /// The place of the newest reading before `end` that has any verdict.
    #[inline(always)]
    pub fn newest_marked(&self, end: usize) -> Option<usize> {
        (0..end.min(self.unmarked_from as usize)).rfind(|&index| !self.at(index).is(Status::Unacked))
    }

    /// The sample time from which on no reading is settled, or one that never comes.
    #[inline(always)]
    pub fn awaited_ms(&self) -> u64 {
        let settled = || (0..self.count()).rfind(|&index| self.at(index).is_settled());
        debug_assert_eq!(self.awaited_ms, self.look_at(settled().map_or(0, |index| index + 1)));
        self.awaited_ms
    }

    /// What was [noted](Self::note_lost), unless that may have changed since.
    #[inline(always)]
    pub fn lost(&self) -> Option<usize> {
        self.lost.map(usize::from)
    }

    /// So many unsettled readings were sent no later than the newest one with a verdict, or at least so many. Time alone doesn't change
    /// that, and nor does a new reading.
    #[inline(always)]
    pub fn note_lost(&mut self, count: usize) {
        self.lost = count.try_into().ok();
    }

    /// How many readings in these places pass the test, up to `most`.
    #[inline(always)]
    pub fn count_up_to(&self, most: usize, places: Range<usize>, test: impl Fn(&Held) -> bool) -> usize {
        let mut count = 0;
        self.walk(
            places,
            #[inline(always)]
            |held| {
                count += usize::from(test(held));
                count < most
            },
        );
        count
    }

    /// Whether any has a verdict.
    #[inline(always)]
    pub fn has_marks(&self) -> bool {
        self.unmarked_from > 0
    }

    /// Shows `each` the readings in these places, oldest first, for as long as it says so.
    #[inline(always)]
    pub fn walk(&self, mut places: Range<usize>, mut each: impl FnMut(&Held) -> bool) {
        while !places.is_empty() {
            let run = self.all.run_from(places.start);
            for held in &run[..run.len().min(places.len())] {
                if !each(held) {
                    return;
                }
            }
            places.start += run.len();
        }
    }

    /// The place of the first reading taken at or after `time_ms`.
    #[inline(always)]
    pub fn first_from(&self, time_ms: u64) -> usize {
        if self.oldest_ms >= time_ms || self.is_empty() { 0 } else { self.search(time_ms) }
    }

    #[inline(never)]
    fn search(&self, time_ms: u64) -> usize {
        let (mut low, mut high) = (0, self.count());
        let newest = self.at(high - 1);
        let Some(before_ms) = newest.time_ms().checked_sub(time_ms) else { return high };
        // Readings are mostly one interval apart, and each look at a long backlog is a trip to memory.
        let guess =
            (high - 1).saturating_sub((before_ms / u64::from(newest.interval().ms())) as usize).max(1);
        for place in [guess - 1, guess].into_iter().filter(|&place| place < self.count()) {
            if self.at(place).time_ms() < time_ms { low = place + 1 } else { high = high.min(place) }
        }
        while low < high {
            let middle = (low + high) / 2;
            if self.at(middle).time_ms() < time_ms { low = middle + 1 } else { high = middle }
        }
        low
    }

    #[inline(always)]
    pub fn push_newest(&mut self, held: Held) {
        self.oldest_ms = self.oldest_ms.min(held.time_ms());
        self.awaited_ms = self.awaited_ms.min(held.time_ms());
        self.all.push_newest(held);
    }

    #[inline(always)]
    pub fn drop_oldest(&mut self, count: usize) {
        self.all.drop_several(count);
        (self.oldest_ms, self.unmarked_from) =
            (self.look_at(0), self.unmarked_from.saturating_sub(count as u32));
        self.awaited_ms = self.awaited_ms.max(self.oldest_ms);
        self.lost = self.lost.filter(|&lost| lost == 0);
    }

    /// Gives an unsettled reading a verdict, or takes that back.
    #[inline(always)]
    pub fn mark(&mut self, index: usize, status: Status) {
        let held = self.all.at_mut(index);
        held.mark(status);
        if held.is_settled() && held.time_ms() >= self.awaited_ms {
            self.awaited_ms = self.look_at(index + 1);
        }
        // A verdict on an older reading shows no other to be lost.
        self.lost = self.lost.filter(|&lost| lost == 0 && index + 1 < self.unmarked_from as usize);
        self.unmarked_from = match status {
            Status::Unacked => self.newest_marked(usize::MAX).map_or(0, |index| index as u32 + 1),
            _ => self.unmarked_from.max(index as u32 + 1),
        };
    }

    #[inline(always)]
    pub fn set_sent(&mut self, index: usize, now: DeviceTime) {
        self.all.at_mut(index).set_sent(now);
        self.lost = None;
    }

    /// Only while none has a verdict.
    pub fn set_time_ms(&mut self, index: usize, time_ms: u64) {
        self.all.at_mut(index).set_time_ms(time_ms);
        self.oldest_ms = self.look_at(0);
        self.awaited_ms = self.oldest_ms;
    }

    /// The sample time in a place, which may be the one after the last.
    #[inline(always)]
    fn look_at(&self, index: usize) -> u64 {
        if index == self.count() { NEVER_MS } else { self.at(index).time_ms() }
    }
}

#[cfg(all(test, feature = "alloc"))]
mod tests {
    use alloc::collections::VecDeque;

    use nordlicht_wire::{Interval, Values};

    use super::*;

    #[test]
    fn a_time_is_found_whatever_the_gaps_and_intervals() {
        for interval in [Interval::Ms200, Interval::Ms50] {
            let mut holding = Holding::new(VecDeque::new());
            assert_eq!(holding.first_from(u64::MAX), 0);
            for time_ms in [100, 150, 200, 1000, 1200, 1400, 1425, 1450, 3000, 3200, 3400] {
                holding.push_newest(Held::new(time_ms, interval, Values::default(), 0, DeviceTime(0)));
                for wanted_ms in 0..3500 {
                    let place = holding.all().partition_point(|held| held.time_ms() < wanted_ms);
                    assert_eq!(holding.first_from(wanted_ms), place, "{wanted_ms} up to {time_ms}");
                }
            }
        }
    }
}
