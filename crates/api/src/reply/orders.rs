//! The orders in force, and previews of new ones.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What an order would do. It is the answer to `?preview=true`, which changes nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    /// Send this as `If-Unchanged` with the order itself.
    pub map_version: u64,
    /// A sentence for each order that would end, begin, be suspended or start again.
    pub consequences: Vec<String>,
    /// Why the order may do less than its sender expects.
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OrdersInForce {
    pub orders: Vec<OrderInForce>,
}

/// An order that has not ended. It acts unless it is suspended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OrderInForce {
    pub kind: OrderKind,
    /// Null for the emergency stop.
    pub region: Option<u16>,
    /// Only a limit has a feeder.
    pub feeder: Option<u16>,
    /// For people to read, such as `+12.5%`. `/v1/settings` has the numbers.
    pub value: String,
    pub until: Option<u64>,
    pub suspended_by: Option<SuspendedBy>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OrderKind {
    Stop,
    Disarming,
    Setpoint,
    Dispatch,
    Stream,
    Test,
    Schedule,
    Droop,
    DefaultLimit,
    Limit,
}

impl OrderKind {
    pub const fn noun(self) -> &'static str {
        match self {
            Self::Stop => "emergency stop",
            Self::Disarming => "disarming",
            Self::Setpoint => "setpoint",
            Self::Dispatch => "dispatch",
            Self::Stream => "stream",
            Self::Test => "test",
            Self::Schedule => "schedule",
            Self::Droop => "droop",
            Self::DefaultLimit => "default limit",
            Self::Limit => "limit",
        }
    }
}

/// The order that keeps another from acting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SuspendedBy {
    Stop,
    Disarming,
    Setpoint,
    Test,
    Schedule,
}

impl SuspendedBy {
    /// With its article.
    pub const fn noun(self) -> &'static str {
        match self {
            Self::Stop => "the emergency stop",
            Self::Disarming => "the disarming",
            Self::Setpoint => "a setpoint",
            Self::Test => "a test",
            Self::Schedule => "the schedule",
        }
    }
}
