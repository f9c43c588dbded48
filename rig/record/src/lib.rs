//! The record of a drill: what happened, as seen from outside the servers. `rig/record/README.md` is the reference.
//!
//! Simulators write the devices' side through a [`Recorder`]. The drill writes [`Run`] and the tables of
//! [`servers`]. [`Record::load`] reads it all and puts every host's times on the scenario's clock.

pub mod devices;
mod file;
mod law;
mod load;
mod numbers;
pub mod past;
mod recorder;
mod run;
pub mod servers;
mod tally;

pub use devices::Outcome;
pub use file::{Error, Table, TableWriter, read_table, write_table};
pub use law::Law;
pub use load::{Part, Record};
pub use numbers::Numbers;
pub use recorder::{Acking, Listing, Obeyed, Recorder, Sample, Settling, Setup, Taken, Truth, Watched};
pub use run::{Cluster, CoreGroup, Crash, Demands, Direction, Fault, Feeder, Host, Process, Run, VERSION};
pub use tally::{Entry, Tally, is_traced, trace_one_in};

/// Microseconds: on a host's monotonic clock in a file, and since the scenario's start in a [`Record`].
pub type Micros = i64;

pub const MILLISECOND: Micros = 1000;
pub const SECOND: Micros = 1_000_000;
