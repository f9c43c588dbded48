//! One device against scripted servers.

mod bench;
mod greetings;
mod nonces;
mod orders;
mod readings;
