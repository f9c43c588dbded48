//! A feeder that this gateway owns: its desk, and what is still to be agreed with its copy.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use nordlicht_core::message::copy::Parcel;
use nordlicht_core::{ClusterTime, Placement};
use nordlicht_store::{Block, Encoder, Span};
use nordlicht_wire::{FeederId, Window};

use crate::flights::Cargo;
use crate::intake::Desk;
use crate::ledger::Ledger;
use crate::receipts::Receipts;
use crate::vetting::Trust;

/// Unsettled windows are compared again this many in a commit, the newest first.
const MOST_UNSETTLED_MARKS: usize = 512;
/// About two seconds, which is as far back as devices on working links resend.
const RECENT_BLOCKS: usize = 6;

/// The comparison of the whole ledger with the copy's, which each new pairing starts with.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FullComparison {
    Due,
    /// In the parcel with this number.
    InFlight(u64),
    Done,
}

pub struct Owned {
    pub feeder: FeederId,
    pub placement: Placement,
    pub desk: Desk,
    /// The version of the roster that the desk has its seats from.
    pub roster_version: Option<u64>,
    /// The tick, of each round of commits, on which this feeder commits.
    pub turn: u64,
    /// The tick of its last turn.
    pub last_turn: u64,
    /// The tick on which it got another owner. The desk goes on saving until its devices have left.
    pub handed_over: Option<u64>,
    full_comparison: FullComparison,
    /// Windows in which the two may hold different readings.
    pub unsettled: BTreeSet<Window>,
    /// The newest blocks. A new copy gets them unasked, so that no ack or total waits for its repair.
    recent: VecDeque<Bytes>,
    copy_is_new: bool,
    /// Frames since the last report.
    pub offered: u32,
}

impl Owned {
    pub fn new(feeder: FeederId, placement: Placement, now: Window, tick: u64) -> Self {
        Self {
            feeder,
            placement,
            desk: Desk::new(feeder, now),
            roster_version: None,
            turn: 0,
            last_turn: tick,
            handed_over: None,
            full_comparison: FullComparison::Due,
            unsettled: BTreeSet::new(),
            recent: VecDeque::new(),
            copy_is_new: false,
            offered: 0,
        }
    }

    pub fn place(&mut self, placement: Placement) {
        self.copy_is_new |= placement.copy != self.placement.copy;
        (self.placement, self.handed_over) = (placement, None);
        self.compare_all();
    }

    /// From now on the comparing is left to the new owner.
    pub fn hand_over(&mut self, tick: u64) {
        self.handed_over.get_or_insert(tick);
        self.full_comparison = FullComparison::Done;
        self.unsettled.clear();
    }

    pub fn compare_all(&mut self) {
        self.full_comparison = FullComparison::Due;
    }

    /// Whether the copy is known to have the same ledger.
    pub fn is_agreed(&self) -> bool {
        self.full_comparison == FullComparison::Done && self.unsettled.is_empty()
    }

    /// The desk, and how far it can go by the ledger.
    pub fn desk_with_trust(&mut self, steady_since: Option<ClusterTime>) -> (&mut Desk, Trust<'_>) {
        let unsettled = (self.full_comparison == FullComparison::Done).then_some(&self.unsettled);
        (&mut self.desk, Trust::new(steady_since, unsettled))
    }

    /// Turns the desk's readings into blocks, one for each span.
    pub fn encode(&mut self, encoder: &mut Encoder) -> Vec<Block> {
        let (mut rows, mut blocks) = (&mut self.desk.rows[..], Vec::new());
        while let Some(windows) = rows.last().map(|row| Span::of(row.window).windows()) {
            let others = itertools::partition(&mut *rows, |row| !windows.contains(&row.window));
            blocks.push(encoder.encode(self.feeder, &rows[others..]));
            rows = &mut rows[..others];
        }
        self.desk.rows.clear();
        blocks
    }

    /// Makes a commit into parcel `number`. `ledger` must have counted `blocks`.
    pub fn pack(
        &mut self,
        number: u64,
        blocks: &[Block],
        ledger: &Ledger,
        floor: Window,
        receipts: Receipts,
    ) -> (Parcel, Cargo) {
        self.unsettled = self.unsettled.split_off(&floor);
        let mut windows: Vec<Window> =
            blocks.iter().flat_map(Block::planes).map(|plane| plane.window).collect();
        windows.extend(
            receipts
                .repeated_windows()
                .chain(self.unsettled.iter().rev().take(MOST_UNSETTLED_MARKS).copied()),
        );
        let compares_all = self.full_comparison == FullComparison::Due;
        if compares_all {
            self.full_comparison = FullComparison::InFlight(number);
            windows.extend(ledger.since(floor).map(|(window, _)| window));
        }
        windows.sort_unstable();
        windows.dedup();
        let parcel = Parcel {
            feeder: self.feeder,
            epoch: self.placement.epoch,
            blocks: self.for_the_copy(blocks),
            marks: windows.iter().map(|window| ledger.mark(*window)).collect(),
            complete_from: compares_all.then_some(floor),
        };
        let totals =
            |window: Window| (window, ledger.get(window).map(|entry| entry.totals()).unwrap_or_default());
        let totals = windows.into_iter().map(totals).collect();
        (parcel, Cargo { feeder: self.feeder, receipts, totals, number })
    }

    fn for_the_copy(&mut self, blocks: &[Block]) -> Vec<Bytes> {
        let first = if std::mem::take(&mut self.copy_is_new) { 0 } else { self.recent.len() };
        self.recent.extend(blocks.iter().map(|block| block.bytes().clone()));
        let sent = self.recent.range(first..).cloned().collect();
        self.recent.drain(..self.recent.len().saturating_sub(RECENT_BLOCKS));
        sent
    }

    /// The copy has answered a parcel.
    pub fn on_landed(&mut self, cargo: &Cargo) {
        self.full_comparison = match self.full_comparison {
            FullComparison::InFlight(number) if number == cargo.number => FullComparison::Done,
            // Parcels land in order, so that one was lost.
            FullComparison::InFlight(number) if number < cargo.number => FullComparison::Due,
            other => other,
        };
    }

    /// A parcel has been given up, so what it compared has to be compared again.
    pub fn on_lost(&mut self, cargo: &Cargo) {
        if self.full_comparison == FullComparison::InFlight(cargo.number) {
            self.compare_all();
        } else {
            self.unsettled.extend(cargo.totals.iter().map(|(window, _)| window));
        }
    }
}
