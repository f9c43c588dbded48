//! Where each device of a feeder listens, and whether the feeder's other relay can be trusted to reach it too.

use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Listener;
use nordlicht_runtime::prefetch_at;
use nordlicht_wire::{FeederId, Hello, SeatId};
use rustc_hash::FxHashMap;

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
/// If so many of a feeder's last 16 direct hellos miss the other relay's answer, that is more than chance loss.
const MISSES: u32 = 4;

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
    heard: Mono,
    until: Mono,
}

#[derive(Default)]
pub struct Subscriptions {
    seats: Vec<Seat>,
    listeners: Vec<Subscriber>,
    by_address: FxHashMap<SocketAddr, u32>,
    free: Vec<u32>,
    /// Which of the feeder's two relays this is, if either.
    rank: Option<u8>,
    partner: Option<u16>,
    /// A bit for each of the last direct hellos that missed the partner's answer.
    misses: u16,
    /// Until when a concentrator of the feeder counts as working.
    concentrator_until: Mono,
    /// The seats whose direct hellos were shed since then, each with its address and the time. If the concentrator has
    /// died they need commands, and may not ask again for half a minute.
    stranded: FxHashMap<SeatId, (SocketAddr, Mono)>,
}

/// What a hello did.
#[derive(PartialEq, Eq)]
pub enum Greeting {
    Replayed,
    Refreshed,
    /// The listeners changed.
    Subscribed,
}

