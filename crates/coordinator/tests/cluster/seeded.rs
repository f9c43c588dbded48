//! Orders, enrolments, changes of members, restores and returning nodes in a random order. The audit log, the map,
//! the roster and the controllers' settings are held against what the client was told.
//!
//! `SEEDS=100..120 cargo test -p nordlicht-coordinator --test cluster seeded` plays others. A seed fixes the steps,
//! and not their timing.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use nordlicht_core::message::admin::{Order, Reply, Request, Row};
use nordlicht_core::{NodeId, NodeInfo, NodeState, Role, Settings};
use nordlicht_runtime::{Cut, Direction, Faults, Party, free_port};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, MEMBERS, until};
use crate::limit;
use crate::restores::{RESUME, STOP};

/// What the client has been told.
#[derive(Clone, Debug)]
struct Told {
    audit: Vec<Order>,
    is_stopped: bool,
    limit: u32,
    seats: u32,
    revoked_tokens: BTreeSet<u64>,
    /// Controllers that were added, and never start.
    spares: BTreeSet<NodeId>,
}

struct Run {
    cluster: Cluster,
    rng: StdRng,
    coordinators: [u16; 3],
    next_coordinator: u16,
    /// Each is used once.
    next_number: u32,
    told: Told,
    /// Since when that has been so.
    since: Instant,
    backups: Vec<(Vec<u8>, Told)>,
    highest_version: u64,
    commands_checked: usize,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Order,
    /// The leader is cut off while it is under way.
    OrderInCut,
    Spare,
    Enrol,
    BackUp,
    Replace,
    Empty,
    Blackout,
    Restore,
}

impl Run {
    fn start(seed: u64) -> Self {
        let told = Told {
            audit: Vec::new(),
            is_stopped: false,
            limit: Settings::DEFAULT_LIMIT_W_PER_DEVICE,
            seats: 400,
            revoked_tokens: BTreeSet::new(),
            spares: BTreeSet::new(),
        };
        let cluster = Cluster::start();
        Self {
            backups: vec![(cluster.back_up(), told.clone())],
            cluster,
            rng: StdRng::seed_from_u64(seed),
            coordinators: [0, 1, 2],
            next_coordinator: 3,
            next_number: 1000,
            told,
            since: Instant::now(),
            highest_version: 0,
            commands_checked: 0,
        }
    }

    fn take(&mut self, step: Step) {
        self.coordinators.shuffle(&mut self.rng);
        let first = self.coordinators[0];
        self.next_number += 1;
        match step {
            Step::Order => {
                let order = self.any_order();
                self.order(order);
            }
            Step::OrderInCut => {
                let leader = Role::Coordinator.node(self.cluster.leader());
                let control = self.cluster.dir.drill_control(leader);
                let cut = Cut { with: vec![Party::All], direction: Direction::Both, delay_ms: None };
                let (order, delay) =
                    (self.any_order(), Duration::from_micros(self.rng.random_range(0..20_000)));
                // Its disk holds the entry up until then.
                control.set(&Faults { fsync_delay_ms: 10, ..Faults::default() }).unwrap();
                std::thread::scope(|scope| {
                    scope.spawn(|| {
                        std::thread::sleep(delay);
                        control.set(&Faults { cuts: vec![cut], ..Faults::default() }).unwrap();
                    });
                    self.order(order);
                });
                self.cluster.wait_until(leader.index, NodeState::Down);
                self.cluster.isolate(leader, false);
            }
            Step::Spare => match self.told.spares.first().copied().filter(|_| self.rng.random()) {
                Some(node) => {
                    self.cluster.order(Order::DrainNode { node });
                    self.cluster.order(Order::RemoveNode { node });
                    self.told.spares.remove(&node);
                }
                None => {
                    let (node, peer) = (Role::Controller.node(self.next_number as u16), free_port().unwrap());
                    let (peer, site) = (([127, 0, 0, 1], peer).into(), "spare".to_owned());
                    let info = NodeInfo { peer, public: None, site, state: NodeState::Down };
                    self.cluster.order(Order::AddNode { node, info });
                    self.told.spares.insert(node);
                }
            },
            Step::Enrol => {
                let (device, upload) = (self.next_number, self.next_number.into());
                let rows = vec![Row::Enrol { device, feeder: 1, region: None }];
                assert_eq!(self.cluster.request(Request::Stage { upload, part: 0, rows }), Ok(Reply::Staged));
                let order = Order::Enrol { upload, parts: 1 };
                let reply = self.cluster.request(Request::Order(order.clone()));
                assert!(matches!(reply, Ok(Reply::Enrolled { enrolled: 1, .. })), "{reply:?}");
                self.told.audit.push(order);
                self.told.seats += 1;
                until("the map shows it", || (self.seats()? == self.told.seats).then_some(()));
            }
            Step::BackUp => self.backups.push((self.cluster.back_up(), self.told.clone())),
            Step::Replace => {
                self.cluster.replace_coordinator(first, self.next_coordinator);
                self.coordinators[0] = self.next_coordinator;
                self.next_coordinator += 1;
                let mut spec = self.cluster.dir.spec.clone();
                spec.nodes.retain(|node| node.id != Role::Coordinator.node(first));
                self.cluster.provision(&spec);
            }
            Step::Empty => {
                self.cluster.stop_coordinator(first);
                fs::remove_file(self.cluster.log_path(first)).unwrap();
                self.take(Step::Order);
                self.cluster.start_coordinator(first);
            }
            Step::Blackout => {
                self.stop_some_members();
                self.coordinators.into_iter().for_each(|index| self.cluster.stop_coordinator(index));
                self.coordinators.into_iter().for_each(|index| self.cluster.start_coordinator(index));
                self.cluster.start_members();
            }
            Step::Restore => self.restore(),
        }
    }

