//! The gateway's state machine. It owns no socket, clock or disk.

mod commit;
mod copy;
mod enrolment;
mod frames;
mod lane;
mod placement;
mod recalls;
mod register;
mod report;
mod reseating;
mod rhythm;
mod sealed;
mod successor_notes;

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::catalogue::{FileId, Seal, settled_before};
use nordlicht_core::folder::{FolderDuty, FolderSeen};
use nordlicht_core::member::Member;
use nordlicht_core::message::census::CensusMessage;
use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::message::member::{Gathered, MemberMessage, Report};
use nordlicht_core::message::power::PowerMessage;
use nordlicht_core::message::query::BlockId;
use nordlicht_core::message::roster::RosterAnswer;
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeId, Outbox, Role, Roster};
use nordlicht_wire::MasterKeys;

use self::rhythm::{BEATS_A_SECOND, Beat, ROUND, Rhythm};
use crate::budget::Budget;
use crate::counters::Counters;
use crate::disk::health::{DiskHealth, Trouble};
use crate::disk::log::Log;
use crate::disk::sealed::{Files, Outcome, Task};
use crate::disk::{Done, FoundLog, Read, Write};
use crate::feeder::Feeders;
use crate::intake::pool::{MOST_WORKERS, Worker};
use crate::intake::seats::Seating;
use crate::live::LiveView;
use crate::live::publisher::Publisher;
use crate::replication::backlogs::Backlogs;
use crate::replication::doubt::Doubt;
use crate::replication::fetcher::Fetcher;
use crate::replication::formers::Formers;
use crate::replication::offers::Offers;
use crate::replication::receipts::{AckQueue, Replies};
use crate::replication::{OVERDUE, Replication};
use crate::reserve::Need;
use crate::saved_roster::{SavedRoster, Standing};
use crate::workload::Workload;

/// One step of work commits about so many readings on each thread. A feeder counts as many more as the second says.
const READINGS_IN_A_STEP: [usize; 2] = [16_000, 100];

/// Its driver gives it datagrams ([`Self::on_datagrams`]), messages ([`Self::on_message`]), the disk's results
/// ([`Self::on_done`]) and the time ([`Self::tick`]). It calls [`Self::work`] until nothing is left, and hands
/// [`Self::take_disk_work`] to the disk's threads. It calls [`Self::use_spare_time`] before it rests. [`crate::turns`] says in which order.
///
/// No ack or total leaves before its readings are fsynced here and on another gateway.
pub struct Gateway {
    me: NodeId,
    master: MasterKeys,
    member: Member,
    live: LiveView,
    saved_roster: SavedRoster,
    /// The map and roster that the feeders' roles and intakes follow. The roster has only saved tables.
    view: Option<(Arc<ClusterMap>, Arc<Roster>)>,
    feeders: Feeders,
    workers: Vec<Worker>,
    log: Log,
    disk: DiskHealth,
    reads: Vec<Read>,
    recalls: recalls::Recalls,
    replication: Replication,
    ack_queue: AckQueue,
    backlogs: Backlogs,
    publisher: Publisher,
    fetcher: Fetcher,
    /// The blocks that each gateway has named for its next query, with the id of that.
    held: BTreeMap<NodeId, (u64, Vec<BlockId>)>,
    offers: Offers,
    /// The last offers that were taken whole, of at most two boots of each gateway.
    gathered: Vec<Gathered>,
    formers: Formers,
    files: Files,
    /// It belongs to the jobs that come next.
    to_make_up: Vec<(FileId, Seal)>,
    seating: Seating,
    pub(crate) workload: Workload,
    lane: lane::Lane,
    counters: Counters,
    doubt: Doubt,
    /// Counts up from a random number: nonces of routes.
    unique: u128,
    rhythm: Rhythm,
    reported: Mono,
    pub(crate) need: Need,
}

