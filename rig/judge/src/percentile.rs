//! Percentiles of weighted times.

use nordlicht_record::Micros;

/// (time, how many took it), with `Micros::MAX` for never.
#[derive(Clone, Debug, Default)]
pub struct Times(Vec<(Micros, u64)>);

impl FromIterator<(Micros, u64)> for Times {
    fn from_iter<I: IntoIterator<Item = (Micros, u64)>>(times: I) -> Self {
        let mut times: Vec<_> = times.into_iter().filter(|(_, count)| *count > 0).collect();
        times.sort_unstable();
        Self(times)
    }
}

impl Times {
    pub fn count(&self) -> u64 {
        self.within(Micros::MAX)
    }

    pub fn within(&self, limit: Micros) -> u64 {
        self.0.iter().take_while(|(time, _)| *time <= limit).map(|(_, count)| count).sum()
    }

    /// The least time within which `percent` of them fall.
    pub fn percentile(&self, percent: u64) -> Option<Micros> {
        self.permille(10 * percent)
    }

    pub fn permille(&self, permille: u64) -> Option<Micros> {
        let mut left = (u128::from(self.count()) * u128::from(permille)).div_ceil(1000) as u64;
        let reaches = |(_, count): &&(Micros, u64)| {
            left = left.saturating_sub(*count);
            left == 0
        };
        self.0.iter().find(reaches).map(|(time, _)| *time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_in_a_hundred_may_be_late_but_no_more() {
        assert_eq!(Times::from_iter([(Micros::MAX, 1), (7, 99)]).percentile(99), Some(7));
        assert_eq!(Times::from_iter([(Micros::MAX, 1), (7, 98)]).percentile(99), Some(Micros::MAX));
        assert_eq!(Times::default().percentile(99), None);
    }
}
