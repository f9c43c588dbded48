//! Takes the samples of devices that follow a command and report through their concentrators, which is most of the work.
//!
//! It takes the steps of [`sampling`](super::sampling) that such a device needs, in short loops: all sample, all send, all nap, and all
//! are recorded. Each is a function of its own that makes no call, so its values stay in registers. Whatever else a home may
//! need is left until the loops have ended.

use std::hint::cold_path;
use std::ops::Range;

use nordlicht_device::{Chores, Reported};
use nordlicht_record::{Sample, Taken};
use nordlicht_runtime::{prefetch_at, prefetch_bytes};
use nordlicht_scenario::Gaussian;
use nordlicht_wire::Key;

use super::round::{Few, Homes, ROUND, Round, Visit};
use super::sampling::{MAX_CATCH_UP_US, Times};
use super::waking::QUIET_US;
use super::{Home, World};
use crate::grid::{Shown, Stretch, TrueGrid};
use crate::network::{Line, Way, fault};

/// The bytes of the next round's homes that each loop fetches. A core has only so many lines on their way at a time, so one loop
/// that fetched them all would wait for memory while the others left it idle.
const WHILE_SAMPLING: Range<usize> = 0..256;
const WHILE_CROSSING: Range<usize> = 256..384;
const WHILE_BUNDLING: Range<usize> = 384..size_of::<Home>();

