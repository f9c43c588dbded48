//! Simulated devices, links and concentrators.

pub mod cli;
