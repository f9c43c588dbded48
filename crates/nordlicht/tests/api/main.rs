//! The HTTP API and its subcommands, on real clusters.

mod access;
mod alerts;
mod cluster;
#[path = "../common/mod.rs"]
mod common;
mod copies;
mod crowds;
mod cut_off;
mod devices;
mod large_enrolment;
mod orders;
mod power;
mod precedence;
mod tokens;
mod viewers;
mod windows;
