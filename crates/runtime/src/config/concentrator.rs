//! A concentrator's config. It holds no secret.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use ipnet::IpNet;
use nordlicht_wire::FeederId;
use serde::{Deserialize, Serialize};

use super::problem::{require, require_file_name};
use crate::files::Source;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConcentratorConfig {
    pub name: String,
    /// Where its devices reach it.
    pub listen: SocketAddr,
    pub feeders: Vec<FeederId>,
    /// The networks of the gateways and relays. Devices name the destination, so it forwards nowhere else.
    pub servers: Vec<IpNet>,
}

impl ConcentratorConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let source = Source::read(path)?;
        let config: Self = source.parse()?;
        config.check().map_err(|cause| source.error(None, cause))?;
        Ok(config)
    }

    pub fn may_forward_to(&self, server: SocketAddr) -> bool {
        self.servers.iter().any(|network| network.contains(&server.ip().to_canonical()))
    }

    pub(super) fn check(&self) -> Result<(), String> {
        let name = &self.name;
        require_file_name(name)?;
        require(!self.feeders.is_empty(), || format!("concentrator {name} has no `feeders`"))?;
        require(!self.servers.is_empty(), || format!("concentrator {name} has no `servers`"))
    }
}
