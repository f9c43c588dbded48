//! The rules by which entries of earlier formats are applied, and what the states of those formats lack.

pub mod holders;
pub mod precedence;
pub mod seatings;
pub mod upgrade;
