//! Which meters the servers hear, and for how long a device may act the wrong way.

use std::collections::BTreeMap;

use nordlicht_wire::{Kind, RegionId, Seat, frames};

use crate::constants::REGIONS;
use crate::fault::Fault;
use crate::{MS, Micros};

/// A meter that is heard at all is heard again within this.
const HEARD_FOR: Micros = 250 * MS;

/// How long an order may outlast what called for it, beside the time that a meter takes to show a change.
pub const ALLOWED: Micros = 300 * MS;

#[derive(Default)]
pub struct Heard {
    /// When a running server last got a meter's value, and whether the meter was stuck.
    meters: BTreeMap<Seat, (Micros, bool)>,
    /// When stuck meters were last most of those that are heard.
    misled: BTreeMap<RegionId, Micros>,
}

impl Heard {
    pub fn on_datagram(&mut self, now: Micros, datagram: &[u8], faults: &[Fault]) {
        let values = frames(datagram).flatten().filter(|(kind, _)| !matches!(kind, Kind::Join | Kind::Batch));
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
