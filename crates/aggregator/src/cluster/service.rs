//! Whether each gateway and relay is seen to serve devices.
//!
//! A node can come back from a restart without its public port, and look well to every other node. Placement finds that
//! out only after a rolling restart has gone on to the next. So while devices run, a node counts only once it serves some.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::member::{GatewayReport, Reached, Report};
use nordlicht_core::{ClusterMap, Mono, NodeId, NodeState, Placement, Role, Roster};
use nordlicht_wire::FeederId;

/// A feeder counts as running for so long after a reading or a join of its devices.
const RUNS_FOR: Duration = Duration::from_secs(5);
/// Devices that get no acks turn to another gateway after 1 s, and do so again in every second window. That gateway's
/// report shows their joins up to 1 s later.
const ACKS_ARE_MISSED: Duration = Duration::from_secs(3);

/// Why a node doesn't count yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    ServesNone,
    /// The node hears devices. They have yet to complain if they don't hear the node.
    HasJustBegun,
    /// The relay hears devices, and those of some feeders have yet to say whether they hear the relay.
    IsUnconfirmed,
}

#[derive(Clone, Copy, Default)]
struct Feeder {
    runs_until: Mono,
    /// In its owner's last report that had any readings.
    readings_per_s: u32,
    /// Until then, most of its devices count as lacking their acks.
    deserted_until: Mono,
    /// The gateway that last had its readings, with that gateway's boot.
    heard_by: Option<(NodeId, u64)>,
    /// By then its devices will have said so if they don't hear that gateway.
    proven_at: Mono,
}

#[derive(Clone, Copy, Default)]
struct Gateway {
    boot: u64,
    /// If it has heard a device: by when the devices will have said so if they don't hear it.
    proven_at: Option<Mono>,
}

#[derive(Clone, Default)]
pub struct Service {
    feeders: Arc<Vec<Feeder>>,
    gateways: BTreeMap<NodeId, Gateway>,
}

impl Service {
    pub fn on_report(&mut self, now: Mono, from: NodeId, report: &Report, map: &ClusterMap) {
        let Some(report) = &report.gateway else { return };
        self.watch_feeders(now, from, report, map);
        let (known, boot) = (self.gateways.get(&from), report.stamp.boot);
        // A gateway that hears devices in its first report to this aggregator has been running before it.
        let delay = if known.is_some() { ACKS_ARE_MISSED } else { Duration::ZERO };
        // One that has lost all its feeders may have lost them for a cause.
        let proven_at =
            known.filter(|it| it.boot == boot && !report.owned.is_empty()).and_then(|it| it.proven_at);
        let hears = report.owned.iter().any(|it| it.accepted_per_s > 0);
        self.gateways.insert(from, Gateway { boot, proven_at: proven_at.or(hears.then_some(now + delay)) });
    }

    fn watch_feeders(&mut self, now: Mono, from: NodeId, report: &GatewayReport, map: &ClusterMap) {
        let heard_by = Some((from, report.stamp.boot));
        let proven_at = if self.gateways.contains_key(&from) { now + ACKS_ARE_MISSED } else { now };
        let feeders = Arc::make_mut(&mut self.feeders);
        feeders.resize(map.placements.len(), Feeder::default());
        for owned in report.owned.iter().filter(|it| it.accepted_per_s > 0) {
            if let Some(feeder) = feeders.get_mut(usize::from(owned.feeder)) {
                (feeder.runs_until, feeder.readings_per_s) = (now + RUNS_FOR, owned.accepted_per_s);
                if feeder.heard_by != heard_by {
                    (feeder.heard_by, feeder.proven_at) = (heard_by, proven_at);
                }
            }
        }
        for &(id, joins_per_s) in report.strays.iter().filter(|it| it.1 > 0) {
            let Some(feeder) = feeders.get_mut(usize::from(id)) else { continue };
            feeder.runs_until = now + RUNS_FOR;
            // A device without acks sends one join for two readings.
            if joins_per_s > feeder.readings_per_s / 4 {
                feeder.deserted_until = now + ACKS_ARE_MISSED;
            }
        }
    }

    /// What a node lacks, unless no device is there for it to serve. `reached` is from its last report.
    pub fn lack(
        &self,
        now: Mono,
        (node, reached): (NodeId, &Reached),
        map: &ClusterMap,
        roster: &Roster,
    ) -> Option<Lack> {
        let placed = self.feeders.iter().zip(&map.placements).zip(0..=FeederId::MAX);
        let running = placed.filter(|((feeder, _), _)| now < feeder.runs_until);
        let running = running.map(|((_, placement), id)| (id, *placement));
        match node.role {
            Role::Relay => {
                let own = running.filter(|(_, placement)| placement.relays.contains(&node.index));
                lack_of_relay(reached, &own.map(|(id, _)| id).collect())
            }
            Role::Gateway => self.lack_of_gateway(now, node, &Vec::from_iter(running), map, roster),
            _ => None,
        }
    }

