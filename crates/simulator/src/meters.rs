//! The meters of a shard's homes.

use nordlicht_scenario::{Draws, Fleet, Meter, MeterKind};

pub struct Meters {
    kinds: Vec<MeterKind>,
    draws: Draws,
    /// By home: its device's number in the fleet, and its kind.
    homes: Vec<(u32, u8)>,
}

impl Meters {
    pub fn new(fleet: &Fleet, devices: impl Iterator<Item = u32>) -> Self {
        let kind = |device: u32| Meter::kind_drawn(&fleet.meters, fleet.seed, device.into()) as u8;
        Self {
            kinds: fleet.meters.iter().map(|kind| kind.1).collect(),
            draws: Meter::draws(fleet.seed),
            homes: devices.map(|device| (device, kind(device))).collect(),
        }
    }

    /// The same as [`Fleet::meter`].
    #[inline(always)]
    pub fn of(&self, home: u32) -> Meter {
        let (device, kind) = self.homes[home as usize];
        Meter { kind: self.kinds[usize::from(kind)], draws: self.draws.fork(device.into()) }
    }
}
