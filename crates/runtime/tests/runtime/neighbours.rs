//! Neighbours that don't answer ARP, and a busy link, on a veth pair in a network namespace of the test's own.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::Command;

use nordlicht_runtime::{DeviceSocket, RecvBatch};

use crate::*;

/// How long one send waits for a busy link.
const PATIENCE: Duration = Duration::from_millis(100);

/// Runs the calling test again in a new namespace, and is true only there.
pub fn in_own_network() -> bool {
    if std::env::var_os("OWN_NETWORK").is_some() {
        return true;
    }
    // ARP gives up after 1,000 tries here, so whoever waits for that fails.
    let lan = "ip link set lo up && ip link add lan type veth peer far && ip link set lan addrgenmode none \
        && ip link set far up \
        && ip address add 10.9.0.1/16 dev lan && ip link set lan up \
        && echo 1000 > /proc/sys/net/ipv4/neigh/lan/mcast_solicit \
        && echo 99000000 > /proc/sys/net/ipv4/neigh/lan/unres_qlen_bytes && exec \"$@\"";
    let mut again = Command::new("unshare");
    again.args(["--map-root-user", "--net", "sh", "-c", lan, "sh"]).arg(std::env::current_exe().unwrap());
    again.args(["--exact", std::thread::current().name().unwrap()]).env("OWN_NETWORK", "1");
    let output = again.output().expect("this test needs unshare and ip");
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && said.contains("1 passed"), "{said}");
    false
}

fn dead(number: u8) -> SocketAddr {
    (Ipv4Addr::new(10, 9, 1, number), 4000).into()
}

#[test]
fn the_living_get_every_datagram_and_are_still_heard() {
    if !in_own_network() {
        return;
    }
    let bind = || DeviceSocket::bind("0.0.0.0:0".parse().unwrap()).unwrap();
    let on_loopback = |it: &DeviceSocket| SocketAddr::from((Ipv4Addr::LOCALHOST, it.local_addr().port()));
    let (relay, gateway, mut batch) = (bind(), bind().divided(8).unwrap(), RecvBatch::new(64));
    // The large buffers take up to 64 MiB.
    for (server, rounds) in [(relay.sender().unwrap(), 50), (relay, 1000), (gateway, 1000)] {
        for _ in 0..rounds {
            let device = bind();
            let all = (1..=40).map(dead).chain([on_loopback(&device)]);
            assert_eq!(server.send_to_many(&[0; 1200], all), 41);
            until(|| (device.recv(&mut batch) == 1).then_some(()));
            assert_eq!(batch.iter().next().unwrap().0, on_loopback(&server));
            device.send_to(on_loopback(&server), b"heard");
            until(|| (server.recv(&mut batch) == 1).then_some(()));
        }
        let mut report = Report::default();
        server.add_counters(&mut report);
        assert!(report.counters["device_send_buffers_replaced"] > 0);
    }
}

#[test]
fn dead_servers_cost_the_living_no_lease_message() {
    if !in_own_network() {
        return;
    }
    let counts = Counts { gateways: 2, aggregators: 1, controllers: 1, relays: 1, coordinators: 1 };
    let cluster = Cluster::of(&ClusterSpec::loopback(counts, Fleet::numbered(vec![5], 1)).unwrap());
    let mut config = cluster.config(CONTROLLER);
    config.peer.set_ip(Ipv4Addr::new(10, 9, 0, 1).into());
    let (controller, mut coordinator) = (Node::start(&config).unwrap(), cluster.start(COORDINATOR));
    let mut map = cluster.map();
    map.nodes.get_mut(&GATEWAY).unwrap().peer = dead(1);
    controller.set_peers(&map);
    for round in 0..100 {
        (0..1000).for_each(|number| controller.send(GATEWAY, &urgent(number)));
        controller.send(COORDINATOR, &urgent(round));
        assert_eq!(next(&mut coordinator), (CONTROLLER, round));
    }
    assert!(counter(&controller, "send_buffers_replaced") > 0);
}

