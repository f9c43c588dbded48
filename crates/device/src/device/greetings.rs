//! How a device finds its relays, its gateway, its seat and the time.

use core::borrow::BorrowMut;
use core::net::SocketAddr;

use nordlicht_wire::{
    Claim, ClusterTime, Hello, Join, KeyList, Meter, Notice, Rejected, Says, Seat, Servers, WINDOW_MS,
    Welcome, Window, phase_ms,
};

use super::bypass::FAILOVER_MS;
use super::headroom::has_changed;
use super::{ACK_SILENCE_MS, COMMAND_SILENCE_MS, Contacts, Device, LOST_MS};
use crate::backlog::Status;
use crate::greeter::{BOTH, Need, Situation, unhurried_turn};
use crate::schedule::FIRST_ROUND_TRIP_MS;
use crate::tickets::Kept;
use crate::{Backlog, DeviceTime, Event, Held, Host, NewKeys, Path, Stop, Withdrawn};

/// A bound that rests on a longer round trip would cost commands.
const SLOW_MS: u64 = 120;
/// A vote that takes as long is too old to count.
const HELD_UP_MS: u64 = 150;
/// A device that relays answer and don't serve asks its gateway about them with one in so many urgent greetings.
const DOUBTS: u32 = 5;
/// A seat that gets no verdict for this long may be one that a restore has undone.
const STRANDED_MS: u64 = 10_000;

impl Contacts {
    /// Whether the device has something to tell its relays if its acks stop. Otherwise that is no cause to hurry.
    pub(super) fn has_tidings(&self) -> bool {
        self.greeter.baseline_w.is_none() || self.claim.meter != Meter::Quick
    }
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// Looks for a gateway or a relay, when one has gone silent or a greeting may be due.
    #[cold]
    pub(super) fn seek(&mut self, now: DeviceTime, window: Window, host: &mut impl Host) {
        let is_owner_silent = || now.ms_since(self.contacts().moved) >= ACK_SILENCE_MS;
        if self.schedule.synced && self.may_join(now, window) && is_owner_silent() {
            self.join(self.contacts().fallback, Servers::Gateways, host);
        }
        let silent_from = self.last_command.plus_ms(COMMAND_SILENCE_MS);
        debug_assert_eq!(self.has_tidings, self.contacts().has_tidings());
        if now < self.greet_at.min(silent_from)
            && !self.has_tidings
            && unhurried_turn(self.seat, window) != window
        {
            return;
        }
        let situation = self.situation(now);
        let has_just_fallen_silent = (silent_from..silent_from.plus_ms(2 * WINDOW_MS)).contains(&now);
        let Contacts { greeter, next_routine, standing, claim, .. } = self.contacts.borrow_mut();
        let is_back = standing.tickets.asked_after >= Some(greeter.last().at);
        if has_just_fallen_silent {
            // However long its hellos have been shed, it must try the direct way before its order lapses.
            greeter.hurry();
        }
        if greeter.is_due(window, &situation) || is_back || now >= *next_routine {
            self.greet(now, host);
        } else {
            // One that abstains must notice when it is heard again.
            let abstains = claim.meter != Meter::Quick && situation.is_unheard;
            let rests_until = match situation.need {
                _ if abstains || greeter.lacks_answer() => now,
                Need::Routine => greeter.overdue_from(self.orders.ticket),
                Need::Unhurried => self.schedule.local(unhurried_turn(self.seat, window).start_ms()),
                Need::Changed | Need::Urgent => now,
            };
            self.greet_at = rests_until.min(*next_routine);
        }
    }

    #[inline]
    pub(super) fn may_join(&self, now: DeviceTime, window: Window) -> bool {
        self.lacks_acks(now) && window.0.is_multiple_of(2)
    }

    #[inline]
    pub(super) fn lacks_acks(&self, now: DeviceTime) -> bool {
        now.ms_since(self.last_ack) >= ACK_SILENCE_MS
    }

    /// Whether a reading of so long ago has no verdict, and no later one has. Acks for a backlog don't show that a
    /// gateway knows the present.
    #[inline(always)]
    pub(super) fn is_unheard(&self, time_ms: u64, for_ms: u64) -> bool {
        self.backlog.awaited_ms() + for_ms <= time_ms
            && (!self.batcher.is_on || self.has_overdue_batch(time_ms, for_ms))
    }

