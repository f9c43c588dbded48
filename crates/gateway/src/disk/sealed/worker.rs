//! Does the tasks that wait for the disk. Its driver gives it a thread, apart from the one that commits.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use nordlicht_core::catalogue::{File, FileId, Holes, Remains, Seal};
use nordlicht_core::disk::{Disk, Space};
use nordlicht_core::message::sealed::{ArchiveJob, Memo, MemoId, SalvageJob, SealJob, Survey};
use nordlicht_core::ranges::overlap;
use nordlicht_core::roster::Print;
use nordlicht_core::{Mono, Roster};
use nordlicht_store::{
    Archive, Check, Incoming, Reader, Scrub, Sealed, SealedFile, Sealer, Span, Verifier, is_damage, memos,
};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};

use crate::disk::roster::{RosterFile, Saving};

const UNLISTED_IN_A_SURVEY: usize = 500;

pub enum Task {
    /// Scrubs a little, and says how the folder stands.
    Look(Mono),
    /// The catalogue knows of so many lost blocks of the log, which may have been mended since.
    List(u64),
    SaveMemo(Memo),
    LoadRoster,
    /// With the print that the coordinators have given.
    SaveRoster(Arc<Roster>, Print),
    /// No reading before the window will come to the log any more.
    Tidy(Tidy, Window),
    Delete(Vec<FileId>),
    Salvage(SalvageJob),
    /// This and the next are done in steps, between other tasks.
    Verify(FileId),
    /// It is given again with each further reach.
    Seal(SealJob),
    StopSealing(FileId),
    Receive {
        file: FileId,
        seal: Seal,
        offset: u64,
        bytes: Bytes,
    },
    StopReceiving(FileId),
    /// It is not for the [`Worker`], but for [`super::upload`].
    Upload(ArchiveJob),
}

/// What the catalogue says of files that it doesn't list.
#[derive(Clone, PartialEq)]
pub struct Tidy {
    pub kept_from: Window,
    pub cut_until: Window,
    /// As in [`Survey`].
    pub until: Window,
    pub trimmable: Window,
    pub unlisted: Vec<FileId>,
    pub abandoned: Vec<Range<u64>>,
}

/// What has been found damaged since the start.
#[derive(Clone, Copy, PartialEq)]
pub struct Damaged {
    /// With the sealed files that have come to count again.
    pub all: u64,
    /// Without them.
    pub found: u64,
    /// Blocks of the log that had been fsynced.
    pub in_log: u64,
}

/// An outer None stands for a failure.
pub enum Outcome {
    Looked {
        damaged: Damaged,
        bytes: u64,
        space: Space,
    },
    /// The folder as it was after so much had been found damaged.
    Listed(Option<(Damaged, Listing)>),
    SavedMemo(Option<MemoId>),
    LoadedRoster(Option<Option<Arc<Roster>>>),
    /// With the version that was to be saved.
    SavedRoster(u64, Saving),
    Tidied(Option<(Tidy, Survey)>),
    Deleted(Vec<FileId>),
    Verified(FileId, bool),
    Salvaged(FileId, Option<Remains>),
    /// The archive's copy of this file is damaged.
    BadObject(FileId),
    Uploaded(ArchiveJob, bool),
    Sealed(FileId, Option<Option<Seal>>, Damaged),
    Written {
        file: FileId,
        bytes: u64,
        result: Written,
    },
}

pub struct Listing {
    pub files: Vec<FileId>,
    /// With their sizes.
    pub damaged: BTreeMap<FileId, u64>,
    pub memos: Vec<Bytes>,
    pub kept_from: Window,
    pub holes: Vec<Holes>,
}

pub enum Written {
    Piece,
    /// With this piece the file is whole, checked and durable.
    Whole,
    /// The source's file is.
    Damaged,
    Failed,
}

enum Stage {
    Due,
    Writing(Box<Sealer>),
    Checking(Box<Verifier>),
    /// It is kept until it is stopped, so that a reach which crosses its outcome doesn't begin it again.
    Over,
}

