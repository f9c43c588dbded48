//! One simulator process, and the conversation with it.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};

use anyhow::{Context, Result, anyhow, bail};
use nordlicht_runtime::ClusterDir;
use nordlicht_scenario::Scenario;
use nordlicht_simulator::plan::{Keys, Plan};
use nordlicht_simulator::protocol::{Event, Live, Order};

use super::machine::Place;
use super::process::Process;

/// A simulator that falls this many orders behind ends the drill. Events wait for room.
const QUEUE: usize = 16_384;

/// A plan for the whole fleet, on all the cores that this process may use, with no record.
pub fn plan(scenario: &Scenario, cluster: &ClusterDir, host: &str) -> Plan {
    Plan {
        scenario: scenario.clone(),
        endless: false,
        index: 0,
        host: host.to_owned(),
        feeders: scenario.fleet.feeder_ids().collect(),
        max_threads: super::cores(),
        spare_cores: Vec::new(),
        boots_per_s: None,
        relays: cluster.relay_addresses(),
        keys: Keys::of(cluster).expect("the folder has just been provisioned"),
        flash: cluster.path.join("flash"),
        record: None,
    }
}

pub struct Simulator {
    process: Process,
    orders: SyncSender<Order>,
    events: Receiver<Event>,
    pub live: Live,
    pub steady: bool,
    pub drained: bool,
    /// The parts of the record that it wrote, once it has finished.
    pub parts: Option<Vec<String>>,
}

impl Simulator {
    pub fn start(plan: &Plan, cluster: &ClusterDir, logs: &Path, place: &Place) -> Result<Self> {
        let path = cluster.path.join("simulator.json");
        plan.save(&path)?;
        let arguments = ["simulate".as_ref(), "--plan".as_ref(), path.as_os_str()];
        let mut process =
            Process::start(&arguments, logs.join(format!("simulator-{}.log", plan.index)), true, place)?;
        let (mut stdin, stdout) = process.pipes().context("the simulator has no pipes")?;

        // Both threads end with the process, which is where a failure shows.
        let (orders, unsent) = mpsc::sync_channel::<Order>(QUEUE);
        std::thread::spawn(move || -> Result<()> {
            unsent.iter().try_for_each(|order| {
                Ok(stdin.write_all((serde_json::to_string(&order)? + "\n").as_bytes())?)
            })
        });
        let (heard, events) = mpsc::sync_channel(QUEUE);
        std::thread::spawn(move || -> Result<()> {
            BufReader::new(stdout).lines().try_for_each(|line| Ok(heard.send(serde_json::from_str(&line?)?)?))
        });
        Ok(Self {
            process,
            orders,
            events,
            live: Live::default(),
            steady: false,
            drained: false,
            parts: None,
        })
    }

    pub fn order(&self, order: Order) -> Result<()> {
        self.orders.try_send(order).map_err(|_| anyhow!("the simulator takes no more orders"))
    }

    pub fn cpu(&self) -> std::time::Duration {
        self.process.cpu().unwrap_or_default()
    }

    /// As [`Process::memory_mb`].
    pub fn memory_mb(&self, figure: &str) -> f64 {
        self.process.memory_mb(figure).unwrap_or_default()
    }

    /// The events since the last call. Fails if the process has ended without finishing.
    pub fn poll(&mut self) -> Result<Vec<Event>> {
        let exited = self.process.exited();
        let events: Vec<Event> =
            if exited.is_some() { self.events.iter().collect() } else { self.events.try_iter().collect() };
        for event in &events {
            match event {
                Event::Steady => self.steady = true,
                Event::Live(live) => self.live = live.clone(),
                Event::Drained => self.drained = true,
                Event::Finished { parts } => self.parts = Some(parts.clone()),
                _ => {}
            }
        }
        if let (Some(status), None) = (exited, &self.parts) {
            bail!("the simulator ended early: {}", self.process.cause(status));
        }
        Ok(events)
    }
}
