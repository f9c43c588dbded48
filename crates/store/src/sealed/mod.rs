//! Sealed files: all the readings of some feeders in some spans, written once and never changed.
//!
//! Equal sets of readings give equal bytes, so two holders seal on their own and then compare their seals.
//! Every job that may take long is done in bounded steps, so that a caller can pace it, or interleave it with others.

mod archive;
mod draft;
mod extras;
mod file;
mod folder;
mod incoming;
mod index;
mod kept;
mod mend;
mod name;
mod retrial;
mod salvage;
mod scan;
mod scrub;
mod verify;
mod walk;
mod write;

use std::io;

pub use archive::{Archive, Bucket, HiddenVersion};
pub use file::SealedFile;
pub use folder::Sealed;
pub(crate) use folder::locate;
pub use incoming::Incoming;
pub use scan::RawPage;
pub use scrub::{SCRUB_PERIOD, Scrub};
pub use verify::{Check, Verifier};
pub use write::{SealedWriter, Sealer};

/// Whether a call failed because a file is missing or its bytes are wrong. Other errors may pass, EIO too.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

impl From<crate::Damage> for io::Error {
    fn from(damage: crate::Damage) -> Self {
        Self::new(io::ErrorKind::InvalidData, damage)
    }
}
