//! What one fault alone may cost control: one takeover, within 500 ms, a return home that costs no command, and
//! nothing else.

use std::collections::{BTreeMap, VecDeque};

use nordlicht_core::{NodeId, Role};
use nordlicht_wire::{Command, CommandHead, Fence, Limit, RegionId};

use super::World;
use crate::constants::REGIONS;
use crate::fleet::Home;
use crate::party::End;
use crate::plan::Plan;
use crate::{MS, Micros};

const TAKEOVER: Micros = 500 * MS;
const SOONEST_RETURN: Micros = 3000 * MS;
/// The loop takes 55 of its 100 ms on healthy links.
const BEARABLE_DELAY: Micros = 40 * MS;
/// The two hops down, at their slowest, and a relay's tick.
const WAY_DOWN: Micros = 50 * MS;

/// A command that every device of its region should soon have.
struct Owed {
    issued: Micros,
    region: RegionId,
    fence: Fence,
    /// If it orders just what the one before did: that one, and the first which ordered so.
    repeats: Option<[Fence; 2]>,
}

/// The commands that are yet to be looked for in the devices.
#[derive(Default)]
pub struct Debts {
    owed: VecDeque<Owed>,
    /// What each region was last ordered, and the last and the first command that said so.
    orders: BTreeMap<RegionId, (Order, [Fence; 2])>,
}

type Order = (CommandHead, Vec<Limit>);

impl Debts {
    pub fn on_issued(&mut self, issued: Micros, command: &Command, plan: &Plan) {
        let CommandHead { region, fence, .. } = command.head;
        let head =
            CommandHead { fence: Fence { seq: 0, ..fence }, accept_us: 0, estimate_mhz: 0, ..command.head };
        let order = (head, Vec::from_iter(command.limits()));
        let repeats = self.orders.get(&region).filter(|(last, _)| *last == order).map(|(_, fences)| *fences);
        // Each relay is sent the same command.
        if repeats.is_none_or(|[last, _]| last != fence) {
            self.orders.insert(region, (order, [fence, repeats.map_or(fence, |[_, first]| first)]));
            let is_owed = plan.lone.is_some_and(|struck| issued >= struck + TAKEOVER);
            self.owed.extend(is_owed.then_some(Owed { issued, region, fence, repeats }));
        }
    }
}

fn is_direct(home: &Home) -> bool {
    home.device.as_ref().and_then(|it| it.attachment()).is_some_and(|(_, path)| !path.bundled)
}

impl World {
    /// Call it at every step of a plan with a lone fault, which begins at `struck`.
    pub fn demand_timeliness(&mut self, struck: Micros) {
        let now = self.network.now;
        if now < struck {
            return;
        }
        let reverted = self.homes.iter().find(|home| home.order(now).is_none()).map(|home| home.id);
        self.oracle.require(reverted.is_none(), now, || format!("device {reverted:?} reverted needlessly"));
        for region in 0..REGIONS {
            let reigns = self.oracle.reigns.get(&region).cloned().unwrap_or_default();
            let successions: Vec<_> = reigns.values().map(|it| it.1).filter(|at| *at > struck).collect();
            let holders: Vec<_> = reigns.values().map(|it| it.0).collect();
            let in_time = match (&successions[..], &holders[..]) {
                ([], _) => true,
                ([at], _) => *at <= struck + TAKEOVER,
                ([at, back], [.., home, _, last]) => {
                    *at <= struck + TAKEOVER && *back >= at + SOONEST_RETURN && home == last
                }
                _ => false,
            };
            self.oracle.require(in_time, now, || format!("region {region} changed hands: {reigns:?}"));
            if let Some(at) = successions.first() {
                self.oracle.tally.takeover_us = self.oracle.tally.takeover_us.max(at - struck);
            }
            if let Some((holder, _)) = reigns.values().last().filter(|_| now >= struck + TAKEOVER) {
                let (may_serve, holder) = (self.may_serve(*holder), *holder);
                self.oracle.require(may_serve, now, || format!("{holder} has kept region {region}"));
            }
        }
        while let Some(Owed { region, fence, repeats, .. }) =
            self.debts.owed.pop_front_if(|owed| owed.issued + WAY_DOWN + BEARABLE_DELAY <= now)
        {
            // A direct device gets every second repeat, from one relay. If that one is mute, it asks before its hold ends.
            let least = |home: &Home| match repeats.filter(|_| is_direct(home)) {
                Some([last, first]) => {
                    if self.hears_all_relays(home) {
                        last
                    } else {
                        first
                    }
                }
                None => fence,
            };
            let mut homes = self.homes.iter().filter(|home| home.feeder % REGIONS == region);
            let late = homes.find(|home| home.order(now).is_none_or(|order| order.fence < least(home)));
            self.oracle.require(late.is_none(), now, || {
                format!("device {:?} still lacks {fence:?}", late.map(|home| home.id))
            });
        }
    }

    fn hears_all_relays(&self, home: &Home) -> bool {
        let mut relays = self.plan.nodes.iter().filter(|node| node.role == Role::Relay);
        relays.all(|relay| self.network.cut(End::Node(*relay), End::Device(home.feeder, home.id)) == Some(0))
    }

    /// Whether it runs, and its loop through some relay is short enough.
    fn may_serve(&self, controller: NodeId) -> bool {
        let is_near = |relay: NodeId| {
            let (controller, relay) = (End::Node(controller), End::Node(relay));
            let delays = self.network.cut(controller, relay).zip(self.network.cut(relay, controller));
            delays.is_some_and(|(down, up)| down + up <= BEARABLE_DELAY)
        };
        self.servers.iter().any(|server| server.id == controller && server.is_running())
            && self.plan.nodes.iter().any(|node| node.role == Role::Relay && is_near(*node))
    }
}
