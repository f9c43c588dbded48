//! What a token shows, how long it lasts, and where it is sent.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;

use nordlicht_api::client::Client;
use nordlicht_core::Role;
use nordlicht_runtime::{ClusterSpec, Counts, Fleet, provision};
use serde_json::Value;

use crate::cluster::{Cluster, Running, eventually, nordlicht};

/// Every figure of power in a reply, at any depth.
fn powers(reply: &Value) -> Vec<f64> {
    let is_power = |key: &str| key.ends_with("_w") || key == "watt_eighths";
    match reply {
        Value::Array(items) => items.iter().flat_map(powers).collect(),
        Value::Object(fields) => {
            assert!(["class_power_w", "class_balance"].iter().all(|key| reply[key].is_null()));
            let own = fields.iter().filter(|(key, _)| is_power(key)).filter_map(|(_, value)| value.as_f64());
            own.chain(fields.values().flat_map(powers)).collect()
        }
        _ => Vec::new(),
    }
}

#[test]
fn a_viewer_sees_no_power_but_that_of_regions_rounded() {
    let cluster = Cluster::start();
    let viewer = cluster.token("viewer");
    let get = |path: &str| {
        eventually(path, || Some(cluster.http(&format!("GET {path}"), &viewer)).filter(|it| it.0 == 200)).1
    };
    let stream = BufReader::new(cluster.send("GET /v1/regions/live", &viewer));
    let event = stream.lines().find_map(|line| Some(line.unwrap().strip_prefix("data: ")?.to_owned()));
    let paths =
        ["/v1/status", "/v1/regions", "/v1/regions/0", "/v1/regions/windows", "/v1/regions/windows?step=1s"];
    for text in paths.map(get).into_iter().chain([event.unwrap()]) {
        let powers = powers(&serde_json::from_str(&text).unwrap());
        assert!(!powers.is_empty() && powers.iter().all(|watts| watts % 1e5 == 0.0), "{text}");
        assert!(text.contains("\"rounded_to_w\":100000"));
    }
    for line in get("/metrics").lines().filter(|line| line.contains("_watts{")) {
        assert!(
            line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap() % 1e5 == 0.0 && !line.contains("class"),
            "{line}"
        );
    }
    let client = Client::new(cluster.client.urls().to_vec(), &viewer, None).unwrap();
    let page = client.get::<Value>("/v1/regions/windows").unwrap();
    assert!(page["windows"][0]["rounded_to_w"] == 100_000 && powers(&page).iter().all(|it| it % 1e5 == 0.0));
    assert!(cluster.client.status().unwrap().regions.iter().all(|it| it.window.rounded_to_w.is_none()));
}

#[test]
fn tokens_that_can_do_harm_expire_unless_their_maker_says_never() {
    let cluster = Cluster::start();
    for (options, expires) in [
        ("viewer", false),
        ("analyst", true),
        ("operator", true),
        ("admin", true),
        ("admin --expires-in never", false),
    ] {
        let token = cluster.run(&format!("token --role {options}"));
        let claims: Value = serde_json::from_str(&cluster.http("GET /v1/token", token.trim()).1).unwrap();
        assert_eq!(claims["expires"].is_u64(), expires, "{options}");
    }
}

#[test]
fn the_token_that_a_subcommand_presents_is_good_for_nothing_else() {
    let cluster = Cluster::start();
    let (stand_in, copy) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
    let file = std::fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let address = cluster.client.urls()[0].trim_start_matches("http://");
    let file = file.replace(address, &stand_in.local_addr().unwrap().to_string());
    std::fs::write(copy.path().join("cluster.toml"), file).unwrap();
    std::fs::create_dir(copy.path().join("admin")).unwrap();
    std::fs::copy(cluster.dir().join("admin/keys.toml"), copy.path().join("admin/keys.toml")).unwrap();
    let mut disarm = nordlicht();
    let _disarm = Running(
        disarm.args(["disarm", "1", "--dir"]).arg(copy.path()).stdout(Stdio::null()).spawn().unwrap(),
    );
    let mut head = BufReader::new(stand_in.accept().unwrap().0).lines().map(Result::unwrap);
    let token = head.find_map(|line| Some(line.split_once("Bearer ")?.1.to_owned())).unwrap();

    let claims: Value = serde_json::from_str(&cluster.http("GET /v1/token", &token).1).unwrap();
    let now = cluster.client.nodes().unwrap().time;
    assert!(claims["role"] == "operator" && claims["expires"].as_u64().unwrap() < now + 300_000, "{claims}");
    for request in ["POST /v1/resume", "POST /v1/regions/1/arm", "GET /v1/feeders"] {
        assert_eq!(cluster.http(request, &token).0, 403, "{request}");
    }
}

#[test]
fn no_token_leaves_the_machine_in_the_clear() {
    for (url, is_taken) in [
        ("http://192.0.2.1:80", false),
        ("192.0.2.1:80", false),
        ("http://127.0.0.1@example.net", false),
        ("https://192.0.2.1", true),
        ("http://[::1]:80", true),
    ] {
        assert_eq!(Client::new(vec![url.to_owned()], "token", None).is_ok(), is_taken, "{url}");
    }
    let counts = Counts { gateways: 2, aggregators: 1, controllers: 1, relays: 1, coordinators: 1 };
    let mut spec = ClusterSpec::loopback(counts, Fleet::numbered(vec![1], 1)).unwrap();
    let node = spec.nodes.iter_mut().find(|node| node.id.role == Role::Aggregator).unwrap();
    (node.listen, node.public) = (node.public, Some("192.0.2.1:443".parse().unwrap()));
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(provision(&spec, folder.path()).unwrap().api_urls(), ["https://192.0.2.1:443"]);
}
