//! Gateways among themselves: the second copy of each reading.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyMessage {}
