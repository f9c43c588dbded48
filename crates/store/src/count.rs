//! The totals of a set of readings.

use std::collections::BTreeMap;

use nordlicht_core::Totals;
use nordlicht_core::message::windows::FeederWindow;
use nordlicht_core::totals::Planes;
use nordlicht_wire::Window;

use crate::{Block, Damage, Encoder, Row};

/// The totals of each window of each feeder, in that order, over the distinct readings of `blocks`.
/// They depend only on that set, medians too, and not on how it is cut up or how often a reading is there.
pub fn count(blocks: impl IntoIterator<Item = Block>) -> Result<Vec<FeederWindow>, Damage> {
    let mut groups = BTreeMap::<_, Vec<Block>>::new();
    blocks
        .into_iter()
        .for_each(|block| groups.entry((block.feeder(), block.span())).or_default().push(block));
    let (mut encoder, mut rows, mut all) = (Encoder::default(), Vec::new(), Vec::new());
    for ((feeder, _), mut blocks) in groups {
        if blocks.len() > 1 {
            rows.clear();
            blocks.iter().try_for_each(|block| block.rows(&mut rows))?;
            blocks = vec![encoder.encode(feeder, &rows)];
        }
        all.extend(totals(&blocks[0])?.map(|(window, totals)| FeederWindow { feeder, window, totals }));
    }
    Ok(all)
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
