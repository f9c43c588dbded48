//! Saved readings, which are fetched from the gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use axum::response::Response;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{BlockPage, Reading, ReadingPage, StaleCause};
use nordlicht_core::catalogue::{ARCHIVE, Catalogue, File, SPAN_WINDOWS};
use nordlicht_core::message::query::{Origin, QueryMessage};
use nordlicht_core::ranges::{contains, overlap};
use nordlicht_core::{Message, Role};
use nordlicht_store::{Archive, Block, Encoder, RawPage, Row, Span};
use nordlicht_wire::{DeviceId, FeederId, HORIZON_WINDOWS, Mode, SeatId, Window};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::admission::{QUERIES, ROSTERS};
use super::auth::{Analyst, Viewer};
use super::{Api, Failure, Lane, Routes, lanes, params};
use crate::View;
use crate::live::debt::is_up;
use crate::live::feed::open_after;

const ARCHIVE_PAGE_BYTES: usize = 2 << 20;
const GATEWAY_PATIENCE: Duration = Duration::from_secs(10);
/// A device's readings lie among those of its whole feeder, so a page covers about this many of those.
const FEEDER_READINGS_PER_PAGE: u64 = 36_000_000;
const ARCHIVED_READINGS_PER_PAGE: u64 = 5_000_000;
const PAGE_WINDOWS: Range<u64> = 25..18_000;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(readings)).routes(routes!(blocks)).routes(routes!(roster))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ReadingQuery {
    /// Milliseconds since 1970, RFC 3339, or a span before now such as `-90s`. By default 10 s before `to`.
    from: Option<String>,
    /// Not included. Now by default.
    to: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct BlockQuery {
    /// Feeders, separated by commas. All by default.
    ids: Option<String>,
    from: Option<String>,
    to: Option<String>,
    /// The `next` of the page before.
    cursor: Option<u64>,
}

/// One device's saved readings. A page covers an hour at most, and less on a large feeder. Analyst.
#[utoipa::path(get, path = "/v1/devices/{id}/readings", params(ReadingQuery),
    responses((status = OK, body = ReadingPage)))]
