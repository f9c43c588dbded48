use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use nordlicht_runtime::{DeviceSocket, RecvBatch, SendBatch};

use crate::*;

fn bind(address: &str) -> DeviceSocket {
    DeviceSocket::bind(address.parse().unwrap()).unwrap()
}

fn receive(socket: &DeviceSocket, slots: usize, count: usize) -> Vec<(SocketAddr, Vec<u8>)> {
    let (mut batch, mut all) = (RecvBatch::new(slots), Vec::new());
    until(|| {
        socket.recv(&mut batch);
        all.extend(batch.iter().map(|(from, datagram)| (from, datagram.to_vec())));
        (all.len() >= count).then_some(())
    });
    all
}

#[test]
fn datagrams_keep_their_bounds_and_order_through_segmentation() {
    let lengths =
        [&[1200; 60][..], &[700, 700, 1200, 40, 40, 39, 40, 41], &[3; 150], &[1, 2].repeat(40)].concat();
    let datagrams: Vec<Vec<u8>> = lengths.iter().enumerate().map(|(n, &len)| vec![n as u8; len]).collect();
    for (address, slots) in [("127.0.0.1:0", 3), ("[::1]:0", 100)] {
        let (sender, receiver, mut batch) = (bind(address), bind(address), SendBatch::default());
        datagrams.iter().for_each(|datagram| batch.push(receiver.local_addr(), datagram));
        assert_eq!(sender.send(&mut batch), datagrams.len());
        let wanted: Vec<_> =
            datagrams.iter().map(|datagram| (sender.local_addr(), datagram.clone())).collect();
        assert!(batch.is_empty() && receive(&receiver, slots, wanted.len()) == wanted);
    }
}

#[test]
fn a_plain_socket_gets_bundles_as_separate_datagrams() {
    let (plain, mut batch) = (UdpSocket::bind("127.0.0.1:0").unwrap(), SendBatch::default());
    plain.set_read_timeout(Some(DEADLINE)).unwrap();
    (0..60).for_each(|_| batch.bundle(plain.local_addr().unwrap(), &[7; 48]));
    bind("127.0.0.1:0").send(&mut batch);
    assert_eq!([(); 3].map(|()| plain.recv(&mut [0; 4000]).unwrap()), [1200, 1200, 480]);
}

#[test]
fn only_datagrams_of_whole_frames_are_joined() {
    let (sender, receiver, mut batch) = (bind("127.0.0.1:0"), bind("127.0.0.1:0"), SendBatch::default());
    let (to, frames): (_, Vec<[u8; 48]>) = (receiver.local_addr(), (0..60).map(|n| [n; 48]).collect());
    batch.bundle_all(to, &frames[..7]);
    batch.bundle_all(to, &frames[7..]);
    assert_eq!(sender.send(&mut batch), 3);
    let mut received = RecvBatch::new(8);
    until(|| (receiver.recv(&mut received) > 0).then_some(()));
    assert_eq!(Vec::from_iter(received.joined(48)), [(sender.local_addr(), frames.as_flattened())]);
    assert_eq!(Vec::from_iter(received.joined(38).map(|(_, bytes)| bytes.len())), [1200, 1200, 480]);
}

#[test]
fn an_unsendable_address_costs_only_its_own_datagrams() {
    let (sender, receiver) = (bind("127.0.0.1:0"), bind("127.0.0.1:0"));
    let (good, no_port, other_family) =
        (receiver.local_addr(), "127.0.0.1:0".parse().unwrap(), bind("[::1]:0"));
    assert_eq!(sender.send_to_many(b"x", [good, no_port, good, other_family.local_addr(), good]), 3);
    let mut batch = SendBatch::default();
    [no_port, no_port, good].into_iter().for_each(|to| batch.push(to, b"y"));
    assert_eq!(sender.send(&mut batch), 1);
    assert_eq!(receive(&receiver, 8, 4).len(), 4);
    let mut report = Report::default();
    sender.add_counters(&mut report);
    assert_eq!(report.counters["device_datagrams_dropped_unsendable"], 4);
}

#[test]
fn one_socket_serves_both_families_and_many_loopback_hosts() {
    let (server, mut batch) = (bind("[::]:0").loopback_only().unwrap(), SendBatch::default());
    let hosts = bind("0.0.0.0:0").with_local_ips().unwrap().loopback_only().unwrap();
    let sources = [5, 5, 6].map(|host| Ipv4Addr::new(127, 1, 0, host));
    let to = (Ipv4Addr::LOCALHOST, server.local_addr().port()).into();
    sources.iter().for_each(|&source| batch.push_from(source, to, b"ping"));
    hosts.send(&mut batch);
    let callers: Vec<_> = receive(&server, 8, 3).into_iter().map(|(from, _)| from).collect();
    assert_eq!(callers, sources.map(|ip| SocketAddr::from((ip, hosts.local_addr().port()))));

    callers.iter().for_each(|&caller| batch.push(caller, b"pong"));
    server.send(&mut batch);
    let (mut replies, mut reached) = (RecvBatch::new(8), Vec::new());
    until(|| {
        hosts.recv(&mut replies);
        reached.extend(replies.iter_with_local_ip().map(|(_, local, _)| local));
        (reached.len() == 3).then_some(())
    });
    assert_eq!(reached, sources);
}

#[test]
fn the_kernels_drops_are_counted() {
    let (sender, receiver) = (bind("127.0.0.1:0"), bind("127.0.0.1:0"));
    let count = receiver.receive_buffer().unwrap() / 1000;
    assert_eq!(sender.send_to_many(&[0; 1200], vec![receiver.local_addr(); count]), count);
    let (mut batch, mut received) = (RecvBatch::new(256), 0);
    until(|| {
        while receiver.recv(&mut batch) > 0 {
            received += batch.len();
        }
        (received + receiver.kernel_drops() as usize == count).then_some(())
    });
    assert!(received < count);
}

