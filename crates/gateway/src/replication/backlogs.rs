//! Holds back the first acks of a backlog, until the coordinators have had time to hear of it.
//!
//! A disk may drop its last commits in a blackout. While the other holder is away, only the windows that the log was
//! known to be taking are marked: see [`crate::disk::log::Log::report`]. Older ones would be missing unmarked.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use itertools::Itertools;
use nordlicht_core::Mono;
use nordlicht_wire::{FeederId, SeatId, Stretch, Window};

use crate::disk::log::{BACKLOG_LASTS, USUAL_AGE_WINDOWS};
use crate::replication::receipts::Receipts;

/// A report, a round of the leader and an entry of its log take under half of this.
const HOLD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Backlogs {
    /// By copy: when both logs had got unusually old readings, and the oldest window.
    saved: BTreeMap<u16, VecDeque<(Mono, Window)>>,
    /// When each feeder's oldest held acks are due.
    due: VecDeque<(Mono, FeederId)>,
    held: BTreeMap<FeederId, VecDeque<Held>>,
}

struct Held {
    receipts: Receipts,
    /// Sorted. Meanwhile no summary tells these seats of these windows.
    seats: Vec<SeatId>,
    windows: Range<Window>,
}

impl Backlogs {
    /// A commit whose `oldest` new reading is of that window is on both disks. Takes those of its acks that have to wait.
    pub fn on_saved(
        &mut self,
        (now, window): (Mono, Window),
        (copy, feeder): (u16, FeederId),
        oldest: Option<Window>,
        receipts: &mut Receipts,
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
        if let Some(receipts) = (new < known).then(|| receipts.split_off(new..known)).flatten() {
            let seats = receipts.acks.seats().sorted_unstable().collect();
            self.held.entry(feeder).or_default().push_back(Held { receipts, seats, windows: new..known });
            self.due.push_back((now + HOLD, feeder));
        }
        for (stretches, seats) in self.untold(feeder) {
            receipts
                .acks
                .withhold(|seat, stretch| stretches.contains(&stretch) && seats.binary_search(&seat).is_ok());
        }
    }

    /// The stretches that no summary tells of for now, each with the seats that are not told.
    pub fn untold(&self, feeder: FeederId) -> impl Iterator<Item = (RangeInclusive<Stretch>, &[SeatId])> {
        self.held.get(&feeder).into_iter().flatten().map(|Held { seats, windows, .. }| {
            (Stretch::of(windows.start)..=Stretch::of(windows.end.minus(1)), &seats[..])
        })
    }

    pub fn holds(&self, feeder: FeederId) -> bool {
        self.held.get(&feeder).is_some_and(|held| !held.is_empty())
    }

    pub fn take_due(&mut self, now: Mono) -> Option<Receipts> {
        let (_, feeder) = self.due.pop_front_if(|(due, _)| now >= *due)?;
        Some(self.held.get_mut(&feeder)?.pop_front()?.receipts)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Ack, Credit, Key, Seat, Summary, Verdict};

    use super::*;
    use crate::replication::receipts::Receipt;

    const KEY: Key = Key([0; 16]);

    /// Of the acks for these seats and windows, those that go out at once. The present window is 1000, and each ack
    /// summarises the two stretches before it.
    fn commit(
        backlogs: &mut Backlogs,
        ms: u64,
        copy: u16,
        oldest: Option<u64>,
        acks: &[(SeatId, u64)],
    ) -> Vec<Ack> {
        let mut receipts = Receipts { sources: vec![([127, 0, 0, 1], 1).into()], ..Receipts::default() };
        for &(index, first) in acks {
            let ack = Ack {
                seat: Seat { feeder: 0, index },
                verdict: Verdict::Saved,
                first: Window(first),
                slots: 1,
                dense: false,
                fingerprint: 0,
                credit: Credit::whole(1),
                allows_batches: false,
                summaries: [0, 1].map(|place| Summary { place, windows: 1, ..Summary::default() }),
            };
            receipts.acks.push(Receipt { source: 0, draft: ack.draft(0), key: KEY });
        }
        backlogs.on_saved((Mono(ms * 1000), Window(1000)), (copy, 0), oldest.map(Window), &mut receipts);
        opened(receipts)
    }

    fn opened(receipts: Receipts) -> Vec<Ack> {
        receipts.sent().iter().map(|(_, frame)| Ack::open(frame, &KEY).unwrap()).collect()
    }

    fn sent(backlogs: &mut Backlogs, ms: u64, copy: u16, oldest: Option<u64>, windows: &[u64]) -> Vec<u64> {
        firsts(&commit(backlogs, ms, copy, oldest, &Vec::from_iter(windows.iter().map(|it| (0, *it)))))
    }

    fn firsts(acks: &[Ack]) -> Vec<u64> {
        acks.iter().map(|ack| ack.first.0).collect()
    }

    #[test]
    fn only_the_first_second_of_a_backlog_waits_for_its_acks() {
        let backlogs = &mut Backlogs::default();
        assert_eq!(sent(backlogs, 0, 1, Some(990), &[999, 990, 300]), [999, 990, 300]);
        assert_eq!(sent(backlogs, 400, 1, Some(500), &[999, 500, 300]), [999, 300], "300 was saved long ago");
        assert_eq!(sent(backlogs, 800, 1, None, &[999, 500]), [999], "a duplicate is no way round");
        let due =
            [1399, 1400, 1400].map(|ms| backlogs.take_due(Mono(ms * 1000)).map(|it| firsts(&opened(it))));
        assert_eq!(due, [None, Some(vec![500]), None]);
        assert_eq!(sent(backlogs, 1600, 1, Some(400), &[400, 510]), [510]);
        assert!(sent(backlogs, 1600, 2, Some(510), &[510]).is_empty(), "this copy has told of none");
        assert!(sent(backlogs, 9000, 1, Some(600), &[600]).is_empty(), "the reports no longer tell of it");
    }

    #[test]
    fn no_summary_tells_of_readings_whose_ack_waits_and_other_seats_keep_theirs() {
        let backlogs = &mut Backlogs::default();
        let told = |acks: Vec<Ack>| Vec::from_iter(acks.iter().map(|it| it.summaries.map(|it| it.windows)));
        assert_eq!(
            told(commit(backlogs, 0, 1, Some(980), &[(0, 999), (1, 999), (0, 980)])),
            [[1, 0], [1, 1]]
        );
        assert_eq!(told(commit(backlogs, 400, 1, None, &[(0, 999), (1, 999)])), [[1, 0], [1, 1]]);
        backlogs.take_due(Mono(1_000_000)).unwrap();
        assert_eq!(told(commit(backlogs, 1200, 1, None, &[(0, 999)])), [[1, 1]]);
    }
}
