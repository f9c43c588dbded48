//! Follows the cluster map: which feeders to own, and with whom to compare.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nordlicht_core::message::copy::{CopyMessage, Purpose};
use nordlicht_core::{ClusterTime, Message, Mono, Outbox, Placement, Role};
use nordlicht_wire::{FeederId, Window};

use super::{COMMIT_PHASES, Gateway, TICKS_A_SECOND};
use crate::ledger::Ledgers;
use crate::offers::Scope;
use crate::owned::Owned;
use crate::storage::Read;

/// Feeders with the same copy commit together, this many at a time, so that they share a message.
const FEEDERS_IN_A_PHASE: u64 = 16;

/// A copy that has not answered so soon after a start is taken to be away.
const TICKS_FOR_RIVALS: u64 = TICKS_A_SECOND / 2;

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
        let is_shared = |feeder: &FeederId| {
            map.placement(*feeder).is_some_and(|it| partner(self.me.index, it).1 == Scope::Shared)
        };
        for (peer, offer) in self.offers.tick(now, map.version, &self.log, feeders) {
            self.reads.push(Read::Offer {
                to: Role::Gateway.node(peer),
                purpose: Purpose::HandOver {
                    id: offer.id,
                    boot: self.files.stamp.boot,
                    map_version: offer.map_version,
                    is_early: offer.early,
                },
                feeders: offer.feeders.clone(),
                shared: offer.feeders.iter().copied().filter(is_shared).collect(),
                windows: self.ledgers.floor()..Window::NEVER,
            });
        }
    }

    pub(super) fn follow_map(&mut self, now: Mono, time: ClusterTime, out: &mut Outbox) {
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
        let mut to_tell = BTreeSet::new();
        for (feeder, placement) in (0..=FeederId::MAX).zip(&map.placements) {
            let old = old.as_ref().and_then(|old| old.placement(feeder));
            if old.is_none_or(|old| old.epoch != placement.epoch) {
                if let Some(old) = old {
                    self.fence.on_move(now, feeder);
                    self.offers.withdraw(partner(self.me.index, old).0);
                }
                self.place(feeder, placement, time);
                to_tell.extend(self.rivals.of(feeder).iter().flat_map(|_| [placement.owner, placement.copy]));
            }
        }
        // A new copy may have to take over before any commit has told it.
        for holder in to_tell.into_iter().filter(|it| *it != self.me.index) {
            out.send(Role::Gateway.node(holder), Message::Copy(CopyMessage::Rivals(self.rivals.all())));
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
            (Some(owned), true) => {
                if owned.handed_over.is_none()
                    && owned.elsewhere.is_some()
                    && !owned.unheard.contains_key(&placement.copy)
                {
                    self.rivals.on_follower(feeder, placement.copy);
                }
                owned.place(*placement, self.ticks);
            }
            (Some(owned), false) => {
                self.rivals.on_other_owner(feeder);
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

    /// False if no feeder is due. After a start, an intake opens only once its copy has told which seats have rivals.
    pub(super) fn enrol_next(&mut self) -> bool {
        let may_open = |feeder: &FeederId| {
            let owned = self.owned[usize::from(*feeder)].as_ref();
            self.ticks >= TICKS_FOR_RIVALS || owned.is_none_or(|it| self.rivals.is_told_by(it.placement.copy))
        };
        let next = self.to_enrol.iter().position(may_open).and_then(|place| self.to_enrol.remove(place));
        next.map(|feeder| self.enrol(feeder)).is_some()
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
