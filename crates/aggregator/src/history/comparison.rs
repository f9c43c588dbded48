//! Tells the coordinators where a region's sealed files lack readings that were published, so that they name a loss.
//!
//! None of this is stored. A row whose count has fallen short is not final, so the next life counts it again.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::catalogue::Comparison;
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::ranges::merged;
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_wire::{RegionId, Window};

use super::Assignment;
use super::recount::Recount;
use crate::window::chunk::Shortfall;

const TELL_EVERY: Duration = Duration::from_secs(1);
/// So many ranges go into one message, and so into one entry of the coordinators' log.
const TOLD_AT_ONCE: usize = 2000;

/// The shortfalls that no loss names yet.
#[derive(Default)]
pub struct Shortfalls {
    /// By place, as [`merged`] makes them.
    unnamed: BTreeMap<usize, Vec<(Window, Window)>>,
    next_telling: Mono,
}

impl Shortfalls {
    pub fn note(&mut self, shortfalls: Vec<Shortfall>) {
        for (place, windows) in shortfalls {
            let known = self.unnamed.entry(place).or_default();
            *known = merged(known.drain(..).chain([(windows.start, windows.end)]));
        }
    }

    /// Call it only while every count has been merged into the stored chunks.
    pub fn tell(
        &mut self,
        now: Mono,
        (region, recount): (RegionId, &Recount),
        assignment: &Assignment,
        out: &mut Outbox,
    ) {
        let Some(catalogue) = assignment.copies.catalogue().filter(|_| now >= self.next_telling) else {
            return;
        };
        let feeders = assignment.layout.feeders(region);
        self.unnamed.retain(|place, ranges| {
            let Some(&feeder) = feeders.get(*place) else { return false };
            ranges.retain(|&(from, until)| !catalogue.has_lost_all(feeder, &(from..until)));
            !ranges.is_empty()
        });
        let all = self
            .unnamed
            .iter()
            .flat_map(|(place, ranges)| ranges.iter().map(|&(from, until)| (feeders[*place], from..until)));
        let shortfalls = Vec::from_iter(all.take(TOLD_AT_ONCE));
        if shortfalls.is_empty() && catalogue.uncompared().is_none() {
            return;
        }
        self.next_telling = now + TELL_EVERY;
        if let Some((feeder, windows)) = shortfalls.first() {
            let from = windows.start.start_ms();
            tracing::warn!(
                feeder,
                from,
                "the sealed files lack readings that were published; reporting a loss"
            );
        }
        let compared = catalogue.uncompared().filter(|it| shortfalls.is_empty() && recount.has_counted(it));
        if compared.is_some() || !shortfalls.is_empty() {
            let comparison = SealedMessage::Comparison(Comparison { region, shortfalls, compared });
            for (coordinator, _) in assignment.map.with_role(Role::Coordinator) {
                out.send(coordinator, Message::Sealed(comparison.clone()));
            }
        }
    }
}
