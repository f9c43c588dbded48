//! A staged drill whose right figures are known, spoilt in one way at a time.

mod allowances;
mod claims;
mod figures;
mod frequency;
mod limits;
mod past;
mod stage;
mod violations;