async fn readings(
    caller: Analyst,
    headers: HeaderMap,
    Path(device): Path<DeviceId>,
    query: Query<ReadingQuery>,
) -> Result<Response, Failure> {
    caller.api.admission.enter(QUERIES)?;
    let range = params::range_ms(query.from.as_deref(), query.to.as_deref(), caller.view.time)?;
    let is_unmoved = await_placements(&caller, &params::windows_of(&range)).await;
    let (view, api) = (caller.api.view()?, caller.api);
    let seats = api.seats_of(&view, device).await?;
    let sizes = seats.iter().filter_map(|(seat, _)| Some(view.roster.roll(seat.feeder)?.seats()));
    let largest = sizes.max().unwrap_or(1);
    let (asked, copies) = (params::windows_of(&range), api.calls.confirm(&view).await);
    let seated = Vec::from_iter(seats.iter().map(|(_, term)| term.from));
    let feeders = Vec::from_iter(seats.iter().map(|(seat, _)| seat.feeder));
    // An undone enrolment may have reinstated it on any feeder.
    let is_revoked = seats.iter().all(|(_, term)| !term.is_open());
    let enrolled_from = seated.iter().copied().min().unwrap_or(Window::NEVER);
    let (mut sources, mut causes, mut terms) = (Vec::new(), Vec::new(), Vec::new());
    for (nordlicht_wire::Seat { feeder, index: seat }, term) in seats {
        // A pair that had no notice of a forced enrolment may have saved more. No other device gets the seat.
        let held = term.from..Window::NEVER;
        terms.push((feeder, term));
        let wanted = asked.start.max(held.start)..asked.end.min(held.end);
        causes.extend([
            copies.lack(feeder, &wanted),
            copies.awaits_comparison(&wanted).then_some(StaleCause::Restore),
            (!copies.is_agreed(feeder)).then_some(StaleCause::Handover),
            (!is_unmoved || copies.may_have_moved(&wanted, view.time)).then_some(StaleCause::CutOff),
        ]);
        let sets = copies.catalogue().into_iter().flat_map(|catalogue| catalogue.holders(feeder, &wanted));
        let mut gateways = copies.read_from(feeder, sets);
        gateways.retain(|it| *it == ARCHIVE || is_up(&view.map, *it));
        causes.push((gateways.is_empty() && !copies.is_agreed(feeder)).then_some(StaleCause::CopiesAway));
        let gateways = gateways.into_iter();
        sources.extend(gateways.map(|gateway| Source { gateway, feeder, seat, held: held.clone() }));
    }

    let end = asked.end.min(Window::of_ms(view.time.ms() + params::AHEAD_MS));
    let is_archived = sources.iter().any(|it| it.gateway == ARCHIVE);
    let most = if is_archived { ARCHIVED_READINGS_PER_PAGE } else { FEEDER_READINGS_PER_PAGE };
    let span = (most / u64::from(largest)).clamp(PAGE_WINDOWS.start, PAGE_WINDOWS.end);
    let start = skip_empty(&api, &sources, asked.start..end, span).await?;
    let page = start..end.min(start.plus(span));
    // What both owner and copy hold counts once, and is late only if no counted block has it.
    let mut found = BTreeMap::<_, bool>::new();
    for source in &sources {
        let mut next = Some(0);
        while let Some(cursor) = next {
            let (blocks, seat) = (source.fetch(&api, &page, cursor).await?, source.seat);
            next = blocks.next;
            for (row, is_late) in Lane::Queries.run(move || rows_of(blocks, seat)).await? {
                if page.contains(&row.window) && range.contains(&row.time_ms()) {
                    *found.entry((row.time_ms(), row, source.feeder)).or_insert(true) &= is_late;
                }
            }
        }
    }
    // A device that got no ack on a seat that had ended has sent the reading again on the next.
    let is_seated = |feeder, window| terms.iter().any(|(of, term)| *of == feeder && term.covers(window));
    let strays =
        Vec::from_iter(found.keys().filter(|(_, row, feeder)| !is_seated(*feeder, row.window)).copied());
    for stray @ (time_ms, row, _) in strays {
        let at_that_time =
            found.range((time_ms, Row::default(), 0)..).take_while(|((at, ..), _)| *at == time_ms);
        let mut twins = at_that_time.filter(|((_, other, _), _)| other.values == row.values);
        if twins.any(|((_, other, feeder), _)| is_seated(*feeder, other.window)) {
            found.remove(&stray);
        }
    }
    // A gateway may have found damage, or lost its disk, since the sources were chosen.
    let newest = api.view()?;
    let still = api.calls.confirm(&newest).await;
    let covered = asked.start..page.end;
    let has_lost_a_source = sources.iter().any(|it| {
        let read = Vec::from_iter(sources.iter().filter(|of| of.feeder == it.feeder).map(|of| of.gateway));
        let own = covered.start.max(it.held.start)..covered.end;
        copies.report(it.gateway).is_some() && still.report(it.gateway).is_none()
            || still.catalogue().is_some_and(|catalogue| may_have_missed(catalogue, it.feeder, &own, &read))
    });
    let is_deleted =
        still.catalogue().is_some_and(|it| has_deleted(it, covered.start.max(enrolled_from)..covered.end));
    let is_repeated = |undone: &Range<Window>| seated.iter().any(|from| *from >= undone.end);
    let is_undone = still.may_have_undone(&covered, is_repeated)
        || still.has_undone(&covered, |it| {
            is_revoked || is_repeated(&it.windows) || feeders.iter().any(|own| it.reseated.contains(own))
        });
    causes.extend([
        has_lost_a_source.then_some(StaleCause::CopiesAway),
        is_deleted.then_some(StaleCause::Deleted),
        is_undone.then_some(StaleCause::Restore),
        still.may_be_outdated(&covered, newest.time).then_some(StaleCause::CutOff),
        (view.roster_until.min(newest.roster_until) < covered.end).then_some(StaleCause::Roster),
        // A tentative time may lie before saved readings.
        (view.is_tentative && view.time.window() < asked.end).then_some(StaleCause::CatchingUp),
    ]);
    let stale_cause = causes.into_iter().flatten().min();
    let listed = |late: bool| {
        let chosen = found.iter().filter(|(_, is_late)| **is_late == late);
        chosen.map(|((_, row, feeder), _)| reading(*feeder, row)).collect()
    };
    let page = ReadingPage {
        device,
        readings: listed(false),
        next: (page.end < end).then(|| page.end.start_ms()),
        stale: stale_cause.is_some(),
        stale_cause,
        late: listed(true),
        time_unsure: newest.map.settings.is_time_unsure(&page),
        is_final: copies
            .catalogue()
            .is_some_and(|it| feeders.iter().all(|feeder| it.is_final(*feeder, &covered))),
    };
    super::query(super::accepts_postcard(&headers), || Ok(page)).await
}

