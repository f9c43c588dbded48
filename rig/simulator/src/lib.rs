//! Simulated devices, links and concentrators. `docs/internals/simulator.md` is the reference.
//!
//! A process splits its feeders into shards. Each has its own sockets, and shares nothing with the others but
//! the checks of signatures. A pool of threads gives them their turns.

#[macro_use(eprintln)]
extern crate nordlicht_runtime;

pub mod cli;
mod clock;
mod flash;
mod grid;
mod home;
mod layout;
mod network;
pub mod plan;
mod pool;
mod process;
pub mod protocol;
mod shard;
mod status;
mod wheel;

pub use layout::Threads;
