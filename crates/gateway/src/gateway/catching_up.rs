//! A new copy knows that it has all that its owner had a round of commits before the owner does. It says so itself,
//! so that the readings don't count as lost if the owner's disk goes in that moment.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::copy::{Batch, Mark};
use nordlicht_core::message::member::CaughtUp;
use nordlicht_wire::{FeederId, Window};

use crate::ledger::Ledgers;
use crate::log::Log;
use crate::storage::Ticket;

/// The owner may have got more from others since its last commit, of which one comes every 400 ms.
const FRESH_FOR: Duration = Duration::from_millis(700);
/// By then the owner has said it.
const TOLD_FOR: Duration = Duration::from_secs(3);

struct Standing {
    claim: CaughtUp,
    heard: Mono,
    /// The owner's last marks, unless they are known to be this gateway's too.
    theirs: BTreeMap<Window, Mark>,
    /// The commit that holds all that they stand for, and when it first had caught up.
    saved_by: Option<Ticket>,
    since: Option<Mono>,
}

#[derive(Default)]
pub struct CatchingUp(BTreeMap<FeederId, Standing>);

impl CatchingUp {
    pub fn on_batch(&mut self, now: Mono, owner_boot: u64, batch: &Batch) {
        let claim = CaughtUp { feeder: batch.feeder, epoch: batch.epoch, owner_boot };
        if batch.complete_from.is_some() {
            let standing =
                Standing { claim, heard: now, theirs: BTreeMap::new(), saved_by: None, since: None };
            self.0.insert(batch.feeder, standing);
        }
        if let Some(standing) = self.0.get_mut(&batch.feeder).filter(|it| it.claim == claim) {
            standing.theirs.extend(batch.marks.iter().map(|mark| (mark.window, *mark)));
            standing.heard = now;
        }
    }

    pub fn claims(&mut self, now: Mono, ledgers: &mut Ledgers, log: &Log) -> Vec<CaughtUp> {
        // After damage, the ledgers may list readings that the log has lost.
        let is_over =
            |it: &Standing| now.since(it.since.unwrap_or(it.heard)) > TOLD_FOR || log.state.lost > 0;
        self.0.retain(|_, standing| !is_over(standing));
        let (floor, mut claims) = (ledgers.floor(), Vec::new());
        for (feeder, standing) in &mut self.0 {
            let ledger = ledgers.of(*feeder);
            // In the order of fetching, so that a report looks at each mark once, and not at all that are yet to come.
            while let Some(newest) = standing.theirs.last_entry()
                && (*newest.key() < floor || ledger.mark(*newest.key()) == *newest.get())
            {
                newest.remove();
            }
            standing.saved_by =
                standing.theirs.is_empty().then(|| standing.saved_by.unwrap_or(log.barrier()));
            if standing.saved_by.is_some_and(|it| it <= log.state.committed)
                && now.since(standing.heard) < FRESH_FOR
            {
                standing.since.get_or_insert(now);
                claims.push(standing.claim);
            }
        }
        claims
    }
}
