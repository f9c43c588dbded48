//! Seals one period after another, each feeder on the two gateways that have most of it already.
//!
//! Both first fetch whatever any running gateway has and they lack. The period is sealed once their seals agree.
//! One holder of each tenure is enough, since the other can [supplement](super::supplement) the period later.
//! So a gateway that holds sealing up is left out, as if it were away.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::catalogue::{Catalogue, Change, File, FileId, SPAN_WINDOWS, Tenure, settled_before};
use nordlicht_core::message::sealed::{FileJob, SealJob, Survey};
use nordlicht_core::ranges::overlap;
use nordlicht_core::{ClusterTime, Role};
use nordlicht_wire::{FeederId, Window};

use super::Thresholds;
use super::gateways::States;
use crate::state::Cluster;

/// An attempt that takes longer is given up, in case other gateways would do better.
pub const PATIENCE_US: u64 = 600_000_000;
/// For a gateway's survey.
const SURVEY_PATIENCE_US: u64 = 15_000_000;

struct Attempt {
    began: ClusterTime,
    windows: Range<Window>,
    /// The seals are not known yet.
    files: Vec<File>,
    /// With their boots. Any that goes away is left out from then on.
    sources: BTreeMap<u16, u64>,
    /// Sources that can't seal, and have the only copy in a second site. They trim only after a supplement.
    keepers: BTreeSet<u16>,
}

#[derive(Default)]
pub struct Sealing {
    attempt: Option<Attempt>,
    /// What the next attempt is to seal. The gateways first say which feeders they have of it.
    due: Range<Window>,
    /// Since when each gateway's survey has been out of date.
    late: BTreeMap<u16, ClusterTime>,
    /// Those that have held up an attempt. They are done without where others will do, until sealing has caught up.
    ailing: BTreeSet<u16>,
}

impl Sealing {
    pub fn is_busy(&self) -> bool {
        self.attempt.is_some()
    }

    pub fn due(&self) -> Window {
        self.due.end
    }

    pub fn plan(
        &mut self,
        at: ClusterTime,
        Thresholds { period_windows, .. }: Thresholds,
        cluster: &Cluster,
        states: &States,
        changes: &mut Vec<Change>,
    ) {
        let catalogue = &cluster.catalogue;
        if let Some(gateway) = self.attempt.as_ref().and_then(|it| it.held_up_by(at, &self.ailing, states)) {
            tracing::warn!(gateway, "a gateway holds up sealing; trying without it");
            // If it was tried without already, the fault is elsewhere.
            if !self.ailing.insert(gateway) {
                self.ailing = BTreeSet::from([gateway]);
            }
            self.attempt = None;
            return;
        }
        if self.attempt.take_if(|attempt| !attempt.goes_on(at, catalogue, states)).is_some() {
            return;
        }
        if self.attempt.is_none()
            && let Some(surveys) = self.surveys(at, catalogue, states)
        {
            match next_step(at, period_windows, &surveys, cluster, states) {
                None => self.ailing.clear(),
                Some(Step::Known(periods)) => changes.extend(periods),
                Some(Step::Seal(windows)) if self.due.start == windows.start && !self.due.is_empty() => {
                    self.attempt =
                        Attempt::new(at, self.due.clone(), &surveys, &self.ailing, cluster, states);
                }
                Some(Step::Seal(windows)) => self.due = windows,
            }
        }
        let Some(attempt) = &mut self.attempt else { return };
        if catalogue.attempt != Some(attempt.id()) {
            return changes.push(Change::Begin { attempt: attempt.id() });
        }
        match attempt.outcome(states) {
            Outcome::Open => {}
            Outcome::Agreed(files) => {
                let sources =
                    attempt.sources.keys().copied().filter(|it| !attempt.keepers.contains(it)).collect();
                changes.push(Change::Sealed { until: attempt.windows.end, files, sources });
                // If a whole period is waiting, the gateways' next survey can be of that one already.
                let from = attempt.windows.end;
                let until = from.minus(from.0 % period_windows).plus(period_windows);
                if until <= settled_before(at.window()) {
                    self.due = from..until;
                }
            }
            Outcome::Differs(file) => {
                tracing::warn!(%file, "two gateways sealed different readings; trying again");
                self.attempt = None;
            }
        }
    }

