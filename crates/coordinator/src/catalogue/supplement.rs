//! Adds to a sealed period what a gateway that took no part in its sealing has of it.
//!
//! The gateway fetches the period's files of its feeders, and seals what its log has beyond them, which is usually
//! nothing. Only then may it trim its log. Repair gives the new files a second copy, and sheds those that the
//! fetching has made too many. If the period has been closed meanwhile, the catalogue lists the new files as late.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{Catalogue, Change, File, FileId};
use nordlicht_core::message::sealed::{CopyJob, FileJob, SealJob, Survey};
use nordlicht_core::ranges::overlap;
use nordlicht_wire::{FeederId, Window};

use super::gateways::States;
use super::sealing::PATIENCE_US;

/// After an attempt that failed, ordinary sealing has its turn for this long.
const PAUSE_US: u64 = 1_000_000;
/// For how long in a row ordinary sealing waits for a gateway's next survey.
const BETWEEN_STEPS_US: u64 = 5_000_000;

struct Attempt {
    gateway: u16,
    began: ClusterTime,
    windows: Range<Window>,
    files: Vec<FileJob>,
    /// What the gateway has yet to fetch.
    copies: Vec<CopyJob>,
    /// The gateway's `trimmable` and boot at the start.
    basis: (Window, u64),
}

#[derive(Default)]
pub struct Supplements {
    attempt: Option<Attempt>,
    /// The last gateway that was tried. They take turns, so that one that fails holds up no other.
    last: u16,
    paused_until: ClusterTime,
    between_steps_since: Option<ClusterTime>,
}

impl Supplements {
    /// Returns whether ordinary sealing has to wait.
    pub fn plan(
        &mut self,
        at: ClusterTime,
        period_windows: u64,
        catalogue: &Catalogue,
        states: &States,
        changes: &mut Vec<Change>,
    ) -> bool {
        if let Some(ended) = self.attempt.take_if(|attempt| !attempt.goes_on(at, catalogue, states))
            && catalogue.trimmable(ended.gateway) < ended.windows.end
        {
            // At least as long as it took, so that a gateway that always fails can't starve sealing.
            self.paused_until =
                ClusterTime(at.0 + PAUSE_US.max(at.0.saturating_sub(ended.began.0).min(PATIENCE_US)));
        }
        let (mut is_between_steps, mut due) = (false, Vec::new());
        for (gateway, state, report) in states.all_present() {
            let from = catalogue.trimmable(gateway);
            let survey = state.progress.and_then(|progress| progress.survey.as_ref());
            let is_current = |it: &&Survey| (it.trimmable, it.after) == (from, catalogue.sealed_until);
            if from == catalogue.sealed_until {
                continue;
            }
            let Some(survey) = survey.filter(is_current) else {
                is_between_steps |= survey.is_some();
                continue;
            };
            let until = survey.log_from.max(catalogue.kept_from).min(catalogue.sealed_until);
            if until > from {
                changes.push(Change::Supplemented { gateway, until, files: Vec::new() });
                is_between_steps = true;
            } else if !report.disk_failed {
                due.push((gateway, report.stamp.boot, survey));
            }
        }
        if self.attempt.is_none() && at >= self.paused_until {
            due.sort_by_key(|(gateway, ..)| *gateway <= self.last);
            self.attempt =
                due.into_iter().find_map(|it| Attempt::new(at, period_windows, it, catalogue, states));
        }
        self.between_steps_since.take_if(|_| !is_between_steps || self.attempt.is_some());
        let Some(attempt) = &self.attempt else {
            return is_between_steps
                && at.0 < self.between_steps_since.get_or_insert(at).0 + BETWEEN_STEPS_US;
        };
        self.last = attempt.gateway;
        if catalogue.attempt == Some(attempt.id()) {
            changes.extend(attempt.outcome(states));
        } else if attempt.copies.is_empty() {
            changes.push(Change::Begin { attempt: attempt.id() });
        }
        true
    }

    pub fn compares(&self, file: FileId) -> bool {
        self.attempt.iter().flat_map(|it| &it.files).flat_map(|job| &job.without).any(|(id, _)| *id == file)
    }

    /// They go before those of repair.
    pub fn copies(&self, gateway: u16) -> Option<Vec<CopyJob>> {
        self.attempt
            .as_ref()
            .filter(|it| it.gateway == gateway && !it.copies.is_empty())
            .map(|it| it.copies.clone())
    }

    pub fn job(&self, gateway: u16, catalogue: &Catalogue) -> Option<SealJob> {
        let attempt =
            self.attempt.as_ref().filter(|it| it.gateway == gateway && catalogue.attempt == Some(it.id()))?;
        let (windows, files) = (attempt.windows.clone(), attempt.files.clone());
        Some(SealJob { attempt: attempt.id(), windows, files, sources: Vec::new() })
    }
}

