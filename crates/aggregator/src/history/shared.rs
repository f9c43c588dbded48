//! The two files that all regions share. Each is a value in postcard, and a CRC-32C of that.

use std::io;

use bytes::Bytes;
use nordlicht_core::disk::Disk;
use nordlicht_core::message::history::Absences;
use nordlicht_core::ranges::merged;
use nordlicht_wire::{RegionId, Window};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::files::replace_file;
use super::format;
use crate::window::chunk::Chunk;

/// The newest parts of the command logs, which are saved five times a second.
pub const JOURNAL: &str = "journal.windows";
/// Why each region lacks the windows that it does.
pub const ABSENCES: &str = "absences.windows";

pub fn write_journal<'a>(
    disk: &dyn Disk,
    logs: impl Iterator<Item = (RegionId, &'a Chunk)>,
) -> io::Result<()> {
    let files = Vec::from_iter(logs.map(|(region, chunk)| (region, Bytes::from(format::encode(chunk)))));
    write(disk, JOURNAL, &files)
}

/// `None` if it is damaged. The command log then shows a gap, until a controller or the other owner fills it.
pub fn decode_journal(bytes: &[u8]) -> Option<Vec<(RegionId, Chunk)>> {
    let files: Vec<(RegionId, Bytes)> = decode(bytes)?;
    files.into_iter().map(|(region, file)| Some((region, format::decode(&file).ok()?))).collect()
}

pub fn write_absences(disk: &dyn Disk, regions: &[(RegionId, Absences)]) -> io::Result<()> {
    let times = Vec::from_iter(regions.iter().map(|(region, it)| (region, &it.off, it.deleted_until)));
    let grounds = Vec::from_iter(regions.iter().map(|(_, it)| (&it.files, it.sealed_until)));
    write(disk, ABSENCES, &(times, grounds))
}

/// `None` if it is damaged. The times are then unknown, until the catalogue or the other owner explains them.
pub fn decode_absences(bytes: &[u8]) -> Option<Vec<(RegionId, Absences)>> {
    type Times = Vec<(RegionId, Vec<(Window, Window)>, [Window; 3])>;
    // The file may end before the grounds.
    let (times, grounds): (Times, Vec<_>) = decode(bytes).or_else(|| Some((decode(bytes)?, Vec::new())))?;
    let mut grounds = grounds.into_iter();
    let join = |(region, off, deleted_until)| {
        let (files, sealed_until) = grounds.next().unwrap_or_default();
        (region, Absences { off: merged(off), deleted_until, files, sealed_until })
    };
    Some(times.into_iter().map(join).collect())
}

fn write(disk: &dyn Disk, name: &str, value: &impl Serialize) -> io::Result<()> {
    let mut bytes = postcard::to_stdvec(value).expect("plain data always encodes");
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    replace_file(disk, name, &bytes)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (body, _) =
        bytes.split_last_chunk().filter(|(body, sum)| crc32c::crc32c(body).to_le_bytes() == **sum)?;
    postcard::from_bytes(body).ok()
}

#[cfg(test)]
mod tests {
    use nordlicht_core::disk::MemoryDisk;

    use super::super::files::read_file;
    use super::*;

    #[test]
    fn absences_without_their_grounds_are_read() {
        let (disk, off) = (MemoryDisk::new(), vec![(Window(3), Window(9))]);
        write(&disk, ABSENCES, &vec![(7 as RegionId, &off, [Window(2); 3])]).unwrap();
        let absences = Absences { off, deleted_until: [Window(2); 3], ..Absences::default() };
        assert_eq!(decode_absences(&read_file(&disk, ABSENCES).unwrap()), Some(vec![(7, absences)]));
    }
}
