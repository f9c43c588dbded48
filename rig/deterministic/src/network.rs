//! Everything in transit, and what the faults do to it.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use nordlicht_core::disk::MemoryDisk;
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{Lane, Message, Role};
use nordlicht_wire::Window;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::constants::WALL_AT_START_US;
use crate::fault::{Fault, Ways};
use crate::party::{End, Party};
use crate::{MS, Micros};

#[derive(Clone)]
pub enum Payload {
    Message(Box<Message>),
    Datagram(Vec<u8>),
    /// A frame for a concentrator to pass on to this server.
    Envelope(SocketAddr, Vec<u8>),
}

pub struct Packet {
    pub from: End,
    pub to: End,
    pub payload: Payload,
}

pub struct Network {
    pub now: Micros,
    pub rng: SmallRng,
    /// The faults in force.
    pub faults: Vec<Fault>,
    /// The object store, for seeds that have an archive.
    pub archive: MemoryDisk,
    transit: BTreeMap<(Micros, u64), Packet>,
    sent: u64,
    /// The last arrival on each stream, which nothing overtakes.
    streams: BTreeMap<(End, End), Micros>,
}

impl Network {
    pub fn new(rng: SmallRng) -> Self {
        Self {
            now: 0,
            rng,
            faults: Vec::new(),
            archive: MemoryDisk::new(),
            transit: BTreeMap::new(),
            sent: 0,
            streams: BTreeMap::new(),
        }
    }

    /// The delay that cuts add, or `None` if one loses everything.
    pub fn cut(&self, from: End, to: End) -> Option<Micros> {
        // A concentrator is on its devices' side of every cut.
        if !matches!(from, End::Node(_)) && !matches!(to, End::Node(_)) {
            return Some(0);
        }
        let includes = |party: Option<Party>, end| party.is_none_or(|party| party.includes(end));
        self.faults.iter().try_fold(0, |sum, fault| match *fault {
            Fault::Cut { from: a, to: b, delay } if includes(a, from) && includes(b, to) => {
                Some(sum + delay?)
            }
            _ => Some(sum),
        })
    }

    pub fn send(&mut self, from: End, to: End, payload: Payload) {
        let Some(mut delay) = self.cut(from, to) else { return };
        delay += match (from, to) {
            (End::Device(_, id), _) | (_, End::Device(_, id)) if id % 10 == 0 => {
                self.rng.random_range(24 * MS..40 * MS)
            }
            (End::Device(..), _) | (_, End::Device(..)) => self.rng.random_range(4 * MS..12 * MS),
            _ => self.rng.random_range(100..3 * MS),
        };
        let weather =
            self.faults.iter().find_map(|it| if let Fault::BadWeather(p) = it { Some(*p) } else { None });
        let mut strikes =
            |one_in: u32| weather.is_some_and(|percent| self.rng.random_ratio(percent, 100 * one_in));
        if let Payload::Message(message) = &payload
            && message.lane() == Lane::Bulk
        {
            let is_blocked = |fault: &Fault| match *fault {
                Fault::NoStreams(node, ways) => {
                    from == End::Node(node) && ways != Ways::In || to == End::Node(node) && ways != Ways::Out
                }
                Fault::NoOldPages(age) => {
                    let is_old = |end: Window| end.start_ms() * MS + age < WALL_AT_START_US + self.now;
                    Party::Role(Role::Gateway).includes(from)
                        && matches!(&**message, Message::Query(QueryMessage::Blocks { windows, .. }) if is_old(windows.end))
                }
                _ => false,
            };
            if !strikes(4) && !self.faults.iter().any(is_blocked) {
                let last = self.streams.entry((from, to)).or_default();
                *last = (self.now + delay).max(*last);
                let at = *last;
                self.deliver(at, Packet { from, to, payload });
            }
            return;
        }
        let (lost, repeated, held) = (strikes(1), strikes(1), strikes(1));
        let is_telemetry = Party::Devices.includes(from) && Party::Role(Role::Gateway).includes(to);
        let flood = self.faults.iter().find_map(|it| if let Fault::Flood(n) = it { Some(*n) } else { None });
        let repeats = u32::from(repeated) + flood.filter(|_| is_telemetry).map_or(0, |times| times - 1);
        for late in (0..repeats).map(|_| true).chain((!lost).then_some(held)) {
            let extra = if late { self.rng.random_range(0..600 * MS) } else { 0 };
            self.deliver(self.now + delay + extra, Packet { from, to, payload: payload.clone() });
        }
    }

    pub fn deliver(&mut self, at: Micros, packet: Packet) {
        self.sent += 1;
        self.transit.insert((at, self.sent), packet);
    }

    /// The next packet that arrives by `until`. Time moves on to its arrival.
    pub fn next(&mut self, until: Micros) -> Option<Packet> {
        let ((at, _), packet) =
            self.transit.first_entry().filter(|first| first.key().0 <= until)?.remove_entry();
        self.now = self.now.max(at);
        Some(packet)
    }
}
