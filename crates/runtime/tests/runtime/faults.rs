use std::net::UdpSocket;
use std::os::fd::AsFd;

use nordlicht_runtime::{Cut, Direction, Party, RecvBatch, true_monotonic_us, wait_readable};

use crate::*;

const DELAY: Duration = Duration::from_millis(40);

fn cut(party: Party, direction: Direction, delay: Option<Duration>) -> Faults {
    let delay_ms = delay.map(|delay| delay.as_millis() as u64);
    Faults { cuts: vec![Cut { with: vec![party], direction, delay_ms }], ..Faults::default() }
}

#[test]
fn a_cut_takes_one_direction_and_one_party_and_outlasts_a_restart() {
    let cluster = Cluster::new();
    let mut coordinator = cluster.start(COORDINATOR);
    cluster.order(&coordinator, cut(Party::Role(Role::Gateway), Direction::In, None));
    drop(coordinator);
    coordinator = cluster.start(COORDINATOR);
    let mut gateway = cluster.start(GATEWAY);
    for message in [urgent(1), bulk(1, 1)] {
        gateway.send(COORDINATOR, &message);
    }
    until(|| {
        assert!(coordinator.try_recv().is_none());
        (counter(&coordinator, "dropped_by_drill") == 2).then_some(())
    });
    coordinator.send(GATEWAY, &urgent(2));
    assert_eq!(next(&mut gateway), (COORDINATOR, 2));
    assert_linked(&mut cluster.start(CONTROLLER), &mut coordinator);

    cluster.order(&coordinator, cut(Party::Node(GATEWAY), Direction::Out, None));
    for message in [urgent(3), bulk(3, 1)] {
        coordinator.send(GATEWAY, &message);
    }
    cluster.order(&coordinator, Faults::default());
    assert_linked(&mut gateway, &mut coordinator);
}

#[test]
fn delayed_messages_come_late_and_in_order() {
    let cluster = Cluster::new();
    let (mut coordinator, gateway) = (cluster.start(COORDINATOR), cluster.start(GATEWAY));
    cluster.order(&gateway, cut(Party::All, Direction::Out, Some(DELAY)));
    cluster.order(&coordinator, cut(Party::All, Direction::In, Some(DELAY)));
    for make in [urgent, |n| bulk(n, 10)] {
        let start = Instant::now();
        (0..50).for_each(|n| gateway.send(COORDINATOR, &make(n)));
        assert_eq!(next(&mut coordinator), (GATEWAY, 0));
        assert!(start.elapsed() >= 2 * DELAY);
        (1..50).for_each(|n| assert_eq!(next(&mut coordinator), (GATEWAY, n)));
    }
}

#[test]
fn the_trip_to_another_site_delays_both_lanes_and_outlasts_an_orderly_stop() {
    in_three_tries(|| {
        let cluster = Cluster::new();
        let (mut coordinator, gateway) = (cluster.start(COORDINATOR), cluster.start(GATEWAY));
        let trip_us = DELAY.as_micros() as u64;
        cluster.order(&gateway, Faults { far: vec![Party::Node(COORDINATOR)], trip_us, ..Faults::default() });
        for message in [urgent(1), bulk(1, 10)] {
            let start = Instant::now();
            gateway.send(COORDINATOR, &message);
            assert_eq!(next(&mut coordinator), (GATEWAY, 1));
            assert!(start.elapsed() >= DELAY);
        }
        stops_promptly_after(gateway, &urgent(2)).then(|| assert_eq!(next(&mut coordinator), (GATEWAY, 2)))
    });
}

#[test]
fn devices_are_cut_off_and_delayed() {
    let cluster = Cluster::new();
    let gateway = cluster.start(GATEWAY);
    let (socket, device) = (gateway.device_socket().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let (mut batch, address) = (RecvBatch::new(4), device.local_addr().unwrap());

    cluster.order(&gateway, cut(Party::Devices, Direction::Both, None));
    device.send_to(b"lost", socket.local_addr()).unwrap();
    assert!(wait_readable(&[socket.as_fd()], DEADLINE));
    assert_eq!(socket.recv(&mut batch), 0);
    socket.send_to(address, b"lost");

    cluster.order(&gateway, cut(Party::Devices, Direction::Both, Some(DELAY)));
    let start = Instant::now();
    device.send_to(b"up", socket.local_addr()).unwrap();
    while socket.recv(&mut batch) == 0 {
        assert!(wait_readable(&[socket.as_fd()], DEADLINE));
    }
    assert_eq!(batch.iter().collect::<Vec<_>>(), [(address, &b"up"[..])]);
    socket.send_to(address, b"down");
    let mut reply = [0; 9];
    assert!(wait_readable(&[device.as_fd()], DEADLINE));
    let len = device.recv(&mut reply).unwrap();
    assert_eq!(&reply[..len], b"down");
    assert!(start.elapsed() >= 2 * DELAY);
}

#[test]
fn the_clock_starts_anywhere_and_drifts_without_a_jump() {
    let cluster = Cluster::new();
    let first = cluster.start(GATEWAY).now();
    let node = cluster.start(GATEWAY);
    assert!(node.now().0.abs_diff(first.0) > 60_000_000);

    let (start, before) = (Instant::now(), node.now());
    cluster.order(&node, Faults { drift_ppm: -1_000_000, ..Faults::default() });
    let stopped = node.now();
    assert!(stopped >= before && stopped.since(before) <= start.elapsed());
    std::thread::sleep(Duration::from_millis(2));
    assert_eq!(node.now(), stopped);
}

#[test]
fn witness_lines_carry_true_time_across_restarts() {
    let (cluster, start) = (Cluster::new(), true_monotonic_us());
    for epoch in 0..2 {
        cluster.start(COORDINATOR).witness(&serde_json::json!({ "epoch": epoch }));
    }
    let text = std::fs::read_to_string(cluster.dir.drill_control(COORDINATOR).witness_path()).unwrap();
    let lines: Vec<serde_json::Value> =
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(lines.len(), 2);
    assert!(lines[1]["epoch"] == 1 && lines[1]["node"] == "coordinator:0");
    assert!((start..=true_monotonic_us()).contains(&lines[1]["t_us"].as_u64().unwrap()));
}

#[test]
fn without_a_drill_table_a_fault_file_does_nothing() {
    let cluster = Cluster::of(&ClusterSpec { drill: false, ..Cluster::new().dir.spec });
    cluster.dir.drill_control(GATEWAY).set(&cut(Party::All, Direction::Both, None)).unwrap();
    assert_linked(&mut cluster.start(GATEWAY), &mut cluster.start(COORDINATOR));
}
