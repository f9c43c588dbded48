//! What a gateway keeps of the commits that a feeder's owners send it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::message::copy::{Batch, Mark};
use nordlicht_core::message::member::CaughtUp;
use nordlicht_core::message::windows::Copied;
use nordlicht_core::{Mono, Placement};
use nordlicht_wire::{FeederId, Window};
use smallvec::SmallVec;

use super::Ledger;
use crate::disk::Ticket;
use crate::disk::log::Log;

/// Ends a former owner's commits, so that the coordinators can know when a replaced pair has stopped acking.
///
/// A copy that learns of a move goes on confirming its former owner's commits while that hands over. It stops for good
/// once they pause, or when the handover should have ended.
#[derive(Default)]
pub struct Cutoff {
    /// By the owner of the day.
    last_commit: Option<Mono>,
    parting: Option<Parting>,
}

#[derive(Clone, Copy)]
struct Parting {
    ends: Mono,
    last_commit: Mono,
}

impl Cutoff {
    /// An owner commits every 400 ms, and every 100 ms while it hands over.
    const QUIET: Duration = Duration::from_millis(600);
    /// A handover takes 2 s.
    const LONGEST: Duration = Duration::from_secs(3);

    /// The feeder has a new pair.
    pub fn on_move(&mut self, now: Mono) {
        let Some(last) = self.last_commit.take() else { return };
        let last_commit = self.parting.map_or(last, |earlier| earlier.last_commit.max(last));
        self.parting = Some(Parting { ends: now + Self::LONGEST, last_commit });
    }

    /// Whether to confirm what one gateway sends another as the feeder's owner by `epoch`.
    pub fn admits(&mut self, now: Mono, (pair, epoch): ([u16; 2], u64), placed: Option<&Placement>) -> bool {
        if placed.is_none_or(|it| it.epoch <= epoch || [it.owner, it.copy] == pair) {
            self.last_commit = Some(now);
            return true;
        }
        let is_parting = self.is_parting(now);
        let open = self.parting.as_mut().filter(|it| is_parting && now < it.ends);
        open.map(|parting| parting.last_commit = now).is_some()
    }

    /// Whether it may still confirm a former owner's commits, or has just done so.
    pub fn is_parting(&self, now: Mono) -> bool {
        self.parting.is_some_and(|it| now.since(it.last_commit) < Self::QUIET)
    }
}

/// Windows in which this gateway has saved readings that the feeder's owner may not know of.
///
/// A former owner's last commits are still saved, and are acked. The owner of the day compares only the windows
/// that it has touched, so its copy names these until the two agree on them.
#[derive(Default)]
pub struct Unshared {
    /// The newest placement epoch that a batch has named, and who sent it.
    owner: Option<(u64, u16)>,
    pub windows: BTreeSet<Window>,
    /// When each sender last committed here, and up to which window. This gateway's map may be too old to tell which
    /// of them is a former owner.
    commits: SmallVec<[(u16, Mono, Window); 1]>,
}

impl Unshared {
    /// A commit is named for at least this long, which is one word to the aggregators.
    const NAMED_FOR: Duration = Duration::from_millis(150);

    /// Returns whether `sender` is the newest owner that has been heard from.
    pub fn on_batch(&mut self, now: Mono, sender: u16, batch: &Batch) -> bool {
        if let Some(newest) = batch.marks.last() {
            match self.commits.binary_search_by_key(&sender, |it| it.0) {
                Ok(index) => self.commits[index] = (sender, now, newest.window.max(self.commits[index].2)),
                Err(index) => self.commits.insert(index, (sender, now, newest.window)),
            }
        }
        self.owner = self.owner.max(Some((batch.epoch, sender)));
        self.owner.is_some_and(|(_, owner)| owner == sender)
    }

    pub fn is_empty(&self) -> bool {
        self.windows.is_empty() && self.commits.is_empty()
    }

    pub fn has_heard_after(&self, epoch: u64) -> bool {
        self.owner.is_some_and(|(newest, _)| newest > epoch)
    }

