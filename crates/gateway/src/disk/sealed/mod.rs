//! A gateway's sealed files: it does the jobs that the coordinators' leader gives it, and says how far it is.
//!
//! It keeps no catalogue. [`Files`] decides, and the [`Worker`] does the waiting for the disk.

mod copying;
mod memos;
mod sealing;
mod uploading;
mod verifying;
mod worker;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use copying::Copying;
pub(crate) use copying::GIVE_UP_AFTER;
use memos::Memos;
use nordlicht_core::catalogue::{DiskStamp, FileId, Remains, settled_before};
use nordlicht_core::disk::Space;
use nordlicht_core::message::sealed::{Jobs, Progress, SealedMessage, Survey};
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox};
use nordlicht_wire::Window;
pub use sealing::Sealing;
use uploading::Uploading;
pub use uploading::upload;
use verifying::Verifying;
use worker::Listing;
pub use worker::{Damaged, Outcome, Task, Tidy, Worker};

use crate::disk::Write;
use crate::disk::log::Log;

/// A task that failed, or whose answer was lost, is given again after this.
const RETRY: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A file outlasts its entry in the catalogue by this, for queries that were planned with the entry.
const GRACE: Duration = Duration::from_secs(5);
/// A disk or a source that has given nothing for so long is reported, so that the leader can do without it.
const STUCK_AFTER: Duration = Duration::from_secs(15);
/// Copies leave this share of the disk free, and room for the log to double.
const RESERVE: u64 = 20;
/// Three hours of a busy gateway's sealed files.
const MOST_RESERVE_BYTES: u64 = 64 << 30;

/// Lets one task of a kind be with the worker at a time.
#[derive(Default)]
pub(crate) struct TaskGate {
    /// When the task under way was given.
    taken: Option<Mono>,
    next: Mono,
}

impl TaskGate {
    pub(crate) fn take(&mut self, now: Mono) -> bool {
        let is_free = self.taken.is_none() && now >= self.next;
        self.taken = self.taken.or(is_free.then_some(now));
        is_free
    }

    pub(crate) fn is_stuck(&self, now: Mono) -> bool {
        self.taken.is_some_and(|given| now.since(given) > STUCK_AFTER)
    }

    pub(crate) fn end(&mut self, next: Mono) {
        (self.taken, self.next) = (None, next);
    }
}

#[derive(Default)]
pub struct Files {
    /// For the worker, in order. Each kind is bounded where it is made.
    pub tasks: Vec<Task>,
    pub stamp: DiskStamp,
    pub sealing: Sealing,
    pub bytes: u64,
    /// Blocks of the log and sealed files, since the start.
    pub found_damaged: u64,
    /// The newest catalogue that a deletion has rested on.
    pub deleted_by: u64,
    copying: Copying,
    memos: Memos,
    uploading: Uploading,
    verifying: Verifying,
    /// The new id of the last job of salvage, and what came of it.
    salvage: Option<(FileId, Option<Option<Remains>>)>,
    /// With the time of the finding, which is told for a second.
    bad_object: Option<(FileId, Mono)>,
    /// The newest catalogue that jobs have come from, the stamp that it has checked, and its leader.
    version: u64,
    checked: Option<DiskStamp>,
    leader: Option<NodeId>,
    /// At some time since its start.
    was_checked: bool,
    had_log: bool,
    was_open_from: Option<Window>,
    space: Space,
    /// What the folder was last tidied for, and what was found then.
    tidied: Option<(Tidy, Survey)>,
    /// What had settled when the last tidying began.
    surveyed_until: Window,
    /// When each file that is to go may go, and the first catalogue that has said so.
    doomed: BTreeMap<FileId, (Mono, u64)>,
    deleted: BTreeSet<FileId>,
    listing: TaskGate,
    tidying: TaskGate,
    deleting: TaskGate,
    looking: TaskGate,
}

impl Files {
    pub fn new(boot: u64) -> Self {
        Self { stamp: DiskStamp { boot, ..DiskStamp::default() }, ..Self::default() }
    }

