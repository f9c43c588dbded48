//! Making one copy out of two damaged ones, block by block.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use nordlicht_core::catalogue::FileId;
use nordlicht_core::disk::DiskFile;

use super::SealedFile;
use super::draft::Draft;
use super::index::{FOOTER, Index};
use super::walk::walk;
use crate::log::Source;

const SECTOR: usize = 4096;
/// Up to 256 mixes are tried, of which a wrong one has the right checksum once in 16 million mends.
const MOST_DIFFERENCES: usize = 8;
/// Among many bytes that differ, those this close are taken for one stretch of damage.
const STRETCH_GAP: usize = 64;

/// With zeros for whatever the file lacks or can't give.
pub(super) fn read_leniently(file: &dyn DiskFile, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    let held = &mut bytes[..file.size()?.clamp(range.start, range.end).saturating_sub(range.start) as usize];
    if file.read_exact_at(held, range.start).is_err() {
        for (offset, sector) in (range.start..).step_by(SECTOR).zip(held.chunks_mut(SECTOR)) {
            if file.read_exact_at(sector, offset).is_err() {
                sector.fill(0);
            }
        }
    }
    Ok(bytes)
}

/// Each of two versions of some bytes, and then every way of choosing between them where they differ.
fn mixes<'a>(one: &'a [u8], other: &'a [u8]) -> impl Iterator<Item = Vec<u8>> + 'a {
    let mixed = std::iter::once(()).flat_map(move |()| {
        let places: Vec<usize> = (0..one.len()).filter(|at| one[*at] != other[*at]).collect();
        let gap = if places.len() <= MOST_DIFFERENCES { 0 } else { STRETCH_GAP };
        let stretches = places.chunk_by(|a, b| b - a <= gap).map(|run| run[0]..run[run.len() - 1] + 1);
        let stretches: Vec<_> = stretches.collect();
        let choices = if stretches.len() <= MOST_DIFFERENCES { 1u32 << stretches.len() } else { 1 };
        (1..choices - 1).map(move |choice| {
            let mut mix = one.to_vec();
            for (_, stretch) in (0..).zip(&stretches).filter(|(bit, _)| choice >> bit & 1 == 1) {
                mix[stretch.clone()].copy_from_slice(&other[stretch.clone()]);
            }
            mix
        })
    });
    [one, other].into_iter().map(<[u8]>::to_vec).chain(mixed)
}

/// Puts into `draft` whatever `other` has sound and it has not.
pub(super) fn patch(draft: &mut Draft, other: Box<dyn DiskFile>, id: FileId, size: u64) -> io::Result<()> {
    if patch_by_index(draft, &*other, id, size)? {
        return Ok(());
    }
    walk(
        &Source::of(other)?,
        |entry, bytes| if entry.end() <= size { draft.write(&bytes, entry.offset) } else { Ok(()) },
    )
}

/// Gives `own` what `draft` has sound, in place. Nothing else is overwritten, since what can't be read now may be sound.
pub(super) fn heal(own: &dyn DiskFile, draft: &Draft, id: FileId, size: u64) -> io::Result<()> {
    let give = |bytes: &[u8], offset: u64| match read_leniently(own, offset..offset + bytes.len() as u64)?
        == bytes
    {
        true => Ok(()),
        false => own.write_all_at(bytes, offset),
    };
    let source = Source::of(draft.reopen()?)?;
    own.set_size(size)?;
    if let Ok(file) = SealedFile::open(draft.reopen()?, id) {
        let start = file.index.blocks_end();
        give(&source.read(start, size - start)?, start)?;
    }
    walk(&source, |entry, bytes| give(&bytes, entry.offset))?;
    own.sync()
}

/// False if the two don't give an index.
fn patch_by_index(draft: &mut Draft, other: &dyn DiskFile, id: FileId, size: u64) -> io::Result<bool> {
    let own = draft.reopen()?;
    let both = |range: Range<u64>| -> io::Result<_> {
        Ok((super::file::read(&*own, range.clone())?, read_leniently(other, range)?))
    };
    let Some(footer_at) = size.checked_sub(FOOTER as u64) else { return Ok(false) };
    let (ours, theirs) = both(footer_at..size)?;
    let stated = |bytes: &[u8]| Index::stated_len(*bytes.last_chunk()?).ok();
    let lengths = BTreeSet::from_iter(mixes(&ours, &theirs).filter_map(|footer| stated(&footer)));
    for len in lengths.into_iter().filter(|len| *len <= size) {
        let (ours, theirs) = both(size - len..size)?;
        let decode = |bytes: Vec<u8>| {
            let index = Index::decode(&bytes).ok()?;
            let fits = (index.id, index.blocks_end(), stated(&bytes)) == (id, size - len, Some(len));
            fits.then_some((index, bytes))
        };
        let Some((index, encoded)) = mixes(&ours, &theirs).find_map(decode) else { continue };
        draft.write(&encoded, size - len)?;
        for entry in &index.entries {
            let (ours, theirs) = both(entry.offset..entry.end())?;
            let sound = mixes(&ours, &theirs).find(|block| crc32c::crc32c(block) == entry.checksum);
            sound
                .filter(|block| *block != ours)
                .map(|block| draft.write(&block, entry.offset))
                .transpose()?;
        }
        return Ok(true);
    }
    Ok(false)
}
