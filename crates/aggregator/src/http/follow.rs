//! What `nordlicht export --follow` asks. No request leaves anything behind, so a slow follower costs no memory.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query};
use axum::response::Response;
use nordlicht_api::reply::{BlockPage, LogPage, Overstay, Stock, UndoneFeeders};
use nordlicht_core::catalogue::{Miscount, SPAN_WINDOWS};
use nordlicht_core::message::query::{QueryMessage, Tail};
use nordlicht_core::{Message, Role};
use nordlicht_store::Span;
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::admission::QUERIES;
use super::auth::{Analyst, Viewer};
use super::readings::has_deleted;
use super::{Failure, Routes, params};
use crate::live::debt::is_up;

/// A follower goes on with the other copy, so it waits less for a gateway than an export does.
const GATEWAY_PATIENCE: Duration = Duration::from_secs(2);

pub fn routes() -> Routes {
    Routes::new().routes(routes!(stock)).routes(routes!(log)).routes(routes!(logged_blocks))
}

/// Which cluster this is, and which of its readings are deleted or lost.
#[utoipa::path(get, path = "/v1/stock", responses((status = OK, body = Stock)))]
async fn stock(Viewer { view, .. }: Viewer) -> Result<Json<Stock>, Failure> {
    let catalogue = view.copies.catalogue();
    let catalogue = catalogue.ok_or_else(|| Failure::unavailable("this aggregator has no catalogue yet"))?;
    // Devices may have brought backlogs to the founding.
    let founded = catalogue.founded.window().minus(HORIZON_WINDOWS + SPAN_WINDOWS);
    let has_deleted = has_deleted(catalogue, Window(0)..Window::NEVER);
    let gateways = view.map.with_role(Role::Gateway).map(|(node, _)| node.index);
    let undone_feeders = catalogue.recalled.miscounts.iter().map(|it| {
        let next = view.roster.feeders().len() as FeederId;
        let (is_unknown, lacking) = (it.feeders.contains(&Miscount::EVERY_FEEDER), it.feeders.range(next..));
        UndoneFeeders {
            from: it.windows.start.start_ms(),
            until: it.windows.end.start_ms(),
            feeders: if is_unknown { vec![next, Miscount::EVERY_FEEDER] } else { lacking.copied().collect() },
            regions: it.regions.iter().copied().filter(|_| !is_unknown).collect(),
        }
    });
    let overstays = catalogue.recalled.miscounts.iter().filter(|it| it.is_overstay()).map(|it| Overstay {
        from: it.windows.start.start_ms(),
        until: it.windows.end.start_ms(),
        feeders: it.feeders.iter().copied().collect(),
    });
    let time_unsure = view.map.settings.time_unsure.iter();
    Ok(Json(Stock {
        founded_us: catalogue.founded.0,
        time: view.time.ms(),
        time_is_behind: view.is_tentative,
        first: catalogue.periods.first_window().map_or(founded, |first| first.min(founded)).start_ms(),
        deleted_until: if has_deleted { catalogue.kept_from.start_ms() } else { 0 },
        restored_until: catalogue.undone().iter().map(|it| it.end.start_ms()).max().unwrap_or(0),
        feeders: view.roster.feeders().len() as u32,
        roster_version: view.roster.version,
        gateways: view.copies.present().collect(),
        unheard_gateways: gateways
            .filter(|it| is_up(&view.map, *it) && !view.copies.is_present(*it))
            .collect(),
        losses: view.copies.losses(),
        time_unsure: time_unsure.map(|it| [it.start.start_ms(), it.end.start_ms()]).collect(),
        undone_feeders: undone_feeders.filter(|it| !it.feeders.is_empty()).collect(),
        overstays: overstays.filter(|it| !it.feeders.is_empty()).collect(),
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct LogQuery {
    /// Feeders, separated by commas. All by default.
    ids: Option<String>,
    /// Blocks of earlier readings are left out.
    from: Option<String>,
    /// Of the page before. If the gateway has restarted since, the page begins at the log's start.
    boot: Option<u64>,
    /// The `next` of the page before.
    position: Option<u64>,
}

/// The index of one gateway's log, for `nordlicht export --follow`. Analyst.
#[utoipa::path(get, path = "/v1/gateways/{id}/log", params(LogQuery),
    responses((status = OK, content_type = "application/x-postcard")))]
async fn log(caller: Analyst, Path(gateway): Path<u16>, query: Query<LogQuery>) -> Result<Response, Failure> {
    let from = params::range_ms(query.from.as_deref(), None, caller.view.time)?.start;
    let question = Tail::List {
        feeders: params::ids(query.ids.as_deref())?,
        first_span: Span::of(Window::of_ms(from)).0,
        boot: query.boot.unwrap_or(0),
        from: query.position.unwrap_or(0),
    };
    match ask(&caller, gateway, question).await? {
        QueryMessage::Listing { boot, listing, .. } => {
            super::query(true, move || Ok(LogPage { boot, listing })).await
        }
        _ => Err(another_answer()),
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct PickQuery {
    /// From the log's index, rising and separated by commas.
    positions: String,
}

/// Up to 2 MiB of chosen blocks of one gateway's log, for `nordlicht export --follow`. Analyst.
#[utoipa::path(get, path = "/v1/gateways/{id}/log/blocks", params(PickQuery),
    responses((status = OK, content_type = "application/x-postcard")))]
async fn logged_blocks(
    caller: Analyst,
    Path(gateway): Path<u16>,
    query: Query<PickQuery>,
) -> Result<Response, Failure> {
    let positions: Option<Vec<u64>> = query.positions.split(',').map(|it| it.parse().ok()).collect();
    let positions = positions
        .filter(|all| all.is_sorted_by(|a, b| a < b))
        .ok_or_else(|| Failure::invalid("`positions` must be rising numbers, separated by commas"))?;
    match ask(&caller, gateway, Tail::Pick(positions)).await? {
        QueryMessage::Page { blocks, .. } => {
            super::query(true, || Ok(BlockPage { blocks, next: None, late: 0 })).await
        }
        _ => Err(another_answer()),
    }
}

async fn ask(
    Analyst { api, view, .. }: &Analyst,
    gateway: u16,
    question: Tail,
) -> Result<QueryMessage, Failure> {
    api.admission.enter(QUERIES)?;
    let (id, gateway) = (rand::random(), Role::Gateway.node(gateway));
    if !view.map.nodes.contains_key(&gateway) {
        return Err(Failure::not_found(format!("there is no {gateway}")));
    }
    let question = Message::Query(QueryMessage::Tail { id, question });
    match api.calls.open(id).ask(gateway, &question, GATEWAY_PATIENCE).await {
        Some(Message::Query(QueryMessage::Failed { cause, .. })) => {
            Err(Failure::unavailable(format!("{gateway}: {cause}")))
        }
        Some(Message::Query(answer)) => Ok(answer),
        _ => Err(Failure::unavailable(format!("{gateway} did not answer within {GATEWAY_PATIENCE:?}"))),
    }
}

fn another_answer() -> Failure {
    Failure::unavailable("a gateway gave the answer to another request")
}
