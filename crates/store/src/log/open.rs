//! Finding out what a folder holds after a restart. It needs no space, so it works on a full disk.

use std::io;
use std::sync::Arc;

use nordlicht_core::disk::Disk;

use super::SegmentId;
use super::catalog::{Catalog, Segment, Shared};
use super::names::Name;
use super::segment::Source;
use super::trim::Trimmer;
use crate::Span;

/// Power cuts and dying disks damage the newest data first, and it is the data that acks still depend on.
const VERIFIED_AT_OPEN: u64 = 256 << 20;

pub struct Recovered {
    pub shared: Shared,
    /// The newest segment that there has been, and the end of its last intact block.
    pub end: (SegmentId, u32),
    pub trimmer: Trimmer,
    /// Segments that could not be settled for lack of space. No commit succeeds until they are.
    pub doubtful: Vec<SegmentId>,
}

pub fn recover(disk: Arc<dyn Disk>) -> io::Result<Recovered> {
    let names = Name::list(&*disk)?;
    let mut catalog = Catalog::default();
    for name in &names {
        if let Name::Segment(id) = name {
            catalog.segments.insert(*id, Segment::default());
        }
    }
    let mut last_id = 0;
    let mut trimmer = Trimmer::default();
    for name in names {
        let (Name::Segment(id) | Name::Index(id, ..) | Name::Deleted(id, _) | Name::Trimmed(id, _)) = name;
        last_id = last_id.max(id);
        match (&name, catalog.segments.get_mut(&id)) {
            (Name::Segment(_), _) => {}
            (Name::Index(_, spans, bytes), Some(segment)) => {
                *segment = Segment::indexed(name.clone(), spans.clone(), *bytes);
            }
            (&Name::Trimmed(id, window), _) => {
                trimmer.leftovers.extend(trimmer.mark.map(|(id, window)| Name::Trimmed(id, window)));
                (trimmer.mark, catalog.trimmed) = (Some((id, window)), Span::of(window));
            }
            _ => trimmer.leftovers.push(name),
        }
    }

    let shared = Shared::new(disk, catalog);
    let doubtful = verify_newest(&shared)?;
    let deleted = trimmer.leftovers.iter().any(|name| matches!(name, Name::Deleted(id, _) if *id == last_id));
    let deleted = deleted || trimmer.mark.is_some_and(|(id, _)| id > 0 && id == last_id);
    let intact = shared.entries(last_id)?.last().map_or(0, |entry| entry.end() as u32);
    Ok(Recovered { shared, end: (last_id, if deleted { u32::MAX } else { intact }), trimmer, doubtful })
}

/// Checks the newest blocks, and all in segments that have no index. Returns the doubtful segments.
fn verify_newest(shared: &Shared) -> io::Result<Vec<SegmentId>> {
    let newest_first: Vec<_> = (shared.lock().segments.iter().rev())
        .map(|(id, segment)| (*id, segment.index_name.is_some().then_some(segment.bytes)))
        .collect();
    let (mut verified, mut doubtful) = (0, Vec::new());
    for (id, indexed_bytes) in newest_first {
        match indexed_bytes {
            Some(_) if verified >= VERIFIED_AT_OPEN => {}
            Some(bytes) => {
                shared.read(id, &shared.entries(id)?, drop)?;
                let size = Source::open(&*shared.disk, &Name::Segment(id))?.size;
                shared.lock().segments.entry(id).and_modify(|segment| segment.present = size);
                // Each file costs a seek, however small it is.
                verified += bytes.max(1 << 20);
            }
            None => {
                // If only the process died, its last writes can be read but may not be on the disk.
                let source = Source::open(&*shared.disk, &Name::Segment(id))?;
                match shared.disk.sync_folder().and(source.settle()) {
                    Ok(()) => {}
                    Err(error) if is_full(&error) => doubtful.push(id),
                    Err(error) => return Err(error),
                }
                shared.entries(id)?;
                shared.lock().extend(id, &[], source.size);
                verified += source.size;
            }
        }
    }
    Ok(doubtful)
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
