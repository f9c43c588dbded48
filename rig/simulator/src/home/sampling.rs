//! Wakes the devices that do more than report, and is the firmware that each finds around itself meanwhile.

use std::net::SocketAddr;

use nordlicht_device::{DeviceTime, Event, Host, Order, Path, Stop};
use nordlicht_record::{Outcome, Sample};
use nordlicht_wire::{Command, Key, Kind, Reading, Values};

use super::round::{Few, Homes, Task, Visit};
use super::{Home, Household, World, misbehave};
use crate::network::{Plan, fault};
use crate::status::Work;

/// Records their readings, and adds their next wakes to `plans`. `now_us` is the real time.
#[inline(never)]
pub fn wake_fully(
    mut homes: Homes,
    world: &mut World,
    visits: &[&Visit],
    now_us: u64,
    plans: &mut Few<Plan>,
) {
    let mut samples = Few::new();
    for &visit in visits {
        let (index, home) = (visit.index, homes.at(visit.index));
        if visit.task == Task::Wake {
            home.claim_overload(world, index, visit.at_us);
            let Home { household, device } = home;
            let mut sampling =
                Sampling { world, household, visit, now_us, samples: &mut samples, is_kept: false };
            device.wake(visit.due, &mut sampling);
            if let (true, Some(sample)) = (sampling.is_kept, samples.last_mut()) {
                // It goes in a live batch, and is recorded as if it were sent now. So the judge allows control no more.
                sample.arrives_us = world.network.would_arrive(visit.due_us, index);
            }
        }
        plans.push(home.plan(world, (index, visit.at_us), |until| home.device.is_quiet_until(until)));
    }
    world.sampled(&samples);
}

impl Household {
    /// A sample has changed the device's order.
    #[inline(never)]
    pub(super) fn on_checked(&mut self, world: &mut World, visit: &Visit, order: &Order) {
        // A late sample can be from within a hold that has ended since.
        if self.following {
            self.obey(world, visit.index, visit.due_us, order);
            world.acts(visit.index, visit.due_us, order.response_acted_on());
        }
    }
}

/// A device while it samples.
struct Sampling<'a> {
    world: &'a mut World,
    household: &'a mut Household,
    visit: &'a Visit,
    /// The real time.
    now_us: u64,
    samples: &'a mut Few<Sample>,
    /// It has taken the last of the samples, and has not sent that.
    is_kept: bool,
}

impl Host for Sampling<'_> {
    fn now(&mut self) -> DeviceTime {
        self.household.clock.read(self.visit.at_us)
    }

    #[inline(always)]
    fn measure(&mut self) -> Option<Values> {
        self.visit.values
    }

    fn send(&mut self, path: Path<'_>, frame: &[u8]) {
        let Visit { index, at_us, due_us, .. } = *self.visit;
        if at_us < self.now_us
            && (!path.bundled || [Kind::Hello as u8, Kind::Vote as u8].contains(&(frame[0] & 0xF0)))
        {
            // Something that it heard in its nap has made it speak up.
            self.world.late(Work::FramesUp, self.now_us - due_us, 1);
        }
        if self.world.network.lines[index as usize].faults & fault::GARBLE == 0 {
            self.world.network.send(due_us, index, path, frame);
        } else {
            misbehave::send_garbled(self.world, due_us, index, path, frame);
        }
    }

    fn flashed_relay(&self, number: u32) -> SocketAddr {
        self.world.flashed_relay(self.visit.index, number)
    }

    #[inline(always)]
    fn send_reading(&mut self, path: Path<'_>, reading: &Reading, key: &Key) {
        let Visit { index, due_us, .. } = *self.visit;
        let fresh = self
            .samples
            .last_mut()
            .filter(|it| self.is_kept && it.reading.head.time_ms == reading.head.time_ms);
        self.is_kept &= fresh.is_none();
        let garbles = self.world.network.lines[index as usize].faults & fault::GARBLE != 0;
        // An invalid reading goes out as it is, to be refused.
        if garbles && (fresh.is_none() || reading.values.is_valid()) {
            return misbehave::send_garbled(self.world, due_us, index, path, &reading.seal(key));
        }
        let arrives_us = self.world.network.send_reading(due_us, index, path, (reading, key), 1);
        fresh.into_iter().for_each(|sample| sample.arrives_us = arrives_us);
    }

    #[inline(always)]
    fn is_signed(&mut self, _: &Command<'_>) -> bool {
        false
    }

    fn key_list(&self) -> u16 {
        self.world.papers[self.visit.index as usize].key_list
    }

    fn save_stop(&mut self, stop: Stop) {
        self.world.papers[self.visit.index as usize].stop = stop;
    }

    #[inline(always)]
    fn note(&mut self, event: Event) {
        let Visit { index, at_us, .. } = *self.visit;
        match event {
            Event::Sampled(reading) => {
                let honest =
                    self.world.network.lines[index as usize].faults & (fault::STUCK | fault::GARBLE) == 0;
                self.world.hold(index, 1);
                self.samples.push(Sample { honest, ..self.visit.sample(reading) });
                self.is_kept = true;
            }
            Event::Checked(order) => self.household.on_checked(self.world, self.visit, &order),
            Event::Forgotten(reading) => self.world.settle(index, at_us, &reading, Outcome::Forgotten),
            _ => {}
        }
    }
}
