//! How many devices were enrolled on each feeder, in any window.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::Roster;
use nordlicht_wire::Window;

pub struct Census {
    /// Counts only, without seats.
    pub roster: Arc<Roster>,
}

impl Census {
    pub fn new(roster: Arc<Roster>, _: Option<&Self>) -> Self {
        Self { roster }
    }

    pub fn feeders(&self) -> usize {
        self.roster.feeders().len()
    }

    pub fn enrolled(&self, feeder: usize, window: Window) -> u32 {
        self.roster.feeders()[feeder].enrolled(window)
    }

    /// The enrolled devices of each of `windows`, added up.
    pub fn device_windows(&self, feeder: usize, windows: Range<Window>) -> u64 {
        self.roster.feeders()[feeder].device_windows(windows)
    }
}
