//! Has the gateways' logs sealed, each file by itself.
//!
//! Once a period is [cut](cuts), each gateway says which feeders its log has of it. A feeder's first file is written by
//! the two gateways that have most of it, after they have fetched what its other sources have, and is listed once their
//! seals agree. A gateway that took no part then writes a *supplement* alone: what its log has beyond the listed files,
//! which is usually nothing. A gateway trims a period from its log when all its own feeders are done.
//!
//! So an [`Attempt`] depends only on the gateways that have its feeders, and nothing else waits for it.

mod attempt;
mod backlog;
mod cuts;
mod sealers;

use std::collections::{BTreeMap, BTreeSet};

use attempt::{Attempt, GRACE_US, Standing};
use backlog::{Backlog, Taken};
pub use cuts::adopt_unlisted;
use nordlicht_core::catalogue::{Catalogue, Change, FileId, settled_before};
use nordlicht_core::message::sealed::{CopyJob, SealJob, Survey};
use nordlicht_core::ranges::overlap;
use nordlicht_core::{ClusterTime, Role};
use nordlicht_state::Cluster;
use nordlicht_wire::Window;
use sealers::Choice;

use super::Thresholds;
use super::gateways::States;

/// What one gateway is given to seal at a time.
const MOST_ATTEMPTS: usize = 16;
/// After a supplement has failed, so that its gateway forgets that.
const PAUSE_US: u64 = 1_000_000;

type Surveys<'a> = BTreeMap<u16, &'a Survey>;

/// What a plan rests on: the second, the catalogue's version, and how far each gateway has surveyed.
type Basis = (u64, u64, Vec<(u16, Window, Window)>);

#[derive(Default)]
pub struct Sealing {
    attempts: Vec<Attempt>,
    taken: Taken,
    /// Since when each gateway's survey has been out of date.
    late: BTreeMap<u16, ClusterTime>,
    /// Every gateway that runs has surveyed its log up to here, or has had its time.
    surveyed: Window,
    /// Those that have held up an attempt. They are done without where others will do, until they have caught up.
    ailing: BTreeSet<u16>,
    /// Until when each gateway is given no further supplement.
    paused: BTreeMap<u16, ClusterTime>,
    /// The last plan. Making one looks at every feeder, so it is kept while its basis stands.
    planned: Option<(Basis, Vec<Change>)>,
}

impl Sealing {
    /// Whether something waits for the next round.
    pub fn is_hurried(&self, at: ClusterTime, catalogue: &Catalogue) -> bool {
        self.surveyed < catalogue.cut_until
            || self.attempts.iter().any(|it| it.due <= at)
            || self.planned.as_ref().is_some_and(|(_, changes)| !changes.is_empty())
    }

    pub fn plan(
        &mut self,
        at: ClusterTime,
        thresholds: Thresholds,
        cluster: &Cluster,
        states: &States,
        changes: &mut Vec<Change>,
    ) {
        let (catalogue, period_windows) = (&cluster.catalogue, thresholds.period_windows);
        if catalogue.cuts.period_windows != period_windows {
            return changes.push(Change::Cut { until: catalogue.cut_until, period_windows });
        }
        self.review(at, catalogue, states);
        let surveys =
            states.all_present().filter_map(|(it, state, _)| Some((it, state.progress?.survey.as_ref()?)));
        let surveys: Surveys =
            surveys.filter(|(it, survey)| survey.trimmable <= catalogue.trimmable(*it)).collect();
        let reached = surveys.iter().map(|(gateway, it)| (*gateway, it.after, it.until));
        let basis = (at.ms() / 1000, catalogue.version, reached.collect());
        if self.planned.as_ref().is_none_or(|(known, _)| *known != basis) {
            self.planned = Some((basis, self.plan_anew(at, thresholds, cluster, states, surveys)));
        }
        // These go first, since a file that its sealer's log is trimmed for passes for accepted.
        let dead = catalogue.drafts.keys().filter(|id| self.attempts.iter().all(|it| it.id != **id));
        changes.extend(dead.copied().map(Change::Abandoned));
        for attempt in &self.attempts {
            let Attempt { id, sealers, feeders, sources, agreed, .. } = attempt;
            if agreed.is_some() {
                let (feeders, sources) =
                    (feeders.clone(), sources.keys().copied().filter(|_| attempt.has_all()).collect());
                changes.push(Change::Filed { windows: id.windows(), feeders, file: attempt.file(), sources });
                changes.extend(attempt.file().is_none().then_some(Change::Abandoned(*id)));
            } else if attempt.copies.is_empty() && !catalogue.drafts.contains_key(id) {
                changes.push(Change::Drafted { file: *id, sealers: sealers.clone() });
            }
        }
        changes.extend(self.planned.iter().flat_map(|(_, changes)| changes).cloned());
    }

