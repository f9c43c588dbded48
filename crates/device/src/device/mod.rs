//! One device: it samples, sends, resends, finds its gateway and obeys.

mod acks;
mod batches;
mod bypass;
mod greetings;
mod headroom;
mod plain;
mod readings;
mod reminders;
mod retries;

use core::borrow::BorrowMut;
use core::net::{Ipv4Addr, SocketAddr};

use nordlicht_wire::{
    Ack, Claim, Command, Credit, DeviceId, Interval, Key, KeyList, Kind, Notice, Reading, ReadingHead,
    Rejected, Route, Seat, Summons, WINDOW_MS, Welcome, Window, frames,
};

use self::bypass::Way;
pub use self::plain::{Chores, PlainWake, Reported};
pub use self::retries::LONGEST_FRAME;
use crate::greeter::Greeter;
use crate::holding::Holding;
use crate::orders::{Orders, Standing, Switched};
use crate::schedule::Schedule;
use crate::{Backlog, DeviceTime, Event, Held, Host, Ignored, Order, Path, Series, Stop, Terms};

/// Where no later reading can show that one was lost, it is sent again when it has gone unacked this long.
const RESEND_MS: u32 = 1200;
/// After this long without an ack, the device stops resending and asks the other gateway who the owner is.
const ACK_SILENCE_MS: u64 = 1000;
/// After this long without an ack it asks its relays too.
const LOST_MS: u64 = 3000;
/// Longer than a controller's takeover, and short enough to subscribe again before the setpoint lapses.
const COMMAND_SILENCE_MS: u64 = 900;

/// What a device starts with.
#[derive(Clone, Copy)]
pub struct Provision {
    pub id: DeviceId,
    pub telemetry_key: Key,
    pub control_key: Key,
    pub has_concentrator: bool,
    /// Until the first [`Device::set_claim`].
    pub claim: Claim,
    /// The last that [`Host::save_stop`] got.
    pub stop: Stop,
}

/// What a device needs only now and then: whom it talks to, and how far its greetings have come.
///
/// What joins, retries and headroom reports need comes first.
#[repr(C)]
pub struct Contacts {
    owner: SocketAddr,
    fallback: SocketAddr,
    /// When it last learnt of another owner.
    moved: DeviceTime,
    /// Keeps the nonces of joins, votes, batches and headroom reports apart.
    counter: u32,
    claim: Claim,
    reporter: headroom::Reporter,
    route_version: u64,
    /// What that was before it last leapt, and how often relays have yet to be told.
    former_version: u64,
    reminders: u8,
    control_key: Key,
    relays: [SocketAddr; 2],
    greeter: Greeter,
    next_routine: DeviceTime,
    /// When a signed command last came that the device could not apply.
    last_expired: Option<DeviceTime>,
    standing: Standing,
    id: DeviceId,
    trials: bypass::Trials,
    /// The last reading that it has sent since it began to batch.
    last_batched: Option<batches::Gist>,
    last_vote_mhz: u16,
    /// Until then it takes no carried readings, since a cluster that can't store them has refused one.
    carries_from: DeviceTime,
    has_concentrator: bool,
    /// The last welcome said that the device is not enrolled.
    is_turned_away: bool,
    /// A bit for each of its own relays that has said so, since any said otherwise.
    turned_away_by: u8,
    /// The last welcome was so slow that the way to the relays may be full.
    is_held_up: bool,
}

/// The fields are in the order of their use: commands, then sampling and acks.
#[repr(C)]
pub struct Device<B, C = Contacts> {
    orders: Orders,
    last_command: DeviceTime,
    /// Until then no greeting is due, unless acks or commands stop.
    greet_at: DeviceTime,
    contacts: C,
    rank: u8,
    bundled: bool,
    /// The oldest reading was lost: a newer one has been acked.
    overtaken: bool,
    /// A summary has settled readings since the last retry. So acks were lost, and older readings may be saved too.
    missed_acks: bool,
    /// That of the last headroom report, or 0 while it is outdated.
    edition: u8,
    /// A device votes from its first reading on, so that no command rests on devices that have yet to report.
    has_read: bool,
    credit: Credit,
    /// See [`Contacts::has_tidings`]. A copy lies here so that a device whose acks are late needs no look at its contacts.
    has_tidings: bool,
    batcher: batches::Batcher,
    boot: u32,
    telemetry_key: Key,
    schedule: Schedule,
    seat: Seat,
    /// A gateway has refused its seat, and has saved nothing since.
    unseated: bool,
    /// The windows until it reports its headroom.
    report_in: u8,
    way: Way,
    gone: acks::Gone,
    last_ack: DeviceTime,
    backlog: Holding<B>,
}

