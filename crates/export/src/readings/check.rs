//! Counting stored readings against the published windows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Result;
use nordlicht_api::reply::{Aggregate, Gap, GapCause, Step, WindowPage};
use nordlicht_core::ranges::merged;
use nordlicht_store::Block;
use nordlicht_wire::{FeederId, RegionId, Window};

/// Published readings that no running gateway has.
#[derive(Clone, Copy, Debug)]
pub struct Missing {
    pub readings: u64,
    /// The last window that lacks any, and its feeder.
    pub last: (Window, FeederId),
}

/// What was published of some windows, at the finest step that retention has left of each.
pub struct Published {
    windows: Range<Window>,
    pub aggregates: Vec<Aggregate>,
    /// The feeders' windows that no aggregate covers.
    unrecorded: BTreeSet<(FeederId, Window)>,
    /// Those of them that may have had readings.
    pub gaps: Vec<Gap>,
}

pub fn extent(aggregate: &Aggregate) -> Range<Window> {
    aggregate.window()..Window::of_ms(aggregate.window_end)
}

/// The readings that some blocks have of each feeder's windows. The blocks share no reading.
pub struct Count(BTreeMap<(FeederId, Window), u64>);

impl Count {
    pub fn of<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> Self {
        let mut found = BTreeMap::<_, u64>::new();
        for block in blocks {
            for plane in block.planes() {
                *found.entry((block.feeder(), plane.window)).or_default() += u64::from(plane.totals.readings);
            }
        }
        Self(found)
    }

    /// How many more a feeder's published window counts, at any step.
    pub fn lack_of(&self, published: &Aggregate) -> u64 {
        let (feeder, Range { start, end }) = (published.id, extent(published));
        published.revision.saturating_sub(self.0.range((feeder, start)..(feeder, end)).map(|it| it.1).sum())
    }
}

impl Published {
    /// `fetch` gives the feeders' pages of a step that overlap `windows`. Of the coarse aggregates that begin
    /// earlier, only the `first` part of an export takes any, so that each is checked once.
    pub fn read(
        feeders: &[(FeederId, RegionId)],
        windows: &Range<Window>,
        first: bool,
        mut fetch: impl FnMut(Step) -> Result<Vec<WindowPage>>,
    ) -> Result<Self> {
        let each = |feeder: FeederId, range: Range<Window>| {
            let within = range.start.max(windows.start).0..range.end.min(windows.end).0;
            within.map(move |window| (feeder, Window(window)))
        };
        let mut unrecorded = BTreeSet::from_iter(feeders.iter().flat_map(|it| each(it.0, windows.clone())));
        let (mut aggregates, mut finest_gaps, mut gaps) = (Vec::new(), Vec::new(), Vec::new());
        for step in Step::ALL {
            for page in fetch(step)? {
                for it in page.windows {
                    // A coarse window that is stale may be the sum of only a part of its time.
                    let is_usable = step == Step::Window || !it.stale;
                    if is_usable && each(it.id, extent(&it)).all(|window| unrecorded.contains(&window)) {
                        each(it.id, extent(&it)).for_each(|window| _ = unrecorded.remove(&window));
                        aggregates.extend((first || it.window() >= windows.start).then_some(it));
                    }
                }
                finest_gaps.extend(
                    page.gaps.into_iter().filter(|it| step == Step::Window && it.cause != GapCause::Off),
                );
            }
            let left_of = |gap: &Gap| {
                let own = feeders.iter().filter(|(_, region)| *region == gap.region);
                let [from, to] = [gap.from, gap.to].map(Window::of_ms);
                let left = own.flat_map(|(feeder, _)| unrecorded.range((*feeder, from)..(*feeder, to)));
                let times = merged(left.map(|(_, window)| (window.start_ms(), window.end_ms())));
                Vec::from_iter(times.into_iter().map(|(from, to)| Gap { from, to, ..*gap }))
            };
            gaps = finest_gaps.iter().flat_map(left_of).collect();
            if gaps.is_empty() {
                break;
            }
        }
        Ok(Self { windows: windows.clone(), aggregates, unrecorded, gaps })
    }

