//! The cluster file: the one description from which every node's config is made.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use nordlicht_core::safeguards::Safeguards;
use nordlicht_core::settings::Droop;
use nordlicht_core::{NodeId, NodeInfo, NodeState, Role, Roster, Settings};
use nordlicht_wire::{DeviceId, RegionId};
use serde::{Deserialize, Serialize};

use super::{ArchiveConfig, ConcentratorConfig, TunnelSpec};
use crate::XdpConfig;
use crate::files::{Source, node_id, without_keys};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSpec {
    /// Each node keeps its data in a folder under this one. Without it, beside its config.
    pub data_root: Option<PathBuf>,
    /// DNS names under which clients reach the API, besides the aggregators' addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub api_names: Vec<String>,
    // Gains clients that need no authority of ours; nothing to measure. Off, since it needs a certificate that you
    // renew. Turn it on if browsers reach the API by a name. See journal/rolling-upgrades.md.
    /// A PEM file with the operator's own certificate chain and key for the API. A relative path is in the cluster's folder.
    pub api_certificate: Option<PathBuf>,
    // Gains faults on order, and the witness lines that the judge reads; its cost was not measured. Off, since
    // whoever can write that folder can make a node fail. Turn it on for drills only, never in production. See
    // journal/drills.md.
    /// Gives every node a `[drill]` table.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drill: bool,
    /// How long a gateway may be away before its sealed readings are copied again.
    pub repair_after_s: Option<u64>,
    pub fleet: Fleet,
    #[serde(default)]
    pub droop: Droop,
    #[serde(default)]
    pub retention: Retention,
    // Gains months of readings without gateway disks for them: the full fleet seals 3 TB a day. Its speed across a
    // network was not measured. Off, since it needs a store and a key. Turn it on to keep more than the gateways
    // can hold, or to be able to `rebuild`. See journal/archive.md.
    pub archive: Option<ArchiveConfig>,
    #[serde(rename = "node")]
    pub nodes: Vec<NodeSpec>,
    #[serde(default, rename = "concentrator", skip_serializing_if = "Vec::is_empty")]
    pub concentrators: Vec<ConcentratorConfig>,
    #[serde(default, rename = "tunnel", skip_serializing_if = "Vec::is_empty")]
    pub tunnels: Vec<TunnelSpec>,
}

impl ClusterSpec {
    pub fn load(path: &Path) -> Result<Self> {
        let source = Source::read(path)?;
        let spec: Self = source.parse()?;
        spec.check().map_err(|problem| problem.locate(&source))?;
        Ok(spec)
    }

