//! `run.json`: the drill as it was carried out.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use nordlicht_wire::RegionId;
use serde::{Deserialize, Serialize};

use crate::file::{read_json, write_json};
use crate::past::{History, Unsealed};
use crate::{Error, Law, Micros};

/// The version of the record's format.
pub const VERSION: u32 = 2;

/// Its times, and those of what the API returned, are on the clock of `host`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub version: u32,
    /// The scenario's file name.
    pub name: String,
    /// The scenario's text. The judge goes by `faults` instead.
    pub scenario: String,
    pub seed: u64,
    pub duration_s: f64,
    /// The host that ran the drill.
    pub host: String,
    pub hosts: BTreeMap<String, Host>,
    pub cluster: Cluster,
    /// Node N of each role is in site N mod `sites`. 1 if the scenario has none.
    pub sites: u16,
    pub regions: RegionId,
    /// Indexed by region.
    pub laws: Vec<Law>,
    /// Indexed by feeder.
    pub feeders: Vec<Feeder>,
    /// The folders under `devices/`, one for each [`crate::Recorder`].
    pub parts: Vec<String>,
    /// One entry each time that a fault started, so a repeating fault has several.
    pub faults: Vec<Fault>,
    pub crashes: Vec<Crash>,
    pub processes: Vec<Process>,
    #[serde(default)]
    pub simulators: Vec<Process>,
    /// The time of the first fault, or else `duration_s`.
    #[serde(default)]
    pub calm_s: f64,
    #[serde(default)]
    pub cores: Vec<CoreGroup>,
    #[serde(default)]
    pub recovery: Demands,
    /// Retention may have deleted the windows before this one.
    pub retained_from_window: u64,
    pub history: Option<History>,
    #[serde(default)]
    pub unsealed: Option<Unsealed>,
    /// How long a gateway may be away before its sealed files are copied again.
    pub repair_after_s: f64,
    /// The gateways whose storage some host could not read back.
    pub unread: BTreeSet<u16>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// What this host's monotonic clock read at the scenario's time 0.
    pub zero_us: Micros,
    /// A bound on the error of this clock against the drill's, over the whole run.
    pub error_us: Micros,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    pub gateways: u16,
    pub aggregators: u16,
    pub controllers: u16,
    pub relays: u16,
    pub coordinators: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feeder {
    pub region: RegionId,
    /// Enrolled for the whole drill, on seats 0 to `devices - 1`.
    pub devices: u32,
    pub limit_w: u64,
    /// The relays that its devices knew at time 0.
    pub relays: [u16; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Out,
    In,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// The scenario's `do`, such as `kill` or `offline`.
    #[serde(rename = "do")]
    pub action: String,
    /// Just before the drill began to carry it out.
    pub at_us: Micros,
    /// When it had been undone: for `kill` and `stop`, when the last new process was started. `None` if never.
    pub until_us: Option<Micros>,
    /// For `kill` and `stop`: when each node's new process was started.
    pub restarts: BTreeMap<String, Micros>,
    /// The nodes that it struck, such as `gateway:2`. Empty for a fault of devices or concentrators.
    pub nodes: Vec<String>,
    /// How many devices it struck.
    pub devices: u64,
    /// For `cut`: roles, nodes such as `relay:1`, and `devices`. Empty means everything.
    pub from: Vec<String>,
    pub direction: Direction,
    pub delay_ms: Option<f64>,
    /// For `kill`: `intact`, `empty`, `old`, `torn` or `corrupt`.
    pub disk: Option<String>,
    /// Something else carried it out, at some time between its start and its end.
    pub outside: bool,
    /// Why it could not be carried out.
    pub failed: Option<String>,
}

/// An exit that the scenario did not order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crash {
    pub node: String,
    pub at_us: Micros,
    pub cause: String,
}

/// What one process used, by the kernel's account. A restarted node has several.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub node: String,
    /// User and kernel time, from time 0 to `duration_s`.
    pub cpu_s: f64,
    pub peak_rss_mb: f64,
    /// From time 0 to `calm_s`.
    #[serde(default)]
    pub calm_cpu_s: f64,
    /// At `calm_s`, if it was a server that ran then.
    pub calm_rss_mb: Option<f64>,
}

/// The scenario's `[recovery]`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demands {
    pub live_again_s: Option<f64>,
    pub drained_s: Option<f64>,
    pub goodput_share: Option<f64>,
    pub growth_mb: Option<f64>,
}

/// Nodes of one host that had so many cores to themselves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoreGroup {
    pub name: String,
    pub nodes: Vec<String>,
    pub cores: usize,
}

impl Run {
    const FILE: &str = "run.json";

    pub fn write(&self, record: &Path) -> Result<(), Error> {
        write_json(&record.join(Self::FILE), self)
    }

    /// Reads it with its times as written.
    pub fn read(record: &Path) -> Result<Self, Error> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let path = record.join(Self::FILE);
        let Versioned { version } = read_json(&path)?;
        if version != VERSION {
            return Err(Error::new(&path, format!("format version {version}; this build reads {VERSION}")));
        }
        read_json(&path)
    }

    pub fn law(&self, region: RegionId) -> Law {
        self.laws.get(usize::from(region)).copied().unwrap_or_default()
    }

    pub fn duration_us(&self) -> Micros {
        (self.duration_s * 1e6).round() as Micros
    }

    pub(crate) fn shift(&mut self, by: Micros) {
        for fault in &mut self.faults {
            fault.at_us = fault.at_us.saturating_add(by);
            fault.restarts.values_mut().for_each(|time| *time = time.saturating_add(by));
            fault.until_us = fault.until_us.map(|time| time.saturating_add(by));
        }
        self.crashes.iter_mut().for_each(|crash| crash.at_us = crash.at_us.saturating_add(by));
    }
}
