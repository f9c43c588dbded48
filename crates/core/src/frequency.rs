//! A summary of many meters' frequencies that can be merged, and whose median a minority can't move.
//!
//! A median of medians would fall to a quarter of the meters, if they were the majority of half the parts. So each
//! part also says how many of its readings lie far below and far above its median, and where.
//!
//! Such an outer group may have sound meters beyond its own median. So it says whether any lie far beyond that, and
//! then its outer half counts as infinitely far. That way no part ever counts more readings on one side of a frequency
//! than it has that disagree with it, however often it has been merged.

use nordlicht_wire::Values;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Meters that are no further apart agree.
pub const AGREE_MHZ: u16 = 100;

/// Readings in three groups: far below their median, within [`AGREE_MHZ`] of it, and far above it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Sent", into = "Sent")]
pub struct Spread {
    pub counts: [u32; 3],
    /// The median of each group, or 0 if it is empty. That of an outer group is odd if some lie far beyond it.
    pub mhz: [u16; 3],
    /// It is from the history of release 0.3, whose final medians must not change. So it is merged as it was then:
    /// an outer group lies wholly at its exact median. No message carries such a one.
    pub is_old: bool,
    /// Readings have been left out: carried ones, whose frequency is old, or those that have none.
    pub omits_carried: bool,
}

/// A [`Spread`] as nodes send and store it. Under half lie below a median, which frees a bit of that count.
#[derive(Serialize, Deserialize)]
struct Sent {
    counts: [u32; 3],
    mhz: [u16; 3],
}

const OMITS_CARRIED: u32 = 1 << 31;

impl From<Spread> for Sent {
    fn from(Spread { mut counts, mhz, omits_carried, .. }: Spread) -> Self {
        counts[0] |= if omits_carried { OMITS_CARRIED } else { 0 };
        Self { counts, mhz }
    }
}

impl From<Sent> for Spread {
    fn from(Sent { counts: [below, near, above], mhz }: Sent) -> Self {
        let counts = [below & !OMITS_CARRIED, near, above];
        Self { counts, mhz, is_old: false, omits_carried: below & OMITS_CARRIED != 0 }
    }
}

impl Spread {
    /// Takes the frequencies of those of so many `readings` that are not carried.
    pub fn of_new(mhz: &[u16], readings: u32) -> Self {
        let spread = Self::of(mhz);
        Self { omits_carried: spread.readings() < readings.into(), ..spread }
    }

    /// It leaves out [`Values::NO_FREQUENCY`].
    pub fn of(mhz: &[u16]) -> Self {
        if mhz.is_empty() {
            return Self::default();
        }
        let (least, most) =
            mhz.iter().fold((u16::MAX, 0), |(least, most), &it| (it.min(least), it.max(most)));
        if most == Values::NO_FREQUENCY {
            let measured = Vec::from_iter(mhz.iter().copied().filter(|it| *it != Values::NO_FREQUENCY));
            return Self { omits_carried: true, ..Self::of(&measured) };
        }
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
        Self::split(mhz.len() as u32, (least, most), ranked, |bound| count_up_to(mhz, bound), false)
    }

    /// The same for the readings of several spreads, each taken to lie at its group's median or beyond all.
    pub fn merged(parts: impl IntoIterator<Item = Self>) -> Self {
        let (mut is_old, mut omits_carried) = (true, false);
        let groups = Groups::of(parts.into_iter().inspect(|it| {
            is_old &= it.is_old || it.readings() == 0;
            omits_carried |= it.omits_carried;
        }));
        let (Some(&(least, _)), Some(&(most, all))) = (groups.0.first(), groups.0.last()) else {
            return Self { omits_carried, ..Self::default() };
        };
        let narrow = |count: u64| u32::try_from(count).unwrap_or(u32::MAX);
        let up_to =
            |bound| narrow(groups.0.iter().take_while(|it| it.0 <= bound).last().map_or(0, |it| it.1));
        let ranked = |rank: u32| groups.ranked(rank.into());
        Self { omits_carried, ..Self::split(narrow(all), (least, most), ranked, up_to, is_old) }
    }

    pub fn readings(&self) -> u64 {
        self.counts.iter().copied().map(u64::from).sum()
    }

