//! Which aggregators own each region: two, in different sites, with about as many feeders each.
//!
//! A newcomer first joins and fetches the history, then serves, and only then does the one that it replaces leave.
//! No step here can lose history, since an aggregator deletes a file only once the owners have saved it.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_core::message::history::AggregatorReport;
use nordlicht_core::{ClusterMap, Owners, Role, Roster};
use nordlicht_wire::RegionId;

use super::{same_site, worth_moving};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    Running,
    /// Down for seconds at most, or just back.
    Restarting,
    /// Down for longer. It keeps its regions, but none may depend on it alone.
    Away,
    /// Down for so long that it is replaced.
    Gone,
}

#[derive(Clone, Copy, Debug)]
pub struct Condition<'a> {
    pub presence: Presence,
    pub draining: bool,
    /// Its newest, if that is recent.
    pub report: Option<&'a AggregatorReport>,
}

/// Every aggregator of the map, by index.
pub type Conditions<'a> = BTreeMap<u16, Condition<'a>>;

/// The next step for each region that needs one.
pub fn replan(map: &ClusterMap, roster: &Roster, conditions: &Conditions) -> Vec<(RegionId, Owners)> {
    let mut planner = Planner::new(map, roster, conditions);
    let mut changes = Vec::new();
    for region in planner.heaviest_first() {
        let Some(old) = map.owners.get(region) else { continue };
        let new = planner.step(region, old.clone());
        if new != *old {
            planner.count(region, old, &new);
            changes.push((region as RegionId, new));
        }
    }
    changes
}

struct Planner<'a> {
    map: &'a ClusterMap,
    conditions: &'a Conditions<'a>,
    /// Indexed by region.
    weights: Vec<u64>,
    loads: BTreeMap<u16, u64>,
    /// Aggregators of a region that is moving. Their loads are about to change.
    moving: BTreeSet<u16>,
}

impl<'a> Planner<'a> {
    fn new(map: &'a ClusterMap, roster: &Roster, conditions: &'a Conditions<'a>) -> Self {
        let mut weights = vec![1; map.settings.regions.len().max(map.owners.len())];
        for roll in roster.feeders() {
            weights.get_mut(usize::from(roll.region)).into_iter().for_each(|weight| *weight += 1);
        }
        let mut planner = Self { map, conditions, weights, loads: BTreeMap::new(), moving: BTreeSet::new() };
        for (region, owners) in map.owners.iter().enumerate() {
            planner.count(region, &Owners::default(), owners);
        }
        planner
    }

