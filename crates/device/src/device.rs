//! One device: it samples, sends, resends, finds its gateway and obeys.

use core::mem::offset_of;
use core::net::SocketAddr;
use core::ops::Range;

use nordlicht_wire::{
    Ack, Command, DeviceId, HORIZON_WINDOWS, Hello, Interval, Join, Key, Kind, Place, Reading, ReadingHead,
    Refusal, Rejected, Route, Seat, Sentinel, Verdict, WINDOW_MS, Welcome, Window, frames, phase_ms,
};

use crate::backlog::{Status, first_from};
use crate::orders::Orders;
use crate::schedule::{FIRST_ROUND_TRIP_MS, Schedule, Slot};
use crate::session::{Session, next_refresh};
use crate::{Backlog, DeviceTime, Event, Held, Host, Order, Path};

/// A reading is sent again when it has gone unacked this long.
const RESEND_MS: u32 = 1200;
/// After this long without an ack, the device stops resending and asks the other gateway who the owner is.
const ACK_SILENCE_MS: u64 = 1000;
/// After this long without an ack it asks its relays too, at this interval.
const LOST_MS: u64 = 3000;
/// Longer than a controller's takeover, and short enough to subscribe again before the setpoint lapses.
const COMMAND_SILENCE_MS: u64 = 900;
const LONGEST_PATIENCE_MS: u64 = 8000;
const NOT_ENROLLED_RETRY_MS: u64 = 5000;

/// What a factory or installer gives a device.
#[derive(Clone, Copy)]
pub struct Provision {
    pub id: DeviceId,
    pub telemetry_key: Key,
    pub control_key: Key,
    /// Any two relays. The first answer names the device's own two.
    pub relays: [SocketAddr; 2],
    pub has_concentrator: bool,
}

/// The fields are in the order of their use: commands, then sampling and acks, then greetings.
#[repr(C)]
pub struct Device<B> {
    orders: Orders,
    last_command: DeviceTime,
    greet_at: DeviceTime,
    telemetry_key: Key,
    schedule: Schedule,
    seat: Seat,
    boot: u32,
    sentinel_every: u16,
    credit: u8,
    bundled: bool,
    /// The oldest reading or its ack was lost: a newer one has been acked, or the gateway has changed.
    overtaken: bool,
    /// A gateway has refused its seat, and has saved nothing since.
    unseated: bool,
    last_ack: DeviceTime,
    owner: SocketAddr,
    backlog: B,
    control_key: Key,
    relays: [SocketAddr; 2],
    fallback: SocketAddr,
    /// The relays of the provision, for when both of its own are gone.
    first_relays: [SocketAddr; 2],
    route_version: u64,
    session: Session,
    id: DeviceId,
    joins: u32,
    has_concentrator: bool,
    turned_away: bool,
}

impl<B: Backlog> Device<B> {
    /// The bytes that a command, a sample with [`Self::order`], and an ack usually touch. A host of many
    /// devices can prefetch them.
    pub const COMMAND_BYTES: Range<usize> = 0..offset_of!(Self, telemetry_key);
    pub const SAMPLE_BYTES: Range<usize> = Self::ACK_BYTES.start - size_of::<Order>()..Self::ACK_BYTES.end;
    pub const ACK_BYTES: Range<usize> = offset_of!(Self, last_command)..offset_of!(Self, control_key);

    /// Starts in the safe default. `boot` must be higher than at any earlier start, and `backlog` empty.
    pub fn boot(provision: &Provision, boot: u32, now: DeviceTime, backlog: B) -> Self {
        Self {
            telemetry_key: provision.telemetry_key,
            schedule: Schedule::new(now),
            seat: Seat::default(),
            boot,
            sentinel_every: 0,
            credit: 0,
            bundled: provision.has_concentrator,
            overtaken: false,
            last_ack: now,
            last_command: now,
            greet_at: now,
            owner: provision.relays[0],
            backlog,
            orders: Orders::default(),
            control_key: provision.control_key,
            relays: provision.relays,
            fallback: provision.relays[0],
            first_relays: provision.relays,
            route_version: 0,
            session: Session::default(),
            id: provision.id,
            joins: 0,
            has_concentrator: provision.has_concentrator,
            turned_away: false,
            unseated: false,
        }
    }

