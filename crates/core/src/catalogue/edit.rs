//! Every way in which the catalogue changes.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_wire::{FeederId, HORIZON_WINDOWS, MAX_AHEAD_MS, WINDOW_MS, Window};
use serde::{Deserialize, Serialize};

use super::logs::common;
use super::{
    ARCHIVE, ArchiveStock, Catalogue, CheckedDisk, CheckedLog, DiskStamp, File, FileId, FormerLog, Holes,
    ListNews, Loss, Recollection, Remains, Restart, SPAN_WINDOWS, SavedLog, Summary, Surplus, Tenure, Undone,
    all_time, settled_before,
};
use crate::ranges::{contains, hull, merged, overlap};
use crate::{ClusterTime, Placement};

/// A tenure ends this long after its holders stopped, since clocks differ and readings may be dated ahead.
const PARTING_WINDOWS: u64 = SPAN_WINDOWS;

const _: () =
    assert!(PARTING_WINDOWS * WINDOW_MS > MAX_AHEAD_MS, "a tenure covers readings that are dated ahead");

/// The leader's changes. It is void unless the catalogue is still the one that it was made for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edit {
    pub basis: u64,
    pub at: ClusterTime,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// A gateway has exactly these sealed files, in rising order. Unless `log_is_whole`, its log has lost readings.
    Checked {
        gateway: u16,
        stamp: DiskStamp,
        log_is_whole: bool,
        log_saved: u64,
        log_from: Window,
        files: Arc<Vec<FileId>>,
        #[serde(default)]
        log: CheckedLog,
    },
    /// From window `from` on, the owner and the copy of each feeder both have all that these gateways have of it.
    Gathered {
        from: Window,
        gateways: Vec<u16>,
        feeders: Vec<FeederId>,
    },
    /// Only in entries of formats 2 and 3, like the next two: an attempt at sealing begins, and ends any other.
    Begin {
        attempt: u64,
    },
    /// These files have every reading of the `sources` from `cut_until` up to `until`.
    Sealed {
        until: Window,
        files: Vec<File>,
        sources: Vec<u16>,
    },
    /// These files have what a gateway's log has before `until`, and no listed file had.
    Supplemented {
        gateway: u16,
        until: Window,
        files: Vec<File>,
    },
    /// Of the unlisted files that a gateway was `asked` about, it has these.
    Adopted {
        gateway: u16,
        asked: Vec<FileId>,
        files: Vec<File>,
    },
    /// These gateways' logs have been this long.
    Saved(Vec<SavedLog>),
    /// Its disk doesn't work. The next check ends that.
    Unreadable {
        gateway: u16,
    },
    /// From window `from` on, the owner and the copy of each feeder both have all that this witness has of it.
    Vouched {
        from: Window,
        witness: u16,
        feeders: Vec<FeederId>,
    },
    Copied {
        gateway: u16,
        files: Vec<FileId>,
    },
    /// The gateway is to delete these, since enough others have them.
    Surplus {
        gateway: u16,
        files: Vec<FileId>,
    },
    Deleted {
        gateway: u16,
        files: Vec<FileId>,
    },
    Audited(ArchiveStock),
    /// Retention gives up the periods that end by this window.
    Expire {
        before: Window,
    },
    /// These former holders of each feeder have stopped acking together.
    Parted {
        holders: Vec<u16>,
        feeders: Vec<FeederId>,
    },
    /// A former holder is away, and may have readings of these windows that were never acked.
    Awaited {
        gateway: u16,
        windows: Range<Window>,
        /// As in [`super::Awaited`].
        #[serde(default)]
        feeders: Option<Vec<FeederId>>,
    },
    /// From window `from` on, every owner and copy have all that this awaited gateway has.
    Returned {
        gateway: u16,
        from: Window,
    },
    /// At its first check, the gateway has a log that it wrote for other coordinators.
    Untracked {
        gateway: u16,
    },
    /// The gateway has set exactly these files aside.
    Damaged {
        gateway: u16,
        files: Vec<FileId>,
    },
    /// The gateway has sealed the sound blocks of a file that nobody can mend.
    Salvaged {
        gateway: u16,
        damaged: FileId,
        remains: Remains,
    },
    /// Only in entries of format 3: the gateway is to delete its file of this id, which has other readings than the listed one.
    Rival {
        gateway: u16,
        file: FileId,
    },
    /// Only in entries of format 3: one of two readings for some slot of each feeder's windows was dropped.
    Contested(Vec<(FeederId, Range<Window>)>),
    /// The leader knows of no archive to audit.
    AuditPutOff,
    /// It does now.
    AuditResumed,
    /// Those of one edit cover all the blocks that the gateway's log has lost. They bear on its check in that edit.
    Holes {
        gateway: u16,
        holes: Holes,
    },
    /// A gateway has kept a memo of a time that a restore has undone.
    Recalled(Recollection),
    /// It goes with [`Self::Audited`].
    Lists(ListNews),
    /// The first change of the first leader that gives gateways memos.
    KeepsMemos,
    /// From a memo or a manifest.
    Undone(Undone),
    /// Closes each feeder's sealed time within these windows that awaits nobody.
    Close(Range<Window>),
    /// Periods end at `until`, and at each multiple of `period_windows` since the last cut.
    Cut {
        until: Window,
        period_windows: u64,
    },
    /// Other coordinators have cut the time up to `until`, and these files are of its last period.
    TakenOver {
        until: Window,
        files: Vec<File>,
    },
    /// These gateways are to seal the file.
    Drafted {
        file: FileId,
        sealers: Vec<u16>,
    },
    /// The draft will never be listed.
    Abandoned(FileId),
    /// With this draft, if any, the listed files have all that the logs of the `sources` have of the feeders' `windows`.
    Filed {
        windows: Range<Window>,
        feeders: Arc<Vec<FeederId>>,
        file: Option<File>,
        sources: Vec<u16>,
    },
    /// All that the gateway's log has before `until` is in listed files.
    Trimmable {
        gateway: u16,
        until: Window,
    },
    /// The gateway has got another disk in the undone time, and the coordinators of then have dealt with the loss of the
    /// backup's. So it is as if that one had left. It goes with its check. Since format 5.
    Replaced {
        gateway: u16,
    },
    /// The sealed files lack readings that were published in these windows. Since format 6, like the next.
    Shortfalls(Vec<(FeederId, Range<Window>)>),
    /// Every region's files of the [uncompared time](Catalogue::uncompared) have been held against its windows.
    Compared,
    /// A memo knows of a later log of the gateway than the one that it has shown since the restore. It follows that
    /// gateway's check. Since format 6.
    WentBack {
        gateway: u16,
    },
    /// By a memo, a restore in the undone time still awaited its comparison. Since format 6.
    WasUncompared,
    /// The sealed files have readings that final windows lack. Since format 6.
    Surpluses(Vec<Surplus>),
}

