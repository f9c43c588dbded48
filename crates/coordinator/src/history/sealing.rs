//! Seals one period after another, each feeder on the two gateways that have most of it already.
//!
//! Both first fetch whatever any running gateway has and they lack. The period is sealed once their seals agree.
//! One holder of each tenure is enough, since the other can [supplement](super::supplement) the period later.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::catalogue::{Catalogue, Change, File, FileId, SPAN_WINDOWS, Tenure, settled_before};
use nordlicht_core::message::sealed::{FileJob, SealJob, Survey};
use nordlicht_core::ranges::overlap;
use nordlicht_core::{ClusterTime, Placement};
use nordlicht_wire::{FeederId, Window};

use super::gateways::States;
use crate::state::Cluster;

/// An attempt that takes longer is given up, in case other gateways would do better.
pub const PATIENCE_US: u64 = 600_000_000;

struct Attempt {
    began: ClusterTime,
    windows: Range<Window>,
    /// The seals are not known yet.
    files: Vec<File>,
    /// With their boots. Any that goes away is left out from then on.
    sources: BTreeMap<u16, u64>,
}

#[derive(Default)]
pub struct Sealing {
    attempt: Option<Attempt>,
}

impl Sealing {
    pub fn is_busy(&self) -> bool {
        self.attempt.is_some()
    }

    pub fn plan(
        &mut self,
        at: ClusterTime,
        period_windows: u64,
        cluster: &Cluster,
        states: &States,
        changes: &mut Vec<Change>,
    ) {
        let catalogue = &cluster.catalogue;
        if self.attempt.take_if(|attempt| !attempt.goes_on(at, catalogue, states)).is_some() {
            return;
        }
        if self.attempt.is_none() {
            match next_step(at, period_windows, catalogue, states) {
                None => {}
                Some(Step::Known(periods)) => changes.extend(periods),
                Some(Step::Seal(windows)) => self.attempt = Attempt::new(at, windows, cluster, states),
            }
        }
        let Some(attempt) = &mut self.attempt else { return };
        if catalogue.attempt != Some(attempt.id()) {
            return changes.push(Change::Begin { attempt: attempt.id() });
        }
        match attempt.outcome(states) {
            Outcome::Open => {}
            Outcome::Agreed(files, rivals) => {
                let sources = attempt.sources.keys().copied().collect();
                changes.push(Change::Sealed { until: attempt.windows.end, files, sources });
                changes.extend(rivals);
            }
            Outcome::Differs(file) => {
                tracing::warn!(%file, "two gateways sealed different readings; trying again");
                self.attempt = None;
            }
        }
    }

    pub fn job(&self, gateway: u16, catalogue: &Catalogue) -> Option<SealJob> {
        let attempt = self.attempt.as_ref().filter(|attempt| catalogue.attempt == Some(attempt.id()))?;
        let own = attempt.files.iter().filter(|file| file.holders.contains(&gateway));
        let job = |file: &File| {
            // Each of the two decodes every other file.
            let decode = file.holders[(file.id.tag % 2) as usize] == gateway;
            FileJob { id: file.id, feeders: file.feeders.clone(), without: Vec::new(), decode }
        };
        let files: Vec<_> = own.map(job).collect();
        let sources =
            attempt.sources.iter().map(|(it, boot)| (*it, *boot)).filter(|it| it.0 != gateway).collect();
        (!files.is_empty()).then(|| SealJob {
            attempt: attempt.id(),
            windows: attempt.windows.clone(),
            files,
            sources,
        })
    }
}

enum Step {
    /// Periods that need no sealing: they have these files already, or no readings.
    Known(Vec<Change>),
    Seal(Range<Window>),
}

/// Whether each tenure of these windows has a holder that is a source.
fn is_covered(catalogue: &Catalogue, windows: &Range<Window>, is_source: impl Fn(&u16) -> bool) -> bool {
    let mut tenures = catalogue.tenures.iter().flatten().filter(|tenure| overlap(&tenure.windows, windows));
    tenures.all(|tenure| tenure.holders.iter().any(&is_source))
}

