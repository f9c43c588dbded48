//! Starts, keeps up and undoes the faults on a shard's devices and concentrators.

use std::collections::VecDeque;
use std::f64::consts::TAU;

use nordlicht_runtime::prefetch_all;
use nordlicht_scenario::{DeviceEffect, DeviceSet};
use nordlicht_wire::{Interval, WINDOW_MS};

use super::{Feeder, Shard};
use crate::clock::true_monotonic_us;
use crate::home::{Home, World, visit_all};
use crate::network::{ADDRESSES, CommandId, fault};
use crate::protocol::Fault;
use crate::status::Work;
use crate::wheel::tick_after;

/// Commands held at most. Further ones are lost.
const MAX_HELD: usize = 16 << 20;
const REPLAYED_US: u64 = 10_000_000;
/// A newer command may still be on its way, so a replay of it would come first.
const IN_FLIGHT_US: u64 = 100_000;
/// Each flooding device sends its frames in one burst in this time, and neighbours send theirs together.
const FLOOD_ROUND_US: u64 = 400_000;
const FLOOD_ROUND_WINDOWS: f64 = (FLOOD_ROUND_US / 1000 / WINDOW_MS) as f64;
/// The frames that one turn floods, and the commands that it replays.
const FLOOD_TURN: f64 = 4096.0;
const REPLAY_TURN: usize = 4096;
/// How many homes ahead a change of claims fetches their contacts.
const AHEAD: usize = 4;
const OVERLOAD_RISES_S: f64 = 2.0;
const OVERLOAD_STEP_US: u64 = 10_000;

struct Active {
    id: u32,
    since_us: u64,
    /// In order.
    homes: Vec<u32>,
    /// For each of the shard's feeders: how many of its devices are struck, in all shards.
    struck: Vec<usize>,
    /// `None` for a fault on `concentrators`.
    effect: Option<DeviceEffect>,
    concentrators: Vec<u16>,
    /// A flood's bursts so far.
    bursts: u64,
}

#[derive(Default)]
pub struct Faults {
    active: Vec<Active>,
    /// The commands of devices under `hold`, and of those just freed from it, in the order of arrival.
    held: Vec<(u32, CommandId)>,
    released: VecDeque<(u32, CommandId)>,
    /// Each `replay_commands` under way: the devices left, and the commands.
    replays: VecDeque<(Vec<u32>, Vec<CommandId>)>,
    overloaded_us: u64,
    /// Whether any may keep a command from a device. If not, a delivery needs no look at its line.
    pub bar_commands: bool,
}

impl Faults {
    /// Whether a command that has crossed a device's link reaches it. A fault may hold or lose it.
    #[inline(always)]
    pub fn let_pass(&mut self, world: &mut World, entry: (u32, CommandId)) -> bool {
        let faults = if self.bar_commands { world.network.lines[entry.0 as usize].faults } else { 0 };
        match faults & (fault::HOLD | fault::OFFLINE_IN) {
            0 => return true,
            fault::HOLD if self.held.len() < MAX_HELD => self.held.push(entry),
            fault::HOLD => world.status.overflows += 1,
            _ => {}
        }
        false
    }
}

/// Whether a device is owed no commands under it.
fn disturbs(effect: Option<DeviceEffect>) -> bool {
    use DeviceEffect::{Garble, Hold, Off, Offline};
    matches!(effect, None | Some(Off { .. } | Offline { .. } | Hold | Garble))
}

/// Whether it leaves a device's clock, power and meter alone, so that its nap goes on and its commands may wait.
fn spares_naps(effect: Option<DeviceEffect>) -> bool {
    use DeviceEffect::{DropAcks, Flood, Overload, Rate};
    matches!(effect, Some(DropAcks | Flood { .. } | Overload { .. } | Rate { .. }))
}

