//! One device against scripted servers.

mod bench;
mod bypass;
mod greetings;
mod headroom;
mod nonces;
mod orders;
mod readings;
mod stops;
mod tickets;
