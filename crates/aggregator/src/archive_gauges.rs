//! What the API and the archive's upkeep tell each other.

use std::io;
use std::sync::{Arc, Mutex};

use nordlicht_core::catalogue::FileId;
use nordlicht_core::message::member::Report;
use nordlicht_core::{Mono, lock};
use nordlicht_store::Archive;

const NAMES: [&str; 4] =
    ["archive_bytes", "archive_awaited_bytes", "archive_behind_seconds", "archive_unlisted_files"];

/// Without an archive they stay 0.
#[derive(Clone, Default)]
pub struct Gauges(pub Arc<Mutex<Values>>);

#[derive(Default)]
pub struct Values {
    /// In the order of [`NAMES`].
    pub counts: [u64; 4],
    /// The start of the first round of upkeep that has failed or not ended, since the last that went well.
    pub unkept_since: Option<Mono>,
    /// The object on which a query has last failed.
    pub suspect: Option<FileId>,
}

impl Gauges {
    /// A scan of the archive has failed. If an object is to blame, the upkeep looks at that one next.
    pub fn on_failed_scan(&self, error: &io::Error) {
        if let Some(file) = Archive::to_blame(error) {
            lock(&self.0).suspect = Some(file);
        }
    }

    pub fn add_to(&self, now: Mono, report: &mut Report) {
        let values = lock(&self.0);
        let unkept = values.unkept_since.map_or(0, |since| now.since(since).as_secs());
        let all = NAMES.into_iter().zip(values.counts).chain([("archive_unkept_seconds", unkept)]);
        report.gauges.extend(all.map(|(name, value)| (name.to_owned(), value as f64)));
    }
}
