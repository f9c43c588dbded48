//! Counting stored readings against the published windows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Result;
use nordlicht_api::reply::{Aggregate, Step};
use nordlicht_store::Block;
use nordlicht_wire::{FeederId, Window};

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
    aggregates: Vec<Aggregate>,
    /// Those of `windows` that no aggregate covers.
    unrecorded: BTreeSet<Window>,
}

fn extent(aggregate: &Aggregate) -> Range<Window> {
    aggregate.window()..Window::of_ms(aggregate.window_end)
}

impl Published {
    /// `fetch` gives the aggregates of a step that overlap `windows`. Of the coarse ones that begin earlier, only
    /// the `first` part of an export takes any, so that each is checked once.
    pub fn read(
        windows: &Range<Window>,
        first: bool,
        mut fetch: impl FnMut(Step) -> Result<Vec<Aggregate>>,
    ) -> Result<Self> {
        let each = |range: Range<Window>| {
            (range.start.max(windows.start).0..range.end.min(windows.end).0).map(Window)
        };
        let (mut aggregates, mut unrecorded) = (Vec::new(), each(windows.clone()).collect::<BTreeSet<_>>());
        for step in Step::ALL {
            if unrecorded.is_empty() {
                break;
            }
            let mut found = fetch(step)?;
            // A coarse window that is stale may be the sum of only a part of its time.
            found.retain(|it| {
                (step == Step::Window || !it.stale)
                    && each(extent(it)).all(|window| unrecorded.contains(&window))
            });
            for window in found.iter().flat_map(|it| each(extent(it))) {
                unrecorded.remove(&window);
            }
            aggregates.extend(found.into_iter().filter(|it| first || it.window() >= windows.start));
        }
        Ok(Self { windows: windows.clone(), aggregates, unrecorded })
    }

    /// The windows whose blocks the check needs.
    pub fn reach(&self) -> Range<Window> {
        let widen = |all: Range<Window>, one: Range<Window>| all.start.min(one.start)..all.end.max(one.end);
        self.aggregates.iter().map(extent).fold(self.windows.clone(), widen)
    }

    /// Whether any window is left of the time.
    pub fn is_recorded(&self) -> bool {
        self.unrecorded.len() < self.windows.end.minus(self.windows.start.0).0 as usize
    }

    pub fn missing(&self, blocks: &[Block]) -> Option<Missing> {
        let mut found = BTreeMap::<_, u64>::new();
        for block in blocks {
            for plane in block.planes() {
                *found.entry((block.feeder(), plane.window)).or_default() += u64::from(plane.totals.readings);
            }
        }
        let lack = |it: &Aggregate| {
            let Range { start, end } = extent(it);
            let stored = found.range((it.id, start)..(it.id, end)).map(|(_, count)| count).sum();
            Missing { readings: it.revision.saturating_sub(stored), last: (start, it.id) }
        };
        let both =
            |a: Missing, b: Missing| Missing { readings: a.readings + b.readings, last: a.last.max(b.last) };
        self.aggregates.iter().map(lack).filter(|missing| missing.readings > 0).reduce(both)
    }

    /// How many of the blocks' readings are of windows that nothing can be counted against.
    pub fn unchecked(&self, blocks: &[Block]) -> u64 {
        let planes = blocks.iter().flat_map(Block::planes);
        planes.filter(|it| self.unrecorded.contains(&it.window)).map(|it| u64::from(it.totals.readings)).sum()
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
        Published::read(&windows, first, |step| Ok(kept(step, windows.clone(), kept_from))).unwrap()
    }

    #[test]
    fn a_lost_reading_is_noticed_at_whichever_step_is_left() {
        for (kept_from, reach) in [([0; 3], 302..398), ([350, 0, 0], 300..398), ([900, 900, 0], 300..600)] {
            let published = published(302..398, true, kept_from);
            assert_eq!(published.reach(), Window(reach.start)..Window(reach.end));
            let whole = stored(reach.clone());
            assert!(published.missing(&whole).is_none() && published.unchecked(&whole) == 0);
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
}
