//! How a process's feeders are spread over shards and threads.

use std::cmp::Reverse;
use std::ops::Range;

use nordlicht_scenario::{Action, DeviceEffect, Feeder, Fleet, Scenario};
use nordlicht_wire::{DeviceId, FeederId};

use crate::plan::Plan;

/// What one thread carries with room for an edge, in bundled devices that report every 200 ms.
const DEVICES_PER_THREAD: f64 = 30_000.0;
/// A direct device costs as much as this many bundled ones, nearly all of it in the kernel.
const DIRECT_COST: f64 = 10.0;
/// A concentrator sends up to so many datagrams of readings in a window, and each costs what a direct device's does.
const DATAGRAMS_OF_A_CONCENTRATOR: f64 = 5.0;
/// What a flood's frame costs, as a share of a reading with its ack.
const FLOOD_COST: f64 = 0.15;
/// Smaller shards lose less to a stalled thread, but each polls its own sockets.
const MAX_SHARDS_PER_THREAD: usize = 2;
/// A feeder that costs more than this is cut into pieces, between its concentrators.
const MAX_PIECE: f64 = DEVICES_PER_THREAD / 2.0;

/// A feeder, or a part of a large one.
#[derive(Clone, Debug, PartialEq)]
pub struct Piece {
    pub feeder: FeederId,
    pub devices: Range<DeviceId>,
}

/// The threads that some feeders take while they are healthy.
#[derive(Clone, Copy, Default)]
pub struct Threads {
    pub all: usize,
    /// Those for their direct devices alone.
    pub direct: usize,
}

impl Threads {
    pub fn of(fleet: &Fleet, feeders: &[FeederId]) -> Self {
        let threads = |devices: fn(&Feeder) -> u32| {
            let each = feeders.iter().map(|&feeder| devices(&fleet.feeders[usize::from(feeder)]));
            f64::from(each.sum::<u32>()) / DEVICES_PER_THREAD
        };
        let direct = DIRECT_COST * threads(|feeder| feeder.direct);
        Self {
            all: (direct + threads(|feeder| feeder.devices - feeder.direct)) as usize,
            direct: direct as usize,
        }
    }
}

/// How many threads to use, and the pieces of each shard. Each gets a like share of every region, since an edge
/// strikes a whole one.
pub fn shards(plan: &Plan) -> (usize, Vec<Vec<Piece>>) {
    let mut pieces = pieces(plan);
    let wanted = (pieces.iter().map(|(_, cost)| cost).sum::<f64>() / DEVICES_PER_THREAD).ceil() as usize;
    // After an outage, bundled devices go direct for a while.
    let all_direct = (DIRECT_COST * plan.devices() as f64 / DEVICES_PER_THREAD) as usize + 1;
    let direct = if plan.scenario.faults.is_empty() { 0 } else { all_direct };
    let wanted = wanted.max(direct).min(pieces.len());
    let threads = wanted.min(plan.max_threads).max(1);
    let mut shards = vec![(0, Vec::new()); threads * (wanted / threads).clamp(1, MAX_SHARDS_PER_THREAD)];
    pieces.sort_by_key(|(piece, cost)| (plan.scenario.fleet.region(piece.feeder), Reverse(*cost as u64)));
    for (piece, cost) in pieces {
        let (load, pieces) = shards.iter_mut().min_by_key(|(load, _)| *load).expect("there is a shard");
        *load += cost as u64 + 1;
        pieces.push(piece);
    }
    shards.iter_mut().for_each(|(_, pieces)| pieces.sort_unstable_by_key(|piece| piece.devices.start));
    (threads, shards.into_iter().map(|(_, pieces)| pieces).collect())
}

/// Each with its cost.
fn pieces(plan: &Plan) -> Vec<(Piece, f64)> {
    let (fleet, mut pieces) = (&plan.scenario.fleet, Vec::new());
    let concentrators = fleet.concentrators();
    for &feeder in &plan.feeders {
        let (all, each) = (fleet.devices_on(feeder), cost_of_a_device(&plan.scenario, feeder));
        let (mut start, most) = (all.start, (MAX_PIECE / each).ceil() as DeviceId);
        loop {
            // A concentrator that the limit falls into stays whole, in this piece.
            let limit = all.end.min(start + most);
            let around = concentrators.get(concentrators.partition_point(|it| it.devices.end < limit));
            let end = around.filter(|it| it.devices.start < limit).map_or(limit, |it| it.devices.end);
            pieces.push((Piece { feeder, devices: start..end }, each * f64::from(end - start)));
            start = end;
            if start == all.end {
                break;
            }
        }
    }
    pieces
}

