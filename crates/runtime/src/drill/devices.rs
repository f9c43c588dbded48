//! Cuts between a node and its devices.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use nordlicht_wire::{ENVELOPE, unwrap_envelope, wrap_envelope};

use super::{Direction, Drill, Fate};
use crate::{DeviceSocket, RecvBatch, SendBatch};

impl Drill {
    /// True if a cut took the datagrams.
    pub fn cut_sent<'a>(
        &self,
        socket: &DeviceSocket,
        datagrams: impl Iterator<Item = (SocketAddr, &'a [u8])>,
    ) -> bool {
        let fate = self.fate(None, Direction::Out);
        if let Fate::Delay(delay) = fate {
            let (mut held, mut bytes) = (SendBatch::default(), 0);
            for (to, datagram) in datagrams {
                held.push(to, datagram);
                bytes += datagram.len();
            }
            self.send_later(socket, delay, held, bytes);
        }
        fate != Fate::Pass
    }

    /// The socket later sends a delayed datagram to itself, behind its true source. So it becomes readable
    /// when the datagram is due, however the driver waits. Its first byte goes in front again, so that it keeps its lane.
    pub fn cut_received(&self, socket: &DeviceSocket, batch: &mut RecvBatch) {
        let fate = self.fate(None, Direction::In);
        let mut itself = socket.local_addr();
        if itself.ip().is_unspecified() {
            itself.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let (mut held, mut bytes) = (SendBatch::default(), 0);
        batch.rewrite(|from, datagram| match fate {
            _ if from == itself => Some((unwrap_envelope(datagram.get(1..)?)?.0, 1 + ENVELOPE)),
            Fate::Pass => Some((from, 0)),
            Fate::Lose => None,
            Fate::Delay(_) => {
                held.push(itself, &[datagram.get(..1)?, &wrap_envelope(from), datagram].concat());
                bytes += datagram.len();
                None
            }
        });
        if let Fate::Delay(delay) = fate {
            self.send_later(socket, delay, held, bytes);
        }
    }

    fn send_later(&self, socket: &DeviceSocket, delay: Duration, mut batch: SendBatch, bytes: usize) {
        if !batch.is_empty() {
            let uncut = socket.clone().under_drill(None);
            self.delayed.hold(delay, bytes, move || {
                uncut.send(&mut batch);
            });
        }
    }
}
