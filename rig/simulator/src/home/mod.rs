//! A home: one device, run by the device library, with its appliance and its clock.

mod acks;
mod appliance;
mod backlog;
mod battery;
mod clock;
mod measuring;
mod misbehave;
mod obeying;
mod reporting;
mod round;
mod sampling;
mod series;
mod visit;
mod waking;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use nordlicht_device::{Contacts, Device, DeviceTime, Order, Provision, Stop};
use nordlicht_record::{Outcome, Recorder, Sample};
use nordlicht_runtime::{prefetch, prefetch_all};
use nordlicht_scenario::{Draws, Gaussian, Zone};
use nordlicht_wire::{Claim, Class, DeviceId, Key, Reading};

pub use self::appliance::{Appliance, LAG_US};
use self::backlog::SplitBacklog;
use self::battery::Battery;
use self::clock::Clock;
pub use self::round::ROUND;
pub use self::waking::{end_naps, hear_alarms, visit_all};
use crate::grid::TrueGrid;
use crate::network::{NO_CONCENTRATOR, Network, Verifier, fault};
use crate::status::{Status, Work};
use crate::wheel::Wheel;

pub const WINDOW_US: u64 = nordlicht_wire::WINDOW_MS * 1000;
/// Activations that may wait to be acted on. Further ones are lost.
const MAX_DEFERRED: usize = 16 << 20;
/// A device's clock starts anywhere below this: about a month.
const MAX_CLOCK_START_US: u64 = 1 << 41;

/// What gives devices their keys.
pub struct Factory {
    pub keys: crate::plan::Keys,
    pub relays: Vec<SocketAddr>,
    /// The count for a device that boots now.
    pub boot: u32,
    /// What each battery holds when it is full.
    pub battery_wh: f32,
}

impl Factory {
    fn provision(
        &self,
        (id, key_list): (DeviceId, u16),
        has_concentrator: bool,
        claim: Claim,
        stop: Stop,
    ) -> Provision {
        let [telemetry_key, control_key] = self.keys.of_device(id, key_list);
        Provision { id, telemetry_key, control_key, has_concentrator, claim, stop }
    }
}

/// Everything around a shard's homes.
pub struct World {
    pub network: Network,
    pub grid: TrueGrid,
    pub recorder: Option<Recorder>,
    pub status: Status,
    pub factory: Factory,
    /// By home.
    pub papers: Vec<Papers>,
    pub verifier: Arc<Verifier>,
    pub rng: Rng,
    pub gaussian: &'static Gaussian,
    /// A home, and the number of its alarm.
    pub alarms: Wheel<(u32, u32)>,
    /// Activations that homes have accepted and will act on later: when, who, and what.
    pub deferred: VecDeque<(u64, u32, i16)>,
    /// The devices that are on and have no seat.
    pub unseated: u32,
    pub sample_until_us: u64,
    /// By the shard's own numbering of feeders: what each overloaded home draws on top.
    pub overload_w: Vec<f32>,
    /// No visit takes the short way of [`reporting`].
    #[cfg(test)]
    pub wakes_all_fully: bool,
    #[cfg(test)]
    pub keeps_voters_awake: bool,
    /// How many commands devices have applied as part of a [`series`]. With `None`, they hear each by itself.
    #[cfg(test)]
    pub applied_in_series: Option<u64>,
}

impl World {
    /// Notes that `count` things were done late, and returns `count`.
    pub fn late(&mut self, work: Work, late_us: u64, count: usize) -> usize {
        self.status.lag.add(work, late_us, count);
        if let Some(recorder) = &mut self.recorder {
            recorder.lag(late_us, count as u64);
        }
        count
    }

    /// Neighbours start at the same one, so that their first hellos share datagrams.
    fn flashed_relay(&self, home: u32, number: u32) -> SocketAddr {
        let (relays, feeder) = (&self.factory.relays, self.papers[home as usize].feeder);
        relays[(usize::from(feeder) + number as usize) % relays.len()]
    }

    /// Changes the count of what a device holds.
    #[inline(always)]
    fn hold(&mut self, home: u32, change: i16) {
        let line = &mut self.network.lines[home as usize];
        line.held = line.held.wrapping_add_signed(change);
        if line.faults & fault::UNREACHABLE == 0 {
            self.status.live.unacked = self.status.live.unacked.wrapping_add_signed(change.into());
        }
    }

    #[inline(always)]
    fn sampled(&mut self, home: u32, reading: &Reading, sample: Sample) {
        self.status.live.sampled += 1;
        self.hold(home, 1);
        self.recorder.iter_mut().for_each(|recorder| recorder.sampled(home as usize, reading, sample));
    }

    #[cold]
    fn defer(&mut self, until_us: u64, home: u32, activation: i16) {
        if self.deferred.len() < MAX_DEFERRED {
            self.deferred.push_back((until_us, home, activation));
        } else {
            self.status.overflows += 1;
        }
    }

    /// A device gives up a reading that has no verdict.
    #[inline(never)]
    fn settle(&mut self, home: u32, now_us: u64, reading: &Reading, outcome: Outcome) {
        self.hold(home, -1);
        if let Some(recorder) = &mut self.recorder {
            recorder.settling(home as usize, now_us).add(reading, outcome);
        }
    }

