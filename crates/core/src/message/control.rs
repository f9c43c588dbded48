//! The control loop: digests and loads on the way up, commands on the way down.

use serde::{Deserialize, Serialize};

use super::Lane;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlMessage {}

impl ControlMessage {
    pub fn lane(&self) -> Lane {
        Lane::Urgent
    }
}
