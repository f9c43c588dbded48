//! The devices, each running the device library.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;

use nordlicht_core::Role;
use nordlicht_device::{Device, DeviceTime, Event, Held, Host, Order, Path, Provision, Stop};
use nordlicht_scenario::Meter;
use nordlicht_wire::{Claim, Class, Command, DeviceId, FeederId, Interval, State, Values, VerifyingKey};
use rand::Rng;

use crate::clock::Clock;
use crate::constants::{CONTROL, TELEMETRY};
use crate::fault::Fault;
use crate::network::{Network, Payload};
use crate::oracle::Oracle;
use crate::party::End;
use crate::plan::Plan;
use crate::{MS, Micros, SECOND};

const COMMANDS_REMEMBERED: usize = 24;
/// See [`Plan::slow`].
pub const SLOW_REFRESH: Micros = SECOND;
/// By then a new cluster has told its gateways that it can store carried readings, and no fault has begun.
const CARRIED_FROM: Micros = 2800 * MS;

/// What all devices share.
pub struct Surroundings<'a> {
    pub network: &'a mut Network,
    pub oracle: &'a mut Oracle,
    pub plan: &'a Plan,
    pub sampling: bool,
    pub command_key: &'a VerifyingKey,
    /// Commands whose signature has been verified before.
    pub verified: &'a mut BTreeSet<Vec<u8>>,
}

/// The id by which the servers know the home with this number. They are scattered over 32 bits.
pub fn factory_id(number: u32) -> DeviceId {
    number.wrapping_mul(0x2545_F491)
}

fn class(id: DeviceId) -> Class {
    Class::ALL[id as usize % 4]
}

pub struct Home {
    pub feeder: FeederId,
    pub id: DeviceId,
    pub device: Option<Device<VecDeque<Held>>>,
    pub commands: VecDeque<Vec<u8>>,
    pub meter: Meter,
    /// See [`Plan::voteless`].
    pub is_voteless: bool,
    /// When it last acted on an order that was not the wrong way.
    pub right_at: Micros,
    /// When it last was not dropping a response that the true frequency calls for.
    pub willing_at: Micros,
    /// The last values of a slow meter, and when it measured them.
    standing: Option<(Micros, Values)>,
    boots: u32,
    stop: Stop,
    clock: Clock,
}

struct Firmware<'a, 'b> {
    feeder: FeederId,
    id: DeviceId,
    meter: Meter,
    now: DeviceTime,
    standing: &'a mut Option<(Micros, Values)>,
    stop: &'a mut Stop,
    datagram: &'a [u8],
    around: &'a mut Surroundings<'b>,
}

impl Home {
    pub fn new(feeder: FeederId, id: DeviceId, meter: Meter, rng: &mut impl Rng) -> Self {
        Self {
            feeder,
            id,
            device: None,
            commands: VecDeque::new(),
            meter,
            is_voteless: false,
            right_at: 0,
            willing_at: 0,
            standing: None,
            boots: 0,
            stop: Stop::default(),
            clock: Clock::draw(rng),
        }
    }

    pub fn boot(&mut self, has_concentrator: bool, network: &mut Network) {
        (self.boots, self.clock) = (self.boots + 1, Clock::draw(&mut network.rng));
        self.standing = None;
        let id = factory_id(self.id);
        let meter = if self.is_voteless { nordlicht_wire::Meter::Slow } else { nordlicht_wire::Meter::Quick };
        let provision = Provision {
            id,
            telemetry_key: TELEMETRY.device_key(id),
            control_key: CONTROL.device_key(id),
            has_concentrator,
            claim: Claim { class: class(self.id), up_w: 500, down_w: 500, meter, ..Claim::default() },
            stop: self.stop,
        };
        let now = DeviceTime(self.clock.read(network.now + network.rng.random_range(0..200 * MS)));
        self.device = Some(Device::boot(&provision, self.boots, now, VecDeque::new()));
    }

    pub fn order(&self, now: Micros) -> Option<&Order> {
        self.device.as_ref()?.order(DeviceTime(self.clock.read(now)))
    }

    /// The frequency order that it acts on.
    pub fn response(&self, now: Micros) -> i16 {
        self.order(now).map_or(0, Order::response_acted_on)
    }

