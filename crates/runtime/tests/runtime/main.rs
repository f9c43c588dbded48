//! The runtime on real loopback sockets and real folders.

mod config;
mod disk;
mod faults;
mod folder;
mod install;
mod links;
mod neighbours;
mod udp;
mod xdp;

use std::time::{Duration, Instant};

use nordlicht_core::message::lease::{LeaseMessage, Request};
use nordlicht_core::message::member::Report;
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{ClusterMap, Lane, Message, Mono, NodeId, Role};
use nordlicht_runtime::{ClusterDir, ClusterSpec, Counts, Faults, Fleet, Node, NodeConfig, provision};
use tempfile::TempDir;

const COORDINATOR: NodeId = Role::Coordinator.node(0);
const CONTROLLER: NodeId = Role::Controller.node(0);
const GATEWAY: NodeId = Role::Gateway.node(0);
const OTHER_GATEWAY: NodeId = Role::Gateway.node(1);
const DEADLINE: Duration = Duration::from_secs(30);

struct Cluster {
    dir: ClusterDir,
    _folder: TempDir,
}

impl Cluster {
    fn new() -> Self {
        let counts = Counts { gateways: 2, aggregators: 1, controllers: 1, relays: 1, coordinators: 1 };
        Self::of(&ClusterSpec {
            drill: true,
            ..ClusterSpec::loopback(counts, Fleet::numbered(vec![5], 1)).unwrap()
        })
    }

    fn of(spec: &ClusterSpec) -> Self {
        let folder = TempDir::new().unwrap();
        Self { dir: provision(spec, folder.path()).unwrap(), _folder: folder }
    }

    fn config(&self, id: NodeId) -> NodeConfig {
        NodeConfig::load(&self.dir.config_path(id)).unwrap()
    }

    /// The port of a node that has just been dropped may still be open, as in a child that another test has forked.
    fn start(&self, id: NodeId) -> Node {
        until(|| match Node::start(&self.config(id)) {
            Err(error) if format!("{error:#}").contains("Address already in use") => None,
            started => Some(started.unwrap()),
        })
    }

    fn map(&self) -> ClusterMap {
        let spec = &self.dir.spec;
        let nodes = spec.nodes.iter().map(|node| (node.id, node.info())).collect();
        let settings = spec.fleet.settings(spec.droop);
        ClusterMap {
            version: 1,
            nodes,
            placements: Vec::new(),
            owners: Vec::new(),
            roster_version: 1,
            settings,
        }
    }

    /// Returns once the node has the faults, which it shows by a step of its wall clock.
    fn order(&self, node: &Node, faults: Faults) {
        const YEAR_US: u64 = 365 * 86_400_000_000;
        let control = self.dir.drill_control(node.id);
        let (before, wall_step_us) = (node.wall().0, control.get().unwrap().wall_step_us + YEAR_US as i64);
        control.set(&Faults { wall_step_us, ..faults }).unwrap();
        until(|| (node.wall().0 >= before + YEAR_US).then_some(()));
    }
}

fn until<T>(mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = poll() {
            return found;
        }
        assert!(start.elapsed() < DEADLINE, "the deadline passed");
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn urgent(number: u64) -> Message {
    Message::Lease(LeaseMessage::Request(Request {
        boot: number,
        sent: Mono(0),
        stamp: None,
        settings: 0,
        asks: Vec::new(),
    }))
}

fn bulk(number: u64, bytes: usize) -> Message {
    Message::Query(QueryMessage::Page {
        origins: Vec::new(),
        id: number,
        blocks: vec![vec![number as u8; bytes].into()],
        next: None,
    })
}

fn number(message: &Message) -> u64 {
    match message {
        Message::Lease(LeaseMessage::Request(request)) => request.boot,
        Message::Query(QueryMessage::Page { id, blocks, .. }) => {
            assert!(blocks[0].iter().all(|&byte| byte == *id as u8));
            *id
        }
        other => panic!("no test sends {other:?}"),
    }
}

/// Sleeps for the whole deadline if the node misses a wake-up.
fn next(node: &mut Node) -> (NodeId, u64) {
    let start = Instant::now();
    loop {
        if let Some((from, message)) = node.try_recv() {
            return (from, number(&message));
        }
        node.wait(DEADLINE, &[]);
        assert!(start.elapsed() < DEADLINE, "nothing woke {}", node.id);
    }
}

fn counter(node: &Node, name: &str) -> u64 {
    let mut report = Report::default();
    node.add_counters(&mut report);
    report.counters[&format!("link_{name}")]
}

/// Each lane, there and back. `b` need not know `a`.
fn assert_linked(a: &mut Node, b: &mut Node) {
    for message in [urgent(1), bulk(1, 10)] {
        assert_passes(&message, a, b);
        assert_passes(&message, b, a);
    }
}

fn assert_passes(message: &Message, from: &Node, to: &mut Node) {
    from.send(to.id, message);
    // A gateway reads a relay's stream only when it is awake anyway.
    let heard = match (from.id.role, to.id.role, message.lane()) {
        (Role::Relay, Role::Gateway, Lane::Bulk) => until(|| to.try_recv().map(|(id, it)| (id, number(&it)))),
        _ => next(to),
    };
    assert_eq!(heard, (from.id, number(message)));
}

/// Sends a message and stops. A node lingers for 200 ms at most, so a stop that the machine held up proves nothing.
fn stops_promptly_after(node: Node, message: &Message) -> bool {
    let start = Instant::now();
    node.send(COORDINATOR, message);
    drop(node);
    start.elapsed() < Duration::from_millis(200)
}

/// A node that fails to send lingers to the end too, so few slow stops are put down to the machine.
fn in_three_tries(mut attempt: impl FnMut() -> Option<()>) {
    assert!((0..3).any(|_| attempt().is_some()), "every stop took all of its time");
}
