//! An order that has succeeded binds every later command, and an abandoned one undoes nothing.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use nordlicht_api::client::Client;
use nordlicht_api::reply::{Basis, Command, Done};
use nordlicht_core::Role;
use nordlicht_wire::Window;

use crate::cluster::{Cluster, eventually, permit, spec};

/// How far a controller's cluster time may be ahead of this machine's wall clock.
const CLOCK_ERROR_MS: u64 = 50;

fn wall_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

/// From both aggregators, since either may have missed some.
fn commands_since(client: &Client, ms: u64) -> Vec<Command> {
    let of = |index| {
        client.only(index).command_pages(Window::of_ms(ms)..Window::NEVER).flatten().collect::<Vec<_>>()
    };
    (0..2).flat_map(of).flat_map(|page| page.commands).filter(|command| command.time >= ms).collect()
}

/// `TRIES` sets how often.
#[test]
fn a_standby_that_slept_through_the_stop_does_not_undo_it() {
    let (_permit, mut cluster) = (permit(), Cluster::with_devices());
    let client = cluster.client();
    for round in 0..std::env::var("TRIES").map_or(2, |tries| tries.parse().unwrap()) {
        let (leader, [sleeper, other]) =
            (cluster.leader(), [round % 2, 1 - round % 2].map(|it| Role::Controller.node(it)));
        cluster.signal(sleeper, SIGSTOP);
        std::thread::sleep(Duration::from_secs(2));
        cluster.run("emergency-stop");
        let stopped = wall_ms() + CLOCK_ERROR_MS;
        // So that no command of the woken controller is left out.
        std::thread::sleep(Duration::from_millis(2 * CLOCK_ERROR_MS));
        [other, leader].into_iter().for_each(|node| cluster.kill(node));
        cluster.signal(sleeper, SIGCONT);
        let commands = eventually("the woken controller's commands", || {
            let commands = commands_since(&client, stopped);
            let has = |region| {
                commands.iter().filter(|it| (it.region, it.controller) == (region, sleeper.index)).count() > 4
            };
            (has(0) && has(1)).then_some(commands)
        });
        let armed: Vec<_> = commands.iter().filter(|command| command.basis != Basis::EmergencyStop).collect();
        assert!(armed.is_empty(), "in round {round}, after {stopped}: {armed:?}");
        cluster.start_all();
        cluster.run("resume");
        cluster.await_status("the resume", |status| {
            status.regions.iter().all(|region| region.basis == Some(Basis::Droop))
        });
    }
}

/// Sends an order as a plain HTTP client does, and leaves the reply unread.
fn send(url: &str, token: &str, path: &str, headers: &str, body: &str) -> std::io::Result<TcpStream> {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://"))?;
    let head = format!("Authorization: Bearer {token}\r\n{headers}Content-Length: {}", body.len());
    stream.write_all(format!("POST /v1/{path} HTTP/1.0\r\n{head}\r\n\r\n{body}").as_bytes())?;
    Ok(stream)
}

fn status_of(mut stream: TcpStream, patience: Duration) -> Option<u16> {
    let mut head = [0; 12];
    stream.set_read_timeout(Some(patience)).and_then(|()| stream.read_exact(&mut head)).ok()?;
    str::from_utf8(&head[9..]).ok()?.parse().ok()
}

#[test]
fn a_resume_at_a_stalled_aggregator_does_not_lift_a_later_stop() {
    let (_permit, cluster) = (permit(), Cluster::start(&spec()));
    let (client, token, stalled) =
        (cluster.client(), cluster.run("token --role operator"), Role::Aggregator.node(0));
    let stop = || client.only(1).post::<Done>("/v1/emergency-stop", "application/json", b"").unwrap();
    let resume = |headers: &str| send(&client.urls()[0], token.trim(), "resume", headers, "").unwrap();
    let seen = stop().map_version;
    cluster.signal(stalled, SIGSTOP);
    // One client gives up, and the other waits on.
    let header = format!("If-Match: \"{seen}\"\r\n");
    drop(resume(&header));
    let waiting = resume(&header);
    stop();
    cluster.signal(stalled, SIGCONT);
    assert_eq!(status_of(waiting, Duration::from_secs(60)), Some(412));
    eventually("the woken aggregator", || {
        client.only(0).post::<Done>("/v1/regions/0/arm", "application/json", b"").ok()
    });
    assert_eq!(cluster.audit(), ["emergency stop", "emergency stop", "arm region 0"]);
}

