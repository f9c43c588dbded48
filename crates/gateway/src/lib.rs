//! The gateway role, which checks, saves, copies and acknowledges readings.

pub mod cli;
