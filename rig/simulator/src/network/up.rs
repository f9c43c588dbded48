//! The way up: from a device over its link, maybe through its concentrator, to a server.

use std::net::SocketAddr;

use nordlicht_device::{LONGEST_FRAME, Path};
use nordlicht_wire::{Key, Kind, Reading, frames};

use super::bundling::{Scratch, leaves_us};
use super::concentrator::{Fate, Packet, Peer, fate};
use super::inflow::Sent;
use super::offered::is_for_gateway;
use super::ports::Ports;
use super::repeats::{Repeat, is_repeat};
use super::replays::Replays;
use super::{Arrival, Exchange, Frame, NO_CONCENTRATOR, Network, UP_BYTES, fault};
use crate::wheel::{TICK_US, Tick, Wheel};

pub struct Uplinks {
    /// All frames but those in a concentrator's inflow.
    wheel: Wheel<Frame<UP_BYTES>>,
    /// Those that are too long for it.
    batches: Wheel<Frame<LONGEST_FRAME>>,
    pub(super) repeats: Wheel<Repeat>,
    pub replays: Replays,
    /// Room for the frames that have just come off the links.
    crossed: Vec<Frame<UP_BYTES>>,
    pub(super) scratch: Scratch,
    /// Every address that a device has sent to.
    pub(super) servers: Vec<SocketAddr>,
    /// Those of them that are gateways.
    pub gateways: Vec<SocketAddr>,
}

impl Uplinks {
    pub fn new(now_us: u64, devices: usize) -> Self {
        let (crossed, scratch, servers, gateways) = Default::default();
        let wheel = Wheel::new(now_us).with_room(devices / 2, Frame::new(0, &[]));
        Self {
            wheel,
            batches: Wheel::new(now_us),
            repeats: Wheel::new(now_us),
            replays: Replays::new(now_us),
            crossed,
            scratch,
            servers,
            gateways,
        }
    }

    pub(super) fn server<const N: usize>(&self, frame: &Frame<N>) -> &SocketAddr {
        &self.servers[usize::from(frame.server)]
    }

    pub(super) fn overflows(&self) -> u64 {
        self.wheel.overflows + self.batches.overflows + self.repeats.overflows + self.replays.wheel.overflows
    }

    #[inline(always)]
    fn push(&mut self, tick: Tick, way: &Frame<0>, bytes: &[u8]) {
        if bytes.len() <= UP_BYTES {
            self.wheel.push(tick, way.with(bytes))
        } else {
            self.batches.push(tick, way.with(bytes))
        }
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

    /// [`Self::send`] for a reading, which it seals with `key`.
    #[inline(always)]
    pub fn send_reading(
        &mut self,
        sent_us: u64,
        home: u32,
        path: Path<'_>,
        (reading, key): (&Reading, &Key),
    ) -> Option<u64> {
        if let Some(server) = self.lines[home as usize].gateway()
            && path.bundled
            && self.flows_in(home)
        {
            debug_assert_eq!(&self.up.servers[usize::from(server)], path.server);
            return self.flow_in(sent_us, home, server, Sent::Reading(reading, key), 1);
        }
        self.seal_and_send(sent_us, home, path, (*reading, key))
    }

    #[inline(never)]
    fn seal_and_send(
        &mut self,
        sent_us: u64,
        home: u32,
        path: Path<'_>,
        (reading, key): (Reading, &Key),
    ) -> Option<u64> {
        self.send(sent_us, home, path, &reading.seal(key))
    }

    /// Call it whenever a device may have changed the gateway that its readings go to.
    #[inline]
    pub fn check_gateway(&mut self, home: u32, present: Option<&SocketAddr>) {
        let line = &mut self.lines[home as usize];
        line.set_gateway(line.gateway().filter(|&known| self.up.servers.get(usize::from(known)) == present));
    }

    /// When a frame would have crossed a device's link, if it were sent now and not lost.
    pub fn would_arrive(&mut self, sent_us: u64, home: u32) -> Option<u64> {
        let line = Some(&self.lines[home as usize]).filter(|line| line.faults & fault::OFFLINE_OUT == 0)?;
        self.trips.cross(line.link, &mut { line.last_up }, sent_us, |_| {})
    }

    /// Whether what a device sends to gateways through its concentrator may go into that one's inflow.
    #[inline(always)]
    pub(super) fn flows_in(&self, home: u32) -> bool {
        let line = &self.lines[home as usize];
        let concentrator = self.exchange.concentrators.get(usize::from(line.concentrator));
        line.reaches_concentrator() && concentrator.is_some_and(|it| it.takes_inflow())
    }

    #[inline(always)]
    fn flow_in(&mut self, sent_us: u64, home: u32, server: u16, sent: Sent, copies: u8) -> Option<u64> {
        let line = &mut self.lines[home as usize];
        let concentrator = &mut self.exchange.concentrators[usize::from(line.concentrator)];
        let sweep_us = &mut self.exchange.sweep_us[usize::from(line.concentrator)];
        let link = concentrator.directory.link(home);
        let way = Frame::through(home, line, server);
        self.trips.cross(
            line.link,
            &mut line.last_up,
            sent_us,
            #[inline(always)]
            |Arrival { tick, .. }| {
                if is_repeat(&mut line.newest, tick, sent) {
                    return self.up.repeats.push(tick, Repeat::new(tick, &way, sent));
                }
                match sent {
                    Sent::Reading(reading, _) => concentrator.directory.learn_seat(home, reading.head.seat),
                    // All frames for gateways name their seat as a reading does.
                    Sent::Sealed(frame) => concentrator.directory.learn(home, Kind::Reading, frame),
                }
                *sweep_us =
                    leaves_us(concentrator.inflow.push(tick, (link, server), sent, copies)).min(*sweep_us)
            },
        )
    }

    /// Sends a frame several times, back to back. The copies share one draw of the link's delay and loss.
    #[inline(never)]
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
        let is = |kind: Kind| bytes[0] & 0xF0 == kind as u8;
        let server = line.gateway().filter(|_| is(Kind::Reading));
        let server = server.unwrap_or_else(|| self.up.number(*path.server, bytes));
        if is(Kind::Reading) {
            line.set_gateway(Some(server));
        } else if is(Kind::Hello) {
            line.greeted_directly = !path.bundled;
        }
        if path.bundled && is_for_gateway(bytes[0]) && self.flows_in(home) {
            return self.flow_in(sent_us, home, server, Sent::Sealed(bytes), copies);
        }
        let line = &mut self.lines[home as usize];
        let concentrator = if path.bundled { line.concentrator } else { NO_CONCENTRATOR };
        let (address, news) = (line.address, !line.is_heard());
        let way = Frame { server, concentrator, address, news, copies, ..Frame::new(home, &[]) };
        self.trips
            .cross(line.link, &mut line.last_up, sent_us, |arrival| self.up.push(arrival.tick, &way, bytes))
    }

