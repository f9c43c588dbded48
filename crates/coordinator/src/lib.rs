//! The coordinator role, which keeps epochs, placement and membership.

pub mod cli;
