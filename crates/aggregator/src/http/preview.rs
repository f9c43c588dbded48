//! Says what an order would do, by applying the coordinators' own rules to a copy of the settings. It also lists the
//! orders in force.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use nordlicht_api::reply::{OrdersInForce, Preview};
use nordlicht_core::message::admin::{Order, Refusal};
use nordlicht_core::orders::{self, Occasion};
use nordlicht_core::products::{Booking, Capacity};
use nordlicht_core::{ClusterTime, Settings};
use nordlicht_wire::RegionId;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::auth::{Caller, Viewer};
use super::effect::{self, Effect, Heard};
use super::precedence::may_lack_orders;
use super::{Failure, Lane, Routes};
use crate::View;
use crate::live::region_view::Response;
use crate::query::consequences::{Change, date, numbered};
use crate::query::in_force;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(orders_in_force))
}

/// The parameter of the orders that have a preview. Any other request that names it is refused.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Previewing {
    /// Change nothing, and answer with a `Preview` of the order, or with the refusal that the order would get.
    #[serde(default)]
    #[param(required = false)]
    pub preview: bool,
}

/// Every order that has not ended, with what suspends it.
#[utoipa::path(get, path = "/v1/orders", responses((status = OK, body = OrdersInForce)))]
async fn orders_in_force(Caller { view, .. }: Viewer) -> Result<Json<OrdersInForce>, Failure> {
    if view.doubts_settings() {
        return Err(may_lack_orders());
    }
    Ok(Json(OrdersInForce { orders: in_force::orders(&view.map.settings, &view.roster, view.time) }))
}

/// Fails with the refusal that the order would get. `objection` is this aggregator's own.
pub async fn of<const ROLE: usize>(
    caller: &Caller<ROLE>,
    order: Order,
    objection: Option<Refusal>,
) -> Result<Preview, Failure> {
    for region in order.regions(&caller.view.roster) {
        caller.token.require_region(region).map_err(|cause| Refusal::Forbidden(cause.to_string()))?;
    }
    objection.map_or(Ok(()), Err)?;
    caller.see(|view| caller.is_current(view)).await;
    let view = Some(caller.api.view()?).filter(|view| caller.is_current(view)).ok_or_else(may_lack_orders)?;
    let heard = Heard::ask(&caller.api, &view, &order).await;
    // A schedule may have 280,000 rows.
    Lane::Queries.run(move || try_out(&view, &heard, &order)).await
}

fn try_out(view: &Arc<View>, heard: &Heard, order: &Order) -> Result<Preview, Failure> {
    let (before, time) = (&view.map.settings, view.time);
    if let Some(refusal) = orders::obstacle(before, order, time) {
        return Err(refusal.into());
    }
    let (mut after, version, feeders) = (before.clone(), view.map.version + 1, view.map.placements.len());
    orders::apply(
        &mut after,
        order,
        Occasion { at: time, given: None, version, feeders, is_before_format_5: false },
    )?;
    let capacities = heard.responses.iter().filter_map(|(&region, it)| Some((region, it.capacity()?)));
    let capacities = &BTreeMap::from_iter(capacities);
    let consequences = Change { before, after: &after, roster: &view.roster, time, capacities }.in_words();
    let mut warnings = Effect::of(order, view, heard).warnings;
    warnings.extend(effect::of_running_stream(order, view));
    warnings.extend(of_released_feeders(&after, view, heard));
    if let Order::Schedule { bookings } = order {
        warnings.extend(of_uncovered_sales(bookings, &after, time, capacities));
    }
    if after.emergency_stop && order.lifts() {
        warnings
            .push("The emergency stop stays on, so the region starts only when the fleet is resumed.".into());
    }
    warnings.extend(of_restore(before, &after));
    Ok(Preview { map_version: view.map.version, consequences, warnings })
}

fn of_released_feeders(after: &Settings, view: &View, heard: &Heard) -> Option<String> {
    let is_halted = |settings, id| in_force::halt(settings, id, view.time).is_some();
    let halted = heard
        .responses
        .iter()
        .filter(|(id, _)| is_halted(after, **id) && !is_halted(&view.map.settings, **id));
    let is_beyond = |&&(feeder, load_w): &&(u16, u64)| {
        view.roster.roll(feeder).is_some_and(|roll| load_w > after.feeder_limit_w(feeder, roll.open()))
    };
    let held = |response: &Response| match &response.loads_left_alone {
        Some(loads) => Vec::from_iter(loads.iter().filter(is_beyond).map(|(feeder, _)| *feeder)),
        None => Vec::from_iter(response.limited_feeders.iter().map(|it| it.feeder)),
    };
    let feeders = Vec::from_iter(halted.flat_map(|(_, response)| held(response)));
    let named = (!feeders.is_empty()).then(|| numbered("feeder", &feeders))?;
    Some(format!("OVERLOAD: this releases {named}, which only commands hold within the limit."))
}

fn of_uncovered_sales(
    bookings: &[Booking],
    after: &Settings,
    time: ClusterTime,
    capacities: &BTreeMap<RegionId, Capacity>,
) -> Option<String> {
    let is_short = |booking: &&Booking| {
        let first = ClusterTime(1000 * booking.quarters.start.start_ms()).max(time);
        let mut quarters =
            after.schedules.from(booking.region, first).take_while(|(it, _)| *it < booking.quarters.end);
        let capacity = capacities.get(&booking.region);
        capacity.is_some_and(|it| quarters.any(|(_, sold)| it.shortfall(sold) != Default::default()))
    };
    let regions = Vec::from_iter(bookings.iter().filter(is_short).map(|it| it.region));
    let named = (!regions.is_empty()).then(|| numbered("region", &regions))?;
    Some(format!("SHORT: the present reserve doesn't cover all that this sells in {named}."))
}

fn of_restore(before: &Settings, after: &Settings) -> Option<String> {
    let ends = date(before.restored_to.filter(|_| after.restored_to.is_none())?.ms());
    Some(format!(
        "RESTORED FROM A BACKUP that ends at {ends} UTC. Later orders and changes of nodes are undone. Repeat them \
         before you resume. Enrolments are kept only if a surviving gateway or the archive has them."
    ))
}
