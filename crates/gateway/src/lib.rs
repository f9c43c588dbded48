//! The gateway role, which checks, saves, copies and acknowledges readings. `docs/internals/replication.md` has the rules.
//!
//! | Folder | Job |
//! |---|---|
//! | `gateway` | The state machine, which joins the rest. Start at [`Gateway`] |
//! | `intake` | Checks frames, and turns readings into rows and acks |
//! | `feeder` | Which readings of each feeder it holds, and whether it is the owner or the copy |
//! | `replication` | Holds acks back until a commit is on two disks, and restores a missing copy |
//! | `disk` | The log, and the sealed files of older readings |
//! | `live` | What the aggregators are told: totals, loads and power |

pub mod budget;
pub mod cli;
mod counters;
pub mod disk;
mod disk_threads;
mod driver;
mod feeder;
mod gateway;
mod intake;
mod live;
mod pulse;
mod replication;
mod reserve;
mod saved_roster;
mod sockets;
pub mod turns;
mod workload;

pub use counters::Counters;
pub use feeder::Feeders;
pub use gateway::Gateway;
pub use live::{PowerFiles, PowerJob};
pub use replication::receipts::Replies;
pub use reserve::KEEP_FREED_MEMORY;
