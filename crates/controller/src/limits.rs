//! Keeps each feeder of a region within its load limit, and makes up the shortfall from the others.

use std::time::Duration;

use nordlicht_core::message::control::Load;
use nordlicht_core::settings::LIMIT_TARGET;
use nordlicht_core::{Mono, Roster, Settings};
use nordlicht_wire::{FULL_ACTIVATION, FeederId, Limit, RegionId};

const FULL: f32 = FULL_ACTIVATION as f32;
/// What full activation is taken to give. A high guess only slows the approach; a low one rings.
const BATTERY_W: f32 = 5000.0;
const OTHER_DEVICE_W: f32 = 300.0;
/// The loop is calm while devices give this much more than is assumed. Beyond that it goes by their own word.
const GAIN_MARGIN: f32 = 1.2;
/// From a command to its effect in a reported load: links, the batteries' lag, and a window of readings.
/// It is taken as two lags of this length in a row, since much of it is dead time.
const LAG: Duration = Duration::from_millis(160);
/// A feeder that has been over its limit this long gets the full order: its batteries give less than was guessed.
const PATIENCE: Duration = Duration::from_millis(900);
/// A feeder that has gone unreported keeps its bounds this long, which outlasts a gateway's failover.
const MEMORY: Duration = Duration::from_secs(10);
/// While a feeder moves, a gateway that hears few of its devices doesn't override one that hears more.
const PARTIAL_REPORT: Duration = Duration::from_millis(150);

struct Feeder {
    id: FeederId,
    enrolled: u32,
    limit_w: f32,
    /// The change of load at full activation.
    swing_w: f32,
    low: f32,
    high: f32,
    /// The order last given, and past orders after one lag and after both, which is what reports show.
    order: f32,
    acting: f32,
    shown: f32,
    reported: Option<(Mono, u32)>,
    /// Since when it has been over its limit, and the order that would relieve it most.
    over: Option<(Mono, f32)>,
}

impl Feeder {
    fn bounded(&self, wanted: f32) -> f32 {
        wanted.clamp(self.low, self.high)
    }
}

#[derive(Default)]
pub struct Limiter {
    /// Sorted by id.
    feeders: Vec<Feeder>,
    /// Their ids, apart, so that a search touches few cache lines.
    ids: Vec<FeederId>,
    followed: Mono,
}

impl Limiter {
    pub fn configure(&mut self, region: RegionId, roster: &Roster, settings: &Settings) {
        let mut known = std::mem::take(&mut self.feeders).into_iter().peekable();
        for (id, roll) in (0..=FeederId::MAX).zip(roster.feeders()).filter(|(_, roll)| roll.region == region)
        {
            while known.next_if(|feeder| feeder.id < id).is_some() {}
            let enrolled = roll.open();
            let feeder = known.next_if(|feeder| feeder.id == id).unwrap_or(Feeder {
                id,
                enrolled,
                limit_w: 0.0,
                swing_w: 0.0,
                low: -FULL,
                high: FULL,
                order: 0.0,
                acting: 0.0,
                shown: 0.0,
                reported: None,
                over: None,
            });
            self.feeders.push(Feeder {
                enrolled,
                limit_w: settings.feeder_limit_w(id, enrolled) as f32,
                ..feeder
            });
        }
        self.ids = self.feeders.iter().map(|feeder| feeder.id).collect();
    }

    /// Each feeder, with its enrolled devices.
    pub fn feeders(&self) -> impl Iterator<Item = (FeederId, u32)> + Clone {
        self.feeders.iter().map(|feeder| (feeder.id, feeder.enrolled))
    }

