//! Finds slots for which two gateways have saved different readings. Uniting keeps one, and must not do so in silence.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_core::ranges::hull;
use nordlicht_wire::{FeederId, Window};
use rustc_hash::FxHashMap;

use crate::{Block, Row};

/// For each feeder, the windows from its first contested slot to its last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contested(pub BTreeMap<FeederId, Range<Window>>);

impl Contested {
    pub fn note(&mut self, feeder: FeederId, windows: Range<Window>) {
        self.0.entry(feeder).and_modify(|known| *known = hull(known, &windows)).or_insert(windows);
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(feeder, windows)| self.note(feeder, windows));
    }

    /// Notes the windows in which these blocks of one feeder have a seat at two intervals, so that its slots overlap.
    pub(crate) fn compare_intervals<'a>(&mut self, blocks: impl Iterator<Item = &'a Block> + Clone) {
        // Otherwise two such readings have the same slot.
        if blocks.clone().flat_map(Block::planes).any(|plane| plane.slot > 0) {
            let mut intervals = FxHashMap::default();
            for (feeder, row) in
                blocks.flat_map(|block| rows_of(block).into_iter().map(|it| (block.feeder(), it)))
            {
                if *intervals.entry((row.window, row.seat)).or_insert(row.interval) != row.interval {
                    self.note(feeder, row.window..row.window.plus(1));
                }
            }
        }
    }

    /// Notes the slots for which one of the `kept` blocks has another reading than any of the `dropped`. All are of one feeder.
    pub(crate) fn compare(&mut self, kept: &[Block], dropped: &[&Block]) {
        let mut rows =
            Vec::from_iter(dropped.iter().filter(|it| !kept.contains(it)).flat_map(|it| rows_of(it)));
        rows.sort_by_key(Row::identity);
        for block in kept.iter().filter(|_| !rows.is_empty()) {
            for (index, _) in block.compare(&rows, |row| row).into_iter().filter(|(_, same)| !same) {
                self.note(block.feeder(), rows[index].window..rows[index].window.plus(1));
            }
        }
    }
}

/// None if it doesn't decode, which whoever stores it finds out.
fn rows_of(block: &Block) -> Vec<Row> {
    let mut rows = Vec::new();
    block.rows(&mut rows).map(|()| rows).unwrap_or_default()
}
