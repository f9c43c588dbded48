//! Dropping the part of the log that has been sealed.

use std::io;

use nordlicht_core::disk::Disk;
use nordlicht_core::ranges::merged;
use nordlicht_wire::Window;

use super::catalog::Shared;
use super::names::Name;
use super::{SegmentId, unless_missing};
use crate::Span;

/// Removing a large file takes milliseconds, for which commits wait.
const DELETIONS_PER_CALL: usize = 8;

/// Runs of segments, each as its first id and the one after its last.
pub type Runs = Vec<(u64, u64)>;

/// Keeps the records of what the log is without: empty files whose names say where it starts, and exactly which
/// segments have gone. So any other segment that is missing has been lost.
pub struct Trimmer {
    /// The first run begins at 0, which no segment has.
    gone: Runs,
    /// The records that exist, and whether each is known to be durable and empty.
    records: Vec<(Name, bool)>,
    /// Files that are no longer part of the log. They go once the records are durable.
    pub leftovers: Vec<Name>,
}

impl Trimmer {
    /// From a folder's `names`, in their order. Also returns where the log starts.
    pub fn load(names: &[Name]) -> (Self, Option<Window>) {
        let gone = merged(names.iter().filter_map(Name::gone).chain([(0, 1)]));
        let mark = names.iter().rfind(|it| matches!(it, Name::Trimmed(..)));
        let all = names.iter().filter(|it| it.gone().is_some()).cloned();
        let (records, leftovers): (Vec<_>, _) =
            all.partition(|it| Some(it) == mark || matches!(it, Name::Dropped(..)));
        let start = if let Some(Name::Trimmed(_, window)) = mark { Some(*window) } else { None };
        (Self { gone, records: records.into_iter().map(|it| (it, false)).collect(), leftovers }, start)
    }

    pub fn is_gone(&self, id: SegmentId) -> bool {
        self.gone.iter().any(|&(first, end)| (first..end).contains(&id.into()))
    }

    /// The segments that have neither gone nor are among these. Segments are numbered without gaps.
    pub fn gaps(&self, present: impl Iterator<Item = SegmentId>) -> Runs {
        let known = merged(present.map(run_of).chain(self.gone.iter().copied()));
        known.windows(2).map(|pair| (pair[0].1, pair[1].0)).collect()
    }

    /// The next trim records that these segments have gone.
    pub fn write_off(&mut self, runs: impl IntoIterator<Item = (u64, u64)>) {
        self.gone = merged(self.gone.drain(..).chain(runs));
    }

    pub fn trim(&mut self, shared: &Shared, open: Option<SegmentId>, before: Window) -> io::Result<()> {
        let before = {
            // Readers must stop looking for the files first, or they would take their absence for damage.
            let mut catalog = shared.lock();
            catalog.trimmed = catalog.trimmed.max(Span::of(before));
            let victims = catalog.wholly_before(catalog.trimmed).into_iter().filter(|id| Some(*id) != open);
            for id in victims.take(DELETIONS_PER_CALL) {
                self.leftovers.extend(catalog.remove(id).and_then(|segment| segment.index_name));
                self.leftovers.push(Name::Segment(id));
                self.write_off([run_of(id)]);
            }
            catalog.trimmed.windows().start
        };
        let (disk, last) = (&*shared.disk, |end: u64| (end - 1) as SegmentId);
        // The mark is first, since no segment may go while the log claims its time.
        let mark = Some(Name::Trimmed(last(self.gone[0].1), before))
            .filter(|it| !self.records.is_empty() || *it != Name::Trimmed(0, Window(0)));
        let holes = self.gone[1..].iter().map(|&(first, end)| Name::Dropped(first as SegmentId, last(end)));
        let (wanted, mut outcome) = (Vec::from_iter(mark.into_iter().chain(holes)), Ok(()));
        for name in &wanted {
            match self.record(disk, name) {
                // No file waits for the record of a lost segment, and a full disk needs the others deleted.
                Err(error) if matches!(name, Name::Dropped(..)) && self.source_for(name).is_none() => {
                    outcome = Err(error);
                }
                other => other?,
            }
        }
        self.leftovers.extend(self.records.extract_if(.., |it| !wanted.contains(&it.0)).map(|it| it.0));
        while let Some(name) = self.leftovers.last() {
            unless_missing(disk.remove(&name.to_string()))?;
            self.leftovers.pop();
            if self.leftovers.is_empty() {
                disk.sync_folder()?;
            }
        }
        outcome
    }

    fn record(&mut self, disk: &dyn Disk, name: &Name) -> io::Result<()> {
        if self.records.contains(&(name.clone(), true)) {
            return Ok(());
        }
        // A renaming needs no free space.
        if let Some(source) = self.source_for(name).filter(|source| source != name) {
            unless_missing(disk.rename(&source.to_string(), &name.to_string()))?;
            self.records.retain(|it| it.0 != source);
            self.records.push((name.clone(), false));
        }
        let file = disk.create(&name.to_string())?;
        disk.sync_folder()?;
        file.set_size(0)?;
        self.records.retain(|it| it.0 != *name);
        self.records.push((name.clone(), true));
        Ok(())
    }

    /// A file that this record makes needless. Any index will do for a log's first mark, since it can be rebuilt.
    fn source_for(&self, record: &Name) -> Option<Name> {
        let (first, end) = record.gone()?;
        let is_replaced = |name: &&Name| match (name, record) {
            (Name::Index(..), _) | (Name::Dropped(..), Name::Trimmed(..)) => false,
            (name, _) => (first..end).contains(&name.segment().into()),
        };
        let records = || self.records.iter().map(|it| &it.0);
        let index = |name: &&Name| matches!((name, record), (Name::Index(..), Name::Trimmed(..)));
        let found = records().find(|it| *it == record).or(records().find(is_replaced));
        let left = || self.leftovers.iter().rev();
        found.or(left().find(is_replaced)).or(left().find(index)).cloned()
    }
}

fn run_of(id: SegmentId) -> (u64, u64) {
    (id.into(), u64::from(id) + 1)
}
