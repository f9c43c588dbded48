//! Wakes devices, and is the firmware that each finds around itself while it samples.

use std::net::SocketAddr;

use nordlicht_device::{DeviceTime, Event, Host, Path, Stop};
use nordlicht_record::{Outcome, Sample};
use nordlicht_wire::{Command, Key, Kind, Reading, Values};

use super::round::{Few, Half, Homes, Round, Task, Visit};
use super::{Home, Household, World, misbehave};
use crate::network::{Unsent, fault};
use crate::status::Work;

/// The readings that a round's devices have taken.
#[derive(Default)]
pub struct Taken {
    pub samples: Few<Sample>,
    /// Those that they have sent through their concentrators, and that have yet to be put on their links.
    pub unsent: Few<Unsent>,
}

#[inline(never)]
pub fn wake(mut homes: Homes, world: &mut World, visits: &[Visit], round: &mut Round, taken: &mut Taken) {
    let mut next = round.next.iter();
    for visit in visits {
        next.next().into_iter().for_each(|&index| homes.fetch(world, index, Half::Second));
        let home = homes.at(visit.index);
        if visit.task == Task::Wake {
            let Home { household, device } = home;
            let mut sampling =
                Sampling { world, household, visit, now_us: round.now_us, taken, is_kept: false };
            device.wake(visit.due, &mut sampling);
            if sampling.is_kept {
                // It goes in a live batch, and is recorded as if it were sent now. So the judge allows control no more.
                let arrives_us = world.network.would_arrive(visit.due_us, visit.index);
                taken.samples.last_mut().expect("it has been taken").arrives_us = arrives_us;
            }
        }
        if visit.task != Task::Nothing && home.plan_wake(world, visit.index, visit.at_us) <= round.now_us {
            round.behind.push(visit.index);
        }
    }
    next.for_each(|&index| homes.fetch(world, index, Half::Second));
}

/// A device while it samples.
struct Sampling<'a> {
    world: &'a mut World,
    household: &'a mut Household,
    visit: &'a Visit,
    /// The real time.
    now_us: u64,
    taken: &'a mut Taken,
    /// It has taken the last of the samples, and has not sent that.
    is_kept: bool,
}

impl Sampling<'_> {
    /// Frames get onto a link in the order of their sending. So call this before any other does.
    fn send_unsent(&mut self) {
        let Taken { samples, unsent } = self.taken;
        if unsent.last().is_some_and(|last| samples[last.place()].device == self.visit.index) {
            self.world.network.send_samples(samples, unsent.pop().as_slice());
        }
    }

    #[inline(never)]
    fn send_reading_now(&mut self, path: Path<'_>, reading: Reading, key: &Key, is_fresh: bool) {
        self.send_unsent();
        let Visit { index, due_us, .. } = *self.visit;
        let garbles = self.world.network.lines[index as usize].faults & fault::GARBLE != 0;
        // An invalid reading goes out as it is, to be refused.
        if garbles && (!is_fresh || reading.values.is_valid()) {
            return misbehave::send_garbled(self.world, due_us, index, path, &reading.seal(key));
        }
        let arrives_us = self.world.network.send_reading(due_us, index, path, (&reading, key), 1);
        self.taken
            .samples
            .last_mut()
            .into_iter()
            .filter(|_| is_fresh)
            .for_each(|it| it.arrives_us = arrives_us);
    }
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
        self.send_unsent();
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
        let Taken { samples, unsent } = self.taken;
        let is_fresh = self.is_kept
            && samples.last().is_some_and(|last| last.reading.head.time_ms == reading.head.time_ms);
        self.is_kept &= !is_fresh;
        let line = &self.world.network.lines[self.visit.index as usize];
        match line.gateway().filter(|_| is_fresh && path.bundled && line.faults & fault::GARBLE == 0) {
            Some(server) => unsent.push(Unsent::new(samples.len() - 1, server, *key)),
            None => self.send_reading_now(path, Reading { ..*reading }, key, is_fresh),
        }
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
        let Visit { index, at_us, due_us, true_power_w, .. } = *self.visit;
        match event {
            Event::Sampled(reading) => {
                let faults = self.world.network.lines[index as usize].faults;
                self.world.hold(index, 1);
                self.is_kept = true;
                self.taken.samples.push(Sample {
                    device: index,
                    reading,
                    scheduled_us: due_us,
                    now_us: at_us,
                    honest: faults & (fault::STUCK | fault::GARBLE) == 0,
                    arrives_us: None,
                    true_power_w,
                });
            }
            // A late sample can be from within a hold that has ended since.
            Event::Checked(order) if self.household.following => {
                self.household.obey(self.world, index, due_us, &order);
                self.world.acts(index, due_us, order.response_acted_on());
            }
            Event::Forgotten(reading) => self.world.settle(index, at_us, &reading, Outcome::Forgotten),
            _ => {}
        }
    }
}