/// Gives the LAN a slow link with a queue of so many packets, and a living neighbour.
fn behind_a_slow_link(packets: u32) -> SocketAddr {
    let link = format!(
        "ip neighbour add 10.9.2.1 lladdr 02:00:00:00:00:01 dev lan \
         && tc qdisc add dev lan root handle 1: tbf rate 20mbit burst 1600 limit 10000000 \
         && tc qdisc add dev lan parent 1:1 pfifo limit {packets}"
    );
    assert!(Command::new("sh").args(["-c", &link]).status().unwrap().success());
    (Ipv4Addr::new(10, 9, 2, 1), 4000).into()
}

/// The packets that the LAN has carried, once its queue is empty.
fn carried_by_the_lan() -> u64 {
    until(|| {
        let said = Command::new("tc").args(["-s", "qdisc", "show", "dev", "lan", "root"]).output().unwrap();
        let said = String::from_utf8(said.stdout).unwrap();
        let words = Vec::from_iter(said.split_whitespace());
        let after = |word| words[words.iter().position(|it| *it == word).unwrap() + 1];
        (after("backlog") == "0b").then(|| after("bytes").parse().unwrap())
    })
}

fn counted(socket: &DeviceSocket, name: &str) -> u64 {
    let mut report = Report::default();
    socket.add_counters(&mut report);
    report.counters[&format!("device_datagrams_{name}")]
}

#[test]
fn a_busy_link_costs_no_command() {
    if !in_own_network() {
        return;
    }
    let bind = || DeviceSocket::bind("0.0.0.0:0".parse().unwrap()).unwrap();
    let (device, relay, other) = (behind_a_slow_link(1000), bind().sender().unwrap(), bind());
    // As a relay does, in small batches. One of them waits 97 ms for the full queue, and the link stalls with the machine.
    let batch = || {
        let (began, sent) = (Instant::now(), relay.send_to_many(&[0; 200], [device; 64]));
        assert!(sent == 64 || began.elapsed() >= PATIENCE, "it gave up after {:?}", began.elapsed());
        sent
    };
    let (mut all_sent, mut whole_fan_outs) = (0, 0);
    until(|| {
        other.send_to_many(&[0; 1200], [device; 20]);
        let sent: usize = (0..32).map(|_| batch()).sum();
        all_sent += 20 + sent as u64;
        assert_eq!(carried_by_the_lan(), all_sent);
        whole_fan_outs += u32::from(sent == 2048);
        (whole_fan_outs == 5).then_some(())
    });
}

#[test]
fn what_the_interface_refuses_counts_as_dropped() {
    if !in_own_network() {
        return;
    }
    let relay = DeviceSocket::bind("0.0.0.0:0".parse().unwrap()).unwrap().sender().unwrap();
    let sent = relay.send_to_many(&[0; 1200], [behind_a_slow_link(5); 1000]) as u64;
    assert_eq!([counted(&relay, "sent"), carried_by_the_lan()], [sent; 2]);
    assert!(sent < 1000);
    assert_eq!(counted(&relay, "dropped_interface_queue"), 1000 - sent);
}

#[test]
fn closed_ports_cost_the_living_no_datagram() {
    let bind = || DeviceSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let (relay, device, mut batch) = (bind().sender().unwrap(), bind(), RecvBatch::new(64));
    // The kernel hands an ICMP error to one of the relay's sockets, by a hash of the address.
    for host in 1..=100 {
        let gone = (Ipv4Addr::new(127, 0, 1, host), device.local_addr().port()).into();
        assert_eq!(relay.send_to_many(b"command", [gone, device.local_addr(), gone]), 3);
        assert!(relay.send_to(device.local_addr(), b"command"));
        let mut received = 0;
        until(|| {
            received += device.recv(&mut batch);
            (received == 2).then_some(())
        });
    }
}
