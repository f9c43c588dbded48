//! The memos that gateways and aggregators keep for the coordinators, so that a restore knows what it has undone.
//!
//! A memo has what a backup can't know, and readers need: which gateways have readings and in which folders, which of
//! their disks lack nothing, what was lost, which tokens were revoked, how far the roster had come, and how far files have
//! gone to an archive. Each history has a memo of its own, which replaces none of an earlier one. So the same backup can be
//! restored twice.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use nordlicht_core::catalogue::{
    Catalogue, Change, FileId, FormerLog, LogMark, Loss, Miscount, Recollection, Tenure, Undone,
};
use nordlicht_core::message::admin::Order;
use nordlicht_core::message::roster::LEAD_WINDOWS;
use nordlicht_core::message::sealed::{Memo, MemoId};
use nordlicht_core::token::has_expired;
use nordlicht_core::{ClusterTime, NodeId, Role};
use nordlicht_state::{Cluster, Command, Format, LastKnown, State};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};
use serde::{Deserialize, Serialize};

use super::unwitnessed::LogEnds;

/// A backup's end is by its coordinator's clock, and its log may have lagged.
pub const LAG_WINDOWS: u64 = HORIZON_WINDOWS;
/// Sealing is this far behind at most, unless it is held up.
const UNSEALED_WINDOWS: u64 = 3 * HORIZON_WINDOWS;
/// Between two searches for the files that have left the gateways.
const SEARCH_EVERY_MS: u64 = 1000;

/// It is stored in CBOR, so a further field needs only a default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Contents {
    founded: ClusterTime,
    /// With their sites, and whether they have saved readings.
    gateways: BTreeMap<u16, (String, bool)>,
    losses: Vec<Loss>,
    has_archive: bool,
    /// Those of earlier restores, whose own memos may be gone.
    #[serde(default)]
    miscounts: Vec<Miscount>,
    /// The newest files that only the archive has.
    #[serde(default)]
    archived: Vec<FileId>,
    #[serde(default)]
    late: BTreeSet<FileId>,
    /// By gateway: a run of the log that it had when all readings last had two copies.
    #[serde(default)]
    refilled: BTreeMap<u16, u64>,
    #[serde(default)]
    revoked_tokens: BTreeSet<u64>,
    /// By gateway: a run of the log that it has now. Whatever went with an earlier one is among the `losses`.
    #[serde(default)]
    logs: BTreeMap<u16, u64>,
    /// The gateways whose entries in `logs` are a backup's, or name no run that has saved anything.
    #[serde(default)]
    unproven_logs: BTreeSet<u16>,
    #[serde(default)]
    awaits_comparison: bool,
    #[serde(default)]
    last: LastKnown,
    /// The gateways without feeders, and how far their logs have come.
    #[serde(default)]
    idle: BTreeMap<u16, LogMark>,
    /// As the last restore has found them, while a log is lost or unheard since.
    #[serde(default)]
    log_ends: LogEnds,
}

#[derive(Serialize, Deserialize)]
struct Heading {
    id: MemoId,
    at: ClusterTime,
    map_version: u64,
}

impl Heading {
    /// Whether it may know more of the `undone` time than the log.
    fn tells_of(&self, undone: &Range<Window>, state: &State) -> bool {
        self.at.window() >= undone.start.minus(LAG_WINDOWS) && self.precedes_restore(undone, state)
    }

    /// A history that began in the `undone` time and is in the log has run on the restored state, at a tentative time or
    /// before a rollback was noticed.
    fn precedes_restore(&self, undone: &Range<Window>, state: &State) -> bool {
        let is_lost = |version| version > state.map_version() || state.history.has_skipped(version);
        let is_backups = self.id.history <= undone.start.end_ms() * 1000;
        self.at.window() < undone.end
            && self.id.history != state.history.began()
            && (is_backups || is_lost(self.id.history) || is_lost(self.map_version))
    }
}

