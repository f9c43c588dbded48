//! A cluster whose processes the test starts and ends itself.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use nordlicht_api::client::Client;
use nordlicht_api::reply::Status;
use nordlicht_core::{NodeId, NodeState, Role};
use nordlicht_runtime::{ClusterDir, ClusterSpec, Counts, Fleet, provision, true_monotonic_us};
use nordlicht_scenario::Scenario;
use nordlicht_simulator::plan::{Keys, Plan};
use nordlicht_simulator::protocol::{Event, Live, Order};
use serde_json::Value;
use tempfile::TempDir;

pub use crate::common::{eventually, permit};

const FLEET: &str = "seed = 1\nduration_s = 60\n[cluster]\ngateways = 2\naggregators = 2\ncontrollers = 2\n\
                     relays = 2\ncoordinators = 3\n[fleet]\ndevices = 600\nfeeders = 4\nregions = 2\n";

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub struct Cluster {
    running: BTreeMap<NodeId, Process>,
    devices: Option<Process>,
    pub dir: ClusterDir,
    folder: TempDir,
}

pub type Files = BTreeMap<String, Vec<u8>>;

pub fn files_in(folder: &Path) -> Files {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    entries.filter_map(|it| Some((it.file_name().into_string().ok()?, fs::read(it.path()).ok()?))).collect()
}

fn scenario() -> Scenario {
    Scenario::parse(FLEET, Path::new("fleet.toml")).unwrap()
}

pub fn spec() -> ClusterSpec {
    let counts = Counts { gateways: 2, aggregators: 2, controllers: 2, relays: 2, coordinators: 3 };
    ClusterSpec::loopback(counts, Fleet::numbered(scenario().fleet.sizes(), 2)).unwrap()
}

impl Cluster {
    /// Nothing runs yet.
    pub fn new(spec: &ClusterSpec) -> Self {
        let folder = TempDir::new().unwrap();
        Self { running: BTreeMap::new(), devices: None, dir: provision(spec, folder.path()).unwrap(), folder }
    }

    /// Without devices.
    pub fn start(spec: &ClusterSpec) -> Self {
        let mut cluster = Self::new(spec);
        cluster.start_all();
        cluster
    }

    /// Returns when every region is commanded.
    pub fn with_devices() -> Self {
        let mut cluster = Self::start(&spec());
        cluster.start_devices();
        cluster
    }

    pub fn start_devices(&mut self) {
        self.spawn_devices();
        self.await_status("control of every region", |status| {
            status.regions.iter().all(|region| !region.window.partial && region.activation.is_some())
        });
    }

    pub fn spawn_devices(&mut self) {
        let (scenario, dir, path) = (scenario(), &self.dir, self.path("plan.json"));
        let plan = Plan {
            feeders: scenario.fleet.feeder_ids().collect(),
            scenario,
            endless: true,
            index: 0,
            host: "test".into(),
            max_threads: 1,
            spare_cores: Vec::new(),
            boots_per_s: None,
            relays: dir.relay_addresses(),
            keys: Keys::of(dir).unwrap(),
            flash: self.path("flash"),
            record: None,
        };
        plan.save(&path).unwrap();
        self.power_devices();
    }

    /// They boot with the keys that they were flashed with.
    pub fn power_devices(&mut self) {
        let events = File::create(self.path("devices.jsonl")).unwrap();
        let mut simulate = self.command("simulate --plan plan.json");
        let child = simulate.stdin(Stdio::piped()).stdout(events).stderr(Stdio::null()).spawn().unwrap();
        self.devices = Some(Process(child));
        self.tell_devices(&Order::Start { zero_us: true_monotonic_us() });
    }

    pub fn tell_devices(&mut self, order: &Order) {
        let input = self.devices.as_mut().unwrap().0.stdin.as_mut().unwrap();
        writeln!(input, "{}", serde_json::to_string(order).unwrap()).unwrap();
    }

    /// What the devices last said of themselves.
    pub fn devices(&self) -> Live {
        let events = fs::read_to_string(self.path("devices.jsonl")).unwrap();
        let live =
            |line| if let Ok(Event::Live(live)) = serde_json::from_str(line) { Some(live) } else { None };
        events.lines().rev().find_map(live).unwrap_or_default()
    }

