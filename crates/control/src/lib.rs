//! The command path, from frequency digests through controller, relay and concentrator.

pub mod cli;
pub mod concentrator;
pub mod live;
pub mod votes;
