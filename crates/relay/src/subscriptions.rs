//! Where each device of a feeder listens, and whether the feeder's other relay can be trusted to reach it too.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Listener;
use nordlicht_runtime::prefetch_at;
use nordlicht_wire::{FeederId, Hello, RegionId, SeatId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::dispatch::{Thrift, Update};
use crate::habit::Habit;
use crate::misses::Misses;

/// A device greets each of its relays at least every 80 s.
pub const LIFETIME: Duration = Duration::from_secs(100);
/// For a feeder that is not this relay's. The device moves on, unless it has a newer map than the relay.
const GUEST_LIFETIME: Duration = Duration::from_secs(3);
/// A concentrator's devices greet at least every 2 s, and far more often while a relay sheds their hellos.
const CONCENTRATOR_HEARD: Duration = Duration::from_millis(2500);
/// A link of unknown speed, or a concentrator, which has links of every speed behind it.
pub const SLOWEST: u8 = 100;
/// A device takes a command for older than it is by a round trip, and by 2 ms for each second since. After 40 s, one with
/// this round trip is as far off as a mobile one after 20.
const QUICK_MS: u8 = 40;
/// Among so many, some greet every few seconds.
const MANY_NEIGHBOURS: u32 = 50;

#[derive(Clone, Copy, Default)]
struct Seat {
    /// The (boot, counter) of its last hello.
    greeted: (u32, u32),
    /// One more than its index in `listeners`, or 0.
    listener: u32,
}

/// A direct device, or a concentrator.
struct Subscriber {
    address: SocketAddr,
    /// Free for reuse at 0, so there are never more listeners than seats.
    seats: u32,
    round_trip_ms: u8,
    /// It is direct, and at its last hello had no complaint about the present partner. A concentrator always gets both
    /// relays' copies, since one lost datagram would be lost to all of its devices.
    hears_partner: bool,
    is_concentrator: bool,
    /// The rank of its first relay.
    half: u8,
    habit: Habit,
    heard: Mono,
    until: Mono,
    /// What the dispatch was last told of it.
    listed: Option<(Listener, Thrift)>,
}

/// Each change to its listeners adds an [`Update`] for the dispatch: one of a hello at once, and all others in [`Self::review`].
#[derive(Default)]
pub struct Subscriptions {
    feeder: FeederId,
    region: RegionId,
    seats: Vec<Seat>,
    listeners: Vec<Subscriber>,
    by_address: FxHashMap<SocketAddr, u32>,
    free: Vec<u32>,
    /// Which of the feeder's two relays this is, if either.
    rank: Option<u8>,
    partner: Option<u16>,
    misses: Misses,
    /// Until when a concentrator of the feeder counts as working.
    concentrator_until: Mono,
    /// The seats whose direct hellos were shed since then, each with its address and the time. If the concentrator has
    /// died they need commands, and may not ask again for half a minute.
    stranded: FxHashMap<SeatId, (SocketAddr, Mono)>,
    /// The addresses that the dispatch has only for the sake of those.
    listed_stranded: FxHashSet<SocketAddr>,
    /// Until then no review would change anything.
    review_at: Mono,
}

/// What a hello did.
#[derive(PartialEq, Eq)]
pub enum Greeting {
    Replayed,
    Refreshed,
    /// It changed what all of the feeder's listeners need, so a review is due.
    ChangedTrust,
}

impl Subscriptions {
    pub fn new(feeder: FeederId, region: RegionId) -> Self {
        Self { feeder, region, ..Self::default() }
    }

    /// Guests become subscribers when the feeder comes to this relay. Subscribers stay when it goes, since they
    /// hear of that only at their next greeting.
    pub fn set_relays(&mut self, me: u16, relays: &[u16]) {
        let rank = relays.iter().position(|relay| *relay == me).map(|rank| rank as u8);
        let partner = rank.and(relays.iter().copied().find(|relay| *relay != me));
        if (rank, partner) != (self.rank, self.partner) {
            self.review_at = Mono(0);
        }
        if std::mem::replace(&mut self.partner, partner) != partner {
            // A NAT lets a new relay through only once the device has greeted it.
            self.listeners.iter_mut().for_each(|it| (it.hears_partner, it.habit) = (false, Habit::default()));
        }
        if std::mem::replace(&mut self.rank, rank).is_none() && rank.is_some() {
            self.listeners.iter_mut().for_each(|listener| listener.until = listener.heard + LIFETIME);
        }
    }

    #[inline]
    pub fn prefetch(&self, index: SeatId) {
        prefetch_at(&self.seats, index as usize);
        prefetch_at(&self.listeners, 0);
    }

    /// Takes an authenticated hello of an enrolled seat. It can move only that seat. Unless it is replayed, call
    /// [`Self::on_welcome`] next.
    pub fn on_hello(
        &mut self,
        now: Mono,
        (index, hello, from): (SeatId, &Hello, SocketAddr),
        updates: &mut VecDeque<Update>,
    ) -> Greeting {
        let seat = *self.seat(index);
        if (hello.boot, hello.counter) <= seat.greeted {
            return Greeting::Replayed;
        }
        let (mut greeting, misses_partner) =
            (Greeting::Refreshed, self.word_on_partner(hello).is_some_and(|it| it.1));
        if hello.bundled {
            self.on_concentrator(now);
        } else {
            self.stranded.remove(&index);
            if self.misses.note(misses_partner) {
                (greeting, self.review_at) = (Greeting::ChangedTrust, now);
            }
        }
        let before = seat.listener.checked_sub(1);
        let slot =
            before.filter(|&slot| self.listeners[slot as usize].address == from).unwrap_or_else(|| {
                before.into_iter().for_each(|slot| self.leave(now, slot, updates));
                self.join(now, from)
            });
        let listener = &mut self.listeners[slot as usize];
        (listener.heard, listener.round_trip_ms) = (now, hello.round_trip_ms);
        listener.hears_partner = !hello.bundled && !misses_partner;
        listener.is_concentrator = hello.bundled;
        // Both relays must agree on it, and a NAT may show each of them another address.
        listener.half = if listener.seats == 1 { index.count_ones() as u8 & 1 } else { half(from) };
        listener.until =
            listener.until.max(now + if self.rank.is_some() { LIFETIME } else { GUEST_LIFETIME });
        self.review_at = self.review_at.min(listener.until);
        *self.seat(index) = Seat { greeted: (hello.boot, hello.counter), listener: slot + 1 };
        greeting
    }

    /// Takes the life of the ticket that a seat's hello has got, if any.
    pub fn on_welcome(
        &mut self,
        now: Mono,
        (index, hello): (SeatId, &Hello),
        life_s: Option<u8>,
        updates: &mut VecDeque<Update>,
    ) {
        let slot = self.seats[index as usize].listener - 1;
        let listener = &mut self.listeners[slot as usize];
        if let Some(life_s) = life_s.filter(|_| !hello.bundled) {
            listener.habit.on_welcome(now, life_s, hello.missed.contains(&true));
        }
        self.list(now, slot, updates);
        let listed = self.listeners[slot as usize].listed.filter(|(_, thrift)| *thrift > Thrift::None);
        updates.extend(listed.map(|(it, _)| Update::Greeted(self.region, it.feeder, it.address)));
    }

    /// The other relay, and whether a direct hello misses its answer.
    pub fn word_on_partner(&self, hello: &Hello) -> Option<(u16, bool)> {
        let partner = self.partner.filter(|_| !hello.bundled)?;
        Some((partner, hello.missed[usize::from(self.rank == Some(0))]))
    }

    /// Takes an authenticated direct hello that gets no answer.
    pub fn on_shed_hello(&mut self, now: Mono, index: SeatId, hello: &Hello, from: SocketAddr) {
        let seat = self.seat(index);
        if (hello.boot, hello.counter) > seat.greeted {
            seat.greeted = (hello.boot, hello.counter);
            self.stranded.insert(index, (from, now));
        }
    }

    /// Takes a bundled hello that may be shed unchecked. So it counts only from where a genuine one has come.
    pub fn on_bundle(&mut self, now: Mono, from: SocketAddr) {
        if self.concentrator_until > Mono(0) && self.by_address.contains_key(&from) {
            self.on_concentrator(now);
        }
    }

    fn on_concentrator(&mut self, now: Mono) {
        self.concentrator_until = now + CONCENTRATOR_HEARD;
        if !self.stranded.is_empty() {
            self.stranded = FxHashMap::default();
        }
    }

    pub fn hears_concentrator(&self, now: Mono) -> bool {
        now < self.concentrator_until
    }

    /// Whether this direct hello would take its seat away from a concentrator, be that alive or dead.
    pub fn would_desert(&self, index: SeatId, from: SocketAddr) -> bool {
        self.concentrator_until > Mono(0) && self.listener(index).is_none_or(|it| it.address != from)
    }

    /// Ends the subscriptions that have run out, and follows all that no one listener's hello has changed.
    pub fn review(&mut self, now: Mono, updates: &mut VecDeque<Update>) {
        if now >= self.review_at {
            (0..self.listeners.len() as u32).for_each(|slot| self.list(now, slot, updates));
            let live = self.listeners.iter().filter(|it| it.listed.is_some());
            self.review_at = live.map(|it| it.until).min().unwrap_or(Mono(u64::MAX));
        }
        if self.stranded.is_empty() && self.listed_stranded.is_empty() {
            return;
        }
        self.stranded.retain(|_, (_, heard)| now.since(*heard) < LIFETIME);
        let is_listed = |address: &SocketAddr| {
            self.by_address.get(address).is_some_and(|slot| self.listeners[*slot as usize].listed.is_some())
        };
        let stranded = self.stranded.values().map(|(address, _)| *address);
        let stranded =
            FxHashSet::from_iter(stranded.filter(|it| !self.hears_concentrator(now) && !is_listed(it)));
        let gone = self.listed_stranded.difference(&stranded);
        updates.extend(gone.map(|address| Update::Gone(self.region, self.feeder, *address)));
        let new = stranded.difference(&self.listed_stranded).map(|it| self.stranger(*it, half(*it)));
        updates.extend(new.map(|listener| Update::Listed(self.region, listener, Thrift::None)));
        self.listed_stranded = stranded;
    }

    /// Tells the dispatch of a subscriber, if it is to be served otherwise than so far.
    fn list(&mut self, now: Mono, slot: u32, updates: &mut VecDeque<Update>) {
        let subscriber = &self.listeners[slot as usize];
        let listed = (subscriber.seats > 0 && now < subscriber.until).then(|| self.listing(subscriber));
        if listed != subscriber.listed {
            self.listed_stranded.remove(&subscriber.address);
            updates.push_back(match listed {
                Some((listener, thrift)) => Update::Listed(self.region, listener, thrift),
                None => Update::Gone(self.region, self.feeder, subscriber.address),
            });
            self.listeners[slot as usize].listed = listed;
        }
    }

    fn listing(&self, subscriber: &Subscriber) -> (Listener, Thrift) {
        let Subscriber { address, seats, round_trip_ms, hears_partner, half, habit, .. } = *subscriber;
        let is_known = seats == 1 && round_trip_ms > 0;
        let round_trip_ms = if is_known { round_trip_ms.min(SLOWEST) } else { SLOWEST };
        let partner = self.partner.filter(|_| hears_partner && !self.misses.are_many());
        let thrift = match partner.filter(|_| seats == 1) {
            None => Thrift::None,
            Some(_) if round_trip_ms <= QUICK_MS => habit.thrift,
            // Slow links are mobile ones, which lose the most.
            Some(_) => habit.thrift.min(Thrift::SecondCopies),
        };
        (Listener { round_trip_ms, partner, ..self.stranger(address, half) }, thrift)
    }

    pub fn concentrators(&self, now: Mono) -> impl Iterator<Item = Listener> {
        let listeners = if self.concentrator_until > Mono(0) { &self.listeners[..] } else { &[] };
        let live = listeners.iter().filter(move |it| it.is_concentrator && it.seats > 0 && now < it.until);
        live.map(move |it| self.stranger(it.address, it.half))
    }

    /// Where its last hello came from. A device that has greeted only the other relay may be behind any concentrator.
    pub fn ways_to(&self, now: Mono, index: SeatId) -> impl Iterator<Item = SocketAddr> {
        let own = self.listener(index).map(|it| it.address);
        let shared = own.is_none().then(|| self.concentrators(now));
        shared.into_iter().flatten().map(|it| it.address).chain(own)
    }

    fn listener(&self, index: SeatId) -> Option<&Subscriber> {
        Some(&self.listeners[self.seats.get(index as usize)?.listener.checked_sub(1)? as usize])
    }

    /// A listener of which it knows only the address.
    fn stranger(&self, address: SocketAddr, half: u8) -> Listener {
        Listener {
            address,
            feeder: self.feeder,
            round_trip_ms: SLOWEST,
            is_first: self.rank == Some(half),
            partner: None,
        }
    }

    /// Whether a seat's commands would come as well if it greeted half as often: its neighbours keep their concentrator
    /// subscribed, and its link leaves time for the drift of its clock.
    pub fn may_rest(&self, index: SeatId, hello: &Hello) -> bool {
        hello.bundled
            && (1..=QUICK_MS).contains(&hello.round_trip_ms)
            && self.listener(index).is_some_and(|it| it.seats >= MANY_NEIGHBOURS)
    }

    fn seat(&mut self, index: SeatId) -> &mut Seat {
        if self.seats.len() <= index as usize {
            self.seats.resize(index as usize + 1, Seat::default());
        }
        &mut self.seats[index as usize]
    }

    fn leave(&mut self, now: Mono, slot: u32, updates: &mut VecDeque<Update>) {
        let listener = &mut self.listeners[slot as usize];
        listener.seats -= 1;
        if listener.seats == 0 {
            self.by_address.remove(&listener.address);
            self.free.push(slot);
        } else {
            // Its first relay was not chosen by the seat that is left.
            listener.hears_partner = false;
        }
        self.list(now, slot, updates);
    }

    fn join(&mut self, now: Mono, address: SocketAddr) -> u32 {
        let slot = *self.by_address.entry(address).or_insert_with(|| {
            let listener = Subscriber {
                address,
                seats: 0,
                round_trip_ms: 0,
                hears_partner: false,
                is_concentrator: false,
                half: 0,
                habit: Habit::default(),
                heard: now,
                until: now,
                listed: None,
            };
            let slot = self.free.pop().unwrap_or(self.listeners.len() as u32);
            match self.listeners.get_mut(slot as usize) {
                Some(freed) => *freed = listener,
                None => self.listeners.push(listener),
            }
            slot
        });
        self.listeners[slot as usize].seats += 1;
        slot
    }
}

/// Splits in two halves the listeners that are not one known seat's.
fn half(address: SocketAddr) -> u8 {
    let host = match address {
        SocketAddr::V4(address) => address.ip().to_bits().count_ones(),
        SocketAddr::V6(address) => address.ip().to_bits().count_ones(),
    };
    ((host + address.port().count_ones()) & 1) as u8
}
