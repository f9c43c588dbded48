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

use crate::{Block, Retention, Sealed, Span, Store};

/// Ten minutes.
const PERIOD_WINDOWS: u64 = 3000;
const PIECE_BYTES: usize = 4 << 20;

/// Writes the sealed files of `windows`, which start and end with a span, to each feeder's owner and copy.
///
/// `blocks` gives the readings of some feeders in one span. It is called from several threads.
pub fn write(
    placements: &[Placement],
    disks: &BTreeMap<u16, Arc<dyn Disk>>,
    windows: Range<Window>,
    blocks: impl Fn(&[FeederId], Range<Window>) -> Vec<Block> + Sync,
) -> io::Result<Catalogue> {
    let mut pairs = BTreeMap::<_, Vec<FeederId>>::new();
    for (feeder, &Placement { owner, copy, .. }) in (0..=FeederId::MAX).zip(placements) {
        pairs.entry([owner.min(copy), owner.max(copy)]).or_default().push(feeder);
    }
    let pairs: Vec<_> = pairs.into_iter().map(|(holders, feeders)| (holders, Arc::new(feeders))).collect();
    let folders: BTreeMap<_, _> =
        disks.iter().map(|(gateway, disk)| (gateway, Sealed::new(disk.clone()))).collect();
    let write_file = |id: FileId, holders: [u16; 2], feeders: &Arc<Vec<FeederId>>| {
        let [first, second] = holders.map(|gateway| &folders[&gateway]);
        let mut writer = first.create(id, feeders)?;
        for span in Span::of(id.from).0..Span::of(id.until).0 {
            writer.push(blocks(feeders, Span(span).windows()))?;
        }
        let Some(seal) = writer.finish()? else { return Ok(None) };
        let mut copy = second.receive(id, seal)?;
        while !copy.is_whole() {
            copy.write(copy.received(), &first.read_piece(id, copy.received(), PIECE_BYTES)?)?;
        }
        copy.finish().map(|()| Some(File { id, feeders: feeders.clone(), seal, holders: holders.into() }))
    };
    let write_period = |number: u64| {
        let from = windows.start.max(Window(number * PERIOD_WINDOWS));
        let until = windows.end.min(Window((number + 1) * PERIOD_WINDOWS));
        let files = pairs.par_iter().enumerate().map(|(number, (holders, feeders))| {
            write_file(FileId::new(from..until, 0, number as u16), *holders, feeders)
        });
        Ok((until, files.filter_map(Result::transpose).collect::<io::Result<_>>()?))
    };
    let periods = (windows.start.0 / PERIOD_WINDOWS..windows.end.0.div_ceil(PERIOD_WINDOWS)).into_par_iter();
    let mut catalogue = Catalogue::default();
    for (until, files) in periods.map(write_period).collect::<io::Result<Vec<_>>>()? {
        catalogue.seal(until, files);
    }
    for disk in disks.values() {
        Store::open(disk.clone(), Retention::FOREVER)?.trim(windows.end)?;
    }
    Ok(catalogue)
}
