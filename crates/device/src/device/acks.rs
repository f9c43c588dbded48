//! How acks settle a device's readings.
//!
//! Each part of an ack counts only if its fingerprint is that of the device's own readings. Otherwise it is about
//! another device with the same id, or it is an old one.

use core::borrow::BorrowMut;
use core::ops::Range;

use nordlicht_wire::{Ack, Interval, Refusal, Stretch, Summary, Verdict, Window};

use super::{Contacts, Device, LOST_MS, Way};
use crate::backlog::Status;
use crate::{Backlog, DeviceTime, Event, Held};

/// After a carried reading is refused, the next waits so long.
const CARRY_AGAIN_MS: u64 = 60_000;

/// What a stretch's fingerprint has beyond the backlog: mostly readings that have left it.
///
/// They leave in order, so only the stretch of the last to leave can have both kinds.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed)]
pub struct Gone {
    /// The low bits of its number, which outlast the horizon.
    stretch: u8,
    fingerprint: u32,
}

impl Gone {
    #[inline]
    fn is_of(self, stretch: Stretch) -> bool {
        self.stretch == stretch.0 as u8
    }

    #[inline]
    fn of(self, stretch: Stretch) -> u32 {
        if self.is_of(stretch) { self.fingerprint } else { 0 }
    }
}

/// The held readings that one part of an ack covers.
struct Covered {
    /// They are among these places of the backlog.
    places: Range<usize>,
    fingerprint: u32,
    /// So many of them await a verdict.
    news: usize,
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// [`Self::receive`] for an ack that has been opened with the present [`Self::telemetry_key`]. A host of many devices
    /// is faster if it opens several at once. `note` is its [`crate::Host::note`].
    #[inline(always)]
    pub fn on_ack(&mut self, now: DeviceTime, ack: &Ack, mut note: impl FnMut(Event)) {
        let note = &mut note;
        if ack.seat != self.seat || !self.schedule.synced {
            return;
        }
        let mut newest_ms = match self.oldest_named(ack) {
            Some(count) => Some(self.save_oldest(count, ack.fingerprint, note)),
            None => self.settle_named(now, *ack, note),
        };
        for summary in &ack.summaries {
            if summary.windows == 0 {
                continue;
            }
            let settled_ms = self.on_summary(now, summary.stretch(ack.first), summary, newest_ms, note);
            self.missed_acks |= settled_ms.is_some();
            newest_ms = newest_ms.max(settled_ms);
        }
        // Only news counts as a sign of life, so a replayed ack changes nothing.
        let Some(newest_ms) = newest_ms else { return };
        (self.last_ack, self.credit) = (now, ack.credit);
        self.overtaken = self.backlog.oldest_ms() < newest_ms;
        self.set_batches(ack.allows_batches && !self.overtaken);
        if self.way == Way::Doubted {
            self.on_doubted_ack(ack);
        }
    }

    /// Returns the sample time of the newest reading that it settles. `settled_ms` is the same of its ack so far.
    #[inline(always)]
    fn on_summary(
        &mut self,
        now: DeviceTime,
        stretch: Stretch,
        summary: &Summary,
        settled_ms: Option<u64>,
        note: &mut impl FnMut(Event),
    ) -> Option<u64> {
        let first = stretch.windows().start;
        let windows = first..first.plus((u32::BITS - summary.windows.leading_zeros()).into());
        let is_of_gone = settled_ms.is_some() && self.gone.is_of(stretch);
        let (beyond, saved) = if self.backlog.oldest_ms() >= windows.end.start_ms() {
            (summary.fingerprint, None)
        } else {
            self.hold_against((stretch, windows), summary, is_of_gone)?
        };
        if let Some(places) = saved {
            return self.settle(
                now,
                places,
                |window, slot| summary.covers(window, slot),
                Verdict::Saved,
                note,
            );
        }
        // This is how it learns of the readings from before its boot, and of any that it gave up on.
        if is_of_gone {
            self.gone.fingerprint = beyond;
        }
        None
    }

    /// What a summary's fingerprint has beyond the held readings, and the places that it saves, if any awaits that. `None`
    /// if it says nothing to this device.
    #[cold]
    #[inline(never)]
    fn hold_against(
        &self,
        (stretch, windows): (Stretch, Range<Window>),
        summary: &Summary,
        is_of_gone: bool,
    ) -> Option<(u32, Option<Range<usize>>)> {
        let covers = |window, slot| summary.covers(window, slot);
        let places = self.backlog.first_from(windows.start.start_ms())
            ..self.backlog.first_from(windows.end.start_ms());
        let is_covered = |held: &Held| covers(held.window(), held.slot());
        // Behind a lost reading lie many settled ones, whose prints would be worked out for nothing, ack after ack.
        if self.backlog.count_up_to(1, places.clone(), |held| !held.is_settled() && is_covered(held)) == 0 {
            is_of_gone.then_some(())?;
        } else if self.backlog.at(places.start).interval() != Interval::Ms200 {
            // The fingerprint's low byte counts such readings, and so shows that one is missing.
            let mut beyond = summary.fingerprint.wrapping_sub(self.gone.of(stretch)) as u8;
            self.backlog.walk(
                places,
                #[inline(always)]
                |held| {
                    if is_covered(held) && !held.is(Status::Refused) {
                        beyond = beyond.wrapping_sub(held.low_print());
                    }
                    true
                },
            );
            (beyond == 0).then_some(())?;
        }
        let held = self.covered(windows, covers);
        let beyond = summary.fingerprint.wrapping_sub(held.fingerprint);
        (held.news == 0 || beyond == self.gone.of(stretch))
            .then_some((beyond, (held.news > 0).then_some(held.places)))
    }

