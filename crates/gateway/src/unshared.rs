//! Windows in which a copy has saved readings that the feeder's owner may not know of.
//!
//! A former owner's last commits are still saved, and are acked. The owner of the day compares only the windows
//! that it has touched, so its copy names these until the two agree on them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::windows::Copied;
use nordlicht_wire::{FeederId, Window};

/// A commit is named for at least this long, which is one word to the aggregators.
const NAMED_FOR: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct Unshared {
    /// For each feeder, the newest placement epoch that a batch has named, and who sent it.
    owners: BTreeMap<FeederId, (u64, u16)>,
    windows: BTreeSet<(FeederId, Window)>,
    /// When each sender last committed a feeder here, and up to which window. This gateway's map may be too old
    /// to tell which of them is a former owner.
    commits: BTreeMap<(FeederId, u16), (Mono, Window)>,
}

impl Unshared {
    /// Whether `sender` is the newest owner that has been heard from.
    pub fn on_batch(&mut self, feeder: FeederId, epoch: u64, sender: u16) -> bool {
        let newest = self.owners.entry(feeder).or_insert((epoch, sender));
        *newest = (epoch, sender).max(*newest);
        newest.1 == sender
    }

    pub fn on_commit(&mut self, now: Mono, Copied { feeder, sender, newest }: Copied) {
        let known = self.commits.entry((feeder, sender)).or_default();
        *known = (now, newest.max(known.1));
    }

    /// The commits that are new, or of a feeder that `is_open` still.
    pub fn copied(&mut self, now: Mono, is_open: impl Fn(FeederId) -> bool) -> Vec<Copied> {
        self.commits.retain(|(feeder, _), (at, _)| now.since(*at) < NAMED_FOR || is_open(*feeder));
        self.commits
            .iter()
            .map(|(&(feeder, sender), &(_, newest))| Copied { feeder, sender, newest })
            .collect()
    }

    pub fn on_block(&mut self, feeder: FeederId, sender: u16, windows: impl Iterator<Item = Window>) {
        if self.owners.get(&feeder).is_some_and(|(_, owner)| *owner != sender) {
            self.note(feeder, windows);
        }
    }

    pub fn note(&mut self, feeder: FeederId, windows: impl Iterator<Item = Window>) {
        self.windows.extend(windows.map(|window| (feeder, window)));
    }

    pub fn agreed(&mut self, feeder: FeederId, window: Window) {
        self.windows.remove(&(feeder, window));
    }

    pub fn of(&self, feeder: FeederId) -> impl Iterator<Item = Window> {
        self.windows.range((feeder, Window(0))..(feeder, Window::NEVER)).map(|(_, window)| *window)
    }

    pub fn forget_before(&mut self, first: Window) {
        self.windows.retain(|(_, window)| *window >= first);
    }
}
