//! Owners and copies.
//!
//! Every move is made of two steps. A *swap* makes the copy the owner, and moves no data. A *new copy* must
//! fetch the feeder's readings, so few are started by choice at a time.

use std::cmp::Reverse;

use nordlicht_core::{ClusterMap, Placement};
use rustc_hash::FxHashMap;

use super::{Conditions, GatewayCondition, Pace, Partners, Readiness, moves_at_once, worth_moving};

/// A move by choice may load a gateway up to the first of these, and up to the second if it comes from one with more.
pub const FULL: f32 = 0.8;
pub const SATURATED: f32 = 0.9;
/// A feeder may cost its heir so many times the estimate. An heir that a move has saturated would pass feeders on again.
const MOST_UNDERESTIMATE: f32 = 1.5;

#[derive(Clone, Copy, Default)]
struct Load {
    owned: u64,
    /// As owner or as copy.
    held: u64,
}

/// What one round of moves by choice may still do.
struct Round {
    swaps: usize,
    new_copies: usize,
    /// The frames a second that each gateway's feeders bring, and that a saturated one should still shed.
    offered: FxHashMap<u16, u64>,
    to_shed: FxHashMap<u16, u64>,
    /// The load that this round's moves have added to each.
    added: FxHashMap<u16, f32>,
}

impl Round {
    fn shift(&mut self, [from, to]: [u16; 2], cost: f32) {
        *self.added.entry(from).or_default() -= cost;
        *self.added.entry(to).or_default() += cost;
    }
}

/// The load on each gateway, kept up to date as placements change.
pub struct Holders<'a> {
    conditions: &'a Conditions,
    partners: Partners,
    loads: FxHashMap<u16, Load>,
    /// What the second would inherit if the first died.
    heirs: FxHashMap<[u16; 2], u64>,
}

impl<'a> Holders<'a> {
    pub fn new(map: &ClusterMap, conditions: &'a Conditions) -> Self {
        let mut holders = Self {
            conditions,
            partners: Partners::of(map),
            loads: FxHashMap::default(),
            heirs: FxHashMap::default(),
        };
        for (feeder, placement) in map.placements.iter().enumerate() {
            holders.count(feeder, [placement.owner, placement.copy], 1);
        }
        holders
    }

    /// Replaces holders that can't do their work.
    pub fn repair(&mut self, order: &[usize], placements: &mut [Placement]) {
        for &feeder in order {
            let Placement { owner, copy, .. } = placements[feeder];
            if let Some(pair) = self.repaired(feeder, [owner, copy]) {
                self.assign(feeder, &mut placements[feeder], pair);
            }
        }
    }

    fn repaired(&self, feeder: usize, [owner, copy]: [u16; 2]) -> Option<[u16; 2]> {
        let (first, second) = (self.condition(owner), self.condition(copy));

        let in_reach =
            |owner| self.best_copy(owner, Readiness::Draining, |other| !self.are_apart(owner, other));
        // One that was out of reach a while ago is still better than one that is gone.
        let new_copy = |owner| self.best_copy(owner, Readiness::Draining, |_| true);
        let promoted = (second.readiness <= Readiness::Draining).then_some(copy);
        // An owner that is behind fails in the same ways as one that is cut off, and so does one whose copy is.
        let can_own = |it: GatewayCondition| !it.cannot_own && it.pace < Pace::Behind;
        match (first.readiness == Readiness::Gone, second.readiness == Readiness::Gone) {
            (true, true) => {
                self.best_owner(Readiness::Draining).and_then(|owner| Some([owner, new_copy(owner)?]))
            }
            (true, false) => promoted.map(|heir| [heir, new_copy(heir).unwrap_or(owner)]),
            (false, true) => Some([owner, new_copy(owner)?]),
            // The one that more gateways can't reach is the one to leave out.
            _ if self.are_apart(owner, copy) => {
                let foes = |gateway| self.conditions.apart.range((gateway, 0)..=(gateway, u16::MAX)).count();
                let stays = promoted.filter(|_| foes(copy) < foes(owner)).unwrap_or(owner);
                Some([stays, in_reach(stays)?])
            }
            _ if first.cannot_own && !second.cannot_own => {
                promoted.filter(|_| can_own(second)).map(|heir| [heir, owner])
            }
            _ if first.cannot_own => Some([
                owner,
                self.best_copy(owner, Readiness::Fit, |other| {
                    can_own(self.condition(other)) && !self.are_apart(owner, other)
                })?,
            ]),
            _ if self.conditions.feeders[feeder].shunned == Some(owner)
                && second.readiness < Readiness::Draining
                && can_own(second) =>
            {
                Some([copy, owner])
            }
            // Every ack of such a pair is in one site, so it waits for no turn.
            _ if self.partners.are_in_one_of_several_sites(owner, copy) => Some([
                owner,
                self.best_copy(owner, Readiness::Wary, |other| {
                    !(self.condition(other).is_suspect
                        || self.partners.share_a_site(owner, other)
                        || self.are_apart(owner, other))
                })?,
            ]),
            _ => None,
        }
    }

