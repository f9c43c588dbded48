//! Products, schedules, streams of setpoints and energy. Positive power raises the frequency.

pub use nordlicht_core::products::Product;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::request::Commitment;

/// How a region stands with its schedule.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RegionSchedule {
    /// The schedule has this quarter of an hour, so the region's own droop is off.
    pub in_force: bool,
    pub products: Vec<ActiveProduct>,
    /// By how much the baseline is moved to restore the batteries' charge.
    pub recharge_w: i64,
    /// Something is committed now, and the region can't give 95% of it, or is measured not to give what is asked.
    pub missed: bool,
    /// Something is committed now, and too little is heard to tell whether it is given.
    #[serde(default)]
    pub unconfirmed: bool,
    /// The first time within 36 hours that the present reserve would not cover.
    pub next_shortfall: Option<Shortfall>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ActiveProduct {
    #[schema(value_type = String, example = "fcr_n")]
    pub product: Product,
    pub committed_w: i64,
    /// What the newest command asks for it. Null if that is unknown, or the schedule is suspended.
    pub asked_w: Option<i64>,
}

/// A time in which a region has committed more than its present reserve, with the most that it lacks each way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Shortfall {
    pub region: u16,
    pub from: u64,
    pub until: u64,
    pub up_w: i64,
    pub down_w: i64,
}

/// What is committed from this quarter of an hour on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Schedule {
    /// By region, product and time. Equal quarters in a row are one commitment.
    pub commitments: Vec<Commitment>,
    pub shortfalls: Vec<Shortfall>,
    /// The regions with commitments whose reserve is unknown now, so that shortfalls can't be told.
    pub unchecked_regions: Vec<u16>,
    /// This aggregator may have missed an order.
    pub settings_stale: bool,
}

/// What is left in the devices whose energy is limited, by their own word.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Energy {
    pub up_wh: i64,
    pub down_wh: i64,
    /// At full activation of what is committed, or of the whole reserve if nothing is. 1440 is a day or more.
    pub endurance_up_min: f64,
    pub endurance_down_min: f64,
}

/// A setpoint, a dispatch or a stream's setpoint has been agreed by the coordinators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Granted {
    /// Every cluster map from this version on has it.
    pub map_version: u64,
    /// What the region is asked for, at its present reserve. Null if that is unknown, and for a manual setpoint.
    pub power_w: Option<i64>,
    /// Whether that is less than was ordered.
    pub clamped: Option<bool>,
    /// Set if the energy would not last until the order ends.
    pub runs_out_in_s: Option<u32>,
    /// For people to read: why the order does less than was asked, or may.
    #[serde(default)]
    pub warnings: Vec<String>,
}
