//! The way up: from a device over its link, maybe through its concentrator, to a server.

use std::net::SocketAddr;

use nordlicht_core::Mono;
use nordlicht_device::Path;
use nordlicht_wire::{Hello, Kind, Reading, frames};

use super::concentrator::{Fate, Packet, Peer, fate};
use super::ports::Ports;
use super::{Exchange, Frame, Line, NO_CONCENTRATOR, Network, UP_BYTES, fault};
use crate::wheel::Wheel;

/// What has been sent to gateways.
#[derive(Default)]
pub struct Offered {
    pub frames: u64,
    pub datagrams: u64,
}

impl Offered {
    #[inline]
    pub(super) fn count(&mut self, datagram: &[u8]) {
        if datagram.first().is_some_and(|&first| is_for_gateway(first)) {
            let readings = Reading::run(datagram).len();
            self.frames += (readings + frames(&datagram[readings * Reading::LEN..]).count()) as u64;
            self.datagrams += 1;
        }
    }
}

#[inline]
fn is_for_gateway(first_byte: u8) -> bool {
    [Kind::Reading as u8, Kind::Join as u8].contains(&(first_byte & 0xF0))
}

pub struct Uplinks {
    wheel: Wheel<Frame<UP_BYTES>>,
    /// Every address that a device has sent to.
    servers: Vec<SocketAddr>,
    /// Those of them that are gateways.
    pub gateways: Vec<SocketAddr>,
}

impl Uplinks {
    pub fn new(now_us: u64) -> Self {
        Self { wheel: Wheel::new(now_us), servers: Vec::new(), gateways: Vec::new() }
    }

    pub(super) fn server(&self, frame: &Frame<UP_BYTES>) -> &SocketAddr {
        &self.servers[usize::from(frame.server)]
    }

    pub(super) fn overflows(&self) -> u64 {
        self.wheel.overflows
    }

    fn number(&mut self, server: SocketAddr, frame: &[u8]) -> u16 {
        let known = self.servers.iter().position(|known| *known == server);
        known.unwrap_or_else(|| {
            self.gateways.extend(frame.first().is_some_and(|&first| is_for_gateway(first)).then_some(server));
            self.servers.push(server);
            self.servers.len() - 1
        }) as u16
    }
}

impl Network {
    /// Puts a frame on a device's link, and returns when it will have crossed.
    #[inline(always)]
    pub fn send(&mut self, sent_us: u64, home: u32, path: Path<'_>, bytes: &[u8]) -> Option<u64> {
        self.send_copies(sent_us, home, path, bytes, 1)
    }

    /// Sends a frame several times, back to back. The copies share one draw of the link's delay and loss.
    #[inline(always)]
    pub fn send_copies(
        &mut self,
        sent_us: u64,
        home: u32,
        path: Path<'_>,
        bytes: &[u8],
        copies: u8,
    ) -> Option<u64> {
        let line = &mut self.lines[home as usize];
        if line.faults & fault::OFFLINE_OUT != 0 {
            return None;
        }
        if self.up.servers.get(usize::from(line.server)) != Some(path.server) {
            line.server = self.up.number(*path.server, bytes);
        }
        if bytes[0] & 0xF0 == Kind::Hello as u8 {
            line.greeted_directly = !path.bundled;
        }
        let concentrator = if path.bundled { line.concentrator } else { NO_CONCENTRATOR };
        let (server, address, news) = (line.server, line.address, line.heard_at != Some(line.address));
        self.trips.cross(line.link, &mut line.last_up, sent_us, |tick| {
            self.up
                .wheel
                .push(tick, Frame { server, concentrator, address, news, copies, ..Frame::new(home, bytes) });
        })
    }

