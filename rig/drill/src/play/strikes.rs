//! A resolved fault in the terms of those who carry it out, and of the record.

use nordlicht_core::{NodeId, Role};
use nordlicht_runtime::{ClusterSpec, Cut, Faults, Party};
use nordlicht_scenario::{Action, Direction, Draws, Fault, NodeEffect, Scenario};
use nordlicht_simulator::protocol::{self, ConcentratorFault};

use super::resolve::{Group, Target};
use super::servers::Strike;
use crate::micros;

/// What each occurrence of one fault does.
pub struct Strikes {
    pub on_servers: Vec<(NodeId, Strike)>,
    pub on_simulator: Option<protocol::Fault>,
    /// Its entry in the record, but for the times.
    pub entry: nordlicht_record::Fault,
}

impl Strikes {
    pub fn new(fault: &Fault, target: &Target, scenario: &Scenario, spec: &ClusterSpec) -> Self {
        let mut strikes = Self::none(fault);
        match &fault.action {
            Action::Devices { devices, effect } => {
                let devices = devices.pick(&scenario.fleet, fault.index, target.attached.as_ref());
                if devices.is_empty() {
                    return Self::failed(fault, "none of its devices is attached to that node".into());
                }
                strikes.entry.devices = devices.len().into();
                strikes.on_simulator = Some(protocol::Fault::Devices { devices, effect: *effect });
            }
            Action::Node { effect, .. } => {
                let draws = Draws::new(scenario.seed, "disk").fork(fault.index as u64);
                let strike = if fault.outside { Strike::Outside } else { on_server(effect, target, draws) };
                strikes.on_servers =
                    target.struck.servers.iter().map(|&node| (node, strike.clone())).collect();
                strikes.on_simulator = on_concentrators(effect, target, spec).filter(|_| !fault.outside);
                describe(&mut strikes.entry, effect, target, scenario);
            }
        }
        strikes
    }

    pub fn failed(fault: &Fault, cause: String) -> Self {
        let mut strikes = Self::none(fault);
        strikes.entry.failed = Some(cause);
        strikes
    }

    fn none(fault: &Fault) -> Self {
        let entry = nordlicht_record::Fault {
            action: fault.name().into(),
            outside: fault.outside,
            ..Default::default()
        };
        Self { on_servers: Vec::new(), on_simulator: None, entry }
    }
}

fn on_server(effect: &NodeEffect, target: &Target, draws: Draws) -> Strike {
    let mut faults = Faults::default();
    match *effect {
        NodeEffect::Kill { disk } => return Strike::Kill(disk, draws),
        NodeEffect::Stop => return Strike::Stop,
        NodeEffect::Pause => return Strike::Pause,
        NodeEffect::Cut { direction, delay_ms, .. } => faults.cuts.push(Cut {
            with: target.peers.as_ref().map_or(vec![Party::All], |peers| {
                peers
                    .servers
                    .iter()
                    .map(|&node| Party::Node(node))
                    .chain(peers.devices.then_some(Party::Devices))
                    .collect()
            }),
            direction: match direction {
                Direction::Both => nordlicht_runtime::Direction::Both,
                Direction::Out => nordlicht_runtime::Direction::Out,
                Direction::In => nordlicht_runtime::Direction::In,
            },
            delay_ms: delay_ms.map(|ms| ms.ceil() as u64),
        }),
        NodeEffect::SlowDisk { delay_ms } => faults.fsync_delay_ms = delay_ms.ceil() as u64,
        NodeEffect::FullDisk => faults.disk_full = true,
        NodeEffect::Clock { step_s, drift_ppm } => {
            (faults.wall_step_us, faults.drift_ppm) = (micros(step_s), drift_ppm as i32)
        }
    }
    Strike::Wrapped(faults)
}

/// A server can't tell concentrators from devices, so a cut between the two is made at the concentrators' end.
fn on_concentrators(effect: &NodeEffect, target: &Target, spec: &ClusterSpec) -> Option<protocol::Fault> {
    let everything = Group {
        servers: spec.nodes.iter().map(|node| node.id).collect(),
        concentrators: Vec::new(),
        devices: true,
    };
    let (concentrators, effect) = match *effect {
        NodeEffect::Kill { .. } | NodeEffect::Stop => (&target.struck.concentrators, ConcentratorFault::Down),
        NodeEffect::Pause => (&target.struck.concentrators, ConcentratorFault::Pause),
        NodeEffect::Cut { direction, delay_ms, .. } => {
            let peers = target.peers.as_ref().unwrap_or(&everything);
            let (near, far, direction) = match direction {
                _ if !target.struck.concentrators.is_empty() => (&target.struck, peers, direction),
                Direction::Both => (peers, &target.struck, Direction::Both),
                Direction::Out => (peers, &target.struck, Direction::In),
                Direction::In => (peers, &target.struck, Direction::Out),
            };
            let serves_devices = |node: &&NodeId| matches!(node.role, Role::Gateway | Role::Relay);
            let servers = far
                .servers
                .iter()
                .filter(serves_devices)
                .filter_map(|&node| spec.node(node)?.public)
                .collect();
            (
                &near.concentrators,
                ConcentratorFault::Cut { servers, devices: far.devices, direction, delay_ms },
            )
        }
        // A concentrator has no disk, and no clock but the one that times its bundles.
        NodeEffect::SlowDisk { .. } | NodeEffect::FullDisk | NodeEffect::Clock { .. } => return None,
    };
    (!concentrators.is_empty())
        .then(|| protocol::Fault::Concentrators { concentrators: concentrators.clone(), effect })
}

fn describe(entry: &mut nordlicht_record::Fault, effect: &NodeEffect, target: &Target, scenario: &Scenario) {
    let names = |group: &Group| group.servers.iter().map(NodeId::to_string).collect::<Vec<_>>();
    let concentrators = scenario.fleet.concentrators();
    entry.nodes = names(&target.struck);
    entry.devices =
        target.struck.concentrators.iter().map(|&index| concentrators[index].devices.len() as u64).sum();
    if let Some(peers) = &target.peers {
        entry.from = names(peers);
        entry.from.extend(peers.devices.then(|| "devices".into()));
        entry.from.extend((!peers.concentrators.is_empty()).then(|| "concentrator".into()));
    }
    match *effect {
        NodeEffect::Kill { disk } => entry.disk = Some(format!("{disk:?}").to_lowercase()),
        NodeEffect::SlowDisk { delay_ms } => entry.delay_ms = Some(delay_ms),
        NodeEffect::Cut { direction, delay_ms, .. } => {
            entry.delay_ms = delay_ms;
            entry.direction = match direction {
                Direction::Both => nordlicht_record::Direction::Both,
                Direction::Out => nordlicht_record::Direction::Out,
                Direction::In => nordlicht_record::Direction::In,
            };
        }
        _ => {}
    }
}