    /// Whether the catalogue knows which files it has.
    pub fn is_checked(&self) -> bool {
        self.checked == Some(self.stamp)
    }

    /// How much it can take of others' files.
    pub fn spare_bytes(&self, log: &Log) -> u64 {
        self.space.free.saturating_sub(self.reserve()).saturating_sub(log.state.bytes)
    }

    /// Whether the log must stop growing, so that it can still be sealed here. A gateway whose disk is quite full could
    /// get room only by trimming readings that then have no copy in its site.
    pub fn is_cramped(&self, log: &Log) -> bool {
        self.space.free < self.reserve().min(log.state.bytes)
    }

    fn reserve(&self) -> u64 {
        (self.space.total / RESERVE).min(MOST_RESERVE_BYTES)
    }

    pub fn copied_bytes(&self) -> u64 {
        self.copying.copied_bytes
    }

    pub fn on_jobs(
        &mut self,
        (now, time): (Mono, ClusterTime),
        from: NodeId,
        jobs: Jobs,
        log: &mut Log,
        out: &mut Outbox,
    ) {
        // A deposed leader may want a file deleted that has since been copied here again.
        if jobs.version < self.version {
            return;
        }
        (self.version, self.checked, self.leader) = (jobs.version, jobs.checked, Some(from));
        if !self.is_checked() {
            (self.had_log, self.was_open_from) = (log.is_inherited(), log.was_open_from);
            self.take_inventory(now);
            return;
        }
        log.writes.extend((!std::mem::replace(&mut self.was_checked, true)).then_some(Write::ForgetTear));
        let Jobs {
            kept_from,
            cut_until,
            trimmable,
            abandoned,
            seals,
            copies,
            uploads,
            verifies,
            deletes,
            recorded,
            ..
        } = jobs;
        let is_stuck = self.looking.is_stuck(now);
        let given_up: Vec<_> = match is_stuck {
            true => copies.iter().map(|it| it.file).chain(seals.iter().map(|it| it.id)).collect(),
            false => Vec::new(),
        };
        self.memos.follow(now, jobs.memo, &mut self.tasks);
        self.sealing.follow(seals, &mut self.tasks);
        self.copying.follow(copies, &recorded, &mut self.tasks);
        self.uploading.follow(uploads);
        self.verifying.follow(verifies);
        if self.salvage.as_ref().map(|(new, _)| *new) != jobs.salvage.as_ref().map(|job| job.new) {
            self.salvage = jobs.salvage.as_ref().map(|job| (job.new, None));
            self.tasks.extend(jobs.salvage.map(Task::Salvage));
        }
        self.delete(now, deletes);
        let settled = settled_before(time.window());
        let until = cut_until.min(settled);
        let tidy = Tidy { kept_from, cut_until, until, trimmable, unlisted: jobs.unlisted, abandoned };
        let survey = self.tidied.as_ref().filter(|(done, _)| *done == tidy).map(|(_, survey)| survey);
        // One that found no settled reading says nothing of the time that has settled since.
        let is_due = survey.is_none_or(|it| (self.surveyed_until..settled).contains(&it.log_from));
        if is_due && self.tidying.take(now) {
            self.surveyed_until = settled;
            self.tasks.push(Task::Tidy(tidy, settled));
        }
        if survey.is_some() && log.state.trimmed < trimmable {
            // Only now, since tidying spares every file of the time that has been trimmed.
            log.writes.push(Write::Trim(trimmable));
        }
        let progress = Progress {
            stamp: self.stamp,
            spare_bytes: if is_stuck { 0 } else { self.spare_bytes(log) },
            survey: self.tidied.as_ref().map(|(_, survey)| survey.clone()),
            sealed: self.sealing.seals(),
            copied: self.copying.copied.iter().copied().collect(),
            failed: self
                .copying
                .failed
                .iter()
                .copied()
                .chain(self.sealing.failed(now))
                .chain(given_up)
                .collect(),
            waits_for: self.sealing.waits_for(now),
            uploaded: self.uploading.done.iter().copied().collect(),
            cannot_upload: is_stuck || self.uploading.is_ailing(now),
            verified: self.verifying.verified.iter().copied().collect(),
            salvaged: self.salvage.clone().and_then(|(new, outcome)| Some((new, outcome?))),
            bad_objects: Vec::from_iter(self.bad_object.map(|(file, _)| file)),
            deleted: self.deleted.iter().copied().collect(),
            memo: self.memos.saved,
        };
        out.send(from, Message::Sealed(SealedMessage::Progress(progress.into())));
    }

