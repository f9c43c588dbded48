//! What operators set while the cluster runs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use nordlicht_wire::{FULL_ACTIVATION, FeederId, RegionId, Switch, Window};
use serde::{Deserialize, Serialize};

use crate::ClusterTime;
use crate::message::power::Headroom;
use crate::products::{Capacity, Committed, NOMINAL_MHZ, Schedules, Trial};
use crate::ranges::overlap;
use crate::safeguards::Safeguards;

/// The load aimed at, as a share of a feeder's limit. The margin is for a load that moves between two commands.
pub const LIMIT_TARGET: f32 = 0.97;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The map version of the last order that set any of these. Leases are tied to it.
    #[serde(default)]
    pub version: u64,
    /// While set, every region behaves as disarmed.
    pub emergency_stop: bool,
    /// While the stop is on because the cluster started from a backup: when that ends.
    #[serde(default)]
    pub restored_to: Option<ClusterTime>,
    /// The [stamp](Self::switch) of an operator's stop that is on. It is 0 for one that only the coordinators have set.
    #[serde(default)]
    pub stopped: u64,
    /// That of the last resume.
    #[serde(default)]
    pub resumed: u64,
    /// When the wall clocks were known to have been set back in a blackout, so that dates may be early. In rising
    /// order. The last ends at [`Window::NEVER`] until cluster time agrees with them again.
    #[serde(default)]
    pub time_unsure: Vec<Range<Window>>,
    /// Indexed by region.
    pub regions: Vec<RegionSettings>,
    /// The load limit of a feeder without one of its own, for each enrolled device, in both directions.
    pub limit_w_per_device: u32,
    pub feeder_limits_w: BTreeMap<FeederId, u64>,
    /// The ids of bearer tokens that no longer count.
    pub revoked_tokens: BTreeSet<u64>,
    /// How many have been taken out of those, since they have expired.
    #[serde(default)]
    pub lapsed_tokens: usize,
    /// Gateways and relays are not sent these.
    #[serde(default)]
    pub schedules: Schedules,
    /// Whoever stores or sends the settings puts these beside them.
    #[serde(skip)]
    pub safeguards: Safeguards,
}

impl Settings {
    pub const DEFAULT_LIMIT_W_PER_DEVICE: u32 = 4000;
    /// Any other limit is most likely in the wrong unit, and needs force.
    pub const PLAUSIBLE_W_PER_DEVICE: Range<u32> = 40..1_000_000;

    pub fn new(regions: RegionId, droop: Droop) -> Self {
        Self {
            version: 0,
            emergency_stop: false,
            restored_to: None,
            stopped: 0,
            resumed: 0,
            time_unsure: Vec::new(),
            regions: vec![
                RegionSettings {
                    armed: true,
                    switched: 0,
                    droop,
                    manual: None,
                    dispatch: None,
                    batches: false
                };
                regions.into()
            ],
            limit_w_per_device: Self::DEFAULT_LIMIT_W_PER_DEVICE,
            feeder_limits_w: BTreeMap::new(),
            revoked_tokens: BTreeSet::new(),
            lapsed_tokens: 0,
            schedules: Schedules::default(),
            safeguards: Safeguards::rated(BTreeMap::new()),
        }
    }

    /// What a region's commands say of stops, with the *stamp* of the order that has made it so.
    ///
    /// A device saves the stamp of a stop, and obeys only an arming with a higher one. So the stop holds even if every
    /// server forgets it.
    pub fn switch(&self, region: RegionId) -> (Switch, u64) {
        match self.regions.get(usize::from(region)) {
            _ if self.emergency_stop => (Switch::Stopped, self.stopped),
            Some(region) if region.armed => (Switch::Armed, region.switched.max(self.resumed)),
            region => (Switch::Disarmed, region.map_or(0, |region| region.switched)),
        }
    }

    /// For an order at `time`: that time in microseconds, unless a stamp here is later.
    pub fn next_stamp(&self, time: ClusterTime) -> u64 {
        let regions = self.regions.iter().map(|region| region.switched);
        regions.chain([self.stopped, self.resumed]).fold(0, u64::max).saturating_add(1).max(time.0)
    }