fn next_step(at: ClusterTime, period_windows: u64, catalogue: &Catalogue, states: &States) -> Option<Step> {
    let (from, settled) = (catalogue.sealed_until, settled_before(at.window()));
    let period_of = |window: Window| window.minus(window.0 % period_windows);
    // Any gateway that runs is waited for, since it may have readings that were never acked.
    let heard = states.running().filter(|(_, state)| !state.is_lost).map(|(gateway, state)| {
        Some((gateway, state.progress?.survey.as_ref().filter(|survey| survey.after == from)?))
    });
    let surveys: Vec<_> = heard.collect::<Option<_>>()?;
    if let Some(step) = adopt(&surveys) {
        return states.have_every_file().then_some(step);
    }
    let first = surveys.iter().map(|(_, survey)| survey.log_from).min()?.min(settled).max(from);
    let first = first.minus(first.0 % SPAN_WINDOWS);
    // Only sealing restores the second copy of what is too old for a move to have taken along.
    let is_short = |it: &Tenure| it.holders.iter().filter(|holder| states.stays(**holder)).count() < 2;
    let is_urgent = catalogue.seal_due > from
        || catalogue.tenures.iter().flatten().any(|it| it.windows.end <= settled && is_short(it));
    let end = if is_urgent { settled } else { period_of(settled) };
    let (step, until) = match period_of(first) > from || first == settled {
        true => {
            let (until, sources) = (first.min(end), surveys.iter().map(|(gateway, _)| *gateway).collect());
            (Step::Known(vec![Change::Sealed { until, files: Vec::new(), sources }]), until)
        }
        false => {
            let until = period_of(from).plus(period_windows).min(end);
            (Step::Seal(from..until), until)
        }
    };
    let is_present = |holder: &u16| states.present(*holder).is_some();
    (from < until && is_covered(catalogue, &(from..until), is_present)).then_some(step)
}

/// Takes over the periods that the gateways have sealed and the catalogue doesn't know.
fn adopt(surveys: &[(u16, &Survey)]) -> Option<Step> {
    let cut_short = surveys.iter().filter(|(_, survey)| survey.has_more);
    let end =
        cut_short.filter_map(|(_, it)| Some(it.unlisted.last()?.id.until)).min().unwrap_or(Window::NEVER);
    let mut files = BTreeMap::<FileId, File>::new();
    for (gateway, survey) in surveys {
        for file in survey.unlisted.iter().filter(|file| file.id.until <= end) {
            files.entry(file.id).or_insert_with(|| file.clone()).holders.push(*gateway);
        }
    }
    let (mut periods, mut last) = (BTreeMap::<Window, Vec<File>>::new(), Window(0)..Window(0));
    for file in files.into_values() {
        // Only files of another cluster overlap without being of the same period. They stay where they are.
        if file.id.windows() == last || file.id.from >= last.end {
            last = file.id.windows();
            periods.entry(last.end).or_default().push(file);
        }
    }
    let sealed = |(until, files)| Change::Sealed { until, files, sources: Vec::new() };
    (!periods.is_empty()).then(|| Step::Known(periods.into_iter().map(sealed).collect()))
}

/// Takes over such files of the time that it has sealed: supplements, and those of a gateway that it didn't know.
pub fn adopt_unlisted(catalogue: &Catalogue, states: &States, changes: &mut Vec<Change>) {
    for (gateway, state, _) in states.all_present() {
        let Some(Survey { described: (asked, files), .. }) = state.progress.and_then(|it| it.survey.as_ref())
        else {
            continue;
        };
        if asked.first().is_some_and(|first| catalogue.disks[&gateway].unlisted.contains(first)) {
            changes.push(Change::Adopted { gateway, asked: asked.clone(), files: files.clone() });
        }
    }
}

enum Outcome {
    Open,
    Agreed(Vec<File>, Vec<Change>),
    Differs(FileId),
}

