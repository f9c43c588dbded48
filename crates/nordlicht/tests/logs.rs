//! A cluster whose every log has a reader that never reads.

mod common;

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};

use common::eventually;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use nordlicht_api::client::Client;
use nordlicht_core::{NodeId, NodeState, Role};
use nordlicht_runtime::{ClusterSpec, Counts, Fleet, provision};

struct Running(NodeId, Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.1.kill();
        let _ = self.1.wait();
    }
}

#[test]
fn nodes_start_work_fail_and_stop_without_waiting_for_their_logs() {
    let (log, _unread) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while (&log).write(&[b'\n'; 512]).is_ok() {}
    log.set_nonblocking(false).unwrap();

    let dir = tempfile::tempdir().unwrap();
    let counts = Counts { gateways: 2, aggregators: 1, controllers: 1, relays: 2, coordinators: 3 };
    let spec = ClusterSpec::loopback(counts, Fleet::numbered(vec![10], 1)).unwrap();
    let cluster = provision(&spec, dir.path()).unwrap();
    let start = |id: NodeId| {
        let mut node = Command::new(env!("CARGO_BIN_EXE_nordlicht"));
        node.args([id.role.name(), "--config"]).arg(cluster.config_path(id));
        Running(id, node.stderr(OwnedFd::from(log.try_clone().unwrap())).spawn().unwrap())
    };
    let mut nodes: Vec<_> = spec.nodes.iter().map(|node| start(node.id)).collect();
    let client = Client::open(dir.path()).unwrap();
    eventually("every node up", || {
        let listed = client.nodes().ok()?.nodes;
        (listed.iter().filter(|node| node.state == NodeState::Up).count() == nodes.len()).then_some(())
    });

    let mut twin = start(Role::Relay.node(0));
    assert_eq!(eventually("a second relay:0 to give up", || twin.1.try_wait().unwrap()).code(), Some(2));
    for Running(_, child) in &nodes {
        kill(Pid::from_raw(child.id().cast_signed()), Signal::SIGTERM).unwrap();
    }
    for Running(id, child) in &mut nodes {
        assert!(eventually(&format!("{id} to stop"), || child.try_wait().unwrap()).success());
    }
}
