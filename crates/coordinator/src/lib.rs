//! The coordinator role, which keeps epochs, placement and membership.
//!
//! | Folder | Holds |
//! |---|---|
//! | `coordinator` | The state machine: leases, cluster time, heartbeats and operators' requests |
//! | `placement` | How the leader judges nodes, and moves feeders and regions between them |
//! | `catalogue` | How the leader has readings sealed, copied, mended and archived |
//! | `recovery` | What follows a restore, a rollback or a rebuild |
//!
//! [`Coordinator`] owns no socket, clock or disk. It reads the [state](nordlicht_state) that the coordinators agree on, and
//! proposes changes to [their log](nordlicht_raft). A simulation may put any log in its place. [`driver`] runs all three.

mod backdating;
mod catalogue;
mod checksummed;
pub mod cli;
mod coordinator;
pub mod driver;
pub mod placement;
mod proposals;
pub mod recovery;
mod right_of_way;
mod threads;

pub use catalogue::{Limits, Thresholds};
pub use coordinator::{Coordinator, Setup, Start, TICK, background, time};
