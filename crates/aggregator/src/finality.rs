//! Which of a region's windows may yet be added to, or lack acked readings, however old they are.
//!
//! Age proves only that no gateway takes a reading any more. What was taken is all published once the feeder's owner
//! says that it has nothing left to compare, and no gateway that had the feeder is still to be heard. A window that
//! leaves the gateways' memory before then is not final here, and is counted again from their disks.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::settled_before;
use nordlicht_core::message::windows::Watermark;
use nordlicht_core::ranges::hull;
use nordlicht_wire::{FeederId, Window};

use crate::completeness::Completeness;
use crate::feed::{open_from, republished_from};
use crate::recent::{FINAL_WINDOWS, KEPT_WINDOWS};

fn add(known: &mut Option<Range<Window>>, new: Range<Window>) {
    if !new.is_empty() {
        *known = Some(known.as_ref().map_or(new.clone(), |known| hull(known, &new)));
    }
}

struct Feeder {
    /// The first window that its owner's word has not settled.
    open_from: Window,
    /// An earlier word can't cover what a gateway has just handed over.
    not_before: ClusterTime,
    /// Windows with acked readings that its owner can't publish yet.
    withheld: Option<Range<Window>>,
    /// Those that left the gateways' memory unsettled, and those that left it withheld.
    left_open: Option<Range<Window>>,
    left_short: Option<Range<Window>>,
}

#[derive(Default)]
pub struct Finality {
    feeders: BTreeMap<FeederId, Feeder>,
    /// The windows that gateways which are away may add to.
    awaited: BTreeMap<u16, Range<Window>>,
    /// Up to where each has been awaited and has since handed over all that it had.
    returned: BTreeMap<u16, Window>,
}

impl Finality {
    pub fn follow(&mut self, feeders: &[FeederId], window: Window) {
        for &feeder in feeders {
            let (not_before, withheld, left_open, left_short) = Default::default();
            let new =
                Feeder { open_from: settled_before(window), not_before, withheld, left_open, left_short };
            self.feeders.entry(feeder).or_insert(new);
        }
    }

    /// Takes the catalogue's list.
    pub fn await_gateways(&mut self, awaited: &BTreeMap<u16, Range<Window>>) {
        let is_new =
            |(gateway, windows): &(&u16, &Range<Window>)| self.returned.get(gateway) < Some(&windows.end);
        self.awaited = awaited.iter().filter(is_new).map(|(gateway, it)| (*gateway, it.clone())).collect();
    }

    /// The feeder's owner has acked readings of these windows, and can't publish them yet.
    pub fn withhold(&mut self, feeder: FeederId, windows: Range<Window>) {
        self.feeders.entry(feeder).and_modify(|it| add(&mut it.withheld, windows));
    }

    /// Takes a gateway's word, sent by the present map. `is_cleared` tells whether nothing else is owed of a feeder.
    pub fn on_word(
        &mut self,
        gateway: u16,
        word: &Watermark,
        owns: impl Fn(FeederId) -> bool,
        is_cleared: impl Fn(FeederId) -> bool,
    ) {
        let (window, is_compared) =
            (word.time.window(), |feeder| word.uncompared.binary_search(&feeder).is_err());
        let has_handed_over = || self.feeders.keys().all(|feeder| is_compared(*feeder));
        if self.awaited.contains_key(&gateway)
            && has_handed_over()
            && let Some(windows) = self.awaited.remove(&gateway)
        {
            self.returned.insert(gateway, windows.end);
            for feeder in self.feeders.values_mut().filter(|_| windows.end.plus(KEPT_WINDOWS) > window) {
                (feeder.open_from, feeder.not_before) = (feeder.open_from.min(windows.start), word.time);
            }
        }
        let floor = republished_from(window);
        for (&id, feeder) in self.feeders.iter_mut().filter(|(id, _)| owns(**id)) {
            let is_named = word.withheld.binary_search_by_key(&id, |(id, _)| *id).is_ok();
            if !is_named && is_compared(id) && word.time >= feeder.not_before {
                feeder
                    .withheld
                    .take()
                    .into_iter()
                    .for_each(|it| add(&mut feeder.left_short, it.start..it.end.min(floor)));
                if is_cleared(id) {
                    add(&mut feeder.left_open, feeder.open_from..floor);
                    feeder.open_from = open_from(window);
                }
            }
        }
    }

    pub fn forget(&mut self, window: Window) {
        for feeder in self.feeders.values_mut() {
            for left in [&mut feeder.left_open, &mut feeder.left_short] {
                left.take_if(|it| it.end.plus(KEPT_WINDOWS) <= window);
            }
        }
    }

    /// The feeders of which age alone would say too much at `window`, and what holds for them.
    pub fn limits(&self, window: Window) -> impl Iterator<Item = (FeederId, Completeness)> {
        let is_old = move |it: &Range<Window>| {
            it.start.plus(FINAL_WINDOWS) <= window && it.end.plus(KEPT_WINDOWS) > window
        };
        let awaited = self.awaited.values().filter(|it| is_old(it)).cloned().reduce(|a, b| hull(&a, &b));
        self.feeders.iter().filter_map(move |(id, feeder)| {
            let all = |ranges: &[Option<Range<Window>>]| {
                ranges.iter().flatten().cloned().reduce(|a, b| hull(&a, &b)).map(|it| (it.start, it.end))
            };
            let unsettled = Some(feeder.open_from..Window::NEVER).filter(is_old);
            let open = all(&[unsettled, feeder.left_open.clone(), awaited.clone()]);
            let hole = all(&[feeder.withheld.clone(), feeder.left_short.clone()]);
            open.or(hole).map(|_| (*id, Completeness { open, hole, ..Completeness::ALL }))
        })
    }
}
