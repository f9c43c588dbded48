//! This host's server processes, held in whatever state the faults in force add up to.

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use nix::sys::signal::Signal;
use nordlicht_core::NodeId;
use nordlicht_runtime::{ClusterDir, Faults, Party};
use nordlicht_scenario::{DiskAtRestart, Draws};
use nordlicht_wire::Window;

use super::{Setup, damage};
use crate::rig::machine::Place;
use crate::rig::process::Process;

/// How long an orderly stop may take.
const STOP_LIMIT: Duration = Duration::from_secs(10);
const MEASURE_EVERY: Duration = Duration::from_millis(250);

/// One occurrence of a fault, as it bears on one process.
#[derive(Clone)]
pub enum Strike {
    Kill(DiskAtRestart, Draws),
    Stop,
    Pause,
    /// Someone else may end the process, and that is no crash.
    Outside,
    /// What the node's own disk, clock and socket wrappers carry out.
    Wrapped(Faults),
}

/// Occurrences are named by their index in the scenario's list.
pub enum News {
    Crashed {
        node: NodeId,
        cause: String,
    },
    /// The node runs again, now that this occurrence has been lifted.
    Restarted {
        node: NodeId,
        occurrence: usize,
    },
    Failed {
        occurrence: usize,
        cause: String,
    },
}

pub struct Servers<'a> {
    cluster: &'a ClusterDir,
    logs: PathBuf,
    servers: BTreeMap<NodeId, Server>,
    measured: Instant,
}

struct Server {
    node: NodeId,
    place: Place,
    /// What its wrappers do under no fault.
    healthy: Faults,
    running: Option<Running>,
    strikes: BTreeMap<usize, Strike>,
    /// What is still to be done to its disk before it may start.
    damage: Vec<(usize, DiskAtRestart, Draws)>,
    damaging: Option<(usize, JoinHandle<Result<()>>)>,
    /// The occurrence whose end allows it to start. A node that has crashed has none, and stays down.
    restart: Option<usize>,
    usage: Vec<nordlicht_record::Process>,
    counting_cpu: bool,
}

struct Running {
    process: Process,
    paused: bool,
    ending: Option<Ending>,
    cpu_seen: Duration,
}

enum Ending {
    Killed,
    Stopping { occurrence: usize, since: Instant },
}

impl<'a> Servers<'a> {
    pub fn start(setup: &'a Setup) -> Result<Self> {
        let (cluster, logs) = (&setup.cluster, &setup.folders.logs);
        let mut servers = BTreeMap::new();
        for &node in &setup.parts[setup.me].nodes {
            let mut server = Server {
                node,
                place: setup.machine.place(node),
                healthy: Faults {
                    wall_step_us: setup.crew.wall_step_us().unwrap_or(0),
                    backdated_to_us: setup.unsealed.map(|it| Window(it.from_window).start_ms() * 1000),
                    ..distances(setup, node)
                },
                running: None,
                strikes: BTreeMap::new(),
                damage: Vec::new(),
                damaging: None,
                restart: None,
                usage: Vec::new(),
                counting_cpu: false,
            };
            server.tell_wrappers(cluster)?;
            server.start(cluster, logs)?;
            servers.insert(node, server);
        }
        Ok(Self { cluster, logs: logs.to_owned(), servers, measured: Instant::now() })
    }

    /// The cluster has been founded, and has checked every gateway.
    pub fn end_backdating(&mut self) -> Result<()> {
        for server in self.servers.values_mut().filter(|it| it.healthy.backdated_to_us.is_some()) {
            server.healthy.backdated_to_us = None;
            server.tell_wrappers(self.cluster)?;
        }
        Ok(())
    }

    /// Does nothing if the node is on another host.
    pub fn strike(&mut self, node: NodeId, occurrence: usize, strike: Strike) -> Result<()> {
        let Some(server) = self.servers.get_mut(&node) else { return Ok(()) };
        server.strikes.insert(occurrence, strike.clone());
        match strike {
            Strike::Kill(disk, draws) => {
                // The same bits flipped at a fault's next turn would be put right again.
                let draws = draws.fork(occurrence as u64);
                server.damage.extend((disk != DiskAtRestart::Intact).then_some((occurrence, disk, draws)));
                server.end(Ending::Killed)
            }
            Strike::Stop => server.end(Ending::Stopping { occurrence, since: Instant::now() }),
            Strike::Pause => server.pause_or_resume(),
            Strike::Outside => Ok(()),
            Strike::Wrapped(_) => server.tell_wrappers(self.cluster),
        }
    }

