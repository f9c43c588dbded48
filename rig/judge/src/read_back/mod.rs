//! Reads the stopped gateways' logs, and writes what they held into the record.
//!
//! This is the only part of the judge that touches server code: the store finds and decodes blocks.
//! The sums and checksums are made here, from the decoded rows.

mod archived;
mod fsyncs;
mod sealed;
mod union;
mod unsealed;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use nordlicht_core::disk::{Disk as _, DiskFile};
use nordlicht_record::devices::Listed;
use nordlicht_record::servers::{Copy, Disk, Stored};
use nordlicht_record::{Part, Run, read_table, write_table};
use nordlicht_runtime::RealDisk;
use nordlicht_store::{Archive, Block, Location, Row, SealedFile, Span, locate_blocks_after};
use nordlicht_wire::{FeederId, Window};
use rayon::prelude::*;

pub(crate) use self::archived::COPIES as ARCHIVE_COPIES;
use self::fsyncs::Fsyncs;
pub use self::sealed::{read_archive, read_sealed};
use self::union::{Holder, Union};
pub use self::unsealed::read_unsealed;

pub struct GatewayFolder {
    pub gateway: u16,
    pub data: PathBuf,
    /// The file in which its fsyncs were witnessed, if that is on the drill's own clock.
    pub witness: Option<PathBuf>,
}

struct Log {
    disk: Disk,
    files: BTreeMap<Arc<str>, Box<dyn DiskFile>>,
    blocks: Vec<Location>,
    fsyncs: Fsyncs,
}

/// What there is to read and look up for one feeder and span.
#[derive(Default)]
struct Job<'a> {
    blocks: Vec<(&'a Log, &'a Location)>,
    archived: Vec<Vec<Row>>,
    listed: Vec<&'a Listed>,
}

/// Writes the tables `stored`, `copies` and `disks`. The record must have its `run.json` and all its parts.
pub fn read_back(record: &Path, gateways: &[GatewayFolder], archive: Option<&Archive>) -> anyhow::Result<()> {
    let run = Run::read(record)?;
    let listed = run.parts.par_iter().map(|part| read_table(&Part::folder(record, part)));
    let listed: Vec<Vec<Listed>> = listed.collect::<Result<_, _>>()?;
    let past_until = Window(run.history.map_or(0, |history| history.until_window));
    let open = |folder: &GatewayFolder| {
        Log::open(folder, past_until).with_context(|| format!("cannot read back {}", folder.data.display()))
    };
    let logs: Vec<_> = gateways.par_iter().map(open).collect::<Result<_, _>>()?;

    let mut jobs: BTreeMap<(FeederId, Span), Job> = BTreeMap::new();
    // Earlier readings are left to `read_unsealed`.
    let own_from = Span::of(Window(run.unsealed.map_or(0, |unsealed| unsealed.until_window)));
    for log in &logs {
        for block in log.blocks.iter().filter(|block| block.span >= own_from) {
            jobs.entry((block.feeder, block.span)).or_default().blocks.push((log, block));
        }
    }
    if let Some(archive) = archive {
        archived::for_each_block(archive, &logs, past_until, |feeder, rows| {
            if let Some(first) = rows.first() {
                jobs.entry((feeder, Span::of(first.window))).or_default().archived.push(rows.to_vec());
            }
        })
        .context("cannot read the archive back")?;
    }
    for reading in listed.iter().flatten() {
        if let Some(job) = jobs.get_mut(&(reading.feeder, Span::of(Window(reading.window)))) {
            job.listed.push(reading);
        }
    }
    let results = jobs
        .par_iter()
        .map_init(|| Union::new(&run), |union, (&(feeder, span), job)| job.run(union, feeder, span));
    let (stored, copies): (Vec<_>, Vec<_>) = results.collect::<anyhow::Result<Vec<_>>>()?.into_iter().unzip();

    let written =
        rayon::join(|| write_table(record, &stored.concat()), || write_table(record, &copies.concat()));
    written.0.and(written.1)?;
    Ok(write_table(record, &logs.iter().map(|log| log.disk).collect::<Vec<_>>())?)
}

impl Log {
    /// The sealed files of the past are left to [`read_sealed`].
    fn open(folder: &GatewayFolder, past_until: Window) -> anyhow::Result<Self> {
        let disk = RealDisk::open(&folder.data)?;
        let blocks = locate_blocks_after(&disk, past_until)?;
        let with_blocks: BTreeSet<_> = blocks.iter().map(|block| &*block.file).collect();
        let (mut files, mut bytes, mut segment_bytes) = (BTreeMap::new(), 0, 0);
        for name in disk.list()?.into_iter().filter(|name| name.starts_with("readings-")) {
            if SealedFile::named(&name).is_some_and(|(id, _)| id.until <= past_until)
                || name.ends_with(".draft")
            {
                continue;
            }
            let file = disk.open(&name)?;
            bytes += file.size()?;
            segment_bytes += if name.ends_with(".seg") { file.size()? } else { 0 };
            if with_blocks.contains(name.as_str()) {
                files.insert(name.into(), file);
            }
        }
        let in_segments = blocks.iter().filter(|block| block.file.ends_with(".seg"));
        let disk = Disk {
            gateway: folder.gateway,
            bytes,
            rows: blocks.iter().map(|block| u64::from(block.readings)).sum(),
            damaged_bytes: segment_bytes - in_segments.map(|block| u64::from(block.len)).sum::<u64>(),
            witnessed: folder.witness.is_some(),
        };
        let fsyncs = folder.witness.as_deref().map(Fsyncs::read).transpose()?.unwrap_or_default();
        Ok(Self { disk, files, blocks, fsyncs })
    }

    fn read(&self, block: &Location) -> anyhow::Result<Vec<u8>> {
        let mut bytes = vec![0; block.len as usize];
        self.files.get(&block.file).context("the file is gone")?.read_exact_at(&mut bytes, block.offset)?;
        Ok(bytes)
    }
}

impl Job<'_> {
    fn run(
        &self,
        union: &mut Union,
        feeder: FeederId,
        span: Span,
    ) -> anyhow::Result<(Vec<Stored>, Vec<Copy>)> {
        // A copy is usually the same bytes as its original, and then one decoding serves for both.
        let mut distinct: BTreeMap<Vec<u8>, Vec<Holder>> = BTreeMap::new();
        for &(log, block) in &self.blocks {
            let gateway = log.disk.gateway;
            let bytes = log.read(block).with_context(|| format!("gateway:{gateway}, {}", block.file))?;
            // A sealed file doesn't tell when its readings were first fsynced, so they get the earliest time.
            let synced = log.fsyncs.first_covering(&block.file, block.offset + u64::from(block.len) - 1);
            let synced = if block.file.ends_with(".seg") { synced } else { Some(0) };
            distinct.entry(bytes).or_default().push(Holder { gateway, synced });
        }
        union.restart(feeder, span);
        let mut rows = Vec::new();
        for (bytes, holders) in distinct {
            rows.clear();
            // One that can't be decoded holds nothing, and the judge will miss its readings.
            if Block::parse(bytes.into()).and_then(|block| block.rows(&mut rows)).is_ok() {
                union.add(&rows, holders);
            }
        }
        for rows in &self.archived {
            union.add(rows, archived::COPIES.map(|gateway| Holder { gateway, synced: Some(0) }).into());
        }
        Ok((union.windows(), self.listed.iter().flat_map(|reading| union.copies(reading)).collect()))
    }
}
