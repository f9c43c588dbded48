//! A gateway's sockets, among which the sources are divided, read in the driver's order.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use nordlicht_core::Mono;
use nordlicht_gateway::sockets::{Order, SOCKETS};
use nordlicht_wire::frames;

use super::costs;

pub struct Datagram {
    pub from: SocketAddr,
    pub bytes: Vec<u8>,
    pub arrived: Mono,
}

#[derive(Default)]
struct Socket {
    queue: VecDeque<(Datagram, u64)>,
    /// The frames that the queue stands for.
    frames: u64,
    /// Those that were queued, and dropped.
    arrivals: [u64; 2],
}

#[derive(Default)]
pub struct Sockets {
    all: [Socket; SOCKETS],
    /// Each source has the socket after that of the last new source.
    sources: BTreeMap<SocketAddr, usize>,
    order: Order,
}

impl Sockets {
    pub fn is_empty(&self) -> bool {
        self.all.iter().all(|socket| socket.queue.is_empty())
    }

    /// Each frame stands for `weight` of them. What finds its socket full is lost.
    pub fn push(&mut self, datagram: Datagram, weight: u64, most_datagrams: usize) {
        // A source stands for many, which would use all sockets.
        let room = costs::SOCKET_FRAMES / self.sources.len().clamp(1, SOCKETS) as u64;
        let next = self.sources.len() % SOCKETS;
        let socket = &mut self.all[*self.sources.entry(datagram.from).or_insert(next)];
        if socket.queue.len() < most_datagrams && socket.frames * weight < room {
            let count = frames(&datagram.bytes).count() as u64;
            socket.frames += count;
            socket.arrivals[0] += 1;
            socket.queue.push_back((datagram, count));
        } else {
            socket.arrivals[1] += 1;
        }
    }

    pub fn has_overflowed(&self) -> bool {
        self.order.has_overflowed()
    }

    /// One batch, and its frames.
    pub fn read(&mut self, now: Mono, is_flooded: bool, weight: u64) -> (Vec<Datagram>, u64) {
        let (mut batch, mut taken) = (Vec::new(), 0);
        for part in self.order.next(now, is_flooded, |part| self.all[part].arrivals) {
            let socket = &mut self.all[part];
            while let Some((datagram, count)) =
                socket.queue.pop_front_if(|_| taken * weight < costs::BATCH_FRAMES)
            {
                (socket.frames, taken) = (socket.frames - count, taken + count);
                batch.push(datagram);
                self.order.on_read(part);
            }
        }
        (batch, taken)
    }
}
