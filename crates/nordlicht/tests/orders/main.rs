//! Orders under faults, the emergency stop, data folders and backups, on real processes.

mod backup;
mod cluster;
#[path = "../common/mod.rs"]
mod common;
mod defaults;
mod folders;
mod keys;
mod linearizable;
mod load;
mod owners;
mod stop;
