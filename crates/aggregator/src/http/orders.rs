//! Operators' orders, which the coordinators agree on and enter in the audit log.

use std::time::Duration;

use axum::Json;
use axum::extract::Path;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use nordlicht_api::reply::{Done, Granted, Preview};
use nordlicht_api::request::{
    Batches, DefaultLimit, Droop, FeederLimit, LargestDevice, NewNode, Quorum, Setpoint,
};
use nordlicht_core::message::admin::{Figures, Order, Refusal, Reply, Request};
use nordlicht_core::{NodeId, settings};
use nordlicht_runtime::NodeSpec;
use nordlicht_wire::{FULL_ACTIVATION, RegionId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use utoipa_axum::routes;

use super::auth::{Admin, Caller, Operator};
use super::calls::unexpected;
use super::effect::{self, Effect, Heard};
use super::precedence::has_format_6;
use super::preview::{self, Previewing};
use super::{Failure, Routes, plausible};
use crate::query::access::{Spread, TRUST};
use crate::query::in_force::percent;

pub const ORDER_TIMEOUT: Duration = Duration::from_secs(8);
const SPREAD_PATIENCE: Duration = Duration::from_secs(4);

pub type Outcome<T = Done> = Result<Answer<T>, Failure>;

/// The reply to an order that was not refused.
pub enum Answer<T> {
    Given(T),
    Preview(Preview),
}

impl<T: Serialize> IntoResponse for Answer<T> {
    fn into_response(self) -> Response {
        match self {
            Self::Given(reply) => Json(reply).into_response(),
            Self::Preview(preview) => Json(preview).into_response(),
        }
    }
}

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
        .routes(routes!(largest_device))
        .routes(routes!(quorum))
        .routes(routes!(revoke_token))
        .routes(routes!(add_node))
        .routes(routes!(drain_node))
        .routes(routes!(remove_node))
}

pub async fn give<const ROLE: usize>(caller: Caller<ROLE>, order: Order) -> Outcome {
    let id = caller.id_of(&Request::Order(order.clone()));
    let checked = if caller.force { Ok(()) } else { plausible::check(&caller, &order).await? };
    settle(&caller, id, order, checked.err()).await
}

/// Has the coordinators carry an order out or refuse it, unless only a preview is asked for.
///
/// `id` must follow from what the client has sent alone. `objection` is why this aggregator would refuse the order now.
pub async fn settle<const ROLE: usize>(
    caller: &Caller<ROLE>,
    id: u64,
    order: Order,
    objection: Option<Refusal>,
) -> Outcome {
    if caller.is_preview {
        return Ok(Answer::Preview(preview::of(caller, order, objection).await?));
    }
    let objection = match objection {
        None => caller.says_what_it_follows(&order).await?.err(),
        objection => objection,
    };
    let request = match (objection, caller.precedence.previewed) {
        (None, Some(previewed)) if has_format_6(&caller.view) => Request::Confirm { order, previewed },
        (None, _) => Request::Order(order),
        (Some(refusal), _) if caller.precedence.key.is_none() => return Err(refusal.into()),
        // The request may be a retry, and must then get the answer that the first one got.
        (Some(refusal), _) if has_format_6(&caller.view) => Request::ObjectTo { order, refusal },
        (Some(refusal), _) => Request::Object(refusal),
    };
    match caller.ask_coordinators_as(id, request, ORDER_TIMEOUT).await?? {
        Reply::Done { map_version } => {
            caller.see(|view| view.map.version >= map_version).await;
            Ok(Answer::Given(Done { map_version }))
        }
        other => Err(unexpected(&other)),
    }
}

