//! What a node's secrets don't let it do.

use nordlicht_core::{NodeId, Role};
use proptest::prelude::*;

use super::Tls;
use super::urgent::{Refused, Sealer};
use crate::config::LinkSecrets;
use crate::{ClusterSpec, Counts, Fleet, NodeConfig, provision};

const GATEWAY: NodeId = Role::Gateway.node(0);
const CONTROLLER: NodeId = Role::Controller.node(0);

fn cluster() -> std::collections::BTreeMap<NodeId, LinkSecrets> {
    let counts = Counts { gateways: 2, aggregators: 1, controllers: 2, relays: 1, coordinators: 1 };
    let folder = tempfile::tempdir().unwrap();
    let spec = ClusterSpec::loopback(counts, Fleet::numbered(vec![1], 1)).unwrap();
    let dir = provision(&spec, folder.path()).unwrap();
    spec.nodes
        .iter()
        .map(|node| (node.id, NodeConfig::load(&dir.config_path(node.id)).unwrap().secrets.link))
        .collect()
}

#[test]
fn only_the_two_ends_have_a_pairs_key() {
    let secrets = cluster();
    let ids = || secrets.keys().copied();
    for (from, to) in ids().flat_map(|from| ids().map(move |to| (from, to))) {
        let datagram = Sealer::new(from, secrets[&from].clone()).seal(to, b"order", false).to_vec();
        for reader in ids() {
            let wanted = if reader == to { Ok((from, &b"order"[..])) } else { Err(Refused::Forged) };
            assert_eq!(Sealer::new(reader, secrets[&reader].clone()).opener().open(&datagram), wanted);
        }
        let shared = secrets[&from].accepts[0].pair_key(to).0;
        for third in ids().filter(|third| ![from, to].contains(third)) {
            assert!(ids().all(|peer| secrets[&third].accepts[0].pair_key(peer).0 != shared));
            let mislabelled = Sealer::new(from, secrets[&third].clone()).seal(to, b"order", false).to_vec();
            assert_eq!(
                Sealer::new(to, secrets[&to].clone()).opener().open(&mislabelled),
                Err(Refused::Forged)
            );
        }
    }
}

#[test]
fn a_datagram_counts_once_whatever_the_order_and_across_the_senders_restarts() {
    let secrets = cluster();
    let mut opener = Sealer::new(CONTROLLER, secrets[&CONTROLLER].clone()).opener();
    let mut boots = [(); 2].map(|()| Sealer::new(GATEWAY, secrets[&GATEWAY].clone()));
    let sealed: Vec<_> = (0..400).map(|n| boots[n % 2].seal(CONTROLLER, b"same", false).to_vec()).collect();
    assert_ne!(sealed[0][22..], sealed[1][22..]);
    for (n, datagram) in sealed.iter().enumerate().rev() {
        assert_eq!(opener.open(datagram).is_ok(), n >= 400 - 2 * 128, "{n}");
    }
    assert!(sealed.iter().all(|datagram| opener.open(datagram) == Err(Refused::Replayed)));
}

#[test]
fn a_datagram_that_wakes_may_overtake_any_number_that_wait() {
    let secrets = cluster();
    let mut opener = Sealer::new(CONTROLLER, secrets[&CONTROLLER].clone()).opener();
    let mut sealer = Sealer::new(GATEWAY, secrets[&GATEWAY].clone());
    let mut sealed = Vec::from_iter((0..400).map(|n| sealer.seal(CONTROLLER, b"same", n < 399).to_vec()));
    sealed.rotate_right(1);
    assert!(sealed.iter().all(|datagram| opener.open(datagram).is_ok()));
    assert!(sealed.iter().all(|datagram| opener.open(datagram) == Err(Refused::Replayed)));
    sealed[0][0] = sealed[1][0];
    assert_eq!(opener.open(&sealed[0]), Err(Refused::Forged), "a replay as the other kind");
}

#[test]
fn garbage_and_any_changed_bit_are_refused_and_change_nothing() {
    let secrets = cluster();
    let opener = std::cell::RefCell::new(Sealer::new(CONTROLLER, secrets[&CONTROLLER].clone()).opener());
    let datagram =
        Sealer::new(GATEWAY, secrets[&GATEWAY].clone()).seal(CONTROLLER, b"digest", false).to_vec();
    for bit in 0..datagram.len() * 8 {
        let mut changed = datagram.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(opener.borrow_mut().open(&changed), Err(Refused::Forged));
    }
    proptest!(|(kept in 0..datagram.len() - 8, garbage: Vec<u8>)| {
        prop_assert!(opener.borrow_mut().open(&[&datagram[..kept], &garbage].concat()).is_err());
        let _ = postcard::from_bytes::<nordlicht_core::Message>(&garbage.iter().map(|byte| byte % 8).collect::<Vec<_>>());
    });
    assert!(opener.borrow_mut().open(&datagram).is_ok());
}

#[tokio::test]
async fn a_certificate_speaks_only_for_the_node_that_it_names() {
    let (secrets, relay) = (cluster(), Role::Relay.node(0));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    for (claimed, called, accepted) in
        [(GATEWAY, relay, true), (CONTROLLER, relay, false), (GATEWAY, CONTROLLER, false)]
    {
        let (mut caller, server) =
            (Tls::new(GATEWAY, &secrets[&GATEWAY]).unwrap(), Tls::new(relay, &secrets[&relay]).unwrap());
        caller.me = claimed;
        let tcp = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (call, answer) =
            tokio::join!(caller.call(tcp, called, 1), server.answer(listener.accept().await.unwrap().0));
        assert_eq!((call.is_ok(), answer.is_ok()), (accepted, accepted));
    }
}

#[test]
fn datagrams_of_old_starts_do_not_reopen_the_present_one_to_replays() {
    let secrets = cluster();
    let mut opener = Sealer::new(CONTROLLER, secrets[&CONTROLLER].clone()).opener();
    let start = |_| Sealer::new(GATEWAY, secrets[&GATEWAY].clone()).seal(CONTROLLER, b"beat", false).to_vec();
    let starts = Vec::from_iter((0..17).map(start));
    assert!(starts.iter().all(|datagram| opener.open(datagram).is_ok()));
    let mut replayed = 0;
    for _ in 0..100 {
        starts[..16].iter().for_each(|datagram| _ = opener.open(datagram));
        replayed += usize::from(opener.open(&starts[16]).is_ok());
    }
    assert_eq!(replayed, 0, "replays of the present start that were accepted, of 100");
}
