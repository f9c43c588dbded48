//! What the disks held, against which the cluster's claims are judged.

use std::collections::BTreeSet;

use nordlicht_record::Micros;
use nordlicht_wire::FeederId;

/// Some acked readings that have the same holders.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Held {
    pub feeders: Vec<FeederId>,
    /// Each gateway that may have held them on its disk: from when, and until when.
    pub holders: Vec<(u16, Micros, Micros)>,
    pub acked: Micros,
}

/// What the disks showed after the run.
pub struct Evidence {
    pub held: Vec<Held>,
    /// The feeders of which some acked reading was on no disk that could be read.
    pub incomplete: BTreeSet<FeederId>,
}
