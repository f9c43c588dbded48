//! The true frequency of each region, and of islands inside them, over time.

use std::collections::BTreeSet;
use std::f64::consts::TAU;

use nordlicht_wire::{FeederId, RegionId};
use serde::{Deserialize, Serialize};

use crate::Trace;

pub const NOMINAL_HZ: f64 = 50.0;

/// Feeders that always have the same frequency. The regions come first, under their own numbers, then
/// [`Grid::parts`].
pub type Zone = u16;

/// In each zone the entry that started last decides. Its `until` leads a region back to 50 Hz, and a part
/// back to its region.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grid {
    pub regions: RegionId,
    /// The feeders that are ever an island inside their region.
    pub parts: Vec<(RegionId, BTreeSet<FeederId>)>,
    /// By start time, then in file order.
    pub entries: Vec<GridEntry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GridEntry {
    pub at: f64,
    pub until: Option<f64>,
    pub zones: BTreeSet<Zone>,
    pub shape: Shape,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    Step {
        hz: f64,
    },
    Ramp {
        hz: f64,
        ramp_s: f64,
    },
    Swing {
        hz: f64,
        period_s: f64,
    },
    /// In scenario time.
    Recording(Trace),
    /// The drill computes the frequency as it runs and tells the simulator. Here it reads as 50 Hz.
    Island {
        loss_mw: f64,
        extra_delay_ms: f64,
    },
}

/// A jump of one region's true frequency.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub at: f64,
    pub region: RegionId,
    pub from_hz: f64,
    pub to_hz: f64,
}

/// The droop that a region's controller is set to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Law {
    pub deadband_mhz: u16,
    pub full_mhz: u16,
}

impl Law {
    pub const DEFAULT: Self = Self { deadband_mhz: 20, full_mhz: 200 };
    /// 8,000 MW/Hz beyond 10 mHz, up to 3,000 MW.
    pub const ISLAND: Self = Self { deadband_mhz: 10, full_mhz: 385 };

    /// From -1 to 1, positive below 50 Hz.
    pub fn activation(self, hz: f64) -> f64 {
        let deviation_mhz = ((NOMINAL_HZ - hz) * 1e9).round() / 1e6;
        let beyond = deviation_mhz.abs() - f64::from(self.deadband_mhz);
        (beyond / f64::from(self.full_mhz - self.deadband_mhz)).clamp(0.0, 1.0) * deviation_mhz.signum()
    }
}

impl Grid {
    pub fn zones(&self) -> usize {
        usize::from(self.regions) + self.parts.len()
    }

    pub fn zone(&self, feeder: FeederId) -> Zone {
        let part = self.parts.iter().position(|part| part.1.contains(&feeder));
        part.map_or(feeder % self.regions, |part| self.regions + part as Zone)
    }

    pub fn region(&self, zone: Zone) -> RegionId {
        zone.checked_sub(self.regions).map_or(zone, |part| self.parts[usize::from(part)].0)
    }

    /// Whether the zone is a part that is cut off from its region at `t`.
    pub fn is_apart(&self, zone: Zone, t: f64) -> bool {
        self.deciding(zone, t) != self.deciding(self.region(zone), t)
    }

    pub fn hz(&self, zone: Zone, t: f64) -> f64 {
        self.deciding(zone, t).map_or(NOMINAL_HZ, |entry| self.shaped(entry, zone, t))
    }

    /// The index of the entry that decides the zone's frequency at `t`.
    pub fn deciding(&self, zone: Zone, t: f64) -> Option<usize> {
        self.running(zone, self.entries.partition_point(|entry| entry.at <= t), |until| t < until)
    }

    /// A region that is ever part of an island keeps the island's law for the whole drill.
    pub fn law(&self, region: RegionId) -> Law {
        let island =
            |entry: &GridEntry| matches!(entry.shape, Shape::Island { .. }) && entry.zones.contains(&region);
        if self.entries.iter().any(island) { Law::ISLAND } else { Law::DEFAULT }
    }

