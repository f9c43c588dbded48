//! Which gateways and relays serve each feeder: a pure function of the map and of [`Conditions`].
//!
//! New feeders get their [first nodes](nordlicht_state::first_placement) from the log itself, so all of this may be tuned.
//!
//! Placement is never needed for safety, since holders unite their readings. It only has to converge.

pub mod aggregators;
mod gateways;
mod relays;
pub(crate) mod watch;

use std::collections::{BTreeMap, BTreeSet};

use gateways::Holders;
pub use gateways::{FULL, SATURATED};
use nordlicht_core::{ClusterMap, NodeState, Placement, Role, Roster};
use nordlicht_state::first_placement::{Partners, has_several_sites, same_site};
use nordlicht_wire::{FeederId, WINDOW_MS};
use relays::Relays;

/// How ready a node is for more work. The order is that of preference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readiness {
    #[default]
    Fit,
    /// It failed lately, and is given only what nobody else can take, in its site or at all.
    Wary,
    /// The same, and it gives up what it has, bit by bit.
    Draining,
    /// It has only just appeared, or has missed heartbeats. It keeps what it has and is given nothing, since the rest
    /// may be about to follow.
    Unsure,
    /// It gives up everything at once.
    Gone,
}

/// How a gateway copes with its live readings. The order is that of preference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pace {
    #[default]
    KeepsUp,
    /// It was saturated lately. It takes load off others that are, but none just to even out.
    Recovering,
    /// It is given only what would otherwise go unacked, or have both copies in one site.
    Behind,
    /// The same, and it has had no time to spare for a while, so others relieve it if they have room.
    Saturated,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct GatewayCondition {
    pub readiness: Readiness,
    /// It is cut off from devices or aggregators, but may still hold copies.
    pub cannot_own: bool,
    /// Its last word on its disk is bad or old, or a trouble has come back.
    pub is_suspect: bool,
    /// The share of its time that work takes which it can't refuse, 0 to 1. A backlog is no part of it.
    pub load: f32,
    pub has_backlog: bool,
    pub pace: Pace,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FeederCondition {
    /// Readings a second.
    pub weight: u64,
    /// Frames a second, useful or not.
    pub offered: u64,
    pub two_copies: bool,
    /// Its copy is so new that aggregators would doubt it as the owner, and mark the feeder's windows `stale`.
    pub is_copy_unproven: bool,
    /// A gateway that its devices could not reach lately, though others could.
    pub shunned: Option<u16>,
    /// The owner and the copy that it had until one of them went down.
    pub home: Option<[u16; 2]>,
    /// Its owner changed too lately to change again by choice. Likewise for the others.
    pub new_owner: bool,
    pub new_copy: bool,
    pub new_relay: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Conditions {
    /// Every gateway and relay of the map, by index.
    pub gateways: BTreeMap<u16, GatewayCondition>,
    pub relays: BTreeMap<u16, Readiness>,
    /// Gateways that can't reach each other, both ways round.
    pub apart: BTreeSet<(u16, u16)>,
    /// Indexed by feeder.
    pub feeders: Vec<FeederCondition>,
}

impl Conditions {
    /// What the map and the roster alone suggest.
    pub fn nominal(map: &ClusterMap, roster: &Roster) -> Self {
        let readiness = |role| {
            map.with_role(role).map(|(node, info)| match info.state {
                NodeState::Up => (node.index, Readiness::Fit),
                NodeState::Draining => (node.index, Readiness::Draining),
                NodeState::Down => (node.index, Readiness::Gone),
            })
        };
        let gateway =
            |(index, readiness)| (index, GatewayCondition { readiness, ..GatewayCondition::default() });
        let weights = roster.feeders().iter().map(|roll| u64::from(roll.seats().max(1)) * 1000 / WINDOW_MS);
        Self {
            gateways: readiness(Role::Gateway).map(gateway).collect(),
            relays: readiness(Role::Relay).collect(),
            apart: BTreeSet::new(),
            feeders: weights
                .map(|weight| FeederCondition { weight, offered: weight, ..Default::default() })
                .collect(),
        }
    }

    /// Of equal ones, the lower number first.
    fn heaviest_first(&self, feeders: std::ops::Range<usize>) -> Vec<usize> {
        let mut order: Vec<usize> = feeders.collect();
        order.sort_by_key(|&feeder| std::cmp::Reverse(self.feeders[feeder].weight));
        order
    }
}

/// The changes that conditions call for. Repairs come at once, and after them returns to gateways that were down. Other
/// moves by choice are made only if `by_choice` and nothing else moves, a few at a time.
pub fn replan(
    map: &ClusterMap,
    roster: &Roster,
    conditions: &Conditions,
    by_choice: bool,
) -> Vec<(FeederId, Placement)> {
    let order = conditions.heaviest_first(0..map.placements.len());
    let (mut holders, mut relays) = (Holders::new(map, conditions), Relays::new(map, roster, conditions));
    let mut placements = map.placements.clone();
    holders.repair(&order, &mut placements);
    relays.repair(&order, &mut placements);
    relays.gather(&map.placements, &mut placements);
    if placements == map.placements {
        holders.bring_home(&order, &mut placements);
    }
    if by_choice && placements == map.placements {
        holders.improve(&order, &mut placements);
        relays.improve(&order, &mut placements);
        relays.gather(&map.placements, &mut placements);
        relays.share_votes(&mut placements);
    }
    let changed =
        (0..=FeederId::MAX).zip(placements).zip(&map.placements).filter(|((_, new), old)| new != *old);
    changed.map(|(change, _)| change).collect()
}

/// How many feeders may be in the middle of a move by choice.
fn moves_at_once(feeders: usize) -> usize {
    (feeders / 20).max(2)
}

/// Whether moving `weight` narrows a gap by enough to be worth it. The margin keeps noise from moving anything.
fn worth_moving(from: u64, to: u64, weight: u64) -> bool {
    from > to + weight + from / 8
}
