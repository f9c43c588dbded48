//! Cutting an export of readings into parts that fit in memory, and can each be fetched again.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_api::reply::Placements;
use nordlicht_store::Span;
use nordlicht_wire::{FeederId, Window};

use crate::selection::Selection;

/// About 6 MB of blocks at the normal rate. A part is never less than one span of one feeder.
const READINGS_PER_PART: u64 = 2_000_000;
/// A feeder's blocks and windows cost something however few devices it has.
const LEAST_SEATS: u64 = 200;

/// Feeders that are read from the same gateways.
#[derive(Debug, Default)]
pub struct Group {
    pub feeders: Vec<FeederId>,
    pub gateways: Vec<u16>,
    seats: u64,
}

/// Every group for the first slice of time, then for the next.
pub struct Plan {
    groups: Vec<Group>,
    windows: Range<Window>,
    /// Whole spans, so that no block is fetched twice.
    slice_windows: u64,
}

impl Plan {
    pub fn new(selection: &Selection, windows: Range<Window>, placements: &Placements) -> Self {
        let mut by_gateways = BTreeMap::<&[u16], Vec<Group>>::new();
        for &feeder in &selection.feeders {
            let gateways = placements.feeders.get(usize::from(feeder)).map_or(&[][..], |one| &one.read_from);
            let seats = u64::from(selection.roster.feeders()[usize::from(feeder)].seats()).max(LEAST_SEATS);
            let groups = by_gateways.entry(gateways).or_default();
            match groups.last_mut().filter(|group| (group.seats + seats) * Span::WINDOWS <= READINGS_PER_PART)
            {
                Some(group) => {
                    group.feeders.push(feeder);
                    group.seats += seats;
                }
                None => groups.push(Group { feeders: vec![feeder], gateways: gateways.to_vec(), seats }),
            }
        }
        // Threads take neighbouring parts, which should be on different gateways.
        let mut groups: Vec<_> =
            by_gateways.into_values().flat_map(|groups| groups.into_iter().enumerate()).collect();
        groups.sort_by_key(|(rank, _)| *rank);
        let groups: Vec<_> = groups.into_iter().map(|(_, group)| group).collect();
        let seats = groups.iter().map(|group| group.seats).max().unwrap_or(1);
        let spans = (READINGS_PER_PART / (seats * Span::WINDOWS)).max(1);
        Self { groups, windows, slice_windows: spans * Span::WINDOWS }
    }

    pub fn parts(&self) -> u64 {
        let windows = if self.windows.is_empty() { 0 } else { self.windows.end.0 - self.origin().0 };
        windows.div_ceil(self.slice_windows) * self.groups.len() as u64
    }

    pub fn part(&self, number: u64) -> (&Group, Range<Window>) {
        let count = self.groups.len() as u64;
        let start = self.origin().plus(number / count * self.slice_windows);
        let windows = start.max(self.windows.start)..start.plus(self.slice_windows).min(self.windows.end);
        (&self.groups[(number % count) as usize], windows)
    }

    fn origin(&self) -> Window {
        Span::of(self.windows.start).windows().start
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::Roster;

    use super::*;

    #[test]
    fn parts_cover_each_feeder_window_once_and_cut_no_span() {
        for sizes in [&[5, 0, 9][..], &[1700; 60], &[100_000, 20, 30_000, 30_000]] {
            for windows in [Window(70)..Window(70), Window(99)..Window(101), Window(1013)..Window(9050)] {
                let feeders = (0..sizes.len() as FeederId).collect();
                let selection = Selection {
                    caveats: Default::default(),
                    now_ms: 0,
                    roster: Roster::numbered(sizes, 2),
                    windows: windows.clone(),
                    feeders,
                    allow_missing: false,
                };
                let plan = Plan::new(
                    &selection,
                    windows.clone(),
                    &Placements {
                        map_version: 1,
                        feeders: Vec::new(),
                        lacking: Vec::new(),
                        undone_regions: Vec::new(),
                    },
                );
                let mut reached = vec![windows.start; sizes.len()];
                for (group, part) in (0..plan.parts()).map(|number| plan.part(number)) {
                    assert!(part.end == windows.end || part.end.0 % Span::WINDOWS == 0);
                    assert!(
                        group.feeders.len() == 1
                            || group.seats * (part.end.0 - part.start.0) <= READINGS_PER_PART
                    );
                    for &feeder in &group.feeders {
                        assert_eq!(
                            std::mem::replace(&mut reached[usize::from(feeder)], part.end),
                            part.start
                        );
                    }
                }
                assert!(reached.iter().all(|&end| end == windows.end));
            }
        }
    }
}
