//! Gives an order so that it acts once, and undoes nothing that came after it.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use nordlicht_core::lock;
use serde::de::DeserializeOwned;
use ureq::Body;
use ureq::http::{Method, Response};

use super::{Client, Error, PULSE, SLOW, checked, decode, is_aggregators, unavailable};
use crate::failover::{self, Pulse};
use crate::reply::Nodes;
use crate::request::{CLUSTER_TIME, GIVEN_AT, MAP_VERSION};

/// A reply that is slow on its way dates an order too early. So one that seems overtaken is dated this many times.
const DATINGS: usize = 5;

/// What a 412 tells.
struct Late {
    /// Unless the order was overtaken.
    map_version: Option<u64>,
    given: Span,
    refusal: Error,
}

/// The cluster times at which an order can have been given, in milliseconds.
type Span = RangeInclusive<u64>;

/// For each path, the latest order's ticket and the date that was named for it.
#[derive(Default)]
pub(super) struct Dates(Mutex<HashMap<String, (Ticket, u64)>>);

impl Dates {
    /// The earliest of the span that follows the order before. A reply dates less finely than orders can be decided.
    fn choose(&self, path: &str, ticket: &Ticket, span: &Span) -> u64 {
        let mut dates = lock(&self.0);
        let date = match dates.get(path) {
            Some((later, _)) if later.decided > ticket.decided => return *span.start(),
            Some((earlier, date)) => Some(date + u64::from(earlier.key != ticket.key)),
            None => None,
        };
        let date = date.filter(|date| span.contains(date)).unwrap_or(*span.start());
        dates.insert(path.to_owned(), (ticket.clone(), date));
        date
    }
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

    /// For an order that was decided earlier, and has waited since.
    pub fn at(decided: Instant) -> Self {
        Self { decided, ..Self::now() }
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
    /// no copy of the request that is still on its way can undo a later order. It is refused if another on its subject, or a stop
    /// that it yields to, has come since the ticket was made, however long either was held up.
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

    /// An order has connections of its own, since an old one may have died unnoticed. Closing them at the end withdraws
    /// the copies that still wait in other aggregators.
    fn send_order<T: DeserializeOwned + Send + 'static>(
        &self,
        ticket: &Ticket,
        after: Option<u64>,
        path: &str,
        media_type: &str,
        body: &[u8],
    ) -> Result<T, Error> {
        let client = self.with_new_connections();
        let outcome = client.send_until_placed(ticket, after, path, media_type, body);
        client.agent.shutdown();
        outcome
    }

    /// Sends the order again with the version and the date that each 412 tells.
    fn send_until_placed<T: DeserializeOwned + Send + 'static>(
        &self,
        ticket: &Ticket,
        after: Option<u64>,
        path: &str,
        media_type: &str,
        body: &[u8],
    ) -> Result<T, Error> {
        let (body, is_file) = (Arc::<[u8]>::from(body), media_type == "text/csv");
        let patience = if is_file { 4 * SLOW } else { SLOW / 2 };
        // A refusal tells the version and the time too, and needs no room among the readers. But a file should go only once.
        let (version, span) = if is_file { self.present(ticket.decided)? } else { (0, 0..=0) };
        let (mut seen, mut given, mut datings) = (after.unwrap_or(version), *span.start(), 0);
        let choose = |span: &Span| self.dates.choose(path, ticket, span);
        // The first 412 only tells the version, however late it comes. Only later ones show other orders.
        let mut first_told: Option<Instant> = None;
        loop {
            let (path, media_type, body) = (path.to_owned(), media_type.to_owned(), body.clone());
            let Ticket { key, decided } = ticket.clone();
            let send = move |client: &Self, url: &str| {
                let asked = Instant::now();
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
                    Ok(response) if Late::is_told_by(&response) => {
                        Ok(Err(Late::of(response, decided, asked)))
                    }
                    response => decode(checked(response)?).map(Ok),
                }
            };
            let outcome =
                if is_file { self.ask(Self::pulse_for_files, |_| false, send) } else { self.insist(send) };
            let late = match outcome? {
                Ok(reply) => return Ok(reply),
                Err(late) => late,
            };
            datings += usize::from(late.map_version.is_none());
            if datings > DATINGS || after.is_some() && late.map_version.is_some() {
                return Err(late.refusal);
            }
            if late.map_version.is_some() && first_told.get_or_insert_with(Instant::now).elapsed() >= patience
            {
                return Err(unavailable("other orders on the same subject kept coming first"));
            }
            (seen, given) = (late.map_version.unwrap_or(seen), given.max(choose(&late.given)));
        }
    }

    fn insist<T: Send + 'static>(
        &self,
        call: impl Fn(&Self, &str) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<T, Error> {
        let (client, first) = (self.clone(), self.first.load(Relaxed));
        let (index, reply) =
            failover::insist(&self.urls, first, |url| self.pulse(url), move |url| call(&client, url))?;
        self.first.store(index, Relaxed);
        Ok(reply)
    }

    /// The map's version, and the date of an order. Even an aggregator that has no room for the request tells them.
    fn present(&self, decided: Instant) -> Result<(u64, Span), Error> {
        let call = move |client: &Self, url: &str| {
            let asked = Instant::now();
            let response = client.fetch(url, "/v1/token", SLOW).map_err(unavailable)?;
            let given = span(&response, decided, asked);
            Ok((number(&response, MAP_VERSION).ok_or_else(|| super::refusal(response))?, given))
        };
        self.read(|_| false, call)
    }

    /// A file also needs the coordinators' leader.
    fn pulse_for_files(&self, url: &str) -> Pulse {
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
    /// A map version in `ETag` shows an aggregator too, and passes a proxy that drops every header which it doesn't know.
    fn is_told_by(response: &Response<Body>) -> bool {
        response.status() == 412 && (is_aggregators(response) || number(response, "etag").is_some())
    }

    fn of(response: Response<Body>, decided: Instant, asked: Instant) -> Self {
        let given = span(&response, decided, asked);
        Self { map_version: number(&response, "etag"), given, refusal: super::refusal(response) }
    }
}

/// The reply's time was read between `asked` and now, and rounded down.
fn span(response: &Response<Body>, decided: Instant, asked: Instant) -> Span {
    let time = number(response, CLUSTER_TIME).unwrap_or(0);
    let back_from = |read: Instant| time.saturating_sub((read - decided).as_millis() as u64);
    back_from(Instant::now())..=back_from(asked) + 2
}

/// A proxy that compresses replies marks an `ETag` as weak.
fn number(response: &Response<Body>, header: &str) -> Option<u64> {
    response.headers().get(header)?.to_str().ok()?.trim_start_matches("W/").trim_matches('"').parse().ok()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn orders_that_were_decided_within_a_millisecond_get_rising_dates_but_none_outside_its_span() {
        let (dates, start) = (Dates::default(), Instant::now());
        let [before, first, second, third] =
            [0, 1, 2, 3].map(|us| Ticket::at(start + Duration::from_micros(us)));
        assert_eq!(dates.choose("a", &first, &(100..=103)), 100);
        assert_eq!(dates.choose("a", &second, &(98..=103)), 101);
        assert_eq!(dates.choose("a", &second, &(99..=103)), 101);
        assert_eq!(dates.choose("a", &before, &(99..=103)), 99);
        assert_eq!(dates.choose("a", &third, &(50..=53)), 50);
    }
}
