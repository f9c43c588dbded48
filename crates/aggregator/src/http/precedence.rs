//! The headers that give an order its place among the others. The coordinators judge it by them.

use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use nordlicht_api::request::{GIVEN_AT, IF_UNCHANGED};
use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::{Date, LOG_FORMAT, Order, Refusal, Request};
use nordlicht_core::time::TimeBounds;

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
    /// An order is refused if one of its regions has had any other since this map version.
    pub previewed: Option<u64>,
    /// When the request reached this machine.
    pub arrived: TimeBounds,
}

impl Precedence {
    pub fn of(headers: &HeaderMap, arrived: TimeBounds) -> Result<Self, Failure> {
        // A blank one, as from a variable that was never set, would make each repeated order a retry.
        let is_blank = |key: &[u8]| key.iter().all(|byte| b"\"' \t".contains(byte));
        let key = headers.get("idempotency-key").map(|key| key.as_bytes().to_vec());
        Ok(Self {
            key: key.filter(|key| !is_blank(key)),
            seen: headers.get(header::IF_MATCH).map(map_version).transpose()?,
            given: headers.get(GIVEN_AT).map(time).transpose()?,
            previewed: headers.get(IF_UNCHANGED).map(map_version).transpose()?,
            arrived,
        })
    }

    /// Neither a preview nor a header that can't be read may refuse an emergency stop.
    pub fn clear_the_way_for_a_stop(headers: &mut HeaderMap) {
        headers.remove(IF_UNCHANGED);
        if headers.get(header::IF_MATCH).is_some_and(|tag| map_version(tag).is_err()) {
            headers.remove(header::IF_MATCH);
        }
        if headers.get(GIVEN_AT).is_some_and(|ms| time(ms).is_err()) {
            headers.remove(GIVEN_AT);
        }
    }

    /// None if the version alone gives the order its place.
    pub fn date(&self, now: TimeBounds) -> Option<Date> {
        match self.given.filter(|given| *given <= now.latest) {
            Some(given) => Some(Date::Named(given)),
            None => self.seen.is_none().then_some(Date::Arrival(self.arrived.earliest)),
        }
    }
}

impl<const ROLE: usize> Caller<ROLE> {
    /// Refuses an order that could undo any other at all. The inner refusal yields to an earlier outcome.
    pub async fn says_what_it_follows(&self, order: &Order) -> Result<Result<(), Refusal>, Failure> {
        let Precedence { seen, given, previewed, .. } = self.precedence;
        // A stream's setpoints don't outdate each other's previews.
        let has_version = seen.is_some() || previewed.is_some() && !order.is_streamed();
        if order.halts() {
            return Ok(Ok(()));
        }
        // Only its sender knows when it was decided: it may have waited in a proxy, or be the retry of a request that
        // never arrived.
        if !has_version && given.is_none() && (order.lifts() || order.is_streamed()) {
            let advice = "this order must say what it lifts or replaces: send `If-Match` with the `map_version` of \
                          the reply that you decided on, or `Given-At` with the `Cluster-Time` of that reply";
            return Err(Failure::new(StatusCode::PRECONDITION_REQUIRED, advice));
        }
        if !has_version && given.is_some() && self.api.view()?.is_tentative {
            return Err(Failure::unavailable(
                "cluster time is tentative until devices are heard, so `Given-At` can't tell this order from one of \
                 before the blackout; send `If-Match` too, or try again later",
            ));
        }
        // Another aggregator may have told the caller of a version or a time that is a moment ahead of this one.
        let is_past = |view: &View| {
            seen <= Some(view.map.version) && given <= Some(view.time_at(self.api.node.now()).latest)
        };
        self.see(is_past).await;
        match self.api.view()? {
            view if is_past(&view) => Ok(Ok(())),
            view if !self.is_current(&view) => Err(may_lack_orders()),
            _ => Ok(Err(Refusal::Invalid(
                "`If-Match` or `Given-At` lies in the future, and would undo any order".into(),
            ))),
        }
    }

    /// The map version that the sender has named for a request's [`Precedence::seen`], if any.
    ///
    /// Before format 6 no order can be confirmed, and the version of its preview stands in here. That is left out
    /// where a stream's next setpoint would refuse the order.
    pub fn named_version(&self, request: &Request) -> Option<u64> {
        let (Precedence { seen, previewed, .. }, view) = (&self.precedence, &self.view);
        let Request::Order(order) = request else { return *seen };
        let yields_to_stream = |region| {
            view.map.settings.is_streaming(region, view.time)
                && order.is_superseded_by(&Order::Stream { region, power_w: 0, hold_s: 1 })
        };
        seen.or(previewed.filter(|_| !(0..view.region_count()).any(yields_to_stream)))
    }

    /// Whether the view has every order that had succeeded when the request arrived.
    pub fn is_current(&self, view: &View) -> bool {
        view.copies.current_at >= self.precedence.arrived.latest
    }
}

/// Whether the coordinators take the requests of format 6. That is the usual case, so it holds while none has reported.
pub fn has_format_6(view: &View) -> bool {
    let reports = view.coordinators().into_iter().filter_map(|node| view.report(node));
    reports
        .map(|it| it.gauges.get(LOG_FORMAT).map_or(0, |format| *format as u32))
        .max()
        .is_none_or(|it| it >= 6)
}

pub fn may_lack_orders() -> Failure {
    Failure::unavailable("this aggregator may lack the last orders")
}

fn map_version(tag: &HeaderValue) -> Result<u64, Failure> {
    let version = tag.to_str().ok().and_then(|tag| tag.trim_matches('"').parse().ok());
    version
        .ok_or_else(|| Failure::invalid("`If-Match` and `If-Unchanged` take a `map_version`, such as \"41\""))
}

fn time(ms: &HeaderValue) -> Result<ClusterTime, Failure> {
    let us = ms.to_str().ok().and_then(|ms| ms.parse::<u64>().ok()?.checked_mul(1000));
    us.map(ClusterTime)
        .ok_or_else(|| Failure::invalid("`Given-At` takes milliseconds of cluster time since 1970"))
}
