//! How far an owner knows that a feeder's copy holds the same readings.

use std::collections::BTreeSet;

use nordlicht_wire::Window;

/// Unsettled windows are compared again this many in a commit, the newest first.
const MOST_UNSETTLED_MARKS: usize = 512;
/// Only so many commits at a time do that, since each keeps the windows' totals until it is answered.
const MOST_COMPARING: usize = 3;

/// A move or a restart has all feeders compared at once. A gateway that did that in one go would fall silent, and be
/// taken for dead. So no full comparison begins while a copy owes answers for this many marks. From half as many on,
/// a commit compares only a few unsettled windows.
const MOST_OWED_MARKS: usize = 64_000;
const FEW_UNSETTLED_MARKS: usize = 8;

/// What a batch compares beyond a few windows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bulk {
    None,
    Unsettled,
    /// All windows of the ledger.
    All,
}

/// The comparison of the whole ledger with the copy's, which each new pairing starts with.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum FullComparison {
    #[default]
    Due,
    /// In the batch with this number.
    InFlight(u64),
    /// Or it is the next owner's task.
    Done,
}

#[derive(Default)]
pub struct Agreement {
    full: FullComparison,
    unsettled: BTreeSet<Window>,
    /// The unanswered batches that compare some of those.
    comparing: Vec<u64>,
}

impl Agreement {
    /// Whether this gateway has nothing left to compare.
    pub fn is_settled(&self) -> bool {
        self.full == FullComparison::Done && self.unsettled.is_empty()
    }

    /// The first window from which on it has nothing left to compare. A refill begins with the newest, and so moves this back.
    pub fn settled_from(&self) -> Option<Window> {
        (self.full == FullComparison::Done).then(|| self.unsettled.last().map_or(Window(0), |it| it.plus(1)))
    }

    /// Whether the copy may lack readings of this window that an earlier commit has found on two disks.
    pub fn doubts(&self, window: Window) -> bool {
        self.full != FullComparison::Done || self.unsettled.contains(&window)
    }

    pub fn unsettle(&mut self, windows: impl IntoIterator<Item = Window>) {
        self.unsettled.extend(windows);
    }

    pub fn settle(&mut self, window: Window) {
        self.unsettled.remove(&window);
    }

    pub fn compare_all(&mut self) {
        self.full = FullComparison::Due;
        self.comparing.clear();
    }

    pub fn leave_to_next_owner(&mut self) {
        *self = Self { full: FullComparison::Done, ..Self::default() };
    }

    /// Adds the unsettled windows that batch `number` is to compare again. The copy has yet to answer `owed` marks in bulk.
    pub fn on_packed(&mut self, number: u64, floor: Window, owed: usize, windows: &mut Vec<Window>) -> Bulk {
        if self.unsettled.first().is_some_and(|oldest| *oldest < floor) {
            self.unsettled = self.unsettled.split_off(&floor);
        }
        let mut bulk = Bulk::None;
        if !self.unsettled.is_empty() && self.comparing.len() < MOST_COMPARING {
            self.comparing.push(number);
            if self.unsettled.len() > FEW_UNSETTLED_MARKS && owed < MOST_OWED_MARKS / 2 {
                bulk = Bulk::Unsettled;
            }
            let count = if bulk == Bulk::None { FEW_UNSETTLED_MARKS } else { MOST_UNSETTLED_MARKS };
            windows.extend(self.unsettled.iter().rev().take(count));
        }
        if self.full == FullComparison::Due && owed < MOST_OWED_MARKS {
            (self.full, bulk) = (FullComparison::InFlight(number), Bulk::All);
        }
        bulk
    }

    /// The copy has answered a batch.
    pub fn on_saved(&mut self, batch: u64) {
        self.comparing.retain(|number| *number > batch);
        self.full = match self.full {
            FullComparison::InFlight(number) if number == batch => FullComparison::Done,
            // Batches are answered in order, so that one was lost.
            FullComparison::InFlight(number) if number < batch => FullComparison::Due,
            other => other,
        };
    }

    /// A batch has been given up, so what it compared has to be compared again.
    pub fn on_lost(&mut self, batch: u64, windows: impl IntoIterator<Item = Window>) {
        self.comparing.retain(|number| *number != batch);
        if self.full == FullComparison::InFlight(batch) {
            self.full = FullComparison::Due;
        } else {
            self.unsettle(windows);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_owes_many_answers_is_sent_few_marks_and_then_full_comparisons_first() {
        let mut agreement = Agreement::default();
        agreement.unsettle((0..3000).map(Window));
        let owed = [MOST_OWED_MARKS, MOST_OWED_MARKS / 2, MOST_OWED_MARKS / 2, 0];
        let packed = (0..).zip(owed).map(|(number, owed)| {
            let mut windows = Vec::new();
            let bulk = agreement.on_packed(number, Window(0), owed, &mut windows);
            agreement.on_saved(number);
            (bulk, windows.len())
        });
        let (few, most) = (FEW_UNSETTLED_MARKS, MOST_UNSETTLED_MARKS);
        assert_eq!(
            Vec::from_iter(packed),
            [(Bulk::None, few), (Bulk::All, few), (Bulk::None, few), (Bulk::Unsettled, most)]
        );
    }

    #[test]
    fn a_silent_copy_is_sent_few_marks_and_one_that_answers_gets_them_again() {
        let mut agreement = Agreement::default();
        agreement.unsettle((0..3000).map(Window));
        let marks = |agreement: &mut Agreement, number| {
            let mut windows = Vec::new();
            agreement.on_packed(number, Window(0), 0, &mut windows);
            windows.len()
        };
        let waiting: usize = (0..75).map(|number| marks(&mut agreement, number)).sum();
        assert_eq!(waiting, MOST_COMPARING * MOST_UNSETTLED_MARKS);
        agreement.on_saved(74);
        assert_eq!(marks(&mut agreement, 75), MOST_UNSETTLED_MARKS);
    }
}
