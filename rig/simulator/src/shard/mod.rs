//! Some feeders with their homes and network, which one thread at a time works on.

mod boots;
#[cfg(test)]
mod count;
mod faults;
#[cfg(test)]
mod link_tests;
mod running;
#[cfg(test)]
mod series_tests;
mod setup;
#[cfg(test)]
mod stage;
mod work;

use std::ops::Range;
use std::sync::Arc;

use nordlicht_record::Truth;
use nordlicht_wire::{Class, DeviceId};

use self::boots::FirstBoots;
use self::faults::Faults;
pub use self::running::{Instruction, Report, Running};
use crate::home::{Home, LAG_US, WINDOW_US, World};
use crate::network::{Directory, Downlinks};
use crate::plan::Plan;
use crate::protocol::Order;
use crate::status::Status;
use crate::wheel::Wheel;

const PUBLISH_US: u64 = 50_000;

/// A feeder, as far as the shard has it.
struct Feeder {
    devices: Range<DeviceId>,
    directory: Directory,
    /// These two are the whole feeder's.
    limit_w: f32,
    /// Its load when left alone.
    normal_w: f32,
}

pub struct Shard {
    plan: Arc<Plan>,
    name: String,
    homes: Vec<Home>,
    world: World,
    down: Downlinks,
    /// In the order of their ids.
    feeders: Vec<Feeder>,
    /// Each concentrator's index in the fleet.
    concentrators: Vec<usize>,
    first_boots: FirstBoots,
    /// The homes to power on at the end of a fault.
    boots: Wheel<u32>,
    faults: Faults,
    /// Room for the alarms that are due, and for the homes of a sweep.
    waking: Vec<(u32, u32)>,
    napping: Vec<u32>,
    /// Touched memory that goes back to the allocator once all shards are built, for whatever grows later.
    reserve: Vec<Vec<u8>>,
}

impl Shard {
    fn obey(&mut self, now_us: u64, Instruction { order, boot }: Instruction) -> Option<Report> {
        let world = &mut self.world;
        world.factory.boot = boot.unwrap_or(world.factory.boot);
        match *order {
            Order::Start { zero_us } => {
                world.grid.zero_us = zero_us;
                world.sample_until_us = world.sample_until_us.min(world.grid.end_us());
                world.recorder.iter_mut().for_each(|recorder| recorder.begin(zero_us, world.sample_until_us));
            }
            Order::Begin { id, ref fault } => {
                return Some(Report::Begun { id, devices: self.begin(now_us, id, fault) });
            }
            Order::End { id } => {
                self.end(now_us, id);
                return Some(Report::Ended { id });
            }
            Order::Island { entry, hz } => world.grid.set_island(entry, hz),
            Order::StopSampling => world.sample_until_us = world.sample_until_us.min(now_us),
            Order::Finish => {}
        }
        None
    }

    /// What is done once a tick.
    fn tick(&mut self, now_us: u64, elapsed_us: u64, zones: &mut Vec<Truth>) {
        let Self { homes, world, down, .. } = self;
        let follows_grid = world.grid.has_island || world.recorder.is_some();
        while follows_grid && let Some(at_us) = world.grid.take_ms(now_us, zones) {
            world.recorder.iter_mut().for_each(|recorder| recorder.frequency(at_us, zones));
        }
        while let Some((due_us, home, activation)) = world.deferred.pop_front_if(|next| next.0 <= now_us) {
            homes[home as usize].act(world, due_us, activation);
        }
        let caught_up = 1.0 - (-(elapsed_us as f64) / f64::from(LAG_US[Class::Battery as usize])).exp();
        for batteries in &mut world.status.batteries {
            batteries.response_w += caught_up * (batteries.target_w - batteries.response_w);
        }
        for home in Vec::from_iter(world.recorder.iter().flat_map(|recorder| recorder.owed_again(now_us))) {
            homes[home as usize].catch_up(world, &down.known, home, now_us);
        }
        let offered = std::mem::take(&mut world.network.exchange.offered);
        if let Some(recorder) = &mut world.recorder {
            recorder.offered(now_us, offered.frames, offered.datagrams);
            recorder.tick(now_us, |home| homes[home].follows(now_us));
        }
        self.tend_faults(now_us);
    }

    fn publish(&mut self, now_us: u64, overflows: u64, published: &mut Status) {
        let status = &mut self.world.status;
        published.lag.merge(&std::mem::take(&mut status.lag));
        published.live.clone_from(&status.live);
        published.edge.clone_from(&status.edge);
        published.batteries.clone_from(&status.batteries);
        published.overflows = status.overflows + overflows;
        // The margin lets the last samples be taken.
        published.sampling_stopped = now_us.saturating_sub(WINDOW_US) >= self.world.sample_until_us;
    }

    fn finish_homes(&mut self, now_us: u64) {
        let known = &self.down.known;
        for (index, home) in (0..).zip(&mut self.homes) {
            home.read_commands(&mut self.world, known, index, now_us);
            home.finish(&mut self.world, index, now_us);
        }
    }

    fn finish(mut self, now_us: u64) -> anyhow::Result<String> {
        self.finish_homes(now_us);
        if let Some((recorder, record)) = self.world.recorder.zip(self.plan.record.as_ref()) {
            recorder.finish(now_us, record)?;
        }
        Ok(self.name)
    }
}
