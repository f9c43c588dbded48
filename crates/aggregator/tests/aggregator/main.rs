//! The aggregator's state machines, in simulated time.

mod commands;
mod history;
mod power;
mod tokens;
mod windows;
mod world;
