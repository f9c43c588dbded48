//! Readings that come from other gateways: the copy's side of a commit, and repairs.

use bytes::Bytes;
use nordlicht_core::catalogue::settled_before;
use nordlicht_core::message::copy::{Batch, Comparison, CopyMessage, Purpose, SpanMark};
use nordlicht_core::message::member::Gathered;
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role};
use nordlicht_store::{Block, Gain, Span};
use nordlicht_wire::{FeederId, Window};

use super::Gateway;
use crate::disk::Read;
use crate::disk::lacking::Lacking;
use crate::feeder::{Feeder, Merged};
use crate::replication::offers::Scope;

/// How far the clock of the coordinator that orders a sealing may be ahead of this one.
const AHEAD_WINDOWS: u64 = 10;

fn parse(blocks: impl IntoIterator<Item = Bytes>) -> Option<Vec<Block>> {
    blocks.into_iter().map(|bytes| Block::parse(bytes).ok()).collect()
}

impl Gateway {
    pub(super) fn on_copy_message(
        &mut self,
        now: Mono,
        from: NodeId,
        message: CopyMessage,
        out: &mut Outbox,
    ) {
        match message {
            CopyMessage::Copy { id, boot, batches } => {
                match self.save_batches(now, (from.index, boot), batches) {
                    Some(comparison) => {
                        self.replication.answer_after(self.log.barrier(), from, id, comparison)
                    }
                    None => self.counters.copies_rejected += 1,
                }
                if self.rhythm.syncs_after_copying() {
                    self.log.commit(now);
                }
            }
            CopyMessage::Copied { id, comparison } => {
                self.replication.on_copied(from.index, id, comparison);
            }
            CopyMessage::Summarize { id, boot, feeders, windows } => {
                let settled =
                    self.member.time(now).map(|time| settled_before(time.window().plus(AHEAD_WINDOWS)));
                if boot == self.files.stamp.boot && settled >= Some(windows.end) {
                    self.reads.push(Read::Offer {
                        to: from,
                        purpose: Purpose::Seal { attempt: id },
                        feeders,
                        windows,
                    });
                }
            }
            CopyMessage::Offer { purpose, spans } => self.reads.push(Read::Compare { from, purpose, spans }),
            CopyMessage::Taken { id } => self.offers.on_taken(from.index, id),
            CopyMessage::Doubt { id, damaged } => {
                if self.view.is_none() {
                    return;
                }
                if self.doubt.on_doubt(from.index, id) {
                    self.return_notes(from.index, out);
                    self.fetcher.forget_source(from.index);
                    self.compare_again(|copy| copy == from.index);
                    self.offers.plan(from.index, if damaged { Scope::Shared } else { Scope::Former });
                }
                // The answer tells a damaged owner that it has all its readings back.
                if !damaged || self.offers.owed(from.index) != Some(Scope::Shared) {
                    out.send(from, Message::Copy(CopyMessage::Doubted { id }));
                }
            }
            CopyMessage::Doubted { id } => self.doubt.on_answer(from.index, id),
        }
    }

    /// `None` if it can't save everything.
    fn save_batches(
        &mut self,
        now: Mono,
        (owner, boot): (u16, u64),
        batches: Vec<Batch>,
    ) -> Option<Comparison> {
        let (floor, mut differing) = (self.feeders.floor(), Vec::new());
        if let Some(time) = self.member.time(now) {
            self.feeders.preload_commits(batches.iter().map(|it| it.feeder), time.window());
        }
        let (vouched, mut refused) = (self.vouch(now, &batches), Vec::new());
        batches.iter().for_each(|it| self.feeders.of(it.feeder).catching_up.on_batch(now, boot, it));
        for batch in batches {
            let blocks = parse(batch.blocks.iter().cloned())?;
            let has_roster = blocks.iter().all(|block| self.has_roster_for(block));
            let placed = self.view.as_ref().and_then(|(map, _)| map.placement(batch.feeder));
            let Feeder { cutoff, unshared, .. } = self.feeders.of(batch.feeder);
            if !cutoff.admits(now, ([owner, self.me.index], batch.epoch), placed) || !has_roster {
                refused.push(batch.feeder);
                continue;
            }
            let newest_owner = unshared.on_batch(now, owner, &batch);
            let Batch { feeder, marks, complete_from, .. } = batch;
            self.save_blocks(now, owner, blocks, false)?;
            let (Feeder { ledger, unshared, .. }, uniting) =
                (self.feeders.of(feeder), self.log.uniting(feeder));
            for theirs in marks.iter().filter(|mark| mark.window >= floor) {
                let ours = ledger.mark(theirs.window);
                if ours != *theirs {
                    differing.push((feeder, ours));
                    if ours.readings <= theirs.readings {
                        self.fetcher.want_window(owner, feeder, theirs.window);
                    }
                } else if newest_owner && !uniting.contains(&ours.window) {
                    unshared.windows.remove(&ours.window);
                }
            }
            let held =
                complete_from.into_iter().flat_map(|first| ledger.since(first)).map(|(window, _)| window);
            let held = held.chain(unshared.windows.iter().copied().filter(|_| complete_from.is_none()));
            let unlisted = held.filter(|window| marks.binary_search_by_key(window, |it| it.window).is_err());
            differing.extend(unlisted.map(|window| (feeder, ledger.mark(window))));
        }
        refused.sort_unstable();
        Some(Comparison { boot: self.files.stamp.boot, from: floor, differing, refused, ..vouched })
    }

