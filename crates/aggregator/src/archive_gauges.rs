//! What the metrics say of the archive.

use std::sync::{Arc, Mutex};

use nordlicht_core::lock;
use nordlicht_core::message::member::Report;

const NAMES: [&str; 4] =
    ["archive_bytes", "archive_awaited_bytes", "archive_behind_seconds", "archive_unlisted_files"];

/// In the order of [`NAMES`]. Without an archive they stay 0.
#[derive(Clone, Default)]
pub struct Gauges(pub Arc<Mutex<[u64; 4]>>);

impl Gauges {
    pub fn add_to(&self, report: &mut Report) {
        report
            .gauges
            .extend(NAMES.map(str::to_owned).into_iter().zip(lock(&self.0).map(|value| value as f64)));
    }
}
