//! The HTTP API. Handlers answer from the newest [`View`], so none can hold up the state machine.

mod admission;
mod audit;
mod auth;
mod calls;
mod clients;
mod connection;
mod console;
mod devices;
mod dispatch;
mod effect;
mod enrol;
mod failure;
mod follow;
mod health;
mod lanes;
mod listing;
mod metrics;
mod nodes;
mod orders;
mod owners;
mod params;
mod peers;
mod plausible;
mod precedence;
mod present;
mod preview;
mod readings;
mod roster;
mod schedule;
mod server;
mod sight;
mod strict;
mod turns;
mod windows;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use failure::Failure;
use lanes::Lane;
use nordlicht_api::reply::{POSTCARD, Preview};
use nordlicht_api::request::{ANSWERED_BY, CLUSTER_TIME, GIVEN_AT, IF_UNCHANGED, MAP_VERSION};
use nordlicht_core::message::member::Report;
use nordlicht_runtime::{Handle, NodeConfig};
use nordlicht_wire::{RegionId, VerifyingKey};
use serde::Serialize;
pub use server::start;
use tokio::sync::watch;
use tokio::time::timeout;
use tower_http::cors::{Any, CorsLayer};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Info, OpenApi, Paths};
use utoipa::{PartialSchema, ToSchema};
use utoipa_axum::router::OpenApiRouter;

use crate::View;
use crate::history::HistoryStore;
use crate::query::sources::Sources;

const MAX_ORDER_BYTES: usize = 64 << 10;
const FRESH_VIEW: Duration = Duration::from_secs(1);
const FRESH_VIEW_PATIENCE: Duration = Duration::from_secs(2);

pub type Views = watch::Receiver<Option<Arc<View>>>;
type Routes = OpenApiRouter<Arc<Api>>;

pub struct Api {
    url: String,
    name: HeaderValue,
    node: Handle,
    token_key: VerifyingKey,
    views: Views,
    store: Arc<HistoryStore>,
    sources: Mutex<BTreeMap<RegionId, Sources>>,
    pub peers: peers::Peers,
    pub archive: Option<nordlicht_store::Archive>,
    pub archive_gauges: crate::history::archived::Gauges,
    pub calls: calls::Calls,
    pub admission: Arc<admission::Admission>,
    pub requests: AtomicU64,
}

impl Api {
    pub fn new(
        config: &NodeConfig,
        node: Handle,
        views: Views,
        store: Arc<HistoryStore>,
    ) -> anyhow::Result<Arc<Self>> {
        let listen = config.public_listen()?;
        let scheme = if config.spec().is_plain() { "http" } else { "https" };
        Ok(Arc::new(Self {
            url: format!("{scheme}://{}", config.public.unwrap_or(listen)),
            name: config.id.to_string().try_into()?,
            token_key: config.secrets.token_public_key()?,
            views,
            store,
            sources: Mutex::default(),
            peers: Default::default(),
            archive: nordlicht_archive::of_node(config)?,
            archive_gauges: Default::default(),
            calls: calls::Calls::new(node.clone()),
            node,
            admission: Arc::default(),
            requests: AtomicU64::new(0),
        }))
    }

    pub fn add_health_to(&self, report: &mut Report) {
        crate::query::health::add_to(self.views.borrow().as_deref(), report);
    }

    fn view(&self) -> Result<Arc<View>, Failure> {
        let view = self.views.borrow().clone();
        view.ok_or_else(|| match self.node.folder_wait() {
            Some(wait) => {
                Failure::unavailable(format!("{} {}", self.node.id, wait.advice(self.node.id.role)))
            }
            None if self.views.has_changed().is_err() => Failure::unavailable("this aggregator is stopping"),
            None => Failure::unavailable("this aggregator has not yet heard from the coordinators"),
        })
    }

    /// After a pause, the last view says nothing of the present.
    fn is_fresh(&self, view: &View) -> bool {
        self.node.now().since(view.now) < FRESH_VIEW
    }

