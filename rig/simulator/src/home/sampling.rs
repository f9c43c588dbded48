//! Wakes any device, and is the firmware that it finds around itself meanwhile.

use std::net::SocketAddr;

use nordlicht_device::{Chores, DeviceTime, Event, Host, Order, Path, Stop};
use nordlicht_record::{Outcome, Sample};
use nordlicht_wire::{Command, Key, Reading, Values};

use super::round::{Round, Visit};
use super::{Home, Household, WINDOW_US, World, misbehave};
use crate::grid::Shown;
use crate::network::{fault, is_for_gateway};
use crate::status::Work;

/// A device that is later than this skips the windows that it has missed, or a stall would never end.
/// So does one whose cluster time has leapt.
pub(super) const MAX_CATCH_UP_US: u64 = 1_000_000;

impl Home {
    /// Takes the sample that is due, and plans the next.
    #[inline(never)]
    pub(super) fn wake(
        &mut self,
        world: &mut World,
        &Visit { index, at_us, late_us }: &Visit,
        round: &mut Round,
    ) {
        let (mut due, clock) = (self.device.next_wake(), self.household.clock);
        // Its drill is over. Commands stop with the readings, and the whole fleet would ask the relays why.
        if at_us - late_us - WINDOW_US > world.sample_until_us
            && world.network.lines[index as usize].held == 0
        {
            return;
        }
        let mut early_us = clock.until(at_us, due);
        if early_us <= -MAX_CATCH_UP_US.cast_signed() {
            std::hint::cold_path();
            world.late(Work::Samples, late_us, 1);
            due.0 = due.0.wrapping_add(early_us.unsigned_abs() / WINDOW_US * WINDOW_US);
            early_us = clock.until(at_us, due).min(0);
        }
        if early_us <= 0 {
            let times = Times { now_us: round.now_us, at_us, due_us: at_us.wrapping_add_signed(early_us) };
            let is_overloaded = self.claim_overload(world, index, at_us);
            self.sample(world, index, times, due);
            if is_overloaded {
                self.note_claimed();
            }
        }
        round.plan(self, world, index, at_us);
    }

    #[inline(always)]
    fn sample(&mut self, world: &mut World, index: u32, times: Times, due: DeviceTime) {
        let Self { household, device } = self;
        let follows = device.order(household.clock.read(times.at_us)).is_some();
        if household.following && !follows {
            // The appliance falls back with this sample.
            world.acts(index, times.at_us, 0);
        }
        household.set_following(world, follows);
        device.set_interval(world.network.lines[index as usize].interval);
        let mut sampling = Sampling::new(world, household, index, times);
        device.wake(due, &mut sampling);
        if let Some(reading) = sampling.fresh {
            // It goes in a live batch, and is recorded as if it were sent now. So the judge allows control no more.
            let arrives_us = sampling.world.network.would_arrive(times.due_us, index);
            sampling.record(&reading, arrives_us);
        }
        if sampling.must_move {
            self.move_level(world, index, times.due_us);
        }
    }

    #[inline(never)]
    pub(super) fn do_chores(&mut self, world: &mut World, index: u32, times: Times, chores: Chores) {
        self.device.do_chores(chores, &mut Sampling::new(world, &mut self.household, index, times));
    }
}

impl Household {
    /// A sample has changed the device's order.
    #[inline(never)]
    pub(super) fn on_checked(&mut self, world: &mut World, index: u32, due_us: u64, order: &Order) {
        // A late sample can be from within a hold that has ended since.
        if self.following {
            self.obey(world, index, due_us, order);
            world.acts(index, due_us, order.response_acted_on());
        }
    }
}

/// The real time, the time at which the visit counts as made, and the time for which the sample was scheduled.
#[derive(Clone, Copy)]
pub struct Times {
    pub now_us: u64,
    pub at_us: u64,
    pub due_us: u64,
}

/// A device while it samples.
struct Sampling<'a> {
    world: &'a mut World,
    household: &'a mut Household,
    index: u32,
    times: Times,
    true_power_w: i32,
    must_move: bool,
    /// The reading that it has just taken, until that is recorded.
    fresh: Option<Reading>,
}

