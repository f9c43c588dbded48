//! A region's power and energy, held against what it has sold.

use nordlicht_wire::Class;
use serde::{Deserialize, Serialize};

use super::{Committed, Product};
use crate::message::power::Headroom;

/// An endurance of a day stands for any longer one too.
pub const LONGEST_ENDURANCE_MIN: f64 = 1440.0;
/// Batteries with under two hours each way must keep room to recharge in.
const AMPLE_MIN: f64 = 240.0;
/// FFR is ordered at most this much over, which is what it gives once the slow devices have arrived too.
const MOST_FFR_ORDERED: f64 = 1.35;

/// Of the devices whose energy is limited, by their own word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Energy {
    pub up_wh: i64,
    pub down_wh: i64,
    /// Their part of the reserve.
    pub reserve: Headroom,
}

/// What a region can give, and for how long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capacity {
    pub reserve: Headroom,
    /// The part of the reserve up that comes within a second.
    pub quick_w: i64,
    pub energy: Energy,
    /// Its controller has no estimate, so the reserve serves only what doesn't answer the frequency.
    pub lacks_frequency: bool,
}

impl Capacity {
    /// `classes` are in the order of [`Class::ALL`]. Devices that wait before they act are taken to be of the quick ones.
    pub fn new(classes: [Headroom; 4], waiting_w: i64, energy: Energy) -> Self {
        let quick_w =
            (classes[Class::Battery as usize].up_w + classes[Class::Solar as usize].up_w - waiting_w).max(0);
        Self { reserve: classes.into_iter().sum(), quick_w, energy, lacks_frequency: false }
    }

    /// What to ask of all devices, so that the quick ones give these watts. FFR can't wait for heat pumps.
    pub fn ffr_order_w(&self, watts: i64) -> i64 {
        (watts as f64 * self.quick_share().recip().min(MOST_FFR_ORDERED)).round() as i64
    }

    /// What is left for a dispatch.
    pub fn free(&self, committed: &Committed) -> Headroom {
        self.reserve.beyond(self.kept(committed))
    }

    /// What a stream of setpoints may ask: the band of aFRR as far as the other products leave it, or else what is free.
    pub fn for_stream(&self, committed: &Committed) -> Headroom {
        let lacking = self.kept(committed).beyond(self.reserve);
        committed.band().map_or_else(|| self.free(committed), |band| band.beyond(lacking))
    }

    /// What the reserve lacks for these commitments, with the part of FFR that would come too late.
    pub fn shortfall(&self, committed: &Committed) -> Headroom {
        let late = (1.0 - MOST_FFR_ORDERED * self.quick_share()).max(0.0);
        let mut lacking = self.kept(committed).beyond(self.reserve);
        lacking.up_w += (late * committed.watts(Product::Ffr) as f64) as i64;
        let unanswered = self.unanswered(committed);
        Headroom { up_w: lacking.up_w.max(unanswered.up_w), down_w: lacking.down_w.max(unanswered.down_w) }
    }

    /// The part of these commitments that nothing gives, for want of a frequency.
    pub fn unanswered(&self, committed: &Committed) -> Headroom {
        let up_w = committed.response_w(0) + committed.watts(Product::Ffr);
        let answering = Headroom { up_w, down_w: -committed.response_w(u16::MAX) };
        if self.lacks_frequency { answering } else { Headroom::default() }
    }

    /// For how long it can give these watts. All devices give the same share of their headroom, and those with no limit
    /// of energy make up for empty ones as far as they can.
    pub fn endurance_min(&self, watts: i64) -> f64 {
        let [all_w, limited_w] = [self.reserve, self.energy.reserve].map(|it| it.towards(watts as f64));
        let left_wh = if watts < 0 { self.energy.down_wh } else { self.energy.up_wh } as f64;
        match watts.abs() as f64 {
            asked_w if asked_w <= all_w - limited_w => LONGEST_ENDURANCE_MIN,
            _ if limited_w.min(all_w) == 0.0 => 0.0,
            asked_w => (60.0 * left_wh / (limited_w * (asked_w / all_w).min(1.0))).min(LONGEST_ENDURANCE_MIN),
        }
    }

    /// Up and down, at full activation of what is committed that way, or of the whole reserve if nothing is.
    pub fn endurances_min(&self, committed: &Committed) -> [f64; 2] {
        [1.0, -1.0].map(|way| {
            let sold_w = committed.lasting().towards(way);
            let watts = if sold_w > 0.0 { sold_w } else { self.reserve.towards(way).max(1.0) };
            self.endurance_min((way * watts) as i64)
        })
    }

    /// The headroom that is kept for restoring the charge. It goes by the batteries' size and not by their charge, so
    /// that it holds for tomorrow too.
    pub fn recharge_room(&self, committed: &Committed) -> Headroom {
        let size_wh = self.energy.up_wh + self.energy.down_wh;
        let whole = Self { energy: Energy { up_wh: size_wh, down_wh: size_wh, ..self.energy }, ..*self };
        let Headroom { up_w, down_w } = committed.lasting();
        let is_small = [up_w, -down_w].into_iter().any(|watts| whole.endurance_min(watts) < AMPLE_MIN);
        if size_wh > 0 && is_small { committed.recharge() } else { Headroom::default() }
    }

    /// The headroom that these commitments need.
    fn kept(&self, committed: &Committed) -> Headroom {
        let ffr = Headroom { up_w: self.ffr_order_w(committed.watts(Product::Ffr)), down_w: 0 };
        [committed.lasting(), ffr, self.recharge_room(committed)].into_iter().sum()
    }

    fn quick_share(&self) -> f64 {
        if self.reserve.up_w > 0 { self.quick_w as f64 / self.reserve.up_w as f64 } else { 1.0 }
    }
}