    #[inline(never)]
    fn has_overdue_batch(&self, time_ms: u64, for_ms: u64) -> bool {
        let is_due = |held: &Held| self.is_overdue(held, time_ms, for_ms);
        let awaited = self.backlog.first_from(self.backlog.awaited_ms())..self.backlog.count();
        is_due(self.backlog.at(0))
            && awaited
                .map(|index| self.backlog.at(index))
                .take_while(|held| held.time_ms() + for_ms <= time_ms)
                .any(is_due)
    }

    /// Whether a lack of acks may make it greet by then, or try the way past its concentrator.
    #[inline(always)]
    pub(super) fn may_stray_by(&self, until: DeviceTime) -> bool {
        let until_ms = self.schedule.time_ms(until);
        let has_turn = || unhurried_turn(self.seat, self.schedule.next_window()).start_ms() <= until_ms;
        until >= self.last_ack.plus_ms(FAILOVER_MS)
            || has_turn() && (until >= self.last_ack.plus_ms(LOST_MS) || self.is_unheard(until_ms, LOST_MS))
    }

    fn situation(&self, now: DeviceTime) -> Situation {
        let Contacts { greeter, has_concentrator, is_turned_away, .. } = self.contacts();
        let direct_answers = if *has_concentrator { greeter.direct_answers } else { 0 };
        let claim = self.claim();
        let is_active = self.is_active(now) || direct_answers > 0;
        // While acks come and no command does, the trouble is upstream, or the neighbours' hellos will mend it.
        let is_starved = now.ms_since(self.last_command) >= COMMAND_SILENCE_MS;
        let lacks_commands = is_starved && (is_active || self.lacks_acks(now) || self.hears_expired(now));
        let unheard_for = |ms| self.schedule.synced && self.is_unheard(self.schedule.time_ms(now), ms);
        let is_unheard = unheard_for(ACK_SILENCE_MS);
        let has_order = self.order(now).is_some();
        let lacks_new_ticket = has_order && now >= greeter.overdue_from(self.orders.ticket);
        let is_served = has_order && !is_starved && !lacks_new_ticket && !greeter.is_estranged;
        let cause = if lacks_commands || direct_answers == 1 {
            Need::Urgent
        } else if greeter.owes_baseline(is_unheard)
            || claim.meter != Meter::Quick && is_unheard != greeter.last().was_unheard
            // A gateway doesn't believe so much power without a report, which may be lost or not yet due.
            || claim.baseline_w.unsigned_abs() > Claim::ANY_HOME_W && self.has_news()
        {
            Need::Changed
        } else if now.ms_since(self.last_ack) >= LOST_MS
            || unheard_for(LOST_MS)
            || is_active && self.orders.unnamed_relays != 0
            || direct_answers > 0
            || lacks_new_ticket
            || self.has_news()
        {
            Need::Unhurried
        } else {
            Need::Routine
        };
        Situation {
            need: if *is_turned_away {
                Need::Unhurried
            } else {
                cause.max(greeter.need_to_repeat(is_served))
            },
            seat: self.schedule.synced.then_some(self.seat),
            is_active,
            has_concentrator: *has_concentrator,
            lacks_acks: self.lacks_acks(now),
            is_unheard,
            lacks_new_ticket,
            has_order,
            is_served,
            headroom: [claim.up_w, claim.down_w],
            meter: claim.meter,
            held_by: self.orders.held_by(),
        }
    }

    /// A device that a forgotten stop holds is no reserve.
    fn claim(&self) -> Claim {
        let claim = self.contacts().claim;
        if self.orders.held_by() == 0 { claim } else { Claim { up_w: 0, down_w: 0, ..claim } }
    }

    /// Whether its next hello would tell the relays something that matters to control.
    pub(super) fn has_news(&self) -> bool {
        let (greeter, claim) = (&self.contacts().greeter, self.claim());
        let [up_w, down_w] = greeter.last().worth;
        has_changed(up_w, claim.up_w)
            || has_changed(down_w, claim.down_w)
            || greeter.last().meter != claim.meter
            || greeter.last().held_by != self.orders.held_by()
    }

