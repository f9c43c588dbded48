//! `nordlicht load` finds how many readings a running cluster's gateways can ack.
//!
//! It sends what concentrators would, and simulates no links, hellos, commands or retries. That makes it cheap enough
//! to saturate many gateways from one machine.

pub mod cli;
mod feeder;
mod fleet;
mod search;
mod trial;
