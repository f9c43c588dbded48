//! The headers that give an order its place among the others. The coordinators judge it by them.

use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use nordlicht_api::request::GIVEN_AT;
use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::{Date, Order, Refusal};

use super::Failure;
use super::auth::Caller;
use crate::View;

pub struct Precedence {
    /// Requests with the same key, content and token's name take effect once.
    pub key: Option<Vec<u8>>,
    /// An order is void if another on its subject has come since this map version.
    pub seen: Option<u64>,
    /// Or since this time.
    given: Option<ClusterTime>,
    /// When the request reached this machine.
    pub arrived: ClusterTime,
}

impl Precedence {
    pub fn of(headers: &HeaderMap, arrived: ClusterTime) -> Result<Self, Failure> {
        // A blank one, as from a variable that was never set, would make each repeated order a retry.
        let is_blank = |key: &[u8]| key.iter().all(|byte| b"\"' \t".contains(byte));
        let key = headers.get("idempotency-key").map(|key| key.as_bytes().to_vec());
        Ok(Self {
            key: key.filter(|key| !is_blank(key)),
            seen: headers.get(header::IF_MATCH).map(map_version).transpose()?,
            given: headers.get(GIVEN_AT).map(time).transpose()?,
            arrived,
        })
    }

    /// None if the version alone gives the order its place.
    pub fn date(&self, now: ClusterTime) -> Option<Date> {
        match self.given.filter(|given| *given <= now) {
            Some(given) => Some(Date::Named(given)),
            None => self.seen.is_none().then_some(Date::Arrival(self.arrived)),
        }
    }
}

impl<const ROLE: usize> Caller<ROLE> {
    /// Refuses an order that could undo any other at all. The inner refusal yields to an earlier outcome.
    pub async fn says_what_it_follows(&self, order: &Order) -> Result<Result<(), Refusal>, Failure> {
        let Precedence { seen, given, .. } = self.precedence;
        if order.halts() {
            return Ok(Ok(()));
        }
        // Only its sender knows when it was decided: it may have waited in a proxy, or be the retry of a request that
        // never arrived.
        if seen.is_none() && given.is_none() && (order.lifts() || order.is_streamed()) {
            let advice = "this order must say what it lifts or replaces: send `If-Match` with the `map_version` of \
                          the reply that you decided on, or `Given-At` with the `Cluster-Time` of that reply";
            return Err(Failure::new(StatusCode::PRECONDITION_REQUIRED, advice));
        }
        if seen.is_none() && given.is_some() && self.api.view()?.is_tentative {
            return Err(Failure::unavailable(
                "cluster time is tentative until devices are heard, so `Given-At` can't tell this order from one of \
                 before the blackout; send `If-Match` too, or try again later",
            ));
        }
        // Another aggregator may have told the caller of a version or a time that is a moment ahead of this one.
        let is_past =
            |view: &View| seen <= Some(view.map.version) && given <= Some(view.time_at(self.api.node.now()));
        self.see(is_past).await;
        match self.api.view()? {
            view if is_past(&view) => Ok(Ok(())),
            view if !self.is_current(&view) => Err(may_lack_orders()),
            _ => Ok(Err(Refusal::Invalid(
                "`If-Match` or `Given-At` lies in the future, and would undo any order".into(),
            ))),
        }
    }

    /// Whether the view has every order that had succeeded when the request arrived.
    pub fn is_current(&self, view: &View) -> bool {
        view.copies.current_at >= self.precedence.arrived
    }
}

pub fn may_lack_orders() -> Failure {
    Failure::unavailable("this aggregator may lack the last orders")
}

fn map_version(tag: &HeaderValue) -> Result<u64, Failure> {
    let version = tag.to_str().ok().and_then(|tag| tag.trim_matches('"').parse().ok());
    version.ok_or_else(|| Failure::invalid("`If-Match` takes a `map_version`, such as \"41\""))
}

fn time(ms: &HeaderValue) -> Result<ClusterTime, Failure> {
    let us = ms.to_str().ok().and_then(|ms| ms.parse::<u64>().ok()?.checked_mul(1000));
    us.map(ClusterTime)
        .ok_or_else(|| Failure::invalid("`Given-At` takes milliseconds of cluster time since 1970"))
}