#[derive(Default)]
pub struct Memos {
    /// The leader's.
    own: Option<(Memo, Contents)>,
    searched: ClusterTime,
    /// Those that nodes have handed back.
    told: BTreeMap<NodeId, Vec<(Heading, Contents)>>,
    /// Those of all of them.
    revoked_tokens: BTreeSet<u64>,
    /// The version of the memo that the recovered roster has last been found to agree with.
    roster_agrees_with: Option<u64>,
}

impl Memos {
    pub fn on_told(&mut self, node: NodeId, memos: &[Bytes]) {
        let read = |bytes: &Bytes| ciborium::from_reader(crate::checksummed::body(bytes)?).ok();
        self.told.insert(node, memos.iter().filter_map(read).collect());
        self.revoked_tokens.extend(self.told[&node].iter().flat_map(|(_, it)| &it.revoked_tokens));
    }

    pub fn has_any_from(&self, node: NodeId) -> bool {
        self.told.get(&node).is_some_and(|memos| !memos.is_empty())
    }

    /// What a node is to save, if it `has` another.
    pub fn due(&self, has: Option<MemoId>) -> Option<Memo> {
        self.own.as_ref().map(|(memo, ..)| memo).filter(|memo| Some(memo.id) != has).cloned()
    }

    /// Brings the leader's memo up to date. Only a leader that `may_archive` looks for archived files.
    pub fn update(
        &mut self,
        at: ClusterTime,
        (state, cluster): (&State, &Cluster),
        log_ends: &LogEnds,
        may_archive: bool,
    ) {
        let Cluster { map, catalogue, stocked, .. } = cluster;
        let last = self.own.as_ref().filter(|(memo, ..)| memo.id.history == state.history.began());
        let staying = map.with_role(Role::Gateway).filter(|(it, _)| !catalogue.had_left(it.index));
        let gateways = staying.map(|(it, info)| (it.index, (info.site.clone(), stocked.contains(&it.index))));
        let unknown = catalogue.unknown_logs().map(|(gateway, site)| (gateway, (site.to_owned(), true)));
        let archived = match last.filter(|_| self.searched.ms().abs_diff(at.ms()) < SEARCH_EVERY_MS) {
            Some((.., last)) => last.archived.clone(),
            None if may_archive => {
                self.searched = at;
                super::missing::last_to_leave(catalogue)
            }
            None => Vec::new(),
        };
        let logs =
            BTreeMap::from_iter(catalogue.disks.iter().map(|(gateway, disk)| (*gateway, disk.log_run)));
        let refilled = match catalogue.has_lone_copies() {
            true => last.map(|(.., last)| last.refilled.clone()).unwrap_or_default(),
            false => logs.clone(),
        };
        let unproven =
            catalogue.disks.iter().filter(|(it, disk)| catalogue.is_unchecked(**it) || disk.log_saved == 0);
        let folders =
            map.with_role(Role::Gateway).filter_map(|(it, _)| Some((it.index, state.folders().of(it)?)));
        let busy = BTreeSet::from_iter(map.placements.iter().flat_map(|it| [it.owner, it.copy]));
        let idle =
            catalogue.disks.iter().filter(|(it, _)| !busy.contains(it) && !catalogue.is_unchecked(**it));
        let awaits_comparison = catalogue.awaits_comparison(&(Window(0)..Window::NEVER));
        let contents = Contents {
            idle: idle.map(|(gateway, disk)| (*gateway, disk.log_mark())).collect(),
            log_ends: if awaits_comparison || catalogue.awaits_memos() {
                log_ends.clone()
            } else {
                LogEnds::default()
            },
            last: LastKnown {
                folders_version: state.folders().version,
                folders: folders.collect(),
                roster_changes: cluster.roster.changes(),
            },
            awaits_comparison,
            unproven_logs: unproven.map(|(gateway, _)| *gateway).collect(),
            refilled,
            logs,
            revoked_tokens: map.settings.revoked_tokens.clone(),
            archived,
            late: catalogue.late.clone(),
            founded: catalogue.founded,
            gateways: gateways.chain(unknown).collect(),
            losses: catalogue.losses.clone(),
            has_archive: last.is_some_and(|(.., last)| last.has_archive)
                || catalogue.recalled.has_archive
                || may_archive && catalogue.has_had_an_archive(),
            miscounts: catalogue.recalled.miscounts.clone(),
        };
        let memo = match last.filter(|(.., last)| *last == contents) {
            Some((memo, ..)) => memo.clone(),
            None => {
                // A gateway's first readings change neither of the other versions.
                let version =
                    map.version.max(catalogue.version).max(last.map_or(0, |it| it.0.id.version + 1));
                let id = MemoId { history: state.history.began(), version };
                Memo {
                    id,
                    bytes: crate::checksummed::encode(
                        &[],
                        &(Heading { id, at, map_version: map.version }, &contents),
                    )
                    .into(),
                }
            }
        };
        self.own = Some((memo, contents));
    }

