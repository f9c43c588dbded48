//! The concentrator: it bundles its devices' frames on the way up, and fans commands out. It holds no key.
//!
//! The two directions share no state, so a driver can give each its own thread.

mod bundler;
mod fan_out;

pub use bundler::Bundler;
pub use fan_out::FanOut;

/// The most devices behind one concentrator.
pub const MAX_DEVICES: usize = 2000;
