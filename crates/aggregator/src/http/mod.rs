//! The HTTP API. Handlers answer from the newest [`View`], so none can hold up the state machine.

mod auth;
mod calls;
mod connection;
mod console;
mod enrol;
mod failure;
mod metrics;
mod nodes;
mod orders;
mod params;
mod plausible;
mod readings;
mod server;
mod windows;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use failure::Failure;
use nordlicht_runtime::{Handle, NodeConfig};
use nordlicht_wire::VerifyingKey;
use serde::Serialize;
pub use server::start;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Info, OpenApi, Paths};
use utoipa_axum::router::OpenApiRouter;

use crate::View;
use crate::history::Shelf;
use crate::reply::POSTCARD;

/// Queries by time range that may run or wait at once. Live views and orders never wait behind them.
const MAX_QUERIES: usize = 64;
const MAX_STREAMS: usize = 64;

pub type Views = watch::Receiver<Option<Arc<View>>>;
type Routes = OpenApiRouter<Arc<Api>>;

pub struct Api {
    url: String,
    node: Handle,
    token_key: VerifyingKey,
    views: Views,
    shelf: Arc<Shelf>,
    pub calls: calls::Calls,
    queries: Room,
    streams: Room,
    rosters: Room,
    audits: Room,
    enrolments: Room,
    pub requests: AtomicU64,
    /// Connections and requests that found no room.
    pub turned_away: AtomicU64,
}

/// A bound on one kind of request.
struct Room {
    free: Arc<Semaphore>,
    most: usize,
    what: &'static str,
}

impl Room {
    fn new(most: usize, what: &'static str) -> Self {
        Self { free: Arc::new(Semaphore::new(most)), most, what }
    }
}

impl Api {
    pub fn new(
        config: &NodeConfig,
        node: Handle,
        views: Views,
        shelf: Arc<Shelf>,
    ) -> anyhow::Result<Arc<Self>> {
        let listen = config.public_listen()?;
        let scheme = if listen.ip().is_loopback() { "http" } else { "https" };
        Ok(Arc::new(Self {
            url: format!("{scheme}://{}", config.public.unwrap_or(listen)),
            token_key: config.secrets.token_public_key()?,
            views,
            shelf,
            calls: calls::Calls::new(node.clone()),
            node,
            queries: Room::new(MAX_QUERIES, "queries by time range"),
            streams: Room::new(MAX_STREAMS, "live streams"),
            rosters: Room::new(2, "copies of the roster"),
            audits: Room::new(4, "pages of the audit log"),
            enrolments: Room::new(1, "enrolment"),
            requests: AtomicU64::new(0),
            turned_away: AtomicU64::new(0),
        }))
    }

    fn view(&self) -> Result<Arc<View>, Failure> {
        let view = self.views.borrow().clone();
        view.ok_or_else(|| Failure::unavailable("this aggregator has not yet heard from the coordinators"))
    }

    fn enter(&self, room: &Room) -> Result<OwnedSemaphorePermit, Failure> {
        room.free.clone().try_acquire_owned().map_err(|_| {
            self.turned_away.fetch_add(1, Relaxed);
            Failure::unavailable(format!(
                "an aggregator serves {} {} at a time; try again",
                room.most, room.what
            ))
        })
    }
}

/// Answers a query on the low-priority threads. It keeps its `place` until the client has taken the reply.
async fn query<T: Serialize>(
    place: OwnedSemaphorePermit,
    compact: bool,
    answer: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<Response, Failure> {
    aside(move || answer().map(|reply| encode(compact, &reply, Some(place)))).await
}

/// Runs work that takes a while on the low-priority threads.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work)
        .await
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic.into_panic()))
}

fn accepts_postcard(headers: &HeaderMap) -> bool {
    headers
        .get(header::ACCEPT)
        .and_then(|accept| accept.to_str().ok())
        .is_some_and(|all| all.contains(POSTCARD))
}

/// A reply's bytes count against their room for as long as they exist, which bounds what stuck clients hold.
struct Encoded {
    bytes: Vec<u8>,
    _place: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Encoded {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn encode(compact: bool, reply: &impl Serialize, place: Option<OwnedSemaphorePermit>) -> Response {
    let (media_type, bytes) = if compact {
        (POSTCARD, postcard::to_stdvec(reply).expect("replies encode"))
    } else {
        ("application/json", serde_json::to_vec(reply).expect("replies encode"))
    };
    ([(header::CONTENT_TYPE, media_type)], Bytes::from_owner(Encoded { bytes, _place: place }))
        .into_response()
}

fn router(api: Arc<Api>) -> Router {
    let document = OpenApi::new(Info::new("Nordlicht", env!("CARGO_PKG_VERSION")), Paths::new());
    let parts =
        [windows::routes, nodes::routes, readings::routes, orders::routes, enrol::routes, metrics::routes];
    let routes = parts.into_iter().fold(Routes::with_openapi(document), |all, part| all.merge(part()));
    let (router, mut document) = routes.split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    document.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
    failure::describe(&mut document);
    let unknown = || async { Failure::new(StatusCode::NOT_FOUND, "no such path; /openapi.json lists them") };
    router
        .route("/openapi.json", get(|| async { Json(document) }))
        .merge(console::routes())
        .fallback(unknown)
        .layer(axum::middleware::map_response(failure::as_problem))
        .with_state(api)
}