    /// The bounds depend on the load and on past orders, not on past reports, so a repeated report is harmless.
    pub fn on_load(&mut self, now: Mono, load: &Load) {
        let Ok(index) = self.ids.binary_search(&load.feeder) else { return };
        let feeder = &mut self.feeders[index];
        let outranked =
            |(at, devices): (Mono, u32)| now.since(at) < PARTIAL_REPORT && load.devices < devices / 2;
        if load.devices == 0 || feeder.reported.is_some_and(outranked) {
            return;
        }
        // Devices that go unheard still draw power. A handful can't stand for a feeder, though.
        let scale = (feeder.enrolled as f32 / load.devices as f32).min(10.0);
        let load_w = load.power_w as f32 * scale;
        let others = load.devices.saturating_sub(load.batteries);
        let guess_w = load.batteries as f32 * BATTERY_W + others as f32 * OTHER_DEVICE_W;
        feeder.swing_w = (guess_w * scale).max(load.headroom_kw as f32 * 1000.0 / GAIN_MARGIN).max(1.0);
        feeder.reported = Some((now, load.devices));

        let order_for =
            |target_w: f32| (feeder.shown + FULL * (load_w - target_w) / feeder.swing_w).clamp(-FULL, FULL);
        (feeder.low, feeder.high) =
            (order_for(LIMIT_TARGET * feeder.limit_w), order_for(-LIMIT_TARGET * feeder.limit_w));
        let relief = FULL.copysign(load_w);
        let since = feeder.over.filter(|(_, earlier)| *earlier == relief).map_or(now, |(since, _)| since);
        let is_out_of_patience = now.since(since) >= PATIENCE;
        // Once it has the full order, a feeder keeps it until it is back at the target: a noisy load dips.
        let is_over = load_w.abs() > feeder.limit_w * if is_out_of_patience { LIMIT_TARGET } else { 1.005 };
        // Under a narrow limit the full order could carry the load past zero, and on to the opposite full order.
        let could_overshoot = feeder.swing_w * (1.0 - feeder.shown / relief) > load_w.abs();
        feeder.over = is_over.then_some((since, relief));
        if is_over && is_out_of_patience && !could_overshoot {
            (feeder.low, feeder.high) = (relief, relief);
        }
    }

    /// Lets time pass. Call it every 20 ms or so.
    pub fn follow(&mut self, now: Mono) {
        let elapsed = now.since(std::mem::replace(&mut self.followed, now));
        let gain = 1.0 - (-elapsed.div_duration_f32(LAG)).exp();
        for feeder in &mut self.feeders {
            feeder.shown += gain * (feeder.acting - feeder.shown);
            feeder.acting += gain * (feeder.order - feeder.acting);
            if feeder.reported.take_if(|(at, _)| now.since(*at) > MEMORY).is_some() {
                (feeder.low, feeder.high, feeder.over) = (-FULL, FULL, None);
            }
        }
    }

    /// Whether any feeder can't follow this activation.
    pub fn binds(&self, activation: i16) -> bool {
        self.feeders.iter().any(|feeder| feeder.bounded(activation.into()) != f32::from(activation))
    }

    /// The boost and the limits that go with an activation, or with `None` for a disarmed region.
    /// It takes them to be ordered from now on.
    pub fn order(&mut self, activation: Option<i16>) -> (i16, Vec<Limit>) {
        let Some(activation) = activation else {
            self.feeders.iter_mut().for_each(|feeder| feeder.order = 0.0);
            return (0, Vec::new());
        };
        let boost = self.boost(activation);
        let wanted = f32::from(activation + boost);
        let mut limits = Vec::new();
        for feeder in &mut self.feeders {
            feeder.order = feeder.bounded(wanted);
            if feeder.order != wanted {
                limits.push(Limit { feeder: feeder.id, low: feeder.low as i16, high: feeder.high as i16 });
            }
        }
        (boost, limits)
    }

    /// The least boost with which the region gives what it would without limits. What a feeder gives is counted
    /// from its order at no activation, so an overload alone never moves the other feeders.
    fn boost(&self, activation: i16) -> i16 {
        if activation == 0 || !(self.binds(activation) || self.binds(0)) {
            return 0;
        }
        let sign = activation.signum();
        let falls_short = |size: i16| {
            let given = |feeder: &Feeder| feeder.bounded(f32::from(sign * size)) - feeder.bounded(0.0);
            let shortfall = |feeder: &Feeder| feeder.swing_w * (f32::from(activation) - given(feeder));
            f32::from(sign) * self.feeders.iter().map(shortfall).sum::<f32>() > 0.0
        };
        let sizes: Vec<i16> = (activation.abs()..FULL_ACTIVATION).collect();
        sign * sizes.partition_point(|&size| falls_short(size)) as i16
    }
}
