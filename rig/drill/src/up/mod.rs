//! `nordlicht up`: a whole cluster and a simulated fleet on this machine, until Ctrl-C.

mod screen;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::ExitCode;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::Signal;
use nordlicht_api::client::{Client, local_user, mint, usual_expiry_ms};
use nordlicht_api::reply::Status;
use nordlicht_core::NodeId;
use nordlicht_core::token::TokenRole;
use nordlicht_runtime::{ClusterDir, ClusterSpec, Retention, provision};
use nordlicht_scenario::{Ids, Scenario, Shape};
use nordlicht_simulator::plan::Plan;
use nordlicht_simulator::protocol::Order;

use self::screen::Screen;
use crate::now;
use crate::rig::machine::Place;
use crate::rig::process::Process;
use crate::rig::simulator::{self, Simulator};
use crate::rig::view::{Health, trouble};
use crate::rig::{self, Interrupt};

const SCENARIO: &str = "fleet.toml";
const REFRESH: Duration = Duration::from_millis(200);
/// A node that has ended stays down this long, so that its failover can be watched.
const RESTART_AFTER: Duration = Duration::from_secs(10);
const STOP_LIMIT: Duration = Duration::from_secs(3);
/// If the cluster is not well by then, the devices start all the same, and the view shows what is wrong.
const READY_LIMIT: Duration = Duration::from_secs(20);

pub fn run(dir: &Path, devices: Option<u32>) -> Result<ExitCode> {
    let interrupt = Interrupt::catch()?;
    let _lock = rig::lock(&dir.join(".lock"))?;
    let (scenario, cluster) = open_or_make(dir, devices)?;
    let logs = cluster.path.join("logs");
    std::fs::create_dir_all(&logs)?;
    let mut nodes = Nodes::start(&cluster, &logs)?;
    let statuses = ask_for_status(Client::open(dir)?);
    let mut screen = Screen::open(dir, scenario.fleet.devices, &console_link(&cluster)?);

    if let Some(bytes) = cluster.spec.retention.readings_bytes {
        let file = dir.join("cluster.toml");
        screen.note(&format!(
            "Beyond {} MiB a gateway deletes its oldest readings: see [retention] in {}.",
            bytes >> 20,
            file.display()
        ));
    }

    let (started, mut complaints) = (Instant::now(), BTreeSet::new());
    let (mut simulator, mut status, mut playing) = (None::<Simulator>, None, false);
    while interrupt.signal().is_none() {
        std::thread::sleep(REFRESH);
        status = statuses.try_iter().last().unwrap_or(status);
        for note in nodes.tend(simulator.is_some())? {
            screen.note(&note);
        }
        // Without an aggregator, no status says why nodes wait.
        for complaint in nodes.running.values().filter(|_| status.is_none()).filter_map(Process::complaint) {
            if complaints.insert(complaint.clone()) {
                screen.note(&format!("{complaint}, under {}.", dir.join("nodes").display()));
            }
        }
        let ready = status
            .as_ref()
            .is_some_and(|status| trouble(status).is_none_or(|trouble| trouble.0 > Health::Ready));
        if simulator.is_none() && (ready || started.elapsed() > READY_LIMIT) {
            let plan = Plan { endless: true, ..simulator::plan(&scenario, &cluster, "local") };
            simulator = Some(Simulator::start(&plan, &cluster, &logs, &Place::default())?);
        }
        if let Some(simulator) = &mut simulator {
            simulator.poll()?;
            if !playing && (simulator.steady || started.elapsed() > 2 * READY_LIMIT) {
                simulator.order(Order::Start { zero_us: now() as u64 + 100_000 })?;
                playing = true;
            }
        }
        screen.show(status.as_ref(), simulator.as_ref().map(|simulator| &simulator.live));
    }
    drop(simulator);
    nodes.stop();
    screen.close();
    Ok(ExitCode::SUCCESS)
}

fn open_or_make(dir: &Path, devices: Option<u32>) -> Result<(Scenario, ClusterDir)> {
    let path = dir.join(SCENARIO);
    if ClusterDir::exists(dir) {
        ensure!(
            path.exists(),
            "{} holds a cluster that `nordlicht up` did not make; choose another --dir",
            dir.display()
        );
        let (scenario, cluster) = (Scenario::load(&path)?, ClusterDir::open_edited(dir)?);
        let island = scenario.grid.entries.iter().any(|entry| matches!(entry.shape, Shape::Island { .. }));
        ensure!(
            scenario.faults.is_empty() && !island,
            "{}: faults and islands need `nordlicht drill`",
            path.display()
        );
        let enrolled = scenario.fleet.devices;
        ensure!(
            devices.is_none_or(|devices| devices == enrolled),
            "{} was made for {enrolled} devices; leave --devices out to resume it, or choose another --dir",
            dir.display()
        );
        ensure!(
            scenario.fleet.ids == Ids::Consecutive
                && scenario.fleet.sizes() == cluster.spec.fleet.feeder_sizes(),
            "the fleet in {} is no longer the cluster's",
            path.display()
        );
        // The operator may have edited the cluster file.
        return Ok((scenario, provision(&cluster.spec, dir)?));
    }
    let text = scenario_text(devices.unwrap_or((5_000 * rig::cores() as u32).min(100_000)));
    let scenario = Scenario::parse(&text, &path)?;
    std::fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
    // A demonstration that is left running must not fill the disk.
    let retention =
        Retention { readings_bytes: Some(1 << 30), history_bytes: Some(1 << 28), ..Retention::default() };
    let cluster = provision(&ClusterSpec { retention, ..rig::loopback_spec(&scenario)? }, dir)?;
    Ok((scenario, cluster))
}

