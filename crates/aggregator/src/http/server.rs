//! Accepting connections, within bounds, on threads of their own.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use futures_util::TryFutureExt;
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nordlicht_runtime::NodeConfig;
use rustix::process::{Resource, Rlimit};
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;

use super::admission::Admission;
use super::connection::Connection;
use super::{Api, Lane};

/// Then the accepted get their turn, before newer ones can displace them.
const ACCEPTS_IN_A_ROW: usize = 16;
/// What one connection may keep for a request's head, and for a reply in the process and in the kernel.
const BUFFER_BYTES: usize = 128 << 10;
const UNSENT_BYTES: u32 = 32 << 10;
/// A connection is closed when it takes this long over a handshake or a request's head, or idles this long.
const HEAD_PATIENCE: Duration = Duration::from_secs(10);
/// And when its client has taken no byte of a reply for this long.
const WRITE_PATIENCE: Duration = Duration::from_secs(30);
const QUERY_NICENESS: i32 = 10;

/// Binds the public address, and serves it until the process ends. Only loopback goes without TLS.
pub fn start(config: &NodeConfig, api: Arc<Api>) -> anyhow::Result<()> {
    let address = config.public_listen()?;
    let tls = if config.spec().is_plain() { None } else { Some(Certificates::of(config)?) };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(Lane::threads())
        .thread_name("http-query")
        .thread_keep_alive(super::lanes::FOR_GOOD)
        .on_thread_start(yield_to_the_loop)
        .build()?;
    Lane::start_threads(&runtime)?;
    runtime.spawn(super::peers::serve(api.clone()));
    let listener = runtime.block_on(async { listen(address) });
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

#[derive(Clone)]
struct Certificates {
    /// The subcommands call an address, and trust only the cluster's authority.
    for_address: Arc<ServerConfig>,
    for_name: Arc<ServerConfig>,
}

impl Certificates {
    fn of(NodeConfig { secrets, .. }: &NodeConfig) -> anyhow::Result<Self> {
        let made = secrets.api_tls()?;
        let own = secrets.api_own_tls.as_ref().unwrap_or(made);
        Ok(Self { for_address: made.server_config()?, for_name: own.server_config()? })
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    // Shells allow a process 1,024 files unless it asks for more.
    let limit = rustix::process::getrlimit(Resource::Nofile);
    _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    nordlicht_runtime::listen_tcp(address)
}

async fn accept(listener: TcpListener, mut tls: Option<Certificates>, api: Arc<Api>) {
    let mut reloaded = api.node.reloaded.clone();
    let (router, mut chores) = (super::router(api.clone()), tokio::time::interval(Duration::from_secs(1)));
    for round in (0..ACCEPTS_IN_A_ROW).cycle() {
        if round == 0 {
            tokio::task::yield_now().await;
        }
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            Ok(()) = reloaded.changed(), if tls.is_some() => {
                tls = Some(Certificates::of(&reloaded.borrow()).expect("loading has checked it"));
                continue;
            }
            _ = chores.tick() => {
                api.admission.evict_overdue();
                continue;
            }
        };
        match accepted.and_then(|(stream, from)| Ok((prepare(&stream)?, stream, from))) {
            Ok((connection, stream, from)) => {
                let service =
                    Service { router: router.clone(), admission: api.admission.clone(), connection };
                tokio::spawn(api.admission.connect(from.ip(), service.shake_hands(stream, tls.clone())));
            }
            Err(error) => {
                tracing::warn!("the API can't accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

fn prepare(stream: &TcpStream) -> io::Result<Connection> {
    let socket = socket2::SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_user_timeout(Some(WRITE_PATIENCE))?;
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    Connection::of(stream)
}

/// Serves one connection.
struct Service {
    router: Router,
    admission: Arc<Admission>,
    connection: Connection,
}

impl Service {
    async fn shake_hands(self, stream: TcpStream, tls: Option<Certificates>) {
        let Some(tls) = tls else { return self.serve(stream).await };
        let handshake = async {
            let start = LazyConfigAcceptor::new(Default::default(), stream).await?;
            let is_named = start.client_hello().server_name().is_some();
            start.into_stream(if is_named { tls.for_name } else { tls.for_address }).await
        };
        if let Ok(Ok(stream)) = timeout(HEAD_PATIENCE, handshake).await {
            self.serve(stream).await;
        }
    }

    async fn serve(self, stream: impl AsyncRead + AsyncWrite + Unpin) {
        let router = TowerToHyperService::new(self.router);
        let answer = service_fn(|mut request| {
            request.extensions_mut().insert(self.connection.clone());
            router.call(request).map_ok(|response| self.admission.deliver(&self.connection, response))
        });
        let mut http = hyper::server::conn::http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(HEAD_PATIENCE).max_buf_size(BUFFER_BYTES);
        if let Err(error) = http.serve_connection(TokioIo::new(stream), answer).await {
            tracing::debug!("an API connection ended: {error}");
        }
    }
}
