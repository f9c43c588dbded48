//! The coordinator role, which keeps epochs, placement and membership.
//!
//! | Folder | Holds |
//! |---|---|
//! | `state` | What the coordinators agree on, and the commands that change it |
//! | `coordinator` | The state machine: leases, cluster time, heartbeats and operators' requests |
//! | `placement` | How the leader judges nodes, and which of them serve each feeder and region |
//! | `history` | How the leader has readings sealed, copied, mended and archived |
//! | `raft` | The replicated log |
//!
//! [`Coordinator`] and [`state::State`] own no socket, clock or disk. [`raft`] turns the first's proposals into
//! the second's entries, and a simulation may put any log in its place. [`driver`] runs them in a process.

mod checksummed;
pub mod cli;
mod coordinator;
pub mod driver;
mod history;
pub mod placement;
mod proposals;
pub mod raft;
mod rebuild;
pub mod state;
mod threads;

pub use coordinator::{Coordinator, Setup, Start, TICK, background, time};
pub use history::{Limits, Thresholds};