    fn heaviest_first(&self) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.weights.len());
        order.sort_by_key(|region| std::cmp::Reverse(self.weights[*region]));
        order
    }

    fn count(&mut self, region: usize, old: &Owners, new: &Owners) {
        new.receivers().for_each(|it| *self.loads.entry(it).or_default() += self.weights[region]);
        old.receivers().for_each(|it| *self.loads.entry(it).or_default() -= self.weights[region]);
        self.moving.extend(new.receivers().filter(|_| new.receivers().count() > 2));
    }

    fn step(&self, region: usize, mut owners: Owners) -> Owners {
        let (id, epoch) = (region as RegionId, owners.epoch);
        let report = |it: u16| self.conditions.get(&it)?.report.filter(|report| report.map_version >= epoch);
        let ready = |it: u16| report(it)?.regions.get(&id).filter(|report| report.ready);
        let has_fetched = |it: u16, from: u16| ready(it).is_some_and(|it| it.fetched_from.contains(&from));
        owners.leaving.retain(|it| report(*it).is_none_or(|report| report.regions.contains_key(&id)));
        let staying = Vec::from_iter(owners.serving.iter().copied().filter(|it| self.stays(*it)));
        let kept = self.best_pair(&staying);
        let spare = Vec::from_iter(owners.serving.iter().copied().filter(|it| !kept.contains(it)));

        if owners.serving.iter().all(|it| self.presence(*it) >= Presence::Away) {
            // Feeder limits and live views can't wait for history that nobody can give.
            let joining = owners.joining.take_if(|it| self.runs(*it));
            owners.serving.extend(joining.or_else(|| self.newcomer(&owners, None)));
        } else if let Some(joining) = owners.joining {
            let mut sources = owners.serving.iter().filter(|it| self.runs(**it)).peekable();
            if self.presence(joining) >= Presence::Away || !self.stays(joining) {
                // All that it has, the others were sent too.
                owners.joining = None;
            } else if sources.peek().is_some() && sources.all(|it| has_fetched(joining, *it)) {
                owners.serving.extend(owners.joining.take());
            }
        } else if let Some(needed) = self.needed(&owners, &kept) {
            owners.joining = Some(needed);
        } else if spare.is_empty() {
            owners.joining = self.relief(region, &owners);
        } else if !kept.is_empty() && kept.iter().all(|it| self.runs(*it) && ready(*it).is_some()) {
            for old in spare {
                let leaves = match self.runs(old) {
                    true => kept.iter().all(|it| has_fetched(*it, old)) && !self.stands_in(old, &kept),
                    false => !self.stays(old),
                };
                if leaves {
                    // One that is down can hand nothing over, and needn't if another has its history.
                    let is_copied = !self.runs(old) && owners.serving.iter().any(|it| has_fetched(*it, old));
                    owners.serving.retain(|it| *it != old);
                    owners.leaving.extend((!is_copied).then_some(old));
                }
            }
        }
        let receivers = Vec::from_iter(owners.receivers());
        owners.leaving.retain(|it| !receivers.contains(it));
        owners
    }

    /// The two that should remain, or fewer if there are no more.
    fn best_pair(&self, staying: &[u16]) -> Vec<u16> {
        let pairs = staying.iter().enumerate().flat_map(|(at, a)| staying[at + 1..].iter().map(|b| [*a, *b]));
        let rank = |pair: &[u16; 2]| {
            let absent = pair.iter().filter(|it| !self.runs(**it)).count();
            (absent, self.same_site(*pair), self.load(pair[0]) + self.load(pair[1]))
        };
        pairs.min_by_key(rank).map_or_else(|| staying.to_vec(), Vec::from)
    }

    /// Whether `old` has the region's second copy, or its only one outside a site, which one that is away could take.
    fn stands_in(&self, old: u16, kept: &[u16]) -> bool {
        let mut others = self.conditions.keys().copied().filter(|it| self.stays(*it) && !kept.contains(it));
        match *kept {
            [a, b] => {
                self.same_site([a, b])
                    && !self.same_site([a, old])
                    && others.any(|it| !self.same_site([a, it]))
            }
            _ => others.next().is_some(),
        }
    }

    /// The aggregator without which the region would have one owner, or both in one site.
    fn needed(&self, owners: &Owners, kept: &[u16]) -> Option<u16> {
        let first = kept.first().copied();
        let newcomer = self.newcomer(owners, first).filter(|it| self.runs(*it))?;
        match *kept {
            [a, b] => {
                // An owner that is away from another site will do, once it is back.
                let is_apart = |it: &u16| self.stays(*it) && !self.same_site([a, *it]);
                let is_needed = self.same_site([a, b]) && !owners.serving.iter().any(is_apart);
                (is_needed && is_apart(&newcomer)).then_some(newcomer)
            }
            _ => Some(newcomer),
        }
    }

    /// The aggregator that should take the region from a busier one.
    fn relief(&self, region: usize, owners: &Owners) -> Option<u16> {
        let [a, b] = owners.serving[..].try_into().ok()?;
        let is_calm = |it: u16| self.runs(it) && !self.moving.contains(&it);
        let relieves = |[busy, other]: [u16; 2]| {
            let new = self.newcomer(owners, Some(other))?;
            let keeps_sites = !self.same_site([new, other]) || self.same_site([busy, other]);
            let is_worth = worth_moving(self.load(busy), self.load(new), self.weights[region]);
            ([a, b, new].into_iter().all(is_calm) && keeps_sites && is_worth).then_some(new)
        };
        relieves([a, b]).or_else(|| relieves([b, a]))
    }

    /// The best aggregator to add beside `partner`.
    fn newcomer(&self, owners: &Owners, partner: Option<u16>) -> Option<u16> {
        let is_free = |it: &u16| self.stays(*it) && owners.receivers().all(|owner| owner != *it);
        // With no owner to wait for, even one that is down will do.
        let is_fit = |it: &u16| self.runs(*it) || owners.serving.is_empty();
        let rank = |it: &u16| {
            (!self.runs(*it), partner.is_some_and(|partner| self.same_site([partner, *it])), self.load(*it))
        };
        self.conditions.keys().copied().filter(is_free).filter(is_fit).min_by_key(rank)
    }

    fn presence(&self, aggregator: u16) -> Presence {
        self.conditions.get(&aggregator).map_or(Presence::Gone, |it| it.presence)
    }

    fn runs(&self, aggregator: u16) -> bool {
        self.presence(aggregator) == Presence::Running
    }

    fn stays(&self, aggregator: u16) -> bool {
        self.conditions.get(&aggregator).is_some_and(|it| !it.draining && it.presence != Presence::Gone)
    }

    fn load(&self, aggregator: u16) -> u64 {
        self.loads.get(&aggregator).copied().unwrap_or(0)
    }

    fn same_site(&self, pair: [u16; 2]) -> bool {
        same_site(self.map, Role::Aggregator, pair)
    }
}