fn scenario_text(devices: u32) -> String {
    let feeders = (devices / 1_667).clamp(12, 60_000).min(devices);
    let regions = (feeders / 200).clamp(4, 12).min(feeders);
    let gateways = (devices / 300_000).max(3);
    let fleet = format!("devices = {devices}\nfeeders = {feeders}\nregions = {regions}");
    include_str!("fleet.toml.in").replace("GATEWAYS", &gateways.to_string()).replace("FLEET", &fleet)
}

fn console_link(cluster: &ClusterDir) -> Result<String> {
    let api = cluster.api_urls().into_iter().next().context("the cluster has no aggregator")?;
    Ok(format!(
        "{api}/#token={}",
        mint(cluster, TokenRole::Operator, local_user(), usual_expiry_ms(TokenRole::Operator), Vec::new())?
    ))
}

/// `None` stands for a question that no aggregator answered. The thread ends when the receiver is dropped.
fn ask_for_status(client: Client) -> Receiver<Option<Status>> {
    let (sender, statuses) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        while sender.send(client.status().ok()).is_ok() {
            std::thread::sleep(REFRESH);
        }
    });
    statuses
}

struct Nodes<'a> {
    cluster: &'a ClusterDir,
    logs: &'a Path,
    running: BTreeMap<NodeId, Process>,
    ended: BTreeMap<NodeId, Instant>,
}

impl<'a> Nodes<'a> {
    fn start(cluster: &'a ClusterDir, logs: &'a Path) -> Result<Self> {
        let running = cluster
            .spec
            .nodes
            .iter()
            .map(|node| Ok((node.id, Process::node(cluster, node.id, logs, &Place::default())?)));
        Ok(Self { cluster, logs, running: running.collect::<Result<_>>()?, ended: BTreeMap::new() })
    }

    /// Restarts nodes as a service manager would, and says what happened. One that can't even start is an error.
    fn tend(&mut self, came_up: bool) -> Result<Vec<String>> {
        let mut notes = Vec::new();
        for (node, process) in &mut self.running {
            let Some(status) = process.exited() else { continue };
            if !came_up && status.code().is_some_and(|code| code != 0) {
                bail!("{node} could not start: {}", process.cause(status));
            }
            notes.push(format!(
                "{node} ended, and starts again in {RESTART_AFTER:?}: {}",
                process.cause(status)
            ));
            self.ended.insert(*node, Instant::now());
        }
        self.running.retain(|node, _| !self.ended.contains_key(node));
        for (node, _) in self.ended.extract_if(.., |_, since| since.elapsed() > RESTART_AFTER) {
            self.running.insert(node, Process::node(self.cluster, node, self.logs, &Place::default())?);
            notes.push(format!("{node} started again"));
        }
        Ok(notes)
    }

    /// Asks all to stop. Those that haven't in time are killed as they are dropped.
    fn stop(mut self) {
        self.running.retain(|_, process| {
            process.signal(Signal::SIGTERM).and_then(|()| process.signal(Signal::SIGCONT)).is_ok()
        });
        let asked = Instant::now();
        while !self.running.is_empty() && asked.elapsed() < STOP_LIMIT {
            std::thread::sleep(Duration::from_millis(10));
            self.running.retain(|_, process| process.exited().is_none());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_size_of_fleet_makes_a_scenario() {
        for devices in [1, 5, 10_000, 4_000_000, 100_000_000] {
            let scenario = Scenario::parse(&scenario_text(devices), Path::new(SCENARIO)).unwrap();
            assert_eq!(scenario.fleet.devices, devices);
        }
    }

    #[test]
    fn a_faulty_edit_of_the_cluster_file_is_refused_and_kept() {
        let dir = tempfile::tempdir().unwrap();
        open_or_make(dir.path(), Some(24)).unwrap();
        let path = dir.path().join("cluster.toml");
        let made = std::fs::read_to_string(&path).unwrap();
        for (bytes, is_taken) in [("50GB", false), ("50", false), ("50_000_000_000", true)] {
            let edited = made.replace(&(1 << 30).to_string(), bytes);
            std::fs::write(&path, &edited).unwrap();
            assert_eq!(open_or_make(dir.path(), None).is_ok(), is_taken, "{bytes}");
            assert_eq!(std::fs::read_to_string(&path).unwrap(), edited);
        }
    }
}