    /// The windows whose blocks the check needs.
    pub fn reach(&self) -> Range<Window> {
        let widen = |all: Range<Window>, one: Range<Window>| all.start.min(one.start)..all.end.max(one.end);
        self.aggregates.iter().map(extent).fold(self.windows.clone(), widen)
    }

    /// Whether any window is left of the time.
    pub fn is_recorded(&self) -> bool {
        !self.aggregates.is_empty()
    }

    pub fn missing(&self, blocks: &[Block]) -> Option<Missing> {
        let count = Count::of(blocks);
        let lack = |it: &Aggregate| Missing { readings: count.lack_of(it), last: (it.window(), it.id) };
        let both =
            |a: Missing, b: Missing| Missing { readings: a.readings + b.readings, last: a.last.max(b.last) };
        self.aggregates.iter().map(lack).filter(|missing| missing.readings > 0).reduce(both)
    }

    /// How many of the blocks' readings are of windows that nothing can be counted against.
    pub fn unchecked(&self, blocks: &[Block]) -> u64 {
        let planes = blocks.iter().flat_map(|block| block.planes().map(|plane| (block.feeder(), plane)));
        let unrecorded = planes.filter(|(feeder, plane)| self.unrecorded.contains(&(*feeder, plane.window)));
        unrecorded.map(|(_, plane)| u64::from(plane.totals.readings)).sum()
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_store::{Encoder, Row};
    use nordlicht_wire::{Interval, Values};

    use super::*;
    use crate::testing::kept;

    /// One reading in each window.
    fn stored(windows: impl Iterator<Item = u64>) -> Vec<Block> {
        let values = Values { frequency_mhz: 50_000, ..Values::default() };
        let row =
            |window| Row { window: Window(window), seat: 0, offset_ms: 0, interval: Interval::Ms200, values };
        windows.map(|window| Encoder::default().encode(3, &[row(window)])).collect()
    }

    fn published(windows: Range<u64>, first: bool, kept_from: [u64; 3]) -> Published {
        let windows = Window(windows.start)..Window(windows.end);
        Published::read(&[(3, 0)], &windows, first, |step| Ok(vec![kept(step, windows.clone(), kept_from)]))
            .unwrap()
    }

    #[test]
    fn a_lost_reading_is_noticed_at_whichever_step_is_left() {
        for (kept_from, reach) in [([0; 3], 302..398), ([350, 0, 0], 300..398), ([900, 900, 0], 300..600)] {
            let published = published(302..398, true, kept_from);
            assert_eq!(published.reach(), Window(reach.start)..Window(reach.end));
            let whole = stored(reach.clone());
            assert!(published.missing(&whole).is_none() && published.unchecked(&whole) == 0);
            assert_eq!(published.gaps, []);
            let missing = published.missing(&stored(reach.filter(|window| *window != 320)));
            assert_eq!(missing.map(|it| it.readings), Some(1));
        }
    }

    #[test]
    fn parts_that_share_a_minute_count_its_loss_once() {
        let parts =
            [(350..400, true), (400..600, false)].map(|(part, first)| published(part, first, [900, 900, 0]));
        assert_eq!(parts.each_ref().map(|part| part.missing(&[]).map(|it| it.readings)), [Some(300), None]);
        assert_eq!(parts[1].unchecked(&stored(400..600)), 0);
    }

    #[test]
    fn readings_with_no_window_left_are_unchecked() {
        assert_eq!(published(310..400, true, [350, 350, 900]).unchecked(&stored(300..400)), 40);
    }

    #[test]
    fn one_regions_windows_vouch_for_no_other_region() {
        let windows = Window(300)..Window(400);
        let gap = Gap { region: 1, from: 64_000, to: 70_000, cause: GapCause::Unknown };
        let pages = |step| Ok(vec![WindowPage { gaps: vec![gap], ..kept(step, windows.clone(), [0; 3]) }]);
        assert_eq!(Published::read(&[(3, 0), (4, 1)], &windows, true, pages).unwrap().gaps, [gap]);
    }
}
