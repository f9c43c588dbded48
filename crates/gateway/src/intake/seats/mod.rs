//! Whose a seat is, and what to answer if a frame's seat isn't its device's or this gateway's.

pub mod misseated;
pub mod overstays;
pub mod strays;
pub mod vouching;

use std::collections::VecDeque;

use nordlicht_wire::FeederId;

/// What a gateway knows of seats beside their tables.
#[derive(Default)]
pub struct Seating {
    /// The feeders whose intakes lack their newest table. Their keys are derived a feeder at a time, between datagrams.
    pub to_enrol: VecDeque<FeederId>,
    pub vouching: vouching::Vouching,
    pub misseated: misseated::Misseated,
    pub overstays: overstays::Overstays,
    pub strays: strays::Strays,
}