    /// Takes up to `most` frames off the links. Returns how late they were, and how many.
    pub fn carry_up(&mut self, now_us: u64, most: usize) -> Option<(u64, usize)> {
        let Self { up: Uplinks { wheel, servers, .. }, exchange, ports, lines, .. } = self;
        let (late_us, arrived) = wheel.take(now_us, most)?;
        for frame in arrived {
            let server = &servers[usize::from(frame.server)];
            let Some(concentrator) = exchange.concentrators.get(usize::from(frame.concentrator)) else {
                (0..frame.copies).for_each(|_| exchange.send_directly(frame, *server, ports));
                continue;
            };
            match fate(&concentrator.faults, Peer::Devices, false) {
                Fate::Passes => exchange.bundle(now_us, frame, server, lines, ports),
                fate => exchange.hold_up(now_us, frame.concentrator, fate, || Packet::FromDevice(*frame)),
            }
        }
        Some((late_us, arrived.len()))
    }

    /// Closes the bundles that have waited long enough.
    pub fn close_bundles(&mut self, now_us: u64) {
        for index in 0..self.exchange.concentrators.len() as u16 {
            if self.exchange.concentrators[usize::from(index)].is_running() {
                self.exchange.with_bundler(now_us, index, None, &mut self.ports);
            }
        }
    }

    /// Hands the kernel what is ready.
    pub fn flush(&mut self) {
        self.ports.flush();
    }
}

impl Exchange {
    fn send_directly(&mut self, frame: &Frame<UP_BYTES>, server: SocketAddr, ports: &mut Ports) {
        self.offered.count(frame.bytes());
        if self.neighbours.is_empty() {
            return ports.send_as_device(frame.home, frame.address, server, frame.bytes());
        }
        let group = self.neighbours.partition_point(|group| group.homes.end <= frame.home);
        if let Some(Ok((kind, bytes))) = frames(frame.bytes()).next() {
            self.neighbours[group].learn(frame.home, kind, bytes);
        }
        ports.send_as_neighbour(group as u32, frame.address, server, frame.bytes());
    }

    /// A frame has reached its concentrator.
    #[inline(always)]
    pub(super) fn bundle(
        &mut self,
        now_us: u64,
        frame: &Frame<UP_BYTES>,
        server: &SocketAddr,
        lines: &mut [Line],
        ports: &mut Ports,
    ) {
        // A broken frame would take the rest of its bundle with it.
        let Some(Ok((kind, bytes))) = frames(frame.bytes()).next() else { return };
        let concentrator = &mut self.concentrators[usize::from(frame.concentrator)];
        let link = frame.home - concentrator.directory.homes.start;
        if frame.news {
            lines[frame.home as usize].heard_at = Some(frame.address);
        }
        concentrator.directory.learn(frame.home, kind, bytes);
        if kind == Kind::Hello
            && let Ok(hello) = Hello::peek(bytes)
        {
            concentrator.fan_out.on_hello(link as u16, hello.round_trip_ms);
        }
        // The same call twice, so that a reading is copied by code that knows its length.
        match bytes.as_array::<UP_BYTES>() {
            Some(reading) => {
                self.with_bundler(now_us, frame.concentrator, Some((server, reading, frame.copies)), ports)
            }
            None => self.with_bundler(now_us, frame.concentrator, Some((server, bytes, frame.copies)), ports),
        }
    }

    /// Gives a concentrator's bundler copies of a frame, or else only the time, and sends what comes out.
    #[inline(always)]
    fn with_bundler(
        &mut self,
        now_us: u64,
        index: u16,
        frame: Option<(&SocketAddr, &[u8], u8)>,
        ports: &mut Ports,
    ) {
        let concentrator = &mut self.concentrators[usize::from(index)];
        let mut held_up = Vec::new();
        let mut send =
            |to: SocketAddr, datagram: &[u8]| match fate(&concentrator.faults, Peer::Server(to), true) {
                Fate::Passes => {
                    self.offered.count(datagram);
                    ports.send_as_concentrator(index, to, datagram);
                }
                fate => held_up.push((fate, Packet::ToServer(to, datagram.into()))),
            };
        match frame {
            Some((server, bytes, copies)) => {
                for _ in 0..copies {
                    concentrator.bundler.push(Mono(now_us), *server, bytes, &mut send);
                }
            }
            None => concentrator.bundler.flush(Mono(now_us), send),
        }
        if !held_up.is_empty() {
            held_up.into_iter().for_each(|(fate, packet)| self.hold_up(now_us, index, fate, || packet));
        }
    }
}