impl Edit {
    fn holes_of(&self, of: u16) -> impl Iterator<Item = &Holes> {
        self.changes.iter().filter_map(move |change| match change {
            Change::Holes { gateway, holes } if *gateway == of => Some(holes),
            _ => None,
        })
    }
}

impl Catalogue {
    /// `version` is that of the log's entry.
    pub fn apply(&mut self, version: u64, edit: &Edit) {
        if edit.basis == self.version {
            self.version = version;
            edit.changes.iter().for_each(|change| self.change(edit, change));
            self.sort_brought();
            self.forget_vouched();
            self.spare_needed(None);
            self.tidy_damage();
            self.forget_tracked();
            self.periods.pack();
        }
    }

    fn change(&mut self, edit: &Edit, change: &Change) {
        let (at, latest) = (edit.at, self.latest(edit.at));
        match *change {
            Change::Checked { gateway, stamp, log_is_whole, log_saved, log_from, ref files, ref log } => {
                if !log_is_whole {
                    self.take_back_check(gateway);
                }
                let disk = self.disks.entry(gateway).or_default();
                let is_new = disk.stamp.boot != stamp.boot;
                let is_damaged = stamp.lost_blocks > if is_new { 0 } else { disk.stamp.lost_blocks };
                if is_new {
                    // It may have come back with another disk.
                    disk.log_sealed_until = log_from;
                    disk.surplus.retain(|id| files.binary_search(id).is_ok());
                }
                if is_new || is_damaged {
                    // Nobody compares what is older than the ledgers, until it is sealed.
                    disk.seal_due = settled_before(at.window());
                    self.seal_due = disk.seal_due;
                }
                (disk.stamp, disk.log_saved) = (stamp, log_saved);
                (disk.log_run, disk.log_open_from) = (log.run, log.open_from);
                self.spare_needed(Some(gateway));
                let surplus = self.disks[&gateway].surplus.clone();
                let has = |id: &FileId| files.binary_search(id).is_ok() && !surplus.contains(id);
                let of_day = |day: &Summary| {
                    let [from, until] = [day.windows().start, day.windows().end]
                        .map(|edge| files.partition_point(|id| id.from < edge));
                    files[from..until].iter().copied().filter(|id| !surplus.contains(id))
                };
                let days =
                    self.periods.days().map(|day| day.summary()).filter(|it| it.lists(gateway, of_day(it)));
                let agreed = merged(days.map(|day| (day.windows().start, day.windows().end)));
                let differs = |day: &Summary| !contains(&agreed, &day.windows());
                self.take_stock(at, gateway, differs, |it| has(&it.id));
                let restart = log.restart.as_ref();
                let holes = Vec::from_iter(edit.holes_of(gateway).filter(|_| is_damaged));
                let is_riddled = is_damaged && holes.is_empty();
                if !log_is_whole || is_riddled {
                    let former =
                        |it: &Restart| Some(FormerLog { gateway, end: it.before?, open_from: it.open_from });
                    self.lose_log(at, gateway, restart.and_then(former).filter(|_| !log_is_whole));
                } else if let Some(restart) = restart {
                    self.doubt_log(at, gateway, restart);
                }
                if let Some(restart) = restart.filter(|_| !is_riddled) {
                    self.regain_log(at, gateway, restart);
                }
                // As one loss, since the list of them is short.
                let lost = holes
                    .into_iter()
                    .flat_map(|it| self.leave_tenures(at, gateway, None, Some(it)))
                    .collect();
                self.lose_tenures(at, lost);
                if self.is_unchecked(gateway) {
                    self.note_checked(gateway);
                    self.rely_on_untracked(|_, witness| witness == gateway);
                }
                self.advance(gateway, log_from);
                // A log is trimmed only for files that were accepted.
                let is_unlisted = |id: &FileId| {
                    id.until <= log_from
                        && !contains(&agreed, &id.windows())
                        && self.file(*id).is_none()
                        && !surplus.contains(id)
                };
                let unlisted = files.iter().copied().filter(is_unlisted).collect();
                self.note_brought(at, gateway, unlisted);
            }
            Change::Gathered { from, ref gateways, ref feeders } => {
                let tenures = Arc::make_mut(&mut self.tenures);
                feeders.iter().for_each(|&feeder| gather(&mut tenures[usize::from(feeder)], from, gateways));
            }
            Change::Parted { ref holders, ref feeders } => {
                let tenures = Arc::make_mut(&mut self.tenures);
                feeders
                    .iter()
                    .for_each(|&feeder| part(&mut tenures[usize::from(feeder)], latest, |it| it == holders));
            }
            Change::Awaited { gateway, ref windows, ref feeders } => {
                self.await_gateway(gateway, windows, feeders.as_deref())
            }
            Change::Returned { gateway, from } => {
                self.awaited.entry(gateway).and_modify(|it| it.end = it.end.min(from));
                self.awaited.retain(|_, it| it.start < it.end);
            }
            Change::Begin { attempt } => self.begin_attempt(Some(attempt)),
            Change::Sealed { until, ref files, ref sources } => self.seal_for_all(until, files, sources),
            Change::Supplemented { gateway, until, ref files } => self.supplement(at, gateway, until, files),
            Change::Cut { until, period_windows } => self.cut(until, period_windows),
            Change::TakenOver { until, ref files } => {
                self.cut(self.cut_until, self.cuts.period_windows);
                // The backup was of an earlier release, whose upgrade has given its last attempt up.
                self.abandoned.retain(|attempt| files.iter().all(|file| file.id.attempt() != *attempt));
                self.take_over(until, files.clone());
            }
            Change::Drafted { file, ref sealers } => _ = self.drafts.insert(file, sealers.clone()),
            Change::Abandoned(file) => self.abandon(file),
            Change::Filed { ref windows, ref feeders, ref file, ref sources } => {
                self.take_filed(at, windows, feeders, file.as_ref(), sources)
            }
            Change::Trimmable { gateway, until } => self.advance(gateway, until),
            Change::Adopted { gateway, ref asked, ref files } => {
                self.take_described(at, gateway, asked, files)
            }
            Change::Saved(ref logs) => {
                for &SavedLog { gateway, position, run, open_from } in logs {
                    self.disks.entry(gateway).and_modify(|disk| {
                        (disk.log_saved, disk.log_run, disk.log_open_from) = (position, run, open_from);
                    });
                }
            }
            Change::Unreadable { gateway } => {
                self.disks.entry(gateway).and_modify(|disk| disk.stamp.unreadable = true);
            }
            Change::Vouched { from, witness, ref feeders } => self.vouch(from, witness, feeders),
            Change::Copied { gateway, ref files } => {
                files.iter().for_each(|id| self.set_holder(*id, gateway, true));
                self.review_losses();
            }
            Change::Surplus { gateway, ref files } => {
                files.iter().for_each(|id| self.shed(*id, gateway));
            }
            Change::Rival { gateway, file } => {
                self.damage.rivals.insert((gateway, file));
                self.shed(file, gateway);
            }
            Change::Contested(ref found) => self.contest(at, found),
            Change::Untracked { gateway } => self.untrack(gateway, Window(0), latest),
            Change::Damaged { gateway, ref files } => {
                self.note_damaged_misfits(at, gateway, files);
                self.note_damaged(gateway, files);
            }
            Change::Salvaged { gateway, damaged, ref remains } => self.salvage(gateway, damaged, remains),
            Change::Deleted { gateway, ref files } => {
                self.disks.entry(gateway).or_default().surplus.retain(|id| !files.contains(id));
            }
            Change::Audited(ref stock) => {
                let ArchiveStock {
                    missing,
                    damaged,
                    found,
                    unlisted,
                    unaudited,
                    kept_from,
                    losses,
                    is_routine,
                    late,
                } = stock;
                self.late.extend(late);
                self.expire(*kept_from);
                self.damage.copies.entry(ARCHIVE).or_default().extend(damaged);
                if !is_routine {
                    self.unaudited =
                        self.unaudited.start.max(unaudited.start)..self.unaudited.end.min(unaudited.end);
                }
                for loss in losses {
                    let loss = loss.clone().dated(self.undone().last().map_or(latest, |it| it.end));
                    if !self.has_named(&loss) {
                        self.add_told_loss(loss);
                    }
                }
                unlisted.iter().for_each(|file| self.adopt(at, file));
                let is_in = |files: &[FileId], file: &File| files.binary_search(&file.id).is_ok();
                let named = BTreeSet::from_iter(missing.iter().chain(found).map(|id| id.from));
                let differs = |day: &Summary| named.range(day.windows()).next().is_some();
                self.take_stock(at, ARCHIVE, differs, |it| {
                    it.is_archived() && !is_in(missing, it) || is_in(found, it)
                });
            }
            Change::Expire { before } => self.expire(before),
            Change::AuditPutOff => {
                let from = self.unasked.as_ref().map_or(self.cut_until, |it| it.start);
                let has_had_one = self.has_had_an_archive();
                self.unasked = Some(from..if has_had_one { latest } else { from });
                self.unaudited = Range::default();
            }
            Change::Holes { .. } => {}
            Change::Replaced { gateway } => _ = Arc::make_mut(&mut self.recalled).left.insert(gateway),
            Change::AuditResumed => (self.unasked, self.unaudited) = (None, all_time()),
            Change::KeepsMemos => Arc::make_mut(&mut self.recalled).is_kept = true,
            Change::Recalled(ref told) => self.recall(at, told),
            Change::Undone(ref told) => self.take_undone(told),
            Change::Lists(ref news) => self.follow_lists(news),
            Change::Shortfalls(ref shortfalls) => self.name_shortfalls(at, shortfalls),
            Change::Surpluses(ref surpluses) => self.flag_surpluses(surpluses),
            Change::WentBack { gateway } => self.lose_later_log(at, gateway),
            Change::WasUncompared => self.await_earlier_comparison(),
            Change::Compared => self.untracked.forget_restore(),
            Change::Close(ref within) => self.closed = self.closable(within).into(),
        }
    }

