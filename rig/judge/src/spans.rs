//! Sets of stretches of time.

use nordlicht_core::ranges;
use nordlicht_record::Micros;

/// Earlier than anything, and later than anything, with room left for arithmetic.
pub const DAWN: Micros = Micros::MIN / 4;
pub const NEVER: Micros = Micros::MAX / 4;

/// Sorted and apart. Each includes its start and excludes its end.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Spans(Vec<(Micros, Micros)>);

impl FromIterator<(Micros, Micros)> for Spans {
    fn from_iter<I: IntoIterator<Item = (Micros, Micros)>>(spans: I) -> Self {
        Self(ranges::merged(spans))
    }
}

impl Spans {
    /// The times that lie in `least` or more of the sets.
    pub fn in_at_least(least: usize, sets: impl IntoIterator<Item = Self>) -> Self {
        let spans = sets.into_iter().flat_map(|set| set.0);
        let mut changes: Vec<_> = spans.flat_map(|(from, until)| [(from, 1), (until, -1)]).collect();
        changes.extend([(DAWN, 0), (NEVER, 0)]);
        changes.sort_unstable();
        let mut depth = 0;
        let deep_enough = changes.windows(2).filter_map(|pair| {
            depth += pair[0].1;
            (depth >= least as isize).then_some((pair[0].0, pair[1].0))
        });
        deep_enough.collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Micros, Micros)> {
        self.0.iter().copied()
    }

    pub fn or(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }

    pub fn not(&self) -> Self {
        let starts = [DAWN].into_iter().chain(self.iter().map(|span| span.1));
        starts.zip(self.iter().map(|span| span.0).chain([NEVER])).collect()
    }

    pub fn lasting_longer_by(&self, extra: Micros) -> Self {
        self.iter().map(|(from, until)| (from, (until + extra).min(NEVER))).collect()
    }

    /// The first span that has a moment from `from` to `to`, inclusive.
    pub fn touching(&self, from: Micros, to: Micros) -> Option<(Micros, Micros)> {
        self.0.get(self.0.partition_point(|span| span.1 <= from)).copied().filter(|span| span.0 <= to)
    }

    pub fn touches(&self, from: Micros, to: Micros) -> bool {
        self.touching(from, to).is_some()
    }

    pub fn contains(&self, at: Micros) -> bool {
        self.touches(at, at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spans(spans: &[(Micros, Micros)]) -> Spans {
        spans.iter().copied().collect()
    }

    #[test]
    fn counts_overlaps() {
        let sets = || [spans(&[(0, 10)]), spans(&[(5, 20)]), spans(&[(20, 30), (8, 9)])];
        assert_eq!(Spans::in_at_least(0, sets()), spans(&[(DAWN, NEVER)]));
        assert_eq!(Spans::in_at_least(1, sets()), spans(&[(0, 30)]));
        assert_eq!(Spans::in_at_least(2, sets()), spans(&[(5, 10)]));
        assert_eq!(Spans::in_at_least(3, sets()), spans(&[(8, 9)]));
    }

    #[test]
    fn excludes_its_ends() {
        let set = spans(&[(0, 10), (20, 30)]);
        assert!(set.contains(0) && !set.contains(10) && set.touches(10, 20) && !set.touches(10, 19));
        assert_eq!(set.not(), spans(&[(DAWN, 0), (10, 20), (30, NEVER)]));
    }
}
