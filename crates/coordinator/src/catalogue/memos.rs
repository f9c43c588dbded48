//! The memos that gateways keep for the coordinators, so that a restore knows what it has undone.
//!
//! A memo has what a backup can't know, and readers need: when each feeder's devices last changed, which gateways have
//! readings, which of their disks lack nothing, what was lost, which tokens were revoked, and how far files have gone to an
//! archive. Each history has a memo of its own, which replaces none of an earlier one. So the same backup can be restored twice.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nordlicht_core::catalogue::{
    Catalogue, Change, FileId, FormerLog, LogMark, Loss, Miscount, Recollection, Undone,
};
use nordlicht_core::message::admin::Order;
use nordlicht_core::message::sealed::{Memo, MemoId};
use nordlicht_core::roster::Seatings;
use nordlicht_core::token::has_expired;
use nordlicht_core::{ClusterTime, Role, Roster};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, RegionId, SeatId, Window};
use serde::{Deserialize, Serialize};

use super::headcounts::{self, Headcounts};
use super::moves::{Move, Moves};
use crate::state::{Cluster, Command, Format, Recount, State};

/// A backup's end is by its coordinator's clock, and its log may have lagged.
pub const LAG_WINDOWS: u64 = HORIZON_WINDOWS;
/// Sealing is this far behind at most, unless it is held up.
const UNSEALED_WINDOWS: u64 = 3 * HORIZON_WINDOWS;
/// Between two searches for the files that have left the gateways.
const SEARCH_EVERY_MS: u64 = 1000;
/// About 300 kB.
const MOVES_KEPT: usize = 16_384;

/// It is stored in CBOR, so a further field needs only a default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Contents {
    founded: ClusterTime,
    /// By feeder: its region, and the windows of its last change and of the last at which a device may have left for another seat.
    feeders: Arc<Vec<(RegionId, Window, Window)>>,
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
    #[serde(default)]
    seatings: Arc<Seatings>,
    /// The newest.
    #[serde(default)]
    moves: Arc<Vec<Move>>,
    /// Those that there was no room for hold from this window, or earlier ones.
    #[serde(default)]
    unnamed_by: Option<Window>,
    #[serde(default)]
    headcounts: Arc<Headcounts>,
    /// By gateway: a run of the log that it has now. Whatever went with an earlier one is among the `losses`.
    #[serde(default)]
    logs: BTreeMap<u16, u64>,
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
    /// The leader's, with the version of its roster.
    own: Option<(Memo, u64, Contents)>,
    searched: ClusterTime,
    /// Those that gateways have handed back.
    told: BTreeMap<u16, Vec<(Heading, Contents)>>,
    /// Those of all of them.
    revoked_tokens: BTreeSet<u64>,
    /// What the archive's rosters say, which stands in for lost memos.
    pub archived_seatings: Arc<Seatings>,
}

impl Memos {
    pub fn on_inventory(&mut self, gateway: u16, memos: &[Bytes]) {
        let read = |bytes: &Bytes| ciborium::from_reader(crate::checksummed::body(bytes)?).ok();
        self.told.insert(gateway, memos.iter().filter_map(read).collect());
        self.revoked_tokens.extend(self.told[&gateway].iter().flat_map(|(_, it)| &it.revoked_tokens));
    }

    /// What a gateway is to save, if it `has` another.
    pub fn due(&self, has: Option<MemoId>) -> Option<Memo> {
        self.own.as_ref().map(|(memo, ..)| memo).filter(|memo| Some(memo.id) != has).cloned()
    }

