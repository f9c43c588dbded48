//! Ends a former owner's commits, so that the coordinators can know when a replaced pair has stopped acking.
//!
//! A copy that learns of a move goes on confirming its former owner's commits while that hands over. It stops for good
//! once they pause, or when the handover should have ended.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::{Mono, Placement};
use nordlicht_wire::FeederId;

/// An owner commits every 400 ms, and every 100 ms while it hands over.
const QUIET: Duration = Duration::from_millis(600);
/// A handover takes 2 s.
const LONGEST: Duration = Duration::from_secs(3);

struct Parting {
    ends: Mono,
    last_commit: Mono,
}

#[derive(Default)]
pub struct Fence {
    /// When each feeder was last committed here by the owner of the day.
    last_commit: BTreeMap<FeederId, Mono>,
    partings: BTreeMap<FeederId, Parting>,
}

impl Fence {
    /// The feeder has a new pair.
    pub fn on_move(&mut self, now: Mono, feeder: FeederId) {
        if let Some(last_commit) = self.last_commit.remove(&feeder) {
            let earlier = self.partings.get(&feeder).map(|it| it.last_commit);
            let last_commit = earlier.map_or(last_commit, |earlier| earlier.max(last_commit));
            self.partings.insert(feeder, Parting { ends: now + LONGEST, last_commit });
        }
    }

    /// Whether to confirm what one gateway sends another as the feeder's owner by `epoch`.
    pub fn admits(
        &mut self,
        now: Mono,
        feeder: FeederId,
        (pair, epoch): ([u16; 2], u64),
        placed: Option<&Placement>,
    ) -> bool {
        if placed.is_none_or(|it| it.epoch <= epoch || [it.owner, it.copy] == pair) {
            self.last_commit.insert(feeder, now);
            return true;
        }
        let is_open = |it: &&mut Parting| now.since(it.last_commit) < QUIET && now < it.ends;
        let Some(parting) = self.partings.get_mut(&feeder).filter(is_open) else { return false };
        parting.last_commit = now;
        true
    }

    /// The feeders of which it may still confirm a former owner's commits, or has just done so.
    pub fn partings(&mut self, now: Mono) -> impl Iterator<Item = FeederId> {
        self.partings.retain(|_, it| now.since(it.last_commit) < QUIET);
        self.partings.keys().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When gateway 1, the copy until 1 s and then the owner, confirms commits that gateway 0 sends at these times.
    fn confirmed(times_ms: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let [old, new] = [(1, 0, 1), (2, 1, 2)].map(|(epoch, owner, copy)| Placement {
            epoch,
            owner,
            copy,
            relays: [0; 2],
        });
        let mut fence = Fence::default();
        assert!(fence.admits(Mono(900_000), 7, ([0, 1], 1), Some(&old)));
        fence.on_move(Mono(1_000_000), 7);
        times_ms.into_iter().filter(|ms| fence.admits(Mono(ms * 1000), 7, ([0, 1], 1), Some(&new))).collect()
    }

    #[test]
    fn a_former_owner_is_confirmed_through_a_handover_but_not_after_a_pause_or_for_ever() {
        assert_eq!(confirmed((1100..9000).step_by(400)).last(), Some(&3900));
        assert_eq!(confirmed([1300, 2000, 2100]), [1300]);
    }
}
