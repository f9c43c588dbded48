//! Takes the samples of devices that follow a command and report through their concentrators, which is most of the work.
//!
//! It takes the steps of [`sampling`](super::sampling) that such a device needs, in three loops: all sample, all send, and all
//! are recorded. Each is a function of its own that makes no call, so its values stay in registers. Whatever else a home may
//! need is left until the loops have ended.

use std::hint::cold_path;

use nordlicht_device::{Chores, Reported};
use nordlicht_record::{Sample, Taken};
use nordlicht_scenario::Gaussian;

use super::round::{Few, Homes, Round, Visit};
use super::sampling::{MAX_CATCH_UP_US, Times};
use super::waking::QUIET_US;
use super::{Home, World};
use crate::grid::{Shown, Stretch, TrueGrid};
use crate::network::{Inlet, Line, Way, fault};

/// In the place of a next sample's time: the home has a [`Sequel`].
const NO_NAP: u64 = u64::MAX;

/// A home that has reported, and can't simply nap again.
struct Sequel {
    index: u32,
    at_us: u64,
    due_us: u64,
    is_checked: bool,
    chores: Option<Chores>,
    must_move: bool,
}

/// What neighbours' samples share.
struct Scene<'a> {
    way: Way,
    stretch: Stretch,
    gaussian: &'a Gaussian,
    overload_w: &'a [f32],
    battery_wh: f32,
    until_us: u64,
}

/// A round's samples.
#[derive(Default)]
struct Samples {
    taken: Few<Taken>,
    /// For each of those, when the next is due.
    next_us: Few<u64>,
    sequels: Few<Sequel>,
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
    // An island sees at once what a sample makes a battery do.
    let inlet = visits.first().filter(|_| !grid.has_island).and_then(|first| network.inlet(first.index));
    let Some(mut inlet) = inlet else {
        round.next.iter().for_each(|&index| homes.fetch(&network.lines, recorder, index));
        return others.extend(visits);
    };
    // Neighbours share their zone. No nap is made up for as late as a minute.
    let stretch = grid.stretch(
        homes.at(visits[0].index).household.zone,
        round.now_us.saturating_sub(60_000_000)..=round.now_us,
    );
    let (battery_wh, until_us, samples) = (factory.battery_wh, *sample_until_us, &mut Samples::default());
    let scene = Scene { way: inlet.way, stretch, gaussian, overload_w, battery_wh, until_us };
    sample_all(homes.borrow(), (inlet.lines(), grid), &scene, (visits, round.next), samples, others);
    status.live.unacked += send_all(homes.borrow(), &mut inlet, samples, round);
    status.live.sampled += samples.taken.len() as u64;
    inlet.close();
    if let Some(recorder) = recorder {
        round.next.iter().for_each(|&index| Homes::fetch_record(recorder, index));
        recorder.sampled_all(&samples.taken);
    }

    for sequel in samples.sequels.iter().filter(|sequel| sequel.chores.is_some()) {
        homes.at(sequel.index).prefetch_contacts();
    }
    for &Sequel { index, at_us, due_us, is_checked, chores, must_move } in &samples.sequels {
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

/// Fetches the `next` homes meanwhile.
#[inline(never)]
fn sample_all<'a>(
    mut homes: Homes,
    (lines, grid): (&[Line], &mut TrueGrid),
    scene: &Scene,
    (visits, next): (&'a [Visit], &[u32]),
    samples: &mut Samples,
    others: &mut Few<&'a Visit>,
) {
    let mut next = next.iter();
    for visit in visits {
        if let Some(&index) = next.next() {
            homes.fetch_home(lines, index);
        }
        if homes
            .at(visit.index)
            .sample_plainly(&lines[visit.index as usize], grid, scene, visit, samples)
            .is_none()
        {
            cold_path();
            others.push(visit);
        }
    }
    next.for_each(|&index| homes.fetch_home(lines, index));
}

impl Home {
    /// `None` if it needs the general wake.
    #[inline(always)]
    fn sample_plainly(
        &mut self,
        line: &Line,
        grid: &mut TrueGrid,
        scene: &Scene,
        &Visit { index, at_us, .. }: &Visit,
        samples: &mut Samples,
    ) -> Option<()> {
        let Self { household, device } = self;
        device.set_interval(line.interval);
        (scene.way.is_of(line) && household.following).then_some(())?;
        let wake = device.plain_wake()?;
        let mut extra_w = 0.0;
        if line.faults != 0 {
            extra_w = household.extra_w(line.faults, scene.overload_w);
            // A chore may state the baseline, which must then have been claimed before the sample.
            let lacks_claim = !household.has_claimed(line.faults, extra_w)
                || line.faults & fault::OVERLOAD != 0 && wake.has_chores();
            (line.faults & (fault::STUCK | fault::BARS_NAPS) == 0 && !lacks_claim).then_some(())?;
        }
        let due_us = household.clock.true_us(wake.due)?;
        // A device whose hold ends before its visit must be seen to fall back.
        let is_due = at_us.wrapping_sub(due_us) < (wake.hold_until.0 - wake.due.0).min(MAX_CATCH_UP_US);
        (is_due && due_us < scene.until_us).then_some(())?;
        let quiet_us = wake.quiet_until.0.cast_signed() - wake.due.0.cast_signed();

        let meter = (household.meter_kind, household.meter_draws);
        let Shown { mhz, random, .. } = grid.measure(&scene.stretch, due_us, meter, scene.gaussian);
        let measured = household.measure_power(
            (due_us, line.interval),
            extra_w,
            (scene.gaussian, random),
            scene.battery_wh,
        );
        let Reported { reading, is_checked, chores, pause_us } =
            wake.sample(measured.power_w, mhz, measured.state);
        let (true_power_w, must_move) = (measured.true_power_w, measured.must_move);
        let sample =
            Sample { scheduled_us: due_us, now_us: at_us, honest: true, arrives_us: None, true_power_w };
        samples.taken.push(Taken { device: index, reading, sample });
        if !is_checked && !must_move && (pause_us + QUIET_US).cast_signed() < quiet_us {
            samples.next_us.push(due_us + pause_us);
        } else {
            cold_path();
            samples.next_us.push(NO_NAP);
            samples.sequels.push(Sequel { index, at_us, due_us, is_checked, chores, must_move });
        }
        Some(())
    }
}

/// Sends the readings, and lets their devices nap. Returns how many of them can be acked.
#[inline(never)]
fn send_all(mut homes: Homes, inlet: &mut Inlet, samples: &mut Samples, round: &mut Round) -> u64 {
    let (Samples { taken, next_us, sequels }, mut unreachable) = (samples, 0);
    for (&mut Taken { device: index, ref reading, ref mut sample }, &next_us) in
        taken.iter_mut().zip(&*next_us)
    {
        let mut sender = inlet.sender(index);
        unreachable += u64::from(sender.faults() & fault::UNREACHABLE != 0);
        sample.arrives_us =
            sender.send_new(sample.scheduled_us, reading, homes.at(index).device.telemetry_key());
        if next_us == NO_NAP {
            continue;
        }
        if !sender.nap(next_us) {
            cold_path();
            let (at_us, due_us) = (sample.now_us, sample.scheduled_us);
            sequels.push(Sequel { index, at_us, due_us, is_checked: false, chores: None, must_move: false });
        } else if next_us <= round.now_us {
            cold_path();
            round.behind.push(index);
        }
    }
    round.next.iter().for_each(|&index| inlet.fetch_letter(index));
    taken.len() as u64 - unreachable
}