/// What is left of a visit. The homes take their turns in the order of their visits, as with the general wake alone, since
/// that decides whose hello a concentrator holds back.
enum Sequel {
    /// It needs the general wake.
    Wake(Visit),
    /// It has reported, and its nap could not be noted.
    Plan(Visit),
    /// It has reported, and can't simply nap again.
    Finish { index: u32, at_us: u64, due_us: u64, is_checked: bool, chores: Option<Chores>, must_move: bool },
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
struct Samples {
    taken: Few<Taken>,
    /// The key of each of those.
    keys: [Key; ROUND],
    /// The homes that can nap again, and when their next samples are due.
    naps: Few<(u32, u64)>,
    sequels: Few<Sequel>,
    /// So many of the readings can't be acked.
    unreachable: u64,
}

impl Samples {
    /// The place for a further sequel. To copy one there, the processor would first wait for all earlier writes.
    ///
    /// Only a real call tells the compiler that every way here is rare, so that it keeps its registers for the usual one.
    #[cold]
    #[inline(never)]
    fn add_sequel(&mut self) -> &mut Sequel {
        let place = self.sequels.len();
        self.sequels.push(Sequel::Wake(Visit::new(0, 0, 0)));
        &mut self.sequels[place]
    }
}

/// Makes the visits, whose commands and acks have been read.
#[inline(never)]
pub fn report(mut homes: Homes, world: &mut World, visits: &[Visit], round: &mut Round) {
    let samples = &mut Samples {
        taken: Few::new(),
        keys: [Key([0; _]); _],
        naps: Few::new(),
        sequels: Few::new(),
        unreachable: 0,
    };
    if report_plainly(homes.borrow(), world, visits, round, samples).is_none() {
        round.next.iter().for_each(|&index| homes.fetch(&world.network.lines, &world.recorder, index));
        samples.sequels.extend(visits.iter().copied().map(Sequel::Wake));
    }
    for sequel in &samples.sequels {
        match *sequel {
            Sequel::Wake(Visit { index, .. }) => homes.at(index).prefetch_contacts(),
            Sequel::Finish { index, chores: Some(chores), .. } => {
                let (contacts, bytes) = homes.at(index).device.contacts_for(&chores);
                prefetch_bytes(contacts, 0..bytes);
            }
            _ => {}
        }
    }
    for sequel in &samples.sequels {
        match *sequel {
            Sequel::Wake(ref visit) => homes.at(visit.index).wake(world, visit, round),
            Sequel::Plan(Visit { index, at_us, .. }) => round.plan(homes.at(index), world, index, at_us),
            Sequel::Finish { index, at_us, due_us, is_checked, chores, must_move } => {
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
    }
}

/// `None` if it has done nothing, since the first home's readings take another way.
#[inline(always)]
fn report_plainly(
    mut homes: Homes,
    world: &mut World,
    visits: &[Visit],
    round: &mut Round,
    samples: &mut Samples,
) -> Option<()> {
    #[cfg(test)]
    (!world.wakes_all_fully).then_some(())?;
    let World { network, grid, recorder, status, gaussian, factory, overload_w, sample_until_us, .. } = world;
    // An island sees at once what a sample makes a battery do.
    let mut inlet = network.inlet(visits.first().filter(|_| !grid.has_island)?.index)?;
    // Neighbours share their zone. No nap is made up for as late as a minute.
    let stretch = grid.stretch(
        homes.at(visits[0].index).household.zone,
        round.now_us.saturating_sub(60_000_000)..=round.now_us,
    );
    let (battery_wh, until_us) = (factory.battery_wh, *sample_until_us);
    let scene = Scene { way: inlet.way, stretch, gaussian, overload_w, battery_wh, until_us };
    sample_all(homes.borrow(), inlet.lines(), grid, &scene, visits, round.next, samples);
    let (mut crossing, mut bundling) = (round.next.iter(), round.next.iter());
    inlet.send(
        &mut samples.taken,
        &samples.keys,
        (
            || homes.fetch_next(&mut crossing, WHILE_CROSSING),
            || homes.fetch_next(&mut bundling, WHILE_BUNDLING),
        ),
    );
    homes.fetch_rest(crossing, WHILE_CROSSING);
    homes.fetch_rest(bundling, WHILE_BUNDLING);
    let all_nap = inlet.nap(&samples.naps);
    inlet.fetch_letters(round.next);
    status.live.unacked += samples.taken.len() as u64 - samples.unreachable;
    status.live.sampled += samples.taken.len() as u64;
    inlet.close();
    for &(index, next_us) in samples.naps.iter().filter(|&&(_, next_us)| !all_nap || next_us <= round.now_us)
    {
        if !network.naps.has(index) {
            samples
                .sequels
                .extend(visits.iter().filter(|visit| visit.index == index).copied().map(Sequel::Plan));
        } else if next_us <= round.now_us {
            round.behind.all.push(index);
        }
    }
    if let Some(recorder) = recorder {
        round.next.iter().for_each(|&index| Homes::fetch_record(recorder, index));
        recorder.sampled_all(&samples.taken);
    }
    Some(())
}

#[inline(never)]
fn sample_all(
    mut homes: Homes,
    lines: &[Line],
    grid: &mut TrueGrid,
    scene: &Scene,
    visits: &[Visit],
    next: &[u32],
    samples: &mut Samples,
) {
    let mut next = next.iter();
    for visit in visits {
        next.as_slice().first().inspect(|&&index| prefetch_at(lines, index as usize));
        homes.fetch_next(&mut next, WHILE_SAMPLING);
        if homes
            .at(visit.index)
            .sample_plainly(&lines[visit.index as usize], grid, scene, visit, samples)
            .is_none()
        {
            *samples.add_sequel() = Sequel::Wake(*visit);
        }
    }
    homes.fetch_rest(next, WHILE_SAMPLING);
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
        samples.keys[samples.taken.len() % ROUND] = *device.telemetry_key();
        if line.faults & fault::UNREACHABLE != 0 {
            cold_path();
            samples.unreachable += 1;
        }
        samples.taken.push(Taken { device: index, reading, sample });
        if !is_checked && !must_move && (pause_us + QUIET_US).cast_signed() < quiet_us {
            samples.naps.push((index, due_us + pause_us));
        } else {
            *samples.add_sequel() = Sequel::Finish { index, at_us, due_us, is_checked, chores, must_move };
        }
        Some(())
    }
}
