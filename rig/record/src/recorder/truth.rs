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

/// By region and by [`Meters::STEP`] from time 0: the eighths that are heard, and the misleading ones.
pub(super) struct Census(Vec<Vec<[u32; 2]>>);

impl Census {
    pub fn new(regions: RegionId) -> Self {
        Self(vec![Vec::new(); regions.into()])
    }

    /// Valid samples of the step with this number will cross their links.
    #[inline]
    pub fn heard(&mut self, region: RegionId, step: usize, [eighths, misleading]: [u32; 2]) {
        let steps = &mut self.0[usize::from(region)];
        if step >= steps.len() {
            steps.resize(step + 1, [0; 2]);
        }
        steps[step][0] += eighths;
        steps[step][1] += misleading;
    }

    pub fn finish(self, zero: Micros, part: &mut Part) {
        for (region, steps) in (0..).zip(self.0) {
            let used = (0..).zip(steps).filter(|(_, [eighths, _])| *eighths > 0);
            part.meters.extend(used.map(|(step, [eighths, misleading])| Meters {
                region,
                from_us: zero + step * Meters::STEP,
                eighths: eighths.into(),
                misleading_eighths: misleading.into(),
            }));
        }
    }
}
