//! The running index: what the open segment has committed so far. It tells whose blocks damaged bytes were.
//!
//! The log needs none of it, so it may lag, lack records or be missing, and no error here stops a commit.

use std::io;
use std::ops::Range;

use nordlicht_core::disk::{Disk, DiskFile};

use super::SegmentId;
use super::index::{self, Entry};
use super::segment::Source;

/// Each segment starts it over. A record is a length in 4 bytes, and an index of one commit's blocks.
const NAME: &str = "readings.running";

pub struct RunningIndex {
    segment: SegmentId,
    file: Box<dyn DiskFile>,
    size: u64,
    is_synced: bool,
}

impl RunningIndex {
    /// The caller syncs the folder.
    pub fn begin(disk: &dyn Disk, segment: SegmentId) -> io::Result<Self> {
        let file = disk.create(NAME)?;
        file.set_size(0)?;
        Ok(Self { segment, file, size: 0, is_synced: false })
    }

    /// The blocks must be fsynced.
    pub fn add(&mut self, entries: &[Entry]) {
        let body = index::encode(self.segment, entries);
        let record = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
        if self.file.write_all_at(&record, self.size).is_ok() {
            (self.size, self.is_synced) = (self.size + record.len() as u64, false);
        }
    }

    pub fn sync(&mut self) {
        self.is_synced = self.is_synced || self.file.sync().is_ok();
    }
}

/// What the running index knows of one segment, in its order.
#[derive(Default)]
pub struct Committed(Vec<Entry>);

impl Committed {
    /// It is empty if the index contradicts the blocks that were `found`, as one of another log would.
    pub fn load(disk: &dyn Disk, segment: SegmentId, found: &[Entry]) -> io::Result<Self> {
        let source = Source::named(disk, NAME)?;
        let (bytes, mut listed) = (source.read(0, source.size)?, Vec::<Entry>::new());
        let mut rest = &bytes[..];
        while let Some((len, body)) = rest.split_first_chunk() {
            let record =
                body.get(..u32::from_le_bytes(*len) as usize).filter(|it| it.starts_with(&index::MAGIC));
            match record.and_then(|record| Some((index::decode(segment, record).ok()?.0, record.len()))) {
                Some((entries, len)) => {
                    listed.extend(entries);
                    rest = &body[len..];
                }
                // After damage, the next record may start at any byte.
                None => rest = &rest[1..],
            }
        }
        let fits = |entry: &Entry| {
            let next = found.get(found.partition_point(|it| it.end() <= entry.offset.into()));
            next.is_none_or(|it| entry.lists(it) || entry.end() <= it.offset.into())
        };
        let is_sound = listed.is_sorted_by(|a, b| a.end() <= b.offset.into()) && listed.iter().all(fits);
        Ok(if is_sound { Self(listed) } else { Self::default() })
    }

    /// The segment has been at least this long.
    pub fn end(&self) -> u64 {
        self.0.last().map_or(0, Entry::end)
    }

    /// None unless it knows every byte of the stretch.
    pub fn blocks_in(&self, stretch: &Range<u64>) -> Option<&[Entry]> {
        let [first, end] =
            [stretch.start, stretch.end].map(|at| self.0.partition_point(|it| u64::from(it.offset) < at));
        let blocks = &self.0[first..end];
        let bytes: u64 = blocks.iter().map(|it| u64::from(it.len)).sum();
        (blocks.last()?.end() == stretch.end && bytes == stretch.end - stretch.start).then_some(blocks)
    }
}