impl Shard {
    /// Returns how many of the shard's devices it strikes.
    pub(super) fn begin(&mut self, now_us: u64, id: u32, fault: &Fault) -> u32 {
        let (homes, struck, concentrators) = Default::default();
        let mut active =
            Active { id, since_us: now_us, homes, struck, effect: None, concentrators, bursts: 0 };
        match fault {
            Fault::Devices { devices, effect } => {
                active.homes = self.homes_of(devices);
                let whole = |feeder: &Feeder| self.plan.scenario.fleet.devices_on(feeder.directory.feeder);
                let struck = |feeder| devices.within(whole(feeder)).map(|range| range.len()).sum();
                active.struck = self.feeders.iter().map(struck).collect();
                active.effect = Some(*effect);
                self.catch_up(now_us, &active.homes, active.effect);
            }
            Fault::Concentrators { concentrators, effect } => {
                for (local, _) in
                    (0..).zip(&self.concentrators).filter(|(_, index)| concentrators.contains(index))
                {
                    active.homes.extend(self.world.network.homes_behind(local));
                    active.concentrators.push(local);
                }
                self.catch_up(now_us, &active.homes, None);
                active
                    .concentrators
                    .iter()
                    .for_each(|&local| self.world.network.begin(now_us, local, id, effect));
            }
        }
        let (homes, effect) = (active.homes.clone(), active.effect);
        if let Some(recorder) = self.world.recorder.as_mut().filter(|_| disturbs(effect)) {
            for home in homes.iter().map(|&home| home as usize) {
                recorder.disturb(home, now_us, self.homes[home].follows(now_us));
            }
        }
        let count = homes.len() as u32;
        if effect == Some(DeviceEffect::ReplayCommands) {
            let recent = now_us.saturating_sub(REPLAYED_US)..now_us.saturating_sub(IN_FLIGHT_US);
            let commands = self.down.known.iter().filter(|(_, command)| recent.contains(&command.at_us));
            self.faults.replays.push_back((homes, commands.map(|(id, _)| id).collect()));
            return count;
        }
        self.faults.active.push(active);
        self.update(now_us, &homes, effect);
        if let Some(DeviceEffect::Off { .. }) = effect {
            homes.iter().for_each(|&home| self.homes[home as usize].power_off(&mut self.world, home, now_us));
        }
        count
    }

    pub(super) fn end(&mut self, now_us: u64, id: u32) {
        let Some(place) = self.faults.active.iter().position(|active| active.id == id) else { return };
        let Active { homes, effect, concentrators, .. } = self.faults.active.remove(place);
        self.catch_up(now_us, &homes, effect);
        concentrators.into_iter().for_each(|concentrator| self.world.network.end(now_us, concentrator, id));
        self.update(now_us, &homes, effect);
        if let Some(DeviceEffect::Off { spread_s }) = effect {
            for home in homes {
                let wait_us = (self.world.rng.f64() * spread_s * 1e6) as u64;
                self.boots.push(tick_after(now_us + wait_us), home);
            }
        } else if let Some(recorder) = self.world.recorder.as_mut().filter(|_| disturbs(effect)) {
            homes.iter().for_each(|&home| recorder.undisturb(home as usize, now_us));
        }
        if effect == Some(DeviceEffect::Hold) {
            let (Faults { held, released, .. }, lines) = (&mut self.faults, &self.world.network.lines);
            released.extend(held.extract_if(.., |(home, _)| lines[*home as usize].faults & fault::HOLD == 0));
        }
    }

    /// Has `homes` do what has waited and a fault would bear on, before that begins or ends.
    fn catch_up(&mut self, now_us: u64, struck: &[u32], effect: Option<DeviceEffect>) {
        let Self { homes, world, down, .. } = self;
        let waits = |&home: &u32| !spares_naps(effect) || world.network.nap_over(home, now_us).is_some();
        let (waiting, known) = (Vec::from_iter(struck.iter().copied().filter(waits)), &down.known);
        visit_all(homes, world, known, (&waiting, |&home| home), (|| now_us, |_, _, _| {}), |_, _, _, _| {});
        for &home in struck.iter().filter(|_| !spares_naps(effect)) {
            world.network.single_out_commands(home, down);
        }
    }

    /// In order.
    fn homes_of(&self, devices: &DeviceSet) -> Vec<u32> {
        let mut homes = Vec::new();
        for Feeder { devices: own, directory, .. } in &self.feeders {
            for range in devices.within(own.clone()) {
                if range.len() == directory.homes.len() {
                    homes.extend(directory.homes.clone());
                } else {
                    homes.extend(range.filter_map(|device| directory.home(device)));
                }
            }
        }
        homes.sort_unstable();
        homes
    }

