//! How far an owner knows that a feeder's copy holds the same readings.

use std::collections::BTreeSet;

use nordlicht_wire::Window;

/// Unsettled windows are compared again this many in a commit, the newest first.
const MOST_UNSETTLED_MARKS: usize = 512;
/// Only so many commits at a time do that, since each keeps the windows' totals until it is answered.
const MOST_COMPARING: usize = 3;

/// The comparison of the whole ledger with the copy's, which each new pairing starts with.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum FullComparison {
    #[default]
    Due,
    /// In the batch with this number.
    InFlight(u64),
    Done,
    /// It is the next owner's task, and says nothing of this ledger.
    Left,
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
        matches!(self.full, FullComparison::Done | FullComparison::Left) && self.unsettled.is_empty()
    }

    /// The windows in which the two may hold different readings. None is all of them.
    pub fn unsettled(&self) -> Option<&BTreeSet<Window>> {
        (self.full == FullComparison::Done).then_some(&self.unsettled)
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
        *self = Self { full: FullComparison::Left, ..Self::default() };
    }

    /// Adds the windows that batch `number` is to compare again. True if it is to compare all from `floor` on.
    pub fn on_packed(&mut self, number: u64, floor: Window, windows: &mut Vec<Window>) -> bool {
        self.unsettled = self.unsettled.split_off(&floor);
        if !self.unsettled.is_empty() && self.comparing.len() < MOST_COMPARING {
            self.comparing.push(number);
            windows.extend(self.unsettled.iter().rev().take(MOST_UNSETTLED_MARKS));
        }
        let compares_all = self.full == FullComparison::Due;
        if compares_all {
            self.full = FullComparison::InFlight(number);
        }
        compares_all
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
    fn a_silent_copy_is_sent_few_marks_and_one_that_answers_gets_them_again() {
        let mut agreement = Agreement::default();
        agreement.unsettle((0..3000).map(Window));
        let marks = |agreement: &mut Agreement, number| {
            let mut windows = Vec::new();
            agreement.on_packed(number, Window(0), &mut windows);
            windows.len()
        };
        let waiting: usize = (0..75).map(|number| marks(&mut agreement, number)).sum();
        assert_eq!(waiting, MOST_COMPARING * MOST_UNSETTLED_MARKS);
        agreement.on_saved(74);
        assert_eq!(marks(&mut agreement, 75), MOST_UNSETTLED_MARKS);
    }
}
