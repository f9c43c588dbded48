//! What earlier releases have stored, converted as it is read.

pub mod chunks;
mod split;
