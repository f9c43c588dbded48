//! Wakes the devices that do nothing but report through their concentrators, which is most of a simulator's work.
//!
//! It takes the steps of [`sampling`](super::sampling) that such a device needs, with all that neighbours share looked up
//! once. Whatever else a home may need is left until the loop has ended.

use std::ops::Range;

use nordlicht_device::Reported;
use nordlicht_record::Sample;
use nordlicht_scenario::Gaussian;
use nordlicht_wire::Key;

use super::measuring::Measured;
use super::round::{Few, Homes, Round, Visit, fetch_beside};
use super::waking::QUIET_US;
use super::{Home, Household, WINDOW_US, World};
use crate::network::{Line, Way, fault};

/// A sample that was due longer ago takes the general way.
const LATEST_US: u64 = 2 * WINDOW_US;

/// What is left to do for a device that has taken a reading.
#[derive(Clone, Copy)]
struct Sequel {
    key: Key,
    /// When its next sample is due, and whether it is known to be quiet until then.
    next_us: u64,
    is_quiet: bool,
    is_checked: bool,
    must_move: bool,
}

/// The readings that a round's devices have taken.
#[derive(Default)]
struct Taken {
    samples: Few<Sample>,
    sequels: Few<Sequel>,
}

/// Leaves in `others` the visits that it can't make.
#[inline(always)]
pub fn report<'a>(
    mut homes: Homes,
    world: &mut World,
    visits: &'a [Visit],
    round: &mut Round,
    others: &mut Few<&'a Visit>,
) {
    // An island sees at once what a sample makes a battery do.
    let way =
        visits.first().filter(|_| !world.grid.has_island).and_then(|first| world.network.way(first.index));
    #[cfg(test)]
    let way = way.filter(|_| !world.wakes_all_fully);
    let Some(way) = way else {
        round.next.iter().for_each(|&index| homes.fetch(&world.network.lines, &world.recorder, index));
        return others.extend(visits);
    };
    let (mut taken, mut next) = (Taken::default(), round.next.iter());
    let (zone, from_us) = (homes.at(visits[0].index).household.zone, round.now_us - LATEST_US);
    let mut fetch = |homes: &mut Homes| next.next().into_iter().for_each(|&index| homes.fetch_home(index));
    let World { network, grid, gaussian, factory, overload_w, sample_until_us, .. } = world;
    let times_us = from_us..(*sample_until_us).min(round.now_us + 1).max(from_us);
    let around =
        Around { lines: &network.lines, way, times_us, overload_w, gaussian, battery_wh: factory.battery_wh };
    match grid.level(zone, from_us..=round.now_us) {
        Some(level) => take(
            homes.borrow(),
            &around,
            visits,
            (&mut taken, others),
            &mut fetch,
            #[inline(always)]
            |it, due_us| level.shows_mhz(due_us, (it.meter_kind, it.meter_draws)),
        ),
        None => take(
            homes.borrow(),
            &around,
            visits,
            (&mut taken, others),
            &mut fetch,
            #[inline(always)]
            |it, due_us| grid.measure(zone, due_us, (it.meter_kind, it.meter_draws)).1,
        ),
    }
    next.for_each(|&index| homes.fetch_home(index));
    round.next.iter().for_each(|&index| fetch_beside(&world.network.lines, &world.recorder, index));

    let unplanned = send(world, way, &mut taken, round);
    world.recorder.iter_mut().for_each(|recorder| recorder.sampled(&taken.samples));
    for place in unplanned {
        let (Sample { device: index, scheduled_us, now_us, .. }, sequel) =
            (taken.samples[place], taken.sequels[place]);
        let home = homes.at(index);
        if sequel.is_checked
            && let Some(order) = home.device.order(home.household.clock.read(scheduled_us))
        {
            home.household.on_checked(world, index, scheduled_us, order);
        }
        if sequel.must_move {
            home.move_level(world, index, scheduled_us);
        }
        round.plan(home, world, index, now_us);
    }
}