/// [`settle`], for an order of power. The reply says what the order comes to.
pub async fn settle_power(
    caller: &Operator,
    id: u64,
    order: Order,
    objection: Option<Refusal>,
    rounding: Option<String>,
) -> Outcome<Granted> {
    // The order doesn't wait for the reserve, which only the reply needs.
    let before = caller.api.view()?;
    let (answer, heard) =
        tokio::join!(settle(caller, id, order.clone(), objection), Heard::ask(&caller.api, &before, &order));
    let map_version = match answer? {
        Answer::Given(Done { map_version }) => map_version,
        Answer::Preview(mut preview) => {
            preview.warnings.extend(rounding);
            return Ok(Answer::Preview(preview));
        }
    };
    let mut effect = Effect::of(&order, &*caller.api.view()?, &heard);
    effect.warnings.extend(effect::of_running_stream(&order, &before).into_iter().chain(rounding));
    let Effect { figures: Figures { power_w, runs_out_in_s }, warnings } =
        first_effect(caller, map_version, effect, order.is_streamed()).await?;
    let clamped = match order {
        Order::Dispatch { power_w: asked_w, .. } | Order::Stream { power_w: asked_w, .. } => {
            power_w.map(|watts| watts != asked_w)
        }
        _ => None,
    };
    Ok(Answer::Given(Granted { map_version, power_w, clamped, runs_out_in_s, warnings }))
}

/// The reserve changes, so the coordinators keep the first effect that was told of an order that may be retried. That
/// follows the order, which is not to wait for it.
async fn first_effect(
    caller: &Operator,
    map_version: u64,
    effect: Effect,
    is_streamed: bool,
) -> Result<Effect, Failure> {
    if caller.precedence.key.is_none() {
        return Ok(effect);
    }
    let Effect { figures, warnings } = effect;
    let request = match has_format_6(&caller.view) {
        true => Request::Warn { figures, warnings: warnings.clone(), is_streamed },
        false => Request::Tell { figures, is_streamed },
    };
    match caller.ask_coordinators_as(caller.id_for(&map_version.to_le_bytes()), request, ORDER_TIMEOUT).await
    {
        Ok(Ok(Reply::Warned(figures, warnings))) => Ok(Effect { figures, warnings }),
        Ok(Ok(Reply::Told(figures))) => Ok(Effect { figures, warnings }),
        _ => Err(Failure::unavailable(
            "the order has been carried out, but its answer could not be saved; repeat it with the same key",
        )),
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
#[utoipa::path(post, path = "/v1/regions/{id}/arm", params(Previewing),
    responses((status = OK, body = Done)))]
async fn arm(caller: Operator, Path(id): Path<String>) -> Outcome {
    give(caller, Order::Arm { region: region(&id)?, armed: true }).await
}

/// Returns a region's devices to their own schedules. `id` may be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/disarm", params(Previewing),
    responses((status = OK, body = Done)))]
async fn disarm(caller: Operator, Path(id): Path<String>) -> Outcome {
    give(caller, Order::Arm { region: region(&id)?, armed: false }).await
}

/// Replaces the droop law with a fixed activation, until it expires. `id` may be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/setpoint", params(Previewing), request_body = Setpoint,
    responses((status = OK, body = Granted)))]
async fn setpoint(caller: Operator, Path(id): Path<String>, body: Bytes) -> Outcome<Granted> {
    let Setpoint { activation, for_s } = json(&body)?;
    if !(-1.0..=1.0).contains(&activation) {
        return Err(Failure::invalid(format!("`activation` is {activation}; it must be from -1 to 1")));
    }
    let thousandths = activation * f64::from(FULL_ACTIVATION);
    let activation = thousandths.round() as i16;
    let rounding = ((thousandths - f64::from(activation)).abs() > 1e-6)
        .then(|| format!("ROUNDED to {}, since a setpoint has steps of 0.1%.", percent(activation)));
    let order = Order::Manual { region: region(&id)?, activation, for_s };
    settle_power(&caller, caller.id_of(&Request::Order(order.clone())), order, None, rounding).await
}

/// Ends a manual setpoint early. `id` may be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/setpoint/clear", params(Previewing),
    responses((status = OK, body = Done)))]
async fn clear_setpoint(caller: Operator, Path(id): Path<String>) -> Outcome {
    give(caller, Order::ClearManual { region: region(&id)? }).await
}

