//! Loading, showing and clearing the regions' schedules.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Done, Schedule};
use nordlicht_api::request::{ClearSchedule, Commitment, Commitments};
use nordlicht_api::schedule::{self, MAX_ROWS};
use nordlicht_core::message::admin::{Order, Refusal, Request};
use nordlicht_core::products::{Booking, Capacity, Quarter};
use nordlicht_wire::RegionId;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::admission::{QUERIES, SCHEDULES};
use super::auth::{Caller, Operator, Viewer};
use super::orders::{Outcome, give, json, region, settle};
use super::plausible::UNKNOWN_W_PER_DEVICE;
use super::present::Present;
use super::preview::Previewing;
use super::sight::Sight;
use super::{Failure, Lane, Routes, query};
use crate::View;

const MAX_BYTES: usize = 32 << 20;
const UPLOAD_PATIENCE: Duration = Duration::from_secs(30);

pub fn routes() -> Routes {
    Routes::new().routes(routes!(show_schedule, load_schedule)).routes(routes!(clear_schedule))
}

/// What the regions have committed from this quarter of an hour on, and where their present reserve would not cover it.
#[utoipa::path(get, path = "/v1/schedule", responses((status = OK, body = Schedule)))]
async fn show_schedule(caller: Viewer) -> Result<axum::response::Response, Failure> {
    caller.api.admission.enter(QUERIES)?;
    let (capacities, view) = (capacities(&caller).await, caller.view.clone());
    let sight = Sight::of(&caller.token);
    query(false, move || {
        let mut reply = Schedule { settings_stale: view.doubts_settings(), ..Schedule::default() };
        for region in 0..view.region_count() {
            let quarters = Vec::from_iter(view.map.settings.schedules.from(region, view.time));
            reply.commitments.extend(schedule::commitments(region, &quarters));
            match capacities.get(&region) {
                Some(capacity) => reply.shortfalls.extend(view.shortfalls(region, *capacity, u64::MAX)),
                None => reply.unchecked_regions.extend(quarters.first().map(|_| region)),
            }
        }
        sight.blur_shortfalls(&mut reply.shortfalls);
        Ok(reply)
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Zone {
    /// The time zone of a CSV's times that have no offset, such as `Europe/Oslo`.
    zone: Option<String>,
}

/// Commits megawatts, all or nothing. Each commitment replaces what its region had of its product in its time. Operator.
///
/// A CSV has the same fields as columns, with times as a spreadsheet writes them.
#[utoipa::path(post, path = "/v1/schedule", params(Zone, Previewing),
    request_body(content((Commitments = "application/json"), (String = "text/csv"))),
    responses((status = OK, body = Done)))]
async fn load_schedule(caller: Operator, Query(Zone { zone }): Query<Zone>, body: Body) -> Outcome {
    caller.api.admission.enter(SCHEDULES)?;
    let body = timeout(UPLOAD_PATIENCE, to_bytes(body, MAX_BYTES)).await;
    let body = body.map_err(|_| Failure::new(StatusCode::REQUEST_TIMEOUT, "the upload took over 30 s"))?;
    let body = body
        .map_err(|cause| Failure::invalid(format!("a schedule of up to 32 MiB did not arrive: {cause}")))?;
    let view = caller.view.clone();
    let (bookings, unread) = Lane::Queries.run(move || read(&view, &body, zone.as_deref())).await?;
    let order = Order::Schedule { bookings: bookings.clone() };
    let id = caller.id_of(&Request::Order(order.clone()));
    let unread = match unread {
        Ok(unread) => unread,
        // Time or an enrolment may mend it, so the refusal must be remembered.
        Err(faults) => {
            let refusal = Refusal::Invalid("this request was refused for its rows; give it a new key".into());
            return settle(&caller, id, order, Some(refusal))
                .await
                .map_err(|it| if it.is_invalid() { faults } else { it });
        }
    };
    let doubt = match caller.force {
        true => None,
        false => {
            let doubts =
                [doubt_of_columns(&unread), doubt(&caller.view, &capacities(&caller).await, &bookings)];
            doubts.into_iter().flatten().reduce(|one, other| format!("{one}; and {other}"))
        }
    };
    settle(&caller, id, order, doubt.map(Refusal::NeedsForce)).await
}

/// Takes quarters of an hour out of a schedule, so that the region follows its own droop in them. `id` may be `all`. Operator.
#[utoipa::path(post, path = "/v1/regions/{id}/schedule/clear", params(Previewing), request_body = ClearSchedule,
    responses((status = OK, body = Done)))]
