//! The first two relays of each feeder: one in the region's home site, and one beside its first standby.

use std::collections::BTreeMap;

use nordlicht_core::{ClusterMap, Homes, Placement, Role, Roster};
use nordlicht_wire::RegionId;
use rustc_hash::FxHashMap;

use super::{
    Format, MAX_RELAYS_PER_REGION, Readiness, Teams, has_several_sites, moves_in_a_round, narrows_the_gap,
    nodes, same_site,
};

/// The seats on each relay, kept up to date as placements change.
pub struct Relays<'a> {
    map: &'a ClusterMap,
    roster: &'a Roster,
    relays: BTreeMap<u16, Readiness>,
    homes: Homes<'a>,
    teams: Option<Teams>,
    /// A relay with more seats than this gets no more for its site's sake.
    most_for_a_home: u64,
    loads: FxHashMap<u16, u64>,
    /// For each region, the relays that it uses and for how many feeders.
    used: FxHashMap<RegionId, FxHashMap<u16, i64>>,
}

impl<'a> Relays<'a> {
    pub fn new(map: &'a ClusterMap, roster: &'a Roster, format: Format) -> Self {
        let relays = BTreeMap::from_iter(nodes(map, Role::Relay));
        let seats: u64 = roster.feeders().iter().map(|roll| u64::from(roll.seats().max(1))).sum();
        let running = relays.values().filter(|readiness| **readiness != Readiness::Down).count().max(1);
        // A quarter over the mean, since each seat has two relays.
        let (homes, most_for_a_home) = (Homes::of(map), 5 * seats / (2 * running as u64));
        let teams = Teams::new(map, roster).filter(|_| format >= Format::V4);
        let (loads, used) = Default::default();
        let mut all = Self { map, roster, relays, homes, teams, most_for_a_home, loads, used };
        for (feeder, placement) in map.placements.iter().enumerate() {
            placement.relays.into_iter().for_each(|relay| all.count(feeder, relay, 1));
        }
        all
    }

    /// The best pair there is, even if it is down.
    pub fn place(&mut self, feeder: usize) -> [u16; 2] {
        let first = self.best(feeder, None, Readiness::Down).unwrap_or(0);
        self.count(feeder, first, 1);
        let second = self.best(feeder, Some(first), Readiness::Down).unwrap_or(first);
        self.count(feeder, second, 1);
        [first, second]
    }

    /// One round, in which the `new` feeders of some regions each replace a relay.
    pub fn even_out(&mut self, new: &[usize], placements: &mut [Placement]) {
        let lightest = self.relays.keys().map(|&relay| self.load(relay)).min().unwrap_or(0);
        let several_sites = has_several_sites(self.map, Role::Relay);
        let change = |all: &Self, feeder: usize, pair: [u16; 2]| {
            let is_burdened = |&relay: &u16| {
                all.readiness(relay) == Readiness::Draining
                    || narrows_the_gap(all.load(relay), lightest, all.seats(feeder))
            };
            let ranks: usize = pair.iter().map(|&relay| all.site_rank(feeder, relay)).sum();
            let is_astray = if all.teams.is_some() { ranks > 0 } else { several_sites && ranks != 1 };
            (pair.iter().any(is_burdened) || is_astray).then_some(())?;
            (0..2).find_map(|side| Some((side, all.better(feeder, pair[side], pair[1 - side])?)))
        };
        // The lightest of a region's feeders on one pair decides whether any of those may move.
        let roster = self.roster;
        let region = |feeder: usize| roster.feeders()[feeder].region;
        let mut movable =
            FxHashMap::from_iter(new.iter().map(|&it| ((region(it), placements[it].relays), it)));
        movable.retain(|(_, pair), lightest| change(self, *lightest, *pair).is_some());

        let (mut by_region, mut moves) = (new.to_vec(), 0);
        by_region.sort_by_key(|&feeder| region(feeder));
        for feeders in by_region.chunk_by(|&one, &other| region(one) == region(other)) {
            for &feeder in feeders {
                let mut pair = placements[feeder].relays;
                if movable.contains_key(&(region(feeder), pair))
                    && let Some((side, better)) = change(self, feeder, pair)
                {
                    pair[side] = better;
                    self.assign(feeder, &mut placements[feeder], pair);
                    moves += 1;
                }
            }
            if moves >= moves_in_a_round(new.len()) {
                return;
            }
        }
    }

