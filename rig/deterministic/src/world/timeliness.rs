//! What one fault alone may cost control: one takeover, within 500 ms, a return home that costs no command, and
//! nothing else.

use nordlicht_core::{NodeId, Role};
use nordlicht_wire::{CommandHead, Fence, RegionId};

use super::World;
use crate::constants::REGIONS;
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
pub struct Owed {
    issued: Micros,
    region: RegionId,
    fence: Fence,
}

impl Owed {
    pub fn of(issued: Micros, head: &CommandHead, plan: &Plan) -> Option<Self> {
        (issued >= plan.lone? + TAKEOVER).then_some(Self { issued, region: head.region, fence: head.fence })
    }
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
        while let Some(Owed { region, fence, .. }) =
            self.owed.pop_front_if(|owed| owed.issued + WAY_DOWN + BEARABLE_DELAY <= now)
        {
            let mut homes = self.homes.iter().filter(|home| home.feeder % REGIONS == region);
            let late = homes.find(|home| home.order(now).is_none_or(|order| order.fence < fence));
            self.oracle.require(late.is_none(), now, || {
                format!("device {:?} still lacks {fence:?}", late.map(|home| home.id))
            });
        }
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
