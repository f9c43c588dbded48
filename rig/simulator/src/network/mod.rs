//! Everything between a shard's devices and the servers: links, concentrators and sockets.

mod bundling;
mod commands;
mod concentrator;
mod directory;
mod down;
mod inflow;
mod inlet;
mod line;
mod mailbox;
mod naps;
mod offered;
mod ports;
mod repeats;
mod replays;
mod spreading;
mod stamps;
mod up;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::ensure;
use nordlicht_wire::{Ack, Hello, Welcome};
pub use offered::{Offered, is_for_gateway};

pub use self::commands::{CommandId, Commands, Received, Verifier};
use self::concentrator::{Concentrator, Fate, MAX_PARKED, Packet};
pub use self::directory::Directory;
use self::down::Links;
pub use self::down::{Downlinks, ESTIMATE_STEP_MHZ};
pub use self::inlet::Way;
pub use self::line::{Arrival, Line, NO_CONCENTRATOR, Trips, fault};
pub use self::mailbox::{Letters, Mailbox};
pub use self::naps::Naps;
pub use self::ports::{ADDRESSES, socket_budget};
use self::ports::{MAX_DEVICES, Ports};
use self::spreading::Columns;
pub use self::stamps::{Stamped, Stamps};
pub use self::up::Uplinks;
use crate::plan::Plan;
use crate::protocol::ConcentratorFault;

/// The longest frame on the way up, but for batches, and down.
pub const UP_BYTES: usize = Hello::LEN;
pub const DOWN_BYTES: usize = Welcome::LEN;
pub const ACK_BYTES: usize = Ack::LEN;
/// Packets that cuts may delay at once. Further ones are lost.
const MAX_DELAYED: usize = 1 << 20;

/// A frame on a device's link.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Frame<const N: usize> {
    pub home: u32,
    bytes: [u8; N],
    /// On the way up: an index into the servers, and the concentrator if it goes through one.
    server: u16,
    concentrator: u16,
    /// On the way up: which of the device's addresses it is from, and whether its concentrator may not know.
    address: u8,
    news: bool,
    /// On the way up: its concentrator has already found it to be no [repeat](repeats).
    is_sorted: bool,
    /// How many times it is sent, back to back.
    copies: u8,
    len: u16,
}

impl Frame<0> {
    /// The way from a device through its concentrator.
    #[inline(always)]
    fn through(home: u32, line: &Line, server: u16) -> Self {
        Self { server, concentrator: line.concentrator, address: line.address, ..Self::new(home, &[]) }
    }
}

impl<const N: usize> Frame<N> {
    #[inline(always)]
    fn new(home: u32, frame: &[u8]) -> Self {
        let mut bytes = [0; N];
        match frame.as_array() {
            Some(whole) => bytes = *whole,
            None => bytes[..frame.len()].copy_from_slice(frame),
        }
        Self {
            home,
            server: 0,
            concentrator: NO_CONCENTRATOR,
            address: 0,
            news: false,
            is_sorted: false,
            copies: 1,
            len: frame.len() as u16,
            bytes,
        }
    }

    /// Other bytes on the same way.
    #[inline(always)]
    fn with<const M: usize>(&self, bytes: &[u8]) -> Frame<M> {
        let Self { home, server, concentrator, address, news, is_sorted, copies, .. } = *self;
        Frame { server, concentrator, address, news, is_sorted, copies, ..Frame::new(home, bytes) }
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }
}

/// The far ends of the links.
pub struct Exchange {
    concentrators: Vec<Concentrator>,
    /// By concentrator: when its bundler next has work, and the earliest time at which its inflow can.
    due_us: Vec<u64>,
    sweep_us: Vec<u64>,
    /// The devices that share each socket. Empty on loopback.
    neighbours: Vec<Directory>,
    /// By due time and serial number: a packet and its concentrator.
    delayed: BTreeMap<(u64, u64), (u16, Packet)>,
    serial: u64,
    overflows: u64,
    pub offered: Offered,
}

impl Exchange {
    fn hold_up(&mut self, now_us: u64, concentrator: u16, fate: Fate, packet: impl FnOnce() -> Packet) {
        let parked = &mut self.concentrators[usize::from(concentrator)].parked;
        match fate {
            Fate::Delayed { .. } if self.delayed.len() >= MAX_DELAYED => self.overflows += 1,
            Fate::Delayed { us } => {
                self.serial += 1;
                self.delayed.insert((now_us + us, self.serial), (concentrator, packet()));
            }
            Fate::Parked if parked.len() < MAX_PARKED => parked.push(packet()),
            Fate::Passes | Fate::Parked | Fate::Lost => {}
        }
    }
}

pub struct Network {
    pub lines: Vec<Line>,
    columns: Columns,
    pub letters: Letters,
    pub stamps: Stamps,
    pub naps: Naps,
    pub trips: Trips,
    pub up: Uplinks,
    pub exchange: Exchange,
    ports: Ports,
    /// The homes whose fences have refused a command, and when.
    #[cfg(test)]
    pub superseded: Vec<(u32, u64)>,
}

