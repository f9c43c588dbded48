//! A concentrator, wired as its driver wires it.

use std::net::SocketAddr;

use nordlicht_concentrator::{Bundler, Directory, FanOuts};
use nordlicht_core::Mono;
use nordlicht_wire::{FeederId, Kind, frames};

use crate::network::{Network, Payload};
use crate::party::End;

#[derive(Default)]
pub struct Substation {
    directory: Directory,
    bundler: Bundler,
    commands: FanOuts,
}

fn sender(feeder: FeederId, network: &mut Network) -> impl FnMut(SocketAddr, &[u8]) {
    move |to, bytes| network.send(End::Concentrator(feeder), End::at(to), Payload::Datagram(bytes.to_vec()))
}

impl Substation {
    pub fn receive(&mut self, feeder: FeederId, from: End, payload: &Payload, network: &mut Network) {
        let now = Mono(network.now);
        let mut send = sender(feeder, network);
        match payload {
            Payload::Envelope(server, bytes) => {
                for (kind, frame) in frames(bytes).flatten() {
                    if self.directory.on_frame(now, from.address(), kind, frame).is_ok() {
                        self.bundler.push(now, *server, frame, &mut send);
                    }
                }
            }
            Payload::Datagram(bytes) => {
                for (kind, frame) in frames(bytes).flatten() {
                    if kind != Kind::Command {
                        self.directory.route(kind, frame, None).into_iter().for_each(|to| send(to, frame));
                    } else {
                        self.commands.on_command(now, &mut self.directory, frame);
                    }
                }
                while !self.commands.is_empty() {
                    self.commands
                        .send_batch(|signed, listeners| listeners.iter().for_each(|to| send(*to, signed)));
                }
            }
            Payload::Message(_) => {}
        }
    }

    pub fn tick(&mut self, feeder: FeederId, network: &mut Network) {
        self.bundler.flush(Mono(network.now), sender(feeder, network));
    }
}