    #[inline(always)]
    fn covered(&self, windows: Range<Window>, covers: impl Fn(Window, u8) -> bool) -> Covered {
        let (start, end_ms) = (self.backlog.first_from(windows.start.start_ms()), windows.end.start_ms());
        let mut covered = Covered { places: start..start, fingerprint: 0, news: 0 };
        let mut next = start;
        self.backlog.walk(
            start..self.backlog.count(),
            #[inline(always)]
            |held| {
                if held.time_ms() >= end_ms {
                    return false;
                }
                next += 1;
                let (window, slot, print) = held.place_and_print();
                if covers(window, slot) && !held.is(Status::Refused) {
                    covered.places.end = next;
                    covered.fingerprint = covered.fingerprint.wrapping_add(print);
                    covered.news += usize::from(!held.is_settled());
                }
                true
            },
        );
        covered
    }

    /// How many readings the ack saves, if it is the usual one: it names just the oldest, and none has a verdict yet.
    #[inline(always)]
    fn oldest_named(&self, ack: &Ack) -> Option<usize> {
        let (start_ms, count) = (ack.first.start_ms(), ack.slots.count_ones() as usize);
        let is_usual = ack.verdict == Verdict::Saved && !self.backlog.has_marks();
        (is_usual && (1..=self.backlog.count()).contains(&count)).then_some(())?;
        let (mut slots, mut fingerprint) = (0u64, 0u32);
        self.backlog.walk(
            0..count,
            #[inline(always)]
            |held| {
                let (bit, print) = held.bit_and_print(start_ms, ack.dense);
                (slots, fingerprint) =
                    (slots | 1 << bit.min(u32::BITS.into()), fingerprint.wrapping_add(print));
                true
            },
        );
        (slots == ack.slots.into() && fingerprint == ack.fingerprint).then_some(count)
    }

    /// Returns the sample time of the newest reading that it settles.
    #[cold]
    #[inline(never)]
    fn settle_named(&mut self, now: DeviceTime, ack: Ack, note: &mut impl FnMut(Event)) -> Option<u64> {
        let names = |window, slot| ack.covers(window, slot);
        let named = self.covered(ack.first..ack.end(), names);
        (named.fingerprint == ack.fingerprint)
            .then(|| self.settle(now, named.places, names, ack.verdict, note))?
    }

    /// [`Self::settle`] for the usual ack. `prints` is the sum of those readings'.
    #[inline(always)]
    fn save_oldest(&mut self, count: usize, prints: u32, note: &mut impl FnMut(Event)) -> u64 {
        let newest_ms = self.backlog.at(count - 1).time_ms();
        let stretch = Stretch::of(Window::of_ms(newest_ms));
        let mut fingerprint = self.gone.of(stretch).wrapping_add(prints);
        let start_ms = stretch.windows().start.start_ms();
        if self.backlog.oldest_ms() < start_ms {
            let earlier =
                (0..count).map(|index| self.backlog.at(index)).take_while(|it| it.time_ms() < start_ms);
            fingerprint = earlier.fold(fingerprint, |sum, held| sum.wrapping_sub(held.print()));
        }
        self.backlog.walk(
            0..count,
            #[inline(always)]
            |held| {
                note(Event::Acked(self.reading(held)));
                true
            },
        );
        self.backlog.drop_oldest(count);
        (self.gone, self.unseated) = (Gone { stretch: stretch.0 as u8, fingerprint }, false);
        newest_ms
    }

    /// Returns the sample time of the newest reading that had no verdict.
    #[cold]
    #[inline(never)]
    fn settle(
        &mut self,
        now: DeviceTime,
        places: Range<usize>,
        covers: impl Fn(Window, u8) -> bool,
        verdict: Verdict,
        note: &mut impl FnMut(Event),
    ) -> Option<u64> {
        let mut newest_ms = None;
        for index in places {
            let held = *self.backlog.at(index);
            if held.is_settled() || !covers(held.window(), held.slot()) {
                continue;
            }
            newest_ms = Some(held.time_ms());
            let status = match verdict {
                Verdict::Saved => {
                    self.unseated = false;
                    note(Event::Acked(self.reading(&held)));
                    Status::Saved
                }
                Verdict::Refused(refusal) => {
                    note(Event::Refused(self.reading(&held), refusal));
                    self.unseated |= refusal == Refusal::NotEnrolled;
                    if matches!(refusal, Refusal::FutureDated | Refusal::NotEnrolled) {
                        self.ask_again(now, LOST_MS);
                    }
                    if refusal == Refusal::Invalid && held.values().is_carried {
                        self.contacts_mut().carries_from = now.plus_ms(CARRY_AGAIN_MS);
                    }
                    Status::Refused
                }
                Verdict::Moved => {
                    self.ask_again(now, 0);
                    Status::Moved
                }
            };
            self.backlog.mark(index, status);
        }
        self.drop_settled();
        newest_ms
    }

    #[inline(never)]
    pub(super) fn drop_settled(&mut self) {
        let (mut gone, mut count) = (self.gone, 0);
        self.backlog.walk(0..self.backlog.count(), |held| {
            if held.is_settled() {
                let stretch = Stretch::of(held.window());
                let print = if held.is(Status::Saved) { held.print() } else { 0 };
                gone = Gone { stretch: stretch.0 as u8, fingerprint: gone.of(stretch).wrapping_add(print) };
                count += 1;
            }
            held.is_settled()
        });
        if count > 0 {
            self.gone = gone;
            self.backlog.drop_oldest(count);
        }
    }
}
