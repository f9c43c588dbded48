//! The device's end.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use nordlicht_runtime::TUNNEL_NAME;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::{STALL, read_datagram, tune, write_datagram};

/// More datagrams than these don't wait for a connection: the device sends again what matters.
const QUEUE: usize = 16;
const REDIAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Dialler {
    connector: TlsConnector,
    tunnels: Vec<SocketAddr>,
}

impl Dialler {
    /// `authority` is in PEM. The `tunnels` are tried in turn.
    pub fn new(authority: &str, tunnels: Vec<SocketAddr>) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
        #[allow(deprecated, reason = "the provider that the links use")]
        let config = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { connector: Arc::new(config).into(), tunnels })
    }

    /// Starts one lane, which takes datagrams in their envelopes and gives the answers to `down`. It connects
    /// whenever it has something to send, and ends when its sender is dropped.
    pub fn lane(&self, down: Sender<Vec<u8>>) -> Sender<Vec<u8>> {
        let ((sender, mut up), dialler) = (mpsc::channel::<Vec<u8>>(QUEUE), self.clone());
        tokio::spawn(async move {
            for tunnel in dialler.tunnels.iter().cycle() {
                let Some(first) = up.recv().await else { return };
                if let Err(error) = dialler.carry(*tunnel, &first, &mut up, &down).await {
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
        first: &[u8],
        up: &mut Receiver<Vec<u8>>,
        down: &Sender<Vec<u8>>,
    ) -> io::Result<()> {
        let connect = async {
            let tcp = TcpStream::connect(tunnel).await?;
            tune(&tcp)?;
            self.connector.connect(TUNNEL_NAME.try_into().expect("it is a DNS name"), tcp).await
        };
        let (mut from_tunnel, mut to_tunnel) = tokio::io::split(timeout(STALL, connect).await??);
        let sending = async {
            write_datagram(&mut to_tunnel, first).await?;
            while let Some(datagram) = up.recv().await {
                write_datagram(&mut to_tunnel, &datagram).await?;
            }
            Ok(())
        };
        let receiving = async {
            while down.send(read_datagram(&mut from_tunnel).await?).await.is_ok() {}
            Ok(())
        };
        tokio::select! {
            ended = sending => ended,
            ended = receiving => ended,
        }
    }
}
