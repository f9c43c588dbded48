//! Enrolling, moving and revoking devices, all or not at all.
//!
//! An enrolment takes two entries of the log. The order puts it in a queue. Each coordinator makes the [`Draft`] of
//! the queue's first beside the log, and once most have, and the gateways have notice of it, a second entry applies it.
//! So no other entry waits for it.

mod draft;
mod summary;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use nordlicht_core::catalogue::Miscount;
use nordlicht_core::message::admin::{Precondition, Refusal, Reply};
use nordlicht_core::message::roster::LEAD_WINDOWS;
use nordlicht_core::roster::{Roll, SeatSet};
use nordlicht_core::settings::RegionSettings;
use nordlicht_core::{ClusterTime, Role, Roster, Settings};
use nordlicht_wire::{FeederId, WINDOW_MS, Window};
use serde::{Deserialize, Serialize};

use self::draft::{Draft, draft};
pub use self::uploads::Uploads;
use self::uploads::{Part, gone};
use super::{Cluster, Format, Signed, State, push_bounded};
use crate::first_placement;

/// More orders are ignored, and their senders repeat them.
const MAX_QUEUED: usize = 64;
/// A copy of a request is proposed for at most 5 s after it was sent, and far fewer enrolments are put off in that time.
const REFUSED_ATTEMPTS_KEPT: usize = 1024;
/// Nodes should have the new roster before it counts. A large one takes longer to fetch.
const LEAD_MS_PER_MILLION: u64 = 250;
/// Format 1 counted the roster's runs as well as the rows.
const V1_LEAD_MS_PER_MILLION: u64 = 1500;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Queued {
    signed: Signed,
    /// None if some were missing.
    parts: Option<Vec<Part>>,
    /// Made only for the first of the queue. Nothing else changes the roster meanwhile.
    #[serde(skip)]
    draft: Arc<OnceLock<Result<Draft, Refusal>>>,
}

/// An enrolment that has left the queue with no outcome. Its rows stay, so that it can be ordered again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutOff {
    pub id: u64,
    /// That of the entry.
    pub version: u64,
    /// For those who waited for it then, before format 6.
    pub refusal: Refusal,
}

/// An [attempt](Precondition::attempt) at an enrolment that was put off. Copies of its request may still be on their way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusedAttempt {
    id: u64,
    attempt: u64,
    why: String,
}

impl State {
    /// The id of the enrolment that is to be applied next, and whether that would take no time.
    pub fn next_enrolment(&self) -> Option<(u64, bool)> {
        let Queued { signed, draft, .. } = self.enrolments.front()?;
        Some((signed.id, draft.get().is_some() || self.supersedes(&signed.order, signed.precondition.seen)))
    }

    /// The slow part of the next enrolment. Its result is shared with this state's successors.
    pub fn draft_enrolment(&self) {
        self.cluster.iter().for_each(|cluster| _ = self.draft(cluster));
    }

    pub fn enrolments_waiting(&self) -> usize {
        self.enrolments.len()
    }

    pub fn put_off_version(&self) -> Option<u64> {
        self.put_off.as_ref().map(|it| it.version)
    }

    /// The refusal of this attempt at an enrolment, if the attempt was put off in format 6 or later.
    pub fn refusal_of_attempt(&self, id: u64, precondition: &Precondition) -> Option<Refusal> {
        let attempt = precondition.attempt();
        let refused =
            self.additions.refused_attempts.iter().find(|it| (it.id, it.attempt) == (id, attempt))?;
        Some(Refusal::PutOff { attempt, why: refused.why.clone() })
    }

    pub fn is_queued(&self, id: u64) -> bool {
        self.enrolments.iter().any(|it| it.signed.id == id)
    }

    /// The seats that the next enrolment would end, by its draft.
    pub fn ending_seats(&self) -> BTreeMap<FeederId, SeatSet> {
        let draft = self.enrolments.front().and_then(|it| it.draft.get()?.as_ref().ok());
        let feeders = (0..=FeederId::MAX).zip(draft.into_iter().flat_map(|draft| &draft.feeders));
        let leaving = feeders.filter_map(|(feeder, (_, change))| Some((feeder, &change.as_ref()?.1)));
        let leaving = leaving.filter(|(_, seats)| !seats.is_empty());
        leaving.map(|(feeder, seats)| (feeder, seats.iter().map(|(seat, _)| *seat).collect())).collect()
    }

