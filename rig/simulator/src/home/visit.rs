//! Calls into the device library, and the firmware that it finds around itself.

use std::net::SocketAddr;

use nordlicht_device::{DeviceTime, Event, Host, NewKeys, Order, Path, Stop, Withdrawn};
use nordlicht_record::{Outcome, Sample};
use nordlicht_wire::{Command, Key, KeyList, Kind, Reading, Rejected, State, Values, VerifyingKey};

use super::{Home, Household, World, misbehave};
use crate::network::{Parsed, fault};
use crate::status::Work;

const POWER_NOISE_W: f32 = 21.0;

/// A device while it samples.
struct Sampling<'a> {
    world: &'a mut World,
    household: &'a mut Household,
    index: u32,
    /// The real time, and the time for which the sample was scheduled.
    now_us: u64,
    due_us: u64,
    true_power_w: i32,
    /// The reading that it has just taken, until that is recorded.
    fresh: Option<Reading>,
}

impl Sampling<'_> {
    #[inline(always)]
    fn record(&mut self, reading: &Reading, arrives_us: Option<u64>) {
        let honest =
            self.world.network.lines[self.index as usize].faults & (fault::STUCK | fault::GARBLE) == 0;
        let Self { now_us, due_us: scheduled_us, true_power_w, .. } = *self;
        self.world.sampled(
            self.index,
            reading,
            Sample { scheduled_us, now_us, honest, arrives_us, true_power_w },
        );
    }

    /// Records a reading that goes in a live batch as if it were sent now. So the judge allows control no more.
    #[inline(always)]
    fn finish(mut self) {
        if let Some(reading) = self.fresh {
            let arrives_us = self.world.network.would_arrive(self.due_us, self.index);
            self.record(&reading, arrives_us);
        }
    }
}

impl Host for Sampling<'_> {
    fn now(&mut self) -> DeviceTime {
        self.household.clock.read(self.now_us)
    }

    #[inline(always)]
    fn measure(&mut self) -> Option<Values> {
        let Self { world, household, due_us, .. } = self;
        if *due_us >= world.sample_until_us {
            return None;
        }
        let (hz, mut mhz) =
            world.grid.measure(household.zone, *due_us, (household.meter_kind, household.meter_draws));
        let random = world.rng.u64(..);
        household.tell_appliance(world);
        if !household.following {
            household.steer(world, |appliance| appliance.fall_back(*due_us, hz));
        }
        let mut power_w = household.appliance.power_w(*due_us, world.gaussian.draw(random));
        let line = &world.network.lines[self.index as usize];
        if line.faults != 0 {
            if line.faults & fault::OVERLOAD != 0 {
                power_w += world.overload_w[usize::from(household.feeder)];
            }
            if line.faults & fault::STUCK != 0 {
                mhz = world.papers[self.index as usize].stuck_mhz;
            }
            if line.faults & fault::GARBLE != 0 && random >> 62 == 0 {
                mhz = misbehave::ABSURD_MHZ;
            }
        }
        self.true_power_w = power_w as i32;
        Some(Values {
            power_w: (power_w + POWER_NOISE_W * world.gaussian.draw(random >> 24)) as i32,
            frequency_mhz: mhz,
            state: State::new(household.appliance.class, false, household.battery.fifteenths()),
            is_carried: false,
        })
    }

    fn send(&mut self, path: Path<'_>, frame: &[u8]) {
        if self.world.behind_us > 0
            && (!path.bundled || [Kind::Hello as u8, Kind::Vote as u8].contains(&(frame[0] & 0xF0)))
        {
            // Something that it heard in its nap has made it speak up.
            self.world.late(Work::FramesUp, self.world.behind_us + self.now_us - self.due_us, 1);
        }
        if self.world.network.lines[self.index as usize].faults & fault::GARBLE == 0 {
            self.world.network.send(self.due_us, self.index, path, frame);
        } else {
            misbehave::send_garbled(self.world, self.due_us, self.index, path, frame);
        }
    }

    fn flashed_relay(&self, number: u32) -> SocketAddr {
        self.world.flashed_relay(self.index, number)
    }

    #[inline(always)]
    fn send_reading(&mut self, path: Path<'_>, reading: &Reading, key: &Key) {
        let fresh = self.fresh.take_if(|it| it.head.time_ms == reading.head.time_ms).is_some();
        let faults = self.world.network.lines[self.index as usize].faults;
        // An invalid reading goes out as it is, to be refused.
        let arrives_us = if faults & fault::GARBLE == 0 || fresh && !reading.values.is_valid() {
            self.world.network.send_reading(self.due_us, self.index, path, (reading, key), 1)
        } else {
            misbehave::send_garbled(self.world, self.due_us, self.index, path, &reading.seal(key));
            None
        };
        if fresh {
            self.record(reading, arrives_us);
        }
    }

    #[inline(always)]
    fn is_signed(&mut self, _: &Command<'_>) -> bool {
        false
    }

    fn key_list(&self) -> u16 {
        self.world.papers[self.index as usize].key_list
    }

    fn save_stop(&mut self, stop: Stop) {
        self.world.papers[self.index as usize].stop = stop;
    }

    #[inline(always)]
    fn note(&mut self, event: Event) {
        match event {
            Event::Sampled(reading) => self.fresh = Some(reading),
            // A late sample can be from within a hold that has ended since.
            Event::Checked(order) if self.household.following => {
                self.household.obey(self.world, self.index, self.due_us, &order);
                self.world.acts(self.index, self.due_us, order.response_acted_on());
            }
            Event::Forgotten(reading) => {
                self.world.settle(self.index, self.now_us, &reading, Outcome::Forgotten)
            }
            _ => {}
        }
    }
}

