//! How many of a feeder's devices still reach their relays, by their votes. Only those get commands.

use std::time::Duration;

use nordlicht_core::Mono;

use super::peak::Peak;

/// A feeder is wholly heard from this share of its devices on.
const WHOLE: f32 = 0.9;
/// A device leaves the count 700 ms after its last vote, and holds its order for this much longer.
const HOLDING: Duration = Duration::from_millis(1200);
/// The time constant of the mean demand. Few devices may stand for many, and so may each error in what they give.
const SMOOTHING: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Voters {
    count: Option<f32>,
    most: Peak,
    /// Only some of the region's devices vote.
    pub is_sample: bool,
    /// The devices for each one counted, when it was last wholly heard. In a large region few of them vote.
    scale: Option<f32>,
    demand: Option<(Mono, f32)>,
}

impl Voters {
    /// The last count stands while there is none.
    pub fn on_count(&mut self, now: Mono, count: Option<f32>) {
        self.count = count.map(|count| self.most.note(now, count, HOLDING)).or(self.count);
    }

    pub fn any(&self) -> bool {
        self.count.is_some_and(|count| count > 0.0)
    }

    /// The devices that are known to vote. A sample shows none for certain.
    pub fn certain(&self) -> f32 {
        self.count.filter(|_| !self.is_sample).unwrap_or(0.0)
    }

    /// What a device draws of itself. A load has put that within a range, and it changes only as far as it must.
    pub fn mean_demand_w(&mut self, at: Mono, [least_w, most_w]: [f32; 2]) -> f32 {
        let (then, old_w) = self.demand.unwrap_or((at, least_w.midpoint(most_w)));
        let believed = at.since(then).div_duration_f32(SMOOTHING).min(1.0);
        self.demand.insert((at, old_w + believed * (old_w.max(least_w).min(most_w) - old_w))).1
    }

    /// How many of its `devices` obey, when gateways hear so many. Without a count, all do.
    pub fn obeying(&mut self, heard: f32, devices: f32) -> f32 {
        let Some(count) = self.count else { return devices };
        if self.is_sample && heard >= WHOLE * devices && count > 0.0 {
            self.scale = Some((heard / count).clamp(0.5, 2.0));
        }
        (count * self.scale.unwrap_or(1.0)).max(heard).min(devices)
    }
}
