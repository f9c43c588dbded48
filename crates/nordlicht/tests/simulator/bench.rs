//! A simulator process, and the least servers that keep its devices content.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;
use std::process::{Child, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use nordlicht_record::Part;
use nordlicht_runtime::{DeviceSocket, RecvBatch, true_monotonic_us};
use nordlicht_scenario::{DeviceEffect, Scenario};
use nordlicht_simulator::plan::{Keys, Plan};
use nordlicht_simulator::protocol::{Event, Fault, Live, Order};
use nordlicht_wire::*;

pub const DEVICES: u32 = 200;
const TELEMETRY: MasterKey = MasterKey([1; 32]);
const CONTROL: MasterKey = MasterKey([2; 32]);
const CLUSTER_US: u64 = 1_800_000_000_000_000;

/// What the servers have seen of one device.
#[derive(Clone, Default)]
pub struct Seen {
    /// By sample time.
    pub readings: BTreeMap<u64, Reading>,
    /// By window: when its first reading came.
    pub arrivals_us: BTreeMap<u64, u64>,
    pub repeats: u32,
    pub joins: u32,
    pub source: Option<SocketAddr>,
    /// By relay: where its commands go, and whether that is a concentrator.
    pub subscribed: [Option<(SocketAddr, bool)>; 2],
}

impl Seen {
    pub fn last(&self) -> Reading {
        *self.readings.values().next_back().expect("a steady device has reported")
    }
}

pub struct Bench {
    pub plan: Plan,
    child: Child,
    lines: Receiver<Event>,
    pub events: Vec<Event>,
    pub live: Live,
    /// Two relays, then two gateways.
    sockets: [DeviceSocket; 4],
    batch: RecvBatch,
    pub seen: Vec<Seen>,
    pub rejected: u32,
    pub activation: i16,
    /// When the last command was sent. None follows while it lies ahead.
    pub commanded_us: u64,
    unique: u64,
}

fn signing() -> SigningKey {
    SigningKey::from_bytes(&[3; 32])
}

impl Bench {
    /// `fleet` ends the scenario's `[fleet]` table. It returns once the devices are steady.
    pub fn start(dir: &Path, address: &str, fleet: &str) -> Self {
        let text = format!(
            "seed = 1\nduration_s = 600\n[cluster]\ngateways = 2\naggregators = 1\ncontrollers = 1\nrelays = 2\n\
             coordinators = 3\n[fleet]\ndevices = {DEVICES}\nfeeders = 2\nregions = 1\n{fleet}"
        );
        let sockets = [(); 4].map(|()| DeviceSocket::bind(address.parse().unwrap()).unwrap());
        let plan = Plan {
            scenario: Scenario::parse(&text, Path::new("test.toml")).unwrap(),
            endless: false,
            index: 0,
            host: "test".into(),
            feeders: vec![0, 1],
            max_threads: 2,
            spare_cores: Vec::new(),
            boots_per_s: None,
            relays: vec![sockets[0].local_addr(), sockets[1].local_addr()],
            keys: Keys {
                masters: vec![[TELEMETRY.0, CONTROL.0]],
                command: signing().verifying_key().to_bytes(),
                ..Keys::default()
            },
            flash: dir.join("flash"),
            record: Some(dir.join("record")),
        };
        plan.save(&dir.join("plan.json")).unwrap();
        let mut command = std::process::Command::new("sh");
        // Off IPv4 loopback, this leaves too few sockets for every device to have one.
        command.args(["-c", "ulimit -n 400; exec \"$@\"", "sh", env!("CARGO_BIN_EXE_nordlicht")]);
        command.args(["simulate", "--plan"]).arg(dir.join("plan.json"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let ((sender, lines), stdout) = (channel(), BufReader::new(child.stdout.take().unwrap()));
        std::thread::spawn(move || {
            stdout
                .lines()
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(serde_json::from_str(&line).unwrap()))
        });
        let mut bench = Self {
            plan,
            child,
            lines,
            events: Vec::new(),
            live: Live::default(),
            sockets,
            batch: RecvBatch::new(64),
            seen: vec![Seen::default(); DEVICES as usize],
            rejected: 0,
            activation: 0,
            commanded_us: 0,
            unique: 0,
        };
        bench.until("steady", |bench| bench.events.contains(&Event::Steady));
        bench.order(&Order::Start { zero_us: true_monotonic_us() });
        bench
    }

    pub fn order(&mut self, order: &Order) {
        writeln!(self.child.stdin.as_mut().unwrap(), "{}", serde_json::to_string(order).unwrap()).unwrap();
    }

    /// Stops the simulator, serves nobody for so long, and lets it go on.
    /// Returns a time in which it surely stood still.
    pub fn stall(&self, span: Duration) -> Range<i64> {
        let pid = Pid::from_raw(self.child.id().cast_signed());
        kill(pid, Signal::SIGSTOP).unwrap();
        waitpid(pid, Some(WaitPidFlag::WUNTRACED)).unwrap();
        let from_us = true_monotonic_us() as i64;
        std::thread::sleep(span);
        let until_us = true_monotonic_us() as i64;
        kill(pid, Signal::SIGCONT).unwrap();
        from_us..until_us
    }

    /// Starts a fault, whose id is its first device.
    pub fn begin(&mut self, devices: Range<u32>, effect: DeviceEffect) {
        let (id, devices) = (devices.start, [devices].into_iter().collect());
        self.order(&Order::Begin { id, fault: Fault::Devices { devices, effect } });
    }

    pub fn all(&self, devices: Range<usize>, holds: impl Fn(&Seen) -> bool) -> bool {
        self.seen[devices].iter().all(holds)
    }

    /// Serves the devices until `done`.
    pub fn until(&mut self, what: &str, mut done: impl FnMut(&Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !done(self) {
            assert!(Instant::now() < deadline, "never {what}: {:?}", self.live);
            std::thread::sleep(Duration::from_millis(1));
            self.command();
            for server in 0..4 {
                self.sockets[server].recv(&mut self.batch);
                let datagrams: Vec<_> =
                    self.batch.iter().map(|(from, bytes)| (from, bytes.to_vec())).collect();
                for (from, datagram) in datagrams {
                    for frame in frames(&datagram) {
                        let answer = frame.and_then(|(kind, frame)| self.answer(server, from, kind, frame));
                        match answer {
                            Ok(answer) if answer.is_empty() => {}
                            Ok(answer) => drop(self.sockets[server].send_to(from, &answer)),
                            Err(_) => self.rejected += 1,
                        }
                    }
                }
            }
            for event in self.lines.try_iter() {
                match event {
                    Event::Live(live) => self.live = live,
                    event => self.events.push(event),
                }
            }
        }
    }

    /// Drains the devices, and returns their record.
    pub fn finish(&mut self) -> Part {
        self.order(&Order::StopSampling);
        self.until("drained", |bench| bench.events.contains(&Event::Drained));
        self.order(&Order::Finish);
        self.until("finished", |bench| matches!(bench.events.last(), Some(Event::Finished { .. })));
        assert!(self.child.wait().unwrap().success());
        let Some(Event::Finished { parts }) = self.events.last() else { unreachable!() };
        assert_eq!(parts.len(), 1);
        Part::read(self.plan.record.as_ref().unwrap(), &parts[0]).unwrap()
    }

    fn command(&mut self) {
        let now_us = true_monotonic_us();
        if now_us < self.commanded_us + 200_000 {
            return;
        }
        self.commanded_us = now_us;
        let head = CommandHead {
            region: 0,
            first_feeder: 0,
            last_feeder: 1,
            fence: Fence { epoch: Epoch(1), seq: now_us },
            frequency_mhz: 50_000,
            response: self.activation,
            classes: Class::ALL.map(Class::bit).iter().sum(),
            hold_ms: MAX_HOLD_MS,
            accept_us: 1_000_000,
            ..CommandHead::default()
        };
        let anchors = [1, 2].map(|clock| Anchor { clock, issued: Mono(now_us), slack_us: 0 });
        let buffer = &mut [0; MAX_DATAGRAM];
        let signed = Command::sign(
            &head,
            &anchors,
            &[],
            &[nordlicht_wire::Counted { roll: 1, up_to: 0 }],
            &signing(),
            buffer,
        );
        for relay in 0..2 {
            let mut listeners: Vec<_> = self.seen.iter().filter_map(|seen| seen.subscribed[relay]).collect();
            listeners.sort_unstable();
            listeners.dedup();
            self.sockets[relay].send_to_many(signed, listeners.iter().map(|listener| listener.0));
        }
    }

    fn answer(
        &mut self,
        server: usize,
        from: SocketAddr,
        kind: Kind,
        frame: &[u8],
    ) -> Result<Vec<u8>, Rejected> {
        let fleet = &self.plan.scenario.fleet;
        let device = kind
            .device(frame)
            .or(kind.seat(frame).map(|seat| fleet.device(seat)))
            .ok_or(Rejected::Malformed)?;
        let seen = self.seen.get_mut(device as usize).ok_or(Rejected::Forged)?;
        let (seat, key) = (fleet.seat(device), TELEMETRY.device_key(device));
        self.unique += 1;
        match kind {
            Kind::Hello => {
                let hello = Hello::open(frame, &CONTROL.device_key(device))?;
                seen.subscribed[server] = Some((from, hello.bundled));
                let address = |server: usize| self.sockets[server].local_addr();
                let (relays, gateways) = ([0, 1].map(address), [2, 3].map(address));
                let welcome = Welcome {
                    device,
                    boot: hello.boot,
                    counter: hello.counter,
                    relay_boot: server as u64 + 1,
                    relay_clock: Mono(true_monotonic_us()),
                    cluster_time: ClusterTime(true_monotonic_us() + CLUSTER_US),
                    version: 1,
                    place: Some(Place {
                        ticket: Some(nordlicht_wire::Ticket { roll: 1, number: 0, life_s: 60 }),
                        seat,
                        feeder: seat.feeder,
                        region: 0,
                        rank: u8::MAX,
                        gateways,
                        relays,
                    }),
                };
                Ok(welcome.seal(&CONTROL.device_key(device), self.unique.into()).to_vec())
            }
            Kind::Reading | Kind::Batch => {
                let readings = match kind {
                    Kind::Batch => nordlicht_wire::Batch::open(frame, &key)?.readings().collect(),
                    _ => vec![Reading::open(frame, &key)?],
                };
                seen.source = Some(from);
                let ack = |reading: Reading| {
                    seen.arrivals_us.entry(reading.head.window().0).or_insert_with(true_monotonic_us);
                    if let Some(earlier) = seen.readings.insert(reading.head.time_ms, reading) {
                        assert_eq!(
                            (earlier.head.seat, earlier.head.boot, earlier.print()),
                            (reading.head.seat, reading.head.boot, reading.print())
                        );
                        seen.repeats += 1;
                    }
                    let verdict = if reading.values.is_valid() {
                        Verdict::Saved
                    } else {
                        Verdict::Refused(Refusal::Invalid)
                    };
                    Ack::of(&reading.head, reading.print(), verdict, nordlicht_wire::Credit::whole(20))
                        .seal(&key, 0)
                };
                Ok(readings.into_iter().flat_map(ack).collect())
            }
            _ => {
                Join::open(frame, &key)?;
                seen.joins += 1;
                Ok(Vec::new())
            }
        }
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
