//! What the disks held, against which the cluster's claims are judged.

use std::collections::BTreeSet;
use std::ops::Range;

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

/// A sealed file with former holders. The record doesn't say which feeders it has, but it has no reading that one of
/// its keepers lacks.
pub struct Dropped {
    pub windows: Range<u64>,
    pub keepers: Vec<u16>,
    /// As [`Held::holders`].
    pub former: Vec<(u16, Micros, Micros)>,
}

/// What the disks showed after the run.
pub struct Evidence {
    pub held: Vec<Held>,
    pub dropped: Vec<Dropped>,
    /// The feeders of which some acked reading was on no disk that could be read.
    pub incomplete: BTreeSet<FeederId>,
}
