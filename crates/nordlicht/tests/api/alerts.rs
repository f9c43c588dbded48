//! The alert rules against a running cluster's metrics, and against the runbook.

use nordlicht_core::{NodeState, Role};

use crate::cluster::{Cluster, eventually};

const RULES: &str = include_str!("../../../../deploy/alerts.yml");

#[test]
fn every_metric_that_a_rule_names_exists() {
    let cluster = Cluster::start();
    let token = cluster.token("viewer");
    let words = RULES.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("nordlicht_")).collect();
    assert!(names.len() > 20);
    for name in names {
        eventually(name, || {
            cluster.http("GET /metrics", &token).1.contains(&format!("# TYPE {name} ")).then_some(())
        });
    }
    let metrics = cluster.http("GET /metrics", &token).1;
    let mut seen = std::collections::BTreeSet::new();
    let mut series =
        metrics.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.split(' ').next());
    assert_eq!(series.find(|series| !seen.insert(*series)), None, "Prometheus drops a repeated series");
}

#[test]
fn the_runbook_has_an_entry_for_each_rule() {
    let alerts = RULES.lines().filter_map(|line| line.trim().strip_prefix("- alert: "));
    let entries = include_str!("../../../../docs/operate/runbook.md")
        .lines()
        .filter_map(|line| line.strip_prefix("## "));
    assert_eq!(alerts.collect::<Vec<_>>(), entries.collect::<Vec<_>>());
}

#[test]
fn a_leader_without_a_majority_is_none_and_the_silent_are_not_up() {
    let cluster = Cluster::start();
    let token = cluster.token("viewer");
    let nodes = eventually("a leader", || {
        cluster.client.nodes().ok().filter(|it| it.nodes.iter().any(|it| it.leader))
    });
    let followers = nodes.nodes.iter().filter(|node| node.role == Role::Coordinator && !node.leader);
    let away: Vec<_> = followers.map(|node| node.node_id()).chain([Role::Relay.node(1)]).collect();
    let paused: Vec<_> = away.iter().map(|node| cluster.pause(*node)).collect();
    eventually("no leader", || {
        let nodes = cluster.client.nodes().ok()?.nodes;
        let mut away = nodes.iter().filter(|node| away.contains(&node.node_id()));
        (away.all(|node| node.state == NodeState::Down) && nodes.iter().all(|node| !node.leader))
            .then_some(())
    });
    eventually("the metrics", || {
        let metrics = cluster.http("GET /metrics", &token).1;
        (metrics.contains("\nnordlicht_raft_has_leader 0") && metrics.contains("node=\"relay:1\"} 0"))
            .then_some(())
    });
    assert!(cluster.run("status").contains("NO LEADER"));
    drop(paused);
    eventually("health", || {
        let status = cluster.run("status");
        ["NO LEADER", "DOWN", "SILENT"].iter().all(|mark| !status.contains(mark)).then_some(())
    });
}

#[test]
fn the_loop_estimate_has_every_hop() {
    let cluster = Cluster::start();
    let time = eventually("a timed command", || {
        cluster.client.status().ok()?.loop_time.filter(|it| it.command_ms > 0.0)
    });
    let hops = time.sense_ms + time.command_ms + time.fan_out_ms + time.downlink_ms;
    assert!((time.total_ms - hops).abs() < 1e-6, "{time:?}");
}