    /// The setting that rules out any dispatch, stream or test in a region, in words.
    pub fn obstacle(&self, id: RegionId, time: ClusterTime) -> Option<String> {
        Some(match self.suspension(id, time)? {
            Suspension::Stop | Suspension::Disarming => {
                format!("region {id} is disarmed or stopped, so it has no reserve; arm it or resume first")
            }
            Suspension::Setpoint => format!("a setpoint fixes the activation of region {id}; clear it first"),
        })
    }

    /// The strongest setting that suspends a region's droop, schedule and dispatch.
    pub fn suspension(&self, id: RegionId, time: ClusterTime) -> Option<Suspension> {
        let region = self.regions.get(usize::from(id))?;
        if self.emergency_stop {
            Some(Suspension::Stop)
        } else if !region.armed {
            Some(Suspension::Disarming)
        } else {
            region.manual.filter(|manual| time < manual.until).map(|_| Suspension::Setpoint)
        }
    }

    /// Whether a region has a stream's setpoint that has not lapsed.
    pub fn is_streaming(&self, id: RegionId, time: ClusterTime) -> bool {
        let dispatch = self.regions.get(usize::from(id)).and_then(|region| region.dispatch);
        dispatch.is_some_and(|it| it.is_streamed() && time < it.until)
    }

    /// See [`RegionSettings::batches`].
    pub fn batches(&self, region: RegionId) -> bool {
        self.regions.get(usize::from(region)).is_some_and(|it| it.batches)
    }

    pub fn is_time_unsure(&self, windows: &Range<Window>) -> bool {
        self.time_unsure.iter().any(|unsure| overlap(unsure, windows))
    }

    /// How many tokens have ever been revoked.
    pub fn revocations(&self) -> usize {
        self.revoked_tokens.len() + self.lapsed_tokens
    }

    /// Tells one set of revoked tokens from another, whatever their histories.
    pub fn revoked_digest(&self) -> u64 {
        let mix = |digest: u64, id: &u64| (digest.rotate_left(23) ^ id).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        self.revoked_tokens.iter().fold(self.revoked_tokens.len() as u64, mix)
    }

    pub fn feeder_limit_w(&self, feeder: FeederId, enrolled: u32) -> u64 {
        let default = u64::from(self.limit_w_per_device) * u64::from(enrolled);
        self.feeder_limits_w.get(&feeder).copied().unwrap_or(default)
    }
}

/// A setting that keeps a region's other orders from acting. A stop and a disarming suspend its setpoint and limits too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspension {
    Stop,
    Disarming,
    Setpoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionSettings {
    /// A disarmed region's commands name no class, so every device keeps to its own schedule.
    pub armed: bool,
    /// The [stamp](Settings::switch) of its last arming or disarming.
    #[serde(default)]
    pub switched: u64,
    pub droop: Droop,
    pub manual: Option<Manual>,
    #[serde(default)]
    pub dispatch: Option<Dispatch>,
    /// Its devices may send their readings once a second, unless they have news. That halves their frames, and saves
    /// a fifth of a gateway's time for direct devices. Windows come 0.8 s later, so it is off by default. Turn it on where
    /// links are short, or the gateways of direct devices. See `journal/live-batches.md`.
    #[serde(default)]
    pub batches: bool,
}

/// Power that is asked on top of the droop law. Positive raises the frequency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispatch {
    pub power_w: i64,
    /// What the dispatch that it replaced asked at `from`. The ramp starts there.
    pub earlier_w: i64,
    /// For a setpoint of a stream, when its sender decided on it.
    pub from: ClusterTime,
    pub until: ClusterTime,
    /// It rises this long from `from`, and falls this long from `until`.
    pub ramp_s: u32,
    /// The reserve when it was ordered. It is only a record.
    pub reserve_w: u64,
    /// For a setpoint of a stream, the map version that it made. It is clamped to what the region can spare.
    #[serde(default)]
    pub streamed: Option<u64>,
    /// For a test, what it plays. `power_w` is then the capacity.
    #[serde(default)]
    pub trial: Option<Trial>,
}

