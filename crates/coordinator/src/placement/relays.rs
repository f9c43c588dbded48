//! Each feeder's two relays. Only one of them is replaced at a time, so devices always hear the other.
//!
//! One is in the region's home site, beside its lease holder, and the other beside its first standby. A region uses
//! few relays, since its controllers wait for each, probe each and send each its commands. A region that needs many has [`Teams`].

use std::collections::BTreeMap;

use nordlicht_core::{ClusterMap, Homes, Placement, Role, Roster};
use nordlicht_state::first_placement::{MAX_RELAYS_PER_REGION, Teams, scrambled};
use nordlicht_wire::RegionId;
use rustc_hash::FxHashMap;

use super::{Conditions, Readiness, has_several_sites, moves_at_once, same_site, worth_moving};

/// The running devices of a feeder with no more may well all vote through one of its relays.
const FEW_DEVICES: u32 = 3;

pub struct Relays<'a> {
    map: &'a ClusterMap,
    roster: &'a Roster,
    conditions: &'a Conditions,
    homes: Homes<'a>,
    /// A relay with more seats than this gets no more for its site's sake.
    most_for_a_home: u64,
    /// The seats that each relay serves.
    loads: FxHashMap<u16, u64>,
    /// For each region, the relays that it uses and for how many feeders.
    regions: FxHashMap<RegionId, FxHashMap<u16, i64>>,
    teams: Option<Teams>,
}

impl<'a> Relays<'a> {
    pub fn new(map: &'a ClusterMap, roster: &'a Roster, conditions: &'a Conditions) -> Self {
        let seats: u64 = roster.feeders().iter().map(|roll| u64::from(roll.seats().max(1))).sum();
        let running =
            conditions.relays.values().filter(|readiness| **readiness != Readiness::Gone).count().max(1);
        // A quarter over the mean, since each seat has two relays.
        let (homes, most_for_a_home) = (Homes::of(map), 5 * seats / (2 * running as u64));
        let teams = Teams::new(map, roster);
        let (loads, regions) = Default::default();
        let mut relays = Self { map, roster, conditions, homes, most_for_a_home, loads, regions, teams };
        for (feeder, placement) in map.placements.iter().enumerate() {
            placement.relays.into_iter().for_each(|relay| relays.count(feeder, relay, 1));
        }
        relays
    }

    pub fn repair(&mut self, order: &[usize], placements: &mut [Placement]) {
        for &feeder in order {
            for side in 0..2 {
                let pair = placements[feeder].relays;
                if (self.readiness(pair[side]) == Readiness::Gone || pair[0] == pair[1])
                    && let Some(new) = self.best(feeder, Some(pair[1 - side]), Readiness::Wary)
                {
                    self.assign(feeder, &mut placements[feeder].relays[side], new);
                }
            }
        }
    }

    /// Drains and evens out.
    pub fn improve(&mut self, order: &[usize], placements: &mut [Placement]) {
        let mut moves = moves_at_once(order.len());
        let lightest = self.conditions.relays.keys().map(|&relay| self.load(relay)).min().unwrap_or(0);
        let several_sites = has_several_sites(self.map, Role::Relay);
        let rested = || order.iter().copied().filter(|&feeder| !self.conditions.feeders[feeder].new_relay);
        let change = |relays: &Self, feeder: usize, pair: [u16; 2]| {
            let burdens = |&relay: &u16| {
                relays.readiness(relay) == Readiness::Draining
                    || worth_moving(relays.load(relay), lightest, relays.seats(feeder))
            };
            let [one, other] = pair.map(|relay| relays.site_rank(feeder, relay));
            let is_astray =
                if relays.teams.is_some() { one + other > 0 } else { several_sites && one + other != 1 };
            (pair.iter().any(burdens) || is_astray).then_some(())?;
            (0..2).find_map(|side| Some((side, relays.better(feeder, pair[side], pair[1 - side])?)))
        };
        // If the lightest of a region's feeders on one pair has no better place, none has. That spares a cluster at
        // rest the search through every relay for every feeder.
        let roster = self.roster;
        let group = |feeder: usize, pair| (roster.feeders()[feeder].region, pair);
        let mut movable: FxHashMap<_, _> =
            rested().map(|feeder| (group(feeder, placements[feeder].relays), feeder)).collect();
        movable.retain(|(_, pair), lightest| change(self, *lightest, *pair).is_some());
        // A region's feeders move in one map. Each map begins new rolls in its census, and a command names only a few.
        let region = |feeder: &usize| roster.feeders()[*feeder].region;
        let mut feeders = Vec::from_iter(rested());
        feeders.sort_by_key(region);
        for feeders in feeders.chunk_by(|a, b| region(a) == region(b)) {
            for &feeder in feeders {
                let pair = placements[feeder].relays;
                if movable.contains_key(&group(feeder, pair))
                    && let Some((side, new)) = change(self, feeder, pair)
                {
                    self.assign(feeder, &mut placements[feeder].relays[side], new);
                    moves = moves.saturating_sub(1);
                }
            }
            if moves == 0 {
                return;
            }
        }
    }