impl Attempt {
    /// None without two gateways that can write.
    fn new(at: ClusterTime, windows: Range<Window>, cluster: &Cluster, states: &States) -> Option<Self> {
        let mut groups = BTreeMap::<Vec<u16>, Vec<FeederId>>::new();
        for (feeder, placement) in (0..=FeederId::MAX).zip(&cluster.map.placements) {
            let tenures = cluster.catalogue.tenures(feeder);
            groups.entry(sealers(tenures, placement, &windows, states)?).or_default().push(feeder);
        }
        let files = (0..).zip(groups).map(|(number, (holders, feeders))| File {
            id: FileId::new(windows.clone(), at.ms(), number),
            feeders: Arc::new(feeders),
            holders,
            ..File::default()
        });
        let sources = states.all_present().map(|(gateway, _, report)| (gateway, report.stamp.boot)).collect();
        Some(Self { began: at, files: files.collect(), windows, sources })
    }

    fn id(&self) -> u64 {
        self.began.ms()
    }

    fn goes_on(&mut self, at: ClusterTime, catalogue: &Catalogue, states: &States) -> bool {
        self.sources
            .retain(|gateway, boot| states.present(*gateway).is_some_and(|it| it.stamp.boot == *boot));
        let is_source = |gateway: &u16| self.sources.contains_key(gateway);
        let can_seal =
            |it: &u16| is_source(it) && states.present(*it).is_some_and(|report| !report.disk_failed);
        catalogue.sealed_until == self.windows.start
            && !catalogue.abandoned.contains(&self.id())
            && at.0 < self.began.0 + PATIENCE_US
            && self.files.iter().flat_map(|file| &file.holders).all(can_seal)
            && is_covered(catalogue, &self.windows, is_source)
    }

    fn outcome(&self, states: &States) -> Outcome {
        let (mut files, mut rivals) = (Vec::new(), Vec::new());
        for file in &self.files {
            let sealed = |holder| states.progress(holder)?.sealed.iter().find(|(id, _)| *id == file.id);
            let [Some((_, one)), Some((_, other))] = [0, 1].map(|side| sealed(file.holders[side])) else {
                return Outcome::Open;
            };
            if one.map(|seal| seal.readings) != other.map(|seal| seal.readings) {
                return Outcome::Differs(file.id);
            }
            // Each has another reading in some slot, which no fetching changes. The first stands, and is copied.
            rivals.extend(
                (one != other).then(|| Change::Surplus { gateway: file.holders[1], files: vec![file.id] }),
            );
            files.extend(one.map(|seal| File { seal, ..file.clone() }));
        }
        Outcome::Agreed(files, rivals)
    }
}

/// Two gateways in rising order: those that have most of the feeder's `windows`, and else its holders of today.
fn sealers(
    tenures: &[Tenure],
    placement: &Placement,
    windows: &Range<Window>,
    states: &States,
) -> Option<Vec<u16>> {
    let held = |gateway: u16| -> u64 {
        let own = tenures.iter().filter(|tenure| tenure.holders.contains(&gateway)).map(|it| &it.windows);
        own.map(|it| it.end.min(windows.end).minus(it.start.max(windows.start).0).0).sum()
    };
    let best = |first: Option<u16>| {
        let able = states.all_present().filter(|(gateway, _, report)| {
            !report.disk_failed
                && first.is_none_or(|first| first != *gateway && !states.share_a_machine(first, *gateway))
        });
        let ranked = able.map(|(gateway, state, _)| {
            let elsewhere = first.is_some_and(|first| states.site(first) != state.site);
            let in_office = [placement.owner, placement.copy].contains(&gateway);
            (!state.is_draining, held(gateway), elsewhere, in_office, gateway)
        });
        ranked.max().map(|rank| rank.4)
    };
    let first = best(None)?;
    let second = best(Some(first))?;
    Some(vec![first.min(second), first.max(second)])
}
