use std::io::Write;
use std::net::{Ipv6Addr, TcpStream, UdpSocket};

use nordlicht_core::Outbox;
use nordlicht_core::message::member::MemberMessage;
use nordlicht_runtime::{MAX_MESSAGE_BYTES, NodeSpec, RotationStep, free_port};

use crate::*;

#[test]
fn before_the_first_map_any_peer_is_answered_on_either_lane() {
    for (question, answer) in [(urgent(1), bulk(2, 9)), (bulk(1, 9), urgent(2))] {
        let cluster = Cluster::new();
        let (mut coordinator, mut gateway) = (cluster.start(COORDINATOR), cluster.start(GATEWAY));
        coordinator.send(GATEWAY, &answer);
        assert_eq!(counter(&coordinator, "dropped_no_address"), 1);
        gateway.send(COORDINATOR, &question);
        assert_eq!(next(&mut coordinator), (GATEWAY, 1));
        coordinator.send(GATEWAY, &answer);
        assert_eq!(next(&mut gateway), (COORDINATOR, 2));
    }
}

#[test]
fn a_removed_node_is_heard_only_asking_for_the_map_until_it_is_added_again() {
    let cluster = Cluster::new();
    let (mut coordinator, mut gateway) = (cluster.start(COORDINATOR), cluster.start(GATEWAY));
    coordinator.set_peers(&cluster.map());
    assert_linked(&mut gateway, &mut coordinator);

    let mut without = ClusterMap { version: 2, ..cluster.map() };
    without.nodes.remove(&GATEWAY);
    coordinator.set_peers(&without);
    for message in [urgent(2), bulk(2, 9), Message::Member(MemberMessage::Raft(vec![0].into()))] {
        gateway.send(COORDINATOR, &message);
    }
    until(|| {
        assert!(coordinator.try_recv().is_none());
        (counter(&coordinator, "dropped_not_in_map") == 3).then_some(())
    });
    gateway.send(COORDINATOR, &Message::Member(MemberMessage::FetchMap { held: None }));
    assert!(matches!(
        until(|| coordinator.try_recv()),
        (GATEWAY, Message::Member(MemberMessage::FetchMap { held: None }))
    ));

    coordinator.set_peers(&ClusterMap { version: 3, ..cluster.map() });
    assert_linked(&mut gateway, &mut coordinator);
}

#[test]
fn a_replaced_machine_is_not_heard_and_ends_no_connection_of_its_successor() {
    let cluster = Cluster::new();
    let (mut listener, old) = (cluster.start(OTHER_GATEWAY), cluster.start(GATEWAY));
    let (mut moved, mut config) = (ClusterMap { version: 2, ..cluster.map() }, cluster.config(GATEWAY));
    config.peer.set_port(free_port().unwrap());
    moved.nodes.get_mut(&GATEWAY).unwrap().peer = config.peer;
    let folder = TempDir::new().unwrap();
    config.data = folder.path().into();
    let mut new = Node::start(&config).unwrap();
    old.set_peers(&cluster.map());
    [&listener, &new].iter().for_each(|node| node.set_peers(&moved));
    assert_linked(&mut new, &mut listener);

    [urgent(2), bulk(2, 9)].iter().for_each(|message| old.send(OTHER_GATEWAY, message));
    until(|| {
        assert!(listener.try_recv().is_none());
        (counter(&listener, "dropped_not_in_map") == 2).then_some(())
    });
    assert_linked(&mut new, &mut listener);
    assert_eq!(counter(&new, "connects"), 1);
}

#[test]
fn every_pair_of_nodes_is_linked_over_ipv6() {
    let mut spec = Cluster::new().dir.spec;
    spec.nodes.iter_mut().for_each(|node| node.peer.set_ip(Ipv6Addr::LOCALHOST.into()));
    let cluster = Cluster::of(&spec);
    let mut nodes: Vec<_> = spec.nodes.iter().map(|node| cluster.start(node.id)).collect();
    while let Some(mut a) = nodes.pop() {
        a.set_peers(&cluster.map());
        nodes.iter_mut().for_each(|b| assert_linked(&mut a, b));
        for message in [urgent(3), bulk(3, 0)] {
            a.send(a.id, &message);
            assert_eq!(next(&mut a), (a.id, 3));
        }
    }
}

#[test]
fn bulk_messages_of_any_size_keep_their_order() {
    let cluster = Cluster::new();
    let (mut coordinator, gateway) = (cluster.start(COORDINATOR), cluster.start(GATEWAY));
    let sizes = (65_515..65_545).chain([0, 1, 300_000, 7, MAX_MESSAGE_BYTES - 16]);
    let mut outbox = Outbox((0..).zip(sizes).map(|(n, size)| (COORDINATOR, bulk(n, size))).collect());
    let count = outbox.0.len() as u64;
    gateway.flush(&mut outbox);
    (0..count).for_each(|n| assert_eq!(next(&mut coordinator), (GATEWAY, n)));
    gateway.send(COORDINATOR, &bulk(0, MAX_MESSAGE_BYTES));
    assert_eq!(counter(&gateway, "dropped_too_large"), 1);
}

#[test]
fn a_gateway_reads_small_and_large_messages_whole_and_in_order() {
    let cluster = Cluster::new();
    let (mut coordinator, mut gateway) = (cluster.start(COORDINATOR), cluster.start(GATEWAY));
    assert_linked(&mut gateway, &mut coordinator);
    // The caller writes the small ones itself, but none may overtake a large one. One of those fills the inbox alone.
    let sizes =
        [9, 40_000, 300_000, 7, 40_000, 65_536, 0].repeat(10).into_iter().chain([17 << 20, 0, 65_536, 7]);
    let (count, sender) = (sizes.clone().count() as u64, coordinator.handle());
    std::thread::scope(|scope| {
        scope.spawn(|| (0..).zip(sizes).for_each(|(n, size)| sender.send(GATEWAY, &bulk(n, size))));
        (0..count).for_each(|n| assert_eq!(next(&mut gateway), (COORDINATOR, n)));
    });
}

