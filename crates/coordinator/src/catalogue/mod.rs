//! Keeps the catalogue true and every reading in it on two disks: reports in, jobs and edits out.
//!
//! Every coordinator listens to the gateways, and only the leader acts. Each round does a bounded amount of work,
//! however long the history is, because this runs on the thread that fails feeders over.

mod comparisons;
pub(crate) mod gateways;
mod inventories;
mod mending;
mod repair;
mod retention;
mod sealing;
mod tenures;
mod uploads;

use std::collections::BTreeMap;
use std::time::Duration;

use comparisons::Comparisons;
use gateways::Gateways;
use inventories::{Inventories, Told};
use mending::Mending;
use nordlicht_core::catalogue::{Change, Edit, Miscount, Undone};
use nordlicht_core::message::member::{AgreedFrom, GatewayReport};
use nordlicht_core::message::sealed::{Jobs, SealedMessage};
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox, Role};
use nordlicht_state::{Cluster, Command, Format, RecoveryAction, RecoveryStep, State};
use nordlicht_wire::Window;
use repair::Repair;
pub use retention::Limits;
use retention::{LEAST_AGE, Retention};
use sealing::Sealing;

use crate::proposals::ProposalGate;
use crate::recovery::keepers::Keepers;
use crate::recovery::memos::Memos;
use crate::recovery::unwitnessed::LogEnds;
use crate::recovery::{missing, setbacks};

/// Of one gateway's unlisted files at a time.
const MOST_DESCRIBED: usize = 500;
const ROUND: Duration = Duration::from_millis(100);
/// Each step of sealing waits for a round.
const ROUND_WHILE_SEALING: Duration = Duration::from_millis(50);

/// What tests shrink, and of which operators may set all but the period.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    /// How long a gateway may be away before its sealed files are copied again.
    pub repair_after: Duration,
    /// The length of a period, a multiple of a span. One that is no longer than the horizon is whole with some pair.
    pub period_windows: u64,
    pub limits: Limits,
}

impl Default for Thresholds {
    fn default() -> Self {
        Self {
            repair_after: Duration::from_secs(600),
            period_windows: nordlicht_wire::HORIZON_WINDOWS,
            limits: Limits::default(),
        }
    }
}

impl Thresholds {
    /// The windows over which the sealing of a period of this `length` is spread. The last quarter is slack for a
    /// restart. A short retention leaves less, since the files have to be counted before they go.
    fn spread(&self, length: u64) -> u64 {
        let spare =
            |age: Duration| Window::of_ms(age.saturating_sub(LEAST_AGE).as_secs().saturating_mul(1000)).0;
        (length * 3 / 4).min(self.limits.age.map_or(u64::MAX, spare))
    }
}

fn lacking_miscounts(cluster: &Cluster, miscounts: Vec<Miscount>) -> Option<Change> {
    cluster.catalogue.lacking_undone(Undone { times: Vec::new(), miscounts }).map(Change::Undone)
}

pub struct History {
    thresholds: Thresholds,
    gateways: Gateways,
    comparisons: Comparisons,
    inventories: Inventories,
    memos: Memos,
    keepers: Keepers,
    log_ends: LogEnds,
    /// By the gateway that has told of it.
    overstays: BTreeMap<u16, Miscount>,
    /// The term in which the next four began their jobs.
    term: u64,
    sealing: Sealing,
    repair: Repair,
    mending: Mending,
    retention: Retention,
    next_round: Mono,
    pace: ProposalGate,
}

impl History {
    pub fn new(thresholds: Thresholds) -> Self {
        let (gateways, term, sealing, repair, next_round, pace) = Default::default();
        Self {
            thresholds,
            gateways,
            term,
            sealing,
            repair,
            mending: Mending::default(),
            comparisons: Comparisons::default(),
            inventories: Inventories::default(),
            memos: Memos::default(),
            keepers: Keepers::default(),
            log_ends: LogEnds::default(),
            overstays: BTreeMap::new(),
            retention: Retention::new(thresholds.limits),
            next_round,
            pace,
        }
    }

    pub fn on_cluster(&mut self, now: Mono, cluster: &Cluster) {
        self.gateways.on_cluster(now, cluster);
    }