impl Gateway {
    /// `random` must be fresh at each start. `feeders` and `log` come from the log as it was found.
    pub fn new(
        me: NodeId,
        coordinators: Vec<NodeId>,
        master: impl Into<MasterKeys>,
        random: u128,
        feeders: Feeders,
        log: FoundLog,
    ) -> Self {
        let (boot, log) = ((random >> 64) as u64, Log::new(log));
        let saved_until = feeders.end().max(log.trimmed_at());
        Self {
            me,
            master: master.into(),
            member: Member::new(me, coordinators, boot).having_saved(saved_until, feeders.witnesses()),
            live: LiveView::new(),
            saved_roster: SavedRoster::default(),
            view: None,
            feeders,
            workers: vec![Worker { unique: random as u64, ..Worker::default() }],
            log,
            disk: DiskHealth::default(),
            reads: Vec::new(),
            recalls: recalls::Recalls::default(),
            replication: Replication::new(boot),
            ack_queue: AckQueue::default(),
            backlogs: Backlogs::default(),
            publisher: Publisher::new(me, boot),
            fetcher: Fetcher::new(boot),
            held: BTreeMap::new(),
            gathered: Vec::new(),
            formers: Formers::default(),
            files: Files::new(boot),
            to_make_up: Vec::new(),
            offers: Offers::new(boot),
            seating: Seating::default(),
            workload: Workload::default(),
            lane: lane::Lane::default(),
            counters: Counters::default(),
            doubt: Doubt::new(me, boot),
            unique: random,
            rhythm: Rhythm::new(me.index),
            reported: Mono(0),
            need: Need::default(),
        }
    }

    /// Lets it use up to four threads under load, the caller's and those of rayon's global pool.
    pub fn set_threads(&mut self, threads: usize) {
        let mut unique = self.workers[0].unique;
        self.workers.resize_with(threads.clamp(1, MOST_WORKERS), || {
            unique = unique.wrapping_add((1 << 40) / MOST_WORKERS as u64);
            Worker { unique, ..Worker::default() }
        });
    }

    pub fn map(&self) -> Option<&Arc<ClusterMap>> {
        self.member.map()
    }

    /// See [`Member::on_folder`].
    pub fn on_folder(&mut self, seen: FolderSeen) -> Option<FolderDuty> {
        self.member.on_folder(seen)
    }

    pub fn on_message(&mut self, now: Mono, from: NodeId, message: Message, out: &mut Outbox) {
        match (from.role, message) {
            (
                Role::Coordinator,
                Message::Member(MemberMessage::Roster {
                    answer: RosterAnswer::Histories(version, all), ..
                }),
            ) => {
                self.seating.misseated.on_histories(version, all);
            }
            (Role::Gateway, Message::Member(MemberMessage::AskRoster { version, question, .. })) => {
                self.answer_about_seats(from, version, question, out)
            }
            (
                Role::Gateway,
                Message::Member(MemberMessage::Roster {
                    answer: RosterAnswer::Histories(version, all), ..
                }),
            ) => self.seating.misseated.on_hints(version, all),
            (Role::Coordinator, Message::Recovery(message)) => {
                let newest = self.member.roster().map(|roster| roster.version);
                self.saved_roster.on_message(from, message, newest, out);
            }
            (_, Message::Member(message)) => self.member.on_message(now, from, message, out),
            (Role::Aggregator, Message::Windows(message)) => self.publisher.on_message(now, from, &message),
            (Role::Aggregator, Message::Power(PowerMessage::Repeat { region, windows })) => {
                self.live.repeat_power(from, region, windows, out);
            }
            (Role::Aggregator, Message::Control(ControlMessage::LacksLoads)) => {
                self.live.on_lacking_loads(from)
            }
            (Role::Gateway, Message::Power(PowerMessage::Silent { feeder, seats })) => {
                self.feeders.of(feeder).notes.on_told(now, seats);
            }
            (Role::Relay, Message::Census(CensusMessage::Excerpts { asked, feeders })) => {
                self.on_excerpts(now, from.index, asked, &feeders);
            }
            (_, Message::Sealed(message)) => self.on_sealed_message(now, from, message, out),
            (_, Message::Enrolment(message)) => self.seating.vouching.on_message(from, message),
            (Role::Gateway, Message::Copy(message)) => self.on_copy_message(now, from, message, out),
            (Role::Gateway, Message::Query(_)) if !self.saved_roster.fits() => {}
            (Role::Gateway | Role::Aggregator, Message::Query(message)) => {
                self.on_query(now, from, message, out)
            }
            _ => {}
        }
        self.release_acks(now, out);
    }

