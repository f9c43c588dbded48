//! The JSON bodies of orders. The subcommands take the same fields as options.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The header that says when an order was given at the earliest, in milliseconds of cluster time.
pub const GIVEN_AT: &str = "given-at";
/// The header in which a reply tells that time.
pub const CLUSTER_TIME: &str = "cluster-time";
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
