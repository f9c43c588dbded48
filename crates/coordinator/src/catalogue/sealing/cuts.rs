//! Cuts time into periods, and takes over those that other coordinators have cut.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_core::catalogue::{Catalogue, Change, File, FileId, SPAN_WINDOWS, Tenure, settled_before};
use nordlicht_core::message::sealed::Survey;
use nordlicht_core::ranges::overlap;
use nordlicht_core::{ClusterTime, Role};
use nordlicht_state::Cluster;
use nordlicht_wire::Window;

use super::Surveys;
use crate::catalogue::gateways::States;

/// Files that other coordinators have had sealed may be with any gateway. One that gives no survey may be missed if it
/// is the only one.
pub fn knows_every_file(surveys: &Surveys, cluster: &Cluster, states: &States) -> bool {
    let unheard = cluster.map.with_role(Role::Gateway).filter(|(node, _)| !surveys.contains_key(&node.index));
    let unheard: Vec<_> = unheard.map(|(node, _)| node.index).collect();
    match unheard[..] {
        [only] if states.present(only).is_some() => true,
        _ => states.have_every_file() && unheard.iter().all(|it| states.present(*it).is_none()),
    }
}

/// Only sealing restores the second copy of what is too old for a move to have taken along. And time that no one
/// gateway has all of, among `all` the feeder's tenures, can be counted only from a file.
pub fn needs_a_file(tenure: &Tenure, all: &[Tenure], states: &States) -> bool {
    let others = || all.iter().filter(|other| overlap(&other.windows, &tenure.windows));
    !states.are_logs_safe(&tenure.holders)
        || !tenure.holders.iter().any(|holder| others().all(|other| other.holders.contains(holder)))
}

/// The doubts that end, at the latest, when a gateway's log of some windows is sealed.
pub fn doubts(catalogue: &Catalogue) -> impl Iterator<Item = (u16, Range<Window>)> {
    let unvouched = catalogue.unvouched.iter().map(|it| (it.witness, it.windows.clone()));
    unvouched.chain(catalogue.awaited.iter().map(|(gateway, it)| (*gateway, it.windows())))
}

/// `surveys` are of the last cut.
pub fn next(
    at: ClusterTime,
    knows_every_file: bool,
    surveys: &Surveys,
    cluster: &Cluster,
    states: &States,
) -> Option<Vec<Change>> {
    let catalogue = &cluster.catalogue;
    let (from, settled) = (catalogue.cut_until, settled_before(at.window()));
    if let Some(periods) = adopt(surveys) {
        return knows_every_file.then_some(periods);
    }
    // Time that a log was trimmed for, or that the archive has, was cut before a restore. A new file would overlap.
    let trimmed = surveys.keys().filter_map(|gateway| states.present(*gateway)).map(|report| report.log_from);
    let archived = Some(catalogue.unaudited.end).filter(|end| *end != Window::NEVER);
    let cut_before = trimmed.chain(archived).max()?.min(settled);
    if cut_before > from {
        return knows_every_file.then(|| vec![Change::TakenOver { until: cut_before, files: Vec::new() }]);
    }
    // A pair beyond a partition may be sealing this time with other bounds, and such files could never be listed.
    if catalogue.strays(&(from..Window::NEVER)).filter(|it| !surveys.contains_key(it)).count() > 1 {
        return None;
    }
    // An archive that has yet to answer may have such files, if their sealers are gone.
    if catalogue.unaudited.end == Window::NEVER && catalogue.lacks_a_pair(&(from..Window::NEVER)) {
        return None;
    }
    let first = surveys.values().map(|survey| survey.log_from).min()?.min(settled).max(from);
    let first = first.minus(first.0 % SPAN_WINDOWS);
    // Time without readings costs nothing to seal, and its former holders' loss would be taken for one of readings.
    let is_due = |all: &Vec<Tenure>| {
        let mut ended = all.iter().filter(|it| from < it.windows.end && it.windows.end <= settled);
        ended.any(|it| first == settled || needs_a_file(it, all, states))
    };
    let is_urgent = catalogue.seal_due > from
        || catalogue.tenures.iter().any(is_due)
        || catalogue.untracked_logs(&(from..settled)).any(|gateway| surveys.contains_key(&gateway))
        || doubts(catalogue)
            .any(|(it, windows)| surveys.contains_key(&it) && overlap(&windows, &(from..settled)));
    let period_windows = catalogue.cuts.period_windows;
    let period_of = |window: Window| window.minus(window.0 % period_windows);
    let end = if is_urgent { settled } else { period_of(settled) };
    // After a time without readings, the files begin where the readings do.
    let cuts = (period_of(first) > from && first < end).then_some(first).into_iter().chain([end]);
    Some(cuts.filter(|until| from < *until).map(|until| Change::Cut { until, period_windows }).collect())
}

/// Takes over the periods that the gateways have sealed and the catalogue doesn't know.
fn adopt(surveys: &Surveys) -> Option<Vec<Change>> {
    let cut_short = surveys.iter().filter(|(_, survey)| survey.has_more);
    let end =
        cut_short.filter_map(|(_, it)| Some(it.unlisted.last()?.id.until)).min().unwrap_or(Window::NEVER);
    let mut files = BTreeMap::<FileId, File>::new();
    for (gateway, survey) in surveys {
        for file in survey.unlisted.iter().filter(|file| file.id.until <= end) {
            files.entry(file.id).or_insert_with(|| file.clone()).holders.push(*gateway);
        }
    }
    let (mut periods, mut last) = (BTreeMap::<Window, Vec<File>>::new(), Window(0)..Window(0));
    for file in files.into_values() {
        // Files of two histories can overlap without being of the same period. The later ones become misfits.
        if file.id.windows() == last || file.id.from >= last.end {
            last = file.id.windows();
            periods.entry(last.end).or_default().push(file);
        }
    }
    let taken = |(until, files)| Change::TakenOver { until, files };
    (!periods.is_empty()).then(|| periods.into_iter().map(taken).collect())
}

/// Takes over such files of the time that it has cut itself.
pub fn adopt_unlisted(catalogue: &Catalogue, states: &States, changes: &mut Vec<Change>) {
    for (gateway, state, _) in states.all_present() {
        let Some(Survey { described: (asked, files), .. }) = state.progress.and_then(|it| it.survey.as_ref())
        else {
            continue;
        };
        let unlisted = &catalogue.disks[&gateway].unlisted;
        let asked = Vec::from_iter(asked.iter().copied().filter(|id| unlisted.contains(id)));
        if !asked.is_empty() {
            let files = files.iter().filter(|file| unlisted.contains(&file.id)).cloned().collect();
            changes.push(Change::Adopted { gateway, asked, files });
        }
    }
}
