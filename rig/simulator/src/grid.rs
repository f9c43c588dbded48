//! The scenario's clock and true frequency, as one shard sees them.

use std::ops::RangeInclusive;

use nordlicht_record::{Law, Truth};
use nordlicht_scenario::{Draws, Gaussian, Grid, Meter, MeterKind, NOMINAL_HZ, Scenario, Shape, Step, Zone};
use nordlicht_wire::RegionId;

/// A device that is late still takes the samples of this many milliseconds back.
const CATCH_UP_MS: usize = 2000;

/// A zone's latest milliseconds: for each, the sum since time 0 of the frequency above 50 Hz, in microhertz.
/// Any mean is then one subtraction.
#[derive(Clone)]
struct Past {
    /// A ring, whose length is a power of two.
    sums: Vec<i64>,
    /// The first millisecond that it does not hold yet.
    next_ms: i64,
    /// The last one's frequency, and since which it has been that.
    last_hz: f64,
    level_from_ms: i64,
}

impl Past {
    #[inline(always)]
    fn sum(&self, ms: i64) -> i64 {
        if ms < 0 { 0 } else { self.sums[ms as usize & (self.sums.len() - 1)] }
    }

    /// It must hold both milliseconds.
    #[inline(always)]
    fn mean_hz(&self, first_ms: i64, last_ms: i64) -> f64 {
        NOMINAL_HZ
            + (self.sum(last_ms) - self.sum(first_ms - 1)) as f64 / (1e6 * (last_ms - first_ms + 1) as f64)
    }
}

pub fn law(scenario: &Scenario, region: RegionId) -> Law {
    let nordlicht_scenario::Law { deadband_mhz, full_mhz } = scenario.grid.law(region);
    Law { deadband_mhz, full_mhz }
}

/// Some milliseconds of a zone. It holds only until the grid is next used for a later time.
pub struct Stretch {
    zone: Zone,
    /// The start of the first, modulo 2^64, and its number.
    first_us: u64,
    first_ms: i64,
    /// As in [`Past`].
    level_from_ms: i64,
    last_hz: f64,
}

pub struct Shown {
    /// The true frequency, which holds still within each millisecond, and what the meter shows.
    pub hz: f32,
    pub mhz: u16,
    /// The sample's own random bits, less those that the meter has used.
    pub random: u64,
}

pub struct TrueGrid {
    grid: Grid,
    meters: Vec<MeterKind>,
    duration_us: u64,
    endless: bool,
    pub has_island: bool,
    /// `u64::MAX` until the scenario starts.
    pub zero_us: u64,
    steps: Vec<Step>,
    /// How many steps and milliseconds have been handed out.
    steps_taken: u64,
    ms_taken: u64,
    /// By grid entry.
    islands: Vec<Option<f64>>,
    /// By zone.
    past: Vec<Past>,
    /// By zone: how long after accepting a command a device acts on it.
    extra_delay_us: Vec<u64>,
}

impl TrueGrid {
    pub fn new(scenario: &Scenario, endless: bool) -> Self {
        let zones = scenario.grid.zones();
        let settling_ms = scenario.fleet.meters.iter().map(|kind| kind.1.settling_ms() as usize).max();
        let kept_ms = (settling_ms.unwrap_or(0) + CATCH_UP_MS).next_power_of_two();
        Self {
            grid: scenario.grid.clone(),
            duration_us: ((scenario.duration_s * 1e6).round() as u64).max(1),
            meters: scenario.fleet.meters.iter().map(|&(_, kind)| kind).collect(),
            endless,
            has_island: scenario.grid.entries.iter().any(|entry| matches!(entry.shape, Shape::Island { .. })),
            zero_us: u64::MAX,
            steps: scenario.grid.steps(scenario.duration_s),
            steps_taken: 0,
            ms_taken: 0,
            islands: vec![None; scenario.grid.entries.len()],
            past: vec![
                Past {
                    sums: vec![0; kept_ms],
                    next_ms: 0,
                    last_hz: NOMINAL_HZ,
                    level_from_ms: i64::MIN
                };
                zones
            ],
            extra_delay_us: vec![0; zones],
        }
    }

    /// When the scenario ends.
    pub fn end_us(&self) -> u64 {
        if self.endless { u64::MAX } else { self.zero_us.saturating_add(self.duration_us) }
    }

