//! The far end. Like a NAT, it gives each connection a UDP port of its own, so servers see a direct device.

use std::io;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nordlicht_runtime::{Listener, Place, TunnelConfig};
use nordlicht_wire::{MAX_DATAGRAM, unwrap_envelope};
use tokio::net::TcpStream;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::framing::{read_datagram, write_datagram};
use crate::servers::{Servers, keep_asking};
use crate::{STALL, open_socket, tune};

/// Each takes one of the 28,000 ports that Linux gives out.
const MAX_CONNECTIONS: usize = 20_000;
/// A connection ends when no server has answered it for this long.
const IDLE: Duration = Duration::from_secs(30);

/// It keeps no state, so it runs until it is killed.
pub async fn run(path: &Path) -> Result<()> {
    let TunnelConfig { listen, servers: of_file, tls } = TunnelConfig::load(path)?;
    let acceptor = TlsAcceptor::from(tls.server_config().with_context(|| path.display().to_string())?);
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    let mut reloads = signal(SignalKind::hangup())?;
    let mut listener =
        Listener::bind(listen, MAX_CONNECTIONS).with_context(|| format!("cannot listen on {listen}"))?;
    nordlicht_runtime::start_logging();
    tracing::info!(%listen, "started");
    let servers = watch::Sender::new(Servers::default());
    servers.send_modify(|it| it.of_file = of_file);
    tokio::spawn(keep_asking(open_socket().context("cannot open a UDP socket")?, servers.clone()));
    tokio::spawn(nordlicht_runtime::health::keep_beating());
    loop {
        tokio::select! {
            (tcp, _, place) = listener.accept() => {
                tokio::spawn(admit(tcp, place, acceptor.clone(), servers.subscribe()));
            }
            _ = reloads.recv() => reload(path, &servers),
        }
    }
}

fn reload(path: &Path, servers: &watch::Sender<Servers>) {
    match TunnelConfig::load(path) {
        Ok(config) => {
            servers.send_modify(|it| it.of_file = config.servers);
            tracing::info!("reloaded `servers`; any other change needs a restart");
        }
        Err(error) => tracing::warn!("the old settings stay in force: {error:#}"),
    }
}

/// A device has no certificate, so it is a stranger until a server has answered it.
async fn admit(tcp: TcpStream, mut place: Place, acceptor: TlsAcceptor, servers: watch::Receiver<Servers>) {
    let answered = Notify::new();
    let mut carrying = pin!(carry(tcp, acceptor, servers, &answered));
    let is_answered = async {
        tokio::select! {
            _ = &mut carrying => false,
            () = answered.notified() => true,
        }
    };
    if place.as_stranger(is_answered).await == Some(true) && place.keep() {
        _ = carrying.await;
    }
}

async fn carry(
    tcp: TcpStream,
    acceptor: TlsAcceptor,
    servers: watch::Receiver<Servers>,
    answered: &Notify,
) -> io::Result<()> {
    tune(&tcp)?;
    let (mut from_device, mut to_device) = tokio::io::split(timeout(STALL, acceptor.accept(tcp)).await??);
    let socket = open_socket()?;
    let is_server = |it| servers.borrow().contains(it);
    let up = async {
        loop {
            let datagram = read_datagram(&mut from_device).await?;
            if let Some((server, frames)) = unwrap_envelope(&datagram).filter(|(to, _)| is_server(*to)) {
                // The device treats a failure as any other lost datagram.
                _ = socket.send_to(frames, server).await;
            }
        }
    };
    let down = async {
        let mut datagram = [0; MAX_DATAGRAM];
        loop {
            let answer = async {
                loop {
                    let (len, from) = socket.recv_from(&mut datagram).await?;
                    if is_server(from) {
                        return io::Result::Ok(len);
                    }
                }
            };
            let len = timeout(IDLE, answer).await??;
            answered.notify_one();
            write_datagram(&mut to_device, &datagram[..len]).await?;
        }
    };
    tokio::select! {
        ended = up => ended,
        ended = down => ended,
    }
}
