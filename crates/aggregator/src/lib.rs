//! The aggregator role, with its history, HTTP API and console.

pub mod cli;
pub mod client;
pub mod reply;
