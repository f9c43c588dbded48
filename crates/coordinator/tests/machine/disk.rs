//! A scripted gateway's disk. It does every job at once, and each feeder has one reading a window.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nordlicht_core::catalogue::{DiskStamp, File, FileId, Holes, LogMark, Remains, Seal};
use nordlicht_core::message::member::GatewayReport;
use nordlicht_core::message::recovery::{Holding, RecoveryMessage, Rolls};
use nordlicht_core::message::sealed::{
    ArchiveWork, CopyJob, Jobs, Memo, MemoId, Progress, SealJob, SealedMessage, Survey,
};
use nordlicht_core::{ClusterTime, Roster};
use nordlicht_wire::{FeederId, Window};

use crate::world::WALL_US;

#[derive(Default)]
pub struct Disk {
    pub stamp: DiskStamp,
    pub files: BTreeSet<FileId>,
    pub is_full: bool,
    pub archive_is_down: bool,
    /// It has no readings from this window on.
    pub silent_from: Option<Window>,
    /// How many files it has fetched.
    pub fetched: usize,
    /// Its log has readings that the other holders lack, so its supplements are not empty.
    pub has_more: bool,
    /// It gives no survey.
    pub cannot_tidy: bool,
    /// It seals nothing, and says so.
    pub cannot_seal: bool,
    /// It seals no faster than the leader lets it.
    pub keeps_pace: bool,
    /// As in the last jobs.
    pub seals: Vec<SealJob>,
    /// Each file that it seals has so many more bytes.
    pub padding: u64,
    /// Of a damaged file.
    pub has_no_sound_block: bool,
    /// Gateways that it can't fetch from.
    pub cut_from: Vec<u16>,
    /// Files that count until they are read.
    pub rotten: BTreeSet<FileId>,
    /// It doesn't get round to reading files whole.
    pub is_slow: bool,
    /// The objects that it has read back before their files left.
    pub checked: BTreeSet<FileId>,
    /// Its damaged files have the blocks that the others lack.
    pub can_mend: bool,
    /// How many spans of feeder 0 a damaged file of its has lost beyond the first.
    pub more_bad_spans: u64,
    pub holes: Vec<Holes>,
    damaged: BTreeSet<FileId>,
    pub kept_from: Window,
    pub had_log: bool,
    pub was_open_from: Option<Window>,
    /// By their histories.
    pub memos: BTreeMap<u64, Memo>,
    saved_memo: Option<MemoId>,
    pub roster: Option<Arc<Roster>>,
    /// The version of the cluster's roster whose print it has been told since its start.
    told: Option<u64>,
    /// All that it has ever owned or copied.
    pub feeders: BTreeSet<FeederId>,
    pub trimmed: Window,
    log_found: u64,
    log_saved: u64,
    unrecorded: BTreeSet<FileId>,
}

impl Disk {
    pub fn boot(&mut self, boot: u64) {
        (self.stamp, self.log_found) = (DiskStamp { boot, ..DiskStamp::default() }, self.log_saved);
        self.unrecorded.clear();
        self.told = None;
        self.had_log = !self.feeders.is_empty();
    }

    pub fn report(&mut self, report: &mut GatewayReport) {
        self.log_saved += 1;
        let [found, saved] = [self.log_found, self.log_saved].map(|position| LogMark { run: 0, position });
        (report.stamp, report.log.found, report.log.saved) = (self.stamp, vec![found], saved);
        report.log_from = self.trimmed;
        self.feeders.extend(report.owned.iter().map(|it| it.feeder));
    }

    /// What it tells the coordinators while it works by this `roster`.
    pub fn offer(&self, roster: &Roster, readings_until: ClusterTime) -> Option<RecoveryMessage> {
        let holding = Holding {
            roster: self.roster.as_ref().map(|it| it.summary()),
            readings_until: if self.had_log { readings_until } else { ClusterTime(0) },
            disk_counts: true,
        };
        (self.told != Some(roster.version))
            .then_some(RecoveryMessage::Holds { version: roster.version, holding })
    }

    pub fn on_recovery_message(
        &mut self,
        message: RecoveryMessage,
        roster: &Arc<Roster>,
    ) -> Option<RecoveryMessage> {
        match message {
            RecoveryMessage::Standing { version, print: Some(_) }
                if version == roster.version && roster.is_whole() =>
            {
                self.told = Some(version);
                self.roster =
                    Some(self.roster.take().filter(|own| !roster.extends(own)).unwrap_or(roster.clone()));
                None
            }
            RecoveryMessage::AskRolls { print, first, revisions } => {
                Rolls::of(self.roster.as_ref()?, print, first, &revisions).map(RecoveryMessage::Rolls)
            }
            _ => None,
        }
    }

    pub fn set_aside(&mut self, id: FileId) {
        self.files.remove(&id);
        self.damaged.insert(id);
        self.stamp.damaged += 1;
    }