    /// Takes the result of a write or read.
    pub fn on_done(&mut self, now: Mono, done: Done, out: &mut Outbox) {
        match done {
            Done::Uniting => self.log.on_uniting(now),
            Done::United(gains) => {
                self.log.on_united(now);
                gains.iter().for_each(|gain| self.on_gain(now, gain));
            }
            Done::Written(state) => {
                if state.damaged > self.log.state.damaged {
                    tracing::error!("found damaged blocks in the log; fetching them from their other copies");
                    self.fetcher.forget();
                    self.doubt.on_damage();
                }
                self.log.on_written(now, state);
                self.release_acks(now, out);
            }
            Done::Looked { works } => self.disk.on_looked(works),
            Done::Send(to, message) => out.send(to, message),
            Done::Files(Outcome::LoadedRoster(found)) => {
                self.saved_roster.on_loaded(now, found, &mut self.member)
            }
            Done::Files(Outcome::SavedRoster(version, saving)) => {
                self.saved_roster.on_saving(now, version, saving)
            }
            Done::Files(outcome) => self.files.on_outcome(now, outcome, out),
            Done::Compared { from, purpose, differing } => {
                self.on_compared(now, from, purpose, &differing, out)
            }
            Done::Recalled(all) => self.on_recalled(all),
        }
    }

    /// Call it after messages, and no later than [`Self::due`].
    /// `add_counters` completes a report with what only the driver knows.
    pub fn tick(&mut self, now: Mono, add_counters: impl FnOnce(&mut Report), out: &mut Outbox) {
        self.member.tick(now, out);
        self.saved_roster.tick(now, &self.member, !self.files.stamp.unreadable, &mut self.files.tasks, out);
        let Some(time) = self.member.time(now) else { return };
        self.follow_map(now, time);
        if self.view.is_none() {
            return;
        }
        self.follow_enrolments(now, out);
        if now >= self.rhythm.due {
            self.beat(now, time, out);
        }
        if self.member.report_due(now) {
            let mut report = self.report(now, time);
            add_counters(&mut report);
            self.member.report(now, report, out);
        }
    }

    /// When [`Self::tick`] next has work, if no message comes.
    pub(crate) fn due(&self, now: Mono) -> Mono {
        let beats = self.view.is_some() && self.member.time(now).is_some();
        if beats { self.rhythm.due } else { now + rhythm::BEAT / 5 }
    }

    /// Does one short piece of deferred work. False when there is none.
    pub fn work(&mut self, now: Mono, replies: &mut impl Replies, out: &mut Outbox) -> bool {
        let Some(time) = self.member.time(now) else { return false };
        // A commit can make more acks than one burst sends. If the two took turns, an overload would ack ever less.
        if self.ack_queue.send_some(replies, &mut self.counters) {
            return true;
        }
        self.turn_away(now, replies);
        self.reseat(now, time, replies, out);
        // A large enrolment has seconds of keys to derive, so commits take turns with it.
        let enrolled = self.enrol_next();
        if !self.rhythm.to_commit.is_empty() {
            let (mut left, mut feeders) =
                (READINGS_IN_A_STEP[0] * self.workers_for(MOST_WORKERS), Vec::new());
            while let Some(&feeder) = self.rhythm.to_commit.front().filter(|_| left > 0) {
                if self.has_old_to_take(feeder, time) {
                    if !feeders.is_empty() {
                        break;
                    } else if self.take_for_commit(feeder, time) {
                        return true;
                    }
                }
                self.rhythm.to_commit.pop_front();
                self.follow_turn(feeder, time);
                let readings = self.feeders.taking(feeder).map_or(0, |owned| owned.intake.cells.len());
                left = left.saturating_sub(readings + READINGS_IN_A_STEP[1]);
                feeders.push(feeder);
            }
            feeders.sort_unstable();
            self.commit(&feeders, time);
        } else if self.rhythm.batches_due {
            self.send_batches(now, out);
        } else {
            return enrolled;
        }
        true
    }