#[test]
fn senders_share_the_address_and_take_no_arrivals() {
    for address in ["127.0.0.1:0", "[::1]:0"] {
        let relay = bind(address);
        let senders = [(); 3].map(|()| relay.sender().unwrap());
        for sender in senders.iter().cycle().take(30) {
            let device = bind(address);
            device.send_to(relay.local_addr(), b"hello");
            sender.send_to(device.local_addr(), b"command");
            assert_eq!(receive(&device, 1, 1)[0].0, relay.local_addr());
        }
        assert_eq!(receive(&relay, 8, 30).len(), 30);
        assert!(DeviceSocket::bind(relay.local_addr()).is_err());
    }
}

#[test]
fn a_flooding_source_does_not_fill_the_other_sources_buffers() {
    let receiver = DeviceSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap().divided(8).unwrap();
    assert!(DeviceSocket::bind(receiver.local_addr()).is_err(), "the port is still taken");
    let source = || DeviceSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let flooding = source();
    while receiver.kernel_drops() == 0 {
        flooding.send_to(receiver.local_addr(), &[0; 1000]);
    }
    let quiet: Vec<_> = (0..64).map(|_| source()).collect();
    quiet.iter().for_each(|source| assert!(source.send_to(receiver.local_addr(), &[1])));
    let mut batch = RecvBatch::new(256);
    receiver.recv(&mut batch);
    // An eighth of them share the flooded socket, on average.
    assert!(batch.iter().filter(|(_, datagram)| datagram == &[1]).count() > 32);
}

/// The first byte of each datagram that waits in each of the parts, once there are so many in all.
fn by_part<const PARTS: usize>(socket: &DeviceSocket, count: usize) -> [Vec<u8>; PARTS] {
    let (mut batch, mut parts) = (RecvBatch::new(64), [const { Vec::new() }; PARTS]);
    until(|| {
        for (part, firsts) in parts.iter_mut().enumerate() {
            socket.recv_part(part, &mut batch);
            firsts.extend(batch.iter().map(|(_, datagram)| datagram[0]));
        }
        (parts.iter().map(Vec::len).sum::<usize>() >= count).then_some(())
    });
    parts
}

#[test]
fn the_spare_part_gets_what_is_of_lower_effort_and_nothing_else() {
    for (listen, from) in [("127.0.0.1:0", "127.0.0.1:0"), ("[::1]:0", "[::1]:0"), ("[::]:0", "127.0.0.1:0")]
    {
        let receiver = bind(listen).divided(2).unwrap().with_spare_part().unwrap();
        for _ in 0..20 {
            let sender = bind(from);
            let to = SocketAddr::new(sender.local_addr().ip(), receiver.local_addr().port());
            for (mut batch, byte) in [(SendBatch::of_lower_effort(), 0), (SendBatch::default(), 1)] {
                (0..3).for_each(|_| batch.push(to, &[byte; 100]));
                assert_eq!(sender.send(&mut batch), 3);
            }
        }
        let [first, second, spare] = by_part(&receiver, 120);
        assert_eq!(([first, second].concat(), spare), (vec![1; 60], vec![0; 60]), "{listen} from {from}");
    }
}

#[test]
fn every_socket_of_a_port_merges_bursts_unless_the_port_is_sorted() {
    use nix::sys::socket::{getsockopt, sockopt::UdpGroSegment};
    let merges =
        |socket: DeviceSocket| Vec::from_iter(socket.fds().map(|it| getsockopt(&it, UdpGroSegment).unwrap()));
    assert_eq!(merges(bind("127.0.0.1:0").divided(2).unwrap().with_spare_part().unwrap()), [true; 3]);
    assert_eq!(merges(bind("127.0.0.1:0").sorted(&[1, 2]).unwrap()), [false; 3]);
}

#[test]
fn a_read_in_order_stops_at_its_bytes_and_leaves_later_parts_alone() {
    let (sender, receiver) = (bind("127.0.0.1:0"), bind("127.0.0.1:0").sorted(&[0, 1]).unwrap());
    for first in [0, 1, 2].repeat(3) {
        assert!(sender.send_to(receiver.local_addr(), &[first; 1000]));
    }
    let (mut batch, mut firsts, mut arrivals) = (RecvBatch::new(64), Vec::new(), [0; 3]);
    until(|| {
        receiver
            .recv_in_order(&[2, 0, 1], (&mut batch, 4000), |part, taken| arrivals[part] += taken.arrivals);
        assert!(batch.len() <= 2 && batch.is_full() == (batch.len() == 2));
        firsts.extend(batch.iter().map(|(_, datagram)| datagram[0]));
        (firsts.len() == 9).then_some(())
    });
    assert_eq!((firsts, arrivals), (vec![2, 2, 2, 0, 0, 0, 1, 1, 1], [3; 3]));
}

#[test]
fn only_datagrams_that_have_waited_are_dropped_for_their_age() {
    let (sender, receiver) = (bind("127.0.0.1:0"), bind("127.0.0.1:0").stamped().unwrap());
    let mut batch = RecvBatch::new(1);
    assert!(sender.send_to(receiver.local_addr(), &[1]));
    until(|| (receiver.recv(&mut batch) == 1).then_some(()));
    std::thread::sleep(Duration::from_millis(20));
    assert_eq!([DEADLINE, Duration::from_millis(10)].map(|age| batch.drop_older_than(age)), [0, 1]);
    assert!(batch.is_empty());
}