    fn lack_of_gateway(
        &self,
        now: Mono,
        node: NodeId,
        running: &[(FeederId, Placement)],
        map: &ClusterMap,
        roster: &Roster,
    ) -> Option<Lack> {
        let mut own = running.iter().filter(|(_, placement)| placement.owner == node.index).peekable();
        if own.peek().is_none() {
            return is_due_a_feeder(node, running, map, roster).then_some(Lack::ServesNone);
        }
        let own = own.map(|(id, _)| &self.feeders[usize::from(*id)]);
        let mut kept = own.filter(|it| now >= it.deserted_until).peekable();
        let proven_at = self.gateways.get(&node).and_then(|it| it.proven_at);
        let Some(proven_at) = proven_at.filter(|_| kept.peek().is_some()) else {
            return Some(Lack::ServesNone);
        };
        // Feeders arrive one by one, and the newest has had no time to desert.
        let has_only_new_feeders =
            kept.all(|it| now < it.proven_at || it.heard_by.is_none_or(|(by, _)| by != node));
        (now < proven_at || has_only_new_feeders).then_some(Lack::HasJustBegun)
    }
}

/// A relay counts once each of its `running` feeders has said whether it hears the relay, and some feeder does.
fn lack_of_relay(reached: &Reached, running: &BTreeSet<FeederId>) -> Option<Lack> {
    let confirmation = &reached.confirmation.0;
    if running.is_empty() {
        None
    } else if reached.frames > 0 && confirmation.awaited.iter().any(|it| running.contains(it)) {
        Some(Lack::IsUnconfirmed)
    } else {
        (reached.frames == 0 || confirmation.is_lacking).then_some(Lack::ServesNone)
    }
}

/// Whether a gateway owns no feeder, and placement is bound to even that out with one of the `running`. Where there are too
/// few to go round, waiting for that would never end.
fn is_due_a_feeder(
    gateway: NodeId,
    running: &[(FeederId, Placement)],
    map: &ClusterMap,
    roster: &Roster,
) -> bool {
    let is_up = map.nodes.get(&gateway).is_some_and(|info| info.state == NodeState::Up);
    if !is_up || map.placements.iter().any(|it| it.owner == gateway.index) {
        return false;
    }
    let seats = |feeder: FeederId| roster.roll(feeder).map_or(0, |roll| u64::from(roll.seats()));
    let seats_of =
        |owner: u16| running.iter().filter(|it| it.1.owner == owner).map(|it| seats(it.0)).sum::<u64>();
    let is_worth_a_swap = |(feeder, placement): &(FeederId, Placement)| {
        placement.copy == gateway.index && seats_of(placement.owner) >= 2 * seats(*feeder).max(1)
    };
    running.len() >= 2 * map.with_role(Role::Gateway).count() || running.iter().any(is_worth_a_swap)
}

#[cfg(test)]
mod tests {
    use nordlicht_core::message::member::{Confirmation, FeederReport};
    use nordlicht_core::{NodeInfo, Settings};

    use super::*;

    const RELAY: NodeId = Role::Relay.node(0);

    /// Three gateways, and feeders of ten seats on relays 0 and 1.
    struct World {
        service: Service,
        map: ClusterMap,
        relay: Reached,
        now: Mono,
    }

    impl World {
        fn new(pairs: &[[u16; 2]]) -> Self {
            let info = NodeInfo {
                peer: ([127, 0, 0, 1], 1).into(),
                public: None,
                site: String::new(),
                state: NodeState::Up,
            };
            let nodes = (0..3).map(|it| (Role::Gateway.node(it), info.clone())).collect();
            let (settings, (placements, owners)) = (Settings::new(1, Default::default()), Default::default());
            let map = ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings };
            let mut world =
                Self { service: Service::default(), map, relay: Reached::default(), now: Mono(1) };
            world.place(pairs);
            world
        }

        fn place(&mut self, pairs: &[[u16; 2]]) {
            let placement = |&[owner, copy]: &[u16; 2]| Placement { owner, copy, relays: [0, 1], epoch: 1 };
            self.map.placements = pairs.iter().map(placement).collect();
        }