    /// Gives a gateway that was down its own feeders back. It still has most of their readings, and loads that were even
    /// are so again, in time for the next restart. So this waits for no rest, nor for the copies that the failover began.
    pub fn bring_home(&mut self, order: &[usize], placements: &mut [Placement]) {
        let mut round = self.round(order, placements);
        // The feeders that will change owners come first, since only those take load off the heirs.
        let mut away =
            Vec::from_iter(order.iter().filter_map(|&it| Some((it, self.conditions.feeders[it].home?))));
        away.sort_by_key(|(feeder, home)| placements[*feeder].owner == home[0]);
        for (feeder, home) in away {
            let (Placement { owner, copy, .. }, it) = (placements[feeder], self.conditions.feeders[feeder]);
            let back = if home[0] == owner { home[1] } else { home[0] };
            if round.swaps == 0
                || !self.may_take(back)
                || self.are_apart(owner, back)
                || self.condition(owner).readiness >= Readiness::Unsure
            {
                continue;
            }
            let cost = self.cost(feeder, owner, &round);
            let pair = if copy != back && self.copy_with_room([owner, copy], |it| it == back).is_some() {
                [owner, back]
            } else if home[0] == copy
                && it.two_copies
                // As with any relief, a moment of `stale` marks is better than readings that the owner drops.
                && (!it.is_copy_unproven || self.condition(owner).pace == Pace::Saturated)
                && it.shunned != Some(back)
                && self.fits([owner, back], cost, &round)
            {
                round.shift([owner, back], cost);
                [back, owner]
            } else {
                continue;
            };
            round.swaps -= 1;
            self.assign(feeder, &mut placements[feeder], pair);
        }
    }

    /// Drains, relieves and evens out.
    pub fn improve(&mut self, order: &[usize], placements: &mut [Placement]) {
        let feeders = &self.conditions.feeders;
        let mut ready = Vec::from_iter(order.iter().copied().filter(|&feeder| feeders[feeder].two_copies));
        let mut round = self.round(order, placements);
        // Loads are about to even out by themselves.
        let goes_home = |&it: &usize| {
            feeders[it].is_copy_unproven
                && feeders[it].home.is_some_and(|home| home[0] == placements[it].copy)
        };
        if ready.iter().any(goes_home) {
            return;
        }
        if !round.to_shed.is_empty() {
            // The hottest feeders go first, and those that need only a swap before those that need a new copy.
            let needs_copy = |feeder: usize| !self.has_room(placements[feeder].copy);
            ready.sort_by_key(|&it| {
                (
                    !round.to_shed.contains_key(&placements[it].owner),
                    needs_copy(it),
                    Reverse(feeders[it].offered),
                )
            });
        }
        for feeder in ready {
            let Placement { owner, copy, .. } = placements[feeder];
            let (cost, offered) = (self.cost(feeder, owner, &round), feeders[feeder].offered);
            let relieves = round.to_shed.get(&owner).is_some_and(|it| *it > 0)
                && self.load(owner).owned > feeders[feeder].weight;
            // After a common outage, loads differ only by how far each gateway has got with its backlog.
            let fits = |other| self.fits([owner, other], cost, &round) && !self.condition(other).has_backlog;
            let (pair, heir) =
                if round.swaps > 0 && self.should_swap(feeder, [owner, copy], relieves, fits(copy)) {
                    round.swaps -= 1;
                    ([copy, owner], Some(copy))
                } else if round.new_copies == 0 {
                    continue;
                } else if relieves
                    && !feeders[feeder].new_copy
                    && !fits(copy)
                    && let Some(new) = self.copy_with_room([owner, copy], fits)
                {
                    round.new_copies -= 1;
                    ([owner, new], Some(new))
                } else if let Some(new) = self.better_copy(feeder, [owner, copy]) {
                    round.new_copies -= 1;
                    ([owner, new], None)
                } else {
                    continue;
                };
            if let Some(heir) = heir {
                round.shift([owner, heir], cost);
                round.to_shed.entry(owner).and_modify(|left| *left = left.saturating_sub(offered));
            }
            self.assign(feeder, &mut placements[feeder], pair);
        }
    }

