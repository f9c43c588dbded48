//! Keeps each intake's knowledge of the roster vouched for. [`crate::intake::seats::vouching`] has the rule.

use nordlicht_core::message::copy::{Batch, Comparison};
use nordlicht_core::message::roster::vouched_until;
use nordlicht_core::{ClusterTime, Mono, Outbox};
use nordlicht_wire::{FeederId, Window};

use super::Gateway;
use crate::intake::admission::LIVE_MS;

impl Gateway {
    /// Takes the coordinators' word, and answers their notices.
    pub(super) fn follow_enrolments(&mut self, now: Mono, out: &mut Outbox) {
        let Some((map, roster)) = &self.view else { return };
        let is_followed = self.member.roster().is_some_and(|newest| std::sync::Arc::ptr_eq(newest, roster));
        if is_followed && self.member.has_its_tables() && self.seating.to_enrol.is_empty() {
            self.seating.vouching.on_roster(roster.version);
        }
        self.seating.vouching.tick(now, self.me, map, out);
        let Some(until) = self.seating.vouching.news(map, roster.version) else { return };
        for owned in self.feeders.all_taking() {
            if roster.roll(owned.feeder).is_some_and(|roll| owned.ended >= roll.ended()) {
                owned.vouched.extend(until, Default::default());
            }
        }
    }

    /// Tells the intakes of [undone moves](crate::intake::seats::undone).
    pub(super) fn follow_restore(&mut self, now: Mono, time: ClusterTime) {
        let is_restored = self.view.as_ref().is_some_and(|(map, _)| map.settings.restored_to.is_some());
        let awaited = (is_restored && !self.files.was_checked || self.seating.undone.is_asked(now))
            .then(|| Window::of_ms(time.ms().saturating_sub(LIVE_MS)));
        if self.seating.undone.is_due(awaited.is_some(), self.feeders.floor()) {
            for owned in self.feeders.all_taking() {
                owned.vouched.elsewhere = self.seating.undone.of(owned.feeder, awaited);
            }
        }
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