    async fn fresh_view(&self) -> Result<Arc<View>, Failure> {
        let mut views = self.views.clone();
        let is_fresh = |view: &Arc<View>| self.is_fresh(view);
        let fresh = timeout(FRESH_VIEW_PATIENCE, views.wait_for(|view| view.as_ref().is_some_and(is_fresh)));
        let fresh = fresh.await.ok().and_then(|view| view.ok()?.clone());
        fresh.ok_or_else(|| {
            Failure::unavailable("this aggregator is held up, and doesn't know the present state")
        })
    }
}

/// Answers a query on the low-priority threads.
async fn query<T: Serialize>(
    compact: bool,
    answer: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<Response, Failure> {
    Lane::Queries.run(move || answer().map(|reply| encode(compact, &reply))).await
}

fn accepts_postcard(headers: &HeaderMap) -> bool {
    headers
        .get(header::ACCEPT)
        .and_then(|accept| accept.to_str().ok())
        .is_some_and(|all| all.contains(POSTCARD))
}

fn encode(compact: bool, reply: &impl Serialize) -> Response {
    let (media_type, bytes) = if compact {
        (POSTCARD, postcard::to_stdvec(reply).expect("replies encode"))
    } else {
        ("application/json", serde_json::to_vec(reply).expect("replies encode"))
    };
    ([(header::CONTENT_TYPE, media_type)], bytes).into_response()
}

/// Adds the headers by which a client tells the reply from a proxy's, and dates its orders.
async fn stamp(State(api): State<Arc<Api>>, mut response: Response) -> Response {
    response.headers_mut().insert(ANSWERED_BY, api.name.clone());
    if let Ok(view) = api.view() {
        response.headers_mut().insert(CLUSTER_TIME, view.time_at(api.node.now()).earliest.ms().into());
        response.headers_mut().insert(MAP_VERSION, view.map.version.into());
    }
    response
}

fn router(api: Arc<Api>) -> Router {
    let document = OpenApi::new(Info::new("Nordlicht", env!("CARGO_PKG_VERSION")), Paths::new());
    let parts = [
        windows::routes,
        nodes::routes,
        devices::routes,
        readings::routes,
        follow::routes,
        orders::routes,
        preview::routes,
        audit::routes,
        dispatch::routes,
        schedule::routes,
        enrol::routes,
        metrics::routes,
    ];
    let routes = parts.into_iter().fold(Routes::with_openapi(document), |all, part| all.merge(part()));
    let (router, mut document) = routes.split_for_parts();
    document.components.get_or_insert_default().schemas.insert(Preview::name().into(), Preview::schema());
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    document.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
    failure::describe(&mut document);
    let rules = strict::Rules::of(&mut document);
    let unknown = || async { Failure::new(StatusCode::NOT_FOUND, "no such path; /openapi.json lists them") };
    let document = Bytes::from(serde_json::to_vec(&document).expect("the document encodes"));
    // One aggregator's console calls the others. No browser sends a token unasked, so any origin may try.
    let [key, given, unchanged, last] =
        ["idempotency-key", GIVEN_AT, IF_UNCHANGED, windows::LAST_EVENT_ID].map(HeaderName::from_static);
    let headers =
        [header::AUTHORIZATION, header::CONTENT_TYPE, header::IF_MATCH, key, given, unchanged, last];
    let origins = CorsLayer::new().allow_origin(Any).allow_methods(Any).allow_headers(headers);
    let origins = origins.expose_headers(["etag", CLUSTER_TIME, ANSWERED_BY].map(HeaderName::from_static));
    router
        .route_layer(axum::middleware::from_fn_with_state(rules, strict::check))
        .route("/openapi.json", get(|| async { ([(header::CONTENT_TYPE, "application/json")], document) }))
        .route("/healthz", get(health::healthz))
        .merge(console::routes())
        .fallback(unknown)
        .layer(axum::middleware::map_response(failure::as_problem))
        .layer(axum::middleware::map_response_with_state(api.clone(), stamp))
        .layer(DefaultBodyLimit::max(MAX_ORDER_BYTES))
        .layer(origins.max_age(Duration::from_secs(3600)))
        .layer(axum::middleware::from_fn_with_state(api.clone(), health::answer_options))
        .with_state(api)
}
