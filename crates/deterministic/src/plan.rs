//! What a seed stands for: a cluster, frequency steps and faults.
//!
//! Faults overlap freely, even beyond what leaves the cluster live. The one limit is that of the first
//! promise: only one gateway ever comes back with a damaged disk.

use std::fmt;
use std::ops::Range;

use nordlicht_core::{NodeId, Role};
use nordlicht_wire::{FeederId, Interval};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::network::Party;
use crate::{MS, Micros, SECOND};

pub const REGIONS: u16 = 2;
pub const FEEDER_SIZES: [u32; 6] = [24, 30, 20, 12, 16, 18];
const FAULTY_FOR: Micros = 10 * SECOND;
/// One seed in this many runs past the ten-minute horizon before its faults begin.
const LONG_ONE_IN: u64 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Intact,
    Empty,
    Old,
    Torn,
    Corrupt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    PowerCut(NodeId, Damage),
    Blackout,
    Pause(NodeId),
    /// One way. `None` is everybody. With a delay, what is sent arrives late instead of never.
    Cut {
        from: Option<Party>,
        to: Option<Party>,
        delay: Option<Micros>,
    },
    /// Everywhere: this percentage of datagrams is lost, and as many are repeated or held back.
    BadWeather(u32),
    SlowDisk(u16, Micros),
    FullDisk(u16),
    FailingSyncs(u16),
    DevicesOff(FeederId),
    Rate(FeederId, Interval),
    Stuck(FeederId),
    /// From its end, the feeder's devices get all their recent commands again.
    ReplayCommands(FeederId),
}

pub struct Plan {
    pub nodes: Vec<NodeId>,
    /// From each time on, the true frequency in mHz.
    pub steps: Vec<(Micros, u16)>,
    pub faults: Vec<(Range<Micros>, Fault)>,
    /// Every fault is over by then.
    pub healed: Micros,
}

impl Plan {
    pub fn draw(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let counts = [
            (Role::Coordinator, if rng.random_ratio(1, 8) { 5 } else { 3 }),
            (Role::Gateway, rng.random_range(2..=4)),
            (Role::Aggregator, 2),
            (Role::Controller, rng.random_range(2..=3)),
            (Role::Relay, rng.random_range(2..=3)),
        ];
        let nodes: Vec<NodeId> =
            counts.iter().flat_map(|&(role, count)| (0..count).map(move |index| role.node(index))).collect();
        let start = if seed % LONG_ONE_IN == LONG_ONE_IN - 1 { 700 * SECOND } else { 3 * SECOND };
        let healed = start + FAULTY_FOR;
        let mut steps = vec![(0, 50_000)];
        for at in (start..healed).step_by(1_300_000) {
            steps.push((at, *[50_000, 50_000, 49_700, 49_900, 50_250].choose(rng).expect("not empty")));
        }
        steps.push((healed, 49_750));
        let unlucky = rng.random_range(0..counts[1].1);
        let mut faults = Vec::new();
        for _ in 0..rng.random_range(1..=7) {
            let from = rng.random_range(start..healed - SECOND);
            let length = *[30, 150, 400, 700, 2000, 5000].choose(rng).expect("not empty") * MS;
            let during = from..healed.min(from + rng.random_range(length / 2..=length));
            faults.extend(draw_faults(rng, &nodes, unlucky).into_iter().map(|fault| (during.clone(), fault)));
        }
        Self { nodes, steps, faults, healed }
    }

    pub fn frequency_mhz(&self, at: Micros) -> u16 {
        self.steps[self.steps.partition_point(|(from, _)| *from <= at) - 1].1
    }
}

fn draw_faults(rng: &mut SmallRng, nodes: &[NodeId], unlucky: u16) -> Vec<Fault> {
    let gateways: Vec<NodeId> = nodes.iter().copied().filter(|node| node.role == Role::Gateway).collect();
    let gateway = *gateways.choose(rng).expect("a cluster has gateways");
    let node = *nodes.choose(rng).expect("a cluster has nodes");
    let feeder = rng.random_range(0..FEEDER_SIZES.len() as FeederId);
    let damage = [Damage::Empty, Damage::Old, Damage::Torn, Damage::Corrupt][rng.random_range(0..4)];
    let fault = match rng.random_range(0..20) {
        0..=2 => Fault::PowerCut(node, if node.role == Role::Coordinator { damage } else { Damage::Intact }),
        3 => Fault::PowerCut(gateway, Damage::Intact),
        4 | 5 => Fault::PowerCut(Role::Gateway.node(unlucky), damage),
        6 => Fault::Blackout,
        7 | 8 => Fault::Pause(node),
        9 => Fault::Pause(Role::Controller.node(rng.random_range(0..2))),
        10..=13 => {
            let one = Some(if rng.random_ratio(1, 5) { Party::Feeder(feeder) } else { Party::Node(node) });
            let peer = *nodes.choose(rng).expect("a cluster has nodes");
            let other = [None, Some(Party::Devices), Some(Party::Role(peer.role)), Some(Party::Node(peer))];
            let other = other[rng.random_range(0..4)];
            let delay = rng.random_ratio(1, 3).then(|| rng.random_range(20 * MS..1500 * MS));
            let ways =
                [Fault::Cut { from: one, to: other, delay }, Fault::Cut { from: other, to: one, delay }];
            return ways[[0..1, 1..2, 0..2][rng.random_range(0..3)].clone()].to_vec();
        }
        14 => Fault::BadWeather(rng.random_range(1..30)),
        15 => Fault::SlowDisk(gateway.index, rng.random_range(100 * MS..1500 * MS)),
        16 => [Fault::FullDisk(gateway.index), Fault::FailingSyncs(gateway.index)][rng.random_range(0..2)],
        17 => Fault::DevicesOff(feeder),
        18 => Fault::Rate(feeder, Interval::from_bits(rng.random_range(1..4))),
        // The smallest feeder of either region, so that the liars stay a minority.
        _ => [Fault::Stuck(3 + feeder % 2), Fault::ReplayCommands(feeder)][rng.random_range(0..2)],
    };
    vec![fault]
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<String> = self.nodes.iter().map(NodeId::to_string).collect();
        writeln!(f, "{}", names.join(" "))?;
        for (during, fault) in &self.faults {
            writeln!(f, "{} to {} ms: {fault:?}", during.start / MS, during.end / MS)?;
        }
        write!(f, "steps: {:?}", self.steps.iter().map(|(at, mhz)| (at / MS, *mhz)).collect::<Vec<_>>())
    }
}
