//! A stranger's data folder is refused, and does no harm.

use std::path::Path;

use nordlicht_core::{NodeId, Role};

use crate::cluster::{Cluster, Files, eventually, files_in, permit, spec};

fn released(node: NodeId) -> Files {
    let folder = format!("tests/releases/0.2.1/{}-{}", node.role.name(), node.index);
    files_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join(folder))
}

/// Starts the node on these files, and then on its own again.
#[track_caller]
fn assert_refused(cluster: &mut Cluster, node: NodeId, files: &Files, cause: &str) {
    cluster.kill(node);
    let own = cluster.files(node);
    cluster.put_files(node, files);
    let complaint = cluster.refuses_to_start(node);
    assert!(complaint.contains(cause), "{node}: {complaint}");
    assert!(cluster.files(node) == *files, "{node} changed the folder");
    cluster.put_files(node, &own);
    cluster.restart(node);
}

#[test]
fn folders_of_another_cluster_node_or_role_are_refused_and_left_alone() {
    let (_permit, mut trial) = (permit(), Cluster::start(&spec()));
    trial.run("setpoint all --activation -1 --for-s 3600");
    trial.kill_all();
    let mut cluster = Cluster::start(&spec());
    cluster.run("emergency-stop");

    for node in Role::ALL.map(|role| role.node(0)) {
        let name = format!("it belongs to {node} of cluster");
        assert_refused(&mut cluster, node, &trial.files(node), &name);
    }
    let [gateway, aggregator, coordinator] =
        [Role::Gateway, Role::Aggregator, Role::Coordinator].map(|it| it.node(0));
    let neighbours = cluster.files(Role::Gateway.node(1));
    assert_refused(&mut cluster, gateway, &neighbours, "it belongs to gateway:1");
    assert_refused(&mut cluster, aggregator, &released(gateway), "only the gateway role writes");
    for node in [gateway, aggregator] {
        assert_refused(&mut cluster, node, &released(node), "names no owner");
    }
    // The log alone, in the right folder.
    for log in
        [trial.files(coordinator), released(coordinator)].map(|mut files| files.remove("raft.log").unwrap())
    {
        let mut files = cluster.files(coordinator);
        files.insert("raft.log".into(), log);
        assert_refused(&mut cluster, coordinator, &files, "raft.log is of");
    }
    assert_refused(&mut cluster, coordinator, &released(coordinator), "of another cluster");
    assert_eq!(cluster.audit(), ["emergency stop"]);
}

#[test]
fn a_released_strangers_log_is_refused_after_a_blackout_too() {
    let (_permit, mut cluster) = (permit(), Cluster::start(&spec()));
    cluster.run("emergency-stop");
    cluster.kill_all();
    let [stranger, emptied, whole] = [0, 1, 2].map(|index| Role::Coordinator.node(index));
    cluster.put_files(stranger, &released(stranger));
    cluster.put_files(emptied, &Files::new());
    [emptied, whole].into_iter().for_each(|node| cluster.start_node(node));
    eventually("the others to wait", || cluster.log(whole).contains("not serving yet").then_some(()));
    assert!(cluster.refuses_to_start(stranger).contains("of another cluster"));
    // One log of three may lack confirmed orders, so it takes a restore.
    let mut files = cluster.files(whole);
    files.retain(|name, _| name == "raft.log");
    cluster.put_files(stranger, &files);
    cluster.start_all();
    let audit = cluster.audit();
    assert!(audit.len() == 2 && audit[0] == "emergency stop" && audit[1].contains("restored"), "{audit:?}");
}

#[test]
fn the_log_of_an_earlier_cluster_with_the_same_keys_is_refused() {
    let (_permit, mut cluster) = (permit(), Cluster::start(&spec()));
    cluster.run("setpoint all --activation -1 --for-s 3600");
    let coordinator = cluster.leader();
    cluster.kill_all();
    let trial = cluster.files(coordinator);
    for node in cluster.nodes() {
        let marker = (node.role == Role::Coordinator).then(|| ("form-cluster".to_owned(), Vec::new()));
        cluster.put_files(node, &marker.into_iter().collect());
    }
    cluster.start_all();
    cluster.run("emergency-stop");
    cluster.kill(coordinator);
    cluster.put_files(coordinator, &trial);
    assert!(cluster.refuses_to_start(coordinator).contains("of another cluster"));
    assert_eq!(cluster.audit(), ["emergency stop"]);
}
