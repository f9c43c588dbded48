//! A device's readings: sampled, sent and settled.

use core::borrow::BorrowMut;
use core::net::SocketAddr;

use nordlicht_wire::{Ack, HORIZON_WINDOWS, Mode, Refusal, Route, Servers, Verdict, Vote, WINDOW_MS, Window};

use super::{ACK_SILENCE_MS, Contacts, Device, LOST_MS, RESEND_MS, Way};
use crate::backlog::{Status, first_from};
use crate::schedule::Slot;
use crate::{Backlog, DeviceTime, Event, Held, Host, Path};

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    #[inline(always)]
    pub(super) fn sample(&mut self, now: DeviceTime, slot: &Slot, host: &mut impl Host) {
        let Some(mut values) = host.measure() else { return };
        if self.orders.on_sample(now, values.frequency_mhz) {
            host.note(Event::Checked(self.orders.order));
        }
        if values.state.mode() != Mode::Fault {
            values.state = values.state.with_mode(self.orders.mode(now));
        }
        // Just after a boot, or after the clock was set back, the slot may have a reading.
        let is_unused = self.schedule.is_unused(slot);
        self.schedule.has_read |= is_unused;
        if slot.leads && self.schedule.has_read && self.votes(now) {
            self.vote(Window::of_ms(slot.time_ms), values.frequency_mhz, host);
        }
        if !is_unused {
            return;
        }
        if self.backlog.is_full() {
            self.forget_oldest(host);
        }
        let held = Held::new(slot.time_ms, slot.interval, values, self.edition, now);
        self.backlog.push_newest(held);
        if !self.schedule.synced {
            return;
        }
        let reading = self.reading(&held);
        host.note(Event::Sampled(reading));
        host.send_reading(self.to_gateway(&self.contacts().owner), &reading, &self.telemetry_key);
    }

    /// Half of the voters use each relay, so the loss of one leaves the other half.
    #[inline(never)]
    fn vote(&mut self, window: Window, frequency_mhz: u16, host: &mut impl Host) {
        let last_mhz = core::mem::replace(&mut self.contacts_mut().last_vote_mhz, frequency_mhz);
        let is_news = last_mhz.abs_diff(frequency_mhz) >= Vote::NEWS_MHZ;
        let counter = self.next_counter();
        let vote = Vote { seat: self.seat, boot: self.boot, counter, is_news, window, frequency_mhz };
        let Contacts { relays, control_key, greeter, .. } = self.contacts();
        let bundled = self.bundled && !greeter.has_concentrator_failed();
        host.send(Path { server: &relays[(self.seat.index & 1) as usize], bundled }, &vote.seal(control_key));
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
        let start = first_from(&self.backlog, ack.first.start_ms());
        let (mut end, mut fingerprint) = (start, 0u32);
        while end < self.backlog.count() && self.backlog.at(end).time_ms() < ack.end().start_ms() {
            let reading = self.reading(self.backlog.at(end));
            if ack.covers(reading.head.window(), reading.head.slot()) {
                fingerprint = fingerprint.wrapping_add(reading.print());
            }
            end += 1;
        }
        // It is a repeat, or it is about the readings of another device with this id.
        if fingerprint != ack.fingerprint {
            return;
        }
        let (mut oldest_ms, mut newest_ms) = (u64::MAX, None);
        for index in start..end {
            let held = *self.backlog.at(index);
            let reading = self.reading(&held);
            if held.is(Status::Settled) || !ack.covers(reading.head.window(), reading.head.slot()) {
                continue;
            }
            // Only news counts as a sign of life, so a replayed ack changes nothing.
            (self.last_ack, self.credit, newest_ms) = (now, ack.credit, Some(held.time_ms()));
            oldest_ms = oldest_ms.min(held.time_ms());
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
                        self.ask_again(now, LOST_MS);
                    }
                }
                Verdict::Moved => {
                    self.backlog.at_mut(index).mark(Status::Moved);
                    self.ask_again(now, 0);
                }
            }
        }
        self.drop_settled();
        if let Some(newest_ms) = newest_ms {
            self.overtaken = self.backlog.count() > 0 && self.backlog.at(0).time_ms() < newest_ms;
            if self.way == Way::Doubted {
                self.on_doubted_ack([oldest_ms, newest_ms]);
            }
        }
    }

    pub(super) fn on_route(&mut self, now: DeviceTime, route: &Route, host: &mut impl Host) {
        if route.seat == self.seat && self.schedule.synced {
            self.follow(now, route.version, route.servers, route.addresses, host);
            if route.servers == Servers::Gateways {
                self.on_gateways_route(now);
            }
        }
    }

    pub(super) fn use_gateways(&mut self, now: DeviceTime, gateways: [SocketAddr; 2]) {
        // A gateway that still acks is handing over, and will ack what it has been sent.
        if gateways[0] != self.contacts().owner && now.ms_since(self.last_ack) >= ACK_SILENCE_MS {
            self.resend_all();
            self.overtaken = true;
        }
        if gateways[0] != self.contacts().owner {
            self.report_soon();
        }
        let contacts = self.contacts_mut();
        [contacts.owner, contacts.fallback] = gateways;
    }

    /// Makes every held reading due again. The credit still paces them.
    pub(super) fn resend_all(&mut self) {
        for index in 0..self.backlog.count() {
            self.backlog.at_mut(index).age(RESEND_MS);
        }
    }
}
