//! Moves sealed files to the archive, takes them off the gateways, and gives up those that are too old or too many.
//!
//! It sweeps the catalogue again and again, newest first, a part in each round. What one sweep has added up
//! decides what the next one drops.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::catalogue::{ArchiveStock, Catalogue, Change, File, ListNews, Undone};
use nordlicht_core::message::sealed::ArchiveWork;
use nordlicht_core::time::Ageing;
use nordlicht_core::{ClusterTime, Mono};
use nordlicht_wire::Window;

use super::gateways::States;
use super::repair::FILES_IN_A_ROUND;
use super::uploads::Uploads;

/// A period can be sealed 10 min 40 s after its end. Its windows become final only if its files then stay to be counted.
pub const LEAST_AGE: Duration = Duration::from_secs(15 * 60);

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
    pub uploads: Uploads,
    /// With the changes that go before it.
    stock: Option<(ArchiveStock, Vec<Change>)>,
}

impl Retention {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    pub fn on_stock(&mut self, stock: ArchiveStock, lists: ListNews, undone: Option<Undone>) {
        let lists = (lists != ListNews::default()).then_some(Change::Lists(lists));
        self.stock = Some((stock, undone.map(Change::Undone).into_iter().chain(lists).collect()));
    }

    /// A new leader starts afresh, but for what it has seen of the time.
    pub fn start_term(&mut self) {
        *self = Self { ageing: std::mem::take(&mut self.ageing), ..Self::new(self.limits) };
    }

    pub fn plan(
        &mut self,
        (now, at): (Mono, ClusterTime),
        catalogue: &Catalogue,
        states: &States,
        changes: &mut Vec<Change>,
    ) {
        self.ageing.follow(now, at.window());
        let leaving = self.uploads.review(now, catalogue, states, changes);
        // An object that a gateway has found damaged is no copy.
        let bad =
            states.all_present().filter_map(|(_, state, _)| state.progress).flat_map(|it| &it.bad_objects);
        let bad = bad.copied().find(|id| catalogue.file(*id).is_some_and(File::is_archived));
        if let Some(id) = bad {
            let (missing, damaged) = (vec![id], vec![id]);
            let stock = ArchiveStock { missing, damaged, is_routine: true, ..Default::default() };
            self.stock.get_or_insert((stock, Vec::new()));
        }
        match self.limits.archive_after {
            None if !catalogue.unaudited.is_empty() => changes.push(Change::AuditPutOff),
            Some(_) if catalogue.unasked.is_some() => changes.push(Change::AuditResumed),
            _ => {}
        }
        // The aggregator says it again if this is lost.
        if let Some((stock, news)) = self.stock.take() {
            changes.extend(news);
            // No file may leave a gateway in the edit that finds it missing from the archive.
            return changes.push(Change::Audited(stock));
        }
        self.sweep(catalogue, states);
        changes.extend(leaving.into_iter().map(|(gateway, files)| Change::Surplus { gateway, files }));
        let periods = catalogue.periods.range(..self.expired).rev();
        let before = periods.map(|(_, period)| period.files[0].id.until).find(|until| *until <= self.expired);
        changes.extend(before.map(|before| Change::Expire { before }));
    }

    fn sweep(&mut self, catalogue: &Catalogue, states: &States) {
        let mut seen = 0;
        let cursor = self.sweep.recorded.last().map_or(Window::NEVER, |period| period.start);
        for period in catalogue.periods.range(..cursor).rev().map(|(_, period)| period) {
            if seen >= FILES_IN_A_ROUND {
                return;
            }
            seen += period.files.len();
            self.sweep.recorded.push(period.files[0].id.windows());
            for file in &period.files {
                self.count(file, states);
                if file.is_archived() {
                    self.sweep.met_archived = true;
                    // Only gateways can count its windows again, once they are no longer awaited.
                    let may_leave = file.id.until <= self.leaving && !catalogue.awaits(&file.id.windows());
                    if may_leave && file.holders.len() > 1 && self.uploads.is_recorded(file, catalogue) {
                        self.uploads.order(file, ArchiveWork::Check, states);
                    }
                } else if self.limits.archive_after.is_some() && self.uploads.may_begin(catalogue) {
                    self.uploads.order(file, ArchiveWork::Upload, states);
                }
            }
        }
        let Sweep { recorded, overflow, met_archived, .. } = std::mem::take(&mut self.sweep);
        let older = |age| self.ageing.older_than(age, recorded.iter().cloned());
        let aged = self.limits.age.map_or(Window(0), |age| older(age.max(LEAST_AGE)));
        // With an archive, a lack of room gives up nothing: the files wait for it, however long it is down.
        // The catalogue has the last word on whether there is one, since this leader's config may have left it out.
        (self.expired, self.leaving) = match self.limits.archive_after {
            Some(after) => (aged, older(after).max(overflow)),
            None if met_archived || catalogue.recalled.has_archive => (aged, overflow),
            None => (aged.max(overflow), Window(0)),
        };
    }

    /// One of three copies is about to go, and so is one on a gateway that drains, so none of them may push history out.
    fn count(&mut self, file: &File, states: &States) {
        let Some(most) = self.limits.bytes else { return };
        let staying = || file.holders.iter().copied().filter(|holder| states.stays(*holder));
        // An archived file is not shed, and loses nothing by leaving.
        if staying().count() > 2 && !file.is_archived() {
            return;
        }
        for gateway in staying() {
            let held = self.sweep.held.entry(gateway).or_default();
            *held += file.seal.bytes;
            if *held > most {
                self.sweep.overflow = self.sweep.overflow.max(file.id.until);
            }
        }
    }
}
