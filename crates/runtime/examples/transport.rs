//! Measures the transport on loopback: `cargo run --release -p nordlicht-runtime --example transport`.
//!
//! `-- outage` instead reports gaps in a steady stream of bulk messages for 30 s, while you break the network.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::time::{ClockId, clock_gettime};
use nordlicht_core::disk::Disk;
use nordlicht_core::message::lease::{LeaseMessage, Request};
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{Message, Mono, Role};
use nordlicht_runtime::{
    ClusterSpec, Counts, DeviceSocket, Faults, Fleet, Node, NodeConfig, RealDisk, RecvBatch, SendBatch,
    Waker, provision, true_monotonic_us,
};

const SECOND: Duration = Duration::from_secs(1);

fn main() -> Result<()> {
    let counts = Counts { gateways: 2, aggregators: 1, controllers: 1, relays: 1, coordinators: 1 };
    let spec = ClusterSpec { drill: true, ..ClusterSpec::loopback(counts, Fleet::numbered(vec![1], 1))? };
    let folder = tempfile::tempdir()?;
    let dir = provision(&spec, folder.path())?;
    let start = |role: Role| Node::start(&NodeConfig::load(&dir.config_path(role.node(0)))?);
    let (mut near, mut far) = (start(Role::Gateway)?, start(Role::Coordinator)?);
    if std::env::args().any(|argument| argument == "outage") {
        outage(&near, &mut far);
        return Ok(());
    }

    println!("bytes  way                 send ns  receive ns");
    for size in [48, 1200] {
        plain(size)?;
        for run in [1, 2, 4, 16, 48] {
            batched(size, run)?;
        }
    }
    for own_sockets in [false, true, false, true, false, true] {
        fan_out(own_sockets)?;
    }
    let (waker, wakes) = (Waker::new()?, 1000);
    let used = cpu(|| (0..wakes).for_each(|_| waker.wait(Duration::from_millis(1), &[])));
    println!("a timed wake-up: {:.1?} of CPU", used / wakes);

    let urgent = Message::Lease(LeaseMessage::Request(Request {
        boot: 1,
        sent: Mono(0),
        stamp: None,
        settings: 0,
        asks: Vec::new(),
    }));
    round_trips("urgent", &urgent, 2000, &mut near, &mut far);
    for (bytes, count) in [(100, 2000), (16 << 10, 2000), (1 << 20, 200)] {
        round_trips(&format!("bulk, {bytes} bytes"), &bulk(bytes), count, &mut near, &mut far);
    }
    println!("two idle nodes: {:.1?} of CPU in 3 s", cpu(|| near.wait(3 * SECOND, &[])));

    commits("real", &RealDisk::open(&folder.path().join("real"))?)?;
    commits("drill", &*near.disk())?;
    let mut delays = Vec::new();
    for step in 1..=200 {
        let (wall, ordered) = (near.wall().0, Instant::now());
        dir.drill_control(near.id).set(&Faults { wall_step_us: step << 32, ..Faults::default() })?;
        while near.wall().0 < wall + (1 << 32) {
            std::thread::yield_now();
        }
        delays.push(ordered.elapsed());
    }
    println!("a fault takes effect: {}", quantiles(delays));
    Ok(())
}

/// The whole process's CPU time during `work`.
fn cpu(work: impl FnOnce()) -> Duration {
    let now =
        || Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).expect("Linux has this clock"));
    let before = now();
    work();
    now() - before
}

fn quantiles(mut times: Vec<Duration>) -> String {
    times.sort();
    format!("p50 {:.0?}, p99 {:.0?}", times[times.len() / 2], times[times.len() * 99 / 100])
}

fn bulk(bytes: usize) -> Message {
    Message::Query(QueryMessage::Page {
        id: 0,
        blocks: vec![vec![1; bytes].into()],
        origins: Vec::new(),
        next: None,
    })
}

const BURST: usize = 960;

/// One thread sends a burst and then receives it, so no wake-up is counted.
fn bursts(size: usize, way: &str, mut send: impl FnMut(), mut receive: impl FnMut()) {
    let (rounds, mut used) = (300, [Duration::ZERO; 2]);
    for _ in 0..rounds {
        used[0] += cpu(&mut send);
        used[1] += cpu(&mut receive);
    }
    let [sending, receiving] = used.map(|time| time.as_nanos() / (rounds * BURST as u128));
    println!("{size:>5}  {way:<19}{sending:>8}{receiving:>12}");
}

