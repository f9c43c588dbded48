//! Which of a region's meters send their votes to the relays, and how often.
//!
//! Each such vote is a datagram, and a step makes the whole panel speak. So its size, and not the region's, sets
//! what a relay's link must carry.

use nordlicht_core::ClusterTime;

/// A step is proven by about 60 votes, which so many meters give in 3 ms.
const MEMBERS: u32 = 5_100;
/// Every meter has been on the panel once in this time.
const ROTATION_S: u64 = 24 * 3600;

#[derive(Clone, Copy, Debug, Default)]
pub struct Panel {
    /// The share of the region's meters that are on it.
    pub share: f64,
    /// A member's turn comes once in this many windows. In the others it speaks only to raise an alarm.
    pub every: u16,
}

impl Panel {
    pub fn of(enrolled: u32) -> Self {
        let every = 1;
        Self { share: (f64::from(MEMBERS) / f64::from(enrolled.max(1))).min(1.0), every }
    }

    pub fn rank(&self, lot: u32, time: ClusterTime) -> u8 {
        if self.has(lot, time) { 0 } else { u8::MAX }
    }

    /// Members are those whose lots lie on an arc that creeps round the circle of all lots. So few join or leave
    /// between two greetings, also when the region's size changes.
    pub fn has(&self, lot: u32, time: ClusterTime) -> bool {
        let start = ((time.ms() / 1000 % ROTATION_S) << 32) / ROTATION_S;
        f64::from(lot.wrapping_sub(start as u32)) <= self.share * f64::from(u32::MAX)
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
            lots.iter().map(|&lot| panel.has(lot, time)).collect::<Vec<_>>()
        };
        let mut has_served = vec![false; lots.len()];
        for hour in 0..48 {
            let (now, soon) = (members(100_000, hour * 1800), members(101_000, hour * 1800 + 30));
            assert!((4_800..5_400).contains(&now.iter().filter(|it| **it).count()));
            assert!(now.iter().zip(soon).filter(|(now, soon)| *now != soon).count() < 200);
            has_served.iter_mut().zip(now).for_each(|(served, now)| *served |= now);
        }
        assert!(!has_served.contains(&false));
        assert!(!members(MEMBERS, 0).contains(&false));
    }
}