    /// Ends the attempts that are done, or can't be.
    fn review(&mut self, at: ClusterTime, catalogue: &Catalogue, states: &States) {
        let (before, mut culprits) = (self.attempts.len(), BTreeSet::new());
        self.attempts.retain_mut(|attempt| {
            match attempt.review(at, &self.ailing, catalogue, states) {
                Standing::Open => return true,
                Standing::Done if !attempt.has_all() => {}
                Standing::Done => {
                    for (&source, &boot) in
                        attempt.sources.iter().filter(|it| !attempt.keepers.contains(it.0))
                    {
                        self.taken
                            .entry((source, boot, attempt.id.from))
                            .or_default()
                            .extend(&*attempt.feeders);
                    }
                }
                Standing::Failed(culprit) => match attempt.sealers[..] {
                    [alone] => _ = self.paused.insert(alone, ClusterTime(at.0 + PAUSE_US)),
                    _ => culprits.extend(culprit),
                },
            }
            false
        });
        for gateway in &culprits {
            tracing::warn!(gateway, "a gateway holds up sealing; trying without it");
        }
        self.ailing.extend(culprits);
        self.planned.take_if(|_| self.attempts.len() < before);
        self.ailing.retain(|it| catalogue.trimmable(*it) < catalogue.cut_until);
        self.paused.retain(|_, until| at < *until);
    }

    fn plan_anew(
        &mut self,
        at: ClusterTime,
        thresholds: Thresholds,
        cluster: &Cluster,
        states: &States,
        mut surveys: Surveys,
    ) -> Vec<Change> {
        let catalogue = &cluster.catalogue;
        let until = catalogue.cut_until.min(settled_before(at.window()));
        // The files that a gateway has yet to list may have what its log had.
        surveys.retain(|gateway, _| catalogue.disks[gateway].unlisted.is_empty());
        // Nothing that was found or done without a misfit speaks for all that its gateway has.
        let lacks_a_misfit = |gateway: &u16, survey: &mut &Survey| {
            let (asked, logged) = (&survey.described.0, &survey.logged);
            !catalogue
                .misfits(*gateway)
                .all(|id| asked.contains(&id) && logged.iter().any(|it| it.0 == id.windows()))
        };
        for (gateway, _) in surveys.extract_if(.., lacks_a_misfit) {
            self.taken.retain(|(of, ..), _| *of != gateway);
        }
        let mut current = surveys.clone();
        current.retain(|_, it| it.after == catalogue.cut_until && it.until >= until);
        let expected = self.expected(at, &current, states);
        let knows_every_file = expected.is_empty() && cuts::knows_every_file(&current, cluster, states);
        let mut changes = Vec::new();
        if expected.is_empty() {
            self.surveyed = until;
            changes = cuts::next(at, knows_every_file, &current, cluster, states).unwrap_or_default();
        }
        self.taken.retain(|(gateway, boot, from), _| {
            catalogue.disks.get(gateway).is_some_and(|disk| disk.stamp.boot == *boot)
                && catalogue.trimmable(*gateway) < catalogue.period_of(*from).end
        });
        let (backlog, pressed) = (Backlog::new(catalogue, &surveys, &self.taken), pressed(catalogue, states));
        let mut numbers = 0..;
        for (&(from, until), logged) in backlog.periods.iter().filter(|(it, _)| it.1 <= self.surveyed) {
            // The archive may have a period here, and a file with other bounds would shut it out.
            if overlap(&(from..until.min(catalogue.taken_over_until)), &catalogue.unaudited)
                && !catalogue.periods.begins_at(from)
            {
                continue;
            }
            let choice = Choice {
                at,
                windows: from..until,
                spread: thresholds.spread(until.0 - from.0),
                cluster,
                states,
                surveys: &surveys,
                expected: &expected,
                ailing: &self.ailing,
                paused: &self.paused,
                pressed: &pressed,
            };
            let mut busy = BTreeSet::new();
            for attempt in self.attempts.iter_mut().filter(|it| it.id.from == from) {
                attempt.due = attempt.due.min(choice.due(&attempt.feeders, attempt.sources.keys()));
                busy.extend(attempt.feeders.iter().copied());
            }
            for mut new in choice.attempts(logged, |feeder| !busy.contains(&feeder)) {
                let load = |sealer| self.attempts.iter().filter(|it| it.sealers.contains(sealer)).count();
                if new.sealers.iter().all(|sealer| load(sealer) < MOST_ATTEMPTS) {
                    new.id = FileId::new(from..until, at.ms(), numbers.next().expect("they don't end"));
                    self.attempts.push(new);
                }
            }
        }
        changes.extend(backlog.end_idle_tenures(self.surveyed, knows_every_file, self.attempts.iter()));
        changes.extend(backlog.trims(self.attempts.iter()));
        let until = backlog.first_unclaimed(&self.ailing).unwrap_or(Window::NEVER).min(self.surveyed);
        changes.extend(close(cluster, until));
        changes
    }

