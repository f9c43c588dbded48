//! The phases of a drill on one host. The first host gives the cues, and every host follows them.

mod first;

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use nordlicht_record::{Micros, SECOND};
use nordlicht_scenario::Scenario;
use nordlicht_simulator::plan::Plan;
use nordlicht_simulator::protocol::{Event, Order};

use super::claims::Claims;
use super::faults::{self, Faults};
use super::island::Islands;
use super::ledger::Ledger;
use super::read_back;
use super::servers::Servers;
use super::starving::Starving;
use super::watch::Watch;
use super::witness::Witnesses;
use super::{Part, Setup, past};
use crate::hosts::crew::{Crew, Cue, Stage};
use crate::rig::machine;
use crate::rig::simulator::{self, Simulator};
use crate::rig::view::View;
use crate::{micros, now};

const TICK: Micros = 5_000;
const ISLAND_TICK: Micros = 1_000;
/// How long the cluster's claims are watched closely after a gateway's fault has begun or ended.
const ALERT: Micros = 3 * SECOND;
/// How long a host goes on without the first, once it has heard from it.
const ABANDONED: Micros = 120 * SECOND;

struct Drill<'a> {
    setup: &'a Setup<'a>,
    scenario: &'a Scenario,
    part: &'a Part,
    crew: &'a Crew,
    servers: Servers<'a>,
    simulator: Option<Simulator>,
    starving: Starving,
    /// Only on the first host.
    watch: Option<Watch>,
    /// The same, from time 0.
    claims: Option<Claims>,
    view: View,
    witnesses: Witnesses,
    faults: Faults<'a>,
    islands: Islands,
    ledger: Ledger,
    /// The last cue that this host has acted on.
    followed: Cue,
    zero: Option<Micros>,
    sampling: bool,
    /// Until the first fault.
    calm: bool,
    /// What the simulator had used by time 0.
    simulator_cpu: Duration,
    saved_at: Micros,
    /// In scenario time.
    usage_due: Micros,
}

/// Leaves this host's part of the record, and no process.
pub fn run(setup: &Setup) -> Result<()> {
    let (part, crew) = (&setup.parts[setup.me], &setup.crew);
    let mut ledger = Ledger::new(setup)?;
    if let Some(history) = setup.history.filter(|_| crew.cue() < Cue::Play) {
        let since = now();
        ledger.say("writing the past");
        past::write(setup, history).inspect_err(|_| give_up(crew))?;
        ledger.say(&format!("wrote it in {:.1} s", (now() - since) as f64 / 1e6));
    }
    if let Some(unsealed) = setup.unsealed.filter(|_| crew.cue() < Cue::Play) {
        let since = now();
        ledger.say("writing the unsealed readings");
        past::unsealed::write(setup, unsealed).inspect_err(|_| give_up(crew))?;
        ledger.say(&format!("wrote them in {:.1} s", (now() - since) as f64 / 1e6));
        past::unsealed::set_clocks_back(setup, unsealed).inspect_err(|_| give_up(crew))?;
    }
    machine::keep_to(setup.machine.for_servers())?;
    let mut drill = Drill {
        setup,
        scenario: &setup.script.scenario,
        part,
        crew,
        witnesses: Witnesses::follow(&setup.cluster, &part.nodes, &part.host),
        faults: Faults::new(setup),
        ledger,
        claims: None,
        servers: Servers::start(setup)?,
        simulator: None,
        starving: Starving::default(),
        watch: crew.is_first().then(|| Watch::start(setup)).transpose()?,
        view: View::default(),
        islands: Islands::default(),
        followed: Cue::WarmUp,
        zero: None,
        sampling: false,
        calm: true,
        simulator_cpu: Duration::ZERO,
        saved_at: 0,
        usage_due: 0,
    };
    drill.ledger.say(&format!("{}: started {} nodes", setup.script.name, part.nodes.len()));
    let outcome = if crew.is_first() { drill.lead() } else { drill.follow() };
    drill.take_leave(outcome.is_ok());
    outcome.and_then(|()| read_back::sealed_files(setup))
}

/// Lets the other hosts know, before this one has started anything.
fn give_up(crew: &Crew) {
    crew.reach(Stage::Failed);
    if crew.is_first() {
        crew.give(Cue::Abandon);
    }
    std::thread::sleep(Duration::from_millis(200));
}

