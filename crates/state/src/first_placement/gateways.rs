//! The first owner and copy of each feeder.

use std::collections::BTreeMap;

use nordlicht_core::{ClusterMap, Placement, Role};
use rustc_hash::FxHashMap;

use super::{Partners, Readiness, moves_in_a_round, narrows_the_gap, nodes};

/// The readings a second on each gateway, kept up to date as placements change.
pub struct Holders<'a> {
    /// By feeder.
    weights: &'a [u64],
    gateways: BTreeMap<u16, Readiness>,
    partners: Partners,
    /// By the owner and the copy together, by the owner, and by either.
    shared: FxHashMap<[u16; 2], u64>,
    owned: FxHashMap<u16, u64>,
    held: FxHashMap<u16, u64>,
}

impl<'a> Holders<'a> {
    pub fn new(map: &ClusterMap, weights: &'a [u64], placed: &[Placement]) -> Self {
        let (gateways, partners) = (nodes(map, Role::Gateway).collect(), Partners::of(map));
        let (shared, owned, held) = Default::default();
        let mut holders = Self { weights, gateways, partners, shared, owned, held };
        for (feeder, placement) in placed.iter().enumerate() {
            holders.count(feeder, [placement.owner, placement.copy], 1);
        }
        holders
    }

    /// Gives the `new` feeders the best gateways there are, even if those are down.
    pub fn place(&mut self, new: &[usize], placements: &mut [Placement]) {
        for &feeder in new {
            let owners = self.gateways.iter().map(|(&it, &readiness)| (readiness, self.owned(it), it));
            let owner = owners.min().map_or(0, |(.., gateway)| gateway);
            let copy = self.best_copy(owner, |_| true).unwrap_or(owner);
            self.count(feeder, [owner, copy], 1);
            placements[feeder] = Placement { owner, copy, ..placements[feeder] };
        }
    }

    /// One round, in which some feeders' owner and copy swap, and some get another copy.
    pub fn even_out(&mut self, new: &[usize], placements: &mut [Placement]) {
        let [mut swaps, mut new_copies] = [moves_in_a_round(new.len()); 2];
        for &feeder in new {
            let Placement { owner, copy, .. } = placements[feeder];
            let pair = if swaps > 0 && self.should_swap(feeder, [owner, copy]) {
                swaps -= 1;
                [copy, owner]
            } else if new_copies > 0
                && let Some(better) = self.better_copy(feeder, [owner, copy])
            {
                new_copies -= 1;
                [owner, better]
            } else {
                continue;
            };
            self.count(feeder, [owner, copy], -1);
            self.count(feeder, pair, 1);
            [placements[feeder].owner, placements[feeder].copy] = pair;
        }
    }

    fn should_swap(&self, feeder: usize, [owner, copy]: [u16; 2]) -> bool {
        self.is_up(copy)
            && (self.is_draining(owner)
                || narrows_the_gap(self.owned(owner), self.owned(copy), self.weights[feeder]))
    }

    fn better_copy(&self, feeder: usize, [owner, copy]: [u16; 2]) -> Option<u16> {
        if self.is_draining(copy) {
            return self.best_copy(owner, |it| self.is_up(it));
        }
        if self.partners.are_in_one_of_several_sites(owner, copy) {
            return self.best_copy(owner, |it| self.is_up(it) && !self.partners.share_a_site(owner, it));
        }
        let partners = self.partners.of_gateway(owner).iter().copied().filter(|&it| self.is_up(it));
        let best = partners.min_by_key(|&it| self.burden(owner, it))?;
        let [from, to] = [copy, best].map(|it| self.burden(owner, it));
        let moved = burden(self.weights[feeder], self.weights[feeder]);
        (!self.partners.are(owner, copy) || narrows_the_gap(from, to, moved)).then_some(best)
    }

    /// Prefers a gateway that is up, then another site, then a partner, and then the least burden.
    fn best_copy(&self, owner: u16, allowed: impl Fn(u16) -> bool) -> Option<u16> {
        let partners = &self.partners;
        let able = self
            .gateways
            .iter()
            .filter(|&(&it, _)| it != owner && !partners.share_a_machine(owner, it) && allowed(it));
        let rank = |(&it, &readiness): (&u16, &Readiness)| {
            (
                readiness,
                partners.share_a_site(owner, it),
                !partners.are(owner, it),
                self.burden(owner, it),
                it,
            )
        };
        able.map(rank).min().map(|(.., gateway)| gateway)
    }

    fn is_up(&self, gateway: u16) -> bool {
        self.gateways.get(&gateway) == Some(&Readiness::Up)
    }

    fn is_draining(&self, gateway: u16) -> bool {
        self.gateways.get(&gateway) == Some(&Readiness::Draining)
    }

    fn owned(&self, gateway: u16) -> u64 {
        self.owned.get(&gateway).copied().unwrap_or(0)
    }

    fn burden(&self, owner: u16, copy: u16) -> u64 {
        let (held, inherits) = (self.held.get(&copy), self.shared.get(&[owner, copy]));
        burden(held.copied().unwrap_or(0), inherits.copied().unwrap_or(0))
    }

    fn count(&mut self, feeder: usize, pair: [u16; 2], sign: i64) {
        let change = sign * self.weights[feeder].cast_signed();
        let add = |total: &mut u64| *total = total.wrapping_add_signed(change);
        add(self.shared.entry(pair).or_default());
        add(self.owned.entry(pair[0]).or_default());
        pair.into_iter().for_each(|gateway| add(self.held.entry(gateway).or_default()));
    }
}

/// How poor a place a gateway is for more of an owner's copies. What the gateway `inherits` if that owner dies counts
/// again, since it would come all at once.
fn burden(held: u64, inherits: u64) -> u64 {
    2 * held + 3 * inherits
}