    pub fn set_island(&mut self, entry: usize, hz: f64) {
        if let Some(island) = self.islands.get_mut(entry) {
            *island = Some(hz);
        }
    }

    /// Works out beforehand what samples of a zone at these times share.
    #[inline(always)]
    pub fn stretch(&mut self, zone: Zone, times_us: RangeInclusive<u64>) -> Stretch {
        let (first_ms, last_ms) = (self.ms_of(*times_us.start()), self.ms_of(*times_us.end()));
        if last_ms >= self.past[usize::from(zone)].next_ms {
            self.extend(zone, last_ms);
        }
        let Past { level_from_ms, last_hz, .. } = self.past[usize::from(zone)];
        let first_us = self.zero_us.min(1 << 60).wrapping_add_signed(1000 * first_ms);
        Stretch { zone, first_us, first_ms, level_from_ms, last_hz }
    }

    /// `at_us` is one of the stretch's times.
    #[inline(always)]
    pub fn measure(
        &mut self,
        stretch: &Stretch,
        at_us: u64,
        (kind, draws): (u8, Draws),
        gaussian: &Gaussian,
    ) -> Shown {
        let meter = Meter { kind: self.meters[usize::from(kind)], draws };
        let ms = stretch.first_ms + i64::from(at_us.wrapping_sub(stretch.first_us) as u32 / 1000);
        let random = meter.random(ms);
        let (hz, mhz) = if meter.kind.settling_ms() == 0 {
            let hz = if ms >= stretch.level_from_ms {
                stretch.last_hz
            } else {
                self.past[usize::from(stretch.zone)].mean_hz(ms, ms)
            };
            (hz, meter.show_with(gaussian.draw(random), hz))
        } else {
            self.measure_span(stretch.zone, ms, (kind, draws))
        };
        Shown { hz: hz as f32, mhz, random: random >> 12 }
    }

    /// For a meter that averages or holds.
    #[cold]
    #[inline(never)]
    fn measure_span(&mut self, zone: Zone, ms: i64, (kind, draws): (u8, Draws)) -> (f64, u16) {
        let meter = Meter { kind: self.meters[usize::from(kind)], draws };
        let (span, past) = (meter.span(ms), &self.past[usize::from(zone)]);
        let (hz, mean_hz) = if past.level_from_ms <= *span.start() {
            (past.last_hz, past.last_hz)
        } else {
            (self.mean_hz(zone, ms, ms), self.mean_hz(zone, *span.start(), *span.end()))
        };
        (hz, meter.show(*span.end(), mean_hz))
    }

    /// What [`Self::measure`] will show, to within a rounding, unless the meter averages. No island may decide the frequency.
    pub fn foresee_mhz(&self, zone: Zone, at_us: u64, (kind, draws): (u8, Draws)) -> Option<u16> {
        let meter = Meter { kind: self.meters[usize::from(kind)], draws };
        let hz = |ms: i64| u64::try_from(ms).map_or(NOMINAL_HZ, |ms| self.grid.hz(zone, self.seconds(ms)));
        (meter.kind.average_ms <= 1).then(|| meter.read(self.ms_of(at_us), hz))
    }

    /// The scenario's millisecond. Until time 0 is known, that lies far ahead.
    #[inline(always)]
    fn ms_of(&self, at_us: u64) -> i64 {
        const BIAS_MS: u64 = 1 << 51;
        ((at_us + 1000 * BIAS_MS - self.zero_us.min(1 << 60)) / 1000) as i64 - BIAS_MS as i64
    }

    #[inline(never)]
    fn mean_hz(&mut self, zone: Zone, first_ms: i64, last_ms: i64) -> f64 {
        if last_ms >= self.past[usize::from(zone)].next_ms {
            self.extend(zone, last_ms);
        }
        self.past[usize::from(zone)].mean_hz(first_ms, last_ms)
    }

    #[inline(never)]
    fn extend(&mut self, zone: Zone, last_ms: i64) {
        let Past { ref sums, next_ms, .. } = self.past[usize::from(zone)];
        let kept = sums.len();
        for ms in next_ms.max(last_ms - kept as i64)..=last_ms {
            let t = self.seconds(ms as u64);
            let island = self.grid.deciding(zone, t).and_then(|entry| self.islands[entry]);
            let above = (island.unwrap_or_else(|| self.grid.hz(zone, t)) - NOMINAL_HZ) * 1e6;
            let past = &mut self.past[usize::from(zone)];
            (past.sums[ms as usize % kept], past.next_ms) = (past.sum(ms - 1) + above.round() as i64, ms + 1);
            let hz = NOMINAL_HZ + above.round() / 1e6;
            if hz != past.last_hz {
                (past.last_hz, past.level_from_ms) = (hz, ms);
            }
        }
    }

