//! A segment's index of version 1, which 0.2 and 0.3 wrote, or of version 4, which 0.4 wrote.

use crate::log::Entry;

/// It may leave out sound blocks that its writer could not read.
const FIRST_VERSION: u8 = 1;

/// How many bytes follow an entry's fingerprint. None for any other version.
pub fn entry_tail(version: u8) -> Option<usize> {
    match version {
        FIRST_VERSION => Some(0),
        4 => Some(4),
        _ => None,
    }
}

/// Today's index, from the entries that an old one has `listed`, and those of the sound blocks `found` in its segment.
/// A listed block that is damaged stays, so that whoever reads it counts it.
pub fn convert(version: u8, mut listed: Vec<Entry>, found: Vec<Entry>) -> Vec<Entry> {
    let mut unlisted = Vec::new();
    for entry in found {
        let next = listed.partition_point(|it| it.end() <= entry.offset.into());
        match listed.get_mut(next).filter(|it| entry.end() > it.offset.into()) {
            Some(old) if old.lists(&entry) => *old = entry,
            None if version == FIRST_VERSION => unlisted.push(entry),
            _ => {}
        }
    }
    listed.extend(unlisted);
    listed.sort_unstable_by_key(|entry| entry.offset);
    listed
}
