//! The real [`Holder`] and [`Grantor`] in simulated time, under drift, loss, delay, pauses and restarts.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_core::message::lease::{LeaseMessage, Voters};
use nordlicht_core::settings::Droop;
use nordlicht_core::{ClusterMap, Lane, Message, Mono, NodeId, NodeInfo, NodeState, Outbox, Role, Settings};
use nordlicht_lease::{Grant, Grantor, Holder, Terms};
use nordlicht_wire::Epoch;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const MS: u64 = 1000;
const STEP: u64 = 500;

#[derive(Clone, Copy)]
struct Clock {
    offset: u64,
    ppm: i64,
}

impl Clock {
    fn random(rng: &mut StdRng) -> Self {
        Self { offset: rng.random_range(1 << 30..1 << 50), ppm: if rng.random() { 1000 } else { -1000 } }
    }

    fn read(self, true_us: u64) -> Mono {
        Mono((self.offset + true_us).wrapping_add_signed(true_us as i64 * self.ppm / 1_000_000))
    }
}

struct World {
    rng: StdRng,
    now: u64,
    map: ClusterMap,
    /// Each with its floor.
    grantors: Vec<(Clock, Grantor, u64)>,
    holders: Vec<(Clock, Holder)>,
    paused_until: BTreeMap<NodeId, u64>,
    deaf: BTreeSet<NodeId>,
    unable: BTreeSet<u16>,
    loss: f64,
    max_delay: u64,
    network: BTreeMap<(u64, u64), (NodeId, NodeId, LeaseMessage)>,
    /// Who has promised each (region, epoch, holder's boot).
    promises: BTreeMap<(u16, u64, u64), BTreeSet<u16>>,
    /// The boot to which each (region, epoch) was issued.
    issued: BTreeMap<(u16, u64), u64>,
}

impl World {
    fn new(seed: u64, controllers: u16, regions: u16) -> Self {
        let info = NodeInfo {
            peer: ([127, 0, 0, 1], 1).into(),
            public: None,
            site: String::new(),
            state: NodeState::Up,
        };
        let nodes = (0..3)
            .map(|index| Role::Coordinator.node(index))
            .chain((0..controllers).map(|index| Role::Controller.node(index)));
        let nodes: BTreeMap<_, _> = nodes.map(|node| (node, info.clone())).collect();
        let settings = Settings::new(regions, Droop::default());
        let mut world = Self {
            rng: StdRng::seed_from_u64(seed),
            now: 0,
            map: ClusterMap {
                version: 1,
                nodes: nodes.clone(),
                placements: Vec::new(),
                owners: Vec::new(),
                roster_version: 1,
                settings,
            },
            grantors: Vec::new(),
            holders: Vec::new(),
            paused_until: BTreeMap::new(),
            deaf: BTreeSet::new(),
            unable: BTreeSet::new(),
            loss: 0.0,
            max_delay: 2 * MS,
            network: BTreeMap::new(),
            promises: BTreeMap::new(),
            issued: BTreeMap::new(),
        };
        nodes.into_keys().for_each(|node| world.boot(node));
        world
    }

    fn boot(&mut self, node: NodeId) {
        fn put<T>(all: &mut Vec<T>, index: u16, new: T) {
            all.splice(usize::from(index)..all.len().min(usize::from(index) + 1), [new]);
        }
        let (clock, boot) = (Clock::random(&mut self.rng), self.rng.random());
        if node.role == Role::Controller {
            return put(&mut self.holders, node.index, (clock, Holder::new(node, boot)));
        }
        let floor = self.promises.keys().map(|promise| promise.1).max().unwrap_or(0);
        put(&mut self.grantors, node.index, (clock, Grantor::new(clock.read(self.now), boot), floor));
    }

