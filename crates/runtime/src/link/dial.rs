//! The sending half of the bulk lane: a queue and a connection for each peer.
//!
//! A connection carries messages one way, each behind its length in four bytes.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use nordlicht_core::{NodeId, lock};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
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
/// A caller writes up to so much itself. That takes it about 50 µs, and fits the buffer of rustls.
const AT_ONCE_BYTES: usize = 48 << 10;
const LENGTH: usize = size_of::<u32>();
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
    /// The connection while it has nothing to write, with the address that it goes to.
    idle: Option<(TlsStream<TcpStream>, SocketAddr)>,
}

impl Waiting {
    fn has_no_work(&self) -> bool {
        self.messages.is_empty() && !self.writing
    }

    fn pop_if(&mut self, wanted: impl FnOnce(Instant, usize) -> bool) -> Option<Vec<u8>> {
        let (_, message) = self.messages.pop_front_if(|(since, message)| wanted(*since, message.len()))?;
        self.bytes -= message.len() + OVERHEAD;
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
        waiting.bytes += message.len() + OVERHEAD;
        waiting.messages.push_back((Instant::now(), message));
        drop(waiting);
        self.filled.notify_one();
        true
    }

    /// Writes a few small messages on the caller's thread, since that costs less than waking another. False, and it does
    /// nothing, unless an idle connection goes to `address`. What the kernel doesn't take is left to the links' thread.
    pub fn write_at_once(&self, messages: &[Vec<u8>], address: SocketAddr) -> bool {
        let len: usize = messages.iter().map(|it| LENGTH + it.len()).sum();
        let Waiting { messages: queued, writing, idle, .. } = &mut *lock(&self.waiting);
        let may_write = queued.is_empty() && !*writing && len <= AT_ONCE_BYTES;
        let Some((stream, _)) = idle.as_mut().filter(|(_, to)| may_write && *to == address) else {
            return false;
        };
        let mut framed = Vec::with_capacity(len);
        for message in messages {
            framed.extend_from_slice(&length_of(message));
            framed.extend_from_slice(message);
        }
        let context = &mut Context::from_waker(Waker::noop());
        let is_taken = stream.get_mut().1.writer().write_all(&framed).is_ok();
        assert!(is_taken, "an idle connection has room for so few bytes");
        if !matches!(Pin::new(stream).poll_flush(context), Poll::Ready(Ok(()))) {
            *writing = true;
            self.filled.notify_one();
        }
        true
    }

    /// Waiting any longer would send nothing more.
    pub fn is_settled(&self) -> bool {
        let waiting = lock(&self.waiting);
        waiting.unreachable || waiting.has_no_work()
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
                    let mut waiting = lock(&self.waiting);
                    (waiting.writing, waiting.idle) = (false, None);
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
        while lock(&self.waiting).has_no_work() {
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
            lock(&self.waiting).idle = Some((stream, address));
            // The peer sends nothing, so a read ends only with the connection.
            let has_ended = poll_fn(|context| {
                let mut waiting = lock(&self.waiting);
                let (stream, _) = waiting.idle.as_mut().expect("only this task takes it");
                Pin::new(stream).poll_read(context, &mut ReadBuf::new(&mut [0]))
            });
            tokio::select! {
                biased;
                read = has_ended => return read.err().unwrap_or(io::ErrorKind::UnexpectedEof.into()),
                () = self.not_empty() => {}
            }
            (stream, _) = lock(&self.waiting).idle.take().expect("only this task takes it");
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
            links.count_sent(&messages);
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

fn length_of(message: &[u8]) -> [u8; LENGTH] {
    (message.len() as u32).to_le_bytes()
}

/// Small messages share one TLS record and one system call. A large one is not copied.
async fn write(
    stream: &mut TlsStream<TcpStream>,
    messages: &[Vec<u8>],
    buffer: &mut Vec<u8>,
) -> io::Result<()> {
    buffer.clear();
    for message in messages {
        let (head, tail) = message.split_at(message.len().min(WRITE_BYTES - LENGTH));
        buffer.extend_from_slice(&length_of(message));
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
