//! Builds a shard's homes and network from the plan.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use nordlicht_core::Settings;
use nordlicht_record::{Recorder, Setup, Watched, trace_one_in};
use nordlicht_runtime::advise_huge_pages;
use nordlicht_scenario::{Draws, Fleet, Gaussian, Meter, MeterKind, Scenario};
use nordlicht_wire::{Class, DeviceId, Seat, phase_ms};

use super::boots::FirstBoots;
use super::faults::Faults;
use super::{Feeder, Shard};
use crate::clock::true_monotonic_us;
use crate::grid::{TrueGrid, law};
use crate::home::{Appliance, Factory, Home, Papers, World};
use crate::layout::{Piece, worst_rate_and_flood};
use crate::network::{Directory, Downlinks, Line, NO_CONCENTRATOR, Network, Trips, Verifier};
use crate::plan::Plan;
use crate::status::{Batteries, Status};
use crate::wheel::Wheel;

/// Left alone, a feeder carries at most this share of its limit.
const NORMAL_LOAD: f32 = 0.6;

/// A page's first touch can stall a thread for milliseconds. The allocator keeps small, medium and large blocks
/// apart, so this has some of each. An outage takes small ones, for backlogs.
fn reserve(scenario: &Scenario, pieces: &[Piece]) -> Vec<Vec<u8>> {
    let blocks = |piece: &Piece| {
        // A usual backlog starts beside its device. One of a faster device is all outside, and outgrows blocks.
        let (rate, _) = worst_rate_and_flood(scenario, piece.feeder);
        let small = if scenario.faults.is_empty() { 48 } else { (640.0 * rate) as usize - 320 };
        [small, 48, 48].map(|each| each * piece.devices.len())
    };
    let bytes = |kind: usize| pieces.iter().map(|piece| blocks(piece)[kind]).sum::<usize>();
    let sizes = [1 << 10, 32 << 10, 256 << 10].into_iter().enumerate();
    sizes.flat_map(|(kind, size)| std::iter::repeat_n(vec![1; size], bytes(kind) / size)).collect()
}

fn huge<T>(capacity: usize) -> Vec<T> {
    let mut vec = Vec::with_capacity(capacity);
    advise_huge_pages(vec.spare_capacity_mut());
    vec
}

impl Shard {
    pub fn new(
        plan: Arc<Plan>,
        number: usize,
        pieces: &[Piece],
        boot: u32,
        verifier: Arc<Verifier>,
        sockets: usize,
    ) -> anyhow::Result<Self> {
        let (scenario, fleet) = (&plan.scenario, &plan.scenario.fleet);
        let seed = Draws::new(scenario.seed, "shard").fork(plan.index.into()).bits(number as u64);
        let mut rng = Rng::with_seed(seed);
        let factory = Factory {
            keys: plan.keys.clone(),
            relays: plan.relays.clone(),
            boot,
            battery_wh: fleet.battery_wh as f32,
        };
        let count = pieces.iter().map(|piece| piece.devices.len()).sum();

        let (mut homes, mut lines, built_us) = (huge(count), huge(count), true_monotonic_us());
        let (all_concentrators, mut concentrators, mut directories) =
            (fleet.concentrators(), Vec::new(), Vec::new());
        let (mut feeders, mut seats, mut papers) = (Vec::new(), Vec::with_capacity(count), huge(count));
        for (local, piece) in (0..).zip(pieces) {
            let own =
                (0..).zip(&all_concentrators).filter(|(_, it)| piece.devices.contains(&it.devices.start));
            let (indices, runs): (Vec<usize>, Vec<_>) =
                own.map(|(index, it)| (index, it.devices.clone())).unzip();
            let devices = by_phase(fleet, piece, &runs);
            let feeder = build(scenario, (piece, local), &devices, &factory, (&mut homes, &mut papers));
            lines.extend(
                devices.iter().map(|&device| Line::new(fleet.link(device), NO_CONCENTRATOR, built_us)),
            );
            seats.extend(devices.iter().map(|&device| fleet.seat(device)));
            let mut first = feeder.directory.homes.start;
            for run in runs {
                let behind = first..first + run.len() as u32;
                behind.clone().for_each(|home| lines[home as usize].concentrator = directories.len() as u16);
                first = behind.end;
                directories.push(feeder.directory.part(behind));
            }
            concentrators.extend(indices);
            feeders.push(feeder);
        }
        let mut batteries = vec![Batteries::default(); scenario.grid.zones()];
        for home in homes.iter().filter(|home| home.household.appliance.class == Class::Battery) {
            batteries[usize::from(home.household.zone)].count += 1;
        }

        let mut trips = Trips::new(rng.fork(), fleet.duplicate, fleet.reorder);
        let name = format!("{}-{number}", plan.index);
        let recorder = plan.record.is_some().then(|| {
            let mut trip_us =
                |line: &Line| std::iter::repeat_with(|| trips.delay_us(line.link)).flatten().next();
            let watched = |(home, (seat, line)): (u32, _)| Watched {
                seat,
                zone: homes[home as usize].household.zone,
                trip_us: trip_us(line).unwrap_or(0) as u32,
                settling_ms: fleet.meters[usize::from(homes[home as usize].household.meter_kind)]
                    .1
                    .settling_ms(),
            };
            let mut recorder = Recorder::new(Setup {
                name: name.clone(),
                host: plan.host.clone(),
                seed: scenario.seed,
                regions: fleet.regions,
                trace_one_in: trace_one_in(fleet.devices.into(), scenario.duration_s),
                keeps_frequency: plan.feeders.contains(&0) && number == 0,
                zones: scenario.grid.zones(),
                meter_delay_us: 1000 * i64::from(MeterKind::median_delay_ms(&fleet.meters)),
                devices: (0..).zip(seats.into_iter().zip(&lines)).map(watched).collect(),
            });
            (0..fleet.regions).for_each(|region| recorder.set_law(region, law(scenario, region)));
            recorder
        });
        let whole: Vec<_> = feeders.iter().map(|feeder| feeder.directory.clone()).collect();
        let groups = (&whole[..], directories);
        let network = Network::open(built_us, lines, trips, groups, &plan, sockets)?;
        let world = World {
            network,
            grid: TrueGrid::new(scenario, plan.endless),
            recorder,
            status: Status { batteries, ..Status::default() },
            factory,
            papers,
            verifier,
            rng,
            gaussian: Gaussian::shared(),
            alarms: Wheel::new(built_us).with_room(2 * count, (0, 0)),
            deferred: VecDeque::new(),
            unseated: 0,
            sample_until_us: u64::MAX,
            overload_w: vec![0.0; feeders.len()],
            #[cfg(test)]
            wakes_all_fully: false,
            #[cfg(test)]
            keeps_voters_awake: false,
            #[cfg(test)]
            applied_in_series: Some(0),
        };

        let now_us = true_monotonic_us();
        let boots = Wheel::new(now_us);
        let (down, faults) = (Downlinks::new(now_us, count), Faults::default());
        let (waking, reserve) = (Vec::new(), reserve(scenario, pieces));
        Ok(Self {
            plan,
            name,
            homes,
            world,
            down,
            feeders,
            concentrators,
            first_boots: FirstBoots::default(),
            boots,
            faults,
            napping: Vec::new(),
            waking,
            reserve,
        })
    }

