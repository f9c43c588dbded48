//! Turns a dispatch in watts into an offset of the activation, and corrects that by what is delivered.
//!
//! The correction is the smoothed shortfall against the commands that were in force, and not an integral of this
//! controller's own errors. So a standby arrives at the holder's value, and a takeover makes no step.

use std::time::Duration;

use nordlicht_core::message::power::{Headroom, RegionPower};
use nordlicht_core::settings::Dispatch;
use nordlicht_core::{ClusterTime, Mono};
use nordlicht_wire::{FULL_ACTIVATION, Window};

const FULL: f64 = FULL_ACTIVATION as f64;
/// How much of the way to its shortfall each window takes the correction.
const GAIN: f64 = 0.4;
/// No window counts for more than this share of the dispatch. Just after any step, devices seem to fall far short.
const MOST_SURPRISE: f64 = 0.12;
/// Devices that go unheard still deliver. A window with less than this share of the usual coverage is passed over,
const LEAST_HEARD: f64 = 0.9;
/// until that has lasted this long, which outlasts a gateway's failover.
const MEMORY: Duration = Duration::from_secs(10);
/// Each change of the offset costs a command to every device, so it stands while within this share of its aim.
const SLACK: f64 = 0.005;

#[derive(Default)]
pub struct Dispatcher {
    newest: Window,
    /// The best coverage of late, and when it was seen.
    usual: (u64, Mono),
    headroom: Option<Headroom>,
    asked_w: f64,
    correction_w: f64,
    offset: i16,
}

impl Dispatcher {
    /// Every aggregator tells of each window. The first that has heard enough counts.
    pub fn on_power(&mut self, now: Mono, window: Window, power: &RegionPower) {
        let heard = power.known_eighths;
        if heard >= self.usual.0 || (heard > 0 && now.since(self.usual.1) > MEMORY) {
            self.usual = (heard, now);
        }
        let share = heard as f64 / self.usual.0.max(1) as f64;
        if window <= self.newest || share < LEAST_HEARD {
            return;
        }
        let whole = |watts: i64| (watts as f64 / share) as i64;
        let Headroom { up_w, down_w } = power.headroom;
        (self.newest, self.headroom) = (window, Some(Headroom { up_w: whole(up_w), down_w: whole(down_w) }));
        let size_w = self.asked_w.abs();
        let surprise_w = whole(power.shortfall_w) as f64 - self.correction_w;
        self.correction_w += GAIN * surprise_w.clamp(-MOST_SURPRISE * size_w, MOST_SURPRISE * size_w);
        self.correction_w = self.correction_w.clamp(-size_w, size_w);
    }

    /// What to add to `droop`, and the watts that this stands for. The sum is within full activation.
    pub fn offset(&mut self, dispatch: Option<Dispatch>, time: ClusterTime, droop: i16) -> (i16, i64) {
        let Some((dispatch, asked_w)) = dispatch.and_then(|it| Some((it, it.asked_w(time)?))) else {
            (self.asked_w, self.correction_w, self.offset) = (0.0, 0.0, 0);
            return (0, 0);
        };
        // What was short of another dispatch says little of this one.
        if self.asked_w * asked_w as f64 <= 0.0 {
            self.correction_w = 0.0;
        }
        self.asked_w = asked_w as f64;
        // Devices that stop following take their headroom with them. Their return must not find the full order.
        let reserve_w = dispatch.reserve_w as i64;
        let mut headroom = self.headroom.unwrap_or(Headroom { up_w: reserve_w, down_w: reserve_w });
        let side_w = if dispatch.power_w < 0 { &mut headroom.down_w } else { &mut headroom.up_w };
        *side_w = (reserve_w / 2).max(*side_w);
        let correction_w = self.correction_w.clamp(-self.asked_w.abs(), self.asked_w.abs());
        let wanted_w = headroom.at(f64::from(droop) / FULL) + self.asked_w + correction_w;
        let aim = FULL * wanted_w / headroom.towards(wanted_w).max(1.0) - f64::from(droop);
        if (aim - f64::from(self.offset)).abs() > (SLACK * aim.abs()).max(0.6) {
            self.offset = aim.clamp(-2.0 * FULL, 2.0 * FULL).round() as i16;
        }
        ((droop + self.offset).clamp(-FULL_ACTIVATION, FULL_ACTIVATION) - droop, asked_w)
    }
}