pub struct Worker {
    disk: Arc<dyn Disk>,
    sealed: Sealed,
    log: Reader,
    archive: Option<Archive>,
    scrub: Scrub,
    roster: RosterFile,
    sealing: BTreeMap<FileId, (SealJob, Stage)>,
    /// The files that count as a part of the log.
    misfits: Vec<FileId>,
    verifying: Option<(FileId, Option<Box<Verifier>>)>,
    bad_object: Option<FileId>,
    incoming: BTreeMap<FileId, Incoming>,
}

impl Worker {
    pub fn new(disk: Arc<dyn Disk>, sealed: Sealed, log: Reader, archive: Option<Archive>) -> Self {
        Self {
            disk,
            scrub: Scrub::new(sealed.clone()),
            sealed,
            log,
            archive,
            roster: RosterFile::default(),
            sealing: BTreeMap::new(),
            misfits: Vec::new(),
            verifying: None,
            bad_object: None,
            incoming: BTreeMap::new(),
        }
    }

    pub fn perform(&mut self, task: Task) -> Option<Outcome> {
        Some(match task {
            Task::Look(now) => {
                logged("scrub", self.scrub.step(now));
                let space = self.disk.space().unwrap_or_default();
                Outcome::Looked { damaged: self.damaged(), bytes: self.sealed.bytes(), space }
            }
            Task::List(known) => {
                let damaged = self.damaged();
                let files = logged("list", self.list(known)).filter(|_| self.damaged() == damaged);
                Outcome::Listed(files.map(|files| (damaged, files)))
            }
            Task::SaveMemo(memo) => {
                Outcome::SavedMemo(logged("save a memo beside", memos::save(&*self.disk, &memo)))
            }
            Task::LoadRoster => {
                Outcome::LoadedRoster(logged("read the roster beside", self.roster.load(&*self.disk)))
            }
            Task::SaveRoster(roster, print) => {
                Outcome::SavedRoster(roster.version, self.roster.save(&*self.disk, &roster, print))
            }
            Task::Tidy(tidy, settled) => {
                Outcome::Tidied(logged("tidy", self.tidy(&tidy, settled)).map(|it| (tidy, it)))
            }
            Task::Delete(mut files) => {
                files.retain(|file| logged("delete", self.sealed.remove(*file)).is_some());
                Outcome::Deleted(files)
            }
            Task::Verify(file) => return self.verifying.replace((file, None)).and(None),
            Task::Salvage(SalvageJob { damaged, new, known }) => Outcome::Salvaged(
                new,
                logged("salvage", self.sealed.salvage(&damaged, new, &known)).flatten(),
            ),
            Task::Receive { file, seal, offset, bytes } => {
                let result = match self.receive(file, seal, offset, &bytes) {
                    Err(error) if is_damage(&error) => Written::Damaged,
                    other => logged("copy", other).unwrap_or(Written::Failed),
                };
                Outcome::Written { file, bytes: bytes.len() as u64, result }
            }
            Task::Upload(file) => super::upload(None, &self.sealed, file),
            Task::Seal(job) => {
                let stage = self.sealing.remove(&job.id).map_or(Stage::Due, |(_, stage)| stage);
                return self.sealing.insert(job.id, (job, stage)).and(None);
            }
            Task::StopSealing(file) => return self.sealing.remove(&file).and(None),
            Task::StopReceiving(file) => return self.incoming.remove(&file).and(None),
        })
    }

    fn damaged(&self) -> Damaged {
        // In this order, so that `all` has every block of `in_log`.
        let in_log = self.log.lost();
        Damaged {
            all: self.log.damaged() + self.sealed.changes(),
            found: self.log.damaged() + self.sealed.damaged(),
            in_log,
        }
    }

    fn list(&self, known: u64) -> io::Result<Listing> {
        let files = self.sealed.list()?;
        Ok(Listing {
            files,
            damaged: self.sealed.damaged_sizes()?,
            kept_from: self.sealed.kept_from()?,
            holes: self.log.holes(known),
            memos: memos::load(&*self.disk)?,
        })
    }

