//! Dropping the part of the log that has been sealed.

use std::io;

use nordlicht_wire::Window;

use super::catalog::Shared;
use super::names::Name;
use super::{SegmentId, unless_missing};
use crate::Span;

/// Removing a large file takes milliseconds, for which commits wait.
const DELETIONS_PER_CALL: usize = 8;
/// Segments go in order, so that a gap in their numbers shows a loss, unless so many wait behind one that is kept.
const MOST_WAITING: usize = 64;

/// Keeps the log's mark: an empty file whose name says where the log starts, and the highest segment deleted.
#[derive(Default)]
pub struct Trimmer {
    pub mark: Option<(SegmentId, Window)>,
    /// Files that are no longer part of the log. They go once the mark is durable.
    pub leftovers: Vec<Name>,
    /// The mark is to pass this segment, which is lost.
    pub written_off: SegmentId,
    synced: bool,
}

impl Trimmer {
    pub fn trim(&mut self, shared: &Shared, open: Option<SegmentId>, before: Window) -> io::Result<()> {
        let before = {
            // Readers must stop looking for the files first, or they would take their absence for damage.
            let mut catalog = shared.lock();
            catalog.trimmed = catalog.trimmed.max(Span::of(before));
            let mut victims = catalog.wholly_before(catalog.trimmed);
            victims.retain(|id| Some(*id) != open);
            let mut unmarked = catalog.segments.keys().filter(|id| **id > self.mark.unwrap_or_default().0);
            if let Some(kept) = unmarked.find(|id| victims.binary_search(id).is_err()) {
                let before = victims.partition_point(|id| id < kept);
                victims.truncate(if victims.len() - before > MOST_WAITING { usize::MAX } else { before });
            }
            for id in victims.into_iter().take(DELETIONS_PER_CALL) {
                self.leftovers.extend(catalog.remove(id).and_then(|segment| segment.index_name));
                self.leftovers.push(Name::Segment(id));
            }
            catalog.trimmed.windows().start
        };
        let segment =
            |name: &Name| if let Name::Segment(id) | Name::Deleted(id, _) = name { Some(*id) } else { None };
        let doomed =
            self.leftovers.iter().filter(|name| segment(name).is_some()).max_by_key(|name| segment(name));
        let old = self.mark.unwrap_or_default();
        let new = (old.0.max(self.written_off).max(doomed.and_then(segment).unwrap_or(0)), before);

        let (disk, name) = (&shared.disk, Name::Trimmed(new.0, new.1).to_string());
        if new != old {
            // A renaming needs no free space.
            let source = self.mark.map(|(id, window)| Name::Trimmed(id, window)).or(doomed.cloned());
            source.map_or(Ok(()), |source| unless_missing(disk.rename(&source.to_string(), &name)))?;
            (self.mark, self.synced) = (Some(new), false);
        }
        if !self.synced && self.mark.is_some() {
            let file = disk.create(&name)?;
            disk.sync_folder()?;
            file.set_size(0)?;
            self.synced = true;
        }
        while let Some(name) = self.leftovers.last() {
            unless_missing(disk.remove(&name.to_string()))?;
            self.leftovers.pop();
            if self.leftovers.is_empty() {
                disk.sync_folder()?;
            }
        }
        Ok(())
    }
}
