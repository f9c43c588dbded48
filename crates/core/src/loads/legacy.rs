//! The loads of release 0.5.1, whose gateways have no copy of the register. They come only during an upgrade.

use nordlicht_wire::FeederId;
use serde::{Deserialize, Serialize};

use super::join::{Joined, Part};
use crate::ClusterTime;
use crate::message::control::{Holding, Load};
use crate::message::power::Headroom;

/// A [`Load`] as 0.5.1 sends it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct UnjoinedLoad {
    pub feeder: FeederId,
    pub time: ClusterTime,
    pub devices: u32,
    pub overruling: u32,
    pub power_w: i64,
    pub age_ms: u16,
    pub quick: Holding,
    pub slow: Holding,
    pub unsure: u32,
    pub idle: Headroom,
    pub silent: Silent,
}

/// Devices that are no longer heard, and were in the last ten minutes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Silent {
    pub devices: u32,
    pub headroom: Headroom,
    pub draw_w: u64,
    pub feed_w: u64,
    pub unsure: u32,
    pub awaited: u32,
    pub overdue: u32,
}

impl From<UnjoinedLoad> for Load {
    fn from(old: UnjoinedLoad) -> Self {
        let UnjoinedLoad {
            feeder,
            time,
            devices,
            overruling,
            power_w,
            age_ms,
            quick,
            slow,
            unsure,
            idle,
            silent,
        } = old;
        let demand_w = [silent.draw_w, silent.feed_w].map(u64::cast_signed);
        let quiet = Part { seats: silent.devices, headroom: silent.headroom, demand_w };
        let joined = Joined { is_unjoined: true, awaited: silent.awaited, quiet, ..Joined::default() };
        Self { feeder, time, devices, overruling, power_w, age_ms, quick, slow, unsure, idle, joined }
    }
}