    fn copy_with_room(&self, [owner, copy]: [u16; 2], fits: impl Fn(u16) -> bool) -> Option<u16> {
        let keeps_sites =
            |other| !self.partners.share_a_site(owner, other) || self.partners.share_a_site(owner, copy);
        self.best_copy(owner, Readiness::Fit, |it| fits(it) && keeps_sites(it) && !self.are_apart(owner, it))
    }

    /// A saturated gateway sheds up to a quarter of its frames in a round. Copies that are still being made use up the
    /// budget for new ones, but for those on gateways that are behind, which only relief will speed up.
    fn round(&self, order: &[usize], placements: &[Placement]) -> Round {
        let is_copying = |feeder: &&usize| {
            !self.conditions.feeders[**feeder].two_copies
                && self.condition(placements[**feeder].copy).pace < Pace::Behind
        };
        let (swaps, copying) = (moves_at_once(order.len()), order.iter().filter(is_copying).count());
        let mut offered = FxHashMap::<u16, u64>::default();
        for (placement, feeder) in placements.iter().zip(&self.conditions.feeders) {
            *offered.entry(placement.owner).or_default() += feeder.offered;
        }
        let saturated =
            offered.iter().filter(|(gateway, _)| self.condition(**gateway).pace == Pace::Saturated);
        let to_shed = saturated.map(|(gateway, frames)| (*gateway, frames / 4)).collect();
        Round {
            swaps,
            new_copies: swaps.saturating_sub(copying),
            offered,
            to_shed,
            added: FxHashMap::default(),
        }
    }

    /// The share of its owner's time that a feeder takes.
    fn cost(&self, feeder: usize, owner: u16, round: &Round) -> f32 {
        let all = round.offered.get(&owner).copied().unwrap_or(0).max(1);
        self.condition(owner).load * (self.conditions.feeders[feeder].offered as f32 / all as f32).min(1.0)
    }

    fn should_swap(&self, feeder: usize, [owner, copy]: [u16; 2], relieves: bool, fits: bool) -> bool {
        let (feeder, heir) = (self.conditions.feeders[feeder], self.condition(copy));
        if self.condition(owner).readiness == Readiness::Draining {
            return heir.readiness < Readiness::Draining
                && !(heir.cannot_own || heir.has_backlog)
                && heir.pace < Pace::Behind;
        }
        let evens_out = heir.pace == Pace::KeepsUp
            && !feeder.is_copy_unproven
            && worth_moving(self.load(owner).owned, self.load(copy).owned, feeder.weight);
        // The rest keeps a feeder from going back and forth, so relief needs none with an heir that has kept up.
        let has_rested = !feeder.new_owner || relieves && heir.pace == Pace::KeepsUp;
        has_rested && feeder.shunned != Some(copy) && fits && (relieves || evens_out)
    }

    fn better_copy(&self, feeder: usize, [owner, copy]: [u16; 2]) -> Option<u16> {
        let (feeder, pace) = (self.conditions.feeders[feeder], |it| self.condition(it).pace);
        // The owner has to send the new copy all that it has.
        if pace(owner) >= Pace::Behind {
            return None;
        }
        if self.condition(copy).readiness == Readiness::Draining {
            let best = self.best_copy(owner, Readiness::Wary, |other| !self.are_apart(owner, other));
            return best.filter(|it| pace(*it) < Pace::Behind && !self.condition(*it).has_backlog);
        }
        if feeder.new_copy {
            return None;
        }
        let is_free = |it| pace(it) == Pace::KeepsUp && self.has_room(it) && !self.are_apart(owner, it);
        if self.partners.are_in_one_of_several_sites(owner, copy) {
            return self.best_copy(owner, Readiness::Fit, |it| {
                is_free(it) && !self.partners.share_a_site(owner, it)
            });
        }
        let free = self.partners.of_gateway(owner).iter().copied().filter(|it| is_free(*it));
        let best = free.min_by_key(|it| self.burden(owner, *it))?;
        let [from, to] = [copy, best].map(|it| self.burden(owner, it));
        (!self.partners.are(owner, copy) || worth_moving(from, to, burden(feeder.weight, feeder.weight)))
            .then_some(best)
    }