/// Waits for word that no pair which the map doesn't name had acked readings of `windows` when the request came.
async fn await_placements(caller: &Analyst, windows: &Range<Window>) -> bool {
    let asked = caller.api.node.now();
    let is_unmoved = |view: &View| {
        let until = view.copies.unmoved_until;
        until >= asked || windows.end <= open_after(until, (view.now, view.time))
    };
    caller.see(|view| is_unmoved(view) || view.copies.may_have_moved(windows, view.time)).await;
    caller.api.view().is_ok_and(|view| is_unmoved(&view))
}

/// Whether some of the feeder's `windows` have been sealed or moved away from the gateways that were `read`.
fn may_have_missed(catalogue: &Catalogue, feeder: FeederId, windows: &Range<Window>, read: &[u16]) -> bool {
    let mut files = catalogue.files_in(windows).filter(|file| file.has_feeder(feeder));
    files.any(|file| !file.holders.iter().any(|holder| read.contains(holder)))
}

/// Whether retention may have deleted readings of `windows`. In a young cluster, the mark of release 0.3 lies before any
/// reading: before the backlogs that devices brought to its founding.
pub(super) fn has_deleted(catalogue: &Catalogue, windows: Range<Window>) -> bool {
    let founded = catalogue.founded.window().minus(HORIZON_WINDOWS + SPAN_WINDOWS);
    let is_rebuilt =
        catalogue.inherited.is_some() || catalogue.periods.first_window().is_some_and(|it| it < founded);
    windows.start < windows.end.min(catalogue.kept_from) && (catalogue.kept_from > founded || is_rebuilt)
}

/// One gateway's stored blocks that touch some feeders and a time range, for `nordlicht export`. 65535 is the archive. Analyst.
#[utoipa::path(get, path = "/v1/gateways/{id}/blocks", params(BlockQuery),
    responses((status = OK, content_type = "application/x-postcard")))]