    /// None while one is still awaited. Any gateway that runs is, since it may have readings that were never acked.
    fn surveys<'a>(
        &mut self,
        at: ClusterTime,
        catalogue: &Catalogue,
        states: &States<'a>,
    ) -> Option<Surveys<'a>> {
        let (mut surveys, mut late) = (Surveys::new(), BTreeMap::new());
        for (gateway, state) in states.running().filter(|(_, state)| !state.is_lost) {
            let is_current = |it: &&Survey| (it.after, it.due.0) == (catalogue.sealed_until, self.due.end);
            match state.progress.and_then(|it| it.survey.as_ref()).filter(is_current) {
                Some(survey) => _ = surveys.insert(gateway, survey),
                None => _ = late.insert(gateway, self.late.get(&gateway).copied().unwrap_or(at)),
            }
        }
        self.late = late;
        self.late.values().all(|since| at.0 >= since.0 + SURVEY_PATIENCE_US).then_some(surveys)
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

type Surveys<'a> = BTreeMap<u16, &'a Survey>;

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

fn next_step(
    at: ClusterTime,
    period_windows: u64,
    surveys: &Surveys,
    cluster: &Cluster,
    states: &States,
) -> Option<Step> {
    let catalogue = &cluster.catalogue;
    let (from, settled) = (catalogue.sealed_until, settled_before(at.window()));
    let period_of = |window: Window| window.minus(window.0 % period_windows);
    // Files of that time may be with any gateway. One that gives no survey may be missed if it is the only one.
    let unheard = cluster.map.with_role(Role::Gateway).filter(|(node, _)| !surveys.contains_key(&node.index));
    let unheard: Vec<_> = unheard.map(|(node, _)| node.index).collect();
    let knows_every_file = match unheard[..] {
        [only] if states.present(only).is_some() => true,
        _ => states.have_every_file() && unheard.iter().all(|it| states.present(*it).is_none()),
    };
    if let Some(step) = adopt(surveys) {
        return knows_every_file.then_some(step);
    }
    // Time that a log was trimmed for, or that the archive has, was sealed before a restore. A new file would overlap.
    let trimmed = surveys.keys().filter_map(|gateway| states.present(*gateway)).map(|report| report.log_from);
    let archived = Some(catalogue.unaudited.end).filter(|end| *end != Window::NEVER);
    let sealed_before = trimmed.chain(archived).max()?.min(settled);
    if sealed_before > from {
        let sources =
            surveys.iter().filter(|(_, it)| it.log_from >= sealed_before).map(|(it, _)| *it).collect();
        let passed = Change::Sealed { until: sealed_before, files: Vec::new(), sources };
        return knows_every_file.then_some(Step::Known(vec![passed]));
    }
    // A pair beyond a cut may be sealing this time with other bounds, and such files could never be listed.
    if catalogue.strays(&(from..Window::NEVER)).filter(|it| !surveys.contains_key(it)).count() > 1 {
        return None;
    }
    // An archive that has yet to answer may have such files, if their sealers are gone.
    if catalogue.unaudited.end == Window::NEVER && catalogue.lacks_a_pair(&(from..Window::NEVER)) {
        return None;
    }
    let first = surveys.values().map(|survey| survey.log_from).min()?.min(settled).max(from);
    let first = first.minus(first.0 % SPAN_WINDOWS);
    // Only sealing restores the second copy of what is too old for a move to have taken along.
    let is_short = |it: &Tenure| !states.are_safe(it.holders.iter().copied());
    // Time without readings costs nothing to seal, and its former holders' loss would be taken for one of readings.
    // Time that no one gateway has all of can be counted only from a file.
    let is_due = |all: &Vec<Tenure>| {
        let is_split = |it: &Tenure| {
            let others = || all.iter().filter(|other| overlap(&other.windows, &it.windows));
            !it.holders.iter().any(|holder| others().all(|other| other.holders.contains(holder)))
        };
        all.iter().any(|it| it.windows.end <= settled && (first == settled || is_short(it) || is_split(it)))
    };
    // Only sealing ends a doubt of such old time, once the gateway that can end it is back.
    let mut doubts =
        catalogue.unvouched.iter().map(|it| (&it.witness, &it.windows)).chain(&catalogue.awaited);
    let is_urgent = catalogue.seal_due > from
        || catalogue.tenures.iter().any(is_due)
        || catalogue.untracked_logs(&(from..settled)).any(|gateway| surveys.contains_key(&gateway))
        || doubts
            .any(|(gateway, windows)| surveys.contains_key(gateway) && overlap(windows, &(from..settled)));
    let end = if is_urgent { settled } else { period_of(settled) };
    let (step, until) = match period_of(first) > from || first == settled {
        true => {
            let (until, sources) = (first.min(end), surveys.keys().copied().collect());
            (Step::Known(vec![Change::Sealed { until, files: Vec::new(), sources }]), until)
        }
        false => {
            let until = period_of(from).plus(period_windows).min(end);
            (Step::Seal(from..until), until)
        }
    };
    (from < until && is_covered(catalogue, &(from..until), |holder| surveys.contains_key(holder)))
        .then_some(step)
}

