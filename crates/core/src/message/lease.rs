//! Controllers and coordinators: epochs and leases.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaseMessage {}