impl Network {
    /// `feeders` and `concentrators` list the devices of each. `sockets` is how many it may open
    /// for their first addresses.
    pub fn open(
        now_us: u64,
        lines: Vec<Line>,
        trips: Trips,
        (feeders, concentrators): (&[Directory], Vec<Directory>),
        plan: &Plan,
        sockets: usize,
    ) -> anyhow::Result<Self> {
        let (devices, relays) = (lines.len() as u32, &plan.relays);
        ensure!(devices <= MAX_DEVICES, "one thread can't drive {devices} devices; allow the plan more");
        ensure!(concentrators.len() < NO_CONCENTRATOR.into(), "one thread can't drive so many feeders");
        let mut neighbours = Vec::new();
        if !relays.iter().all(|relay| relay.is_ipv4() && relay.ip().is_loopback()) {
            let size = devices.div_ceil(sockets.saturating_sub(concentrators.len()).max(1) as u32);
            if size > 1 && lines.iter().any(|line| line.concentrator == NO_CONCENTRATOR) {
                eprintln!(
                    "warning: {size} devices share each port, so relays send that many times fewer commands"
                );
            }
            neighbours.extend(feeders.iter().flat_map(|feeder| feeder.split(size.max(1))));
        }
        let ports = Ports::open(plan, concentrators.len(), devices, neighbours.len())?;
        let stamps = Stamps::new(now_us, concentrators.len());
        let exchange = Exchange {
            due_us: vec![u64::MAX; concentrators.len()],
            sweep_us: vec![u64::MAX; concentrators.len()],
            concentrators: concentrators.into_iter().map(Concentrator::new).collect(),
            neighbours,
            delayed: BTreeMap::new(),
            serial: 0,
            overflows: 0,
            offered: Offered::default(),
        };
        let (letters, naps) = (Letters::new(devices), Naps::new(lines.len()));
        Ok(Self {
            columns: Columns::new(&lines, now_us),
            lines,
            letters,
            stamps,
            naps,
            trips,
            up: Uplinks::new(now_us, devices as usize),
            exchange,
            ports,
            #[cfg(test)]
            superseded: Vec::new(),
        })
    }

    /// For any change of a line's rank, faults or address, or of what its concentrator has heard.
    #[inline]
    pub fn change_line<T>(&mut self, home: u32, change: impl FnOnce(&mut Line) -> T) -> T {
        let result = change(&mut self.lines[home as usize]);
        self.columns.note(home, &self.lines[home as usize]);
        result
    }

    pub fn homes_behind(&self, concentrator: u16) -> Range<u32> {
        self.exchange.concentrators[usize::from(concentrator)].directory.homes.clone()
    }

    pub fn feeder_of(&self, concentrator: u16) -> nordlicht_wire::FeederId {
        self.exchange.concentrators[usize::from(concentrator)].directory.feeder
    }

    /// Starts a fault on a concentrator.
    pub fn begin(&mut self, now_us: u64, concentrator: u16, id: u32, fault: &ConcentratorFault) {
        self.single_out(now_us, concentrator);
        let concentrator = &mut self.exchange.concentrators[usize::from(concentrator)];
        concentrator.faults.push((id, fault.clone()));
        if *fault == ConcentratorFault::Down {
            concentrator.crash();
            for home in concentrator.directory.homes.clone() {
                self.change_line(home, |line| line.set_heard_at(None));
            }
        }
    }

    /// Has every concentrator's next command count in the lag, even if it changes nothing.
    pub fn expect_change(&mut self) {
        self.exchange.concentrators.iter_mut().for_each(|concentrator| concentrator.gist = None);
    }

    #[inline(always)]
    pub fn fetch_letter(&self, home: u32) {
        self.letters.prefetch(&self.lines[home as usize].mailbox);
    }

    /// Loses what waits for a device.
    pub fn power_off(&mut self, home: u32) {
        let line = &mut self.lines[home as usize];
        self.letters.empty(&mut line.mailbox);
        self.stamps.take_all(line.concentrator, home, |_, _| {});
        self.naps.end(home);
        self.up.replays.forget(home);
    }

    pub fn end(&mut self, now_us: u64, index: u16, id: u32) {
        let concentrator = &mut self.exchange.concentrators[usize::from(index)];
        concentrator.faults.retain(|(fault, _)| *fault != id);
        for packet in std::mem::take(&mut concentrator.parked) {
            self.exchange.hold_up(now_us, index, Fate::Delayed { us: 0 }, || packet);
        }
    }

    /// Lets the packets go on that faults have delayed.
    pub fn release(&mut self, now_us: u64, down: &mut Downlinks) {
        while let Some(due) = self.exchange.delayed.first_entry().filter(|first| first.key().0 <= now_us) {
            let (index, packet) = due.remove();
            let Self { lines, columns, letters, trips, exchange, ports, .. } = self;
            let concentrator = &exchange.concentrators[usize::from(index)];
            match packet {
                Packet::ToServer(to, datagram) => {
                    exchange.offered.count(&datagram);
                    ports.send_as_concentrator(index, to, &datagram);
                }
                packet if !concentrator.is_running() => {
                    let fate = concentrator::fate(&concentrator.faults, concentrator::Peer::Devices, false);
                    exchange.hold_up(now_us, index, fate, || packet);
                }
                Packet::FromDevice(frame) => self.bundle(now_us, &*frame),
                Packet::FromServer(datagram) => {
                    down.through(
                        now_us,
                        &mut exchange.concentrators[usize::from(index)],
                        &datagram,
                        Links { lines, columns, letters, trips },
                    );
                }
            }
        }
    }

    /// What full queues and sockets have lost. It asks every socket.
    pub fn overflows(&self) -> u64 {
        self.up.overflows() + self.exchange.overflows + self.ports.lost()
    }
}
