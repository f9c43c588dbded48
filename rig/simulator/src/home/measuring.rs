//! Brings a home's appliance and meter to the time of its device's sample.

use nordlicht_wire::{State, Values};

use super::round::{Half, Homes, Task, Visit};
use super::{Home, WINDOW_US, World, misbehave};
use crate::network::fault;
use crate::status::Work;

const POWER_NOISE_W: f32 = 21.0;
/// A device that is later than this skips the windows that it has missed, or a stall would never end.
/// So does one whose cluster time has leapt.
const MAX_CATCH_UP_US: i64 = 1_000_000;

/// Works out for each visit when the sample is due, and what the meter shows then.
#[inline(never)]
pub fn measure(mut homes: Homes, world: &mut World, visits: &mut [Visit], next: &[u32]) {
    let mut next = next.iter();
    for visit in visits {
        next.next().into_iter().for_each(|&index| homes.fetch(world, index, Half::First));
        let home = homes.at(visit.index);
        visit.task = home.find_due(world, visit);
        if visit.task == Task::Wake {
            home.measure(world, visit);
        }
    }
    next.for_each(|&index| homes.fetch(world, index, Half::First));
}

impl Home {
    #[inline(always)]
    fn find_due(&self, world: &mut World, visit: &mut Visit) -> Task {
        let Visit { index, at_us, late_us, .. } = *visit;
        let (mut due, clock) = (self.device.next_wake(), self.household.clock);
        // Its drill is over. Commands stop with the readings, and the whole fleet would ask the relays why.
        if at_us - late_us - WINDOW_US > world.sample_until_us
            && world.network.lines[index as usize].held == 0
        {
            return Task::Nothing;
        }
        let mut early_us = clock.until(at_us, due);
        if early_us <= -(WINDOW_US as i64) && (at_us < world.grid.zero_us || early_us <= -MAX_CATCH_UP_US) {
            std::hint::cold_path();
            world.late(Work::Samples, late_us, 1);
            due.0 = due.0.wrapping_add(early_us.unsigned_abs() / WINDOW_US * WINDOW_US);
            early_us = clock.until(at_us, due).min(0);
        }
        (visit.due_us, visit.due) = (at_us.wrapping_add_signed(early_us), due);
        if early_us <= 0 { Task::Wake } else { Task::Plan }
    }

    #[inline(always)]
    fn measure(&mut self, world: &mut World, visit: &mut Visit) {
        let (Visit { index, at_us, due_us, .. }, household) = (*visit, &mut self.household);
        let follows = self.device.order(household.clock.read(at_us)).is_some();
        if household.following != follows {
            std::hint::cold_path();
            if !follows {
                // The appliance falls back with this sample.
                world.acts(index, at_us, 0);
            }
            household.set_following(world, follows);
        }
        let line = &world.network.lines[index as usize];
        let (faults, interval) = (line.faults, line.interval);
        self.device.set_interval(interval);
        if due_us >= world.sample_until_us {
            return;
        }
        let (hz, mut mhz) =
            world.grid.measure(household.zone, due_us, (household.meter_kind, household.meter_draws));
        household.tell_appliance(world);
        if !follows {
            std::hint::cold_path();
            household.steer(world, |appliance| appliance.fall_back(due_us, hz));
        }
        let random = world.rng.u64(..);
        let mut power_w = household.appliance.power_w(due_us, world.gaussian.draw(random));
        let mut must_claim = false;
        if faults != 0 {
            if faults & fault::OVERLOAD != 0 {
                let extra_w = world.overload_w[usize::from(household.feeder)];
                power_w += extra_w;
                must_claim = !household.claimed_w.contains(&(extra_w as u16));
            }
            if faults & fault::STUCK != 0 {
                mhz = world.papers[index as usize].stuck_mhz;
            }
            if faults & fault::GARBLE != 0 && random >> 62 == 0 {
                mhz = misbehave::ABSURD_MHZ;
            }
        }
        let state = State::new(household.appliance.class, false, household.battery.fifteenths());
        let shown_w = power_w + POWER_NOISE_W * world.gaussian.draw(random >> 24);
        (visit.values, visit.true_power_w) = (Some(Values::new(shown_w as i32, mhz, state)), power_w as i32);
        if household.battery.take_in(
            household.appliance.charging_w(),
            interval.ms(),
            world.factory.battery_wh,
        ) {
            self.move_level(world, index, due_us);
        } else if must_claim {
            self.update_claim(world, index, at_us);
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
}