    /// Brings `homes` in line with the faults now in force, after one with `effect` has begun or ended.
    /// Where faults of one kind overlap, the latest decides.
    fn update(&mut self, now_us: u64, homes: &[u32], effect: Option<DeviceEffect>) {
        let (world, active) = (&mut self.world, &self.faults.active);
        let bars =
            |fault: &Active| matches!(fault.effect, Some(DeviceEffect::Hold | DeviceEffect::Offline { .. }));
        self.faults.bar_commands = active.iter().any(bars);
        let mut places = vec![0; active.len()];
        let changes_claims = matches!(effect, Some(DeviceEffect::Overload { .. }));
        for (done, &home) in homes.iter().enumerate() {
            if changes_claims && let Some(ahead) = homes.get(done..done + 2 * AHEAD) {
                prefetch_all(&self.homes[ahead[2 * AHEAD - 1] as usize]);
                self.homes[ahead[AHEAD - 1] as usize].prefetch_contacts();
            }
            let line = &mut world.network.lines[home as usize];
            let (mut faults, mut drift_ppm) = (0, 0);
            (line.interval, line.floods) = (Interval::default(), false);
            for (fault, place) in active.iter().zip(&mut places) {
                *place += fault.homes[*place..].iter().take_while(|&&other| other < home).count();
                match fault.effect.filter(|_| fault.homes.get(*place) == Some(&home)) {
                    Some(DeviceEffect::Off { .. }) => faults |= fault::OFF,
                    Some(DeviceEffect::Offline { direction }) => {
                        faults |= u8::from(direction.outbound()) * fault::OFFLINE_OUT;
                        faults |= u8::from(direction.inbound()) * fault::OFFLINE_IN;
                    }
                    Some(DeviceEffect::DropAcks) => faults |= fault::DROP_ACKS,
                    Some(DeviceEffect::Hold) => faults |= fault::HOLD,
                    Some(DeviceEffect::Garble) => faults |= fault::GARBLE,
                    Some(DeviceEffect::Overload { .. }) => faults |= fault::OVERLOAD,
                    Some(DeviceEffect::Stuck { hz }) => {
                        faults |= fault::STUCK;
                        world.papers[home as usize].stuck_mhz = (hz * 1000.0).round() as u16;
                    }
                    Some(DeviceEffect::Rate { interval }) => line.interval = interval,
                    Some(DeviceEffect::Flood { .. }) => line.floods = true,
                    // A device has no wall clock to step.
                    Some(DeviceEffect::Clock { drift_ppm: ppm, .. }) => drift_ppm = ppm as i32,
                    Some(DeviceEffect::ReplayCommands | DeviceEffect::Readdress) | None => {}
                }
            }
            match effect {
                Some(DeviceEffect::Clock { .. }) => {
                    self.homes[home as usize].set_drift(world, home, now_us, drift_ppm)
                }
                Some(DeviceEffect::Readdress) => {
                    world.network.change_line(home, |line| line.address = (line.address + 1) % ADDRESSES);
                    if let Some(recorder) = &mut world.recorder {
                        recorder.disturb(home as usize, now_us, self.homes[home as usize].follows(now_us));
                        recorder.undisturb(home as usize, now_us);
                    }
                }
                Some(DeviceEffect::Stuck { .. } | DeviceEffect::Garble) => {
                    if let Some(recorder) = &mut world.recorder {
                        recorder.set_honest(
                            home as usize,
                            now_us,
                            faults & (fault::STUCK | fault::GARBLE) == 0,
                        );
                    }
                }
                _ => {}
            }
            world.set_faults(home, faults);
            if changes_claims {
                self.homes[home as usize].update_claim(world, home, now_us);
            } else if !spares_naps(effect) || matches!(effect, Some(DeviceEffect::Stuck { .. })) {
                // A voter's nap rests on what its meter was foreseen to show.
                self.homes[home as usize].reconsider_nap(world, home, now_us);
            }
        }
    }

    /// Moves the overloaded feeders' demand, and forgets the commands that no fault can call for.
    pub(super) fn tend_faults(&mut self, now_us: u64) {
        let Self { world, down, feeders, faults, .. } = self;
        if faults.held.is_empty() && faults.released.is_empty() && faults.replays.is_empty() {
            down.known.forget_before(now_us.saturating_sub(2 * REPLAYED_US));
        }
        if now_us < faults.overloaded_us + OVERLOAD_STEP_US {
            return;
        }
        faults.overloaded_us = now_us;
        for fault in &faults.active {
            let Some(DeviceEffect::Overload { factor }) = fault.effect else { continue };
            let seconds = (now_us - fault.since_us) as f64 / 1e6;
            for ((feeder, extra_w), &struck) in feeders.iter().zip(&mut world.overload_w).zip(&fault.struck) {
                if struck > 0 {
                    let wave =
                        |period_s: f64| (TAU * seconds / period_s + f64::from(feeder.directory.feeder)).sin();
                    let load_w =
                        factor * f64::from(feeder.limit_w) * (1.0 + 0.04 * wave(5.3) + 0.015 * wave(1.7));
                    let risen = (seconds / OVERLOAD_RISES_S).min(1.0);
                    *extra_w =
                        (risen * (load_w - f64::from(feeder.normal_w)).max(0.0) / struck as f64) as f32;
                }
            }
        }
    }