/// One setpoint, which its activation in thousandths tells from all others.
#[derive(Debug)]
struct Call {
    value: u32,
    began: u64,
    ended: u64,
    succeeded: bool,
}

/// `ROUNDS` sets how many faults there are.
#[test]
fn the_history_of_clients_under_faults_is_linearizable() {
    let (_permit, mut cluster) = (permit(), Cluster::with_devices());
    let (client, token, began) = (cluster.client(), cluster.run("token --role operator"), wall_ms());
    let (next, done) = (AtomicU32::new(1), AtomicBool::new(false));
    let give_orders = |number: usize| {
        let mut calls = Vec::new();
        while !done.load(Relaxed)
            && let value @ ..1000 = next.fetch_add(1, Relaxed)
        {
            let (body, began) =
                (format!(r#"{{"activation": {}, "for_s": 3600}}"#, f64::from(value) / 1000.0), wall_ms());
            let succeeded = match client.urls().get(number) {
                Some(url) => {
                    let sent = send(url, token.trim(), "regions/0/setpoint", "", &body);
                    sent.ok().and_then(|stream| status_of(stream, Duration::from_millis(400))) == Some(200)
                }
                None => {
                    client.post::<Done>("/v1/regions/0/setpoint", "application/json", body.as_bytes()).is_ok()
                }
            };
            calls.push(Call { value, began, ended: wall_ms(), succeeded });
            std::thread::sleep(Duration::from_millis(150));
        }
        calls
    };
    let calls: Vec<Call> = std::thread::scope(|threads| {
        // Two impatient plain clients, each with its own aggregator, and the subcommands' client.
        let clients = [0, 1, 2].map(|number| threads.spawn(move || give_orders(number)));
        let roles = [Role::Aggregator, Role::Coordinator, Role::Controller];
        for round in 0..std::env::var("ROUNDS").map_or(9, |rounds| rounds.parse().unwrap()) {
            let victims =
                [roles[round % 3], roles[(round + 1) % 3]].map(|role| role.node((round / 2 % 2) as u16));
            cluster.signal(victims[0], SIGSTOP);
            std::thread::sleep(Duration::from_millis(700));
            if victims[1].role != Role::Aggregator {
                cluster.kill(victims[1]);
                cluster.start_node(victims[1]);
            }
            cluster.signal(victims[0], SIGCONT);
            std::thread::sleep(Duration::from_millis(900));
        }
        done.store(true, Relaxed);
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });

    cluster.await_running();
    let thousandths = |activation: f64| (activation * 1000.0).round() as u32;
    let log: Vec<u32> = cluster
        .audit()
        .iter()
        .map(|order| thousandths(order.split(' ').nth(1).unwrap().parse().unwrap()))
        .collect();
    let place = |value| log.iter().position(|logged| *logged == value);
    for call in &calls {
        let times = log.iter().filter(|value| **value == call.value).count();
        assert!(times == 1 || times == 0 && !call.succeeded, "{call:?} was carried out {times} times");
        for later in calls.iter().filter(|later| later.began > call.ended && place(later.value).is_some()) {
            assert!(place(call.value) < place(later.value), "{call:?} undid {later:?}");
        }
    }
    let commands: Vec<_> = commands_since(&client, began).into_iter().filter(|it| it.region == 0).collect();
    for command in &commands {
        let rests_on = place(thousandths(command.activation)).filter(|_| command.basis == Basis::Manual);
        for call in calls.iter().filter(|call| call.succeeded && call.ended + CLOCK_ERROR_MS < command.time) {
            assert!(rests_on >= place(call.value), "{command:?} came after {call:?}");
        }
    }
    let succeeded = calls.iter().filter(|call| call.succeeded).count();
    println!(
        "{succeeded} of {} orders succeeded, {} were carried out, {} commands",
        calls.len(),
        log.len(),
        commands.len()
    );
    assert!(
        succeeded > 0 && succeeded < calls.len() && commands.iter().any(|it| it.epoch != commands[0].epoch)
    );
}
