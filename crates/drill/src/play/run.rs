//! The phases of a drill on one host. The first host gives the cues, and every host follows them.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use nordlicht_record::{Micros, SECOND};
use nordlicht_scenario::{MAX_DRAIN_S, Scenario};
use nordlicht_simulator::plan::Plan;
use nordlicht_simulator::protocol::{Event, Order};
use nordlicht_wire::{WINDOW_MS, Window};

use super::faults::{self, Faults};
use super::island::Islands;
use super::ledger::Ledger;
use super::read_back::{self, Count};
use super::servers::Servers;
use super::watch::Watch;
use super::witness::Witnesses;
use super::{Part, Setup};
use crate::hosts::crew::{Crew, Cue, Stage};
use crate::rig::simulator::{self, Simulator};
use crate::rig::view::{Health, View};
use crate::{micros, now};

const TURN: Micros = 5_000;
const ISLAND_TURN: Micros = 1_000;
/// How long the cluster, and then the fleet, may take to come up. Hosts are started by hand, so they get longer.
const WARM_UP: Micros = 60 * SECOND;
const WARM_UP_HOSTS: Micros = 600 * SECOND;
/// How long the aggregators may take to agree, and a lost copy to be restored, once the backlog has drained.
const SETTLE: Micros = 10 * SECOND;
/// How long a host goes on without the first, once it has heard from it.
const ABANDONED: Micros = 120 * SECOND;

struct Drill<'a> {
    setup: &'a Setup<'a>,
    scenario: &'a Scenario,
    part: &'a Part,
    crew: &'a Crew,
    servers: Servers<'a>,
    simulator: Option<Simulator>,
    /// Only on the first host.
    watch: Option<Watch>,
    view: View,
    witnesses: Witnesses,
    faults: Faults<'a>,
    islands: Islands,
    ledger: Ledger,
    /// The last cue that this host has acted on.
    followed: Cue,
    zero: Option<Micros>,
    sampling: bool,
    saved_at: Micros,
}

/// Leaves this host's part of the record, and no process.
pub fn run(setup: &Setup) -> Result<()> {
    let (part, crew) = (&setup.parts[setup.me], &setup.crew);
    let mut drill = Drill {
        setup,
        scenario: &setup.script.scenario,
        part,
        crew,
        witnesses: Witnesses::follow(&setup.cluster, &part.nodes, &part.host),
        faults: Faults::new(setup),
        ledger: Ledger::new(setup)?,
        servers: Servers::start(&setup.cluster, &part.nodes, &setup.folders.logs)?,
        simulator: None,
        watch: crew.is_first().then(|| Watch::start(setup)).transpose()?,
        view: View::default(),
        islands: Islands::default(),
        followed: Cue::WarmUp,
        zero: None,
        sampling: false,
        saved_at: 0,
    };
    drill.ledger.say(&format!("{}: started {} nodes", setup.script.name, part.nodes.len()));
    let outcome = if crew.is_first() { drill.lead() } else { drill.follow() };
    drill.take_leave(outcome.is_ok());
    outcome
}