    fn send(&mut self, from: NodeId, out: Outbox) {
        for (to, message) in out.0 {
            assert!(postcard::to_stdvec(&message).unwrap().len() <= Lane::URGENT_BYTES);
            let Message::Lease(message) = message else { unreachable!() };
            for _ in 0..1 + usize::from(self.rng.random_bool(self.loss)) {
                if !self.rng.random_bool(self.loss) && !self.deaf.contains(&to) {
                    let at = self.now + self.rng.random_range(1..=self.max_delay);
                    self.network.insert((at, self.rng.random()), (from, to, message.clone()));
                }
            }
        }
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, message: LeaseMessage) {
        let (mut out, mut grants) = (Outbox::default(), Vec::new());
        if let LeaseMessage::Request(request) = &message {
            let (clock, grantor, floor) = &mut self.grantors[usize::from(to.index)];
            let voters = Voters { version: 1, current: vec![0, 1, 2], ..Voters::default() };
            let terms = Terms {
                voters,
                regions: self.map.settings.regions.len() as u16,
                floor: Epoch(*floor),
                ceiling: Epoch(u64::MAX),
            };
            if let Some(reply) = grantor.on_request(clock.read(self.now), from, request, &terms, &mut grants)
            {
                out.send(from, Message::Lease(LeaseMessage::Reply(reply)));
            }
        } else {
            let (clock, holder) = &mut self.holders[usize::from(to.index)];
            holder.on_message(clock.read(self.now), from, message, &mut out);
        }
        for Grant { region, epoch: Epoch(epoch), holder_boot, .. } in grants {
            let promised = self.promises.entry((region, epoch, holder_boot)).or_default();
            if promised.insert(to.index) && promised.len() == 2 {
                assert_eq!(
                    self.issued.insert((region, epoch), holder_boot),
                    None,
                    "epoch {epoch} was issued twice"
                );
            }
        }
        self.send(to, out);
    }

    /// The holder of a region and its epoch. From the instant of a successor's majority, there is no other.
    fn holder(&self, region: u16) -> Option<(u16, u64)> {
        let newest =
            self.issued.range((region, 0)..(region + 1, 0)).next_back().map(|((_, epoch), _)| *epoch);
        let held = |(index, (clock, holder)): (u16, &(Clock, Holder))| {
            Some((index, holder.held(region, clock.read(self.now))?.epoch.0))
        };
        let holders: Vec<_> = (0..).zip(&self.holders).filter_map(held).collect();
        assert!(
            holders.len() <= 1 && holders.iter().all(|(_, epoch)| Some(*epoch) == newest),
            "{holders:?} beside {newest:?}"
        );
        holders.first().copied()
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms * MS / STEP {
            self.now += STEP;
            while let Some(entry) = self.network.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let ((_, order), (from, to, message)) = entry.remove_entry();
                match self.paused_until.get(&to).filter(|&&until| until > self.now) {
                    Some(&until) => drop(self.network.insert((until, order), (from, to, message))),
                    None => self.deliver(from, to, message),
                }
            }
            for index in
                (0..self.holders.len() as u16).filter(|_| self.now.is_multiple_of(5 * MS)).collect::<Vec<_>>()
            {
                let (node, mut out) = (Role::Controller.node(index), Outbox::default());
                if self.paused_until.get(&node).is_none_or(|&until| until <= self.now) {
                    let (clock, holder) = &mut self.holders[usize::from(index)];
                    holder.tick(clock.read(self.now), &self.map, |_| !self.unable.contains(&index), &mut out);
                    self.send(node, out);
                }
            }
            self.holder(0);
        }
    }

    fn pause(&mut self, node: NodeId, ms: u64) {
        self.paused_until.insert(node, self.now + ms * MS);
    }

    fn any_node(&mut self) -> NodeId {
        *self.map.nodes.keys().nth(self.rng.random_range(0..self.map.nodes.len())).unwrap()
    }
}

#[test]
fn no_fault_gives_a_region_two_holders_and_every_one_heals() {
    for seed in 0..150 {
        let mut world = World::new(seed, 3, 1);
        for _ in 0..60 {
            let (node, span) = (world.any_node(), world.rng.random_range(1..900));
            match world.rng.random_range(0..8) {
                0 | 1 => world.pause(node, span),
                2 => world.boot(node),
                3 => world.deaf = BTreeSet::from([node]),
                4 => world.unable = BTreeSet::from([node.index]),
                5 => world.loss = world.rng.random_range(0.0..0.6),
                6 => world.max_delay = span * MS / 2,
                _ => (world.loss, world.max_delay) = (0.0, 2 * MS),
            }
            world.run(span / 2);
        }
        (world.loss, world.max_delay, world.deaf, world.unable) =
            (0.0, 2 * MS, BTreeSet::new(), BTreeSet::new());
        world.run(2000);
        assert!(world.holder(0).is_some(), "seed {seed} did not heal");
    }
}