    pub fn on_report(
        &mut self,
        now: Mono,
        gateway: u16,
        report: (&GatewayReport, AgreedFrom),
        cluster: &Cluster,
    ) {
        self.gateways.on_report(now, gateway, report, cluster);
    }

    pub fn on_aggregator(&mut self, aggregator: u16, disk_failed: bool) {
        self.keepers.on_report(aggregator, disk_failed);
    }

    pub fn on_message(&mut self, from: NodeId, message: SealedMessage, cluster: &Cluster, out: &mut Outbox) {
        match (from.role, message) {
            (Role::Gateway, SealedMessage::Progress(progress)) => {
                self.gateways.on_progress(from.index, *progress)
            }
            (
                Role::Gateway,
                SealedMessage::Inventory {
                    stamp,
                    files,
                    damaged,
                    kept_from,
                    memos,
                    had_log,
                    was_open_from,
                    holes,
                },
            ) => {
                self.memos.on_told(from, &memos);
                self.inventories.on_inventory(
                    from.index,
                    Told {
                        stamp,
                        damaged,
                        kept_from,
                        had_log,
                        had_memo: !memos.is_empty(),
                        was_open_from,
                        holes,
                    },
                );
                self.gateways.on_inventory(from.index, stamp, files);
            }
            (Role::Gateway, SealedMessage::Overstayed { feeders, windows }) => {
                let told = Miscount::overstay(feeders.clone(), windows.clone());
                if lacking_miscounts(cluster, vec![told.clone()]).is_some() {
                    self.overstays.insert(from.index, told);
                } else {
                    out.send(from, Message::Sealed(SealedMessage::Overstayed { feeders, windows }));
                }
            }
            (Role::Aggregator, SealedMessage::FetchCatalogue(after)) => {
                if let Some(update) = cluster.catalogue.update(after) {
                    out.send(from, Message::Sealed(SealedMessage::Catalogue(Box::new(update))));
                }
            }
            (Role::Aggregator, SealedMessage::ArchiveStock(stock, lists, undone)) => {
                self.retention.on_stock(stock, lists, undone)
            }
            (Role::Aggregator, SealedMessage::Comparison(comparison)) => {
                self.comparisons.on_comparison(comparison)
            }
            (Role::Aggregator, SealedMessage::Memos { saved, all }) => {
                self.memos.on_told(from, &all);
                self.keepers.on_answer(from.index, saved);
            }
            (Role::Aggregator, SealedMessage::ArchiveRecorded(version)) => {
                self.retention.uploads.on_recorded(self.next_round, version);
            }
            _ => {}
        }
    }

    /// The first step of a recovery, once the aggregators have told their memos. The leader doesn't hear the `silent` nodes.
    pub fn recall(
        &self,
        at: ClusterTime,
        (state, cluster): (&State, &Cluster),
        silent: &[NodeId],
    ) -> Option<Command> {
        self.keepers.have_answered(&self.memos, cluster, silent).then(|| {
            let action = RecoveryAction::Recall(self.memos.last_known(state, &cluster.catalogue));
            Command::Recover(RecoveryStep { basis: cluster.roster.version, at, action }.into())
        })
    }

