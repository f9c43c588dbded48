//! The port that chargers call. It checks each caller, and hands its connection to that charger's link.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use nordlicht_runtime::{ApiTls, listen_tcp};
use serde::Deserialize;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_tungstenite::tungstenite::handshake::server::{ErrorResponse, Request, Response};
use tokio_tungstenite::tungstenite::http::header::{AUTHORIZATION, SEC_WEBSOCKET_PROTOCOL, WWW_AUTHENTICATE};
use tokio_tungstenite::tungstenite::http::{HeaderValue, StatusCode};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, accept_hdr_async_with_config};
use tracing::{info, warn};

use super::Config;
use super::login::Login;
use crate::{ms_between, now};

const PROTOCOL: &str = "ocpp1.6";
/// For TLS and the login together.
const HANDSHAKE: Duration = Duration::from_secs(10);
/// Further callers wait in the kernel's queue, so that they can't take the files of those that are served.
const MOST_HANDSHAKES: usize = 512;
const LONGEST_MESSAGE: usize = 256 << 10;
/// Refused callers are logged at most this often.
const WARN_EVERY_MS: u64 = 1000;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}
pub type Socket = WebSocketStream<Box<dyn Stream>>;

/// The `[ocpp]` table.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Door {
    listen: SocketAddr,
    tls: Option<Tls>,
}

/// Files in PEM.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Tls {
    certificate: PathBuf,
    key: PathBuf,
}

impl Door {
    /// Its files are relative to this folder.
    pub fn place_in(&mut self, folder: &Path) {
        for path in self.tls.iter_mut().flat_map(|it| [&mut it.certificate, &mut it.key]) {
            *path = folder.join(&*path);
        }
    }

    /// Takes calls from now on, for as long as the agent runs.
    pub fn open(&self, chargers: impl Iterator<Item = Arc<Config>>) -> Result<()> {
        let tls = self.tls.as_ref().map(Tls::acceptor).transpose()?;
        let chargers = Arc::new(BTreeMap::from_iter(chargers.map(|it| (it.id.clone(), it))));
        let listener =
            listen_tcp(self.listen).with_context(|| format!("cannot listen on {}", self.listen))?;
        info!("chargers may call {}://{}/ID", if tls.is_some() { "wss" } else { "ws" }, self.listen);
        spawn_local(async move {
            let (mut handshakes, mut warned) = (JoinSet::new(), None);
            loop {
                let outcome = tokio::select! {
                    Some(Ok(outcome)) = handshakes.join_next() => outcome,
                    caller = listener.accept(), if handshakes.len() < MOST_HANDSHAKES => match caller {
                        Ok((tcp, from)) => {
                            let admitting = timeout(HANDSHAKE, admit(tcp, tls.clone(), chargers.clone()));
                            handshakes.spawn_local(async move {
                                let outcome = admitting.await.unwrap_or_else(|_| Err(anyhow!("it took over 10 s")));
                                outcome.with_context(|| format!("a caller at {} is refused", from.ip()))
                            });
                            Ok(())
                        }
                        Err(error) => {
                            sleep(Duration::from_millis(100)).await;
                            Err(anyhow!("cannot take a charger's call: {error}"))
                        }
                    },
                };
                if let Err(error) = outcome
                    && warned.is_none_or(|at| ms_between(at, now()) >= WARN_EVERY_MS)
                {
                    warned = Some(now());
                    warn!("{error:#}");
                }
            }
        });
        Ok(())
    }
}

impl Tls {
    fn acceptor(&self) -> Result<TlsAcceptor> {
        let read = |path: &Path| {
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let config = ApiTls { certificate: read(&self.certificate)?, key: read(&self.key)? }.server_config();
        Ok(config.with_context(|| format!("cannot use {}", self.certificate.display()))?.into())
    }
}

async fn admit(
    tcp: TcpStream,
    tls: Option<TlsAcceptor>,
    chargers: Arc<BTreeMap<String, Arc<Config>>>,
) -> Result<()> {
    tcp.set_nodelay(true)?;
    let stream: Box<dyn Stream> = match tls {
        Some(tls) => Box::new(tls.accept(tcp).await.context("TLS has failed")?),
        None => Box::new(tcp),
    };
    let mut verdict = None;
    #[allow(clippy::result_large_err, reason = "the library's type")]
    let check = |request: &Request, mut response: Response| match verdict
        .insert(recognise(request, &chargers))
    {
        Ok(_) => {
            response.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(PROTOCOL));
            Ok(response)
        }
        Err((status, _)) => {
            let mut refusal = ErrorResponse::new(None);
            *refusal.status_mut() = *status;
            // Some chargers send their password only when they are asked for it.
            refusal.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Basic realm=\"ocpp\""));
            Err(refusal)
        }
    };
    let limits = WebSocketConfig::default().read_buffer_size(4096);
    let limits = limits.max_message_size(Some(LONGEST_MESSAGE)).max_frame_size(Some(LONGEST_MESSAGE));
    let socket = accept_hdr_async_with_config(stream, check, Some(limits)).await;
    match verdict {
        Some(Ok(charger)) => charger.line.put(socket?),
        Some(Err((_, why))) => bail!(why),
        None => drop(socket.map_err(|error| anyhow!("it opened no WebSocket: {error}"))?),
    }
    Ok(())
}

fn recognise<'a>(
    request: &Request,
    chargers: &'a BTreeMap<String, Arc<Config>>,
) -> Result<&'a Config, (StatusCode, String)> {
    let refuse = |why: String| (StatusCode::UNAUTHORIZED, why);
    let login = request.headers().get(AUTHORIZATION).and_then(|it| Login::read(it.as_bytes()));
    let login = login.ok_or_else(|| refuse("it sent no password".into()))?;
    let shown = String::from_iter(login.id.chars().take(48));
    let charger =
        chargers.get(&login.id).ok_or_else(|| refuse(format!("no appliance has the id {shown:?}")))?;
    if !login.has_password(&charger.password) {
        return Err(refuse(format!("it has the wrong password for {shown:?}")));
    }
    let offers = request.headers().get_all(SEC_WEBSOCKET_PROTOCOL).iter().filter_map(|it| it.to_str().ok());
    match offers.flat_map(|it| it.split(',')).any(|it| it.trim() == PROTOCOL) {
        true => Ok(charger),
        false => Err((StatusCode::BAD_REQUEST, format!("{shown:?} doesn't offer {PROTOCOL}"))),
    }
}