/// What the homes of one concentrator share.
struct Around<'a> {
    lines: &'a [Line],
    way: Way,
    /// When a sample must be due to be taken here.
    times_us: Range<u64>,
    overload_w: &'a [f32],
    gaussian: &'a Gaussian,
    battery_wh: f32,
}

#[inline(never)]
fn take<'a>(
    mut homes: Homes,
    around: &Around,
    visits: &'a [Visit],
    (taken, others): (&mut Taken, &mut Few<&'a Visit>),
    fetch: &mut impl FnMut(&mut Homes),
    mut shows_mhz: impl FnMut(&Household, u64) -> u16,
) {
    for visit in visits {
        fetch(&mut homes);
        if take_one(homes.at(visit.index), around, visit, taken, &mut shows_mhz).is_none() {
            std::hint::cold_path();
            others.push(visit);
        }
    }
}

/// `None` if the visit is not plain. Nothing has then happened.
#[inline(always)]
fn take_one(
    Home { household, device }: &mut Home,
    around: &Around,
    &Visit { index, at_us, .. }: &Visit,
    taken: &mut Taken,
    shows_mhz: &mut impl FnMut(&Household, u64) -> u16,
) -> Option<()> {
    let line = &around.lines[index as usize];
    let mut extra_w = 0.0;
    if line.faults != 0 {
        extra_w = household.extra_w(line.faults, around.overload_w);
        (line.faults & (fault::STUCK | fault::BARS_NAPS) == 0 && household.has_claimed(line.faults, extra_w))
            .then_some(())?;
    }
    (around.way.takes(line) && household.following).then_some(())?;
    device.set_interval(line.interval);
    let wake = device.plain_wake()?;
    let (due_us, quiet_us) = (household.clock.true_us(wake.due)?, wake.quiet_until.0 - wake.due.0);
    // A device whose hold ends before its visit must be seen to fall back.
    (at_us.wrapping_sub(due_us) < quiet_us.min(WINDOW_US) && around.times_us.contains(&due_us))
        .then_some(())?;

    let mhz = shows_mhz(household, due_us);
    let Measured { power_w, state, true_power_w, must_move } =
        household.measure_power((due_us, line.interval), extra_w, around.gaussian, around.battery_wh);
    let Reported { reading, is_checked, pause_us } = wake.sample(power_w, mhz, state);
    let (scheduled_us, now_us) = (due_us, at_us);
    taken.samples.push(Sample {
        device: index,
        reading,
        scheduled_us,
        now_us,
        honest: true,
        arrives_us: None,
        true_power_w,
    });
    let is_quiet = pause_us + QUIET_US < quiet_us && !is_checked && !must_move;
    taken.sequels.push(Sequel {
        key: *device.telemetry_key(),
        next_us: due_us + pause_us,
        is_quiet,
        is_checked,
        must_move,
    });
    Some(())
}

/// Puts the readings on their links, and lets the quiet devices nap. Returns the places of the others.
#[inline(never)]
fn send(
    World { network, status, .. }: &mut World,
    way: Way,
    taken: &mut Taken,
    round: &mut Round,
) -> Few<usize> {
    let (mut inlet, mut unplanned, mut reachable) = (network.inlet(way), Few::new(), 0);
    for (place, (sample, sequel)) in taken.samples.iter_mut().zip(&taken.sequels).enumerate() {
        let index = sample.device;
        reachable += u64::from(inlet.lines()[index as usize].faults & fault::UNREACHABLE == 0);
        sample.arrives_us = inlet.send_new(sample.scheduled_us, index, &sample.reading, &sequel.key);
        if !(sequel.is_quiet && inlet.nap(index, sequel.next_us)) {
            unplanned.push(place);
        } else if sequel.next_us <= round.now_us {
            round.behind.push(index);
        }
    }
    inlet.close();
    status.live.sampled += taken.samples.len() as u64;
    status.live.unacked += reachable;
    unplanned
}