/// Changes the control law. `id` may be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/droop", params(Previewing), request_body = Droop,
    responses((status = OK, body = Done)))]
async fn droop(caller: Operator, Path(id): Path<String>, body: Bytes) -> Outcome {
    let Droop { deadband_mhz, full_mhz } = json(&body)?;
    give(caller, Order::Droop { region: region(&id)?, droop: settings::Droop { deadband_mhz, full_mhz } })
        .await
}

/// Lets a region's devices send their readings once a second, or ends that. Its windows then come 0.8 s later. `id` may
/// be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/batches", params(Previewing), request_body = Batches,
    responses((status = OK, body = Done)))]
async fn batches(caller: Operator, Path(id): Path<String>, body: Bytes) -> Outcome {
    give(caller, Order::Batches { region: region(&id)?, on: json::<Batches>(&body)?.on }).await
}

/// Has every region behave as disarmed, until `/v1/resume`. Operator.
#[utoipa::path(post, path = "/v1/emergency-stop", params(Previewing),
    responses((status = OK, body = Done)))]
async fn emergency_stop(caller: Operator) -> Outcome {
    give(caller, Order::EmergencyStop { stop: true }).await
}

/// Lifts the emergency stop. Regions that were disarmed stay so. It needs `If-Match` or `Given-At`. Operator.
#[utoipa::path(post, path = "/v1/resume", params(Previewing), responses((status = OK, body = Done)))]
async fn resume(caller: Operator) -> Outcome {
    give(caller, Order::EmergencyStop { stop: false }).await
}

/// Sets one feeder's load limit. Operator.
#[utoipa::path(post, path = "/v1/feeders/{id}/limit", params(Previewing), request_body = FeederLimit,
    responses((status = OK, body = Done)))]
async fn feeder_limit(caller: Operator, Path(id): Path<u16>, body: Bytes) -> Outcome {
    give(caller, Order::FeederLimit { feeder: id, limit_w: json::<FeederLimit>(&body)?.limit_w }).await
}

/// Sets the load limit of feeders that have none of their own. Operator.
#[utoipa::path(post, path = "/v1/default-limit", params(Previewing), request_body = DefaultLimit,
    responses((status = OK, body = Done)))]
async fn default_limit(caller: Operator, body: Bytes) -> Outcome {
    give(caller, Order::DefaultLimit { w_per_device: json::<DefaultLimit>(&body)?.w_per_device }).await
}

/// Sets the most that one device of a feeder is believed to draw or feed in. A larger one gets no orders. Operator.
#[utoipa::path(post, path = "/v1/feeders/{id}/largest-device", request_body = LargestDevice,
    responses((status = OK, body = Done)))]
async fn largest_device(caller: Operator, Path(id): Path<u16>, body: Bytes) -> Outcome {
    give(caller, Order::LargestDevice { feeder: id, watts: json::<LargestDevice>(&body)?.largest_device_w })
        .await
}

/// Sets the fewest meters that may command a region. It rises again to half of the devices that hold tickets. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/quorum", request_body = Quorum,
    responses((status = OK, body = Done)))]
async fn quorum(caller: Operator, Path(id): Path<u16>, body: Bytes) -> Outcome {
    give(caller, Order::Quorum { region: id, meters: json::<Quorum>(&body)?.meters }).await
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
        let reached = tokio::time::timeout(patience, reached).await.ok().transpose();
        reached.map(|view| view.is_some()).map_err(|_| {
            Failure::unavailable(
                "the revocation is saved, but this aggregator is stopping; repeat the order to check",
            )
        })
    };
    if !has_spread(Spread::Majorities, SPREAD_PATIENCE).await? {
        return Err(Failure::unavailable(
            "the revocation is saved, but too few nodes have heard of it, so an aggregator that is cut off with \
             the rest may honour the token until it is back in touch; repeat the order to check",
        ));
    }
    has_spread(Spread::Everywhere, TRUST).await?;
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
