//! Mutual TLS between nodes, and the greeting by which a caller says who it is.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nordlicht_core::NodeId;
use rustls::client::verify_server_name;
use rustls::crypto::ring::cipher_suite;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use super::own_streams::Socket;
use super::{id_bytes, id_from_bytes};
use crate::config::{LinkSecrets, dns_name};

/// Names the version of the greeting, the framing and the messages. See docs/operate/upgrading.md before you change any.
pub const VERSION: &str = "nordlicht/3";
/// The kernel ends a connection whose data or probes go unanswered for this long.
const DEAD_AFTER: Duration = Duration::from_secs(2);
const PROBE_AFTER: Duration = Duration::from_secs(1);
/// rustls alone would make a system call for every 4 KiB.
const READ_BYTES: usize = 64 << 10;

pub type Incoming = server::TlsStream<BufReader<Socket>>;

pub struct Tls {
    pub(super) me: NodeId,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub fn new(me: NodeId, secrets: &LinkSecrets) -> Result<Self> {
        let speaks = secrets.speaks;
        ensure!(secrets.accepts.iter().any(|keys| keys.generation == speaks), "it lacks link keys {speaks}");
        let certificate =
            CertificateDer::from_pem_slice(secrets.certificate.as_bytes()).context("bad certificate")?;
        let key = PrivateKeyDer::from_pem_slice(secrets.key.as_bytes()).context("bad certificate key")?;
        ensure!(names(&certificate, me), "its certificate names another node");
        let mut roots = RootCertStore::empty();
        for keys in &secrets.accepts {
            roots.add(CertificateDer::from_pem_slice(keys.authority.as_bytes()).context("bad authority")?)?;
        }
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
        let mut provider = rustls::crypto::ring::default_provider();
        provider.cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        let (provider, roots) = (Arc::new(provider), Arc::new(roots));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.alpn_protocols = vec![VERSION.into()];
        let callers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(callers)
            .with_single_cert(vec![certificate], key)?;
        server.alpn_protocols = vec![VERSION.into()];
        server.send_tls13_tickets = 0;
        Ok(Self { me, connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    /// `port` is the caller's own, on which it can be answered.
    pub async fn call(
        &self,
        tcp: TcpStream,
        peer: NodeId,
        port: u16,
    ) -> io::Result<client::TlsStream<TcpStream>> {
        tune(&tcp)?;
        let mut stream = self.connector.connect(server_name(peer), tcp).await.map_err(explain)?;
        stream.write_all(&[&id_bytes(self.me)[..], &port.to_be_bytes()].concat()).await?;
        stream.flush().await?;
        // In TLS 1.3 a caller would otherwise learn of its rejection only after it had sent messages.
        stream.read_u8().await?;
        Ok(stream)
    }

    /// Gives the caller's id, and the address at which it listens.
    pub async fn answer(&self, tcp: TcpStream) -> io::Result<(Incoming, NodeId, SocketAddr)> {
        tune(&tcp)?;
        let mut address = tcp.peer_addr()?;
        let mut stream = self
            .acceptor
            .accept(BufReader::with_capacity(READ_BYTES, Socket::Tokio(tcp)))
            .await
            .map_err(explain)?;
        let mut claimed = [0; 3];
        stream.read_exact(&mut claimed).await?;
        address.set_port(stream.read_u16().await?);
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let id = id_from_bytes(claimed)
            .filter(|&id| certificate.is_some_and(|certificate| names(certificate, id)))
            .ok_or_else(|| io::Error::other("the caller's certificate names another node"))?;
        stream.write_u8(0).await?;
        stream.flush().await?;
        Ok((stream, id, address))
    }
}

fn explain(error: io::Error) -> io::Error {
    use rustls::{AlertDescription, Error};
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(
            Error::NoApplicationProtocol | Error::AlertReceived(AlertDescription::NoApplicationProtocol),
        ) => io::Error::other(format!(
            "its release doesn't speak link version {VERSION}, as this node's {} does; the changelog says which releases can run together",
            env!("CARGO_PKG_VERSION")
        )),
        _ => error,
    }
}

fn server_name(id: NodeId) -> ServerName<'static> {
    dns_name(id).try_into().expect("a node's name is a DNS name")
}

fn names(certificate: &CertificateDer, id: NodeId) -> bool {
    ParsedCertificate::try_from(certificate)
        .is_ok_and(|parsed| verify_server_name(&parsed, &server_name(id)).is_ok())
}

/// The kernel watches the connection, so an idle one wakes no thread.
fn tune(tcp: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(tcp);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(PROBE_AFTER))?;
    socket.set_tcp_user_timeout(Some(DEAD_AFTER))
}
