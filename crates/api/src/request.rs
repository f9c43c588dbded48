//! The JSON bodies of orders. The subcommands take the same fields as options.

use std::net::SocketAddr;

use nordlicht_core::products::Product;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The header that says when an order was given at the earliest, in milliseconds of cluster time.
pub const GIVEN_AT: &str = "given-at";
/// The header in which an order names the map version of its preview.
pub const IF_UNCHANGED: &str = "if-unchanged";
/// The header in which a reply tells cluster time.
pub const CLUSTER_TIME: &str = "cluster-time";
/// The aggregator that wrote a reply, such as `aggregator:1`. A proxy's own replies lack it.
pub const ANSWERED_BY: &str = "answered-by";
/// The header in which a reply tells the version of the aggregator's map.
pub const MAP_VERSION: &str = "map-version";
/// The header in which a 401 tells the time by which tokens expire.
pub const TOKEN_TIME: &str = "token-time";

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, clap::Args)]
#[group(skip)]
#[serde(deny_unknown_fields)]
pub struct Setpoint {
    /// From -1 to 1. Positive raises the frequency: less load, more injection.
    #[arg(long, allow_negative_numbers = true)]
    pub activation: f64,
    /// Seconds until the droop law takes over again, from 1 to 86,400.
    #[arg(long)]
    pub for_s: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, clap::Args)]
#[group(skip)]
#[serde(deny_unknown_fields)]
pub struct Dispatch {
    /// Megawatts, at most the region's reserve. Positive raises the frequency: less load, more injection.
    #[arg(long, allow_negative_numbers = true, value_parser = finite)]
    pub mw: f64,
    /// Seconds until it ends, from 1 to 86,400.
    #[arg(long)]
    pub for_s: u32,
    /// It rises over the first so many seconds, and falls over as many after its end.
    #[arg(long, default_value_t = 0)]
    #[serde(default)]
    pub ramp_s: u32,
}

/// One setpoint of a stream.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, clap::Args)]
#[group(skip)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    /// Megawatts. Positive raises the frequency. What the region can't spare is cut off.
    #[arg(long, allow_negative_numbers = true, value_parser = finite)]
    pub mw: f64,
    /// It lapses after so many seconds, unless another follows.
    #[arg(long, default_value_t = usual_hold_s())]
    #[serde(default = "usual_hold_s")]
    pub hold_s: u32,
}

pub const fn usual_hold_s() -> u32 {
    60
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Commitments {
    pub commitments: Vec<Commitment>,
}

/// Megawatts of one product that a region has sold for some quarters of an hour.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Commitment {
    pub region: u16,
    /// `fcr_n`, `fcr_d_up`, `fcr_d_down`, `ffr`, `droop`, `afrr_up` or `afrr_down`.
    #[schema(value_type = String, example = "fcr_n")]
    pub product: Product,
    /// Milliseconds since 1970, on a quarter of an hour.
    pub from: u64,
    pub until: u64,
    /// Never negative: the product gives the direction.
    pub mw: f64,
    /// For `ffr`: it fires at this frequency, 49.7 by default,
    pub trigger_hz: Option<f64>,
    /// and holds for so many seconds, 30 by default.
    pub hold_s: Option<u16>,
    /// For `droop`: no response within this of 50 Hz, 20 by default,
    pub deadband_mhz: Option<u16>,
    /// and the full one from this deviation on, 200 by default.
    pub full_mhz: Option<u16>,
}

/// Milliseconds since 1970, on a quarter of an hour. Without them, the whole schedule goes.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClearSchedule {
    pub from: Option<u64>,
    pub until: Option<u64>,
}

fn finite(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number: &f64| number.is_finite()).ok_or("write a number, such as 2.5")
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, clap::Args)]
#[group(skip)]
#[serde(deny_unknown_fields)]
pub struct Droop {
    /// No response within this of 50 Hz.
    #[arg(long)]
    pub deadband_mhz: u16,
    /// Full response from this deviation on.
    #[arg(long)]
    pub full_mhz: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batches {
    pub on: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeederLimit {
    /// The load limit in both directions. Null returns the feeder to the default.
    #[serde(deserialize_with = "Option::deserialize")]
    pub limit_w: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, clap::Args)]
#[group(skip)]
#[serde(deny_unknown_fields)]
pub struct DefaultLimit {
    /// The load limit of a feeder without one of its own, for each enrolled device.
    #[arg(long)]
    pub w_per_device: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LargestDevice {
    /// The most that one of the feeder's devices draws or feeds in. Null returns the feeder to 100 kW.
    #[serde(deserialize_with = "Option::deserialize")]
    pub largest_device_w: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, clap::Args)]
#[group(skip)]
#[serde(deny_unknown_fields)]
pub struct Quorum {
    /// The fewest meters that may command the region, from 1 to 16.
    #[arg(long)]
    pub meters: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewNode {
    /// Where other nodes reach it.
    #[schema(value_type = String)]
    pub peer: SocketAddr,
    /// Where devices or HTTP clients reach it.
    #[schema(value_type = Option<String>)]
    pub public: Option<SocketAddr>,
    /// Its failure domain.
    pub site: String,
}

/// One of the Nordic tests: a sine, or without `period_s` the product's steps or ramps.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Test {
    #[schema(value_type = String, example = "fcr_n")]
    pub product: Product,
    pub mw: f64,
    pub period_s: Option<u16>,
    /// How long each level is held. The rules demand 300.
    pub hold_s: u16,
}
