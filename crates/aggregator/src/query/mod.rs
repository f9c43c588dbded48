//! Answers from snapshots of memory and from history, and whom to ask for them.

pub(crate) mod access;
pub(crate) mod asking;
pub(crate) mod consequences;
pub(crate) mod health;
pub(crate) mod in_force;
mod key_change;
pub(crate) mod marks;
mod obstacles;
mod products;
mod question;
pub(crate) mod reader;
pub(crate) mod silence;
mod slow;
pub(crate) mod sources;
mod spare;
mod status;
mod survival;
pub(crate) mod unknown;
pub(crate) mod view;

pub use question::*;
