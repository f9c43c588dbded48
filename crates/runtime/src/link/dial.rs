//! The sending half of the bulk lane: a queue and a connection for each peer.
//!
//! A connection carries messages one way, each behind its length in four bytes.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use nordlicht_core::{NodeId, lock};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_rustls::client::TlsStream;

use super::Links;

/// A queue that holds this much refuses new messages.
const QUEUE_BYTES: usize = 64 << 20;
/// What a message costs beyond its bytes.
const OVERHEAD: usize = 64;
/// Messages that a stream takes between two flushes, unless one alone is larger.
const WRITE_BYTES: usize = 64 << 10;
/// A message of this size is left out if the same is among so many of the last that still wait.
const LARGE_BYTES: usize = 16 << 10;
const COMPARED: usize = 256;
/// How long a message waits for a peer that can't be reached.
const KEEP_UNSENT: Duration = Duration::from_secs(1);
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// Shorter than the kernel's second before it repeats a SYN, so a healed partition is noticed sooner.
const CONNECT_WITHIN: Duration = Duration::from_millis(500);
pub const HANDSHAKE_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Queue {
    waiting: Mutex<Waiting>,
    filled: Notify,
}

#[derive(Default)]
struct Waiting {
    messages: VecDeque<(Instant, Vec<u8>)>,
    bytes: usize,
    /// Messages have been taken, and are not yet with the kernel.
    writing: bool,
    unreachable: bool,
}

impl Waiting {
    fn pop_if(&mut self, wanted: impl FnOnce(Instant, usize) -> bool) -> Option<Vec<u8>> {
        let (_, message) = self.messages.pop_front_if(|(since, message)| wanted(*since, message.len()))?;
        self.bytes -= message.capacity() + OVERHEAD;
        Some(message)
    }
}

impl Queue {
    pub fn start(links: Arc<Links>, peer: NodeId) -> Arc<Self> {
        let queue = Arc::<Self>::default();
        links.runtime.clone().spawn(queue.clone().run(links, peer));
        queue
    }

    /// False if the queue is full.
    pub fn push(&self, message: Vec<u8>) -> bool {
        let mut waiting = lock(&self.waiting);
        if waiting.bytes >= QUEUE_BYTES {
            return false;
        }
        // An asker repeats its question until it has the answer, and the answers would fill a slow link for good.
        let mut newest = waiting.messages.iter().rev().take(COMPARED);
        if message.len() >= LARGE_BYTES && newest.any(|(_, other)| *other == message) {
            return true;
        }
        waiting.bytes += message.capacity() + OVERHEAD;
        waiting.messages.push_back((Instant::now(), message));
        drop(waiting);
        self.filled.notify_one();
        true
    }

    /// Waiting any longer would send nothing more.
    pub fn is_settled(&self) -> bool {
        let waiting = lock(&self.waiting);
        waiting.unreachable || (waiting.messages.is_empty() && !waiting.writing)
    }

    async fn run(self: Arc<Self>, links: Arc<Links>, peer: NodeId) {
        loop {
            self.not_empty().await;
            let Some(address) = links.address_of(peer) else { return };
            let (dialled, mut keys) = (Instant::now(), links.tls.subscribe());
            match connect(&links, peer, address).await {
                Ok(stream) => {
                    links.counters.connects.add(1);
                    if std::mem::take(&mut lock(&self.waiting).unreachable) {
                        tracing::info!(%peer, "reached again");
                    }
                    let error = tokio::select! {
                        error = self.pump(&links, peer, address, stream) => error,
                        _ = keys.changed() => io::Error::other("the keys have changed"),
                    };
                    lock(&self.waiting).writing = false;
                    tracing::debug!(%peer, "the connection ended: {error}");
                }
                Err(error) => self.note_failure(&links, peer, &error),
            }
            sleep(REDIAL_AFTER.saturating_sub(dialled.elapsed())).await;
        }
    }

