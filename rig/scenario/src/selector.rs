//! The ways in which a scenario names nodes.

use std::fmt;
use std::str::FromStr;

use nordlicht_core::{NodeId, Role};
use nordlicht_wire::{FeederId, RegionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Selector {
    /// Every server. Concentrators are not servers.
    All,
    Every(Role),
    /// Every server of a site. In `devices`, only its gateways count.
    Site(u16),
    Node(NodeId),
    BusiestGateway,
    /// The feeder's owner.
    GatewayOf(FeederId),
    AggregatorOf(RegionId),
    /// The holder of the region's lease.
    ControllerOf(RegionId),
    /// The first of the feeder's two relays.
    RelayOf(FeederId),
    Leader,
    /// A follower that is not under a fault.
    Follower,
    EveryConcentrator,
    /// An index into [`crate::Fleet::concentrators`].
    Concentrator(u32),
    /// All of the feeder's concentrators: one for up to 2,000 devices.
    ConcentratorOf(FeederId),
}

impl Selector {
    pub fn is_concentrator(self) -> bool {
        matches!(self, Self::EveryConcentrator | Self::Concentrator(_) | Self::ConcentratorOf(_))
    }
}

impl FromStr for Selector {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (name, which) = text.split_once(':')?;
            let number = |prefix: &str| which.strip_prefix(prefix)?.parse().ok();
            if name == "site" {
                return number("").map(Self::Site);
            }
            if name == "concentrator" {
                let numbered = || which.parse().ok().map(Self::Concentrator);
                let all = (which == "all").then_some(Self::EveryConcentrator);
                return all.or_else(numbered).or(number("feeder=").map(Self::ConcentratorOf));
            }
            let role = Role::ALL.into_iter().find(|role| role.name() == name)?;
            let by_work = match (role, which) {
                (_, "all") => Some(Self::Every(role)),
                (Role::Gateway, "busiest") => Some(Self::BusiestGateway),
                (Role::Gateway, _) => number("feeder=").map(Self::GatewayOf),
                (Role::Relay, _) => number("feeder=").map(Self::RelayOf),
                (Role::Aggregator, _) => number("region=").map(Self::AggregatorOf),
                (Role::Controller, _) => number("region=").map(Self::ControllerOf),
                (Role::Coordinator, "leader") => Some(Self::Leader),
                (Role::Coordinator, "follower") => Some(Self::Follower),
                (Role::Coordinator, _) => None,
            };
            by_work.or(number("").map(|index| Self::Node(role.node(index))))
        };
        (text == "all").then_some(Self::All).or_else(parse).ok_or_else(|| {
            format!(
                "{text:?} names no node; write all, site:N, ROLE:all, ROLE:N, gateway:busiest, \
                 gateway:feeder=N, aggregator:region=N, controller:region=N, relay:feeder=N, \
                 concentrator:feeder=N, coordinator:leader or coordinator:follower"
            )
        })
    }
}

impl fmt::Display for Selector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::All => write!(f, "all"),
            Self::Every(role) => write!(f, "{}:all", role.name()),
            Self::Site(site) => write!(f, "site:{site}"),
            Self::Node(node) => write!(f, "{node}"),
            Self::BusiestGateway => write!(f, "gateway:busiest"),
            Self::GatewayOf(feeder) => write!(f, "gateway:feeder={feeder}"),
            Self::AggregatorOf(region) => write!(f, "aggregator:region={region}"),
            Self::ControllerOf(region) => write!(f, "controller:region={region}"),
            Self::RelayOf(feeder) => write!(f, "relay:feeder={feeder}"),
            Self::Leader => write!(f, "coordinator:leader"),
            Self::Follower => write!(f, "coordinator:follower"),
            Self::EveryConcentrator => write!(f, "concentrator:all"),
            Self::Concentrator(index) => write!(f, "concentrator:{index}"),
            Self::ConcentratorOf(feeder) => write!(f, "concentrator:feeder={feeder}"),
        }
    }
}

impl TryFrom<String> for Selector {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Selector> for String {
    fn from(selector: Selector) -> Self {
        selector.to_string()
    }
}