    pub fn lift(&mut self, occurrence: usize) -> Result<()> {
        for server in self.servers.values_mut() {
            match server.strikes.remove(&occurrence) {
                Some(Strike::Kill(..) | Strike::Stop | Strike::Outside) => server.restart = Some(occurrence),
                Some(Strike::Pause) => server.pause_or_resume()?,
                Some(Strike::Wrapped(_)) => server.tell_wrappers(self.cluster)?,
                None => {}
            }
        }
        Ok(())
    }

    /// Notices exits, works on disks and restarts nodes, without waiting for any of it.
    pub fn poll(&mut self) -> Vec<News> {
        if self.measured.elapsed() >= MEASURE_EVERY {
            self.measure();
        }
        let mut news = Vec::new();
        for server in self.servers.values_mut() {
            server.notice_exit(&mut news);
            server.recover(self.cluster, &self.logs, &mut news);
        }
        news
    }

    /// Whether a node is still on its way down, or back.
    pub fn in_transit(&self) -> bool {
        self.servers.values().any(|server| match &server.running {
            Some(running) => running.ending.is_some() && !running.paused,
            None => server.damaging.is_some() || !server.damage.is_empty() || server.may_start(),
        })
    }

    pub fn count_cpu(&mut self, counting: bool) {
        self.measure();
        self.servers.values_mut().for_each(|server| server.counting_cpu = counting);
    }

    /// Notes what each node has used until now, to compare the rest of the drill with.
    pub fn end_calm(&mut self) {
        self.measure();
        for server in self.servers.values_mut() {
            if let (Some(running), Some(usage)) = (&server.running, server.usage.last_mut()) {
                (usage.calm_cpu_s, usage.calm_rss_mb) = (usage.cpu_s, running.process.memory_mb("VmRSS"));
            }
        }
    }

    pub fn usage(&self) -> Vec<nordlicht_record::Process> {
        self.servers.values().flat_map(|server| server.usage.clone()).collect()
    }

    /// Each running node's CPU time since it started, and its resident megabytes.
    pub fn now_using(&self) -> impl Iterator<Item = (String, Duration, f64)> {
        self.servers.values().filter_map(|server| {
            let process = &server.running.as_ref()?.process;
            Some((server.node.to_string(), process.cpu()?, process.memory_mb("VmRSS")?))
        })
    }

    /// Keeps each node's data as it is now, for `disk = "old"`.
    pub fn remember_disks(&self, wanted: impl Fn(NodeId) -> bool) -> Result<()> {
        let mut nodes = self.servers.keys().filter(|&&node| wanted(node));
        nodes.try_for_each(|&node| damage::remember(&self.cluster.data_path(node)))
    }

    /// A power cut for all, so that the disks hold only what was fsynced.
    pub fn kill_all(&mut self) {
        self.measure();
        for server in self.servers.values_mut() {
            server.running = None;
            server.restart = None;
        }
    }

    fn measure(&mut self) {
        self.measured = Instant::now();
        self.servers.values_mut().for_each(Server::measure);
    }
}

impl Server {
    fn start(&mut self, cluster: &ClusterDir, logs: &Path) -> Result<()> {
        let process = Process::node(cluster, self.node, logs, &self.place)?;
        self.running = Some(Running { process, paused: false, ending: None, cpu_seen: Duration::ZERO });
        self.usage.push(nordlicht_record::Process { node: self.node.to_string(), ..Default::default() });
        self.pause_or_resume()
    }

    fn end(&mut self, ending: Ending) -> Result<()> {
        self.measure();
        let Some(running) = &mut self.running else { return Ok(()) };
        match (&running.ending, &ending) {
            (_, Ending::Killed) => running.process.signal(Signal::SIGKILL)?,
            (None, Ending::Stopping { .. }) => running.process.signal(Signal::SIGTERM)?,
            (Some(_), Ending::Stopping { .. }) => return Ok(()),
        }
        running.ending = Some(ending);
        Ok(())
    }

    fn pause_or_resume(&mut self) -> Result<()> {
        let Some(running) = &mut self.running else { return Ok(()) };
        let paused = self.strikes.values().any(|strike| matches!(strike, Strike::Pause));
        if paused != std::mem::replace(&mut running.paused, paused) {
            running.process.signal(if paused { Signal::SIGSTOP } else { Signal::SIGCONT })?;
        }
        Ok(())
    }

