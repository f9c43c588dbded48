//! A fleet behind concentrators and its two relays in virtual time, with the real devices, reception and dispatch.
//!
//! Each device stands for a hundred, so all work takes about a hundred times as long as in a real relay. Each relay then has the two
//! million devices that it has in `drills/worst-day.toml`.

#[path = "overload/lossy.rs"]
mod lossy;

use std::collections::{BTreeMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nordlicht_core::message::control::Purpose;
use nordlicht_core::settings::Droop;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, NodeInfo, NodeState, Placement, Role, Roster, Settings};
use nordlicht_device::{Device, DeviceTime, Held, Host, Path, Provision, Stop};
use nordlicht_relay::{Dispatch, Reception};
use nordlicht_wire::{
    Ack, Anchor, Batch, Claim, Class, Command, CommandHead, Counted, Credit, Epoch, Fence, Hello, Key, Kind,
    MAX_DATAGRAM, MasterKey, Reading, Seat, SigningKey, State, Values, Verdict, Welcome,
};

const KEY: MasterKey = MasterKey([3; 32]);
const FEEDERS: u32 = 40;
const ON_A_FEEDER: u32 = 500;
const DEVICES: u32 = FEEDERS * ON_A_FEEDER;
/// What a hundred of each cost a relay's thread, in µs: a datagram, a frame in a bundle, and a welcome either way.
const RECEIVING_US: [u64; 2] = [90, 5];
const WELCOMING_US: [u64; 2] = [350, 250];
/// Of that, what checking a hundred hellos costs. A direct one may be checked though it is shed.
const CHECKING_US: u64 = 40;
/// What a hundred copies of a command cost its four senders together.
const COPY_US: u64 = 70;
/// The datagrams that a socket holds.
const QUEUE: usize = 300;
/// Either way, between a device and a server.
const LINK_MS: u64 = 8;
const START_US: u64 = 1_800_000_000_000_000;
/// By then all devices have booted and attached.
const STEADY_S: u64 = 30;

/// A relay's port is its number, and its boot one more.
fn server(index: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, index).into()
}

/// A device's own address, or its concentrator's.
fn sender(device: u32, bundled: bool) -> SocketAddr {
    (Ipv4Addr::from_bits(if bundled { device / ON_A_FEEDER } else { device }), u16::from(bundled)).into()
}

fn listeners(address: SocketAddr) -> Range<u32> {
    let SocketAddr::V4(address) = address else { unreachable!() };
    let (number, count) = (address.ip().to_bits(), if address.port() == 1 { ON_A_FEEDER } else { 1 });
    number * count..(number + 1) * count
}

fn seat(device: u32) -> Seat {
    Seat { feeder: (device / ON_A_FEEDER) as u16, index: device % ON_A_FEEDER }
}

/// A hello with its relay, and whether it is bundled.
type Sent = (u16, bool, Vec<u8>);

/// What one device sends.
#[derive(Default)]
struct Wires {
    now: DeviceTime,
    hellos: Vec<Sent>,
    readings: Vec<Reading>,
}

impl Host for Wires {
    fn now(&mut self) -> DeviceTime {
        self.now
    }

    fn measure(&mut self) -> Option<Values> {
        Some(Values::new(100, 50_000, State::new(Class::Battery, true, 0)))
    }

    fn send(&mut self, path: Path<'_>, frame: &[u8]) {
        self.readings.extend(Batch::open(frame, &Key([1; 16])).iter().flat_map(Batch::readings));
        if frame[0] & 0xF0 == Kind::Hello as u8 {
            self.hellos.push((path.server.port(), path.bundled, frame.to_vec()));
        }
    }

    fn send_reading(&mut self, _: Path<'_>, reading: &Reading, _: &Key) {
        self.readings.push(*reading);
    }

    fn flashed_relay(&self, number: u32) -> SocketAddr {
        server(number as u16 % 2)
    }

    fn save_stop(&mut self, _: Stop) {}

    fn is_signed(&mut self, _: &Command<'_>) -> bool {
        true
    }
}

