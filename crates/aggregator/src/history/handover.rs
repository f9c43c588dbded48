//! Handing the files of a region that this aggregator doesn't own to those that do.
//!
//! A file is deleted only once every owner has saved what is in it. So no change of owners loses history, whatever
//! the coordinators knew: an aggregator that returns after it was replaced, or on an old disk, does the same.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::history::FilesMessage;

use super::format;
use super::region::{Handover, RegionHistory};
use super::repair::FILES_AT_ONCE;

const RETRY_AFTER: Duration = Duration::from_secs(2);

impl RegionHistory {
    /// Returns what to send to whom. `id` is one that this aggregator has never used.
    pub(super) fn hand_over(
        &mut self,
        now: Mono,
        id: u64,
        owners: &[u16],
    ) -> Option<(Vec<u16>, FilesMessage)> {
        self.handover.take_if(|it| it.owners != owners);
        if owners.is_empty() || self.handover.as_ref().is_some_and(|it| now < it.retry) {
            return None;
        }
        let newest = Vec::from_iter(self.files.entries().keys().rev().take(FILES_AT_ONCE).copied());
        let chunks = Vec::from_iter(newest.into_iter().filter_map(|key| self.check(now, key).ok().flatten()));
        let keys = Vec::from_iter(chunks.iter().map(|chunk| chunk.key));
        self.handover.take_if(|it| it.keys != keys);
        let new = || Handover { id, keys, owners: owners.to_vec(), awaited: owners.to_vec(), retry: now };
        let handover = self.handover.get_or_insert_with(new);
        handover.retry = now + RETRY_AFTER;
        let files = Vec::from_iter(chunks.iter().map(|chunk| format::encode(chunk).into()));
        (!files.is_empty())
            .then(|| (handover.awaited.clone(), FilesMessage::HandOver { id: handover.id, files }))
    }

    pub(super) fn on_saved(&mut self, from: u16, id: u64) {
        let Some(handover) = self.handover.as_mut().filter(|it| it.id == id) else { return };
        handover.awaited.retain(|owner| *owner != from);
        for key in self.handover.take_if(|it| it.awaited.is_empty()).into_iter().flat_map(|it| it.keys) {
            self.files.remove(key);
            self.files.counters.handed_over.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        }
    }
}
