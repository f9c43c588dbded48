//! The cluster itself: status, nodes, placement and settings.

use axum::Json;
use axum::extract::Query;
use axum::http::HeaderMap;
use axum::response::Response;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Caller, Nodes, Placements, RegionSettings, Settings, Status};
use nordlicht_api::request::Droop;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::auth::Viewer;
use super::present::Present;
use super::sight::Sight;
use super::{Failure, Lane, Routes, params};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(status))
        .routes(routes!(nodes))
        .routes(routes!(placement))
        .routes(routes!(settings))
        .routes(routes!(token))
}

/// Nodes, regions and whatever needs an operator's attention.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Status)))]
async fn status(caller: Viewer) -> Result<Json<Status>, Failure> {
    let (sight, Viewer { api, view, .. }) = (Sight::of(&caller.token), caller);
    let (present, copies) =
        tokio::join!(Present::of(&api, &view, Scope::Regions, &[]), api.calls.confirm(&view));
    let regions = present?.regions(&view, sight);
    Ok(Json(Lane::Status.run(move || view.status(&copies, api.url.clone(), regions)).await))
}

/// Every node, with the Raft leader and the holders of leases.
#[utoipa::path(get, path = "/v1/nodes", responses((status = OK, body = Nodes)))]
async fn nodes(caller: Viewer) -> Json<Nodes> {
    let view = caller.view;
    Json(Nodes { time: view.time.ms(), nodes: view.nodes(), time_is_behind: view.is_tentative })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PlacementQuery {
    /// With `to`, the time that `read_from` is for. All time by default.
    from: Option<String>,
    to: Option<String>,
}

/// The gateways and relays of every feeder.
#[utoipa::path(get, path = "/v1/placement", params(PlacementQuery), responses((status = OK, body = Placements)))]
async fn placement(
    caller: Viewer,
    headers: HeaderMap,
    query: Query<PlacementQuery>,
) -> Result<Response, Failure> {
    let (Viewer { api, view, token, .. }, from, to) = (caller, query.from.as_deref(), query.to.as_deref());
    let range = from.or(to).map(|_| params::range_ms(from, to, view.time)).transpose()?;
    let copies = api.calls.confirm(&view).await;
    let mut placements =
        Lane::Listings.run(move || view.placements(&copies, range.as_ref().map(params::windows_of))).await;
    Sight::of(&token).blur_rates(&mut placements.feeders);
    Ok(super::encode(super::accepts_postcard(&headers), &placements))
}

/// What operators have set.
#[utoipa::path(get, path = "/v1/settings", responses((status = OK, body = Settings)))]
async fn settings(caller: Viewer) -> Result<Json<Settings>, Failure> {
    if caller.view.doubts_settings() {
        return Err(Failure::unavailable(
            "this aggregator hears no majority of coordinators, and may have missed an order",
        ));
    }
    let set = &caller.view.map.settings;
    let regions = (0..).zip(&set.regions).map(|(id, region)| {
        let manual = caller.view.setpoint(id);
        RegionSettings {
            id,
            armed: region.armed,
            droop: Droop { deadband_mhz: region.droop.deadband_mhz, full_mhz: region.droop.full_mhz },
            setpoint: manual.map(|manual| manual.activation),
            setpoint_until: manual.map(|manual| manual.until),
            dispatch: caller.view.dispatch(id),
            batches: region.batches,
            quorum: Some(set.safeguards.quorum(id).meters).filter(|it| *it > 0),
        }
    });
    Ok(Json(Settings {
        emergency_stop: set.emergency_stop,
        regions: regions.collect(),
        limit_w_per_device: set.limit_w_per_device,
        feeder_limits_w: set.feeder_limits_w.clone(),
        largest_device_w: set.safeguards.largest_device_w.clone().unwrap_or_default(),
        revoked_tokens: set.revoked_tokens.iter().map(|id| format!("{id:016x}")).collect(),
    }))
}

/// The id, name, role, expiry and regions of the caller's token.
#[utoipa::path(get, path = "/v1/token", responses((status = OK, body = Caller)))]
async fn token(caller: Viewer) -> Json<Caller> {
    let token = caller.token;
    Json(Caller {
        id: format!("{:016x}", token.id),
        name: token.name,
        role: token.role.to_string(),
        expires: token.expires_ms,
        regions: token.regions,
    })
}
