//! The aggregator's state machines, in simulated time.

mod commands;
mod history;
mod owners;
mod power;
mod tokens;
mod windows;
mod world;
