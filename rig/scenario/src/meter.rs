//! Frequency meters as they are built: they average, are off by a little, round, and hold their value.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Draws, Gaussian};

/// A make of meter. Every one is honest.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeterKind {
    pub step_mhz: f32,
    /// The standard deviation.
    pub noise_mhz: f32,
    /// Each meter's own bias is uniform within this much either way.
    pub bias_mhz: f32,
    pub average_ms: u16,
    pub update_ms: u16,
}

impl MeterKind {
    pub const DEFAULT: Self =
        Self { step_mhz: 1.0, noise_mhz: 5.0, bias_mhz: 0.0, average_ms: 0, update_ms: 0 };
    /// Five makes with their shares, as a real fleet might have them.
    pub const FIELD: [(f64, Self); 5] = [
        (0.55, Self { step_mhz: 10.0, noise_mhz: 7.0, bias_mhz: 10.0, ..Self::DEFAULT }),
        (0.25, Self { step_mhz: 10.0, noise_mhz: 1.0, ..Self::DEFAULT }),
        (0.10, Self { average_ms: 200, ..Self::DEFAULT }),
        (0.05, Self { step_mhz: 100.0, ..Self::DEFAULT }),
        (0.05, Self { step_mhz: 10.0, update_ms: 1000, ..Self::DEFAULT }),
    ];
    /// The most that a meter averages, and the longest that it holds.
    pub const MAX_MS: u16 = 10_000;

    /// How long a step can take to show in full.
    #[inline]
    pub fn settling_ms(&self) -> u32 {
        u32::from(self.average_ms) + u32::from(self.update_ms)
    }

    /// How long after a step half of a fleet with these `kinds` show half of it, noise aside.
    pub fn median_delay_ms(kinds: &[(f64, Self)]) -> u32 {
        let moved =
            |kind: &Self, ms: u32| match (ms.checked_sub((kind.average_ms / 2).into()), kind.update_ms) {
                (None, _) => 0.0,
                (Some(_), 0) => 1.0,
                (Some(since), every) => (f64::from(since) / f64::from(every)).min(1.0),
            };
        let half =
            |&ms: &u32| kinds.iter().map(|(share, kind)| share * moved(kind, ms)).sum::<f64>() > 0.5 - 1e-9;
        (0..2 * u32::from(Self::MAX_MS)).find(half).unwrap_or(0)
    }
}

/// One meter. It has no state: its bias, its noise and the moments of its updates follow from its draws.
#[derive(Clone, Copy, Debug)]
pub struct Meter {
    pub kind: MeterKind,
    pub draws: Draws,
}

impl Meter {
    /// Meter number `index` of a fleet with these `kinds`, whose shares add up to 1.
    pub fn drawn(kinds: &[(f64, MeterKind)], seed: u64, index: u64) -> Self {
        Self { kind: kinds[Self::kind_drawn(kinds, seed, index)].1, draws: Self::draws(seed).fork(index) }
    }

    /// The place of that meter's kind in `kinds`.
    pub fn kind_drawn(kinds: &[(f64, MeterKind)], seed: u64, index: u64) -> usize {
        Draws::new(seed, "meter kind").by_share(index, kinds.iter().map(|kind| kind.0))
    }

    /// To be forked for each meter.
    pub fn draws(seed: u64) -> Draws {
        Draws::new(seed, "meter")
    }

    /// What it shows at `at_ms`, in mHz. `hz` gives the true frequency at any millisecond up to then.
    pub fn read(&self, at_ms: i64, hz: impl Fn(i64) -> f64) -> u16 {
        let span = self.span(at_ms);
        let (end_ms, count) = (*span.end(), span.end() - span.start() + 1);
        self.show(end_ms, span.map(hz).sum::<f64>() / count as f64)
    }

    /// The milliseconds over which the value shown at `at_ms` was measured.
    #[inline]
    pub fn span(&self, at_ms: i64) -> RangeInclusive<i64> {
        let end_ms = match i64::from(self.kind.update_ms) {
            0 => at_ms,
            every => at_ms - (at_ms - self.draws.below(u64::MAX - 1, every as u64) as i64).rem_euclid(every),
        };
        end_ms - i64::from(self.kind.average_ms.saturating_sub(1))..=end_ms
    }