    fn expire(&mut self, before: Window) {
        self.kept_from = self.kept_from.max(before.min(self.cut_until));
        self.end_tenures_before(self.kept_from);
        self.forget_expired();
    }

    /// The last copy is never surplus, even if an earlier change of the same edit has made it the last.
    fn shed(&mut self, id: FileId, gateway: u16) {
        if self.file(id).is_none_or(|file| file.holders.iter().any(|holder| *holder != gateway)) {
            self.set_holder(id, gateway, false);
            self.disks.entry(gateway).or_default().surplus.insert(id);
        }
    }

    pub(super) fn take_over(&mut self, until: Window, mut files: Vec<File>) {
        let follows = |file: &File| self.cut_until <= file.id.from && file.id.until == until;
        assert!(self.cut_until <= until && files.iter().all(follows), "periods are cut in order");
        (self.cut_until, self.taken_over_until) = (until, until);
        files.sort_by_key(|file| file.id);
        files.iter().for_each(|file| self.accept(file.id));
        if let Some(from) = files.first().map(|file| file.id.from) {
            *self.periods.edit(from, self.version) = files;
            self.periods.pack();
        }
    }

    /// Gives a tenure to each pair that has none. `at` is when the map got these placements. That of the pair
    /// before stays open until [`Change::Parted`].
    pub fn follow(&mut self, version: u64, at: ClusterTime, placements: &[Placement]) {
        if placements.iter().any(|placement| placement.epoch > self.version) {
            self.version = version;
        }
        for (feeder, placement) in placements.iter().enumerate() {
            let holders = Vec::from_iter(BTreeSet::from([placement.owner, placement.copy]));
            if self.tenures.get(feeder).and_then(|it| it.last()).is_some_and(|it| it.holders == holders) {
                continue;
            }
            self.version = version;
            let all = Arc::make_mut(&mut self.tenures);
            all.resize(all.len().max(feeder + 1), Vec::new());
            let tenures = &mut all[feeder];
            let earliest = tenures.iter().map(|it| it.windows.start).min();
            let earliest = earliest.unwrap_or(at.window().minus(SPAN_WINDOWS).max(self.cut_until));
            let from = earliest.max(at.window().minus(HORIZON_WINDOWS + SPAN_WINDOWS)).max(self.cut_until);
            add(tenures, Tenure::new(from..Window::NEVER, holders));
        }
    }