    /// Whether [`Self::step`] has work.
    pub fn is_busy(&self) -> bool {
        self.next_to_seal().is_some() || self.verifying.is_some() || self.bad_object.is_some()
    }

    /// The oldest file that may go on.
    fn next_to_seal(&self) -> Option<FileId> {
        let may_go_on = |(job, stage): &&(SealJob, Stage)| match stage {
            Stage::Writing(sealer) => sealer.reached() < job.reach || job.reach >= job.id.until,
            stage => !matches!(stage, Stage::Over),
        };
        self.sealing.values().find(may_go_on).map(|(job, _)| job.id)
    }

    /// Some milliseconds of sealing, or else of verifying.
    pub fn step(&mut self) -> Option<Outcome> {
        if let Some(file) = self.bad_object.take() {
            return Some(Outcome::BadObject(file));
        }
        let Some((job, stage)) = self.next_to_seal().and_then(|id| self.sealing.remove(&id)) else {
            return self.verify();
        };
        let outcome = self.advance(&job, stage);
        if outcome.as_ref().is_err_and(is_damage) {
            self.bad_object = self.find_bad_object(&job);
        }
        let (stage, outcome) = match logged("seal", outcome) {
            Some(Err(stage)) => (stage, None),
            done => (Stage::Over, Some(Outcome::Sealed(job.id, done.and_then(Result::ok), self.damaged()))),
        };
        self.sealing.insert(job.id, (job, stage));
        outcome
    }

    fn verify(&mut self) -> Option<Outcome> {
        let (file, begun) = self.verifying.take()?;
        let begin = || Ok(Box::new(Verifier::new(self.sealed.file(file)?, Check::Bytes)));
        let stepped = begun.map_or_else(begin, Ok).and_then(|mut verifier| {
            Ok(self.sealed.watch(file, verifier.step())?.is_none().then_some(verifier))
        });
        match logged("verify", stepped) {
            Some(Some(verifier)) => self.verifying.replace((file, Some(verifier))).and(None),
            done => Some(Outcome::Verified(file, done.is_some())),
        }
    }

    /// Among the files that a supplement leaves out.
    fn find_bad_object(&self, job: &SealJob) -> Option<FileId> {
        let archive = self.archive.as_ref()?;
        let is_bad = |(id, seal): &&(FileId, Seal)| {
            self.sealed.has(*id).is_ok_and(|has| !has)
                && archive.verify(*id, *seal).is_err_and(|it| is_damage(&it))
        };
        job.without.iter().find(is_bad).map(|(id, _)| *id)
    }

    /// The seal, or else the stage to go on with.
    fn advance(&mut self, job: &SealJob, stage: Stage) -> io::Result<Result<Option<Seal>, Stage>> {
        Ok(match stage {
            Stage::Due => {
                let without =
                    job.without.iter().map(|(id, seal)| self.open(*id, seal)).collect::<io::Result<_>>()?;
                let misfits = self.misfits.iter().filter(|id| overlap(&id.windows(), &job.id.windows()));
                let with = misfits.map(|id| self.sealed.file(*id)).collect::<io::Result<_>>()?;
                let sealer = self.sealed.seal(&self.log, job.id, &job.feeders)?.with(with).without(without);
                let sealer = sealer.making_up(job.makes_up)?;
                Err(Stage::Writing(if job.decode { sealer.checked() } else { sealer }.into()))
            }
            Stage::Writing(mut sealer) => match sealer.step()? {
                true => Err(Stage::Writing(sealer)),
                false => match sealer.finish()? {
                    Some(_) if job.decode => {
                        Err(Stage::Checking(Verifier::new(self.sealed.file(job.id)?, Check::Bytes).into()))
                    }
                    seal => Ok(seal),
                },
            },
            Stage::Over => Err(Stage::Over),
            Stage::Checking(mut verifier) => {
                self.sealed.watch(job.id, verifier.step())?.map(Some).ok_or(Stage::Checking(verifier))
            }
        })
    }

