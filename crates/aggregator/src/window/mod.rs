//! The windows of a region as they are kept, stored and graded.

pub mod balance;
pub mod certainty;
pub mod chunk;
pub mod doubts;
pub mod layout;
pub mod places;
