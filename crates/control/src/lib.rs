//! The command path, from frequency digests through controller, relay and concentrator.

pub mod cli;
pub mod concentrator;
pub mod controller;
pub mod digester;
pub mod estimator;
pub mod live;
pub mod panel;
pub mod relay;
mod slowest;
