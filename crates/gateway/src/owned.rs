//! A feeder that this gateway owns: its desk, and what is still to be agreed with its copy.

use std::collections::BTreeSet;

use nordlicht_core::Placement;
use nordlicht_core::message::copy::Parcel;
use nordlicht_store::{Block, Encoder, Span};
use nordlicht_wire::{FeederId, Window};

use crate::flights::Cargo;
use crate::intake::Desk;
use crate::ledger::Ledger;

/// Unsettled windows are compared again this many in a commit, the newest first.
const MOST_UNSETTLED_MARKS: usize = 512;

pub struct Owned {
    pub feeder: FeederId,
    pub placement: Placement,
    pub desk: Desk,
    /// The version of the roster that the desk has its seats from.
    pub roster_version: Option<u64>,
    /// The tick, of each round of commits, on which this feeder commits.
    pub turn: u64,
    /// Set until the whole ledger has been compared with the copy's. The number names the request.
    pub compare_all: Option<u64>,
    /// The request that a parcel in flight answers.
    pub comparing: Option<u64>,
    /// Windows in which the two may hold different readings.
    pub unsettled: BTreeSet<Window>,
    /// Frames since the last report.
    pub offered: u32,
}

impl Owned {
    pub fn new(feeder: FeederId, placement: Placement, now: Window) -> Self {
        let (roster_version, turn, compare_all, comparing, unsettled, offered) = Default::default();
        let desk = Desk::new(feeder, now);
        Self { feeder, placement, desk, roster_version, turn, compare_all, comparing, unsettled, offered }
    }

    /// Turns the desk's readings into blocks, one for each span.
    pub fn encode(&mut self, encoder: &mut Encoder) -> Vec<Block> {
        let (mut rows, mut blocks) = (&mut self.desk.rows[..], Vec::new());
        while let Some(windows) = rows.last().map(|row| Span::of(row.window).windows()) {
            let others = itertools::partition(&mut *rows, |row| !windows.contains(&row.window));
            blocks.push(encoder.encode(self.feeder, &rows[others..]));
            rows = &mut rows[..others];
        }
        blocks
    }

    /// Closes the desk's commit. `ledger` must have counted `blocks`.
    pub fn pack(
        &mut self,
        blocks: &[Block],
        ledger: &Ledger,
        floor: Window,
        now: Window,
        credit: u8,
    ) -> (Parcel, Cargo) {
        self.unsettled = self.unsettled.split_off(&floor);
        let mut windows: Vec<Window> =
            blocks.iter().flat_map(Block::planes).map(|plane| plane.window).collect();
        windows.extend(
            self.desk
                .repeated_windows()
                .chain(self.unsettled.iter().rev().take(MOST_UNSETTLED_MARKS).copied()),
        );
        let compares_all = self.compare_all.filter(|request| self.comparing != Some(*request));
        if compares_all.is_some() {
            self.comparing = compares_all;
            windows.extend(ledger.since(floor).map(|(window, _)| window));
        }
        windows.sort_unstable();
        windows.dedup();
        let parcel = Parcel {
            feeder: self.feeder,
            epoch: self.placement.epoch,
            blocks: blocks.iter().map(|block| block.bytes().clone()).collect(),
            marks: windows.iter().map(|window| ledger.mark(*window)).collect(),
            complete_from: compares_all.map(|_| floor),
        };
        let totals =
            |window: Window| (window, ledger.get(window).map(|entry| entry.totals()).unwrap_or_default());
        let totals = windows.into_iter().map(totals).collect();
        let receipts = self.desk.close(now, credit);
        (
            parcel,
            Cargo { feeder: self.feeder, receipts, totals, compares_all, after_comparing: self.comparing },
        )
    }
}
