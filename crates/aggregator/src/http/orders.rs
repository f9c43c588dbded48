//! Operators' orders, which the coordinators agree on and enter in the audit log.

use std::time::Duration;

use axum::Json;
use axum::extract::Path;
use bytes::Bytes;
use nordlicht_api::reply::Done;
use nordlicht_api::request::{Batches, DefaultLimit, Droop, FeederLimit, NewNode, Setpoint};
use nordlicht_core::message::admin::{Order, Refusal, Reply, Request};
use nordlicht_core::{NodeId, settings};
use nordlicht_runtime::NodeSpec;
use nordlicht_wire::{FULL_ACTIVATION, RegionId};
use serde::de::DeserializeOwned;
use utoipa_axum::routes;

use super::auth::{Admin, Caller, Operator};
use super::calls::unexpected;
use super::{Failure, Routes, plausible};
use crate::query::access::{Spread, TRUST};

pub const PATIENCE: Duration = Duration::from_secs(8);
const SPREAD_PATIENCE: Duration = Duration::from_secs(4);

pub type Outcome = Result<Json<Done>, Failure>;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(arm))
        .routes(routes!(disarm))
        .routes(routes!(setpoint))
        .routes(routes!(clear_setpoint))
        .routes(routes!(droop))
        .routes(routes!(batches))
        .routes(routes!(emergency_stop))
        .routes(routes!(resume))
        .routes(routes!(feeder_limit))
        .routes(routes!(default_limit))
        .routes(routes!(revoke_token))
        .routes(routes!(add_node))
        .routes(routes!(drain_node))
        .routes(routes!(remove_node))
}

pub async fn give<const ROLE: usize>(caller: Caller<ROLE>, order: Order) -> Outcome {
    let id = caller.id_of(&Request::Order(order.clone()));
    let checked = if caller.force { Ok(()) } else { plausible::check(&caller, &order).await? };
    settle(&caller, id, checked.map(|()| order)).await
}

/// `id` must follow from what the client has sent alone, and `checked` is what this aggregator makes of that now.
pub async fn settle<const ROLE: usize>(
    caller: &Caller<ROLE>,
    id: u64,
    checked: Result<Order, Refusal>,
) -> Outcome {
    let checked = match checked {
        Ok(order) => caller.says_what_it_follows(&order).await?.map(|()| order),
        refusal => refusal,
    };
    let request = match checked {
        Ok(order) => Request::Order(order),
        // It may be a retry of an order that was in order then.
        Err(refusal) if caller.precedence.key.is_some() => Request::Object(refusal),
        Err(refusal) => return Err(refusal.into()),
    };
    match caller.ask_coordinators_as(id, request, PATIENCE).await?? {
        Reply::Done { map_version } => {
            caller.see(|view| view.map.version >= map_version).await;
            Ok(Json(Done { map_version }))
        }
        other => Err(unexpected(&other)),
    }
}

/// Takes JSON under any media type, since `curl -d` sends another.
pub fn json<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(body).map_err(|error| Failure::invalid(format!("the body is not valid: {error}")))
}

pub fn region(id: &str) -> Result<Option<RegionId>, Failure> {
    let number = (id != "all").then(|| id.parse()).transpose();
    number.map_err(|_| Failure::not_found(format!("there is no region {id:?}; write its number, or `all`")))
}

fn node(id: &str) -> Result<NodeId, Failure> {
    id.parse().map_err(Failure::invalid)
}

/// Lets a region's devices follow commands. `id` may be `all`. It needs `If-Match` or `Given-At`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/arm", responses((status = OK, body = Done)))]
async fn arm(caller: Operator, Path(id): Path<String>) -> Outcome {
    give(caller, Order::Arm { region: region(&id)?, armed: true }).await
}

/// Returns a region's devices to their own schedules. `id` may be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/disarm", responses((status = OK, body = Done)))]
async fn disarm(caller: Operator, Path(id): Path<String>) -> Outcome {
    give(caller, Order::Arm { region: region(&id)?, armed: false }).await
}

/// Replaces the droop law with a fixed activation, until it expires. `id` may be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/setpoint", request_body = Setpoint,
    responses((status = OK, body = Done)))]
async fn setpoint(caller: Operator, Path(id): Path<String>, body: Bytes) -> Outcome {
    let Setpoint { activation, for_s } = json(&body)?;
    if !(-1.0..=1.0).contains(&activation) {
        return Err(Failure::invalid(format!("`activation` is {activation}; it must be from -1 to 1")));
    }
    let activation = (activation * f64::from(FULL_ACTIVATION)).round() as i16;
    give(caller, Order::Manual { region: region(&id)?, activation, for_s }).await
}

/// Ends a manual setpoint early. `id` may be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/setpoint/clear", responses((status = OK, body = Done)))]
async fn clear_setpoint(caller: Operator, Path(id): Path<String>) -> Outcome {
    give(caller, Order::ClearManual { region: region(&id)? }).await
}

