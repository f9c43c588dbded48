//! What one monotonic clock says of another. Every deadline that safety rests on is bounded here.

/// Safety assumes that every monotonic clock runs within this of the right rate.
pub const MAX_PPM: u64 = 1000;
/// Two such clocks part by less than one part in this many.
const PARTS: u64 = 1_000_000 / (2 * MAX_PPM) - 1;

/// How far another clock can gain or lose while this one advances by `span_us`.
#[inline(always)]
pub const fn over(span_us: u64) -> u64 {
    span_us.div_ceil(PARTS)
}

/// The least that another clock advances meanwhile.
#[inline(always)]
pub const fn at_least(span_us: u64) -> u64 {
    span_us - over(span_us)
}

/// The most that it advances, with the microsecond that a reading of it rounds off.
#[inline(always)]
pub const fn at_most(span_us: u64) -> u64 {
    span_us + over(span_us) + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_and_the_fastest_clock_bound_each_other() {
        let (slow, fast) = (u128::from(1_000_000 - MAX_PPM), u128::from(1_000_000 + MAX_PPM));
        for span_us in (0..5000).chain((13..57).map(|bits| 1 << bits)) {
            assert!(u128::from(at_least(span_us)) * fast <= u128::from(span_us) * slow, "{span_us}");
            assert!(u128::from(at_most(span_us)) * slow > u128::from(span_us) * fast, "{span_us}");
        }
    }
}
