//! The aggregator's state machines, in simulated time.

mod history;
mod windows;
mod world;
