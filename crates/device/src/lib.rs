//! The logic of one device, for firmware and for the simulator. It owns no socket, clock or heap.
//!
//! Firmware calls [`Device::wake`] at [`Device::next_wake`], passes each datagram to [`Device::receive`],
//! and drives its hardware from [`Device::order`]. It calls [`Device::set_claim`] when its headroom changes.
//! It keeps three things in flash: a boot count, raised and saved before each [`Device::boot`], the newest list of
//! [`CommandKeys`], and the last [`Stop`].

#![no_std]

#[cfg(feature = "alloc")]
extern crate alloc;

mod backlog;
mod clocks;
mod command_keys;
mod device;
mod fallback;
mod greeter;
mod holding;
mod host;
mod orders;
mod port_watch;
mod schedule;
mod series;
mod stop;
mod terms;
mod tickets;
mod time;

pub use backlog::{Backlog, Held};
pub use command_keys::{CommandKeys, Withdrawn};
pub use device::{Chores, Contacts, Device, LONGEST_FRAME, PlainWake, Provision, Reported};
pub use fallback::{Fallback, Lane};
pub use host::{Event, Host, NewKeys, Path};
pub use orders::{Ignored, Order};
pub use port_watch::PortWatch;
pub use series::Series;
pub use stop::Stop;
pub use terms::Terms;
pub use time::DeviceTime;
