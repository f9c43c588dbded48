//! The driver's end of both lanes.

use std::collections::VecDeque;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::{Message, NodeId, lock};
use tokio::sync::watch;

use super::own_streams::OwnStreams;
use super::packing::unpack;
use super::urgent::{Opener, Refused};
use super::{Links, Tls};
use crate::RecvBatch;

const SLOTS: usize = 32;

pub struct Receiver {
    links: Arc<Links>,
    opener: Opener,
    keys: watch::Receiver<Arc<Tls>>,
    batch: RecvBatch,
    /// Opened from the last batch.
    urgent: VecDeque<(NodeId, Message)>,
    /// The socket has been read to its end since `try_recv` last gave nothing or a bulk message.
    drained: bool,
}

impl Receiver {
    pub fn new(links: Arc<Links>) -> Self {
        let keys = links.tls.subscribe();
        let opener = lock(&links.sealer).opener();
        Self { links, opener, keys, batch: RecvBatch::new(SLOTS), urgent: VecDeque::new(), drained: false }
    }

    pub fn try_recv(&mut self) -> Option<(NodeId, Message)> {
        crate::health::beat();
        if self.urgent.is_empty() && !self.drained {
            self.drained = self.links.own_streams.as_ref().is_some_and(|streams| !streams.poll());
            if !self.drained {
                self.read_socket();
            }
        }
        let next = self.urgent.pop_front().or_else(|| {
            self.drained = false;
            self.links.inbox.pop()
        });
        next.inspect(|(from, message)| self.links.heed(*from, message))
    }

    pub fn wait(&self, timeout: Duration, sockets: &[BorrowedFd]) {
        let streams = self.links.own_streams.as_ref();
        if self.urgent.is_empty()
            && self.links.inbox.is_empty()
            && !streams.is_some_and(OwnStreams::is_stirred)
        {
            let own = streams.map(OwnStreams::waking).into_iter().chain([self.links.socket.as_fd()]);
            self.links.waker.wait_on(timeout, sockets.iter().copied().chain(own));
        }
    }

    fn read_socket(&mut self) {
        let links = &self.links;
        if self.keys.has_changed().unwrap_or(false) {
            self.keys.mark_unchanged();
            lock(&links.sealer).update(&mut self.opener);
        }
        links.socket.recv(&mut self.batch);
        self.drained = !self.batch.is_full();
        for (source, datagram) in self.batch.iter() {
            match self.opener.open(datagram) {
                Ok((from, contents)) => {
                    links.learn(from, source);
                    let messages = unpack(contents).filter_map(|encoded| links.admit(from, source, encoded));
                    self.urgent.extend(messages.map(|message| (from, message)));
                }
                Err(Refused::Forged) => links.counters.dropped_forged.add(1),
                Err(Refused::Replayed) => links.counters.dropped_replayed.add(1),
            }
        }
    }
}
