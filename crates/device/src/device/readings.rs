//! A device's readings: sampled, sent and kept.

use core::borrow::BorrowMut;
use core::net::SocketAddr;

use nordlicht_wire::{
    HORIZON_WINDOWS, Mode, Reading, ReadingHead, Route, Servers, Summons, Values, Vote, WINDOW_MS, Window,
};

use super::{COMMAND_SILENCE_MS, Contacts, Device};
use crate::orders::Orders;
use crate::schedule::Slot;
use crate::{Backlog, DeviceTime, Event, Held, Host, Path};

/// Whether these values say what the frequency is now.
#[inline(always)]
fn shows_frequency(values: &Values) -> bool {
    !values.is_carried && values.frequency().is_some()
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    #[inline(always)]
    pub(super) fn sample(&mut self, now: DeviceTime, slot: &Slot, host: &mut impl Host) {
        let Some(values) = host.measure() else { return };
        if values.is_carried && now < self.contacts().carries_from {
            return;
        }
        let (values, is_checked) = self.check(now, values, host.can_follow(), |orders| orders.mode(now));
        if is_checked {
            host.note(Event::Checked(self.orders.order));
        }
        // Just after a boot, or after the clock was set back, the slot may have a reading.
        let is_unused = self.schedule.is_unused(slot);
        self.has_read |= is_unused;
        if slot.leads && self.has_read && self.votes(now) && shows_frequency(&values) && host.may_vote() {
            self.vote(now, Window::of_ms(slot.time_ms), values.frequency_mhz, host);
        }
        if !is_unused {
            return;
        }
        if self.backlog.is_full() {
            self.forget_oldest(host);
        }
        let reading = self.keep(now, slot, values);
        if !self.schedule.synced {
            return;
        }
        host.note(Event::Sampled(reading));
        if self.batcher.is_on || self.batcher.unsent > 0 {
            self.batcher.unsent += 1;
        } else {
            host.send_reading(self.to_gateway(&self.contacts().owner), &reading, &self.telemetry_key);
        }
    }

    /// Holds the order in force against a sample. Returns the values with their mode, and whether the order has changed.
    #[inline(always)]
    pub(super) fn check(
        &mut self,
        now: DeviceTime,
        mut values: Values,
        can_follow: bool,
        mode: impl FnOnce(&Orders) -> Mode,
    ) -> (Values, bool) {
        let is_checked = shows_frequency(&values) && self.orders.on_sample(now, values.frequency_mhz);
        if values.state.mode() != Mode::Fault && can_follow {
            values.state = match mode(&self.orders) {
                // As a constant, the usual one takes a third of the instructions.
                Mode::Following => values.state.with_mode(Mode::Following),
                other => {
                    core::hint::cold_path();
                    values.state.with_mode(other)
                }
            };
        }
        (values, is_checked)
    }

    #[inline(always)]
    pub(super) fn keep(&mut self, now: DeviceTime, slot: &Slot, values: Values) -> Reading {
        let Slot { time_ms, interval, .. } = *slot;
        let head = ReadingHead { seat: self.seat, time_ms, interval, boot: self.boot, report: self.edition };
        self.backlog.push_newest(Held::new(time_ms, interval, values, self.edition, now));
        Reading { head, values }
    }

    /// Half of the voters use each relay, so the loss of one leaves the other half. Where those would be too few, all use
    /// both. Without a command to say so, a voter goes by which relay answers.
    #[inline(never)]
    fn vote(&mut self, now: DeviceTime, window: Window, frequency_mhz: u16, host: &mut impl Host) {
        let commanded = self.orders.summons(now);
        // All members' votes could keep a link full, and so too old for any command to let them rest again.
        let Contacts { is_held_up, last_vote_mhz, .. } = *self.contacts();
        let gives_way = is_held_up
            && commanded.quota == Vote::NOMINAL_QUOTA
            && now.ms_since(self.last_command) >= COMMAND_SILENCE_MS;
        let summons = if gives_way {
            Summons { quota: Vote::RESTING_QUOTA, estimate_mhz: last_vote_mhz }
        } else {
            commanded
        };
        if !summons.calls_for(self.rank, self.seat, window, frequency_mhz) {
            return;
        }
        let last_mhz = core::mem::replace(&mut self.contacts_mut().last_vote_mhz, frequency_mhz);
        let (is_news, rests) = (summons.is_news(last_mhz, frequency_mhz), summons.rests(self.rank));
        let counter = self.next_counter();
        let vote = Vote { seat: self.seat, boot: self.boot, counter, is_news, rests, window, frequency_mhz };
        let Contacts { relays, control_key, greeter, .. } = self.contacts();
        let bundled = self.bundled && !greeter.has_concentrator_failed();
        let (own, missed, frame) = ((self.seat.index & 1) as usize, greeter.missed(), vote.seal(control_key));
        let is_stranded = commanded == Summons::NONE && missed[own] && !missed[1 - own];
        host.send(Path { server: &relays[own], bundled }, &frame);
        if (summons.needs_both_relays() || is_stranded) && relays[0] != relays[1] {
            host.send(Path { server: &relays[1 - own], bundled }, &frame);
        }
    }

    #[cold]
    fn forget_oldest(&mut self, host: &mut impl Host) {
        if self.schedule.synced {
            host.note(Event::Forgotten(self.reading(self.backlog.at(0))));
        }
        self.backlog.drop_oldest(1);
        self.drop_settled();
    }

    /// Forgets what is beyond the horizon, and resends. It walks the backlog, so it is done only once a window.
    #[inline(never)]
    pub(super) fn tend_backlog(&mut self, now: DeviceTime, slot: &Slot, host: &mut impl Host) {
        let horizon_ms = slot.time_ms.saturating_sub(HORIZON_WINDOWS * WINDOW_MS);
        while self.backlog.oldest_ms() < horizon_ms {
            self.forget_oldest(host);
        }
        if self.schedule.synced && self.backlog.count() > 0 {
            self.retry(now, slot, host);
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
        if gateways[0] != self.contacts().owner {
            self.contacts_mut().moved = now;
            self.report_soon();
        }
        let contacts = self.contacts_mut();
        [contacts.owner, contacts.fallback] = gateways;
    }
}
