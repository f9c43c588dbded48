//! Has the log read for the feeders whose summaries or loads want it. One recall runs at a time, for all of them.

use std::collections::{BTreeMap, VecDeque};

use nordlicht_store::Encoder;
use nordlicht_wire::FeederId;

use super::Gateway;
use crate::disk::recall::{Dispute, Recall};
use crate::disk::{Read, Ticket};
use crate::feeder::Feeder;
use crate::live::Latest;

#[derive(Default)]
pub struct Recalls {
    /// In the order in which they asked.
    waiting: VecDeque<FeederId>,
    state: State,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    /// With this commit the log has all that the ledgers had.
    AwaitsLog(Ticket, BTreeMap<FeederId, Recall>),
    Reading,
}

impl Recalls {
    pub fn want(&mut self, feeder: FeederId) {
        if !self.waiting.contains(&feeder) {
            self.waiting.push_back(feeder);
        }
    }
}

impl Gateway {
    /// Call it once a tick.
    pub(super) fn recall(&mut self) {
        if matches!(self.recalls.state, State::Idle) {
            let (mut all, mut compared) = (BTreeMap::new(), 0);
            self.recalls.waiting.retain(|&feeder| {
                let Feeder { role, ledger, .. } = self.feeders.of(feeder);
                let Some(summaries) = role.taking_mut().map(|it| &mut it.intake.summaries) else {
                    return false;
                };
                all.extend(summaries.start_recall(ledger, &mut compared).map(|recall| (feeder, recall)));
                summaries.wants_recall()
            });
            self.search_log(&mut all);
            if !all.is_empty() {
                self.recalls.state = State::AwaitsLog(self.log.barrier(), all);
            }
        }
        if let State::AwaitsLog(ticket, all) = &mut self.recalls.state
            && *ticket <= self.log.state.committed
        {
            self.reads.push(Read::Recall(std::mem::take(all)));
            self.recalls.state = State::Reading;
        }
    }

    /// Saves a second reading for a slot if a [former owner](crate::replication::formers) may have it.
    fn keep_rivals(&mut self, feeder: FeederId, disputes: &mut Vec<Dispute>) {
        let Feeder { role, ledger, .. } = self.feeders.of(feeder);
        let Some(owned) = role.taking_mut() else { return };
        let is_kept = |Dispute { row, is_saved, .. }: &mut Dispute| {
            *is_saved == Some(false)
                && self.formers.may_have(feeder, row.window)
                && ledger.get(row.window).is_some_and(|entry| !entry.has_conflict(row.seat))
        };
        for Dispute { row, from, .. } in disputes.extract_if(.., is_kept) {
            let block = Encoder::default().encode(feeder, &[row]);
            owned.forward(self.me.index, &block);
            self.log.unite(block);
            // The next recall finds it saved.
            owned.intake.summaries.dispute(row, from);
            self.recalls.want(feeder);
        }
    }

    pub(super) fn on_recalled(&mut self, all: BTreeMap<FeederId, Recall>) {
        self.recalls.state = State::Idle;
        for (feeder, mut recall) in all {
            self.keep_rivals(feeder, &mut recall.disputes);
            self.counters.readings_recalled += recall.readings;
            if let Some(owned) = self.feeders.taking(feeder) {
                let found = recall.last_rows.iter().map(|row| (row.seat, Latest::from_log(row)));
                let seats = owned.intake.seats();
                owned.intake.headrooms.inherit(found, seats);
                owned.intake.on_recalled(recall, &mut self.counters);
            }
        }
    }
}
