//! The owner's side of a commit: from the intake to two disks, then acks and totals.

use nordlicht_core::catalogue::settled_before;
use nordlicht_core::message::copy::Mark;
use nordlicht_core::message::windows::FeederWindow;
use nordlicht_core::{ClusterTime, Mono, Outbox};
use nordlicht_wire::{FeederId, Window};

use super::Gateway;
use crate::feeder::Feeder;
use crate::intake::{Closing, pool};
use crate::replication::PendingAcks;

impl Gateway {
    /// `feeders` are sorted.
    pub(super) fn commit(&mut self, feeders: &[FeederId], time: ClusterTime) {
        debug_assert!(feeders.is_sorted_by(|a, b| a < b), "a commit names each feeder once, in order");
        let (floor, workers) = (self.feeders.floor(), self.workers_for(feeders.len()));
        self.rhythm.commits += 1;
        self.feeders.preload_commits(feeders.iter().copied(), time.window());
        let (number, replication, me) = (self.rhythm.commits, &self.replication, self.me.index);
        let (is_at_ease, has_slack) = (!self.workload.has_caused_gaps(), self.has_slack());
        let map = self.view.as_ref().map(|(map, _)| map);
        let is_mine = |feeder| map.and_then(|it| it.placement(feeder)).is_some_and(|it| it.owner == me);
        let mut jobs = self.feeders.jobs(feeders.iter().map(|it| (*it, (self.ack_queue.take_spare(), None))));
        pool::share(&mut self.workers[..workers], &mut jobs, 1, |worker, jobs| {
            for (owned, ledger, (spare, packed)) in jobs {
                let mut blocks = worker.encoder.encode_cells(owned.feeder, &mut owned.intake.cells);
                blocks.append(&mut owned.intake.old.taken.blocks);
                blocks.iter().for_each(|block| ledger.add_own(block));
                let (credit, is_news) = owned.intake.old.turn.tell();
                if !is_at_ease {
                    owned.intake.pace.forgive();
                }
                let has_next = is_at_ease && has_slack && !is_news && is_mine(owned.feeder);
                let closing = Closing { number, time, floor, credit, has_next };
                let receipts = owned.intake.close(closing, ledger, &mut worker.unique, std::mem::take(spare));
                let copy = replication.standing(owned.placement.copy);
                *packed = Some((owned.pack(number, &blocks, ledger, floor, copy, receipts), blocks));
            }
        });
        let committed = jobs.into_iter().filter_map(|(owned, _, (_, packed))| {
            Some((packed?, owned.placement.copy, owned.intake.summaries.wants_recall()))
        });
        for (((batch, pending), blocks), copy, wants_recall) in Vec::from_iter(committed) {
            let feeder = self.feeders.of(batch.feeder);
            debug_assert_ne!(copy, me, "the second copy must be on another gateway");
            debug_assert!(
                feeder.ledger.counts_once(pending.fresh.iter().copied().filter(|window| *window >= floor)),
                "feeder {} has readings that are uncounted, or counted twice",
                batch.feeder
            );
            if !feeder.is_newest_owner() {
                feeder.unshared.windows.extend(&pending.fresh);
            }
            if wants_recall {
                self.recalls.want(batch.feeder);
            }
            blocks.into_iter().for_each(|block| self.log.append(block));
            self.counters.planes_committed += pending.fresh.len() as u64;
            self.counters.readings_accepted += pending.receipts.readings;
            self.replication.add(copy, batch, pending);
        }
    }

    /// Out of turn. A reading in the intake has its bit in the ledger, but no mark, offer or read of the log shows it.
    pub(super) fn commit_intake(&mut self, feeder: FeederId, time: ClusterTime) {
        if self.feeders.taking(feeder).is_some_and(|owned| owned.intake.has_uncommitted()) {
            self.commit(&[feeder], time);
        }
    }

    pub(super) fn send_batches(&mut self, now: Mono, out: &mut Outbox) {
        self.rhythm.batches_due = false;
        let may_wait = self.replication.has_unsent() && !self.replication.owes_answers();
        self.replication.send_batches(now, self.log.barrier(), out);
        if self.rhythm.syncs_after_sending(may_wait) {
            self.log.commit(now);
        }
    }