    /// Whether the gateway's memos show that nothing was left with one copy at some time since it has had this log.
    pub fn was_refilled(&self, gateway: u16, run: u64) -> bool {
        let memos = self.told.get(&Role::Gateway.node(gateway)).into_iter().flatten();
        memos.filter_map(|(_, it)| it.refilled.get(&gateway)).any(|it| LogMark::are_of_one_log(*it, run))
    }

    /// Puts [`Change::Replaced`] before the check of each gateway that has got its present disk in an undone time.
    pub fn note_replaced(&self, state: &State, catalogue: &Catalogue, changes: &mut Vec<Change>) {
        let was_replaced = |gateway: u16, run: u64| {
            let is_undone =
                |heading: &Heading| catalogue.undone().last().is_some_and(|it| heading.tells_of(it, state));
            let memos = self.told.get(&Role::Gateway.node(gateway)).into_iter().flatten();
            let mut memos =
                memos.filter(|(heading, it)| it.founded == catalogue.founded && is_undone(heading));
            catalogue.is_unchecked(gateway)
                && catalogue.disks.get(&gateway).is_some_and(|it| !LogMark::are_of_one_log(it.log_run, run))
                // One of 0.5.0 names no logs, but only a disk that has been checked gets any.
                && memos.any(|(_, it)| it.logs.get(&gateway).map_or(it.logs.is_empty(), |it| LogMark::are_of_one_log(*it, run)))
        };
        for change in std::mem::take(changes) {
            if let Change::Checked { gateway, log_is_whole: false, stamp, ref log, .. } = change
                && (state.format >= Format::V5 && stamp.lost_blocks == 0 && log.run != 0)
                && was_replaced(gateway, log.run)
            {
                changes.push(Change::Replaced { gateway });
            }
            changes.push(change);
        }
    }

    /// The tokens that other histories have revoked, and the state has not.
    pub fn undone_revocations(&self, at: ClusterTime, state: &State, cluster: &Cluster) -> Option<Command> {
        let revived = self.revoked_tokens.difference(&cluster.map.settings.revoked_tokens);
        let tokens = Vec::from_iter(revived.copied().filter(|id| !has_expired(*id, at)));
        (state.format >= Format::V5 && !tokens.is_empty()).then_some(Command::Revoked { at, tokens })
    }