impl Dispatch {
    pub fn is_streamed(self) -> bool {
        self.streamed.is_some()
    }

    /// What it may take of a region that has sold so much.
    pub fn room(self, capacity: &Capacity, committed: &Committed) -> Headroom {
        if self.is_streamed() { capacity.for_stream(committed) } else { capacity.free(committed) }
    }

    /// The room to which it is cut down, if it is: a stream's setpoint always, and under a schedule any dispatch.
    pub fn limit(self, capacity: &Capacity, scheduled: Option<&Committed>) -> Option<Headroom> {
        (scheduled.is_some() || self.is_streamed())
            .then(|| self.room(capacity, &scheduled.copied().unwrap_or_default()))
    }

    /// [`Self::asked_w`] under a limit. That cuts both ends of a ramp, which so keeps its length.
    pub fn asked_within(self, time: ClusterTime, limit: Option<Headroom>) -> Option<i64> {
        let clamp = |watts| limit.map_or(watts, |it| it.clamp(watts));
        let cut = Self { power_w: clamp(self.power_w), earlier_w: clamp(self.earlier_w), ..self };
        if self.trial.is_some() { self.asked_w(time).map(clamp) } else { cut.asked_w(time) }
    }

    /// `None` once it has ended.
    pub fn asked_w(&self, time: ClusterTime) -> Option<i64> {
        if let Some(trial) = self.trial {
            let at_s = time.0.saturating_sub(self.from.0) as f64 / 1e6;
            return (time < self.until).then(|| trial.asked_w(self.power_w, at_s));
        }
        let ramp_us = u64::from(self.ramp_s) * 1_000_000;
        let ramped = |start: ClusterTime| match time.0.saturating_sub(start.0) {
            since_us if since_us < ramp_us => since_us as f64 / ramp_us as f64,
            _ => 1.0,
        };
        let asked_w = match time < self.until {
            true => self.earlier_w + ((self.power_w - self.earlier_w) as f64 * ramped(self.from)) as i64,
            false => (self.power_w as f64 * (1.0 - ramped(self.until))) as i64,
        };
        (time.0 < self.until.0 + ramp_us).then_some(asked_w)
    }
}

/// An activation that replaces the droop law until it expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manual {
    pub activation: i16,
    pub until: ClusterTime,
}

/// The control law: nothing within the deadband around 50 Hz, then a straight line to full activation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Droop {
    pub deadband_mhz: u16,
    /// Greater than `deadband_mhz`.
    pub full_mhz: u16,
}

impl Default for Droop {
    fn default() -> Self {
        Self { deadband_mhz: 20, full_mhz: 200 }
    }
}

impl Droop {
    /// With a steeper droop, the meters' noise alone swings the fleet from end to end.
    const LEAST_SPAN_MHZ: u16 = 10;
    /// No grid runs this far from 50 Hz.
    const MOST_MHZ: u16 = 5000;

    /// Why it is most likely in the wrong unit, if it is valid and so.
    pub fn doubt(&self) -> Option<String> {
        match self.full_mhz.saturating_sub(self.deadband_mhz) {
            0 => None,
            span @ ..Self::LEAST_SPAN_MHZ => {
                Some(format!("{span} mHz from no activation to full is within the meters' noise"))
            }
            _ => (self.full_mhz > Self::MOST_MHZ).then(|| format!("no grid runs {} mHz off", self.full_mhz)),
        }
    }

    /// Beyond these frequencies the activation grows no more.
    pub fn span_mhz(&self) -> RangeInclusive<u16> {
        NOMINAL_MHZ.saturating_sub(self.full_mhz)..=NOMINAL_MHZ.saturating_add(self.full_mhz)
    }

    /// In thousandths, positive below 50 Hz.
    pub fn activation(&self, frequency_mhz: u16) -> i16 {
        let deviation = 50_000 - i32::from(frequency_mhz);
        let span = (i32::from(self.full_mhz) - i32::from(self.deadband_mhz)).max(1);
        let beyond = (deviation.abs() - i32::from(self.deadband_mhz)).clamp(0, span);
        (deviation.signum() * beyond * i32::from(FULL_ACTIVATION) / span) as i16
    }
}