    pub fn on_readings(&mut self, sender: u16, windows: impl Iterator<Item = Window>) {
        if self.owner.is_some_and(|(_, owner)| owner != sender) {
            self.windows.extend(windows);
        }
    }

    /// The commits that are new, or all while the feeder `is_uncompared`.
    pub fn copied(
        &mut self,
        now: Mono,
        feeder: FeederId,
        is_uncompared: bool,
    ) -> impl Iterator<Item = Copied> {
        self.commits.retain(|(_, at, _)| now.since(*at) < Self::NAMED_FOR || is_uncompared);
        self.commits.iter().map(move |&(sender, _, newest)| Copied { feeder, sender, newest })
    }
}

/// A new copy knows that it has all that its owner had a round of commits before the owner does. It says so itself,
/// so that the readings don't count as lost if the owner's disk goes in that moment.
#[derive(Default)]
pub struct CatchingUp(Option<Box<Standing>>);

struct Standing {
    claim: CaughtUp,
    heard: Mono,
    /// The owner's last marks, unless they are known to be this gateway's too.
    theirs: BTreeMap<Window, Mark>,
    /// The commit that holds all that they stand for, and when it first had caught up.
    saved_by: Option<Ticket>,
    since: Option<Mono>,
}

impl CatchingUp {
    /// The owner may have got more from others since its last commit, of which one comes every 400 ms.
    const FRESH_FOR: Duration = Duration::from_millis(700);
    /// By then the owner has said it.
    const TOLD_FOR: Duration = Duration::from_secs(3);

    pub fn is_over(&self) -> bool {
        self.0.is_none()
    }

    pub fn on_batch(&mut self, now: Mono, owner_boot: u64, batch: &Batch) {
        let claim = CaughtUp { feeder: batch.feeder, epoch: batch.epoch, owner_boot };
        if batch.complete_from.is_some() {
            let (theirs, saved_by, since) = Default::default();
            self.0 = Some(Box::new(Standing { claim, heard: now, theirs, saved_by, since }));
        }
        if let Some(standing) = self.0.as_mut().filter(|it| it.claim == claim) {
            standing.theirs.extend(batch.marks.iter().map(|mark| (mark.window, *mark)));
            standing.heard = now;
        }
    }

    pub fn claim(&mut self, now: Mono, ledger: &Ledger, floor: Window, log: &Log) -> Option<CaughtUp> {
        // After damage, the ledger may list readings that the log has lost.
        self.0.take_if(|it| now.since(it.since.unwrap_or(it.heard)) > Self::TOLD_FOR || log.state.lost > 0);
        let standing = self.0.as_mut()?;
        // In the order of fetching, so that a report looks at each mark once, and not at all that are yet to come.
        while let Some(newest) = standing.theirs.last_entry()
            && (*newest.key() < floor || ledger.mark(*newest.key()) == *newest.get())
        {
            newest.remove();
        }
        standing.saved_by = standing.theirs.is_empty().then(|| standing.saved_by.unwrap_or(log.barrier()));
        (standing.saved_by? <= log.state.committed && now.since(standing.heard) < Self::FRESH_FOR).then(
            || {
                standing.since.get_or_insert(now);
                standing.claim
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When gateway 1, the copy until 1 s and then the owner, confirms commits that gateway 0 sends at these times.
    fn confirmed(times_ms: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let placement = |(epoch, owner, copy)| Placement { epoch, owner, copy, relays: [0; 2] };
        let ([old, new], mut cutoff) = ([(1, 0, 1), (2, 1, 2)].map(placement), Cutoff::default());
        assert!(cutoff.admits(Mono(900_000), ([0, 1], 1), Some(&old)));
        cutoff.on_move(Mono(1_000_000));
        times_ms.into_iter().filter(|ms| cutoff.admits(Mono(ms * 1000), ([0, 1], 1), Some(&new))).collect()
    }

    #[test]
    fn a_former_owner_is_confirmed_through_a_handover_but_not_after_a_pause_or_for_ever() {
        assert_eq!(confirmed((1100..9000).step_by(400)).last(), Some(&3900));
        assert_eq!(confirmed([1300, 2000, 2100]), [1300]);
    }
}
