//! Accepting connections, within bounds, on threads of their own.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use axum::middleware::AddExtension;
use axum::{Extension, Router};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nordlicht_runtime::{ApiTls, NodeConfig};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

use super::Api;
use super::connection::Connection;

const MAX_CONNECTIONS: usize = 512;
/// A connection is closed when it takes this long over a handshake or a request's head, or idles this long.
const HEAD_PATIENCE: Duration = Duration::from_secs(10);
/// And when its client has taken no byte of a reply for this long.
const WRITE_PATIENCE: Duration = Duration::from_secs(30);
const QUERY_THREADS: usize = 4;
const QUERY_NICENESS: i32 = 10;

/// Binds the public address, and serves it until the process ends. Only loopback goes without TLS.
pub fn start(config: &NodeConfig, api: Arc<Api>) -> anyhow::Result<()> {
    let address = config.public_listen()?;
    let tls = if address.ip().is_loopback() { None } else { Some(acceptor(config.secrets.api_tls()?)?) };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(QUERY_THREADS)
        .thread_name("http-query")
        .on_thread_start(yield_to_the_loop)
        .build()?;
    let listener = runtime.block_on(TcpListener::bind(address));
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    std::thread::Builder::new()
        .name("http".into())
        .spawn(move || runtime.block_on(accept(listener, tls, api)))?;
    Ok(())
}

/// On Linux a priority belongs to one thread.
fn yield_to_the_loop() {
    if let Ok(niceness) = rustix::process::getpriority_process(None) {
        _ = rustix::process::setpriority_process(
            Some(rustix::thread::gettid()),
            niceness.max(QUERY_NICENESS),
        );
    }
}

fn acceptor(tls: &ApiTls) -> anyhow::Result<TlsAcceptor> {
    let chain = CertificateDer::pem_slice_iter(tls.certificate.as_bytes()).collect::<Result<_, _>>()?;
    let config = rustls::ServerConfig::builder_with_provider(crate::client::crypto())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(tls.key.as_bytes())?)
        .context("the API's certificate and key don't work")?;
    Ok(Arc::new(config).into())
}

async fn accept(listener: TcpListener, tls: Option<TlsAcceptor>, api: Arc<Api>) {
    let (router, places) = (super::router(api.clone()), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!("the API can't accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let Ok(place) = places.clone().try_acquire_owned() else {
            api.turned_away.fetch_add(1, Relaxed);
            continue;
        };
        let socket = socket2::SockRef::from(&stream);
        if socket.set_tcp_nodelay(true).and(socket.set_tcp_user_timeout(Some(WRITE_PATIENCE))).is_err() {
            continue;
        }
        let Ok(connection) = Connection::of(&stream) else { continue };
        let (router, tls) = (Extension(connection).layer(router.clone()), tls.clone());
        tokio::spawn(async move {
            let _place = place;
            let Some(tls) = tls else { return serve(stream, router).await };
            if let Ok(Ok(stream)) = timeout(HEAD_PATIENCE, tls.accept(stream)).await {
                serve(stream, router).await;
            }
        });
    }
}

async fn serve(stream: impl AsyncRead + AsyncWrite + Unpin, router: AddExtension<Router, Connection>) {
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_PATIENCE);
    if let Err(error) = http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).await {
        tracing::debug!("an API connection ended: {error}");
    }
}
