//! A dispatch whose headroom has just grown.
//!
//! All devices then get a lower order. Newcomers take their part at once, while devices that wait or ramp still give their
//! old one. So the order is lower still until those have let go. `journal/bugs/newcomers-overshoot-dispatch.md` has the trials.

use std::time::Duration;

use nordlicht_core::Mono;

use super::feeder::{Feeder, ROUND};
use super::lasting::Lasting;
use super::swing::Swing;

/// Meanwhile the dispatch may get so many times its watts.
const MOST_GIVEN: f32 = 1.25;

#[derive(Default)]
pub struct LettingGo {
    /// The share of the headroom that is slow to let go.
    share: Lasting<Swing, 5>,
    /// The share of its order that the dispatch goes without.
    pub withheld: Swing,
}

impl LettingGo {
    /// Call it ten times a second during a dispatch in this direction.
    pub fn follow(&mut self, now: Mono, way: f32, feeders: &[Feeder], may_obey: Swing) {
        let slow: Swing = feeders.iter().map(|it| it.devices.slow_to_let_go().min(it.may_obey.swing())).sum();
        let wait = feeders.iter().map(|it| it.devices.longest_wait(way)).max().unwrap_or(Duration::ZERO);
        let share = slow.share_of(may_obey);
        let earlier = self.share.note(now, share, (wait + ROUND) / 4, Swing::max);
        self.withheld = Swing::new(|way| {
            let (earlier, quick) = (earlier.towards(way), 1.0 - share.towards(way));
            (earlier + quick - MOST_GIVEN).max(0.0) / quick.max(f32::EPSILON)
        });
    }
}
