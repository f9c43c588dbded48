//! Has files put into the archive, and lets each leave the gateways once its object has just been read whole.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::catalogue::{ARCHIVE, Catalogue, Change, File, FileId};
use nordlicht_core::message::sealed::{ArchiveJob, ArchiveWork};

use super::gateways::States;
use super::repair::MOST_SURPLUS;

/// What one gateway is given at a time.
const MOST_JOBS: usize = 64;
/// Aggregators repeat their word every few seconds.
const RECORD_LIFE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Uploads {
    /// Each with the gateway that does it.
    jobs: BTreeMap<FileId, (ArchiveJob, u16)>,
    loads: BTreeMap<u16, usize>,
    /// The version of the catalogue whose archived files are all in the archive's manifest, and when that was said.
    recorded: Option<(u64, Mono)>,
    has_manifest: bool,
}

impl Uploads {
    pub fn on_recorded(&mut self, now: Mono, version: u64) {
        self.has_manifest = true;
        if self.recorded.is_none_or(|(known, _)| known <= version) {
            self.recorded = Some((version, now));
        }
    }

    /// Whether a rebuild would find the file, and know its seats.
    pub fn is_recorded(&self, file: &File, catalogue: &Catalogue) -> bool {
        self.recorded
            .zip(catalogue.periods.get(&file.id.from))
            .is_some_and(|((version, _), it)| it.version <= version)
    }

    /// Other clusters may share the archive. Without a manifest of its own, this one's files would pass for theirs.
    /// And the audit after a restore must see the archive as it was, to notice an empty one.
    pub fn may_begin(&self, catalogue: &Catalogue) -> bool {
        self.has_manifest && catalogue.unaudited.is_empty() || self.recorded.is_some()
    }

    pub fn of(&self, gateway: u16) -> Vec<ArchiveJob> {
        self.jobs.values().filter(|(_, worker)| *worker == gateway).map(|(job, _)| *job).collect()
    }

    /// It does nothing if the file has a job, or its holders have enough.
    pub fn order(&mut self, file: &File, work: ArchiveWork, states: &States) {
        let load = |gateway: &u16| self.loads.get(gateway).copied().unwrap_or(0);
        let present = file.holders.iter().copied().filter(|it| states.present(*it).is_some());
        let best = present.min_by_key(|it| (is_ailing(*it, states), load(it)));
        if let Some(gateway) = best.filter(|it| load(it) < MOST_JOBS && !self.jobs.contains_key(&file.id)) {
            self.jobs.insert(file.id, (ArchiveJob { file: file.id, seal: file.seal, work }, gateway));
            *self.loads.entry(gateway).or_default() += 1;
        }
    }

    /// Ends the jobs that are done, or that another holder would do better. Returns the copies that may go.
    pub fn review(
        &mut self,
        now: Mono,
        catalogue: &Catalogue,
        states: &States,
        changes: &mut Vec<Change>,
    ) -> BTreeMap<u16, Vec<FileId>> {
        let is_silent = self.recorded.take_if(|(_, said)| now.since(*said) > RECORD_LIFE).is_some();
        let (mut uploaded, mut leaving) = (Vec::new(), BTreeMap::<u16, Vec<FileId>>::new());
        self.jobs.retain(|id, (job, gateway)| {
            let is_check = job.work == ArchiveWork::Check;
            let is_open = |file: &&File| file.is_archived() == is_check && file.holders.contains(gateway);
            let (Some(file), Some(progress)) =
                (catalogue.file(*id).filter(is_open), states.progress(*gateway))
            else {
                return false;
            };
            let mut present = file.holders.iter().copied().filter(|it| states.present(*it).is_some());
            if is_check && (is_silent || catalogue.awaits(&id.windows())) {
                return false;
            } else if !progress.uploaded.contains(job) {
                return !progress.cannot_upload || present.all(|it| is_ailing(it, states));
            } else if !is_check {
                uploaded.push(*id);
                return true;
            }
            for holder in present {
                let waiting = catalogue.disks.get(&holder).map_or(0, |disk| disk.surplus.len());
                if waiting + leaving.get(&holder).map_or(0, Vec::len) < MOST_SURPLUS {
                    leaving.entry(holder).or_default().push(*id);
                }
            }
            // A check doesn't wait for a gateway that can't delete.
            leaving.get(gateway).is_some_and(|files| files.last() == Some(id))
        });
        self.loads.clear();
        self.jobs.values().for_each(|(_, gateway)| *self.loads.entry(*gateway).or_default() += 1);
        changes
            .extend((!uploaded.is_empty()).then_some(Change::Copied { gateway: ARCHIVE, files: uploaded }));
        leaving
    }
}

fn is_ailing(gateway: u16, states: &States) -> bool {
    states.progress(gateway).is_none_or(|progress| progress.cannot_upload)
}