    /// The first devices may have run before the founding, and bring the readings that they took meanwhile.
    pub fn expect_backlogs(&mut self) {
        let from = self.founded.window().minus(HORIZON_WINDOWS + SPAN_WINDOWS).max(self.cut_until);
        Arc::make_mut(&mut self.tenures).iter_mut().flatten().for_each(|it| it.windows.start = from);
    }

    /// Ends the tenure of every former pair, with no word from it.
    pub fn part_all(&mut self, at: ClusterTime) {
        Arc::make_mut(&mut self.tenures).iter_mut().for_each(|tenures| part(tenures, at.window(), |_| true));
    }

    /// The gateway has left the cluster, with its disk.
    pub fn remove(&mut self, version: u64, at: ClusterTime, gateway: u16) {
        self.version = version;
        self.take_back_check(gateway);
        self.take_stock(at, gateway, |day| day.has(|it| it.contains(&gateway)), |_| false);
        let former =
            |it: &CheckedDisk| FormerLog { gateway, end: it.log_mark(), open_from: it.log_open_from };
        self.lose_log(at, gateway, self.disks.get(&gateway).map(former));
        self.note_checked(gateway);
        self.disks.remove(&gateway);
        self.awaited.remove(&gateway);
        self.sort_brought();
        self.spare_needed(None);
        self.tidy_damage();
        self.forget_tracked();
    }