    fn hears_expired(&self, now: DeviceTime) -> bool {
        self.contacts().last_expired.is_some_and(|at| now.ms_since(at) < COMMAND_SILENCE_MS)
    }

    /// After a silence, a command that the device can't date says that the servers are back.
    #[cold]
    pub(super) fn on_expired(&mut self, now: DeviceTime) {
        if !self.hears_expired(now) {
            self.contacts_mut().greeter.hurry();
        }
        self.contacts_mut().last_expired = Some(now);
    }

    /// Has the device greet soon, which shows that it runs. Call it at each wake while the appliance is known to follow,
    /// and its meter leaves longer gaps than a [`Meter::Slower`]. Its headroom then stays in the reserve between two values.
    pub fn vouch(&mut self, now: DeviceTime) {
        self.ask_again(now, Meter::Slower.gap_ms());
    }

    /// A gateway's verdict says that the device's seat or time is out of date.
    #[cold]
    pub(super) fn ask_again(&mut self, now: DeviceTime, after_ms: u64) {
        let contacts = self.contacts_mut();
        contacts.greeter.on_asked();
        contacts.next_routine = contacts.next_routine.min(contacts.greeter.last().at.plus_ms(after_ms));
        self.greet_at = now;
    }

    fn join(&mut self, gateway: SocketAddr, servers: Servers, host: &mut impl Host) {
        let join = self.sealed_join(servers);
        host.send(self.to_gateway(&gateway), &join);
    }

    pub(super) fn sealed_join(&mut self, servers: Servers) -> [u8; Join::LEN] {
        Join { seat: self.seat, servers, boot: self.boot, counter: self.next_counter() }
            .seal(&self.telemetry_key)
    }

    fn greet(&mut self, now: DeviceTime, host: &mut impl Host) {
        let situation = self.situation(now);
        let Contacts { greeter, standing, reporter, claim, .. } = self.contacts.borrow_mut();
        // The controller goes by the gateway's word unless a hello says otherwise, and that may lack a recent change.
        if situation.is_unheard || reporter.is_settled(now, claim) {
            greeter.baseline_w = Some(claim.baseline_w);
        }
        let (missed, attempt) = (greeter.missed(), greeter.attempt(now, &situation));
        self.orders.on_claimed(attempt.worth, &mut standing.tickets);
        self.has_tidings = self.contacts().has_tidings();
        let Contacts { id, greeter, relays, control_key, reporter, claim, .. } = self.contacts();
        for relay in (0..2).filter(|relay| attempt.awaited & 1 << relay != 0) {
            let hello = Hello {
                device: *id,
                boot: self.boot,
                counter: attempt.counter(relay),
                bundled: attempt.bundled,
                round_trip_ms: greeter.round_trip_ms,
                key_list: host.key_list(),
                claim: self.claim(),
                missed,
                lacks_acks: situation.is_unheard,
                is_steady: situation.is_unheard && reporter.is_settled(self.last_ack, claim),
                is_joining: self.orders.is_joining(now),
                held_by: attempt.held_by,
            };
            let flashed = greeter.tries.wrapping_add(u32::from(relay == 1 && attempt.awaited == BOTH));
            let server = if attempt.elsewhere { host.flashed_relay(flashed) } else { relays[relay] };
            host.send(Path { server: &server, bundled: attempt.bundled }, &hello.seal(control_key));
        }
        self.greet_at = now;
        if self.schedule.synced {
            self.contacts_mut().next_routine = self.next_routine(now);
            // Relays that are cut off from the other servers go on naming themselves.
            let is_unserved =
                now.ms_since(self.last_command) >= COMMAND_SILENCE_MS || self.orders.unnamed_relays == BOTH;
            let is_turn = situation.need < Need::Urgent || attempt.counter(0).is_multiple_of(DOUBTS);
            if attempt.elsewhere || is_unserved && is_turn && !situation.lacks_acks {
                self.join(self.contacts().owner, Servers::Relays, host);
            }
        }
    }

    fn next_routine(&self, now: DeviceTime) -> DeviceTime {
        let window = Window::of_ms(self.schedule.time_ms(now));
        self.schedule.local(self.contacts().greeter.next_routine(self.seat, window).start_ms())
    }