    /// Adds what is new in these blocks to the ledgers and the log. Nobody waits for `fetched` ones.
    /// Returns the feeder and the number of readings of each.
    fn save_blocks(
        &mut self,
        now: Mono,
        sender: u16,
        blocks: Vec<Block>,
        fetched: bool,
    ) -> Option<Vec<(FeederId, u32)>> {
        let time = self.member.time(now).filter(|_| self.view.is_some() && !self.log.is_behind())?;
        let mut saved = Vec::with_capacity(blocks.len());
        for block in blocks {
            saved.push((block.feeder(), block.readings()));
            // The log would drop it. But a commit that is confirmed is acked, and what both ledgers list is published.
            match block.windows().start < self.log.state.trimmed {
                true if fetched => continue,
                true => return None,
                false => {}
            }
            let feeder = block.feeder();
            if block.span().windows().start < self.feeders.floor() {
                self.log.unite(block.clone());
                continue;
            }
            self.pass_on(sender, feeder, block.planes().map(|plane| plane.window));
            let Feeder { role, ledger, .. } = self.feeders.of(feeder);
            let Merged { new, overlaps } = ledger.merge(&block);
            if let Some((owned, new)) = role.as_owner().zip(new.as_ref()).filter(|_| !fetched) {
                owned.forward(sender, new);
            }
            if let Some((owned, new)) = role.taking_mut().zip(new.as_ref()) {
                self.counters.readings_summed += owned.intake.summaries.add_block(new, ledger);
            }
            new.into_iter().for_each(|new| self.log.append(new));
            if overlaps {
                self.commit_intake(feeder, time);
                self.log.unite(block);
            }
        }
        Some(saved)
    }

    /// The log has got readings for slots that the ledger had as taken: second ones, or ones that damage had cost it.
    pub(super) fn on_gain(&mut self, now: Mono, gain: &Gain) {
        if gain.windows.first() >= Some(&self.feeders.floor()) {
            self.member.time(now).inspect(|time| self.commit_intake(gain.feeder, *time));
            self.feeders.of(gain.feeder).ledger.recount(gain, self.log.unsaved(gain.feeder));
            self.pass_on(self.me.index, gain.feeder, gain.windows.iter().copied());
        }
    }

    fn pass_on(&mut self, sender: u16, feeder: FeederId, windows: impl Iterator<Item = Window> + Clone) {
        self.feeders.of(feeder).on_readings(sender, windows);
        if self.map().and_then(|map| map.placement(feeder)).is_some_and(|it| it.owner != sender) {
            self.offer_to_owner(feeder);
        }
    }

