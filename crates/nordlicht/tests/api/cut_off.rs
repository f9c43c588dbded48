//! An aggregator that is paused, or reaches only a coordinator which is behind, passes off nothing old as current.

use std::io::Read;
use std::time::Duration;

use nordlicht_api::client::Error;
use nordlicht_api::reply::{AuditPage, Done, Enrolled, Nodes, ReadingPage};
use nordlicht_core::{NodeId, Role};
use nordlicht_runtime::{ClusterDir, Cut, Direction, Faults, Party};
use serde_json::Value;

use crate::cluster::{Cluster, eventually};

const SCENARIO: &str = "seed = 1\nduration_s = 600\n\
    cluster = { gateways = 2, aggregators = 2, controllers = 2, relays = 2, coordinators = 3 }\n\
    fleet = { devices = 200, feeders = 2, regions = 1 }\n";
const BEHIND: NodeId = Role::Aggregator.node(1);

/// Parts a follower from the other coordinators, or delays it, and leaves [`BEHIND`] only that one.
fn leave_behind(cluster: &Cluster, delay_ms: Option<u64>) {
    let (dir, nodes) = (ClusterDir::open(cluster.dir()).unwrap(), || cluster.client.nodes().ok());
    let leader = eventually("a leader", || nodes()?.nodes.iter().find(|it| it.leader).map(|it| it.id));
    let [follower, third] = [1, 2].map(|next| Role::Coordinator.node((leader + next) % 3));
    for (node, delay_ms) in [(follower, delay_ms), (BEHIND, None)] {
        let with = [Role::Coordinator.node(leader), third].map(Party::Node).into();
        let cuts = vec![Cut { with, direction: Direction::Both, delay_ms }];
        dir.drill_control(node).set(&Faults { cuts, ..Faults::default() }).unwrap();
    }
    eventually("the cut", || {
        let nodes = cluster.client.only(1).nodes().ok()?.nodes;
        let silent = nodes.iter().filter(|it| it.role == Role::Coordinator && it.pid.is_none());
        (silent.count() == 2).then_some(())
    });
}

fn heal(cluster: &Cluster) {
    let dir = ClusterDir::open(cluster.dir()).unwrap();
    dir.spec.nodes.iter().for_each(|node| dir.drill_control(node.id).set(&Faults::default()).unwrap());
}

#[test]
fn the_audit_log_has_every_order_that_has_succeeded_or_is_refused() {
    let cluster = Cluster::playing(SCENARIO);
    let (well, behind) = (cluster.client.only(0), cluster.client.only(1));
    let has_it = || {
        let page = behind.get::<AuditPage>("/v1/audit").ok()?;
        Some(page.entries.iter().any(|entry| entry.order == "disarm region 0"))
    };
    leave_behind(&cluster, Some(200));
    eventually("the order", || well.post::<Done>("/v1/regions/0/disarm", "application/json", b"").ok());
    assert_ne!(has_it(), Some(false));
    heal(&cluster);
    assert!(eventually("the log", has_it));
}

#[test]
fn an_old_roster_gives_no_whole_page_and_denies_no_device() {
    let cluster = Cluster::playing(SCENARIO);
    let (well, behind) = (cluster.client.only(0), cluster.client.only(1));
    leave_behind(&cluster, None);
    let rows = b"device,feeder,action\n0,1,move\n900000,1,enrol\n";
    let Enrolled { from, .. } =
        eventually("the enrolment", || well.post("/v1/enrolment", "text/csv", rows).ok());
    let path = format!("/v1/devices/0/readings?from={from}&to={}", from + 60_000);
    eventually("readings of the new seat", || {
        well.get::<ReadingPage>(&path).ok().filter(|page| page.readings.len() >= 10)
    });
    let page = || behind.get::<ReadingPage>(&path).ok();
    assert!(page().is_none_or(|page| page.stale));
    assert!(matches!(behind.get::<Value>("/v1/devices/900000"), Err(Error::Unavailable(_))));
    heal(&cluster);
    assert!(eventually("a whole page", || page().filter(|page| !page.stale)).readings.len() >= 10);
}

#[test]
fn an_aggregator_that_wakes_gives_no_state_from_before_its_pause() {
    let cluster = Cluster::start();
    let token = cluster.token("analyst");
    for _ in 0..3 {
        let paused = cluster.pause(Role::Aggregator.node(0));
        // The signal takes a moment.
        std::thread::sleep(Duration::from_millis(1500));
        let (mut waiting, mut reply) = (cluster.send("GET /v1/nodes", &token), String::new());
        std::thread::sleep(Duration::from_millis(1000));
        let woken = eventually("the time", || cluster.client.only(1).nodes().ok()).time;
        drop(paused);
        waiting.read_to_string(&mut reply).unwrap();
        if let ("200", Some((_, body))) = (&reply[9..12], reply.split_once("\r\n\r\n")) {
            assert!(serde_json::from_str::<Nodes>(body).unwrap().time + 1500 > woken);
        }
        eventually("its return", || cluster.client.only(0).nodes().ok());
    }
}

#[test]
fn an_aggregator_that_has_just_been_cut_off_does_not_deny_a_stop() {
    let cluster = Cluster::playing(SCENARIO);
    let (dir, token) = (ClusterDir::open(cluster.dir()).unwrap(), cluster.token("viewer"));
    let cut_off = Role::Aggregator.node(0);
    let others = dir.spec.nodes.iter().filter(|node| node.id != cut_off);
    let with = others.map(|node| Party::Node(node.id)).collect();
    let cuts = vec![Cut { with, direction: Direction::Both, delay_ms: None }];
    dir.drill_control(cut_off).set(&Faults { cuts, ..Faults::default() }).unwrap();
    let stop = || cluster.client.only(1).post::<Done>("/v1/emergency-stop", "application/json", b"").ok();
    eventually("the stop", stop);
    std::thread::sleep(Duration::from_millis(600));
    let (status, body) = cluster.http("GET /v1/settings", &token);
    assert!(status == 503 || body.contains(r#""emergency_stop":true"#), "{body}");
}
