//! Sockets, clocks, disks and configuration under every role.

pub mod cli;
