//! The `[[fault]]` entries.

use nordlicht_wire::Interval;
use serde::{Deserialize, Serialize};

use crate::{DeviceChoice, Selector};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// Its place in [`crate::Scenario::faults`].
    pub index: usize,
    /// Its line in the scenario's file.
    pub line: usize,
    pub at: f64,
    /// Without it, the fault lasts to the end, through the drain.
    pub until: Option<f64>,
    pub every_s: Option<f64>,
    pub for_s: Option<f64>,
    // Gains faults that no process can make. Off, since they can be timed only to about half a second. Turn it on
    // in drills across machines, for real power cuts and partitions. See journal/machines.md.
    /// Something else carries it out, such as a real power cut. The drill only records it.
    pub outside: bool,
    pub action: Action,
}

/// Nodes and devices are chosen once, at the fault's first occurrence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Node { node: Selector, effect: NodeEffect },
    Devices { devices: DeviceChoice, effect: DeviceEffect },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub enum NodeEffect {
    Kill {
        disk: DiskAtRestart,
    },
    Stop,
    Pause,
    /// `from` is `None` for all traffic. With `delay_ms`, the traffic is delayed and not lost.
    Cut {
        from: Option<Vec<Peer>>,
        direction: Direction,
        delay_ms: Option<f64>,
    },
    SlowDisk {
        delay_ms: f64,
    },
    FullDisk,
    Clock {
        step_s: f64,
        drift_ppm: f64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub enum DeviceEffect {
    Off {
        spread_s: f64,
    },
    Offline {
        direction: Direction,
    },
    DropAcks,
    Hold,
    /// Happens at each occurrence's start.
    ReplayCommands,
    Rate {
        interval: Interval,
    },
    Flood {
        factor: f64,
    },
    Overload {
        factor: f64,
    },
    Stuck {
        hz: f64,
    },
    Garble,
    Clock {
        step_s: f64,
        drift_ppm: f64,
    },
    /// Happens at each occurrence's start, and again at its end if it has one.
    Readdress,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskAtRestart {
    #[default]
    Intact,
    Empty,
    Old,
    Torn,
    Corrupt,
}

/// As seen from the node or device under the fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Out,
    In,
}

impl Direction {
    pub fn outbound(self) -> bool {
        self != Self::In
    }

    pub fn inbound(self) -> bool {
        self != Self::Out
    }
}

/// The other end of a cut. A bare role is written for [`Selector::Every`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Peer {
    /// With their concentrators.
    Devices,
    Nodes(Selector),
}

/// One stretch of time for which a fault is in force.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Occurrence {
    /// An index into [`crate::Scenario::faults`].
    pub fault: usize,
    pub at: f64,
    pub until: Option<f64>,
}

impl Fault {
    pub fn occurrences(&self, duration_s: f64) -> Vec<Occurrence> {
        let Some(every_s) = self.every_s else {
            return vec![Occurrence { fault: self.index, at: self.at, until: self.until }];
        };
        // Rounding keeps 0.1 + 0.2 equal to another fault's 0.3, so that file order decides between them.
        let round = |seconds: f64| (seconds * 1e6).round() / 1e6;
        let end = self.until.unwrap_or(duration_s);
        let starts = (0u32..).map(|repeat| round(self.at + f64::from(repeat) * every_s));
        let occurrence = |at| {
            let until = self.for_s.map(|for_s| round(at + for_s).min(end));
            Occurrence { fault: self.index, at, until }
        };
        starts.take_while(|&at| at < end.min(duration_s)).map(occurrence).collect()
    }

    /// The value of `do`.
    pub fn name(&self) -> &'static str {
        match &self.action {
            Action::Node { effect, .. } => effect.name(),
            Action::Devices { effect, .. } => effect.name(),
        }
    }
}

impl NodeEffect {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Kill { .. } => "kill",
            Self::Stop => "stop",
            Self::Pause => "pause",
            Self::Cut { .. } => "cut",
            Self::SlowDisk { .. } => "slow_disk",
            Self::FullDisk => "full_disk",
            Self::Clock { .. } => "clock",
        }
    }
}

impl DeviceEffect {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Off { .. } => "off",
            Self::Offline { .. } => "offline",
            Self::DropAcks => "drop_acks",
            Self::Hold => "hold",
            Self::ReplayCommands => "replay_commands",
            Self::Rate { .. } => "rate",
            Self::Flood { .. } => "flood",
            Self::Overload { .. } => "overload",
            Self::Stuck { .. } => "stuck",
            Self::Garble => "garble",
            Self::Clock { .. } => "clock",
            Self::Readdress => "readdress",
        }
    }
}