async fn clear_schedule(caller: Operator, Path(id): Path<String>, body: Bytes) -> Outcome {
    let ClearSchedule { from, until } = if body.is_empty() { ClearSchedule::default() } else { json(&body)? };
    let or = |ms: Option<u64>, default| ms.map_or(Ok(default), schedule::quarter).map_err(Failure::invalid);
    let quarters = or(from, Quarter::ALL.start)?..or(until, Quarter::ALL.end)?;
    give(caller, Order::ClearSchedule { region: region(&id)?, quarters }).await
}

/// The bookings, with the columns that were not read, or else with why this cluster can't take them now.
type Read = (Vec<Booking>, Result<BTreeSet<String>, Failure>);

/// JSON or CSV, whatever the media type, since `curl` sends another.
fn read(view: &View, body: &[u8], zone: Option<&str>) -> Result<Read, Failure> {
    if !matches!(body.trim_ascii_start(), [b'{' | b'[', ..]) {
        let sheet = schedule::from_csv(body, zone)?;
        return book(view, &sheet.rows, sheet.unread.clone(), |faults| sheet.refuse(faults).into());
    }
    let Commitments { commitments } = json(body)?;
    if commitments.len() > MAX_ROWS {
        return Err(Failure::invalid(format!("one request has at most {MAX_ROWS} commitments")));
    }
    book(view, &commitments, BTreeSet::new(), |faults| {
        let (index, fault) = &faults[0];
        Failure::invalid(format!("commitments[{index}] is bad, so nothing was changed: {fault}"))
    })
}

fn book(
    view: &View,
    all: &[Commitment],
    unread: BTreeSet<String>,
    explain: impl FnOnce(Vec<(usize, String)>) -> Failure,
) -> Result<Read, Failure> {
    match schedule::bookings(all, Quarter::of(view.time), view.map.settings.regions.len()).map_err(explain) {
        Ok(bookings) => Ok((bookings, Ok(unread))),
        Err(faults) => match schedule::unchecked_bookings(all) {
            Some(bookings) => Ok((bookings, Err(faults))),
            None => Err(faults),
        },
    }
}

/// Kilowatts in the place of megawatts would turn a product's slope into a switch.
fn doubt(view: &View, capacities: &BTreeMap<RegionId, Capacity>, bookings: &[Booking]) -> Option<String> {
    let mut usual_w = BTreeMap::<_, f64>::new();
    for roll in view.roster.feeders() {
        *usual_w.entry(roll.region).or_default() += f64::from(roll.open()) * UNKNOWN_W_PER_DEVICE;
    }
    let Booking { region, product, watts, .. } = bookings.iter().find(|it| {
        let reserve = capacities.get(&it.region).map(|it| it.reserve).unwrap_or_default();
        it.watts > 2 * reserve.up_w.max(reserve.down_w)
            && it.watts as f64 > *usual_w.get(&it.region).unwrap_or(&0.0)
    })?;
    Some(format!(
        "{} MW of {} is far more than region {region}'s devices can give",
        *watts as f64 / 1e6,
        product.name()
    ))
}

/// Of the regions for which it is known.
async fn capacities<const ROLE: usize>(caller: &Caller<ROLE>) -> BTreeMap<RegionId, Capacity> {
    let present = Present::of(&caller.api, &caller.view, Scope::Regions, &[]).await;
    let responses = present.into_iter().flat_map(|it| it.responses);
    responses.filter_map(|(region, response)| Some((region, response.capacity()?))).collect()
}

fn doubt_of_columns(unread: &BTreeSet<String>) -> Option<String> {
    let names =
        unread.iter().take(10).map(|it| format!("`{it}`")).reduce(|all, it| format!("{all}, {it}"))?;
    Some(format!(
        "no column {names} is known, and it may change what a row means; give it the manual's name, or put # \
         before a name that is only for you"
    ))
}