    /// Brings the leader's memo up to date. Only a leader that `may_archive` looks for archived files.
    pub fn update(&mut self, at: ClusterTime, state: &State, cluster: &Cluster, may_archive: bool) {
        let Cluster { map, roster, catalogue, stocked, .. } = cluster;
        let last = self.own.as_ref().filter(|(memo, ..)| memo.id.history == state.history.began());
        let unchanged = last.filter(|it| it.1 == roster.version);
        let (feeders, (moves, unnamed_by), seatings) = match unchanged {
            Some((.., it)) => (it.feeders.clone(), (it.moves.clone(), it.unnamed_by), it.seatings.clone()),
            None => {
                let known = last.map(|(.., last)| last.seatings.clone()).unwrap_or_default();
                let vacated = vacated(roster);
                (
                    last_changes(roster, &vacated).into(),
                    newest_moves(roster, &vacated),
                    Seatings::of(roster, &state.additions.seams.all(), &known).into(),
                )
            }
        };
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
        let contents = Contents {
            refilled,
            logs,
            seatings,
            moves,
            unnamed_by,
            headcounts: unchanged.map_or_else(|| Headcounts::of(roster).into(), |it| it.2.headcounts.clone()),
            revoked_tokens: map.settings.revoked_tokens.clone(),
            archived,
            late: catalogue.late.clone(),
            founded: catalogue.founded,
            feeders,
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
        self.own = Some((memo, roster.version, contents));
    }

    /// Whether the gateway's memos show that nothing was left with one copy at some time since it has had this log.
    pub fn was_refilled(&self, gateway: u16, run: u64) -> bool {
        let memos = self.told.get(&gateway).into_iter().flatten();
        memos.filter_map(|(_, it)| it.refilled.get(&gateway)).any(|it| LogMark::are_of_one_log(*it, run))
    }

    /// The moves that the memos of undone times have, and that the backup lacked.
    pub fn undone_moves(&self, state: &State, Cluster { roster, catalogue, .. }: &Cluster) -> Moves {
        let mut moves = Moves::default();
        for (contents, undone) in self.of_undone_times(state, catalogue).into_values() {
            let first_undone = |feeder: FeederId| {
                let terms = roster.table(feeder).into_iter().flat_map(|table| table.terms());
                terms.filter(|(_, term)| term.from < undone.end).last().map_or(0, |(seats, _)| seats.end)
            };
            let term = |&[(feeder, seat), _]: &Move| roster.table(feeder)?.term(seat);
            moves
                .named
                .extend(contents.moves.iter().filter(|it| term(it).is_none_or(|it| it.from >= undone.end)));
            let is_recent = |window: Window| window >= undone.start.minus(LAG_WINDOWS);
            let Some(left_by) = contents.unnamed_by.filter(|it| is_recent(*it)) else { continue };
            (moves.left_by, moves.undone_until) =
                (moves.left_by.max(left_by), moves.undone_until.max(undone.end));
            for (feeder, &(_, change, left)) in (0..=FeederId::MAX).zip(contents.feeders.iter()) {
                moves.left.extend(is_recent(left).then_some(feeder));
                if is_recent(change) {
                    let first = moves.firsts.entry(feeder).or_insert(SeatId::MAX);
                    *first = first_undone(feeder).min(*first);
                }
            }
        }
        moves
    }

    /// Puts [`Change::Replaced`] before the check of each gateway that has got its present disk in an undone time.
    pub fn note_replaced(&self, state: &State, catalogue: &Catalogue, changes: &mut Vec<Change>) {
        let was_replaced = |gateway: u16, run: u64| {
            let is_undone =
                |heading: &Heading| catalogue.undone().last().is_some_and(|it| heading.tells_of(it, state));
            let memos = self.told.get(&gateway).into_iter().flatten();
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

    /// What the state has yet to learn of the revocations and enrolments of other histories.
    pub fn undone_orders(&self, at: ClusterTime, state: &State, cluster: &Cluster) -> Option<Command> {
        if state.format < Format::V5 {
            return None;
        }
        let revived = self.revoked_tokens.difference(&cluster.map.settings.revoked_tokens);
        let tokens = Vec::from_iter(revived.copied().filter(|id| !has_expired(*id, at)));
        if !tokens.is_empty() {
            return Some(Command::Revoked { at, tokens });
        }
        if let Some(recount) = self.recount(state, cluster) {
            return Some(Command::Recount(recount.into()));
        }
        let (memos, known) =
            (self.of_undone_times(state, &cluster.catalogue), &state.additions.undone_seatings);
        let has_news = memos.keys().any(|version| !cluster.catalogue.recalled.memos.contains(version));
        if !has_news && cluster.catalogue.unaudited.end != Window::NEVER {
            return None;
        }
        let mut all = Seatings::clone(known);
        memos.values().for_each(|(contents, _)| all.add_undone(&contents.seatings, &cluster.roster));
        all.add_unknown(&self.archived_seatings, &cluster.roster);
        (all != **known).then(|| Command::UndoneSeatings(all.into()))
    }

    /// The headcounts of the last undone time, if the newest memo of all has been read and knows every one.
    fn recount(&self, state: &State, cluster: &Cluster) -> Option<Recount> {
        let Cluster { roster, catalogue, .. } = cluster;
        let miscount = headcounts::to_recount(state, cluster).filter(|_| state.enrolments_waiting() == 0)?;
        let mut memos = self.of_undone_times(state, catalogue);
        memos.retain(|_, (_, undone)| **undone == miscount.windows);
        let (newest, undone) = *memos.values().last()?;
        let has_told = |gateway| {
            self.told.get(gateway).into_iter().flatten().any(|it| it.0.precedes_restore(undone, state))
        };
        let regions = roster.feeders().iter().map(|it| it.region).take(newest.feeders.len());
        let is_whole = newest.gateways.keys().all(has_told)
            && regions.eq(newest.feeders.iter().map(|it| it.0))
            && memos.iter().all(|(version, (it, _))| {
                catalogue.recalled.memos.contains(version) && it.founded == catalogue.founded
            });
        let others = memos.values().map(|(it, _)| &*it.headcounts);
        is_whole.then(|| newest.headcounts.recount(others, roster, miscount))?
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
        first.into_iter().chain(changes).chain(self.nothing_undone(state, cluster)).collect()
    }

    /// A gateway hands its memos only to the leader that checks it, so a later one has to ask.
    pub fn lacks(&self, gateway: u16, state: &State, cluster: &Cluster) -> bool {
        !self.told.contains_key(&gateway)
            && (untold(state, cluster).is_some() || headcounts::to_recount(state, cluster).is_some())
    }

    /// Says that the last restore has undone no enrolment, if any memo is from before it.
    fn nothing_undone(&self, state: &State, cluster: &Cluster) -> Option<Change> {
        let (undone, catalogue) = (untold(state, cluster)?, &cluster.catalogue);
        let mut own = self.told.values().flatten().filter(|(_, it)| it.founded == catalogue.founded);
        own.any(|(heading, _)| heading.precedes_restore(undone, state)).then(|| {
            let miscounts = vec![Miscount { windows: undone.clone(), ..Miscount::default() }];
            Change::Undone(Undone { times: Vec::new(), miscounts })
        })
    }
}

/// The time that the last restore has undone, if the memos have told of no enrolment in it by its `resume`.
fn untold<'a>(state: &State, cluster: &'a Cluster) -> Option<&'a Range<Window>> {
    resumed(state, cluster).filter(|it| !cluster.catalogue.recalled.tells_of(it))
}

/// The time that the last restore has undone, once the operator has resumed and no memo is awaited.
pub fn resumed<'a>(state: &State, Cluster { map, catalogue, .. }: &'a Cluster) -> Option<&'a Range<Window>> {
    let is_due =
        state.format >= Format::V5 && map.settings.restored_to.is_none() && !catalogue.awaits_memos();
    catalogue.undone().last().filter(|_| is_due)
}