    pub(super) fn forget_expired(&mut self) {
        let kept_from = self.kept_from;
        self.late.retain(|id| id.until > kept_from);
        self.periods.expire(kept_from);
    }

    /// Returns whether the file is new, and fits.
    pub(super) fn list(&mut self, file: &File) -> bool {
        if !self.can_adopt(file.id) {
            return false;
        }
        self.accept(file.id);
        let files = self.periods.edit(file.id.from, self.version);
        files.insert(files.partition_point(|other| other.id < file.id), file.clone());
        true
    }

    pub(super) fn set_holder(&mut self, id: FileId, gateway: u16, holds: bool) {
        if self.file(id).is_some() {
            self.set_holder_of_listed(id, gateway, holds);
        }
    }

    /// It leaves the day packed in the earlier states that share it.
    fn set_holder_of_listed(&mut self, id: FileId, gateway: u16, holds: bool) {
        let files = self.periods.edit(id.from, self.version);
        let index = files.partition_point(|file| file.id < id);
        let holders = &mut files[index].holders;
        holders.retain(|holder| *holder != gateway);
        holders.extend(holds.then_some(gateway));
        holders.sort_unstable();
    }

    /// Makes the gateway a holder of exactly the files that it `has`. That changes only the days for which it `differs`.
    fn take_stock(
        &mut self,
        at: ClusterTime,
        gateway: u16,
        differs: impl Fn(&Summary) -> bool,
        has: impl Fn(&File) -> bool,
    ) {
        let mut lost = Vec::new();
        for day in self.periods.clone().days().filter(|day| differs(day.summary())) {
            for file in day.scan().filter(|file| has(file) != file.holders.contains(&gateway)) {
                self.set_holder_of_listed(file.id, gateway, has(&file));
                lost.extend((file.holders == [gateway]).then_some(file));
            }
            self.periods.pack();
        }
        self.review_losses();
        let lost =
            lost.iter().flat_map(|file| file.feeders.iter().map(|feeder| (*feeder, file.id.windows())));
        self.add_loss(Loss { sealed: true, ..Loss::new(at, lost) });
    }

