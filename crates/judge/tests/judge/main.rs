//! A staged drill whose right figures are known, spoilt in one way at a time.

mod allowances;
mod figures;
mod frequency;
mod stage;
mod violations;
