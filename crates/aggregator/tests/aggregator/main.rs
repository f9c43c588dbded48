//! The aggregator's state machines, in simulated time.

mod commands;
mod delivery;
mod disks;
mod finality;
mod gaps;
mod history;
mod loads;
mod owners;
mod power;
mod shortfalls;
mod tokens;
mod windows;
mod world;
