//! What concentrators do with the frames that reach them from their devices.

use std::net::SocketAddr;

use nordlicht_concentrator::{Bundler, Hellos, READING_LINGER};
use nordlicht_core::Mono;
use nordlicht_wire::{Hello, Kind, Reading, frames};

use super::concentrator::{Concentrator, Fate, Packet, Peer, fate};
use super::inflow::{Lane, Leaving};
use super::ports::Ports;
use super::repeats::Sealed;
use super::{Frame, Network, Offered, fault};
use crate::wheel::{TICK_US, Tick, tick_after};

/// When the bundle leaves that a reading opens.
#[inline]
pub(super) fn leaves_us(arrives: Tick) -> u64 {
    arrives * TICK_US + READING_LINGER.as_micros() as u64
}

fn is_due(lane: &Lane, now_us: u64) -> bool {
    lane.first().is_some_and(|first| leaves_us(first) <= now_us)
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

    fn send_repeats(&mut self, fate: Fate, to: SocketAddr, datagram: &[u8]) {
        if fate == Fate::Passes {
            self.offered.count(datagram);
            self.ports.send_repeats(self.index, to, datagram);
        } else {
            self.send(fate, to, datagram);
        }
    }
}

/// What every sweep uses in the place of its concentrator's own, since these are in the cache.
#[derive(Default)]
pub struct Scratch {
    /// It is with a lane while that fills its bundle.
    leaving: Option<Box<Leaving>>,
    bundler: Bundler,
}

/// A concentrator's bundle of readings is due. Its devices must end their naps before [`Network::end_sweep`].
pub struct Sweep {
    concentrator: u16,
    pub now_us: u64,
    pub late_us: u64,
}

impl Concentrator {
    /// Adds frames of one kind to the bundle for `server`, or to that of its repeats.
    fn push(
        &mut self,
        at_us: u64,
        (server, are_repeats): (SocketAddr, bool),
        (frames, len): (&[u8], usize),
        outlet: &mut Outlet,
    ) {
        let fate = |to| fate(&self.faults, Peer::Server(to), true);
        if are_repeats {
            self.repeats.push_all(Mono(at_us), server, frames, len, |to, datagram| {
                outlet.send_repeats(fate(to), to, datagram)
            });
        } else {
            self.bundler.push_all(Mono(at_us), server, frames, len, |to, datagram| {
                outlet.send(fate(to), to, datagram)
            });
        }
    }

    /// Its notice to the device goes down as a server's frame would.
    fn greet(&mut self, at_us: u64, relay: SocketAddr, frame: &[u8], outlet: &mut Outlet) {
        let send =
            |to, datagram: &[u8]| outlet.send(fate(&self.faults, Peer::Server(to), true), to, datagram);
        let notice = self.hellos.push(Mono(at_us), relay, frame, send);
        outlet.held_up.extend(notice.map(|it| (Fate::Delayed { us: 0 }, Packet::FromServer(it.into()))));
    }

    fn flush(&mut self, now_us: u64, outlet: &mut Outlet) {
        let mut send =
            |to, datagram: &[u8]| outlet.send(fate(&self.faults, Peer::Server(to), true), to, datagram);
        self.hellos.flush(Mono(now_us), &mut send);
        self.bundler.flush(Mono(now_us), send);
        self.repeats.flush(Mono(now_us), |to, datagram| {
            outlet.send_repeats(fate(&self.faults, Peer::Server(to), true), to, datagram)
        });
    }
}

impl Network {
    /// A frame has reached its concentrator.
    pub(super) fn bundle<const N: usize>(&mut self, now_us: u64, frame: &Frame<N>) {
        // A broken frame would take the rest of its bundle with it.
        let Some(Ok((kind, bytes))) = frames(frame.bytes()).next() else { return };
        if frame.news {
            self.change_line(frame.home, |line| line.set_heard_at(Some(frame.address)));
        }
        // Only joins come in several copies.
        let is_repeat = kind == Kind::Reading
            && !frame.is_sorted
            && self.lines[frame.home as usize].newest.is_repeat(Mono(now_us), bytes);
        let server = *self.up.server(frame);
        self.at_concentrator(now_us, frame.concentrator, |concentrator, outlet| {
            concentrator.directory.learn(frame.home, kind, bytes);
            if kind == Kind::Hello
                && let Ok(hello) = Hello::peek(bytes)
            {
                let link = frame.home - concentrator.directory.homes.start;
                concentrator.fan_out.on_hello(link as u16, hello.round_trip_ms);
            }
            for _ in 0..frame.copies {
                if Hellos::takes(kind) {
                    concentrator.greet(now_us, server, bytes, outlet);
                } else {
                    concentrator.push(now_us, (server, is_repeat), (bytes, bytes.len()), outlet);
                }
            }
        });
    }

    /// Readings that have met the rule for repeats have reached their concentrator.
    pub(super) fn bundle_readings(
        &mut self,
        at_us: u64,
        way: &Frame<0>,
        frames: &[Sealed],
        are_repeats: bool,
    ) {
        let server = *self.up.server(way);
        self.at_concentrator(at_us, way.concentrator, |concentrator, outlet| {
            concentrator.push(at_us, (server, are_repeats), (frames.as_flattened(), Reading::LEN), outlet);
        });
    }