        fn gateway_reports(
            &mut self,
            index: u16,
            boot: u64,
            accepted_per_s: u32,
            strays: &[(FeederId, u32)],
        ) {
            let owned = (0..).zip(&self.map.placements).filter(|(_, it)| it.owner == index);
            let owned =
                owned.map(|(feeder, _)| FeederReport { feeder, accepted_per_s, ..Default::default() });
            let mut gateway =
                GatewayReport { owned: owned.collect(), strays: strays.into(), ..Default::default() };
            gateway.stamp.boot = boot;
            let report = Report { gateway: Some(gateway), ..Report::default() };
            self.service.on_report(self.now, Role::Gateway.node(index), &report, &self.map);
        }

        fn relay_reports(&mut self, frames: u64, is_lacking: bool, awaited: &[FeederId]) -> Option<Lack> {
            self.relay.frames = frames;
            self.relay.confirmation.0 = Confirmation { is_lacking, awaited: awaited.into() };
            self.lack(RELAY)
        }

        fn lack(&self, node: NodeId) -> Option<Lack> {
            self.service.lack(
                self.now,
                (node, &self.relay),
                &self.map,
                &Roster::numbered(&vec![10; self.map.placements.len()], 1),
            )
        }
    }

    #[test]
    fn a_restarted_relay_counts_once_its_running_feeders_have_confirmed_it_or_while_none_runs() {
        let mut world = World::new(&[[0, 1], [1, 0]]);
        assert_eq!(world.relay_reports(0, true, &[0, 1]), None);
        world.gateway_reports(0, 1, 50, &[]);
        assert_eq!(world.relay_reports(9, true, &[0, 1]), Some(Lack::IsUnconfirmed));
        assert_eq!(world.relay_reports(9, false, &[0]), Some(Lack::IsUnconfirmed));
        assert_eq!(world.relay_reports(9, false, &[1]), None, "that feeder's devices are off");
        assert_eq!(world.relay_reports(9, true, &[]), Some(Lack::ServesNone), "all have complained");
        world.relay_reports(0, true, &[0, 1]);
        assert_eq!([RELAY, Role::Relay.node(2)].map(|it| world.lack(it)), [Some(Lack::ServesNone), None]);
        world.now = world.now + RUNS_FOR;
        assert_eq!(world.lack(RELAY), None);
    }

    #[test]
    fn a_feeder_that_has_just_arrived_does_not_vouch_for_a_deserted_gateway() {
        let (mut world, gateway) = (World::new(&[[0, 1], [1, 0]]), Role::Gateway.node(0));
        world.gateway_reports(0, 1, 50, &[]);
        world.gateway_reports(1, 1, 50, &[]);
        world.now = world.now + ACKS_ARE_MISSED;
        world.place(&[[0, 1], [0, 1]]);
        world.gateway_reports(1, 1, 0, &[(0, 25)]);
        for lack in [Some(Lack::HasJustBegun), None] {
            world.gateway_reports(0, 1, 50, &[]);
            assert_eq!(world.lack(gateway), lack);
            world.now = world.now + ACKS_ARE_MISSED;
        }
    }

    #[test]
    fn a_restarted_gateway_counts_once_devices_reach_it_and_get_its_acks() {
        let (mut world, gateway) = (World::new(&[[0, 1], [1, 2]]), Role::Gateway.node(0));
        world.gateway_reports(0, 1, 50, &[]);
        assert_eq!(world.lack(gateway), None);
        world.gateway_reports(0, 2, 0, &[]);
        assert_eq!(world.lack(gateway), Some(Lack::ServesNone));
        world.gateway_reports(0, 2, 50, &[]);
        assert_eq!(world.lack(gateway), Some(Lack::HasJustBegun));
        world.now = world.now + ACKS_ARE_MISSED;
        world.gateway_reports(1, 1, 50, &[(0, 3)]);
        assert_eq!(world.lack(gateway), None, "one home has a bad link");
        world.gateway_reports(1, 1, 50, &[(0, 25)]);
        assert_eq!(world.lack(gateway), Some(Lack::ServesNone));
    }

    #[test]
    fn a_gateway_without_feeders_is_waited_for_only_if_it_is_bound_to_get_one() {
        let is_waited_for = |pairs: &[[u16; 2]], accepted_per_s| {
            let mut world = World::new(pairs);
            (0..3).for_each(|gateway| world.gateway_reports(gateway, 1, accepted_per_s, &[]));
            world.lack(Role::Gateway.node(0)).is_some()
        };
        assert!(is_waited_for(&[[1, 0], [1, 2]], 50));
        assert!(is_waited_for(&[[1, 2], [2, 1]].repeat(3), 50));
        assert!(!is_waited_for(&[[1, 0], [2, 0]], 50));
        assert!(!is_waited_for(&[[1, 0]; 6], 0));
    }
}
