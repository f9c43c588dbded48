//! Why a device is silent.

use std::net::UdpSocket;

use nordlicht_api::reply::ReadingPage;
use nordlicht_core::Role;
use nordlicht_runtime::ClusterDir;
use nordlicht_wire::{Interval, Reading, ReadingHead, Values};
use serde_json::Value;

use crate::cluster::{Cluster, eventually};

#[test]
fn a_device_says_whether_it_is_reporting_silent_refused_or_revoked() {
    const NEW: u32 = 900_000;
    let cluster = Cluster::start();
    let ask = |id: u32| cluster.client.get::<Value>(&format!("/v1/devices/{id}")).ok();
    let once = |id, state: &str| eventually(state, || ask(id).filter(|device| device["state"] == state));
    let enrol = |rows: &str| {
        std::fs::write(cluster.dir().join("rows.csv"), format!("device,feeder,action\n{rows}")).unwrap();
        cluster.run("enrol rows.csv");
    };
    let status = |role| cluster.http(&format!("GET /v1/devices/{NEW}"), &cluster.token(role)).0;
    assert_eq!(["viewer", "operator"].map(status), [403, 404]);
    assert_eq!(once(0, "reporting")["feeder"], 0);

    enrol(&format!("{NEW},5,enrol\n1,0,revoke\n"));
    assert!(once(1, "revoked")["last_heard"].is_u64());
    let silent = once(NEW, "silent");
    assert!(silent["last_heard"].is_null() && silent["last_refusal"].is_null() && silent["feeder"] == 5);

    let (dir, socket) = (ClusterDir::open(cluster.dir()).unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let seat = eventually("its seat", || cluster.client.roster(&[]).ok()?.seat(NEW));
    let send = |key_of: u32, ahead_ms: u64| {
        let nodes = cluster.client.nodes().ok()?;
        let head = ReadingHead {
            seat,
            boot: 1,
            time_ms: nodes.time + ahead_ms,
            interval: Interval::default(),
            report: 1,
        };
        let reading = Reading { head, values: Values { frequency_mhz: 50_000, ..Values::default() } };
        for gateway in nodes.nodes.iter().filter(|node| node.role == Role::Gateway) {
            socket.send_to(&reading.seal(&dir.telemetry_key().device_key(key_of)), gateway.public?).unwrap();
        }
        ask(NEW)
    };
    for (key_of, ahead_ms, cause) in [(0, 0, "wrong_key"), (NEW, 60_000, "future_dated")] {
        let device =
            eventually(cause, || send(key_of, ahead_ms).filter(|it| it["last_refusal"]["cause"] == cause));
        assert_eq!(device["state"], "refused");
    }
    let heard = eventually("a reading", || send(NEW, 0).filter(|device| device["state"] == "reporting"));

    // The next gateway knows it from its copy.
    eventually("the reading to be saved", || {
        let page: ReadingPage = cluster.client.get(&format!("/v1/devices/{NEW}/readings?from=-5m")).ok()?;
        page.readings.first().map(drop)
    });
    once(NEW, "silent");
    cluster.kill(Role::Gateway.node(heard["gateway"].as_u64().unwrap() as u16));
    let moved = eventually("a move", || ask(NEW).filter(|device| device["gateway"] != heard["gateway"]));
    assert!(moved["last_heard"].as_u64().unwrap().abs_diff(heard["last_heard"].as_u64().unwrap()) <= 5000);

    // It has missed a move, and goes on under its old seat.
    enrol(&format!("{NEW},4,move\n"));
    let refused = eventually("the refusal", || send(NEW, 0).filter(|device| device["state"] == "refused"));
    assert!(refused["last_refusal"]["cause"] == "moved" && refused["last_heard"].is_u64(), "{refused}");
    assert_eq!(refused["feeder"], 4);
}
