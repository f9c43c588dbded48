//! How far a run with a past has got.

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{ARCHIVE, Catalogue, File};
use nordlicht_store::Block;
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use crate::constants::WALL_AT_START_US;

pub const START: Window = ClusterTime(WALL_AT_START_US).window();

/// Which parts of the history's upkeep a run has come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reached {
    pub sealed: bool,
    /// A period was sealed while one of its holders was away.
    pub awaited: bool,
    /// A gateway had readings that a sealed period lacked.
    pub supplemented: bool,
    pub copied: bool,
    pub archived: bool,
}

impl Reached {
    pub(crate) fn note(&mut self, before: &Catalogue, after: &Catalogue) {
        self.sealed |=
            before.drafts.iter().any(|(id, sealers)| sealers.len() == 2 && after.file(*id).is_some());
        self.awaited |= after.awaited.values().any(|it| after.files_in(&it.windows()).next().is_some());
        self.supplemented |= after.periods.values().any(|period| period.is_supplemented());
        let gateways = |file: &File| file.holders.iter().filter(|holder| **holder != ARCHIVE).count();
        self.copied |=
            after.files().any(|new| before.file(new.id).is_some_and(|old| gateways(new) > gateways(old)));
        self.archived |= after.files().any(File::is_archived);
    }
}

/// No reading of the run itself is this old.
pub fn is_past(block: &Block) -> bool {
    block.windows().end <= START.minus(HORIZON_WINDOWS)
}
