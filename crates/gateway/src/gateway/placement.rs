//! Follows the cluster map: which feeders to own, and with whom to compare.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::catalogue::settled_before;
use nordlicht_core::message::copy::Purpose;
use nordlicht_core::{ClusterTime, Mono, Placement, Role};
use nordlicht_wire::{FeederId, Window};

use super::Gateway;
use super::rhythm::BEATS_A_SECOND;
use crate::disk::Read;
use crate::replication::offers::Scope;

/// Time for a new owner to get the same map and open its intake, before devices are sent to it.
const BEATS_BEFORE_ROUTES: u64 = 3;
/// Enough for a device to lose several routes.
const HANDOVER_BEATS: u64 = 2 * BEATS_A_SECOND;

impl Gateway {
    /// Whether the feeder's readings earn a route.
    #[inline]
    pub(super) fn sends_devices_away(&self, feeder: FeederId) -> bool {
        self.feeders.get(feeder).is_none_or(|it| match it.role.handing_over_since() {
            Some(since) => self.rhythm.beats >= since + BEATS_BEFORE_ROUTES,
            None => it.role.taking().is_none(),
        })
    }

    pub(super) fn end_handovers(&mut self, time: ClusterTime) {
        let is_over = |since| self.rhythm.beats >= since + HANDOVER_BEATS;
        let ended = self.feeders.taking_roles().filter(|role| role.handing_over_since().is_some_and(is_over));
        for feeder in Vec::from_iter(ended.filter_map(|role| Some(role.taking()?.feeder))) {
            self.commit(&[feeder], time);
            self.feeders.end_handover(feeder);
            // The offer made at the move did not have what was saved since.
            self.offer_to_owner(feeder);
        }
    }

    /// Does nothing if this gateway holds the feeder.
    pub(super) fn offer_to_owner(&mut self, feeder: FeederId) {
        if let Some((owner, Scope::Former)) = self.feeders.of(feeder).role.partner() {
            self.offers.plan(owner, Scope::Former);
        }
    }

    pub(super) fn make_offers(&mut self, now: Mono) {
        let Some((map, _)) = self.view.as_ref().filter(|_| self.saved_roster.fits()) else { return };
        let feeders = |to: u16, widest: Scope| {
            let is_covered = |(peer, scope)| peer == to && scope <= widest;
            let placed = self.feeders.iter().filter(|(id, _)| usize::from(*id) < map.placements.len());
            placed.filter(|(_, it)| it.held_for().is_some_and(is_covered)).map(|(feeder, _)| feeder).collect()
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
                windows: self.feeders.floor()..Window::NEVER,
            });
        }
    }

    pub(super) fn follow_map(&mut self, now: Mono, time: ClusterTime) {
        let (Some(map), Some(roster)) = (self.member.map(), self.member.roster()) else { return };
        let roster = self.saved_roster.in_use(roster);
        if self.view.as_ref().is_some_and(|(old, was)| Arc::ptr_eq(old, map) && Arc::ptr_eq(was, roster)) {
            return;
        }
        let (map, roster) = (Arc::clone(map), Arc::clone(roster));
        if self.view.as_ref().is_none_or(|(_, was)| !Arc::ptr_eq(was, &roster)) {
            self.seating.overstays.on_roster(&roster, &mut self.feeders);
        }
        let old = self.view.replace((Arc::clone(&map), Arc::clone(&roster))).map(|(old, _)| old);
        match &old {
            Some(old) => self.formers.on_map(self.me.index, (old, &map), time.window()),
            None => {
                self.formers.on_first_map(self.me.index, &map, time.window());
                self.feeders.raise_floor(settled_before(time.window()));
            }
        }
        self.live.configure(&map, &roster);
        self.publisher.configure(now, &map, &roster);
        self.offers.retain(|peer| map.nodes.contains_key(&Role::Gateway.node(peer)));
        for (feeder, placement) in (0..=FeederId::MAX).zip(&map.placements) {
            if old
                .as_ref()
                .and_then(|old| old.placement(feeder))
                .is_none_or(|old| old.epoch != placement.epoch)
            {
                self.place((now, time), feeder, *placement);
            }
        }
        self.assign_ranks();
        self.seating.vouching.on_intakes_changed();
        let stale = self.feeders.all_taking().filter(|owned| {
            roster.table(owned.feeder).is_some_and(|table| owned.table_revision != Some(table.revision()))
        });
        self.seating.to_enrol = stale.map(|owned| owned.feeder).collect();
    }

    pub(super) fn place(&mut self, (now, time): (Mono, ClusterTime), id: FeederId, placement: Placement) {
        let feeder = self.feeders.of(id);
        feeder.notes.due = 0;
        // A successor that was its copy has been told.
        feeder.notes.owes_all |= feeder.role.partner().is_none_or(|(partner, _)| partner != placement.owner);
        if let Some((partner, _)) = feeder.role.partner() {
            feeder.cutoff.on_move(now);
            self.offers.withdraw(partner);
        }
        self.feeders.place(self.me.index, id, placement, time.window(), self.rhythm.beats);
        if self.feeders.of(id).role.handing_over_since().is_some() {
            self.commit_intake(id, time);
        } else if placement.owner == self.me.index {
            self.need.on_unrest(now);
            self.recalls.want(id);
            // Its devices may have waited since a former copy died. Much longer, and they would all join and resend.
            if !self.rhythm.to_commit.contains(&id) {
                self.rhythm.to_commit.push_back(id);
            }
        }
        if ![placement.owner, placement.copy].contains(&self.me.index) {
            self.fetcher.give_up(id);
        }
        self.offer_to_owner(id);
    }

    fn assign_ranks(&mut self) {
        let mut ranks: BTreeMap<u16, u64> = BTreeMap::new();
        for owned in self.feeders.all_taking() {
            let rank = ranks.entry(owned.placement.copy).or_default();
            owned.rank = *rank;
            *rank += 1;
        }
    }

    /// False if no feeder is due.
    pub(super) fn enrol_next(&mut self) -> bool {
        self.seating.to_enrol.pop_front().map(|feeder| self.enrol(feeder)).is_some()
    }

    fn enrol(&mut self, feeder: FeederId) {
        let (Some((_, roster)), Some(owned)) = (&self.view, self.feeders.taking(feeder)) else {
            return;
        };
        if let Some(table) = roster.table(feeder) {
            owned.intake.enrol(table, &self.master);
            (owned.table_revision, owned.ended) = (Some(table.revision()), table.ended_count());
            self.seating.vouching.on_intakes_changed();
        }
    }

    /// All that is shared with the `chosen` copies is compared again, and counts as uncompared until then.
    pub(super) fn compare_again(&mut self, chosen: impl Fn(u16) -> bool) {
        let owned = self.feeders.all_owned();
        owned.filter(|owned| chosen(owned.placement.copy)).for_each(|owned| owned.agreement.compare_all());
    }
}
