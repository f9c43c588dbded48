//! Orders in megawatts. The coordinators don't know the reserve, so one beyond it is refused here.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::Path;
use bytes::Bytes;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Dispatched, Done, Region};
use nordlicht_api::request::Dispatch;
use nordlicht_core::message::admin::{Order, Refusal, Request};
use nordlicht_wire::RegionId;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::auth::Operator;
use super::orders::{Outcome, give, json, region, settle};
use super::present::Present;
use super::{Failure, Routes};
use crate::View;

/// The controller has signed by a new limit, and so told its reserve under it, within so many windows.
const SIGNED_WITHIN: u64 = 2;
const WINDOW_PATIENCE: Duration = Duration::from_secs(2);

pub fn routes() -> Routes {
    Routes::new().routes(routes!(dispatch)).routes(routes!(clear_dispatch))
}

/// Has a region deliver power on top of its droop law, in place of any earlier dispatch. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/dispatch", request_body = Dispatch,
    responses((status = OK, body = Done)))]
async fn dispatch(caller: Operator, Path(id): Path<String>, body: Bytes) -> Outcome {
    let region =
        region(&id)?.ok_or_else(|| Failure::invalid("a dispatch is for one region; give its number"))?;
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

async fn give_dispatch(caller: Operator, region: RegionId, body: &[u8]) -> Outcome {
    let Dispatch { mw, for_s, ramp_s } = json(body)?;
    let order =
        |reserve_w| Order::Dispatch { region, power_w: (mw * 1e6).round() as i64, for_s, ramp_s, reserve_w };
    // The reserve differs from one retry to the next, so it is no part of the id.
    let id = caller.id_of(&Request::Order(order(0)));
    // The outer refusal is for a setting, and the inner one for the reserve.
    let check = async |view: &Arc<View>| {
        let present = Present::of(&caller.api, view, Scope::Regions, &[region]).await?.known()?;
        let state = &present.regions(view)[0];
        obstacle(view, state).map_or_else(|| reserve_w(state, mw).map(Ok), |cause| Ok(Err(cause)))
    };
    // Another aggregator may just have taken an order, and the coordinators check none of those settings.
    let arrived = caller.view.time_at(caller.api.node.now());
    caller.see(|view| view.copies.current_at >= arrived).await;
    let view = caller.api.view()?;
    let mut checked = check(&view).await?;
    // A refusal is remembered, so it must not rest on a window from before an arming or a resume that has just
    // succeeded. Nor may an acceptance rest on one from before a new limit.
    if checked.as_ref().is_ok_and(|it| it.is_err() || view.current <= view.limits_since.plus(SIGNED_WITHIN)) {
        let (mut views, asked) = (caller.api.views.clone(), arrived.window().max(view.limits_since));
        let later =
            views.wait_for(|view| view.as_ref().is_some_and(|view| view.current > asked.plus(SIGNED_WITHIN)));
        let later = timeout(WINDOW_PATIENCE, later).await.ok().and_then(|view| view.ok()?.clone());
        checked = check(&later.ok_or_else(|| unknown(region))?).await?;
    }
    settle(caller, id, checked.flatten().map(order)).await
}

/// Ends a dispatch at once. `id` may be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/dispatch/clear", responses((status = OK, body = Done)))]
async fn clear_dispatch(caller: Operator, Path(id): Path<String>) -> Outcome {
    give(caller, Order::ClearDispatch { region: region(&id)? }).await
}

/// The setting that rules out any dispatch, if one does.
fn obstacle(view: &View, region: &Region) -> Option<Refusal> {
    let id = region.window.id;
    let manual = view.map.settings.regions[usize::from(id)].manual;
    let cause = if !region.armed {
        format!("region {id} is disarmed or stopped, so it has no reserve; arm it or resume first")
    } else {
        manual.filter(|manual| view.time < manual.until)?;
        format!("a setpoint fixes the activation of region {id}; clear it first")
    };
    Some(Refusal::Conflict(cause))
}

/// The region's reserve in the direction of `mw`, if it covers that.
fn reserve_w(region: &Region, mw: f64) -> Result<Result<u64, Refusal>, Failure> {
    let refuse = |cause: String| Ok(Err(Refusal::Conflict(cause)));
    let id = region.window.id;
    let (reserve_w, way) =
        if mw < 0.0 { (region.window.reserve_down_w, "down") } else { (region.window.reserve_up_w, "up") };
    // A region without devices or without a controller can be asked for nothing.
    match reserve_w.or(region.window.headroom_coverage.filter(|_| !region.commands_stale).map(|_| 0.0)) {
        Some(reserve_w) if (mw.abs() * 1e6).round() <= reserve_w => Ok(Ok(reserve_w as u64)),
        // Another aggregator may hear more.
        Some(reserve_w) if !region.commands_stale => refuse(format!(
            "{} MW is beyond the reserve of region {id}, which is {} MW {way}",
            mw.abs(),
            (reserve_w / 1e3).floor() / 1e3,
        )),
        _ => Err(unknown(id)),
    }
}

fn unknown(region: RegionId) -> Failure {
    Failure::unavailable(format!("this aggregator doesn't know the reserve of region {region} now"))
}
