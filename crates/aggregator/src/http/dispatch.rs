//! Orders in megawatts. The coordinators don't know the reserve, so a dispatch beyond it is refused here. A stream's
//! setpoint is never refused for its size: the controller clamps it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::Path;
use bytes::Bytes;
use nordlicht_api::client::Scope;
use nordlicht_api::moment;
use nordlicht_api::reply::{Dispatched, Done, Granted};
use nordlicht_api::request::{Dispatch, Stream, Test};
use nordlicht_core::message::admin::{Order, Refusal, Request};
use nordlicht_core::products::{Capacity, Product, Trial};
use nordlicht_wire::RegionId;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::auth::Operator;
use super::effect::SIGNED_WITHIN;
use super::orders::{Outcome, give, json, region, settle, settle_power};
use super::precedence::may_lack_orders;
use super::present::Present;
use super::preview::Previewing;
use super::{Failure, Routes};
use crate::View;

const WINDOW_PATIENCE: Duration = Duration::from_secs(2);

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(dispatch))
        .routes(routes!(clear_dispatch))
        .routes(routes!(stream))
        .routes(routes!(test))
}

/// Has a region deliver power on top of its droop law, in place of any earlier dispatch. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/dispatch", params(Previewing), request_body = Dispatch,
    responses((status = OK, body = Granted)))]
async fn dispatch(caller: Operator, Path(id): Path<String>, body: Bytes) -> Outcome<Granted> {
    let region = one_region(&id)?;
    let api = caller.api.clone();
    give_dispatch(caller, region, &body).await.map_err(|failure| {
        let Some(Dispatched { power_w, .. }) = api.view().ok().and_then(|view| view.dispatch(region)) else {
            return failure;
        };
        let mw = power_w as f64 / 1e6;
        failure.if_refused(&format!(
            "The earlier dispatch of {mw} MW stays in force until it ends or is cleared"
        ))
    })
}

async fn give_dispatch(caller: Operator, region: RegionId, body: &[u8]) -> Outcome<Granted> {
    let Dispatch { mw, for_s, ramp_s } = json(body)?;
    let power_w = (mw * 1e6).round() as i64;
    let order =
        |reserve_w, for_stream| Order::Dispatch { region, power_w, for_s, ramp_s, reserve_w, for_stream };
    // The reserve differs from one retry to the next, so it is no part of the id.
    let id = caller.id_of(&Request::Order(order(0, Default::default())));
    // The outer refusal is for a setting, and the inner one for the reserve.
    let check = async |view: &Arc<View>| {
        let present = Present::of(&caller.api, view, Scope::Regions, &[region]).await?.known()?;
        if let Some(cause) = obstacle(&caller, view, region)? {
            return Ok::<_, Failure>(Err(cause));
        }
        let capacity = capacity(&present, region).ok_or_else(|| unknown(region))?;
        Ok(Ok(free_w(view, region, &capacity, power_w, for_s.saturating_add(ramp_s))
            .map(|free_w| (free_w, capacity))))
    };
    // Another aggregator may just have taken an order, and the coordinators don't know the reserve that it leaves.
    let arrived = caller.precedence.arrived.latest;
    caller.see(|view| caller.is_current(view)).await;
    let view = caller.api.view()?;
    let mut checked = check(&view).await?;
    // A refusal is remembered, so it must not rest on a window from before an arming or a resume that has just
    // succeeded. Nor may an acceptance rest on one from before a new limit.
    if checked.as_ref().is_ok_and(|it| it.is_err() || view.current <= view.reserve_since.plus(SIGNED_WITHIN))
    {
        let (mut views, asked) = (caller.api.views.clone(), arrived.window().max(view.reserve_since));
        let later =
            views.wait_for(|view| view.as_ref().is_some_and(|view| view.current > asked.plus(SIGNED_WITHIN)));
        let later = timeout(WINDOW_PATIENCE, later).await.ok().and_then(|view| view.ok()?.clone());
        checked = check(&later.ok_or_else(|| unknown(region))?).await?;
    }
    let (order, objection) = match checked.flatten() {
        Ok((free_w, capacity)) => {
            let earlier = view.map.settings.regions[usize::from(region)].dispatch;
            // An earlier order that has yet to show here is most likely a stream's.
            let committed = view.committed(region);
            let room = earlier.map_or(capacity.for_stream(&committed), |it| it.room(&capacity, &committed));
            (order(free_w, room), None)
        }
        Err(refusal) => (order(0, Default::default()), Some(refusal)),
    };
    settle_power(&caller, id, order, objection, None).await
}

/// Takes one setpoint of a stream, in place of the one before it or of a dispatch. Operator.
///
/// It is clamped to the region's band of aFRR, or without one to the reserve that is not committed. In a region that is
/// disarmed, stopped or under a manual setpoint it is refused, and still ends the one before it.
///
/// It needs `If-Match` or `Given-At`. The answer is 412 if the region's power was ordered since.
#[utoipa::path(post, path = "/v1/regions/{id}/stream", params(Previewing), request_body = Stream,
    responses((status = OK, body = Granted)))]