/// A device while it receives.
pub(super) struct Hearing<'a> {
    world: &'a mut World,
    index: u32,
    /// The real time, and the device's.
    now_us: u64,
    now: DeviceTime,
    command: Option<&'a Parsed<'a>>,
    pub applied: Option<Order>,
    acked: Option<Reading>,
}

impl<'a> Hearing<'a> {
    #[inline]
    pub fn new(
        world: &'a mut World,
        index: u32,
        (now_us, now): (u64, DeviceTime),
        command: Option<&'a Parsed<'a>>,
    ) -> Self {
        Self { world, index, now_us, now, command, applied: None, acked: None }
    }
}

impl Host for Hearing<'_> {
    #[inline(always)]
    fn now(&mut self) -> DeviceTime {
        self.now
    }

    #[inline(always)]
    fn measure(&mut self) -> Option<Values> {
        None
    }

    fn send(&mut self, path: Path<'_>, frame: &[u8]) {
        self.world.network.send(self.now_us, self.index, path, frame);
    }

    fn flashed_relay(&self, number: u32) -> SocketAddr {
        self.world.flashed_relay(self.index, number)
    }

    #[inline(always)]
    fn is_signed(&mut self, _: &Command<'_>) -> bool {
        self.command.is_some_and(|command| command.is_signed(&self.world.verifier))
    }

    /// A process's devices share the check of commands, so they take only the list's generation.
    fn take_key_list(&mut self, list: &KeyList) -> Result<NewKeys, Rejected> {
        let (factory, papers) = (&self.world.factory.keys, &mut self.world.papers[self.index as usize]);
        list.verify(&VerifyingKey::from_bytes(&factory.root).map_err(|_| Rejected::Forged)?)?;
        let keys = factory.of_device(papers.id, list.number());
        (papers.key_list, papers.telemetry_key) = (list.number(), keys[0]);
        Ok(NewKeys { withdraws: Withdrawn::Nothing, keys })
    }

    fn key_list(&self) -> u16 {
        self.world.papers[self.index as usize].key_list
    }

    fn save_stop(&mut self, stop: Stop) {
        self.world.papers[self.index as usize].stop = stop;
    }

    #[inline(always)]
    fn note(&mut self, event: Event) {
        match event {
            Event::Acked(reading) => {
                self.world.status.live.acked += 1;
                self.world.settle(self.index, self.now_us, &reading, Outcome::Acked);
                self.acked = Some(reading);
            }
            Event::Refused(reading, refusal) => {
                self.world.status.live.refused += 1;
                self.world.settle(self.index, self.now_us, &reading, refusal.into());
            }
            Event::Applied(order) => self.applied = Some(order),
            _ => {}
        }
    }
}

