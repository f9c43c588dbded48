//! How much of their time owed devices spend on an activation that the law gives.

use std::collections::BTreeMap;

use nordlicht_record::{Law, MILLISECOND, Micros, Record};
use nordlicht_wire::RegionId;
use rayon::prelude::*;

use crate::frequency::TrueFrequency;

const MEMORY: Micros = 150 * MILLISECOND;
const TOLERANCE_HZ: f64 = 0.010;
pub const STEP: Micros = 2 * MILLISECOND;

/// The owed devices over a stretch of time, each figure summed over its steps.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Following {
    pub owed: f64,
    pub tracking: f64,
    pub in_default: f64,
    /// The activation that they follow, and that the law asks of them, in thousandths.
    pub activation: f64,
    pub asked: f64,
}

impl std::ops::AddAssign for Following {
    fn add_assign(&mut self, other: Self) {
        self.owed += other.owed;
        self.tracking += other.tracking;
        self.in_default += other.in_default;
        self.activation += other.activation;
        self.asked += other.asked;
    }
}

/// The whole fleet, over `stretches` equal parts of the scenario.
pub fn follow(record: &Record, truth: &TrueFrequency, stretches: usize) -> Vec<Following> {
    let regions = (0..record.run.regions).into_par_iter();
    let regions: Vec<_> = regions.map(|region| follow_region(record, truth, region, stretches)).collect();
    let mut fleet = vec![Following::default(); stretches];
    for region in regions {
        fleet.iter_mut().zip(region).for_each(|(all, one)| *all += one);
    }
    fleet
}

pub fn share(stretches: &[Following]) -> Option<f64> {
    let owed: f64 = stretches.iter().map(|stretch| stretch.owed).sum();
    (owed > 0.0).then(|| stretches.iter().map(|stretch| stretch.tracking).sum::<f64>() / owed)
}

/// Every [`STEP`] of the scenario: how many of the region's owed devices have applied each activation, or are in
/// their default.
pub fn followers(
    record: &Record,
    region: RegionId,
    mut visit: impl FnMut(Micros, &BTreeMap<Option<i16>, i64>),
) {
    let shifts = record.parts.iter().flat_map(|part| &part.shifts);
    let mut shifts: Vec<_> = shifts.filter(|shift| shift.region == region).collect();
    shifts.sort_by_key(|shift| shift.at_us);
    let mut shifts = shifts.into_iter().peekable();
    let mut devices_on = BTreeMap::new();
    for now in (0..record.run.duration_us()).step_by(STEP as usize) {
        while let Some(shift) = shifts.next_if(|shift| shift.at_us <= now) {
            *devices_on.entry(shift.activation).or_default() += shift.change;
        }
        devices_on.retain(|_, devices| *devices != 0);
        visit(now, &devices_on);
    }
}

fn follow_region(
    record: &Record,
    truth: &TrueFrequency,
    region: RegionId,
    stretches: usize,
) -> Vec<Following> {
    let mut result = vec![Following::default(); stretches];
    let (duration, law) = (record.run.duration_us(), record.run.law(region));
    followers(record, region, |now, devices_on| {
        let recent = truth.between(region, now - MEMORY, now);
        let asked = recent.clone().next().map_or(0.0, |hz| law.activation(hz));
        for (&activation, &devices) in devices_on {
            let devices = devices as f64;
            let tracks =
                activation.is_some_and(|activation| recent.clone().any(|hz| gives(law, hz, activation)));
            result[(now * stretches as Micros / duration) as usize] += Following {
                owed: devices,
                tracking: if tracks { devices } else { 0.0 },
                in_default: if activation.is_none() { devices } else { 0.0 },
                activation: devices * f64::from(activation.unwrap_or(0)),
                asked: devices * asked,
            };
        }
    });
    result
}

/// Commands carry whole thousandths, so the bounds are rounded outwards.
fn gives(law: Law, hz: f64, activation: i16) -> bool {
    let (least, most) = (law.activation(hz + TOLERANCE_HZ), law.activation(hz - TOLERANCE_HZ));
    (least.floor()..=most.ceil()).contains(&activation.into())
}
