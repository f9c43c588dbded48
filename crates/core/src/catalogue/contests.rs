//! Slots that have got two different readings. Only one is kept, and both may have been acked, so that is a loss.

use std::ops::Range;

use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};

use super::{Catalogue, Loss};
use crate::ClusterTime;
use crate::ranges::overlap;

impl Catalogue {
    pub fn names_contest(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        let covers = |it: &Loss| it.windows.start <= windows.start && windows.end <= it.windows.end;
        self.losses.iter().any(|loss| loss.contested && covers(loss) && loss.touches(feeder, windows))
    }

    /// Contests within a horizon of each other make one loss, so that one twin can't crowd out the other losses.
    pub(super) fn contest(&mut self, at: ClusterTime, found: &[(FeederId, Range<Window>)]) {
        for (feeder, windows) in found {
            let near = windows.start.minus(HORIZON_WINDOWS)..windows.end.plus(HORIZON_WINDOWS);
            let known = self.losses.extract_if(.., |loss| loss.contested && overlap(&loss.windows, &near));
            let known = Vec::from_iter(known);
            let all = known.iter().flat_map(|loss| loss.feeders.iter().map(|it| (*it, loss.windows.clone())));
            self.record_loss(at, false, all.chain([(*feeder, windows.clone())]));
            self.losses.last_mut().expect("it has just been recorded").contested = true;
        }
    }
}
