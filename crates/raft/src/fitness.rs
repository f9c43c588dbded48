//! Whether a leader gets its work done.
//!
//! Raft keeps a leader for as long as its heartbeats are answered. Those are small datagrams, which pass a firewall
//! that drops TCP, and a tunnel that drops large packets. Entries, forwarded orders and reports don't. So a leader
//! sends heartbeats only while its entries commit and its streams reach a majority. Otherwise the others elect.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_core::Mono;

use super::Index;
use super::rpc::{PROBE_TIMEOUT, WRITE_TIMEOUT};

/// Of one term's leader. Tell it of all progress, and ask [`Self::trouble`] at each round of chores.
pub struct Fitness {
    pub term: u64,
    elected: Mono,
    /// When it last had no entry waiting, or got one further.
    advanced: Mono,
    /// The committed entries and the pieces that had arrived by then.
    progress: (Option<u64>, u64),
    /// When each voter last answered a call that needs a stream both ways.
    reached: BTreeMap<Index, Mono>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("its entries don't commit")]
    Stuck,
    #[error("its TCP streams reach no majority; check the firewall and the MTU")]
    NoStreams,
}

impl Fitness {
    pub fn new(term: u64, now: Mono) -> Self {
        Self { term, elected: now, advanced: now, progress: (None, 0), reached: BTreeMap::new() }
    }

    /// A large entry on a slow link commits late, and its `pieces` keep arriving meanwhile.
    pub fn on_log(&mut self, now: Mono, last: Option<u64>, committed: Option<u64>, pieces: u64) {
        if std::mem::replace(&mut self.progress, (committed, pieces)) != self.progress || last <= committed {
            self.advanced = now;
        }
    }

    pub fn on_reached(&mut self, now: Mono, voter: Index) {
        self.reached.insert(voter, now);
    }

    pub fn trouble(&self, now: Mono, me: Index, voters: &[BTreeSet<Index>]) -> Option<Trouble> {
        let is_reached = |it: &&Index| {
            **it == me || now.since(*self.reached.get(it).unwrap_or(&self.elected)) < PROBE_TIMEOUT
        };
        if voters.iter().any(|voters| 2 * voters.iter().filter(is_reached).count() <= voters.len()) {
            return Some(Trouble::NoStreams);
        }
        // It must not give way to slow disks, since an election takes several writes more.
        (now.since(self.advanced) >= WRITE_TIMEOUT).then_some(Trouble::Stuck)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The trouble of leader 0 of three after each of four steps.
    fn troubles(step_s: u64, mut step: impl FnMut(&mut Fitness, Mono, u64)) -> [Option<Trouble>; 4] {
        let mut fitness = Fitness::new(1, Mono(0));
        fitness.on_log(Mono(0), Some(7), Some(7), 0);
        [1, 2, 3, 4].map(|s| {
            let now = Mono(s * step_s * 1_000_000);
            step(&mut fitness, now, s);
            fitness.trouble(now, 0, &[[0, 1, 2].into()])
        })
    }

    #[test]
    fn a_leader_gives_way_only_while_nothing_of_its_log_gets_further() {
        let with_log = |log: fn(u64) -> (u64, u64, u64)| {
            troubles(4, |fitness, now, s| {
                let (last, committed, pieces) = log(s);
                fitness.on_reached(now, 1);
                fitness.on_log(now, Some(last), Some(committed), pieces);
            })
        };
        let stuck = Some(Trouble::Stuck);
        assert_eq!(with_log(|s| (7 + s, 7, 0)), [None, None, stuck, stuck]);
        assert_eq!(with_log(|s| (8, 7 + s / 4, 0)), [None, None, stuck, None]);
        for healthy in [|_| (7, 7, 0), |s| (9 + s, 7 + s, 0), |s| (8, 7, s)] {
            assert_eq!(with_log(healthy), [None; 4]);
        }
    }

    #[test]
    fn a_leader_without_streams_gives_way_though_its_log_is_idle() {
        let seen = troubles(1, |fitness, now, s| {
            fitness.on_log(now, Some(7), Some(7), 0);
            fitness.on_reached(now, if s == 4 { 2 } else { 5 });
        });
        assert_eq!(seen, [None, None, Some(Trouble::NoStreams), None]);
    }
}
