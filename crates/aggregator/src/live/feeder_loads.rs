//! What an aggregator keeps of its region's loads: enough to mark the feeders that may be overloaded, and to tell
//! whether the devices follow.
//!
//! Loads come straight from the gateways, so the marks hold under a stop, and in a region without a controller.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_api::reply::{LoadMark, MarkedLoad, activation};
use nordlicht_core::loads::extent::Extent;
use nordlicht_core::loads::{LoadList, Owners};
use nordlicht_core::message::census::Claims;
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::Headroom;
use nordlicht_core::{ClusterMap, ClusterTime, Mono};
use nordlicht_wire::{FeederId, WINDOW_MS, Window};
use rustc_hash::FxHashMap;

use crate::live::balancer::HOLD_WINDOWS;
use crate::live::region_view::RegionView;
use crate::window::chunk::Logged;

/// A gateway sends ten lists of loads a second, and views show one state for each window.
const READ_EVERY: Duration = Duration::from_millis(WINDOW_MS * 3 / 4);

/// The newest load of one feeder.
#[derive(Clone, Copy)]
struct Kept {
    time: ClusterTime,
    extent: Extent,
    /// The gateway knew of every device that has reached a server. Otherwise the load stands only for `devices`.
    is_whole: bool,
    devices: u32,
    /// The headroom of the heard devices that follow a command, and of the others. Up and down are added.
    following_w: i64,
    idle_w: i64,
}

impl Kept {
    fn of(load: &Load) -> Self {
        let size = |it: Headroom| it.up_w + it.down_w;
        let holding_w = size(load.quick.headroom) + size(load.slow.headroom);
        let overruling_w = holding_w * i64::from(load.overruling) / i64::from(load.devices.max(1));
        Self {
            time: load.time,
            extent: Extent::of(load),
            is_whole: load.joined.is_whole,
            devices: load.devices,
            following_w: holding_w - overruling_w,
            idle_w: size(load.idle) + overruling_w,
        }
    }

    fn is_younger(&self, age: Duration, time: ClusterTime) -> bool {
        self.time.0.abs_diff(time.0) < age.as_micros() as u64
    }
}

/// The part that views share.
#[derive(Clone, Default)]
pub struct LastLoads {
    feeders: Arc<FxHashMap<FeederId, Kept>>,
    /// Since when most of the headroom that is heard has followed no command.
    pub idle_since: Option<ClusterTime>,
}

#[derive(Default)]
pub struct FeederLoads {
    pub last: LastLoads,
    owners: Owners,
    /// When a list was last read, by its first feeder.
    read: FxHashMap<FeederId, Mono>,
    weighed: Window,
}

impl FeederLoads {
    pub fn on_loads(&mut self, now: Mono, map: &ClusterMap, list: &LoadList) {
        let Some((first, _)) = list.first() else { return };
        if self.read.get(&first).is_some_and(|read| now < *read + READ_EVERY) {
            return;
        }
        for load in self.owners.sift(map, list) {
            if load.feeder == first {
                self.read.insert(load.feeder, now);
            }
            // A new gateway's first loads lack devices, and one way may be slower than another.
            let is_better = |old: &&Kept| {
                old.is_younger(Load::FRESH * 2 / 3, load.time)
                    && (old.time >= load.time || old.is_whole && !load.joined.is_whole)
            };
            if self.last.feeders.get(&load.feeder).filter(is_better).is_none() {
                Arc::make_mut(&mut self.last.feeders).insert(load.feeder, Kept::of(&load));
            }
        }
    }

    /// Notes whether most of the headroom follows, once in each window.
    pub fn weigh_following(&mut self, time: ClusterTime) {
        if std::mem::replace(&mut self.weighed, time.window()) == time.window() {
            return;
        }
        let fresh = self.last.feeders.values().filter(|it| it.is_younger(Load::FRESH, time));
        let is_idle = fresh.map(|it| it.idle_w - it.following_w).sum::<i64>() > 0;
        self.last.idle_since = is_idle.then(|| self.last.idle_since.unwrap_or(time));
    }
}