fn plain(size: usize) -> Result<()> {
    let (sender, receiver) = (UdpSocket::bind("127.0.0.1:0")?, UdpSocket::bind("127.0.0.1:0")?);
    socket2::SockRef::from(&receiver).set_recv_buffer_size(4 << 20)?;
    receiver.set_nonblocking(true)?;
    let (to, datagram, mut buffer) = (receiver.local_addr()?, vec![0; size], [0; 1500]);
    let send = || (0..BURST).for_each(|_| assert!(sender.send_to(&datagram, to).is_ok()));
    let receive = || (0..BURST).for_each(|_| assert!(receiver.recv_from(&mut buffer).is_ok()));
    bursts(size, "one call each", send, receive);
    Ok(())
}

/// The destination changes after every `run` datagrams.
fn batched(size: usize, run: usize) -> Result<()> {
    let bind = || DeviceSocket::bind(SocketAddr::from(([127, 0, 0, 1], 0)));
    let (sender, receivers) = (bind()?, [bind()?, bind()?]);
    let (datagram, mut out, mut arrived) = (vec![0; size], SendBatch::default(), RecvBatch::new(64));
    let send = || {
        (0..BURST).for_each(|n| out.push(receivers[n / run % 2].local_addr(), &datagram));
        sender.send(&mut out);
    };
    let receive = || {
        let mut count = 0;
        for receiver in &receivers {
            while receiver.recv(&mut arrived) > 0 {
                count += arrived.len();
            }
        }
        assert_eq!(count, BURST);
    };
    bursts(size, &format!("batched, runs of {run}"), send, receive);
    Ok(())
}

/// Four threads send from one address, each to a receiver of its own.
fn fan_out(own_sockets: bool) -> Result<()> {
    let bind = || DeviceSocket::bind(SocketAddr::from(([127, 0, 0, 1], 0)));
    let (relay, rounds) = (bind()?, 100);
    let pair = |_| Ok((if own_sockets { relay.sender()? } else { relay.clone() }, bind()?));
    let pairs = (0..4).map(pair).collect::<Result<Vec<_>>>()?;
    let run = |(sender, receiver): &(DeviceSocket, DeviceSocket)| {
        let mut arrived = RecvBatch::new(64);
        for _ in 0..rounds {
            sender.send_to_many(&[0; 150], [receiver.local_addr(); BURST]);
            while receiver.recv(&mut arrived) > 0 {}
        }
    };
    let used =
        cpu(|| std::thread::scope(|scope| pairs.iter().for_each(|pair| drop(scope.spawn(|| run(pair))))));
    println!(
        "four senders, own sockets {own_sockets}: {:?} to send and receive",
        used / (4 * rounds * BURST as u32)
    );
    Ok(())
}

fn next(node: &mut Node) -> Message {
    loop {
        match node.try_recv() {
            Some((_, message)) => return message,
            None => node.wait(SECOND, &[]),
        }
    }
}

/// A pause before each lets every thread fall asleep, as it does between real messages.
fn round_trips(name: &str, message: &Message, count: u32, near: &mut Node, far: &mut Node) {
    let (near_id, far_id, mut times) = (near.id, far.id, Vec::new());
    let pause = || std::thread::sleep(Duration::from_micros(500));
    let pauses = cpu(|| (0..count).for_each(|_| pause()));
    let used = cpu(|| {
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for _ in 0..count {
                    let echoed = next(far);
                    far.send(near_id, &echoed);
                }
            });
            for _ in 0..count {
                pause();
                let start = Instant::now();
                near.send(far_id, message);
                next(near);
                times.push(start.elapsed());
            }
        });
    });
    let each = used.saturating_sub(pauses) / (2 * count);
    println!("{name}: round trip {}; {each:.1?} of CPU for a message, both ends", quantiles(times));
}

fn commits(name: &str, disk: &dyn Disk) -> Result<()> {
    let (file, block, count) = (disk.create("log")?, vec![1; 256 << 10], 300);
    let commit = |n| file.write_all_at(&block, u64::from(n) * block.len() as u64).and_then(|()| file.sync());
    let mut outcome = Ok(());
    println!(
        "{name} disk, 256 KiB and a sync: {:.0?} of CPU",
        cpu(|| outcome = (0..count).try_for_each(commit)) / count
    );
    Ok(outcome?)
}

fn outage(sender: &Node, receiver: &mut Node) {
    let (start, mut heard) = (Instant::now(), Instant::now());
    while start.elapsed() < 30 * SECOND {
        sender.send(receiver.id, &bulk(100));
        std::thread::sleep(Duration::from_millis(10));
        while receiver.try_recv().is_some() {
            let gap = std::mem::replace(&mut heard, Instant::now()).elapsed();
            if gap > Duration::from_millis(100) {
                println!("a gap of {gap:.0?} ended at {} ms", true_monotonic_us() / 1000);
            }
        }
    }
}
