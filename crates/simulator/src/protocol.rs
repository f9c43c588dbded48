//! The JSON lines between an orchestrator and a simulator: [`Order`]s on stdin, [`Event`]s on stdout.
//!
//! Times are microseconds of the simulator's machine's CLOCK_MONOTONIC. The end of stdin ends the process.

use nordlicht_wire::{FeederId, RegionId};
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
    /// From now on these regions (all, if empty) have this frequency, whatever the scenario says. `None`
    /// hands them back to the scenario. While it is set, [`Event::Power`] comes every 2 ms.
    Island { regions: Vec<RegionId>, hz: Option<f64>, extra_delay_ms: u32 },
    /// Stops sampling before `duration_s`.
    StopSampling,
    /// Completes the record, answers [`Event::Finished`] and exits.
    Finish,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub effect: Effect,
    /// The feeders of the whole fleet that the fault picks from. Send every simulator the same list.
    pub feeders: Vec<FeederId>,
    /// How many of those feeders' devices it picks; all, if `None`.
    pub count: Option<u32>,
    /// Names the draw: the same number picks the same devices, so a repeating fault keeps its own.
    pub draw: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Effect {
    Off {
        spread_s: f64,
    },
    Offline {
        direction: Direction,
    },
    DropAcks,
    Hold,
    ReplayCommands,
    Rate {
        interval_ms: u32,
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
    /// A device has no wall clock, so a step changes nothing.
    Clock {
        drift_ppm: f64,
    },
    Readdress,
    /// Acts on every concentrator of the feeders, and ignores `count`.
    Concentrator(ConcentratorFault),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ConcentratorFault {
    /// `kill` or `stop`: it comes back knowing nothing.
    Down,
    Pause,
    /// Loses its traffic with the chosen peers, or delays it.
    Cut {
        gateways: bool,
        relays: bool,
        devices: bool,
        direction: Direction,
        delay_ms: Option<u32>,
    },
}

/// As seen by the device or concentrator under the fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Both,
    Out,
    In,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// Once: every device has been acked and follows a command.
    Steady,
    /// Five times a second, from the process's start.
    Live(Live),
    /// `devices` counts those of this process that the fault picked.
    Begun {
        id: u32,
        at_us: u64,
        devices: u32,
    },
    Ended {
        id: u32,
        at_us: u64,
    },
    /// What the island's batteries give to the grid beyond their own schedule, and could give at most.
    Power {
        at_us: u64,
        response_w: f64,
        headroom_w: f64,
    },
    /// Once, after sampling has stopped: no powered, reachable device holds an unacked reading.
    Drained,
    /// The record is complete.
    Finished,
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