struct Relay {
    reception: Reception,
    dispatch: Dispatch,
    /// Each hello with its device, and whether it is bundled.
    queue: VecDeque<(u32, bool, Vec<u8>)>,
    queued_us: u64,
    /// Until when its reception and its senders are busy.
    busy_us: [u64; 2],
    /// By roll, the last ticket that it has given. Commands count them all.
    tickets: BTreeMap<u32, u32>,
}

impl Relay {
    fn new(index: u16) -> Self {
        let nodes = [Role::Gateway, Role::Relay].into_iter().flat_map(|role| [role.node(0), role.node(1)]);
        let info = |index| {
            let public = Some(server(index));
            NodeInfo { peer: server(index), public, site: String::new(), state: NodeState::Up }
        };
        let map = ClusterMap {
            version: 1,
            nodes: nodes.map(|node| (node, info(node.index))).collect(),
            placements: vec![Placement { epoch: 1, owner: 0, copy: 1, relays: [0, 1] }; FEEDERS as usize],
            owners: Vec::new(),
            roster_version: 1,
            settings: Settings::new(1, Droop::default()),
        };
        // So many more are enrolled that as few vote as in the whole fleet.
        let enrolled = [vec![ON_A_FEEDER; FEEDERS as usize], vec![1_000_000]].concat();
        let mut reception = Reception::new(Role::Relay.node(index), u64::from(index) + 1, KEY);
        reception.configure(&Arc::new(map), &Arc::new(Roster::numbered(&enrolled, 1)));
        let dispatch = Dispatch::new(u64::from(index) + 1);
        Self {
            reception,
            dispatch,
            queue: VecDeque::new(),
            queued_us: 0,
            busy_us: [0; 2],
            tickets: BTreeMap::new(),
        }
    }

    fn on_hello(&mut self, device: u32, bundled: bool, frame: Vec<u8>) {
        if self.queued_us < QUEUE as u64 * RECEIVING_US[0] {
            self.queued_us += RECEIVING_US[usize::from(bundled)];
            self.queue.push_back((device, bundled, frame));
        }
    }

    /// Works for a millisecond.
    fn run(&mut self, ms: u64, mut send: impl FnMut(Range<u32>, Bytes)) {
        self.busy_us = self.busy_us.map(|us| us.max(ms * 1000));
        while self.busy_us[0] < (ms + 1) * 1000 {
            let (now, time) = (Mono(self.busy_us[0]), ClusterTime(START_US + self.busy_us[0]));
            self.reception.on_batch(now, self.queue.len() > 1);
            let Some((device, bundled, frame)) = self.queue.pop_front() else { break };
            let mut replies = Vec::new();
            let arrival = (sender(device, bundled), Duration::ZERO, &frame[..]);
            self.reception.on_datagram(now, time, arrival, |it| replies.push(Bytes::copy_from_slice(it)));
            let found = (Hello::peek(&frame).unwrap().device, Some(seat(device)));
            self.reception.on_found(now, time, found, |_, it| replies.push(Bytes::copy_from_slice(it)));
            self.queued_us -= RECEIVING_US[usize::from(bundled)];
            self.busy_us[0] += RECEIVING_US[usize::from(bundled)];
            if replies.is_empty() && !bundled {
                self.busy_us[0] += CHECKING_US;
            }
            for welcome in replies {
                let place = Welcome::open(&welcome, &KEY.device_key(device)).unwrap().place;
                self.tickets.extend(place.and_then(|it| it.ticket).map(|it| (it.roll, it.number)));
                self.busy_us[0] += WELCOMING_US[usize::from(bundled)];
                send(device..device + 1, welcome);
            }
        }
        let now = Mono(ms * 1000);
        self.reception.tick(now, &mut Default::default());
        self.dispatch.update(self.reception.updates(now));
        while self.busy_us[1] < (ms + 1) * 1000
            && let Some(batch) = self.dispatch.next_batch(now)
        {
            for address in batch.addresses() {
                self.busy_us[1] += COPY_US;
                send(listeners(address), batch.signed.clone());
            }
        }
    }
}

