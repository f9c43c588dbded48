//! The coordinator role, which keeps epochs, placement and membership.
//!
//! | Folder | Holds |
//! |---|---|
//! | `state` | What the coordinators agree on, and the commands that change it |
//! | `coordinator` | The state machine: leases, cluster time, heartbeats and operators' requests |
//! | `placement` | How the leader judges nodes, and which of them serve each feeder and region |
//! | `catalogue` | How the leader has readings sealed, copied, mended and archived |
//! | `raft` | The replicated log |
//! | `legacy` | The formats of earlier releases, and what their states lack |
//!
//! [`Coordinator`] and [`state::State`] own no socket, clock or disk. [`raft`] turns the first's proposals into
//! the second's entries, and a simulation may put any log in its place. [`driver`] runs them in a process.

mod catalogue;
mod checksummed;
pub mod cli;
mod coordinator;
pub mod driver;
mod legacy;
pub mod placement;
mod proposals;
pub mod raft;
pub mod rebuild;
pub mod state;
mod threads;

pub use catalogue::{Limits, Thresholds};
pub use coordinator::{Coordinator, Setup, Start, TICK, background, time};
