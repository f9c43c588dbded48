//! The emergency stop is always there.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use nordlicht_api::reply::{Basis, Done, Nodes};
use nordlicht_core::Role;

use crate::cluster::{Cluster, eventually, permit, spec};

#[test]
fn it_needs_no_aggregator() {
    let (_permit, mut cluster) = (permit(), Cluster::with_devices());
    let aggregators = [0, 1].map(|index| Role::Aggregator.node(index));
    aggregators.iter().for_each(|node| cluster.signal(*node, SIGSTOP));
    cluster.run("emergency-stop");
    aggregators.iter().for_each(|node| cluster.signal(*node, SIGCONT));
    cluster.await_status("the first stop", |status| status.emergency_stop);
    cluster.run("resume");

    let leader = cluster.leader();
    aggregators.into_iter().chain([leader]).for_each(|node| cluster.kill(node));
    cluster.run("rotate links");
    cluster.run("rotate tokens");
    cluster.run("emergency-stop");
    cluster.start_all();
    cluster.await_status("the second stop", |status| {
        status.regions.iter().all(|it| it.basis == Some(Basis::EmergencyStop))
    });
}

#[test]
fn nor_does_node_add_so_that_every_aggregator_can_move_at_once() {
    let (_permit, mut spec) = (permit(), spec());
    let mut cluster = Cluster::start(&spec);
    for node in spec.nodes.iter_mut().filter(|node| node.id.role == Role::Aggregator) {
        cluster.kill(node.id);
        node.peer.set_port(nordlicht_runtime::free_port().unwrap());
    }
    cluster.dir = nordlicht_runtime::provision(&spec, &cluster.path("")).unwrap();
    for index in 0..2 {
        let add = format!("node add aggregator:{index}");
        eventually("the coordinators to take it", || cluster.try_run(&add).status.success().then_some(()));
    }
    cluster.start_all();
}

#[test]
fn a_node_add_that_an_aggregator_may_have_carried_out_is_not_given_again() {
    let (_permit, mut cluster) = (permit(), Cluster::start(&spec()));
    let has_leader = |it: &Nodes| it.nodes.iter().any(|node| node.leader);
    let nodes = eventually("a leader", || cluster.client().nodes().ok().filter(has_leader));
    (0..2).for_each(|index| cluster.kill(Role::Aggregator.node(index)));
    let listener = TcpListener::bind(cluster.client().urls()[0].trim_start_matches("http://")).unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut method = [0; 3];
            let is_read = stream.read_exact(&mut method).is_ok() && method == *b"GET";
            let (status, body) = match is_read {
                true => (200, serde_json::to_string(&nodes).unwrap()),
                false => (503, r#"{"error": "no answer in time"}"#.to_owned()),
            };
            _ = write!(
                stream,
                "HTTP/1.1 {status} -\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            );
            _ = std::io::copy(&mut stream, &mut std::io::sink());
        }
    });
    eventually("the aggregator's refusal", || {
        let output = cluster.try_run("node add relay:0");
        (!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("no answer in time"))
            .then_some(())
    });
}

#[test]
fn orders_work_in_every_step_of_a_rotation_of_tokens_and_certificates() {
    let (_permit, mut spec) = (permit(), spec());
    // Only an aggregator that listens beyond loopback uses TLS.
    for node in spec.nodes.iter_mut().filter(|node| node.id.role == Role::Aggregator) {
        node.listen = node.public.map(|public| ([0, 0, 0, 0], public.port()).into());
    }
    let mut cluster = Cluster::start(&spec);
    let with_token = |cluster: &Cluster, token: &str| {
        let apis = cluster.dir.api_urls().into_iter().map(|url| format!("--api {url}")).collect::<Vec<_>>();
        let mut stop = cluster.command(&format!("emergency-stop --ca both.pem {}", apis.join(" ")));
        stop.env("NORDLICHT_TOKEN", token).output().unwrap().status.success()
    };
    for roles in [[Role::Aggregator, Role::Coordinator], [Role::Coordinator, Role::Aggregator]] {
        let authority = |cluster: &Cluster| std::fs::read_to_string(cluster.path("api-ca.pem")).unwrap();
        let (old_token, old_authority) = (cluster.run("token --role operator"), authority(&cluster));
        cluster.run("rotate tokens");
        cluster.run("rotate api");
        std::fs::write(cluster.path("both.pem"), old_authority + &authority(&cluster)).unwrap();
        let (token, nodes) = (cluster.run("token --role operator"), cluster.nodes());
        let restarts = roles.iter().flat_map(|role| nodes.iter().filter(|node| node.role == *role)).map(Some);
        for node in [None].into_iter().chain(restarts) {
            node.into_iter().for_each(|node| cluster.restart(*node));
            assert!(with_token(&cluster, &token), "after {node:?}");
            cluster.run("resume");
        }
        assert!(!with_token(&cluster, &old_token));
    }
}

#[test]
fn a_stream_of_other_orders_does_not_keep_it_out() {
    let (_permit, cluster, done) = (permit(), Cluster::start(&spec()), AtomicBool::new(false));
    let (client, given) = (cluster.client(), AtomicU32::new(0));
    let post = |path| client.post::<Done>(path, "application/json", b"");
    let stops: Vec<_> = std::thread::scope(|threads| {
        for _ in 0..16 {
            threads.spawn(|| {
                while !done.load(Relaxed) {
                    given.fetch_add(post("/v1/regions/all/arm").is_ok().into(), Relaxed);
                }
            });
        }
        let stop = || {
            eventually("other orders", || (given.load(Relaxed) > 16).then_some(()));
            post("/v1/emergency-stop").map(drop).map_err(|error| error.to_string())
        };
        let stops = [(); 16].map(|()| threads.spawn(stop)).map(|stop| stop.join().ok());
        done.store(true, Relaxed);
        stops.into()
    });
    assert_eq!(stops, vec![Some(Ok(())); 16]);
}
