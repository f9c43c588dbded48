//! A restore that finds the archive empty, though files had gone there: it is another folder, or has lost everything.
//!
//! Nothing says which files were archived since the backup. So all that time is a loss, which stands like that of a lost
//! list until the former manifest turns up, and all its files are back.

use std::collections::BTreeMap;

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{Catalogue, FileId, Loss, SPAN_WINDOWS, settled_before};
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use crate::contents::loss_of_all;

const PREFIX: &str = "the manifest before ";

/// Whether the time is sure, and a gateway has handed its memos back.
pub fn can_be_judged(catalogue: &Catalogue) -> bool {
    catalogue.undone().last().is_none_or(|undone| {
        undone.end != Window::NEVER && catalogue.disks.keys().any(|it| !catalogue.is_unchecked(*it))
    })
}

/// With its name among the lost lists, unless it is there already.
pub fn loss(catalogue: &Catalogue, feeders: usize) -> Option<(String, Loss)> {
    let had_files = catalogue.has_had_an_archive();
    let undone = catalogue.undone().last().filter(|_| had_files)?;
    let known = catalogue
        .periods
        .days()
        .flat_map(|day| day.files())
        .rfind(|it| it.id.attempt() < undone.start.start_ms())
        .map(|it| it.id.until);
    let first = catalogue.founded.window().minus(HORIZON_WINDOWS + SPAN_WINDOWS).max(catalogue.kept_from);
    let windows = known.unwrap_or(first).min(catalogue.partly_backed_up_from())..settled_before(undone.end);
    let (name, at) =
        (format!("{PREFIX}{}", undone.end.start_ms()), ClusterTime(undone.end.start_ms() * 1000));
    let is_new = !windows.is_empty() && !catalogue.recalled.lost_lists.contains_key(&name);
    is_new.then(|| (name, loss_of_all(at, feeders, windows)))
}

/// The files that would withdraw each such loss, once its manifest has been found.
#[derive(Default)]
pub struct Returns(BTreeMap<String, Vec<FileId>>);

impl Returns {
    /// The names of the losses that wait for a manifest which was `written` then.
    pub fn explained_by(catalogue: &Catalogue, written: ClusterTime) -> Vec<String> {
        let all = catalogue.recalled.lost_lists.iter();
        all.filter(|(name, loss)| name.starts_with(PREFIX) && written < loss.at)
            .map(|it| it.0.clone())
            .collect()
    }

    pub fn expect(&mut self, name: String, files: Vec<FileId>) {
        self.0.insert(name, files);
    }

    pub fn is_whole(&self, name: &str, catalogue: &Catalogue) -> bool {
        let is_back = |id: &FileId| id.until <= catalogue.kept_from || catalogue.file(*id).is_some();
        self.0.get(name).is_some_and(|files| files.iter().all(is_back))
    }
}