    pub fn region(&self, zone: Zone) -> RegionId {
        self.grid.region(zone)
    }

    #[inline]
    pub fn extra_delay_us(&self, zone: Zone) -> u64 {
        self.extra_delay_us[usize::from(zone)]
    }

    /// The next step that is due, with its time.
    pub fn take_step(&mut self, now_us: u64) -> Option<(u64, Step)> {
        self.step(self.steps_taken).filter(|&(at_us, _)| at_us <= now_us).inspect(|_| self.steps_taken += 1)
    }

    fn step(&self, number: u64) -> Option<(u64, Step)> {
        let round =
            number.checked_div(self.steps.len() as u64).filter(|&round| self.endless || round == 0)?;
        let step = self.steps[number as usize % self.steps.len()];
        Some((self.zero_us.saturating_add(round * self.duration_us + (step.at * 1e6).round() as u64), step))
    }

    /// Moves on by one millisecond of the scenario, if that is due. Returns its time, and fills in `zones`.
    pub fn take_ms(&mut self, now_us: u64, zones: &mut Vec<Truth>) -> Option<u64> {
        let (ms, at_us) = (self.ms_taken, self.zero_us.saturating_add(self.ms_taken * 1000));
        if at_us > now_us.min(self.end_us()) {
            return None;
        }
        self.ms_taken += 1;
        zones.clear();
        for zone in 0..self.past.len() as Zone {
            let (t, hz) = (self.seconds(ms), self.mean_hz(zone, ms as i64, ms as i64));
            let shape = self.grid.deciding(zone, t).map(|entry| &self.grid.entries[entry].shape);
            let glides =
                matches!(shape, Some(Shape::Ramp { .. } | Shape::Swing { .. } | Shape::Recording(_)));
            zones.push(Truth {
                region: self.grid.region(zone),
                hz,
                glides,
                apart: self.grid.is_apart(zone, t),
            });
            self.extra_delay_us[usize::from(zone)] = match shape {
                Some(Shape::Island { extra_delay_ms, .. }) => (extra_delay_ms * 1000.0) as u64,
                _ => 0,
            };
        }
        Some(at_us)
    }

    fn seconds(&self, ms: u64) -> f64 {
        (if self.endless { ms * 1000 % self.duration_us } else { ms * 1000 }) as f64 / 1e6
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stretch_shows_what_each_meter_reads_even_just_after_the_machine_has_started() {
        let text = "seed = 1\nduration_s = 9\n[cluster]\ngateways = 2\naggregators = 1\ncontrollers = 1\nrelays = 1\n\
            coordinators = 1\n[fleet]\ndevices = 9\nfeeders = 1\nregions = 1\n[[grid]]\nat = 1.0\nuntil = 1.5\nhz = 49.75";
        let mut scenario = Scenario::parse(text, "test.toml".as_ref()).unwrap();
        scenario.fleet.meters = MeterKind::FIELD.into();
        let (mut grid, zero_us) = (TrueGrid::new(&scenario, false), 700_333);
        grid.zero_us = zero_us;
        for (step, now_us) in (0..).zip((zero_us..zero_us + 3_000_000).step_by(7919)) {
            let (stretch, at_us) = (grid.stretch(0, 0..=now_us), now_us - step % 300 * 997);
            let (kind, draws) = (step % 5, Meter::draws(step));
            let meter = Meter { kind: MeterKind::FIELD[kind as usize].1, draws };
            let hz = |ms: i64| if (1000..1500).contains(&ms) { 49.75 } else { NOMINAL_HZ };
            let expected = meter.read((at_us as i64 - zero_us as i64).div_euclid(1000), hz);
            assert_eq!(
                grid.measure(&stretch, at_us, (kind as u8, draws), Gaussian::shared()).mhz,
                expected,
                "{step}"
            );
            assert!(grid.foresee_mhz(0, at_us, (kind as u8, draws)).is_none_or(|mhz| mhz == expected));
        }
    }
}
