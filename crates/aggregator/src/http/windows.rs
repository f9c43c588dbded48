//! Regions and feeders: now, live and by time range. And the command log.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, Query};
use axum::http::{HeaderMap, HeaderValue};
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{
    Aggregate, CommandPage, Feeders, Gap, GapCause, LiveEvent, Region, Regions, Step, WindowPage,
};
use nordlicht_wire::WINDOW_MS;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::admission::{QUERIES, STREAMS};
use super::auth::Viewer;
use super::owners::{self, Answer};
use super::present::{Present, Stream};
use super::sight::Sight;
use super::{Failure, Lane, Routes, lanes, params};
use crate::Selection;
use crate::query::{Part, Question, join_commands, join_windows};

const DEFAULT_PAGE: usize = 10_000;
const MAX_PAGE: usize = 100_000;
pub const LAST_EVENT_ID: &str = "last-event-id";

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
    /// Numbers separated by commas. All by default.
    region: Option<String>,
    /// Milliseconds since 1970, RFC 3339, or a span before now such as `-90s`. By default 10 s before `to`.
    from: Option<String>,
    /// Not included. Now by default.
    to: Option<String>,
    /// Commands in a page: 10,000 by default, 100,000 at most. A page runs on to the end of its last window.
    limit: Option<usize>,
}

async fn present(caller: &Viewer, scope: Scope, ids: &[u16]) -> Result<Present, Failure> {
    Sight::of(&caller.token).allowing(scope)?;
    Present::of(&caller.api, &caller.view, scope, ids).await?.known()
}

/// Every region's part of a page, or else why one is missing.
async fn parts(caller: &Viewer, selection: &Selection, question: Question) -> Result<Vec<Part>, Failure> {
    let answers = owners::ask(&caller.api, &caller.view, selection, question, &BTreeMap::new()).await;
    let checked = |(region, Answer { part, doubted_until })| {
        let part = part?;
        match part.windows.windows.iter().any(|it| !it.is_final && Some(it.window()) <= doubted_until) {
            true => Err(Failure::unavailable(format!(
                "the owner of region {region} that is in reach has not caught up with the gateways, and may know \
                 less of these windows than this aggregator has given before"
            ))),
            false => Ok(part),
        }
    };
    answers.into_iter().map(checked).collect()
}

/// Every region's current window, epoch and controller.
#[utoipa::path(get, path = "/v1/regions", params(Ids), responses((status = OK, body = Regions)))]
async fn regions(caller: Viewer, Query(query): Query<Ids>) -> Result<Json<Regions>, Failure> {
    let present = present(&caller, Scope::Regions, &params::ids(query.ids.as_deref())?).await?;
    Ok(Json(Regions { regions: present.regions(&caller.view, Sight::of(&caller.token)) }))
}

/// One region's current window, epoch and controller.
#[utoipa::path(get, path = "/v1/regions/{id}", responses((status = OK, body = Region)))]
async fn region(caller: Viewer, Path(id): Path<u16>) -> Result<Json<Region>, Failure> {
    Ok(Json(
        present(&caller, Scope::Regions, &[id])
            .await?
            .regions(&caller.view, Sight::of(&caller.token))
            .remove(0),
    ))
}

/// Every feeder's current window. Not for viewers.
#[utoipa::path(get, path = "/v1/feeders", params(Ids), responses((status = OK, body = Feeders)))]
async fn feeders(caller: Viewer, headers: HeaderMap, Query(query): Query<Ids>) -> Result<Response, Failure> {
    let feeders = present(&caller, Scope::Feeders, &params::ids(query.ids.as_deref())?).await?.windows;
    Ok(super::encode(super::accepts_postcard(&headers), &Feeders { feeders }))
}

/// One feeder's current window. Not for viewers.
#[utoipa::path(get, path = "/v1/feeders/{id}", responses((status = OK, body = Aggregate)))]
async fn feeder(caller: Viewer, Path(id): Path<u16>) -> Result<Json<Aggregate>, Failure> {
    Ok(Json(present(&caller, Scope::Feeders, &[id]).await?.windows[0]))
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

/// The feeders' windows that overlap a time range and have ended. Not for viewers.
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
    let (view, sight) = (&caller.view, Sight::of(&caller.token).allowing(scope)?);
    // The compact form has no room to say that it is rounded.
    let compact = super::accepts_postcard(headers) && sight == Sight::Exact;
    let selection = params::select(view, scope, &params::ids(query.ids.as_deref())?)?;
    let range = params::windows_of(&params::range_ms(query.from.as_deref(), query.to.as_deref(), view.time)?);
    let (step, limit) = (query.step.unwrap_or_default(), params::limit(query.limit, DEFAULT_PAGE, MAX_PAGE)?);
    let (now, rows) = (view.time.window(), limit / selection.count().max(1));
    caller.api.admission.enter(QUERIES)?;
    let most = range.end.0.min(now.0).saturating_sub(range.start.0).min(rows as u64) as usize;
    let _memory = lanes::reserve(most.max(1) * selection.count()).await;
    let later = now.minus(now.0 % step.windows()).max(range.start).start_ms()..range.end.start_ms();
    let regions = selection.regions.keys().filter(|_| view.is_tentative && !later.is_empty());
    let unknown = Vec::from_iter(regions.map(|&region| Gap {
        region,
        from: later.start,
        to: later.end,
        cause: GapCause::Unknown,
    }));
    let parts = parts(&caller, &selection, Question::Windows { step, range, now, rows }).await?;
    let join = move || {
        let mut page = join_windows(parts.into_iter().map(|part| part.windows).collect());
        page.gaps.extend(unknown.into_iter().filter(|_| page.next.is_none()));
        sight.blur(&mut page.windows);
        Ok(page)
    };
    super::query(compact, join).await
}

