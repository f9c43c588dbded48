//! Uploading an enrolment to the coordinators.

use std::fmt::Display;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::http::StatusCode;
use futures_util::TryStreamExt;
use nordlicht_api::reply::Enrolled;
use nordlicht_core::Role;
use nordlicht_core::message::admin::{
    MAX_ROWS_PER_ENROLMENT, MAX_ROWS_PER_PART, Order, Refusal, Reply, Request, Row,
};
use nordlicht_core::message::recovery::ROSTER_SAVED;
use nordlicht_enrolment::BadFile;
use nordlicht_wire::Window;
use utoipa_axum::routes;

use super::admission::ENROLMENTS;
use super::auth::Admin;
use super::calls::unexpected;
use super::{Failure, Lane, Routes};
use crate::View;

const MAX_FILE_BYTES: usize = 512 << 20;
const UPLOAD_PATIENCE: Duration = Duration::from_secs(300);
/// About 16 kB.
const FEWEST_ROWS_PER_PART: usize = 2000;
const ENROLMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// Gateways save 4 million new devices in under a second.
const SAVING: Duration = Duration::from_secs(5);

pub fn routes() -> Routes {
    Routes::new().routes(routes!(enrol))
}

/// Enrols, moves and revokes devices, all or nothing. Admin.
///
/// The columns are `device`, `feeder`, and optionally `region` (for a new feeder) and `action` (`enrol`,
/// `move`, `revoke` or `reinstate`). A new region needs `?force=true`. At most 20 million rows and 512 MiB.
#[utoipa::path(post, path = "/v1/enrolment", request_body(content = String, content_type = "text/csv"),
    responses((status = OK, body = Enrolled)))]
async fn enrol(caller: Admin, body: Body) -> Result<Json<Enrolled>, Failure> {
    caller.api.admission.enter(ENROLMENTS)?;
    let pieces = tokio::select! {
        pieces = tokio::time::timeout(UPLOAD_PATIENCE, receive(body)) => pieces,
        failure = caller.dishonoured() => return Err(failure),
    };
    let pieces =
        pieces.map_err(|_| Failure::new(StatusCode::REQUEST_TIMEOUT, "the upload took over 5 minutes"))??;
    // Joining them takes a second, and this thread also takes the orders.
    let (hash, enrolment) = Lane::Enrolment
        .run(move || {
            let file = pieces.concat();
            drop(pieces);
            (blake3::hash(&file), nordlicht_enrolment::parse(&file))
        })
        .await;
    let (upload, enrolment) = (caller.id_for(hash.as_bytes()), enrolment?);

    let known = caller.api.view()?.roster.version;
    match send(&caller, upload, &enrolment.rows).await? {
        Ok(Reply::Enrolled { from, enrolled, moved, revoked, unchanged }) => {
            let since = Some(from).filter(|_| enrolled + moved + revoked > 0);
            // The enrolment before it may count from the same window.
            caller.see(|view| since.is_none() || view.roster.version > known).await;
            let saved = is_saved(&caller, since).await;
            Ok(Json(Enrolled { from: from.start_ms(), enrolled, moved, revoked, unchanged, saved }))
        }
        Ok(other) => Err(unexpected(&other)),
        Err(Refusal::BadRows { count, first }) => {
            let line = |row: u32| enrolment.lines.get(row as usize).copied().unwrap_or(0);
            let named = first.into_iter().map(|(row, cause)| format!("line {}: {cause}", line(row)));
            Err(BadFile::of_lines(count as usize, named.collect()).into())
        }
        Err(refusal) => Err(refusal.into()),
    }
}

/// Waits until two gateways have saved the roster with the changes from this window, so that a restore finds them.
/// Without two that could, it waits only until this aggregator shows the changes.
async fn is_saved(caller: &Admin, since: Option<Window>) -> bool {
    let has_changes = |view: &View| {
        since.is_none_or(|since| view.roster.feeders().iter().any(|roll| roll.last_change() >= since))
    };
    let have_two_saved = |view: &View, version: u64| {
        let gateways = view.map.with_role(Role::Gateway);
        let saved = gateways.filter_map(|(node, _)| view.report(node)?.gauges.get(ROSTER_SAVED));
        saved.filter(|saved| **saved >= version as f64).count() >= 2
    };
    let is_saved = |view: &View| has_changes(view) && have_two_saved(view, view.roster.version);
    caller.see_within(SAVING, |view| is_saved(view) || has_changes(view) && !have_two_saved(view, 0)).await;
    caller.api.view().is_ok_and(|view| is_saved(&view))
}

async fn receive(body: Body) -> Result<Vec<Bytes>, Failure> {
    let failure =
        |cause: &dyn Display| Failure::invalid(format!("a file of up to 512 MiB did not arrive: {cause}"));
    let (mut stream, mut pieces, mut bytes) = (body.into_data_stream(), Vec::new(), 0);
    while let Some(piece) = stream.try_next().await.map_err(|error| failure(&error))? {
        bytes += piece.len();
        if bytes > MAX_FILE_BYTES {
            return Err(failure(&"length limit exceeded"));
        }
        pieces.push(piece);
    }
    Ok(pieces)
}

/// Orders wait behind a part, on the links and in the log, so parts are as small as their number allows. A retry must
/// cut the file alike, since parts are known by their numbers.
fn rows_per_part(rows: usize) -> usize {
    rows.div_ceil(MAX_ROWS_PER_ENROLMENT / MAX_ROWS_PER_PART).max(FEWEST_ROWS_PER_PART)
}

async fn send(caller: &Admin, upload: u64, rows: &[Row]) -> Result<Result<Reply, Refusal>, Failure> {
    let mut parts = 0;
    for rows in rows.chunks(rows_per_part(rows.len())) {
        caller
            .ask_coordinators(Request::Stage { upload, part: parts, rows: rows.to_vec() }, ENROLMENT_TIMEOUT)
            .await??;
        parts += 1;
    }
    caller.ask_coordinators(Request::Order(Order::Enrol { upload, parts }), ENROLMENT_TIMEOUT).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_cut_into_small_parts_but_no_more_than_the_largest_has() {
        let sizes = [1, 200_000, 4_000_000, MAX_ROWS_PER_ENROLMENT].map(rows_per_part);
        assert_eq!(sizes, [2000, 2000, 10_000, MAX_ROWS_PER_PART]);
    }
}
