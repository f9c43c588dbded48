//! The coordinator role, which keeps epochs, placement and membership.
//!
//! [`Coordinator`] and [`state::State`] own no socket, clock or disk. [`raft`] turns the first's proposals into
//! the second's entries, and a simulation may put any log in its place.

mod absences;
pub mod background;
mod checksummed;
pub mod cli;
mod coordinator;
pub mod driver;
mod duties;
mod history;
mod maps;
mod node_changes;
mod notices;
mod partings;
mod peers;
pub mod placement;
mod planner;
pub mod raft;
mod reboots;
mod rebuild;
mod requests;
mod seats;
mod shown;
pub mod state;
mod threads;
pub mod timekeeper;
mod warnings;
mod watch;

pub use coordinator::{Coordinator, Setup, Start, TICK};
pub use history::{Limits, Thresholds};
