//! Readings of a log that were sealed without it. The sealed files may lack some, so trimming must not destroy them.

use std::io;
use std::ops::Range;

use nordlicht_core::disk::Disk;
use nordlicht_wire::Window;

use crate::Reader;

const PAGE_BYTES: usize = 4 << 20;

/// Copies the log's blocks of `windows` to a durable file, and returns its name. None if there are no such blocks.
pub fn keep(disk: &dyn Disk, log: &Reader, windows: Range<Window>) -> io::Result<Option<String>> {
    let name = format!("readings-{}-{}.kept", windows.start.0, windows.end.0);
    match copy(disk, log, windows, &name) {
        Ok(bytes) => Ok((bytes > 0).then_some(name)),
        Err(error) => {
            // The log still has it all, and the disk may be full.
            disk.remove(&name).ok();
            Err(error)
        }
    }
}

fn copy(disk: &dyn Disk, log: &Reader, windows: Range<Window>, name: &str) -> io::Result<u64> {
    let (mut size, mut cursor) = (0, Some(0));
    while let Some(at) = cursor {
        let page = log.scan(&[], windows.clone(), at, PAGE_BYTES)?;
        let mut bytes = Vec::new();
        page.blocks.iter().for_each(|block| bytes.extend_from_slice(block.bytes()));
        if !bytes.is_empty() {
            let file = disk.create(name)?;
            file.write_all_at(&bytes, size)?;
            file.sync()?;
        }
        (size, cursor) = (size + bytes.len() as u64, page.next);
    }
    if size > 0 {
        disk.sync_folder()?;
    }
    Ok(size)
}

/// Deletes the files that end by `before`, and returns how many are left.
pub fn expire(disk: &dyn Disk, before: Window) -> io::Result<u64> {
    let until =
        |name: &str| name.strip_prefix("readings-")?.strip_suffix(".kept")?.split_once('-')?.1.parse().ok();
    let mut left = 0;
    for name in disk.list()? {
        match until(&name).map(Window) {
            Some(until) if until <= before => disk.remove(&name)?,
            Some(_) => left += 1,
            None => {}
        }
    }
    Ok(left)
}
