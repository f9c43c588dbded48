//! Makes devices of appliances that speak SunSpec Modbus, MQTT or OCPP. `docs/integrate/agent.md` is the manual.
//!
//! Each appliance has two loops on the thread of its `crew`. `driver` runs the device library, and `follower` turns its orders into
//! watts. A link, `sunspec`, `mqtt` or `ocpp`, talks to the appliance. They share only the newest sample and the newest
//! setpoint, through a `port`. So nothing queues, and an appliance that stalls holds up no datagram.

mod baseline;
pub mod cli;
mod config;
mod crew;
mod driver;
mod flash;
mod follower;
mod mqtt;
mod names;
mod ocpp;
mod port;
mod rhythm;
mod sample;
mod signatures;
mod sunspec;
mod uplink;

use nordlicht_device::DeviceTime;

fn now() -> DeviceTime {
    DeviceTime(nordlicht_runtime::steady_us())
}

fn ms_between(earlier: DeviceTime, later: DeviceTime) -> u64 {
    later.0.saturating_sub(earlier.0) / 1000
}
