//! A measurement, not a test: `cargo test --release -p nordlicht --test api large_enrolment -- --ignored --nocapture`.
//!
//! It takes three minutes and 8 GB.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use nordlicht_api::client::Client;
use nordlicht_core::Role;
use serde_json::Value;

use crate::cluster::{Cluster, eventually};

const LIVE_DEVICES: u32 = 100_000;
const NEW_DEVICES: u32 = 20_000_000;
const NEW_FEEDERS: u32 = 2_400;
const POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Death {
    WithoutAnEnrolment,
    WhileItIsChecked,
    AsItIsApplied,
}

#[test]
#[ignore = "a measurement"]
fn a_gateway_dies_while_20_million_scattered_ids_are_enrolled() {
    for death in [Death::WithoutAnEnrolment, Death::WhileItIsChecked, Death::AsItIsApplied] {
        let cluster = Cluster::of(|_| format!("up --devices {LIVE_DEVICES} --dir cluster"));
        let file = (death != Death::WithoutAnEnrolment).then(|| file(&cluster.client));
        println!("{death:?}:");
        scope(|scope| {
            let enrolment =
                scope.spawn(|| file.map_or_else(|| sleep(10 * POLL), |it| enrol(&cluster.client, &it)));
            let failover = scope.spawn(|| {
                let new_feeder = || cluster.client.get::<Value>(&format!("/v1/feeders/{NEW_FEEDERS}"));
                match death {
                    Death::WithoutAnEnrolment => {}
                    Death::WhileItIsChecked => until(|| is_checking(&cluster.client)),
                    Death::AsItIsApplied => until(|| new_feeder().is_ok()),
                }
                fail_over(&cluster);
            });
            let mut slowest = Duration::ZERO;
            while !enrolment.is_finished() || !failover.is_finished() {
                let start = Instant::now();
                cluster.client.post::<Value>("/v1/regions/0/arm", "application/json", b"").unwrap();
                slowest = slowest.max(start.elapsed());
                sleep(5 * POLL);
            }
            println!("  the slowest order took {slowest:.2?}");
        });
        sleep(Duration::from_secs(10));
        println!("  peak MB: {:?}", peaks_mb(&cluster.client));
    }
}

/// Ids in no order, on new feeders.
fn file(client: &Client) -> String {
    let (feeders, regions) = (client.feeders().unwrap().len() as u32, client.regions().unwrap().len() as u32);
    let ids = (0..).map(|number: u32| number.wrapping_mul(0x2545_F491)).filter(|id| *id >= LIVE_DEVICES);
    let mut file = "device,feeder,region\n".to_owned();
    for (number, id) in (0..NEW_DEVICES).zip(ids) {
        let feeder = feeders + number % NEW_FEEDERS;
        writeln!(file, "{id},{feeder},{}", feeder % regions).unwrap();
    }
    file
}

fn enrol(client: &Client, file: &str) {
    let start = Instant::now();
    let reply: Value = client.post("/v1/enrolment", "text/csv", file.as_bytes()).unwrap();
    println!("  {} enrolled in {:.1?}", reply["enrolled"], start.elapsed());
}

fn is_checking(client: &Client) -> bool {
    let nodes = client.nodes().map(|it| it.nodes).unwrap_or_default();
    nodes
        .iter()
        .any(|node| node.gauges.get("coordinator_enrolments_waiting").is_some_and(|count| *count > 0.0))
}

/// Kills the owner of feeder 0.
fn fail_over(cluster: &Cluster) {
    let client = &cluster.client;
    let owner = || client.get::<Value>("/v1/devices/0").ok()?["gateway"].as_u64();
    let victim = Role::Gateway.node(eventually("an owner", owner) as u16);
    cluster.kill(victim);
    let (start, killed_ms) = (Instant::now(), client.nodes().unwrap().time);
    until(|| client.nodes().unwrap().nodes.iter().any(|node| node.node_id() == victim && node.feeders == 0));
    let moved = start.elapsed();
    until(|| {
        let window = client.get::<Value>("/v1/feeders/0").unwrap_or_default();
        window["window_start"].as_u64() > Some(killed_ms) && window["partial"] == false
    });
    println!("  a new owner after {moved:.2?}, and a whole window after {:.2?}", start.elapsed());
}

fn until(is_done: impl Fn() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < Duration::from_secs(120));
        sleep(POLL);
    }
}

fn peaks_mb(client: &Client) -> BTreeMap<Role, u64> {
    let mut peaks = BTreeMap::new();
    for node in client.nodes().unwrap().nodes {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", node.pid.unwrap_or(0))).unwrap_or_default();
        let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
        let peak: &mut u64 = peaks.entry(node.node_id().role).or_default();
        *peak = (*peak).max(kib.map_or(0, |kib| kib.parse::<u64>().unwrap() * 1024 / 1_000_000));
    }
    peaks
}
