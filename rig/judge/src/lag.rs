//! Scores the loop while the frequency glides: how old the frequency is that each owed device's activation answers.

use std::collections::BTreeMap;

use nordlicht_record::{Law, MILLISECOND, Micros, Record, SECOND};
use nordlicht_wire::RegionId;
use rayon::prelude::*;

use crate::frequency::TrueFrequency;
use crate::health::Health;
use crate::leases::{Leases, TAKEOVER};
use crate::percentile::Times;
use crate::report::DEADLINE;
use crate::spans::Spans;
use crate::tracking::{STEP, followers};

const TOLERANCE_HZ: f64 = 0.005;
/// An activation that the law has not asked for in this long counts as one that it never did.
const MEMORY: Micros = 10 * SECOND;
const LEAST_METERS: u64 = 1000;

/// The lags of owed device-time, or none if nothing glided.
pub fn score(record: &Record, health: &Health, leases: &Leases, truth: &TrueFrequency) -> Times {
    let meters = |region| {
        let feeders = record.run.feeders.iter().filter(move |feeder| feeder.region == region);
        feeders.map(|feeder| u64::from(feeder.devices)).sum::<u64>()
    };
    let regions = (0..record.run.regions).into_par_iter().filter(|&region| meters(region) >= LEAST_METERS);
    let lags = regions.map(|region| of_region(record, region, &allowances(region, health, leases), truth));
    lags.collect::<Vec<_>>().into_iter().flatten().collect()
}

/// When an edge's clock would not run.
fn allowances(region: RegionId, health: &Health, leases: &Leases) -> Spans {
    let faults = leases.controller_faults(region, health);
    let takeovers: Spans = faults.iter().map(|(fault, _)| (fault.at_us, fault.at_us + TAKEOVER)).collect();
    takeovers.or(&health.no_majority).or(&health.short).or(&health.restored).or(&health.hidden(region))
}

fn of_region(
    record: &Record,
    region: RegionId,
    allowed: &Spans,
    truth: &TrueFrequency,
) -> BTreeMap<Micros, u64> {
    let glides = record.parts.iter().flat_map(|part| &part.glides).filter(|glide| glide.region == region);
    let glides: Spans = glides.map(|glide| (glide.from_us, glide.until_us)).collect();
    let (law, meter_delay) = (record.run.law(region), crate::meters::delay(record));
    let asked = |at| law.activation(truth.at(region, at));
    let mut lags = BTreeMap::new();
    followers(record, region, |now, devices_on| {
        let gliding = glides.contains(now) && glides.contains(now - STEP) && asked(now) != asked(now - STEP);
        if !gliding || allowed.contains(now) {
            return;
        }
        // As at an edge, the clock starts no earlier than the end of an allowance. One that has only just
        // ended can't have made a device late yet.
        let resumed = allowed.iter().map(|span| span.1).take_while(|&until| until <= now).last();
        let most = resumed.map(|at| now - at).filter(|&since| since <= DEADLINE).unwrap_or(Micros::MAX);
        for (activation, &devices) in devices_on {
            let age = activation.and_then(|activation| age(law, activation, truth.before(region, now), now));
            let lag = age.map_or(Micros::MAX, |age| (age - meter_delay).max(0)).min(most);
            *lags.entry(lag).or_default() += devices.max(0) as u64;
        }
    });
    lags
}

/// How long ago the law last asked for `activation`. `past` is the frequency's rows, the newest first. A jump passes
/// through every value between its ends.
fn age(law: Law, activation: i16, past: impl Iterator<Item = (Micros, f64)>, now: Micros) -> Option<Micros> {
    let (mut low, mut high, mut until) = (f64::MAX, f64::MIN, now);
    for (from, hz) in past {
        (low, high) = (low.min(hz), high.max(hz));
        let (least, most) = (law.activation(high + TOLERANCE_HZ), law.activation(low - TOLERANCE_HZ));
        if (least.floor()..=most.ceil()).contains(&activation.into()) {
            return Some((now - until + MILLISECOND - 1) / MILLISECOND * MILLISECOND);
        }
        until = from;
        if now - until > MEMORY {
            break;
        }
    }
    None
}
