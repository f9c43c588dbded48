//! All that a gateway holds: its log and its sealed files.

use nordlicht_store::{Reader, Sealed};

/// All that a gateway has on its disk, for any thread to read.
#[derive(Clone)]
pub struct Stored {
    pub log: Reader,
    pub sealed: Sealed,
}

impl Stored {
    /// The blocks of the log and the sealed files that have been found damaged, or sound again, since the start.
    pub fn damaged(&self) -> u64 {
        self.log.damaged() + self.sealed.changes()
    }
}
