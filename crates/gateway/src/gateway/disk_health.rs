//! Whether the gateway's disk is seen to work. Its copies count only while it is.

use nordlicht_core::Mono;

use crate::storage::Read;

/// In beats of 50 ms, and not in time, since a process that was paused has not waited for its disk.
const LOOK_EVERY: u32 = 10;
const HUNG_AFTER: u32 = 100;

#[derive(Default)]
pub struct DiskHealth {
    /// Since the last look was asked for.
    beats: u32,
    is_looking: bool,
    has_failed: bool,
}

impl DiskHealth {
    pub fn beat(&mut self, now: Mono) -> Option<Read> {
        self.beats = self.beats.saturating_add(1);
        (!self.is_looking && self.beats >= LOOK_EVERY).then(|| {
            (self.beats, self.is_looking) = (0, true);
            Read::Look(now)
        })
    }

    pub fn on_looked(&mut self, works: bool) {
        (self.is_looking, self.has_failed) = (false, !works);
    }

    pub fn is_unreadable(&self) -> bool {
        self.has_failed || self.is_looking && self.beats >= HUNG_AFTER
    }
}
