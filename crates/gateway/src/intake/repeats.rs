//! Sheds frames by their header alone, where a closer look would make live readings late.
//!
//! Replays that no concentrator has marked come among the live readings, and may be nine times as many. Each can then be
//! given about 5 ns. The usual way of a duplicate takes several times that, and its answer more than a live reading.

use nordlicht_wire::ReadingHead;

use super::admission::Admission;
use super::sieve::{Frame, head};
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

    /// Counts further ones. True if they belong to a flood that has had its looks.
    #[inline]
    fn add(&mut self, count: usize) -> bool {
        let is_flood = self.looks.is_some_and(|looks| self.count >= looks);
        self.count += count;
        is_flood
    }
}

impl Intake {
    /// Removes those of a train's `unusual` places whose frames get no closer look.
    #[inline]
    pub(super) fn shed_at_a_glance(
        &mut self,
        frames: &[Frame],
        unusual: &mut Vec<u16>,
        admission: &Admission<'_>,
        Context { ledger, worker, lane, has_rested, .. }: &mut Context<'_>,
    ) {
        if self.old.repeats.add(unusual.len()) {
            // A lost reading's retry is among the old ones, and is looked for only with time to spare.
            let is_new = |it: &ReadingHead| (*has_rested || admission.is_live(it)) && !ledger.holds(it);
            worker.counters.shed_duplicates += keep(frames, unusual, is_new);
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