async fn stream(caller: Operator, Path(id): Path<String>, body: Bytes) -> Outcome<Granted> {
    let (region, Stream { mw, hold_s }) = (one_region(&id)?, json(&body)?);
    let order = Order::Stream { region, power_w: (mw * 1e6).round() as i64, hold_s };
    settle_power(&caller, caller.id_of(&Request::Order(order.clone())), order, None, None).await
}

/// Has a region answer a test's frequency, in place of its droop and any dispatch. `nordlicht prequalify` does this. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/test", params(Previewing), request_body = Test,
    responses((status = OK, body = Done)))]
async fn test(caller: Operator, Path(id): Path<String>, body: Bytes) -> Outcome {
    let (region, Test { product, mw, period_s, hold_s }) = (one_region(&id)?, json(&body)?);
    caller.see(|view| caller.is_current(view)).await;
    let (capacity_w, view) = ((mw * 1e6).round() as i64, caller.api.view()?);
    let order = Order::Test { region, capacity_w, trial: Trial { product, period_s, hold_s } };
    let id = caller.id_of(&Request::Order(order.clone()));
    let present = Present::of(&caller.api, &view, Scope::Regions, &[region]).await?.known()?;
    if let Some(cause) = obstacle(&caller, &view, region)? {
        return settle(&caller, id, order, Some(cause)).await;
    }
    let capacity = capacity(&present, region).ok_or_else(|| unknown(region))?;
    if capacity.lacks_frequency {
        let cause = format!(
            "region {region} has too few quick meters to answer the frequency, so a test would prove nothing"
        );
        return settle(&caller, id, order, Some(Refusal::Conflict(cause))).await;
    }
    let ways = [(Product::FcrDDown, capacity_w), (Product::FcrDUp, capacity_w.saturating_neg())];
    let mut needed = ways.into_iter().filter(|(other, _)| *other != product);
    let checked = needed.try_for_each(|(_, watts)| free_w(&view, region, &capacity, watts, 0).map(drop));
    settle(&caller, id, order, checked.err()).await
}

/// Ends a dispatch at once. `id` may be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/dispatch/clear", params(Previewing),
    responses((status = OK, body = Done)))]
async fn clear_dispatch(caller: Operator, Path(id): Path<String>) -> Outcome {
    give(caller, Order::ClearDispatch { region: region(&id)? }).await
}

fn one_region(id: &str) -> Result<RegionId, Failure> {
    region(id)?.ok_or_else(|| Failure::invalid("a dispatch is for one region; give its number"))
}

/// The setting that rules out any dispatch, if one does.
fn obstacle(caller: &Operator, view: &View, id: RegionId) -> Result<Option<Refusal>, Failure> {
    match view.map.settings.obstacle(id, view.time) {
        Some(_) if !caller.is_current(view) => Err(may_lack_orders()),
        cause => Ok(cause.map(Refusal::Conflict)),
    }
}

fn capacity(present: &Present, region: RegionId) -> Option<Capacity> {
    present.responses.get(&region)?.capacity()
}

/// What the region can spare in the direction of `power_w` throughout the next seconds, if that covers it.
fn free_w(view: &View, id: RegionId, capacity: &Capacity, power_w: i64, for_s: u32) -> Result<u64, Refusal> {
    let (asked_w, end_ms) = (power_w as f64, view.time.ms() + 1000 * u64::from(for_s));
    let quarters =
        view.map.settings.schedules.from(id, view.time).take_while(|(it, _)| it.start_ms() < end_ms);
    let tightest = quarters.map(|(quarter, it)| (capacity.free(it).towards(asked_w) as u64, quarter)).min();
    let (reserve_w, way) =
        (capacity.reserve.towards(asked_w) as u64, if power_w < 0 { "down" } else { "up" });
    let (asked_mw, mw) = (asked_w.abs() / 1e6, |watts: u64| (watts / 1000) as f64 / 1e3);
    Err(Refusal::Conflict(match tightest {
        _ if power_w.unsigned_abs() > reserve_w => {
            format!("{asked_mw} MW is beyond the reserve of region {id}, which is {} MW {way}", mw(reserve_w))
        }
        Some((free_w, quarter)) if power_w.unsigned_abs() > free_w => format!(
            "{asked_mw} MW would take headroom that region {id} has committed; its schedule leaves {} MW {way} from {}",
            mw(free_w),
            moment::text(quarter.start_ms()),
        ),
        _ => return Ok(tightest.map_or(reserve_w, |(free_w, _)| free_w)),
    }))
}

fn unknown(region: RegionId) -> Failure {
    Failure::unavailable(format!("this aggregator doesn't know the reserve of region {region} now"))
}
