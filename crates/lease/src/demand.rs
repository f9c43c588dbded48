//! Which version of the settings a controller needs for one region.

use std::collections::VecDeque;

use nordlicht_core::Mono;

use crate::SETTINGS_GRACE;

/// A change is demanded only once the region's holder has it, or has had its time. Were each demanded at once, a stream
/// of orders would keep every standby one behind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Demand {
    /// Nothing is granted below it. It only rises.
    pub least: u64,
    /// The region's later changes.
    coming: VecDeque<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Change {
    /// The versions of the settings without it and with it.
    pub before: u64,
    pub after: u64,
    pub came: Mono,
}

impl Demand {
    pub fn new(least: u64) -> Self {
        Self { least, coming: VecDeque::new() }
    }

    pub fn on_change(&mut self, change: Change) {
        self.coming.push_back(change);
    }

    /// Given the version of the controller that it waits for, if any.
    pub fn raise(&mut self, now: Mono, shown: Option<u64>) {
        let is_due = |it: &mut Change| {
            shown.is_none_or(|shown| shown >= it.after) || now.since(it.came) >= SETTINGS_GRACE
        };
        while let Some(change) = self.coming.pop_front_if(is_due) {
            self.least = change.after;
        }
    }

    /// It demands every change up to this version. None if it demands all.
    pub fn covers(&self) -> Option<u64> {
        self.coming.front().map(|change| change.before)
    }
}