    fn on_new_pace(&mut self, now: DeviceTime) {
        let routine = self.next_routine(now).min(self.contacts().next_routine);
        (self.contacts_mut().next_routine, self.greet_at) = (routine, self.greet_at.min(routine));
    }

    /// Some device of the region has been revoked. It may be this one, and no prompt may have got through.
    #[cold]
    pub(super) fn on_recall(&mut self, now: DeviceTime) {
        if self.contacts_mut().greeter.end_rest() {
            self.on_new_pace(now);
        }
    }

    pub(super) fn on_notice(&mut self, notice: Notice) {
        if notice.device == self.contacts().id {
            self.contacts_mut().greeter.on_notice(notice);
        }
    }

    pub(super) fn on_welcome(&mut self, now: DeviceTime, welcome: &Welcome, host: &mut impl Host) {
        if welcome.counter == 0 {
            return self.ask_again(now, LOST_MS);
        }
        if welcome.boot != self.boot {
            return;
        }
        let Some((relay, attempt)) = self.contacts_mut().greeter.answered_by(now, welcome.counter) else {
            return;
        };
        let Contacts { id, relays, has_concentrator, .. } = self.contacts();
        if *has_concentrator && !attempt.bundled && !attempt.is_answered {
            let notice = Notice { says: Says::AnsweredDirect, device: *id, counter: welcome.counter };
            let server = if attempt.elsewhere { host.flashed_relay(0) } else { relays[relay] };
            host.send(Path { server: &server, bundled: true }, &notice.frame());
        }
        let round_trip_ms = now.ms_since(attempt.at);
        self.contacts_mut().is_held_up = round_trip_ms > HELD_UP_MS;
        let Some(place) = &welcome.place else {
            return self.on_turned_away(now, u8::from(!attempt.elsewhere) << relay, welcome.version);
        };
        if !self.schedule.synced && round_trip_ms > FIRST_ROUND_TRIP_MS {
            return;
        }
        let is_current = welcome.version >= self.contacts().route_version;
        if is_current {
            self.orders.join(now, place.region, place.feeder, &mut self.contacts.borrow_mut().standing);
        } else if self.contacts().is_turned_away {
            return;
        }
        let usual_ms = u64::from(self.contacts().greeter.round_trip_ms);
        if self.schedule.synced {
            self.schedule.correct(now, attempt.at, welcome.cluster_time, round_trip_ms <= usual_ms + 5);
            if is_current {
                self.change_seat(now, place.seat);
            }
        } else {
            self.attach(now, attempt.at, welcome.cluster_time, place.seat, host);
        }
        if let Some(ticket) = place.ticket {
            let Contacts { greeter, standing, .. } = self.contacts.borrow_mut();
            self.orders.on_ticket(
                place.feeder,
                attempt.at,
                Kept::new(ticket, attempt.at, attempt.worth),
                &mut standing.tickets,
            );
            greeter.set_life(ticket.life_s);
            self.on_new_pace(now);
        }
        if !attempt.elsewhere {
            let reading = (welcome.relay_boot, welcome.relay_clock);
            let is_adopted = self.orders.clocks.on_round_trip(relay, reading, attempt.at, now);
            // Commands go to the slowest links first, so the relays must hear when this one turns out to be quick.
            let was_misstated = 2 * round_trip_ms + SLOW_MS / 3 < usual_ms;
            if !(was_misstated || is_adopted && round_trip_ms > SLOW_MS) {
                self.contacts_mut().greeter.on_good_answer(relay);
            }
        }
        if !attempt.is_answered {
            self.contacts_mut().greeter.on_round_trip(round_trip_ms);
        }
        let Contacts { is_turned_away, turned_away_by, .. } = self.contacts.borrow_mut();
        (self.rank, *is_turned_away, *turned_away_by) = (place.rank, false, 0);
        let has_failed = self.contacts().greeter.has_concentrator_failed() && self.lacks_acks(now);
        self.bundled = attempt.bundled || (self.bundled && !has_failed);
        self.follow(now, welcome.version, Servers::Gateways, place.gateways, host);
        self.follow(now, welcome.version, Servers::Relays, place.relays, host);
        self.remind((relay, attempt.bundled), welcome.counter, host);
    }

