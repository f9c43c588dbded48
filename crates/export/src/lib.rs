//! Export of readings, windows and commands.

pub mod cli;
