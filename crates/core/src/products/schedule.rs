//! Commitments by the quarter of an hour, and the bookings that change them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_wire::RegionId;
use serde::{Deserialize, Serialize};

use super::{Committed, Product, Trigger};
use crate::ClusterTime;
use crate::settings::Droop;

/// Counted from 1970. Every zone's quarters begin with these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Quarter(pub u32);

impl Quarter {
    pub const MS: u64 = 900_000;
    pub const ALL: Range<Self> = Self(0)..Self(u32::MAX);

    pub fn of(time: ClusterTime) -> Self {
        Self(u32::try_from(time.ms() / Self::MS).unwrap_or(u32::MAX))
    }

    /// None unless one starts at just this time.
    pub fn starting_at(ms: u64) -> Option<Self> {
        u32::try_from(ms / Self::MS).ok().map(Self).filter(|it| it.start_ms() == ms)
    }

    pub fn start_ms(self) -> u64 {
        u64::from(self.0) * Self::MS
    }

    pub fn end_ms(self) -> u64 {
        self.start_ms() + Self::MS
    }
}

/// One row of a schedule. It replaces what its region had of its product in its time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Booking {
    pub region: RegionId,
    pub product: Product,
    pub quarters: Range<Quarter>,
    pub watts: i64,
    /// Only FFR has one.
    pub trigger: Option<Trigger>,
    /// Only the plain droop has one.
    pub droop: Option<Droop>,
}

impl Booking {
    pub const MOST_DAYS_AHEAD: u32 = 400;

    /// Why it can't be booked `now`, if so.
    pub fn check(&self, now: Quarter, regions: usize) -> Result<(), String> {
        let (Trigger { at_mhz, hold_s }, droop) =
            (self.trigger.unwrap_or_default(), self.droop.unwrap_or_default());
        Err(if usize::from(self.region) >= regions {
            format!("there is no region {}; there are {regions}, from 0", self.region)
        } else if self.quarters.is_empty() {
            "its end is not after its start".into()
        } else if self.quarters.end.0.saturating_sub(now.0) > Self::MOST_DAYS_AHEAD * 96 {
            format!("it ends over {} days from now", Self::MOST_DAYS_AHEAD)
        } else if !(0..=1_000_000_000_000).contains(&self.watts) {
            "its megawatts must be from 0 to a million; the product gives the direction".into()
        } else if !(49_000..=Trigger::HIGHEST_MHZ).contains(&at_mhz) || !(1..=900).contains(&hold_s) {
            "FFR fires at 49.0 to 49.9 Hz, and holds for 1 to 900 s".into()
        } else if !(droop.deadband_mhz.saturating_add(10)..=5000).contains(&droop.full_mhz) {
            "full_mhz must be at least 10 over deadband_mhz, and at most 5000".into()
        } else {
            return Ok(());
        })
    }
}

/// One region's. In a quarter that it lacks, the region follows its own droop with all that it has.
pub type Schedule = BTreeMap<Quarter, Committed>;

/// Quarters in a row that have all changed to the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Amendment {
    region: RegionId,
    first: Quarter,
    count: u16,
    /// None if they are cleared.
    committed: Option<Committed>,
}

/// Those of all regions. It is cheap to clone, and to compare with a clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Schedules(BTreeMap<RegionId, Arc<Schedule>>);