    pub fn kill_devices(&mut self) {
        self.devices = None;
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn client(&self) -> Client {
        Client::open(self.folder.path()).unwrap()
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.dir.spec.nodes.iter().map(|node| node.id).collect()
    }

    pub fn start_all(&mut self) {
        for node in self.nodes() {
            if !self.running.contains_key(&node) {
                self.start_node(node);
            }
        }
        self.await_running();
    }

    pub fn start_node(&mut self, node: NodeId) {
        let log = File::create(self.path(&format!("{node}.log"))).unwrap();
        let mut command = self.command(&format!("{} --config", node.role.name()));
        let child = command.arg(self.dir.config_path(node)).stderr(log).spawn().unwrap();
        self.running.insert(node, Process(child));
    }

    pub fn kill(&mut self, node: NodeId) {
        self.running.remove(&node);
    }

    pub fn restart(&mut self, node: NodeId) {
        self.kill(node);
        self.start_node(node);
        self.await_running();
    }

    pub fn signal(&self, node: NodeId, signal: Signal) {
        let pid = self.running[&node].0.id();
        kill(Pid::from_raw(pid.cast_signed()), signal).unwrap();
        // Its threads run on until one of them has been scheduled to take the signal.
        let runs = |task: fs::DirEntry| {
            fs::read_to_string(task.path().join("stat"))
                .is_ok_and(|it| !it.contains(") T ") && !it.contains(") Z "))
        };
        while signal == Signal::SIGSTOP
            && fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().any(runs)
        {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    }

    /// What the node has logged since its last start.
    pub fn log(&self, node: NodeId) -> String {
        fs::read_to_string(self.path(&format!("{node}.log"))).unwrap()
    }

    /// Starts a node that must exit 2, and returns its complaint.
    pub fn refuses_to_start(&mut self, node: NodeId) -> String {
        self.start_node(node);
        let mut process = self.running.remove(&node).unwrap();
        let status = eventually(&format!("{node} to end"), || process.0.try_wait().unwrap());
        assert_eq!(status.code(), Some(2), "{}", self.log(node));
        self.log(node)
    }

    pub fn kill_all(&mut self) {
        self.running.clear();
    }

    /// Replaces all that is in a stopped node's data folder.
    pub fn put_files(&self, node: NodeId, files: &Files) {
        let folder = self.dir.data_path(node);
        fs::remove_dir_all(&folder).and_then(|()| fs::create_dir(&folder)).unwrap();
        files.iter().for_each(|(name, bytes)| fs::write(folder.join(name), bytes).unwrap());
    }

    /// The operator gives up the former folders of these roles' nodes for the present ones.
    pub fn use_disks(&self, roles: &[Role]) {
        for node in self.nodes().into_iter().filter(|node| roles.contains(&node.role)) {
            fs::write(self.dir.data_path(node).join(nordlicht_core::folder::USE_THIS_DISK), "").unwrap();
        }
    }

    pub fn files(&self, node: NodeId) -> Files {
        files_in(&self.dir.data_path(node))
    }

    /// Waits until every process is up, and the coordinators have a leader.
    pub fn await_running(&self) -> Status {
        self.await_status("every process to be up", |status| {
            let is_up = |(id, process): (&NodeId, &Process)| {
                let node = status.nodes.iter().find(|node| node.node_id() == *id);
                node.is_some_and(|node| node.state == NodeState::Up && node.pid == Some(process.0.id()))
            };
            self.running.iter().all(is_up) && status.nodes.iter().any(|node| node.leader)
        })
    }

    pub fn await_status(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let client = self.client();
        eventually(what, || client.status().ok().filter(&holds))
    }

    pub fn leader(&self) -> NodeId {
        let status = self.await_running();
        Role::Coordinator.node(status.nodes.iter().find(|node| node.leader).unwrap().id)
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_nordlicht"));
        command.args(line.split(' ')).current_dir(self.folder.path());
        command
    }

    pub fn try_run(&self, line: &str) -> Output {
        self.command(line).args(["--dir", "."]).output().unwrap()
    }

    /// Runs a subcommand that must succeed, and returns what it printed on both streams.
    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        let Output { status, stdout, stderr } = self.try_run(line);
        let printed = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert!(status.success(), "{line}: {printed}");
        printed
    }

    /// Runs a subcommand that must exit 2, and returns its complaint.
    #[track_caller]
    pub fn refused(&self, line: &str) -> String {
        let output = self.try_run(line);
        assert_eq!(output.status.code(), Some(2), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// The orders so far, in words. An order first makes sure that most coordinators have all before it.
    pub fn audit(&self) -> Vec<String> {
        const LAST: &str = "return feeder 0 to the default limit";
        let version = self.run("feeder-limit 0 --default");
        eventually(&format!("the audit log after {version}"), || {
            let entries: Vec<Value> = serde_json::from_slice(&self.try_run("audit --json").stdout).ok()?;
            let orders: Vec<_> =
                entries.iter().map(|entry| entry["order"].as_str().unwrap().to_owned()).collect();
            (orders.last()? == LAST).then(|| orders.into_iter().filter(|order| order != LAST).collect())
        })
    }

    pub fn enrol(&self, rows: &str) -> &'static str {
        fs::write(self.path("rows.csv"), format!("device,feeder,region,action\n{rows}\n")).unwrap();
        "enrol rows.csv"
    }
}
