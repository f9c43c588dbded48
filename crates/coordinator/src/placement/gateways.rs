//! Owners and copies.
//!
//! Every move is made of two steps. A *swap* makes the copy the owner, and moves no data. A *new copy* must
//! fetch the feeder's readings, so few are started by choice at a time.

use std::net::IpAddr;

use nordlicht_core::{ClusterMap, NodeId, NodeInfo, Placement, Role};
use rustc_hash::FxHashMap;

use super::{Conditions, GatewayCondition, Readiness, has_several_sites, moves_at_once, worth_moving};

/// A gateway less busy than this has time to spare.
pub const COOL: f32 = 0.6;
/// Each gateway that has copies of an owner's feeders costs both some messages a second. This many can share its
/// death well enough, and keep that cost from growing with the cluster.
const ENOUGH_HEIRS: u64 = 16;

#[derive(Clone, Copy, Default)]
struct Load {
    owned: u64,
    /// As owner or as copy.
    held: u64,
    /// The gateways that have copies of what it owns.
    heirs: u64,
}

/// The load on each gateway, kept up to date as placements change.
pub struct Holders<'a> {
    conditions: &'a Conditions,
    several_machines: bool,
    several_sites: bool,
    /// The machine of each gateway, and a number for its site. A site's loss asks for these a million times.
    places: FxHashMap<u16, (IpAddr, usize)>,
    loads: FxHashMap<u16, Load>,
    /// What the second would inherit if the first died.
    heirs: FxHashMap<[u16; 2], u64>,
}

impl<'a> Holders<'a> {
    pub fn new(map: &ClusterMap, conditions: &'a Conditions) -> Self {
        let mut addresses = map.with_role(Role::Gateway).map(|(_, info)| info.peer.ip());
        let several_machines = addresses.next().is_some_and(|first| addresses.any(|other| other != first));
        let sites: Vec<_> = map.with_role(Role::Gateway).map(|(_, info)| &info.site).collect();
        let place = |(node, info): (NodeId, &NodeInfo)| {
            (node.index, (info.peer.ip(), sites.iter().take_while(|site| ***site != info.site).count()))
        };
        let mut holders = Self {
            conditions,
            several_machines,
            several_sites: has_several_sites(map, Role::Gateway),
            places: map.with_role(Role::Gateway).map(place).collect(),
            loads: FxHashMap::default(),
            heirs: FxHashMap::default(),
        };
        for (feeder, placement) in map.placements.iter().enumerate() {
            holders.count(feeder, [placement.owner, placement.copy], 1);
        }
        holders
    }