    /// The gateways whose surveys are awaited. Any that runs is for a while, since it may have readings that were never acked.
    fn expected(&mut self, at: ClusterTime, current: &Surveys, states: &States) -> BTreeSet<u16> {
        let late = states.running().filter(|(it, state)| !state.is_lost && !current.contains_key(it));
        self.late = late.map(|(it, _)| (it, self.late.get(&it).copied().unwrap_or(at))).collect();
        self.late.iter().filter(|(_, since)| at.0 < since.0 + GRACE_US).map(|(it, _)| *it).collect()
    }

    pub fn jobs(&self, at: ClusterTime, gateway: u16, catalogue: &Catalogue) -> Vec<SealJob> {
        let drafted = self.of(gateway).filter(|it| catalogue.drafts.contains_key(&it.id));
        drafted.map(|attempt| attempt.job(at, gateway)).collect()
    }

    /// The files that the gateway's supplements need.
    pub fn copies(&self, gateway: u16) -> Vec<CopyJob> {
        let all = self.of(gateway).flat_map(|it| &it.copies).rev();
        BTreeMap::from_iter(all.map(|job| (job.file, *job))).into_values().collect()
    }

    pub fn compares(&self, file: FileId) -> bool {
        self.attempts.iter().flat_map(|it| &it.without).any(|(id, _)| *id == file)
    }

    fn of(&self, sealer: u16) -> impl DoubleEndedIterator<Item = &Attempt> {
        self.attempts.iter().filter(move |it| it.sealers.contains(&sealer))
    }
}

/// The gateways for whose logs something waits: a doubt that only sealing ends, a drain, or a disk that needs the room.
fn pressed(catalogue: &Catalogue, states: &States) -> BTreeSet<u16> {
    let cut = Window(0)..catalogue.cut_until;
    let own = states.all_present().filter(|(gateway, state, report)| {
        state.is_draining || report.is_cramped || catalogue.is_uncompared(*gateway)
    });
    let doubted = cuts::doubts(catalogue).filter(|(_, windows)| overlap(windows, &cut)).map(|it| it.0);
    own.map(|it| it.0).chain(doubted).chain(catalogue.untracked_logs(&cut)).collect()
}

/// Closes what is sealed before `until`, and awaits nobody. Two gateways that have never shown their disks may have been
/// a pair before the founding.
fn close(Cluster { map, catalogue, .. }: &Cluster, until: Window) -> Option<Change> {
    let unseen = map.with_role(Role::Gateway).filter(|(it, _)| !catalogue.disks.contains_key(&it.index));
    let may_have_past = catalogue.inherited.is_none() && unseen.count() > 1;
    let within = if may_have_past { catalogue.founded.window() } else { Window(0) }..until;
    (catalogue.closable(&within) != *catalogue.closed).then_some(Change::Close(within))
}