    pub fn staged_rows(&self) -> usize {
        self.uploads.rows()
    }

    pub(super) fn queue_enrolment(&mut self, signed: Signed, upload: u64, parts: u32) {
        if !self.is_queued(signed.id)
            && self.refusal_of_attempt(signed.id, &signed.precondition).is_none()
            && self.recovery().is_none()
            && self.enrolments.len() < MAX_QUEUED
            && !self.supersedes(&signed.order, signed.precondition.seen)
        {
            let parts = self.uploads.parts(upload, parts);
            self.enrolments.push_back(Queued { signed, parts, draft: Arc::default() });
        }
    }

    /// The `unheard` gateways have no notice of it, and may go on acking in pairs.
    pub(super) fn finish_enrolment(&mut self, index: u64, id: u64, at: ClusterTime, unheard: &[u16]) {
        let Some(queued) = self.enrolments.front().filter(|it| it.signed.id == id) else { return };
        if self.outcome(id).is_some() {
            // Its twin with or without force was before it in the queue.
            self.enrolments.pop_front();
        } else if unheard.is_empty() || queued.signed.precondition.force {
            let old = self.cluster.as_ref().map(|it| it.roster.clone()).filter(|_| self.format == Format::V5);
            self.carry_out(index, at, queued.signed.clone(), false);
            if let Some((old, cluster)) = old.zip(self.cluster.as_ref()) {
                self.additions.seams.note(&old, &cluster.roster);
            }
            self.enrolments.pop_front();
        } else {
            let why = "may go on saving these devices' readings on their old seats; try again, or add --force if they \
                       are off for good";
            self.put_off_for(index, id, (Role::Gateway, unheard), why);
        }
    }

    pub(super) fn put_off_undated(&mut self, index: u64, id: u64, silent: &[u16]) {
        let why = "no device has been heard since a blackout, so nothing says where their readings end; start or \
                   remove them, and try again";
        self.put_off_for(index, id, (Role::Gateway, silent), why);
    }

    pub(super) fn put_off_unwarned(&mut self, index: u64, id: u64, aggregators: &[u16]) {
        let why = "may be cut off with so many nodes that they go on publishing windows with the old number of \
                   devices; start them or the gateways, or remove them if they are off for good";
        self.put_off_for(index, id, (Role::Aggregator, aggregators), why);
    }

    fn put_off_for(&mut self, version: u64, id: u64, (role, nodes): (Role, &[u16]), why: &str) {
        let Some(queued) = self.enrolments.pop_front_if(|it| it.signed.id == id) else { return };
        let names = Vec::from_iter(nodes.iter().map(|it| role.node(*it).to_string())).join(", ");
        let why = format!("{names} don't answer, and {why}");
        self.put_off = Some(PutOff { id, version, refusal: Refusal::Unheard(why.clone()) });
        if self.format >= Format::V6 {
            let refused = RefusedAttempt { id, attempt: queued.signed.precondition.attempt(), why };
            push_bounded(&mut self.additions.refused_attempts, refused, REFUSED_ATTEMPTS_KEPT);
        }
    }

    fn draft(&self, cluster: &Cluster) -> Result<&Draft, Refusal> {
        let Queued { parts, draft: made, .. } = self.enrolments.front().ok_or_else(gone)?;
        let regions = cluster.map.settings.regions.len();
        let make =
            || draft(&cluster.roster, regions, parts.as_ref().ok_or_else(gone)?, self.format > Format::V1);
        made.get_or_init(make).as_ref().map_err(Refusal::clone)
    }
}

