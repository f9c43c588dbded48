//! Keys are replaced in a running cluster, by the manual's steps.

use std::net::UdpSocket;
use std::time::Duration;

use nix::sys::signal::Signal;
use nordlicht_core::{NodeState, Role};
use nordlicht_runtime::ClusterDir;
use nordlicht_simulator::protocol::Order;
use nordlicht_wire::{Hello, Join, KeyList, MasterKey, Seat, Servers};

use crate::cluster::*;

fn take_step(cluster: &mut Cluster, step: u8, roles: &[Role]) {
    assert!(cluster.run("rotate devices").contains(&format!("Step {step} of 3")));
    let mut nodes = cluster.nodes();
    nodes.retain(|node| roles.contains(&node.role));
    while let Some(node) = nodes.pop() {
        cluster.restart(node);
        let status = cluster.run("status --wait 90");
        if let [last] = nodes[..] {
            assert!(status.contains(&format!("step {step} of 3 has yet to reach {last}.")), "{status}");
        }
    }
}

fn count(cluster: &Cluster, counter: &str) -> u64 {
    cluster.await_running().nodes.iter().filter_map(|node| node.counters.get(counter)).sum()
}

#[test]
fn the_fleet_changes_its_keys_with_nothing_lost_and_the_old_ones_end() {
    let _permit = permit();
    let mut cluster = Cluster::with_devices();
    let [telemetry, control]: [MasterKey; 2] = [cluster.dir.telemetry_key(), cluster.dir.control_key()];
    take_step(&mut cluster, 1, &[Role::Gateway, Role::Relay]);
    assert!(cluster.run("status").contains("step 1 of 3 is on every node. 0 of 600"));
    take_step(&mut cluster, 2, &[Role::Relay]);
    eventually("every device to change", || cluster.run("status").contains("600 of 600").then_some(()));
    take_step(&mut cluster, 3, &[Role::Gateway, Role::Relay]);
    assert_eq!(cluster.await_running().key_change, None);
    assert!(ClusterDir::open(&cluster.dir.path).unwrap().telemetry_key() != telemetry);

    eventually("every device to follow", || (cluster.devices().following == 600).then_some(()));
    cluster.tell_devices(&Order::StopSampling);
    let end = eventually("every ack", || Some(cluster.devices()).filter(|it| it.unacked == 0));
    assert_eq!((end.acked, end.refused), (end.sampled, 0));
    cluster.kill_devices();

    // The old keys open nothing, and earn only the list.
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let send = |role, frame: &[u8]| {
        for node in cluster.dir.spec.with_role(role) {
            socket.send_to(frame, node.public.unwrap()).unwrap();
        }
    };
    let hello =
        |key_list| Hello { boot: u32::MAX, key_list, ..Hello::default() }.seal(&control.device_key(0));
    let join = Join { seat: Seat::default(), servers: Servers::Gateways, boot: u32::MAX, counter: 1 };
    let refused = || ["relay_refused_forged", "gateway_rejected_forged"].map(|name| count(&cluster, name));
    let before = refused();
    send(Role::Relay, &hello(256));
    send(Role::Gateway, &join.seal(&telemetry.device_key(0)));
    eventually("the refusals", || {
        refused().iter().zip(before).all(|(now, before)| *now > before).then_some(())
    });
    send(Role::Relay, &hello(1));
    let mut answer = [0; 1200];
    let len = socket.recv(&mut answer).unwrap();
    assert_eq!(KeyList::parse(&answer[..len]).unwrap().number(), 256);

    // These have slept through all of it.
    cluster.power_devices();
    eventually("the sleepers", || {
        Some(cluster.devices()).filter(|it| (it.attached, it.following) == (600, 600))
    });
}

#[test]
fn sighup_takes_up_link_keys_names_what_needs_a_restart_and_survives_a_bad_file() {
    let (_permit, mut cluster) = (permit(), Cluster::start(&spec()));
    let reload = |cluster: &Cluster, node, says: &str| {
        let before = cluster.log(node).len();
        cluster.signal(node, Signal::SIGHUP);
        eventually(says, || cluster.log(node)[before..].contains(says).then_some(()));
    };
    // This one never gets the new keys, and keeps its connections open.
    let stolen = Role::Controller.node(1);
    for _ in 0..3 {
        cluster.run("rotate links");
        cluster
            .nodes()
            .into_iter()
            .filter(|it| *it != stolen)
            .for_each(|node| reload(&cluster, node, "reloaded\n"));
    }
    cluster.await_status("the old keys to end", |status| {
        status.nodes.iter().all(|node| (node.state == NodeState::Down) == (node.node_id() == stolen))
    });
    cluster.restart(stolen);

    let relay = Role::Relay.node(0);
    cluster.run("rotate devices");
    reload(&cluster, relay, "need a restart: next_master_key");
    std::fs::write(cluster.dir.config_path(relay), "peer = ").unwrap();
    reload(&cluster, relay, "the old settings stay in force");
    cluster.await_running();
    let printed = cluster.run("init cluster.toml");
    assert!(
        printed.matches("Changed").count() == 1 && printed.contains("relay-0/node.toml: copy"),
        "{printed}"
    );

    let keys = std::fs::read(cluster.path("admin/keys.toml")).unwrap();
    (0..2).for_each(|_| _ = cluster.run("rotate devices"));
    std::fs::write(cluster.path("admin/keys.toml"), keys).unwrap();
    assert!(cluster.refused("init cluster.toml").contains("would lock the devices out"));
}

#[test]
fn a_rotation_beyond_the_flashed_keys_is_refused() {
    let cluster = Cluster::new(&spec());
    let flashed = cluster.run("device-keys 7");
    (0..3 * 16).for_each(|_| {
        _ = ClusterDir::rotate(&cluster.dir.path, nordlicht_runtime::Rotated::Devices, |_| Ok(())).unwrap()
    });
    let now: serde_json::Value = serde_json::from_str(&cluster.run("device-keys 7")).unwrap();
    assert!(now["generation"] == 16 && flashed.contains(now["control_key"].as_str().unwrap()));
    assert!(cluster.refused("rotate devices").contains("keys for 16 rotations"));
    assert!(cluster.run("rotate devices --reflashed").contains("Step 1 of 3"));
}
