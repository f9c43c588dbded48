//! Surpluses: readings that the sealed files have, and that a `final` window lacks.
//!
//! A restore forgets which time was closed, so a log that returns afterwards is sealed into files that are not late. Only
//! the aggregators still know the final counts. They report each surplus, and the catalogue has those windows flagged
//! `late`. `journal/bugs/restore-hides-late-reading.md` has the reasons.

use std::ops::Range;

use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};

use super::{Catalogue, FileId};
use crate::ranges::overlap;

/// With this bit in its tag, an entry of [`Catalogue::late`] flags the file's windows, and leaves the file counted. The
/// file may be the only one of its time, so it must not become late. No file's own tag has the bit.
pub(super) const ONLY_FLAGS: u64 = 1 << 62;
/// A backup's time is closed up to this long before its end, unless sealing was held up.
const UNCLOSED_WINDOWS: u64 = 3 * HORIZON_WINDOWS;

/// A feeder, and a window in which its files have more readings than the final count.
pub type Surplus = (FeederId, Window);

impl Catalogue {
    /// Whether the feeder's files of `windows` may have gained readings since the undone time made those windows final.
    pub fn may_have_surplus(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        let Some(uncompared) = self.uncompared() else { return false };
        if !overlap(&(uncompared.start.minus(UNCLOSED_WINDOWS)..uncompared.end), windows) {
            return false;
        }
        // A supplement that is older than the last restore may still be newer than an earlier one.
        let mut files = self.counted_files(feeder, windows);
        files.next().is_some_and(|it| Window::of_ms(it.id.attempt()) >= uncompared.end)
            || files.next().is_some()
    }

    /// Whether the surplus is in a listed file, and its windows lack the flag `late`.
    pub fn is_unflagged(&self, surplus: Surplus) -> bool {
        self.missing_flag(surplus).is_some()
    }

    pub(super) fn flag_surpluses(&mut self, surpluses: &[Surplus]) {
        for surplus in surpluses {
            let flag = self.missing_flag(*surplus);
            self.late.extend(flag);
        }
    }

    /// The flag goes on the newest file, since a supplement has the fewest other feeders.
    fn missing_flag(&self, (feeder, window): Surplus) -> Option<FileId> {
        let windows = window..window.plus(1);
        let newest = self.counted_files(feeder, &windows).map(|file| file.id).max_by_key(|id| id.tag)?;
        (!self.has_late(&[feeder], &windows)).then_some(FileId { tag: newest.tag | ONLY_FLAGS, ..newest })
    }
}
