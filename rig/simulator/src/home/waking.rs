//! When a device is visited, and how it makes up for what has waited since its last visit.
//!
//! Three things may wait: acks that save readings, commands, and a sample during a
//! [nap](crate::network::Naps). The device gets each as of its own time, and in their order. So whatever gives a
//! device a frame, or looks at it, first has it catch up.

use super::obeying::Reader;
use super::round::{Behind, Few, Homes, ROUND, Round, Visit};
use super::{Home, Household, World, acks, obeying};
use crate::clock::true_monotonic_us;
use crate::network::{Commands, ESTIMATE_STEP_MHZ, fault};
use crate::wheel::{TICK_US, tick_after};

/// The wheel has a slot for every tick up to its last entry, and cluster time might leap back.
const LONGEST_ALARM_US: i64 = 2_000_000;
/// A nap's sample waits for its link's least delay and for its bundle. The device must stay quiet for longer.
pub(super) const QUIET_US: u64 = 44_000 + nordlicht_concentrator::READING_LINGER.as_micros() as u64;

/// Wakes the homes whose `alarms` are still meant, at the real time.
pub fn hear_alarms(
    homes: &mut [Home],
    world: &mut World,
    known: &Commands,
    alarms: &[(u32, u32)],
    late_us: u64,
) {
    let mut homes = Homes::all(homes);
    let indices = |some: &[(u32, u32)]| Few::from_iter(some.iter().map(|alarm| alarm.0).take(ROUND));
    fetch_first(&mut homes, world, &indices(alarms));
    for (end, some) in (ROUND..).step_by(ROUND).zip(alarms.chunks(ROUND)) {
        let (now_us, mut visits) = (true_monotonic_us(), Few::new());
        for &(index, alarm) in some {
            let home = homes.at(index);
            if home.household.alarm == alarm {
                world.network.fetch_letter(index);
                home.prefetch_contacts();
                visits.push(Visit::new(index, now_us, late_us));
            }
        }
        // One that naps from now on is left to its sweep.
        let (next, behind) = (&indices(alarms.get(end..).unwrap_or_default()), &mut Behind::default());
        Round { now_us, next, behind }.play(&mut homes, world, &mut Reader::new(known), &visits);
    }
}

/// Takes the samples that were due during naps, and whose readings can have reached their concentrator by `now_us`.
/// The sweep is `late_us` late.
#[inline(never)]
pub fn end_naps(
    homes: &mut [Home],
    world: &mut World,
    known: &Commands,
    napping: &[u32],
    (now_us, late_us): (u64, u64),
) {
    let (mut homes, mut behind) = (Homes::all(homes), Behind::default());
    let reader = &mut Reader::new(known);
    fetch_first(&mut homes, world, &napping[..napping.len().min(ROUND)]);
    napping.iter().take(ROUND).for_each(|&index| world.network.fetch_letter(index));
    let (mut napping, mut again) = (napping, Vec::new());
    while !napping.is_empty() {
        let (some, rest) = napping.split_at(napping.len().min(ROUND));
        let mut visits = Few::new();
        world.network.end_naps(some, now_us / TICK_US, |index, due_us| {
            visits.push(Visit::after_nap(index, due_us, (now_us, late_us)));
        });
        let next = &rest[..rest.len().min(ROUND)];
        Round { now_us, next, behind: &mut behind }.play(&mut homes, world, reader, &visits);
        napping = rest;
        if napping.is_empty() {
            again = std::mem::take(&mut behind.all);
            again.sort_unstable();
            napping = &again;
        }
    }
    drop(again);
    // Their readings can't be in this bundle. But a hello, or a retry past the concentrator, must not wait for the next.
    behind.restless.sort_unstable();
    behind.restless.dedup();
    for some in behind.restless.chunks(ROUND) {
        take_due_samples(homes.borrow(), world, known, some, (now_us, late_us));
    }
}

