//! Finding out what a folder holds after a restart, and what it should hold and doesn't. It needs no write, so it works
//! on a full or read-only disk.

use std::io;
use std::sync::Arc;

use nordlicht_core::disk::Disk;

use super::SegmentId;
use super::catalog::{Catalog, Segment, Shared};
use super::lineage::Lineage;
use super::names::Name;
use super::segment::Source;
use super::trim::{Runs, Trimmer};
use crate::{Block, Damage, Span};

/// Power cuts and dying disks damage the newest data first, and it is the data that acks still depend on.
const VERIFIED_AT_OPEN: u64 = 256 << 20;

pub struct Recovered {
    pub shared: Shared,
    /// The newest segment that there has been, and how far it is intact.
    pub end: (SegmentId, u32),
    /// That segment goes on with bytes that are no whole block.
    pub is_torn: bool,
    pub lineage: Lineage,
    pub trimmer: Trimmer,
    /// The segments that are missing with their indexes.
    pub gaps: Runs,
    /// Segments that could not be settled, since the disk takes no writes. No commit succeeds until they are.
    pub doubtful: Vec<SegmentId>,
}

pub fn recover(disk: Arc<dyn Disk>) -> io::Result<Recovered> {
    let (names, lineage) = (Name::list(&*disk)?, Lineage::load(&*disk)?);
    refuse_later_format(&*disk, &names)?;
    let (mut catalog, (mut trimmer, start)) = (Catalog::default(), Trimmer::load(&names));
    catalog.trimmed = start.map(Span::of).unwrap_or_default();
    let last_id = names.iter().map(Name::segment).max().unwrap_or(0);
    let segments = names.iter().filter(|it| matches!(it, Name::Segment(_)));
    catalog.segments.extend(segments.map(|it| (it.segment(), Segment::default())));
    let by_retention = names.iter().filter(|it| matches!(it, Name::Deleted(..))).map(Name::segment).max();
    for name in names {
        let Name::Index(id, ref spans, bytes) = name else { continue };
        let is_needed = !trimmer.is_gone(id) || spans.end > catalog.trimmed && Some(id) > by_retention;
        if is_needed || catalog.segments.contains_key(&id) {
            let segment = Segment::indexed(name.clone(), spans.clone(), bytes);
            trimmer.leftovers.extend(catalog.segments.insert(id, segment).and_then(|old| old.index_name));
        } else {
            trimmer.leftovers.push(name);
        }
    }
    // A folder that has never had a reading has nothing to keep apart from those to come.
    if last_id == 0 && start.is_some() && !has_sealed_files(&*disk)? {
        catalog.trimmed = Span::default();
    }
    let gaps = trimmer.gaps(catalog.segments.keys().copied());
    for (first, _) in &gaps {
        tracing::error!(file = %Name::Segment(*first as SegmentId), "a file of the log is missing");
        catalog.damaged += 1;
    }
    catalog.note_runs(lineage.ends().map(|end| end.position), last_id);

    let shared = Shared::new(disk, catalog);
    let was_open = shared.lock().segments.get(&last_id).is_some_and(|it| it.index_name.is_none());
    check_sizes(&shared)?;
    let doubtful = verify_newest(&shared)?;
    let intact = shared.entries(last_id)?.last().map_or(0, |entry| entry.end() as u32);
    let torn_from = shared.lock().segments.get(&last_id).and_then(|it| it.torn_from).filter(|_| was_open);
    let end = if last_id > 0 && trimmer.is_gone(last_id) {
        u32::MAX
    } else {
        torn_from.unwrap_or(intact).min(intact)
    };
    Ok(Recovered {
        shared,
        end: (last_id, end),
        is_torn: torn_from.is_some(),
        lineage,
        trimmer,
        gaps,
        doubtful,
    })
}

/// A later release's blocks would pass for a torn end, and be given up. They are in the newest segments, since each
/// run starts its own. Damage can change the format that one block names, so it takes two that agree.
fn refuse_later_format(disk: &dyn Disk, names: &[Name]) -> io::Result<()> {
    let mut named = None;
    for name in names.iter().rev().filter(|it| matches!(it, Name::Segment(_))) {
        let (source, mut offset) = (Source::open(disk, name)?, 0);
        while let Some((format, len)) = Block::later_format(&source.read(offset, Block::PREFIX as u64)?)
            && Block::passes_checksum(&source.read(offset, len)?)
        {
            if named.replace(format) == Some(format) {
                return Err(io::Error::other(Damage::Version(format)));
            }
            offset += len;
        }
        if Block::stated_len(&source.read(offset, Block::PREFIX as u64)?).is_ok() {
            break;
        }
    }
    Ok(())
}

fn has_sealed_files(disk: &dyn Disk) -> io::Result<bool> {
    let mut found = false;
    disk.for_each_name(&mut |name| found |= name.ends_with(".sealed") || name.ends_with(".damaged"))?;
    Ok(found)
}

/// Drops the blocks that lie beyond the end of their file, or whose file is missing.
fn check_sizes(shared: &Shared) -> io::Result<()> {
    let indexed: Vec<_> = (shared.lock().segments.iter())
        .filter(|(_, segment)| segment.index_name.is_some())
        .map(|(id, segment)| (*id, segment.bytes, segment.bounds().is_none()))
        .collect();
    for (id, bytes, seems_empty) in indexed {
        let size = Source::open(&*shared.disk, &Name::Segment(id))?.size;
        shared.lock().segments.entry(id).and_modify(|segment| segment.present = size);
        // A release that can't read a segment's blocks names its index as if it had none.
        if size < bytes || seems_empty && size > 0 {
            let entries = shared.entries(id)?;
            let cut = Vec::from_iter(entries.iter().filter(|it| it.end() > size).map(|it| it.offset));
            if !cut.is_empty() {
                shared.forget(id, &cut)?;
            }
        }
    }
    Ok(())
}

/// Checks the newest blocks, and all in segments that have no index. Returns the doubtful segments.
fn verify_newest(shared: &Shared) -> io::Result<Vec<SegmentId>> {
    let newest_first: Vec<_> = (shared.lock().segments.iter().rev())
        .map(|(id, segment)| (*id, segment.index_name.is_some().then_some(segment.bytes)))
        .collect();
    let (mut verified, mut doubtful) = (0, Vec::new());
    let verify = |(id, indexed_bytes): (SegmentId, Option<u64>)| {
        match indexed_bytes {
            Some(_) if verified >= VERIFIED_AT_OPEN => {}
            Some(bytes) => {
                // Each file costs a seek, however small it is.
                verified += bytes.max(1 << 20);
                shared.read(id, &shared.entries(id)?, drop)?;
            }
            None => {
                // If only the process died, its last writes can be read but may not be on the disk.
                let source = Source::open(&*shared.disk, &Name::Segment(id))?;
                match shared.disk.sync_folder().and(source.settle()) {
                    Ok(()) => {}
                    Err(error) if takes_no_writes(&error) => doubtful.push(id),
                    Err(error) => return Err(error),
                }
                shared.entries(id)?;
                shared.lock().extend(id, &[], source.size);
                verified += source.size;
            }
        }
        Ok(())
    };
    // An error spares no other segment its turn, so that all bad sectors are proven at the same time.
    newest_first.into_iter().map(verify).fold(Ok(()), Result::and)?;
    Ok(doubtful)
}

fn takes_no_writes(error: &io::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | ReadOnlyFilesystem)
}
