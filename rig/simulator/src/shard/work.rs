//! A shard's work, in short turns, so that nothing waits long behind something less urgent.

use nordlicht_runtime::{prefetch, prefetch_bytes, true_monotonic_us};

use super::Shard;
use crate::grid::law;
use crate::home::{self, Footprint, Home, Obeyed, WINDOW_US, World};
use crate::network::{Downlinks, Parsed};
use crate::status::{Edge, Work};
use crate::wheel::TICK_US;

/// How much of each kind of work one turn does. Each takes a few hundred microseconds at most.
const SAMPLES: usize = 1024;
const SAMPLES_BESIDE_COMMANDS: usize = 64;
const COMMANDS: usize = 4096;
const FAN_OUT: usize = 32_000;
const FRAMES_UP: usize = 4096;
const NOTICES: usize = 1024;
const ACKS: usize = 1024;
const BOOTS: usize = 256;
/// How many homes ahead the loop fetches, and how many share one reading of the clock.
const AHEAD: usize = 12;
const BATCH: usize = 32;
/// Until time 0, no device boots while this many of the shard's wait for their seats.
const MAX_UNSEATED: u32 = 2000;
/// Until time 0 is known, a shard that is later than this lets its devices skip their samples for a while.
/// One that worked on would starve the servers beside it, and unanswered devices cost too much for it ever to
/// catch up. None boots for as long again.
const MAX_WARM_UP_LAG_US: u64 = 25_000;
const REST_US: u64 = 100_000;
/// For so long after one device has changed its order, others are expected to. Most commands only renew one.
const CHANGE_US: u64 = 50_000;

#[inline(always)]
fn fetch(homes: &[Home], world: &World, index: usize, footprint: &Footprint) {
    prefetch(&homes[index].household);
    prefetch_bytes(&homes[index], footprint.bytes.clone());
    if footprint.readings {
        prefetch(&world.network.lines[index]);
    }
    if let Some(recorder) = &world.recorder {
        prefetch(&recorder.states()[index]);
        if footprint.orders {
            prefetch(&recorder.orders()[index]);
        }
    }
}

/// Visits the homes that `entries` name, with the real time. A home is far out of the cache by its next
/// visit, so the `footprint` of each is fetched while earlier ones are at work.
#[inline(always)]
pub fn visit<T>(
    homes: &mut [Home],
    world: &mut World,
    entries: &[T],
    (index, footprint): (impl Fn(&T) -> u32, Footprint),
    mut work: impl FnMut(&mut Home, &mut World, &T, u64),
) {
    for entry in entries.iter().take(AHEAD) {
        fetch(homes, world, index(entry) as usize, &footprint);
    }
    let mut now_us = 0;
    for (place, entry) in entries.iter().enumerate() {
        if place % BATCH == 0 {
            now_us = true_monotonic_us();
        }
        if let Some(next) = entries.get(place + AHEAD) {
            fetch(homes, world, index(next) as usize, &footprint);
        }
        if let Some(next) = entries.get(place + AHEAD / 2).filter(|_| footprint.readings) {
            homes[index(next) as usize].prefetch_backlog(&world.network.lines[index(next) as usize]);
        }
        work(&mut homes[index(entry) as usize], world, entry, now_us);
    }
}

/// Homes that have applied one command at the same time and in the same way. They are recorded together.
struct Run {
    homes: [u32; BATCH],
    len: usize,
    of: (u64, Obeyed),
}

impl Run {
    fn end(&mut self, world: &mut World, command: Option<&Parsed>) {
        if let (len @ 1.., Some(command)) = (std::mem::take(&mut self.len), command) {
            world.obeyed(&self.homes[..len], self.of.0, command, self.of.1);
        }
    }
}

/// Takes steps until `most` things are done or none is due. Says whether any may be left.
#[inline]
fn turn(mut most: usize, mut step: impl FnMut(u64, usize) -> Option<usize>) -> bool {
    while most > 0 {
        let Some(done) = step(true_monotonic_us(), most) else { return false };
        most = most.saturating_sub(done);
    }
    true
}

impl Shard {
    fn take_steps(&mut self, now_us: u64) {
        let Self { plan, world, feeders, .. } = self;
        while let Some((at_us, step)) = world.grid.take_step(now_us) {
            let in_region = feeders
                .iter()
                .filter(|feeder| plan.scenario.fleet.region(feeder.directory.feeder) == step.region);
            let devices = in_region.map(|feeder| feeder.directory.homes.len() as u64).sum();
            Edge::step(
                &mut world.status.edge,
                at_us,
                world.grid.zero_us,
                &step,
                law(&plan.scenario, step.region),
                devices,
            );
            if let Some(recorder) = &mut world.recorder {
                recorder.step(at_us, step.region, step.from_hz, step.to_hz);
            }
        }
    }