impl RegionView {
    /// Every feeder with devices, but for those that are known to be within their limits. `commands_stale` says that
    /// devices may hold commands which this aggregator has not heard.
    pub(super) fn marked_loads(&self, commands_stale: bool) -> Vec<MarkedLoad> {
        let rows = (0..=HOLD_WINDOWS).filter_map(|back| self.held(self.time.window().minus(back)));
        let held = Vec::from_iter(rows.flat_map(|row| &row.commands));
        let marked = |(&feeder, enrolled): (&FeederId, u64)| {
            let limit_w = self.map.settings.feeder_limit_w(feeder, enrolled as u32);
            let without_range =
                |mark| Some(MarkedLoad { feeder, mark, least_w: None, most_w: None, limit_w });
            let Some(kept) =
                self.loads.feeders.get(&feeder).filter(|it| it.is_younger(Claims::ABSENCE, self.time))
            else {
                return without_range(LoadMark::Unknown);
            };
            let range = kept.extent.range(match kept.extent.needs_orders() {
                true if commands_stale => -1.0..=1.0,
                true => orders_of(feeder, &held),
                false => 0.0..=0.0,
            });
            if !kept.is_younger(Load::FRESH, self.time) {
                // Nothing shows that an overload has ended, or that the relief still comes.
                let was_at_risk =
                    [range, kept.extent.range_if_left_alone()].iter().any(|it| it.may_be_beyond(limit_w));
                return without_range(if was_at_risk { LoadMark::AtRisk } else { LoadMark::Unknown });
            }
            if !kept.is_whole && u64::from(kept.devices) < enrolled {
                return without_range(if range.may_be_beyond(limit_w) {
                    LoadMark::AtRisk
                } else {
                    LoadMark::Unknown
                });
            }
            let marks = [
                (range.is_beyond(limit_w), LoadMark::Overloaded),
                (range.may_be_beyond(limit_w), LoadMark::AtRisk),
                (range.is_wide(limit_w), LoadMark::InDoubt),
            ];
            let (_, mark) = marks.into_iter().find(|(applies, _)| *applies)?;
            Some(MarkedLoad {
                feeder,
                mark,
                least_w: Some(range.least_w),
                most_w: Some(range.most_w),
                limit_w,
            })
        };
        let enrolled = self.enrolled.all_at(self.current);
        self.feeders.iter().zip(enrolled).filter(|(_, enrolled)| *enrolled > 0).filter_map(marked).collect()
    }

    /// For [`Response::loads_left_alone`](crate::live::region_view::Response::loads_left_alone).
    pub(super) fn loads_left_alone(&self) -> Vec<(FeederId, u64)> {
        let left_alone = |(&feeder, enrolled): (&FeederId, u64)| {
            let kept =
                self.loads.feeders.get(&feeder).filter(|it| it.is_younger(Claims::ABSENCE, self.time))?;
            let range = kept.extent.range_if_left_alone();
            let is_beyond = range.may_be_beyond(self.map.settings.feeder_limit_w(feeder, enrolled as u32));
            (is_beyond || u64::from(kept.devices) < enrolled)
                .then_some((feeder, range.most_w.unsigned_abs().max(range.least_w.unsigned_abs())))
        };
        self.feeders.iter().zip(self.enrolled.all_at(self.current)).filter_map(left_alone).collect()
    }
}

/// The lowest and the highest order that these commands give a feeder. Without any command, its devices hold none.
fn orders_of(feeder: FeederId, commands: &[&Logged]) -> RangeInclusive<f64> {
    let orders = commands.iter().filter(|it| (it.feeders.0..=it.feeders.1).contains(&feeder)).map(|it| {
        let limit =
            it.limits.binary_search_by_key(&feeder, |(limited, _)| *limited).map(|place| it.limits[place].1);
        if it.classes == 0 { 0 } else { limit.unwrap_or(it.activation.saturating_add(it.boost)) }
    });
    activation(orders.clone().min().unwrap_or(0))..=activation(orders.max().unwrap_or(0))
}
