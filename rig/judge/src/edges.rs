//! Scores the loop: how long owed devices took to answer each edge.

use std::collections::BTreeMap;

use nordlicht_record::devices::{Answer, Response, Trip};
use nordlicht_record::{Micros, Part, Record};
use nordlicht_wire::{FeederId, RegionId};

use crate::health::Health;
use crate::leases::{Leases, TAKEOVER};
use crate::percentile::Times;
use crate::report::DEADLINE;
use crate::spans::NEVER;
use crate::{Edge, Figure};

/// An edge that was left out, in some or all of its regions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unscored {
    pub at: Micros,
    pub regions: Vec<RegionId>,
    pub reason: &'static str,
}

/// One region's share of an edge, over all parts.
#[derive(Default)]
struct Observed<'a> {
    first_sample: Option<Micros>,
    first_arrival: Option<Micros>,
    /// Each with the time of its step.
    responses: Vec<(Micros, &'a Response)>,
    trips: Vec<&'a Trip>,
}

/// A region's share that counts, with when its clock starts.
struct Timed<'a> {
    observed: &'a Observed<'a>,
    raw_start: Micros,
    start: Micros,
}

/// Names an edge by its time, which hosts may round differently.
pub fn moment(at: Micros) -> Micros {
    (at + 5).div_euclid(10) * 10
}

pub fn score(record: &Record, health: &Health, leases: &Leases) -> (Vec<Edge>, Vec<Unscored>) {
    score_parts(record, health, leases, |_, _| true)
}

/// The edges over the simulator's threads that were on time for each, where those have nine tenths of the fleet.
/// A void drill shows these beside its verdict, which they never change.
pub fn score_punctual(record: &Record, health: &Health, leases: &Leases) -> Vec<Edge> {
    let is_punctual = |part: &Part, at: Micros| {
        part.summary.late_stretches.iter().all(|&(from, until)| until < at || from > at + DEADLINE)
    };
    let fleet: u64 = record.parts.iter().map(|part| part.summary.devices).sum();
    let punctual_devices = |at| -> u64 {
        record.parts.iter().filter(|part| is_punctual(part, at)).map(|part| part.summary.devices).sum()
    };
    let (mut edges, _) = score_parts(record, health, leases, is_punctual);
    edges.retain(|edge| punctual_devices((edge.at * 1e6).round() as Micros) * 10 >= fleet * 9);
    edges
}

/// `counts` says whether a part's answers to the edge at some time are scored.
fn score_parts(
    record: &Record,
    health: &Health,
    leases: &Leases,
    counts: impl Fn(&Part, Micros) -> bool,
) -> (Vec<Edge>, Vec<Unscored>) {
    let observed = observe(record, counts);
    let (mut edges, mut unscored) = (Vec::new(), Vec::new());
    for (&at, regions) in &observed {
        let mut timed = Vec::new();
        let mut left_out: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&region, share) in regions {
            let next = observed.range(at + 1..).find(|(_, regions)| regions.contains_key(&region));
            let over = next.map_or(NEVER, |(at, _)| *at).min(record.run.duration_us());
            match start_clock(share, region, (at, over), health, leases) {
                Ok(share) => timed.push(share),
                Err(reason) => left_out.entry(reason).or_default().push(region),
            }
        }
        edges.extend(measure(at, &timed));
        unscored.extend(left_out.into_iter().map(|(reason, regions)| Unscored { at, regions, reason }));
    }
    (edges, unscored)
}

fn observe(
    record: &Record,
    counts: impl Fn(&Part, Micros) -> bool,
) -> BTreeMap<Micros, BTreeMap<RegionId, Observed<'_>>> {
    let earlier = |a: Option<Micros>, b: Option<Micros>| a.into_iter().chain(b).min();
    let mut edges: BTreeMap<_, BTreeMap<_, Observed>> = BTreeMap::new();
    for part in &record.parts {
        let mut shares: Vec<Observed> = part.steps.iter().map(|_| Observed::default()).collect();
        for row in &part.responses {
            shares[row.step as usize].responses.push((part.steps[row.step as usize].at_us, row));
        }
        part.trips.iter().for_each(|row| shares[row.step as usize].trips.push(row));
        for (step, share) in part.steps.iter().zip(shares) {
            let is_edge = record.run.law(step.region).is_edge(step.before_hz, step.after_hz);
            if is_edge && step.at_us < record.run.duration_us() {
                let all = edges.entry(moment(step.at_us)).or_default().entry(step.region).or_default();
                all.first_sample = earlier(all.first_sample, step.first_sample_us);
                all.first_arrival = earlier(all.first_arrival, step.first_arrival_us);
                if counts(part, moment(step.at_us)) {
                    all.responses.extend(share.responses);
                    all.trips.extend(share.trips);
                }
            }
        }
    }
    edges
}

