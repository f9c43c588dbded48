//! Takes each request through the limits of [`Clients`], from its first byte to the last of its reply.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::StreamExt;
use nordlicht_core::lock;

use super::Failure;
use super::clients::{ClientId, Clients, MAX_CONNECTIONS, Room, SMALL_BYTES};
use super::connection::Connection;

pub const READS: Room = Room { most: 256, what: "requests for the present state" };
pub const QUERIES: Room = Room { most: 64, what: "queries by time range" };
pub const STREAMS: Room = Room { most: 64, what: "live streams" };
pub const ROSTERS: Room = Room { most: 2, what: "copies of the roster" };
pub const AUDITS: Room = Room { most: 4, what: "pages of the audit log" };
pub const ORDERS: Room = Room { most: 256, what: "orders" };
pub const STOPS: Room = Room { most: 32, what: "emergency stops" };
pub const SCHEDULES: Room = Room { most: 2, what: "uploads of a schedule" };
pub const ENROLMENTS: Room = Room { most: 1, what: "enrolment" };
const _: () = {
    let reading = READS.most + QUERIES.most + STREAMS.most + ROSTERS.most + AUDITS.most;
    assert!(reading + ORDERS.most + STOPS.most + SCHEDULES.most + ENROLMENTS.most < MAX_CONNECTIONS * 2 / 3);
};

/// A live stream ends when one event takes longer to be taken.
const EVENT_PATIENCE: Duration = Duration::from_secs(10);

tokio::task_local! {
    /// The connection that the running task serves.
    static CLIENT: ClientId;
}

#[derive(Default)]
pub struct Admission {
    clients: Mutex<Clients>,
    serial: tokio::sync::Mutex<()>,
    refused: AtomicU64,
}

impl Admission {
    /// Runs a connection until it ends or has to give way.
    pub fn connect<F: Future<Output = ()>>(
        self: &Arc<Self>,
        address: IpAddr,
        serve: F,
    ) -> impl Future<Output = ()> + use<F> {
        let (admission, (id, eviction)) =
            (self.clone(), lock(&self.clients).connect(Instant::now(), address));
        async move {
            futures_util::future::select(eviction, Box::pin(CLIENT.scope(id, serve))).await;
            lock(&admission.clients).disconnect(id);
        }
    }

    pub fn evict_overdue(&self) {
        lock(&self.clients).evict_overdue(Instant::now());
    }

    /// Connections and requests that found no room, or had to give way.
    pub fn turned_away(&self) -> u64 {
        self.refused.load(Relaxed) + lock(&self.clients).evicted
    }

    /// Gives a request with a valid token its first place. Reads then start one at a time, with a look at the sockets
    /// between them, so however many wait, an order waits for one.
    pub async fn admit(&self, token: u64, room: Room) -> Result<(), Failure> {
        lock(&self.clients).identify(CLIENT.get(), token);
        self.enter(room)?;
        if room == READS {
            let _serial = self.serial.lock().await;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// The request keeps the place until its client has taken the reply.
    pub fn enter(&self, room: Room) -> Result<(), Failure> {
        if lock(&self.clients).enter(Instant::now(), CLIENT.get(), room) {
            return Ok(());
        }
        self.refused.fetch_add(1, Relaxed);
        Err(Failure::unavailable(format!(
            "an aggregator serves {} {} at a time; try again",
            room.most, room.what
        )))
    }

    /// Hands a reply over in pieces, so that it is known who is reading. A stream is asked for its next event only
    /// once the last has left, so that none grows old in a buffer here.
    pub fn deliver(self: &Arc<Self>, connection: &Connection, mut response: Response) -> Response {
        let reply = Reply { admission: self.clone(), client: CLIENT.get(), connection: connection.clone() };
        let length = response.body().size_hint().exact().map(|length| length as usize);
        if length.is_some_and(|length| !reply.hold(length, None)) {
            let cause = "this aggregator's memory for replies is taken; try again, or ask for a smaller page";
            return self.deliver(connection, Failure::unavailable(cause).into_response());
        }
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        match length {
            Some(..=SMALL_BYTES) => return response,
            Some(length) => drop(response.headers_mut().insert(header::CONTENT_LENGTH, length.into())),
            None => {}
        }
        response.map(|body| {
            let start = (reply, body.into_data_stream(), Bytes::new());
            Body::from_stream(futures_util::stream::unfold(
                start,
                move |(reply, mut frames, mut rest)| async move {
                    if rest.is_empty() {
                        if length.is_none() {
                            reply.connection.sent().await.ok()?;
                        }
                        reply.hold(0, None);
                        rest = frames.next().await?.ok()?;
                        let deadline = length.is_none().then(|| Instant::now() + EVENT_PATIENCE);
                        reply.hold(rest.len(), deadline).then_some(())?;
                    }
                    lock(&reply.admission.clients).on_progress(Instant::now(), reply.client);
                    // A slice would keep the whole reply in memory after its place has gone.
                    let piece = Bytes::copy_from_slice(&rest.split_to(rest.len().min(SMALL_BYTES)));
                    Some((Ok::<_, Infallible>(piece), (reply, frames, rest)))
                },
            ))
        })
    }
}

/// Gives up its request's place when it is dropped.
struct Reply {
    admission: Arc<Admission>,
    client: ClientId,
    connection: Connection,
}

impl Reply {
    fn hold(&self, bytes: usize, deadline: Option<Instant>) -> bool {
        let held = lock(&self.admission.clients).hold(Instant::now(), self.client, bytes, deadline);
        self.admission.refused.fetch_add(u64::from(!held), Relaxed);
        held
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        lock(&self.admission.clients).leave(Instant::now(), self.client);
    }
}
