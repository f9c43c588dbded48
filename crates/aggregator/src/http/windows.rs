//! Regions and feeders: now, live and by time range. And the command log.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::admission::{QUERIES, STREAMS};
use super::auth::Viewer;
use super::{Failure, Routes, aside, params};
use crate::client::Scope;
use crate::reply::{Aggregate, CommandPage, Feeders, LiveEvent, Region, Regions, Step, WindowPage};
use crate::{Reader, Selection, View};

const DEFAULT_PAGE: usize = 10_000;
const MAX_PAGE: usize = 100_000;
/// A live stream that is more windows behind, and not catching up, skips to the present.
const MOST_BEHIND: u64 = 10;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(regions))
        .routes(routes!(region))
        .routes(routes!(region_windows))
        .routes(routes!(live_regions))
        .routes(routes!(feeders))
        .routes(routes!(feeder))
        .routes(routes!(feeder_windows))
        .routes(routes!(live_feeders))
        .routes(routes!(commands))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Ids {
    /// Numbers separated by commas. All by default.
    ids: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct WindowQuery {
    /// Numbers separated by commas. All by default.
    ids: Option<String>,
    /// Milliseconds since 1970, RFC 3339, or a span before now such as `-90s`. By default 10 s before `to`.
    from: Option<String>,
    /// Not included. Now by default.
    to: Option<String>,
    #[param(inline)]
    step: Option<Step>,
    /// Aggregates in a page: 10,000 by default, 100,000 at most. A page never splits a window.
    limit: Option<usize>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct CommandQuery {
    region: Option<u16>,
    /// Milliseconds since 1970, RFC 3339, or a span before now such as `-90s`. By default 10 s before `to`.
    from: Option<String>,
    /// Not included. Now by default.
    to: Option<String>,
    /// Commands in a page: 10,000 by default, 100,000 at most. A page runs on to the end of its last window.
    limit: Option<usize>,
}

pub fn current(view: &View, scope: Scope, ids: &[u16]) -> Result<Vec<Aggregate>, Failure> {
    Ok(view.window(&params::select(view, scope, ids)?, view.current)?)
}

pub fn current_regions(view: &View, ids: &[u16]) -> Result<Vec<Region>, Failure> {
    Ok(current(view, Scope::Regions, ids)?.into_iter().map(|window| view.region(window)).collect())
}

/// Every region's current window, epoch and controller.
#[utoipa::path(get, path = "/v1/regions", params(Ids), responses((status = OK, body = Regions)))]
async fn regions(caller: Viewer, Query(query): Query<Ids>) -> Result<Json<Regions>, Failure> {
    Ok(Json(Regions { regions: current_regions(&caller.view, &params::ids(query.ids.as_deref())?)? }))
}

/// One region's current window, epoch and controller.
#[utoipa::path(get, path = "/v1/regions/{id}", responses((status = OK, body = Region)))]
async fn region(caller: Viewer, Path(id): Path<u16>) -> Result<Json<Region>, Failure> {
    Ok(Json(current_regions(&caller.view, &[id])?.remove(0)))
}

/// Every feeder's current window.
#[utoipa::path(get, path = "/v1/feeders", params(Ids), responses((status = OK, body = Feeders)))]
async fn feeders(caller: Viewer, headers: HeaderMap, Query(query): Query<Ids>) -> Result<Response, Failure> {
    let feeders = current(&caller.view, Scope::Feeders, &params::ids(query.ids.as_deref())?)?;
    Ok(super::encode(super::accepts_postcard(&headers), &Feeders { feeders }))
}

/// One feeder's current window.
#[utoipa::path(get, path = "/v1/feeders/{id}", responses((status = OK, body = Aggregate)))]
async fn feeder(caller: Viewer, Path(id): Path<u16>) -> Result<Json<Aggregate>, Failure> {
    Ok(Json(current(&caller.view, Scope::Feeders, &[id])?[0]))
}

/// The regions' windows that overlap a time range and have ended.
#[utoipa::path(get, path = "/v1/regions/windows", params(WindowQuery),
    responses((status = OK, body = WindowPage)))]
async fn region_windows(
    caller: Viewer,
    headers: HeaderMap,
    query: Query<WindowQuery>,
) -> Result<Response, Failure> {
    windows(caller, &headers, Scope::Regions, query.0).await
}

