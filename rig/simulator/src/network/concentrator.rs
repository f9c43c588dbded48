//! A simulated concentrator: the real one's logic, with its time to fan out and its faults.

use std::net::SocketAddr;

use nordlicht_concentrator::{Bundler, CommandQueue, FanOut, Hellos};
use nordlicht_device::LONGEST_FRAME;

use super::Frame;
use super::commands::{CommandId, Gist};
use super::directory::Directory;
use super::inflow::Inflow;
use crate::protocol::ConcentratorFault;

/// What a paused concentrator's sockets would hold. They lose the rest.
pub const MAX_PARKED: usize = 4096;

/// Traffic that a fault has held up.
pub enum Packet {
    FromDevice(Box<Frame<LONGEST_FRAME>>),
    FromServer(Box<[u8]>),
    ToServer(SocketAddr, Box<[u8]>),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Passes,
    Delayed { us: u64 },
    Parked,
    Lost,
}

#[derive(Clone, Copy)]
pub enum Peer {
    Devices,
    Server(SocketAddr),
}

/// What a reading touches comes first.
#[repr(C, align(64))]
pub struct Concentrator {
    /// Empty while it has a fault, since each frame then has a fate of its own.
    pub inflow: Inflow,
    pub faults: Vec<(u32, ConcentratorFault)>,
    pub directory: Directory,
    pub bundler: Bundler,
    /// For readings that are sent again.
    pub repeats: Bundler,
    pub hellos: Hellos,
    pub fan_out: FanOut,
    /// Each with the time when it came. A fan-out that has begun is not cut short, as a real one can be.
    pub queued: CommandQueue<(CommandId, u64)>,
    /// That of the last command that it fanned out.
    pub gist: Option<Gist>,
    /// That of the last command that its napping voters got on the real clock.
    pub estimate_mhz: u16,
    pub busy_until_us: u64,
    pub parked: Vec<Packet>,
}

impl Concentrator {
    pub fn new(directory: Directory) -> Self {
        Self {
            inflow: Inflow::default(),
            bundler: Bundler::new(),
            repeats: Bundler::new(),
            hellos: Hellos::default(),
            fan_out: FanOut::new(directory.homes.len() as u16),
            queued: CommandQueue::default(),
            gist: None,
            estimate_mhz: 0,
            busy_until_us: 0,
            faults: Vec::new(),
            parked: Vec::new(),
            directory,
        }
    }

    /// Loses all that it holds and has learned.
    pub fn crash(&mut self) {
        *self = Self { faults: std::mem::take(&mut self.faults), ..Self::new(self.directory.clone()) };
    }

    #[inline]
    pub fn takes_inflow(&self) -> bool {
        self.faults.is_empty() && self.inflow.has_room()
    }

    #[inline]
    pub fn is_running(&self) -> bool {
        self.faults.iter().all(|(_, fault)| matches!(fault, ConcentratorFault::Cut { .. }))
    }
}

/// What a concentrator's faults do to a packet that it sends to `peer`, or gets from it.
#[inline]
pub fn fate(faults: &[(u32, ConcentratorFault)], peer: Peer, outbound: bool) -> Fate {
    let under = |(_, fault): &(u32, ConcentratorFault)| match fault {
        ConcentratorFault::Down => Fate::Lost,
        ConcentratorFault::Pause if outbound => Fate::Passes,
        ConcentratorFault::Pause => Fate::Parked,
        ConcentratorFault::Cut { servers, devices, direction, delay_ms } => {
            let with_peer = match peer {
                Peer::Devices => *devices,
                Peer::Server(server) => servers.contains(&server),
            };
            match (with_peer && if outbound { direction.outbound() } else { direction.inbound() }, delay_ms) {
                (false, _) => Fate::Passes,
                (true, Some(ms)) => Fate::Delayed { us: (ms * 1000.0) as u64 },
                (true, None) => Fate::Lost,
            }
        }
    };
    faults.iter().map(under).max().unwrap_or(Fate::Passes)
}