impl Subscriptions {
    /// Guests become subscribers when the feeder comes to this relay. Subscribers stay when it goes, since they
    /// hear of that only at their next greeting.
    pub fn set_relays(&mut self, me: u16, relays: &[u16]) {
        let rank = relays.iter().position(|relay| *relay == me).map(|rank| rank as u8);
        let partner = rank.and(relays.iter().copied().find(|relay| *relay != me));
        if std::mem::replace(&mut self.partner, partner) != partner {
            // A NAT lets a new relay through only once the device has greeted it.
            self.listeners.iter_mut().for_each(|listener| listener.hears_partner = false);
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

    /// Takes an authenticated hello of an enrolled seat. It can move only that seat.
    pub fn on_hello(&mut self, now: Mono, index: SeatId, hello: &Hello, from: SocketAddr) -> Greeting {
        let seat = *self.seat(index);
        if (hello.boot, hello.counter) <= seat.greeted {
            return Greeting::Replayed;
        }
        let (trusted, misses_partner) =
            (self.trusted_partner(), hello.missed[usize::from(self.rank == Some(0))]);
        if hello.bundled {
            self.on_concentrator(now);
        } else {
            self.misses = self.misses << 1 | u16::from(misses_partner);
            self.stranded.remove(&index);
        }
        let before = seat.listener.checked_sub(1);
        let mut news = trusted != self.trusted_partner();
        let slot =
            before.filter(|&slot| self.listeners[slot as usize].address == from).unwrap_or_else(|| {
                news |= before.is_some_and(|slot| self.leave(slot));
                let slot = self.join(now, from);
                news |= self.listeners[slot as usize].seats == 1;
                slot
            });
        let listener = &mut self.listeners[slot as usize];
        news |= now >= listener.until || (listener.seats == 1 && listener.round_trip_ms == 0);
        (listener.heard, listener.round_trip_ms) = (now, hello.round_trip_ms);
        listener.hears_partner = !hello.bundled && !misses_partner;
        listener.is_concentrator = hello.bundled;
        // Both relays must agree on it, and a NAT may show each of them another address.
        listener.half = if listener.seats == 1 { index.count_ones() as u8 & 1 } else { half(from) };
        listener.until =
            listener.until.max(now + if self.rank.is_some() { LIFETIME } else { GUEST_LIFETIME });
        *self.seat(index) = Seat { greeted: (hello.boot, hello.counter), listener: slot + 1 };
        if news { Greeting::Subscribed } else { Greeting::Refreshed }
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
        (self.concentrator_until, self.stranded) = (now + CONCENTRATOR_HEARD, FxHashMap::default());
    }

    pub fn hears_concentrator(&self, now: Mono) -> bool {
        now < self.concentrator_until
    }

    /// Whether this direct hello would take its seat away from a concentrator, be that alive or dead.
    pub fn would_desert(&self, index: SeatId, from: SocketAddr) -> bool {
        self.concentrator_until > Mono(0) && self.listener(index).is_none_or(|it| it.address != from)
    }

    /// Appends the live listeners.
    pub fn deliveries(&self, now: Mono, feeder: FeederId, all: &mut Vec<Listener>) {
        for listener in self.listeners.iter().filter(|listener| listener.seats > 0 && now < listener.until) {
            let is_known = listener.seats == 1 && listener.round_trip_ms > 0;
            let round_trip_ms = if is_known { listener.round_trip_ms.min(SLOWEST) } else { SLOWEST };
            let (address, partner) =
                (listener.address, self.trusted_partner().filter(|_| listener.hears_partner));
            let is_first = self.rank == Some(listener.half);
            all.push(Listener { address, feeder, round_trip_ms, is_first, partner });
        }
        if !self.hears_concentrator(now) {
            let stranded = self.stranded.values().filter(|(_, heard)| now.since(*heard) < LIFETIME);
            all.extend(stranded.map(|&(address, _)| self.stranger(address, feeder, half(address))));
        }
    }

    pub fn concentrators(&self, now: Mono, feeder: FeederId) -> impl Iterator<Item = Listener> {
        let listeners = if self.concentrator_until > Mono(0) { &self.listeners[..] } else { &[] };
        let live = listeners.iter().filter(move |it| it.is_concentrator && it.seats > 0 && now < it.until);
        live.map(move |it| self.stranger(it.address, feeder, it.half))
    }

    /// Where its last hello came from. A device that has greeted only the other relay may be behind any concentrator.
    pub fn ways_to(&self, now: Mono, seat: nordlicht_wire::Seat) -> impl Iterator<Item = SocketAddr> {
        let own = self.listener(seat.index).map(|it| it.address);
        let shared = own.is_none().then(|| self.concentrators(now, seat.feeder));
        shared.into_iter().flatten().map(|it| it.address).chain(own)
    }

    fn listener(&self, index: SeatId) -> Option<&Subscriber> {
        Some(&self.listeners[self.seats.get(index as usize)?.listener.checked_sub(1)? as usize])
    }

    /// A listener of which it knows only the address.
    fn stranger(&self, address: SocketAddr, feeder: FeederId, half: u8) -> Listener {
        Listener { address, feeder, round_trip_ms: SLOWEST, is_first: self.rank == Some(half), partner: None }
    }

    /// Whether a seat's commands would come as well if it greeted half as often: its neighbours keep their concentrator
    /// subscribed, and its link leaves time for the drift of its clock.
    pub fn may_rest(&self, index: SeatId, hello: &Hello) -> bool {
        hello.bundled
            && (1..=QUICK_MS).contains(&hello.round_trip_ms)
            && self.listener(index).is_some_and(|it| it.seats >= MANY_NEIGHBOURS)
    }

    fn trusted_partner(&self) -> Option<u16> {
        self.partner.filter(|_| self.misses.count_ones() < MISSES)
    }

    fn seat(&mut self, index: SeatId) -> &mut Seat {
        if self.seats.len() <= index as usize {
            self.seats.resize(index as usize + 1, Seat::default());
        }
        &mut self.seats[index as usize]
    }

    /// Says whether that was the listener's last seat.
    fn leave(&mut self, slot: u32) -> bool {
        let listener = &mut self.listeners[slot as usize];
        listener.seats -= 1;
        if listener.seats == 0 {
            self.by_address.remove(&listener.address);
            self.free.push(slot);
        }
        listener.seats == 0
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
                heard: now,
                until: now,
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