    /// One turn at each kind of work, the most urgent first. Says whether any is left.
    pub(super) fn work(&mut self, new_tick: bool) -> bool {
        let mut busy = self.world.network.receive(true_monotonic_us, &mut self.down);
        let now_us = true_monotonic_us();
        self.world.network.release(now_us, &mut self.down);
        busy |= self.world.network.fan_out(now_us, FAN_OUT, &mut self.down);
        let commanding = turn(COMMANDS, |now_us, most| {
            self.release_held(now_us, most).or_else(|| self.deliver_commands(now_us, most))
        });
        // An edge's commands are timed, and the samples of those milliseconds decide nothing.
        let samples = if commanding { SAMPLES_BESIDE_COMMANDS } else { SAMPLES };
        busy |= commanding | turn(samples, |now_us, most| self.sample(now_us, most));
        busy |= turn(FRAMES_UP, |now_us, most| {
            self.world
                .network
                .carry_up(now_us, most)
                .map(|(late_us, count)| self.world.late(Work::FramesUp, late_us, count))
        });
        if new_tick {
            let World { network, status, recorder, .. } = &mut self.world;
            network.close_bundles(true_monotonic_us(), |late_us, count| {
                status.lag.add(Work::FramesUp, late_us, count);
                recorder.iter_mut().for_each(|recorder| recorder.lag(late_us, count as u64));
            });
        }
        self.world.network.flush();
        busy |= turn(NOTICES, |now_us, most| self.deliver_notices(now_us, most));
        busy |= turn(ACKS, |now_us, most| self.deliver_acks(now_us, most));
        // Until time 0, devices boot only as fast as the shard can attach them.
        let rested = now_us >= self.rests_until_us + REST_US;
        if !busy && rested && self.world.unseated < MAX_UNSEATED || now_us >= self.world.grid.zero_us {
            busy |= turn(BOOTS, |now_us, most| self.boot(now_us, most));
        }
        busy || self.replay_commands() | self.flood()
    }

    fn sample(&mut self, now_us: u64, most: usize) -> Option<usize> {
        self.take_steps(now_us);
        let (late_us, alarms) = self.world.alarms.take(now_us, most)?;
        let due = &mut self.waking;
        alarms.clone_into(due);
        if self.world.grid.zero_us == u64::MAX {
            if late_us > MAX_WARM_UP_LAG_US && now_us >= self.rests_until_us {
                self.rests_until_us = now_us + REST_US;
                self.world.status.lag.add(Work::Samples, late_us, due.len());
            }
            if now_us < self.rests_until_us {
                let next = (now_us - late_us + WINDOW_US) / TICK_US;
                due.iter().for_each(|&alarm| self.world.alarms.push(next, alarm));
                return Some(due.len());
            }
        }
        // A few samples would use few of these.
        if due.len() > self.feeders.len() {
            self.world.network.prefetch_inflows();
            self.world.recorder.iter().for_each(|recorder| recorder.prefetch_sums(prefetch));
        }
        let fetch = (|alarm: &(u32, u32)| alarm.0, home::FOR_READINGS);
        visit(&mut self.homes, &mut self.world, due, fetch, |home, world, &alarm, now_us| {
            home.wake(world, alarm, now_us, late_us)
        });
        // The recorder counts each sample's lag itself.
        self.world.status.lag.add(Work::Samples, late_us, due.len());
        Some(due.len())
    }

    fn deliver_commands(&mut self, now_us: u64, most: usize) -> Option<usize> {
        let Self { homes, world, down: Downlinks { known, commands, .. }, faults, changed_us, .. } = self;
        let (late_us, due) = commands.take(now_us, most)?;
        let orders = now_us < *changed_us + CHANGE_US;
        let mut run = Run { homes: [0; BATCH], len: 0, of: Default::default() };
        let mut parsed = (due[0].1, known.get(due[0].1));
        visit(
            homes,
            world,
            due,
            (|entry| entry.0, Footprint { orders, ..home::FOR_COMMAND }),
            #[inline(always)]
            |home, world, &entry, now_us| {
                if parsed.0 != entry.1 {
                    run.end(world, parsed.1.as_ref());
                    parsed = (entry.1, known.get(entry.1));
                }
                let Some(command) = &parsed.1 else { return };
                let Some(obeyed) = faults.deliver(home, world, command, entry, now_us) else { return };
                if run.of != (now_us, obeyed) || run.len == BATCH {
                    run.end(world, Some(command));
                    run.of = (now_us, obeyed);
                    if obeyed.asked_before != Some(command.command.head.response) {
                        *changed_us = now_us;
                    }
                }
                (run.homes[run.len], run.len) = (entry.0, run.len + 1);
            },
        );
        run.end(world, parsed.1.as_ref());
        // Their ticks were rounded up by one, at most.
        Some(world.late(Work::Commands, late_us + TICK_US, due.len()))
    }

    fn deliver_acks(&mut self, now_us: u64, most: usize) -> Option<usize> {
        let (late_us, due) = self.down.acks.take(now_us, most)?;
        visit(
            &mut self.homes,
            &mut self.world,
            due,
            (|ack| ack.home, home::FOR_READINGS),
            |home, world, ack, now_us| {
                home.hear_ack(world, ack.home, now_us, ack.bytes());
            },
        );
        Some(self.world.late(Work::Acks, late_us, due.len()))
    }

    fn deliver_notices(&mut self, now_us: u64, most: usize) -> Option<usize> {
        let (late_us, due) = self.down.notices.take(now_us, most)?;
        visit(
            &mut self.homes,
            &mut self.world,
            due,
            (|frame| frame.home, home::FOR_ALL),
            |home, world, frame, now_us| {
                home.hear_notice(world, frame.home, now_us, frame.bytes());
            },
        );
        Some(self.world.late(Work::Notices, late_us, due.len()))
    }

    fn boot(&mut self, now_us: u64, most: usize) -> Option<usize> {
        let (_, due) = self.boots.take(now_us, most)?;
        for &(home, ends_fault) in due {
            self.homes[home as usize].power_on(&mut self.world, home, now_us);
            if let Some(recorder) = self.world.recorder.as_mut().filter(|_| ends_fault) {
                recorder.undisturb(home as usize, now_us);
            }
        }
        Some(due.len())
    }
}