impl<B: Backlog> Device<B> {
    /// Starts in the safe default. `boot` must be higher than at any earlier start, and `backlog` empty.
    pub fn boot(provision: &Provision, boot: u32, now: DeviceTime, backlog: B) -> Self {
        Self::boot_with(provision, boot, now, backlog, |contacts| contacts)
    }
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// [`Device::boot`] for a host of many devices, which gains from keeping their [`Contacts`] elsewhere:
    /// `keep` may be `Box::new`.
    pub fn boot_with(
        provision: &Provision,
        boot: u32,
        now: DeviceTime,
        backlog: B,
        keep: impl FnOnce(Contacts) -> C,
    ) -> Self {
        let nowhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
        let contacts = Contacts {
            owner: nowhere,
            fallback: nowhere,
            moved: now,
            route_version: 0,
            former_version: 0,
            reminders: 0,
            control_key: provision.control_key,
            relays: [nowhere; 2],
            greeter: Greeter::new(now, provision.claim.baseline_w),
            next_routine: DeviceTime(u64::MAX),
            last_expired: None,
            claim: provision.claim,
            standing: Standing::new(provision.stop),
            id: provision.id,
            counter: 0,
            reporter: headroom::Reporter::new(boot),
            trials: bypass::Trials::default(),
            last_batched: None,
            last_vote_mhz: 0,
            carries_from: now,
            has_concentrator: provision.has_concentrator,
            is_turned_away: false,
            turned_away_by: 0,
            is_held_up: false,
        };
        let mut device = Self {
            orders: Orders::new(now),
            last_command: now,
            greet_at: now,
            telemetry_key: provision.telemetry_key,
            schedule: Schedule::new(now),
            seat: Seat::default(),
            boot,
            rank: u8::MAX,
            edition: 0,
            has_read: false,
            has_tidings: false,
            credit: Credit::whole(1),
            bundled: provision.has_concentrator,
            overtaken: false,
            missed_acks: false,
            unseated: false,
            report_in: 0,
            way: Way::Usual,
            last_ack: now,
            gone: acks::Gone::default(),
            batcher: batches::Batcher::default(),
            contacts: keep(contacts),
            backlog: Holding::new(backlog),
        };
        device.set_claim(now, provision.claim);
        device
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

    /// Whether it will send only to gateways until then, and only through its concentrator, unless it hears
    /// news, or has some to tell when its acks stop. A host of many devices may work out such wakes afterwards.
    #[inline(always)]
    pub fn is_quiet_until(&self, until: DeviceTime) -> bool {
        self.is_quiet_until_with(until, |_| None)
    }

    /// The same for a host that may know the range of a sample beforehand. A voter is then quiet between its votes, as long as
    /// no command's summons calls for one of those frequencies.
    #[inline(always)]
    pub fn is_quiet_until_with(
        &self,
        until: DeviceTime,
        foresee_mhz: impl FnOnce(DeviceTime) -> Option<[u16; 2]>,
    ) -> bool {
        self.schedule.synced
            && self.way == Way::Usual
            && self.bundled
            && self.order(until).is_some()
            && until < self.greet_at.min(self.last_command.plus_ms(COMMAND_SILENCE_MS))
            && !self.may_stray_by(until)
            && (!self.votes(until) || self.skips_votes_until(until, foresee_mhz))
    }

    fn skips_votes_until(
        &self,
        until: DeviceTime,
        foresee_mhz: impl FnOnce(DeviceTime) -> Option<[u16; 2]>,
    ) -> bool {
        let due = self.schedule.next_leading();
        let (summons, window) = (self.orders.summons(until), Window::of_ms(self.schedule.time_ms(due)));
        let skips = |mhz| !summons.calls_for(self.rank, self.seat, window, mhz);
        until < due.plus_ms(WINDOW_MS)
            && skips(summons.estimate_mhz)
            && foresee_mhz(due).is_some_and(|ends| ends.into_iter().all(skips))
    }

    /// Whether a command has given it cause to vote or greet.
    #[inline(always)]
    pub fn turns_to_relays(&self, now: DeviceTime) -> bool {
        self.is_active(now) || now >= self.greet_at
    }

    /// Which commands make it a voter: see [`nordlicht_wire::Summons`]. Only a welcome changes it.
    #[inline]
    pub fn rank(&self) -> u8 {
        self.rank
    }

    /// It takes effect with the next window that has not been scheduled.
    #[inline]
    pub fn set_interval(&mut self, interval: Interval) {
        self.schedule.wanted = interval;
    }

    /// The device's seat and gateway, once a relay has named them.
    pub fn attachment(&self) -> Option<(Seat, Path<'_>)> {
        self.schedule.synced.then(|| (self.seat, self.to_gateway(&self.contacts().owner)))
    }

    /// Only a key list changes it.
    #[inline]
    pub fn telemetry_key(&self) -> &Key {
        &self.telemetry_key
    }

    pub fn backlog(&self) -> &B {
        self.backlog.all()
    }

    /// The readings that have a sample time and no verdict, oldest first.
    pub fn unacked(&self) -> impl DoubleEndedIterator<Item = Reading> + '_ {
        let count = if self.schedule.synced { self.backlog.count() } else { 0 };
        let held = (0..count).map(|index| self.backlog.at(index));
        held.filter(|held| !held.is_settled()).map(|held| self.reading(held))
    }

