//! The three clocks of a server. Mixing them fails to compile.

mod ageing;

pub use ageing::Ageing;
pub use nordlicht_wire::{ClusterTime, Mono};

/// Microseconds since 1970 on one machine's wall clock, which may step. It only steers cluster time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WallTime(pub u64);