    /// A log that has come through the end of `former` would make up for it.
    fn lose_log(&mut self, at: ClusterTime, gateway: u16, former: Option<FormerLog>) {
        let lost = self.leave_tenures(at, gateway, former, None);
        self.lose_tenures(at, lost);
    }

    /// If the log has lost no more than `holes`, it goes on holding all around them. Returns what nobody holds.
    fn leave_tenures(
        &mut self,
        at: ClusterTime,
        gateway: u16,
        former: Option<FormerLog>,
        holes: Option<&Holes>,
    ) -> Vec<(FeederId, Tenure)> {
        let former = former.filter(|it| it.end.position > 0);
        let mut lost = self.lose_witness(gateway, former, holes.is_some());
        let (has_handed_on, latest) = (self.has_handed_on(gateway), self.latest(at));
        self.untrack_strays(gateway, latest);
        lost.extend(self.lose_untracked(gateway, former));
        let mut handed_on = Window::NEVER;
        for (feeder, tenures) in (0..=FeederId::MAX).zip(Arc::make_mut(&mut self.tenures)) {
            part(tenures, latest, |holders| holders.contains(&gateway));
            // It stays in office, and has whatever is acked from now on.
            let in_office = tenures.last().filter(|last| last.holders.contains(&gateway)).cloned();
            if in_office.is_some() {
                end_last(tenures, latest);
            }
            for mut tenure in std::mem::take(tenures) {
                if let Some(holes) = holes.filter(|_| tenure.holders.contains(&gateway)) {
                    let (Range { start, end }, hole) = (tenure.windows.clone(), holes.of(feeder));
                    let kept = match tenure.holders.len() == 1 || !overlap(&hole, &tenure.windows) {
                        true => [start..end, end..end],
                        false => [start..hole.start, hole.end..end],
                    };
                    let kept = kept.into_iter().filter(|it| !it.is_empty());
                    kept.for_each(|windows| add(tenures, Tenure { windows, ..tenure.clone() }));
                    tenure.windows = common(&tenure.windows, &hole);
                    if tenure.windows.is_empty() {
                        continue;
                    }
                }
                tenure.formers.extend(former.filter(|_| tenure.holders.contains(&gateway)));
                tenure.holders.retain(|holder| *holder != gateway);
                match tenure.holders.is_empty() {
                    true if has_handed_on => handed_on = handed_on.min(tenure.windows.start),
                    true => lost.push((feeder, tenure)),
                    false => add(tenures, tenure),
                }
            }
            if let Some(Tenure { windows, holders, .. }) = in_office {
                let from = windows.start.max(at.window().minus(HORIZON_WINDOWS + SPAN_WINDOWS));
                add(tenures, Tenure::new(from..Window::NEVER, holders));
            }
        }
        self.untrack_all_from(handed_on);
        if self.is_unchecked(gateway) {
            self.rely_on_untracked(|lost, _| lost == gateway);
        }
        if let Some(holes) = holes {
            lost.iter_mut().for_each(|(feeder, it)| it.windows = common(&it.windows, &holes.of(*feeder)));
        }
        lost
    }
}