fn command(ms: u64, relays: &[Relay]) -> Bytes {
    let head = CommandHead {
        last_feeder: u16::MAX,
        fence: Fence { epoch: Epoch(1), seq: ms },
        classes: 1,
        quota: 16,
        hold_ms: 2000,
        accept_us: 200_000,
        ..CommandHead::default()
    };
    let anchors = [9, 1, 2].map(|clock| Anchor { clock, issued: Mono(ms * 1000), slack_us: 1000 });
    let tickets = relays.iter().flat_map(|relay| &relay.tickets);
    let counted = Vec::from_iter(tickets.map(|(&roll, &up_to)| Counted { roll, up_to }));
    let key = SigningKey::from_bytes(&[1; 32]);
    Bytes::copy_from_slice(Command::sign(&head, &anchors, &[], &counted, &key, &mut [0; MAX_DATAGRAM]))
}

/// When no gateway acks, when both relays stand still, and when the first concentrator is dead, in seconds after the
/// fleet is steady.
#[derive(Clone, Default)]
struct Faults {
    gateways: Range<u64>,
    relays: Range<u64>,
    concentrator: Range<u64>,
}

/// The fleet at the end of a second.
#[derive(Debug)]
struct Second {
    hellos: usize,
    /// Those to which a relay sends commands, those that send their readings direct, and those in their defaults.
    listeners: usize,
    direct: usize,
    reverted: usize,
}

fn boot(id: u32, has_concentrator: bool) -> Device<VecDeque<Held>> {
    let (telemetry_key, control_key) = (Key([1; 16]), KEY.device_key(id));
    let provision = Provision {
        id,
        telemetry_key,
        control_key,
        has_concentrator,
        claim: Claim { up_w: 3000, down_w: 3000, ..Claim::default() },
        stop: Stop::default(),
    };
    let at = DeviceTime(u64::from(id.wrapping_mul(0x9E37_79B1) % 20_000) * 1000);
    Device::boot(&provision, 1, at, VecDeque::<Held>::new())
}

fn acknowledge(device: &mut Device<VecDeque<Held>>, reading: &Reading, wires: &mut Wires) {
    let ack = Ack::of(&reading.head, reading.print(), Verdict::Saved, Credit::whole(4));
    device.receive(wires.now, &ack.seal(&Key([1; 16]), 0), wires);
}

