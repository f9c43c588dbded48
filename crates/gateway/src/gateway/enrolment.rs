//! Keeps each intake's knowledge of the roster vouched for. [`crate::intake::seats::vouching`] has the rule.

use nordlicht_core::message::copy::{Batch, Comparison};
use nordlicht_core::message::roster::vouched_until;
use nordlicht_core::{Mono, Outbox};
use nordlicht_store::Block;
use nordlicht_wire::{FeederId, Window};

use super::Gateway;

impl Gateway {
    /// Takes the coordinators' word, and answers their notices.
    pub(super) fn follow_enrolments(&mut self, now: Mono, out: &mut Outbox) {
        let Some((map, roster)) = &self.view else { return };
        if self.saved_roster.has_saved(roster.version) && self.seating.to_enrol.is_empty() {
            self.seating.vouching.on_roster(roster.version);
        }
        self.seating.vouching.tick(now, self.me, map, out);
        if self.saved_roster.fits() && self.seating.to_enrol.is_empty() {
            self.seating.overstays.search(roster, &self.feeders);
            self.seating.overstays.tell(now, map, out);
        }
        let Some(until) = self.seating.vouching.news(map, roster.version) else { return };
        let confirmed = &mut self.seating.overstays.confirmed_until;
        *confirmed = Some(until).filter(|until| *until > Window(0)).max(*confirmed);
        for owned in self.feeders.all_taking() {
            if roster.roll(owned.feeder).is_some_and(|roll| owned.ended >= roll.ended()) {
                owned.vouched.extend(until, Default::default());
            }
        }
    }

    /// Whether the gateway may save a block from another: no seat of it is of an enrolment that the saved roster lacks.
    pub(super) fn has_roster_for(&self, block: &Block) -> bool {
        let Some((_, roster)) = self.view.as_ref().filter(|_| self.saved_roster.fits()) else { return false };
        let seats = roster.table(block.feeder()).map_or(0, |table| table.seats());
        // A restore under release 0.5 can have left readings on seats that no roster has.
        let is_orphaned = || {
            self.saved_roster.has_saved(roster.version)
                && block.windows().end <= self.seating.vouching.confirmed_until()
        };
        block.seats() <= seats || is_orphaned()
    }

    /// The copy's part: what it can vouch for to the owner of these batches.
    pub(super) fn vouch(&self, now: Mono, batches: &[Batch]) -> Comparison {
        let (Some(time), Some(roster)) = (self.member.time(now), self.member.roster()) else {
            return Comparison::default();
        };
        let doubted = |it: &Batch| {
            (it.feeder, self.seating.vouching.doubted(it.feeder, roster.roll(it.feeder), it.ended))
        };
        let is_doubted = |(_, seats): &(_, Option<_>)| seats.as_ref() != Some(&Default::default());
        let mut doubted = Vec::from_iter(batches.iter().map(doubted).filter(is_doubted));
        doubted.sort_by_key(|(feeder, _)| *feeder);
        Comparison { vouched_until: vouched_until(time), doubted, ..Comparison::default() }
    }

    /// The owner's part: both it and the copy must be sure of a seat.
    pub(super) fn on_vouched(&mut self, feeder: FeederId, answer: &Comparison) {
        let (Some(owned), Some(roster)) = (self.feeders.taking(feeder), self.member.roster()) else {
            return;
        };
        let Some(mut seats) = self.seating.vouching.doubted(feeder, roster.roll(feeder), owned.ended) else {
            return;
        };
        if let Ok(index) = answer.doubted.binary_search_by_key(&feeder, |(feeder, _)| *feeder) {
            let Some(theirs) = &answer.doubted[index].1 else { return };
            seats.add_all(theirs);
        }
        owned.vouched.extend(answer.vouched_until, seats);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_core::message::recovery::RecoveryMessage;
    use nordlicht_core::{ClusterMap, Role, Roster, Settings};
    use nordlicht_store::{Encoder, Row};
    use nordlicht_wire::{MasterKey, SeatId};

    use super::*;
    use crate::disk::roster::Saving;

    /// Which of some seats of feeder 0 it would save readings of, if the cluster's roster has 70.
    fn saveable(gateway: &mut Gateway) -> Vec<SeatId> {
        let (settings, (nodes, placements, owners)) =
            (Settings::new(1, Default::default()), Default::default());
        let map = ClusterMap { version: 2, nodes, placements, owners, roster_version: 2, settings };
        let newest = Roster::new(2, Roster::numbered(&[70], 1).feeders().to_vec());
        gateway.view = Some((map.into(), gateway.saved_roster.in_use(&newest).clone()));
        let block =
            |seat| Encoder::default().encode(0, &[0, seat].map(|seat| Row { seat, ..Row::default() }));
        [1, 63, 64, 65, 69, 70].into_iter().filter(|seat| gateway.has_roster_for(&block(*seat))).collect()
    }

    #[test]
    fn a_copy_confirms_no_seat_beyond_its_saved_table_and_none_during_a_recovery() {
        let (me, (feeders, log, mut out)) = (Role::Gateway.node(0), Default::default());
        let gateway = &mut Gateway::new(me, Vec::new(), MasterKey([7; 32]), 0, feeders, log);
        let saved = |seats| Saving::Saved(Arc::new(Roster::numbered(&[seats], 1)));
        assert!(saveable(gateway).is_empty());
        gateway.saved_roster.on_saving(Mono(0), 1, saved(65));
        gateway.saved_roster.on_saving(Mono(0), 2, Saving::Failed);
        assert_eq!(saveable(gateway), [1, 63, 64]);
        gateway.saved_roster.on_saving(Mono(0), 2, saved(70));
        assert_eq!(saveable(gateway), [1, 63, 64, 65, 69]);
        let recovering = RecoveryMessage::Standing { version: 2, print: None };
        gateway.saved_roster.on_message(Role::Coordinator.node(0), recovering, Some(2), &mut out);
        assert!(saveable(gateway).is_empty());
    }
}