/// The commands that controllers signed in a time range.
#[utoipa::path(get, path = "/v1/commands", params(CommandQuery), responses((status = OK, body = CommandPage)))]
async fn commands(
    caller: Viewer,
    headers: HeaderMap,
    query: Query<CommandQuery>,
) -> Result<Response, Failure> {
    let view = &caller.view;
    let selection = params::select(view, Scope::Regions, &params::ids(query.region.as_deref())?)?;
    let range = params::range_ms(query.from.as_deref(), query.to.as_deref(), view.time)?;
    let limit = params::limit(query.limit, DEFAULT_PAGE, MAX_PAGE)?;
    caller.api.admission.enter(QUERIES)?;
    // A region has few commands in a window.
    let windows = (range.end.min(view.time.ms()).saturating_sub(range.start) / WINDOW_MS) as usize;
    let _memory = lanes::reserve(limit.min(windows.saturating_mul(4 * selection.count()))).await;
    let (now, limit) = (view.time.window(), limit.div_ceil(selection.count().max(1)));
    let parts = parts(&caller, &selection, Question::Commands { range, now, limit }).await?;
    let sight = Sight::of(&caller.token);
    let join = move || {
        let mut page = join_commands(parts.into_iter().map(|part| part.commands).collect());
        sight.blur_commands(&mut page.commands);
        Ok(page)
    };
    super::query(super::accepts_postcard(&headers), join).await
}

/// Server-sent events: each region window as it becomes current, and revisions of the last 10 seconds.
#[utoipa::path(get, path = "/v1/regions/live", params(Ids),
    responses((status = OK, body = LiveEvent, content_type = "text/event-stream")))]
async fn live_regions(
    caller: Viewer,
    headers: HeaderMap,
    Query(query): Query<Ids>,
) -> Result<Response, Failure> {
    live(caller, &headers, Scope::Regions, params::ids(query.ids.as_deref())?).await
}

/// Server-sent events: each feeder window as it becomes current, and revisions of the last 10 seconds. Not for viewers.
#[utoipa::path(get, path = "/v1/feeders/live", params(Ids),
    responses((status = OK, body = LiveEvent, content_type = "text/event-stream")))]
async fn live_feeders(
    caller: Viewer,
    headers: HeaderMap,
    Query(query): Query<Ids>,
) -> Result<Response, Failure> {
    live(caller, &headers, Scope::Feeders, params::ids(query.ids.as_deref())?).await
}

/// An event is made only when the client has taken the last, from the newest view, so nothing queues up.
async fn live(caller: Viewer, headers: &HeaderMap, scope: Scope, ids: Vec<u16>) -> Result<Response, Failure> {
    let number = |id: &HeaderValue| {
        let id = id.to_str().ok().and_then(|id| id.parse().ok());
        id.ok_or_else(|| Failure::invalid("`Last-Event-ID` takes the last `id` of an earlier stream"))
    };
    let last_id = headers.get(LAST_EVENT_ID).filter(|id| !id.is_empty()).map(number).transpose()?;
    present(&caller, scope, &ids).await?;
    caller.api.admission.enter(STREAMS)?;
    let start = (caller.api, caller.token, Stream::new(scope, ids, last_id));
    let events = futures_util::stream::unfold(start, |(api, token, mut stream)| async move {
        let view = stream.next_view(&api).await?;
        api.honours(&view, &token).ok()?;
        let mut news = stream.event(&api, &view).await?;
        Sight::of(&token).blur(&mut news.windows);
        let small = news.windows.len() <= 200;
        let id = stream.new_id();
        let encode = move || {
            Event::default()
                .json_data(news)
                .map(|event| id.into_iter().fold(event, |it, id| it.id(id.to_string())))
        };
        Some((if small { encode() } else { Lane::Listings.run(encode).await }, (api, token, stream)))
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::default()).into_response())
}