    pub(super) fn on_query(&mut self, now: Mono, from: NodeId, message: QueryMessage, out: &mut Outbox) {
        match message {
            QueryMessage::Held { id, blocks } => drop(self.held.insert(from, (id, blocks))),
            // An export that lacks readings asks every gateway that runs. No reader counts on this disk, since the catalogue
            // has not checked it.
            QueryMessage::Blocks { id, .. } if self.saved_roster.may_be_foreign() => {
                let empty = QueryMessage::Page { id, blocks: Vec::new(), origins: Vec::new(), next: None };
                out.send(from, Message::Query(empty));
            }
            QueryMessage::Blocks { id, feeders, windows, cursor, seat } => {
                let damaged = self.files.stamp.damaged;
                self.reads.push(match self.held.remove(&from).filter(|it| it.0 == id) {
                    Some((_, held)) => Read::Lacking(from, Lacking { id, feeders, windows, cursor, held }),
                    None => Read::Page { to: from, id, feeders, windows, cursor, seat, damaged },
                });
            }
            QueryMessage::Page { id, blocks, next, .. } if from.role == Role::Gateway => {
                self.on_page(now, (from.index, id), (blocks, Vec::new()), next);
            }
            QueryMessage::Lacking { id, blocks, left_out, next } if from.role == Role::Gateway => {
                self.on_page(now, (from.index, id), (blocks, left_out), next);
            }
            QueryMessage::Recount(question) if self.files.is_checked() => {
                self.reads.push(Read::Recount { to: from, question });
            }
            QueryMessage::Tail { id, question } if !self.saved_roster.may_be_foreign() => {
                self.reads.push(Read::Tail { to: from, id, boot: self.files.stamp.boot, question });
            }
            QueryMessage::AskContact { id, feeder, seat } => {
                let answer = match self.feeders.jobs([(feeder, ())].into_iter()).pop() {
                    Some((owned, ledger, ())) => {
                        let following = owned.intake.headrooms.following(seat as usize);
                        QueryMessage::Contact {
                            id,
                            contact: owned.intake.contacts.of(seat, ledger, following),
                        }
                    }
                    None => {
                        QueryMessage::Failed { id, cause: format!("feeder {feeder} is moving; try again") }
                    }
                };
                out.send(from, Message::Query(answer));
            }
            QueryMessage::Stamp { id } => {
                out.send(from, Message::Query(QueryMessage::Stamped { id, stamp: self.files.stamp }))
            }
            _ => {}
        }
    }

    fn on_page(
        &mut self,
        now: Mono,
        (source, id): (u16, u64),
        (blocks, left_out): (Vec<Bytes>, Vec<(FeederId, u32)>),
        next: Option<u64>,
    ) {
        let blocks = parse(blocks).filter(|blocks| blocks.iter().all(|block| self.has_roster_for(block)));
        let Some(saved) = blocks.and_then(|blocks| self.save_blocks(now, source, blocks, true)) else {
            return;
        };
        let readings: u64 = saved.iter().map(|it| u64::from(it.1)).sum();
        self.counters.blocks_fetched += saved.len() as u64;
        self.counters.readings_fetched += readings;
        self.workload.spare_steps += 1;
        self.log.commit_repairs(now);
        self.fetcher.on_page((source, id), &[saved, left_out].concat(), next);
        if !self.fetcher.awaits(source) {
            self.files.sealing.on_fetched(now, source);
        }
    }

    pub(super) fn on_compared(
        &mut self,
        now: Mono,
        from: NodeId,
        purpose: Purpose,
        differing: &[SpanMark],
        out: &mut Outbox,
    ) {
        let kept = differing.iter().filter(|mark| Span(mark.span).windows().start >= self.log.state.trimmed);
        let wanted = kept.filter(|mark| self.fetcher.want_span(from.index, **mark)).count();
        if let Purpose::Seal { attempt } = purpose {
            self.files.sealing.on_wanted(now, attempt, from.index, wanted);
        }
        match purpose {
            _ if wanted > 0 || self.log.state.failed => {}
            Purpose::HandOver { id, boot, map_version } => {
                // A late offer of an earlier boot must not put out that of the present one.
                let newest =
                    self.gathered.iter().rfind(|it| it.gateway == from.index && it.boot != boot).copied();
                let known = self.gathered.iter().find(|it| (it.gateway, it.boot) == (from.index, boot));
                let map_version = known.map_or(map_version, |known| known.map_version.max(map_version));
                self.gathered.retain(|it| it.gateway != from.index || Some(*it) == newest);
                self.gathered.push(Gathered { gateway: from.index, boot, map_version });
                self.formers.on_handed_over(from.index, map_version);
                out.send(from, Message::Copy(CopyMessage::Taken { id }));
            }
            Purpose::Seal { attempt } => self.files.sealing.on_gathered(attempt, from.index),
        }
    }

    /// Asks until so many `pages` are in flight.
    pub(super) fn fetch(&mut self, now: Mono, pages: usize, out: &mut Outbox) {
        if self.log.has_room_for_repairs() && self.saved_roster.fits() {
            // After damage, a ledger may list readings that the log has lost.
            let sound = |feeder| self.feeders.get(feeder).filter(|_| self.log.state.damaged == 0);
            let held = |feeder, span| sound(feeder).map_or(&[][..], |it| it.ledger.blocks(span));
            self.fetcher.ask(now, pages, held, out);
        }
    }
}