    /// A relay with an older map may have missed an enrolment. Its word alone counts only while no gateway saves the readings.
    fn on_turned_away(&mut self, now: DeviceTime, by: u8, version: u64) {
        self.contacts_mut().is_turned_away = true;
        self.contacts_mut().turned_away_by |= by;
        let is_current = version >= self.contacts().route_version.max(1);
        if is_current {
            self.contacts_mut().take_version(version);
        }
        if is_current || self.contacts().turned_away_by == BOTH || self.unseated || self.lacks_acks(now) {
            self.orders.drop_tickets(&mut self.contacts.borrow_mut().standing.tickets);
        }
    }

    /// Takes the addresses of a route or a welcome, unless it knows a newer map.
    #[inline(never)]
    pub(super) fn follow(
        &mut self,
        now: DeviceTime,
        version: u64,
        servers: Servers,
        addresses: [SocketAddr; 2],
        host: &mut impl Host,
    ) {
        if version < self.contacts().route_version {
            return;
        }
        self.contacts_mut().take_version(version);
        if servers == Servers::Gateways {
            return self.use_gateways(now, addresses);
        }
        let known = core::mem::replace(&mut self.contacts_mut().relays, addresses);
        for relay in (0..2).filter(|&relay| known[relay] != addresses[relay]) {
            self.orders.clocks.forget(relay);
            self.contacts_mut().greeter.on_new_relay(relay);
        }
        if known != addresses {
            self.greet(now, host);
        }
    }

    #[cold]
    pub(super) fn on_key_list(
        &mut self,
        now: DeviceTime,
        list: &KeyList,
        host: &mut impl Host,
    ) -> Result<(), Rejected> {
        if list.number() <= host.key_list() {
            return Ok(());
        }
        let NewKeys { withdraws, keys: [telemetry_key, control_key] } = host.take_key_list(list)?;
        if withdraws == Withdrawn::LastSigner {
            self.orders.order.hold_until = self.orders.order.hold_until.min(now);
        }
        // A thief may have raised the fence, or a stop's stamp, out of any controller's reach.
        if withdraws != Withdrawn::Nothing {
            self.orders.start_over(now);
            self.orders.forget_stop(&mut self.contacts.borrow_mut().standing);
            host.save_stop(Stop::default());
        }
        if core::mem::replace(&mut self.telemetry_key, telemetry_key) != telemetry_key {
            // A thief may have raised the map's version. The device's rank changes with its key.
            let contacts = self.contacts_mut();
            (contacts.control_key, contacts.route_version) = (control_key, 0);
            (0..2).for_each(|relay| contacts.greeter.on_new_relay(relay));
            self.greet(now, host);
        }
        Ok(())
    }

    /// Takes the first seat and time since boot, and dates the readings taken without them.
    fn attach(
        &mut self,
        now: DeviceTime,
        asked: DeviceTime,
        told: ClusterTime,
        seat: Seat,
        host: &mut impl Host,
    ) {
        let last_blind_ms = self.backlog.count().checked_sub(1).map(|last| self.backlog.at(last).time_ms());
        (self.seat, self.last_ack) = (seat, now);
        self.schedule.set_phase(phase_ms(seat));
        self.schedule.sync(now, asked, told, last_blind_ms);
        for index in 0..self.backlog.count() {
            let sampled = DeviceTime(self.backlog.at(index).time_ms() * 1000);
            self.backlog.set_time_ms(index, self.schedule.time_ms(sampled));
            host.note(Event::Sampled(self.reading(self.backlog.at(index))));
        }
    }

    /// A reading counts on the seat that its window belongs to, so the old seat's readings go first.
    fn change_seat(&mut self, now: DeviceTime, seat: Seat) {
        let is_drained = self.backlog.count() > 0 && self.backlog.at(0).is(Status::Moved);
        if seat == self.seat || !(is_drained || self.unseated || now.ms_since(self.last_ack) >= STRANDED_MS) {
            return;
        }
        (self.seat, self.unseated) = (seat, false);
        self.schedule.set_phase(phase_ms(seat));
        self.report_soon();
        for index in 0..self.backlog.count() {
            if self.backlog.at(index).is(Status::Moved) {
                self.backlog.mark(index, Status::Unacked);
            }
        }
    }
}
