//! How fast a feeder's demand is rising.
//!
//! Relief that is sized for the last load comes a round late, so it ends no overload while the demand keeps rising.
//! Once such an overload has lasted, relief is sized for the demand that is to come. It is then too much for a moment
//! when the rise ends. `journal/bugs/overload-ends-late-rarely.md` has the trials behind the constants.

use std::time::Duration;

use super::demand::Shown;
use super::feeder::ROUND;

/// A rate is believed only as it lasts, by so many limits a second in each second. So a step is no rise.
const BELIEVED_PER_S: f32 = 0.3;
/// One that has ended is forgotten within about this time.
const FADING_S: f32 = 0.3;
/// The room between the target and the limit takes so many limits a second.
const BORNE: f32 = 0.05;
/// By now a round of relief has failed. It is half of the time that an overload may last.
const LASTING: Duration = Duration::from_secs(1);
/// So a rise that has ended unseen leaves a feeder about half of its limit.
const MOST_AHEAD: f32 = 0.5;

/// An unheard device tells of a new baseline only once that has moved by 5%. A rising one has half of that untold.
const UNTOLD: f32 = 0.025;
/// A device whose baseline goes on rising tells so within about this time.
const RETOLD: Duration = Duration::from_secs(1);

/// Towards one limit, in shares of it.
#[derive(Clone, Copy, Default)]
pub struct Rise {
    demand: f32,
    per_s: f32,
    /// For how long loads have been beyond the limit.
    over: Duration,
}

impl Rise {
    /// With the next load. The rate changes only if that rules out the demand which was expected.
    pub fn after(self, elapsed: Duration, Shown { demand: [least, most], load }: Shown) -> Self {
        let expected = self.demand + self.per_s * elapsed.as_secs_f32();
        let demand = expected.min(most).max(least);
        let change = (demand - expected) / elapsed.as_secs_f32().max(FADING_S);
        let per_s = (self.per_s + change.min(BELIEVED_PER_S * elapsed.min(ROUND).as_secs_f32())).max(0.0);
        Self { demand, per_s, over: if load > 1.0 { self.over + elapsed } else { Duration::ZERO } }
    }

    /// What to add to the demand of a load of this age: its rise until a load as old can show what an activation has done.
    /// Devices may `wait` so long before they act.
    pub fn ahead(self, age: Duration, wait: Duration) -> f32 {
        let age = age.min(LASTING);
        if self.over.is_zero() || self.over + age < LASTING + wait {
            return 0.0;
        }
        ((self.per_s - BORNE) * (2 * age + ROUND / 2).as_secs_f32()).clamp(0.0, MOST_AHEAD)
    }
}

/// The part of a rise that hellos have yet to tell. No reading shows it, so it is allowed for just after they have told of one.
#[derive(Clone, Copy)]
pub struct Untold {
    /// The feeder's demand by its devices' word, and the same without the rises of the last moments.
    said_w: f32,
    settled_w: f32,
}

impl Untold {
    /// With the demand that the next load says.
    pub fn after(last: Option<Self>, elapsed: Duration, said_w: f32) -> Self {
        let kept = (-elapsed.div_duration_f32(RETOLD)).exp();
        let settled_w = last.map_or(said_w, |last| last.said_w - kept * (last.said_w - last.settled_w));
        Self { said_w, settled_w: settled_w.min(said_w) }
    }

    /// What to add to the demand, of which hellos have told `told_w`.
    pub fn watts(self, told_w: f32) -> f32 {
        (UNTOLD * told_w.max(0.0)).min(self.said_w - self.settled_w)
    }
}
