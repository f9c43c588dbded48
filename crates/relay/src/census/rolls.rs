//! The rolls from which a relay gives one region's tickets.
//!
//! A roll's feeders never change, and a command can name only so many rolls of one feeder. So newly enrolled feeders get
//! a roll of their own, and the others keep theirs.

use std::time::Duration;

use nordlicht_core::message::census::Cover;
use nordlicht_core::{Mono, NodeId};
use nordlicht_wire::FeederId;

use super::register::Register;

/// Several rolls become one after this, since a region with many needs more commands.
const MERGED_AFTER: Duration = Duration::from_secs(60);

struct Roll {
    id: u32,
    /// Sorted.
    feeders: Vec<FeederId>,
    given: u32,
    /// When the last of its tickets runs out.
    until: Mono,
}

#[derive(Default)]
pub struct Rolls {
    /// Each of the relay's feeders is in one.
    open: Vec<Roll>,
    split_since: Option<Mono>,
    pub controllers: Vec<NodeId>,
}

impl Rolls {
    /// Takes them sorted, and how many the cluster `had`. A roll that has lost one ends. All end if one has come from another
    /// relay, since brief rolls have few tickets that a command must name.
    pub fn set_feeders(&mut self, all: &[FeederId], had: usize, draw_id: impl FnOnce() -> u32) {
        let has_moved = all.iter().any(|it| usize::from(*it) < had && self.place(*it).is_none());
        self.open.retain(|roll| !has_moved && roll.feeders.iter().all(|it| all.binary_search(it).is_ok()));
        let feeders = Vec::from_iter(all.iter().copied().filter(|it| self.place(*it).is_none()));
        if !feeders.is_empty() {
            self.open.push(Roll { id: draw_id(), feeders, given: 0, until: Mono(0) });
        }
    }

    /// The roll and the number of a new ticket.
    pub fn give(&mut self, feeder: FeederId, until: Mono) -> (u32, u32) {
        let place = self.place_of_own(feeder);
        let roll = &mut self.open[place];
        (roll.given, roll.until) = (roll.given + 1, roll.until.max(until));
        (roll.id, roll.given)
    }

    /// Each feeder's register has the claims of all tickets given so far.
    pub fn cover(&self, register: &mut Register) {
        let roll = &self.open[self.place_of_own(register.feeder)];
        if roll.given > 0 {
            let feeders = roll.feeders.len() as u16;
            register.cover(Cover { roll: roll.id, feeders, up_to: roll.given, life_ms: 0 }, roll.until);
        }
    }

    /// Call it just after covering every register.
    pub fn merge_if_due(&mut self, now: Mono, draw_id: impl FnOnce() -> u32) {
        self.split_since = (self.open.len() > 1).then(|| self.split_since.unwrap_or(now));
        if self.split_since.take_if(|since| now.since(*since) >= MERGED_AFTER).is_some()
            || self.open.iter().any(|roll| roll.given > u32::MAX / 2)
        {
            let mut all = Vec::from_iter(self.open.drain(..).flat_map(|roll| roll.feeders));
            all.sort_unstable();
            self.set_feeders(&all, 0, draw_id);
        }
    }

    /// For one of the relay's feeders. There is nearly always just one roll, which then needs no search.
    fn place_of_own(&self, feeder: FeederId) -> usize {
        if self.open.len() == 1 { 0 } else { self.place(feeder).expect("each feeder is in a roll") }
    }

    fn place(&self, feeder: FeederId) -> Option<usize> {
        self.open.iter().position(|roll| roll.feeders.binary_search(&feeder).is_ok())
    }
}