    /// Delivers commands that were held. They go before any that came after them.
    pub(super) fn release_held(&mut self, now_us: u64, most: usize) -> Option<usize> {
        let count = self.faults.released.len().min(most);
        for _ in 0..count {
            let (home, command) = self.faults.released.pop_front()?;
            self.deliver_again(now_us, home, command);
        }
        (count > 0).then_some(count)
    }

    /// Takes one turn at the replays, and says whether any is left.
    pub(super) fn replay_commands(&mut self) -> bool {
        let Some((mut homes, commands)) = self.faults.replays.pop_front() else { return false };
        let (mut done, mut theirs) = (0, (None, Vec::new()));
        while let Some(home) = homes.pop_if(|_| done < REPLAY_TURN) {
            let household = &self.homes[home as usize].household;
            let group = (
                self.world.grid.region(household.zone),
                self.feeders[usize::from(household.feeder)].directory.feeder,
            );
            if theirs.0 != Some(group) {
                let addressed = |&id: &_| {
                    self.down
                        .known
                        .get(id)
                        .is_some_and(|known| known.terms().command.addresses(group.0, group.1))
                };
                theirs = (Some(group), commands.iter().copied().filter(addressed).collect());
            }
            let now_us = true_monotonic_us();
            theirs.1.iter().for_each(|&command| self.deliver_again(now_us, home, command));
            done += 1 + theirs.1.len();
        }
        if !homes.is_empty() {
            self.faults.replays.push_front((homes, commands));
        }
        !self.faults.replays.is_empty()
    }

    fn deliver_again(&mut self, now_us: u64, home: u32, id: CommandId) {
        let Self { homes, world, down, faults, .. } = self;
        let Some(command) = down.known.get(id) else { return };
        homes[home as usize].catch_up(world, &down.known, home, now_us);
        if faults.let_pass(world, (home, id)) {
            homes[home as usize].hear_command(world, home, now_us, command);
        }
    }

    /// Takes one turn at each flood, and says whether any is behind.
    pub(super) fn flood(&mut self) -> bool {
        let Self { homes, world, faults, down, .. } = self;
        let (mut behind, known) = (false, &down.known);
        for fault in faults.active.iter_mut().filter(|fault| !fault.homes.is_empty()) {
            let Some(DeviceEffect::Flood { factor }) = fault.effect else { continue };
            let (count, elapsed_us) = (fault.homes.len() as u64, true_monotonic_us() - fault.since_us);
            let due = elapsed_us * count / FLOOD_ROUND_US;
            // What is more than a round late is never sent. The lag shows it.
            fault.bursts = fault.bursts.max(due.saturating_sub(count));
            let (round, first) = ((fault.bursts / count) as u32, fault.bursts % count);
            let bursts = (due - fault.bursts)
                .min(count - first)
                .min((FLOOD_TURN / FLOOD_ROUND_WINDOWS / factor.max(1.0)).ceil() as u64);
            let flooding = &fault.homes[first as usize..(first + bursts) as usize];
            visit_all(
                homes,
                world,
                known,
                (flooding, |&home| home),
                (true_monotonic_us, Home::prefetch_flood),
                |home, world, &index, now_us| {
                    let own = 8 / world.network.lines[index as usize].interval.eighths();
                    let frames = (FLOOD_ROUND_WINDOWS * (factor - f64::from(own)) + world.rng.f64()) as usize;
                    home.flood(world, index, now_us, frames, round);
                },
            );
            world.late(
                Work::Floods,
                elapsed_us.saturating_sub((fault.bursts + bursts) * FLOOD_ROUND_US / count),
                flooding.len(),
            );
            fault.bursts += bursts;
            behind |= fault.bursts < due;
        }
        behind
    }
}