impl<'a> Sampling<'a> {
    #[inline(always)]
    fn new(world: &'a mut World, household: &'a mut Household, index: u32, times: Times) -> Self {
        Self { world, household, index, times, true_power_w: 0, must_move: false, fresh: None }
    }

    /// For a frame that waits for no bundle. It is late if what the device has heard in a nap has made it speak up.
    fn count_lag(&mut self) {
        let Times { now_us, at_us, due_us } = self.times;
        if at_us < now_us {
            self.world.late(Work::FramesUp, now_us - due_us, 1);
        }
    }

    #[inline(always)]
    fn record(&mut self, reading: &Reading, arrives_us: Option<u64>) {
        let honest =
            self.world.network.lines[self.index as usize].faults & (fault::STUCK | fault::GARBLE) == 0;
        let Self { times: Times { at_us: now_us, due_us: scheduled_us, .. }, true_power_w, .. } = *self;
        self.world.sampled(
            self.index,
            reading,
            Sample { scheduled_us, now_us, honest, arrives_us, true_power_w },
        );
    }
}

impl Host for Sampling<'_> {
    fn now(&mut self) -> DeviceTime {
        self.household.clock.read(self.times.at_us)
    }

    #[inline(always)]
    fn measure(&mut self) -> Option<Values> {
        let Self { world, household, index, times: Times { due_us, .. }, .. } = self;
        if *due_us >= world.sample_until_us {
            return None;
        }
        let (stretch, meter) = (
            world.grid.stretch(household.zone, *due_us..=*due_us),
            (household.meter_kind, household.meter_draws),
        );
        let Shown { hz, mut mhz, random } = world.grid.measure(&stretch, *due_us, meter, world.gaussian);
        if !household.following {
            household.steer(world, |appliance| appliance.fall_back(*due_us, hz));
        }
        let line = &world.network.lines[*index as usize];
        if line.faults & fault::STUCK != 0 {
            mhz = world.papers[*index as usize].stuck_mhz;
        }
        if line.faults & fault::GARBLE != 0 && world.rng.u8(..4) == 0 {
            mhz = misbehave::ABSURD_MHZ;
        }
        let extra_w = household.extra_w(line.faults, &world.overload_w);
        let measured = household.measure_power(
            (*due_us, line.interval),
            extra_w,
            (world.gaussian, random),
            world.factory.battery_wh,
        );
        (self.true_power_w, self.must_move) = (measured.true_power_w, measured.must_move);
        Some(Values::new(measured.power_w, mhz, measured.state))
    }

    fn send(&mut self, path: Path<'_>, frame: &[u8]) {
        let (index, due_us) = (self.index, self.times.due_us);
        if !(path.bundled && is_for_gateway(frame[0])) {
            self.count_lag();
        }
        if self.world.network.lines[index as usize].faults & fault::GARBLE == 0 {
            self.world.network.send(due_us, index, path, frame);
        } else {
            misbehave::send_garbled(self.world, due_us, index, path, frame);
        }
    }

    fn flashed_relay(&self, number: u32) -> SocketAddr {
        self.world.flashed_relay(self.index, number)
    }

    #[inline(always)]
    fn send_reading(&mut self, path: Path<'_>, reading: &Reading, key: &Key) {
        let (index, due_us) = (self.index, self.times.due_us);
        if !path.bundled {
            self.count_lag();
        }
        let fresh = self.fresh.take_if(|it| it.head.time_ms == reading.head.time_ms).is_some();
        let faults = self.world.network.lines[index as usize].faults;
        // An invalid reading goes out as it is, to be refused.
        let arrives_us = if faults & fault::GARBLE == 0 || fresh && !reading.values.is_valid() {
            self.world.network.send_reading(due_us, index, path, (reading, key))
        } else {
            misbehave::send_garbled(self.world, due_us, index, path, &reading.seal(key));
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
        let (index, Times { at_us, due_us, .. }) = (self.index, self.times);
        match event {
            Event::Sampled(reading) => self.fresh = Some(reading),
            Event::Checked(order) => self.household.on_checked(self.world, index, due_us, &order),
            Event::Forgotten(reading) => self.world.settle(index, at_us, &reading, Outcome::Forgotten),
            _ => {}
        }
    }
}
