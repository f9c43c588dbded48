//! How a device finds its relays, its gateway, its seat and the time.

use core::borrow::BorrowMut;

use nordlicht_wire::{Hello, Join, KeyList, Place, Rejected, Route, Seat, Welcome, Window, phase_ms};

use crate::backlog::Status;
use crate::orders::Orders;
use crate::schedule::FIRST_ROUND_TRIP_MS;
use crate::session::Standing;
use crate::turn::{is_scout, next_refresh, wait_ms};
use crate::{Backlog, DeviceTime, Event, Host, Path};

use super::{
    ACK_SILENCE_MS, COMMAND_SILENCE_MS, Contacts, Device, LONGEST_PATIENCE_MS, LOST_MS, NOT_ENROLLED_RETRY_MS,
};

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// Looks for a gateway or a relay, when one has gone silent or a greeting is due.
    #[cold]
    pub(super) fn seek(&mut self, now: DeviceTime, window: Window, host: &mut impl Host) {
        let (no_ack_ms, no_hello_ms) =
            (now.ms_since(self.last_ack), now.ms_since(self.contacts().session.last_sent()));
        if self.schedule.synced && no_ack_ms >= ACK_SILENCE_MS && window.0.is_multiple_of(2) {
            self.contacts_mut().joins = self.contacts().joins.wrapping_add(1);
            let join = Join { seat: self.seat, boot: self.boot, counter: self.contacts().joins };
            host.send(self.path(&self.contacts().fallback), &join.seal(&self.telemetry_key));
        }
        // If the relays answer and still no command comes, the trouble is upstream, and asking often won't help.
        let patience_ms =
            (now.ms_since(self.last_command) / 3).clamp(COMMAND_SILENCE_MS, LONGEST_PATIENCE_MS);
        let (standing, turn_ms) = (self.standing(now), self.wait_ms());
        let patience_ms =
            patience_ms + if self.follows() && standing != Standing::CutOff { turn_ms } else { 0 };
        let no_commands = now.ms_since(self.last_command).min(no_hello_ms) >= patience_ms;
        let lost =
            no_ack_ms.min(no_hello_ms) >= (no_ack_ms / 3).clamp(LOST_MS, LONGEST_PATIENCE_MS) + turn_ms;
        if now >= self.greet_at || (!self.contacts().turned_away && (no_commands || lost)) {
            self.greet(now, standing, host);
        }
    }

    /// While the other relay's clock still serves, the greeting can wait for its turn.
    #[cold]
    pub(super) fn on_relay_changed(&mut self, now: DeviceTime, is_served: bool) {
        self.greet_at = self.greet_at.min(now.plus_ms(if is_served { self.wait_ms() } else { 0 }));
    }

    fn wait_ms(&self) -> u64 {
        wait_ms(self.seat, self.contacts().turns)
    }

    fn follows(&self) -> bool {
        self.bundled && !is_scout(self.seat, self.contacts().turns)
    }

    fn standing(&self, now: DeviceTime) -> Standing {
        let has_order = self.order(now).is_some();
        let commanded = has_order && now.ms_since(self.last_command) < COMMAND_SILENCE_MS;
        // Slow servers look the same as a dead concentrator. With no order to keep, most can wait and see.
        let hurries = self.schedule.synced && (has_order || self.wait_ms() == 0);
        match (now.ms_since(self.last_ack) < ACK_SILENCE_MS, commanded) {
            (true, true) => Standing::Served,
            (false, false) if hurries => Standing::CutOff,
            _ => Standing::Wanting,
        }
    }

    fn greet(&mut self, now: DeviceTime, standing: Standing, host: &mut impl Host) {
        let (follows, contacts) = (self.follows(), self.contacts_mut());
        let (attempt, next) = contacts.session.attempt(now, contacts.has_concentrator, standing, follows);
        self.greet_at = next;
        let relays = if attempt.stranded { &self.contacts().first_relays } else { &self.contacts().relays };
        for (index, server) in relays.iter().enumerate().filter(|&(index, _)| attempt.asks(index)) {
            let hello = Hello {
                device: self.contacts().id,
                boot: self.boot,
                counter: self.contacts().session.counter(index),
                bundled: attempt.bundled,
                round_trip_ms: self.contacts().session.round_trip_ms,
                key_list: host.command_keys().map_or(0, |keys| keys.number()),
            };
            host.send(Path { server, bundled: attempt.bundled }, &hello.seal(&self.contacts().control_key));
        }
    }

    pub(super) fn on_welcome(&mut self, now: DeviceTime, welcome: &Welcome, host: &mut impl Host) {
        if welcome.boot != self.boot {
            return;
        }
        let Some((relay, attempt)) = self.contacts_mut().session.answered_by(now, welcome.counter) else {
            return;
        };
        let round_trip_ms = now.ms_since(attempt.at);
        if !self.schedule.synced && round_trip_ms > FIRST_ROUND_TRIP_MS {
            return;
        }
        // One relay's roster may be out of date, so its word alone takes nothing away.
        self.contacts_mut().turned_away = welcome.place.is_none() && self.orders.disown(relay);
        let Some(place) = &welcome.place else {
            if self.contacts_mut().session.complete(welcome.counter) || self.contacts().turned_away {
                self.greet_at = now.plus_ms(NOT_ENROLLED_RETRY_MS);
            }
            return;
        };
        let current = place.version >= self.contacts().route_version;
        if current {
            self.orders.join(place.region, place.seat.feeder);
        }
        // A slow answer from a stranger must not push out what is known of the device's own relay.
        let is_slow = self.contacts().session.is_slow(round_trip_ms);
        let is_spurned = is_slow && attempt.stranded && self.schedule.synced;
        if is_spurned || self.orders.learn(relay, welcome.relay_boot, welcome.relay_clock_us, attempt.at) {
            self.contacts_mut().session.loose |= is_slow;
        }
        if self.schedule.synced {
            let quick = round_trip_ms <= u64::from(self.contacts().session.round_trip_ms) + 5;
            self.schedule.correct(now, attempt.at, welcome.cluster_time_us, quick);
            if current {
                self.change_seat_when_drained(place.seat);
            }
        } else {
            self.attach(now, attempt.at, welcome.cluster_time_us, place.seat, host);
        }
        self.contacts_mut().session.on_round_trip(round_trip_ms);
        self.sentinel_every = place.sentinel_every;
        self.contacts_mut().turns = place.turns;
        // One direct answer may only mean that the servers are back, and a fleet that then sent its readings
        // direct would bury them again.
        let blamed = self.contacts_mut().session.blames_concentrator(welcome.counter, attempt.bundled);
        let failing = blamed && now.ms_since(self.last_ack) >= ACK_SILENCE_MS;
        self.bundled = attempt.bundled || (self.bundled && !failing);
        let is_own =
            !attempt.stranded || self.contacts().first_relays[relay] == self.contacts().relays[relay];
        self.settle(now, is_own.then_some(welcome.counter), place);
    }

    #[cold]
    pub(super) fn on_key_list(
        &mut self,
        now: DeviceTime,
        list: &KeyList,
        host: &mut impl Host,
    ) -> Result<(), Rejected> {
        let Some(keys) = host.command_keys().filter(|keys| list.number() > keys.number()) else {
            return Ok(());
        };
        // A thief may have raised the fence out of any controller's reach.
        if keys.take(list)? {
            (self.orders, self.greet_at) = (Orders::default(), now);
        }
        host.save_key_list(list);
        Ok(())
    }

    /// Takes the addresses of a welcome, and plans the next greeting. A stranger's has no `counter`, since it
    /// can't stand for the relay in whose place it was asked.
    fn settle(&mut self, now: DeviceTime, counter: Option<u32>, place: &Place) {
        if place.version >= self.contacts().route_version
            && (self.contacts().relays != place.relays || !self.contacts().session.introduced)
        {
            self.contacts_mut().relays = place.relays;
            self.contacts_mut().session.restart();
            self.greet_at = now;
        } else if counter.is_some_and(|counter| self.contacts_mut().session.complete(counter)) {
            let (turn_ms, contacts) = (self.wait_ms(), self.contacts_mut());
            let loose_ms = contacts.session.loose_retry_ms().map(|ms| ms + turn_ms);
            let retry_ms = contacts.session.concentrator_retry_ms(contacts.has_concentrator).or(loose_ms);
            let refresh =
                next_refresh(self.seat, Window::of_ms(self.schedule.time_ms(now)), self.sentinel_every != 0);
            self.greet_at = retry_ms.map_or(self.schedule.local(refresh.start_ms()), |ms| now.plus_ms(ms));
        }
        self.on_route(now, &Route { seat: place.seat, version: place.version, gateways: place.gateways });
    }

    /// Takes the first seat and time since boot, and dates the readings taken without them.
    fn attach(
        &mut self,
        now: DeviceTime,
        asked: DeviceTime,
        cluster_us: u64,
        seat: Seat,
        host: &mut impl Host,
    ) {
        let last_blind_ms = self.backlog.count().checked_sub(1).map(|last| self.backlog.at(last).time_ms());
        (self.seat, self.last_ack) = (seat, now);
        self.schedule.set_phase(phase_ms(seat));
        self.schedule.sync(now, asked, cluster_us, last_blind_ms);
        for index in 0..self.backlog.count() {
            let held = self.backlog.at_mut(index);
            held.set_time_ms(self.schedule.time_ms(DeviceTime(held.time_ms() * 1000)));
            host.note(Event::Sampled(self.reading(self.backlog.at(index))));
        }
    }

    /// A reading counts on the seat that its window belongs to, so the old seat's readings go first.
    fn change_seat_when_drained(&mut self, seat: Seat) {
        let drained = self.backlog.count() > 0 && self.backlog.at(0).is(Status::Moved);
        if seat == self.seat || !(drained || self.unseated) {
            return;
        }
        (self.seat, self.unseated) = (seat, false);
        self.schedule.set_phase(phase_ms(seat));
        for index in 0..self.backlog.count() {
            let held = self.backlog.at_mut(index);
            if held.is(Status::Moved) {
                held.mark(Status::Unacked);
            }
        }
    }
}