    /// Deals the pairs again that a team has just chosen for some feeders, so that each pair has a stretch of them and
    /// keeps its load. Feeders trade only with those that had the same pair `before`.
    pub fn gather(&mut self, before: &[Placement], placements: &mut [Placement]) {
        let Some(teams) = &self.teams else { return };
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        for (feeder, placement) in placements.iter().enumerate() {
            let (old, region) = (before[feeder].relays, self.roster.feeders()[feeder].region);
            if old != placement.relays {
                groups.entry((region, teams.of_feeder[feeder], old)).or_default().push(feeder);
            }
        }
        for mut feeders in groups.into_values() {
            // The others were placed around the largest.
            let all: u64 = feeders.iter().map(|&it| self.seats(it)).sum();
            let most = 2 * all / feeders.len() as u64;
            feeders.retain(|&it| self.seats(it) <= most);
            let mut shares = BTreeMap::<[u16; 2], u64>::new();
            for &feeder in &feeders {
                *shares.entry(placements[feeder].relays).or_default() += self.seats(feeder);
            }
            let busiest =
                |relays: &Self| shares.keys().flatten().map(|&it| relays.load(it)).max().unwrap_or(0);
            let (most, chosen) = (
                busiest(self) * 17 / 16,
                Vec::from_iter(feeders.iter().map(|&it| (it, placements[it].relays))),
            );
            let (mut feeders, mut left) = (feeders.into_iter().peekable(), 0);
            for (&pair, share) in &shares {
                left += share.cast_signed();
                while let Some(feeder) = feeders.next_if(|&it| self.seats(it).cast_signed() <= 2 * left) {
                    left -= self.seats(feeder).cast_signed();
                    self.assign_pair(feeder, &mut placements[feeder], pair);
                }
            }
            // The busiest relay sets the time of a step, which matters more than a command's length.
            if busiest(self) > most {
                chosen
                    .into_iter()
                    .for_each(|(feeder, pair)| self.assign_pair(feeder, &mut placements[feeder], pair));
            }
        }
    }

    /// A device votes through the relay that the parity of its seat names. So relays take turns at having the first
    /// device of a region's small feeders, or one of them might have all votes.
    ///
    /// It doesn't know which devices run. Feeders are swapped in a scrambled order, so that no pattern in those puts
    /// them on one relay.
    pub fn share_votes(&self, placements: &mut [Placement]) {
        let region_and_side = |feeder: usize| {
            let roll = Some(&self.roster.feeders()[feeder]).filter(|roll| roll.open() <= FEW_DEVICES)?;
            let (seats, _) = roll.table()?.terms().find(|(_, term)| term.is_open())?;
            Some((roll.region, seats.start as usize % 2))
        };
        let mut votes: FxHashMap<(RegionId, u16), u32> = FxHashMap::default();
        for (feeder, placement) in placements.iter().enumerate() {
            if let Some((region, side)) = region_and_side(feeder) {
                *votes.entry((region, placement.relays[side])).or_default() += 1;
            }
        }
        let mut order = Vec::from_iter(0..placements.len());
        order.sort_unstable_by_key(|&feeder| scrambled(feeder as u32));
        for feeder in order {
            let Some((region, side)) = region_and_side(feeder) else { continue };
            let pair = &mut placements[feeder].relays;
            let keys = [side, 1 - side].map(|side| (region, pair[side]));
            let [used, other] = keys.map(|key| votes.get(&key).copied().unwrap_or(0));
            if used > other + 1
                && pair.iter().all(|&relay| self.readiness(relay) == Readiness::Fit)
                && !self.conditions.feeders[feeder].new_relay
            {
                votes.extend(keys.into_iter().zip([used - 1, other + 1]));
                pair.reverse();
            }
        }
    }

