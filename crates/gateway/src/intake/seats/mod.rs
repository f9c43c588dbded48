//! Whose a seat is, and what to answer if a frame's seat isn't its device's or this gateway's.

pub mod borrowed;
pub mod misseated;
pub mod strays;
pub mod vouching;
