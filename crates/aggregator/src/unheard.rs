//! A feeder's former owner and copy can go on saving it together while neither is heard.
//!
//! The catalogue knows of that only while the coordinators don't hear the two either.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::windows::Copied;
use nordlicht_core::{Mono, Placement};
use nordlicht_wire::{FeederId, Window};

use crate::feed::Feed;

/// Devices have left a former owner that has committed nothing for this long.
const OVER_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pair {
    pub feeder: FeederId,
    pub owner: u16,
    pub copy: u16,
}

struct Watch {
    /// The version of the map that ended the pair.
    epoch: u64,
    /// Since when its copy has been heard, and has named no commit of its owner's.
    idle_since: Option<Mono>,
}

#[derive(Default)]
pub struct Unheard(BTreeMap<Pair, Watch>);

impl Unheard {
    pub fn on_move(&mut self, feeder: FeederId, was: &Placement, epoch: u64) {
        self.0.insert(Pair { feeder, owner: was.owner, copy: was.copy }, Watch { epoch, idle_since: None });
    }

    /// The pairs of which neither is heard, each with the first window that it may have saved unnoticed.
    pub fn silent(
        &self,
        streams: &BTreeMap<u16, Feed>,
        now: Mono,
        window: Window,
    ) -> impl Iterator<Item = (Pair, Window)> {
        let silent_from = move |it| streams.get(&it).map_or(Window(0), |feed| feed.silent_from(now, window));
        let pairs = self.0.keys().map(move |it| (*it, silent_from(it.owner).max(silent_from(it.copy))));
        pairs.filter(|(_, from)| *from != Window::NEVER)
    }

    /// Forgets the pairs that the newest word of `gateway` shows to be over. `strays` are from that word.
    pub fn on_word(&mut self, now: Mono, gateway: u16, feed: &Feed, was_heard: bool, strays: &[Copied]) {
        let is_heard = feed.pause(now).is_some();
        self.0.retain(|pair, watch| {
            if pair.copy == gateway {
                let commits = strays.iter().any(|it| (it.feeder, it.sender) == (pair.feeder, pair.owner));
                let idle_since = watch.idle_since.filter(|_| was_heard && !commits).unwrap_or(now);
                watch.idle_since = Some(idle_since);
                return now.since(idle_since) < OVER_AFTER;
            }
            pair.owner != gateway || !is_heard || feed.is_parting(pair.feeder, watch.epoch, now)
        });
    }

    pub fn retain(&mut self, is_member: impl Fn(u16) -> bool) {
        self.0.retain(|pair, _| is_member(pair.owner) && is_member(pair.copy));
    }
}