/// Changes the control law. `id` may be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/droop", request_body = Droop,
    responses((status = OK, body = Done)))]
async fn droop(caller: Operator, Path(id): Path<String>, body: Bytes) -> Outcome {
    let Droop { deadband_mhz, full_mhz } = json(&body)?;
    give(caller, Order::Droop { region: region(&id)?, droop: settings::Droop { deadband_mhz, full_mhz } })
        .await
}

/// Lets a region's devices send their readings once a second, or ends that. Its windows then come 0.8 s later. `id` may
/// be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/batches", request_body = Batches,
    responses((status = OK, body = Done)))]
async fn batches(caller: Operator, Path(id): Path<String>, body: Bytes) -> Outcome {
    give(caller, Order::Batches { region: region(&id)?, on: json::<Batches>(&body)?.on }).await
}

/// Has every region behave as disarmed, until `/v1/resume`. Operator.
#[utoipa::path(post, path = "/v1/emergency-stop", responses((status = OK, body = Done)))]
async fn emergency_stop(caller: Operator) -> Outcome {
    give(caller, Order::EmergencyStop { stop: true }).await
}

/// Lifts the emergency stop. Regions that were disarmed stay so. It needs `If-Match` or `Given-At`. Operator.
#[utoipa::path(post, path = "/v1/resume", responses((status = OK, body = Done)))]
async fn resume(caller: Operator) -> Outcome {
    give(caller, Order::EmergencyStop { stop: false }).await
}

/// Sets one feeder's load limit. Operator.
#[utoipa::path(post, path = "/v1/feeders/{id}/limit", request_body = FeederLimit,
    responses((status = OK, body = Done)))]
async fn feeder_limit(caller: Operator, Path(id): Path<u16>, body: Bytes) -> Outcome {
    give(caller, Order::FeederLimit { feeder: id, limit_w: json::<FeederLimit>(&body)?.limit_w }).await
}

/// Sets the load limit of feeders that have none of their own. Operator.
#[utoipa::path(post, path = "/v1/default-limit", request_body = DefaultLimit,
    responses((status = OK, body = Done)))]
async fn default_limit(caller: Operator, body: Bytes) -> Outcome {
    give(caller, Order::DefaultLimit { w_per_device: json::<DefaultLimit>(&body)?.w_per_device }).await
}

/// Ends a token, by its id in hexadecimal, and answers once no aggregator honours it. Admin.
#[utoipa::path(post, path = "/v1/tokens/{id}/revoke", responses((status = OK, body = Done)))]
async fn revoke_token(caller: Admin, Path(id): Path<String>) -> Outcome {
    let number = u64::from_str_radix(&id, 16).ok().filter(|_| id.len() == 16);
    let id = number
        .ok_or_else(|| Failure::invalid(format!("{id:?} is not a token's id of 16 hexadecimal digits")))?;
    let mut views = caller.api.views.clone();
    let done = give(caller, Order::RevokeToken { id }).await?;
    let mut has_spread = async |far: Spread, patience| {
        let reached = views.wait_for(|view| view.as_ref().is_some_and(|view| view.spread_of(id) >= far));
        tokio::time::timeout(patience, reached).await.is_ok()
    };
    if !has_spread(Spread::Majorities, SPREAD_PATIENCE).await {
        return Err(Failure::unavailable(
            "the revocation is saved, but too few nodes have heard of it, so an aggregator that is cut off with \
             the rest may honour the token until it is back in touch; repeat the order to check",
        ));
    }
    has_spread(Spread::Everywhere, TRUST).await;
    Ok(done)
}

/// Adds a node such as `gateway:4`, or ends its drain. Admin.
#[utoipa::path(post, path = "/v1/nodes/{id}/add", request_body = NewNode,
    responses((status = OK, body = Done)))]
async fn add_node(caller: Admin, Path(id): Path<String>, body: Bytes) -> Outcome {
    let NewNode { peer, public, site } = json(&body)?;
    let spec = NodeSpec { id: node(&id)?, peer, public, listen: None, xdp: None, site: Some(site) };
    spec.check().map_err(Failure::invalid)?;
    give(caller, Order::AddNode { node: spec.id, info: spec.info() }).await
}

/// Hands a node's work to the others. Admin.
#[utoipa::path(post, path = "/v1/nodes/{id}/drain", responses((status = OK, body = Done)))]
async fn drain_node(caller: Admin, Path(id): Path<String>) -> Outcome {
    give(caller, Order::DrainNode { node: node(&id)? }).await
}

/// Removes a node. 409 while it still has work. Admin.
#[utoipa::path(post, path = "/v1/nodes/{id}/remove", responses((status = OK, body = Done)))]
async fn remove_node(caller: Admin, Path(id): Path<String>) -> Outcome {
    give(caller, Order::RemoveNode { node: node(&id)? }).await
}
