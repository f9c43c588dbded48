//! The plan file, which tells one simulator process what to drive.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use nordlicht_runtime::{ClusterDir, FactoryKeys};
use nordlicht_scenario::Scenario;
use nordlicht_wire::FeederId;
use nordlicht_wire::{DeviceId, Key, KeyList, MasterKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// It gives the seed, the fleet and the grid; faults come as orders.
    pub scenario: Scenario,
    /// Sampling never stops, and the scenario's grid repeats every `duration_s`.
    pub endless: bool,
    /// This process's number among the fleet's simulators. It names its files.
    pub index: u16,
    /// Its machine's name in the record.
    pub host: String,
    /// The feeders that this process drives.
    pub feeders: Vec<FeederId>,
    /// The most threads to use. Fewer are used if the feeders need fewer.
    pub max_threads: usize,
    /// Cores of other processes, on each of which it may have a thread that helps for moments while it is late.
    #[serde(default)]
    pub spare_cores: Vec<usize>,
    /// How many of the whole fleet first boot in a second, where the relays' links can't take the usual pace.
    pub boots_per_s: Option<NonZeroU32>,
    /// Where devices reach the relays. If all are on loopback, so is the simulator.
    pub relays: Vec<SocketAddr>,
    pub keys: Keys,
    /// The folder of the devices' flash, which outlives the process.
    pub flash: PathBuf,
    /// The record's folder. Without one, nothing is recorded.
    pub record: Option<PathBuf>,
}

/// What a factory needs to provision devices. Each device gets only its own keys and the public ones.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    /// The gateways' and the relays' master keys, for the generation of `key_list` and for each spare one.
    pub masters: Vec<[[u8; 32]; 2]>,
    /// The controllers' public key.
    pub command: [u8; 32],
    /// The public key that signs key lists, and the number of the one in force.
    pub root: [u8; 32],
    pub key_list: u16,
}

impl Keys {
    pub fn of(cluster: &ClusterDir) -> anyhow::Result<Self> {
        let FactoryKeys { root, list, masters } = cluster.factory_keys()?;
        Ok(Self {
            masters: masters.into_iter().map(|pair| pair.map(|master| master.0)).collect(),
            command: cluster.command_public_key().to_bytes(),
            root: root.to_bytes(),
            key_list: list.number(),
        })
    }

    /// The telemetry and control keys of a device that holds the key list with this number.
    pub(crate) fn of_device(&self, id: DeviceId, list: u16) -> [Key; 2] {
        let used = usize::from(KeyList::generation(list) - KeyList::generation(self.key_list));
        self.masters[used.min(self.masters.len() - 1)].map(|master| MasterKey(master).device_key(id))
    }
}

impl Plan {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read(path).with_context(|| format!("cannot read the plan {}", path.display()))?;
        serde_json::from_slice(&text).with_context(|| format!("{} is not a plan", path.display()))
    }

    /// How many devices it drives.
    pub fn devices(&self) -> u64 {
        self.feeders.iter().map(|&feeder| self.scenario.fleet.devices_on(feeder).len() as u64).sum()
    }

    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let fleet = &self.scenario.fleet;
        ensure!(!self.relays.is_empty(), "the plan names no relay");
        ensure!(
            fleet.regions > 0 && fleet.regions == self.scenario.grid.regions,
            "the plan's regions are wrong"
        );
        ensure!(!(self.endless && self.record.is_some()), "an endless plan can't have a record");
        let mut named = BTreeSet::new();
        for &feeder in &self.feeders {
            ensure!(fleet.feeder_ids().contains(&feeder), "the plan's fleet has no feeder {feeder}");
            ensure!(named.insert(feeder), "the plan names feeder {feeder} twice");
        }
        Ok(())
    }

    /// Writes the plan for its owner alone, since it holds keys.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let json = serde_json::to_vec(self)?;
        let file = std::fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
        file.and_then(|mut file| file.write_all(&json))
            .with_context(|| format!("cannot write the plan {}", path.display()))
    }
}
