//! One device against scripted servers.

mod bench;
mod greetings;
mod headroom;
mod nonces;
mod orders;
mod readings;
