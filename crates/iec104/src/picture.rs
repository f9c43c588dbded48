//! What the station knows of the cluster, and how far each value can be trusted.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nordlicht_api::reply::{Region, Settings};

use crate::points::{Flag, Measure, Point, Signal};

/// What has not been renewed for this long is not topical,
pub const TOPICAL: Duration = Duration::from_secs(1);
/// and after this long it is invalid.
pub const VALID: Duration = Duration::from_secs(3);

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Quality {
    Good,
    /// Partial, stale or old.
    NotTopical,
    /// Unknown.
    Invalid,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sample {
    /// A flag is 0 or 1.
    pub value: f32,
    pub quality: Quality,
    /// In cluster time. None until the cluster has been heard, and while it is unsure of its time.
    pub time_ms: Option<u64>,
}

/// A reply, and when it was asked for.
struct Aged<T> {
    reply: T,
    asked: Instant,
}

impl<T> Aged<T> {
    fn quality(&self, now: Instant) -> Quality {
        match now - self.asked {
            age if age < TOPICAL => Quality::Good,
            age if age < VALID => Quality::NotTopical,
            _ => Quality::Invalid,
        }
    }
}

#[derive(Default)]
pub struct Picture {
    regions: BTreeMap<u16, Aged<Region>>,
    settings: Option<Aged<Settings>>,
    /// The end of the newest window, which dates the values that have no window of their own.
    time_ms: Option<u64>,
}

impl Picture {
    pub fn on_regions(&mut self, asked: Instant, regions: Vec<Region>) {
        for reply in regions {
            let (id, end) = (reply.window.id, reply.window.window_end);
            let asked = match self.regions.get(&id) {
                // A window that stands still gets no younger.
                Some(known) if known.reply.window.window_end == end => known.asked,
                // Another aggregator may be a window behind. After a restore, time has gone back for good.
                Some(known) if known.reply.window.window_end > end && asked - known.asked < VALID => continue,
                _ => asked,
            };
            self.regions.insert(id, Aged { reply, asked });
        }
        self.time_ms = self.regions.values().max_by_key(|it| it.reply.window.window_end).and_then(time_ms);
    }

    pub fn on_settings(&mut self, asked: Instant, reply: Settings) {
        self.settings = Some(Aged { reply, asked });
    }

    /// None for a command.
    pub fn sample(&self, now: Instant, point: &Point) -> Option<Sample> {
        let known = match point.signal {
            Signal::Measure(measure) => self.measure(now, point.region?, measure),
            Signal::Flag(flag) => {
                self.flag(now, point.region, flag).map(|(is, quality)| (f64::from(u8::from(is)), quality))
            }
            Signal::Control(_) => return None,
        };
        let (value, quality) = known.unwrap_or((0.0, Quality::Invalid));
        let region = point.region.and_then(|id| self.regions.get(&id));
        Some(Sample { value: value as f32, quality, time_ms: region.map_or(self.time_ms, time_ms) })
    }

    /// In the API's units and signs, but for power, which a control room counts as infeed.
    fn measure(&self, now: Instant, id: u16, measure: Measure) -> Option<(f64, Quality)> {
        let (region, quality) = self.region(now, id)?;
        let window = &region.window;
        let megawatts =
            |watts: Option<f64>| Some((watts? / 1e6, !window.has_whole_megawatts() || window.partial));
        let (value, is_doubtful) = match measure {
            Measure::Frequency => (window.median_hz?, window.partial || window.median_partial),
            Measure::Power => ((window.coverage > 0.0).then_some(-window.power_w / 1e6)?, window.partial),
            Measure::Coverage => (window.coverage * 100.0, false),
            Measure::ReserveUp => megawatts(window.reserve_up_w)?,
            Measure::ReserveDown => megawatts(window.reserve_down_w)?,
            Measure::Asked => megawatts(window.asked_w)?,
            Measure::Delivered => megawatts(window.delivered_w)?,
            Measure::Dispatch => {
                let watts =
                    region.dispatch.map_or(0, |it| it.asked_w.or(it.clamped_to_w).unwrap_or(it.power_w));
                let may_be_other = region.dispatch.is_some_and(|it| it.asked_w.is_none());
                (watts as f64 / 1e6, region.settings_stale || may_be_other)
            }
            Measure::EnergyUp => (region.energy?.up_wh as f64 / 1e6, window.partial),
            Measure::EnergyDown => (region.energy?.down_wh as f64 / 1e6, window.partial),
            Measure::EnduranceUp => (region.energy?.endurance_up_min, window.partial),
            Measure::EnduranceDown => (region.energy?.endurance_down_min, window.partial),
        };
        let is_rounded =
            window.rounded_to_w.is_some() && !matches!(measure, Measure::Frequency | Measure::Coverage);
        Some((value, doubted(quality, is_doubtful || is_rounded)))
    }

    fn flag(&self, now: Instant, id: Option<u16>, flag: Flag) -> Option<(bool, Quality)> {
        let setting = |read: &dyn Fn(&Settings) -> Option<bool>| {
            let settings = self.settings.as_ref()?;
            Some((read(&settings.reply)?, settings.quality(now)))
        };
        let state = || self.region(now, id?);
        match flag {
            Flag::Stopped => setting(&|all| Some(all.emergency_stop)),
            Flag::Armed => setting(&|all| all.regions.iter().find(|it| Some(it.id) == id).map(|it| it.armed)),
            Flag::Controlled => state().map(|(it, quality)| {
                let is_controlled = it.armed && it.activation.is_some() && !it.not_following;
                (is_controlled, doubted(quality, it.commands_stale || it.settings_stale))
            }),
            Flag::Partial => state().map(|(it, quality)| (it.window.partial, quality)),
            Flag::Clamped => state().map(|(it, quality)| {
                let is_clamped = it.dispatch.is_some_and(|it| it.clamped_to_w.is_some());
                (is_clamped, doubted(quality, it.commands_stale || it.settings_stale))
            }),
            Flag::ScheduleMissed => state().map(|(it, quality)| {
                let is_missed = it.schedule.as_ref().is_some_and(|it| it.missed);
                let is_unconfirmed = it.schedule.as_ref().is_some_and(|it| it.unconfirmed);
                (is_missed, doubted(quality, is_unconfirmed || it.commands_stale || it.settings_stale))
            }),
        }
    }

    /// With the best quality that any of its values can have.
    fn region(&self, now: Instant, id: u16) -> Option<(&Region, Quality)> {
        let aged = self.regions.get(&id).filter(|it| !it.reply.unreachable)?;
        Some((&aged.reply, doubted(aged.quality(now), aged.reply.window.stale)))
    }
}

fn time_ms(region: &Aged<Region>) -> Option<u64> {
    (!region.reply.window.time_unsure).then_some(region.reply.window.window_end)
}

fn doubted(quality: Quality, is_doubtful: bool) -> Quality {
    if is_doubtful { quality.max(Quality::NotTopical) } else { quality }
}