impl Drill<'_> {
    fn lead(&mut self) -> Result<()> {
        let zero = self.warm_up()?;
        let end = zero + micros(self.scenario.duration_s);
        let drained = self.wait(end + micros(MAX_DRAIN_S), |drill| drill.all_reached(Stage::Drained))?;
        self.ledger.say(if drained { "drained" } else { "the backlog has not drained" });
        self.crew.give(Cue::Finish);
        let finished = self.wait(now() + 2 * WARM_UP, |drill| drill.all_reached(Stage::Finished))?;
        ensure!(finished, "a simulator has not completed its record");

        self.read_windows(end)?;
        self.watch.take().map_or(Ok(()), Watch::finish)?;
        self.ledger.say("reading storage back");
        if self.setup.parts.len() == 1 {
            self.stop_servers()?;
            return read_back::local_storage(self.setup);
        }
        self.crew.give(Cue::ReadBack);
        self.read_remote_storage()?;
        let read = self.wait(now() + WARM_UP_HOSTS, |drill| drill.all_reached(Stage::ReadBack))?;
        ensure!(read, "a host has not read its feeders back");
        self.stop_servers()
    }

    fn read_remote_storage(&mut self) -> Result<()> {
        if self.simulator.is_some() {
            self.save()?;
            read_back::remote_storage(self.setup)?;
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

    /// Returns time 0.
    fn warm_up(&mut self) -> Result<Micros> {
        let alone = self.setup.parts.len() == 1;
        let aggregators = self.scenario.cluster.aggregators;
        let trouble = |drill: &Self, health| drill.view.trouble(aggregators, health);
        self.wait(now() + if alone { WARM_UP } else { WARM_UP_HOSTS }, |drill| {
            trouble(drill, Health::Ready).is_none()
        })?;
        trouble(self, Health::Ready).map_or(Ok(()), |cause| bail!("the cluster did not come up: {cause}"))?;

        self.set_laws()?;
        self.crew.give(Cue::Attach);
        self.ledger.say(&format!("attaching {} devices", self.scenario.fleet.devices));
        let limit = now() + WARM_UP + Micros::from(self.scenario.fleet.devices) * 10;
        if !self.wait(limit, |drill| {
            drill.all_reached(Stage::Steady) && trouble(drill, Health::Whole).is_none()
        })? {
            let fleet =
                self.simulator.as_ref().map(|simulator| &simulator.live).map_or(String::new(), |live| {
                    format!(
                        "; {} of {} devices are acked, and {} follow a command",
                        live.attached, live.devices, live.following
                    )
                });
            bail!(
                "the fleet did not become steady: {}{fleet}",
                trouble(self, Health::Whole).unwrap_or("the servers are well".into())
            );
        }

        let notice = if alone { SECOND / 4 } else { SECOND };
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as Micros - now();
        let zero = self.setup.options.start_at.map_or(now() + notice, |at| micros(at) - since_1970);
        ensure!(zero > now() + notice / 2, "the fleet became steady too late for --start-at");
        self.wait(zero - notice, |_| false)?;
        self.ledger.set_feeders(&self.view);
        self.ledger.say(&format!("steady; time 0 is {:.3} s since 1970", (zero + since_1970) as f64 / 1e6));
        self.crew.start_at(zero);
        Ok(zero)
    }

    /// The cluster starts with the first region's law everywhere, and an island may be in only some.
    fn set_laws(&self) -> Result<()> {
        let (grid, watch) = (&self.scenario.grid, self.watch.as_ref().context("the first host watches")?);
        for region in (1..grid.regions).filter(|&region| grid.law(region) != grid.law(0)) {
            let (path, law) = (format!("/v1/regions/{region}/droop"), serde_json::to_vec(&grid.law(region))?);
            watch.client.post::<serde_json::Value>(&path, "application/json", &law)?;
        }
        Ok(())
    }

    /// Writes what the API says of every window once it has settled.
    fn read_windows(&mut self, end: Micros) -> Result<()> {
        let watch = self.watch.as_ref().context("the first host watches")?;
        let (client, [(_, first), _]) =
            (watch.client.clone(), watch.windows_seen.context("no window was published")?);
        watch.set_eager(true);
        let since = now();
        self.wait(since + SETTLE, |drill| drill.view.two_copies_at > Some(since))?;
        let mut count = self.settle(first)?;
        if count.is_none() && self.faults.any_in_force() {
            self.ledger.say("no aggregator can answer, so the faults without an end are undone");
            self.crew.give(Cue::Heal);
            count = self.settle(first)?;
        }

        let watch = self.watch.as_mut().context("the first host watches")?;
        let (seen_at, seen) = watch.windows_seen.map_or((end, first), |seen| seen[1]);
        let last = seen.minus((seen_at - end).max(0) as u64 / 1000 / WINDOW_MS).plus(5).min(seen.plus(1));
        let range = first..count.as_ref().map_or(last, |count| count.end.max(last));
        let answering =
            || (0..client.urls().len()).filter(|&index| client.only(index).regions().is_ok()).collect();
        let aggregators = count.map_or_else(answering, |count| count.aggregators());
        if let Err(error) = read_back::windows(watch, &aggregators, range, self.scenario.seed) {
            self.ledger.say(&format!("cannot read the windows back: {error:#}"));
        }
        Ok(())
    }

    /// Waits until the aggregators agree and their count has stopped changing, or for too long.
    fn settle(&mut self, from: Window) -> Result<Option<Count>> {
        let (limit, mut earlier) = (now() + SETTLE, None);
        loop {
            let count = self.watch.as_ref().and_then(|watch| Count::take(&watch.client, from));
            self.wait(now() + SECOND / 2, |_| false)?;
            if (count == earlier && count.as_ref().is_some_and(Count::is_unanimous)) || now() > limit {
                return Ok(count);
            }
            earlier = count;
        }
    }

    fn stop_servers(&mut self) -> Result<()> {
        self.servers.poll().into_iter().for_each(|news| self.ledger.hear(news));
        self.servers.kill_all();
        self.save()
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

    /// Hosts with only servers count at the start alone: a fault from outside may have ended them.
    fn all_reached(&self, stage: Stage) -> bool {
        let counts =
            |(host, part): &(usize, &Part)| *host == 0 || stage == Stage::Steady || !part.feeders.is_empty();
        self.setup.parts.iter().enumerate().filter(counts).all(|(host, _)| self.crew.stage(host) >= stage)
    }

    /// Keeps the drill going until `done`, or until `limit`. Says whether it is done.
    fn wait(&mut self, limit: Micros, done: impl Fn(&Self) -> bool) -> Result<bool> {
        loop {
            self.turn()?;
            if done(self) || now() >= limit {
                return Ok(done(self));
            }
            let due = [self.faults.next(), self.faults.next_resolution()].into_iter().flatten().min();
            let until_due = self.zero.zip(due).map_or(TURN, |(zero, due)| zero + due - now());
            let turn = if self.islands.any() { ISLAND_TURN } else { TURN };
            std::thread::sleep(Duration::from_micros(until_due.clamp(50, turn) as u64));
        }
    }

    fn turn(&mut self) -> Result<()> {
        ensure!(self.setup.interrupt.signal().is_none(), "it was interrupted");
        if let Some(host) = (0..self.setup.parts.len()).find(|&host| self.crew.stage(host) == Stage::Failed) {
            bail!("host {} has given up", self.setup.parts[host].host);
        }
        for event in self.simulator.as_mut().map_or(Ok(Vec::new()), Simulator::poll)? {
            if let Event::Power { entry, response_w, batteries, .. } = event {
                self.islands.on_power(entry, response_w, batteries);
            }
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
                if !self.part.feeders.is_empty() {
                    ensure!(cue == Cue::Attach, "a host with a simulator can't join a drill that has begun");
                    let plan = Plan {
                        index: self.setup.me as u16,
                        feeders: self.part.feeders.clone(),
                        record: Some(self.setup.folders.record.clone()),
                        ..simulator::plan(self.scenario, &self.setup.cluster, &self.part.host)
                    };
                    self.simulator =
                        Some(Simulator::start(&plan, &self.setup.cluster, &self.setup.folders.logs)?);
                }
                self.followed = Cue::Attach;
            }
            Cue::Attach if cue >= Cue::Play => {
                let Some(clock) = self.crew.zero() else { return Ok(()) };
                self.ledger.set_clock(clock);
                self.order(Order::Start { zero_us: clock.zero_us as u64 })?;
                if now() > clock.zero_us + SECOND {
                    self.ledger.say("joined the running drill");
                    self.faults.skip_to(now() - clock.zero_us);
                }
                self.servers.remember_disks(|node| faults::may_get_old_disk(self.scenario, node))?;
                (self.zero, self.followed) = (Some(clock.zero_us), Cue::Play);
            }
            Cue::Play if cue >= Cue::Finish => {
                self.order(Order::Finish)?;
                self.followed = Cue::Finish;
            }
            Cue::Finish if cue == Cue::Heal => {
                self.faults.heal(&mut self.servers)?;
                self.followed = Cue::Heal;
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
        match &self.simulator {
            Some(simulator) if self.sampling => self.islands.advance(t, &self.scenario.grid, simulator),
            _ => Ok(()),
        }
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