    /// Samples if a slot is due, and does what else is due with it.
    #[inline(always)]
    pub fn wake(&mut self, now: DeviceTime, host: &mut impl Host) {
        let Some(slot) = self.schedule.take(now) else { return };
        if self.backlog.count() <= self.batcher.unsent.into() {
            // Nothing is awaited, so silence means nothing.
            self.last_ack = now;
        } else if slot.leads
            && (self.overtaken
                || slot.time_ms.saturating_sub(self.backlog.oldest_ms()) >= u64::from(RESEND_MS))
        {
            self.tend_backlog(now, &slot, host);
        }
        if self.schedule.may_sample(&slot) {
            self.sample(now, &slot, host);
        }
        self.do_chores(Chores { now, slot }, host);
    }

    /// The end of [`Self::wake`].
    #[inline(always)]
    pub fn do_chores(&mut self, Chores { now, slot }: Chores, host: &mut impl Host) {
        let unacked = self.lacks_acks(now);
        self.batcher.is_on &= !unacked;
        if self.batcher.unsent > 0 {
            self.tend_batch(now, &slot, host);
        }
        if unacked {
            self.report_soon();
        } else if slot.leads {
            self.tend_headroom(now, Window::of_ms(slot.time_ms), host);
        }
        if slot.leads && self.may_try_other_way(now) {
            self.try_other_way(now, Window::of_ms(slot.time_ms), host);
        }
        if slot.leads && self.must_seek(now, slot.time_ms) {
            self.seek(now, Window::of_ms(slot.time_ms), host);
        }
    }

    /// Takes a datagram from anywhere. Only what is authenticated changes anything.
    #[inline]
    pub fn receive(&mut self, now: DeviceTime, datagram: &[u8], host: &mut impl Host) {
        for frame in frames(datagram) {
            let outcome = frame.and_then(|(kind, frame)| match kind {
                Kind::Ack => {
                    self.receive_ack(now, frame, host);
                    Ok(())
                }
                Kind::Route => {
                    Route::open(frame, &self.telemetry_key).map(|route| self.on_route(now, &route, host))
                }
                Kind::Welcome => Welcome::open(frame, &self.contacts().control_key)
                    .map(|welcome| self.on_welcome(now, &welcome, host)),
                Kind::Command => {
                    Command::parse(frame).map(|command| self.receive_command(&Terms::of(command), host))
                }
                Kind::Notice => Notice::parse(frame).map(|notice| self.on_notice(notice)),
                Kind::KeyList => KeyList::parse(frame).and_then(|list| self.on_key_list(now, &list, host)),
                _ => Err(Rejected::Malformed),
            });
            if let Err(rejected) = outcome {
                host.note(Event::Rejected(rejected));
            }
        }
    }

    /// [`Self::receive`], for one frame that claims to be an ack.
    #[inline(always)]
    pub fn receive_ack(&mut self, now: DeviceTime, frame: &[u8], host: &mut impl Host) {
        match Ack::open(frame, &self.telemetry_key) {
            Ok(ack) => self.on_ack(now, &ack, |event| host.note(event)),
            Err(rejected) => host.note(Event::Rejected(rejected)),
        }
    }