    /// The command in force, or `None` for the safe default. Ask at the moment of acting.
    #[inline]
    pub fn order(&self, now: DeviceTime) -> Option<&Order> {
        self.orders.in_force(now)
    }

    /// Only [`Self::wake`] and a received welcome change it.
    #[inline]
    pub fn next_wake(&self) -> DeviceTime {
        self.schedule.next()
    }

    /// It takes effect with the next window that has not been scheduled.
    pub fn set_interval(&mut self, interval: Interval) {
        self.schedule.wanted = interval;
    }

    /// The device's seat and gateway, once a relay has named them.
    pub fn attachment(&self) -> Option<(Seat, Path<'_>)> {
        self.schedule.synced.then(|| (self.seat, self.path(&self.owner)))
    }

    pub fn backlog(&self) -> &B {
        &self.backlog
    }

    /// The readings that have a sample time and no verdict, oldest first.
    pub fn unacked(&self) -> impl DoubleEndedIterator<Item = Reading> + '_ {
        let count = if self.schedule.synced { self.backlog.count() } else { 0 };
        let held = (0..count).map(|index| self.backlog.at(index));
        held.filter(|held| held.status != Status::Settled).map(|held| self.reading(held))
    }

    /// Samples if a slot is due, and does what else is due with it.
    #[inline]
    pub fn wake(&mut self, now: DeviceTime, host: &mut impl Host) {
        let Some(slot) = self.schedule.take(now) else { return };
        if self.backlog.count() == 0 {
            // Nothing is awaited, so silence means nothing.
            self.last_ack = now;
        } else if slot.leads
            && (self.overtaken
                || slot.time_ms.saturating_sub(self.backlog.at(0).time_ms) >= u64::from(RESEND_MS))
        {
            self.tend_backlog(now, &slot, host);
        }
        if self.schedule.may_sample(&slot) {
            self.sample(now, &slot, host);
        }
        let silent = now.ms_since(self.last_ack) >= ACK_SILENCE_MS
            || now.ms_since(self.last_command) >= COMMAND_SILENCE_MS;
        if slot.leads && (silent || now >= self.greet_at) {
            self.seek(now, Window::of_ms(slot.time_ms), host);
        }
    }

    /// Takes a datagram from anywhere. Only what is authenticated changes anything.
    #[inline]
    pub fn receive(&mut self, now: DeviceTime, datagram: &[u8], host: &mut impl Host) {
        for frame in frames(datagram) {
            let outcome = frame.and_then(|(kind, frame)| match kind {
                Kind::Ack => Ack::open(frame, &self.telemetry_key).map(|ack| self.on_ack(now, &ack, host)),
                Kind::Route => Route::open(frame, &self.telemetry_key).map(|route| self.on_route(&route)),
                Kind::Welcome => Welcome::open(frame, &self.control_key)
                    .map(|welcome| self.on_welcome(now, &welcome, host)),
                Kind::Command => {
                    Command::parse(frame).map(|command| self.receive_command(now, &command, host))
                }
                _ => Err(Rejected::Malformed),
            });
            if let Err(rejected) = outcome {
                host.note(Event::Rejected(rejected));
            }
        }
    }

    /// [`Self::receive`], for a datagram that is already parsed. `now` must not be older than the call.
    #[inline]
    pub fn receive_command(&mut self, now: DeviceTime, command: &Command<'_>, host: &mut impl Host) {
        let feeder = match self.orders.wants(command) {
            Ok(feeder) => feeder,
            Err(ignored) => return host.note(Event::Ignored(ignored)),
        };
        if !host.is_signed(command) {
            return host.note(Event::Rejected(Rejected::Forged));
        }
        let (outcome, relay_changed) = self.orders.apply(now, command, feeder);
        if relay_changed {
            self.greet_at = now;
        }
        if outcome.is_ok() {
            self.last_command = now;
        } else {
            // The bounds on the relays' clocks may have become too loose.
            self.greet_at = self.greet_at.min(self.session.last_sent().plus_ms(COMMAND_SILENCE_MS).max(now));
        }
        host.note(outcome.map_or_else(Event::Ignored, Event::Applied));
    }

    #[inline]
    fn path<'a>(&self, server: &'a SocketAddr) -> Path<'a> {
        Path { server, bundled: self.bundled }
    }

    #[inline]
    fn reading(&self, held: &Held) -> Reading {
        let head =
            ReadingHead { seat: self.seat, time_ms: held.time_ms, interval: held.interval, boot: self.boot };
        Reading { head, values: held.values }
    }

    #[inline]
    fn sample(&mut self, now: DeviceTime, slot: &Slot, host: &mut impl Host) {
        let Some(values) = host.measure() else { return };
        if self.backlog.is_full() {
            self.forget_oldest(host);
        }
        let sent_ms = (now.0 / 1000) as u32;
        let held =
            Held { time_ms: slot.time_ms, values, sent_ms, interval: slot.interval, status: Status::Unacked };
        self.backlog.push_newest(held);
        if !self.schedule.synced {
            return;
        }
        let reading = self.reading(&held);
        host.note(Event::Sampled(reading));
        let window = reading.head.window();
        if slot.leads && Sentinel::is_due(self.seat, window, self.sentinel_every) {
            let sentinel = Sentinel { head: reading.head, frequency_mhz: values.frequency_mhz };
            let relay = &self.relays[(self.seat.index & 1) as usize];
            host.send(self.path(relay), &sentinel.seal(&self.control_key));
        }
        host.send(self.path(&self.owner), &reading.seal(&self.telemetry_key));
    }

    fn forget_oldest(&mut self, host: &mut impl Host) {
        if self.schedule.synced {
            host.note(Event::Forgotten(self.reading(self.backlog.at(0))));
        }
        self.backlog.drop_oldest();
        self.drop_settled();
    }

    #[inline]
    fn drop_settled(&mut self) {
        while self.backlog.count() > 0 && self.backlog.at(0).status == Status::Settled {
            self.backlog.drop_oldest();
        }
    }

    /// Forgets what is beyond the horizon, and resends the oldest readings within the gateway's credit,
    /// which is for each slot. It walks the backlog, so it is done only once a window.
    fn tend_backlog(&mut self, now: DeviceTime, slot: &Slot, host: &mut impl Host) {
        let horizon_ms = slot.time_ms.saturating_sub(HORIZON_WINDOWS * WINDOW_MS);
        while self.backlog.count() > 0 && self.backlog.at(0).time_ms < horizon_ms {
            self.forget_oldest(host);
        }
        if !self.schedule.synced {
            return;
        }
        // One resend a window goes out whatever the credit, or a device that stopped sampling would never
        // hear of new credit.
        let credit = if now.ms_since(self.last_ack) < ACK_SILENCE_MS { self.credit } else { 0 };
        let mut credit = (u16::from(credit) << slot.interval as u8).max(1);
        let (now_ms, all_credit) = ((now.0 / 1000) as u32, credit);
        for index in 0..self.backlog.count() {
            if credit == 0 {
                break;
            }
            let held = self.backlog.at_mut(index);
            if held.status == Status::Unacked && now_ms.wrapping_sub(held.sent_ms) >= RESEND_MS {
                held.sent_ms = now_ms;
                let reading = self.reading(self.backlog.at(index));
                host.send(self.path(&self.owner), &reading.seal(&self.telemetry_key));
                credit -= 1;
            }
        }
        // Losing the same reading twice is common enough in a fleet, so a lone gap is resent every window.
        if self.overtaken
            && credit == all_credit
            && let Some(oldest) = self.unacked().next()
        {
            host.send(self.path(&self.owner), &oldest.seal(&self.telemetry_key));
        }
    }

    /// Looks for a gateway or a relay, when one has gone silent or a greeting is due.
    #[cold]
    fn seek(&mut self, now: DeviceTime, window: Window, host: &mut impl Host) {
        let (no_ack_ms, no_hello_ms) = (now.ms_since(self.last_ack), now.ms_since(self.session.last_sent()));
        if self.schedule.synced && no_ack_ms >= ACK_SILENCE_MS && window.0.is_multiple_of(2) {
            self.joins = self.joins.wrapping_add(1);
            let join = Join { seat: self.seat, boot: self.boot, counter: self.joins };
            host.send(self.path(&self.fallback), &join.seal(&self.telemetry_key));
        }
        // If the relays answer and still no command comes, the trouble is upstream, and asking often won't help.
        let patience_ms =
            (now.ms_since(self.last_command) / 3).clamp(COMMAND_SILENCE_MS, LONGEST_PATIENCE_MS);
        let no_commands = now.ms_since(self.last_command).min(no_hello_ms) >= patience_ms;
        let lost = no_ack_ms.min(no_hello_ms) >= (no_ack_ms / 3).clamp(LOST_MS, LONGEST_PATIENCE_MS);
        if now >= self.greet_at || (!self.turned_away && (no_commands || lost)) {
            self.greet(now, no_ack_ms, host);
        }
    }

    fn greet(&mut self, now: DeviceTime, no_ack_ms: u64, host: &mut impl Host) {
        let all_silent = no_ack_ms >= ACK_SILENCE_MS && now.ms_since(self.last_command) >= COMMAND_SILENCE_MS;
        let suspect = self.schedule.synced && (!self.bundled || all_silent);
        let (attempt, next) = self.session.attempt(now, self.has_concentrator, suspect);
        self.greet_at = next;
        let relays = if self.session.is_stranded() { &self.first_relays } else { &self.relays };
        for (index, server) in relays.iter().enumerate() {
            let hello = Hello {
                device: self.id,
                boot: self.boot,
                counter: self.session.counter(index),
                bundled: attempt.bundled,
                round_trip_ms: self.session.round_trip_ms,
            };
            host.send(Path { server, bundled: attempt.bundled }, &hello.seal(&self.control_key));
        }
    }

    #[inline]
    fn on_ack(&mut self, now: DeviceTime, ack: &Ack, host: &mut impl Host) {
        if ack.seat != self.seat || !self.schedule.synced {
            return;
        }
        let (end_ms, mut newest_ms) = (ack.first.plus(Ack::WINDOWS).start_ms(), None);
        for index in first_from(&self.backlog, ack.first.start_ms())..self.backlog.count() {
            let held = *self.backlog.at(index);
            if held.time_ms >= end_ms {
                break;
            }
            let reading = self.reading(&held);
            if held.status != Status::Unacked || !ack.covers(reading.head.window(), reading.head.slot()) {
                continue;
            }
            // Only news counts as a sign of life, so a replayed ack changes nothing.
            (self.last_ack, self.credit, newest_ms) = (now, ack.credit, Some(held.time_ms));
            self.backlog.at_mut(index).status = Status::Settled;
            match ack.verdict {
                Verdict::Saved => {
                    self.unseated = false;
                    host.note(Event::Acked(reading));
                }
                Verdict::Refused(refusal) => {
                    host.note(Event::Refused(reading, refusal));
                    self.unseated |= refusal == Refusal::NotEnrolled;
                    if matches!(refusal, Refusal::FutureDated | Refusal::NotEnrolled) {
                        self.greet_at = self.greet_at.min(self.session.last_sent().plus_ms(LOST_MS));
                    }
                }
                Verdict::Moved => {
                    self.backlog.at_mut(index).status = Status::Moved;
                    self.greet_at = now;
                }
            }
        }
        self.drop_settled();
        if let Some(newest_ms) = newest_ms {
            self.overtaken = self.backlog.count() > 0 && self.backlog.at(0).time_ms < newest_ms;
        }
    }

    fn on_route(&mut self, route: &Route) {
        if route.seat != self.seat || route.version < self.route_version {
            return;
        }
        if route.gateways[0] != self.owner {
            self.resend_all();
            self.overtaken = true;
        }
        (self.route_version, [self.owner, self.fallback]) = (route.version, route.gateways);
    }

    /// Makes every held reading due again. The credit still paces them.
    fn resend_all(&mut self) {
        for index in 0..self.backlog.count() {
            let held = self.backlog.at_mut(index);
            held.sent_ms = held.sent_ms.wrapping_sub(RESEND_MS);
        }
    }

    fn on_welcome(&mut self, now: DeviceTime, welcome: &Welcome, host: &mut impl Host) {
        if welcome.boot != self.boot {
            return;
        }
        let Some((relay, attempt)) = self.session.answered_by(now, welcome.counter) else { return };
        let round_trip_ms = now.ms_since(attempt.at);
        if !self.schedule.synced && round_trip_ms > FIRST_ROUND_TRIP_MS {
            return;
        }
        // One relay's roster may be out of date, so its word alone takes nothing away.
        self.turned_away = welcome.place.is_none() && self.orders.disown(relay);
        let Some(place) = &welcome.place else {
            if self.session.complete(welcome.counter) || self.turned_away {
                self.greet_at = now.plus_ms(NOT_ENROLLED_RETRY_MS);
            }
            return;
        };
        let current = place.version >= self.route_version;
        if current {
            self.orders.join(place.region, place.seat.feeder);
        }
        self.orders.learn(relay, welcome.relay_boot, welcome.relay_clock_us, attempt.at);
        if self.schedule.synced {
            let quick = round_trip_ms <= u64::from(self.session.round_trip_ms) + 5;
            self.schedule.correct(now, attempt.at, welcome.cluster_time_us, quick);
            if current {
                self.change_seat_when_drained(place.seat);
            }
        } else {
            self.attach(now, attempt.at, welcome.cluster_time_us, place.seat, host);
        }
        self.session.round_trip_ms = round_trip_ms.clamp(1, 255) as u8;
        (self.bundled, self.sentinel_every) = (attempt.bundled, place.sentinel_every);
        self.settle(now, welcome.counter, place);
    }

    /// Takes the addresses of a welcome, and plans the next greeting.
    fn settle(&mut self, now: DeviceTime, counter: u32, place: &Place) {
        if place.version >= self.route_version && (self.relays != place.relays || !self.session.introduced) {
            self.relays = place.relays;
            self.session.restart();
            self.greet_at = now;
        } else if self.session.complete(counter) {
            let retry_ms = self.session.concentrator_retry_ms(self.has_concentrator && !self.bundled);
            let refresh = next_refresh(self.seat, Window::of_ms(self.schedule.time_ms(now)));
            self.greet_at = retry_ms.map_or(self.schedule.local(refresh.start_ms()), |ms| now.plus_ms(ms));
        }
        self.on_route(&Route { seat: place.seat, version: place.version, gateways: place.gateways });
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
        let last_blind_ms = self.backlog.count().checked_sub(1).map(|last| self.backlog.at(last).time_ms);
        (self.seat, self.last_ack) = (seat, now);
        self.schedule.set_phase(phase_ms(seat));
        self.schedule.sync(now, asked, cluster_us, last_blind_ms);
        for index in 0..self.backlog.count() {
            let held = self.backlog.at_mut(index);
            held.time_ms = self.schedule.time_ms(DeviceTime(held.time_ms * 1000));
            host.note(Event::Sampled(self.reading(self.backlog.at(index))));
        }
    }

    /// A reading counts on the seat that its window belongs to, so the old seat's readings go first.
    fn change_seat_when_drained(&mut self, seat: Seat) {
        let drained = self.backlog.count() > 0 && self.backlog.at(0).status == Status::Moved;
        if seat == self.seat || !(drained || self.unseated) {
            return;
        }
        (self.seat, self.unseated) = (seat, false);
        self.schedule.set_phase(phase_ms(seat));
        for index in 0..self.backlog.count() {
            let held = self.backlog.at_mut(index);
            if held.status == Status::Moved {
                held.status = Status::Unacked;
            }
        }
    }
}
