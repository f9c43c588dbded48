//! Moves sealed files to the archive, takes them off the gateways, and gives up those that are too old or too many.
//!
//! It sweeps the catalogue again and again, newest first, a part in each round. What one sweep has added up
//! decides what the next one drops.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::catalogue::{
    ArchiveStock, Catalogue, Change, File, ListNews, Summary, Undone, has_archive,
};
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
        let periods = catalogue.periods.days_before(self.expired).flat_map(|day| &day.summary().periods);
        let before = periods.rev().map(|period| period.end).find(|until| *until <= self.expired);
        changes.extend(before.map(|before| Change::Expire { before }));
    }

    fn sweep(&mut self, catalogue: &Catalogue, states: &States) {
        let mut seen = 0;
        while let cursor = self.sweep.recorded.last().map_or(Window::NEVER, |period| period.start)
            && let Some(day) = catalogue.periods.days_before(cursor).next_back()
        {
            if seen >= FILES_IN_A_ROUND {
                return;
            } else if day.summary().windows().end <= cursor && self.pass_over(day.summary(), states) {
                seen += day.summary().held.len();
                continue;
            }
            let (_, period) = day.periods().range(..cursor).next_back().expect("the day begins earlier");
            seen += period.files.len();
            self.sweep.recorded.push(period.files[0].id.windows());
            for file in &period.files {
                if self.count(&file.holders, file.seal.bytes, states) {
                    self.sweep.overflow = self.sweep.overflow.max(file.id.until);
                }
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

    /// Adds up a whole day, unless one of its files may need a job or is the first to overflow.
    fn pass_over(&mut self, day: &Summary, states: &States) -> bool {
        let needs_a_job = |holders: &[u16]| match has_archive(holders) {
            true => holders.len() > 1 && day.windows().start < self.leaving,
            false => !holders.is_empty() && self.limits.archive_after.is_some(),
        };
        if day.has(needs_a_job) {
            return false;
        }
        let before = self.sweep.held.clone();
        let overflows = day.held.iter().filter(|it| self.count(&it.holders, it.bytes, states)).count() > 0;
        if overflows && self.sweep.overflow == Window(0) {
            self.sweep.held = before;
            return false;
        }
        self.sweep.met_archived |= day.has(has_archive);
        self.sweep.recorded.extend(day.periods.iter().rev().cloned());
        true
    }

    /// Returns whether one of the holders is over the size limit with these bytes. One of three copies is about to go,
    /// and so is one on a gateway that drains, so none of them may push history out.
    fn count(&mut self, holders: &[u16], bytes: u64, states: &States) -> bool {
        let Some(most) = self.limits.bytes else { return false };
        let staying = || holders.iter().copied().filter(|holder| states.stays(*holder));
        // An archived file is not shed, and loses nothing by leaving.
        if staying().count() > 2 && !has_archive(holders) {
            return false;
        }
        staying().for_each(|gateway| *self.sweep.held.entry(gateway).or_default() += bytes);
        staying().any(|gateway| self.sweep.held[&gateway] > most)
    }
}
