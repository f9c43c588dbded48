//! A concentrator, wired as its driver wires it.

use std::net::SocketAddr;

use nordlicht_concentrator::{Bundler, Directory, FanOuts, GATEWAY_PORTS};
use nordlicht_core::{Mono, Role};
use nordlicht_wire::{FeederId, Kind, frames};

use crate::network::{Network, Payload};
use crate::party::End;
use crate::{MS, Micros};

#[derive(Default)]
pub struct Substation {
    directory: Directory,
    /// The first also has what goes to the relays.
    bundlers: [Bundler; GATEWAY_PORTS],
    commands: FanOuts,
    /// The number of its first port towards the gateways.
    first_port: u16,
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
        Self { first_port: (now / MS % 30_000) as u16 * GATEWAY_PORTS as u16, ..Self::default() }
    }

    pub fn receive(
        &mut self,
        feeder: FeederId,
        (from, to): (End, End),
        payload: &Payload,
        network: &mut Network,
    ) {
        let now = Mono(network.now);
        let port = match to {
            End::Uplink(_, number) => Some(usize::from(number.wrapping_sub(self.first_port))),
            _ => None,
        };
        match payload {
            Payload::Envelope(server, bytes) => {
                for (kind, frame) in frames(bytes).flatten() {
                    if let Ok(port) = self.directory.on_frame(now, from.address(), kind, frame) {
                        let port = if is_gateway(*server) { port } else { 0 };
                        let mut send = sender(feeder, self.first_port + port as u16, network);
                        self.bundlers[port].push(now, *server, frame, &mut send);
                    }
                }
            }
            Payload::Datagram(bytes) if port < Some(GATEWAY_PORTS) => {
                let mut send = sender(feeder, self.first_port, network);
                for (kind, frame) in frames(bytes).flatten() {
                    if kind != Kind::Command {
                        self.directory.route(kind, frame, port).into_iter().for_each(|to| send(to, frame));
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
        for (port, bundler) in (self.first_port..).zip(&mut self.bundlers) {
            bundler.flush(Mono(network.now), sender(feeder, port, network));
        }
    }
}
