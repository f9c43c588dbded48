//! The process around the shards: it passes orders on to them, and makes events of what they report.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{BufRead, Write};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, bail};
use nordlicht_runtime::true_monotonic_us;
use nordlicht_scenario::DeviceEffect;
use nordlicht_wire::VerifyingKey;

use crate::flash::Flash;
use crate::network::Verifier;
use crate::plan::Plan;
use crate::pool::{Pool, keep_to, take_core};
use crate::protocol::{Event, Fault, Live, Order};
use crate::shard::{Instruction, Report, Running, Shard};
use crate::status::{self, Lag, Status};
use crate::{layout, network};

const LIVE_US: u64 = 200_000;
const POWER_US: u64 = 2_000;
/// A sender waits when this many messages do.
const QUEUE: usize = 4096;
/// The periods with more lag than this are logged, up to so many.
const LATE_MS: f64 = 5.0;
const MAX_LATE_LOGGED: u32 = 200;

pub enum Input {
    Order(anyhow::Result<Order>),
    /// The orchestrator has gone.
    Closed,
    Report(Report),
}

/// The process's end of one shard.
struct Remote {
    instructions: SyncSender<Instruction>,
    status: Arc<Mutex<Status>>,
}

struct Process<'a> {
    plan: &'a Plan,
    flash: Flash,
    shards: Vec<Remote>,
    /// The `off` faults in force, whose devices need a new boot count.
    power_cuts: BTreeSet<u32>,
    /// For each fault's start or end that some shards have answered: how many, and for how many devices.
    answers: BTreeMap<(u32, bool), (usize, u32)>,
    parts: Vec<String>,
    islands: BTreeSet<usize>,
    steady: bool,
    drained: bool,
    overflows: u64,
    /// Time 0, or until that is known the start of the process. The next two count from it.
    zero_us: u64,
    lag: Lag,
    late_periods: u32,
}

pub fn run(plan: &Plan) -> anyhow::Result<()> {
    plan.check()?;
    anyhow::ensure!(!plan.keys.masters.is_empty(), "the plan has no master keys");
    let key =
        VerifyingKey::from_bytes(&plan.keys.command).ok().context("the plan's command key is invalid")?;
    let verifier = Arc::new(Verifier::new(key));
    let mut flash = Flash::open(&plan.flash, plan.index)?;
    let (boot, (threads, layout)) = (flash.raise()?, layout::shards(plan));
    let sockets = network::socket_budget(&plan.scenario)? / layout.len();
    // Each shard has at most one report for each instruction, so it never waits for a process that waits.
    let (sender, inputs) = mpsc::sync_channel(2 * QUEUE * (layout.len() + 1));
    let (shared, pool) = (Arc::new(plan.clone()), Arc::new(Pool::new(threads, layout.len())));
    let (mut shards, mut unbuilt) = (Vec::new(), Vec::from_iter((0..threads).map(|_| VecDeque::new())));
    for (number, pieces) in layout.into_iter().enumerate() {
        let ((instructions, received), status) = (mpsc::sync_channel(QUEUE), Arc::<Mutex<Status>>::default());
        shards.push(Remote { instructions, status: status.clone() });
        unbuilt[number % threads].push_back((pieces, received, status));
    }
    let crowded = layout::Threads::of(&plan.scenario.fleet, &plan.feeders).all >= threads;
    for (thread, mut unbuilt) in unbuilt.into_iter().enumerate() {
        let (plan, verifier, pool, reports) =
            (shared.clone(), verifier.clone(), pool.clone(), sender.clone());
        let build = move |number| {
            let ((pieces, received, status), reports) = (unbuilt.pop_front()?, reports.clone());
            let report = move |report| drop(reports.send(Input::Report(report)));
            let shard = Shard::new(plan.clone(), number, &pieces, boot, verifier.clone(), sockets);
            let shard = shard.map_err(|error| report(Report::Finished(Err(error)))).ok()?;
            Some(Running::new(shard, received, Box::new(report), status))
        };
        std::thread::Builder::new().name(format!("shard-{thread}")).spawn(move || {
            if crowded {
                take_core(thread, threads);
            }
            pool.serve(thread, build);
        })?;
    }
    for &core in &plan.spare_cores {
        let pool = pool.clone();
        std::thread::Builder::new().name(format!("spare-{core}")).spawn(move || {
            keep_to(core);
 if std::env::var("DAY").is_ok_and(|it| it.contains('n')) { let tid = std::fs::read_link("/proc/thread-self").unwrap(); std::process::Command::new("renice").args(["-n", "7", "-p"]).arg(tid.file_name().unwrap()).stdout(std::process::Stdio::null()).status().unwrap(); }
 if std::env::var("DAY").is_ok_and(|it| it.contains('p')) { nordlicht_runtime::take_short_slices(); }
            pool.help();
        })?;
    }
    std::thread::Builder::new().name("orders".into()).spawn(move || read_orders(&sender))?;
    let (power_cuts, answers, parts, islands) = Default::default();
    Process {
        plan,
        flash,
        shards,
        power_cuts,
        answers,
        parts,
        islands,
        steady: false,
        drained: false,
        overflows: 0,
        zero_us: true_monotonic_us(),
        lag: Lag::default(),
        late_periods: 0,
    }
    .serve(&inputs)
}

fn read_orders(sender: &SyncSender<Input>) {
    for (number, line) in (1..).zip(std::io::stdin().lock().lines()) {
        let order = line.map_err(anyhow::Error::from).and_then(|line| Ok(serde_json::from_str(&line)?));
        let finishes = matches!(order, Ok(Order::Finish));
        let order = order.with_context(|| format!("line {number} of stdin is not an order"));
        if sender.send(Input::Order(order)).is_err() || finishes {
            return;
        }
    }
    drop(sender.send(Input::Closed));
}