    /// Spreads the first boots out from now.
    pub(super) fn schedule_boots(&mut self) {
        self.reserve = Vec::new();
        self.first_boots =
            FirstBoots::new(&self.plan, self.homes.len(), true_monotonic_us(), &mut self.world.rng);
    }
}

/// A piece's devices in the order of their homes: by concentrator (`runs`), by kind of link, and by when
/// they sample.
///
/// Sampling then walks through memory, and the devices that a command reaches at one time lie close together.
fn by_phase(
    fleet: &Fleet,
    &Piece { feeder, ref devices }: &Piece,
    runs: &[Range<DeviceId>],
) -> Vec<DeviceId> {
    let all = fleet.devices_on(feeder);
    let mut devices: Vec<_> = devices.clone().collect();
    devices.sort_by_cached_key(|&device| {
        let phase_ms = phase_ms(Seat { feeder, index: device - all.start });
        (runs.partition_point(|run| run.end <= device), fleet.link(device) as u8, phase_ms)
    });
    devices
}

/// Adds the homes of a piece, which has the number `local` in the shard.
fn build(
    Scenario { fleet, grid, .. }: &Scenario,
    (piece, local): (&Piece, u16),
    devices: &[DeviceId],
    factory: &Factory,
    (homes, papers): (&mut Vec<Home>, &mut Vec<Papers>),
) -> Feeder {
    let (all, first, draws) =
        (fleet.devices_on(piece.feeder), homes.len(), Draws::new(fleet.seed, "appliance"));
    let appliance =
        |id: DeviceId| Appliance::new(fleet.class(id), &mut Rng::with_seed(draws.bits(id.into())));
    let charges = Draws::new(fleet.seed, "charge");
    let charge = |id: DeviceId| 4 + charges.below(id.into(), 8) as u8;
    let meter =
        |id: DeviceId| (Meter::kind_drawn(&fleet.meters, fleet.seed, id.into()) as u8, fleet.meter(id).draws);
    let limit_w = Settings::DEFAULT_LIMIT_W_PER_DEVICE as f32 * all.len() as f32;
    let load_w = all.clone().map(|id| f64::from(appliance(id).schedule_w)).sum::<f64>() as f32;
    let (share, mut by_seat) = ((NORMAL_LOAD * limit_w / load_w.abs()).min(1.0), vec![u32::MAX; all.len()]);
    let zone = grid.zone(piece.feeder);
    for &id in devices {
        by_seat[(id - all.start) as usize] = homes.len() as u32;
        let (mut home, own) = Home::new(
            fleet.id(id),
            (piece.feeder, local),
            zone,
            (appliance(id), charge(id)),
            meter(id),
            factory,
        );
        home.household.appliance.scale(share);
        homes.push(home);
        papers.push(own);
    }
    let directory = Directory::new(first as u32..homes.len() as u32, fleet, piece.feeder, by_seat.into());
    Feeder { devices: piece.devices.clone(), directory, limit_w, normal_w: load_w * share }
}
