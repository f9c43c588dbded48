//! An IEC 60870-5-104 controlled station, which is a client of the cluster's API. `docs/integrate/iec104.md` is the manual.
//!
//! `station` is a state machine without sockets or threads. `server` runs it on TCP or TLS, and `cluster` fetches its
//! values and gives its orders.

mod asdu;
pub mod cli;
mod cluster;
mod link;
mod picture;
mod points;
mod server;
mod station;
