//! Reads what releases 0.2 to 0.4 have stored, and gives it to the rest of the crate in today's form.
//!
//! Their blocks' fingerprints leave out a reading's time and values, so they are never compared with today's. Sealed
//! files and packed blocks have not changed, and neither have their fingerprints.

pub mod block;
pub mod index;
pub mod replacements;