    fn open(&self, file: FileId, seal: &Seal) -> io::Result<SealedFile> {
        match &self.archive {
            Some(archive) if !self.sealed.has(file)? => archive.file(file, seal.bytes),
            _ => self.sealed.file(file),
        }
    }

    fn receive(&mut self, file: FileId, seal: Seal, offset: u64, bytes: &[u8]) -> io::Result<Written> {
        let mut incoming = match self.incoming.entry(file) {
            Entry::Occupied(begun) => begun,
            Entry::Vacant(new) => new.insert_entry(self.sealed.receive(file, seal)?),
        };
        incoming.get_mut().write(offset, bytes)?;
        if incoming.get().is_whole() {
            incoming.remove().finish().map(|()| Written::Whole)
        } else {
            Ok(Written::Piece)
        }
    }

    /// Deletes the files that have expired or were never accepted, and looks for readings that aren't sealed.
    fn tidy(&mut self, tidy: &Tidy, settled: Window) -> io::Result<Survey> {
        self.misfits = tidy.unlisted.iter().copied().filter(|id| id.until > tidy.trimmable).collect();
        let (trimmed, mut intact) = (self.log.trimmed(), self.sealed.list()?);
        // Whatever the log was trimmed for was accepted, even if coordinators restored from a backup don't know.
        let is_rubbish = |id: &FileId| {
            id.until <= tidy.kept_from
                || id.until > trimmed && tidy.abandoned.iter().any(|it| it.contains(&id.tag))
        };
        let rubbish =
            intact.iter().copied().chain(self.sealed.list_damaged()?).filter(is_rubbish).collect_vec();
        // The coordinators have seen the note. One that they have not followed is another cluster's, and must go.
        let noted = self.sealed.kept_from()?;
        let is_foreign = tidy.kept_from < noted.min(tidy.cut_until);
        if is_foreign || noted < tidy.kept_from && rubbish.iter().any(|id| id.until <= tidy.kept_from) {
            logged("note the expiry of", self.sealed.keep_from(tidy.kept_from));
        }
        // What can't be deleted only takes room, and is tried again with the next period.
        let removed = rubbish.iter().map(|id| self.sealed.remove(*id)).fold(Ok(()), Result::and);
        logged("delete", removed);
        let describe = |&id: &FileId| {
            let file = self.sealed.file(id)?;
            Ok(File { id, feeders: file.feeders().to_vec().into(), seal: file.seal(), ..File::default() })
        };
        let described = tidy.unlisted.iter().filter(|id| !is_rubbish(id) && intact.binary_search(id).is_ok());
        let described = (tidy.unlisted.clone(), described.map(describe).collect::<io::Result<Vec<_>>>()?);
        let mut logged = self.stretches(tidy.trimmable..tidy.until)?;
        let misfits = described.1.iter().filter(|file| self.misfits.contains(&file.id));
        logged.extend(misfits.map(|file| (file.id.windows(), file.feeders.to_vec())));
        intact.retain(|id| !is_rubbish(id) && id.from >= tidy.cut_until && id.until <= trimmed);
        let last = intact.get(UNLISTED_IN_A_SURVEY).map_or(Window::NEVER, |id| id.from);
        let has_more = intact.last().is_some_and(|id| id.from > last);
        let unlisted = intact.iter().take_while(|id| id.from <= last).map(describe);
        let first = self.log.first_span(Span::of(tidy.trimmable))?;
        let log_from = first.map_or(settled, |span| span.windows().start.min(settled));
        Ok(Survey {
            after: tidy.cut_until,
            trimmable: tidy.trimmable,
            log_from,
            until: tidy.until,
            logged,
            described,
            has_more,
            unlisted: unlisted.collect::<io::Result<_>>()?,
        })
    }