    /// It goes to the leader whose jobs came last.
    fn take_inventory(&mut self, now: Mono) {
        let known = self.checked.filter(|it| it.boot == self.stamp.boot).map_or(0, |it| it.lost_blocks);
        self.tasks.extend(self.listing.take(now).then_some(Task::List(known)));
    }

    fn delete(&mut self, now: Mono, mut files: Vec<FileId>) {
        self.deleted.retain(|id| files.contains(id));
        self.copying.copied.retain(|id| !files.contains(id));
        let doom = |id: &FileId| (*id, self.doomed.get(id).copied().unwrap_or((now + GRACE, self.version)));
        self.doomed = files.iter().map(doom).collect();
        files.retain(|id| !self.deleted.contains(id) && now >= self.doomed[id].0);
        if !files.is_empty() && self.deleting.take(now) {
            self.deleted_by = files.iter().map(|id| self.doomed[id].1).fold(self.deleted_by, u64::max);
            self.tasks.push(Task::Delete(files));
        }
    }

    pub fn on_piece(&mut self, now: Mono, source: u16, file: FileId, offset: u64, bytes: bytes::Bytes) {
        self.copying.on_piece(now, source, file, offset, bytes, &mut self.tasks);
    }

    /// Another gateway has found its copy of this file damaged.
    pub fn verify(&mut self, now: Mono, file: FileId) {
        self.verifying.suspect(file);
        self.verifying.tick(now, &mut self.tasks);
    }

    pub fn on_outcome(&mut self, now: Mono, outcome: Outcome, out: &mut Outbox) {
        let after = |worked: bool| if worked { now } else { now + RETRY };
        match outcome {
            Outcome::Looked { damaged, bytes, space } => {
                self.looking.end(now + LOOK_EVERY);
                self.on_damaged(damaged);
                (self.bytes, self.space) = (bytes, space);
            }
            Outcome::Listed(listed) => {
                self.listing.end(now + RETRY);
                let (Some((damaged, listing)), Some(leader)) = (listed, self.leader) else { return };
                self.on_damaged(damaged);
                let (Listing { files, damaged, kept_from, holes, memos }, stamp) = (listing, self.stamp);
                let inventory = SealedMessage::Inventory {
                    stamp,
                    files: files.into(),
                    damaged: damaged.keys().copied().collect(),
                    kept_from,
                    memos,
                    had_log: self.had_log,
                    was_open_from: self.was_open_from,
                    holes,
                };
                self.copying.damaged = damaged;
                out.send(leader, Message::Sealed(inventory));
            }
            Outcome::Tidied(tidied) => {
                self.tidying.end(after(tidied.is_some()));
                self.tidied = tidied;
            }
            Outcome::Deleted(files) => {
                self.deleting.end(after(!files.is_empty()));
                self.deleted.extend(files);
            }
            Outcome::Uploaded(file, worked) => self.uploading.on_uploaded(now, file, worked),
            Outcome::Verified(file, is_sound) => {
                self.verifying.on_verified(now, file, is_sound);
                self.verifying.tick(now, &mut self.tasks);
            }
            Outcome::Salvaged(new, remains) => {
                if let Some((_, outcome)) = self.salvage.as_mut().filter(|(wanted, _)| *wanted == new) {
                    *outcome = Some(remains);
                }
            }
            Outcome::SavedMemo(id) => self.memos.on_saved(now, id),
            Outcome::LoadedRoster(_) | Outcome::SavedRoster(..) => unreachable!("the gateway takes these"),
            Outcome::BadObject(file) => self.bad_object = Some((file, now)),
            Outcome::Sealed(file, seal, damaged) => {
                // A file that lacks a damaged block must not pass for one with other readings.
                self.on_damaged(damaged);
                self.sealing.on_sealed(now, file, seal, &mut self.tasks);
            }
            Outcome::Written { file, bytes, result } => {
                self.copying.on_written(file, bytes, result, &mut self.tasks, out);
                self.copying.ask(now, &mut self.tasks, out);
            }
        }
    }

