//! Looking at a stopped gateway's folder without changing it.

use std::io;
use std::sync::Arc;

use nordlicht_core::disk::Disk;
use nordlicht_wire::Window;

use super::names::Name;
use super::segment::Source;
use crate::Span;
use crate::location::Location;

/// Every intact block: the log's in its order, and then those of the sealed files of the time before it.
/// It reads them all, and believes no index of the log.
pub fn locate_blocks(disk: &dyn Disk) -> io::Result<Vec<Location>> {
    locate_blocks_after(disk, Window(0))
}

/// The same without the sealed files that end by `from`.
pub fn locate_blocks_after(disk: &dyn Disk, from: Window) -> io::Result<Vec<Location>> {
    let mut locations = Vec::new();
    let names = Name::list(disk)?;
    let mark = |name: &Name| if let Name::Trimmed(_, window) = name { Some(Span::of(*window)) } else { None };
    let trimmed = names.iter().filter_map(mark).max().unwrap_or_default();
    for name in names.into_iter().filter(|name| matches!(name, Name::Segment(_))) {
        let file: Arc<str> = name.to_string().into();
        locations.extend(Source::open(disk, &name)?.walk()?.0.into_iter().map(|entry| Location {
            file: file.clone(),
            offset: entry.offset.into(),
            len: entry.len,
            feeder: entry.feeder,
            span: entry.span,
            readings: entry.readings,
        }));
    }
    locations.retain(|location| location.span >= trimmed);
    locations
        .extend(crate::sealed::locate(disk, from)?.into_iter().filter(|location| location.span < trimmed));
    Ok(locations)
}
