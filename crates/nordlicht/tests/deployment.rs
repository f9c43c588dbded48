//! docs/operate/deployment.md, followed with the real binary and without drill mode.

#[path = "deployment/mistakes.rs"]
mod mistakes;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use nordlicht_api::client::Client;
use nordlicht_api::reply;
use nordlicht_core::{NodeId, NodeState, Role};
use nordlicht_runtime::{ClusterDir, free_port};
use tempfile::TempDir;

const DEADLINE: Duration = Duration::from_secs(60);

fn nordlicht(folder: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_nordlicht"));
    command.current_dir(folder).args(arguments.split(' ')).env("NORDLICHT_LOG", "off");
    command
}

fn succeeds(folder: &Path, arguments: &str) -> String {
    let Output { status, stdout, stderr } = nordlicht(folder, arguments).output().unwrap();
    assert!(status.success(), "{arguments}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

fn node_table(id: NodeId) -> String {
    let address = |key| format!("{key} = \"127.0.0.1:{}\"\n", free_port().unwrap());
    let has_clients = !matches!(id.role, Role::Controller | Role::Coordinator);
    format!(
        "[[node]]\nid = \"{id}\"\n{}{}",
        address("peer"),
        if has_clients { address("public") } else { String::new() }
    )
}

/// A folder with `c.toml`, and `dir` made from it.
fn init() -> (TempDir, Vec<NodeId>) {
    let count = |role| if role == Role::Coordinator { 3 } else { 2 };
    let ids: Vec<_> =
        Role::ALL.into_iter().flat_map(|role| (0..count(role)).map(move |n| role.node(n))).collect();
    let (folder, nodes) = (TempDir::new().unwrap(), ids.iter().map(|&id| node_table(id)).collect::<String>());
    std::fs::write(folder.path().join("c.toml"), format!("[fleet]\nregions = 2\nfeeders = 6\n{nodes}"))
        .unwrap();
    succeeds(folder.path(), "init c.toml --dir dir");
    (folder, ids)
}

/// Returns the complaint.
fn fails(folder: &Path, arguments: &str) -> String {
    let Output { status, stderr, .. } = nordlicht(folder, arguments).output().unwrap();
    assert_eq!(status.code(), Some(2), "{arguments}");
    String::from_utf8(stderr).unwrap()
}

fn edit(file: &Path, change: impl FnOnce(String) -> String) {
    std::fs::write(file, change(std::fs::read_to_string(file).unwrap())).unwrap();
}

struct Process(Child);

impl Process {
    fn start(folder: &Path, id: NodeId) -> Self {
        let arguments = format!("{0} --config dir/nodes/{0}-{1}/node.toml", id.role.name(), id.index);
        Self(nordlicht(folder, &arguments).spawn().unwrap())
    }

    fn stop(mut self) {
        kill(Pid::from_raw(self.0.id() as i32), Signal::SIGTERM).unwrap();
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Waits until every process is up, and the coordinators have a leader.
fn settled(client: &Client, running: &BTreeMap<NodeId, Process>) -> Vec<reply::Node> {
    let start = Instant::now();
    loop {
        let nodes = client.nodes().map(|reply| reply.nodes);
        let is_up = |node: &reply::Node| {
            node.state == NodeState::Up
                && node.pid == running.get(&node.node_id()).map(|process| process.0.id())
        };
        match nodes {
            Ok(nodes)
                if nodes.iter().filter(|node| is_up(node)).count() == running.len()
                    && nodes.iter().any(|node| node.leader) =>
            {
                return nodes;
            }
            nodes => assert!(start.elapsed() < DEADLINE, "not settled: {nodes:?}"),
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_running_cluster_takes_a_new_node_and_new_link_keys() {
    let (folder, mut ids) = init();
    let folder = folder.path();
    let mut running: BTreeMap<_, _> = ids.iter().map(|&id| (id, Process::start(folder, id))).collect();
    let client = Client::open(&folder.join("dir")).unwrap();
    settled(&client, &running);

    let (new, file) = (Role::Gateway.node(2), folder.join("c.toml"));
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap() + &node_table(new)).unwrap();
    succeeds(folder, "init c.toml --dir dir");
    ids.push(new);
    running.insert(new, Process::start(folder, new));
    succeeds(folder, "node add gateway:2 --dir dir");
    settled(&client, &running);

    for keys in [[1.0, 2.0], [2.0, 2.0], [2.0, 1.0]] {
        succeeds(folder, "rotate links --dir dir");
        // One node of each role at a time, which keeps the test short.
        for index in 0..3 {
            for &id in ids.iter().filter(|id| id.index == index) {
                running.remove(&id).unwrap().stop();
                running.insert(id, Process::start(folder, id));
            }
            settled(&client, &running);
        }
        for node in settled(&client, &running) {
            assert_eq!(["link_keys_spoken", "link_keys_accepted"].map(|name| node.gauges[name]), keys);
            assert_eq!(node.counters["link_dropped_forged"], 0);
        }
    }
}

#[test]
fn the_factory_gets_the_keys_that_the_servers_derive() {
    let (folder, _) = init();
    let printed = succeeds(folder.path(), "device-keys --dir dir 7 100-101");
    let lines: Vec<serde_json::Value> =
        printed.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(lines.iter().map(|line| line["id"].as_u64().unwrap()).collect::<Vec<_>>(), [7, 100, 101]);
    let dir = ClusterDir::open(&folder.path().join("dir")).unwrap();
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    assert_eq!(lines[2]["telemetry_key"], hex(&dir.telemetry_key().device_key(101).0));
    assert_eq!(lines[2]["control_key"], hex(&dir.control_key().device_key(101).0));
    assert_eq!(lines[2]["command_public_key"], hex(dir.command_public_key().as_bytes()));
    assert_eq!(lines[2]["relays"], serde_json::json!(dir.relay_addresses()));
}

#[test]
fn bad_input_exits_2_and_names_its_cause() {
    let (folder, _) = init();
    let (folder, config) = (folder.path(), "dir/nodes/relay-0/node.toml");
    assert!(succeeds(folder, &format!("config check c.toml {config}")).contains("valid for relay:0"));
    let text = std::fs::read_to_string(folder.join(config)).unwrap();
    std::fs::write(folder.join("typo.toml"), format!("sight = 1\n{text}")).unwrap();
    for (arguments, cause) in [
        ("config check typo.toml", "typo.toml:1: unknown field `sight`"),
        ("init missing.toml --dir other", "cannot read missing.toml"),
        ("device-keys --dir other 1", "holds no cluster"),
        ("device-keys --dir dir 9-3", "rising range"),
        (&format!("gateway --config {config}"), "run `nordlicht relay`"),
    ] {
        let output = nordlicht(folder, arguments).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && error.contains(cause), "{arguments}: {error}");
    }
}

#[test]
fn a_closed_pipe_changes_no_exit_code() {
    let (folder, _) = init();
    for (arguments, code) in [
        ("init c.toml --dir other", 0),
        ("config check c.toml", 0),
        ("rotate tokens --dir dir", 0),
        ("device-keys --dir dir 1-9", 0),
        ("token --dir dir --role viewer", 0),
        ("scenario --seed 1", 0),
        ("config check missing.toml", 2),
    ] {
        let closed = || std::io::pipe().unwrap().1;
        let status = nordlicht(folder.path(), arguments).stdout(closed()).stderr(closed()).status().unwrap();
        assert_eq!(status.code(), Some(code), "{arguments}");
    }
}

#[test]
fn a_nodes_log_is_plain_text() {
    let (folder, _) = init();
    let mut relay = nordlicht(folder.path(), "relay --config dir/nodes/relay-0/node.toml");
    let mut relay = relay.env("NORDLICHT_LOG", "info").stderr(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(relay.stderr.take().unwrap()).lines().next();
    relay.kill().and_then(|()| relay.wait()).unwrap();
    let line = line.unwrap().unwrap();
    assert!(line.contains("started node=relay:0"), "{line:?}");
}