    pub fn set_faults(&mut self, home: u32, faults: u8) {
        let held = self.network.lines[home as usize].held.cast_signed();
        self.hold(home, -held);
        self.network.change_line(home, |line| line.faults = faults);
        self.hold(home, held);
    }
}

/// What the simulator keeps about a device.
#[repr(C)]
pub struct Household {
    pub appliance: Appliance,
    meter_draws: Draws,
    battery: Battery,
    /// Only the alarm with this number is still meant.
    alarm: u32,
    /// In the shard's own numbering.
    pub feeder: u16,
    pub zone: Zone,
    /// Its place among the fleet's kinds.
    pub meter_kind: u8,
    /// These two last until it loses power.
    seated: bool,
    acked: bool,
    /// While its home is overloaded: the draws on top that need no new claim, in watts.
    claimed_w: Range<u16>,
    clock: Clock,
    powered: bool,
    following: bool,
}

impl Household {
    /// The appliance follows an activation from now on.
    #[inline(always)]
    fn activate(&mut self, world: &mut World, index: u32, now_us: u64, activation: i16) {
        match world.grid.extra_delay_us(self.zone) {
            0 => self.steer(world, |appliance| appliance.follow(now_us, activation)),
            delay_us => world.defer(now_us + delay_us, index, activation),
        }
    }

    /// The device's order has changed.
    #[inline(always)]
    fn obey(&mut self, world: &mut World, index: u32, now_us: u64, order: &Order) {
        self.activate(world, index, now_us, order.activation());
    }

    /// What its home draws on top.
    #[inline(always)]
    fn extra_w(&self, faults: u8, overload_w: &[f32]) -> f32 {
        if faults & fault::OVERLOAD == 0 { 0.0 } else { overload_w[usize::from(self.feeder)] }
    }

    /// Whether its device needs no new claim, though its home may draw this on top.
    #[inline(always)]
    fn has_claimed(&self, faults: u8, extra_w: f32) -> bool {
        faults & fault::OVERLOAD == 0 || self.claimed_w.contains(&(extra_w as u16))
    }

    /// Changes the appliance's target, and the sum of its zone's batteries with it.
    #[inline(always)]
    fn steer(&mut self, world: &mut World, change: impl FnOnce(&mut Appliance)) {
        let before_w = self.appliance.target_w;
        change(&mut self.appliance);
        // The class is a toss-up, so it is not branched on.
        let counts = f64::from(self.appliance.class == Class::Battery);
        let change_w = f64::from(self.appliance.target_w) - f64::from(before_w);
        world.status.batteries[usize::from(self.zone)].target_w += counts * change_w;
    }

    #[inline(always)]
    fn set_following(&mut self, world: &mut World, following: bool) {
        if std::mem::replace(&mut self.following, following) != following {
            let live = &mut world.status.live;
            live.following = live.following + u64::from(following) - u64::from(!following);
        }
    }
}

/// What the simulator seldom needs about a device.
pub struct Papers {
    /// What a flooding device needs: its key, its boot count, and a reading that has been acked.
    telemetry_key: Key,
    boot: u32,
    replay: Option<Reading>,
    /// What its meter shows while it is stuck.
    pub stuck_mhz: u16,
    /// What it has in flash.
    stop: Stop,
    key_list: u16,
    id: DeviceId,
    /// Its feeder's number in the fleet.
    feeder: u16,
}

#[repr(C, align(64))]
pub struct Home {
    pub household: Household,
    device: Firmware,
}

type Firmware = Device<SplitBacklog, Box<Contacts>>;

// Every cache line more is felt in a large fleet's cost.
const _: () = assert!(size_of::<Home>() <= 8 * 64);

impl Home {
    /// It starts without power. `charge` is in fifteenths, and counts for a battery.
    pub fn new(
        id: DeviceId,
        feeder: (u16, u16),
        zone: Zone,
        (appliance, charge): (Appliance, u8),
        (meter_kind, meter_draws): (u8, Draws),
        factory: &Factory,
    ) -> (Self, Papers) {
        let battery =
            if appliance.class == Class::Battery { Battery::new(charge) } else { Battery::default() };
        let provision = factory.provision(
            (id, factory.keys.key_list),
            false,
            appliance.claim(0.0, &battery, factory.battery_wh),
            Stop::default(),
        );
        let household = Household {
            appliance,
            clock: Clock::new(0, DeviceTime(0), 0),
            alarm: 0,
            feeder: feeder.1,
            zone,
            meter_draws,
            meter_kind,
            battery,
            claimed_w: 0..0,
            powered: false,
            seated: false,
            acked: false,
            following: false,
        };
        let device = Device::boot_with(&provision, 0, DeviceTime(0), SplitBacklog::default(), Box::new);
        let papers = Papers {
            telemetry_key: provision.telemetry_key,
            boot: 0,
            replay: None,
            stuck_mhz: 0,
            stop: provision.stop,
            key_list: factory.keys.key_list,
            id,
            feeder: feeder.0,
        };
        (Self { household, device }, papers)
    }

