//! The files of format 1 have all regions, and are split before anything is answered.

use std::sync::atomic::Ordering::Relaxed;

use nordlicht_core::Mono;
use nordlicht_wire::RegionId;

use crate::history::{Assignment, FileError, HistoryWriter, RETRY_AFTER, files};

impl HistoryWriter {
    /// Replaces the newest file of format 1 with one for each region. Returns whether it got on.
    pub(in crate::history) fn split_one(&mut self, now: Mono) -> bool {
        let key = self.unsplit.as_ref().and_then(|keys| keys.last().copied()).filter(|_| now >= self.retry);
        let (Some(key), Some(Assignment { map, layout, .. })) = (key, self.assignment.clone()) else {
            return false;
        };
        let (name, disk) = (key.file_name(), self.store.disk.clone());
        let read = files::read_file(&*disk, &name).map_err(|error| FileError::Disk(key, error));
        let is_done = match read.and_then(|bytes| files::decode_chunk(key, &bytes)) {
            Ok(chunk) => {
                let regions = 0..map.settings.regions.len() as RegionId;
                let parts = Vec::from_iter(regions.map(|region| (region, layout.part(&chunk, region))));
                // Coordinators that were restored from a backup may not know all feeders.
                let readings: u64 = parts.iter().map(|(_, part)| part.summary().readings).sum();
                if !parts.into_iter().all(|(region, part)| self.region(region).write(now, part).is_ok()) {
                    self.retry = now + RETRY_AFTER;
                    return false;
                }
                readings == chunk.summary().readings
            }
            Err(error) if error.is_unreadable() && self.is_patient(now) => {
                self.retry = now + RETRY_AFTER;
                return false;
            }
            Err(error) => {
                tracing::error!("history: {error}");
                self.store.counters.damaged.fetch_add(error.is_damage().into(), Relaxed);
                error.is_damage() || error.is_gone()
            }
        };
        self.ailing_since = None;
        if !is_done || disk.remove(&name).is_err() {
            tracing::warn!(
                "history: {name} could not be split into regions, and is left until the next start"
            );
            self.has_leftovers = true;
        }
        self.unsplit.as_mut().and_then(Vec::pop).is_some()
    }
}