/// The feeders' windows that overlap a time range and have ended.
#[utoipa::path(get, path = "/v1/feeders/windows", params(WindowQuery),
    responses((status = OK, body = WindowPage)))]
async fn feeder_windows(
    caller: Viewer,
    headers: HeaderMap,
    query: Query<WindowQuery>,
) -> Result<Response, Failure> {
    windows(caller, &headers, Scope::Feeders, query.0).await
}

async fn windows(
    caller: Viewer,
    headers: &HeaderMap,
    scope: Scope,
    query: WindowQuery,
) -> Result<Response, Failure> {
    let (view, shelf) = (caller.view, caller.api.shelf.clone());
    let selection = params::select(&view, scope, &params::ids(query.ids.as_deref())?)?;
    let range = params::windows_of(&params::range_ms(query.from.as_deref(), query.to.as_deref(), view.time)?);
    let (step, limit) = (query.step.unwrap_or_default(), params::limit(query.limit, DEFAULT_PAGE, MAX_PAGE)?);
    caller.api.admission.enter(QUERIES)?;
    let compact = super::accepts_postcard(headers);
    super::query(compact, move || Ok(Reader::new(&shelf, &view).windows(&selection, step, range, limit)?))
        .await
}

/// The commands that controllers signed in a time range.
#[utoipa::path(get, path = "/v1/commands", params(CommandQuery), responses((status = OK, body = CommandPage)))]
async fn commands(
    caller: Viewer,
    headers: HeaderMap,
    query: Query<CommandQuery>,
) -> Result<Response, Failure> {
    let (view, shelf, region) = (caller.view, caller.api.shelf.clone(), query.region);
    params::select(&view, Scope::Regions, region.as_slice())?;
    let range = params::range_ms(query.from.as_deref(), query.to.as_deref(), view.time)?;
    let limit = params::limit(query.limit, DEFAULT_PAGE, MAX_PAGE)?;
    caller.api.admission.enter(QUERIES)?;
    let compact = super::accepts_postcard(&headers);
    super::query(compact, move || Ok(Reader::new(&shelf, &view).commands(region, range, limit)?)).await
}

/// Server-sent events: each region window as it becomes current, and revisions of the last 10 seconds.
#[utoipa::path(get, path = "/v1/regions/live", params(Ids),
    responses((status = OK, body = LiveEvent, content_type = "text/event-stream")))]
async fn live_regions(caller: Viewer, Query(query): Query<Ids>) -> Result<Response, Failure> {
    live(caller, Scope::Regions, params::ids(query.ids.as_deref())?)
}

/// Server-sent events: each feeder window as it becomes current, and revisions of the last 10 seconds.
#[utoipa::path(get, path = "/v1/feeders/live", params(Ids),
    responses((status = OK, body = LiveEvent, content_type = "text/event-stream")))]
async fn live_feeders(caller: Viewer, Query(query): Query<Ids>) -> Result<Response, Failure> {
    live(caller, Scope::Feeders, params::ids(query.ids.as_deref())?)
}

/// An event is made only when the client has taken the last, from the newest view, so nothing queues up.
fn live(caller: Viewer, scope: Scope, ids: Vec<u16>) -> Result<Response, Failure> {
    current(&caller.view, scope, &ids)?;
    caller.api.admission.enter(STREAMS)?;
    let start = (caller.api, caller.token, ids, None::<(Arc<View>, Selection)>, 0);
    let events = futures_util::stream::unfold(start, move |(api, token, ids, told, was_behind)| async move {
        let mut views = api.views.clone();
        let told_of = told.as_ref().map(|(view, _)| view.current);
        let view =
            views.wait_for(|view| view.as_ref().map(|view| view.current) > told_of).await.ok()?.clone()?;
        api.honours(&view, &token).ok()?;
        let behind = told_of.map_or(0, |told_of| view.current.0 - told_of.0);
        let told = told.filter(|_| was_behind <= MOST_BEHIND || behind < was_behind);
        let selection = view.select(scope, &ids).ok()?;
        let small = selection.count() <= 100;
        let make = move || {
            let news = view.news(&selection, told.as_ref().map(|(view, selection)| (&**view, selection)));
            (Event::default().json_data(news), (view, selection))
        };
        let (event, told) = if small { make() } else { aside(make).await };
        Some((event, (api, token, ids, Some(told), behind)))
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::default()).into_response())
}
