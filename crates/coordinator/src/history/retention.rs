//! Moves sealed files to the archive, takes them off the gateways, and gives up those that are too old or too many.
//!
//! It sweeps the catalogue again and again, newest first, a part in each round. What one sweep has added up
//! decides what the next one drops.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::catalogue::{ARCHIVE, ArchiveStock, Catalogue, Change, File, FileId};
use nordlicht_core::time::Ageing;
use nordlicht_core::{ClusterTime, Mono};
use nordlicht_wire::Window;

use super::gateways::States;
use super::repair::{FILES_IN_A_ROUND, MOST_SURPLUS};

/// What one gateway is given to upload at a time.
const MOST_UPLOADS: usize = 64;

/// None sets no limit.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    pub age: Option<Duration>,
    /// Of each gateway's sealed files.
    pub bytes: Option<u64>,
    /// If there is an archive: how long files also stay on the gateways.
    pub archive_after: Option<Duration>,
}

#[derive(Default)]
struct Sweep {
    /// The periods so far.
    recorded: Vec<Range<Window>>,
    held: BTreeMap<u16, u64>,
    /// The end of the newest period that took a gateway over the size limit.
    overflow: Window,
    met_archived: bool,
}

#[derive(Default)]
pub struct Retention {
    limits: Limits,
    ageing: Ageing,
    sweep: Sweep,
    /// What ends by these is to be given up, and to leave the gateways once it is archived.
    expired: Window,
    leaving: Window,
    /// Each with the gateway that does it.
    uploads: BTreeMap<FileId, u16>,
    stock: Option<ArchiveStock>,
}

impl Retention {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    pub fn on_stock(&mut self, stock: ArchiveStock) {
        self.stock = Some(stock);
    }

    /// A new leader starts afresh, but for what it has seen of the time.
    pub fn start_term(&mut self) {
        *self = Self { ageing: std::mem::take(&mut self.ageing), ..Self::new(self.limits) };
    }

    pub fn uploads(&self, gateway: u16) -> Vec<FileId> {
        self.uploads.iter().filter(|(_, uploader)| **uploader == gateway).map(|(id, _)| *id).collect()
    }

    pub fn plan(
        &mut self,
        (now, at): (Mono, ClusterTime),
        catalogue: &Catalogue,
        states: &States,
        changes: &mut Vec<Change>,
    ) {
        self.ageing.follow(now, at.window());
        let is_open = |file: &File, gateway| !file.is_archived() && file.holders.contains(&gateway);
        self.uploads.retain(|id, gateway| {
            states.present(*gateway).is_some()
                && catalogue.file(*id).is_some_and(|file| is_open(file, *gateway))
        });
        let is_done = |id, gateway| states.progress(gateway).is_some_and(|it| it.uploaded.contains(id));
        let files: Vec<_> =
            self.uploads.iter().filter(|(id, gateway)| is_done(id, **gateway)).map(|(id, _)| *id).collect();
        changes.extend((!files.is_empty()).then_some(Change::Copied { gateway: ARCHIVE, files }));
        if self.limits.archive_after.is_none() && !catalogue.unaudited.is_empty() {
            self.stock.get_or_insert_default();
        }
        // The aggregator says it again if this is lost.
        if let Some(stock) = self.stock.take() {
            // No file may leave a gateway in the edit that finds it missing from the archive.
            return changes.push(Change::Audited(stock));
        }
        let leaving = self.sweep(catalogue, states);
        changes.extend(leaving.into_iter().map(|(gateway, files)| Change::Surplus { gateway, files }));
        let periods = catalogue.periods.range(..self.expired).rev();
        let before = periods.map(|(_, period)| period.files[0].id.until).find(|until| *until <= self.expired);
        changes.extend(before.map(|before| Change::Expire { before }));
    }

    /// Returns the copies that gateways no longer need.
    fn sweep(&mut self, catalogue: &Catalogue, states: &States) -> BTreeMap<u16, Vec<FileId>> {
        let (mut leaving, mut seen) = (BTreeMap::<u16, Vec<FileId>>::new(), 0);
        let mut loads: BTreeMap<u16, usize> =
            states.all_present().map(|(gateway, ..)| (gateway, 0)).collect();
        self.uploads.values().for_each(|gateway| *loads.entry(*gateway).or_default() += 1);
        let cursor = self.sweep.recorded.last().map_or(Window::NEVER, |period| period.start);
        for period in catalogue.periods.range(..cursor).rev().map(|(_, period)| period) {
            if seen >= FILES_IN_A_ROUND {
                return leaving;
            }
            seen += period.files.len();
            self.sweep.recorded.push(period.files[0].id.windows());
            for file in &period.files {
                self.count(file, states);
                let present = file.holders.iter().copied().filter(|holder| states.present(*holder).is_some());
                if file.is_archived() {
                    self.sweep.met_archived = true;
                    // Only gateways can count its windows again, once they are no longer awaited.
                    let may_leave = file.id.until <= self.leaving && !catalogue.awaits(&file.id.windows());
                    for gateway in present.filter(|_| may_leave) {
                        let waiting = catalogue.disks.get(&gateway).map_or(0, |disk| disk.surplus.len());
                        if waiting + leaving.get(&gateway).map_or(0, Vec::len) < MOST_SURPLUS {
                            leaving.entry(gateway).or_default().push(file.id);
                        }
                    }
                } else if self.limits.archive_after.is_some()
                    && !self.uploads.contains_key(&file.id)
                    && let Some(gateway) =
                        present.min_by_key(|it| loads[it]).filter(|it| loads[it] < MOST_UPLOADS)
                {
                    self.uploads.insert(file.id, gateway);
                    *loads.entry(gateway).or_default() += 1;
                }
            }
        }
        let Sweep { recorded, overflow, met_archived, .. } = std::mem::take(&mut self.sweep);
        let older = |age| self.ageing.older_than(age, recorded.iter().cloned());
        let aged = self.limits.age.map_or(Window(0), older);
        // With an archive, a lack of room gives up nothing: the files wait for it, however long it is down.
        // The catalogue has the last word on whether there is one, since this leader's config may have left it out.
        (self.expired, self.leaving) = match self.limits.archive_after {
            Some(after) => (aged, older(after).max(overflow)),
            None if met_archived => (aged, overflow),
            None => (aged.max(overflow), Window(0)),
        };
        leaving
    }

    /// A third copy is about to go, and so is one on a gateway that drains, so neither may push history out.
    fn count(&mut self, file: &File, states: &States) {
        let Some(most) = self.limits.bytes else { return };
        for &gateway in file.holders.iter().filter(|holder| states.stays(**holder)).take(2) {
            let held = self.sweep.held.entry(gateway).or_default();
            *held += file.seal.bytes;
            if *held > most {
                self.sweep.overflow = self.sweep.overflow.max(file.id.until);
            }
        }
    }
}
