//! The marks of the delivered windows, on disk. Changes are appended, and count once the cursor names their end.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nordlicht_runtime::files::OWNER_ONLY;
use nordlicht_store::Span;
use nordlicht_wire::RegionId;
use serde::{Deserialize, Serialize};

use super::region::Region;
use crate::follow::cursor::{Cursor, JournalMark};

/// A journal is written anew once it has grown by its first length, and by this.
const LEAST_GROWTH: u64 = 1 << 20;

pub type Regions = BTreeMap<RegionId, Region>;

/// Each replaces earlier ones of its subject.
#[derive(Serialize, Deserialize)]
enum Record {
    Marks { region: RegionId, span: Span, id: u16, marks: Vec<u32> },
    Closed { region: RegionId, spans: Vec<(Span, Span)> },
}

pub struct Journal {
    folder: PathBuf,
    mark: JournalMark,
    /// What its records took when none had been replaced, or 0 if that is unknown.
    first_bytes: u64,
}

impl Journal {
    pub fn open(folder: &Path, cursor: &Cursor) -> Result<(Self, Regions)> {
        let journal = Self { folder: folder.to_owned(), mark: cursor.journal, first_bytes: 0 };
        let path = journal.path(journal.mark.number);
        let failure =
            || format!("{} is damaged, or doesn't go with its cursor. {}", path.display(), cursor.advice());
        let bytes =
            if journal.mark.bytes == 0 { Vec::new() } else { fs::read(&path).with_context(failure)? };
        let bytes =
            bytes.get(..journal.mark.bytes as usize).filter(|it| crc32c::crc32c(it) == journal.mark.checksum);
        Ok((journal, bytes.and_then(replay).with_context(failure)?))
    }

    /// Two names take turns, so that a crash leaves no third file behind.
    fn path(&self, number: u64) -> PathBuf {
        self.folder.join(format!("revisions-{}", number % 2))
    }

    /// Saves what has changed. The cursor is to have the mark that it returns.
    pub fn write(&mut self, regions: &mut Regions) -> Result<JournalMark> {
        let is_anew = self.mark.bytes > 2 * self.first_bytes + LEAST_GROWTH;
        let mut bytes = Vec::new();
        for (&region, Region { open, closed, changed, has_closed, .. }) in regions.iter_mut() {
            let mut changed = std::mem::take(changed);
            if is_anew {
                changed.extend(open.iter().flat_map(|(span, open)| open.marks.keys().map(|id| (*span, *id))));
            }
            for (span, id) in changed {
                if let Some(marks) = open.get(&span).and_then(|open| open.marks.get(&id)) {
                    bytes = postcard::to_extend(
                        &Record::Marks { region, span, id, marks: marks.to_vec() },
                        bytes,
                    )?;
                }
            }
            if std::mem::take(has_closed) || is_anew {
                bytes = postcard::to_extend(&Record::Closed { region, spans: closed.clone() }, bytes)?;
            }
        }
        if is_anew {
            self.mark = JournalMark { number: self.mark.number + 1, ..JournalMark::default() };
            self.first_bytes = bytes.len() as u64;
        }
        if !bytes.is_empty() {
            let (path, mut options) = (self.path(self.mark.number), OpenOptions::new());
            let file = options
                .write(true)
                .create(true)
                .truncate(self.mark.bytes == 0)
                .mode(OWNER_ONLY)
                .open(path)?;
            file.write_all_at(&bytes, self.mark.bytes)?;
            file.sync_data()?;
            if self.mark.bytes == 0 {
                File::open(&self.folder)?.sync_all()?;
            }
            self.mark.bytes += bytes.len() as u64;
            self.mark.checksum = crc32c::crc32c_append(self.mark.checksum, &bytes);
        }
        Ok(self.mark)
    }
}

fn replay(mut bytes: &[u8]) -> Option<Regions> {
    let mut regions = Regions::new();
    while !bytes.is_empty() {
        let record;
        (record, bytes) = postcard::take_from_bytes(bytes).ok()?;
        match record {
            Record::Marks { region, span, id, marks } => {
                let open = regions.entry(region).or_default().open.entry(span).or_default();
                open.marks.insert(id, marks.try_into().ok()?);
            }
            Record::Closed { region, spans } => {
                let region = regions.entry(region).or_default();
                region.open.retain(|span, _| !spans.iter().any(|(from, to)| (from..to).contains(&span)));
                region.closed = spans;
            }
        }
    }
    Some(regions)
}