    /// Deals each team's pairs again among the feeders from `first_new` on, so that each pair keeps its load and has a
    /// stretch of feeders, whose command then names no other relay.
    pub fn gather(&mut self, first_new: usize, placements: &mut [Placement]) {
        let Some(teams) = &self.teams else { return };
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        for feeder in first_new..placements.len() {
            let group = (self.roster.feeders()[feeder].region, teams.of_feeder[feeder]);
            groups.entry(group).or_default().push(feeder);
        }
        for mut feeders in groups.into_values() {
            // The largest stay, since the others were placed around them.
            let most_seats = 2 * feeders.iter().map(|&it| self.seats(it)).sum::<u64>() / feeders.len() as u64;
            feeders.retain(|&it| self.seats(it) <= most_seats);
            let before = Vec::from_iter(feeders.iter().map(|&it| (it, placements[it].relays)));
            let mut shares = BTreeMap::<[u16; 2], i64>::new();
            for &(feeder, [one, other]) in &before {
                *shares.entry([one.min(other), one.max(other)]).or_default() +=
                    self.seats(feeder).cast_signed();
            }
            let busiest = |all: &Self| shares.keys().flatten().map(|&it| all.load(it)).max().unwrap_or(0);
            let most_load = busiest(self) * 17 / 16;
            let (mut feeders, mut left) = (feeders.into_iter().peekable(), 0);
            for (&pair, share) in &shares {
                left += share;
                while let Some(feeder) = feeders.next_if(|&it| self.seats(it).cast_signed() <= 2 * left) {
                    left -= self.seats(feeder).cast_signed();
                    self.assign(feeder, &mut placements[feeder], pair);
                }
            }
            // The busiest relay sets the time of a step, which matters more than a command's length.
            if busiest(self) > most_load {
                before
                    .into_iter()
                    .for_each(|(feeder, pair)| self.assign(feeder, &mut placements[feeder], pair));
            }
        }
    }

    fn better(&self, feeder: usize, old: u16, partner: u16) -> Option<u16> {
        (self.readiness(partner) != Readiness::Down).then_some(())?;
        let new = self.best(feeder, Some(partner), Readiness::Up)?;
        let [here, there] =
            [old, new].map(|relay| self.site_cost(feeder, Some(partner), relay, relay == new));
        let evens_out = narrows_the_gap(self.load(old), self.load_for(feeder, new), self.seats(feeder));
        (self.readiness(old) == Readiness::Draining || there < here || there == here && evens_out)
            .then_some(new)
    }

    fn best(&self, feeder: usize, partner: Option<u16>, worst: Readiness) -> Option<u16> {
        let used = self.used.get(&self.roster.feeders()[feeder].region);
        let staying =
            used.into_iter().flatten().filter(|(relay, _)| self.readiness(**relay) == Readiness::Up);
        let has_room = self.teams.is_some() || staying.count() < MAX_RELAYS_PER_REGION;
        let able = self.relays.iter().filter(|&(&relay, &readiness)| {
            Some(relay) != partner
                && readiness <= worst
                && (has_room || used.is_some_and(|used| used.contains_key(&relay)))
        });
        let rank = |(&relay, &readiness): (&u16, &Readiness)| {
            (readiness, self.site_cost(feeder, partner, relay, true), self.load_for(feeder, relay), relay)
        };
        able.map(rank).min().map(|(.., relay)| relay)
    }

    /// Lower is better: apart from its partner, then not overloaded, then in the feeder's team or near the region's home.
    fn site_cost(
        &self,
        feeder: usize,
        partner: Option<u16>,
        relay: u16,
        is_new: bool,
    ) -> (bool, bool, usize) {
        let is_beside_partner = partner.is_some_and(|it| same_site(self.map, Role::Relay, [it, relay]));
        let load = if is_new { (self.load(relay) + self.seats(feeder)) * 9 / 8 } else { self.load(relay) };
        let is_overloaded = load > self.most_for_a_home;
        (is_beside_partner, is_overloaded, if is_overloaded { 0 } else { self.site_rank(feeder, relay) })
    }

    fn site_rank(&self, feeder: usize, relay: u16) -> usize {
        let site = || self.map.nodes.get(&Role::Relay.node(relay)).map_or("", |info| &info.site);
        match &self.teams {
            Some(teams) => teams.is_foreign(feeder, relay).into(),
            None => self.homes.site_rank(self.roster.feeders()[feeder].region, site()),
        }
    }

    /// A relay that would be new to the feeder's region counts as busier than it is.
    fn load_for(&self, feeder: usize, relay: u16) -> u64 {
        let used = self.used.get(&self.roster.feeders()[feeder].region);
        let is_new = self.teams.is_none() && used.is_some_and(|used| !used.contains_key(&relay));
        self.load(relay) + if is_new { self.most_for_a_home / 10 } else { 0 }
    }

    fn readiness(&self, relay: u16) -> Readiness {
        self.relays.get(&relay).copied().unwrap_or(Readiness::Down)
    }

    fn load(&self, relay: u16) -> u64 {
        self.loads.get(&relay).copied().unwrap_or(0)
    }

    fn seats(&self, feeder: usize) -> u64 {
        self.roster.feeders()[feeder].seats().max(1).into()
    }

    fn assign(&mut self, feeder: usize, placement: &mut Placement, pair: [u16; 2]) {
        for (old, new) in std::mem::replace(&mut placement.relays, pair).into_iter().zip(pair) {
            self.count(feeder, old, -1);
            self.count(feeder, new, 1);
        }
    }

    fn count(&mut self, feeder: usize, relay: u16, sign: i64) {
        let load = self.load(relay).wrapping_add_signed(sign * self.seats(feeder).cast_signed());
        self.loads.insert(relay, load);
        let used = self.used.entry(self.roster.feeders()[feeder].region).or_default();
        *used.entry(relay).or_default() += sign;
        used.retain(|_, feeders| *feeders > 0);
    }
}
