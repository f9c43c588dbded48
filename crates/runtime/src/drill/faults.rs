//! The faults that a drill can order, and the file through which it does.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use nordlicht_core::{NodeId, Role};
use serde::{Deserialize, Serialize};

use super::Fate;

/// Everything that is wrong with one node. The default is a healthy one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Where several match, a loss beats a delay, and delays add up.
    pub cuts: Vec<Cut>,
    /// All of its bulk traffic with other nodes is lost, as behind a firewall that drops TCP.
    pub streams_lost: bool,
    /// Added to every sync, before anything is saved.
    pub fsync_delay_ms: u64,
    /// Writes and new files fail with ENOSPC.
    pub disk_full: bool,
    pub wall_step_us: i64,
    pub drift_ppm: i32,
    /// The nodes in other sites. What this one sends them is on its way for `trip_us`, besides any cut's delay.
    pub far: Vec<Party>,
    pub trip_us: u64,
    /// The gateways start with logs, and a new cluster is to take them for its own since this time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backdated_to_us: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    pub with: Vec<Party>,
    pub direction: Direction,
    /// Delays the traffic in place of losing it.
    pub delay_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Party {
    All,
    /// And concentrators: everything on the node's [`crate::DeviceSocket`].
    Devices,
    Role(Role),
    Node(#[serde(with = "crate::files::node_id")] NodeId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    In,
    /// What the node sends.
    Out,
}

impl Faults {
    pub(super) fn fate(&self, peer: Option<NodeId>, direction: Direction) -> Fate {
        let includes = |party: &Party| match *party {
            Party::All => true,
            Party::Devices => peer.is_none(),
            Party::Role(role) => peer.is_some_and(|peer| peer.role == role),
            Party::Node(id) => peer == Some(id),
        };
        let applies = |cut: &&Cut| {
            [Direction::Both, direction].contains(&cut.direction) && cut.with.iter().any(includes)
        };
        let leaves_site = direction == Direction::Out && self.far.iter().any(includes);
        let trip = Duration::from_micros(if leaves_site { self.trip_us } else { 0 });
        let add = |sum: Duration, cut: &Cut| Some(sum.saturating_add(Duration::from_millis(cut.delay_ms?)));
        match self.cuts.iter().filter(applies).try_fold(trip, add) {
            None => Fate::Lose,
            Some(Duration::ZERO) => Fate::Pass,
            Some(delay) => Fate::Delay(delay),
        }
    }
}

/// An orchestrator's end of one node's `[drill]` folder.
#[derive(Clone, Debug)]
pub struct DrillControl {
    dir: PathBuf,
}

impl DrillControl {
    pub fn new(dir: PathBuf) -> Self {
        Self { dir }
    }

    /// Replaces the node's faults. A running node has them within a millisecond or so, any other when it starts.
    pub fn set(&self, faults: &Faults) -> Result<()> {
        let write = || {
            let draft = self.dir.join("faults.new");
            fs::create_dir_all(&self.dir)?;
            fs::write(&draft, serde_json::to_vec(faults)?)?;
            fs::rename(draft, self.faults_path())
        };
        write().with_context(|| format!("cannot write {}", self.faults_path().display()))
    }

    pub fn get(&self) -> Result<Faults> {
        match fs::read(self.faults_path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Faults::default()),
            bytes => Ok(serde_json::from_slice(&bytes?)?),
        }
    }

    /// The node's witness lines in JSON, over all its starts.
    pub fn witness_path(&self) -> PathBuf {
        self.dir.join("witness.jsonl")
    }

    fn faults_path(&self) -> PathBuf {
        self.dir.join("faults.json")
    }
}