    /// Where a device's readings go on the wheel, unless its link is cut.
    pub(super) fn way_of_readings(&mut self, home: u32, path: Path<'_>) -> Option<Frame<0>> {
        let line = Some(&self.lines[home as usize]).filter(|line| line.faults & fault::OFFLINE_OUT == 0)?;
        let server = line.gateway().unwrap_or_else(|| self.up.number(*path.server, &[Kind::Reading as u8]));
        let concentrator = if path.bundled { line.concentrator } else { NO_CONCENTRATOR };
        Some(Frame {
            server,
            concentrator,
            address: line.address,
            news: !line.is_heard(),
            ..Frame::new(home, &[])
        })
    }

    /// Empties a concentrator's inflow: into its bundler, and onto the wheel, where each frame meets its own fate.
    pub(super) fn single_out(&mut self, now_us: u64, index: u16) {
        let concentrator = &mut self.exchange.concentrators[usize::from(index)];
        let first_home = concentrator.directory.homes.start;
        for lane in std::mem::take(&mut concentrator.inflow.lanes) {
            let server = lane.server;
            lane.drain(|tick, (link, copies), bytes| {
                let home = first_home + u32::from(link);
                let address = self.lines[home as usize].address;
                let way = Frame {
                    server,
                    concentrator: index,
                    address,
                    news: true,
                    is_sorted: true,
                    copies,
                    ..Frame::new(home, &[])
                };
                if tick <= now_us / TICK_US {
                    self.bundle(tick * TICK_US, &way.with::<LONGEST_FRAME>(bytes));
                } else {
                    self.up.push(tick, &way, bytes);
                }
            });
        }
    }

    /// Takes up to `most` frames off the wheel. Returns how late they were, and how many.
    pub fn carry_up(&mut self, now_us: u64, most: usize) -> Option<(u64, usize)> {
        if let Some((late_us, due)) = self.up.batches.take(now_us, most) {
            let crossed = due.to_vec();
            crossed.iter().for_each(|frame| self.pass_on(now_us, frame));
            return Some((late_us, crossed.len()));
        }
        let Some((late_us, due)) = self.up.wheel.take(now_us, most) else {
            return self.carry_repeats(now_us, most).or_else(|| self.carry_replays(now_us, most));
        };
        let mut crossed = std::mem::take(&mut self.up.crossed);
        due.clone_into(&mut crossed);
        crossed.iter().for_each(|frame| self.pass_on(now_us, frame));
        self.up.crossed = crossed;
        Some((late_us, self.up.crossed.len()))
    }

    /// A frame has crossed its link.
    #[inline(always)]
    pub(super) fn pass_on<const N: usize>(&mut self, now_us: u64, frame: &Frame<N>) {
        let Self { up, exchange, ports, .. } = self;
        let Some(concentrator) = exchange.concentrators.get(usize::from(frame.concentrator)) else {
            return (0..frame.copies).for_each(|_| exchange.send_directly(frame, *up.server(frame), ports));
        };
        let packet = || Packet::FromDevice(Box::new(frame.with(frame.bytes())));
        match fate(&concentrator.faults, Peer::Devices, false) {
            Fate::Passes => self.bundle(now_us, frame),
            fate => exchange.hold_up(now_us, frame.concentrator, fate, packet),
        }
    }

    /// Hands the kernel what is ready.
    pub fn flush(&mut self) {
        self.ports.flush();
    }
}

impl Exchange {
    fn send_directly<const N: usize>(&mut self, frame: &Frame<N>, server: SocketAddr, ports: &mut Ports) {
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
}
