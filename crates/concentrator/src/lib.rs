//! The concentrator: it bundles its devices' frames on the way up, and fans commands out. It holds no key.
//!
//! The simulator embeds [`Bundler`], [`Hellos`], [`Newest`], [`FanOut`] and [`CommandQueue`]. It needs no directory, since it knows where its devices are.

mod bundler;
pub mod cli;
mod directory;
mod driver;
mod fan_out;
mod hellos;
mod queue;
mod regions;
mod repeats;
mod upstream;

pub use bundler::{Bundler, READING_LINGER};
pub use directory::{Barred, Directory};
pub use fan_out::FanOut;
pub use hellos::Hellos;
pub use queue::{CommandQueue, FanOuts};
pub use regions::Regions;
pub use repeats::Newest;

/// The most devices behind one concentrator.
pub const MAX_DEVICES: usize = 2000;
