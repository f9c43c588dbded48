//! Readings that were saved on a seat after its end.
//!
//! An enrolment that is forced while both gateways of a feeder are cut off ends seats for which those go on acking.
//! Totals only rise, so the feeder's windows then count devices that the roster has elsewhere, or nowhere. Once a gateway
//! has the new table it finds those windows, and tells the coordinators until the catalogue marks them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::ranges::hull;
use nordlicht_core::roster::SeatTable;
use nordlicht_core::{ClusterMap, Message, Mono, Outbox, Role, Roster};
use nordlicht_wire::{FeederId, Window};

use crate::feeder::{Feeders, Ledger};

const REPEAT: Duration = Duration::from_millis(200);
/// In one tick. After a start, each may take a look at ten minutes of windows.
const SEARCHED_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Overstays {
    /// By feeder, the latest end of a seat that has been searched for.
    searched: BTreeMap<FeederId, Window>,
    /// Up to here the coordinators have vouched for a roster of this gateway's.
    pub confirmed_until: Option<Window>,
    /// By feeder whose table lacks some ends, the windows for which it took every seat on its copy's word alone.
    unconfirmed: BTreeMap<FeederId, Range<Window>>,
    to_search: VecDeque<FeederId>,
    /// What the catalogue is not known to have.
    untold: Option<(BTreeSet<FeederId>, Range<Window>)>,
    due: Mono,
}

impl Overstays {
    /// Call it before the intakes get this roster's tables, or go.
    pub fn on_roster(&mut self, roster: &Roster, feeders: &mut Feeders) {
        for owned in feeders.all_taking() {
            let lacks_ends = roster.roll(owned.feeder).is_some_and(|roll| roll.ended() > owned.ended);
            if let Some(from) = self.confirmed_until.filter(|_| lacks_ends && owned.table_revision.is_some())
            {
                self.unconfirmed.entry(owned.feeder).or_insert(from..owned.vouched.all_until());
            }
        }
        let has_ended = |feeder: &FeederId| roster.table(*feeder).is_some_and(|it| it.ended_count() > 0);
        self.to_search = (0..=FeederId::MAX).take(roster.feeders().len()).filter(has_ended).collect();
    }

    /// Call it only while every intake has its table of this roster, so that none takes such a reading any more.
    pub fn search(&mut self, roster: &Roster, feeders: &Feeders) {
        let mut left = SEARCHED_AT_ONCE;
        while let Some(feeder) = self.to_search.pop_front_if(|_| left > 0) {
            let Some(table) = roster.table(feeder) else { continue };
            let ends = || table.terms().filter(|(_, term)| !term.is_open()).map(|(_, term)| term.until);
            let searched = self.searched.insert(feeder, ends().max().unwrap_or_default()).unwrap_or_default();
            let Some(from) = ends().filter(|end| *end > searched).min() else { continue };
            let ledger = feeders.get(feeder).map(|it| &it.ledger);
            left -= usize::from(ledger.is_some_and(|it| !it.is_empty()));
            // What has left the ledger can't be searched.
            let unconfirmed = self.unconfirmed.remove(&feeder).filter(|windows| windows.contains(&from));
            let forgotten = unconfirmed.map(|windows| from..windows.end.min(feeders.floor()));
            let found = ledger.and_then(|ledger| find(ledger, table, from));
            for windows in forgotten.into_iter().chain(found).filter(|it| !it.is_empty()) {
                let (all, known) = self.untold.get_or_insert((BTreeSet::new(), windows.clone()));
                all.insert(feeder);
                *known = hull(known, &windows);
            }
        }
    }

    pub fn tell(&mut self, now: Mono, map: &ClusterMap, out: &mut Outbox) {
        let is_due = now >= self.due && self.to_search.is_empty();
        let Some((feeders, windows)) = self.untold.as_ref().filter(|_| is_due) else { return };
        self.due = now + REPEAT;
        for (coordinator, _) in map.with_role(Role::Coordinator) {
            let message = SealedMessage::Overstayed { feeders: feeders.clone(), windows: windows.clone() };
            out.send(coordinator, Message::Sealed(message));
        }
    }

    /// The catalogue has these.
    pub fn on_marked(&mut self, feeders: BTreeSet<FeederId>, windows: Range<Window>) {
        let marked = (feeders, windows);
        self.untold.take_if(|untold| *untold == marked);
    }
}

/// Of the seats that have ended `from` then on: from the first end that a reading is beyond, to the last such reading.
fn find(ledger: &Ledger, table: &SeatTable, from: Window) -> Option<Range<Window>> {
    // By the window of their end, and by their word in the ledger.
    let mut ended = BTreeMap::<(Window, usize), u64>::new();
    for (seats, term) in table.terms().filter(|(_, term)| !term.is_open() && term.until >= from) {
        seats
            .for_each(|seat| *ended.entry((term.until, seat as usize / 64)).or_default() |= 1 << (seat % 64));
    }
    let overstays = ledger.since(from).filter_map(|(window, entry)| {
        let mut by_then = ended.range(..(window.plus(1), 0));
        let ((end, _), _) = by_then.find(|((_, word), seats)| entry.seen(*word) & **seats != 0)?;
        Some(*end..window.plus(1))
    });
    overstays.reduce(|a, b| hull(&a, &b))
}

#[cfg(test)]
mod tests {
    use nordlicht_core::roster::{Ids, Roll};
    use nordlicht_store::{Encoder, Row};

    use super::*;

    /// Seat 70 ends with window 1,000. Returns what is found in a ledger with these seats and windows.
    fn found(readings: &[(u32, u64)]) -> Option<Range<u64>> {
        let (ids, mut feeders) = (Ids::Consecutive { first: 0, count: 99 }, Feeders::default());
        let table = SeatTable::default().changed(ids.clone(), &[], Window(0));
        let roster = Roster::new(2, vec![Roll::new(0, table.changed(ids, &[(70, false)], Window(1000)))]);
        for &(seat, window) in readings {
            let row = Row { seat, window: Window(window), ..Row::default() };
            feeders.of(0).ledger.merge(&Encoder::default().encode(0, &[row]));
        }
        let mut overstays = Overstays::default();
        overstays.on_roster(&roster, &mut feeders);
        overstays.search(&roster, &feeders);
        overstays.untold.map(|(_, windows)| windows.start.0..windows.end.0)
    }

    #[test]
    fn only_a_reading_on_a_seat_after_its_end_is_told() {
        assert_eq!(found(&[(70, 999), (6, 1000), (71, 1200)]), None);
        assert_eq!(found(&[(70, 1000)]), Some(1000..1001));
        assert_eq!(found(&[(70, 1100), (70, 1190), (71, 1200)]), Some(1000..1191));
    }
}
