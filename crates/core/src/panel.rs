//! Which of a region's meters vote. Each vote is a datagram, so the panel's size sets a relay's load.

use crate::{ClusterTime, Roster};

/// So many give the 50 votes that prove a step on most links in 2 ms.
pub const MEMBERS: u32 = 5_000;
/// The ranks below it are those members.
pub const NOMINAL_QUOTA: u8 = nordlicht_wire::Vote::NOMINAL_QUOTA;
/// With this quota, about 940 of them vote in every window, and the others rest.
pub const RESTING_QUOTA: u8 = nordlicht_wire::Vote::RESTING_QUOTA;
/// An outage that leaves fewer members raises the quota.
const FEWEST_MEMBERS: u32 = 600;
/// Beyond any command's quota. Meters of the last rank vote only if their relays invite them, which those do for 1,024.
pub const ALL_RANKS: u16 = 256;
/// If the highest quota would call fewer meters, all ranks are members, until it would call twice as many.
const FEW_METERS: u32 = 32;
/// Every meter has been on the panel once in this time.
const ROTATION_S: u64 = 24 * 3600;

/// The devices of each region whose enrolment has no end.
pub fn region_sizes(roster: &Roster) -> Vec<u32> {
    let regions = roster.feeders().iter().map(|roll| usize::from(roll.region) + 1).max().unwrap_or(0);
    let mut sizes = vec![0; regions];
    for roll in roster.feeders() {
        sizes[usize::from(roll.region)] += roll.open();
    }
    sizes
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Panel {
    enrolled: u32,
}

impl Panel {
    pub fn of(enrolled: u32) -> Self {
        Self { enrolled }
    }

    /// A device votes while its rank is below its region's quota.
    ///
    /// Ranks are counted from a point that creeps round the circle of all lots. So few members join or leave between
    /// two greetings, also when the region's size changes.
    pub fn rank(&self, lot: u32, time: ClusterTime) -> u8 {
        let start = ((time.ms() / 1000 % ROTATION_S) << 32) / ROTATION_S;
        let before = (u64::from(lot.wrapping_sub(start as u32)) * u64::from(self.enrolled)) >> 32;
        u8::try_from(before * u64::from(NOMINAL_QUOTA) / u64::from(MEMBERS)).unwrap_or(u8::MAX)
    }

    /// How many of the enrolled meters have a rank below `quota`, on average.
    pub fn members(&self, quota: u16) -> u32 {
        match quota {
            ALL_RANKS => self.enrolled,
            _ => (MEMBERS * u32::from(quota) / u32::from(NOMINAL_QUOTA)).min(self.enrolled),
        }
    }

    /// Otherwise all meters are members, and none ever rests.
    pub fn is_sample(&self) -> bool {
        self.enrolled > MEMBERS
    }

    /// The share of all meters that they are.
    pub fn share(&self, quota: u16) -> f32 {
        self.members(quota).max(1) as f32 / self.enrolled.max(1) as f32
    }

    /// The quota that brings enough votes, when `heard` members of the nominal panel are alive.
    pub fn quota(&self, heard: u32) -> u8 {
        let is_enough = |&quota: &u8| {
            heard * u32::from(quota / NOMINAL_QUOTA) >= FEWEST_MEMBERS
                || self.members(quota.into()) == self.enrolled
        };
        [1, 2, 4, 8].map(|times| times * NOMINAL_QUOTA).into_iter().find(is_enough).unwrap_or(u8::MAX)
    }

    /// The ranks that are to be members. So far those below `ranks` are. Of them, `voters` are alive and within the
    /// highest quota, and `nominal` within the nominal one.
    pub fn ranks(&self, ranks: u16, voters: u32, nominal: u32) -> u16 {
        let (highest, called) = (u16::from(u8::MAX), ranks.min(u8::MAX.into()));
        let few = if ranks == ALL_RANKS { 2 * FEW_METERS } else { FEW_METERS };
        let are_few = voters as f32 * self.share(highest) < few as f32 * self.share(called);
        if are_few { ALL_RANKS } else { self.quota(nominal).into() }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::MasterKey;

    use super::*;

    #[test]
    fn a_panel_keeps_its_size_changes_slowly_and_has_every_meter_in_a_day() {
        let lots: Vec<u32> = (0..100_000).map(|device| MasterKey([1; 32]).key_and_lot(device).1).collect();
        let members = |enrolled, after_s: u64| {
            let (panel, time) = (Panel::of(enrolled), ClusterTime((1_800_000_000 + after_s) * 1_000_000));
            lots.iter().map(|&lot| panel.rank(lot, time) < NOMINAL_QUOTA).collect::<Vec<_>>()
        };
        let mut has_served = vec![false; lots.len()];
        for hour in 0..24 {
            let (now, soon) = (members(100_000, hour * 3600), members(101_000, hour * 3600 + 30));
            assert!((now.iter().filter(|it| **it).count() as u32).abs_diff(MEMBERS) < 300);
            assert!(now.iter().zip(soon).filter(|(now, soon)| *now != soon).count() < 200);
            has_served.iter_mut().zip(now).for_each(|(served, now)| *served |= now);
        }
        assert!(!has_served.contains(&false));
        assert!(!members(MEMBERS, 0).contains(&false));
    }

    #[test]
    fn the_quota_rises_only_while_few_are_heard_and_more_could_be() {
        assert_eq!(
            [5000, 600, 599, 100, 10].map(|heard| Panel::of(330_000).quota(heard)),
            [16, 16, 32, 128, 255]
        );
        assert_eq!([300, 9000].map(|enrolled| Panel::of(enrolled).quota(10)), [16, 32]);
    }
}
