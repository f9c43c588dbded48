//! Tokens, TLS and the bounds on clients.

use std::io::Read;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use nordlicht_api::client::{Client, Error, Scope};
use nordlicht_core::Role;
use nordlicht_runtime::{ClusterSpec, Counts, Fleet, provision};
use serde_json::Value;

use crate::cluster::{Cluster, Running, eventually, nordlicht};

#[test]
fn every_operation_takes_a_token_of_its_role_and_greedy_clients_hold_up_nobody() {
    let cluster = Cluster::start();
    let [viewer, operator, analyst] = ["viewer", "operator", "analyst"].map(|role| cluster.token(role));
    let document: Value = serde_json::from_str(&cluster.http("GET /openapi.json", "").1).unwrap();
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.len() > 30);
    for (path, operations) in paths {
        for (method, operation) in operations.as_object().unwrap() {
            let request = format!("{} {}", method.to_uppercase(), path.replace("{id}", "0"));
            for bad in ["", "nonsense", &viewer[..viewer.len() - 4]] {
                let (status, body) = cluster.http(&request, bad);
                assert!(status == 401 && body.starts_with("{\"error\":"), "{request}: {status} {body}");
            }
            let too_small = match method.as_str() {
                "post" if operation["summary"].as_str().unwrap().ends_with("Admin.") => {
                    vec![&operator, &analyst]
                }
                "post" => vec![&viewer, &analyst],
                _ if path.starts_with("/v1/devices/") && !path.ends_with("/readings") => vec![&viewer],
                _ if path.ends_with("/readings") || path.starts_with("/v1/gateways/") => {
                    vec![&viewer, &operator]
                }
                _ if path.starts_with("/v1/feeders") => vec![&viewer],
                _ => vec![],
            };
            for token in too_small {
                assert_eq!(cluster.http(&request, token).0, 403, "{request}");
            }
        }
    }
    assert!(
        cluster.http("GET /metrics", &viewer).1.contains("\nnordlicht_region_coverage_ratio{region=\"0\"} ")
    );
    assert_eq!(cluster.client.get::<Value>("/v1/token").unwrap()["role"], "viewer");
    assert_eq!(cluster.http("GET /v1/devices/0/readings", &analyst).0, 200);
    assert_eq!(cluster.http("GET /v1/regions/windows?from=1800000000&to=1800000060", &viewer).0, 400);

    assert!(cluster.refused("token --role viewer --expires-in 5").contains("with its unit"));
    let [brief, lasting] =
        ["2s", "90d"].map(|span| cluster.run(&format!("token --role viewer --expires-in {span}")));
    // It returns when the stream has ended.
    cluster.http("GET /v1/regions/live", brief.trim());
    assert!(cluster.http("GET /v1/token", brief.trim()).1.contains("the token has expired"));
    assert_eq!(cluster.http("GET /v1/token", lasting.trim()).0, 200);
    assert!(cluster.http("GET /", "").1.contains("<title>Nordlicht</title>"));

    let reader = cluster.token("analyst");
    let counted_as_turned_away = || {
        let nodes = cluster.client.only(0).nodes().ok()?.nodes;
        let first = nodes.into_iter().find(|node| node.node_id() == Role::Aggregator.node(0))?;
        first.counters.get("api_turned_away").copied()
    };
    let (before, began) = (eventually("the counter", counted_as_turned_away), Instant::now());
    // Six streams more than there is room for, of which only the status line is ever read.
    let mut stuck: Vec<_> = (0..70).map(|_| cluster.send("GET /v1/feeders/live", &reader)).collect();
    let turned_away = stuck.iter_mut().map(|stream| {
        let mut status = [0; 12];
        stream.read_exact(&mut status).unwrap();
        usize::from(status.ends_with(b"503"))
    });
    let refused = turned_away.sum::<usize>();
    // After a second, a stream that has stalled gives way to a new one, which then needs no refusal.
    assert!(refused == 6 || refused < 6 && began.elapsed() >= Duration::from_secs(1), "{refused}");
    eventually("six to be refused or to give way", || {
        counted_as_turned_away().filter(|count| *count >= before + 6)
    });
    assert_eq!(cluster.http("POST /v1/regions/0/disarm", &operator).0, 200);

    // Revoking ends the token's streams too.
    cluster.run(&format!("revoke-token {reader}"));
    for url in cluster.client.urls() {
        let refusal = Client::new(vec![url.clone()], &reader, None).unwrap().regions().unwrap_err();
        assert!(matches!(refusal, Error::Refused { status: 401, .. } | Error::Unavailable(_)), "{refusal}");
    }
    eventually("the token to be refused", || {
        (cluster.http("GET /v1/regions", &reader).0 == 401).then_some(())
    });
    for mut stream in stuck {
        stream.read_to_end(&mut Vec::new()).unwrap();
    }
    let events =
        eventually("room", || cluster.client.only(0).live(Scope::Regions, Duration::from_secs(60)).ok());
    let ends: Vec<_> = events.take(3).map(|event| event.unwrap().window_end).collect();
    assert!(ends.len() == 3 && ends.is_sorted_by(|earlier, later| earlier < later));
}

#[test]
fn an_address_that_is_not_loopback_speaks_only_tls() {
    let counts = Counts { gateways: 2, aggregators: 1, controllers: 1, relays: 1, coordinators: 1 };
    let mut spec = ClusterSpec::loopback(counts, Fleet::numbered(vec![1], 1)).unwrap();
    let node = spec.nodes.iter_mut().find(|node| node.id.role == Role::Aggregator).unwrap();
    node.listen = Some((Ipv4Addr::UNSPECIFIED, node.public.unwrap().port()).into());
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [ours, other] = dirs.each_ref().map(|dir| provision(&spec, dir.path()).unwrap());
    let config = ours.config_path(Role::Aggregator.node(0));
    let _aggregator = Running(nordlicht().arg("aggregator").arg("--config").arg(config).spawn().unwrap());

    // A refusal of the token shows that a request got through.
    let reaches = |urls, ca| {
        matches!(Client::new(urls, "none", ca).unwrap().regions(), Err(Error::Refused { status: 401, .. }))
    };
    eventually("TLS", || reaches(ours.api_urls(), Some(ours.api_ca_pem())).then_some(()));
    assert!(!reaches(ours.api_urls(), Some(other.api_ca_pem())));
    assert!(!reaches(vec![ours.api_urls()[0].replace("https", "http")], None));
    let starting = Client::open(&ours.path).unwrap().regions().unwrap_err().to_string();
    assert!(starting.contains("has not yet heard from the coordinators"), "{starting}");
}