/// The seats whose devices may have left for others, oldest first.
fn vacated(roster: &Roster) -> Vec<(FeederId, SeatId, SeatId, Window)> {
    let terms = || {
        let tables =
            (0..=FeederId::MAX).zip(roster.feeders()).filter_map(|(feeder, it)| Some((feeder, it.table()?)));
        tables.flat_map(|(feeder, table)| table.terms().map(move |(seats, term)| (feeder, seats, term)))
    };
    let last_joining = terms().map(|(.., term)| term.from).max().unwrap_or_default();
    // A revoked device may have been reinstated, on a new seat.
    let left = terms().filter(|(.., term)| term.moved || term.until <= last_joining);
    let mut left =
        Vec::from_iter(left.map(|(feeder, it, term)| (feeder, it.start, it.end, term.until.max(term.from))));
    left.sort_by_key(|(.., from)| *from);
    left
}

/// And the window of the newest that there is no room for.
fn newest_moves(
    roster: &Roster,
    vacated: &[(FeederId, SeatId, SeatId, Window)],
) -> (Arc<Vec<Move>>, Option<Window>) {
    let mut seats = vacated
        .iter()
        .rev()
        .flat_map(|&(feeder, first, end, left)| (first..end).map(move |it| (feeder, it, left)));
    let mut moves = Vec::new();
    for (feeder, seat, left) in seats.by_ref().take(MOVES_KEPT) {
        let device = roster.table(feeder).and_then(|table| table.device(seat));
        let later =
            device.into_iter().flat_map(|it| roster.history(it)).filter(|(_, term)| term.from >= left);
        moves.extend(
            later.map(|(new, _)| [(new.feeder, new.index), (feeder, seat)]).filter(|[new, old]| new != old),
        );
        if moves.len() >= MOVES_KEPT {
            break;
        }
    }
    (moves.into(), seats.next().map(|(.., left)| left))
}

fn last_changes(
    roster: &Roster,
    vacated: &[(FeederId, SeatId, SeatId, Window)],
) -> Vec<(RegionId, Window, Window)> {
    let mut all = Vec::from_iter(roster.feeders().iter().map(|it| (it.region, it.last_change(), Window(0))));
    vacated.iter().for_each(|&(feeder, .., from)| all[usize::from(feeder)].2 = from);
    all
}

impl Contents {
    fn compare(&self, memo: u64, undone: Range<Window>, state: &State, cluster: &Cluster) -> Recollection {
        let Cluster { roster, catalogue, .. } = cluster;
        let mut miscount = Miscount { windows: undone.clone(), ..Miscount::default() };
        for (feeder, &(region, change, moved)) in (0..=FeederId::MAX).zip(self.feeders.iter()) {
            let is_undone = |window: Window| {
                window >= undone.start.minus(LAG_WINDOWS)
                    && !roster.roll(feeder).is_some_and(|roll| roll.changes_in(window..window.plus(1)))
            };
            if is_undone(change) {
                miscount.feeders.insert(feeder);
                miscount.regions.insert(region);
                miscount.reseated.extend(is_undone(moved).then_some(feeder));
            }
        }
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
