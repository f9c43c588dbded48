//! Which sealed files a gateway had and when, and what those of the past hold now.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use anyhow::Context;
use nordlicht_core::catalogue::{ARCHIVE, FileId};
use nordlicht_core::disk::Disk;
use nordlicht_record::past::SealedCopy;
use nordlicht_record::{Entry, Run, Tally, read_table, write_table};
use nordlicht_runtime::RealDisk;
use nordlicht_store::{Archive, Row, SealedFile, is_damage};
use rayon::prelude::*;

use super::GatewayFolder;
use super::fsyncs::Fsyncs;

/// Writes the table `sealed`, for the stopped gateways of one host.
pub fn read_sealed(record: &Path, gateways: &[GatewayFolder]) -> anyhow::Result<()> {
    let past_until = Run::read(record)?.history.map_or(0, |history| history.until_window);
    let read = |folder: &GatewayFolder| {
        copies(folder, past_until).with_context(|| format!("cannot read back {}", folder.data.display()))
    };
    Ok(write_table(record, &gateways.par_iter().map(read).collect::<anyhow::Result<Vec<_>>>()?.concat())?)
}

fn copies(folder: &GatewayFolder, past_until: u64) -> anyhow::Result<Vec<SealedCopy>> {
    let disk = RealDisk::open(&folder.data)?;
    let named = folder.witness.as_deref().map(Fsyncs::read).transpose()?.unwrap_or_default().named;
    // By name: when it was given, and whether that copy is the one that is there now.
    let mut files: BTreeMap<String, Vec<_>> = BTreeMap::new();
    named.into_iter().for_each(|(name, at)| files.entry(name).or_default().push((Some(at), false)));
    for name in disk.list()? {
        let copies = files.entry(name).or_insert_with(|| vec![(None, false)]);
        copies.last_mut().expect("no list is empty").1 = true;
    }
    let copies = files.iter().flat_map(|(name, copies)| {
        copies
            .iter()
            .filter_map(move |&(named_us, kept)| Some((name, SealedFile::named(name)?, named_us, kept)))
    });
    let describe = |(name, (id, bytes), named_us, kept): (&String, (FileId, u64), _, bool)| {
        let copy = SealedCopy { gateway: folder.gateway, bytes, named_us, kept, ..SealedCopy::default() };
        decode(copy, id, past_until, || SealedFile::open(disk.open(name)?, id))
    };
    copies.collect::<Vec<_>>().into_par_iter().map(describe).collect()
}

/// Adds the archive's files to the table.
pub fn read_archive(record: &Path, archive: &Archive) -> anyhow::Result<()> {
    let past_until = Run::read(record)?.history.map_or(0, |history| history.until_window);
    let describe = |(id, bytes)| {
        let copy = SealedCopy { gateway: ARCHIVE, bytes, kept: true, ..SealedCopy::default() };
        decode(copy, id, past_until, || archive.file(id, bytes))
    };
    let files = Archive::files(&archive.0.objects("")?).into_par_iter();
    let copies = files.map(describe).collect::<anyhow::Result<Vec<_>>>()?;
    Ok(write_table(record, &[read_table(record)?, copies].concat())?)
}

/// Completes `copy`. Only the files of the past are decoded.
fn decode(
    copy: SealedCopy,
    id: FileId,
    past_until: u64,
    open: impl FnOnce() -> io::Result<SealedFile>,
) -> anyhow::Result<SealedCopy> {
    let mut tally = Tally::default();
    let add = |feeder, rows: &[Row]| {
        for row in rows {
            let entry =
                Entry { seat: row.seat, slot: row.slot(), interval: row.interval, values: row.values };
            tally += Tally::of(&entry).placed(feeder, row.window.0);
        }
    };
    if copy.kept && id.until.0 <= past_until {
        let decoded = open().and_then(|file| file.for_each_block(add));
        decoded.or_else(|error| if is_damage(&error) { Ok(()) } else { Err(error) })?;
    }
    Ok(SealedCopy { file: id.to_string(), readings: tally.readings, checksum: tally.checksum, ..copy })
}
