//! A summary of many meters' frequencies that can be merged, and whose median a minority can't move.
//!
//! A median of medians would fall to a quarter of the meters, if they were the majority of half the parts. So each
//! part also says how many of its readings lie far below and far above its median, and where.

use serde::{Deserialize, Serialize};

/// Meters that are no further apart agree.
pub const AGREE_MHZ: u16 = 100;

/// Readings in three groups: far below their median, within [`AGREE_MHZ`] of it, and far above it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spread {
    pub counts: [u32; 3],
    /// The median of each group, or 0 if it is empty.
    pub mhz: [u16; 3],
}

impl Spread {
    pub fn of(mhz: &[u16]) -> Self {
        if mhz.is_empty() {
            return Self::default();
        }
        let (least, most) =
            mhz.iter().fold((u16::MAX, 0), |(least, most), &it| (it.min(least), it.max(most)));
        // Bisection by value. Each count is a few vector instructions, and honest meters take six steps.
        let ranked = |rank: u32| {
            let (mut low, mut high) = (least, most);
            while low < high {
                let middle = low.midpoint(high);
                (low, high) =
                    if count_up_to(mhz, middle) > rank { (low, middle) } else { (middle + 1, high) };
            }
            low
        };
        Self::split(mhz.len() as u32, (least, most), ranked, |bound| count_up_to(mhz, bound))
    }

    /// The same for the readings of several spreads, each taken to lie at its group's median.
    pub fn merged(parts: impl IntoIterator<Item = Self>) -> Self {
        let groups = Groups::of(parts);
        let (Some(&(least, _)), Some(&(most, all))) = (groups.0.first(), groups.0.last()) else {
            return Self::default();
        };
        let narrow = |count: u64| u32::try_from(count).unwrap_or(u32::MAX);
        let up_to =
            |bound| narrow(groups.0.iter().take_while(|it| it.0 <= bound).last().map_or(0, |it| it.1));
        Self::split(narrow(all), (least, most), |rank| groups.ranked(rank.into()), up_to)
    }

    pub fn readings(&self) -> u64 {
        self.counts.iter().copied().map(u64::from).sum()
    }

    /// That of the middle group, so that readings far off don't even pull it to the edge of the honest noise.
    pub fn median_mhz(&self) -> Option<u16> {
        (self.readings() > 0).then_some(self.mhz[1])
    }

    /// `ranked` gives the value that so many others precede, and `up_to` counts those up to a value.
    fn split(
        all: u32,
        (least, most): (u16, u16),
        ranked: impl Fn(u32) -> u16,
        up_to: impl Fn(u16) -> u32,
    ) -> Self {
        let median = ranked((all - 1) / 2);
        let below = if median - least > AGREE_MHZ { up_to(median - AGREE_MHZ - 1) } else { 0 };
        let above = if most - median > AGREE_MHZ { all - up_to(median + AGREE_MHZ) } else { 0 };
        let middle_of = |first: u32, count: u32| if count == 0 { 0 } else { ranked(first + (count - 1) / 2) };
        let near = all - below - above;
        let median = if below == above { median } else { middle_of(below, near) };
        Self {
            counts: [below, near, above],
            mhz: [middle_of(0, below), median, middle_of(all - above, above)],
        }
    }
}

#[inline]
fn count_up_to(mhz: &[u16], bound: u16) -> u32 {
    // A sum as narrow as the values fills every lane.
    let count = |run: &[u16]| run.iter().fold(0u16, |count, &it| count.wrapping_add(u16::from(it <= bound)));
    mhz.chunks(u16::MAX.into()).map(count).map(u32::from).sum()
}

/// Rising frequencies, each with the number of readings up to it.
struct Groups(Vec<(u16, u64)>);

impl Groups {
    fn of(parts: impl IntoIterator<Item = Spread>) -> Self {
        let all = parts.into_iter().flat_map(|part| part.mhz.into_iter().zip(part.counts.map(u64::from)));
        let mut groups: Vec<_> = all.filter(|(_, count)| *count > 0).collect();
        groups.sort_unstable_by_key(|(mhz, _)| *mhz);
        let mut so_far = 0;
        for (_, count) in &mut groups {
            so_far += *count;
            *count = so_far;
        }
        Self(groups)
    }

    fn ranked(&self, rank: u64) -> u16 {
        self.0[self.0.partition_point(|(_, up_to)| *up_to <= rank)].0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Honest meters within 15 mHz of `honest(n)`, and `stuck` of each hundred at `liar(n)`.
    fn feeder(stuck: usize, honest: impl Fn(usize) -> u16, liar: impl Fn(usize) -> u16) -> Vec<u16> {
        let meter =
            |n: usize| if n * 37 % 100 < stuck { liar(n) } else { honest(n) - 15 + (n * 7 % 31) as u16 };
        (0..1000).map(meter).collect()
    }

    /// Each feeder arrives in pieces, which are merged one by one.
    fn region(feeders: impl Iterator<Item = Vec<u16>>) -> u16 {
        let whole = |mhz: Vec<u16>| mhz.chunks(333).map(Spread::of).reduce(|a, b| Spread::merged([a, b]));
        Spread::merged(feeders.filter_map(whole)).median_mhz().unwrap()
    }

    #[test]
    fn one_part_is_exact() {
        let spread = Spread::of(&[50_002, 45_000, 50_000, 60_000, 49_900, 45_010, 50_100, 45_020, 50_001]);
        assert_eq!(spread, Spread { counts: [3, 5, 1], mhz: [45_010, 50_001, 60_000] });
        assert_eq!(Spread::merged([spread, Spread::default()]), spread);
        assert_eq!(Spread::of(&[0, u16::MAX, u16::MAX]).counts, [1, 2, 0]);
        assert_eq!(Spread::of(&vec![50_000; 70_000]).counts, [0, 70_000, 0]);
        assert_eq!(Spread::merged([]).median_mhz(), None);
    }

    #[test]
    fn a_minority_moves_no_median_however_it_lies_over_the_feeders() {
        let liars: [fn(usize) -> u16; 3] = [|_| 45_000, |_| 55_000, |n| 40_000 + (n * 9) as u16];
        // So many of 100 feeders have so many liars in 100 meters. The last two would move a median of medians.
        for (feeders, stuck) in [(100, 5), (100, 45), (5, 100), (45, 100), (64, 70), (85, 53)] {
            for liar in liars {
                let share = |index| if index < feeders { stuck } else { 0 };
                let median = region((0..100).map(|index| feeder(share(index), |_| 50_000, liar)));
                assert!(median.abs_diff(50_000) <= 3, "{feeders} feeders with {stuck}%: {median}");
            }
        }
    }

    #[test]
    fn nor_in_the_window_of_a_step() {
        let honest = |n: usize| if n % 100 < 48 { 49_700 } else { 50_000 };
        let median =
            region((0..100).map(|index| feeder(if index < 45 { 100 } else { 0 }, honest, |_| 45_000)));
        assert!((49_685..=50_015).contains(&median), "{median}");
    }
}
