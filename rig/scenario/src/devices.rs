//! Which devices a fault strikes.

use std::collections::BTreeSet;
use std::ops::Range;

use nordlicht_wire::{DeviceId, FeederId, RegionId};
use serde::{Deserialize, Serialize};

use crate::{Draws, Fleet, Selector};

/// A fault's `devices` table. Each key narrows the choice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceChoice {
    pub feeders: Option<BTreeSet<FeederId>>,
    pub regions: Option<BTreeSet<RegionId>>,
    pub node: Option<Selector>,
    pub count: Option<u32>,
}

impl DeviceChoice {
    /// The devices of fault number `fault`. `attached` is what `node` resolved to, if there is one.
    /// The set is smaller than `count` if there are not enough.
    pub fn pick(&self, fleet: &Fleet, fault: usize, attached: Option<&DeviceSet>) -> DeviceSet {
        let mut set = self.candidates(fleet);
        if let Some(attached) = attached {
            set = set.intersection(attached);
        }
        match self.count {
            Some(count) => set.sample(count, Draws::new(fleet.seed, "fault").fork(fault as u64)),
            None => set,
        }
    }

    /// The devices that `feeders` and `regions` leave.
    pub(crate) fn candidates(&self, fleet: &Fleet) -> DeviceSet {
        let allows = |list: &Option<BTreeSet<u16>>, id| list.as_ref().is_none_or(|list| list.contains(&id));
        let chosen =
            |&feeder: &FeederId| allows(&self.feeders, feeder) && allows(&self.regions, fleet.region(feeder));
        fleet.feeder_ids().filter(chosen).map(|feeder| fleet.devices_on(feeder)).collect()
    }
}

/// Devices as sorted ranges that don't touch. In JSON, a list of `[first, end]` with `end` excluded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct DeviceSet(Vec<(DeviceId, DeviceId)>);

impl DeviceSet {
    pub fn ranges(&self) -> impl Iterator<Item = Range<DeviceId>> {
        self.0.iter().map(|&(first, end)| first..end)
    }

    /// The ranges, cut down to `bounds`.
    pub fn within(&self, bounds: Range<DeviceId>) -> impl Iterator<Item = Range<DeviceId>> {
        let Range { start, end } = bounds;
        let from = self.0.partition_point(|range| range.1 <= start);
        let overlapping = self.0[from..].iter().take_while(move |range| range.0 < end);
        overlapping.map(move |range| range.0.max(start)..range.1.min(end))
    }

    pub fn iter(&self) -> impl Iterator<Item = DeviceId> {
        self.ranges().flatten()
    }

    pub fn len(&self) -> u32 {
        self.0.iter().map(|(first, end)| end - first).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, device: DeviceId) -> bool {
        self.0.get(self.0.partition_point(|range| range.1 <= device)).is_some_and(|range| range.0 <= device)
    }

    pub fn intersection(&self, other: &Self) -> Self {
        self.ranges().flat_map(|range| other.within(range)).collect()
    }

    /// Selection sampling: one pass, and every subset of this size is as likely.
    fn sample(&self, count: u32, draws: Draws) -> Self {
        let (mut wanted, mut left) = (u64::from(count), u64::from(self.len()));
        let chosen = self.iter().filter(|&device| {
            let take = draws.below(device.into(), left) < wanted;
            left -= 1;
            wanted -= u64::from(take);
            take
        });
        chosen.map(|device| device..device + 1).collect()
    }
}

impl FromIterator<Range<DeviceId>> for DeviceSet {
    fn from_iter<I: IntoIterator<Item = Range<DeviceId>>>(ranges: I) -> Self {
        Self(nordlicht_core::ranges::merged(ranges.into_iter().map(|range| (range.start, range.end))))
    }
}
