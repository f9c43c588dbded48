//! One device against scripted servers.

mod acks;
mod batches;
mod bench;
mod bypass;
mod carried;
mod greetings;
mod headroom;
mod nonces;
mod orders;
mod plain;
mod readings;
mod schedules;
mod series;
mod stops;
mod tickets;
mod votes;
