//! A second device that was flashed with another's id. It has its own reading for each slot of the first.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use nordlicht_core::Role;
use nordlicht_device::{DeviceTime, Event};
use nordlicht_wire::{Ack, DeviceId, FeederId, Key, Kind, Reading, Route, Values, Verdict, frames};

use crate::constants::TELEMETRY;
use crate::fleet::factory_id;
use crate::network::{Network, Payload};
use crate::oracle::Oracle;
use crate::party::End;
use crate::{MS, Micros, SECOND};

/// A twin's end of the network has its home's number plus this.
pub const FIRST_TWIN: DeviceId = 10_000;
const STARTS_AT: Micros = 2 * SECOND;
const RESEND: Micros = 1200 * MS;
const KEEPS_MS: u64 = 540_000;

#[derive(Clone, Copy, Debug)]
pub struct TwinPlan {
    /// The number of the home whose id it has.
    pub home: DeviceId,
    /// How long after sampling it first sends a reading.
    pub lag: Micros,
    /// It uses its feeder's concentrator, if there is one.
    pub bundled: bool,
}

pub struct Twin {
    pub plan: TwinPlan,
    feeder: FeederId,
    key: Key,
    more_w: i32,
    /// The version of the last route, and its owner.
    gateway: (u64, SocketAddr),
    /// By sample time, each with when it is sent next.
    held: BTreeMap<u64, (Reading, Micros)>,
    answered_at: Micros,
}

impl Twin {
    pub fn new(plan: TwinPlan, feeder: FeederId, differs_alike: bool) -> Self {
        let more_w = 5000 + if differs_alike { 0 } else { (plan.home.pow(3) % 4001) as i32 };
        let (key, gateway) =
            (TELEMETRY.device_key(factory_id(plan.home)), End::Node(Role::Gateway.node(0)).address());
        Self { plan, feeder, key, more_w, gateway: (0, gateway), held: BTreeMap::new(), answered_at: 0 }
    }

    fn note(&self, now: Micros, event: Event, oracle: &mut Oracle) {
        oracle.on_device(now, FIRST_TWIN + self.plan.home, self.feeder, DeviceTime(now), event);
    }

    /// The first device has sampled.
    pub fn sample(&mut self, now: Micros, first: Reading, oracle: &mut Oracle) {
        if now >= STARTS_AT {
            let reading = Reading {
                values: Values { power_w: first.values.power_w + self.more_w, ..first.values },
                ..first
            };
            self.note(now, Event::Sampled(reading), oracle);
            // One that its concentrator bars is never answered.
            if self.plan.bundled {
                self.held = self.held.split_off(&reading.head.time_ms.saturating_sub(KEEPS_MS));
            }
            self.held.insert(reading.head.time_ms, (reading, now + self.plan.lag));
        }
    }

    pub fn tick(&mut self, gateways: u16, network: &mut Network) {
        let (now, from) = (network.now, End::Device(self.feeder, FIRST_TWIN + self.plan.home));
        for (reading, due) in self.held.values_mut().filter(|(_, due)| *due <= now) {
            *due = now + RESEND;
            // In place of a join, it tries each gateway in turn.
            let gateway = match now > self.answered_at + RESEND {
                true => End::Node(Role::Gateway.node((now / (400 * MS)) as u16 % gateways)).address(),
                false => self.gateway.1,
            };
            let frame = reading.seal(&self.key).to_vec();
            match self.plan.bundled {
                true => network.send(from, End::Concentrator(self.feeder), Payload::Envelope(gateway, frame)),
                false => network.send(from, End::at(gateway), Payload::Datagram(frame)),
            }
        }
    }

    pub fn receive(&mut self, now: Micros, datagram: &[u8], oracle: &mut Oracle) {
        for (kind, frame) in frames(datagram).flatten() {
            if let (Kind::Route, Ok(route)) = (kind, Route::open(frame, &self.key)) {
                (self.gateway, self.answered_at) =
                    (self.gateway.max((route.version, route.addresses[0])), now);
            } else if let (Kind::Ack, Ok(ack)) = (kind, Ack::open(frame, &self.key)) {
                self.answered_at = now;
                let is_covered =
                    |_: &u64, (it, _): &mut (Reading, Micros)| ack.covers(it.head.window(), it.head.slot());
                let covered =
                    self.held.values().filter(|(it, _)| ack.covers(it.head.window(), it.head.slot()));
                if covered.fold(0u32, |sum, (it, _)| sum.wrapping_add(it.print())) != ack.fingerprint {
                    continue;
                }
                for (_, (reading, _)) in Vec::from_iter(self.held.extract_if(.., is_covered)) {
                    let event = match ack.verdict {
                        Verdict::Refused(refusal) => Event::Refused(reading, refusal),
                        _ => Event::Acked(reading),
                    };
                    self.note(now, event, oracle);
                }
            }
        }
    }
}
