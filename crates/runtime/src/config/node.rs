//! One node's config.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nordlicht_core::message::member::Place;
use nordlicht_core::settings::Droop;
use nordlicht_core::{NodeId, NodeInfo, Role, Roster, Settings};
use serde::{Deserialize, Serialize};

use super::problem::{Problem, Table, require};
use super::{ArchiveConfig, Fleet, NodeSpec, Retention, Secrets};
use crate::XdpConfig;
use crate::files::{Source, folder_of, node_id};

/// Paths in the file are relative to its folder. [`NodeConfig::load`] resolves them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    #[serde(with = "node_id")]
    pub id: NodeId,
    pub data: PathBuf,
    pub secrets_file: PathBuf,
    pub peer: SocketAddr,
    pub public: Option<SocketAddr>,
    /// What it binds in place of `public`.
    pub listen: Option<SocketAddr>,
    pub xdp: Option<XdpConfig>,
    pub site: String,
    /// For a coordinator: how long a gateway may be away before its sealed readings are copied again.
    pub repair_after_s: Option<u64>,
    #[serde(default)]
    pub retention: Retention,
    pub archive: Option<ArchiveConfig>,
    pub drill: Option<DrillConfig>,
    #[serde(rename = "coordinator")]
    pub coordinators: Vec<Coordinator>,
    pub initial: Option<Initial>,
    #[serde(skip)]
    pub secrets: Secrets,
    /// The file that it was loaded from.
    #[serde(skip)]
    pub path: PathBuf,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Coordinator {
    #[serde(with = "node_id")]
    pub id: NodeId,
    pub peer: SocketAddr,
}

/// Without this table, nothing can order a fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DrillConfig {
    /// Holds the faults to apply, and the node's witness lines.
    pub dir: PathBuf,
}

/// The state from which coordinators start a new cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Initial {
    pub fleet: Fleet,
    pub droop: Droop,
    #[serde(rename = "node")]
    pub founders: Vec<NodeSpec>,
}

impl Initial {
    pub fn nodes(&self) -> BTreeMap<NodeId, NodeInfo> {
        self.founders.iter().map(|node| (node.id, node.info())).collect()
    }

    pub fn roster(&self) -> Roster {
        self.fleet.roster()
    }

    pub fn settings(&self) -> Settings {
        self.fleet.settings(self.droop)
    }
}

impl NodeConfig {
    /// Reads and checks the config and its secrets.
    pub fn load(path: &Path) -> Result<Self> {
        let source = Source::read(path)?;
        let mut config: Self = source.parse()?;
        config.check().map_err(|problem| problem.locate(&source))?;
        let drill = config.drill.as_mut().map(|drill| &mut drill.dir);
        for relative in [&mut config.data, &mut config.secrets_file].into_iter().chain(drill) {
            *relative = folder_of(path).join(&*relative);
        }
        config.path = path.to_owned();
        config.secrets = Secrets::load(&config.secrets_file, config.id)?;
        crate::link::Tls::new(config.id, &config.secrets.link)
            .with_context(|| format!("{} is not for {}", config.secrets_file.display(), config.id))?;
        Ok(config)
    }

    /// As [`NodeConfig::load`], for the subcommand of one role.
    pub fn load_for(role: Role, path: &Path) -> Result<Self> {
        let config = Self::load(path)?;
        let (id, file) = (config.id, path.display());
        anyhow::ensure!(id.role == role, "{file} is the config of {id}; run `nordlicht {}`", id.role.name());
        Ok(config)
    }

    pub fn coordinator_ids(&self) -> Vec<NodeId> {
        self.coordinators.iter().map(|coordinator| coordinator.id).collect()
    }

    pub fn info(&self) -> NodeInfo {
        self.spec().info()
    }

    /// The address to bind for clients.
    pub fn public_listen(&self) -> Result<SocketAddr> {
        self.listen.or(self.public).with_context(|| format!("{} has no `public` address", self.id))
    }

    pub fn initial(&self) -> Result<&Initial> {
        self.initial.as_ref().with_context(|| format!("the config of {} has no [initial] table", self.id))
    }

    pub fn place(&self) -> Place {
        Place::of(&self.spec().info())
    }

    pub fn spec(&self) -> NodeSpec {
        let Self { id, peer, public, listen, .. } = *self;
        NodeSpec { id, peer, public, listen, xdp: self.xdp.clone(), site: Some(self.site.clone()) }
    }

    fn check(&self) -> Result<(), Problem> {
        Table::Retention.blame(self.retention.check())?;
        let check = || {
            self.spec().check()?;
            self.archive.as_ref().map(ArchiveConfig::place).transpose()?;
            require(!self.coordinators.is_empty(), || "it names no coordinator".into())?;
            for Coordinator { id, .. } in &self.coordinators {
                require(id.role == Role::Coordinator, || format!("{id} is not a coordinator"))?;
            }
            require(self.initial.is_some() == (self.id.role == Role::Coordinator), || {
                "every coordinator, and no other node, has an [initial] table".into()
            })?;
            self.initial.as_ref().map_or(Ok(()), |initial| initial.fleet.check())
        };
        Table::Top.blame(check())
    }
}
