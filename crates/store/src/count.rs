//! The totals of a set of readings.

use std::collections::BTreeMap;

use bytes::Bytes;
use nordlicht_core::Totals;
use nordlicht_core::message::windows::FeederWindow;
use nordlicht_core::totals::Planes;
use nordlicht_wire::{FeederId, Window};

use crate::block::packed::{Head, is_packed};
use crate::{Block, Damage, Encoder, Row};

/// The totals of each window of each feeder, in that order, over the distinct readings of blocks as they are stored.
/// They depend only on that set, medians too, and not on how it is cut up or how often a reading is there.
pub fn count(stored: impl IntoIterator<Item = impl Into<Bytes>>) -> Result<Vec<FeederWindow>, Damage> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for bytes in stored.into_iter().map(Into::into) {
        let (key, stated) = match is_packed(&bytes) {
            true => Head::read(&bytes).and_then(|head| Ok(((head.feeder, head.span), head.totals()?)))?,
            false => Block::parse(bytes.clone()).map(|block| ((block.feeder(), block.span()), None))?,
        };
        groups.entry(key).or_default().push((bytes, stated));
    }
    let mut all = Vec::new();
    for ((feeder, _), mut group) in groups {
        let totals = match group[0].1.take().filter(|_| group.len() == 1) {
            Some(stated) => stated,
            None => totals(&united(feeder, group.into_iter().map(|(bytes, _)| bytes))?)?.collect(),
        };
        all.extend(totals.into_iter().map(|(window, totals)| FeederWindow { feeder, window, totals }));
    }
    Ok(all)
}

fn united(feeder: FeederId, stored: impl Iterator<Item = Bytes>) -> Result<Block, Damage> {
    let (mut blocks, mut rows) = (stored.map(Block::parse).collect::<Result<Vec<_>, _>>()?, Vec::new());
    if blocks.len() == 1 {
        return Ok(blocks.remove(0));
    }
    blocks.iter().try_for_each(|block| block.rows(&mut rows))?;
    Ok(Encoder::default().encode(feeder, &rows))
}

fn totals(block: &Block) -> Result<impl Iterator<Item = (Window, Totals)>, Damage> {
    let mut windows = BTreeMap::<Window, Planes>::new();
    block.planes().for_each(|plane| windows.entry(plane.window).or_default().add(plane.slot, plane.totals));
    // Where each window is one plane, each reading is a device.
    let mut rows = Vec::new();
    if block.planes().count() > windows.len() {
        block.rows(&mut rows)?;
        rows.sort_by_key(|row| (row.window, row.seat));
    }
    Ok(windows.into_iter().map(move |(window, planes)| {
        let own = &rows[rows.partition_point(|row| row.window < window)..];
        let seats = own[..own.partition_point(|row| row.window == window)].chunk_by(|a, b| a.seat == b.seat);
        let devices = if rows.is_empty() { planes.sums().readings } else { seats.clone().count() as u32 };
        let conflicts = seats.filter(|rows| conflict(rows)).count() as u32;
        (window, Totals { conflicts, ..planes.totals(devices) })
    }))
}

/// Takes the readings of one seat in one window, in the order of slots.
fn conflict(rows: &[Row]) -> bool {
    rows.windows(2).any(|pair| pair[0].slot() == pair[1].slot() || pair[0].interval != pair[1].interval)
}