    pub fn tick(&mut self, around: &mut Surroundings<'_>) {
        let now = DeviceTime(self.clock.read(around.network.now));
        let Some(device) = self.device.as_mut().filter(|device| device.next_wake() <= now) else { return };
        let rate = around.network.faults.iter().find_map(|fault| match *fault {
            Fault::Rate(feeder, interval) if feeder == self.feeder => Some(interval),
            _ => None,
        });
        device.set_interval(rate.unwrap_or(Interval::Ms200));
        device.wake(
            now,
            &mut Firmware {
                feeder: self.feeder,
                id: self.id,
                meter: self.meter,
                now,
                standing: &mut self.standing,
                stop: &mut self.stop,
                datagram: &[],
                around,
            },
        );
    }

    pub fn receive(&mut self, datagram: &[u8], around: &mut Surroundings<'_>) {
        let now = DeviceTime(self.clock.read(around.network.now));
        if Command::parse(datagram).is_ok() {
            if self.commands.len() == COMMANDS_REMEMBERED {
                self.commands.pop_front();
            }
            self.commands.push_back(datagram.to_vec());
        }
        if let Some(device) = &mut self.device {
            device.receive(
                now,
                datagram,
                &mut Firmware {
                    feeder: self.feeder,
                    id: self.id,
                    meter: self.meter,
                    now,
                    standing: &mut self.standing,
                    stop: &mut self.stop,
                    datagram,
                    around,
                },
            );
        }
    }
}

impl Host for Firmware<'_, '_> {
    fn now(&mut self) -> DeviceTime {
        self.now
    }

    fn measure(&mut self) -> Option<Values> {
        let (plan, network) = (self.around.sampling.then_some(self.around.plan)?, &mut *self.around.network);
        let is_voteless = plan.voteless.contains(&self.id);
        let is_frozen = is_voteless && plan.frozen.contains(&network.now);
        if let Some((_, values)) =
            self.standing.filter(|(at, _)| network.now < at + SLOW_REFRESH || is_frozen)
        {
            return Some(values.carried());
        }
        if plan.lacks_frequency(self.id) && network.now < CARRIED_FROM {
            return None;
        }
        if is_voteless {
            self.around.oracle.slow_meters_read.insert(self.feeder % crate::constants::REGIONS, network.now);
        }
        let (power_w, jitter) =
            (network.rng.random_range(-5000..5000) / 10, network.rng.random_range(-8..=8));
        // Where batches are allowed, nine readings in ten are too alike to be news.
        let is_calm = plan.batched.contains(&(self.feeder % crate::constants::REGIONS)) && power_w % 10 != 0;
        let power_w: i32 = if is_calm { power_w / 20 } else { power_w };
        let hz = |ms: i64| f64::from(plan.frequency_mhz(ms.max(0) as Micros * MS)) / 1000.0;
        let stuck = network.faults.contains(&Fault::Stuck(self.feeder));
        let values = Values {
            power_w,
            frequency_mhz: if plan.lacks_frequency(self.id) {
                Values::NO_FREQUENCY
            } else if stuck {
                49_500u16.saturating_add_signed(jitter)
            } else {
                self.meter.read((network.now / MS) as i64, hz)
            },
            state: State::new(class(self.id), false, 7),
            is_carried: false,
        };
        // Each has a phase of its own.
        if plan.slow.contains(&self.id)
            && !stuck
            && network.now >= CARRIED_FROM + Micros::from(self.id % 5) * 200 * MS
        {
            *self.standing = Some((network.now, values));
        }
        Some(values)
    }

    fn may_vote(&self) -> bool {
        !self.around.plan.voteless.contains(&self.id)
    }

    fn send(&mut self, path: Path<'_>, frame: &[u8]) {
        self.around.oracle.tally.live_batches +=
            u64::from(frame[0] & 0xF0 == nordlicht_wire::Kind::LiveBatch as u8);
        let from = End::Device(self.feeder, self.id);
        let (to, payload) = if path.bundled {
            (End::Concentrator(self.feeder), Payload::Envelope(*path.server, frame.to_vec()))
        } else {
            (End::at(*path.server), Payload::Datagram(frame.to_vec()))
        };
        self.around.network.send(from, to, payload);
    }

    fn flashed_relay(&self, number: u32) -> SocketAddr {
        End::Node(Role::Relay.node(number as u16 % 2)).address()
    }

    fn save_stop(&mut self, stop: Stop) {
        *self.stop = stop;
    }

    fn is_signed(&mut self, command: &Command<'_>) -> bool {
        self.around.verified.contains(self.datagram)
            || (command.verify(self.around.command_key).is_ok()
                && self.around.verified.insert(self.datagram.to_vec()))
    }

    fn note(&mut self, event: Event) {
        self.around.oracle.on_device(self.around.network.now, self.id, self.feeder, self.now, event);
    }
}
