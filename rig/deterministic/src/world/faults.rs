//! Carries out the faults that are not the network's.

use nordlicht_core::disk::Snapshot;
use nordlicht_core::message::admin::Order;
use nordlicht_core::{NodeId, Role};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::World;
use crate::fault::{Damage, Fault};
use crate::network::{Packet, Payload};
use crate::party::End;
use crate::reached::START;
use crate::substation::Substation;

impl World {
    /// Brings power, pauses and disks in line with the faults in force.
    pub fn follow_faults(&mut self) {
        let now = self.network.now;
        let active = self.plan.faults.iter().filter(|(during, _)| during.contains(&now));
        let before = std::mem::replace(&mut self.network.faults, active.map(|(_, fault)| *fault).collect());
        let faults = self.network.faults.clone();
        for server in &mut self.servers {
            let id = server.id;
            let cuts = |fault: &Fault| {
                matches!(*fault, Fault::PowerCut(node, _) if node == id)
                    || *fault == Fault::Blackout
                    || *fault == Fault::Retire(id) && !self.log.cluster().map.nodes.contains_key(&id)
            };
            let [was_unmounted, is_unmounted] =
                [&before, &faults].map(|it| it.contains(&Fault::LateMount(id)));
            if (faults.iter().any(cuts) || was_unmounted != is_unmounted) && server.machine.take().is_some() {
                server.inbox.clear();
                server.disk.power_cut_keeping(|| self.network.rng.random());
            }
            if is_unmounted && !was_unmounted {
                server.old_disk = server.disk.snapshot();
            }
            server.paused = faults.contains(&Fault::Pause(id));
            let gateway_has = |fault| id.role == Role::Gateway && faults.contains(&fault);
            server.disk.set_full(gateway_has(Fault::FullDisk(id.index)));
            server.disk.set_failing_syncs(gateway_has(Fault::FailingSyncs(id.index)));
            server.disk.set_failing_reads(gateway_has(Fault::FailingReads(id.index)));
            server.disk.set_dead(gateway_has(Fault::DeadDisk(id.index)));
            server.has_power = !faults.iter().any(cuts);
        }
        let mut coordinators = self.servers.iter().filter(|it| it.id.role == Role::Coordinator);
        self.log.has_lapsed |= now > 0 && coordinators.all(|it| it.machine.is_none());
        for begun in faults.iter().filter(|fault| !before.contains(fault)) {
            match *begun {
                Fault::PowerCut(node, damage) => self.damage(node, damage),
                Fault::Leap(step_s) => {
                    for server in &mut self.servers {
                        server.wall_us = server.wall_us.saturating_add_signed(step_s * 1_000_000);
                    }
                }
                Fault::Order(region) => {
                    self.log.orders.push(Order::Arm { region: Some(region), armed: true })
                }
                Fault::Drain(node) | Fault::Retire(node) => self.log.orders.push(Order::DrainNode { node }),
                Fault::LateMount(node) => self.damage(node, Damage::Empty),
                _ => {}
            }
        }
        for ended in before.into_iter().filter(|fault| !faults.contains(fault)) {
            match ended {
                Fault::LateMount(node) => self.damage(node, Damage::Old),
                Fault::Drain(node) | Fault::Retire(node) => {
                    self.log.orders.push(Order::AddNode { node, info: self.founding.nodes[&node].clone() });
                }
                Fault::ReplayCommands(feeder) => {
                    for home in self.homes.iter().filter(|home| home.feeder == feeder) {
                        let (from, to) = (End::Node(Role::Relay.node(0)), End::Device(feeder, home.id));
                        for command in &home.commands {
                            self.network.deliver(
                                now,
                                Packet { from, to, payload: Payload::Datagram(command.clone()) },
                            );
                        }
                    }
                }
                _ => {}
            }
        }
        for &feeder in &self.plan.bundled {
            if faults.contains(&Fault::ConcentratorOff(feeder)) {
                self.substations.remove(&feeder);
            } else {
                self.substations.entry(feeder).or_insert_with(|| Substation::new(self.network.now));
            }
        }
        for home in &mut self.homes {
            if faults.contains(&Fault::DevicesOff(home.feeder)) {
                home.device = None;
            } else if home.device.is_none() {
                home.boot(self.plan.bundled.contains(&home.feeder), &mut self.network);
            }
        }
    }

    /// Tries the removals that are due, and discards the disks of those that have succeeded.
    pub fn follow_retirements(&mut self) {
        for fault in self.network.faults.clone() {
            let Fault::Retire(node) = fault else { continue };
            if self.log.cluster().map.nodes.contains_key(&node) {
                self.log.orders.extend(self.log.orders.is_empty().then_some(Order::RemoveNode { node }));
            } else if self.servers.iter().any(|it| it.id == node && !it.disk.files().is_empty()) {
                self.demand_spared(node);
                self.follow_faults();
                self.damage(node, Damage::Empty);
                self.oracle.tally.removals += 1;
            }
        }
    }

    fn damage(&mut self, node: NodeId, damage: Damage) {
        let rng = &mut self.network.rng;
        let Some(server) = self.servers.iter_mut().find(|server| server.id == node) else { return };
        if node.role == Role::Coordinator && damage != Damage::Intact {
            server.applied = rng.random_range(0..=server.applied);
        }
        let mut files = server.disk.files();
        files.retain(|(_, size)| *size > 0);
        match (damage, files.choose(rng)) {
            (Damage::Empty, _) => server.disk.restore(&Snapshot::default()),
            (Damage::Old, _) => server.disk.restore(&server.old_disk),
            (Damage::Torn, Some((name, size))) => server.disk.tear(name, (*size).min(4096)),
            (Damage::Corrupt, Some((name, size))) => {
                (0..8).for_each(|_| server.disk.flip_bit(name, rng.random_range(0..size * 8)));
            }
            (Damage::Ahead, _) => {
                let mark = format!("readings-0000000001-{}.trimmed", START.plus(18_000).0);
                server.disk.restore(&Snapshot([(mark, Vec::new())].into()));
            }
            (Damage::Segment, _) => {
                let mut left = server.disk.snapshot();
                if let Some(name) = left.0.keys().find(|name| name.ends_with(".seg")).cloned() {
                    match rng.random_range(0..3) {
                        0 => drop(left.0.insert(name, Vec::new())),
                        1 => drop(left.0.remove(&name)),
                        _ => left.0.retain(|it, _| {
                            !it.starts_with(name.trim_end_matches(".seg")) || it.ends_with(".trimmed")
                        }),
                    }
                }
                server.disk.restore(&left);
            }
            _ => {}
        }
        if node.role == Role::Gateway {
            let now = self.network.now;
            self.oracle.on_disk(now, node.index, &server.durable_blocks(), self.plan.unnoticed_until(now));
        }
    }
}
