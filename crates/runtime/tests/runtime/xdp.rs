//! Sending through AF_XDP, across a veth pair into a second network namespace.

use std::net::{SocketAddr, UdpSocket};
use std::process::Command;

use nordlicht_runtime::{DeviceSocket, SendBatch, XdpConfig};

use crate::neighbours::in_own_network;
use crate::*;

fn shell(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// A device in a namespace of its own, which is the router on the interface `wan`.
#[allow(unsafe_code)]
fn distant_device() -> UdpSocket {
    let beyond = std::thread::spawn(|| {
        // SAFETY: it takes no pointer, and moves only this thread and its children.
        assert_eq!(unsafe { nix::libc::unshare(nix::libc::CLONE_NEWNET) }, 0);
        shell(&format!(
            "ip link add home numtxqueues 2 type veth peer wan numtxqueues 2 netns {}; ip link set home up
            ip address add 10.8.0.2/24 dev home; ip address add 192.0.2.7/32 dev home",
            std::process::id()
        ));
        UdpSocket::bind("192.0.2.7:4000").unwrap()
    });
    let device = beyond.join().unwrap();
    device.set_read_timeout(Some(DEADLINE)).unwrap();
    shell("ip address add 10.8.0.1/24 dev wan; ip link set wan up; ip route add default via 10.8.0.2");
    device
}

fn open(address: &str, interface: &str, queues: &[u32]) -> anyhow::Result<DeviceSocket> {
    let config = XdpConfig { interface: interface.into(), queues: queues.to_vec() };
    DeviceSocket::bind(address.parse()?)?.with_xdp(&config)
}

fn sent_by_xdp(server: &DeviceSocket) -> u64 {
    let mut report = Report::default();
    server.add_counters(&mut report);
    report.counters["device_datagrams_sent_by_xdp"]
}

fn expect(device: &UdpSocket, datagram: &[u8]) -> SocketAddr {
    let mut buffer = [0; 2000];
    let (len, from) = device.recv_from(&mut buffer).unwrap();
    assert_eq!(&buffer[..len], datagram);
    from
}

#[test]
fn every_datagram_arrives_whole_from_the_sockets_own_address_whichever_way_it_takes() {
    if !in_own_network() {
        return;
    }
    let (device, near) = (distant_device(), UdpSocket::bind("10.9.0.1:0").unwrap());
    let (server, to) = (open("0.0.0.0:7000", "wan", &[0, 1]).unwrap(), device.local_addr().unwrap());
    // The kernel learns of its router only by sending there.
    UdpSocket::bind("10.8.0.1:0").unwrap().send_to(b"hello", to).unwrap();
    expect(&device, b"hello");
    for sender in [server.sender().unwrap(), server.sender().unwrap(), server.clone()] {
        for len in (1..=1200).step_by(11) {
            let datagram = Vec::from_iter((0..len).map(|at| (at * len) as u8));
            assert_eq!(sender.send_to_many(&datagram, [to; 40].into_iter().chain(near.local_addr())), 41);
            (0..40).for_each(|_| assert_eq!(expect(&device, &datagram).to_string(), "10.8.0.1:7000"));
            expect(&near, &datagram);
        }
    }
    let by_xdp = sent_by_xdp(&server);
    assert!((12_000..=3 * 110 * 40).contains(&by_xdp), "{by_xdp}");

    let mut train = SendBatch::default();
    (0..5).for_each(|byte| train.push(to, &[byte; 1000]));
    assert_eq!((server.send(&mut train), sent_by_xdp(&server)), (5, by_xdp));
    for byte in 0..5 {
        expect(&device, &[byte; 1000]);
    }
}

#[test]
fn the_kernel_takes_over_from_a_queue_whose_interface_was_replaced() {
    if !in_own_network() {
        return;
    }
    let first = distant_device();
    let server = open("0.0.0.0:7000", "wan", &[0]).unwrap();
    shell("ip link delete wan");
    let device = distant_device();
    for byte in 0..50 {
        assert!(server.send_to(first.local_addr().unwrap(), &[byte]));
        expect(&device, &[byte]);
    }
}

#[test]
fn a_node_that_cannot_have_it_says_why_and_one_that_restarts_gets_its_queue_again() {
    if !in_own_network() {
        return;
    }
    let _device = distant_device();
    (0..3).for_each(|_| drop(open("10.8.0.1:7000", "wan", &[0]).unwrap()));
    let _holder = open("10.8.0.1:0", "wan", &[0]).unwrap();
    for (address, interface, queue, cause) in [
        ("10.8.0.1:0", "eth9", 0, "no such interface"),
        ("10.8.0.1:0", "lo", 0, "not Ethernet"),
        ("0.0.0.0:0", "far", 0, "no IPv4 address"),
        ("127.0.0.1:0", "wan", 1, "only IPv4 to other machines"),
        ("10.8.0.1:0", "wan", 99, "queue 99: the interface must have that queue"),
        ("10.8.0.1:0", "wan", 0, "queue 0: another process has"),
    ] {
        let error = format!("{:#}", open(address, interface, &[queue]).err().unwrap());
        assert!(error.contains("remove `xdp`") && error.contains(cause), "{error}");
    }
}
