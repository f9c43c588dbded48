//! Simulated devices, links and concentrators.

pub mod cli;
pub mod plan;
pub mod protocol;
