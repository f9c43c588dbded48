//! Which chunks the operator's limits remove. Commands outlive their 200 ms windows in chunks of their own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nordlicht_api::reply::Step;
use nordlicht_core::Mono;
use nordlicht_core::message::history::{Absences, ChunkSummary};
use nordlicht_core::ranges::overlap;
use nordlicht_wire::{RegionId, Window};

use super::region::RegionHistory;
use super::{Assignment, FileError, Retention};
use crate::window::chunk::{Chunk, ChunkKey, Grade, Series};

const AGEING_EVERY: Duration = Duration::from_secs(5);
const FINEST: Series = Series::Windows(Step::Window);

/// Gives each region its share of the size limit, and tells it whether the limit is reached.
///
/// A third owner of a region mostly leaves again, so that region takes no room from its others unless the disk is full.
pub(super) fn share(
    limits: Retention,
    assignment: &Assignment,
    regions: &mut BTreeMap<RegionId, RegionHistory>,
) {
    let is_failing = regions.values().any(|region| region.failing);
    let stands_in = |id: RegionId| {
        !is_failing && assignment.map.owners(id).serving.iter().skip(2).any(|it| *it == assignment.me)
    };
    let weight = |id: RegionId| 1 + assignment.layout.feeders(id).len() as u64;
    let [of_own, of_all] = [false, true].map(|with_all| {
        let counted = assignment.regions.keys().copied().filter(|id| with_all || !stands_in(*id));
        let bytes = |id| regions.get(&id).map_or(0, |region| region.files.bytes.load(Relaxed));
        counted.fold((0, 0), |sums, id| (sums.0 + weight(id), sums.1 + bytes(id)))
    });
    for (&id, region) in regions {
        let (weights, used) = if stands_in(id) { of_all } else { of_own };
        let bytes = limits.bytes.map(|bytes| (bytes / weights.max(1)).saturating_mul(weight(id)));
        region.retention = Retention { bytes, ..limits };
        region.needs_room = limits.bytes.is_some_and(|most| used > most);
    }
}

impl RegionHistory {
    /// Returns whether more is waiting to be removed.
    pub(super) fn retain(&mut self, now: Mono) -> bool {
        self.ageing.follow(now, self.window);
        if now >= self.next_ageing {
            self.next_ageing = now + AGEING_EVERY;
            Series::ALL.into_iter().for_each(|series| self.age(series));
        }
        for series in Series::ALL {
            let mut from = Window(0);
            while let Some(first) = self.files.first_stored(series, from) {
                let key = series.key(first);
                // A minute is added up from all its seconds at once.
                if series == Series::Windows(Step::Second) && overlap(&key.windows(), &self.recount.at_hand())
                {
                    from = key.windows().end;
                    continue;
                }
                let minute = first.minus(first.0 % Step::Minute.windows());
                let end =
                    if series == FINEST { minute.plus(Step::Minute.windows()) } else { key.windows().end };
                let too_big = self.needs_room
                    && self.retention.bytes.is_some_and(|most| self.files.bytes.load(Relaxed) > most);
                let unsummed = key.parent().filter(|parent| self.unsummed.contains(parent));
                let is_old = end <= self.removed_until[series.index()];
                let is_expired = is_old && unsummed.is_none() && self.unsaved.is_empty();
                // Nothing goes before a coarser step has added it up, which happens once that has left memory.
                let makes_room =
                    too_big && self.is_closed(key.parent().unwrap_or(key)) && !self.has_older(key);
                if !is_expired && !makes_room {
                    break;
                } else if let Some(parent) = unsummed {
                    return now >= self.retry && self.sum(now, parent);
                } else if !self.failing && key.parent().is_some_and(|it| self.unsaved.contains_key(&it)) {
                    // On a full disk, the sum waits in memory for the room that this makes.
                    return false;
                }
                if series != FINEST {
                    self.files.remove(key);
                } else if now < self.next_read || self.keep_only_commands(now, minute).is_err() {
                    return false;
                }
                self.remove_until(series, end);
                if series == FINEST || !is_expired {
                    return true;
                }
            }
        }
        false
    }

    /// Minutes and commands are the last to go, and go side by side.
    fn has_older(&self, key: ChunkKey) -> bool {
        let commands_from = self.files.first_stored(Series::Commands, Window(0));
        key.series() == Series::Windows(Step::Minute)
            && commands_from.is_some_and(|it| it < key.windows().start)
    }

    /// Whether retention has removed all that a chunk may hold, its commands and sums included.
    pub(super) fn has_expired(&self, key: ChunkKey) -> bool {
        let is_past = |series: Series| key.windows().end <= self.removed_until[series.index()];
        is_past(key.series()) && (key.series() != FINEST || is_past(Series::Commands))
    }

    fn remove_until(&mut self, series: Series, end: Window) {
        self.removed_until[series.index()] = self.removed_until[series.index()].max(end);
        let deleted_until = Step::ALL.map(|step| self.removed_until[step as usize]);
        self.learn(&Absences { deleted_until, ..Absences::default() });
    }

    fn age(&mut self, series: Series) {
        let Some(age) = self.retention.age[series.index()] else { return };
        let entries = self.files.entries();
        // A start leaves empty chunks for the ten minutes before it.
        let is_recorded = |summary: ChunkSummary| summary.readings > 0 || summary.commands > 0;
        let recorded = |series: Series| {
            let all = entries.range(series.key(Window(0))..=series.key(Window::NEVER)).rev();
            all.filter(|(_, entry)| entry.summary.is_some_and(is_recorded)).map(|(key, _)| key.windows())
        };
        let newer = (series == Series::Commands).then(|| recorded(FINEST));
        let expired = self.ageing.older_than(age, newer.into_iter().flatten().chain(recorded(series)));
        drop(entries);
        // By whole minutes, so that the mark is saved no more often.
        self.remove_until(series, expired.minus(expired.0 % Step::Minute.windows()));
    }

    /// Replaces a minute of 200 ms windows with one row of the command log.
    fn keep_only_commands(&mut self, now: Mono, minute: Window) -> Result<(), FileError> {
        let mut log = Chunk::empty(Series::Commands.key(minute));
        let (place, mut is_whole) = (log.key.row_of(minute), true);
        let starts = (0..Step::Minute.windows()).step_by(ChunkKey::rows_of(Step::Window) as usize);
        let keys: Vec<_> = starts.map(|offset| FINEST.key(minute.plus(offset))).collect();
        for &key in &keys {
            let chunk = self.check(now, key)?.unwrap_or_else(|| Chunk::empty(key));
            is_whole &= key.row_starts().all(|window| chunk.is_logged(window));
            let commands = chunk.rows.iter().flat_map(|(_, row)| &row.commands);
            commands.for_each(|command| Arc::make_mut(&mut log.rows[place].1).log(command.clone()));
        }
        (log.rows[place].0, log.logged) = (Grade::Final, u64::from(is_whole) << place);
        if log.summary().commands > 0 && log.key.windows().end > self.removed_until[Series::Commands.index()]
        {
            self.check(now, log.key)?;
            // On a full disk it waits in memory for the room that this makes.
            self.write(now, log).unwrap_or_else(|log| self.save(log));
        }
        keys.into_iter().for_each(|key| self.files.remove(key));
        Ok(())
    }
}