    /// The jumps before `duration_s`, by time, then by region. The start of a recording is none.
    pub fn steps(&self, duration_s: f64) -> Vec<Step> {
        let mut steps = Vec::new();
        for at in self.changes().into_iter().filter(|&at| at < duration_s) {
            for region in 0..self.regions {
                let recorded = |entry: usize| matches!(self.entries[entry].shape, Shape::Recording(_));
                let (from_hz, to_hz) = (self.hz_before(region, at), self.hz(region, at));
                if (from_hz - to_hz).abs() > 1e-9 && !self.deciding(region, at).is_some_and(recorded) {
                    steps.push(Step { at, region, from_hz, to_hz });
                }
            }
        }
        steps
    }

    /// The exact lowest and highest frequency of a region from `from` to `to`, inclusive.
    pub fn range(&self, region: RegionId, from: f64, to: f64) -> (f64, f64) {
        let mut range = (f64::INFINITY, f64::NEG_INFINITY);
        let mut include = |hz: f64| range = (range.0.min(hz), range.1.max(hz));
        let mut probe = |t: f64| {
            if (from..=to).contains(&t) {
                include(self.hz(region, t));
                if t > from {
                    include(self.hz_before(region, t));
                }
            }
        };
        probe(from);
        probe(to);
        for entry in self.entries.iter().filter(|entry| entry.zones.contains(&region)) {
            probe(entry.at);
            entry.until.into_iter().for_each(&mut probe);
            match &entry.shape {
                Shape::Step { .. } | Shape::Island { .. } => {}
                Shape::Ramp { ramp_s, .. } => probe(entry.at + ramp_s),
                Shape::Swing { period_s, .. } => {
                    let periods = ((from - entry.at) / period_s).floor().max(0.0);
                    for crest in [0.25, 0.75, 1.25, 1.75] {
                        probe(entry.at + (periods + crest) * period_s);
                    }
                }
                Shape::Recording(trace) => {
                    trace.between(from, to).iter().for_each(|point| probe(point.0));
                }
            }
        }
        range
    }

    /// The lowest and highest frequency of any region from 0 to `duration_s`, inclusive.
    pub fn extremes(&self, duration_s: f64) -> (f64, f64) {
        let ranges = (0..self.regions).map(|region| self.range(region, 0.0, duration_s));
        ranges.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).unwrap_or((NOMINAL_HZ, NOMINAL_HZ))
    }

    fn changes(&self) -> Vec<f64> {
        let mut times: Vec<f64> =
            self.entries.iter().flat_map(|entry| [Some(entry.at), entry.until]).flatten().collect();
        times.sort_by(f64::total_cmp);
        times.dedup();
        times
    }

    /// Which of the first `started` entries decides in the zone, given whether an `until` is still to come.
    fn running(&self, zone: Zone, started: usize, to_come: impl Fn(f64) -> bool) -> Option<usize> {
        [zone, self.region(zone)].into_iter().find_map(|zone| {
            let latest = self.entries[..started].iter().rposition(|entry| entry.zones.contains(&zone))?;
            self.entries[latest].until.is_none_or(&to_come).then_some(latest)
        })
    }

    /// The frequency just before `t`.
    fn hz_before(&self, zone: Zone, t: f64) -> f64 {
        let running =
            self.running(zone, self.entries.partition_point(|entry| entry.at < t), |until| t <= until);
        running.map_or(NOMINAL_HZ, |entry| self.shaped(entry, zone, t))
    }

    fn shaped(&self, index: usize, zone: Zone, t: f64) -> f64 {
        let entry = &self.entries[index];
        let elapsed = t - entry.at;
        match &entry.shape {
            Shape::Step { hz } => *hz,
            Shape::Ramp { hz, ramp_s } if elapsed >= *ramp_s => *hz,
            Shape::Ramp { hz, ramp_s } => {
                // A region's ramp starts from the region's frequency, also for a part that rejoins it.
                let zone = if entry.zones.contains(&zone) { zone } else { self.region(zone) };
                let running = self.running(zone, index, |until| entry.at < until);
                let start = running.map_or(NOMINAL_HZ, |previous| self.shaped(previous, zone, entry.at));
                start + (hz - start) * elapsed / ramp_s
            }
            Shape::Swing { hz, period_s } => NOMINAL_HZ + hz * (TAU * elapsed / period_s).sin(),
            Shape::Recording(trace) => trace.hz(t).unwrap_or(NOMINAL_HZ),
            Shape::Island { .. } => NOMINAL_HZ,
        }
    }
}
