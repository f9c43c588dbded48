//! Takes the samples of devices that follow a command and report through their concentrators, which is most of the work.
//!
//! It takes the steps of [`sampling`](super::sampling) that such a device needs, with all that neighbours share looked up
//! once. Whatever else a home may need is left until the loop has ended.

use nordlicht_device::{Chores, Reported};
use nordlicht_record::Sample;

use super::World;
use super::round::{Few, Homes, Round, Visit};
use super::sampling::{MAX_CATCH_UP_US, Times};
use super::waking::QUIET_US;
use crate::grid::Shown;
use crate::network::fault;

/// A home that has reported, and can't simply nap again.
struct Sequel<'a> {
    visit: &'a Visit,
    due_us: u64,
    is_checked: bool,
    chores: Option<Chores>,
    must_move: bool,
}

/// Leaves in `others` the visits that it can't make.
#[inline(never)]
pub fn report<'a>(
    mut homes: Homes,
    world: &mut World,
    visits: &'a [Visit],
    round: &mut Round,
    others: &mut Few<&'a Visit>,
) {
    #[cfg(test)]
    if world.wakes_all_fully {
        return others.extend(visits);
    }
    let World { network, grid, recorder, status, gaussian, factory, overload_w, sample_until_us, .. } = world;
    let (mut next, mut sequels, mut count) = (round.next.iter(), Few::new(), 0);
    // An island sees at once what a sample makes a battery do.
    let inlet = visits.first().filter(|_| !grid.has_island).and_then(|first| network.inlet(first.index));
    let Some(mut inlet) = inlet else {
        next.for_each(|&index| homes.fetch(&network.lines, recorder, index));
        return others.extend(visits);
    };
    // Neighbours share their zone. No nap is made up for as late as a minute.
    let stretch = grid.stretch(
        homes.at(visits[0].index).household.zone,
        round.now_us.saturating_sub(60_000_000)..=round.now_us,
    );
    for visit in visits {
        next.next().into_iter().for_each(|&index| homes.fetch(inlet.lines(), recorder, index));
        let Visit { index, at_us, .. } = *visit;
        let super::Home { household, device } = homes.at(index);
        let line = &inlet.lines()[index as usize];
        let (faults, interval, extra_w) =
            (line.faults, line.interval, household.extra_w(line.faults, overload_w));
        let is_plain = inlet.takes(line)
            && (faults == 0 || faults & fault::STUCK == 0 && household.has_claimed(faults, extra_w))
            && household.following;
        device.set_interval(interval);
        let wake = device.plain_wake().filter(|_| is_plain).and_then(
            #[inline(always)]
            |wake| {
                let due_us = household.clock.true_us(wake.due)?;
                // A device whose hold ends before its visit must be seen to fall back.
                let is_due = at_us.wrapping_sub(due_us)
                    < wake.hold_until.0.saturating_sub(wake.due.0).min(MAX_CATCH_UP_US)
                    && due_us < *sample_until_us;
                // A chore may state the baseline, which must then have been claimed before the sample.
                let lacks_claim = faults & fault::OVERLOAD != 0 && wake.has_chores();
                let quiet_us = wake.quiet_until.0.saturating_sub(wake.due.0);
                (is_due && !lacks_claim).then_some((wake, due_us, quiet_us))
            },
        );
        let Some((wake, due_us, quiet_us)) = wake else {
            others.push(visit);
            continue;
        };

        let Shown { mhz, random, .. } =
            grid.measure(&stretch, due_us, (household.meter_kind, household.meter_draws), gaussian);
        let measured =
            household.measure_power((due_us, interval), extra_w, (gaussian, random), factory.battery_wh);
        let Reported { reading, is_checked, chores, pause_us } =
            wake.sample(measured.power_w, mhz, measured.state);

        let arrives_us = inlet.send_new(due_us, index, &reading, device.telemetry_key());
        count += 1;
        status.live.unacked += u64::from(faults & fault::UNREACHABLE == 0);
        if let Some(recorder) = recorder {
            let true_power_w = measured.true_power_w;
            let sample =
                Sample { scheduled_us: due_us, now_us: at_us, honest: true, arrives_us, true_power_w };
            recorder.sampled(index as usize, &reading, sample);
        }

        let (next_us, must_move) = (due_us + pause_us, measured.must_move);
        let is_quiet = !is_checked && !must_move && pause_us + QUIET_US < quiet_us;
        if !(is_quiet && inlet.nap(index, next_us)) {
            sequels.push(Sequel { visit, due_us, is_checked, chores, must_move });
        } else if next_us <= round.now_us {
            round.behind.push(index);
        }
    }
    next.for_each(|&index| homes.fetch(inlet.lines(), recorder, index));
    inlet.close();
    status.live.sampled += count;

    for sequel in sequels.iter().filter(|sequel| sequel.chores.is_some()) {
        homes.at(sequel.visit.index).prefetch_contacts();
    }
    for Sequel { visit: &Visit { index, at_us, .. }, due_us, is_checked, chores, must_move } in sequels {
        let home = homes.at(index);
        if is_checked && let Some(order) = home.device.order(home.household.clock.read(due_us)) {
            home.household.on_checked(world, index, due_us, order);
        }
        if let Some(chores) = chores {
            home.do_chores(world, index, Times { now_us: round.now_us, at_us, due_us }, chores);
        }
        if must_move {
            home.move_level(world, index, due_us);
        }
        round.plan(home, world, index, at_us);
    }
}