    fn note_failure(&self, links: &Links, peer: NodeId, error: &io::Error) {
        let mut waiting = lock(&self.waiting);
        while waiting.pop_if(|since, _| since.elapsed() > KEEP_UNSENT).is_some() {
            links.counters.dropped_unreachable.add(1);
        }
        let known = std::mem::replace(&mut waiting.unreachable, true);
        drop(waiting);
        if !known {
            tracing::warn!(%peer, "cannot reach it: {error}");
        }
    }

    async fn not_empty(&self) {
        while lock(&self.waiting).messages.is_empty() {
            self.filled.notified().await;
        }
    }

    /// Writes until the connection fails, and gives the cause.
    async fn pump(
        &self,
        links: &Links,
        peer: NodeId,
        address: SocketAddr,
        mut stream: TlsStream<TcpStream>,
    ) -> io::Error {
        let mut buffer = Vec::new();
        loop {
            tokio::select! {
                // The peer sends nothing, so a read ends only with the connection.
                biased;
                read = stream.read_u8() => return read.err().unwrap_or(io::ErrorKind::InvalidData.into()),
                () = self.not_empty() => {}
            }
            if links.address_of(peer) != Some(address) {
                return io::Error::other("its address changed");
            }
            let messages = self.take();
            let written = write(&mut stream, &messages, &mut buffer).await;
            lock(&self.waiting).writing = false;
            if let Err(error) = written {
                links.counters.dropped_unreachable.add(messages.len());
                return error;
            }
            links.counters.bulk_sent.add(messages.len());
            links.counters.bulk_sent_bytes.add(messages.iter().map(Vec::len).sum());
        }
    }

    fn take(&self) -> Vec<Vec<u8>> {
        let mut waiting = lock(&self.waiting);
        waiting.writing = true;
        let (mut messages, mut bytes) = (Vec::new(), 0);
        while let Some(message) = waiting.pop_if(|_, _| bytes < WRITE_BYTES) {
            bytes += message.len();
            messages.push(message);
        }
        messages
    }
}

async fn connect(links: &Links, peer: NodeId, address: SocketAddr) -> io::Result<TlsStream<TcpStream>> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // The peer answers to the source address, so it must be the one on which this node listens.
    nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true)?;
    socket.bind(SocketAddr::new(links.address.ip(), 0))?;
    let tcp = timeout(CONNECT_WITHIN, socket.connect(address)).await??;
    let tls = links.tls.borrow().clone();
    let stream = timeout(HANDSHAKE_WITHIN, tls.call(tcp, peer, links.address.port())).await;
    stream.unwrap_or_else(|late| Err(late.into())).inspect_err(|_| links.counters.handshakes_failed.add(1))
}

/// Small messages share one TLS record and one system call. A large one is not copied.
async fn write(
    stream: &mut TlsStream<TcpStream>,
    messages: &[Vec<u8>],
    buffer: &mut Vec<u8>,
) -> io::Result<()> {
    buffer.clear();
    for message in messages {
        let (head, tail) = message.split_at(message.len().min(WRITE_BYTES - 4));
        buffer.extend_from_slice(&(message.len() as u32).to_le_bytes());
        buffer.extend_from_slice(head);
        if !tail.is_empty() {
            stream.write_all(buffer).await?;
            stream.write_all(tail).await?;
            buffer.clear();
        }
    }
    stream.write_all(buffer).await?;
    stream.flush().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_message_waits_only_once() {
        let (queue, [one, other]) = (Queue::default(), [1, 2].map(|byte| vec![byte; LARGE_BYTES]));
        let small = vec![3; 10];
        [&one, &small, &other, &one, &small].into_iter().for_each(|it| assert!(queue.push(it.clone())));
        assert_eq!(queue.take(), [one.clone(), small.clone(), other, small]);
        assert!(queue.push(one.clone()) && queue.take() == [one]);
    }
}