    /// Lets a device nap through its sample at `due_us`, unless its link or its concentrator needs it on time.
    #[inline(always)]
    pub fn nap(&mut self, home: u32, due_us: u64) -> bool {
        let line = &self.lines[home as usize];
        let shows = tick_after(due_us) + self.trips.least(line.link);
        line.faults & fault::BARS_NAPS == 0 && self.flows_in(home) && self.naps.begin(home, shows) && {
            let index = usize::from(line.concentrator);
            let leaves_us = leaves_us(shows.max(self.exchange.concentrators[index].inflow.swept));
            self.exchange.sweep_us[index] = self.exchange.sweep_us[index].min(leaves_us);
            true
        }
    }

    /// Ends the naps of those `homes` whose readings can have arrived by `now`. `ended` gets each with its sample's time.
    #[inline(always)]
    pub fn end_naps(&mut self, homes: &[u32], now: Tick, mut ended: impl FnMut(u32, u64)) {
        let (lines, trips) = (&self.lines[..], &self.trips);
        self.naps.end_all(homes, now, |home, shows| {
            ended(home, (shows - trips.least(lines[home as usize].link)) * TICK_US)
        });
    }

    /// When the sample of a napping device was due, if that is not after `until_us`.
    #[inline(always)]
    pub fn nap_over(&self, home: u32, until_us: u64) -> Option<u64> {
        let least = self.trips.least(self.lines[home as usize].link);
        self.naps.over(home, until_us / TICK_US + least).map(|shows| (shows - least) * TICK_US)
    }

    pub fn next_sweep_us(&self) -> u64 {
        self.exchange.sweep_us.iter().copied().fold(u64::MAX, u64::min)
    }

    /// The sweep that is most overdue, if any is due. It lists in `napping` the homes whose readings can have arrived.
    pub fn begin_sweep(&mut self, now_us: u64, napping: &mut Vec<u32>) -> Option<Sweep> {
        let due_us = self.next_sweep_us();
        let late_us = now_us.checked_sub(due_us)?;
        let index = self.exchange.sweep_us.iter().position(|&it| it == due_us)?;
        let concentrator = &mut self.exchange.concentrators[index];
        concentrator.inflow.prefetch();
        napping.clear();
        self.naps.list_over(concentrator.directory.homes.clone(), now_us / TICK_US, napping);
        self.stamps.prefetch(index as u16, napping);
        if let Some(lane) = concentrator.inflow.lanes.iter_mut().find(|lane| is_due(lane, now_us)) {
            lane.begin_bundle(now_us / TICK_US, self.up.scratch.leaving.take().unwrap_or_default());
        }
        Some(Sweep { concentrator: index as u16, now_us, late_us })
    }

    /// Sends the bundles that have waited long enough. Returns how late they are, and how many frames they have.
    #[inline(never)]
    pub fn end_sweep(&mut self, Sweep { concentrator: index, now_us, late_us }: Sweep) -> (u64, usize) {
        let Self { exchange, ports, up, naps, .. } = self;
        let Concentrator { inflow, directory, .. } = &mut exchange.concentrators[usize::from(index)];
        let (Scratch { leaving, bundler }, offered, now) =
            (&mut up.scratch, &mut exchange.offered, now_us / TICK_US);
        let (mut put_off, mut count) = (0, 0);
        for lane in inflow.lanes.iter_mut().filter(|lane| is_due(lane, now_us)) {
            let server = up.servers[usize::from(lane.server)];
            let mut send = |to, datagram: &[u8]| {
                offered.datagrams += 1;
                ports.send_as_concentrator(index, to, datagram);
            };
            put_off = lane.put_off().max(put_off);
            if !lane.is_leaving() {
                lane.begin_bundle(now, leaving.take().unwrap_or_default());
            }
            *leaving = lane.end_bundle(|bytes, len, copies| {
                (0..copies).for_each(|_| bundler.push_all(Mono(0), server, bytes, len, &mut send));
                count += bytes.len() / len;
                offered.frames += (bytes.len() / len) as u64 * u64::from(copies);
            });
            bundler.flush(Mono(now_us), send);
        }
        inflow.end_sweep(now);
        let next_nap = naps.first_over(directory.homes.clone(), now).map(|shows| shows.max(now));
        let firsts = inflow.lanes.iter().filter_map(Lane::first).chain(next_nap);
        exchange.sweep_us[usize::from(index)] = firsts.map(leaves_us).fold(u64::MAX, u64::min);
        (late_us + put_off * TICK_US, count)
    }

    /// Closes the other bundles that have waited long enough, which are mostly of hellos.
    pub fn close_bundles(&mut self, now_us: u64) {
        for index in 0..self.exchange.due_us.len() {
            if self.exchange.due_us[index] <= now_us && self.exchange.concentrators[index].is_running() {
                self.at_concentrator(now_us, index as u16, |concentrator, outlet| {
                    concentrator.flush(now_us, outlet)
                });
            }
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
        let Concentrator { bundler, repeats, hellos, .. } = concentrator;
        let due = [bundler.next_due(), repeats.next_due(), hellos.next_due()].into_iter().flatten().min();
        exchange.due_us[usize::from(index)] = due.map_or(u64::MAX, |due| due.0);
        // To move the list, the processor would first wait for the copy of the frames.
        if outlet.held_up.is_empty() {
            return;
        }
        for (fate, packet) in outlet.held_up {
            exchange.hold_up(now_us, index, fate, || packet);
        }
    }
}