    /// An owner and a copy for a new feeder: the best there are, even if they are down.
    pub fn place(&mut self, feeder: usize) -> [u16; 2] {
        let owner = self.best_owner(Readiness::Gone).unwrap_or(0);
        let pair = [owner, self.best_copy(owner, Readiness::Gone, |_| true).unwrap_or(owner)];
        self.count(feeder, pair, 1);
        pair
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
            _ if first.cannot_own && !second.cannot_own => promoted.map(|heir| [heir, owner]),
            _ if first.cannot_own => Some([
                owner,
                self.best_copy(owner, Readiness::Fit, |other| {
                    !self.condition(other).cannot_own && !self.are_apart(owner, other)
                })?,
            ]),
            _ if self.conditions.feeders[feeder].shunned == Some(owner)
                && second.readiness < Readiness::Draining
                && !second.cannot_own =>
            {
                Some([copy, owner])
            }
            // Every ack of such a pair is in one site, so it waits for no turn.
            _ if self.several_sites && self.share_a_site(owner, copy) => Some([
                owner,
                self.best_copy(owner, Readiness::Wary, |other| {
                    !(self.condition(other).is_suspect
                        || self.share_a_site(owner, other)
                        || self.are_apart(owner, other))
                })?,
            ]),
            _ => None,
        }
    }

    /// Drains, relieves and evens out.
    pub fn improve(&mut self, order: &[usize], placements: &mut [Placement]) {
        let feeders = &self.conditions.feeders;
        let ready: Vec<usize> = order.iter().copied().filter(|&feeder| feeders[feeder].two_copies).collect();
        let mut swaps = moves_at_once(order.len());
        let mut new_copies = swaps.saturating_sub(order.len() - ready.len());
        let mut relief = self.relief_needed(placements);
        let with_room = self.conditions.gateways.keys().filter(|&&gateway| self.has_room(gateway));
        let lightest = with_room.map(|&gateway| self.load(gateway).held).min().unwrap_or(0);
        let mut hottest_first = ready;
        if !relief.is_empty() {
            hottest_first.sort_by_key(|&feeder| std::cmp::Reverse(feeders[feeder].offered));
        }
        for feeder in hottest_first {
            let Placement { owner, copy, .. } = placements[feeder];
            // This spares a cluster at rest the search through every gateway for every feeder.
            let misplaced = self.condition(copy).readiness == Readiness::Draining
                || relief.contains_key(&copy)
                || worth_moving(self.load(copy).held, lightest, feeders[feeder].weight)
                || self.several_sites && self.share_a_site(owner, copy);
            // Relief has a budget of its own.
            if (swaps > 0 || relief.contains_key(&owner))
                && self.should_swap(feeder, [owner, copy], &mut relief)
            {
                swaps = swaps.saturating_sub(1);
                self.assign(feeder, &mut placements[feeder], [copy, owner]);
            } else if new_copies > 0
                && misplaced
                && let Some(new) = self.better_copy(feeder, [owner, copy], &mut relief)
            {
                new_copies -= 1;
                self.assign(feeder, &mut placements[feeder], [owner, new]);
            }
        }
    }

    /// The frames a second that each saturated gateway should shed in this round.
    /// When nobody has time to spare, as in a flood, that is none.
    fn relief_needed(&self, placements: &[Placement]) -> FxHashMap<u16, u64> {
        let mut relief = FxHashMap::default();
        if self.conditions.gateways.keys().any(|&gateway| self.has_room(gateway)) {
            for (placement, feeder) in placements.iter().zip(&self.conditions.feeders) {
                for (gateway, work) in
                    [(placement.owner, feeder.offered), (placement.copy, feeder.weight / 2)]
                {
                    if self.condition(gateway).saturated {
                        *relief.entry(gateway).or_default() += work / 4;
                    }
                }
            }
        }
        relief
    }

    fn should_swap(&self, feeder: usize, [owner, copy]: [u16; 2], relief: &mut FxHashMap<u16, u64>) -> bool {
        let (feeder, heir) = (self.conditions.feeders[feeder], self.condition(copy));
        if self.condition(owner).readiness == Readiness::Draining {
            return heir.readiness < Readiness::Draining && !heir.cannot_own;
        }
        !feeder.new_owner
            && feeder.shunned != Some(copy)
            && self.has_room(copy)
            && (worth_moving(self.load(owner).owned, self.load(copy).owned, feeder.weight)
                || self.load(owner).owned > feeder.weight && spend(relief, owner, feeder.offered))
    }

    fn better_copy(
        &self,
        feeder: usize,
        [owner, copy]: [u16; 2],
        relief: &mut FxHashMap<u16, u64>,
    ) -> Option<u16> {
        let feeder = self.conditions.feeders[feeder];
        if self.condition(copy).readiness == Readiness::Draining {
            return self.best_copy(owner, Readiness::Wary, |other| !self.are_apart(owner, other));
        }
        if feeder.new_copy {
            return None;
        }
        let held = self.load(copy).held;
        let lighter = |other| worth_moving(held, self.load(other).held, feeder.weight);
        let relieves = relief.get(&copy).is_some_and(|&left| left > 0);
        let together = |other| self.share_a_site(owner, other);
        let better = |other| match (together(copy), together(other)) {
            (true, false) => true,
            (false, true) => false,
            _ => relieves || lighter(other),
        };
        let new = self.best_copy(owner, Readiness::Fit, |other| {
            other != copy && self.has_room(other) && !self.are_apart(owner, other) && better(other)
        })?;
        spend(relief, copy, feeder.weight / 2);
        Some(new)
    }

    fn best_owner(&self, worst: Readiness) -> Option<u16> {
        let able = self.conditions.gateways.iter().filter(|(_, condition)| condition.readiness <= worst);
        let rank = |(&gateway, condition): (&u16, &GatewayCondition)| {
            (condition.readiness, condition.cannot_own, self.load(gateway).owned, gateway)
        };
        able.map(rank).min().map(|rank| rank.3)
    }

    /// Prefers another site, then a light load, and spreads one owner's copies so that its death does too.
    fn best_copy(&self, owner: u16, worst: Readiness, allowed: impl Fn(u16) -> bool) -> Option<u16> {
        let able = self.conditions.gateways.iter().filter(|&(&gateway, condition)| {
            gateway != owner
                && !self.share_a_machine(owner, gateway)
                && condition.readiness <= worst
                && allowed(gateway)
        });
        let has_enough_heirs = self.load(owner).heirs >= ENOUGH_HEIRS;
        let rank = |(&gateway, condition): (&u16, &GatewayCondition)| {
            let inherits = self.heirs.get(&[owner, gateway]).copied().unwrap_or(0);
            let has_recovered = condition.readiness == Readiness::Wary && !condition.is_suspect;
            (
                (
                    self.are_apart(owner, gateway),
                    if has_recovered { Readiness::Fit } else { condition.readiness },
                ),
                (self.share_a_site(owner, gateway), condition.readiness),
                (inherits == 0 && has_enough_heirs, self.load(gateway).held + 2 * inherits),
                gateway,
            )
        };
        able.map(rank).min().map(|rank| rank.3)
    }

    /// Two copies on one machine are one copy, unless the whole cluster is a rehearsal on that machine.
    fn share_a_machine(&self, owner: u16, copy: u16) -> bool {
        let address = |gateway| self.places.get(&gateway).map(|place| place.0);
        self.several_machines && address(owner) == address(copy)
    }

    fn share_a_site(&self, owner: u16, copy: u16) -> bool {
        let site = |gateway| self.places.get(&gateway).map(|place| place.1);
        site(owner) == site(copy)
    }

    fn are_apart(&self, owner: u16, copy: u16) -> bool {
        self.conditions.apart.contains(&(owner, copy))
    }

    fn has_room(&self, gateway: u16) -> bool {
        let condition = self.condition(gateway);
        condition.readiness == Readiness::Fit && !condition.cannot_own && condition.busy < COOL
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
        let (owner, inherits) = (self.loads.entry(pair[0]).or_default(), self.heirs.entry(pair).or_default());
        owner.heirs -= u64::from(*inherits > 0);
        add(&mut owner.owned);
        add(inherits);
        owner.heirs += u64::from(*inherits > 0);
        for gateway in pair {
            add(&mut self.loads.entry(gateway).or_default().held);
        }
    }
}

/// Takes `work` off what a gateway still has to shed, and returns whether there was any.
fn spend(relief: &mut FxHashMap<u16, u64>, gateway: u16, work: u64) -> bool {
    relief.get_mut(&gateway).filter(|left| **left > 0).map(|left| *left = left.saturating_sub(work)).is_some()
}
