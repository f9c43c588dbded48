//! What the meters let a controller know, and what each device's own meter must keep it from doing.

use std::collections::BTreeMap;

use nordlicht_record::Law;
use nordlicht_scenario::MeterKind;
use nordlicht_wire::{Kind, RegionId, Seat, frames};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::plan::{Fault, REGIONS};
use crate::world::World;
use crate::{MS, Micros};

/// A meter that is heard at all is heard again within this.
const HEARD_FOR: Micros = 250 * MS;
/// How long an order may outlast what called for it, beside the time that a meter takes to show a change.
pub const ALLOWED: Micros = 300 * MS;

/// Most meters are quick in each, even in a region of 60.
pub fn draw_kinds(rng: &mut impl Rng) -> Vec<(f64, MeterKind)> {
    let alike = |step_mhz, noise_mhz, bias_mhz| {
        vec![(1.0, MeterKind { step_mhz, noise_mhz, bias_mhz, ..MeterKind::DEFAULT })]
    };
    let fleets =
        [alike(1.0, 5.0, 0.0), alike(10.0, 5.0, 10.0), alike(10.0, 0.0, 0.0), MeterKind::FIELD.to_vec()];
    fleets.choose(rng).expect("not empty").clone()
}

#[derive(Default)]
pub struct Heard {
    /// When a running server last got a meter's value, and whether the meter was stuck.
    meters: BTreeMap<Seat, (Micros, bool)>,
    /// When stuck meters were last most of those that are heard.
    misled: BTreeMap<RegionId, Micros>,
}

impl Heard {
    pub fn on_datagram(&mut self, now: Micros, datagram: &[u8], faults: &[Fault]) {
        let values = frames(datagram).flatten().filter(|(kind, _)| *kind != Kind::Join);
        for seat in values.filter_map(|(kind, frame)| kind.seat(frame)) {
            self.meters.insert(seat, (now, faults.contains(&Fault::Stuck(seat.feeder))));
        }
    }

    /// A meter that has just stuck counts as such before it is heard again.
    pub fn count(&mut self, now: Micros, faults: &[Fault]) {
        self.meters.retain(|_, (at, _)| now < *at + HEARD_FOR);
        for region in 0..REGIONS {
            let heard = self.meters.iter().filter(|(seat, _)| seat.feeder % REGIONS == region);
            let lies = heard.map(|(seat, &(_, stuck))| stuck || faults.contains(&Fault::Stuck(seat.feeder)));
            if lies.map(|lies| if lies { 1 } else { -1 }).sum::<i32>() > 0 {
                self.misled.insert(region, now);
            }
        }
    }

    /// Then no controller can know the frequency, and only [`World::demand_right_way`] holds.
    pub fn is_misled(&self, region: RegionId, now: Micros) -> bool {
        self.misled.get(&region).is_some_and(|at| now <= at + ALLOWED)
    }
}

impl World {
    /// No device with an honest meter keeps dropping a response that is right at every frequency that its meter may
    /// still show. Call it at every step.
    pub fn demand_no_needless_overruling(&mut self) {
        let now = self.network.now;
        for home in &mut self.homes {
            let since = now.saturating_sub(Micros::from(home.meter.kind.settling_ms()) * MS);
            let changes = self.plan.steps.iter().map(|(at, _)| *at).filter(|at| (since..=now).contains(at));
            let mut shown = changes.chain([since]).map(|at| self.plan.frequency_mhz(at));
            let calls_for = |mhz: u16, response: i16| {
                (0.0..=1.05)
                    .contains(&(f64::from(response) / Law::default().activation(f64::from(mhz) / 1000.0)))
            };
            let drops = home
                .order(now)
                .is_some_and(|it| it.is_overruled && shown.all(|mhz| calls_for(mhz, it.response)));
            if !drops || self.network.faults.contains(&Fault::Stuck(home.feeder)) {
                home.willing_at = now;
            }
            self.oracle.require(now - home.willing_at <= ALLOWED, now, || {
                format!(
                    "device {} keeps dropping a response that is right, on {:?}",
                    home.id, home.meter.kind
                )
            });
        }
    }

    /// No device with an honest meter keeps acting against the true frequency. Call it at every step.
    pub fn demand_right_way(&mut self) {
        let now = self.network.now;
        let right = Law::default().right_way(f64::from(self.plan.frequency_mhz(now)) / 1000.0);
        for home in &mut self.homes {
            let response = home.response(now);
            if right.contains(&response) || self.network.faults.contains(&Fault::Stuck(home.feeder)) {
                home.right_at = now;
            }
            let lasted = now - home.right_at;
            self.oracle.tally.wrong_way_us = self.oracle.tally.wrong_way_us.max(lasted);
            self.oracle.require(
                lasted <= ALLOWED + Micros::from(home.meter.kind.settling_ms()) * MS,
                now,
                || {
                    format!(
                        "device {} has acted the wrong way for {} ms, on {response}",
                        home.id,
                        lasted / MS
                    )
                },
            );
        }
    }
}