/// The period that has this sealed window, or a new one in the gap between two. That is closed whole or not at all.
fn period_of(window: Window, period_windows: u64, catalogue: &Catalogue) -> Range<Window> {
    match catalogue.periods.range(..=window).next_back().map(|(_, period)| period.windows()) {
        Some(period) if period.contains(&window) => period,
        _ => {
            let next =
                catalogue.periods.range(window..).next().map_or(catalogue.sealed_until, |(from, _)| *from);
            let edges = catalogue.closed.iter().flat_map(|it| [it.0, it.1]).filter(|edge| *edge > window);
            window
                ..edges
                    .fold(next, Window::min)
                    .min(window.minus(window.0 % period_windows).plus(period_windows))
        }
    }
}

/// Whether the gateway can read the file without a copy from another. One that it has yet to delete will do.
fn is_at_hand(file: &File, gateway: u16, catalogue: &Catalogue, states: &States) -> bool {
    let is_on_a_gateway = file.holders.iter().any(|holder| states.present(*holder).is_some());
    file.is_archived() && !is_on_a_gateway
        || file.holders.contains(&gateway)
        || catalogue.disks[&gateway].surplus.contains(&file.id)
}

impl Attempt {
    /// None while a file that it needs can't be fetched.
    fn new(
        at: ClusterTime,
        period_windows: u64,
        (gateway, boot, survey): (u16, u64, &Survey),
        catalogue: &Catalogue,
        states: &States,
    ) -> Option<Self> {
        let windows = period_of(survey.trimmable, period_windows, catalogue);
        // The archive may have a period here, and a file with other bounds would shut it out.
        if overlap(&windows, &catalogue.unaudited) && catalogue.files_in(&windows).next().is_none() {
            return None;
        }
        let listed: Vec<_> = catalogue.files_in(&windows).filter(|file| !file.holders.is_empty()).collect();
        let mut groups = BTreeMap::<(Vec<FileId>, bool), Vec<FeederId>>::new();
        for &feeder in &survey.feeders {
            // Lost files keep their feeders apart too, so that the catalogue can tell when one is made up for.
            let files = catalogue.files_in(&windows).filter(|file| file.has_feeder(feeder));
            let is_late = catalogue.is_final(feeder, &windows);
            groups.entry((files.map(|file| file.id).collect(), is_late)).or_default().push(feeder);
        }
        let is_needed = |file: &&File| groups.keys().any(|(ids, _)| ids.contains(&file.id));
        let fetch = |file: &File| {
            let sources: Vec<_> = file.holders.iter().filter(|it| states.present(**it).is_some()).collect();
            let source = **sources.get(at.ms() as usize % sources.len().max(1))?;
            Some(CopyJob { file: file.id, seal: file.seal, source })
        };
        let lacking = listed
            .iter()
            .copied()
            .filter(is_needed)
            .filter(|file| !is_at_hand(file, gateway, catalogue, states));
        let copies = lacking.map(fetch).collect::<Option<_>>()?;
        let files = (0..).zip(groups).map(|(number, ((without, _), feeders))| {
            let id = FileId::new(windows.clone(), at.ms(), number);
            let without =
                listed.iter().filter(|it| without.contains(&it.id)).map(|it| (it.id, it.seal)).collect();
            FileJob { id, feeders: Arc::new(feeders), without, decode: true }
        });
        Some(Self {
            gateway,
            began: at,
            files: files.collect(),
            windows,
            copies,
            basis: (survey.trimmable, boot),
        })
    }

    fn id(&self) -> u64 {
        self.began.ms()
    }

    fn goes_on(&mut self, at: ClusterTime, catalogue: &Catalogue, states: &States) -> bool {
        let (Some(report), Some(progress)) = (states.present(self.gateway), states.progress(self.gateway))
        else {
            return false;
        };
        let has =
            |id| catalogue.file(id).is_some_and(|file| is_at_hand(file, self.gateway, catalogue, states));
        self.copies.retain(|job| !has(job.file));
        let is_coming =
            |job: &CopyJob| states.present(job.source).is_some() && !progress.failed.contains(&job.file);
        let mut compared = self.files.iter().flat_map(|file| &file.without);
        self.basis == (catalogue.trimmable(self.gateway), report.stamp.boot)
            && !report.disk_failed
            && !catalogue.abandoned.contains(&self.id())
            && at.0 < self.began.0 + PATIENCE_US
            && compared
                .all(|(id, _)| has(*id) || self.copies.iter().any(|job| job.file == *id && is_coming(job)))
            && self
                .files
                .iter()
                .all(|file| catalogue.can_adopt(file.id) && !progress.failed.contains(&file.id))
    }

    /// Once the gateway has sealed every file.
    fn outcome(&self, states: &States) -> Option<Change> {
        let (sealed, mut files) = (&states.progress(self.gateway)?.sealed, Vec::new());
        for FileJob { id, feeders, .. } in &self.files {
            let (_, seal) = sealed.iter().find(|(done, _)| done == id)?;
            files.extend(seal.map(|seal| File {
                id: *id,
                feeders: feeders.clone(),
                seal,
                holders: vec![self.gateway],
            }));
        }
        Some(Change::Supplemented { gateway: self.gateway, until: self.windows.end, files })
    }
}
