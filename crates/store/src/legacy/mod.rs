//! Reads what releases 0.2 to 0.5 have stored, and gives it to the rest of the crate in today's form.
//!
//! Up to 0.4, blocks' fingerprints leave out a reading's time and values, so they are never compared with today's. Sealed
//! files and packed blocks have not changed, and neither have their fingerprints.

pub mod block;
pub mod index;
pub mod inherited;
pub mod replacements;
