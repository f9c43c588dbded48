//! What becomes of orders that are held up, repeated, or sent with more than they take.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;
use std::time::Duration;

use nordlicht_api::client::{Client, Error, Ticket};
use nordlicht_api::reply::{Done, Granted, Settings};
use nordlicht_core::Role;

use crate::cluster::{Cluster, eventually, nordlicht};

/// Longer than the kernel's tick and the error of cluster time, so that what follows is clearly later.
const MOMENT: Duration = Duration::from_millis(300);
const PAIRS: [(&str, &str, &str); 2] =
    [("emergency-stop", "resume", "resume"), ("regions/1/disarm", "regions/all/arm", "arm all")];

fn give(client: &Client, order: &str) {
    eventually(order, || client.post::<Done>(&format!("/v1/{order}"), "application/json", b"").ok());
}

fn follows(cluster: &Cluster) -> bool {
    let settings: Settings = eventually("settings", || cluster.client.only(1).get("/v1/settings").ok());
    !settings.emergency_stop && settings.regions[1].armed
}

fn address(cluster: &Cluster) -> &str {
    cluster.client.urls()[0].trim_start_matches("http://")
}

/// The status of the reply.
fn post(cluster: &Cluster, token: &str, path: &str, key: &str, body: &str) -> u16 {
    let (mut stream, mut reply) = (TcpStream::connect(address(cluster)).unwrap(), String::new());
    let headers =
        format!("Authorization: Bearer {token}\r\nIdempotency-Key: {key}\r\nContent-Length: {}", body.len());
    stream.write_all(format!("POST /v1/{path} HTTP/1.0\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
    stream.read_to_string(&mut reply).unwrap();
    reply[9..12].parse().unwrap()
}

/// A resume or an arming for [`Cluster::http`], decided on the settings of this moment.
fn lifting(cluster: &Cluster, order: &str) -> String {
    let status = eventually("a status", || cluster.client.only(1).status().ok());
    format!("POST /v1/{order}\r\nIf-Match: \"{}\"", status.map_version)
}

#[test]
fn a_resume_or_arming_that_does_not_say_what_it_lifts_is_refused() {
    let cluster = Cluster::start();
    let token = cluster.token("operator");
    for (halt, lift, _) in PAIRS {
        give(&cluster.client.only(1), halt);
        assert_eq!(post(&cluster, &token, lift, "a", ""), 428);
        for future in [format!("If-Match: \"{}\"", u64::MAX), "Given-At: 99999999999999".into()] {
            let status = || cluster.http(&format!("POST /v1/{lift}\r\n{future}"), &token).0;
            assert_eq!(eventually("an answer", || Some(status()).filter(|it| *it != 503)), 400);
        }
        assert!(!follows(&cluster));
    }
}

#[test]
fn a_ticket_lifts_no_later_stop_and_acts_once_even_if_force_is_added() {
    let cluster = Cluster::start();
    let send =
        |ticket, path: &str, body: &[u8]| cluster.client.post_as::<Done>(ticket, path, "text/plain", body);
    let (early, limit) = (Ticket::now(), Ticket::with_key("limit"));
    give(&cluster.client, "emergency-stop");
    let refusal = send(&early, "/v1/resume", b"").unwrap_err();
    assert!(matches!(refusal, Error::Refused { status: 412, .. }), "{refusal}");
    for path in ["/v1/default-limit", "/v1/default-limit?force=true"] {
        eventually("the limit", || send(&limit, path, br#"{"w_per_device": 5000}"#).ok());
    }
    assert_eq!(cluster.run("audit").lines().count(), 2);
}

#[test]
fn a_stop_wins_over_a_request_that_waits_at_a_paused_aggregator() {
    let cluster = Cluster::start();
    let (token, other) = (cluster.token("operator"), cluster.client.only(1));
    for (halt, lift, _) in PAIRS {
        give(&other, halt);
        let request = lifting(&cluster, lift);
        let paused = cluster.pause(Role::Aggregator.node(0));
        let (mut waiting, mut reply) = (cluster.send(&request, &token), String::new());
        std::thread::sleep(MOMENT);
        give(&other, halt);
        drop(paused);
        waiting.read_to_string(&mut reply).unwrap();
        // After a long pause it honours no token.
        assert!(["412", "503"].contains(&&reply[9..12]) && !follows(&cluster), "{reply}");

        eventually("a new order", || (cluster.http(&lifting(&cluster, lift), &token).0 == 200).then_some(()));
        eventually("its effect", || follows(&cluster).then_some(()));
    }
}

#[test]
fn an_order_without_a_date_takes_its_place_when_it_reaches_a_paused_aggregator() {
    let cluster = Cluster::start();
    let (token, order) = (cluster.token("operator"), "regions/1/setpoint/clear");
    let paused = cluster.pause(Role::Aggregator.node(0));
    let (mut waiting, mut reply) = (cluster.send(&format!("POST /v1/{order}"), &token), String::new());
    std::thread::sleep(MOMENT);
    give(&cluster.client.only(1), order);
    drop(paused);
    waiting.read_to_string(&mut reply).unwrap();
    // After a long pause it honours no token.
    assert!(["412", "503"].contains(&&reply[9..12]), "{reply}");
}

#[test]
fn an_aggregator_that_has_just_lost_the_coordinators_calls_no_version_future() {
    let cluster = Cluster::start();
    let token = cluster.token("operator");
    let next = eventually("a status", || cluster.client.status().ok()).map_version + 1000;
    let _paused = [0, 1, 2].map(|index| cluster.pause(Role::Coordinator.node(index)));
    std::thread::sleep(MOMENT);
    assert_eq!(cluster.http(&format!("POST /v1/resume\r\nIf-Match: \"{next}\""), &token).0, 503);
}

#[test]
fn a_stop_wins_over_a_subcommand_that_a_proxy_holds_up() {
    let cluster = Cluster::start();
    let token = cluster.token("operator");
    for (halt, _, lift) in PAIRS {
        let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut command = nordlicht();
        command.args(lift.split(' ')).args(["--api", &format!("http://{}", proxy.local_addr().unwrap())]);
        let waiting = command.env("NORDLICHT_TOKEN", &token).stderr(Stdio::piped()).spawn().unwrap();
        let (first, target) = (proxy.accept().unwrap().0, address(&cluster).to_owned());
        std::thread::sleep(MOMENT);
        give(&cluster.client, halt);
        std::thread::sleep(MOMENT);
        std::thread::spawn(move || {
            for client in [first].into_iter().chain(proxy.incoming().flatten()) {
                let server = TcpStream::connect(&target).unwrap();
                for (mut from, mut to) in
                    [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)]
                {
                    std::thread::spawn(move || std::io::copy(&mut from, &mut to));
                }
            }
        });
        let output = waiting.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{lift}");
        assert!(!follows(&cluster));
        cluster.run(lift);
    }
}

#[test]
fn a_resume_right_after_a_stop_is_carried_out() {
    let cluster = Cluster::start();
    let token = cluster.token("operator");
    for _ in 0..10 {
        give(&cluster.client.only(1), "emergency-stop");
        assert_eq!(cluster.http(&lifting(&cluster, "resume"), &token).0, 200);
        give(&cluster.client.only(1), "emergency-stop");
        cluster.run("resume");
    }
}

#[test]
fn a_retry_gets_the_first_answer_and_changes_nothing() {
    let cluster = Cluster::start();
    let token = cluster.token("operator");
    let dispatch =
        |key: &str| post(&cluster, &token, "regions/1/dispatch", key, r#"{"mw": 0.001, "for_s": 900}"#);
    let mut keys = (0..).map(|key: u32| key.to_string());
    let key = eventually("a reserve", || keys.next().filter(|key| dispatch(key) == 200));
    let retry = || eventually("an answer", || Some(dispatch(&key)).filter(|status| *status != 503));
    cluster.run("clear-dispatch 1");
    for _ in 0..5 {
        std::thread::sleep(MOMENT);
        assert_eq!(retry(), 200);
    }
    let renewed = cluster.token("operator");
    let body = r#"{"mw": 0.001, "for_s": 900}"#;
    let again = || Some(post(&cluster, &renewed, "regions/1/dispatch", &key, body)).filter(|it| *it != 503);
    assert_eq!(eventually("an answer", again), 200);
    cluster.run("disarm 1");
    assert_eq!(retry(), 200);
    assert_eq!(eventually("an answer", || Some(dispatch("new")).filter(|status| *status != 503)), 409);
    let audit = cluster.run("audit");
    assert!(audit.rsplit_once("clear the dispatch").unwrap().1.lines().count() == 2, "{audit}");
}

#[test]
fn a_stop_is_no_retry_if_its_key_is_empty_or_was_used_under_another_name() {
    let cluster = Cluster::start();
    let keys = ["", "", r#""""#, r#""""#, "1"].map(|key| ("operator", key));
    for (role, key) in keys.into_iter().chain([("admin", "1")]) {
        let stop = || post(&cluster, &cluster.token(role), "emergency-stop", key, "");
        eventually("a stop", || (stop() == 200).then_some(()));
        eventually("its effect", || (!follows(&cluster)).then_some(()));
        cluster.run("resume");
        eventually("the resume", || follows(&cluster).then_some(()));
    }
}

#[test]
fn a_dispatch_right_after_an_arming_is_not_refused_for_the_reserve_of_before() {
    let cluster = Cluster::start();
    let token = cluster.token("operator");
    let await_reserve = |is_zero: bool| {
        eventually("the reserve", || {
            let window = cluster.client.only(0).regions().ok()?[1].window;
            (window.headroom_partial == Some(false) && (window.reserve_up_w? == 0.0) == is_zero).then_some(())
        })
    };
    await_reserve(false);
    give(&cluster.client, "regions/1/disarm");
    await_reserve(true);
    give(&cluster.client.only(0), "regions/1/arm");
    let dispatch = |body| {
        let status = || post(&cluster, &token, "regions/1/dispatch", "a", body);
        eventually("an answer", || Some(status()).filter(|status| *status != 503))
    };
    assert_eq!([r#"{"mw": 0.001, "for_s": 9}"#, r#"{"mw": 99, "for_s": 9}"#].map(dispatch), [200, 409]);
}

#[test]
fn a_setpoint_right_after_a_resume_is_not_called_clamped() {
    let cluster = Cluster::start();
    give(&cluster.client, "emergency-stop");
    eventually("no reserve", || {
        (cluster.client.regions().ok()?[1].window.reserve_up_w? == 0.0).then_some(())
    });
    give(&cluster.client, "resume");
    let stream = || cluster.client.post("/v1/regions/1/stream", "application/json", br#"{"mw": 0.001}"#).ok();
    let granted: Granted = eventually("the setpoint", stream);
    assert_ne!(granted.clamped, Some(true));
}

#[test]
fn a_dispatch_is_judged_by_the_order_that_another_aggregator_has_just_taken() {
    let cluster = Cluster::start();
    let (token, other) = (cluster.token("operator"), cluster.client.only(1));
    let dispatch = |mw: f64| {
        let body = format!(r#"{{"mw": {mw}, "for_s": 9}}"#);
        let status = || post(&cluster, &token, "regions/1/dispatch", "", &body);
        eventually("an answer", || Some(status()).filter(|status| *status != 503))
    };
    let reserve_mw = eventually("a reserve", || {
        let window = cluster.client.regions().ok()?[1].window;
        window
            .reserve_down_w
            .filter(|it| *it > 0.0 && window.headroom_partial == Some(false))
            .map(|it| it / 1e6)
    });
    for _ in 0..8 {
        give(&other, "emergency-stop");
        assert_eq!(dispatch(0.001), 409);
        give(&other, "resume");
        eventually("the reserve", || (dispatch(-0.7 * reserve_mw) == 200).then_some(()));
    }
    let limit = || {
        let body = br#"{"w_per_device": 1}"#;
        other.post::<serde_json::Value>("/v1/default-limit?force=true", "application/json", body).ok()
    };
    eventually("a limit", limit);
    assert_eq!(dispatch(-0.7 * reserve_mw), 409);
}

#[test]
fn no_operation_ignores_a_parameter_or_a_body() {
    let cluster = Cluster::start();
    let token = cluster.token("admin");
    let document: serde_json::Value = serde_json::from_str(&cluster.http("GET /openapi.json", "").1).unwrap();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            for query in ["dry_run=true", "force=yes", "force=true&force=false"] {
                let request = format!("{} {}?{query}", method.to_uppercase(), path.replace("{id}", "0"));
                assert_eq!(cluster.http(&request, &token).0, 400, "{request}");
            }
        }
    }
    assert_eq!(post(&cluster, &token, "regions/all/disarm", "a", r#"{"regions": [1]}"#), 400);
    assert_eq!(cluster.run("audit").trim(), "No order has been given.");
    assert_eq!(post(&cluster, &token, "regions/all/disarm?force=true", "b", "null"), 200);
}
