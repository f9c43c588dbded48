//! Makes the most of a file that has only damaged copies, one file at a time.
//!
//! One gateway fetches each of the others' copies, which mends its own block by block. If some blocks are sound
//! nowhere, it seals the rest as a new file. A copy that returns after that is still tried.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::catalogue::{ARCHIVE, Catalogue, Change, File, FileId};
use nordlicht_core::message::sealed::{ArchiveJob, ArchiveWork, CopyJob, Jobs, Progress};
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
    file: File,
    gateway: u16,
    /// Those with a damaged copy that take part.
    holders: BTreeSet<u16>,
    /// The copies that are still to fetch, the next last.
    sources: Vec<u16>,
    salvage_as: FileId,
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
        self.paused.retain(|_, until| now < *until);
        // Each step changes the gateway's stamp, so it is not present all along.
        self.work.take_if(|work| {
            let runs = states.running().any(|(gateway, _)| gateway == work.gateway);
            !runs || catalogue.file(work.file.id).is_none_or(|file| !file.holders.is_empty())
        });
        let salvaged = &catalogue.damage.salvaged;
        if let Some(work) =
            self.work.take_if(|it| it.sources.is_empty() && salvaged.contains_key(&it.file.id))
        {
            self.tried.insert(work.file.id, work.holders);
        }
        self.tried.retain(|id, holders| {
            holders.retain(|holder| *holder == ARCHIVE || states.running().any(|(it, _)| it == *holder));
            salvaged.contains_key(id)
        });
        if self.work.is_none() {
            let wanted = catalogue.damage.copies.keys().flat_map(|holder| catalogue.last_blocks_on(*holder));
            let open = wanted.chain(salvaged.keys().filter_map(|id| catalogue.file(*id)));
            let open = open.filter(|file| !self.paused.contains_key(&file.id));
            let is_new =
                |it: &Work| self.tried.get(&it.file.id).is_none_or(|tried| !it.holders.is_subset(tried));
            self.work = open.filter_map(|file| Work::new((now, at), file, catalogue, states)).find(is_new);
        }
        let Some(work) = self.work.as_mut().filter(|work| now >= work.begins) else { return };
        let (id, progress) = (work.file.id, states.progress(work.gateway));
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
            (None, Some(Progress { salvaged: Some((new, remains)), .. })) if *new == work.salvage_as => {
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
            Some(&source) => {
                jobs.copies.insert(0, CopyJob { file: work.file.id, seal: work.file.seal, source })
            }
            None => jobs.salvage = Some((work.file.id, work.salvage_as)),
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
        Some(Self {
            file: file.clone(),
            gateway,
            holders: BTreeSet::from_iter(holders),
            sources: others.repeat(TRIES),
            salvage_as: FileId::new(file.id.windows(), at.ms(), u16::MAX),
            begins: now + REST,
        })
    }

    fn fetch(&self) -> ArchiveJob {
        ArchiveJob { file: self.file.id, seal: self.file.seal, work: ArchiveWork::Fetch }
    }

    fn has_fetched(&self, source: u16, progress: &Progress) -> bool {
        match source {
            ARCHIVE => progress.uploaded.contains(&self.fetch()),
            _ => progress.failed.contains(&self.file.id),
        }
    }
}
