//! Columnar, checksummed segments of readings. `crates/store/README.md` has the formats.
//!
//! An [`Encoder`] turns [`Row`]s into a [`Block`], which travels and is stored unchanged. A [`Store`] is one
//! gateway's log of blocks, and a [`Reader`] queries it from other threads. Older readings are in [`Sealed`] files.

mod block;
mod count;
mod legacy;
mod location;
mod log;
pub mod memos;
pub mod past;
mod row;
mod sealed;
mod union;

pub use block::{Block, Cell, Damage, Decoder, Encoder, Plane, seats_of};
pub use count::count;
pub use log::{Gain, Location, Page, Reader, Sought, Store, Summary, locate_blocks, locate_blocks_after};
pub use row::{Row, Span};
pub use sealed::{
    Archive, Bucket, Check, HiddenVersion, Incoming, RawPage, SCRUB_PERIOD, Scrub, Sealed, SealedFile,
    SealedWriter, Sealer, Verifier, is_damage,
};
pub use union::Union;
