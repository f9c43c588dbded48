//! Follows the cluster map: which feeders to own, and with whom to compare.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::message::copy::Purpose;
use nordlicht_core::{ClusterTime, Mono, Placement, Role};
use nordlicht_wire::{FeederId, Window};

use super::{COMMIT_PHASES, Gateway};
use crate::ledger::Ledgers;
use crate::offers::Scope;
use crate::owned::Owned;
use crate::storage::Read;

/// Feeders with the same copy commit together, this many at a time, so that they share a message.
const FEEDERS_IN_A_PHASE: u64 = 16;

/// The gateway that must hold whatever `me` holds of a feeder, and the scope of the offers that cover it.
fn partner(me: u16, placement: &Placement) -> (u16, Scope) {
    match me {
        me if me == placement.owner => (placement.copy, Scope::Shared),
        me if me == placement.copy => (placement.owner, Scope::Shared),
        _ => (placement.owner, Scope::Former),
    }
}

/// The feeders of which the ledgers have readings, each with its partner and scope.
fn held<'a>(
    me: u16,
    placements: &'a [Placement],
    ledgers: &'a Ledgers,
) -> impl Iterator<Item = (FeederId, (u16, Scope))> + 'a {
    let all = (0..=FeederId::MAX).zip(placements).zip(ledgers.all());
    all.filter(|(_, ledger)| !ledger.is_empty()).map(move |((feeder, it), _)| (feeder, partner(me, it)))
}

impl Gateway {
    /// Does nothing if this gateway holds the feeder.
    pub(super) fn offer_to_owner(&mut self, feeder: FeederId) {
        let placement = self.view.as_ref().and_then(|(map, _)| map.placement(feeder));
        if let Some((owner, Scope::Former)) = placement.map(|it| partner(self.me.index, it)) {
            self.offers.plan(owner, Scope::Former);
        }
    }

    /// The feeders of which this gateway may have recent readings that their partner lacks.
    pub(super) fn on_offer(&self) -> impl Iterator<Item = FeederId> {
        let all = self.view.iter().flat_map(|(map, _)| held(self.me.index, &map.placements, &self.ledgers));
        all.filter(|(_, (peer, scope))| self.offers.owed(*peer) >= Some(*scope)).map(|(feeder, _)| feeder)
    }

    pub(super) fn make_offers(&mut self, now: Mono) {
        let Some((map, _)) = &self.view else { return };
        let feeders = |to: u16, widest: Scope| {
            let all = held(self.me.index, &map.placements, &self.ledgers);
            all.filter(|(_, (peer, scope))| *peer == to && *scope <= widest)
                .map(|(feeder, _)| feeder)
                .collect()
        };
        for (peer, offer) in self.offers.tick(now, map.version, &self.log, feeders) {
            self.reads.push(Read::Offer {
                to: Role::Gateway.node(peer),
                purpose: Purpose::HandOver {
                    id: offer.id,
                    boot: self.files.stamp.boot,
                    map_version: offer.map_version,
                },
                feeders: offer.feeders.clone(),
                windows: self.ledgers.floor()..Window::NEVER,
            });
        }
    }

    pub(super) fn follow_map(&mut self, now: Mono, time: ClusterTime) {
        let (Some(map), Some(roster)) = (self.member.map(), self.member.roster()) else { return };
        if self.view.as_ref().is_some_and(|(old, was)| Arc::ptr_eq(old, map) && Arc::ptr_eq(was, roster)) {
            return;
        }
        let (map, roster) = (Arc::clone(map), Arc::clone(roster));
        let old = self.view.replace((Arc::clone(&map), Arc::clone(&roster))).map(|(old, _)| old);
        if old.is_none() {
            self.age_ledgers(time);
        }
        self.live.configure(&map, &roster);
        self.publisher.configure(now, &map, &roster);
        self.owned.resize_with(self.owned.len().max(map.placements.len()), || None);
        self.offers.retain(|peer| map.nodes.contains_key(&Role::Gateway.node(peer)));
        for (feeder, placement) in (0..=FeederId::MAX).zip(&map.placements) {
            let old = old.as_ref().and_then(|old| old.placement(feeder));
            if old.is_none_or(|old| old.epoch != placement.epoch) {
                if let Some(old) = old {
                    self.fence.on_move(now, feeder);
                    self.offers.withdraw(partner(self.me.index, old).0);
                }
                self.place(feeder, placement, time);
            }
        }
        self.assign_phases();
        let stale = self.owned.iter().flatten().filter(|owned| {
            roster.table(owned.feeder).is_some_and(|table| owned.table_revision != Some(table.revision()))
        });
        self.to_enrol = stale.map(|owned| owned.feeder).collect();
    }

    fn place(&mut self, feeder: FeederId, placement: &Placement, time: ClusterTime) {
        self.offer_to_owner(feeder);
        match (&mut self.owned[usize::from(feeder)], placement.owner == self.me.index) {
            (Some(owned), true) => owned.place(*placement),
            (Some(owned), false) => {
                owned.hand_over(self.ticks);
                self.commit_intake(feeder, time);
            }
            (vacant @ None, true) => {
                *vacant = Some(Box::new(Owned::new(feeder, *placement, time.window(), self.ticks)));
                // An intake gets work only if its ledger exists, and this creates it.
                self.ledgers.of(feeder);
            }
            (None, false) => {}
        }
    }

    fn assign_phases(&mut self) {
        let mut ranks: BTreeMap<u16, u64> = BTreeMap::new();
        for owned in self.owned.iter_mut().flatten() {
            let placement = owned.placement;
            *ranks.entry(placement.copy).or_default() += 1;
            let groups_before = (ranks[&placement.copy] - 1) / FEEDERS_IN_A_PHASE;
            owned.commit_phase = (3 * u64::from(placement.copy) + groups_before) % COMMIT_PHASES;
        }
    }

    /// False if no feeder is due.
    pub(super) fn enrol_next(&mut self) -> bool {
        self.to_enrol.pop_front().map(|feeder| self.enrol(feeder)).is_some()
    }

    fn enrol(&mut self, feeder: FeederId) {
        let (Some((_, roster)), Some(Some(owned))) = (&self.view, self.owned.get_mut(usize::from(feeder)))
        else {
            return;
        };
        if let Some(table) = roster.table(feeder) {
            owned.intake.enrol(table, &self.master);
            (owned.table_revision, owned.ended) = (Some(table.revision()), table.ended_count());
        }
    }

    /// All that is shared with the `chosen` copies is compared again, and counts as uncompared until then.
    pub(super) fn compare_again(&mut self, chosen: impl Fn(u16) -> bool) {
        let owned = self.owned.iter_mut().flatten().filter(|owned| owned.handed_over.is_none());
        owned.filter(|owned| chosen(owned.placement.copy)).for_each(|owned| owned.agreement.compare_all());
    }
}
