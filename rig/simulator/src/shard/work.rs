//! A shard's work, in short turns, so that nothing waits long behind something less urgent.

use nordlicht_runtime::prefetch_at;

use super::Shard;
use crate::clock::true_monotonic_us;
use crate::grid::law;
use crate::home::{Home, World, end_naps, hear_alarms, visit_all};
use crate::network::Downlinks;
use crate::protocol::Live;
use crate::status::{Edge, Work};

/// How much of each kind of work one turn does. Each takes a few hundred microseconds at most.
const SAMPLES: usize = 1024;
const SAMPLES_BESIDE_COMMANDS: usize = 64;
const COMMANDS: usize = 4096;
const FAN_OUT: usize = 32_000;
const FRAMES_UP: usize = 4096;
const NOTICES: usize = 1024;
const ACKS: usize = 1024;
const BOOTS: usize = 256;
/// Until time 0, no device boots while this many of the shard's wait for their seats.
const MAX_UNSEATED: u32 = 2000;
/// About so many may wait for their first ack.
const MAX_UNACKED: u64 = 10_000;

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
            world.network.expect_change();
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
        self.take_steps(now_us);
        self.world.network.release(now_us, &mut self.down);
        busy |= self.world.network.fan_out(now_us, FAN_OUT, self.world.grid.has_island, &mut self.down);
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
            self.world.network.close_bundles(true_monotonic_us());
        }
        self.world.network.flush();
        busy |= turn(samples, |now_us, _| self.sweep(now_us));
        busy |= turn(NOTICES, |now_us, most| self.deliver_notices(now_us, most));
        busy |= turn(ACKS, |now_us, most| self.deliver_acks(now_us, most));
        busy |= turn(BOOTS, |now_us, most| self.boot_again(now_us, most));
        if !busy && self.keeps_up() || now_us >= self.world.grid.zero_us {
            busy |= turn(BOOTS, |now_us, _| {
                let home = self.first_boots.take(now_us)?;
                self.homes[home as usize].power_on(&mut self.world, home, now_us);
                Some(1)
            });
        }
        busy | self.flood() || self.replay_commands()
    }

    /// Whether the servers seat and ack the devices that have booted. Until time 0, more boot only then.
    fn keeps_up(&self) -> bool {
        let Live { attached, unacked, .. } = self.world.status.live;
        self.world.unseated < MAX_UNSEATED && unacked <= Live::STEADY_BACKLOG * (attached + MAX_UNACKED)
    }

    #[inline(never)]
    fn sample(&mut self, now_us: u64, most: usize) -> Option<usize> {
        self.take_steps(now_us);
        let (late_us, alarms) = self.world.alarms.take(now_us, most)?;
        alarms.clone_into(&mut self.waking);
        let Self { homes, world, down, waking, .. } = self;
        let known = &down.known;
        hear_alarms(homes, world, known, waking, late_us);
        // The recorder counts each sample's lag itself.
        world.status.lag.add(Work::Samples, late_us, waking.len());
        Some(waking.len())
    }

    /// Takes the samples for one concentrator's bundle, and sends that.
    #[inline(never)]
    fn sweep(&mut self, now_us: u64) -> Option<usize> {
        let sweep = self.world.network.begin_sweep(now_us, &mut self.napping)?;
        self.take_steps(now_us);
        let Self { homes, world, down, napping, .. } = self;
        let known = &down.known;
        end_naps(homes, world, known, napping, (now_us, sweep.late_us));
        world.status.lag.add(Work::Samples, sweep.late_us, napping.len());
        let (late_us, frames) = world.network.end_sweep(sweep);
        world.network.flush();
        Some(1 + napping.len().max(world.late(Work::FramesUp, late_us, frames) / 4))
    }

    /// Stamps the ticks whose commands on the real clock have all been delivered, so that none overtakes another.
    fn stamp(&mut self, now_us: u64) {
        let (World { network, status, recorder, .. }, commands) = (&mut self.world, &mut self.down.commands);
        network.stamps.stamp(commands.done_through(now_us), now_us, |late_us, count| {
            status.lag.add(Work::Commands, late_us, count);
            recorder.iter_mut().for_each(|recorder| recorder.lag(late_us, count as u64));
        });
    }

    #[inline(never)]
    fn deliver_commands(&mut self, now_us: u64, most: usize) -> Option<usize> {
        self.take_steps(now_us);
        self.stamp(now_us);
        let Self { homes, world, down: Downlinks { known, commands, .. }, faults, .. } = self;
        let (late_us, due) = commands.take(now_us, most)?;
        let fetch = |_: &Home, world: &World, index| {
            world.recorder.iter().for_each(|recorder| prefetch_at(recorder.orders(), index as usize))
        };
        visit_all(
            homes,
            world,
            known,
            (due, |entry| entry.0),
            (true_monotonic_us, fetch),
            #[inline(always)]
            |home, world, &entry, now_us| {
                let Some(command) = known.get(entry.1) else { return };
                if faults.let_pass(world, entry) {
                    home.hear_command(world, entry.0, now_us, command);
                }
            },
        );
        Some(world.late(Work::Commands, late_us, due.len()))
    }

    fn deliver_acks(&mut self, now_us: u64, most: usize) -> Option<usize> {
        let (late_us, due) = self.down.acks.take(now_us, most)?;
        let known = &self.down.known;
        visit_all(
            &mut self.homes,
            &mut self.world,
            known,
            (due, |ack| ack.home),
            (true_monotonic_us, |_, _, _| {}),
            |home, world, ack, now_us| {
                home.hear_ack(world, ack.home, now_us, ack.bytes());
                home.reconsider_nap(world, ack.home, now_us);
            },
        );
        Some(self.world.late(Work::Acks, late_us, due.len()))
    }

    fn deliver_notices(&mut self, now_us: u64, most: usize) -> Option<usize> {
        let (late_us, due) = self.down.notices.take(now_us, most)?;
        let known = &self.down.known;
        visit_all(
            &mut self.homes,
            &mut self.world,
            known,
            (due, |frame| frame.home),
            (true_monotonic_us, |home, _, _| home.prefetch_contacts()),
            |home, world, frame, now_us| {
                home.hear_notice(world, frame.home, now_us, frame.bytes());
            },
        );
        Some(self.world.late(Work::Notices, late_us, due.len()))
    }

    fn boot_again(&mut self, now_us: u64, most: usize) -> Option<usize> {
        let (_, due) = self.boots.take(now_us, most)?;
        for &home in due {
            self.homes[home as usize].power_on(&mut self.world, home, now_us);
            if let Some(recorder) = &mut self.world.recorder {
                recorder.undisturb(home as usize, now_us);
            }
        }
        Some(due.len())
    }
}