/// Applies the allowances to an edge that lasts from `at` until `over`, or says why it isn't scored.
fn start_clock<'a>(
    observed: &'a Observed<'a>,
    region: RegionId,
    (at, over): (Micros, Micros),
    health: &Health,
    leases: &Leases,
) -> Result<Timed<'a>, &'static str> {
    let raw_start =
        observed.first_sample.filter(|first| *first < over).ok_or("no honest meter sampled it")?;
    let faults = leases.controller_faults(region, health);
    let mut start = raw_start;
    // A fault counts if it strikes before the command is due, and one allowance can run into another.
    loop {
        let due = start + DEADLINE;
        let takeovers =
            faults.iter().filter(|(fault, _)| fault.at_us <= due).map(|(fault, _)| fault.at_us + TAKEOVER);
        let majority_back = health.no_majority.touching(start, due).map(|(_, until)| until);
        match takeovers.chain(majority_back).max() {
            Some(later) if later > start => start = later,
            _ => break,
        }
    }
    let due = start + DEADLINE;
    if health.short.touches(at, due.min(over.max(raw_start + DEADLINE))) {
        return Err("the scenario left too few nodes");
    }
    if health.restored.contains(due) {
        return Err("a restore had stopped control");
    }
    if start >= over {
        return Err("it was over before a controller had to be back");
    }
    if health.hidden(region).touches(start, due) {
        return Err("the scenario cut all of the region's readings");
    }
    let timed = Timed { observed, raw_start, start };
    if latencies(&timed, start).all(|(_, _, devices)| devices == 0) {
        return Err("no device was owed a command");
    }
    Ok(timed)
}

/// (feeder, latency, devices) of the owed, for a clock that starts at `start`.
fn latencies<'a>(
    timed: &Timed<'a>,
    start: Micros,
) -> impl Iterator<Item = (Option<FeederId>, Micros, u64)> + use<'a> {
    timed.observed.responses.iter().filter_map(move |&(at, row)| {
        let latency = (at + row.after_us - start).max(0);
        match row.answer {
            Answer::Applied => Some((row.feeder, latency, row.devices)),
            Answer::Excused if latency <= DEADLINE => None,
            Answer::Excused | Answer::Missed => Some((row.feeder, Micros::MAX, row.devices)),
        }
    })
}

fn of_region<'a>(timed: &Timed<'a>, start: Micros) -> impl Iterator<Item = (Micros, u64)> + use<'a> {
    latencies(timed, start).filter(|row| row.0.is_none()).map(|(_, latency, devices)| (latency, devices))
}

fn floors<'a>(timed: &Timed<'a>) -> impl Iterator<Item = (Micros, u64)> + use<'a> {
    let up = timed.observed.first_arrival.map_or(Micros::MAX, |arrival| arrival - timed.raw_start);
    timed.observed.trips.iter().map(move |trip| (up.saturating_add(trip.trip_us), trip.devices))
}

fn measure(at: Micros, regions: &[Timed]) -> Option<Edge> {
    let times: Times = regions.iter().flat_map(|timed| of_region(timed, timed.start)).collect();
    let raw: Times = regions.iter().flat_map(|timed| of_region(timed, timed.raw_start)).collect();
    let floor: Times = regions.iter().flat_map(floors).collect();
    let by_region =
        regions.iter().map(|timed| of_region(timed, timed.start).collect::<Times>().percentile(99));
    let mut by_feeder: BTreeMap<FeederId, (u64, u64)> = BTreeMap::new();
    for (feeder, latency, devices) in regions.iter().flat_map(|timed| latencies(timed, timed.start)) {
        if let Some(feeder) = feeder {
            let (on_time, owed) = by_feeder.entry(feeder).or_default();
            *on_time += if latency <= DEADLINE { devices } else { 0 };
            *owed += devices;
        }
    }
    let shares = by_feeder.values().map(|&(on_time, owed)| on_time as f64 / owed as f64);
    Some(Edge {
        at: at as f64 / 1e6,
        owed: times.count(),
        missed: times.count() - times.within(Micros::MAX - 1),
        p50_ms: Figure::ms(times.percentile(50)?),
        p99_ms: Figure::ms(times.percentile(99)?),
        p999_ms: Figure::ms(times.permille(999)?),
        raw_p99_ms: Figure::ms(raw.percentile(99)?),
        floor_p99_ms: Figure::ms(floor.percentile(99)?),
        worst_region_p99_ms: Figure::ms(by_region.max()??),
        worst_feeder_on_time: shares.fold(1.0, f64::min),
    })
}
