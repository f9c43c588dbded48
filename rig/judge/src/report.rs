//! `report.json`.

use std::collections::BTreeMap;
use std::fmt;

use nordlicht_record::{MILLISECOND, Micros};
use serde::{Serialize, Serializer};

/// A number that may be infinite, which is written `"inf"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Figure(pub f64);

impl Figure {
    pub(crate) fn ms(time: Micros) -> Self {
        Self(if time == Micros::MAX { f64::INFINITY } else { time as f64 / 1e3 })
    }

    pub(crate) fn seconds(time: Micros) -> Self {
        Self(if time == Micros::MAX { f64::INFINITY } else { time as f64 / 1e6 })
    }
}

impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.is_finite() { serializer.serialize_f64(self.0) } else { serializer.serialize_str("inf") }
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    pub safe: bool,
    pub violations: Violations,
    pub live: bool,
    pub on_time: bool,
    pub void: bool,
    pub simulator_lag_p99_ms: Option<Figure>,
    pub edges: Vec<Edge>,
    pub loop_p99_ms: Option<Figure>,
    pub lag_p99_ms: Option<Figure>,
    pub wrong_way_ms: f64,
    pub tracking: Option<f64>,
    pub takeover_ms: Option<Figure>,
    pub over_limit_s: f64,
    pub needless_reversions: u64,
    pub readings: Readings,
    pub window_age_p99_ms: Option<Figure>,
    pub backlog_drain_s: Option<Figure>,
    pub recovery: Recovery,
    pub one_copy_s: Figure,
    pub copied_bytes: u64,
    pub history_bytes: Option<u64>,
    pub server_peak_rss_mb: Option<f64>,
    pub gateway_growth_mb: Option<f64>,
    pub cores: BTreeMap<String, Cores>,
    pub grid: Grid,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Recovery {
    /// From the last fault's end until new readings are acked promptly for good.
    pub live_again_s: Option<Figure>,
    /// Readings acked a second, new and old, while the backlog drained.
    pub drain_per_s: Option<f64>,
    /// Readings acked a second from the first fault to the end of the last, over those before.
    pub goodput_share: Option<f64>,
    /// Distinct readings whose acks reached their devices, in each second from time 0.
    pub goodput_per_s: Vec<u64>,
}

/// Cores that some roles had to themselves, and the share of their time that those used.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Cores {
    pub cores: usize,
    /// Before the first fault.
    pub calm_busy: Option<f64>,
    pub busy: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Violations {
    pub lost: u64,
    pub double_counted: u64,
    pub invented: u64,
    pub wrong_totals: u64,
    pub wrong_coverage: u64,
    pub deposed_applied: u64,
    pub out_of_order_applied: u64,
    pub epoch_reused: u64,
    pub held_past_lease: u64,
    pub false_activations: u64,
    pub wrong_way: u64,
    pub false_health: u64,
    pub crashes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Edge {
    pub at: f64,
    pub owed: u64,
    pub missed: u64,
    pub p50_ms: Figure,
    pub p99_ms: Figure,
    pub p999_ms: Figure,
    pub raw_p99_ms: Figure,
    pub floor_p99_ms: Figure,
    pub worst_region_p99_ms: Figure,
    pub worst_feeder_on_time: f64,
}

impl Edge {
    pub fn is_late(&self) -> bool {
        self.p99_ms > Figure::ms(DEADLINE)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Readings {
    pub sampled: u64,
    pub acked: u64,
    pub refused: u64,
    pub unacked: u64,
    pub acked_per_s: f64,
    pub peak_offered_per_s: u64,
    pub per_datagram: Option<f64>,
    pub ack_p99_ms: Option<Figure>,
    pub bytes_each: Option<f64>,
    pub per_server_cpu_s: Option<f64>,
    pub per_simulator_cpu_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Grid {
    pub min_hz: f64,
    pub max_hz: f64,
}

pub const DEADLINE: Micros = 100 * MILLISECOND;