/// Takes over the periods that the gateways have sealed and the catalogue doesn't know.
fn adopt(surveys: &Surveys) -> Option<Step> {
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

/// Closes the sealed time that awaits nobody. Two gateways that have never shown their disks may have been a pair
/// before the founding.
pub fn close(Cluster { map, catalogue, .. }: &Cluster, changes: &mut Vec<Change>) {
    let unseen = map.with_role(Role::Gateway).filter(|(it, _)| !catalogue.disks.contains_key(&it.index));
    let may_have_past = catalogue.inherited.is_none() && unseen.count() > 1;
    let from = if may_have_past { catalogue.founded.window() } else { Window(0) };
    // It goes with the change that makes it due, so that it costs no entry of its own.
    let is_due = changes.iter().any(|it| matches!(it, Change::Sealed { .. } | Change::Supplemented { .. }));
    changes
        .extend((is_due || catalogue.closable(from) != catalogue.closed).then_some(Change::Close { from }));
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
    Agreed(Vec<File>),
    Differs(FileId),
}

impl Attempt {
    /// None without two gateways that can write.
    fn new(
        at: ClusterTime,
        windows: Range<Window>,
        surveys: &Surveys,
        ailing: &BTreeSet<u16>,
        cluster: &Cluster,
        states: &States,
    ) -> Option<Self> {
        let catalogue = &cluster.catalogue;
        let mut sources: BTreeSet<u16> = surveys.keys().copied().collect();
        for gateway in ailing {
            if sources.len() > 2
                && is_covered(catalogue, &windows, |it| it != gateway && sources.contains(it))
            {
                sources.remove(gateway);
            }
        }
        // A source trims its log of every feeder, even of those whose enrolment a restore has undone.
        let logged = sources.iter().flat_map(|gateway| &surveys[gateway].due.1).copied();
        let feeders =
            BTreeSet::from_iter((0..=FeederId::MAX).take(cluster.map.placements.len()).chain(logged));
        let mut groups = BTreeMap::<Vec<u16>, Vec<FeederId>>::new();
        for feeder in feeders {
            let is_holder = |gateway: u16| match cluster.map.placement(feeder) {
                Some(placement) => [placement.owner, placement.copy].contains(&gateway),
                None => surveys[&gateway].due.1.binary_search(&feeder).is_ok(),
            };
            let pair = sealers(catalogue.tenures(feeder), is_holder, &windows, (&sources, ailing), states)?;
            groups.entry(pair).or_default().push(feeder);
        }
        let is_vital = |gateway: &u16| {
            let is_logged = |feeder| surveys[gateway].due.1.binary_search(feeder).is_ok();
            groups
                .iter()
                .any(|(pair, feeders)| states.adds_a_site(*gateway, pair) && feeders.iter().any(is_logged))
        };
        let keepers = sources.iter().copied().filter(is_vital).collect();
        let id = |number| FileId::new(windows.clone(), at.ms(), number);
        let files = (0..).zip(groups).map(|(number, (holders, feeders))| File {
            id: id(number),
            feeders: Arc::new(feeders),
            holders,
            ..File::default()
        });
        let sources = sources.iter().filter_map(|it| Some((*it, states.present(*it)?.stamp.boot))).collect();
        Some(Self { began: at, files: files.collect(), windows, sources, keepers })
    }

    fn id(&self) -> u64 {
        self.began.ms()
    }

    /// A sealer that fails, or a source that gives nothing. If that is `ailing` and yet needed, it is the one that waits.
    fn held_up_by(&self, at: ClusterTime, ailing: &BTreeSet<u16>, states: &States) -> Option<u16> {
        // Until then a report may be of the attempt before, and a failure may pass.
        let is_due = at.0 >= self.began.0 + SURVEY_PATIENCE_US;
        let mut parts = self
            .files
            .iter()
            .filter(|_| is_due)
            .flat_map(|file| file.holders.iter().map(|it| (*it, file.id)));
        parts.find_map(|(sealer, id)| {
            let progress = states.progress(sealer)?;
            let is_last = at.0 >= self.began.0 + PATIENCE_US && !progress.sealed.iter().any(|it| it.0 == id);
            match progress.waits_for {
                _ if progress.failed.contains(&id) => Some(sealer),
                Some(source) if !ailing.contains(&source) => Some(source),
                Some(_) => Some(sealer),
                None => is_last.then_some(sealer),
            }
        })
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
        let mut files = Vec::new();
        for file in &self.files {
            let sealed = |holder| states.progress(holder)?.sealed.iter().find(|(id, _)| *id == file.id);
            let [Some((_, one)), Some((_, other))] = [file.holders[0], file.holders[1]].map(sealed) else {
                return Outcome::Open;
            };
            if one != other {
                return Outcome::Differs(file.id);
            }
            files.extend(one.map(|seal| File { seal, ..file.clone() }));
        }
        Outcome::Agreed(files)
    }
}

/// Two gateways in rising order, in two sites if possible: those that have most of the feeder's `windows`, and else its holders of today.
fn sealers(
    tenures: &[Tenure],
    is_holder: impl Fn(u16) -> bool,
    windows: &Range<Window>,
    (sources, ailing): (&BTreeSet<u16>, &BTreeSet<u16>),
    states: &States,
) -> Option<Vec<u16>> {
    let held = |gateway: u16| -> u64 {
        let own = tenures.iter().filter(|tenure| tenure.holders.contains(&gateway)).map(|it| &it.windows);
        own.map(|it| it.end.min(windows.end).minus(it.start.max(windows.start).0).0).sum()
    };
    let best = |first: Option<u16>| {
        let able = states.all_present().filter(|(gateway, _, report)| {
            !report.disk_failed
                && sources.contains(gateway)
                && first.is_none_or(|first| first != *gateway && !states.share_a_machine(first, *gateway))
        });
        let ranked = able.map(|(gateway, state, _)| {
            (
                !ailing.contains(&gateway),
                first.is_some_and(|first| states.adds_a_site(gateway, &[first])),
                !state.is_draining,
                held(gateway),
                is_holder(gateway),
                gateway,
            )
        });
        ranked.max().map(|rank| rank.5)
    };
    let first = best(None)?;
    let second = best(Some(first))?;
    Some(vec![first.min(second), first.max(second)])
}
