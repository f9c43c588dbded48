//! Gives an order so that it acts once, and undoes nothing that came after it.

use std::sync::Arc;
use std::time::Instant;

use serde::de::DeserializeOwned;
use ureq::Body;
use ureq::http::{Method, Response};

use super::{Client, Error, PULSE, SLOW, checked, decode, unavailable};
use crate::failover::Pulse;
use crate::reply::Nodes;
use crate::request::{CLUSTER_TIME, GIVEN_AT, MAP_VERSION};

/// A reply that is slow on its way dates an order too early. So one that seems overtaken is dated this many times.
const DATINGS: usize = 5;

/// What a 412 tells.
struct Late {
    /// Unless the order was overtaken.
    map_version: Option<u64>,
    /// The earliest cluster time at which the order can have been given, in milliseconds.
    given: u64,
    refusal: Error,
}

/// What makes several calls one order: its idempotency key, and when it was decided. Make it when the order comes in,
/// and keep it for every retry.
#[derive(Clone, Debug)]
pub struct Ticket {
    key: String,
    decided: Instant,
}

impl Ticket {
    /// For an order that is decided now.
    pub fn now() -> Self {
        Self::with_key(format!("{:032x}", rand::random::<u128>()))
    }

    /// The same, with the caller's key, in printable ASCII. Orders with the same key, content and token's name act once.
    pub fn with_key(key: impl Into<String>) -> Self {
        Self { key: key.into(), decided: Instant::now() }
    }
}

impl Client {
    /// [`Self::post_as`], for an order that is decided now and won't be repeated.
    pub fn post<T: DeserializeOwned + Send + 'static>(
        &self,
        path: &str,
        media_type: &str,
        body: &[u8],
    ) -> Result<T, Error> {
        self.post_as(&Ticket::now(), path, media_type, body)
    }

    /// Any `POST` of the API. Asking a second aggregator can't carry an order out twice, and once this has returned,
    /// no copy of the request that is still on its way can undo a later order. A resume or an arming is refused if a
    /// stop or a disarming has come since the ticket was made, however long either was held up. So is a stream's setpoint,
    /// if one with a later ticket has come first.
    pub fn post_as<T: DeserializeOwned + Send + 'static>(
        &self,
        ticket: &Ticket,
        path: &str,
        media_type: &str,
        body: &[u8],
    ) -> Result<T, Error> {
        self.send_order(ticket, None, path, media_type, body)
    }

    /// [`Self::post`], for the next order of a series. It is refused if its subject has had another since
    /// `map_version`, which is that of the series' last.
    pub fn post_after<T: DeserializeOwned + Send + 'static>(
        &self,
        map_version: u64,
        path: &str,
        media_type: &str,
        body: &[u8],
    ) -> Result<T, Error> {
        self.send_order(&Ticket::now(), Some(map_version), path, media_type, body)
    }

    fn send_order<T: DeserializeOwned + Send + 'static>(
        &self,
        ticket: &Ticket,
        after: Option<u64>,
        path: &str,
        media_type: &str,
        body: &[u8],
    ) -> Result<T, Error> {
        let (body, is_file) = (Arc::<[u8]>::from(body), media_type == "text/csv");
        let (began, patience) = (Instant::now(), if is_file { 4 * SLOW } else { SLOW / 2 });
        // A refusal tells the version too, and needs no room among the readers. But a file should go only once.
        let mut seen = if is_file && after.is_none() { self.map_version()? } else { after.unwrap_or(0) };
        let (mut given, mut datings) = (0, 0);
        while began.elapsed() < patience {
            let (path, media_type, body) = (path.to_owned(), media_type.to_owned(), body.clone());
            let Ticket { key, decided } = ticket.clone();
            let send = move |client: &Self, url: &str| {
                let response = client.bearer.authorise((Method::POST, &path), patience, |bearer| {
                    let request = client.agent.post(format!("{url}{path}")).content_type(&media_type);
                    let request = request
                        .header("authorization", bearer)
                        .header("idempotency-key", &key)
                        .header("if-match", format!("\"{seen}\""))
                        .header(GIVEN_AT, given);
                    request.config().timeout_global(Some(patience)).build().send(&body[..])
                });
                match response {
                    Ok(response) if response.status() == 412 => Ok(Err(Late::of(response, decided))),
                    response => decode(checked(response)?).map(Ok),
                }
            };
            let late = match self.ask(Self::pulse_for_orders, |_| false, send)? {
                Ok(reply) => return Ok(reply),
                Err(late) => late,
            };
            datings += usize::from(late.map_version.is_none());
            if datings > DATINGS || after.is_some() && late.map_version.is_some() {
                return Err(late.refusal);
            }
            (seen, given) = (late.map_version.unwrap_or(seen), given.max(late.given));
        }
        Err(unavailable("other orders on the same subject kept coming first"))
    }

    /// Even an aggregator that has no room for the request tells it.
    fn map_version(&self) -> Result<u64, Error> {
        let call = |client: &Self, url: &str| {
            let response = client.fetch(url, "/v1/token", SLOW).map_err(unavailable)?;
            number(&response, MAP_VERSION).ok_or_else(|| super::refusal(response))
        };
        self.ask(Self::pulse, |_| false, call)
    }

    /// An order also needs the coordinators' leader.
    fn pulse_for_orders(&self, url: &str) -> Pulse {
        let Ok(response) = self.fetch(url, "/v1/nodes", PULSE) else { return Pulse::Silent };
        let nodes = checked(Ok(response)).and_then(decode::<Nodes>);
        if nodes.is_ok_and(|it| it.nodes.iter().any(|node| node.leader)) {
            Pulse::Well
        } else {
            Pulse::CutOff
        }
    }
}

impl Late {
    /// The reply's time was read before now, so going back from it errs on the early side.
    fn of(response: Response<Body>, decided: Instant) -> Self {
        let given =
            number(&response, CLUSTER_TIME).unwrap_or(0).saturating_sub(decided.elapsed().as_millis() as u64);
        Self { map_version: number(&response, "etag"), given, refusal: super::refusal(response) }
    }
}

fn number(response: &Response<Body>, header: &str) -> Option<u64> {
    response.headers().get(header)?.to_str().ok()?.trim_matches('"').parse().ok()
}
