//! Fetching the chunks of a region that its other owners know better, from one of them after another.

use std::collections::BTreeSet;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::history::FilesMessage;

use crate::window::chunk::ChunkKey;

const ROUND_EVERY: Duration = Duration::from_secs(60);
/// The first rounds come early: for the balances of this one's first second, and for the chunks that were being filled.
const FIRST_ROUNDS_EVERY: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(13)];
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A peer that leaves this many requests in a row unanswered is left until the next round.
const TRIES: u32 = 5;
/// The same for one that the map has down. Replacing it, and counting again, both wait for the round to end.
const TRIES_IF_DOWN: u32 = 1;
/// So that a repair never fills a queue.
pub const FILES_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Repair {
    /// It has shown nothing yet, and an owner that doesn't answer may be the one that it replaces. That one holds up no
    /// round, and is asked again between them.
    pub is_joining: bool,
    next_round: Mono,
    rounds: usize,
    /// The peers that this round has yet to finish with. It works on the last.
    waiting: Vec<u16>,
    /// They are only those that an earlier round has not reached.
    is_extra: bool,
    /// The last chunk that this one has named, and whether that ended its catalog.
    listed: (Option<String>, bool),
    wanted: BTreeSet<ChunkKey>,
    retry: Mono,
    tries: u32,
    /// The peers with which a round has been finished.
    fetched_from: BTreeSet<u16>,
}

impl Repair {
    /// Forgets what has been fetched, since some of it is gone.
    pub fn start_over(&mut self) {
        *self = Self { rounds: self.rounds, ..Self::default() };
    }

    /// Every peer has been asked, and has nothing more to give.
    pub fn is_done(&self) -> bool {
        self.next_round != Mono(0)
            && (self.waiting.is_empty() || self.is_extra && self.listed == (None, false))
    }

    /// The first round can't have brought what this aggregator missed while it was starting.
    pub fn caught_up_with(&self) -> Vec<u16> {
        let is_settled = self.rounds > 2 || self.rounds == 2 && self.is_done();
        self.fetched_from.iter().copied().filter(|_| is_settled).collect()
    }

    /// Whether this is the page of the catalog that it waits for.
    pub fn awaits(&self, from: u16, after: &Option<String>) -> bool {
        self.waiting.last() == Some(&from) && self.listed == (after.clone(), false)
    }

    /// `last` ends a page that has a successor.
    pub fn on_catalog(&mut self, better: Vec<ChunkKey>, last: Option<String>) {
        self.wanted.extend(better);
        self.listed = (last.clone(), last.is_none());
        self.on_progress();
    }

    pub fn on_fetched(&mut self, from: u16, asked: &[String]) {
        let before = self.wanted.len();
        for key in asked.iter().filter_map(|name| ChunkKey::from_file_name(name)) {
            if self.waiting.last() == Some(&from) {
                self.wanted.remove(&key);
            }
        }
        if self.wanted.len() < before {
            self.on_progress();
        }
    }

    /// `peers` are the other owners, each with whether the map has it running. Returns what to ask of one.
    pub fn tick(&mut self, now: Mono, peers: &[(u16, bool)]) -> Option<(u16, FilesMessage)> {
        if self.waiting.is_empty() && now >= self.next_round {
            self.next_round = now + *FIRST_ROUNDS_EVERY.get(self.rounds).unwrap_or(&ROUND_EVERY);
            (self.rounds, self.is_extra) = (self.rounds + 1, false);
            self.waiting = peers.iter().map(|(peer, _)| *peer).collect();
            self.waiting.sort_by_key(|peer| peers.contains(&(*peer, true)));
        } else if self.waiting.is_empty() {
            // One that has come up since needn't wait for the next round.
            let new = peers.iter().filter(|(peer, runs)| *runs && !self.fetched_from.contains(peer));
            (self.waiting, self.is_extra) = (new.map(|(peer, _)| *peer).collect(), true);
        }
        let runs = self.waiting.last().is_some_and(|peer| peers.contains(&(*peer, true)));
        let runs = runs && !(self.is_joining && self.listed == (None, false));
        if now < self.retry {
            return None;
        } else if self.tries >= if runs { TRIES } else { TRIES_IF_DOWN } {
            self.next_peer();
        }
        let peer = *self.waiting.last()?;
        (self.retry, self.tries) = (now + RETRY_AFTER, self.tries + 1);
        let newest = self.wanted.iter().rev().take(FILES_AT_ONCE).map(|key| key.file_name());
        match &self.listed {
            (after, false) => Some((peer, FilesMessage::List { after: after.clone() })),
            (_, true) => Some((peer, FilesMessage::Fetch(newest.collect()))),
        }
    }

    fn on_progress(&mut self) {
        (self.retry, self.tries) = (Mono(0), 0);
        if self.listed.1 && self.wanted.is_empty() {
            self.fetched_from.extend(self.waiting.last());
            self.next_peer();
        }
    }

    fn next_peer(&mut self) {
        self.waiting.pop();
        (self.listed, self.wanted, self.tries) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dead_owner_holds_up_each_round_for_only_one_request() {
        let (mut repair, mut asked_of_dead) = (Repair::default(), 0);
        for tenth in 1..40 {
            match repair.tick(Mono(tenth * 100_000), &[(0, true), (1, false)]) {
                Some((0, _)) => repair.on_catalog(Vec::new(), None),
                Some(_) => asked_of_dead += 1,
                None => {}
            }
        }
        assert_eq!((repair.is_done(), repair.caught_up_with(), asked_of_dead), (true, vec![0], 2));
    }
}
