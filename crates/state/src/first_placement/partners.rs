//! Which gateways keep copies for each other.
//!
//! Each pair costs a link, a message for each commit and a sealed file for each period. So a gateway has only a few
//! *partners*. They follow from the members of the map alone, whether those run or not, so no failure changes them.

use std::net::IpAddr;

use nordlicht_core::{ClusterMap, Role};
use rustc_hash::FxHashMap;

use super::scrambled;

/// So many share a lost gateway's load. A cluster that can outlast the loss of one site of three has room for half as
/// much again, and this needs half of that room. journal/fixed-partners.md weighs it against the number of pairs.
const PARTNERS: usize = 4;

#[derive(Default)]
struct Gateway {
    machine: Option<IpAddr>,
    site: usize,
    partners: Vec<u16>,
}

pub struct Partners {
    gateways: FxHashMap<u16, Gateway>,
    sites: usize,
    several_machines: bool,
}

impl Partners {
    pub fn of(map: &ClusterMap) -> Self {
        let (mut sites, mut gateways) = (FxHashMap::default(), FxHashMap::default());
        for (node, info) in map.with_role(Role::Gateway) {
            let next = sites.len();
            let site = *sites.entry(&info.site).or_insert(next);
            gateways
                .insert(node.index, Gateway { machine: Some(info.peer.ip()), site, partners: Vec::new() });
        }
        let mut machines = gateways.values().map(|it| it.machine);
        let several_machines = machines.next().is_some_and(|first| machines.any(|other| other != first));
        let mut all = Self { gateways, sites: sites.len(), several_machines };
        all.choose();
        all
    }

    /// Goes through all possible pairs in a fixed order that looks random, and takes those whose two gateways both lack a
    /// partner. A new gateway changes only the few choices that follow from its own, and any two gateways are only a few
    /// partners apart, so loads even out quickly.
    fn choose(&mut self) {
        let all = || self.gateways.keys().copied();
        let pairs =
            all().flat_map(|one| all().filter(move |other| one < *other).map(move |other| [one, other]));
        let mut pairs = Vec::from_iter(pairs.filter(|&[one, other]| {
            !(self.share_a_machine(one, other) || self.are_in_one_of_several_sites(one, other))
        }));
        pairs.sort_by_cached_key(|&[one, other]| scrambled(u32::from(one) << 16 | u32::from(other)));

        // With as many partners in each other site, all survivors get the same share of a lost one.
        let by_site = (2..=PARTNERS + 1).contains(&self.sites);
        let wanted = if by_site { PARTNERS.div_ceil(self.sites - 1) } else { PARTNERS };
        let count = |all: &Self, [one, other]: [u16; 2]| {
            all.of_gateway(one).iter().filter(|it| !by_site || all.share_a_site(**it, other)).count()
        };
        // Where the numbers don't work out, as in sites of different sizes, some take more than they want.
        for most in 1.. {
            pairs.retain(|&[one, other]| {
                let counts = [count(self, [one, other]), count(self, [other, one])];
                let is_wanted = counts.iter().any(|it| *it < wanted);
                let is_taken = is_wanted && counts.iter().all(|it| *it < most);
                if is_taken {
                    self.gateways.entry(one).or_default().partners.push(other);
                    self.gateways.entry(other).or_default().partners.push(one);
                }
                is_wanted && !is_taken
            });
            if pairs.is_empty() {
                break;
            }
        }
    }

    pub fn of_gateway(&self, gateway: u16) -> &[u16] {
        self.gateways.get(&gateway).map_or(&[], |it| &it.partners)
    }

    pub fn are(&self, one: u16, other: u16) -> bool {
        self.of_gateway(one).contains(&other)
    }

    /// Two copies on one machine are one copy, unless the whole cluster is a rehearsal on that machine.
    pub fn share_a_machine(&self, one: u16, other: u16) -> bool {
        let machine = |gateway| self.gateways.get(&gateway).map(|it| it.machine);
        self.several_machines && machine(one) == machine(other)
    }

    pub fn share_a_site(&self, one: u16, other: u16) -> bool {
        let site = |gateway| self.gateways.get(&gateway).map(|it| it.site);
        site(one) == site(other)
    }

    pub fn are_in_one_of_several_sites(&self, one: u16, other: u16) -> bool {
        self.sites > 1 && self.share_a_site(one, other)
    }
}
