//! The gateway role, which checks, saves, copies and acknowledges readings.
//!
//! A reading passes through `intake` (checked), `ledger` (counted once), `replication` (fsynced here and on the
//! copy), and then leaves as a receipt to its device and a total from `publisher`. `fetcher` and `offers`
//! restore a missing copy of recent readings, and `sealed` keeps the older ones.

mod admission;
mod backlogs;
mod borrowed;
pub mod cli;
mod counters;
mod credit;
mod doubt;
mod driver;
mod feeder;
mod fetcher;
mod gateway;
mod headroom;
mod intake;
mod live;
mod log;
mod misseated;
mod offers;
mod pool;
mod publisher;
mod receipts;
mod recount;
mod replication;
pub mod sealed;
mod searches;
pub mod storage;
pub mod stored;
mod strays;
pub mod turns;
mod vetting;
mod vouching;

pub use counters::Counters;
pub use feeder::Feeders;
pub use gateway::Gateway;
pub use live::{PowerFiles, PowerJob};
pub use receipts::Replies;
