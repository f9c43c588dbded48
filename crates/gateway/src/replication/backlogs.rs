//! Holds back the first acks of a backlog, until the coordinators have had time to hear of it.
//!
//! A disk may drop its last commits in a blackout. While the other holder is away, only the windows that the log was
//! known to be taking are marked: see [`crate::disk::log::Log::report`]. Older ones would be missing unmarked.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_wire::Window;

use crate::disk::log::{BACKLOG_LASTS, USUAL_AGE_WINDOWS};
use crate::replication::receipts::Receipts;

/// A report, a round of the leader and an entry of its log take under half of this.
const HOLD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Backlogs {
    /// By copy: when both logs had got unusually old readings, and the oldest window.
    saved: BTreeMap<u16, VecDeque<(Mono, Window)>>,
    /// Each with when it is due.
    held: VecDeque<(Mono, Receipts)>,
}

impl Backlogs {
    /// A commit whose `oldest` new reading is of that window is on both disks. Takes those of its acks that have to wait.
    pub fn on_saved(
        &mut self,
        (now, window): (Mono, Window),
        copy: u16,
        oldest: Option<Window>,
        acks: &mut Receipts,
    ) {
        let (saved, usual) = (self.saved.entry(copy).or_default(), window.minus(USUAL_AGE_WINDOWS));
        while saved.pop_front_if(|(at, _)| now.since(*at) + HOLD > BACKLOG_LASTS).is_some() {}
        if let Some(oldest) = oldest.filter(|it| *it < usual) {
            // A later entry that reaches as far says nothing new for a while, and a large gateway would have thousands.
            let is_news = |(at, last): &(Mono, Window)| oldest < *last || now.since(*at) >= HOLD / 10;
            saved.extend(saved.back().is_none_or(is_news).then_some((now, oldest)));
        }
        let (mut known, mut new) = (usual, Window::NEVER);
        for &(at, oldest) in &*saved {
            let bound = if now.since(at) >= HOLD { &mut known } else { &mut new };
            *bound = oldest.min(*bound);
        }
        if new < known {
            self.held.extend(acks.split_off(new..known).map(|acks| (now + HOLD, acks)));
        }
    }

    pub fn take_due(&mut self, now: Mono) -> Option<Receipts> {
        self.held.pop_front_if(|(due, _)| now >= *due).map(|(_, acks)| acks)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Ack, Seat, Verdict};

    use super::*;
    use crate::replication::receipts::Receipt;

    /// Of the acks for these windows, those that go out at once. The present window is 1000.
    fn sent(backlogs: &mut Backlogs, ms: u64, copy: u16, oldest: Option<u64>, windows: &[u64]) -> Vec<u64> {
        let mut acks = Receipts { sources: vec![([127, 0, 0, 1], 1).into()], ..Receipts::default() };
        for first in windows.iter().copied().map(Window) {
            let ack = Ack {
                seat: Seat::default(),
                verdict: Verdict::Saved,
                first,
                slots: 1,
                dense: false,
                fingerprint: 0,
                credit: nordlicht_wire::Credit::whole(1),
            };
            acks.fresh.push(Receipt { source: 0, frame: ack.draft(0) });
        }
        backlogs.on_saved((Mono(ms * 1000), Window(1000)), copy, oldest.map(Window), &mut acks);
        firsts(&acks)
    }

    fn firsts(acks: &Receipts) -> Vec<u64> {
        acks.fresh.frames.iter().map(|frame| Ack::first_of(frame).0).collect()
    }

    #[test]
    fn only_the_first_second_of_a_backlog_waits_for_its_acks() {
        let backlogs = &mut Backlogs::default();
        assert_eq!(sent(backlogs, 0, 1, Some(990), &[999, 990, 300]), [999, 990, 300]);
        assert_eq!(sent(backlogs, 400, 1, Some(500), &[999, 500, 300]), [999, 300], "300 was saved long ago");
        assert_eq!(sent(backlogs, 800, 1, None, &[999, 500]), [999], "a duplicate is no way round");
        let due = [1399, 1400, 1400].map(|ms| backlogs.take_due(Mono(ms * 1000)).map(|it| firsts(&it)));
        assert_eq!(due, [None, Some(vec![500]), None]);
        assert_eq!(sent(backlogs, 1600, 1, Some(400), &[400, 510]), [510]);
        assert!(sent(backlogs, 1600, 2, Some(510), &[510]).is_empty(), "this copy has told of none");
        assert!(sent(backlogs, 9000, 1, Some(600), &[600]).is_empty(), "the reports no longer tell of it");
    }
}