    /// Whether what it has taken comes before any more: it can't take all anyway, or a full commit has waited for two beats.
    pub(crate) fn must_finish_first(&mut self) -> bool {
        if self.workload.is_flooded() {
            return true;
        }
        let oldest = self.rhythm.to_commit.front().and_then(|feeder| self.feeders.taking(*feeder));
        oldest.is_some_and(|owned| {
            self.rhythm.beats >= owned.last_commit + 2 && owned.intake.cells.len() >= 2 * owned.intake.seats()
        })
    }

    /// Some of its log's files were deleted from outside. It acks nothing more, and has to be started again.
    pub fn has_lost_its_log(&self) -> bool {
        self.log.state.vanished
    }

    /// Writes for the log, in order, reads, and tasks for sealed files. Each result goes to [`Self::on_done`].
    pub fn take_disk_work(&mut self) -> (Vec<Write>, Vec<Read>, Vec<Task>) {
        // The writer has nothing to do before a commit, so it isn't woken for less.
        let ready =
            self.log.writes.iter().rposition(|write| !matches!(write, Write::Append(_) | Write::Unite(..)));
        let writes = self.log.writes.drain(..ready.map_or(0, |last| last + 1)).collect();
        (writes, std::mem::take(&mut self.reads), std::mem::take(&mut self.files.tasks))
    }

    /// Call it after each turn.
    pub fn limit_side_work(&self, budget: &Budget) {
        budget.follow(self.workload.account.ran, self.workload.is_short_of_cores());
    }

    /// What its [`crate::live::PowerFiles`] are to do. Until the first call it takes it that there are none.
    pub(crate) fn take_power_jobs(&mut self) -> Vec<crate::live::PowerJob> {
        self.live.take_jobs()
    }

    /// Tells the coordinators that this gateway is stopping, so that its feeders move at once.
    pub fn leave(&mut self, out: &mut Outbox) {
        self.member.leave(out);
    }

    fn beat(&mut self, now: Mono, time: ClusterTime, out: &mut Outbox) {
        let Beat { since_last, phase } = self.rhythm.beat(now, time, self.workload.load());
        // Readings may have waited in an intake until their windows are due to be final. No word may pass over them.
        if since_last > OVERDUE {
            self.compare_again(|_| true);
        }
        // Commits that an overloaded gateway has not got round to must not hold back those that it has.
        if self.rhythm.batches_due {
            self.send_batches(now, out);
        }
        if let (Some(_), Some((_, roster))) = (phase, &self.view) {
            self.feeders.preload_beat(roster);
        }
        self.read_registers(now, phase.is_some(), out);
        if let Some(phase) = phase {
            self.pass_notes(now, time, out);
            self.send_loads(time, out);
            self.send_power(time, out);
            self.end_handovers(time);
            self.queue_commits(phase);
        }
        self.rhythm.batches_due = true;
        self.recall();

        self.workload.beat();
        self.tend_lane(time);
        self.seating.strays.tick();
        if let Some((map, _)) = &self.view {
            self.doubt.tick(now, map, out);
        }
        self.release_acks(now, out);
        if phase.is_some() {
            let watermark = self.watermark(now, time);
            self.publisher.tick(&self.feeders, &watermark, |to| self.member.made(now, to), out);
        }
        // Without spare time, repairs get a page in each beat.
        self.fetch(now, 1, out);
        self.make_offers(now);
        self.watch_disk(now, time);
        self.files.tick(now, &self.log, out);
        self.feeders.raise_floor(settled_before(time.window()));
        if self.rhythm.beats.is_multiple_of(BEATS_A_SECOND) {
            self.log.writes.push(Write::Maintain(time.window()));
            self.feeders.sweep(now);
        }
    }

