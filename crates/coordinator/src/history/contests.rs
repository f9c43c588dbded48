//! Names the slots for which gateways have found two different readings.
//!
//! They come with the progress that has a gateway's seals, so the catalogue knows of them before any log is trimmed.

use std::ops::Range;

use nordlicht_core::catalogue::{Catalogue, Change};
use nordlicht_wire::{FeederId, Window};

use super::gateways::States;

/// Each gateway tells its own until its log is trimmed of that time.
pub fn told<'a>(states: &'a States) -> impl Iterator<Item = &'a (FeederId, Range<Window>)> {
    states.all_present().filter_map(|(_, state, _)| state.progress).flat_map(|it| &it.contested)
}

pub fn plan(catalogue: &Catalogue, states: &States, changes: &mut Vec<Change>) {
    let new =
        Vec::from_iter(told(states).filter(|(feeder, it)| !catalogue.names_contest(*feeder, it)).cloned());
    changes.extend((!new.is_empty()).then_some(Change::Contested(new)));
}