    fn seats(&self) -> Option<u32> {
        Some(self.cluster.seen().roster.as_ref()?.feeders().iter().map(|roll| roll.seats()).sum())
    }

    fn any_order(&mut self) -> Order {
        let revocation = Order::RevokeToken { id: self.next_number.into() };
        [STOP, RESUME, RESUME, limit(self.next_number), revocation].choose(&mut self.rng).unwrap().clone()
    }

    fn stop_some_members(&mut self) {
        for node in MEMBERS {
            if self.rng.random() {
                self.cluster.stop_member(node);
            }
        }
    }

    /// One coordinator and one controller miss it, running or not, and return after further orders.
    fn restore(&mut self) {
        let [late, one, other] = self.coordinators;
        let missing = [Role::Coordinator.node(late), *MEMBERS[..2].choose(&mut self.rng).unwrap()];
        missing.into_iter().for_each(|node| self.cluster.isolate(node, true));
        self.cluster.wait_until(late, NodeState::Down);
        self.stop_some_members();
        let stopped = if self.rng.random() { &self.coordinators[..] } else { &self.coordinators[1..] };
        stopped.iter().for_each(|index| self.cluster.stop_coordinator(*index));
        std::thread::sleep(nordlicht_lease::SIT_OUT);
        self.check_commands();
        let (backup, told) = self.backups.choose(&mut self.rng).unwrap().clone();
        (self.told, self.since) = (Told { is_stopped: true, ..told }, Instant::now());
        self.told.audit.push(STOP);
        self.cluster.restore(&backup, &[one, other]);
        self.cluster.start_members();
        let restored = self.cluster.restored(self.highest_version);
        self.cluster.end_recovery(&restored);
        for _ in 0..self.rng.random_range(0..3) {
            self.take(Step::Order);
        }
        missing.into_iter().for_each(|node| self.cluster.isolate(node, false));
        if !self.cluster.runs(missing[0]) {
            self.cluster.start_coordinator(late);
        }
    }

    fn order(&mut self, order: Order) {
        self.check_commands();
        self.cluster.order(order.clone());
        match order {
            Order::EmergencyStop { stop } => self.told.is_stopped = stop,
            Order::DefaultLimit { w_per_device } => self.told.limit = w_per_device,
            Order::RevokeToken { id } => _ = self.told.revoked_tokens.insert(id),
            _ => {}
        }
        self.told.audit.push(order);
        self.since = Instant::now();
    }

    fn check_commands(&mut self) {
        let commands = std::mem::take(&mut self.cluster.seen().commands);
        for (_, map) in commands.into_iter().filter(|(at, _)| *at >= self.since) {
            let Settings { emergency_stop, limit_w_per_device, .. } = map.settings;
            assert_eq!((emergency_stop, limit_w_per_device), (self.told.is_stopped, self.told.limit));
            self.commands_checked += 1;
        }
    }

    /// Waits until all is well again.
    fn check(&mut self) {
        let counts = |order: &Order| {
            use Order::*;
            matches!(order, EmergencyStop { .. } | DefaultLimit { .. } | RevokeToken { .. } | Enrol { .. })
        };
        for index in self.coordinators {
            let mut audit = until("each coordinator has caught up", || self.cluster.audit_at(index));
            audit.retain(counts);
            assert_eq!(audit, self.told.audit, "on coordinator:{index}");
            self.cluster.wait_until(index, NodeState::Up);
        }
        let map = self.cluster.order(Order::ClearManual { region: None });
        assert!(std::mem::replace(&mut self.highest_version, map.version) < map.version);
        let nodes = |role| BTreeSet::from_iter(map.with_role(role).map(|(node, _)| node));
        assert_eq!(nodes(Role::Coordinator), self.coordinators.map(|it| Role::Coordinator.node(it)).into());
        assert_eq!(&nodes(Role::Controller) - &MEMBERS.into(), self.told.spares);
        let Settings { emergency_stop, limit_w_per_device, ref revoked_tokens, .. } = map.settings;
        assert_eq!(
            (emergency_stop, limit_w_per_device, revoked_tokens),
            (self.told.is_stopped, self.told.limit, &self.told.revoked_tokens)
        );
        assert_eq!(self.seats(), Some(self.told.seats));
        self.cluster.force_takeover();
        self.check_commands();
        self.cluster.assert_leases_were_exclusive();
    }
}

#[test]
fn what_a_client_was_told_holds_through_restores_and_changes_of_members() {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..2".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        use Step::*;
        let mut run = Run::start(seed);
        let mut steps =
            [Order, Order, OrderInCut, Spare, Enrol, BackUp, Replace, Empty, Blackout, Restore].repeat(2);
        steps.shuffle(&mut run.rng);
        for step in steps {
            println!("seed {seed}: {step:?}");
            run.take(step);
            run.check();
        }
        assert!(run.commands_checked > 0);
    }
}