#[test]
fn a_takeover_takes_at_most_250_ms() {
    for seed in 0..120 {
        let mut world = World::new(seed, 3, 1);
        world.run(1000 + seed);
        let (old, epoch) = world.holder(0).unwrap();
        if seed % 2 == 0 {
            world.pause(Role::Coordinator.node(seed as u16 % 3), 5000);
        }
        match seed / 2 % 3 {
            0 => world.pause(Role::Controller.node(old), 5000),
            1 => world.unable = BTreeSet::from([old]),
            _ => world.deaf = BTreeSet::from([Role::Controller.node(old)]),
        }
        world.run(250);
        assert!(world.holder(0).is_some_and(|new| new.0 != old && new.1 > epoch), "seed {seed}");
    }
}

#[test]
fn jitter_and_loss_cost_no_lease_and_leave_time_to_accept_a_command() {
    let mut world = World::new(1, 2, 1);
    world.run(1000);
    let first = world.holder(0).unwrap();
    world.loss = 0.01;
    for _ in 0..300 {
        let node = world.any_node();
        world.pause(node, 100);
        for step in 0..40 {
            world.run(5);
            let (clock, holder) = &world.holders[usize::from(first.0)];
            // A paused holder signs nothing, and renews when it wakes.
            let needed_ms = if node == Role::Controller.node(first.0) && step < 25 { 0 } else { 140 };
            let lease = holder.held(0, clock.read(world.now + needed_ms * MS));
            assert_eq!(lease.map(|lease| lease.epoch.0), Some(first.1));
        }
    }
}

#[test]
fn regions_are_spread_and_a_dead_controllers_scatter() {
    let mut world = World::new(2, 3, 72);
    let shares = |world: &World| {
        [0, 1, 2].map(|index| {
            (0..72).filter(|&region| world.holder(region).is_some_and(|held| held.0 == index)).count()
        })
    };
    world.run(1000);
    assert_eq!(shares(&world), [24, 24, 24]);
    world.pause(Role::Controller.node(1), 5000);
    world.run(450);
    assert_eq!(shares(&world), [36, 0, 36]);
}

#[test]
fn a_handover_waits_for_a_calm_moment_but_not_for_ever() {
    let mut world = World::new(3, 2, 1);
    world.run(1000);
    let first = world.holder(0).unwrap();
    world.map.nodes.get_mut(&Role::Controller.node(first.0)).unwrap().state = NodeState::Draining;
    for round in 0..32 {
        world.run(150);
        assert!(round > 25 || world.holder(0) == Some(first), "round {round}");
        let (clock, holder) = &mut world.holders[usize::from(first.0)];
        holder.postpone_handover(clock.read(world.now));
    }
    assert_ne!(world.holder(0).unwrap().0, first.0);
}

#[test]
fn a_draining_controller_hands_over_with_hardly_a_gap_but_only_to_an_able_one() {
    for heir_is_able in [true, false] {
        let mut world = World::new(3, 2, 1);
        world.run(1000);
        let (old, _) = world.holder(0).unwrap();
        world.unable.extend((!heir_is_able).then_some(1 - old));
        world.map.nodes.get_mut(&Role::Controller.node(old)).unwrap().state = NodeState::Draining;
        let mut gap_ms = 0;
        for _ in 0..4000 {
            world.run(1);
            gap_ms += u32::from(world.holder(0).is_none());
        }
        assert_eq!(world.holder(0).unwrap().0 != old, heir_is_able);
        assert!(gap_ms <= if heir_is_able { 20 } else { 100 }, "{gap_ms} ms");
    }
}
