//! Writes down the true frequency, and how many of the meters that are heard show it.

use nordlicht_wire::RegionId;

use crate::devices::{Frequency, Glide, IslandFrequency, Meters};
use crate::{MILLISECOND, Micros, Part};

/// The true frequency of a zone in one millisecond. A zone is a region, or feeders that are at times an island
/// inside one.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Truth {
    pub region: RegionId,
    pub hz: f64,
    /// Whether a ramp, swing or recording decides it.
    pub glides: bool,
    /// Whether it is an island inside its region.
    pub apart: bool,
}

impl Truth {
    /// Adds the rows for what has changed since `last`. The regions are the first zones.
    pub(super) fn write(self, zone: u16, at_us: Micros, last: Self, part: &mut Part) {
        let (Self { region, hz, .. }, island) = (self, zone);
        if zone != region {
            if self.apart != last.apart || self.apart && hz != last.hz {
                part.islands.push(IslandFrequency { at_us, island, region, hz: self.apart.then_some(hz) });
            }
            return;
        }
        if hz != last.hz {
            part.frequency.push(Frequency { at_us, region, hz });
        }
        let until_us = at_us + MILLISECOND;
        if self.glides {
            match part.glides.iter_mut().rev().find(|glide| glide.region == region).filter(|_| last.glides) {
                Some(glide) => glide.until_us = until_us,
                None => part.glides.push(Glide { region, from_us: at_us, until_us }),
            }
        }
    }
}

/// By region: the row of [`Meters`] that is being counted.
pub(super) struct Census(Vec<Meters>);

impl Census {
    pub fn new(regions: RegionId) -> Self {
        Self((0..regions).map(|region| Meters { region, ..Meters::default() }).collect())
    }

    /// A valid sample, scheduled at or after `zero`, will cross its link.
    #[inline(always)]
    pub fn heard(
        &mut self,
        region: RegionId,
        (zero, at): (Micros, Micros),
        sound: bool,
        eighths: u8,
        part: &mut Part,
    ) {
        let row = &mut self.0[usize::from(region)];
        if at >= row.from_us + Meters::STEP {
            let next = Meters { region, from_us: at - (at - zero) % Meters::STEP, ..Meters::default() };
            part.meters.extend(Some(std::mem::replace(row, next)).filter(|row| row.eighths > 0));
        }
        row.eighths += u64::from(eighths);
        row.misleading_eighths += u64::from(eighths) * u64::from(!sound);
    }

    pub fn finish(self, part: &mut Part) {
        part.meters.extend(self.0.into_iter().filter(|row| row.eighths > 0));
    }
}