async fn blocks(
    caller: Analyst,
    Path(gateway): Path<u16>,
    query: Query<BlockQuery>,
) -> Result<Response, Failure> {
    let Analyst { api, view, .. } = caller;
    api.admission.enter(QUERIES)?;
    if gateway != ARCHIVE && !view.map.nodes.contains_key(&Role::Gateway.node(gateway)) {
        return Err(Failure::not_found(format!("there is no gateway {gateway}")));
    }
    let feeders = params::select(&view, Scope::Feeders, &params::ids(query.ids.as_deref())?)?.ids().collect();
    let windows =
        params::windows_of(&params::range_ms(query.from.as_deref(), query.to.as_deref(), view.time)?);
    let page = fetch(&api, gateway, (feeders, None), windows, query.cursor.unwrap_or(0)).await?;
    super::query(true, || Ok(page)).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct RosterQuery {
    /// Feeders, separated by commas. The others are listed without their seats. All by default.
    ids: Option<String>,
    /// With `false`, all are.
    seats: Option<bool>,
}

/// Which device holds which seat of a feeder, and when. Blocks name seats.
#[utoipa::path(get, path = "/v1/roster", params(RosterQuery), responses((status = OK, content_type = "application/json")))]
async fn roster(caller: Viewer, headers: HeaderMap, query: Query<RosterQuery>) -> Result<Response, Failure> {
    caller.api.admission.enter(ROSTERS)?;
    super::roster::require_current(&caller.view)?;
    let ids = params::select(&caller.view, Scope::Feeders, &params::ids(query.ids.as_deref())?)?;
    let (ids, is_all) = (ids.ids().collect::<BTreeSet<_>>(), query.ids.as_ref().is_none_or(String::is_empty));
    let wanted = |feeder| query.seats != Some(false) && (is_all || ids.contains(&feeder));
    Ok(super::listing::reply(caller.api.roster(wanted).await?, super::accepts_postcard(&headers)).await)
}

/// One gateway that may have readings from one of a device's seats.
struct Source {
    gateway: u16,
    feeder: FeederId,
    seat: SeatId,
    held: Range<Window>,
}

impl Source {
    async fn fetch(&self, api: &Api, windows: &Range<Window>, cursor: u64) -> Result<BlockPage, Failure> {
        let windows = windows.start.max(self.held.start)..windows.end.min(self.held.end);
        if windows.is_empty() {
            return Ok(BlockPage::default());
        }
        fetch(api, self.gateway, (vec![self.feeder], Some(self.seat)), windows, cursor).await
    }
}

async fn has_blocks(api: &Api, sources: &[Source], windows: Range<Window>) -> Result<bool, Failure> {
    for source in sources {
        let mut next = Some(0);
        while let Some(cursor) = next {
            let page = source.fetch(api, &windows, cursor).await?;
            if !page.blocks.is_empty() {
                return Ok(true);
            }
            next = page.next;
        }
    }
    Ok(false)
}

/// A start within `span` of the first stored block, so that `from=0` doesn't mean decades of empty pages.
async fn skip_empty(
    api: &Api,
    sources: &[Source],
    mut rest: Range<Window>,
    span: u64,
) -> Result<Window, Failure> {
    let mut middle = rest.start.plus(span);
    while rest.start.plus(span) < rest.end {
        rest = if has_blocks(api, sources, rest.start..middle).await? {
            rest.start..middle
        } else {
            middle..rest.end
        };
        middle = Window(rest.start.0.midpoint(rest.end.0));
    }
    Ok(rest.start)
}

/// With a `seat`, a gateway leaves the others' readings out. The archive can't.
async fn fetch(
    api: &Api,
    gateway: u16,
    (feeders, seat): (Vec<FeederId>, Option<SeatId>),
    windows: Range<Window>,
    cursor: u64,
) -> Result<BlockPage, Failure> {
    if gateway == ARCHIVE {
        return fetch_archived(api, feeders, windows, cursor).await;
    }
    let (id, gateway) = (rand::random(), Role::Gateway.node(gateway));
    let question = Message::Query(QueryMessage::Blocks { id, feeders, windows, cursor, seat });
    match api.calls.open(id).ask(gateway, &question, GATEWAY_PATIENCE).await {
        Some(Message::Query(QueryMessage::Page { blocks, origins, next, .. })) => {
            Ok(late_last(RawPage { blocks, origins, next }, api.view()?.copies.catalogue()))
        }
        Some(Message::Query(QueryMessage::Failed { cause, .. })) => {
            Err(Failure::unavailable(format!("{gateway}: {cause}")))
        }
        _ => Err(Failure::unavailable(format!("{gateway} did not answer within {GATEWAY_PATIENCE:?}"))),
    }
}

async fn fetch_archived(
    api: &Api,
    feeders: Vec<FeederId>,
    windows: Range<Window>,
    cursor: u64,
) -> Result<BlockPage, Failure> {
    let (view, archive, gauges) = (api.view()?, api.archive.clone(), api.archive_gauges.clone());
    lanes::in_archive(move || {
        let archive =
            archive.ok_or_else(|| Failure::unavailable("this aggregator's config has no [archive]"))?;
        let catalogue = view.copies.catalogue();
        let catalogue =
            catalogue.ok_or_else(|| Failure::unavailable("this aggregator has no catalogue yet"))?;
        let is_wanted =
            |file: &&File| file.is_archived() && feeders.iter().any(|feeder| file.has_feeder(*feeder));
        let rest = Archive::resumes_at(cursor).max(windows.start)..windows.end;
        let files = catalogue.files_in(&rest).filter(is_wanted).map(|file| (file.id, file.seal.bytes));
        let page = archive
            .scan(files, &feeders, windows, cursor, ARCHIVE_PAGE_BYTES)
            .inspect_err(|error| gauges.on_failed_scan(error));
        let page = page.map_err(|error| Failure::unavailable(format!("can't read the archive: {error}")))?;
        Ok(late_last(page, Some(catalogue)))
    })
    .await
}

/// Sets apart the blocks of late files, and those of final windows that are from a log that has yet to be trimmed.
fn late_last(RawPage { blocks, origins, next }: RawPage, catalogue: Option<&Catalogue>) -> BlockPage {
    let Some(catalogue) = catalogue else { return BlockPage { late: 0, blocks, next } };
    let mut sorted = [Vec::new(), Vec::new()];
    for (block, Origin { feeder, span, file }) in blocks.into_iter().zip(origins) {
        let (windows, parts) =
            (Span(span).windows(), file.map(|id| catalogue.late_parts(id)).unwrap_or_default());
        let is_late = contains(&parts, &windows)
            || catalogue.is_final(feeder, &windows)
                && catalogue.counted_files(feeder, &windows).all(|it| Some(it.id) != file);
        let is_mixed = !is_late && parts.iter().any(|it| overlap(&(it.0..it.1), &windows));
        // A block that can't be split is damaged, which its reader reports.
        match is_mixed.then(|| split(block.clone(), &parts)).flatten() {
            Some(halves) => sorted.iter_mut().zip(halves).for_each(|(all, half)| all.extend(half)),
            None => sorted[usize::from(is_late)].push(block),
        }
    }
    BlockPage { late: sorted[1].len(), blocks: sorted.concat(), next }
}

/// Into its readings outside these `times`, and those within.
fn split(block: Bytes, times: &[(Window, Window)]) -> Option<[Option<Bytes>; 2]> {
    let (block, mut rows) = (Block::parse(block).ok()?, Vec::new());
    block.rows(&mut rows).ok()?;
    let halves: (Vec<_>, Vec<_>) =
        rows.into_iter().partition(|row| !contains(times, &(row.window..row.window.plus(1))));
    let encode = |rows: &[Row]| Encoder::default().encode(block.feeder(), rows).bytes().clone();
    Some(<[_; 2]>::from(halves).map(|rows| (!rows.is_empty()).then(|| encode(&rows))))
}

/// Each with whether its block is among the late ones.
fn rows_of(page: BlockPage, seat: SeatId) -> Result<Vec<(Row, bool)>, Failure> {
    let mut all = Vec::new();
    for (bytes, is_late) in page.into_blocks() {
        let rows = Block::rows_of_seat(bytes, seat);
        let rows =
            rows.map_err(|damage| Failure::unavailable(format!("a gateway sent a damaged block: {damage}")))?;
        all.extend(rows.into_iter().map(|row| (row, is_late)));
    }
    Ok(all)
}

fn reading(feeder: FeederId, row: &Row) -> Reading {
    let state = row.values.state;
    Reading {
        time: row.time_ms(),
        feeder,
        interval_ms: row.interval.ms(),
        power_w: row.values.power_w,
        frequency_hz: row.values.frequency().map_or(f64::NAN, |mhz| f64::from(mhz) / 1000.0),
        class: state.class().name().to_owned(),
        following: state.following(),
        overruling: state.mode() == Mode::Overruling,
        charge: state.charge(),
        fault: state.mode() == Mode::Fault,
        carried: row.values.is_carried,
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::ClusterTime;
    use nordlicht_core::catalogue::{FileId, Inheritance, Loss, Seal};

    use super::*;

    #[test]
    fn blocks_of_closed_time_are_late_unless_a_counted_file_has_them() {
        let (mut catalogue, windows) = (Catalogue::default(), Window(6000)..Window(9000));
        let [counted, late] = [1, 2].map(|attempt| FileId::new(windows.clone(), attempt, 0));
        let file = |id| File { id, feeders: vec![4].into(), seal: Seal::default(), holders: vec![0, 1] };
        catalogue.seal(windows.end, vec![file(counted), file(late)]);
        let origins = [(120, None), (120, Some(late)), (120, Some(counted)), (180, None)];
        let origins = origins.map(|(span, file)| Origin { feeder: 4, span, file }).to_vec();
        let page =
            RawPage { blocks: (0..4).map(|number| vec![number].into()).collect(), origins, next: None };
        assert_eq!(late_last(page.clone(), Some(&catalogue)).late, 0);

        (catalogue.closed, catalogue.late) =
            (catalogue.closable(&(Window(0)..Window::NEVER)).into(), [late].into());
        let sorted = |catalogue: &Catalogue| {
            let blocks = late_last(page.clone(), Some(catalogue)).into_blocks();
            Vec::from_iter(blocks.map(|(block, is_late)| (block[0], is_late)))
        };
        assert_eq!(sorted(&catalogue), [(2, false), (3, false), (0, true), (1, true)]);

        catalogue.losses.push(Loss::new(Default::default(), [(4, Window(7000)..Window(7050))]));
        assert_eq!(sorted(&catalogue), [(2, false), (3, false), (0, true), (1, true)], "a lasting loss");

        // The log may make up for a loss of its own time, but no window will ever count the late file.
        let windows = Window(6000)..Window(6050);
        catalogue.losses.push(Loss { feeders: vec![4], windows, sealed: true, ..Loss::default() });
        assert_eq!(sorted(&catalogue), [(0, false), (2, false), (3, false), (1, true)]);
    }

    #[test]
    fn a_page_is_stale_if_its_time_is_deleted_or_has_moved_to_a_gateway_that_was_not_read() {
        let mut catalogue =
            Catalogue { founded: ClusterTime(Window(5500).start_ms() * 1000), ..Catalogue::default() };
        let (id, windows) = (FileId::new(Window(6000)..Window(9000), 1, 0), Window(0)..Window(7000));
        catalogue.seal(
            id.until,
            vec![File { id, feeders: vec![4].into(), seal: Seal::default(), holders: vec![0, 1] }],
        );
        assert_eq!([1, 2].map(|read| may_have_missed(&catalogue, 4, &windows, &[read])), [false, true]);

        let deleted = |kept_from, from| {
            has_deleted(
                &Catalogue { kept_from: Window(kept_from), ..catalogue.clone() },
                Window(from)..Window(7000),
            )
        };
        assert_eq!([deleted(2000, 0), deleted(6000, 5999), deleted(6000, 6000)], [false, true, false]);
        assert!(deleted(3000, 0), "devices may have brought readings from before the founding");
        let inherited = Some(Inheritance { of: ClusterTime(0), until: Window(2000) });
        assert!(has_deleted(&Catalogue { inherited, kept_from: Window(2000), ..catalogue }, windows));
    }

    #[test]
    fn a_block_that_is_late_in_part_is_split() {
        let (file, rows) = (
            FileId::new(Window(0)..Window(50), 1, 0),
            [19, 20].map(|it| Row { window: Window(it), ..Row::default() }),
        );
        let catalogue =
            Catalogue { late: [FileId { from: Window(20), ..file }].into(), ..Catalogue::default() };
        let blocks = vec![Encoder::default().encode(0, &rows).bytes().clone()];
        let page =
            RawPage { blocks, origins: vec![Origin { feeder: 0, span: 0, file: Some(file) }], next: None };
        let found = rows_of(late_last(page, Some(&catalogue)), 0).ok();
        assert_eq!(found, Some(vec![(rows[0], false), (rows[1], true)]));
    }
}
