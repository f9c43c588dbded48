//! Names the slots for which gateways have found two different readings.
//!
//! They come with the progress that has a gateway's seals, so the catalogue knows of them before any log is trimmed.

use nordlicht_core::catalogue::{Catalogue, Change};

use super::gateways::States;

pub fn plan(catalogue: &Catalogue, states: &States, changes: &mut Vec<Change>) {
    let all = states.all_present().filter_map(|(_, state, _)| state.progress).flat_map(|it| &it.contested);
    let new = Vec::from_iter(all.filter(|(feeder, it)| !catalogue.names_contest(*feeder, it)).cloned());
    changes.extend((!new.is_empty()).then_some(Change::Contested(new)));
}
