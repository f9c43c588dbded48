//! A tunnel in the cluster file, and its own config.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{ApiTls, read_private};

/// The name in every tunnel's certificate. It is never looked up.
pub const TUNNEL_NAME: &str = "tunnel.nordlicht.internal";

/// The name that only certificates of this generation, and of later ones, have.
pub fn tunnel_name(generation: u32) -> String {
    if generation == 0 { TUNNEL_NAME.to_owned() } else { format!("g{generation}.{TUNNEL_NAME}") }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TunnelSpec {
    pub name: String,
    /// Where devices reach it, usually on port 443.
    pub public: SocketAddr,
    /// What it binds in place of `public`, when that address is a NAT's or a load balancer's.
    pub listen: Option<SocketAddr>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TunnelConfig {
    pub listen: SocketAddr,
    /// The public addresses of the gateways and relays. Anyone may connect, so it forwards nowhere else.
    pub servers: Vec<SocketAddr>,
    pub tls: ApiTls,
}

impl TunnelConfig {
    pub fn load(path: &Path) -> Result<Self> {
        read_private(path)?.parse()
    }
}
