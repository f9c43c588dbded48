//! The newest parts of all regions' command logs, in one file, since they are saved five times a second.

use std::io;

use bytes::Bytes;
use nordlicht_core::disk::Disk;
use nordlicht_wire::RegionId;

use super::files::{read_file, replace_file};
use super::format;
use crate::chunk::Chunk;

pub const NAME: &str = "journal.windows";

/// Chunks with their regions in postcard, and a CRC-32C of that.
pub fn write<'a>(disk: &dyn Disk, logs: impl Iterator<Item = (RegionId, &'a Chunk)>) -> io::Result<()> {
    let files = Vec::from_iter(logs.map(|(region, chunk)| (region, Bytes::from(format::encode(chunk)))));
    let mut bytes = postcard::to_stdvec(&files).expect("plain data always encodes");
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    replace_file(disk, NAME, &bytes)
}

/// `None` if it is damaged. The command log then shows a gap, until a controller or the other owner fills it.
pub fn read(disk: &dyn Disk) -> Option<Vec<(RegionId, Chunk)>> {
    let bytes = read_file(disk, NAME).ok()?;
    let (body, _) =
        bytes.split_last_chunk().filter(|(body, sum)| crc32c::crc32c(body).to_le_bytes() == **sum)?;
    let files: Vec<(RegionId, Bytes)> = postcard::from_bytes(body).ok()?;
    files.into_iter().map(|(region, file)| Some((region, format::decode(&file).ok()?))).collect()
}
