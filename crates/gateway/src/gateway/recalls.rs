//! Has the log read for the feeders whose summaries or loads want it. One recall runs at a time, for all of them.

use std::collections::{BTreeMap, VecDeque};

use nordlicht_wire::FeederId;

use super::Gateway;
use crate::disk::recall::Recall;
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

    pub(super) fn on_recalled(&mut self, all: BTreeMap<FeederId, Recall>) {
        self.recalls.state = State::Idle;
        for (feeder, recall) in all {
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
