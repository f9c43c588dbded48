//! Which segments the operator's limits delete, and how.

use std::io;
use std::time::Duration;

use nordlicht_core::disk::Disk;
use nordlicht_wire::{HORIZON_WINDOWS, WINDOW_MS, Window};

use super::catalog::{Catalog, Shared};
use super::names::Name;
use super::{SegmentId, unless_missing};
use crate::Span;

/// Neither limit deletes a reading that a device may still resend, or the resent one would count again.
const ALWAYS_KEPT_WINDOWS: u64 = HORIZON_WINDOWS + Span::WINDOWS;
const SEGMENT_BYTES: u64 = 128 << 20;
/// Two minutes. Trimming frees only whole segments.
const SEGMENT_WINDOWS: u64 = 600;

/// Readings go when they are older than `max_age`, and the oldest go while the log is over `max_bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    pub max_age: Duration,
    pub max_bytes: u64,
}

impl Retention {
    pub const FOREVER: Self = Self { max_age: Duration::MAX, max_bytes: u64::MAX };

    fn windows(&self) -> u64 {
        let windows = self.max_age.as_millis().div_ceil(WINDOW_MS.into());
        u64::try_from(windows).unwrap_or(u64::MAX).max(ALWAYS_KEPT_WINDOWS)
    }

    /// Segments go whole, so each may take only a small part of either limit.
    pub(super) fn segment_bytes(&self) -> u64 {
        (self.max_bytes / 16).clamp(4096, SEGMENT_BYTES)
    }

    pub(super) fn segment_windows(&self) -> u64 {
        (self.windows() / 16).min(SEGMENT_WINDOWS)
    }

    /// The segment to delete next, and the end of its last window.
    fn victim(&self, catalog: &Catalog, open: Option<SegmentId>, now: Window) -> Option<(SegmentId, Window)> {
        let (mut bytes, mut victim, mut blockless) = (0, None, None);
        for (&id, segment) in &catalog.segments {
            bytes += segment.bytes;
            match segment.bounds() {
                _ if open == Some(id) => {}
                // A segment with no readable block has no age, so it goes when a later one would.
                None => blockless = blockless.or(Some(id)),
                Some(spans) if victim.is_none_or(|(_, end)| spans.end < end) => {
                    victim = Some((blockless.unwrap_or(id), spans.end));
                }
                Some(_) => {}
            }
        }
        let kept = if bytes > self.max_bytes { ALWAYS_KEPT_WINDOWS } else { self.windows() };
        victim.map(|(id, end)| (id, end.windows().start)).filter(|&(_, end)| end <= now.minus(kept))
    }
}

pub struct Pruner {
    pub retention: Retention,
    pub oldest: Window,
    /// Files to remove, except that the last one stays, empty, if it is a `Deleted`.
    leftovers: Vec<Name>,
    tidy: bool,
}

impl Pruner {
    /// Keeps a newly lowered limit from stalling commits.
    const DELETIONS_PER_CALL: usize = 8;

    pub fn new(retention: Retention, oldest: Window, leftovers: Vec<Name>) -> Self {
        Self { retention, oldest, tidy: leftovers.is_empty(), leftovers }
    }

    pub fn prune(&mut self, shared: &Shared, open: Option<SegmentId>, now: Window) -> io::Result<()> {
        for _ in 0..Self::DELETIONS_PER_CALL {
            let victim = self.retention.victim(&shared.lock(), open, now);
            let Some((id, end)) = victim else { break };
            // One rename both deletes the segment and records that it is gone, and needs no free space.
            let oldest = self.oldest.max(end);
            let highest =
                if let Some(Name::Deleted(last, _)) = self.leftovers.last() { id.max(*last) } else { id };
            let deleted = Name::Deleted(highest, oldest);
            unless_missing(shared.disk.rename(&Name::Segment(id).to_string(), &deleted.to_string()))?;
            self.leftovers.extend(shared.lock().remove(id).and_then(|segment| segment.index_name));
            self.leftovers.retain(|name| *name != deleted);
            self.leftovers.push(deleted);
            (self.oldest, self.tidy) = (oldest, false);
        }
        if !self.tidy {
            self.remove_leftovers(&*shared.disk)?;
            self.tidy = true;
        }
        Ok(())
    }

    fn remove_leftovers(&mut self, disk: &dyn Disk) -> io::Result<()> {
        disk.sync_folder()?;
        let kept = self.leftovers.last().filter(|name| matches!(name, Name::Deleted(..))).cloned();
        for name in &self.leftovers[..self.leftovers.len() - usize::from(kept.is_some())] {
            unless_missing(disk.remove(&name.to_string()))?;
        }
        if let Some(name) = &kept {
            disk.create(&name.to_string())?.set_size(0)?;
        }
        self.leftovers = kept.into_iter().collect();
        Ok(())
    }
}