    /// [`Self::receive`], for a datagram that is already parsed.
    #[inline(always)]
    pub fn receive_command(&mut self, terms: &Terms<'_>, host: &mut impl Host) {
        let command = &terms.command;
        let feeder = match self.orders.wants(command) {
            Ok(feeder) => feeder,
            Err(ignored) => return host.note(Event::Ignored(ignored)),
        };
        if !host.is_signed(command) {
            return host.note(Event::Rejected(Rejected::Forged));
        }
        // A microcontroller may have spent longer on the signature than the issuer's lease had left.
        let (now, mut unsaved) = (host.now(), None);
        let (was_uncounted, standing) =
            (self.orders.is_uncounted(), &mut self.contacts.borrow_mut().standing);
        let outcome = self.orders.apply(now, (terms, feeder), standing, |Switched { new_stop, is_news }| {
            unsaved = new_stop;
            if is_news {
                self.greet_at = now;
            }
        });
        if outcome == Err(Ignored::Expired) {
            self.on_expired(now);
        } else if outcome.is_ok() || !was_uncounted {
            // A new ticket takes some 400 ms to be counted, so the first command without it is no cause to greet.
            self.last_command = now;
        }
        if terms.recalls {
            self.on_recall(now);
        }
        let lacks_relay = self.orders.unnamed_relays != 0 && self.is_active(now);
        if lacks_relay || self.orders.is_uncounted() {
            self.greet_at = now;
        }
        host.note(outcome.map_or_else(Event::Ignored, |()| Event::Applied(self.orders.order)));
        if let Some(stop) = unsaved {
            host.save_stop(stop);
        }
    }

    /// [`Self::receive_command`] for commands of a series, in the order in which the device has `heard` them. It applies
    /// them while it follows an order, up to the first that needs more than dating. That one is left to the host.
    ///
    /// `on_applied` gets the [`Order::activation`] of each. None is overruled, and none gives the device cause to greet.
    #[inline(always)]
    pub fn receive_series<T>(
        &mut self,
        series: &Series<'_>,
        heard: &[T],
        place_and_time: impl Fn(&T) -> (usize, DeviceTime),
        on_applied: impl FnMut(&T, i16),
    ) {
        let needed_relays = if self.may_be_active_in(series) { 0b11 } else { 0 };
        if let Some(now) =
            self.orders.apply_series((series, needed_relays), heard, place_and_time, on_applied)
        {
            self.last_command = now;
        }
    }

    /// Whether [`Self::turns_to_relays`] may hold after a command that [`Self::receive_series`] applies by `until`.
    #[inline(always)]
    pub fn may_turn_to_relays(&self, series: &Series<'_>, until: DeviceTime) -> bool {
        self.may_be_active_in(series) || until >= self.greet_at
    }

    #[inline(always)]
    fn may_be_active_in(&self, series: &Series<'_>) -> bool {
        !self.bundled || Summons { quota: series.most_quota, ..Summons::NONE }.is_member(self.rank)
    }

    /// Whether a gateway or the relays have gone silent, or a greeting may be due.
    #[inline(always)]
    fn must_seek(&self, now: DeviceTime, time_ms: u64) -> bool {
        now >= self.last_ack.plus_ms(ACK_SILENCE_MS)
            || now >= self.last_command.plus_ms(COMMAND_SILENCE_MS)
            || now >= self.greet_at
            || self.is_unheard(time_ms, ACK_SILENCE_MS)
    }

    #[inline]
    fn votes(&self, now: DeviceTime) -> bool {
        self.orders.summons(now).is_member(self.rank)
    }

    /// Whether it needs its own relays, and not only a concentrator that its neighbours keep subscribed.
    #[inline]
    fn is_active(&self, now: DeviceTime) -> bool {
        !self.bundled || self.votes(now) || self.orders.is_uncounted()
    }

    fn next_counter(&mut self) -> u32 {
        let counter = &mut self.contacts_mut().counter;
        *counter = counter.checked_add(1).expect("a boot lasts under 18 years");
        *counter
    }

    /// For a host of many devices to prefetch.
    #[inline]
    pub fn contacts(&self) -> &Contacts {
        self.contacts.borrow()
    }

    fn contacts_mut(&mut self) -> &mut Contacts {
        self.contacts.borrow_mut()
    }

    #[inline]
    fn to_gateway<'a>(&self, server: &'a SocketAddr) -> Path<'a> {
        Path { server, bundled: self.bundles_readings() }
    }

    #[inline]
    fn bundles_readings(&self) -> bool {
        self.bundled && self.way != Way::Bypass
    }

    #[inline(always)]
    fn reading(&self, held: &Held) -> Reading {
        let head = ReadingHead {
            seat: self.seat,
            time_ms: held.time_ms(),
            interval: held.interval(),
            boot: self.boot,
            report: held.edition(),
        };
        Reading { head, values: held.values() }
    }
}
