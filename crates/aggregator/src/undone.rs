//! What the roster doesn't say of a time whose enrolments a restore has undone.

use std::ops::Range;

use nordlicht_wire::{RegionId, WINDOW_MS, Window};

use crate::Copies;

/// An enrolment within a day after a restore is taken for one that it had undone.
const REPEATED_WITHIN_WINDOWS: u64 = 86_400_000 / WINDOW_MS;

/// The time in which an enrolment counts as the repeat of one from the `undone` time.
pub fn repeats_of(undone: &Range<Window>) -> Range<Window> {
    undone.end..undone.end.plus(REPEATED_WITHIN_WINDOWS)
}

/// The first window in which a region may have had a device, if the roster says `enrolled`.
pub fn first_with_devices(copies: &Copies, region: RegionId, enrolled: Window) -> Window {
    let may_have_had = |undone: &&Range<Window>| {
        copies.has_undone(undone, |it| it.regions.contains(&region))
            || copies.may_have_undone(undone, |it| repeats_of(it).contains(&enrolled))
    };
    let undone = copies.catalogue().into_iter().flat_map(|catalogue| catalogue.undone());
    undone.filter(may_have_had).map(|it| it.start).fold(enrolled, Window::min)
}
