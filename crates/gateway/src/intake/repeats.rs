//! Sheds frames by their header alone, where a closer look would make live readings late.
//!
//! Replays that no concentrator has marked come among the live readings, and may be nine times as many. Each can then be
//! given about 5 ns. The usual way of a duplicate takes several times that, and its answer more than a live reading.

use nordlicht_wire::{Reading, ReadingHead};

use super::admission::Admission;
use super::sieve::{Frame, Sieve, head};
use super::{Context, Intake};

/// In a flood, each commit still gives the usual way to so many frames, and to one for so many live readings.
const LEAST_LOOKS: usize = 64;
const LIVE_FOR_A_LOOK: usize = 16;

/// Counts a feeder's single frames that are not both live and new.
#[derive(Default)]
pub struct Repeats {
    count: usize,
    /// So many of them get the usual way until the next commit.
    looks: Option<usize>,
}

impl Repeats {
    /// The feeder has so many `usual` readings in a commit. Devices that keep to the protocol send at most as many single
    /// retries, so twice that is a flood.
    pub fn on_commit(&mut self, usual: usize) {
        let most = 2 * usual + LEAST_LOOKS;
        let is_flood = std::mem::take(&mut self.count) > most;
        self.looks = Some(if is_flood { LEAST_LOOKS + usual / LIVE_FOR_A_LOOK } else { most });
    }

    /// Whether further ones belong to a flood that has had its looks.
    #[inline]
    fn are_a_flood(&self) -> bool {
        self.looks.is_some_and(|looks| self.count >= looks)
    }
}

impl Intake {
    /// A lost reading's retry is among a flood's old frames, and is looked for only with time to spare.
    #[inline]
    pub(super) fn start_sieve(
        &mut self,
        frames: &[Frame],
        sieve: &mut Sieve,
        admission: &Admission<'_>,
        context: &mut Context<'_>,
    ) {
        if context.has_rested || !self.old.repeats.are_a_flood() {
            return sieve.start(frames);
        }
        let shed = sieve.start_with(frames, |it| !Reading::is_one(it) | admission.is_live(&head(it)));
        self.old.repeats.count += shed;
        context.worker.counters.shed_duplicates += shed as u64;
    }

    /// Removes those of a train's `unusual` places whose frames get no closer look.
    #[inline]
    pub(super) fn shed_at_a_glance(
        &mut self,
        frames: &[Frame],
        unusual: &mut Vec<u16>,
        admission: &Admission<'_>,
        Context { ledger, worker, lane, .. }: &mut Context<'_>,
    ) {
        let are_a_flood = self.old.repeats.are_a_flood();
        self.old.repeats.count += unusual.len();
        if are_a_flood {
            worker.counters.shed_duplicates += keep(frames, unusual, |it| !ledger.holds(it));
        }
        if self.old.sheds_late(*lane) {
            let may_stay = |it: &ReadingHead| admission.is_live(it) || it.time_ms < lane.resent_before_ms;
            worker.counters.shed_backlog += keep(frames, unusual, may_stay);
        }
    }
}

/// Returns how many places it has removed.
#[inline(always)]
fn keep(frames: &[Frame], places: &mut Vec<u16>, is_kept: impl Fn(&ReadingHead) -> bool) -> u64 {
    let before = places.len();
    places.retain(|place| is_kept(&head(&frames[usize::from(*place)])));
    (before - places.len()) as u64
}
