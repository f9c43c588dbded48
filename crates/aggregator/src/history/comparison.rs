//! Tells the coordinators where a region's sealed files lack readings that were published, so that they name a loss,
//! and where the files have readings that final windows lack, so that those windows are flagged `late`.
//!
//! None of this is stored. A row whose count has fallen short is not final, so the next life counts it again. So it does
//! with a row that has a surplus, whose time stays uncompared until the flag is set.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::catalogue::{Comparison, Surplus};
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::ranges::merged;
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_wire::{FeederId, RegionId, Window};

use super::recount::Recount;
use super::{Assignment, RegionFiles};
use crate::window::chunk::{Chunk, Grade, Shortfall};

const TELL_EVERY: Duration = Duration::from_secs(1);
/// So many ranges go into one message, and so into one entry of the coordinators' log.
const TOLD_AT_ONCE: usize = 2000;

/// The differences between files and windows that the catalogue doesn't know yet.
#[derive(Default)]
pub struct Differences {
    /// The shortfalls that no loss names: by place, as [`merged`] makes them.
    unnamed: BTreeMap<usize, Vec<(Window, Window)>>,
    unflagged: BTreeSet<Surplus>,
    next_telling: Mono,
}

impl Differences {
    pub fn note(&mut self, shortfalls: Vec<Shortfall>) {
        for (place, windows) in shortfalls {
            let known = self.unnamed.entry(place).or_default();
            *known = merged(known.drain(..).chain([(windows.start, windows.end)]));
        }
    }

    /// A loss of one feeder keeps its region's rows from being final, so merging a `count` compares none of them. This
    /// compares the other feeders.
    pub fn compare_beside_losses(&mut self, count: &Chunk, files: &RegionFiles, assignment: &Assignment) {
        let catalogue = assignment.copies.catalogue().filter(|it| it.named_losses().next().is_some());
        let Some(catalogue) = catalogue else { return };
        let Ok(Some(stored)) = files.load(count.key) else { return };
        let feeders = assignment.layout.feeders(files.region);
        let rows = count.key.row_starts().zip(count.rows.iter().zip(&stored.rows));
        for (window, ((grade, row), (_, published))) in rows {
            let windows = window..window.plus(1);
            let is_short = |&(place, &feeder): &(usize, &FeederId)| {
                row.cell(place).readings < published.cell(place).readings
                    && (*grade == Grade::Open || row.sound.contains(place))
                    && catalogue.is_final(feeder, &windows)
            };
            let short = feeders.iter().enumerate().filter(is_short);
            self.note(short.map(|(place, _)| (place, windows.clone())).collect());
        }
    }

    /// Notes the feeders of which a `count` has more readings than the stored final rows, which never change. Such rows
    /// of the count are cleared unless they are final, since a merge would take them for published ones.
    pub fn take_surpluses(&mut self, count: &mut Chunk, files: &RegionFiles, assignment: &Assignment) {
        if assignment.copies.catalogue().is_none_or(|it| it.uncompared().is_none()) {
            return;
        }
        let Ok(Some(stored)) = files.load(count.key) else { return };
        let feeders = assignment.layout.feeders(files.region);
        let rows = count.key.row_starts().zip(count.rows.iter_mut().zip(&stored.rows));
        for (window, ((grade, row), (_, published))) in rows.filter(|(_, (_, it))| it.0 == Grade::Final) {
            let outgrown = published.short_of(row);
            let own = outgrown.iter().filter_map(|place| feeders.get(*place));
            self.unflagged.extend(own.map(|feeder| (*feeder, window)));
            if !outgrown.is_empty() && *grade != Grade::Final {
                (*grade, *row) = (Grade::Missing, Default::default());
            }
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
        self.unflagged.retain(|surplus| catalogue.is_unflagged(*surplus));
        let surpluses = Vec::from_iter(self.unflagged.iter().copied().take(TOLD_AT_ONCE));
        let mut comparison = Comparison { region, shortfalls, surpluses, compared: None };
        if !comparison.has_findings() && catalogue.uncompared().is_none() {
            return;
        }
        self.next_telling = now + TELL_EVERY;
        if let Some((feeder, windows)) = comparison.shortfalls.first() {
            let from = windows.start.start_ms();
            tracing::warn!(
                feeder,
                from,
                "the sealed files lack readings that were published; reporting a loss"
            );
        }
        comparison.compared =
            catalogue.uncompared().filter(|it| !comparison.has_findings() && recount.has_counted(it));
        if comparison.compared.is_some() || comparison.has_findings() {
            let comparison = SealedMessage::Comparison(comparison);
            for (coordinator, _) in assignment.map.with_role(Role::Coordinator) {
                out.send(coordinator, Message::Sealed(comparison.clone()));
            }
        }
    }
}
