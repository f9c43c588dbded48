//! A gateway's view of the last few milliseconds: its feeders' loads.

mod power_log;

use std::ops::Range;
use std::time::Duration;

use nordlicht_core::loads::{Receivers, of_regions, send_loads};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::{FeederPower, PowerMessage};
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeId, Outbox, Role, Roster};
use nordlicht_wire::{Class, FeederId, Mode, ReadingHead, RegionId, Values, WINDOW_MS, Window};
use power_log::PowerLog;

/// Half a window. Each load covers two of these, and so every device once.
const LOAD_INTERVAL: Duration = Duration::from_millis(WINDOW_MS / 2);

/// Sums of readings, each weighted by the eighths of a window that it covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Sums {
    watt_eighths: i64,
    eighths: u32,
    battery_eighths: u32,
    overruling_eighths: u32,
}

/// The load that some live readings of one feeder show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoadSums {
    feeder: FeederId,
    sums: Sums,
}

impl LoadSums {
    pub fn new(feeder: FeederId) -> Self {
        Self { feeder, sums: Sums::default() }
    }

    /// Takes a reading that is new, authenticated, valid and under 400 ms old.
    #[inline]
    pub fn add(&mut self, head: &ReadingHead, values: &Values) {
        let eighths = u32::from(head.interval.eighths());
        self.sums.watt_eighths += i64::from(values.power_w) * i64::from(eighths);
        self.sums.eighths += eighths;
        self.sums.battery_eighths += eighths * u32::from(values.state.class() == Class::Battery);
        self.sums.overruling_eighths += eighths * u32::from(values.state.mode() == Mode::Overruling);
    }
}

pub struct LiveView {
    feeders: Vec<Sums>,
    /// Each feeder's sums of the half window before this one.
    earlier: Vec<Sums>,
    regions: Vec<RegionId>,
    aggregators: Receivers,
    loads_due: Mono,
    sent: PowerLog,
}

impl LiveView {
    pub fn new(_me: NodeId) -> Self {
        Self {
            feeders: Vec::new(),
            earlier: Vec::new(),
            regions: Vec::new(),
            aggregators: Receivers::new(),
            loads_due: Mono(0),
            sent: PowerLog::default(),
        }
    }

    /// Call it whenever the map or the roster changes.
    pub fn configure(&mut self, map: &ClusterMap, roster: &Roster) {
        self.aggregators =
            map.with_role(Role::Aggregator).map(|(id, _)| (id, map.regions_of(id.index).collect())).collect();
        self.regions.extend(roster.feeders().iter().skip(self.regions.len()).map(|roll| roll.region));
        self.feeders.resize(roster.feeders().len(), Sums::default());
        self.earlier.resize(roster.feeders().len(), Sums::default());
    }

    #[inline]
    pub fn add(&mut self, tally: &LoadSums) {
        let Some(sums) = self.feeders.get_mut(usize::from(tally.feeder)) else { return };
        sums.watt_eighths += tally.sums.watt_eighths;
        sums.eighths += tally.sums.eighths;
        sums.battery_eighths += tally.sums.battery_eighths;
        sums.overruling_eighths += tally.sums.overruling_eighths;
    }

    /// Passes windows on to their regions' aggregators.
    pub fn send_power(&mut self, feeders: Vec<FeederPower>, out: &mut Outbox) {
        let placed = |power: FeederPower| Some((*self.regions.get(usize::from(power.feeder))?, power));
        let feeders = Vec::from_iter(feeders.into_iter().filter_map(placed));
        self.sent.add(&feeders);
        for (aggregator, regions) in &self.aggregators {
            let theirs = of_regions(&feeders, regions);
            if !theirs.is_empty() {
                out.send(*aggregator, Message::Power(PowerMessage::Feeders(theirs)));
            }
        }
    }

    pub fn repeat_power(&self, to: NodeId, region: RegionId, windows: Range<Window>, out: &mut Outbox) {
        let feeders = self.sent.of(region, &windows);
        out.send(to, Message::Power(PowerMessage::Repeated { region, windows, feeders }));
    }

    /// Call it about every millisecond.
    pub fn tick(&mut self, now: Mono, time: ClusterTime, out: &mut Outbox) {
        if now < self.loads_due {
            return;
        }
        self.loads_due = now + LOAD_INTERVAL;
        let mut loads = Vec::new();
        for (feeder, (sums, earlier)) in
            (0..=FeederId::MAX).zip(self.feeders.iter_mut().zip(&mut self.earlier))
        {
            let latest = std::mem::take(sums);
            let earlier = std::mem::replace(earlier, latest);
            let devices = (latest.eighths + earlier.eighths + 4) / 8;
            if devices > 0 {
                let batteries = (latest.battery_eighths + earlier.battery_eighths + 4) / 8;
                let overruling = (latest.overruling_eighths + earlier.overruling_eighths + 4) / 8;
                let power_w = (latest.watt_eighths + earlier.watt_eighths) / 8;
                loads.push((
                    self.regions[usize::from(feeder)],
                    Load { feeder, time, devices, batteries, overruling, power_w },
                ));
            }
        }
        send_loads(&loads, &self.aggregators, out);
    }
}
