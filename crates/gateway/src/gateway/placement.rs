//! Follows the cluster map: which feeders to own, and with whom to compare.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::{ClusterTime, Mono, NodeId, Placement};
use nordlicht_wire::FeederId;

use super::{Gateway, TURNS};
use crate::offers::Depth;
use crate::owned::Owned;

/// Feeders with the same copy commit together, this many at a time, so that they share a message.
const FEEDERS_IN_A_TURN: u64 = 16;

/// The gateway that must hold whatever `me` holds of a feeder, and how much of it offers have to cover.
fn partner(me: NodeId, placement: &Placement) -> (u16, Depth) {
    match me.index {
        me if me == placement.owner => (placement.copy, Depth::History),
        me if me == placement.copy => (placement.owner, Depth::History),
        _ => (placement.owner, Depth::Everything),
    }
}

impl Gateway {
    pub(super) fn partner(&self, feeder: FeederId) -> Option<(u16, Depth)> {
        Some(partner(self.me, self.view.as_ref()?.0.placement(feeder)?))
    }

    pub(super) fn follow_map(&mut self, now: Mono, time: ClusterTime) {
        let (Some(map), Some(roster)) = (self.member.map(), self.member.roster()) else { return };
        if self.view.as_ref().is_some_and(|(old, was)| Arc::ptr_eq(old, map) && Arc::ptr_eq(was, roster)) {
            return;
        }
        let (map, roster) = (Arc::clone(map), Arc::clone(roster));
        let old = self.view.replace((Arc::clone(&map), Arc::clone(&roster))).map(|(old, _)| old);
        if old.is_none() {
            self.age_ledgers(now, time);
        }
        self.live.configure(&map, &roster);
        self.publisher.configure(now, &map);
        self.owned.resize_with(self.owned.len().max(map.placements.len()), || None);
        let me = self.me;
        self.offers.retain(|peer, feeder| map.placement(feeder).is_some_and(|it| partner(me, it).0 == peer));
        for (feeder, placement) in (0..=FeederId::MAX).zip(&map.placements) {
            if old
                .as_ref()
                .and_then(|old| old.placement(feeder))
                .is_none_or(|old| old.epoch != placement.epoch)
            {
                self.place(feeder, placement, time);
            }
        }
        self.assign_turns();
        let stale = self.owned.iter().flatten().filter(|owned| owned.roster_version != Some(roster.version));
        self.to_enrol = stale.map(|owned| owned.feeder).collect();
    }

    fn place(&mut self, feeder: FeederId, placement: &Placement, time: ClusterTime) {
        let (peer, depth) = partner(self.me, placement);
        self.offers.plan(peer, depth, feeder);
        match (&mut self.owned[usize::from(feeder)], placement.owner == self.me.index) {
            (Some(owned), true) => owned.place(*placement),
            (Some(owned), false) => owned.hand_over(self.ticks),
            (vacant @ None, true) => {
                *vacant = Some(Box::new(Owned::new(feeder, *placement, time.window(), self.ticks)));
                // A desk gets work only if its ledger exists, and this creates it.
                self.ledgers.of(feeder);
            }
            (None, false) => {}
        }
    }

    fn assign_turns(&mut self) {
        let mut ranks: BTreeMap<u16, u64> = BTreeMap::new();
        for owned in self.owned.iter_mut().flatten() {
            let placement = owned.placement;
            *ranks.entry(placement.copy).or_default() += 1;
            let groups_before = (ranks[&placement.copy] - 1) / FEEDERS_IN_A_TURN;
            owned.turn = (3 * u64::from(placement.copy) + groups_before) % TURNS;
        }
    }

    pub(super) fn enrol(&mut self, feeder: FeederId, time: ClusterTime) {
        let (Some((_, roster)), Some(Some(owned))) = (&self.view, self.owned.get_mut(usize::from(feeder)))
        else {
            return;
        };
        if let Some(roll) = roster.roll(feeder) {
            owned.desk.enrol(roll, &self.master, time.window());
            owned.roster_version = Some(roster.version);
        }
    }

    /// The peer may have lost anything, so all that is shared with it is compared again.
    pub(super) fn compare_again(&mut self, peer: u16, depth: Depth) {
        let owned = self.owned.iter_mut().flatten().filter(|owned| owned.handed_over.is_none());
        owned.filter(|owned| owned.placement.copy == peer).for_each(|owned| owned.agreement.compare_all());
        self.offer_all(Some((peer, depth)));
    }

    /// Offers every feeder to its partner, or those of one partner at least as deeply as given.
    pub(super) fn offer_all(&mut self, only: Option<(u16, Depth)>) {
        let Some((map, _)) = &self.view else { return };
        for (feeder, placement) in (0..=FeederId::MAX).zip(&map.placements) {
            let (peer, depth) = partner(self.me, placement);
            match only {
                None => self.offers.plan(peer, depth, feeder),
                Some((only, least)) if only == peer => self.offers.plan(peer, depth.max(least), feeder),
                Some(_) => {}
            }
        }
    }
}
