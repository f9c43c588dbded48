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

/// Two different readings for one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contest {
    pub feeder: FeederId,
    pub held: Row,
    pub offered: Row,
}

/// What uniting has come across. Overlapping slots of two intervals are only among the `windows`.
#[derive(Debug, Default)]
pub struct Contests {
    pub windows: Contested,
    pub slots: Vec<Contest>,
}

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

    /// Notes and returns the slots for which one of the `kept` blocks has another reading than any of the `offered`.
    /// All are of one feeder.
    pub(crate) fn compare(&mut self, kept: &[Block], offered: &[&Block]) -> Vec<Contest> {
        let mut rows =
            Vec::from_iter(offered.iter().filter(|it| !kept.contains(it)).flat_map(|it| rows_of(it)));
        rows.sort_by_key(Row::identity);
        let mut contests = Vec::new();
        for block in kept.iter().filter(|_| !rows.is_empty()) {
            let mut own = None;
            for (index, _) in block.compare(&rows, |row| row).into_iter().filter(|(_, same)| !same) {
                let (feeder, offered) = (block.feeder(), rows[index]);
                self.note(feeder, offered.window..offered.window.plus(1));
                let own = own.get_or_insert_with(|| rows_of(block));
                let place = own.binary_search_by_key(&offered.identity(), Row::identity);
                contests.extend(place.map(|place| Contest { feeder, held: own[place], offered }));
            }
        }
        contests.dedup_by_key(|it| it.held);
        contests
    }
}

/// None if it doesn't decode, which whoever stores it finds out.
pub(crate) fn rows_of(block: &Block) -> Vec<Row> {
    let mut rows = Vec::new();
    block.rows(&mut rows).map(|()| rows).unwrap_or_default()
}