    /// What it shows for a [`Self::span`] that ends at `end_ms`, in which the true mean was `mean_hz`.
    #[inline]
    pub fn show(&self, end_ms: i64, mean_hz: f64) -> u16 {
        self.show_with(Gaussian::shared().draw(self.random(end_ms)), mean_hz)
    }

    /// Its random bits for a millisecond. Its noise uses only the low 12.
    #[inline(always)]
    pub fn random(&self, at_ms: i64) -> u64 {
        // Shifted, so that times before 0 stay clear of the draws for its bias and its updates.
        self.draws.bits((at_ms + (1 << 60)) as u64)
    }

    /// [`Self::show`], with the standard normal draw from [`Self::random`].
    #[inline(always)]
    pub fn show_with(&self, noise: f32, mean_hz: f64) -> u16 {
        let MeterKind { step_mhz, noise_mhz, bias_mhz, .. } = self.kind;
        let bias =
            if bias_mhz == 0.0 { 0.0 } else { bias_mhz * (2.0 * self.draws.unit(u64::MAX - 2) as f32 - 1.0) };
        let mhz = (mean_hz * 1000.0) as f32 + bias + noise_mhz * noise;
        let stepped_mhz = if step_mhz == 1.0 { mhz } else { (mhz / step_mhz + 0.5) as u32 as f32 * step_mhz };
        (stepped_mhz + 0.5) as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXACT: MeterKind = MeterKind { noise_mhz: 0.0, ..MeterKind::DEFAULT };

    fn meters(kind: MeterKind) -> impl Iterator<Item = Meter> {
        (0..2000).map(move |index| Meter::drawn(&[(1.0, kind)], 7, index))
    }

    fn drop_at_zero(ms: i64) -> f64 {
        if ms < 0 { 50.0 } else { 49.8 }
    }

    #[test]
    fn an_average_turns_a_step_into_a_ramp() {
        let meter = meters(MeterKind { average_ms: 200, ..EXACT }).next().unwrap();
        assert_eq!(
            [-1, 49, 99, 199].map(|ms| meter.read(ms, drop_at_zero)),
            [50_000, 49_950, 49_900, 49_800]
        );
    }

    #[test]
    fn held_values_change_once_a_period_at_scattered_moments() {
        let kind = MeterKind { update_ms: 1000, ..MeterKind::DEFAULT };
        for meter in meters(kind).take(20) {
            let values: Vec<_> = (-1000..2000).map(|ms| meter.read(ms, drop_at_zero)).collect();
            assert!((1..=3).contains(&values.windows(2).filter(|pair| pair[0] != pair[1]).count()));
        }
        let moved = meters(kind).filter(|meter| meter.read(250, drop_at_zero) < 49_900).count();
        assert!((430..570).contains(&moved), "{moved}");
    }

    #[test]
    fn the_median_meter_is_late_only_if_most_average_or_hold() {
        let (averaging, holding) =
            (MeterKind { average_ms: 200, ..EXACT }, MeterKind { update_ms: 1000, ..EXACT });
        let mixes = [
            &MeterKind::FIELD[..],
            &[(0.4, EXACT), (0.6, averaging)],
            &[(1.0, holding)],
            &[(0.25, EXACT), (0.75, holding)],
        ];
        assert_eq!(mixes.map(MeterKind::median_delay_ms), [0, 100, 500, 334]);
    }

    #[test]
    fn a_bias_is_fixed_and_uniform() {
        let mut counts = [0; 21];
        for meter in meters(MeterKind { bias_mhz: 10.0, ..EXACT }) {
            assert_eq!(meter.read(0, |_| 50.0), meter.read(777, |_| 50.0));
            counts[usize::from(meter.read(0, |_| 50.0) - 49_990)] += 1;
        }
        assert!(counts[1..20].iter().all(|count| (60..140).contains(count)), "{counts:?}");
    }

    #[test]
    fn noise_is_added_before_rounding() {
        let kind = MeterKind { step_mhz: 10.0, ..MeterKind::DEFAULT };
        let values: Vec<_> = meters(kind).map(|meter| f64::from(meter.read(5, |_| 49.993))).collect();
        assert!(values.iter().all(|mhz| mhz % 10.0 == 0.0));
        assert!((values.iter().sum::<f64>() / 2000.0 - 49_993.0).abs() < 0.5);
    }
}