/// At the scenario's worst.
fn cost_of_a_device(scenario: &Scenario, feeder: FeederId) -> f64 {
    let (rate, flood) = worst_rate_and_flood(scenario, feeder);
    let Feeder { devices, direct, .. } = scenario.fleet.feeders[usize::from(feeder)];
    let datagrams = (DATAGRAMS_OF_A_CONCENTRATOR / f64::from(devices - direct)).min(rate);
    let bundled = rate + (DIRECT_COST - 1.0) * datagrams + FLOOD_COST * flood;
    bundled + (DIRECT_COST * (rate + flood) - bundled) * f64::from(direct) / f64::from(devices)
}

/// The most readings, and frames of a flood, that a feeder's average device sends in a window.
pub fn worst_rate_and_flood(scenario: &Scenario, feeder: FeederId) -> (f64, f64) {
    let fleet = &scenario.fleet;
    let (mut rate, mut flood) = (1.0_f64, 0.0_f64);
    for fault in &scenario.faults {
        let Action::Devices { devices, effect } = &fault.action else { continue };
        if devices.feeders.as_ref().is_some_and(|feeders| !feeders.contains(&feeder))
            || devices.regions.as_ref().is_some_and(|regions| !regions.contains(&fleet.region(feeder)))
        {
            continue;
        }
        let share = devices.count.map_or(1.0, |count| f64::from(count) / f64::from(fleet.devices)).min(1.0);
        // Which devices a node has is known only in the drill.
        let share = share / devices.node.as_ref().map_or(1.0, |_| f64::from(scenario.cluster.gateways));
        match *effect {
            DeviceEffect::Rate { interval } => rate = rate.max(share * 200.0 / f64::from(interval.ms())),
            DeviceEffect::Flood { factor } => flood = flood.max(share * factor),
            _ => {}
        }
    }
    (rate, flood)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Keys;

    fn plan(fleet: &str, max_threads: usize) -> Plan {
        let text = format!(
            "seed = 1\nduration_s = 1\nfleet = {{ {fleet} }}\n\
            cluster = {{ gateways = 2, aggregators = 1, controllers = 1, relays = 2, coordinators = 3 }}"
        );
        let scenario = Scenario::parse(&text, "fleet.toml".as_ref()).unwrap();
        Plan {
            feeders: scenario.fleet.feeder_ids().collect(),
            scenario,
            endless: false,
            index: 0,
            host: String::new(),
            max_threads,
            spare_cores: Vec::new(),
            boots_per_s: None,
            relays: Vec::new(),
            keys: Keys::default(),
            flash: Default::default(),
            record: None,
        }
    }

    #[test]
    fn feeders_too_small_to_bundle_much_get_nearly_the_threads_of_direct_devices() {
        let threads =
            |feeders| shards(&plan(&format!("devices = 12_000, feeders = {feeders}, regions = 1"), 8)).0;
        assert_eq!([threads(12), threads(2400)], [1, 4]);
    }

    #[test]
    fn a_large_feeder_is_cut_between_its_concentrators_and_spread() {
        let fleet =
            "devices = 120_001, feeders = 3, regions = 1, sizes = [{ feeders = [1], devices = 100_001 }]";
        let plan = plan(fleet, 2);
        let (concentrators, (threads, shards)) = (plan.scenario.fleet.concentrators(), shards(&plan));
        assert_eq!((threads, shards.len()), (2, 4));
        assert!(shards.iter().all(|pieces| pieces.iter().any(|piece| piece.feeder == 1)));
        let mut pieces = shards.concat();
        pieces.sort_by_key(|piece| piece.devices.start);
        assert!(pieces.iter().flat_map(|piece| piece.devices.clone()).eq(0..120_001));
        assert!(
            pieces.iter().all(|piece| concentrators.iter().any(|it| it.devices.end == piece.devices.end))
        );
    }
}