    /// Finishes every commit that is now on both disks, and gives up those that are overdue.
    pub(super) fn release_acks(&mut self, now: Mono, out: &mut Outbox) {
        self.replication.send_answers(self.log.state.committed, out);
        while let Some(sent) = self.replication.take_saved(self.log.state.committed) {
            let mut answer = sent.comparison.expect("no ack leaves before the copy has answered");
            let (boot, compared_from, mut differing) =
                (answer.boot, answer.from, std::mem::take(&mut answer.differing));
            let has_restarted =
                self.replication.copy_boots.insert(sent.peer, boot).is_some_and(|known| known != boot);
            if has_restarted {
                self.compare_again(|copy| copy == sent.peer);
            }
            // After a long pause, a commit may have come too late to be sealed.
            let settled = self.member.time(now).map_or(Window::NEVER, |time| settled_before(time.window()));
            let settled = settled.max(self.log.state.trimmed);
            differing.sort_unstable_by_key(|(feeder, mark)| (*feeder, mark.window));
            if let Some(time) = self.member.time(now) {
                self.feeders.preload_commits(sent.pending.iter().map(|it| it.feeder), time.window());
            }
            for mut pending in sent.pending {
                if answer.refused.binary_search(&pending.feeder).is_ok() {
                    self.give_up(&pending);
                    continue;
                }
                self.on_vouched(pending.feeder, &answer);
                // It may have come back without what it had confirmed.
                pending.receipts.withhold(|_| has_restarted);
                if pending.fresh.first().is_some_and(|oldest| *oldest < settled) {
                    self.counters.shed_acks += std::mem::take(&mut pending.receipts).count() as u64;
                }
                self.keep_pace(now, &mut pending, has_restarted);
                let from = differing.partition_point(|(feeder, _)| *feeder < pending.feeder);
                let to = differing.partition_point(|(feeder, _)| *feeder <= pending.feeder);
                self.complete_batch(now, sent.peer, pending, compared_from, &differing[from..to]);
            }
        }
        while let Some(receipts) = self.backlogs.take_due(now) {
            self.ack_queue.push(receipts);
        }
        while let Some(sent) = self.replication.overdue(now) {
            self.counters.copies_unconfirmed += 1;
            sent.pending.iter().for_each(|pending| self.give_up(pending));
        }
    }

    /// Drops a saved commit's acks if they also name readings of the one before, and those may not be on two disks.
    fn keep_pace(
        &mut self,
        now: Mono,
        PendingAcks { feeder, receipts, .. }: &mut PendingAcks,
        has_restarted: bool,
    ) {
        let taking = self.feeders.taking(*feeder).zip(self.member.time(now));
        let follows = taking.is_some_and(|(owned, time)| owned.intake.pace.on_saved(receipts, time));
        if receipts.rests_on.is_some() && (has_restarted || !follows) {
            self.counters.shed_acks += receipts.cancel() as u64;
        }
    }

    fn give_up(&mut self, pending: &PendingAcks) {
        self.counters.shed_acks += pending.receipts.count() as u64;
        if let Some(owned) = self.feeders.of(pending.feeder).role.as_owner() {
            owned.agreement.on_lost(pending.number, pending.totals.iter().map(|(window, _)| *window));
        }
    }

    fn complete_batch(
        &mut self,
        now: Mono,
        peer: u16,
        mut pending: PendingAcks,
        compared_from: Window,
        differing: &[(FeederId, Mark)],
    ) {
        let feeder = pending.feeder;
        let differs =
            |window: Window| differing.binary_search_by_key(&window, |(_, mark)| mark.window).is_ok();
        let floor = self.feeders.floor().max(compared_from);
        let Feeder { role, ledger, withheld, .. } = self.feeders.of(feeder);
        for &(window, totals) in
            pending.totals.iter().filter(|(window, _)| *window >= floor && !differs(*window))
        {
            withheld.on_published(window, totals.readings);
            if ledger.entry(window).publish(totals) {
                self.publisher.publish(FeederWindow { feeder, window, totals });
            }
        }
        // A later commit, with another copy, may have published them already.
        for (window, totals) in pending.totals.iter().filter(|_| pending.receipts.readings > 0) {
            let is_published =
                ledger.get(*window).is_some_and(|it| it.published_readings() >= totals.readings);
            if differs(*window) && pending.fresh.binary_search(window).is_ok() && !is_published {
                withheld.on_acked(now, *window, totals.readings);
            }
        }
        let is_owner = role.as_owner().is_some();
        if let Some(owned) = role.taking_mut().filter(|owned| owned.placement.copy == peer) {
            // A window that has grown since the batch left, or may be about to, stays unsettled if it was.
            let uniting = self.log.uniting(feeder);
            for &(window, totals) in &pending.totals {
                let is_as_sent =
                    ledger.mark(window).readings == totals.readings && !uniting.contains(&window);
                if window < floor || !differs(window) && is_as_sent {
                    owned.agreement.settle(window);
                }
            }
            // A former owner leaves the comparing to its successor, but for the windows that it has yet to publish.
            for (_, theirs) in differing.iter().filter(|(_, it)| is_owner || withheld.contains(it.window)) {
                owned.agreement.unsettle([theirs.window]);
                let sent = pending.totals.binary_search_by_key(&theirs.window, |(window, _)| *window);
                if theirs.readings >= sent.map_or(0, |index| pending.totals[index].1.readings).max(1) {
                    self.fetcher.want_window(peer, feeder, theirs.window);
                }
            }
            owned.agreement.on_saved(pending.number);
        }
        let drafted = pending.receipts.count();
        pending.receipts.confirm(|window| window < floor || differs(window));
        self.counters.shed_acks += (drafted - pending.receipts.count()) as u64;
        if let Some(time) = self.member.time(now) {
            let oldest = pending.fresh.first().copied();
            self.backlogs.on_saved((now, time.window()), (peer, feeder), oldest, &mut pending.receipts);
        }
        if let Some(summaries) = self.feeders.taking(feeder).map(|it| &mut it.intake.summaries) {
            pending.receipts.withheld.iter().for_each(|it| summaries.on_withheld(*it..=*it, None));
            self.backlogs
                .untold(feeder)
                .for_each(|(stretches, seats)| summaries.on_withheld(stretches, Some(seats)));
        }
        self.ack_queue.push(pending.receipts);
    }
}
