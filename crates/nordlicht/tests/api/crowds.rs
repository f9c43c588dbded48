//! More clients than an aggregator has room for, and clients that read slowly or not at all.

use std::io::{Read, Write};
use std::net::TcpStream;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::socket::{setsockopt, sockopt};
use nordlicht_api::reply::LiveEvent;

use crate::cluster::{Cluster, eventually};

/// Unlike [`Cluster::send`], it asks to keep the connection.
fn connect(cluster: &Cluster, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(cluster.client.urls()[0].trim_start_matches("http://")).unwrap();
    _ = stream.write_all(text.as_bytes());
    stream
}

fn status(stream: &mut TcpStream) -> u16 {
    let mut line = [0; 12];
    stream.read_exact(&mut line).unwrap();
    String::from_utf8_lossy(&line[9..]).parse().unwrap()
}

#[test]
fn no_crowd_locks_others_out() {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most, most).unwrap();
    let cluster = Cluster::start();
    let [greedy, viewer, operator] = ["analyst", "viewer", "operator"].map(|role| cluster.token(role));
    let head =
        |request: &str, token: &str| format!("{request} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n");
    let crowds = [
        head("GET /v1/feeders/live", &greedy) + "\r\n",
        head("GET /v1/status", &greedy) + "\r\n",
        head("POST /v1/regions/0/setpoint", &operator) + "Content-Length: 99\r\n\r\n{",
        "GET /v1/sta".to_owned(),
        String::new(),
    ];
    for text in crowds {
        let _crowd: Vec<_> = (0..1200).map(|_| connect(&cluster, &text)).collect();
        let (code, done) = cluster.http("POST /v1/emergency-stop", &operator);
        assert_eq!(code, 200, "{text}");
        let version = &serde_json::from_str::<serde_json::Value>(&done).unwrap()["map_version"];
        let resume = format!("POST /v1/resume\r\nIf-Match: \"{version}\"");
        assert_eq!(cluster.http(&resume, &cluster.token("operator")).0, 200, "{text}");
        assert_eq!(cluster.http("GET /v1/regions/windows", &viewer).0, 200, "{text}");
        assert_eq!(status(&mut cluster.send("GET /v1/regions/live", &viewer)), 200, "{text}");
    }
}

#[test]
fn a_live_stream_that_is_read_slowly_skips_ahead_or_ends() {
    let cluster = Cluster::start();
    let mut stream = cluster.send("GET /v1/feeders/live", &cluster.token("analyst"));
    setsockopt(&stream, sockopt::RcvBuf, &(16 << 10)).unwrap();
    let (mut text, mut piece) = (String::new(), [0; 512]);
    // Of each whole event: when its window ended, and whether it holds no earlier one.
    let events = |text: &str| -> Vec<(u64, bool)> {
        let lines = text.lines().filter_map(|line| line.strip_prefix("data: "));
        let events = lines.filter_map(|line| serde_json::from_str::<LiveEvent>(line).ok());
        events
            .map(|it| (it.window_end, it.windows.iter().all(|one| one.window_end == it.window_end)))
            .collect()
    };
    // About a quarter of what is sent.
    eventually("the stream to give up on what has passed", || {
        let count = stream.read(&mut piece).unwrap_or(0);
        text += std::str::from_utf8(&piece[..count]).unwrap();
        let has_skipped = events(&text).windows(2).any(|pair| pair[1].0 - pair[0].0 > 2000 && pair[1].1);
        (count == 0 || has_skipped).then_some(())
    });
}