    /// By their versions, each with the time that it tells of.
    fn of_undone_times<'a>(
        &'a self,
        state: &State,
        catalogue: &'a Catalogue,
    ) -> BTreeMap<u64, (&'a Contents, &'a Range<Window>)> {
        let mut memos = BTreeMap::new();
        for (heading, contents) in self.told.values().flatten().filter(|it| it.1.founded >= catalogue.founded)
        {
            if let Some(undone) = catalogue.undone().iter().rfind(|it| heading.tells_of(it, state)) {
                memos.entry(heading.id.version).or_insert((contents, undone));
            }
        }
        memos
    }

    /// By the newest memo of an undone time.
    pub fn last_known(&self, state: &State, catalogue: &Catalogue) -> LastKnown {
        let newest = self.of_undone_times(state, catalogue).into_values().next_back();
        newest.map(|(memo, _)| memo.last.clone()).unwrap_or_default()
    }

    /// The doubt of an undone time whose newest memo knows of enrolments that the recovery has not brought back.
    pub fn undone_enrolments(&mut self, state: &State, cluster: &Cluster) -> Option<Change> {
        let Cluster { catalogue, roster, map, .. } = cluster;
        let (version, (memo, undone)) = self.of_undone_times(state, catalogue).pop_last()?;
        if self.roster_agrees_with == Some(version) {
            return None;
        }
        let miscount = Miscount::of_every_feeder(undone.clone(), map.settings.regions.len());
        let doubt = catalogue.lacking_undone(Undone { times: Vec::new(), miscounts: vec![miscount] })?;
        // No enrolment that was ordered after the restore takes effect any sooner.
        let repeats_from = undone.end.plus(LEAD_WINDOWS);
        let is_short = memo.last.roster_changes > roster.changes_before(repeats_from);
        self.roster_agrees_with = (!is_short).then_some(version);
        is_short.then_some(Change::Undone(doubt))
    }

    /// The parts of losses that a returned log had withdrawn by the newest memo of an undone time, and had yet to hand on.
    pub fn regained(&self, state: &State, catalogue: &Catalogue) -> Vec<(FeederId, Tenure)> {
        let newest = self.of_undone_times(state, catalogue).pop_last();
        let tenures =
            newest.into_iter().flat_map(|(_, (memo, _))| &memo.losses).flat_map(|loss| &loss.tenures);
        tenures.filter(|(_, it)| !it.holders.is_empty()).cloned().collect()
    }

    /// How far the gateway's log had come, if it had no feeders by the last memo that another node has of the time
    /// before the restore.
    pub fn last_of_idle(&self, gateway: u16, state: &State, catalogue: &Catalogue) -> Option<LogMark> {
        let undone = catalogue.undone().last()?;
        let others = self.told.iter().filter(|(node, _)| **node != Role::Gateway.node(gateway));
        let earlier =
            others.flat_map(|(_, memos)| memos).filter(|(it, _)| it.precedes_restore(undone, state));
        earlier.max_by_key(|(it, _)| it.id.version)?.1.idle.get(&gateway).copied()
    }

    /// What earlier leaders have found since the restore, and what the undone time had yet to settle of a restore of its own.
    pub fn log_ends<'a>(
        &'a self,
        state: &'a State,
        catalogue: &'a Catalogue,
    ) -> impl Iterator<Item = &'a LogEnds> {
        let is_later = |it: &Heading| {
            catalogue.undone().last().is_some_and(|undone| !it.precedes_restore(undone, state))
        };
        let later =
            self.told.values().flatten().filter(move |(heading, _)| is_later(heading)).map(|(_, memo)| memo);
        let undone = self.of_undone_times(state, catalogue).pop_last().map(|(_, (memo, _))| memo);
        later.chain(undone).map(|memo| &memo.log_ends)
    }

    /// Whether the last memo of any undone history says that a restore still awaited its comparison.
    pub fn was_uncompared(&self, state: &State, catalogue: &Catalogue) -> bool {
        self.of_undone_times(state, catalogue).values().any(|(memo, _)| memo.awaits_comparison)
    }

    /// By gateway: the last run of its log that the coordinators of an undone time have seen.
    pub fn last_runs(&self, state: &State, catalogue: &Catalogue) -> BTreeMap<u16, u64> {
        let oldest_first = self.of_undone_times(state, catalogue).into_values();
        let runs = oldest_first
            .flat_map(|(memo, _)| memo.logs.iter().filter(|it| !memo.unproven_logs.contains(it.0)));
        runs.map(|(gateway, run)| (*gateway, *run)).collect()
    }

    /// Files that had left the gateways in an undone time, newest first.
    pub fn archived<'a>(
        &'a self,
        state: &State,
        catalogue: &'a Catalogue,
    ) -> impl Iterator<Item = (FileId, &'a Range<Window>)> + use<'a> {
        let memos = self.of_undone_times(state, catalogue).into_values();
        memos.flat_map(|(contents, undone)| contents.archived.iter().map(move |id| (*id, undone))).rev()
    }

    /// What the catalogue has yet to learn from the memos of undone times. It goes before the checks of the gateways.
    pub fn changes(&self, state: &State, cluster: &Cluster) -> Vec<Change> {
        let catalogue = &cluster.catalogue;
        let mut memos = self.of_undone_times(state, catalogue);
        memos.retain(|version, _| !catalogue.recalled.memos.contains(version));
        let changes = memos.into_iter().flat_map(|(version, (contents, undone))| {
            let recalled = Change::Recalled(contents.compare(version, undone.clone(), state, cluster));
            // The time that is undone now has that of any restore in it.
            let earlier = Undone { times: Vec::new(), miscounts: contents.miscounts.clone() };
            catalogue.lacking_undone(earlier).map(Change::Undone).into_iter().chain([recalled])
        });
        let first = (!catalogue.recalled.is_kept).then_some(Change::KeepsMemos);
        first.into_iter().chain(changes).collect()
    }
}

