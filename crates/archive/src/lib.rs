//! The archive of sealed files: its object store, its upkeep, and rebuilding a cluster from it. See `docs/operate/archive.md`.

mod audit;
mod contents;
mod erasure;
mod histories;
mod lives;
mod logs;
mod rebuild;
mod record;
mod recorder;
mod recovery;
mod s3;
mod scrub;
mod upkeep;
mod vacancy;

pub use logs::{Hour, Logs};
pub use rebuild::{Rebuilt, Wanted, damaged_among, rebuild};
pub use recovery::newest_roster;
pub use s3::{of_cluster, of_node, open};
pub use upkeep::{Cluster, Round, Upkeep};
