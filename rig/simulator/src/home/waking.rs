//! When a device is visited, and how it makes up for what has waited since its last visit.
//!
//! Three things may wait: acks that save readings, a command that only renews the last, and a sample during a
//! [nap](crate::network::Naps). The device gets each as of its own time, and in their order. So whatever gives a
//! device a frame, or looks at it, first has it catch up.

use super::{Home, WINDOW_US, World};
use crate::network::{Reader, fault};
use crate::status::Work;
use crate::wheel::{TICK_US, tick_after};

/// The wheel has a slot for every tick up to its last entry, and cluster time might leap back.
const LONGEST_ALARM_US: i64 = 2_000_000;
/// A device that is later than this skips the windows that it has missed, or a stall would never end.
/// So does one whose cluster time has leapt.
const MAX_CATCH_UP_US: i64 = 1_000_000;
/// A nap's sample waits for its link's least delay and for its bundle. The device must stay quiet for longer.
const QUIET_US: u64 = 80_000;

impl Home {
    #[inline(always)]
    pub fn hear_alarm(
        &mut self,
        world: &mut World,
        known: &mut Reader,
        (index, alarm): (u32, u32),
        now_us: u64,
        late_us: u64,
    ) {
        if self.household.alarm == alarm {
            self.wake(world, known, index, now_us, late_us);
        }
    }

    /// Takes the samples that were due during its nap, up to `until_us`. Each counts as `late_us` late, or less if
    /// that would be after `now_us`.
    #[inline(always)]
    pub fn end_nap(
        &mut self,
        world: &mut World,
        known: &mut Reader,
        index: u32,
        until_us: u64,
        (now_us, late_us): (u64, u64),
    ) {
        while let Some(due_us) = world.network.nap_over(index, until_us) {
            let at_us = now_us.min(due_us + late_us);
            world.network.naps.end(index);
            world.behind_us = now_us - at_us;
            self.wake(world, known, index, at_us, at_us - due_us);
            world.behind_us = 0;
        }
    }

    /// Does all that has waited, up to `now_us`.
    #[inline(always)]
    pub fn catch_up(&mut self, world: &mut World, known: &mut Reader, index: u32, now_us: u64) {
        self.catch_up_on_orders(world, known, index, now_us);
        self.read_acks(world, index, now_us);
    }

    /// The same without the acks since its last sample, which have no bearing on a command.
    #[inline(always)]
    pub fn catch_up_on_orders(&mut self, world: &mut World, known: &mut Reader, index: u32, now_us: u64) {
        self.end_nap(world, known, index, now_us, (now_us, 0));
        self.read_renewal(world, known, index, now_us);
    }

    /// Sets an alarm in the place of its nap, if what it has just heard calls for that.
    #[inline(always)]
    pub fn reconsider_nap(&mut self, world: &mut World, index: u32, now_us: u64) {
        if world.network.naps.has(index) {
            self.set_alarm(world, index, now_us);
        }
    }

    #[inline(never)]
    fn wake(&mut self, world: &mut World, known: &mut Reader, index: u32, now_us: u64, late_us: u64) {
        self.read_acks(world, index, now_us);
        self.read_renewal(world, known, index, now_us);
        if world.network.lines[index as usize].faults & fault::OVERLOAD != 0 {
            self.update_claim(world, index, now_us);
        }
        let (mut due, clock) = (self.device.next_wake(), self.household.clock);
        // Its drill is over. Commands stop with the readings, and the whole fleet would ask the relays why.
        if now_us > world.sample_until_us.saturating_add(WINDOW_US + late_us)
            && world.network.lines[index as usize].held == 0
        {
            return;
        }
        let warming_up = now_us < world.grid.zero_us;
        let mut early_us = clock.until(now_us, due);
        if early_us <= if warming_up { -(WINDOW_US as i64) } else { -MAX_CATCH_UP_US } {
            std::hint::cold_path();
            world.late(Work::Samples, late_us, 1);
            due.0 = due.0.wrapping_add(early_us.unsigned_abs() / WINDOW_US * WINDOW_US);
            early_us = clock.until(now_us, due).min(0);
        }
        if early_us <= 0 {
            self.sample(world, index, now_us, (now_us.wrapping_add_signed(early_us), due));
        }
        self.plan_wake(world, index, now_us);
    }

    #[inline(always)]
    pub(super) fn read_acks(&mut self, world: &mut World, index: u32, now_us: u64) {
        if !world.network.lines[index as usize].mailbox.is_empty() {
            self.open_mailbox(world, index, now_us);
        }
    }

    #[inline(never)]
    fn open_mailbox(&mut self, world: &mut World, index: u32, now_us: u64) {
        while let Some((arrived, &ack)) = world.network.take_ack(index, now_us / TICK_US) {
            self.hear_ack(world, index, arrived * TICK_US, &ack);
        }
    }

    #[inline(always)]
    fn read_renewal(&mut self, world: &mut World, known: &mut Reader, index: u32, now_us: u64) {
        while let Some((arrived, id)) = world.network.lines[index as usize].renewals.take(now_us / TICK_US) {
            if let Some(parsed) = known.get_recent(id) {
                self.hear_renewal(world, index, arrived * TICK_US, parsed);
            }
        }
    }

    #[inline(never)]
    pub(super) fn set_alarm(&mut self, world: &mut World, index: u32, now_us: u64) {
        self.plan_wake(world, index, now_us);
    }

    #[inline(always)]
    fn plan_wake(&mut self, world: &mut World, index: u32, now_us: u64) {
        self.household.alarm = self.household.alarm.wrapping_add(1);
        let clock = self.household.clock;
        let wait_us = clock.until(now_us, self.device.next_wake()).min(LONGEST_ALARM_US);
        let due_us = now_us.saturating_add_signed(wait_us);
        // An island sees at once what a sample makes a battery do.
        let may_nap = !world.grid.has_island && self.device.is_quiet_until(clock.read(due_us + QUIET_US));
        if !(may_nap && world.network.nap(index, due_us)) {
            world.network.naps.end(index);
            world.alarms.push(tick_after(due_us), (index, self.household.alarm));
        }
    }
}
