//! A concentrator, wired as its driver wires it.

use std::net::SocketAddr;

use nordlicht_concentrator::{Barred, Bundler, Directory, FanOuts, Hellos};
use nordlicht_core::{Mono, Role};
use nordlicht_wire::{FeederId, Kind, Notice, Says, frames};

use crate::network::{Network, Payload};
use crate::party::End;
use crate::{MS, Micros};

#[derive(Default)]
pub struct Substation {
    directory: Directory,
    bundler: Bundler,
    commands: FanOuts,
    /// Its port towards the gateways, which is another after a restart.
    port: u16,
}

fn sender(feeder: FeederId, port: u16, network: &mut Network) -> impl FnMut(SocketAddr, &[u8]) {
    move |to, bytes| {
        let from = if is_gateway(to) { End::Uplink(feeder, port) } else { End::Concentrator(feeder) };
        network.send(from, End::at(to), Payload::Datagram(bytes.to_vec()));
    }
}

fn is_gateway(address: SocketAddr) -> bool {
    matches!(End::at(address), End::Node(node) if node.role == Role::Gateway)
}

impl Substation {
    pub fn new(now: Micros) -> Self {
        Self { port: (now / MS % 30_000) as u16, ..Self::default() }
    }

    pub fn receive(
        &mut self,
        feeder: FeederId,
        (from, to): (End, End),
        payload: &Payload,
        network: &mut Network,
    ) {
        let now = Mono(network.now);
        let is_for_former_port = matches!(to, End::Uplink(_, port) if port != self.port);
        match payload {
            Payload::Envelope(server, bytes) => {
                for (kind, frame) in frames(bytes).flatten() {
                    let mut send = sender(feeder, self.port, network);
                    if let Err(barred) = self.directory.on_frame(now, from.address(), kind, frame) {
                        Notice::about(frame, Says::Barred)
                            .filter(|_| barred == Barred::SeatTaken)
                            .iter()
                            .for_each(|it| send(from.address(), &it.frame()));
                    } else if !Hellos::takes(kind) {
                        self.bundler.push(now, *server, frame, send);
                    } else if let Some(wait) = self.directory.hellos.push(now, *server, frame, &mut send) {
                        send(from.address(), &wait);
                    }
                }
            }
            Payload::Datagram(bytes) if !is_for_former_port => {
                let mut send = sender(feeder, self.port, network);
                for (kind, frame) in frames(bytes).flatten() {
                    self.directory.hellos.on_received(now, kind);
                    if kind != Kind::Command {
                        self.directory.route(kind, frame).into_iter().for_each(|to| send(to, frame));
                    } else {
                        self.commands.on_command(now, &mut self.directory, frame);
                    }
                }
                while !self.commands.is_empty() {
                    self.commands
                        .send_batch(|signed, listeners| listeners.iter().for_each(|to| send(*to, signed)));
                }
            }
            Payload::Datagram(_) | Payload::Message(_) => {}
        }
    }

    pub fn tick(&mut self, feeder: FeederId, network: &mut Network) {
        self.directory.hellos.flush(Mono(network.now), sender(feeder, self.port, network));
        self.bundler.flush(Mono(network.now), sender(feeder, self.port, network));
    }
}