impl Drill<'_> {
    fn read_remote_storage(&mut self) -> Result<()> {
        self.save()?;
        if self.simulator.is_some() {
            for (gateway, cause) in read_back::remote_storage(self.setup)? {
                self.ledger.say(&format!("cannot read gateway:{gateway} back: {cause}"));
                self.ledger.run.unread.insert(gateway);
            }
        }
        self.followed = Cue::ReadBack;
        Ok(())
    }

    fn follow(&mut self) -> Result<()> {
        let silent = |drill: &Self| drill.crew.answered_at().is_some_and(|at| now() - at > ABANDONED);
        self.wait(Micros::MAX, |drill| drill.crew.cue() >= Cue::ReadBack || silent(drill))?;
        if self.crew.cue() == Cue::ReadBack {
            self.read_remote_storage()?;
        }
        self.wait(Micros::MAX, |drill| drill.crew.cue() >= Cue::Leave || silent(drill))?;
        self.stop_servers()?;
        ensure!(!silent(self), "the first host has stopped answering");
        ensure!(self.crew.cue() == Cue::Leave, "the first host has abandoned the drill");
        Ok(())
    }

    fn stop_servers(&mut self) -> Result<()> {
        self.servers.poll().into_iter().for_each(|news| self.ledger.hear(news));
        self.servers.kill_all();
        machine::keep_to(&self.setup.machine.all)?;
        self.save()?;
        self.ledger.save_signed(&self.witnesses.signed)
    }

    /// Lets the other hosts know that this one is going.
    fn take_leave(&mut self, completed: bool) {
        self.servers.kill_all();
        self.crew.reach(if completed { Stage::Left } else { Stage::Failed });
        if self.crew.is_first() {
            self.crew.give(if completed { Cue::Leave } else { Cue::Abandon });
        }
        let limit = now() + if self.crew.is_first() { 3 * SECOND } else { SECOND / 5 };
        while now() < limit && (0..self.setup.parts.len()).any(|host| self.crew.stage(host) < Stage::Left) {
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Keeps the drill going until `done`, or until `limit`. Says whether it is done.
    fn wait(&mut self, limit: Micros, done: impl Fn(&Self) -> bool) -> Result<bool> {
        loop {
            self.tick()?;
            if done(self) || now() >= limit {
                return Ok(done(self));
            }
            let due = [self.faults.next(), self.faults.next_resolution()].into_iter().flatten().min();
            let until_due = self.zero.zip(due).map_or(TICK, |(zero, due)| zero + due - now());
            let tick = if self.islands.any() { ISLAND_TICK } else { TICK };
            std::thread::sleep(Duration::from_micros(until_due.clamp(50, tick) as u64));
        }
    }

    fn tick(&mut self) -> Result<()> {
        ensure!(self.setup.interrupt.signal().is_none(), "it was interrupted");
        if let Some(host) = (0..self.setup.parts.len()).find(|&host| self.crew.stage(host) == Stage::Failed) {
            bail!("host {} has given up", self.setup.parts[host].host);
        }
        for event in self.simulator.as_mut().map_or(Ok(Vec::new()), Simulator::poll)? {
            if let Event::Power { entry, response_w, batteries, .. } = event {
                self.islands.on_power(entry, response_w, batteries);
            }
        }
        if let Some(simulator) = self.simulator.as_ref().filter(|simulator| !simulator.steady) {
            self.starving.check(now(), &simulator.live, simulator.cpu())?;
        }
        self.follow_cue()?;
        if let Some(zero) = self.zero.filter(|_| self.followed == Cue::Play) {
            self.play(now() - zero)?;
        }
        if let Some(watch) = &mut self.watch {
            watch.poll(&mut self.view)?;
        }
        self.servers.poll().into_iter().for_each(|news| self.ledger.hear(news));
        if let (Some(crash), None) = (self.ledger.run.crashes.first(), self.zero) {
            bail!("{} crashed before time 0", crash.node);
        }
        self.crew.reach(self.stage());
        // Another host may lose power at any moment, and its record should not be lost with it.
        if self.zero.is_some() && !self.crew.is_first() && now() - self.saved_at > SECOND / 4 {
            self.save()?;
        }
        Ok(())
    }

    fn follow_cue(&mut self) -> Result<()> {
        let cue = self.crew.cue();
        match self.followed {
            Cue::WarmUp if cue >= Cue::Attach && cue < Cue::Leave => {
                self.servers.end_backdating()?;
                if !self.part.feeders.is_empty() {
                    ensure!(cue == Cue::Attach, "a host with a simulator can't join a drill that has begun");
                    let plan = Plan {
                        index: self.setup.me as u16,
                        feeders: self.part.feeders.clone(),
                        max_threads: self.setup.machine.simulator_threads(),
                        spare_cores: self.setup.machine.spare_cores().to_vec(),
                        boots_per_s: self.part.boots_per_s,
                        record: Some(self.setup.folders.record.clone()),
                        ..simulator::plan(self.scenario, &self.setup.cluster, &self.part.host)
                    };
                    self.simulator = Some(Simulator::start(
                        &plan,
                        &self.setup.cluster,
                        &self.setup.folders.logs,
                        &self.setup.machine.simulator(),
                    )?);
                }
                self.followed = Cue::Attach;
            }
            Cue::Attach if cue >= Cue::Play => {
                let Some(clock) = self.crew.zero() else { return Ok(()) };
                self.ledger.set_clock(clock);
                self.order(Order::Start { zero_us: clock.zero_us as u64 })?;
                if !self.crew.is_first() && now() > clock.zero_us + SECOND {
                    self.ledger.say("joined the running drill");
                    self.faults.skip_to(now() - clock.zero_us);
                } else {
                    self.servers.remember_disks(|node| faults::may_get_old_disk(self.scenario, node))?;
                }
                (self.zero, self.followed) = (Some(clock.zero_us), Cue::Play);
            }
            Cue::Play if cue >= Cue::Finish => {
                self.order(Order::Finish)?;
                self.followed = Cue::Finish;
            }
            _ => {}
        }
        Ok(())
    }

    /// Does what is due at scenario time `t`.
    fn play(&mut self, t: Micros) -> Result<()> {
        let end = micros(self.scenario.duration_s);
        if self.sampling != (0..end).contains(&t) {
            self.sampling = !self.sampling;
            self.servers.count_cpu(self.sampling);
            self.measure_simulator();
        }
        if self.calm && t >= micros(self.scenario.calm_s()) {
            self.calm = false;
            self.servers.end_calm();
        }
        if t >= self.usage_due {
            self.usage_due = (t / SECOND + 1) * SECOND;
            let simulator =
                self.simulator.iter().map(|it| ("simulator".into(), it.cpu(), it.memory_mb("VmRSS")));
            self.ledger.note_usage(t, self.servers.now_using().chain(simulator));
            self.ledger.note_gateways(&mut self.view);
        }
        let resolution = self.faults.next_resolution();
        if resolution.is_some_and(|due| due <= t) {
            self.witnesses.read(&mut self.view)?;
            self.faults.resolve(t, &self.view);
        }
        let mut stage = faults::Stage {
            servers: &mut self.servers,
            simulator: self.simulator.as_ref(),
            ledger: &mut self.ledger,
        };
        self.faults.carry_out(t, &mut stage)?;
        if let Some(watch) = &self.watch {
            watch.set_eager(resolution.is_some_and(|due| due - t < SECOND));
        }
        if let Some(claims) = &self.claims {
            claims.set_alert(now() - self.faults.gateway_changed_at < ALERT);
        }
        match &self.simulator {
            Some(simulator) if self.sampling => self.islands.advance(t, &self.scenario.grid, simulator),
            _ => Ok(()),
        }
    }

    /// Call it when sampling begins, and when it ends.
    fn measure_simulator(&mut self) {
        let Some(simulator) = &self.simulator else { return };
        let before = std::mem::replace(&mut self.simulator_cpu, simulator.cpu());
        self.ledger.run.simulators.extend((!self.sampling).then(|| nordlicht_record::Process {
            node: format!("simulator:{}", self.setup.me),
            cpu_s: self.simulator_cpu.saturating_sub(before).as_secs_f64(),
            peak_rss_mb: simulator.memory_mb("VmHWM"),
            ..Default::default()
        }));
    }

    fn stage(&self) -> Stage {
        let simulator_is = |test: fn(&Simulator) -> bool| self.simulator.as_ref().is_none_or(test);
        // The simulator reports five times a second, so its last word may be from before the last fault ended.
        let faults_over = self.faults.next().is_none()
            && now() - self.faults.changed_at > SECOND / 2
            && !self.servers.in_transit();
        let sampled = self.zero.is_some_and(|zero| now() - zero > micros(self.scenario.duration_s));
        if self.followed == Cue::ReadBack {
            Stage::ReadBack
        } else if self.followed >= Cue::Finish && simulator_is(|simulator| simulator.parts.is_some()) {
            Stage::Finished
        } else if sampled
            && faults_over
            && simulator_is(|simulator| simulator.drained && simulator.live.unacked == 0)
        {
            Stage::Drained
        } else if self.followed >= Cue::Attach && simulator_is(|simulator| simulator.steady) {
            Stage::Steady
        } else {
            Stage::Starting
        }
    }

    fn order(&self, order: Order) -> Result<()> {
        self.simulator.as_ref().map_or(Ok(()), |simulator| simulator.order(order))
    }

    fn save(&mut self) -> Result<()> {
        self.saved_at = now();
        self.witnesses.read(&mut self.view)?;
        if let Some(clock) = self.crew.zero() {
            self.ledger.set_clock(clock);
        }
        self.ledger.run.processes = self.servers.usage();
        self.ledger.run.parts =
            self.simulator.iter().flat_map(|simulator| simulator.parts.clone()).flatten().collect();
        self.ledger.save(&self.witnesses.grants)
    }
}
