//! For which windows a gateway knows that no enrolment has ended a seat unknown to it.
//!
//! An enrolment is applied only once one gateway of each pair has notice of the seats that it ends, and counts from 2 s
//! after that. So an owner can go on for just under 2 s on the word of a majority of coordinators that none is under
//! way, or on its own knowledge together with its copy's. The second needs no coordinator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::roster::{EnrolmentMessage, Notice};
use nordlicht_core::roster::{Roll, SeatSet};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, Outbox, Role};
use nordlicht_wire::{FeederId, SeatId, Window};

const REPEAT: Duration = Duration::from_millis(200);
/// Enrolments are applied one at a time, so there are several only while the coordinators are out of reach.
const MOST_NOTICES: usize = 64;

/// What one feeder's intake may take.
#[derive(Clone, Debug, Default)]
pub struct Vouched {
    /// All seats, before this window.
    all_until: Window,
    /// All but `doubted`, before this one.
    others_until: Window,
    doubted: SeatSet,
}

impl Vouched {
    pub fn extend(&mut self, until: Window, doubted: SeatSet) {
        if doubted.is_empty() {
            self.all_until = self.all_until.max(until);
        } else {
            (self.others_until, self.doubted) = (until, doubted);
        }
    }

    pub fn all_until(&self) -> Window {
        self.all_until
    }

    #[inline]
    pub fn covers_all(&self, window: Window) -> bool {
        window < self.all_until
    }

    pub fn covers(&self, seat: SeatId, window: Window) -> bool {
        window < self.all_until || window < self.others_until && !self.doubted.contains(seat)
    }
}

struct Heeded {
    notice: Arc<Notice>,
    /// The version of the roster that has its outcome, or the least that can have.
    over_by: u64,
    /// The aggregator that passed it on.
    through: Option<NodeId>,
}

#[derive(Default)]
pub struct Vouching {
    /// Each coordinator's newest version of the roster, and up to when it vouches for that.
    unchanged: BTreeMap<u16, (u64, Window)>,
    notices: BTreeMap<u64, Heeded>,
    due: Mono,
    /// What all intakes have been told of [`Self::by_coordinators`].
    told: Window,
}

impl Vouching {
    pub fn on_message(&mut self, from: NodeId, message: EnrolmentMessage) {
        match (from.role, message) {
            (Role::Coordinator, EnrolmentMessage::Unchanged { version, until }) => {
                let known = self.unchanged.entry(from.index).or_default();
                *known = (version, until).max(*known);
            }
            (Role::Coordinator | Role::Aggregator, EnrolmentMessage::Notice { notice, .. })
                if self.notices.len() < MOST_NOTICES =>
            {
                let (over_by, through) =
                    (notice.basis.saturating_add(1), Some(from).filter(|it| it.role == Role::Aggregator));
                self.notices.insert(notice.id, Heeded { notice, over_by, through });
                self.due = Mono(0);
            }
            (Role::Coordinator, EnrolmentMessage::Over { id, version }) => {
                self.notices.entry(id).and_modify(|heeded| heeded.over_by = version);
            }
            _ => {}
        }
    }

    /// Its tables, and the intakes, are those of this version of the roster.
    pub fn on_roster(&mut self, version: u64) {
        self.notices.retain(|_, heeded| version < heeded.over_by);
    }

    pub fn tick(&mut self, now: Mono, me: NodeId, map: &ClusterMap, out: &mut Outbox) {
        if now < self.due {
            return;
        }
        self.due = now + REPEAT;
        for (&id, heeded) in &self.notices {
            for to in map.with_role(Role::Coordinator).map(|(node, _)| node).chain(heeded.through) {
                out.send(to, Message::Enrolment(EnrolmentMessage::Noticed { gateway: me.index, id }));
            }
        }
    }

    /// Up to when a majority of the coordinators has vouched for this version of the roster.
    fn by_coordinators(&self, map: &ClusterMap, version: u64) -> Window {
        let word = |(node, _): (NodeId, _)| match self.unchanged.get(&node.index) {
            Some(&(theirs, until)) if theirs <= version => until,
            _ => Window(0),
        };
        let mut all = Vec::from_iter(map.with_role(Role::Coordinator).map(word));
        all.sort_unstable_by(|a, b| b.cmp(a));
        all.get(all.len() / 2).copied().unwrap_or_default()
    }

    /// [`Self::by_coordinators`], unless all intakes have been told. The caller tells them.
    pub fn news(&mut self, map: &ClusterMap, version: u64) -> Option<Window> {
        let until = self.by_coordinators(map, version);
        (std::mem::replace(&mut self.told, until) != until).then_some(until)
    }

    /// The last [`Self::news`].
    pub fn confirmed_until(&self) -> Window {
        self.told
    }

    /// An intake is new, or has another table or roster.
    pub fn on_intakes_changed(&mut self) {
        self.told = Window(0);
    }

    /// The seats of a feeder that an enrolment under way will end.
    pub fn ending(&self, feeder: FeederId) -> SeatSet {
        let mut seats = SeatSet::default();
        self.notices.values().filter_map(|it| it.notice.ending.get(&feeder)).for_each(|it| seats.add_all(it));
        seats
    }

    /// The seats that this gateway can't vouch for, to an owner whose table has `ended` seats. None is all.
    pub fn doubted(&self, feeder: FeederId, roll: Option<&Roll>, ended: u32) -> Option<SeatSet> {
        let mut seats = self.ending(feeder);
        let Some(roll) = roll else { return Some(seats) };
        let table = roll.table().filter(|table| table.ended_count() > ended);
        let known = table.map_or(ended, |table| table.ended_count());
        // A notice is kept until the table has come that shows its outcome.
        if known < roll.ended() && seats.is_empty() {
            return None;
        }
        table.into_iter().for_each(|table| seats.add_all(&table.ended().flatten().collect()));
        Some(seats)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::roster::{Ids, SeatTable};

    use super::*;

    fn seats(seats: &[SeatId]) -> Option<SeatSet> {
        Some(seats.iter().copied().collect())
    }

    #[test]
    fn a_copy_vouches_for_no_seat_that_it_has_notice_of_or_knows_to_have_ended() {
        let ids = Ids::Consecutive { first: 0, count: 9 };
        let old = SeatTable::default().changed(ids.clone(), &[], Window(0));
        let new = Roll::new(0, old.changed(ids, &[(3, false)], Window(50)));
        let (old, mut vouching) = (Roll::new(0, old), Vouching::default());
        let unfetched = new.clone().with_table(old.table().cloned());
        assert_eq!(vouching.doubted(0, Some(&old), 0), seats(&[]));
        assert_eq!(vouching.doubted(0, Some(&unfetched), 0), None, "it doesn't know which seat has ended");
        assert_eq!(vouching.doubted(0, Some(&new), 0), seats(&[3]));
        assert_eq!(vouching.doubted(0, Some(&new), 1), seats(&[]), "the owner has the table too");

        let notice = Arc::new(Notice { id: 1, basis: 5, ending: [(0, [3].into_iter().collect())].into() });
        vouching.on_message(Role::Coordinator.node(0), EnrolmentMessage::Notice { gateway: 0, notice });
        vouching.on_roster(5);
        assert_eq!(
            [&old, &unfetched].map(|roll| vouching.doubted(0, Some(roll), 0)),
            [seats(&[3]), seats(&[3])]
        );

        vouching.on_message(Role::Coordinator.node(0), EnrolmentMessage::Over { id: 1, version: 5 });
        vouching.on_roster(5);
        assert_eq!(vouching.doubted(0, Some(&old), 0), seats(&[]), "the enrolment was refused");
    }
}
