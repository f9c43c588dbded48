//! The JSON lines between an orchestrator and a simulator: [`Order`]s on stdin, [`Event`]s on stdout.
//!
//! Times are microseconds of the simulator's machine's CLOCK_MONOTONIC. The end of stdin ends the process.

use std::net::SocketAddr;

use nordlicht_scenario::{DeviceEffect, DeviceSet, Direction};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Order {
    /// Sets the scenario's time 0, which should be a little in the future. Sampling stops by itself at
    /// `duration_s`, unless the plan is endless.
    Start { zero_us: u64 },
    /// Starts a fault now. Answered by [`Event::Begun`].
    Begin { id: u32, fault: Fault },
    /// Undoes the fault that began with this id. Answered by [`Event::Ended`].
    End { id: u32 },
    /// The frequency of the island that is the scenario's grid entry `entry`, from now on. After the first,
    /// [`Event::Power`] comes every 2 ms.
    Island { entry: usize, hz: f64 },
    /// Stops sampling before `duration_s`.
    StopSampling,
    /// Completes the record, answers [`Event::Finished`] and exits.
    Finish,
}

/// Every simulator may be sent the same fault. Each acts on its own part of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Fault {
    Devices {
        devices: DeviceSet,
        effect: DeviceEffect,
    },
    /// `concentrators` are indices into [`nordlicht_scenario::Fleet::concentrators`].
    Concentrators {
        concentrators: Vec<usize>,
        effect: ConcentratorFault,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ConcentratorFault {
    /// `kill` or `stop`: it comes back knowing nothing.
    Down,
    Pause,
    /// Loses or delays its traffic with the servers at these public addresses, and maybe with its devices.
    Cut {
        servers: Vec<SocketAddr>,
        devices: bool,
        direction: Direction,
        delay_ms: Option<f64>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// Once: every device has been acked and follows a command.
    Steady,
    /// Five times a second, from the process's start.
    Live(Live),
    /// `devices` counts those of this process that the fault strikes.
    Begun {
        id: u32,
        at_us: u64,
        devices: u32,
    },
    Ended {
        id: u32,
        at_us: u64,
    },
    /// What the island's batteries give to the grid beyond their own schedule, and how many there are.
    Power {
        entry: usize,
        at_us: u64,
        response_w: f64,
        batteries: u64,
    },
    /// Once, after sampling has stopped: no powered, reachable device holds an unacked reading.
    Drained,
    /// The record is complete. `parts` names the folders that this process wrote.
    Finished {
        parts: Vec<String>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Live {
    pub devices: u64,
    /// Devices that have been acked since they booted.
    pub attached: u64,
    /// Devices that follow a command.
    pub following: u64,
    /// Readings since the process started.
    pub sampled: u64,
    pub acked: u64,
    pub refused: u64,
    /// Readings that powered, reachable devices hold now.
    pub unacked: u64,
    /// How late the simulator was, since the last report.
    pub lag_p99_ms: f64,
    pub last_edge: Option<LiveEdge>,
}

impl Live {
    /// A fleet whose devices hold more readings each than this is still catching up.
    pub const STEADY_BACKLOG: u64 = 6;
    /// A later fleet is not steady, since its shards may be skipping samples.
    pub const STEADY_LAG_MS: f64 = 15.0;
}

/// The loop time of the latest step of the frequency, for display. The judge works out its own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveEdge {
    /// Seconds since time 0.
    pub at_s: f64,
    pub hz: f64,
    pub owed: u64,
    /// `None` if too few devices have responded.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}
