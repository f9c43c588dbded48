//! A gateway's view of the last few milliseconds: its feeders' loads.

mod halves;
mod power_files;
mod power_log;

use std::ops::Range;
use std::time::Duration;

use halves::{HALF_MS, Halves, Sums};
use nordlicht_core::loads::{Receivers, of_regions, send_loads};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::{FeederPower, PowerMessage};
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeId, Outbox, Role, Roster};
use nordlicht_store::Span;
use nordlicht_wire::{Class, FeederId, Mode, ReadingHead, RegionId, Values, Window};
pub use power_files::{PowerFiles, PowerJob};
use power_log::PowerLog;

/// Loads go out this long after each half window, when its readings have passed a slow link and a concentrator.
const WAIT_MS: u64 = 70;

/// The load that some live readings of one feeder and half window show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoadSums {
    feeder: FeederId,
    half: u64,
    sums: Sums,
}

impl LoadSums {
    pub fn new(feeder: FeederId) -> Self {
        Self { feeder, half: 0, sums: Sums::default() }
    }

    /// Takes a reading that is new, authenticated, valid and under 400 ms old. One of another half moves the sums so
    /// far to `done`.
    #[inline]
    pub fn add(&mut self, head: &ReadingHead, values: &Values, done: &mut Vec<Self>) {
        let half = head.time_ms / HALF_MS;
        if half != self.half {
            let earlier = std::mem::replace(self, Self { half, ..Self::new(self.feeder) });
            done.extend((earlier.sums.eighths > 0).then_some(earlier));
        }
        let eighths = u32::from(head.interval.eighths());
        self.sums.watt_eighths += i64::from(values.power_w) * i64::from(eighths);
        self.sums.eighths += eighths;
        self.sums.gross_eighths += u64::from(values.power_w.unsigned_abs()) * u64::from(eighths);
        self.sums.largest_w = self.sums.largest_w.max(values.power_w.unsigned_abs());
        self.sums.battery_eighths += eighths * u32::from(values.state.class() == Class::Battery);
        self.sums.overruling_eighths += eighths * u32::from(values.state.mode() == Mode::Overruling);
        self.sums.obeying_eighths +=
            eighths * u32::from(matches!(values.state.mode(), Mode::Following | Mode::Overruling));
    }
}

pub struct LiveView {
    feeders: Vec<Halves>,
    regions: Vec<RegionId>,
    aggregators: Receivers,
    loads_due: Mono,
    sent: PowerLog,
    /// `None` if no disk keeps the windows of power.
    jobs: Option<Vec<PowerJob>>,
    pruned: Span,
}

impl LiveView {
    pub fn new(_me: NodeId) -> Self {
        Self {
            feeders: Vec::new(),
            regions: Vec::new(),
            aggregators: Receivers::new(),
            loads_due: Mono(0),
            sent: PowerLog::default(),
            jobs: None,
            pruned: Span(0),
        }
    }

    /// Call it whenever the map or the roster changes.
    pub fn configure(&mut self, map: &ClusterMap, roster: &Roster) {
        self.aggregators =
            map.with_role(Role::Aggregator).map(|(id, _)| (id, map.regions_of(id.index).collect())).collect();
        self.regions.extend(roster.feeders().iter().skip(self.regions.len()).map(|roll| roll.region));
        self.feeders.resize(roster.feeders().len(), Halves::default());
    }

    #[inline]
    pub fn add(&mut self, tally: &LoadSums) {
        if let Some(halves) =
            self.feeders.get_mut(usize::from(tally.feeder)).filter(|_| tally.sums.eighths > 0)
        {
            halves.add(tally.half, tally.sums);
        }
    }

    /// Passes windows on to their regions' aggregators.
    pub fn send_power(&mut self, now: Window, feeders: Vec<FeederPower>, out: &mut Outbox) {
        let placed = |power: FeederPower| Some((*self.regions.get(usize::from(power.feeder))?, power));
        let feeders = Vec::from_iter(feeders.into_iter().filter_map(placed));
        let grown = self.sent.add(now, &feeders).into_iter();
        if let Some(jobs) = &mut self.jobs {
            jobs.extend(grown.map(|((window, region), bytes)| PowerJob::Save(window, region, bytes)));
            // Windows are saved a second late.
            let span = Span::of(now.minus(Span::WINDOWS / 2));
            jobs.extend((std::mem::replace(&mut self.pruned, span) != span).then_some(PowerJob::Prune(span)));
        }
        for (aggregator, regions) in &self.aggregators {
            let theirs = of_regions(&feeders, regions);
            if !theirs.is_empty() {
                out.send(*aggregator, Message::Power(PowerMessage::Feeders(theirs)));
            }
        }
    }

    pub fn repeat_power(&mut self, to: NodeId, region: RegionId, windows: Range<Window>, out: &mut Outbox) {
        let feeders = self.sent.of(region, &windows);
        match self.jobs.as_mut().filter(|_| !self.sent.has_all(&windows)) {
            Some(jobs) => jobs.push(PowerJob::Repeat { to, region, windows, feeders }),
            None => out.send(to, Message::Power(PowerMessage::Repeated { region, windows, feeders })),
        }
    }

    pub fn take_jobs(&mut self) -> Vec<PowerJob> {
        std::mem::take(self.jobs.get_or_insert_default())
    }

    /// Call it about every millisecond.
    pub fn tick(&mut self, now: Mono, time: ClusterTime, out: &mut Outbox) {
        if now < self.loads_due {
            return;
        }
        let waited_ms = time.ms().saturating_sub(WAIT_MS);
        self.loads_due = now + Duration::from_millis(HALF_MS - waited_ms % HALF_MS);
        let mut loads = Vec::new();
        for (feeder, halves) in (0..=FeederId::MAX).zip(&self.feeders) {
            let Some((end, sums)) = halves.latest(waited_ms / HALF_MS) else { continue };
            let [devices, batteries, overruling] =
                [sums.eighths, sums.battery_eighths, sums.overruling_eighths]
                    .map(|eighths| (eighths + 4) / 8);
            let (time, power_w) = (ClusterTime(end * HALF_MS * 1000), sums.watt_eighths / 8);
            if devices > 0 {
                let (obeying, gross_w, largest_w) =
                    (sums.obeying_eighths.div_ceil(8), sums.gross_eighths / 8, sums.largest_w);
                let load = Load {
                    feeder,
                    time,
                    devices,
                    batteries,
                    overruling,
                    obeying,
                    power_w,
                    gross_w,
                    largest_w,
                    ..Load::default()
                };
                loads.push((self.regions[usize::from(feeder)], load));
            }
        }
        send_loads(&loads, &self.aggregators, out);
    }
}