impl World {
    /// Notes the frequency order that a home acts on from now on.
    #[inline(always)]
    pub(super) fn acts(&mut self, home: u32, at_us: u64, response: i16) {
        if let Some(recorder) = &mut self.recorder {
            recorder.acts(home as usize, at_us, response);
        }
    }

    #[inline(always)]
    fn sampled(&mut self, home: u32, reading: &Reading, sample: Sample) {
        self.status.live.sampled += 1;
        self.hold(home, 1);
        if let Some(recorder) = &mut self.recorder {
            recorder.sampled(home as usize, reading, sample);
        }
    }
}

impl Home {
    /// Wakes the device at `due_us`, which is `due` on its own clock. It is `now_us` by then.
    #[inline(always)]
    pub(super) fn sample(
        &mut self,
        world: &mut World,
        index: u32,
        now_us: u64,
        (due_us, due): (u64, DeviceTime),
    ) {
        let Self { household, device } = self;
        let (clock, interval) = (household.clock, world.network.lines[index as usize].interval);
        let follows = device.order(clock.read(now_us)).is_some();
        if household.following && !follows {
            // The appliance falls back with this sample.
            world.acts(index, now_us, 0);
        }
        household.set_following(world, follows);
        device.set_interval(interval);
        let mut sampling = Sampling { world, household, index, now_us, due_us, true_power_w: 0, fresh: None };
        device.wake(due, &mut sampling);
        sampling.finish();
        if household.battery.take_in(
            household.appliance.charging_w(),
            interval.ms(),
            world.factory.battery_wh,
        ) {
            self.move_level(world, index, due_us);
        }
    }

    #[cold]
    fn move_level(&mut self, world: &mut World, index: u32, now_us: u64) {
        let before = self.household.appliance.spent;
        self.household.appliance.spent = self.household.battery.move_level(world.factory.battery_wh, before);
        self.update_claim(world, index, now_us);
        if self.household.appliance.spent != before
            && let Some(order) = self.device.order(self.household.clock.read(now_us))
        {
            self.household.obey(world, index, now_us, order);
        }
    }

    #[inline(always)]
    pub fn hear_ack(&mut self, world: &mut World, index: u32, now_us: u64, frame: &[u8]) {
        if !self.household.powered {
            return;
        }
        let now = self.household.clock.read(now_us);
        let mut hearing = Hearing::new(world, index, (now_us, now), None);
        self.device.receive_ack(now, frame, &mut hearing);
        if let Some(reading) = hearing.acked {
            world.status.live.attached += u64::from(!std::mem::replace(&mut self.household.acked, true));
            if world.network.lines[index as usize].floods {
                world.papers[index as usize].replay = Some(reading);
            }
        }
    }

    /// Takes a welcome or a route.
    pub fn hear_notice(&mut self, world: &mut World, index: u32, now_us: u64, frame: &[u8]) {
        if !self.household.powered {
            return;
        }
        world.network.lines[index as usize].set_gateway(None);
        let planned = self.device.next_wake();
        let now = self.household.clock.read(now_us);
        self.device.receive(now, frame, &mut Hearing::new(world, index, (now_us, now), None));
        if self.device.next_wake() != planned || world.network.naps.has(index) {
            self.set_alarm(world, index, now_us);
        }
        if !self.household.seated && self.device.attachment().is_some() {
            self.household.seated = true;
            world.unseated -= 1;
            world.hold(index, -1);
            self.record_blind_readings(world, index);
        }
    }

    /// The readings that it took before it knew the time have just been dated. None of them was late.
    fn record_blind_readings(&self, world: &mut World, index: u32) {
        let Some(newest) = self.device.unacked().next_back() else { return };
        for reading in self.device.unacked() {
            let at_us = self.household.appliance.at_us - 1000 * (newest.head.time_ms - reading.head.time_ms);
            let true_power_w = reading.values.power_w;
            let sample =
                Sample { scheduled_us: at_us, now_us: at_us, honest: false, arrives_us: None, true_power_w };
            world.sampled(index, &reading, sample);
        }
    }
}
