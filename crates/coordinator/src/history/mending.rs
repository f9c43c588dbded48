//! Makes the most of a file that has only damaged copies, one file at a time.
//!
//! One gateway fetches each of the others' copies, which mends its own block by block. If some blocks are sound
//! nowhere, it seals the rest as a new file. A copy that returns after that is still tried, and if it adds a
//! block, the file is salvaged again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::catalogue::{ARCHIVE, Catalogue, Change, File, FileId};
use nordlicht_core::message::sealed::{ArchiveJob, ArchiveWork, CopyJob, Jobs, Progress, SalvageJob};
use nordlicht_core::{ClusterTime, Mono};

use super::gateways::States;

/// A copy that fails may have met a fault that passes, so each is fetched this often.
const TRIES: usize = 2;
/// Between two steps, so that the gateway has forgotten the one before.
const REST: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(600);
/// After a file could not even be salvaged.
const PAUSE: Duration = Duration::from_secs(600);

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

#[derive(Default)]
pub struct Mending {
    work: Option<Work>,
    paused: BTreeMap<FileId, Mono>,
    /// The copies that have failed to mend each salvaged file, and have been in reach since.
    tried: BTreeMap<FileId, BTreeSet<u16>>,
}

impl Mending {
    pub fn plan(
        &mut self,
        (now, at): (Mono, ClusterTime),
        catalogue: &Catalogue,
        states: &States,
        changes: &mut Vec<Change>,
    ) {
        self.paused
            .retain(|id, until| now < *until && catalogue.file(*id).is_some_and(|it| it.holders.is_empty()));
        // Each step changes the gateway's stamp, so it is not present all along.
        self.work.take_if(|work| {
            let runs = states.running().any(|(gateway, _)| gateway == work.gateway);
            !runs || catalogue.file(work.job.damaged.id).is_none_or(|file| !file.holders.is_empty())
        });
        let salvaged = &catalogue.damage.salvaged;
        let is_no_gain = |work: &Work| {
            let outcome = states.progress(work.gateway).and_then(|it| it.salvaged.as_ref());
            salvaged.contains_key(&work.job.damaged.id) && outcome == Some(&(work.job.new, None))
        };
        if let Some(work) = self.work.take_if(|it| catalogue.file(it.job.new).is_some() || is_no_gain(it)) {
            self.tried.insert(work.job.damaged.id, work.holders);
        }
        self.tried.retain(|id, holders| {
            holders.retain(|holder| *holder == ARCHIVE || states.running().any(|(it, _)| it == *holder));
            salvaged.contains_key(id)
        });
        if self.work.is_none() {
            let wanted = catalogue.damage.copies.keys().flat_map(|holder| catalogue.last_blocks_on(*holder));
            let short = salvaged.iter().filter(|(_, remains)| !remains.lost_feeders.is_empty());
            let open = wanted.chain(short.filter_map(|(id, _)| catalogue.file(*id)));
            let open = open.filter(|file| !self.paused.contains_key(&file.id));
            let is_new = |it: &Work| {
                self.tried.get(&it.job.damaged.id).is_none_or(|tried| !it.holders.is_subset(tried))
            };
            self.work = open.filter_map(|file| Work::new((now, at), file, catalogue, states)).find(is_new);
        }
        let Some(work) = self.work.as_mut().filter(|work| now >= work.begins) else { return };
        let (id, progress) = (work.job.damaged.id, states.progress(work.gateway));
        let is_over = match (work.sources.last(), progress) {
            _ if now.since(work.begins) > PATIENCE => true,
            (_, None) => false,
            (Some(source), Some(progress)) => {
                if work.has_fetched(*source, progress) {
                    work.sources.pop();
                    work.begins = now + REST;
                }
                false
            }
            (None, Some(Progress { salvaged: Some((new, remains)), .. })) if *new == work.job.new => {
                let change = |remains| Change::Salvaged { gateway: work.gateway, damaged: id, remains };
                changes.extend(remains.clone().map(change));
                remains.is_none()
            }
            (None, Some(_)) => false,
        };
        if is_over {
            self.paused.insert(id, now + PAUSE);
            self.work = None;
        }
    }

    pub fn add_to(&self, now: Mono, gateway: u16, jobs: &mut Jobs) {
        let Some(work) = self.work.as_ref().filter(|it| it.gateway == gateway && now >= it.begins) else {
            return;
        };
        match work.sources.last() {
            Some(&ARCHIVE) => jobs.uploads.insert(0, work.fetch()),
            Some(&source) => jobs
                .copies
                .insert(0, CopyJob { file: work.job.damaged.id, seal: work.job.damaged.seal, source }),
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
        let others: Vec<_> = holders.iter().copied().filter(|it| *it != gateway).collect();
        let windows = file.id.windows();
        let sound = catalogue.files_in(&windows).filter(|it| !it.holders.is_empty());
        let (new, known) =
            (FileId::new(windows.clone(), at.ms(), u16::MAX), sound.map(|it| it.seal.fingerprint).collect());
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