fn emit(event: &Event) -> anyhow::Result<()> {
    writeln!(std::io::stdout(), "{}", serde_json::to_string(event)?).context("cannot write to stdout")
}

impl Process<'_> {
    fn serve(mut self, inputs: &Receiver<Input>) -> anyhow::Result<()> {
        let (mut live_at, mut power_at) = (0, 0);
        while self.parts.len() < self.shards.len() {
            let now = true_monotonic_us();
            if now >= live_at {
                live_at = now + LIVE_US;
                self.report_live()?;
            }
            if now >= power_at {
                power_at = now + POWER_US;
                self.report_power(now)?;
            }
            let next = if self.islands.is_empty() { live_at } else { live_at.min(power_at) };
            match inputs.recv_timeout(Duration::from_micros(next - now)) {
                Ok(Input::Order(order)) => self.obey(order?)?,
                Ok(Input::Report(report)) => self.hear(report)?,
                Ok(Input::Closed) => return Ok(()),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => bail!("the shards have stopped"),
            }
        }
        eprintln!("{} shards; {}", self.shards.len(), self.lag);
        self.parts.sort_unstable();
        emit(&Event::Finished { parts: self.plan.record.as_ref().map_or(Vec::new(), |_| self.parts) })
    }

    fn obey(&mut self, order: Order) -> anyhow::Result<()> {
        let mut boot = None;
        match order {
            Order::Start { zero_us } => {
                (self.zero_us, self.lag, self.late_periods) = (zero_us, Lag::default(), 0)
            }
            Order::Begin { id, fault: Fault::Devices { effect: DeviceEffect::Off { .. }, .. } } => {
                self.power_cuts.insert(id);
            }
            Order::End { id } if self.power_cuts.remove(&id) => boot = Some(self.flash.raise()?),
            Order::Island { entry, .. } if entry >= self.plan.scenario.grid.entries.len() => {
                bail!("the scenario's grid has no entry {entry}")
            }
            Order::Island { entry, .. } => drop(self.islands.insert(entry)),
            _ => {}
        }
        let order = Arc::new(order);
        for shard in &self.shards {
            // A shard that has failed says why in its own report.
            drop(shard.instructions.send(Instruction { order: order.clone(), boot }));
        }
        Ok(())
    }

    fn hear(&mut self, report: Report) -> anyhow::Result<()> {
        let (id, begins, devices) = match report {
            Report::Begun { id, devices } => (id, true, devices),
            Report::Ended { id } => (id, false, 0),
            Report::Finished(part) => return part.map(|part| self.parts.push(part)),
        };
        let (shards, sum) = self.answers.entry((id, begins)).or_default();
        (*shards, *sum) = (*shards + 1, *sum + devices);
        if *shards < self.shards.len() {
            return Ok(());
        }
        let (at_us, devices) = (true_monotonic_us(), *sum);
        self.answers.remove(&(id, begins));
        emit(&if begins { Event::Begun { id, at_us, devices } } else { Event::Ended { id, at_us } })
    }

    fn report_live(&mut self) -> anyhow::Result<()> {
        let take = |shard: &Remote| {
            let mut status = shard.status.lock().expect("no shard panics");
            Status { lag: std::mem::take(&mut status.lag), ..status.clone() }
        };
        let statuses: Vec<_> = self.shards.iter().map(take).collect();
        let mut lag = Lag::default();
        statuses.iter().for_each(|status| lag.merge(&status.lag));
        self.lag.merge(&lag);
        let mut live = status::live(&statuses, &lag);
        if live.lag_p99_ms > LATE_MS && self.late_periods < MAX_LATE_LOGGED {
            self.late_periods += 1;
            let at_s = (true_monotonic_us() as f64 - self.zero_us as f64) / 1e6;
            eprintln!("late before {at_s:.1} s; {lag}");
        }
        live.devices = self.plan.devices();
        let overflows = statuses.iter().map(|status| status.overflows).sum();
        if overflows > std::mem::replace(&mut self.overflows, overflows) {
            eprintln!("warning: the simulator's own queues have lost {overflows} frames or datagrams so far");
        }
        let steady = live.attached.min(live.following) == live.devices
            && live.lag_p99_ms <= Live::STEADY_LAG_MS
            && live.unacked <= Live::STEADY_BACKLOG * live.devices;
        let drained = live.unacked == 0 && statuses.iter().all(|status| status.sampling_stopped);
        emit(&Event::Live(live))?;
        if steady && !std::mem::replace(&mut self.steady, true) {
            emit(&Event::Steady)?;
        }
        if drained && !std::mem::replace(&mut self.drained, true) {
            emit(&Event::Drained)?;
        }
        Ok(())
    }

    fn report_power(&self, at_us: u64) -> anyhow::Result<()> {
        for &entry in &self.islands {
            let (mut response_w, mut batteries) = (0.0, 0);
            for shard in &self.shards {
                let status = shard.status.lock().expect("no shard panics");
                let grid = &self.plan.scenario.grid;
                let inside =
                    |zone| [zone, grid.region(zone)].iter().any(|it| grid.entries[entry].zones.contains(it));
                for (_, zone) in (0..).zip(&status.batteries).filter(|&(zone, _)| inside(zone)) {
                    (response_w, batteries) = (response_w - zone.response_w, batteries + zone.count);
                }
            }
            emit(&Event::Power { entry, at_us, response_w, batteries })?;
        }
        Ok(())
    }
}
