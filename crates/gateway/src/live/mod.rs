//! What a gateway sends without waiting for a disk: its feeders' loads, and their windows of power.

mod baselines;
mod dormant;
pub mod headroom;
mod latest;
mod legacy;
mod power_files;
mod power_log;
pub mod publisher;
mod reading;
mod register;
mod sum;
#[cfg(test)]
mod tests;
mod unusual;

use std::collections::BTreeMap;
use std::ops::Range;

pub use baselines::Baselines;
pub use latest::{Latest, MAX_SEATS, Paired};
use nordlicht_core::loads::{Ownership, Receivers, of_regions, send_loads};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::{FeederPower, PowerMessage};
use nordlicht_core::{ClusterMap, Message, NodeId, Outbox, Role, Roster};
use nordlicht_store::Span;
use nordlicht_wire::{FeederId, RegionId, Window};
pub use power_files::{PowerFiles, PowerJob};
use power_log::PowerLog;
use reading::Requests;

/// An aggregator that lacks loads gets so many rounds of them by its stream.
const STREAMED_ROUNDS: u8 = 30;

pub struct LiveView {
    regions: Vec<RegionId>,
    aggregators: Receivers,
    /// Those that lack its loads, with the rounds that they have left.
    lacking: BTreeMap<NodeId, u8>,
    /// The devices of each of the last loads.
    pub heard: Vec<(FeederId, u32)>,
    pub requests: Requests,
    /// No beat has asked the relays since the last loads.
    pub owes_requests: bool,
    pub baselines: Baselines,
    /// The beat on which they are next saved.
    pub baselines_due: u64,
    sent: PowerLog,
    /// `None` if no disk keeps the windows of power.
    jobs: Option<Vec<PowerJob>>,
    pruned: Span,
}

impl LiveView {
    pub fn new() -> Self {
        Self {
            regions: Vec::new(),
            aggregators: Receivers::new(),
            lacking: BTreeMap::new(),
            heard: Vec::new(),
            requests: Requests::default(),
            owes_requests: false,
            baselines: Baselines::default(),
            baselines_due: 0,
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
    }

    /// Passes windows on to their regions' aggregators.
    pub fn send_power(&mut self, now: Window, feeders: Vec<FeederPower>, out: &mut Outbox) {
        let placed = |power: FeederPower| Some((*self.regions.get(usize::from(power.feeder))?, power));
        let feeders = Vec::from_iter(feeders.into_iter().filter_map(placed));
        let grown = self.sent.add(now, &feeders).into_iter();
        if let Some(jobs) = &mut self.jobs {
            jobs.extend(grown.map(|((window, region), bytes)| PowerJob::Save(window, region, bytes)));
            // Windows are saved 2 s late.
            let span = Span::of(now.minus(Span::WINDOWS / 2));
            jobs.extend(
                (std::mem::replace(&mut self.pruned, span) != span)
                    .then_some(PowerJob::Prune(span.windows().start)),
            );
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

    pub fn save_baselines(&mut self) {
        self.jobs.iter_mut().for_each(|jobs| jobs.push(PowerJob::SaveBaselines(self.baselines.clone())));
    }

    pub fn take_jobs(&mut self) -> Vec<PowerJob> {
        std::mem::take(self.jobs.get_or_insert_default())
    }

    pub fn on_lacking_loads(&mut self, aggregator: NodeId) {
        self.lacking.insert(aggregator, STREAMED_ROUNDS);
    }

    /// Call it ten times a second.
    pub fn send_loads(&mut self, loads: impl Iterator<Item = Load>, ownership: Ownership, out: &mut Outbox) {
        self.heard.clear();
        let loads = loads.inspect(|load| self.heard.push((load.feeder, load.devices)));
        let placed = loads.filter_map(|load| Some((*self.regions.get(usize::from(load.feeder))?, load)));
        send_loads(
            &Vec::from_iter(placed),
            ownership,
            &self.aggregators,
            |it| self.lacking.contains_key(it),
            out,
        );
        self.lacking.retain(|_, rounds| {
            *rounds -= 1;
            *rounds > 0
        });
    }
}
