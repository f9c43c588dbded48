//! The HTTP API and its subcommands, on real clusters.

mod access;
mod alerts;
mod cluster;
mod orders;
mod windows;
