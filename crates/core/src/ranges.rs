//! Sets of half-open ranges.

use std::ops::Range;

pub fn overlap<T: Ord + Copy>(a: &Range<T>, b: &Range<T>) -> bool {
    a.start.max(b.start) < a.end.min(b.end)
}

/// The shortest range that has both.
pub fn hull<T: Ord + Copy>(a: &Range<T>, b: &Range<T>) -> Range<T> {
    a.start.min(b.start)..a.end.max(b.end)
}

/// The same points as `ranges`, sorted, and with none that is empty or touches the next.
pub fn merged<T: Copy + Ord>(ranges: impl IntoIterator<Item = (T, T)>) -> Vec<(T, T)> {
    let mut ranges: Vec<_> = ranges.into_iter().filter(|(start, end)| start < end).collect();
    ranges.sort_unstable();
    ranges.dedup_by(|next, kept| {
        let touches = next.0 <= kept.1;
        if touches {
            kept.1 = kept.1.max(next.1);
        }
        touches
    });
    ranges
}

/// Whether `ranges`, as [`merged`] makes them, have every point of `range`.
pub fn contains<T: Copy + Ord>(ranges: &[(T, T)], range: &Range<T>) -> bool {
    let reaching = ranges.get(ranges.partition_point(|(_, end)| *end < range.end));
    range.is_empty() || reaching.is_some_and(|(start, _)| *start <= range.start)
}

/// The points of `ranges` that are not in `holes`. Both are as [`merged`] makes them, and so is the result.
pub fn without<T: Copy + Ord>(ranges: &[(T, T)], holes: &[(T, T)]) -> Vec<(T, T)> {
    let mut left = Vec::new();
    for &(mut start, end) in ranges {
        let reaching = &holes[holes.partition_point(|(_, until)| *until <= start)..];
        for &(from, until) in reaching.iter().take_while(|(from, _)| *from < end) {
            left.extend((start < from).then_some((start, from)));
            start = until;
        }
        left.extend((start < end).then_some((start, end)));
    }
    left
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_take_exactly_their_own_points() {
        let set = |bits: u8| merged((0..6).filter(|at| bits >> at & 1 == 1).map(|at| (at, at + 1)));
        for (ranges, holes) in (0..64).flat_map(|ranges| (0..64).map(move |holes| (ranges, holes))) {
            assert_eq!(without(&set(ranges), &set(holes)), set(ranges & !holes));
        }
    }
}
