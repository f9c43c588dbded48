//! Giving a new cluster a past, as if it had run. Drills start with it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::Placement;
use nordlicht_core::catalogue::{Catalogue, File, FileId};
use nordlicht_core::disk::Disk;
use nordlicht_wire::{FeederId, Window};
use rayon::prelude::*;

use crate::{Block, Sealed, Span, Store};

/// Ten minutes.
const PERIOD_WINDOWS: u64 = 3000;
const PIECE_BYTES: usize = 4 << 20;

/// One file of the past.
pub struct Planned {
    pub id: FileId,
    pub feeders: Arc<Vec<FeederId>>,
    /// The feeders' owner and copy.
    pub holders: [u16; 2],
}

/// The files of `windows`, which start and end with a span, in order. Those without readings are never written.
pub fn plan(placements: &[Placement], windows: Range<Window>) -> Vec<Planned> {
    let mut pairs = BTreeMap::<_, Vec<FeederId>>::new();
    for (feeder, &Placement { owner, copy, .. }) in (0..=FeederId::MAX).zip(placements) {
        pairs.entry([owner.min(copy), owner.max(copy)]).or_default().push(feeder);
    }
    let pairs: Vec<_> = pairs.into_iter().map(|(holders, feeders)| (holders, Arc::new(feeders))).collect();
    let files = |period: u64| {
        let from = windows.start.max(Window(period * PERIOD_WINDOWS));
        let until = windows.end.min(Window((period + 1) * PERIOD_WINDOWS));
        (0..).zip(&pairs).map(move |(number, (holders, feeders))| Planned {
            id: FileId::new(from..until, 0, number),
            feeders: feeders.clone(),
            holders: *holders,
        })
    };
    (windows.start.0 / PERIOD_WINDOWS..windows.end.0.div_ceil(PERIOD_WINDOWS)).flat_map(files).collect()
}

/// Writes each file of the [`plan`] to those of its holders that are among `disks`, and lists these files.
///
/// `blocks` gives the readings of some feeders in one span. It is called from several threads.
pub fn write(
    placements: &[Placement],
    disks: &BTreeMap<u16, Arc<dyn Disk>>,
    windows: Range<Window>,
    blocks: impl Fn(&[FeederId], Range<Window>) -> Vec<Block> + Sync,
) -> io::Result<Catalogue> {
    let folders: BTreeMap<_, _> =
        disks.iter().map(|(gateway, disk)| (gateway, Sealed::new(disk.clone()))).collect();
    let write_file = |&Planned { id, ref feeders, holders }: &Planned| {
        let mut here = holders.iter().filter_map(|gateway| folders.get(gateway));
        let Some(first) = here.next() else { return Ok(None) };
        let mut writer = first.create(id, feeders)?;
        for span in Span::of(id.from).0..Span::of(id.until).0 {
            writer.push(blocks(feeders, Span(span).windows()))?;
        }
        let Some(seal) = writer.finish()? else { return Ok(None) };
        if let Some(second) = here.next() {
            let mut copy = second.receive(id, seal)?;
            while !copy.is_whole() {
                copy.write(copy.received(), &first.read_piece(id, copy.received(), PIECE_BYTES)?)?;
            }
            copy.finish()?;
        }
        Ok(Some(File { id, feeders: feeders.clone(), seal, holders: holders.into() }))
    };
    let planned = plan(placements, windows.clone());
    let write_period = |files: &[Planned]| {
        let written = files.par_iter().map(write_file).filter_map(Result::transpose);
        Ok((files[0].id.until, written.collect::<io::Result<_>>()?))
    };
    let periods = planned.par_chunk_by(|a, b| a.id.from == b.id.from);
    let mut catalogue = Catalogue::default();
    for (until, files) in periods.map(write_period).collect::<io::Result<Vec<_>>>()? {
        catalogue.seal(until, files);
    }
    for disk in disks.values() {
        Store::open(disk.clone())?.trim(windows.end)?;
    }
    Ok(catalogue)
}
