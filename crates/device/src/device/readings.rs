//! A device's readings: sampled, sent and settled.

use core::borrow::BorrowMut;

use nordlicht_wire::{Ack, HORIZON_WINDOWS, Reading, Refusal, Route, Sentinel, Verdict, WINDOW_MS, Window};

use crate::backlog::{Status, first_from};
use crate::schedule::Slot;
use crate::{Backlog, DeviceTime, Event, Held, Host};

use super::{ACK_SILENCE_MS, Contacts, Device, LOST_MS, RESEND_MS};

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    #[inline(always)]
    pub(super) fn sample(&mut self, now: DeviceTime, slot: &Slot, host: &mut impl Host) {
        let Some(values) = host.measure() else { return };
        let held = Held::new(slot.time_ms, slot.interval, values, now);
        if !self.schedule.is_unused(slot) {
            return self.only_vote(slot, &held, host);
        }
        if self.backlog.is_full() {
            self.forget_oldest(host);
        }
        self.backlog.push_newest(held);
        if !self.schedule.synced {
            return;
        }
        let reading = self.reading(&held);
        host.note(Event::Sampled(reading));
        self.vote(slot, &reading, host);
        host.send_reading(self.path(&self.contacts().owner), &reading, &self.telemetry_key);
    }

    /// The clock was set back, so the slot may have a reading. The region still needs the device's vote.
    #[cold]
    fn only_vote(&mut self, slot: &Slot, held: &Held, host: &mut impl Host) {
        self.vote(slot, &self.reading(held), host);
    }

    #[inline(always)]
    fn vote(&mut self, slot: &Slot, &Reading { head, values }: &Reading, host: &mut impl Host) {
        if slot.leads && self.is_sentinel(head.window(), values.frequency_mhz) {
            let sentinel = Sentinel { head, frequency_mhz: values.frequency_mhz };
            let relay = &self.contacts().relays[(self.seat.index & 1) as usize];
            host.send(self.path(relay), &sentinel.seal(&self.contacts().control_key));
        }
    }

    /// Takes each window's vote, and says whether it also goes to a relay.
    #[inline]
    fn is_sentinel(&mut self, window: Window, frequency_mhz: u16) -> bool {
        let is_alarm = self.alarm.on_vote(frequency_mhz, self.orders.region_activation());
        Sentinel::is_due(self.seat, window, self.sentinel_every) || (is_alarm && self.sentinel_every != 0)
    }

    #[cold]
    fn forget_oldest(&mut self, host: &mut impl Host) {
        if self.schedule.synced {
            host.note(Event::Forgotten(self.reading(self.backlog.at(0))));
        }
        self.backlog.drop_oldest();
        self.drop_settled();
    }

    #[inline(always)]
    fn drop_settled(&mut self) {
        while self.backlog.count() > 0 && self.backlog.at(0).is(Status::Settled) {
            self.backlog.drop_oldest();
        }
    }

    /// Forgets what is beyond the horizon, and resends. It walks the backlog, so it is done only once a window.
    #[inline(never)]
    pub(super) fn tend_backlog(&mut self, now: DeviceTime, slot: &Slot, host: &mut impl Host) {
        let horizon_ms = slot.time_ms.saturating_sub(HORIZON_WINDOWS * WINDOW_MS);
        while self.backlog.count() > 0 && self.backlog.at(0).time_ms() < horizon_ms {
            self.forget_oldest(host);
        }
        if self.schedule.synced && self.backlog.count() > 0 {
            self.retry(now, slot, host);
        }
    }

    #[inline(always)]
    pub(super) fn on_ack(&mut self, now: DeviceTime, ack: &Ack, host: &mut impl Host) {
        if ack.seat != self.seat || !self.schedule.synced {
            return;
        }
        let (end_ms, mut newest_ms) = (ack.first.plus(Ack::WINDOWS).start_ms(), None);
        for index in first_from(&self.backlog, ack.first.start_ms())..self.backlog.count() {
            let held = *self.backlog.at(index);
            if held.time_ms() >= end_ms {
                break;
            }
            let reading = self.reading(&held);
            if !held.is(Status::Unacked) || !ack.covers(reading.head.window(), reading.head.slot()) {
                continue;
            }
            // Only news counts as a sign of life, so a replayed ack changes nothing.
            (self.last_ack, self.credit, newest_ms) = (now, ack.credit, Some(held.time_ms()));
            self.backlog.at_mut(index).mark(Status::Settled);
            match ack.verdict {
                Verdict::Saved => {
                    self.unseated = false;
                    host.note(Event::Acked(reading));
                }
                Verdict::Refused(refusal) => {
                    host.note(Event::Refused(reading, refusal));
                    self.unseated |= refusal == Refusal::NotEnrolled;
                    if matches!(refusal, Refusal::FutureDated | Refusal::NotEnrolled) {
                        self.greet_at =
                            self.greet_at.min(self.contacts().session.last_sent().plus_ms(LOST_MS));
                    }
                }
                Verdict::Moved => {
                    self.backlog.at_mut(index).mark(Status::Moved);
                    self.greet_at = now;
                }
            }
        }
        self.drop_settled();
        if let Some(newest_ms) = newest_ms {
            self.overtaken = self.backlog.count() > 0 && self.backlog.at(0).time_ms() < newest_ms;
        }
    }

    #[inline(never)]
    pub(super) fn on_route(&mut self, now: DeviceTime, route: &Route) {
        if route.seat != self.seat || route.version < self.contacts().route_version {
            return;
        }
        // A gateway that still acks is handing over, and will ack what it has been sent.
        if route.gateways[0] != self.contacts().owner && now.ms_since(self.last_ack) >= ACK_SILENCE_MS {
            self.resend_all();
            self.overtaken = true;
        }
        let contacts = self.contacts_mut();
        (contacts.route_version, [contacts.owner, contacts.fallback]) = (route.version, route.gateways);
    }

    /// Makes every held reading due again. The credit still paces them.
    fn resend_all(&mut self) {
        for index in 0..self.backlog.count() {
            self.backlog.at_mut(index).age(RESEND_MS);
        }
    }
}
