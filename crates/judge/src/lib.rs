//! Checks a drill's record against the promises.

pub mod cli;