/// Ends the open tenures of the former holders that are `chosen`.
fn part(tenures: &mut Vec<Tenure>, now: Window, chosen: impl Fn(&[u16]) -> bool) {
    let former =
        tenures.iter_mut().rev().skip(1).filter(|it| it.windows.end == Window::NEVER && chosen(&it.holders));
    former.for_each(|it| it.windows.end = now.plus(PARTING_WINDOWS));
    tenures.retain(|it| !it.windows.is_empty());
}

fn end_last(tenures: &mut Vec<Tenure>, now: Window) {
    if let Some(last) = tenures.last_mut() {
        last.windows.end = last.windows.end.min(now.plus(PARTING_WINDOWS));
    }
    tenures.retain(|it| !it.windows.is_empty());
}

/// It becomes one with any that has the same holders and overlaps it, so a feeder that goes to and fro has few.
fn add(tenures: &mut Vec<Tenure>, mut new: Tenure) {
    tenures.retain(|old| {
        let is_same = (&old.holders, &old.formers) == (&new.holders, &new.formers)
            && overlap(&old.windows, &new.windows);
        if is_same {
            new.windows = hull(&old.windows, &new.windows);
        }
        !is_same
    });
    tenures.push(new);
}

fn gather(tenures: &mut Vec<Tenure>, from: Window, gateways: &[u16]) {
    let Some((current, former)) = tenures.split_last_mut() else { return };
    for tenure in former.iter_mut().filter(|it| it.is_gathered(from, gateways)) {
        current.windows.start = current.windows.start.min(tenure.windows.start.max(from));
        tenure.windows.end = from;
    }
    tenures.retain(|it| !it.windows.is_empty());
}

impl Tenure {
    pub fn new(windows: Range<Window>, holders: Vec<u16>) -> Self {
        Self { windows, holders, formers: Vec::new() }
    }

    /// Whether [`Change::Gathered`] would shorten this former tenure.
    pub fn is_gathered(&self, from: Window, gateways: &[u16]) -> bool {
        self.windows.end > from && self.holders.iter().any(|holder| gateways.contains(holder))
    }
}