    fn watch_disk(&mut self, now: Mono, time: ClusterTime) {
        self.reads.extend(self.disk.beat(now));
        // Its files would have the cluster seal, and so drop, time that is yet to come.
        let unreadable = self.disk.is_unreadable() || self.log.state.unreadable;
        let trouble = Trouble::of(unreadable, self.log.is_ahead(time), self.member.time_is_sure()).or((self
            .saved_roster
            .standing
            == Standing::Foreign)
            .then_some(Trouble::ForeignRoster));
        self.files.stamp.unreadable = trouble.is_some();
        match (std::mem::replace(&mut self.disk.trouble, trouble), trouble) {
            (old, Some(new)) if old != trouble => tracing::error!("{}", new.advice()),
            (Some(_), None) => tracing::info!("the disk is of use again"),
            _ => {}
        }
    }

    fn queue_commits(&mut self, phase: u64) {
        for role in self.feeders.taking_roles() {
            // A change of phase must not make acks late, and a gateway that hands over may be about to stop.
            let longest = if role.handing_over_since().is_some() { ROUND / 4 } else { ROUND };
            let Some(owned) = role.taking_mut() else { continue };
            let is_due = self.rhythm.phase_of([self.me.index, owned.placement.copy], owned.rank) == phase
                || self.rhythm.beats - owned.last_commit >= longest;
            if is_due && !self.rhythm.to_commit.contains(&owned.feeder) {
                owned.last_commit = self.rhythm.beats;
                self.rhythm.to_commit.push_back(owned.feeder);
            }
        }
    }

    pub(crate) fn uses_threads(&self) -> bool {
        self.workers_for(MOST_WORKERS) > 1
    }

    /// How many threads to use for work that could keep `wanted` busy.
    fn workers_for(&self, wanted: usize) -> usize {
        if self.workload.wants_threads() { wanted.clamp(1, self.workers.len()) } else { 1 }
    }

    fn next_unique(&mut self) -> u128 {
        self.unique = self.unique.wrapping_add(1);
        self.unique
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use nordlicht_core::message::lease::Stamp;
    use nordlicht_core::message::member::Echo;
    use nordlicht_wire::{Ack, Key};

    use super::*;
    use crate::replication::receipts::{Receipt, Receipts};

    struct Sent(u64);

    impl Replies for Sent {
        fn reply(&mut self, _: SocketAddr, _: &[u8]) {
            self.0 += 1;
        }
    }

    #[test]
    fn no_commit_begins_while_acks_wait_and_none_counts_as_sent_before_it_is() {
        let (me, coordinator, now) = (Role::Gateway.node(0), Role::Coordinator.node(0), Mono(0));
        let (feeders, log, mut out) = Default::default();
        let mut gateway =
            Gateway::new(me, vec![coordinator], nordlicht_wire::MasterKey([7; 32]), 0, feeders, log);
        let echo = Echo {
            boot: 0,
            sent: now,
            time: Some(ClusterTime(1)),
            stamp: Stamp { boot: 0, clock: now },
            map_version: 0,
        };
        gateway.on_message(now, coordinator, Message::Member(MemberMessage::Echo(echo)), &mut out);
        for _ in 0..3 {
            let sources = vec![([127, 0, 0, 1], 1).into()];
            let mut receipts = Receipts { sources, named: 5000, ..Receipts::default() };
            (0..5000).for_each(|_| {
                receipts.acks.push(Receipt { source: 0, draft: [0; Ack::LEN], key: Key([0; 16]) })
            });
            gateway.ack_queue.push(receipts);
        }
        gateway.rhythm.to_commit.push_back(0);
        let mut sent = Sent(0);
        while gateway.work(now, &mut sent, &mut out) {
            assert!(
                gateway.counters.readings_acked <= sent.0
                    && (gateway.rhythm.commits == 0 || sent.0 == 15_000)
            );
        }
        assert_eq!((gateway.counters.readings_acked, gateway.rhythm.commits), (15_000, 1));
    }
}
