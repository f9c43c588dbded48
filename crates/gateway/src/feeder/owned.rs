//! A feeder whose readings this gateway takes: its intake, and the batches that go to its copy.

use std::collections::VecDeque;

use bytes::Bytes;
use nordlicht_core::Placement;
use nordlicht_core::message::copy::Batch;
use nordlicht_store::Block;
use nordlicht_wire::{FeederId, Stretch, Window};

use super::agreement::{Agreement, Bulk};
use super::{Entry, Ledger, Search};
use crate::intake::Intake;
use crate::intake::seats::vouching::Vouched;
use crate::replication::receipts::Receipts;
use crate::replication::{PendingAcks, Standing};

/// About two seconds, which is as far back as devices on working links resend.
const RECENT_COMMITS: usize = 6;

pub struct Owned {
    pub feeder: FeederId,
    pub placement: Placement,
    pub intake: Intake,
    /// The revision of the table that the intake has its seats from.
    pub table_revision: Option<u64>,
    /// How many seats have an end in that table.
    pub ended: u32,
    pub vouched: Vouched,
    /// How many feeders with the same copy come before it.
    pub rank: u64,
    /// The beat of its last commit.
    pub last_commit: u64,
    pub agreement: Agreement,
    /// The blocks of the newest commits. A new copy gets them unasked, so that no ack or total waits for its repair.
    recent: VecDeque<Vec<Block>>,
    copy_is_new: bool,
    /// What former owners have committed here since the last batch.
    forwarded: Vec<Block>,
    /// Frames since the last report.
    pub offered: u32,
    /// The next one for the seats that its intake lacks.
    pub search: Option<Search>,
}

impl Owned {
    pub fn new(feeder: FeederId, placement: Placement, now: Window, beat: u64) -> Self {
        Self {
            feeder,
            placement,
            intake: Intake::new(feeder, now),
            table_revision: None,
            ended: 0,
            vouched: Vouched::default(),
            rank: 0,
            last_commit: beat,
            agreement: Agreement::default(),
            recent: VecDeque::new(),
            copy_is_new: false,
            forwarded: Vec::new(),
            offered: 0,
            search: Some(Search::Silent),
        }
    }

    pub fn place(&mut self, placement: Placement) {
        self.copy_is_new |= placement.copy != self.placement.copy;
        self.placement = placement;
        self.agreement.compare_all();
    }

    /// The next batch takes a former owner's block along. If the copy had to fetch each, it would stay a round behind
    /// throughout the handover, and the windows that both owners add to would be withheld.
    pub fn forward(&mut self, sender: u16, block: &Block) {
        self.forwarded.extend((sender != self.placement.copy).then(|| block.clone()));
    }

    pub fn is_agreed(&self) -> bool {
        self.agreement.is_settled()
    }

    /// Makes a commit into batch `number`. `ledger` must have counted `blocks`.
    pub fn pack(
        &mut self,
        number: u64,
        blocks: &[Block],
        ledger: &Ledger,
        floor: Window,
        copy: Standing,
        mut receipts: Receipts,
    ) -> (Batch, PendingAcks) {
        let mut windows = Vec::with_capacity(2 * blocks.len().max(4));
        windows.extend(blocks.iter().flat_map(Block::planes).map(|plane| plane.window));
        windows.sort_unstable();
        windows.dedup();
        let fresh = windows.clone();
        windows.extend(receipts.repeated_windows());
        // A summary may cover only what is on two disks, so the copy is asked about whatever is not known to be.
        let unknown = |stretch: &Stretch| {
            let is_unknown = |(window, entry): &(Window, &Entry)| {
                !entry.is_published() || entry.readings > 0 && self.agreement.doubts(*window)
            };
            stretch.each_window().zip(ledger.of(*stretch)).filter(is_unknown).map(|(window, _)| window)
        };
        // Otherwise each commit that waits for a lost copy would keep the totals of fifty windows.
        receipts.withhold(|stretch| copy.is_stalled && unknown(stretch).next().is_some());
        windows.extend(receipts.stretches.iter().flat_map(unknown));
        let bulk = self.agreement.on_packed(number, floor, copy.owed_marks, &mut windows);
        let compares_all = bulk == Bulk::All;
        if compares_all {
            windows.extend(ledger.since(floor).map(|(window, _)| window));
        }
        windows.sort_unstable();
        windows.dedup();
        let batch = Batch {
            feeder: self.feeder,
            epoch: self.placement.epoch,
            ended: self.ended,
            blocks: self.for_the_copy(blocks, floor),
            marks: windows.iter().map(|window| ledger.mark(*window)).collect(),
            complete_from: compares_all.then_some(floor),
        };
        let totals =
            |window: Window| (window, ledger.get(window).map(|entry| entry.totals()).unwrap_or_default());
        let bulk_marks = if bulk == Bulk::None { 0 } else { windows.len() };
        let totals = windows.into_iter().map(totals).collect();
        (batch, PendingAcks { feeder: self.feeder, receipts, totals, fresh, number, bulk_marks })
    }

    fn for_the_copy(&mut self, blocks: &[Block], floor: Window) -> Vec<Bytes> {
        // Those of a feeder that has fallen silent grow old, and a copy rejects a message with a block that it has trimmed.
        for old in self.recent.iter_mut().chain([&mut self.forwarded]) {
            old.retain(|block| block.span().windows().start >= floor);
        }
        let first = if std::mem::take(&mut self.copy_is_new) { 0 } else { self.recent.len() };
        let new = Vec::from_iter(self.forwarded.drain(..).chain(blocks.iter().cloned()));
        self.recent.extend((!new.is_empty()).then_some(new));
        let sent = self.recent.range(first..).flatten().map(|block| block.bytes().clone()).collect();
        self.recent.drain(..self.recent.len().saturating_sub(RECENT_COMMITS));
        sent
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_store::{Encoder, Row};

    use super::*;

    #[test]
    fn a_new_copy_is_sent_no_block_that_it_may_have_trimmed() {
        let placement = |copy| Placement { epoch: 1, owner: 0, copy, relays: [0, 1] };
        let mut owned = Owned::new(0, placement(1), Window(0), 0);
        let row = Row { window: Window(70), ..Default::default() };
        owned.for_the_copy(&[Encoder::default().encode(0, &[row])], Window(0));
        let sent = [(2, 50), (3, 100)].map(|(copy, floor)| {
            owned.place(placement(copy));
            owned.for_the_copy(&[], Window(floor)).len()
        });
        assert_eq!(sent, [1, 0]);
    }
}