impl Contents {
    fn compare(&self, memo: u64, undone: Range<Window>, state: &State, cluster: &Cluster) -> Recollection {
        let (catalogue, miscount) =
            (&cluster.catalogue, Miscount { windows: undone.clone(), ..Miscount::default() });
        // A tentative restore may have versions below the memo's.
        let since = memo.min(state.history.restored);
        let (mut joined, mut removed) = (BTreeSet::new(), BTreeSet::new());
        for entry in state.audit.iter().rev().take_while(|entry| entry.version > since) {
            match entry.order {
                Order::AddNode { node, .. } if node.role == Role::Gateway => _ = joined.insert(node.index),
                Order::RemoveNode { node } if node.role == Role::Gateway => _ = removed.insert(node.index),
                _ => {}
            }
        }
        let added = self.gateways.iter().filter(|(gateway, (_, is_stocked))| {
            *is_stocked && !catalogue.disks.contains_key(gateway) && !removed.contains(*gateway)
        });
        let left = catalogue.disks.keys().copied().filter(|gateway| {
            catalogue.is_unchecked(*gateway)
                && !self.gateways.contains_key(gateway)
                && !joined.contains(gateway)
        });
        let later =
            self.losses.iter().filter(|loss| loss.at.window() >= undone.start && !loss.is_withdrawn());
        Recollection {
            memo,
            founded: self.founded,
            miscount,
            has_archive: self.has_archive,
            added: added.map(|(gateway, (site, _))| (*gateway, site.clone())).collect(),
            left: left.collect(),
            late: self.late.clone(),
            losses: later.filter_map(|loss| still_lost(loss, undone.start, catalogue)).collect(),
        }
    }
}

/// What the catalogue of a backup that `ends` then must take on trust of a later loss.
fn still_lost(loss: &Loss, ends: Window, catalogue: &Catalogue) -> Option<Loss> {
    if loss.sealed {
        // It finds out about its own files. It has never heard of the later ones, so none can withdraw their loss.
        let windows = loss.windows.start.max(ends.minus(UNSEALED_WINDOWS))..loss.windows.end;
        return (!windows.is_empty()).then(|| Loss { windows, ..loss.for_good() });
    }
    let is_back = |log: &FormerLog| {
        catalogue.disks.get(&log.gateway).is_some_and(|disk| {
            !catalogue.is_unchecked(log.gateway)
                && LogMark::are_of_one_log(disk.log_run, log.end.run)
                && disk.log_saved >= log.end.position
        })
    };
    let is_made_good = loss.tenures.iter().all(|(_, tenure)| tenure.formers.iter().any(is_back));
    (loss.tenures.is_empty() || !is_made_good).then(|| loss.clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a cluster with three gateways, in which one of four devices was revoked.
    #[test]
    fn a_memo_of_release_0_6_0_is_read() {
        let (mut memos, keeper) = (Memos::default(), Role::Aggregator.node(0));
        let saved = include_bytes!("../../tests/machine/testdata/memo-0.6.0");
        memos.on_told(keeper, &[Bytes::from_static(saved)]);
        let [(_, memo)] = &memos.told[&keeper][..] else { panic!("it is not read") };
        assert_eq!((memo.last.roster_changes, memo.last.folders.len()), (5, 3));
    }
}
