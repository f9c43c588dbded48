//! How a feeder's overloads go. One that lasts shows devices that give too little. One that stands still and then
//! ends in far too much relief shows devices with a dead time.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::settings::LIMIT_TARGET;

use super::response::LONGEST_DELAY;

/// An overload is remembered for this long. A dead time fades with three times as long a time constant.
pub const FORGIVING: Duration = Duration::from_secs(200);
/// A load that is still over the limit this long after an order answered it, and after any dead time, shows that
/// devices give less than is assumed. From then on its excess counts double every [`DOUBLING`], up to the full order.
const PATIENCE: Duration = Duration::from_millis(400);
const DOUBLING: Duration = Duration::from_millis(150);
/// Relief that may only be late takes the load down to this share of the limit, or is this many times the excess.
const WHILE_WAITING: (f32, f32) = (0.15, 1.5);
/// An overload stands still while it changes by less than this share.
const STILL: f32 = 0.15;
/// Relief came late if it takes the load further below the limit than it was above, and this far, this soon after.
const OVERSHOOT: (f32, Duration) = (0.3, Duration::from_secs(1));

/// What devices whose swing is known gave at the time of a load.
#[derive(Clone, Copy)]
pub struct Relief {
    /// With the longest dead time, and with none.
    pub least_w: f32,
    pub likely_w: f32,
    /// The share of their swing that acts within that time.
    pub soon: f32,
}

#[derive(Clone, Copy)]
struct Overload {
    /// The first order that answered it.
    answered: Mono,
    /// The relief that is asked on top.
    more_w: f32,
    most_excess_w: f32,
    /// What the devices gave when it began.
    first_relief_w: f32,
    /// The most relief that may be asked while it may only be late.
    most_relief_w: f32,
    /// For how long the relief that is asked on top has stood at that.
    held_back: Duration,
    /// Since when it has stood still, at which excess, and the longest that it has.
    still: (Mono, f32),
    longest_still: Duration,
}

/// The sides are those of the limit on load, and of that on injection.
#[derive(Default)]
pub struct Overloads {
    present: [Option<Overload>; 2],
    /// The latest, with the time of its last load.
    last: [Option<(Mono, Overload)>; 2],
    is_interrupted: [bool; 2],
    /// How much later than assumed the devices have been seen to act.
    pub delay: Duration,
}

impl Overloads {
    /// Takes a load that was measured `at`. Returns whether it begins another overload soon after the last.
    pub fn on_load(
        &mut self,
        [at, now]: [Mono; 2],
        side: usize,
        [load_w, limit_w]: [f32; 2],
        relief: Option<Relief>,
        is_armed: bool,
    ) -> bool {
        let (excess_w, present) = (load_w - limit_w, self.present[side].take());
        let resumes = std::mem::take(&mut self.is_interrupted[side]);
        if excess_w <= 0.0 {
            if let Some((seen, last)) = self.last[side]
                && at < seen + OVERSHOOT.1
                && last.longest_still < LONGEST_DELAY + PATIENCE
                && -excess_w > last.most_excess_w.max(OVERSHOOT.0 * limit_w)
            {
                self.delay = self.delay.max(last.longest_still).min(LONGEST_DELAY);
            }
            return false;
        }
        let is_again = present.is_none() && !resumes && (0..2).any(|side| self.was_over(side, at));
        let (still, longest_still) = ((now, excess_w), Duration::ZERO);
        let fresh = Overload {
            answered: now,
            more_w: 0.0,
            most_excess_w: 0.0,
            first_relief_w: relief.map_or(0.0, |it| it.likely_w),
            most_relief_w: 0.0,
            held_back: Duration::ZERO,
            still,
            longest_still,
        };
        // While no order acts, none has answered it.
        let mut it = present.filter(|_| is_armed).unwrap_or(fresh);
        it.most_relief_w = relief.map_or(f32::INFINITY, |relief| {
            let demand_w = load_w + relief.least_w.max(it.first_relief_w);
            let most_w = (demand_w - WHILE_WAITING.0 * limit_w).max(WHILE_WAITING.1 * (demand_w - limit_w));
            it.most_relief_w.max(most_w / relief.soon)
        });
        if let Some((seen, _)) = self.last[side].filter(|_| it.more_w >= self.most_relief_w(side, now)) {
            it.held_back += at.since(seen);
        }
        let doublings =
            at.since(it.answered + PATIENCE + self.delay + it.held_back).div_duration_f32(DOUBLING).min(20.0);
        it.more_w = (load_w - LIMIT_TARGET * limit_w) * (doublings.exp2() - 1.0);
        it.most_excess_w = it.most_excess_w.max(excess_w);
        if (excess_w - it.still.1).abs() > STILL * it.still.1 {
            it.still = (at, excess_w);
        }
        it.longest_still = it.longest_still.max(at.since(it.still.0));
        (self.present[side], self.last[side]) = (Some(it), Some((at, it)));
        is_again
    }

    /// A load is under the limit, but the devices that it lacks may keep an overload up. If they do, that is not another.
    pub fn interrupt(&mut self, side: usize) {
        self.is_interrupted[side] |= self.present[side].take().is_some();
    }

    pub fn more_w(&self, side: usize) -> f32 {
        self.present[side].map_or(0.0, |it| it.more_w)
    }

    /// The most that may be asked. Until a dead time is ruled out, relief that is missing may yet come.
    pub fn most_relief_w(&self, side: usize, now: Mono) -> f32 {
        let waiting =
            self.last[side].map(|it| it.1).filter(|it| now < it.answered + PATIENCE + LONGEST_DELAY);
        waiting.map_or(f32::INFINITY, |it| it.most_relief_w)
    }

    pub fn was_over(&self, side: usize, now: Mono) -> bool {
        self.last[side].is_some_and(|(seen, _)| now < seen + FORGIVING)
    }

    /// Whether this side alone is passed, and its relief may only be late.
    pub fn may_be_waiting(&self, side: usize, now: Mono) -> bool {
        self.present[side].is_some_and(|it| now < it.answered + PATIENCE + LONGEST_DELAY)
            && !self.was_over(1 - side, now)
    }

    pub fn forgive(&mut self, passed: Duration) {
        self.delay = self.delay.mul_f32((-passed.div_duration_f32(3 * FORGIVING)).exp());
    }

    /// Those that are over say nothing of the next.
    pub fn forget(&mut self) {
        self.last = [None; 2];
    }

    /// What it knows of the devices.
    pub fn lasting(&self) -> Self {
        Self { delay: self.delay, ..Self::default() }
    }
}
