//! The receiving half of the bulk lane.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::{NodeId, Role};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use super::dial::HANDSHAKE_WITHIN;
use super::own_streams::OwnStreams;
use super::tls::Incoming;
use super::{Links, MAX_MESSAGE_BYTES, operator};
use crate::config::OPERATOR;

/// With this many under way, a new caller ends the oldest. So idle strangers can't keep nodes out.
const MAX_HANDSHAKES: usize = 256;
/// Once this much from one peer waits in the inbox, its stream is not read. One larger message fits alone.
const INBOX_BYTES: usize = 16 << 20;
const OVERHEAD: usize = 256;
/// A larger buffer is freed after its message.
const KEEP_BUFFER_BYTES: usize = 1 << 20;

pub async fn serve(links: Arc<Links>, listener: TcpListener) {
    let (mut handshakes, mut oldest_first) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    let mut readers: BTreeMap<(NodeId, bool), (Arc<Semaphore>, Option<AbortHandle>)> = BTreeMap::new();
    let mut keys = links.tls.subscribe();
    loop {
        tokio::select! {
            // Every caller must prove itself anew.
            _ = keys.changed() => {
                handshakes.shutdown().await;
                readers.values().filter_map(|(_, reader)| reader.as_ref()).for_each(AbortHandle::abort);
                links.own_streams.iter().for_each(OwnStreams::end_all);
            }
            accepted = listener.accept() => match accepted {
                Ok((tcp, _)) => {
                    oldest_first.retain(|handshake| !handshake.is_finished());
                    if oldest_first.len() >= MAX_HANDSHAKES && let Some(oldest) = oldest_first.pop_front() {
                        oldest.abort();
                    }
                    oldest_first.push_back(handshakes.spawn(answer(links.clone(), tcp)));
                }
                // Out of file descriptors, most likely.
                Err(_) => sleep(Duration::from_millis(20)).await,
            },
            Some(answered) = handshakes.join_next() => match answered {
                Ok(Ok((stream, OPERATOR, _))) => _ = tokio::spawn(operator::serve(links.clone(), stream)),
                Ok(Ok((stream, peer, address))) => {
                    links.learn(peer, address);
                    // A machine that has been replaced must not end its successor's connection.
                    let caller = (peer, links.is_outsider(peer, address));
                    let (room, reader) =
                        readers.entry(caller).or_insert_with(|| (Arc::new(Semaphore::new(INBOX_BYTES)), None));
                    // Ending the peer's older connection keeps its messages in order.
                    let read = |stream| read(links.clone(), (peer, address), stream, room.clone());
                    match &links.own_streams {
                        // If that fails the stream ends, and its peer calls again.
                        Some(own) => _ = own.add(caller, stream, read).inspect(|()| links.waker.wake()),
                        None => _ = reader.replace(tokio::spawn(read(stream)).abort_handle()).inspect(AbortHandle::abort),
                    }
                }
                failed => {
                    links.counters.handshakes_failed.add(1);
                    if let Ok(Err(error)) = failed && links.counters.handshakes_failed.get().is_power_of_two() {
                        tracing::warn!("refused a caller: {error}");
                    }
                }
            },
        }
    }
}

async fn answer(links: Arc<Links>, tcp: TcpStream) -> io::Result<(Incoming, NodeId, SocketAddr)> {
    let tls = links.tls.borrow().clone();
    timeout(HANDSHAKE_WITHIN, tls.answer(tcp)).await?
}

async fn read(
    links: Arc<Links>,
    (peer, address): (NodeId, SocketAddr),
    mut stream: Incoming,
    room: Arc<Semaphore>,
) -> io::Result<()> {
    let mut buffer = Vec::new();
    loop {
        let len = stream.read_u32_le().await? as usize;
        if len > MAX_MESSAGE_BYTES {
            links.counters.dropped_too_large.add(1);
            return Ok(());
        }
        let place = room.clone().acquire_many_owned((len + OVERHEAD).min(INBOX_BYTES) as u32).await;
        if buffer.len() < len {
            buffer = vec![0; len];
        }
        stream.read_exact(&mut buffer[..len]).await?;
        if let Some(message) = links.admit(peer, address, &buffer[..len]) {
            let can_wait = links.me.role != Role::Aggregator && message.can_wait();
            links.inbox.push(peer, message, place.ok());
            if !can_wait && links.own_streams.is_none() {
                links.waker.wake();
            }
        }
        links.counters.bulk_received.add(1);
        if buffer.len() > KEEP_BUFFER_BYTES {
            buffer = Vec::new();
        }
    }
}