    fn best_owner(&self, worst: Readiness) -> Option<u16> {
        let able = self.conditions.gateways.iter().filter(|(_, condition)| condition.readiness <= worst);
        let rank = |(&gateway, condition): (&u16, &GatewayCondition)| {
            (
                condition.readiness,
                condition.cannot_own,
                condition.pace >= Pace::Behind,
                self.load(gateway).owned,
                gateway,
            )
        };
        able.map(rank).min().map(|rank| rank.4)
    }

    /// Prefers another site, then one that keeps up, then a partner, and then the least burden.
    fn best_copy(&self, owner: u16, worst: Readiness, allowed: impl Fn(u16) -> bool) -> Option<u16> {
        let able = self.conditions.gateways.iter().filter(|&(&gateway, condition)| {
            gateway != owner
                && !self.partners.share_a_machine(owner, gateway)
                && condition.readiness <= worst
                && allowed(gateway)
        });
        let rank = |(&gateway, condition): (&u16, &GatewayCondition)| {
            let has_recovered = condition.readiness == Readiness::Wary && !condition.is_suspect;
            (
                (
                    self.are_apart(owner, gateway),
                    if has_recovered { Readiness::Fit } else { condition.readiness },
                ),
                (
                    self.partners.share_a_site(owner, gateway),
                    condition.readiness,
                    condition.pace >= Pace::Behind,
                ),
                (!self.partners.are(owner, gateway), self.burden(owner, gateway)),
                gateway,
            )
        };
        able.map(rank).min().map(|rank| rank.3)
    }

    fn burden(&self, owner: u16, copy: u16) -> u64 {
        burden(self.load(copy).held, self.heirs.get(&[owner, copy]).copied().unwrap_or(0))
    }

    fn are_apart(&self, owner: u16, copy: u16) -> bool {
        self.conditions.apart.contains(&(owner, copy))
    }

    fn may_take(&self, gateway: u16) -> bool {
        let GatewayCondition { readiness, cannot_own, pace, .. } = self.condition(gateway);
        readiness == Readiness::Fit && !cannot_own && pace < Pace::Behind
    }

    fn has_room(&self, gateway: u16) -> bool {
        self.may_take(gateway) && self.condition(gateway).load < FULL
    }

    /// Whether the second of `pair` could take this `cost` from the first.
    fn fits(&self, pair: [u16; 2], cost: f32, round: &Round) -> bool {
        let [from, to] = pair.map(|it| self.condition(it).load + round.added.get(&it).unwrap_or(&0.0));
        let stays_unsaturated = to + cost < from && to + cost * MOST_UNDERESTIMATE < SATURATED;
        self.may_take(pair[1]) && (to + cost < FULL || stays_unsaturated)
    }

    fn condition(&self, gateway: u16) -> GatewayCondition {
        let gone = GatewayCondition { readiness: Readiness::Gone, ..GatewayCondition::default() };
        self.conditions.gateways.get(&gateway).copied().unwrap_or(gone)
    }

    fn load(&self, gateway: u16) -> Load {
        self.loads.get(&gateway).copied().unwrap_or_default()
    }

    fn assign(&mut self, feeder: usize, placement: &mut Placement, pair: [u16; 2]) {
        self.count(feeder, [placement.owner, placement.copy], -1);
        self.count(feeder, pair, 1);
        [placement.owner, placement.copy] = pair;
    }

    fn count(&mut self, feeder: usize, pair: [u16; 2], sign: i64) {
        let change = sign * self.conditions.feeders[feeder].weight.cast_signed();
        let add = |total: &mut u64| *total = total.wrapping_add_signed(change);
        add(&mut self.loads.entry(pair[0]).or_default().owned);
        add(self.heirs.entry(pair).or_default());
        for gateway in pair {
            add(&mut self.loads.entry(gateway).or_default().held);
        }
    }
}

/// How poor a place a gateway is for more of an owner's copies. What it `inherits` from that owner counts again, since it
/// would come all at once.
fn burden(held: u64, inherits: u64) -> u64 {
    2 * held + 3 * inherits
}