    pub fn on_jobs(&mut self, mut jobs: Jobs) -> SealedMessage {
        jobs.verifies.retain(|_| !self.is_slow);
        if jobs.checked != Some(self.stamp) {
            return SealedMessage::Inventory {
                stamp: self.stamp,
                files: Vec::from_iter(self.files.clone()).into(),
                damaged: self.damaged.iter().copied().collect(),
                kept_from: self.kept_from,
                had_log: self.had_log,
                was_open_from: self.was_open_from,
                holes: self.holes.clone(),
                memos: self.memos.values().map(|memo| memo.bytes.clone()).collect(),
            };
        }
        if let Some(memo) = jobs.memo.clone() {
            self.saved_memo = Some(memo.id);
            self.memos.insert(memo.id.history, memo);
        }
        let seal = |file: &SealJob| {
            let readings = (file.id.until.0 - file.id.from.0) * file.feeders.len() as u64;
            assert!(file.without.iter().all(|(id, _)| self.files.contains(id)), "it can't compare {file:?}");
            let is_new = file.without.is_empty() || self.has_more;
            (file.id, is_new.then_some(Seal { readings, fingerprint: 0, bytes: 2 * readings + self.padding }))
        };
        let waits_for = |job: &SealJob| {
            Some((job.id, job.sources.iter().find(|(source, _)| self.cut_from.contains(source))?.0))
        };
        let files = || jobs.seals.iter();
        // A file that is surplus may go before it has been compared.
        let fails =
            |job: &SealJob| self.cannot_seal || job.without.iter().any(|(id, _)| jobs.deletes.contains(id));
        let failed = Vec::from_iter(files().filter(|job| fails(job)).map(|job| job.id));
        let is_done = |job: &&SealJob| {
            waits_for(job).is_none() && !fails(job) && (!self.keeps_pace || job.reach == job.id.until)
        };
        let sealed: Vec<_> = files().filter(is_done).map(seal).collect();
        let waits_for = files().filter_map(waits_for).collect();
        self.seals.clone_from(&jobs.seals);
        for id in &jobs.verifies {
            if self.rotten.remove(id) {
                self.set_aside(*id);
            }
        }
        let salvaged = jobs.salvage.map(|job| {
            if self.has_no_sound_block {
                return (job.new, None);
            }
            let (id, spans) = (job.new, 1 + self.more_bad_spans);
            let (seal, lost_windows) =
                (Seal { fingerprint: spans, ..Seal::default() }, id.from..id.from.plus(50 * spans));
            let listed = job.known.iter().find(|it| it.1.fingerprint == spans).map(|it| it.0);
            let is_new = listed.is_none() && self.files.insert(id);
            self.stamp.damaged += u64::from(is_new && job.damaged.seal == Seal::default());
            (
                id,
                Some(Remains {
                    id: listed.unwrap_or(id),
                    seal,
                    lost_feeders: vec![0],
                    lost_windows,
                    sound: Vec::new(),
                }),
            )
        });
        let (unmended, copies): (Vec<&CopyJob>, Vec<_>) =
            jobs.copies.iter().partition(|job| self.damaged.contains(&job.file) && !self.can_mend);
        let checks = jobs.uploads.iter().filter(|job| job.work == ArchiveWork::Check);
        self.checked.extend(checks.map(|job| job.file));
        self.kept_from = self.kept_from.max(jobs.kept_from);
        self.files.extend(sealed.iter().filter(|(_, seal)| seal.is_some()).map(|(id, _)| id));
        let trimmed = self.trimmed;
        self.trimmed = trimmed.max(jobs.trimmable);
        for job in copies {
            self.damaged.remove(&job.file);
            self.fetched += usize::from(self.files.insert(job.file));
            self.unrecorded.insert(job.file);
        }
        let is_rubbish =
            |id: &FileId| id.until > trimmed && jobs.abandoned.iter().any(|it| it.contains(&id.tag));
        self.files.retain(|id| !jobs.deletes.contains(id) && !is_rubbish(id) && id.until > jobs.kept_from);
        self.unrecorded.retain(|id| !jobs.recorded.contains(id) && self.files.contains(id));
        let is_silent = self.silent_from.is_some_and(|from| from <= jobs.trimmable);
        let log_from = if is_silent { Window::NEVER } else { Window::of_ms(WALL_US / 1000) };
        let describe = |&id: &FileId| File { id, feeders: vec![0].into(), ..File::default() };
        let misfits = jobs.unlisted.iter().filter(|id| id.until > jobs.trimmable);
        SealedMessage::Progress(Box::new(Progress {
            stamp: self.stamp,
            spare_bytes: if self.is_full { 0 } else { 1 << 40 },
            survey: Some(Survey {
                after: jobs.cut_until,
                trimmable: jobs.trimmable,
                log_from,
                until: jobs.cut_until,
                logged: misfits
                    .map(|id| (id.windows(), vec![0]))
                    .chain([(
                        log_from.max(self.trimmed)
                            ..jobs.cut_until.min(self.silent_from.unwrap_or(Window::NEVER)),
                        self.feeders.iter().copied().collect(),
                    )])
                    .collect(),
                unlisted: self
                    .files
                    .iter()
                    .filter(|id| jobs.cut_until <= id.from && id.until <= self.trimmed)
                    .map(describe)
                    .collect(),
                described: (jobs.unlisted.clone(), jobs.unlisted.iter().map(describe).collect()),
                has_more: false,
            })
            .filter(|_| !self.cannot_tidy),
            sealed,
            copied: self.unrecorded.iter().copied().collect(),
            failed: failed.into_iter().chain(unmended.iter().map(|job| job.file)).collect(),
            waits_for,
            cannot_upload: self.archive_is_down,
            verified: jobs.verifies,
            salvaged,
            bad_objects: Vec::new(),
            uploaded: if self.archive_is_down { Vec::new() } else { jobs.uploads },
            deleted: jobs.deletes,
            memo: self.saved_memo,
        }))
    }
}
