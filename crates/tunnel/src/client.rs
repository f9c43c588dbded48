//! The device's end.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use nordlicht_device::Lane;
use nordlicht_runtime::TUNNEL_NAME;
use nordlicht_wire::{Kind, unwrap_envelope};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::framing::{read_datagram, write_datagram};
use crate::{STALL, tune};

/// More datagrams than these don't wait for a connection: the device sends again what matters.
const QUEUE: usize = 16;
const REDIAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Dialler {
    connector: TlsConnector,
    name: ServerName<'static>,
    tunnels: Vec<SocketAddr>,
    /// Whether the device holds an order. Commands come unasked, so only then are they a cause to keep a connection.
    pub has_order: Arc<AtomicBool>,
}

impl Dialler {
    /// `authority` is in PEM. The `tunnels` are tried in turn.
    pub fn new(authority: &str, name: Option<&str>, tunnels: Vec<SocketAddr>) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
        #[allow(deprecated, reason = "the provider that the links use")]
        let config = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let name = name.unwrap_or(TUNNEL_NAME).to_owned().try_into()?;
        Ok(Self { connector: Arc::new(config).into(), name, tunnels, has_order: Arc::default() })
    }

    /// Starts one lane, which takes datagrams in their envelopes and gives the answers to `down`. It connects
    /// whenever it has something to send, and ends when its sender is dropped.
    pub fn lane(&self, down: Sender<Vec<u8>>) -> Sender<Vec<u8>> {
        let ((sender, mut up), dialler) = (mpsc::channel::<Vec<u8>>(QUEUE), self.clone());
        tokio::spawn(async move {
            for tunnel in dialler.tunnels.iter().cycle() {
                let Some(first) = up.recv().await else { return };
                if let Err(error) = dialler.carry(*tunnel, first, &mut up, &down).await {
                    tracing::debug!("the tunnel at {tunnel} has failed: {error}");
                }
                sleep(REDIAL).await;
            }
        });
        sender
    }

    async fn carry(
        &self,
        tunnel: SocketAddr,
        first: Vec<u8>,
        up: &mut Receiver<Vec<u8>>,
        down: &Sender<Vec<u8>>,
    ) -> io::Result<()> {
        let connect = async {
            let tcp = TcpStream::connect(tunnel).await?;
            tune(&tcp)?;
            self.connector.connect(self.name.clone(), tcp).await
        };
        let (mut from_tunnel, mut to_tunnel) = tokio::io::split(timeout(STALL, connect).await??);
        let (is_owed, mut owed) = watch::channel(false);
        let sending = async {
            let mut next = Some(first);
            while let Some(datagram) = next {
                let asks = unwrap_envelope(&datagram).is_some_and(|(_, frame)| Lane::asks(frame));
                is_owed.send_if_modified(|it| asks && !std::mem::replace(it, true));
                write_datagram(&mut to_tunnel, &datagram).await?;
                next = up.recv().await;
            }
            Ok(())
        };
        let receiving = async {
            loop {
                let datagram = read_datagram(&mut from_tunnel).await?;
                // Any gateway sends routes, even if this tunnel can't reach the device's own.
                let is = |kind: Kind| datagram.first().is_none_or(|first| first & 0xF0 == kind as u8);
                if !is(Kind::Route) && (!is(Kind::Command) || self.has_order.load(Ordering::Relaxed)) {
                    is_owed.send_replace(false);
                }
                if down.send(datagram).await.is_err() {
                    return Ok(());
                }
            }
        };
        // The kernel of a tunnel that hangs goes on confirming what it is sent.
        let stalling = async {
            loop {
                let patience = if *owed.borrow_and_update() { STALL } else { Duration::MAX };
                _ = timeout(patience, owed.changed()).await?;
            }
        };
        tokio::select! {
            ended = stalling => ended,
            ended = sending => ended,
            ended = receiving => ended,
        }
    }
}
