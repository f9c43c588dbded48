//! One try at one file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{Catalogue, File, FileId, SPAN_WINDOWS, Seal};
use nordlicht_core::message::sealed::{CopyJob, SealJob};
use nordlicht_wire::{FeederId, Window};

use crate::catalogue::gateways::States;

/// An attempt that is so long overdue is given up, in case other gateways would do better.
const GIVE_UP_AFTER_US: u64 = 600_000_000;
/// A failure may pass within this.
pub const GRACE_US: u64 = 15_000_000;

pub struct Attempt {
    pub id: FileId,
    pub feeders: Arc<Vec<FeederId>>,
    /// One or two, in rising order.
    pub sealers: Vec<u16>,
    /// The gateways whose logs go into the file, sealers too, with their boots. Any that goes away is left out from then on.
    pub sources: BTreeMap<u16, u64>,
    /// Sources that have the only copy in a second site. They trim only after a supplement, which brings them the file.
    pub keepers: BTreeSet<u16>,
    /// The listed files whose readings it leaves out.
    pub without: Vec<(FileId, Seal)>,
    /// Those of them that its one sealer has yet to fetch.
    pub copies: Vec<CopyJob>,
    /// As in [`SealJob`].
    pub makes_up: Option<Seal>,
    pub began: ClusterTime,
    /// Its work is spread over the time until then.
    pub due: ClusterTime,
    /// The sealers have agreed on this, which is None without readings.
    pub agreed: Option<Option<Seal>>,
}

pub enum Standing {
    Open,
    /// The catalogue has its file, or it needs none.
    Done,
    /// With the gateway that has held it up, if one has.
    Failed(Option<u16>),
}

/// Whether the gateway can read the file without a copy from another. One that it has yet to delete will do.
pub fn is_at_hand(file: &File, gateway: u16, catalogue: &Catalogue, states: &States) -> bool {
    let is_on_a_gateway = file.holders.iter().any(|holder| states.present(*holder).is_some());
    file.is_archived() && !is_on_a_gateway
        || file.holders.contains(&gateway)
        || catalogue.disks[&gateway].surplus.contains(&file.id)
}

impl Attempt {
    pub fn job(&self, at: ClusterTime, gateway: u16) -> SealJob {
        SealJob {
            id: self.id,
            feeders: self.feeders.clone(),
            sources: self
                .sources
                .iter()
                .map(|(it, boot)| (*it, *boot))
                .filter(|it| it.0 != gateway)
                .collect(),
            reach: self.reach(at),
            without: self.without.clone(),
            makes_up: self.makes_up,
            // The two take turns, from period to period.
            decode: self.sealers[self.turn() as usize % self.sealers.len()] == gateway,
        }
    }

    fn turn(&self) -> u64 {
        u64::from(self.id.number()) + self.id.from.0 / (self.id.until.0 - self.id.from.0)
    }

    /// Each file is ahead by another part of a span, so that a gateway's files don't all take their steps at once.
    fn reach(&self, at: ClusterTime) -> Window {
        let FileId { from, until, .. } = self.id;
        if at >= self.due || self.began >= self.due {
            return until;
        }
        let done = (until.0 - from.0) * at.0.saturating_sub(self.began.0) / (self.due.0 - self.began.0);
        let ahead = 1 + u64::from(self.id.number()) * 19 % SPAN_WINDOWS;
        from.plus((done + ahead).next_multiple_of(SPAN_WINDOWS)).min(until)
    }

    /// Whether the file has all that its sources have.
    pub fn has_all(&self) -> bool {
        self.makes_up.is_none() || self.agreed == Some(None)
    }

    pub fn file(&self) -> Option<File> {
        let (feeders, holders) = (self.feeders.clone(), self.sealers.clone());
        Some(File { id: self.id, feeders, seal: self.agreed??, holders })
    }

    /// Call it in each round.
    pub fn review(
        &mut self,
        at: ClusterTime,
        ailing: &BTreeSet<u16>,
        catalogue: &Catalogue,
        states: &States,
    ) -> Standing {
        self.sources
            .retain(|gateway, boot| states.present(*gateway).is_some_and(|it| it.stamp.boot == *boot));
        let is_drafted = catalogue.drafts.contains_key(&self.id);
        if let Some(seal) = self.agreed.filter(|_| !is_drafted) {
            let is_done = seal.is_none() || catalogue.file(self.id).is_some();
            return if is_done { Standing::Done } else { Standing::Failed(None) };
        }
        let culprit = self.held_up_by(at, ailing, states);
        if culprit.is_some() || !self.goes_on(catalogue, states) {
            return Standing::Failed(culprit);
        }
        let sealed = |it: &u16| Some(states.progress(*it)?.sealed.iter().find(|(id, _)| *id == self.id)?.1);
        let Some(seals) = self.sealers.iter().map(sealed).collect::<Option<Vec<_>>>().filter(|_| is_drafted)
        else {
            // A sealer that finds damage takes its word back.
            return if self.agreed.is_some() { Standing::Failed(None) } else { Standing::Open };
        };
        if seals.iter().any(|seal| *seal != seals[0]) {
            tracing::warn!(file = %self.id, "two gateways sealed different readings; trying again");
            return Standing::Failed(None);
        }
        // A file is late for all its feeders or for none.
        let late = |feeder: &FeederId| catalogue.late_times(*feeder, &self.id.windows());
        if seals[0].is_some() && BTreeSet::from_iter(self.feeders.iter().map(late)).len() > 1 {
            return Standing::Failed(None);
        }
        self.agreed = Some(seals[0]);
        Standing::Open
    }

    /// A sealer that fails, or a source that gives nothing. If that is `ailing` and yet needed, it is the one that waits.
    fn held_up_by(&self, at: ClusterTime, ailing: &BTreeSet<u16>, states: &States) -> Option<u16> {
        let mut sealers = self.sealers.iter().copied().filter(|_| at.0 >= self.began.0 + GRACE_US);
        sealers.find_map(|sealer| {
            let progress = states.progress(sealer)?;
            let is_last = at.0 >= self.due.max(self.began).0 + GIVE_UP_AFTER_US
                && !progress.sealed.iter().any(|it| it.0 == self.id);
            match progress.waits_for.iter().find(|it| it.0 == self.id) {
                _ if progress.failed.contains(&self.id) => Some(sealer),
                Some((_, source)) if !ailing.contains(source) => Some(*source),
                Some(_) => Some(sealer),
                None => is_last.then_some(sealer),
            }
        })
    }

    fn goes_on(&mut self, catalogue: &Catalogue, states: &States) -> bool {
        // A log that is trimmed for the period has nothing to seal, and takes nothing from others.
        let logged_from = if self.sources.len() > 1 { self.id.from } else { self.id.until.minus(1) };
        let can_seal = |it: &u16| {
            self.sources.contains_key(it)
                && states.present(*it).is_some_and(|report| !report.disk_failed)
                && catalogue.trimmable(*it) <= logged_from
        };
        if !(self.sealers.iter().all(can_seal) && catalogue.can_adopt(self.id)) {
            return false;
        }
        let [gateway] = self.sealers[..] else { return true };
        let Some(progress) = states.progress(gateway) else { return false };
        let has = |id| catalogue.file(id).is_some_and(|file| is_at_hand(file, gateway, catalogue, states));
        self.copies.retain(|job| !has(job.file));
        let is_coming = |id| {
            self.copies.iter().any(|job| job.file == id && states.present(job.source).is_some())
                && !progress.failed.contains(&id)
        };
        !progress.failed.contains(&self.id) && self.without.iter().all(|(id, _)| has(*id) || is_coming(*id))
    }
}