#[test]
fn a_peer_that_floods_fills_only_its_own_queue() {
    let cluster = Cluster::new();
    let mut coordinator = cluster.start(COORDINATOR);
    let (gateway, controller) = (cluster.start(GATEWAY), cluster.start(CONTROLLER));
    // Equal messages would wait only once.
    let mut numbers = 3..;
    until(|| {
        gateway.send(COORDINATOR, &bulk(numbers.next().unwrap(), 1 << 20));
        (counter(&gateway, "dropped_queue_full") > 0 && counter(&coordinator, "bulk_received") == 15)
            .then_some(())
    });
    controller.send(COORDINATOR, &bulk(2, 10));
    until(|| (counter(&coordinator, "bulk_received") == 16).then_some(()));
    let first = [(); 2].map(|()| next(&mut coordinator));
    assert!(first.contains(&(CONTROLLER, 2)), "{first:?}");
}

#[test]
fn a_restarted_node_speaks_and_hears_at_once() {
    let cluster = Cluster::new();
    let (mut coordinator, mut gateway) = (cluster.start(COORDINATOR), cluster.start(GATEWAY));
    assert_linked(&mut gateway, &mut coordinator);
    drop(gateway);
    let mut gateway = cluster.start(GATEWAY);
    coordinator.send(GATEWAY, &urgent(5));
    assert_eq!(next(&mut gateway), (COORDINATOR, 5));
    gateway.send(COORDINATOR, &urgent(6));
    assert_eq!(next(&mut coordinator), (GATEWAY, 6));
    until(|| {
        coordinator.send(GATEWAY, &bulk(7, 1));
        gateway.try_recv()
    });
}

#[test]
fn the_last_message_of_a_stopping_node_leaves() {
    in_three_tries(|| {
        let cluster = Cluster::new();
        let (mut coordinator, mut gateway) = (cluster.start(COORDINATOR), cluster.start(GATEWAY));
        assert_linked(&mut gateway, &mut coordinator);
        stops_promptly_after(gateway, &bulk(9, 100)).then(|| assert_eq!(next(&mut coordinator), (GATEWAY, 9)))
    });
}

fn assert_refused(stranger: &Node, node: &mut Node) {
    stranger.send(node.id, &urgent(1));
    stranger.send(node.id, &bulk(1, 1));
    until(|| {
        assert!(node.try_recv().is_none());
        (counter(node, "dropped_forged") > 0 && counter(node, "handshakes_failed") > 0).then_some(())
    });
}

#[test]
fn a_node_of_another_cluster_is_refused() {
    let ours = Cluster::new();
    assert_refused(&Cluster::of(&ours.dir.spec).start(GATEWAY), &mut ours.start(COORDINATOR));
}

#[test]
fn garbage_and_idle_callers_keep_no_node_out() {
    let cluster = Cluster::new();
    let (mut coordinator, address) = (cluster.start(COORDINATOR), cluster.config(COORDINATOR).peer);
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[1; 100], address).unwrap();
    TcpStream::connect(address).unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    let _idle: Vec<_> = (0..270).map(|_| TcpStream::connect(address).unwrap()).collect();
    assert_linked(&mut cluster.start(GATEWAY), &mut coordinator);
    assert_eq!(counter(&coordinator, "dropped_forged"), 1);
    assert!(counter(&coordinator, "handshakes_failed") > 0);
}

#[test]
fn a_node_added_later_needs_no_change_to_the_others() {
    let cluster = Cluster::new();
    let secrets = || std::fs::read(cluster.config(COORDINATOR).secrets_file).unwrap();
    let (before, mut coordinator) = (secrets(), cluster.start(COORDINATOR));
    let (mut spec, id) = (cluster.dir.spec.clone(), Role::Controller.node(7));
    let peer = ([127, 0, 0, 1], free_port().unwrap()).into();
    spec.nodes.insert(0, NodeSpec { id, peer, public: None, listen: None, xdp: None, site: None });
    let grown = provision(&spec, &cluster.dir.path).unwrap();
    assert!(secrets() == before && grown.telemetry_key() == cluster.dir.telemetry_key());
    assert_linked(&mut cluster.start(id), &mut coordinator);
}

#[test]
fn link_keys_rotate_node_by_node_and_the_old_ones_end() {
    // It binds the same ports again and again, and another test's child holds every socket until its exec.
    if !crate::neighbours::in_own_network() {
        return;
    }
    let cluster = Cluster::new();
    let stolen = cluster.config(OTHER_GATEWAY);
    let mut configs = [COORDINATOR, GATEWAY].map(|id| cluster.config(id));
    for step in [RotationStep::Accept, RotationStep::Speak, RotationStep::Retire] {
        assert_eq!(
            ClusterDir::rotate(&cluster.dir.path, nordlicht_runtime::Rotated::Links, |_| Ok(())).unwrap(),
            step
        );
        for restarted in 0..2 {
            configs[restarted] = cluster.config(configs[restarted].id);
            let [mut coordinator, mut gateway] =
                configs.each_ref().map(|config| Node::start(config).unwrap());
            assert_linked(&mut gateway, &mut coordinator);
        }
    }
    assert_refused(&Node::start(&stolen).unwrap(), &mut cluster.start(COORDINATOR));
}
