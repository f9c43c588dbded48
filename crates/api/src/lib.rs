//! The HTTP API as a caller sees it: its requests and replies, and a client that fails over.

pub mod client;
mod error;
mod failover;
pub mod moment;
pub mod reply;
pub mod request;
pub mod schedule;
pub mod spare;
mod target;

pub use target::{DEFAULT_DIR, Target};