/// Applies the first of the queue. Returns the reply, and what changed in words.
pub fn enrol(
    state: &State,
    cluster: &mut Cluster,
    at: ClusterTime,
    force: bool,
) -> Result<(Reply, String), Refusal> {
    let (old, draft) = (cluster.roster.clone(), state.draft(cluster)?);
    let new_regions = cluster.map.settings.regions.len()..draft.regions;
    // Force overrules them all, so a refusal names them all.
    let mut objections = Vec::new();
    if !new_regions.is_empty() {
        objections.push(format!("this would make region {}, and a region stays for good", new_regions.start));
    }

    let [enrolled, moved, revoked, reinstated] = draft.devices;
    let kinds = [("enrolled", enrolled), ("moved", moved), ("revoked", revoked), ("reinstated", reinstated)];
    let made = [("feeder", old.feeders().len()..draft.feeders.len()), ("region", new_regions)];
    let note = summary::in_words(kinds, made);
    let (enrolled, moved, revoked) = (enrolled.count + reinstated.count, moved.count, revoked.count);
    let changed = enrolled + moved + revoked;
    let from = first_window(&old, at, (changed + draft.unchanged).into(), state.format > Format::V1);
    if changed > 0 {
        let rolls = (0..=FeederId::MAX).zip(&draft.feeders).map(|(feeder, (region, change))| match change {
            Some((ids, leaving)) => {
                let table = old.table(feeder).cloned().unwrap_or_default();
                let roll =
                    old.roll(feeder).cloned().unwrap_or_else(|| Roll::new(*region, Default::default()));
                roll.changed(table.changed(ids.clone(), leaving, from), from)
            }
            None => old.roll(feeder).cloned().unwrap_or_else(|| Roll::new(*region, Default::default())),
        });
        let new = Roster::indexed(cluster.map.version, rolls.collect(), draft.index.clone());
        objections.extend(state.additions.undone_seatings.objection(&old, &new));
        replace_roster(cluster, new, draft.regions, state.format);
        // The restore's time is tentative, so windows after `from` may have been published before it.
        let is_undated = cluster.catalogue.undone().last().is_some_and(|undone| undone.end == Window::NEVER);
        if is_undated && cluster.catalogue.recalled.is_kept {
            let changed = (0..=FeederId::MAX).zip(&draft.feeders).filter(|(_, (_, change))| change.is_some());
            let (feeders, regions): (BTreeSet<_>, _) = changed.map(|(it, (region, _))| (it, *region)).unzip();
            let miscount =
                Miscount { windows: from..Window::NEVER, reseated: feeders.clone(), feeders, regions };
            let catalogue = Arc::make_mut(&mut cluster.catalogue);
            catalogue.version = cluster.map.version;
            Arc::make_mut(&mut catalogue.recalled).add_miscount(miscount);
        }
    }
    if !objections.is_empty() && !force {
        return Err(Refusal::NeedsForce(objections.join("; also, ")));
    }
    Ok((Reply::Enrolled { from, enrolled, moved, revoked, unchanged: draft.unchanged }, note))
}

/// Gives the cluster a `roster` that extends its own and has so many `regions`, and places what is new.
pub fn replace_roster(cluster: &mut Cluster, roster: Roster, regions: usize, format: Format) {
    let (old, map) = (std::mem::replace(&mut cluster.roster, roster.into()), Arc::make_mut(&mut cluster.map));
    map.roster_version = cluster.roster.version;
    add_regions(&mut map.settings, regions);
    if format > Format::V1 && old.feeders().iter().all(|roll| roll.seats() == 0) {
        // Their sizes were not known, and nothing has to be copied yet.
        map.placements.clear();
    }
    first_placement::place_new_feeders(map, &cluster.roster, format);
}

/// Up to `count`. A new region has the first one's droop and arming.
pub fn add_regions(settings: &mut Settings, count: usize) {
    if let Some(&first) = settings.regions.first().filter(|_| count > settings.regions.len()) {
        settings.regions.resize(count, RegionSettings { manual: None, dispatch: None, ..first });
    }
}

/// Never before an earlier change, whose terms these may end.
fn first_window(roster: &Roster, at: ClusterTime, rows: u64, upgraded: bool) -> Window {
    let runs = |roll: &Roll| roll.table().map_or(0, |table| table.runs().len().max(1)) as u64;
    let more_ms = match upgraded {
        true => rows * LEAD_MS_PER_MILLION / 1_000_000,
        false => (rows + roster.feeders().iter().map(runs).sum::<u64>()) * V1_LEAD_MS_PER_MILLION / 1_000_000,
    };
    let latest = roster.feeders().iter().map(Roll::last_change).max().unwrap_or(Window(0));
    at.window().plus(LEAD_WINDOWS + more_ms.div_ceil(WINDOW_MS)).max(latest)
}
