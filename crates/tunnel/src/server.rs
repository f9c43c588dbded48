//! The far end. Like a NAT, it gives each connection a UDP port of its own, so servers see a direct device.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nordlicht_runtime::{TunnelConfig, listen_tcp};
use nordlicht_wire::{MAX_DATAGRAM, unwrap_envelope};
use tokio::net::TcpStream;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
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
    let listener = listen_tcp(listen).with_context(|| format!("cannot listen on {listen}"))?;
    nordlicht_runtime::start_logging();
    tracing::info!(%listen, "started");
    let (servers, room) = (watch::Sender::new(Servers::default()), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
    servers.send_modify(|it| it.of_file = of_file);
    tokio::spawn(keep_asking(open_socket().context("cannot open a UDP socket")?, servers.clone()));
    tokio::spawn(nordlicht_runtime::health::keep_beating());
    let mut refused = 0_u64;
    loop {
        let caller = tokio::select! {
            caller = listener.accept() => caller,
            _ = reloads.recv() => {
                reload(path, &servers);
                continue;
            }
        };
        let place = room.clone().try_acquire_owned().map_err(|_| io::Error::other("the tunnel is full"));
        match caller.and_then(|(tcp, _)| Ok((tcp, place?))) {
            Ok((tcp, place)) => {
                let carrying = carry(tcp, acceptor.clone(), servers.subscribe());
                tokio::spawn(async move { (carrying.await, place) });
            }
            Err(error) => {
                refused += 1;
                if refused.is_power_of_two() {
                    tracing::warn!(refused, "cannot take a connection: {error}");
                }
                sleep(Duration::from_millis(10)).await;
            }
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

async fn carry(tcp: TcpStream, acceptor: TlsAcceptor, servers: watch::Receiver<Servers>) -> io::Result<()> {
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
            write_datagram(&mut to_device, &datagram[..len]).await?;
        }
    };
    tokio::select! {
        ended = up => ended,
        ended = down => ended,
    }
}