    /// The same in proportion, for so many readings. The middle group keeps at least one.
    pub fn scaled_to(self, readings: u64) -> Self {
        let all = self.readings();
        if all == readings || all == 0 {
            return self;
        }
        let readings = readings.min(u32::MAX.into());
        let scaled = |count: u32| ((u64::from(count) * readings + all / 2) / all).min(readings / 2);
        let below = scaled(self.counts[0]);
        let above = scaled(self.counts[2]).min((readings - below).saturating_sub(1));
        Self { counts: [below, readings - below - above, above].map(|count| count as u32), ..self }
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
        is_old: bool,
    ) -> Self {
        let median = ranked((all - 1) / 2);
        let below = if median - least > AGREE_MHZ { up_to(median - AGREE_MHZ - 1) } else { 0 };
        let above = if most - median > AGREE_MHZ { all - up_to(median + AGREE_MHZ) } else { 0 };
        let middle_of = |first: u32, count: u32| if count == 0 { 0 } else { ranked(first + (count - 1) / 2) };
        let near = all - below - above;
        let median = if below == above { median } else { middle_of(below, near) };
        let outer = |first: u32, count: u32, furthest: u16| {
            let mhz = middle_of(first, count);
            let has_far_ones = count > 0 && mhz.abs_diff(furthest) > AGREE_MHZ;
            // A merge can make this the median, so the lowest bit is set by a step towards the other readings.
            match mhz {
                _ if is_old || mhz & 1 == u16::from(has_far_ones) => mhz,
                _ if mhz < median => mhz + 1,
                _ => mhz - 1,
            }
        };
        Self {
            counts: [below, near, above],
            mhz: [outer(0, below, least), median, outer(all - above, above, most)],
            is_old,
            omits_carried: false,
        }
    }

    /// Frequencies, each with the readings that are taken to lie there.
    fn places(self) -> [(u16, u32); 5] {
        let ([below, near, above], [low, median, high]) = (self.counts, self.mhz);
        let beyond = |mhz: u16, half: u32| if mhz & 1 == 1 && !self.is_old { half } else { 0 };
        let (lowest, highest) = (beyond(low, below.saturating_sub(1) / 2), beyond(high, above / 2));
        [(0, lowest), (low, below - lowest), (median, near), (high, above - highest), (u16::MAX, highest)]
    }
}

#[inline]
fn count_up_to(mhz: &[u16], bound: u16) -> u32 {
    // A sum as narrow as the values fills every lane.
    let count = |run: &[u16]| run.iter().fold(0u16, |count, &it| count.wrapping_add(u16::from(it <= bound)));
    mhz.chunks(u16::MAX.into()).map(count).map(u32::from).sum()
}

/// Rising frequencies, each with the number of readings up to it.
struct Groups(SmallVec<[(u16, u64); 16]>);

impl Groups {
    fn of(parts: impl IntoIterator<Item = Spread>) -> Self {
        let all = parts.into_iter().flat_map(Spread::places).map(|(mhz, count)| (mhz, u64::from(count)));
        // A region's feeders agree on a few values, so equal ones are added up before they are sorted.
        let (mut groups, mut places) = (SmallVec::<[(u16, u64); 16]>::new(), [0_u16; 64]);
        all.filter(|(_, count)| *count > 0).for_each(|(mhz, count)| {
            let place = &mut places[usize::from(mhz % 64)];
            match groups.get_mut(usize::from(*place)).filter(|group| group.0 == mhz) {
                Some(group) => group.1 += count,
                None => {
                    *place = groups.len() as u16;
                    groups.push((mhz, count));
                }
            }
        });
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
    fn a_merged_median_lies_among_the_readings() {
        for low in [49_696, 49_697] {
            let parts = [Spread::of(&[low, low, 50_000, 50_000, 50_000]), Spread::of(&[low + 3])];
            assert!((low..=low + 3).contains(&Spread::merged(parts).median_mhz().unwrap()), "{low}");
        }
    }

    #[test]
    fn one_part_is_exact() {
        let spread = Spread::of(&[50_002, 45_000, 50_000, 60_000, 49_900, 45_010, 50_100, 45_020, 50_001]);
        assert_eq!(spread, Spread { counts: [3, 5, 1], mhz: [45_010, 50_001, 60_000], ..Spread::default() });
        assert_eq!(Spread::merged([spread, Spread::default()]), spread);
        assert_eq!(Spread::of(&[0, u16::MAX - 1, u16::MAX - 1]).counts, [1, 2, 0]);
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
    fn nor_does_a_minority_with_several_values_however_it_is_cut_into_pieces() {
        let uneven = [vec![45_000; 11], vec![47_000; 6], vec![50_000; 4]].concat();
        assert!(region([uneven, vec![50_000; 20]].into_iter()).abs_diff(50_000) <= 1);
        let mut state = 1_u64;
        let mut below = |bound: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) as usize % bound
        };
        for _ in 0..20_000 {
            let (wrong, values) = (1 + below(30), 1 + below(6));
            let liar = |_| [45_000, 47_000, 48_001, 53_000, 49_000, 55_001][below(values)];
            let mut mhz = Vec::from_iter((0..wrong).map(liar).chain(vec![50_000; wrong + 1]));
            for _ in 0..below(40) {
                let (a, b) = (below(mhz.len()), below(mhz.len()));
                mhz.swap(a, b);
            }
            let mut parts = Vec::from_iter(mhz.chunks(1 + below(25)).map(Spread::of));
            while parts.len() > 1 {
                let merged = Spread::merged(parts.drain(..parts.len().min(2 + below(3))));
                parts.insert(below(parts.len() + 1), merged);
            }
            assert!(parts[0].mhz[1].abs_diff(50_000) <= 1, "{mhz:?}: {parts:?}");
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