/// Does some `work` for the homes that `entries` name, once each has caught up with the `clock`. `fetch` starts to
/// load what the work needs beyond a home.
#[inline(always)]
pub fn visit_all<T>(
    homes: &mut [Home],
    world: &mut World,
    known: &Commands,
    (entries, index): (&[T], impl Fn(&T) -> u32),
    (mut clock, fetch): (impl FnMut() -> u64, impl Fn(&Home, &World, u32)),
    mut work: impl FnMut(&mut Home, &mut World, &T, u64),
) {
    let mut homes = Homes::all(homes);
    let indices = |first: usize| Few::from_iter(entries.iter().skip(first).take(ROUND).map(&index));
    let mut next = indices(0);
    fetch_first(&mut homes, world, &next);
    for (end, some) in (ROUND..).step_by(ROUND).zip(entries.chunks(ROUND)) {
        let these = std::mem::replace(&mut next, indices(end));
        these.iter().for_each(|&index| fetch(homes.at(index), world, index));
        let now_us = clock();
        catch_up(homes.borrow(), world, known, &these, now_us);
        for (place, entry) in some.iter().enumerate() {
            next.get(place)
                .into_iter()
                .for_each(|&index| homes.fetch(&world.network.lines, &world.recorder, index));
            work(homes.at(index(entry)), world, entry, now_us);
        }
    }
}

/// Has a round of homes do all that has waited, up to `now_us`.
#[inline(never)]
fn catch_up(mut homes: Homes, world: &mut World, known: &Commands, indices: &[u32], now_us: u64) {
    indices.iter().for_each(|&index| world.network.fetch_letter(index));
    take_due_samples(homes.borrow(), world, known, indices, (now_us, 0));
    let visits = Few::from_iter(indices.iter().map(|&index| Visit::new(index, now_us, 0)));
    obeying::read_commands(homes.borrow(), world, &mut Reader::new(known), &visits);
    acks::read(homes, world, &visits);
}

/// As [`end_naps`], for a round of homes and all of their samples that are due by `now_us`.
fn take_due_samples(
    mut homes: Homes,
    world: &mut World,
    known: &Commands,
    indices: &[u32],
    (now_us, late_us): (u64, u64),
) {
    loop {
        let mut visits = Few::new();
        for &index in indices {
            if let Some(due_us) = world.network.nap_over(index, now_us) {
                world.network.naps.end(index);
                visits.push(Visit::after_nap(index, due_us, (now_us, late_us)));
            }
        }
        if visits.is_empty() {
            break;
        }
        Round { now_us, next: &[], behind: &mut Behind::default() }.play(
            &mut homes,
            world,
            &mut Reader::new(known),
            &visits,
        );
    }
}

fn fetch_first(homes: &mut Homes, world: &World, indices: &[u32]) {
    indices.iter().for_each(|&index| homes.fetch(&world.network.lines, &world.recorder, index));
}

impl Home {
    /// Does all that has waited, up to `now_us`.
    pub fn catch_up(&mut self, world: &mut World, known: &Commands, index: u32, now_us: u64) {
        catch_up(Homes::one(self, index), world, known, &[index], now_us);
    }

    /// Sets an alarm in the place of its nap, if what it has just heard calls for that.
    #[inline(always)]
    pub fn reconsider_nap(&mut self, world: &mut World, index: u32, now_us: u64) {
        if world.network.naps.has(index) {
            self.set_alarm(world, index, now_us);
        }
    }

    /// Lets the device nap, or sets its alarm. Returns when its next sample is due.
    #[inline(never)]
    pub(super) fn set_alarm(&mut self, world: &mut World, index: u32, now_us: u64) -> u64 {
        self.household.alarm = self.household.alarm.wrapping_add(1);
        let clock = self.household.clock;
        let wait_us = clock.until(now_us, self.device.next_wake()).min(LONGEST_ALARM_US);
        let due_us = now_us.saturating_add_signed(wait_us);
        let Household { zone, meter_kind, meter_draws, .. } = self.household;
        let foresee_mhz = |due| {
            let at_us = clock
                .true_us(due)
                .filter(|_| world.network.lines[index as usize].faults & fault::STUCK == 0)?;
            #[cfg(test)]
            (!world.keeps_voters_awake).then_some(())?;
            let mhz = world.grid.foresee_mhz(zone, at_us, (meter_kind, meter_draws))?;
            // The estimate of a command that waits may lie on one side of its concentrator's, and the device's on the other.
            Some([mhz.saturating_sub(2 * ESTIMATE_STEP_MHZ), mhz.saturating_add(2 * ESTIMATE_STEP_MHZ)])
        };
        // An island sees at once what a sample makes a battery do.
        let may_nap = !world.grid.has_island
            && self.device.is_quiet_until_with(clock.read(due_us + QUIET_US), foresee_mhz);
        if !(may_nap && world.network.nap(index, due_us)) {
            world.network.naps.end(index);
            world.alarms.push(tick_after(due_us), (index, self.household.alarm));
        }
        due_us
    }
}
