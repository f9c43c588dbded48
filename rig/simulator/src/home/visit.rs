//! The firmware that a device finds around itself while it hears a command, a welcome or a route.

use std::net::SocketAddr;

use nordlicht_device::{DeviceTime, Event, Host, NewKeys, Path, Stop, Withdrawn};
use nordlicht_record::Sample;
use nordlicht_wire::{Command, KeyList, Rejected, Values, VerifyingKey};

use super::obeying::Acting;
use super::{Home, World};
use crate::network::Received;

/// A device while it receives.
pub(super) struct Hearing<'a> {
    world: &'a mut World,
    index: u32,
    /// The real time, and the device's.
    now_us: u64,
    now: DeviceTime,
    command: Option<&'a Received>,
    pub applied: Option<Acting>,
}

impl<'a> Hearing<'a> {
    #[inline]
    pub fn new(
        world: &'a mut World,
        index: u32,
        (now_us, now): (u64, DeviceTime),
        command: Option<&'a Received>,
    ) -> Self {
        Self { world, index, now_us, now, command, applied: None }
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
        #[cfg(test)]
        if let Event::Ignored(nordlicht_device::Ignored::Superseded) = event {
            self.world.network.superseded.push((self.index, self.now_us));
        }
        if let Event::Applied(order) = event {
            self.applied = Some(Acting::of(&order));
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
}

impl Home {
    /// Takes a welcome or a route.
    pub fn hear_notice(&mut self, world: &mut World, index: u32, now_us: u64, frame: &[u8]) {
        if !self.household.powered {
            return;
        }
        let planned = self.device.next_wake();
        let now = self.household.clock.read(now_us);
        self.claim_overload(world, index, now_us);
        self.device.receive(now, frame, &mut Hearing::new(world, index, (now_us, now), None));
        world.network.change_line(index, |line| line.rank = self.device.rank());
        world.network.check_gateway(index, self.device.attachment().map(|(_, path)| path.server));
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
