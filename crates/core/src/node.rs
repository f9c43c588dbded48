//! The names of nodes.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Gateway,
    Aggregator,
    Controller,
    Relay,
    Coordinator,
}

impl Role {
    pub const ALL: [Self; 5] =
        [Self::Gateway, Self::Aggregator, Self::Controller, Self::Relay, Self::Coordinator];

    pub const fn name(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Aggregator => "aggregator",
            Self::Controller => "controller",
            Self::Relay => "relay",
            Self::Coordinator => "coordinator",
        }
    }

    pub const fn node(self, index: u16) -> NodeId {
        NodeId { role: self, index }
    }
}

/// Written `gateway:2`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    pub role: Role,
    pub index: u16,
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.role.name(), self.index)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a node; write a role and a number, such as gateway:2")]
pub struct NotANode(String);

impl std::str::FromStr for NodeId {
    type Err = NotANode;

    fn from_str(text: &str) -> Result<Self, NotANode> {
        let parsed = text.split_once(':').and_then(|(role, index)| {
            Some(Role::ALL.into_iter().find(|known| known.name() == role)?.node(index.parse().ok()?))
        });
        parsed.ok_or_else(|| NotANode(text.to_owned()))
    }
}