    fn better(&self, feeder: usize, old: u16, partner: u16) -> Option<u16> {
        let new = self.best(feeder, Some(partner), Readiness::Fit);
        match self.readiness(old) {
            _ if self.readiness(partner) > Readiness::Draining => None,
            Readiness::Draining => new,
            _ => new.filter(|&new| {
                let [here, there] =
                    [old, new].map(|relay| self.site_cost(feeder, Some(partner), relay, relay == new));
                there < here
                    || there == here
                        && worth_moving(self.load(old), self.load_for(feeder, new), self.seats(feeder))
            }),
        }
    }

    fn best(&self, feeder: usize, partner: Option<u16>, worst: Readiness) -> Option<u16> {
        let used = self.regions.get(&self.roster.feeders()[feeder].region);
        let staying =
            used.into_iter().flatten().filter(|(relay, _)| self.readiness(**relay) < Readiness::Draining);
        let full = self.teams.is_none() && staying.count() >= MAX_RELAYS_PER_REGION;
        let able = self.conditions.relays.iter().filter(|&(&relay, &readiness)| {
            Some(relay) != partner
                && readiness <= worst
                && (!full || used.is_some_and(|used| used.contains_key(&relay)))
        });
        let rank = |(&relay, &readiness): (&u16, &Readiness)| {
            (readiness, self.site_cost(feeder, partner, relay, true), self.load_for(feeder, relay), relay)
        };
        able.map(rank).min().map(|rank| rank.3)
    }

    /// Lower is better: apart from its partner, then not overloaded, then in the feeder's team or near the region's home.
    fn site_cost(
        &self,
        feeder: usize,
        partner: Option<u16>,
        relay: u16,
        is_new: bool,
    ) -> (bool, bool, usize) {
        let together = partner.is_some_and(|partner| same_site(self.map, Role::Relay, [partner, relay]));
        // A relay gains feeders only well short of the load at which it loses them.
        let load = if is_new { (self.load(relay) + self.seats(feeder)) * 9 / 8 } else { self.load(relay) };
        if load > self.most_for_a_home {
            (together, true, 0)
        } else {
            (together, false, self.site_rank(feeder, relay))
        }
    }

    fn site_rank(&self, feeder: usize, relay: u16) -> usize {
        if let Some(teams) = &self.teams {
            return teams.is_foreign(feeder, relay).into();
        }
        let site = self.map.nodes.get(&Role::Relay.node(relay)).map_or("", |info| &info.site);
        self.homes.site_rank(self.roster.feeders()[feeder].region, site)
    }

    fn readiness(&self, relay: u16) -> Readiness {
        self.conditions.relays.get(&relay).copied().unwrap_or(Readiness::Gone)
    }

    fn load(&self, relay: u16) -> u64 {
        self.loads.get(&relay).copied().unwrap_or(0)
    }

    /// A relay that would be new to the feeder's region counts as this much busier.
    fn load_for(&self, feeder: usize, relay: u16) -> u64 {
        let used = self.regions.get(&self.roster.feeders()[feeder].region);
        let is_new = self.teams.is_none() && used.is_some_and(|used| !used.contains_key(&relay));
        self.load(relay) + if is_new { self.most_for_a_home / 10 } else { 0 }
    }

    fn seats(&self, feeder: usize) -> u64 {
        self.roster.feeders()[feeder].seats().max(1).into()
    }

    fn assign(&mut self, feeder: usize, relay: &mut u16, new: u16) {
        self.count(feeder, *relay, -1);
        self.count(feeder, new, 1);
        *relay = new;
    }

    fn assign_pair(&mut self, feeder: usize, placement: &mut Placement, pair: [u16; 2]) {
        placement.relays.iter_mut().zip(pair).for_each(|(relay, new)| self.assign(feeder, relay, new));
    }

    fn count(&mut self, feeder: usize, relay: u16, sign: i64) {
        let load = self.load(relay).wrapping_add_signed(sign * self.seats(feeder).cast_signed());
        self.loads.insert(relay, load);
        let used = self.regions.entry(self.roster.feeders()[feeder].region).or_default();
        *used.entry(relay).or_default() += sign;
        used.retain(|_, feeders| *feeders > 0);
    }
}
