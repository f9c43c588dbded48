//! The drill's own readings that have left the gateways for the archive.

use std::io;

use nordlicht_core::catalogue::ARCHIVE;
use nordlicht_store::{Archive, Row, SealedFile};
use nordlicht_wire::{FeederId, Window};

use super::Log;

/// The archive counts as two copies in two sites, so the record lists it as two gateways in a row.
pub const COPIES: [u16; 2] = [ARCHIVE - 1, ARCHIVE];

/// Passes over the files of the past, and those that two gateways still have, which are judged by their disks.
pub fn for_each_block(
    archive: &Archive,
    logs: &[Log],
    past_until: Window,
    mut take: impl FnMut(FeederId, &[Row]),
) -> io::Result<()> {
    for (id, bytes) in Archive::files(&archive.0.objects("")?) {
        let has_it = |log: &&Log| log.files.keys().any(|name| SealedFile::named(name) == Some((id, bytes)));
        if id.until > past_until && logs.iter().filter(has_it).count() < 2 {
            archive.file(id, bytes)?.for_each_block(&mut take)?;
        }
    }
    Ok(())
}