    /// An edit of the file that this was loaded from. No name server is asked: each host name stands for the address here.
    pub(crate) fn load_edit(&self, path: &Path) -> Result<Self> {
        let mut file: toml::Table = Source::read(path)?.parse()?;
        let nodes = file.get_mut("node").and_then(toml::Value::as_array_mut);
        for node in nodes.into_iter().flatten().filter_map(toml::Value::as_table_mut) {
            let known = node.get("id").and_then(|id| self.node(id.as_str()?.parse().ok()?));
            for (key, address) in
                [("peer", known.map(|it| it.peer)), ("public", known.and_then(|it| it.public))]
            {
                if let Some(toml::Value::String(text)) = node.get_mut(key)
                    && text.parse::<SocketAddr>().is_err()
                {
                    let (ip, port) =
                        (address.map(|it| it.ip()), text.rsplit_once(':').and_then(|it| it.1.parse().ok()));
                    let address = ip.zip(port).map(SocketAddr::from);
                    *text =
                        address.with_context(|| format!("{} has been edited", path.display()))?.to_string();
                }
            }
        }
        file.try_into().map_err(|error| anyhow!("{}: {}", path.display(), without_keys(error.message())))
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeSpec> {
        self.nodes.iter().find(|node| node.id == id)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.iter().filter(move |node| node.id.role == role)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSpec {
    #[serde(with = "node_id")]
    pub id: NodeId,
    /// Where other nodes reach it, by both UDP and TCP.
    #[serde(deserialize_with = "super::host::address")]
    pub peer: SocketAddr,
    /// Where clients reach it: devices for a gateway or relay, HTTP for an aggregator.
    #[serde(default, deserialize_with = "super::host::some_address")]
    pub public: Option<SocketAddr>,
    /// What it binds in place of `public`, when that address is a NAT's.
    pub listen: Option<SocketAddr>,
    pub xdp: Option<XdpConfig>,
    /// Its failure domain. Without one, its host's address is.
    pub site: Option<String>,
}

impl NodeSpec {
    pub fn site(&self) -> String {
        self.site.clone().unwrap_or_else(|| self.peer.ip().to_string())
    }

    /// Whether an aggregator serves without TLS. Behind a forwarder, `listen` alone says nothing of the way there.
    pub fn is_plain(&self) -> bool {
        [self.public, self.listen].into_iter().flatten().all(|address| address.ip().is_loopback())
    }

    pub fn info(&self) -> NodeInfo {
        NodeInfo { peer: self.peer, public: self.public, site: self.site(), state: NodeState::Up }
    }
}

/// The grid's shape and the devices enrolled at the first start. Feeder `f` is in region `f % regions`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    pub regions: RegionId,
    pub feeders: u16,
    /// Devices numbered from 0, spread evenly over the feeders.
    pub devices: Option<u32>,
    /// In place of `devices`: how many each feeder has.
    pub sizes: Option<Vec<u32>>,
    /// In place of numbers from 0: every device's id, in the order of feeders.
    pub ids: Option<Vec<DeviceId>>,
    /// A feeder's load limit for each enrolled device.
    pub limit_w_per_device: Option<u32>,
    /// By feeder, the most that one device draws or feeds in, where that is not 100 kW. It also counts at the upgrade to 0.6.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub largest_device_w: BTreeMap<String, u32>,
}

impl Fleet {
    pub fn numbered(sizes: Vec<u32>, regions: RegionId) -> Self {
        let feeders = u16::try_from(sizes.len()).unwrap_or(u16::MAX);
        Self {
            regions,
            feeders,
            devices: None,
            sizes: Some(sizes),
            ids: None,
            limit_w_per_device: None,
            largest_device_w: BTreeMap::new(),
        }
    }

    /// The number of devices on each feeder.
    pub fn feeder_sizes(&self) -> Vec<u32> {
        let (devices, feeders) = (self.devices.unwrap_or(0), u32::from(self.feeders));
        let even = |feeder| devices / feeders + u32::from(feeder < devices % feeders);
        self.sizes.clone().unwrap_or_else(|| (0..feeders).map(even).collect())
    }

    pub fn roster(&self) -> Roster {
        match &self.ids {
            Some(ids) => Roster::named(&self.feeder_sizes(), self.regions, |numbers| {
                numbers.map(|number| ids[number as usize]).collect()
            }),
            None => Roster::numbered(&self.feeder_sizes(), self.regions),
        }
    }

    pub fn settings(&self, droop: Droop) -> Settings {
        let mut settings = Settings::new(self.regions, droop);
        settings.limit_w_per_device = self.limit_w_per_device.unwrap_or(settings.limit_w_per_device);
        let ratings = self.largest_device_w.iter().filter_map(|(id, watts)| Some((id.parse().ok()?, *watts)));
        settings.safeguards = Safeguards::rated(ratings.collect());
        settings
    }
}

// Each limit gains bounded disks: the full fleet seals 3 TB a day. All are off, since what they delete can't be had
// again. Set them before production, as a full disk stops acks. See journal/retention.md.
/// What a node may delete. Nothing is deleted for a limit that is not set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retention {
    pub readings_age_s: Option<u64>,
    /// For each gateway.
    pub readings_bytes: Option<u64>,
    /// For each aggregator's windows of all lengths, and its commands.
    pub history_bytes: Option<u64>,
    /// For the 200 ms windows.
    pub windows_age_s: Option<u64>,
    /// For the windows of one second.
    pub seconds_age_s: Option<u64>,
    /// For the windows of one minute.
    pub minutes_age_s: Option<u64>,
    pub commands_age_s: Option<u64>,
}
