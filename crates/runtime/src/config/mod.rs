//! The cluster file, and the files of one node or concentrator that are made from it.

mod archive;
mod check;
mod cluster;
mod concentrator;
mod host;
mod loopback;
mod mistakes;
mod node;
mod outlook;
mod problem;
mod secrets;
mod tunnel;

pub use archive::{ArchiveConfig, ArchiveKey};
pub use cluster::{ClusterSpec, Fleet, NodeSpec, Retention};
pub use concentrator::ConcentratorConfig;
pub use loopback::{Counts, free_port};
pub(crate) use mistakes::refuse_mistakes;
pub use node::{Coordinator, DrillConfig, Initial, NodeConfig};
pub use secrets::{ApiTls, ElderKey, Key32, LinkGeneration, LinkSecrets, OPERATOR, Secrets};
pub(crate) use secrets::{dns_name, read_private, write_private};
pub use tunnel::{TUNNEL_NAME, TunnelConfig, TunnelSpec, tunnel_name};
