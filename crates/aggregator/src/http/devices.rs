//! Why a device is silent.

use std::cmp::Reverse;
use std::time::Duration;

use axum::Json;
use axum::extract::Path;
use futures_util::future::join_all;
use nordlicht_core::message::query::{Cause, Contact, QueryMessage};
use nordlicht_core::{Message, Role};
use nordlicht_wire::{Connection, DeviceId, Seat};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::admission::QUERIES;
use super::auth::Viewer;
use super::sight::Sight;
use super::{Api, Failure, Routes};

const GATEWAY_PATIENCE: Duration = Duration::from_secs(3);
/// A device reports five times a second, and repeats what is lost.
const SILENT_MS: u64 = 5000;
/// A device that has missed its moves goes on sending under a former seat, so its newest seats are all asked about.
const MOST_SEATS: usize = 16;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(device))
}

/// A device's newest enrolment, and what the gateways of its seats know of it.
#[derive(Serialize, ToSchema)]
struct Device {
    id: DeviceId,
    state: DeviceState,
    feeder: u16,
    region: u16,
    enrolled_from: u64,
    /// Null unless it has been revoked.
    enrolled_until: Option<u64>,
    gateway: u16,
    /// Since when the gateways of its seats have all owned their feeders, or now if one didn't answer.
    /// A null below says nothing of earlier times.
    watched_since: u64,
    /// When a reading of it was last accepted, to the second.
    last_heard: Option<u64>,
    last_refusal: Option<DeviceRefusal>,
    /// `direct`, `concentrator` or `tunnel`, as it last told its gateway, which it does every 20 s.
    #[schema(value_type = Option<String>)]
    connection: Option<Connection>,
    /// Whether its newest reading says that it follows a command. Null unless it is `reporting`.
    following: Option<bool>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum DeviceState {
    Revoked,
    /// A reading was accepted in the last 5 s.
    Reporting,
    /// None was, and one was refused since the last that was.
    Refused,
    Silent,
}

#[derive(Serialize, ToSchema)]
struct DeviceRefusal {
    /// To the second.
    time: u64,
    /// `too_old`, `future_dated`, `invalid`, `not_enrolled`, `moved`, `slot_taken` or `wrong_key`.
    #[schema(value_type = String)]
    cause: Cause,
}

/// A device's enrolment, when it was last heard, and its last refusal. Not for viewers.
#[utoipa::path(get, path = "/v1/devices/{id}", responses((status = OK, body = Device)))]
async fn device(caller: Viewer, Path(id): Path<DeviceId>) -> Result<Json<Device>, Failure> {
    Sight::of(&caller.token).require_exact("whether a device is on")?;
    let Viewer { api, view, .. } = caller;
    api.admission.enter(QUERIES)?;
    super::roster::require_current(&view)?;
    let mut seats = api.seats_of(&view, id).await?;
    seats.sort_by_key(|(_, term)| Reverse((term.until, term.from)));
    let (Seat { feeder, .. }, term) = seats[0];
    let placed = view.map.placements.get(usize::from(feeder)).zip(view.roster.roll(feeder));
    let (placement, roll) =
        placed.ok_or_else(|| Failure::unavailable(format!("feeder {feeder} has no gateway yet")))?;
    let ask_owner = |&(seat, _): &(Seat, _)| Some(ask(&api, view.map.placement(seat.feeder)?.owner, seat));
    let mut answers = join_all(seats.iter().take(MOST_SEATS).filter_map(ask_owner)).await;
    let is_reporting = |it: &Contact| it.heard_ms.is_some_and(|heard| heard + SILENT_MS > view.time.ms());
    // Whatever the gateways of its former seats may know, that is its state.
    if let Some(newest) = answers[0].as_ref().ok().copied().filter(is_reporting) {
        for failed in answers.iter_mut().filter(|it| it.is_err()) {
            *failed = Ok(Contact { since_ms: view.time.ms(), ..newest });
        }
    }
    let contact = answers.into_iter().reduce(|a, b| Ok(latest(a?, b?))).expect("it has had a seat")?;
    let Contact { since_ms, heard_ms, refused, connection, following } = contact;
    let enrolled_until = term.is_revoked().then(|| term.until.start_ms());
    let state = if enrolled_until.is_some() {
        DeviceState::Revoked
    } else if is_reporting(&contact) {
        DeviceState::Reporting
    } else if refused.is_some_and(|(time, _)| Some(time) > heard_ms) {
        DeviceState::Refused
    } else {
        DeviceState::Silent
    };
    let following = following.filter(|_| matches!(state, DeviceState::Reporting));
    Ok(Json(Device {
        id,
        state,
        feeder,
        region: roll.region,
        enrolled_from: term.from.start_ms(),
        enrolled_until,
        gateway: placement.owner,
        watched_since: since_ms,
        last_heard: heard_ms,
        connection,
        following,
        last_refusal: refused.map(|(time, cause)| DeviceRefusal { time, cause }),
    }))
}

fn latest(a: Contact, b: Contact) -> Contact {
    let refused = b.refused.into_iter().chain(a.refused).max_by_key(|(time, _)| *time);
    let Contact { connection, following, .. } = if b.heard_ms > a.heard_ms { b } else { a };
    Contact {
        connection,
        following,
        since_ms: a.since_ms.max(b.since_ms),
        heard_ms: a.heard_ms.max(b.heard_ms),
        refused,
    }
}

async fn ask(api: &Api, gateway: u16, seat: Seat) -> Result<Contact, Failure> {
    let (id, gateway) = (rand::random(), Role::Gateway.node(gateway));
    let question = Message::Query(QueryMessage::AskContact { id, feeder: seat.feeder, seat: seat.index });
    match api.calls.open(id).ask(gateway, &question, GATEWAY_PATIENCE).await {
        Some(Message::Query(QueryMessage::Contact { contact, .. })) => Ok(contact),
        Some(Message::Query(QueryMessage::Failed { cause, .. })) => {
            Err(Failure::unavailable(format!("{gateway}: {cause}")))
        }
        _ => Err(Failure::unavailable(format!(
            "the device's {gateway} did not answer within {GATEWAY_PATIENCE:?}"
        ))),
    }
}
