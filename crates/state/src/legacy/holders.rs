//! The owners and copies that entries of formats 1 to 3 gave to new feeders.
//!
//! The catalogue follows the map, so a replay that placed them otherwise would look for readings on the wrong gateways.
//! Nothing here may change.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_core::{ClusterMap, NodeInfo, NodeState, Placement, Role};

const ROUNDS: usize = 50;
const ENOUGH_HEIRS: usize = 16;

struct Holders<'a> {
    gateways: BTreeMap<u16, &'a NodeInfo>,
    several_machines: bool,
    several_sites: bool,
    owned: BTreeMap<u16, i64>,
    held: BTreeMap<u16, i64>,
    inherited: BTreeMap<[u16; 2], i64>,
}

/// `placements` has room for the `new` feeders after those of the map.
pub fn place(map: &ClusterMap, weight: impl Fn(usize) -> u64, new: &[usize], placements: &mut [Placement]) {
    let gateways = BTreeMap::from_iter(map.with_role(Role::Gateway).map(|(node, info)| (node.index, info)));
    let several_machines = BTreeSet::from_iter(gateways.values().map(|it| it.peer.ip())).len() > 1;
    let several_sites = BTreeSet::from_iter(gateways.values().map(|it| &it.site)).len() > 1;
    let ((owned, held, inherited), weight) = (Default::default(), |feeder| weight(feeder).cast_signed());
    let mut all = Holders { gateways, several_machines, several_sites, owned, held, inherited };
    for (feeder, it) in map.placements.iter().enumerate() {
        all.count([it.owner, it.copy], weight(feeder));
    }
    for &feeder in new {
        let owner = all.gateways.keys().copied().min_by_key(|&it| (all.unfitness(it), of(&all.owned, it)));
        let owner = owner.unwrap_or(0);
        let copy = all.best_copy(owner, |_| true).unwrap_or(owner);
        all.count([owner, copy], weight(feeder));
        (placements[feeder].owner, placements[feeder].copy) = (owner, copy);
    }
    let most = (new.len() / 20).max(2);
    for _ in 0..ROUNDS {
        let (mut swaps, mut new_copies) = (0, 0);
        let fit = all.gateways.keys().filter(|it| all.unfitness(**it) == 0);
        let lightest = fit.map(|it| of(&all.held, *it)).min().unwrap_or(0);
        for &feeder in new {
            let (Placement { owner, copy, .. }, weight) = (&mut placements[feeder], weight(feeder));
            let old = [*owner, *copy];
            if swaps < most && all.should_swap(old, weight) {
                swaps += 1;
                std::mem::swap(owner, copy);
            } else if let Some(better) = all.better_copy(old, weight, lightest).filter(|_| new_copies < most)
            {
                (*copy, new_copies) = (better, new_copies + 1);
            }
            all.count(old, -weight);
            all.count([*owner, *copy], weight);
        }
        if swaps + new_copies == 0 {
            break;
        }
    }
}

impl Holders<'_> {
    fn should_swap(&self, [owner, copy]: [u16; 2], weight: i64) -> bool {
        let evens_out = worth_moving(of(&self.owned, owner), of(&self.owned, copy), weight);
        self.unfitness(copy) == 0 && (self.unfitness(owner) == 1 || evens_out)
    }

    fn better_copy(&self, [owner, copy]: [u16; 2], weight: i64, lightest: i64) -> Option<u16> {
        if self.unfitness(copy) == 1 {
            return self.best_copy(owner, |other| self.unfitness(other) == 0);
        }
        let (held, together) = (of(&self.held, copy), |other| self.share_a_site(owner, other));
        if !(worth_moving(held, lightest, weight) || self.several_sites && together(copy)) {
            return None;
        }
        let is_better = |other| match together(copy) == together(other) {
            true => worth_moving(held, of(&self.held, other), weight),
            false => together(copy),
        };
        self.best_copy(owner, |other| other != copy && self.unfitness(other) == 0 && is_better(other))
    }

    fn best_copy(&self, owner: u16, allowed: impl Fn(u16) -> bool) -> Option<u16> {
        let machine = |gateway| self.gateways.get(&gateway).map(|it| it.peer.ip());
        let is_elsewhere = |it| it != owner && !(self.several_machines && machine(it) == machine(owner));
        let heirs = self.inherited.range([owner, 0]..=[owner, u16::MAX]).filter(|it| *it.1 > 0).count();
        self.gateways.keys().copied().filter(|&it| is_elsewhere(it) && allowed(it)).min_by_key(|&it| {
            let inherits = of(&self.inherited, [owner, it]);
            let load = (inherits == 0 && heirs >= ENOUGH_HEIRS, of(&self.held, it) + 2 * inherits);
            (self.unfitness(it), self.share_a_site(owner, it), load)
        })
    }

    fn unfitness(&self, gateway: u16) -> u8 {
        match self.gateways.get(&gateway).map(|it| it.state) {
            Some(NodeState::Up) => 0,
            Some(NodeState::Draining) => 1,
            Some(NodeState::Down) | None => 2,
        }
    }

    fn share_a_site(&self, one: u16, other: u16) -> bool {
        self.gateways.get(&one).map(|it| &it.site) == self.gateways.get(&other).map(|it| &it.site)
    }

    fn count(&mut self, pair: [u16; 2], weight: i64) {
        *self.owned.entry(pair[0]).or_default() += weight;
        *self.inherited.entry(pair).or_default() += weight;
        pair.into_iter().for_each(|gateway| *self.held.entry(gateway).or_default() += weight);
    }
}

fn of<K: Ord>(totals: &BTreeMap<K, i64>, key: K) -> i64 {
    totals.get(&key).copied().unwrap_or(0)
}

fn worth_moving(from: i64, to: i64, weight: i64) -> bool {
    from > to + weight + from / 8
}
