//! Drill scenarios, and the grid and fleet that they describe. `docs/reference/drills.md` is the reference.
//!
//! Times are seconds from the moment when the fleet is steady. A [`Scenario`] is self-contained, recordings
//! included, so the drill passes it to simulators and into the record as JSON.

mod devices;
mod fault;
mod fleet;
mod grid;
mod ids;
mod island;
mod meter;
mod noise;
mod parse;
mod random;
mod recording;
mod seeded;
mod selector;
mod trace;

use std::path::Path;

pub use devices::{DeviceChoice, DeviceSet};
pub use fault::{Action, DeviceEffect, Direction, DiskAtRestart, Fault, NodeEffect, Occurrence, Peer};
pub use fleet::{Concentrator, Feeder, Fleet, Link, Links};
pub use grid::{Grid, GridEntry, Law, NOMINAL_HZ, Shape, Step, Zone};
pub use ids::{FeederIds, Ids};
pub use island::Island;
pub use meter::{Meter, MeterKind};
pub use noise::Gaussian;
use nordlicht_core::{NodeId, Role};
pub use parse::Error;
pub use random::random_scenario;
pub use seeded::Draws;
pub use selector::Selector;
use serde::{Deserialize, Serialize};
pub use trace::Trace;

/// How long the backlog may drain after sampling has stopped.
pub const MAX_DRAIN_S: f64 = 30.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scenario {
    pub seed: u64,
    pub duration_s: f64,
    /// Gateways delete readings older than this.
    pub retention_s: Option<u64>,
    /// How long a gateway may be away before its sealed data is copied again. `None` is the product's default.
    pub repair_after_s: Option<f64>,
    pub history: Option<History>,
    #[serde(default)]
    pub unsealed: Option<Unsealed>,
    pub cluster: Cluster,
    #[serde(default)]
    pub cores: Vec<CoreGroup>,
    #[serde(default)]
    pub recovery: Recovery,
    pub fleet: Fleet,
    pub grid: Grid,
    /// In file order.
    pub faults: Vec<Fault>,
}

impl Scenario {
    pub fn load(path: &Path) -> Result<Self, Error> {
        let text = std::fs::read_to_string(path).map_err(|error| Error {
            file: path.to_owned(),
            line: None,
            cause: error.to_string(),
        })?;
        Self::parse(&text, path)
    }

    /// `path` names the file in errors, and recordings are found beside it.
    pub fn parse(text: &str, path: &Path) -> Result<Self, Error> {
        parse::scenario(text, path)
    }

    /// The time of the first fault, or else the end.
    pub fn calm_s(&self) -> f64 {
        self.faults.iter().map(|fault| fault.at).fold(self.duration_s, f64::min)
    }

    /// Every occurrence of every fault, by start time, then in file order.
    pub fn occurrences(&self) -> Vec<Occurrence> {
        let mut all: Vec<_> =
            self.faults.iter().flat_map(|fault| fault.occurrences(self.duration_s)).collect();
        all.sort_by(|a, b| a.at.total_cmp(&b.at));
        all
    }
}

/// Roles whose nodes share so many of a host's cores, which nothing else of the drill uses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoreGroup {
    /// Its key in `[cores]`.
    pub name: String,
    pub roles: Vec<Role>,
    pub cores: usize,
}

/// What a scenario demands beyond the promises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    pub live_again_s: Option<f64>,
    pub drained_s: Option<f64>,
    pub goodput_share: Option<f64>,
    pub growth_mb: Option<f64>,
}

/// The fleet's past, which the cluster starts with.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct History {
    pub hours: f64,
    /// One window in each such span. `None` is every window.
    pub every_s: Option<f64>,
}

/// The readings that the gateways' logs start with.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unsealed {
    /// The newest part of the horizon.
    pub horizon_s: u64,
    /// The newest part of the period that has just passed the horizon.
    pub period_s: u64,
}

impl Unsealed {
    /// All of each, and the horizon with its margin.
    pub const HORIZON_S: u64 = 640;
    pub const PERIOD_S: u64 = 600;
}

/// Process counts, and the sites that they are dealt out to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    pub gateways: u16,
    pub aggregators: u16,
    pub controllers: u16,
    pub relays: u16,
    pub coordinators: u16,
    pub sites: u16,
    /// The round trip between servers of different sites.
    pub site_rtt_ms: f64,
}

impl Cluster {
    pub fn count(&self, role: Role) -> u16 {
        match role {
            Role::Gateway => self.gateways,
            Role::Aggregator => self.aggregators,
            Role::Controller => self.controllers,
            Role::Relay => self.relays,
            Role::Coordinator => self.coordinators,
        }
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.count(role)).map(move |index| role.node(index))
    }

    pub fn site(&self, node: NodeId) -> u16 {
        node.index % self.sites
    }

    pub fn in_site(&self, site: u16) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(move |&node| self.site(node) == site)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        Role::ALL.into_iter().flat_map(|role| self.with_role(role))
    }
}