    /// Call it at every tick of the leader. Returns what to propose. `past_readings` is later than `at` if that is
    /// tentative, and a gateway has later readings.
    pub fn lead(
        &mut self,
        now: Mono,
        (at, past_readings): (ClusterTime, ClusterTime),
        term: u64,
        (state, cluster): (&State, &Cluster),
        out: &mut Outbox,
    ) -> Option<Command> {
        if now < self.next_round {
            return None;
        }
        self.next_round = now + ROUND;
        if std::mem::replace(&mut self.term, term) != term {
            (self.sealing, self.repair, self.mending) = Default::default();
            self.retention.start_term();
        }
        if state.format >= Format::V6 {
            self.keepers.ask(now, &self.memos, (state, &cluster.map), out);
        }
        // Before the check of the gateway that has told of them, since orders wait for that.
        if let Some(command) = self.memos.undone_revocations(at, state, cluster) {
            return Some(command);
        }
        let catalogue = &cluster.catalogue;
        let mut changes = self.memos.changes(state, cluster);
        changes
            .extend(self.gateways.changes(at, cluster, |gateway, run| self.memos.was_refilled(gateway, run)));
        self.inventories.add_to(at.window(), catalogue, &mut changes);
        self.memos.note_replaced(state, catalogue, &mut changes);
        setbacks::plan(&self.memos, &self.gateways, (state, cluster), &mut changes);
        self.log_ends.note(&self.memos, |it| self.inventories.was_open_from(it), (state, cluster), &changes);
        let states = self.gateways.states(now, cluster, self.thresholds.repair_after);
        tenures::end_parted(cluster, &states, &mut changes);
        tenures::plan(past_readings, cluster, &states, &mut changes);
        // Files may have feeders and seats that the backup's roster lacks.
        if state.recovery().is_none() {
            changes.extend(self.memos.undone_enrolments(state, cluster));
            self.memos.update(
                at,
                (state, cluster),
                &self.log_ends,
                self.thresholds.limits.archive_after.is_some(),
            );
            let accepted = state.accepted_with_last_restore().iter();
            let accepted = accepted.map(|it| Miscount { windows: it.clone(), ..Miscount::default() });
            let overstays = std::mem::take(&mut self.overstays).into_values();
            changes.extend(lacking_miscounts(cluster, accepted.chain(overstays).collect()));
            sealing::adopt_unlisted(catalogue, &states, &mut changes);
            self.sealing.plan(at, self.thresholds, cluster, &states, &mut changes);
            if self.sealing.is_hurried(at, catalogue) {
                self.next_round = now + ROUND_WHILE_SEALING;
            }
            missing::plan(at, self.memos.archived(state, catalogue), catalogue, &mut changes);
            self.comparisons.plan(cluster, &mut changes);
            self.log_ends.plan(&self.memos, (state, cluster), &mut changes);
            let of_sealing = changes.len();
            self.repair.plan(now, self.thresholds.limits, cluster, &states, &mut changes);
            self.mending.plan((now, at), catalogue, &states, &mut changes);
            self.retention.plan((now, at), catalogue, &states, &mut changes);
            // Files stay where they are while a supplement is compared with them.
            for change in &mut changes[of_sealing..] {
                if let Change::Surplus { files, .. } = change {
                    files.retain(|file| !self.sealing.compares(*file));
                }
            }
            changes.retain(|change| !matches!(change, Change::Surplus { files, .. } if files.is_empty()));
        }
        for (gateway, state) in states.running() {
            let (disk, compared) = (catalogue.disks.get(&gateway), self.sealing.copies(gateway));
            let unlisted = disk.iter().flat_map(|disk| &disk.unlisted).take(MOST_DESCRIBED).copied();
            let mut jobs = Jobs {
                version: catalogue.version,
                // One that has run through a restore is checked again, with the same stamp.
                checked: disk.map(|disk| disk.stamp).filter(|_| !catalogue.is_unchecked(gateway)),
                kept_from: catalogue.kept_from,
                cut_until: catalogue.cut_until,
                trimmable: catalogue.trimmable(gateway),
                unlisted: unlisted.chain(catalogue.misfits(gateway)).collect(),
                abandoned: catalogue.abandoned_by(gateway),
                seals: self.sealing.jobs(at, gateway, catalogue),
                copies: if compared.is_empty() { self.repair.copies(gateway) } else { compared },
                uploads: self.retention.uploads.of(gateway),
                verifies: self.repair.shedding.verifies(gateway),
                salvage: None,
                deletes: disk.iter().flat_map(|disk| &disk.surplus).copied().collect(),
                recorded: repair::recorded(gateway, state, catalogue),
                memo: state.progress.and_then(|progress| self.memos.due(progress.memo)),
            };
            self.mending.add_to(now, gateway, &mut jobs);
            let lost = Vec::from_iter(jobs.seals.iter().filter_map(|job| Some((job.id, job.makes_up?))));
            if !lost.is_empty() {
                out.send(Role::Gateway.node(gateway), Message::Sealed(SealedMessage::MakeUp(lost)));
            }
            out.send(Role::Gateway.node(gateway), Message::Sealed(SealedMessage::Jobs(jobs.into())));
        }
        // Each change is worked out afresh in every round, so one that is not proposed now is not forgotten.
        let is_due = !changes.is_empty() && self.pace.take(now, catalogue.version);
        is_due.then_some(Command::Catalogue(Edit { basis: catalogue.version, at, changes }))
    }
}
