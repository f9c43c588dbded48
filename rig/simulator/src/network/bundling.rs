//! What concentrators do with the frames that reach them from their devices.

use std::net::SocketAddr;

use nordlicht_concentrator::{Bundler, READING_LINGER};
use nordlicht_core::Mono;
use nordlicht_wire::{Hello, Kind, Reading, frames};

use super::concentrator::{Concentrator, Fate, Packet, Peer, fate};
use super::inflow::Queued;
use super::offered::is_for_gateway;
use super::ports::Ports;
use super::{Frame, Network, Offered};
use crate::wheel::{TICK_US, Tick};

/// When the bundle leaves that a reading opens.
#[inline]
pub(super) fn leaves_us(arrives: Tick) -> u64 {
    arrives * TICK_US + READING_LINGER.as_micros() as u64
}

/// Where one concentrator's datagrams go.
struct Outlet<'a> {
    index: u16,
    ports: &'a mut Ports,
    offered: &'a mut Offered,
    held_up: Vec<(Fate, Packet)>,
}

impl Outlet<'_> {
    fn send(&mut self, fate: Fate, to: SocketAddr, datagram: &[u8]) {
        if fate == Fate::Passes {
            self.offered.count(datagram);
            self.ports.send_as_concentrator(self.index, to, datagram);
        } else {
            self.held_up.push((fate, Packet::ToServer(to, datagram.into())));
        }
    }
}

/// Room for the readings of one bundle.
#[derive(Default)]
pub struct Scratch {
    arrived: Vec<Queued>,
    frames: Vec<[u8; Reading::LEN]>,
    /// Lent to a concentrator whose own is empty and would be so again at once. This one is in the cache.
    bundler: Bundler,
}

impl Concentrator {
    /// Adds frames of one kind to the bundle for `server`.
    fn push(&mut self, at_us: u64, server: SocketAddr, (frames, len): (&[u8], usize), outlet: &mut Outlet) {
        let send =
            |to, datagram: &[u8]| outlet.send(fate(&self.faults, Peer::Server(to), true), to, datagram);
        self.bundler.push_all(Mono(at_us), server, frames, len, send);
    }

    fn flush(&mut self, now_us: u64, outlet: &mut Outlet) {
        let send =
            |to, datagram: &[u8]| outlet.send(fate(&self.faults, Peer::Server(to), true), to, datagram);
        self.bundler.flush(Mono(now_us), send);
    }
}

impl Network {
    /// A frame has reached its concentrator.
    pub(super) fn bundle<const N: usize>(&mut self, now_us: u64, frame: &Frame<N>) {
        // A broken frame would take the rest of its bundle with it.
        let Some(Ok((kind, bytes))) = frames(frame.bytes()).next() else { return };
        if frame.news {
            self.change_line(frame.home, |line| line.heard_at = Some(frame.address));
        }
        if is_for_gateway(bytes[0]) {
            // It must not overtake the readings before it.
            self.collect(now_us, frame.concentrator);
        }
        let server = *self.up.server(frame);
        self.at_concentrator(now_us, frame.concentrator, |concentrator, outlet| {
            concentrator.directory.learn(frame.home, kind, bytes);
            if kind == Kind::Hello
                && let Ok(hello) = Hello::peek(bytes)
            {
                let link = frame.home - concentrator.directory.homes.start;
                concentrator.fan_out.on_hello(link as u16, hello.round_trip_ms);
            }
            (0..frame.copies).for_each(|_| concentrator.push(now_us, server, (bytes, bytes.len()), outlet));
        });
    }

    /// Hands a concentrator's bundler the readings that have arrived, and returns how many they are.
    pub(super) fn collect(&mut self, now_us: u64, index: u16) -> usize {
        let now = now_us / TICK_US;
        let first = self.exchange.concentrators[usize::from(index)].inflow.first();
        let Some(first) = first.filter(|&first| first <= now) else { return 0 };
        let (mut scratch, servers) =
            (std::mem::take(&mut self.up.scratch), std::mem::take(&mut self.up.servers));
        let mut count = 0;
        self.at_concentrator(now_us, index, |concentrator, outlet| {
            let Scratch { arrived, frames, bundler } = &mut scratch;
            let arrived = concentrator.inflow.take(now, arrived);
            count = arrived.len();
            // The cipher would stall on bytes that have just been written.
            frames.resize(frames.len().max(count), [0; Reading::LEN]);
            frames.iter_mut().zip(arrived).for_each(|(frame, queued)| queued.reading().draft_into(frame));
            for (frame, queued) in frames.iter_mut().zip(arrived) {
                Reading::seal_draft(frame, &queued.key);
                let home = concentrator.directory.homes.start + u32::from(queued.link);
                concentrator.directory.learn_seat(home, queued.reading().head.seat);
            }
            let lent = leaves_us(first) <= now_us && concentrator.bundler.next_due().is_none();
            if lent {
                std::mem::swap(bundler, &mut concentrator.bundler);
            }
            let mut frames = &frames[..];
            for run in
                arrived.chunk_by(|one, next| (one.server, one.copies()) == (next.server, next.copies()))
            {
                let (server, sealed) = (servers[usize::from(run[0].server)], frames.split_off(..run.len()));
                for _ in 0..run[0].copies() {
                    concentrator.push(
                        first * TICK_US,
                        server,
                        (sealed.unwrap_or_default().as_flattened(), Reading::LEN),
                        outlet,
                    );
                }
            }
            if lent {
                concentrator.flush(now_us, outlet);
                std::mem::swap(bundler, &mut concentrator.bundler);
            }
        });
        (self.up.scratch, self.up.servers) = (scratch, servers);
        count
    }

    /// Closes the bundles that have waited long enough, and tells `late` of the readings in them.
    pub fn close_bundles(&mut self, now_us: u64, mut late: impl FnMut(u64, usize)) {
        self.up.now = now_us / TICK_US;
        for index in 0..self.exchange.due_us.len() as u16 {
            let Some(late_us) = now_us.checked_sub(self.exchange.due_us[usize::from(index)]) else {
                continue;
            };
            if !self.exchange.concentrators[usize::from(index)].is_running() {
                continue;
            }
            let put_off = std::mem::take(&mut self.exchange.concentrators[usize::from(index)].inflow.put_off);
            late(late_us + put_off * TICK_US, self.collect(now_us, index));
            self.at_concentrator(now_us, index, |concentrator, outlet| concentrator.flush(now_us, outlet));
        }
    }

    /// Does some `work` with a concentrator's bundler, sends what comes out, and notes when more will.
    #[inline(always)]
    fn at_concentrator(
        &mut self,
        now_us: u64,
        index: u16,
        work: impl FnOnce(&mut Concentrator, &mut Outlet),
    ) {
        let Self { exchange, ports, .. } = self;
        let concentrator = &mut exchange.concentrators[usize::from(index)];
        let mut outlet = Outlet { index, ports, offered: &mut exchange.offered, held_up: Vec::new() };
        work(concentrator, &mut outlet);
        let bundle_us = concentrator.bundler.next_due().map_or(u64::MAX, |due| due.0);
        exchange.due_us[usize::from(index)] =
            bundle_us.min(concentrator.inflow.first().map_or(u64::MAX, leaves_us));
        for (fate, packet) in outlet.held_up {
            exchange.hold_up(now_us, index, fate, || packet);
        }
    }
}