    /// See [`Survey::logged`]. A feeder's stretch goes on over any pause that no whole period fits into.
    fn stretches(&self, windows: Range<Window>) -> io::Result<Vec<(Range<Window>, Vec<FeederId>)>> {
        let all =
            self.log.summarize(&[], Span::of(windows.start)..Span::of(windows.end.max(windows.start)))?;
        let is_near = |a: Span, b: Span| b.windows().start < a.windows().end.plus(HORIZON_WINDOWS);
        let mut stretches = BTreeMap::<_, Vec<_>>::new();
        for own in all.chunk_by(|a, b| a.feeder == b.feeder && is_near(a.span, b.span)) {
            let (start, end) = (own[0].span.windows().start, own[own.len() - 1].span.windows().end);
            stretches.entry((start, end)).or_default().push(own[0].feeder);
        }
        Ok(stretches.into_iter().map(|((start, end), feeders)| (start..end, feeders)).collect())
    }
}

fn logged<T>(verb: &str, outcome: io::Result<T>) -> Option<T> {
    outcome.inspect_err(|error| tracing::warn!("can't {verb} sealed files: {error}")).ok()
}

#[cfg(test)]
mod tests {
    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_store::{Block, Encoder, Row, Store};

    use super::*;

    #[test]
    fn a_supplement_has_what_the_log_and_a_misfit_have_of_its_period_beyond_the_listed_files() {
        let disk = Arc::new(MemoryDisk::new());
        let (sealed, mut store) = (Sealed::new(disk.clone()), Store::open(disk.clone()).unwrap());
        let block = |window: &u64| -> Block {
            Encoder::default().encode(3, &[Row { window: Window(*window), ..Row::default() }])
        };
        let file = |windows: Range<u64>, attempt, readings: &[u64]| {
            let id = FileId::new(Window(windows.start)..Window(windows.end), attempt, 0);
            let mut writer = sealed.create(id, &[3]).unwrap();
            writer.push(readings.iter().map(block).collect()).unwrap();
            (id, writer.finish().unwrap().unwrap())
        };
        let misfits = [file(0..200, 1, &[10, 110, 120, 160]).0, file(150..200, 1, &[160]).0];
        let listed = file(100..300, 2, &[120, 280]);
        store.append(block(&250));
        store.commit().unwrap();
        let mut worker = Worker::new(disk, sealed.clone(), store.reader(), None);
        let [kept_from, trimmable, cut_until, until] = [0, 0, 300, 300].map(Window);
        let tidy =
            Tidy { kept_from, cut_until, trimmable, until, unlisted: misfits.into(), abandoned: Vec::new() };
        assert!(worker.tidy(&tidy, until).unwrap().logged.contains(&(misfits[0].windows(), vec![3])));
        for (attempt, without, expected) in
            [(3, vec![listed], &[110, 160, 250][..]), (4, vec![], &[110, 120, 160, 250])]
        {
            let (id, feeders) = (FileId::new(listed.0.windows(), attempt, 0), vec![3].into());
            worker.perform(Task::Seal(SealJob { id, feeders, reach: until, without, ..SealJob::default() }));
            while worker.step().is_none() {}
            let (file, mut found) = (sealed.file(id).unwrap(), Vec::new());
            file.for_each_block(|_, rows| found.extend(rows.iter().map(|row| row.window.0))).unwrap();
            assert_eq!(found, expected);
        }
    }

    #[test]
    fn a_note_of_retention_goes_unless_the_coordinators_have_followed_it_as_far_as_they_can() {
        for (kept_from, cut_until, left) in [(0, 900, 0), (100, 900, 100), (100, 100, 500), (500, 900, 500)] {
            let disk = Arc::new(MemoryDisk::new());
            let (sealed, log) = (Sealed::new(disk.clone()), Store::open(disk.clone()).unwrap().reader());
            sealed.keep_from(Window(500)).unwrap();
            let [kept_from, cut_until, trimmable, until] = [kept_from, cut_until, 0, 0].map(Window);
            let tidy =
                Tidy { kept_from, cut_until, trimmable, until, unlisted: Vec::new(), abandoned: Vec::new() };
            Worker::new(disk, sealed.clone(), log, None).tidy(&tidy, cut_until).unwrap();
            assert_eq!(sealed.kept_from().unwrap(), Window(left));
        }
    }
}
