//! A window of power as release 0.4 stored it, in records of version 1.

use nordlicht_core::message::power::{ClassPower, FeederPower, Headroom};
use nordlicht_wire::{FeederId, Window};

/// Three counts of eighths, the headroom offered, that of the followers, and the power delivered.
type ClassV1 = ([u32; 3], Headroom, Headroom, i64);
/// After the window: the eighths heard and known, two loads, the headroom of those that overrule, the classes, the
/// feeder's limit, and whether it was stopped.
type FeederV1 = (FeederId, Window, [u32; 2], [i64; 2], Headroom, [ClassV1; 4], (u32, u64), bool);

pub fn upgrade((feeder, window, [_, known_eighths], _, _, classes, ..): FeederV1) -> FeederPower {
    let classes = classes.map(|(_, offered, _, delivered_w)| ClassPower { offered, delivered_w });
    FeederPower { feeder, window, known_eighths, classes }
}
