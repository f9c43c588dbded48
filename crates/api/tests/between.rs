//! The client, with proxies, load balancers and firewalls between it and the aggregators.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use nordlicht_api::client::{Client, Error, Scope};
use nordlicht_api::reply::Done;

const STOP: &str = "/v1/emergency-stop";
/// As an aggregator of 0.5 writes them.
const DONE: &str = "200 OK\r\ncluster-time: 5\r\n\r\n{\"map_version\": 7}";
const NOT_FOUND: &str = "404 Not Found\r\ncluster-time: 5\r\n\r\n{\"error\": \"no such region\"}";
const BAD_TOKEN: &str = "401 Unauthorized\r\nanswered-by: aggregator:0\r\n\r\n{\"error\": \"forged\"}";
const BUSY: &str = "503 Service Unavailable\r\nconnection: close\r\n\r\n{\"error\": \"busy\"}";

/// A server on loopback. `reply` gets a connection's number and a request's head, and may leave it unanswered.
fn serve(reply: impl Fn(usize, &str) -> Option<&'static str> + Send + Sync + 'static) -> String {
    let (listener, reply) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(reply));
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for (number, stream) in listener.incoming().map(Result::unwrap).enumerate() {
            let reply = reply.clone();
            thread::spawn(move || {
                let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
                while let Some(mut request) = lines.next() {
                    request.extend(lines.by_ref().take_while(|line| !line.is_empty()));
                    if let Some((head, body)) =
                        reply(number, &request).and_then(|it| it.split_once("\r\n\r\n"))
                    {
                        let reply =
                            format!("HTTP/1.1 {head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
                        _ = (&stream).write_all(reply.as_bytes());
                    }
                }
                reply(number, "closed");
            });
        }
    });
    url
}

fn client(replies: &[&'static str]) -> Client {
    Client::new(replies.iter().map(|&reply| serve(move |_, _| Some(reply))).collect(), "token", None).unwrap()
}

fn stop(client: &Client) -> Result<u64, Error> {
    client.post::<Done>(STOP, "application/json", b"").map(|done| done.map_version)
}

fn read(client: &Client) -> Result<u64, Error> {
    client.get::<Done>("/v1/settings").map(|done| done.map_version)
}

#[test]
fn no_reply_of_a_proxy_ends_a_request() {
    for proxy in [
        "404 Not Found\r\n\r\n<html>",
        "403 Forbidden\r\n\r\n{\"error\": \"it looks like an aggregator's\"}",
        "412 Precondition Failed\r\n\r\n",
        "429 Too Many Requests\r\n\r\n",
        "302 Found\r\nlocation: /login\r\n\r\n",
        "200 OK\r\n\r\n<html>",
    ] {
        for request in [stop, read] {
            assert_eq!(request(&client(&[proxy, DONE])).unwrap(), 7, "{proxy}");
            assert!(matches!(request(&client(&[proxy])), Err(Error::Unavailable(_))), "{proxy}");
        }
        assert!(client(&[proxy]).live(Scope::Regions, Duration::from_secs(1)).is_err(), "{proxy}");
    }
}

#[test]
fn an_aggregators_refusal_is_final_except_that_an_order_shows_its_token_to_all() {
    for request in [stop, read] {
        assert!(matches!(request(&client(&[NOT_FOUND, DONE])), Err(Error::Refused { status: 404, .. })));
        assert!(matches!(request(&client(&[BAD_TOKEN, BAD_TOKEN])), Err(Error::Refused { status: 401, .. })));
    }
    assert_eq!(stop(&client(&[BAD_TOKEN, DONE])).unwrap(), 7);
}

#[test]
fn a_stop_gets_through_a_proxy_that_drops_the_aggregators_own_headers() {
    for late in
        ["412 Precondition Failed\r\netag: \"6\"\r\n\r\n", "412 Precondition Failed\r\netag: W/\"6\"\r\n\r\n"]
    {
        let url = serve(move |_, request| {
            Some(if request.contains("if-match: \"6\"") {
                "200 OK\r\n\r\n{\"map_version\": 7}"
            } else {
                late
            })
        });
        assert_eq!(stop(&Client::new(vec![url], "token", None).unwrap()).unwrap(), 7, "{late}");
    }
}

#[test]
fn an_order_takes_no_connection_of_earlier_requests() {
    let asked_on = Arc::new(AtomicUsize::new(0));
    let url = serve({
        let asked_on = asked_on.clone();
        move |connection, request| {
            asked_on.fetch_or(usize::from(request.starts_with("POST")) << connection, SeqCst);
            Some(DONE)
        }
    });
    let client = Client::new(vec![url], "token", None).unwrap();
    assert_eq!([read(&client).unwrap(), stop(&client).unwrap()], [7, 7]);
    assert_eq!(asked_on.load(SeqCst) & 1, 0);
}

#[test]
fn an_order_finds_the_one_sound_aggregator_behind_an_address_and_withdraws_its_other_copies() {
    let (closing, closed) = mpsc::channel();
    let url = serve(move |connection, request| match (connection, request) {
        (0, "closed") => closing.send(()).ok().and(None),
        (0, _) => None,
        (1 | 2, _) => Some(BUSY),
        _ => Some(DONE),
    });
    assert_eq!(stop(&Client::new(vec![url], "token", None).unwrap()).unwrap(), 7);
    closed.recv_timeout(Duration::from_secs(10)).unwrap();
}

#[test]
fn a_read_that_fails_on_an_old_connection_is_tried_on_a_new_one() {
    let requests = AtomicUsize::new(0);
    let url = serve(move |connection, _| {
        let is_dead = connection == 0 && requests.fetch_add(1, SeqCst) > 0;
        (!is_dead).then_some(
            "200 OK\r\ncluster-time: 5\r\n\r\n{\"time\": 5, \"nodes\": [], \"time_is_behind\": false}",
        )
    });
    let client = Client::new(vec![url], "token", None).unwrap();
    assert_eq!([client.nodes().unwrap().time, client.nodes().unwrap().time], [5, 5]);
}