    fn tell_wrappers(&self, cluster: &ClusterDir) -> Result<()> {
        let mut all = self.healthy.clone();
        for strike in self.strikes.values() {
            if let Strike::Wrapped(faults) = strike {
                all.cuts.extend(faults.cuts.iter().cloned());
                all.fsync_delay_ms = all.fsync_delay_ms.max(faults.fsync_delay_ms);
                all.disk_full |= faults.disk_full;
                all.wall_step_us += faults.wall_step_us;
                all.drift_ppm += faults.drift_ppm;
            }
        }
        cluster.drill_control(self.node).set(&all)
    }

    fn measure(&mut self) {
        let (Some(running), Some(usage)) = (&mut self.running, self.usage.last_mut()) else { return };
        let cpu = running.process.cpu().unwrap_or(running.cpu_seen);
        if self.counting_cpu {
            usage.cpu_s += cpu.saturating_sub(running.cpu_seen).as_secs_f64();
        }
        running.cpu_seen = cpu;
        usage.peak_rss_mb = running.process.memory_mb("VmHWM").unwrap_or(0.0).max(usage.peak_rss_mb);
    }

    fn notice_exit(&mut self, news: &mut Vec<News>) {
        if self.running.as_ref().is_some_and(|running| running.ending.is_some()) {
            self.measure();
        }
        let Some(running) = &mut self.running else { return };
        if let Some(status) = running.process.exited() {
            let outside = self.strikes.values().any(|strike| matches!(strike, Strike::Outside));
            if !was_ordered(status, running.ending.is_some() || outside) {
                news.push(News::Crashed { node: self.node, cause: running.process.cause(status) });
            }
            if running.ending.is_none() {
                self.restart = None;
            }
            self.running = None;
        } else if let Some(Ending::Stopping { occurrence, since }) = &mut running.ending {
            if running.paused {
                *since = Instant::now();
            } else if since.elapsed() > STOP_LIMIT {
                let cause = format!("{} did not stop within {STOP_LIMIT:?}, and was killed", self.node);
                let occurrence = *occurrence;
                let cause = self.end(Ending::Killed).map_or_else(|error| format!("{error:#}"), |()| cause);
                news.push(News::Failed { occurrence, cause });
            }
        }
    }

    fn recover(&mut self, cluster: &ClusterDir, logs: &Path, news: &mut Vec<News>) {
        let node = self.node;
        let failed = |occurrence, error: anyhow::Error| News::Failed {
            occurrence,
            cause: format!("{node}: {error:#}"),
        };
        if let Some((occurrence, work)) = self.damaging.take_if(|(_, work)| work.is_finished()) {
            let outcome = work.join().unwrap_or_else(|_| Err(anyhow!("the work on its disk panicked")));
            news.extend(outcome.err().map(|error| failed(occurrence, error)));
        }
        if self.running.is_some() || self.damaging.is_some() {
            return;
        }
        if !self.damage.is_empty() {
            // Deleting a large folder would make the next fault late.
            let ((occurrence, disk, draws), data) = (self.damage.remove(0), cluster.data_path(node));
            self.damaging = Some((occurrence, std::thread::spawn(move || damage::apply(&data, disk, draws))));
        } else if self.may_start()
            && let Some(occurrence) = self.restart.take()
        {
            news.push(
                self.start(cluster, logs).map_or_else(
                    |error| failed(occurrence, error),
                    |()| News::Restarted { node, occurrence },
                ),
            );
        }
    }

    fn may_start(&self) -> bool {
        let holds_it_down =
            |strike: &Strike| matches!(strike, Strike::Kill(..) | Strike::Stop | Strike::Outside);
        self.restart.is_some() && !self.strikes.values().any(holds_it_down)
    }
}

/// Each sender adds half of the round trip between sites. Several hosts have a real network between them.
fn distances(setup: &Setup, node: NodeId) -> Faults {
    let cluster = &setup.script.scenario.cluster;
    let far = cluster.nodes().filter(|&other| cluster.site(other) != cluster.site(node));
    let trip_us = if setup.parts.len() == 1 { (cluster.site_rtt_ms * 500.0).round() as u64 } else { 0 };
    Faults { far: far.filter(|_| trip_us > 0).map(Party::Node).collect(), trip_us, ..Faults::default() }
}

/// A node that fails on its way down has crashed all the same.
fn was_ordered(status: ExitStatus, told_to_end: bool) -> bool {
    let by_order =
        [Signal::SIGKILL, Signal::SIGTERM].iter().any(|&signal| status.signal() == Some(signal as i32));
    told_to_end && (status.success() || by_order)
}