    /// What was done before may be what is damaged. The next inventory tells.
    fn on_damaged(&mut self, damaged: Damaged) {
        self.found_damaged = damaged.found;
        let stamp = DiskStamp { damaged: damaged.all, lost_blocks: damaged.in_log, ..self.stamp };
        if std::mem::replace(&mut self.stamp, stamp) != stamp {
            self.sealing.follow(Vec::new(), &mut self.tasks);
            self.copying.copied.clear();
            self.verifying.verified.clear();
        }
    }

    pub fn tick(&mut self, now: Mono, log: &Log, out: &mut Outbox) {
        if self.looking.take(now) {
            self.tasks.push(Task::Look(now));
        }
        self.bad_object.take_if(|(_, found)| now.since(*found) > 2 * RETRY);
        self.verifying.tick(now, &mut self.tasks);
        self.uploading.tick(now, &mut self.tasks);
        self.sealing.tick(now, log, &mut self.tasks, out);
        self.copying.ask(now, &mut self.tasks, out);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_core::Role;
    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_store::{Encoder, Row, Sealed, Store};

    use super::*;

    #[test]
    fn a_disk_is_cramped_once_it_lacks_both_its_reserve_and_the_size_of_its_log() {
        let is_cramped = |free, log_bytes| {
            let (mut files, mut log) = (Files::default(), Log::new(Default::default()));
            (files.space, log.state.bytes) = (Space { total: 1000, free }, log_bytes);
            files.is_cramped(&log)
        };
        assert!(is_cramped(49, 900) && is_cramped(9, 10));
        assert!(!is_cramped(50, 900) && !is_cramped(10, 10));
    }

    #[test]
    fn an_inventory_tells_only_the_holes_that_the_catalogue_has_not_checked() {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = Store::open(disk.clone()).unwrap().with_segment_bytes(1);
        for window in [10, 900] {
            store.append(Encoder::default().encode(0, &[Row { window: Window(window), ..Row::default() }]));
            store.commit().unwrap();
        }
        let mut worker = Worker::new(disk.clone(), Sealed::new(disk.clone()), store.reader(), None);
        let (mut files, mut log) = (Files::new(7), Log::new(Default::default()));
        let segments = disk.files().into_iter().filter(|(name, _)| name.ends_with(".seg"));
        let told = (1..).zip(segments).map(|(second, (segment, size))| {
            disk.flip_bit(&segment, size * 4);
            _ = store.reader().scan(&[], Window(0)..Window::NEVER, 0, usize::MAX);
            let (now, checked, mut out) = (Mono(second * 1_000_000), Some(files.stamp), Outbox::default());
            files.on_outcome(now, worker.perform(Task::Look(now)).unwrap(), &mut out);
            let jobs = Jobs { checked, ..Jobs::default() };
            files.on_jobs((now, ClusterTime(0)), Role::Coordinator.node(0), jobs, &mut log, &mut out);
            let listed = worker.perform(files.tasks.pop().unwrap()).unwrap();
            files.on_outcome(now, listed, &mut out);
            let [(_, Message::Sealed(SealedMessage::Inventory { holes, .. }))] = &out.0[..] else {
                panic!("{:?}", out.0)
            };
            Vec::from_iter(holes.iter().map(|it| it.of(0).start.0))
        });
        assert_eq!(Vec::from_iter(told), [[10], [900]]);
    }
}