    pub fn power_on(&mut self, world: &mut World, index: u32, now_us: u64) {
        let (line, papers) = (&mut world.network.lines[index as usize], &mut world.papers[index as usize]);
        if self.household.powered || line.faults & fault::OFF != 0 {
            return;
        }
        line.set_gateway(None);
        // They came while it was off.
        world.network.stamps.take_all(line.concentrator, index, |_, _| {});
        let claim = self.household.appliance.claim(0.0, &self.household.battery, world.factory.battery_wh);
        let provision = world.factory.provision(
            (papers.id, papers.key_list),
            line.concentrator != NO_CONCENTRATOR,
            claim,
            papers.stop,
        );
        let start = DeviceTime(world.rng.u64(..MAX_CLOCK_START_US));
        self.household.clock = Clock::new(now_us, start, self.household.clock.drift_ppm());
        self.household.appliance.at_us = now_us;
        (self.household.powered, self.household.claimed_w) = (true, 0..0);
        papers.boot = world.factory.boot;
        self.device = Device::boot_with(&provision, papers.boot, start, SplitBacklog::default(), Box::new);
        world.unseated += 1;
        world.hold(index, 1);
        self.set_alarm(world, index, now_us);
    }

    pub fn power_off(&mut self, world: &mut World, index: u32, now_us: u64) {
        if !std::mem::take(&mut self.household.powered) {
            return;
        }
        self.give_up(world, index, now_us, Outcome::Forgotten);
        let household = &mut self.household;
        world.unseated -= u32::from(!household.seated);
        world.hold(index, -i16::from(!std::mem::take(&mut household.seated)));
        world.status.live.attached -= u64::from(std::mem::take(&mut household.acked));
        household.alarm = household.alarm.wrapping_add(1);
        household.set_following(world, false);
        household.steer(world, Appliance::switch_off);
        world.papers[index as usize].replay = None;
        world.network.power_off(index);
        if let Some(recorder) = &mut world.recorder {
            recorder.powered_off(index as usize, now_us);
        }
    }

    /// Records what it still holds at the end.
    pub fn finish(&mut self, world: &mut World, index: u32, now_us: u64) {
        self.read_acks(world, index, now_us);
        if self.household.powered {
            let reachable = world.network.lines[index as usize].faults & fault::UNREACHABLE == 0;
            self.give_up(world, index, now_us, if reachable { Outcome::Held } else { Outcome::Unreachable });
        }
    }

    /// An overload has raised its demand or has ended, or the level of its battery has moved.
    #[inline(never)]
    pub fn update_claim(&mut self, world: &World, index: u32, now_us: u64) {
        let extra_w = self.household.extra_w(world.network.lines[index as usize].faults, &world.overload_w);
        let claim =
            self.household.appliance.claim(extra_w, &self.household.battery, world.factory.battery_wh);
        self.device.set_claim(self.household.clock.read(now_us), claim);
        self.household.claimed_w = 0..0;
    }

    /// Call it before the device may state its baseline. Says whether the home is overloaded.
    #[inline(always)]
    fn claim_overload(&mut self, world: &World, index: u32, now_us: u64) -> bool {
        let is_overloaded = world.network.lines[index as usize].faults & fault::OVERLOAD != 0;
        if is_overloaded {
            self.update_claim(world, index, now_us);
        }
        is_overloaded
    }

    #[inline(never)]
    fn note_claimed(&mut self) {
        // Both ends keep a watt clear of the rounding.
        let (lowest_w, highest_w) = self.device.like_baselines_w().into_inner();
        let on_top = |baseline_w: i64| baseline_w as f32 - self.household.appliance.schedule_w;
        self.household.claimed_w = (on_top(lowest_w) + 2.0) as u16..(on_top(highest_w) - 1.0) as u16;
    }

    pub fn set_drift(&mut self, world: &mut World, index: u32, now_us: u64, ppm: i32) {
        self.household.clock = Clock::new(now_us, self.household.clock.read(now_us), ppm);
        if self.household.powered {
            self.set_alarm(world, index, now_us);
        }
    }

    pub fn follows(&self, now_us: u64) -> bool {
        self.household.powered && self.device.order(self.household.clock.read(now_us)).is_some()
    }

    /// Starts to load what an ack touches outside the home, once that itself has been fetched.
    #[inline(always)]
    fn prefetch_for_ack(&self) {
        self.device.backlog().prefetch();
        if let Some((last, meter, gateway)) = self.device.batching_contacts() {
            prefetch(last);
            prefetch(meter);
            prefetch(gateway);
        }
    }

    #[inline]
    pub fn prefetch_contacts(&self) {
        prefetch_all(self.device.contacts());
    }

    /// Acts on an activation that it accepted earlier.
    pub fn act(&mut self, world: &mut World, now_us: u64, activation: i16) {
        if self.household.following {
            self.household.steer(world, |appliance| appliance.follow(now_us, activation));
        }
    }

    fn give_up(&self, world: &mut World, index: u32, now_us: u64, outcome: Outcome) {
        self.device.unacked().for_each(|reading| world.settle(index, now_us, &reading, outcome));
    }
}