impl Schedules {
    /// A month of 12 regions fits. Each takes about 30 bytes.
    pub const MOST_QUARTERS: usize = 40_000;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, region: RegionId) -> Option<&Arc<Schedule>> {
        self.0.get(&region)
    }

    pub fn at(&self, region: RegionId, time: ClusterTime) -> Option<&Committed> {
        self.0.get(&region)?.get(&Quarter::of(time))
    }

    /// A region's quarters, from the one that `time` is in.
    pub fn from(&self, region: RegionId, time: ClusterTime) -> impl Iterator<Item = (Quarter, &Committed)> {
        let quarters = self.0.get(&region).into_iter().flat_map(move |it| it.range(Quarter::of(time)..));
        quarters.map(|(quarter, committed)| (*quarter, committed))
    }

    /// With these [checked](Booking::check) bookings, as far as they are not past.
    pub fn with(mut self, now: Quarter, bookings: &[Booking]) -> Result<Self, String> {
        // FFR that fired in the last quarter may still hold.
        self.clear(None, &(Quarter(0)..Quarter(now.0.saturating_sub(1))));
        let mut count: usize = self.0.values().map(|schedule| schedule.len()).sum();
        for booking in bookings.iter().filter(|it| it.quarters.end > now) {
            let schedule = Arc::make_mut(self.0.entry(booking.region).or_default());
            count -= schedule.len();
            for quarter in booking.quarters.start.max(now).0..booking.quarters.end.0 {
                let committed = schedule.entry(Quarter(quarter)).or_default();
                committed.watts[booking.product as usize] = booking.watts;
                committed.trigger = booking.trigger.unwrap_or(committed.trigger);
                committed.droop = booking.droop.unwrap_or(committed.droop);
            }
            count += schedule.len();
            if count > Self::MOST_QUARTERS {
                let most = Self::MOST_QUARTERS;
                return Err(format!(
                    "the regions' schedules together hold at most {most} quarters of an hour"
                ));
            }
        }
        Ok(self)
    }

    /// Of one region, or of all.
    pub fn clear(&mut self, region: Option<RegionId>, quarters: &Range<Quarter>) {
        self.0.retain(|id, schedule| {
            if region.is_none_or(|it| it == *id) && schedule.keys().any(|it| quarters.contains(it)) {
                Arc::make_mut(schedule).retain(|quarter, _| !quarters.contains(quarter));
            }
            !schedule.is_empty()
        });
    }

    /// The quarters that differ from `old`.
    pub fn amendments_since(&self, old: &Self) -> Vec<Amendment> {
        let mut all = Vec::<Amendment>::new();
        for (region, new) in self.changes_since(old).0 {
            let old = old.of(region).cloned().unwrap_or_default();
            let changed = new.keys().chain(old.keys()).filter(|it| new.get(it) != old.get(it));
            for &first in BTreeSet::from_iter(changed) {
                let committed = new.get(&first).copied();
                let goes_on = |it: &&mut Amendment| {
                    (it.region, it.first.0 + u32::from(it.count), it.committed)
                        == (region, first.0, committed)
                };
                match all.last_mut().filter(goes_on) {
                    Some(last) => last.count += 1,
                    None => all.push(Amendment { region, first, count: 1, committed }),
                }
            }
        }
        all
    }

    /// None if they are more than any two schedules can differ by.
    pub fn amended(mut self, amendments: &[Amendment]) -> Option<Self> {
        let quarters: usize = amendments.iter().map(|it| usize::from(it.count)).sum();
        (quarters <= 2 * Self::MOST_QUARTERS).then_some(())?;
        for &Amendment { region, first, count, committed } in amendments {
            let schedule = Arc::make_mut(self.0.entry(region).or_default());
            for quarter in (first.0..first.0.checked_add(count.into())?).map(Quarter) {
                match committed {
                    Some(committed) => schedule.insert(quarter, committed),
                    None => schedule.remove(&quarter),
                };
            }
        }
        self.0.retain(|_, schedule| !schedule.is_empty());
        Some(self)
    }

    /// The schedules that differ from `old`. One that is gone is empty.
    pub fn changes_since(&self, old: &Self) -> Self {
        let changed = self.0.keys().chain(old.0.keys()).filter(|id| self.0.get(id) != old.0.get(id));
        Self(changed.map(|id| (*id, self.0.get(id).cloned().unwrap_or_default())).collect())
    }

    pub fn patched(mut self, changes: Self) -> Self {
        self.0.extend(changes.0);
        self.0.retain(|_, schedule| !schedule.is_empty());
        self
    }
}
