//! Runs the station on TCP or TLS.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::net::{self, SocketAddr};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use nordlicht_runtime::Listener;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{self, Sender};
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_rustls::TlsAcceptor;

use crate::cluster::{Cluster, News};
use crate::link::Broken;
use crate::station::{LinkId, Now, Station};

const MAX_LINKS: usize = 8;
/// Callers that have yet to show a certificate are counted apart, so that they take no link's place.
pub const MAX_HANDSHAKES: usize = 256;
const HANDSHAKE: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_millis(100);
/// Of each channel. A link whose writes fill theirs is closed, and other senders wait.
const QUEUE: usize = 64;

enum Event {
    Opened(Peer),
    /// With when they arrived.
    Bytes(Vec<u8>, Instant),
    Closed(io::Error),
}

/// Dropping it closes the connection.
struct Peer {
    address: SocketAddr,
    output: Sender<Vec<u8>>,
}

pub async fn run(listener: Listener, tls: Option<TlsAcceptor>, station: Station, cluster: Cluster) -> ! {
    let ((post_event, mut events), (post_news, mut news)) = (mpsc::channel(QUEUE), mpsc::channel(QUEUE));
    tokio::spawn(accept(listener, tls, station.timing.t1, post_event));
    cluster.watch(&post_news);
    let (mut server, mut ticks) = (Server { station, peers: BTreeMap::new() }, interval(TICK));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Some((id, event)) = events.recv() => server.on_event(id, event),
            Some(news) = news.recv() => server.on_news(news),
            _ = ticks.tick() => {}
        }
        while let Some(order) = server.station.next_order() {
            cluster.give(order, &post_news);
        }
        server.flush();
        nordlicht_runtime::health::beat();
    }
}

fn now() -> Now {
    let steady = Instant::now();
    Now { steady, arrived: steady, wall_ms: jiff::Timestamp::now().as_millisecond() as u64 }
}

struct Server {
    station: Station,
    peers: BTreeMap<LinkId, Peer>,
}

impl Server {
    fn on_event(&mut self, id: LinkId, event: Event) {
        match event {
            Event::Opened(peer) if self.peers.len() == MAX_LINKS => {
                tracing::warn!("refused {}: the station has {MAX_LINKS} links", peer.address);
            }
            Event::Opened(peer) => {
                tracing::info!("{} has connected", peer.address);
                self.peers.insert(id, peer);
                self.station.open(now(), id);
            }
            _ if !self.peers.contains_key(&id) => {}
            Event::Bytes(bytes, arrived) => self
                .station
                .receive(Now { arrived, ..now() }, id, &bytes)
                .unwrap_or_else(|cause| self.close(id, cause)),
            Event::Closed(cause) => self.close(id, cause),
        }
    }

    fn on_news(&mut self, news: News) {
        match news {
            News::Regions(asked, regions) => self.station.picture.on_regions(asked, regions),
            News::Settings(asked, settings) => self.station.picture.on_settings(asked, settings),
            News::Outcome(subject, outcome) => self.station.on_outcome(subject, outcome),
        }
    }

    fn flush(&mut self) {
        for id in Vec::from_iter(self.peers.keys().copied()) {
            let written = self.station.poll(now(), id).and_then(|bytes| match bytes.is_empty() {
                true => Ok(()),
                false => self.peers[&id].output.try_send(bytes).map_err(|_| Broken::Flooding),
            });
            written.unwrap_or_else(|cause| self.close(id, cause));
        }
    }

    fn close(&mut self, id: LinkId, cause: impl Display) {
        self.station.close(id);
        let peer = self.peers.remove(&id).expect("the link is open");
        tracing::warn!("closed the link to {}: {cause}", peer.address);
    }
}

async fn accept(
    mut listener: Listener,
    tls: Option<TlsAcceptor>,
    t1: Duration,
    events: Sender<(LinkId, Event)>,
) {
    for id in 0.. {
        let (tcp, address, mut place) = listener.accept().await;
        let (tls, events) = (tls.clone(), events.clone());
        tokio::spawn(async move {
            let handshake = place.as_stranger(timeout(HANDSHAKE, secure(tcp, tls))).await;
            drop(place);
            match handshake.map(|it| it.map_err(io::Error::from).flatten()) {
                Some(Ok((stream, socket))) => carry(stream, socket, id, address, t1, events).await,
                Some(Err(error)) => tracing::warn!("refused {address}: {error}"),
                None => {}
            }
        });
    }
}

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

/// Also returns the socket beneath the stream.
async fn secure(tcp: TcpStream, tls: Option<TlsAcceptor>) -> io::Result<(Box<dyn Stream>, net::TcpStream)> {
    tcp.set_nodelay(true)?;
    let socket = tcp.as_fd().try_clone_to_owned()?.into();
    Ok(match tls {
        Some(tls) => (Box::new(tls.accept(tcp).await?), socket),
        None => (Box::new(tcp), socket),
    })
}

/// Moves one connection's bytes, until either side is done with it.
///
/// If the station stalls, a command waits in the socket while the control room may give a newer one elsewhere. So bytes
/// are dated by when the socket was last seen empty. The kernel knows only when the last of them came.
async fn carry(
    mut stream: Box<dyn Stream>,
    socket: net::TcpStream,
    id: LinkId,
    address: SocketAddr,
    t1: Duration,
    events: Sender<(LinkId, Event)>,
) {
    let ((output, mut outputs), mut buffer) = (mpsc::channel::<Vec<u8>>(QUEUE), [0; 4096]);
    let post = async |event| events.send((id, event)).await.map_err(|_| io::ErrorKind::BrokenPipe);
    let (mut empty_at, mut looks) = (Instant::now(), interval(TICK));
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let carried = async {
        post(Event::Opened(Peer { address, output })).await?;
        loop {
            tokio::select! {
                biased;
                bytes = outputs.recv() => {
                    let Some(bytes) = bytes else { return io::Result::Ok(()) };
                    timeout(t1, stream.write_all(&bytes)).await??;
                    timeout(t1, stream.flush()).await??;
                }
                read = stream.read(&mut buffer) => match read? {
                    0 => return Err(io::Error::other("it has hung up")),
                    length => {
                        let arrived = Instant::now().min(empty_at + TICK);
                        post(Event::Bytes(buffer[..length].to_vec(), arrived)).await?
                    }
                },
                _ = looks.tick() => {
                    let looked = Instant::now();
                    if socket.peek(&mut [0]).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock) {
                        empty_at = looked;
                    }
                }
            }
        }
    };
    if let Err(cause) = carried.await {
        post(Event::Closed(cause)).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[tokio::test]
    async fn bytes_that_have_waited_through_a_stall_are_dated_by_its_start() {
        let (listener, (post, mut events)) =
            (Listener::bind(([127, 0, 0, 1], 0).into(), 1).unwrap(), mpsc::channel(QUEUE));
        let mut room = net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        tokio::spawn(accept(listener, None, HANDSHAKE, post));
        let _link = events.recv().await;
        // The station has only this thread.
        room.write_all(b"a command").unwrap();
        let sent = Instant::now();
        std::thread::sleep(3 * TICK);
        room.write_all(b"a later frame").unwrap();
        let Some((_, Event::Bytes(_, arrived))) = events.recv().await else { panic!("no bytes") };
        assert!(arrived <= sent + TICK);
    }
}
