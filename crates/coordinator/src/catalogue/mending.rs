//! Makes the most of a file that has only damaged copies, one file at a time.
//!
//! One gateway fetches each of the others' copies, which mends its own block by block. If some blocks are sound
//! nowhere, it seals the rest as a new file. A copy that returns after that is still tried, and if it adds a
//! block, the file is salvaged again.
//!
//! A file that a restore has [left unlisted](super::missing) has no known seal, so only its own checksums confirm it.
//! The catalogue adopts the mended or the new file as it would any other that it doesn't list.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::catalogue::{ARCHIVE, Catalogue, Change, File, FileId, SALVAGED, Seal};
use nordlicht_core::message::sealed::{ArchiveJob, ArchiveWork, CopyJob, Jobs, Progress, SalvageJob};
use nordlicht_core::{ClusterTime, Mono};

use super::gateways::States;
use super::missing;

/// A copy that fails may have met a fault that passes, so each is fetched this often.
const TRIES: usize = 2;
/// Between two steps, so that the gateway has forgotten the one before.
const REST: Duration = Duration::from_secs(1);
const STEP_TIMEOUT: Duration = Duration::from_secs(600);
/// A copy may have been unreadable, so a file that is not whole is tried again. The pause doubles each time.
const FIRST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(6 * 3600);

struct Work {
    job: SalvageJob,
    gateway: u16,
    /// Those with a damaged copy that take part.
    holders: BTreeSet<u16>,
    /// The copies that are still to fetch, the next last.
    sources: Vec<u16>,
    /// When the present step begins.
    begins: Mono,
}

struct Tried {
    /// The copies that have failed to mend the file, and have been in reach since.
    holders: BTreeSet<u16>,
    at: Mono,
    pause: Duration,
}

#[derive(Default)]
pub struct Mending {
    work: Option<Work>,
    tried: BTreeMap<FileId, Tried>,
}

impl Mending {
    pub fn plan(
        &mut self,
        (now, at): (Mono, ClusterTime),
        catalogue: &Catalogue,
        states: &States,
        changes: &mut Vec<Change>,
    ) {
        let runs = |gateway: u16| states.running().any(|(it, _)| it == gateway);
        let unlisted = |id: FileId| nordlicht_state::missing_files::unlisted(id, catalogue);
        let is_lost =
            |id| catalogue.file(id).map_or_else(|| unlisted(id).is_some(), |it| it.holders.is_empty());
        // Each step changes the gateway's stamp, so it is not present all along.
        self.work.take_if(|work| !runs(work.gateway) || !is_lost(work.job.damaged.id));
        self.tried.retain(|id, tried| {
            tried.holders.retain(|holder| *holder == ARCHIVE || runs(*holder));
            is_lost(*id)
        });
        if self.work.is_none() {
            let wanted = catalogue.damage.copies.keys().flat_map(|holder| catalogue.last_blocks_on(*holder));
            let short = catalogue.damage.salvaged.iter().filter(|(_, it)| !it.lost_feeders.is_empty());
            let unlisted =
                Vec::from_iter(catalogue.damage.copies.values().flatten().filter_map(|id| unlisted(*id)));
            let open = wanted.chain(short.filter_map(|(id, _)| catalogue.file(*id))).chain(&unlisted);
            let tried = |work: &Work| self.tried.get(&work.job.damaged.id);
            let is_due = |work: &Work| {
                tried(work)
                    .is_none_or(|it| now.since(it.at) >= it.pause || !work.holders.is_subset(&it.holders))
            };
            let due = open.filter_map(|file| Work::new((now, at), file, catalogue, states)).filter(is_due);
            self.work = due.min_by_key(|work| tried(work).map(|it| it.at));
        }
        let Some(work) = self.work.as_mut().filter(|work| now >= work.begins) else { return };
        let (id, progress) = (work.job.damaged.id, states.progress(work.gateway));
        let is_over = match (work.sources.last(), progress) {
            _ if now.since(work.begins) > STEP_TIMEOUT => true,
            (_, None) => false,
            (Some(source), Some(progress)) => {
                if work.has_fetched(*source, progress) {
                    work.sources.pop();
                    work.begins = now + REST;
                }
                false
            }
            (None, Some(Progress { salvaged: Some((new, Some(remains))), .. }))
                if *new == work.job.new && catalogue.file(id).is_none() =>
            {
                changes.extend(catalogue.file(remains.id).map(|_| missing::narrow(at, id, remains)));
                false
            }
            (None, Some(Progress { salvaged: Some((new, remains)), .. })) if *new == work.job.new => {
                let news = remains.clone().filter(|remains| !catalogue.has_salvaged(id, remains));
                let is_over = news.is_none();
                changes.extend(news.map(|remains| Change::Salvaged {
                    gateway: work.gateway,
                    damaged: id,
                    remains,
                }));
                is_over
            }
            (None, Some(_)) => false,
        };
        if is_over {
            let pause = self.tried.get(&id).map_or(FIRST_PAUSE, |it| LONGEST_PAUSE.min(2 * it.pause));
            self.tried.insert(id, Tried { holders: std::mem::take(&mut work.holders), at: now, pause });
            self.work = None;
        }
    }