/// From when the fleet is steady.
fn run(faults: &Faults, seconds: u64) -> Vec<Second> {
    let (mut devices, mut relays) =
        (Vec::from_iter((0..DEVICES).map(|id| boot(id, true))), [0, 1].map(Relay::new));
    let mut wakes = BTreeMap::<u64, Vec<u32>>::new();
    (0..).zip(&devices).for_each(|(id, it)| wakes.entry(wake_ms(it, 0)).or_default().push(id));
    let mut down = BTreeMap::<u64, Vec<(Range<u32>, Bytes)>>::new();
    let mut up = BTreeMap::<u64, Vec<(u32, Sent)>>::new();
    let (mut wires, mut trace, mut hellos) = (Wires::default(), Vec::new(), 0);
    for ms in 0..(STEADY_S + seconds) * 1000 {
        let is_on =
            |fault: &Range<u64>| (ms / 1000).checked_sub(STEADY_S).is_some_and(|s| fault.contains(&s));
        let is_cut = |id: u32, bundled: bool| bundled && id < ON_A_FEEDER && is_on(&faults.concentrator);
        let now = DeviceTime(ms * 1000);
        wires.now = now;
        let mut send_up = |id: u32, wires: &mut Wires| {
            hellos += wires.hellos.len();
            let passed = wires.hellos.drain(..).filter(|hello| !is_cut(id, hello.1));
            passed.for_each(|hello| up.entry(ms + LINK_MS).or_default().push((id, hello)));
        };
        for (ids, datagram) in down.remove(&ms).unwrap_or_default() {
            for id in ids.clone().filter(|&id| !is_cut(id, ids.len() > 1)) {
                let device = &mut devices[id as usize];
                let before = wake_ms(device, ms);
                device.receive(now, &datagram, &mut wires);
                if wake_ms(device, ms) != before {
                    wakes.entry(wake_ms(device, ms)).or_default().push(id);
                }
                send_up(id, &mut wires);
            }
        }
        for id in wakes.remove(&ms).unwrap_or_default() {
            let device = &mut devices[id as usize];
            if device.next_wake() > now {
                continue;
            }
            device.wake(now, &mut wires);
            wakes.entry(wake_ms(device, ms + 1)).or_default().push(id);
            let is_bundled = device.attachment().is_some_and(|(_, path)| path.bundled);
            for reading in std::mem::take(&mut wires.readings) {
                if !is_on(&faults.gateways) && !is_cut(id, is_bundled) {
                    acknowledge(device, &reading, &mut wires);
                }
            }
            send_up(id, &mut wires);
        }
        for (id, (relay, bundled, frame)) in up.remove(&ms).unwrap_or_default() {
            relays[usize::from(relay)].on_hello(id, bundled, frame);
        }
        let renewal = (ms % 315 == 1).then(|| command(ms, &relays));
        for relay in relays.iter_mut().filter(|_| !is_on(&faults.relays)) {
            if let Some(renewal) = &renewal {
                relay.dispatch.push(Mono(now.0), renewal.clone(), Purpose::RENEWAL, &[]);
            }
            relay.run(ms, |ids, datagram| down.entry(ms + LINK_MS).or_default().push((ids, datagram)));
        }
        if ms % 1000 == 999 {
            let is_direct = |it: &&Device<_>| it.attachment().is_some_and(|(_, path)| !path.bundled);
            trace.push(Second {
                hellos: std::mem::take(&mut hellos),
                listeners: relays[0].dispatch.lists(Mono(now.0)).iter().map(|(_, all)| all.len()).sum(),
                direct: devices.iter().filter(is_direct).count(),
                reverted: devices.iter().filter(|it| it.order(now).is_none()).count(),
            });
        }
    }
    trace.split_off(STEADY_S as usize)
}

/// The millisecond from `ms` on in which a device wakes next.
fn wake_ms(device: &Device<VecDeque<Held>>, ms: u64) -> u64 {
    device.next_wake().0.div_ceil(1000).max(ms)
}

/// Routine greetings are a twentieth of the fleet each second.
fn assert_calm(trace: &[Second]) {
    assert!(trace.iter().all(|it| it.hellos < DEVICES as usize / 10 && it.reverted == 0), "{trace:?}");
}

#[test]
fn an_outage_of_the_gateways_does_not_drive_devices_past_their_concentrators() {
    let trace = run(&Faults { gateways: 1..21, ..Faults::default() }, 34);
    let is_kept = |it: &Second| 40 * it.listeners.max(it.direct) < DEVICES as usize && it.reverted == 0;
    assert!(trace.iter().all(is_kept), "{trace:?}");
    assert_calm(&trace[30..]);
}

#[test]
fn the_greetings_after_a_stall_of_all_servers_die_down() {
    let trace = run(&Faults { gateways: 1..5, relays: 1..5, ..Faults::default() }, 16);
    assert!(trace[4].reverted == DEVICES as usize && trace[6].reverted == 0, "{trace:?}");
    assert_calm(&trace[13..]);
}

#[test]
fn the_devices_of_a_dead_concentrator_go_direct_though_relays_have_just_shed_hellos() {
    let trace = run(&Faults { gateways: 1..5, relays: 1..5, concentrator: 9..99 }, 45);
    assert!(trace[44].direct == ON_A_FEEDER as usize && trace[44].reverted == 0, "{trace:?}");
}

#[test]
fn the_devices_of_a_concentrator_that_dies_in_a_storm_get_commands_within_a_second_of_their_lapse() {
    for (relays, concentrator) in [(5..6, 8..60), (0..0, 15..60)] {
        let trace = run(&Faults { gateways: 1..21, relays, concentrator }, 25);
        assert!(trace[8..].iter().filter(|it| it.reverted > 0).count() <= 1, "{trace:?}");
        assert!(trace.iter().all(|it| it.listeners < 2 * ON_A_FEEDER as usize), "{trace:?}");
    }
}
