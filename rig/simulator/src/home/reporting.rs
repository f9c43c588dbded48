//! Wakes the devices that do nothing but report through their concentrators.

use nordlicht_record::Sample;
use nordlicht_wire::{Mode, Values};

use super::World;
use super::round::{Few, Half, Homes, Task, Visit};
use crate::network::{Plan, fault};

/// Sends and records their readings, and adds their next wakes to `plans`. It leaves the rest of the visits in `others`.
#[inline(never)]
pub fn wake_plainly<'a>(
    mut homes: Homes,
    world: &mut World,
    visits: &'a [Visit],
    next: &[u32],
    (plans, others): (&mut Few<Plan>, &mut Few<&'a Visit>),
) {
    let (mut next, mut samples, mut keys) = (next.iter(), Few::new(), Few::new());
    for visit in visits {
        next.next().into_iter().for_each(|&index| homes.fetch(world, index, Half::Second));
        let (index, home) = (visit.index, homes.at(visit.index));
        let line = &world.network.lines[index as usize];
        let is_stuck = line.faults & fault::STUCK != 0;
        // This tells the compiler that they are neither carried nor a fault's.
        let usual =
            |it: Values| Values::new(it.power_w, it.frequency_mhz, it.state.with_mode(Mode::Scheduled));
        let values = visit.values.filter(|_| line.gateway().is_some() && line.faults & fault::GARBLE == 0);
        let Some(plain) = values.and_then(
            #[inline(always)]
            |values| home.device.wake_plainly(visit.due, usual(values)),
        ) else {
            if visit.task != Task::Nothing {
                home.prefetch_contacts();
                others.push(visit);
            }
            continue;
        };
        world.hold(index, 1);
        samples.push(Sample { honest: !is_stuck, ..visit.sample(plain.reading) });
        keys.push(*home.device.telemetry_key());
        plans.push(home.plan(world, (index, visit.at_us), |until| until < plain.quiet_until));
        if plain.is_checked {
            std::hint::cold_path();
            let order = home.device.order(visit.due).expect("a plain wake has one");
            home.household.on_checked(world, visit, order);
        }
    }
    next.for_each(|&index| homes.fetch(world, index, Half::Second));
    world.network.send_samples(&mut samples, &keys);
    world.sampled(&samples);
}
