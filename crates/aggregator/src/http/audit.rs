//! The audit log.

use std::ops::Range;
use std::time::Duration;

use axum::Json;
use axum::extract::Query;
use nordlicht_api::moment;
use nordlicht_api::reply::{AuditEntry, AuditPage, activation};
use nordlicht_core::message::admin::{MAX_AUDIT_PAGE, Order, Reply, Request};
use nordlicht_core::products::{Booking, Quarter};
use nordlicht_wire::RegionId;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::admission::AUDITS;
use super::auth::Viewer;
use super::calls::unexpected;
use super::{Failure, Routes, params};

const COORDINATORS_TIMEOUT: Duration = Duration::from_secs(8);

pub fn routes() -> Routes {
    Routes::new().routes(routes!(audit))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct AuditQuery {
    /// The number of the last entry that is not wanted. Numbers start at 1.
    after: Option<u64>,
    /// 1,000 by default, and at most.
    limit: Option<usize>,
}

/// Every order, with who gave it and when.
#[utoipa::path(get, path = "/v1/audit", params(AuditQuery), responses((status = OK, body = AuditPage)))]
async fn audit(caller: Viewer, query: Query<AuditQuery>) -> Result<Json<AuditPage>, Failure> {
    caller.api.admission.enter(AUDITS)?;
    let limit = params::limit(query.limit, MAX_AUDIT_PAGE as usize, MAX_AUDIT_PAGE as usize)? as u32;
    let request = Request::Audit { after: query.after.unwrap_or(0), limit };
    // The coordinator that confirmed the newest order may be the only one to have it yet.
    let pages =
        caller.ask_all_coordinators(request, COORDINATORS_TIMEOUT).await?.into_iter().map(
            |reply| match reply {
                Reply::Audit { entries, more } => Ok((entries, more)),
                other => Err(unexpected(&other)),
            },
        );
    let pages = pages.collect::<Result<Vec<_>, _>>()?.into_iter();
    let newest = pages.max_by_key(|(entries, more)| (entries.last().map(|it| it.number), *more));
    let (entries, more) = newest.unwrap_or_default();
    let next = entries.last().filter(|_| more).map(|last| last.number);
    let entries = entries.into_iter().map(|entry| AuditEntry {
        number: entry.number,
        time: entry.at.ms(),
        who: entry.who,
        token: format!("{:016x}", entry.token),
        subject: subject(&entry.order),
        order: match &entry.note[..] {
            "" => in_words(&entry.order),
            note => format!("{} ({note})", in_words(&entry.order)),
        },
    });
    Ok(Json(AuditPage { entries: entries.collect(), next }))
}

fn subject(order: &Order) -> Option<String> {
    let (kind, id) = match *order {
        Order::EmergencyStop { .. } => ("stop", None),
        Order::Arm { region, .. } => ("arming", region),
        Order::Manual { region, .. } | Order::ClearManual { region } => ("setpoint", region),
        Order::Dispatch { region, .. } | Order::Stream { region, .. } | Order::Test { region, .. } => {
            ("dispatch", Some(region))
        }
        Order::ClearDispatch { region } => ("dispatch", region),
        Order::Droop { region, .. } => ("droop", region),
        Order::FeederLimit { feeder, .. } => ("limit", Some(feeder)),
        Order::DefaultLimit { .. } => ("default-limit", None),
        _ => return None,
    };
    Some(format!("{kind}/{}", id.map_or("all".to_owned(), |id| id.to_string())))
}

fn in_words(order: &Order) -> String {
    let place =
        |region: &Option<RegionId>| region.map_or("all regions".to_owned(), |id| format!("region {id}"));
    match order {
        Order::Arm { region, armed } => {
            format!("{} {}", if *armed { "arm" } else { "disarm" }, place(region))
        }
        Order::EmergencyStop { stop: true } => "emergency stop".to_owned(),
        Order::EmergencyStop { stop: false } => "resume after the emergency stop".to_owned(),
        Order::Manual { region, activation: thousandths, for_s } => {
            format!("setpoint {} for {for_s} s in {}", activation(*thousandths), place(region))
        }
        Order::ClearManual { region } => format!("clear the setpoint in {}", place(region)),
        Order::Dispatch { region, power_w, for_s, ramp_s, .. } => {
            format!(
                "dispatch {} MW for {for_s} s, ramped over {ramp_s} s, in region {region}",
                *power_w as f64 / 1e6
            )
        }
        Order::ClearDispatch { region } => format!("clear the dispatch in {}", place(region)),
        Order::Stream { region, power_w, hold_s } => format!(
            "stream setpoints to region {region}, each held for {hold_s} s, from {} MW on",
            *power_w as f64 / 1e6
        ),
        Order::Test { region, capacity_w, trial } => {
            format!("test {} MW with {trial} in region {region}", *capacity_w as f64 / 1e6)
        }
        Order::Schedule { bookings } => {
            let one = |Booking { region, product, quarters, watts, .. }: &Booking| {
                format!(
                    "{} MW of {} in region {region}{}",
                    *watts as f64 / 1e6,
                    product.name(),
                    during(quarters)
                )
            };
            format!("schedule {}", Vec::from_iter(bookings.iter().map(one)).join(", "))
        }
        Order::ClearSchedule { region, quarters } => {
            format!("clear the schedule in {}{}", place(region), during(quarters))
        }
        Order::Droop { region, droop: law } => {
            format!("droop from {} to {} mHz in {}", law.deadband_mhz, law.full_mhz, place(region))
        }
        Order::Batches { region, on } => {
            format!("batches {} in {}", if *on { "on" } else { "off" }, place(region))
        }
        Order::FeederLimit { feeder, limit_w: Some(watts) } => format!("limit feeder {feeder} to {watts} W"),
        Order::FeederLimit { feeder, limit_w: None } => {
            format!("return feeder {feeder} to the default limit")
        }
        Order::DefaultLimit { w_per_device } => format!("default limit {w_per_device} W for each device"),
        Order::LargestDevice { feeder, watts: Some(watts) } => {
            format!("largest device of feeder {feeder}: {watts} W")
        }
        Order::LargestDevice { feeder, watts: None } => {
            format!("largest device of feeder {feeder}: the default")
        }
        Order::Quorum { region, meters } => format!("quorum of {meters} meters in region {region}"),
        Order::RevokeToken { id } => format!("revoke token {id:016x}"),
        Order::Enrol { upload: 0, parts: 0 } => "recovery of the roster".to_owned(),
        Order::Enrol { upload, .. } => format!("enrolment {upload:016x}"),
        Order::AddNode { node, info } => format!("add {node} at {} in site {}", info.peer, info.site),
        Order::DrainNode { node } => format!("drain {node}"),
        Order::RemoveNode { node } => format!("remove {node}"),
    }
}

fn during(quarters: &Range<Quarter>) -> String {
    let ends = [("from", quarters.start, Quarter::ALL.start), ("until", quarters.end, Quarter::ALL.end)];
    let named = ends.into_iter().filter(|(_, quarter, open)| quarter != open);
    named.map(|(word, quarter, _)| format!(" {word} {}", moment::text(quarter.start_ms()))).collect()
}