    pub fn add_to(&self, now: Mono, gateway: u16, jobs: &mut Jobs) {
        let Some(work) = self.work.as_ref().filter(|it| it.gateway == gateway && now >= it.begins) else {
            return;
        };
        match work.sources.last() {
            Some(&ARCHIVE) => jobs.uploads.insert(0, work.fetch()),
            Some(&source) => {
                let seal = Some(work.job.damaged.seal).filter(Seal::is_known).unwrap_or(Seal::UNKNOWN);
                jobs.copies.insert(0, CopyJob { file: work.job.damaged.id, seal, source });
            }
            None => jobs.salvage = Some(work.job.clone()),
        }
    }
}

impl Work {
    /// None while a gateway with a damaged copy may yet come back.
    fn new(
        (now, at): (Mono, ClusterTime),
        file: &File,
        catalogue: &Catalogue,
        states: &States,
    ) -> Option<Self> {
        let holders =
            catalogue.damage.copies.keys().copied().filter(|it| catalogue.is_damaged_on(*it, file.id));
        let holders: Vec<_> = holders.filter(|it| *it == ARCHIVE || !states.is_lost(*it)).collect();
        if holders.is_empty() || holders.iter().any(|it| *it != ARCHIVE && states.present(*it).is_none()) {
            return None;
        }
        let able = states.all_present().filter(|(gateway, _, report)| {
            !report.disk_failed && (holders.contains(gateway) || holders == [ARCHIVE])
        });
        let room = |gateway: &u16| states.progress(*gateway).map(|it| (!it.cannot_upload, it.spare_bytes));
        let gateway = able.map(|(gateway, ..)| gateway).max_by_key(room)?;
        let is_listed = catalogue.file(file.id).is_some();
        // An unlisted file is salvaged only once, and any gateway that is unheard since the restore may have a copy.
        if !is_listed && catalogue.strays(&file.id.windows()).any(|it| !states.is_lost(it)) {
            return None;
        }
        let others: Vec<_> =
            holders.iter().copied().filter(|it| *it != gateway && (is_listed || *it != ARCHIVE)).collect();
        let windows = file.id.windows();
        let sound = catalogue.files_in(&windows).filter(|it| !it.holders.is_empty());
        let (new, known) =
            (FileId::new(windows.clone(), at.ms(), SALVAGED), sound.map(|it| (it.id, it.seal)).collect());
        Some(Self {
            job: SalvageJob { damaged: file.clone(), new, known },
            gateway,
            holders: BTreeSet::from_iter(holders),
            sources: others.repeat(TRIES),
            begins: now + REST,
        })
    }

    fn fetch(&self) -> ArchiveJob {
        ArchiveJob { file: self.job.damaged.id, seal: self.job.damaged.seal, work: ArchiveWork::Fetch }
    }

    fn has_fetched(&self, source: u16, progress: &Progress) -> bool {
        match source {
            ARCHIVE => progress.uploaded.contains(&self.fetch()),
            _ => progress.failed.contains(&self.job.damaged.id),
        }
    }
}
